//! Faults of a node's disk and clock, inflicted from outside its process.
//!
//! A node whose disk is to be slowed or filled gets a file system of its own, on a loop device. A node whose clock is
//! to be shifted runs under libfaketime.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sys::stat::{major, minor};
use rand::seq::IteratorRandom;

use super::Node;
use crate::desktop::control_group;
use crate::rig::Rig;
use crate::sandbox::output_of;

/// The image is sparse, so it takes only what the node writes.
const IMAGE_BYTES: u64 = 16 << 30;

impl Node {
    fn image(&self) -> PathBuf {
        self.disk.with_extension("img")
    }

    /// Keeps a fault away from the machine's own disk.
    fn ensure_own_disk(&self) -> Result<()> {
        ensure!(self.image().exists(), "{} has no disk of its own: name the fault in the scenario", self.name);
        Ok(())
    }

    pub(super) fn mount_own_disk(&self, rig: &Rig) -> Result<()> {
        ensure!(rig.wan.is_some(), "slowing or filling a disk needs namespaces");
        let image = self.image();
        if image.exists() {
            return Ok(());
        }
        File::create(&image)?.set_len(IMAGE_BYTES)?;
        output_of(Command::new("mkfs.ext4").args(["-q", "-m", "0", "-E", "assume_storage_prezeroed=1"]).arg(&image))?;
        rig.sandbox.remove_afterwards(&self.disk)?;
        let mounted = output_of(Command::new("mount").args(["-o", "loop"]).arg(&image).arg(&self.disk));
        mounted.map(drop).context("slowing or filling a disk needs root and loop devices")
    }

    /// Caps reads and writes a second through a control group. Zero lifts the cap.
    pub(super) fn cap_disk(&self, rig: &Rig, operations: u32) -> Result<()> {
        self.ensure_own_disk()?;
        let device = fs::metadata(&self.disk)?.dev();
        let device = format!("{}:{}", major(device), minor(device));
        let (group, is_first_version) = control_group("blkio", &self.name.replace('/', "-"))?;
        if !group.exists() {
            if operations == 0 {
                return Ok(());
            }
            rig.sandbox.remove_afterwards(&group)?;
            fs::create_dir(&group).context("slowing a disk needs a control group")?;
        }
        if is_first_version {
            for file in ["blkio.throttle.read_iops_device", "blkio.throttle.write_iops_device"] {
                fs::write(group.join(file), format!("{device} {operations}"))?;
            }
        } else {
            let cap = if operations == 0 { "max".into() } else { operations.to_string() };
            fs::write(group.join("io.max"), format!("{device} riops={cap} wiops={cap}"))?;
        }
        Ok(self.pid().map_or(Ok(()), |pid| fs::write(group.join("cgroup.procs"), pid.to_string()))?)
    }

    pub(super) fn fill_disk(&self) -> Result<()> {
        self.ensure_own_disk()?;
        let ballast = File::create(self.disk.join("ballast"))?;
        let (mut size, mut step) = (0, IMAGE_BYTES.cast_signed());
        while step >= 1024 {
            match nix::fcntl::posix_fallocate(&ballast, size, step) {
                Ok(()) => size += step,
                Err(nix::Error::ENOSPC) => step /= 2,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub(super) fn mend_disk(&self, rig: &Rig) -> Result<()> {
        if !self.image().exists() {
            return Ok(());
        }
        remove(&self.disk.join("ballast"))?;
        self.cap_disk(rig, 0)
    }

    pub(super) fn wipe(&self) -> Result<()> {
        ["meta", "blocks"].iter().try_for_each(|folder| remove(&self.dir().join(folder)))
    }

    pub(super) fn set_capacity(&self, capacity: &str) -> Result<()> {
        let file = self.dir().join("cobble.toml");
        let mut settings: toml::Table = fs::read_to_string(&file)?.parse()?;
        settings.insert("capacity".into(), capacity.into());
        Ok(fs::write(file, settings.to_string())?)
    }

    fn snapshot(&self) -> PathBuf {
        self.disk.with_extension("old")
    }

    pub(super) fn take_snapshot(&self) -> Result<()> {
        replace(&self.snapshot(), &self.dir())
    }

    pub(super) fn restore_snapshot(&self) -> Result<()> {
        ensure!(self.snapshot().exists(), "{} has no snapshot to restore", self.name);
        replace(&self.dir(), &self.snapshot())
    }

    pub(super) fn corrupt(&self, files: usize) -> Result<()> {
        let found =
            output_of(Command::new("find").arg(self.dir().join("blocks")).args(["-type", "f", "-size", "+1k"]))?;
        ensure!(!found.is_empty(), "{} has no block to corrupt", self.name);
        // A file that the node has freed meanwhile needs no corrupting.
        let chosen = found.lines().choose_multiple(&mut rand::rng(), files);
        for file in chosen.iter().flat_map(|path| File::options().read(true).write(true).open(path)) {
            let (position, mut byte) = (rand::random_range(0..file.metadata()?.len()), [0]);
            file.read_exact_at(&mut byte, position)?;
            file.write_all_at(&[!byte[0]], position)?;
        }
        Ok(())
    }

    fn clock(&self) -> PathBuf {
        self.disk.with_extension("clock")
    }

    /// Takes effect within a second. The first call must come before the node starts.
    pub(super) fn shift_clock(&self, seconds: i64) -> Result<()> {
        ensure!(
            self.pid().is_none() || self.clock().exists(),
            "{} has no clock of its own: name the fault in the scenario",
            self.name
        );
        let next = self.disk.with_extension("next");
        fs::write(&next, format!("{seconds:+}\n"))?;
        Ok(fs::rename(next, self.clock())?)
    }

    pub(super) fn use_own_clock(&self, serve: &mut Command) -> Result<()> {
        if self.clock().exists() {
            let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
            ensure!(Path::new(&library).exists(), "shifting a clock needs the package libfaketime");
            ensure!(crate::slow_motion::factor().is_none(), "a clock cannot be shifted in slow motion");
            serve.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", self.clock());
            serve.envs(
                ["FAKETIME_CACHE_DURATION", "FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM"].map(|on| (on, "1")),
            );
        }
        Ok(())
    }
}

fn remove(path: &Path) -> Result<()> {
    output_of(Command::new("rm").arg("-rf").arg(path)).map(drop)
}

fn replace(folder: &Path, with: &Path) -> Result<()> {
    remove(folder)?;
    output_of(Command::new("cp").arg("-a").arg(with).arg(folder)).map(drop)
}
