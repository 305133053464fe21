//! Adding and draining disks in a running node, and keeping `data_disks` in cobble.toml in step.
//!
//! Invariant: a disk that holds blocks is in cobble.toml, whenever the node crashes, unless an operator let it go by force.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use cobble_admin::api::{BlockDisk, BlockDiskState, Disk, Drain, NewDisk};
use cobble_disk::{BlockDisks, DiskState, RocksStore, is_one_disk, unless_it_hangs};
use cobble_host::{BlockStore, DiskError, Room, Store};
use parking_lot::Mutex;
use tokio::{task::AbortHandle, time::Instant};
use toml_edit::{Array, DocumentMut, value};

use crate::{folder::Folder, settings::Settings};

/// Each attempt reads the blocks that could not be moved, which on a failing disk is slow.
const STUCK_DRAIN_PAUSE: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A drain's task, and how its last attempt ended.
type Draining = (AbortHandle, Option<Result<(), String>>);

pub struct Disks {
    folder: Folder,
    pub blocks: Arc<BlockDisks>,
    rows: Arc<RocksStore>,
    partitions: u16,
    /// The node's, as in cobble.toml.
    capacity: Arc<AtomicU64>,
    /// Held for the whole of a change.
    changing: Mutex<()>,
    drains: Mutex<BTreeMap<PathBuf, Draining>>,
}

impl Disks {
    /// Also takes up any drain that a restart has interrupted.
    pub fn start(folder: &Folder, settings: &Settings, blocks: Arc<BlockDisks>, rows: Arc<RocksStore>) -> Arc<Self> {
        tokio::spawn(blocks.clone().keep_clearing_first(settings.partitions));
        tokio::spawn(blocks.clone().keep_freeing_doubles(settings.partitions));
        let disks = Arc::new(Self {
            folder: folder.clone(),
            blocks,
            rows,
            partitions: settings.partitions,
            capacity: Arc::new(settings.capacity.as_u64().into()),
            changing: Mutex::default(),
            drains: Mutex::default(),
        });
        disks.keep_room_for_rows();
        tokio::spawn(disks.clone().resume_drains());
        disks
    }

    /// A disk that is mounted late shows only then that it was being drained.
    async fn resume_drains(self: Arc<Self>) {
        loop {
            if let Some(_alone) = self.changing.try_lock() {
                let is_idle = |disk: &DiskState| disk.is_draining && !self.drains.lock().contains_key(&disk.path);
                self.blocks.disks().into_iter().filter(is_idle).for_each(|disk| self.start_drain(disk.path));
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    fn keep_room_for_rows(&self) {
        if self.blocks.disks().len() > 1 && is_one_disk(&self.folder.meta(), &self.folder.blocks()) {
            let (capacity, rows) = (self.capacity.clone(), self.rows.clone());
            let for_rows = move || Room::entries_share(capacity.load(Relaxed)).saturating_sub(rows.size());
            self.blocks.share_first_with_rows(for_rows);
        }
    }

    pub fn list(&self) -> Vec<BlockDisk> {
        let describe = |DiskState { path, used, free, set_aside, errors, recent_error, is_draining, has_hung }| {
            let outcome = self.drains.lock().get(&path).and_then(|(_, outcome)| outcome.clone());
            let state = match outcome {
                _ if !is_draining => BlockDiskState::InUse,
                Some(Ok(())) => BlockDiskState::Drained,
                _ => BlockDiskState::Draining,
            };
            let disk = Disk { path: path.display().to_string(), used, free, problem: set_aside, errors, recent_error };
            let hang = (has_hung && matches!(state, BlockDiskState::Draining)).then(|| DiskError::Hung.to_string());
            BlockDisk { disk, state, stuck: hang.or(outcome.and_then(Result::err)) }
        };
        self.blocks.disks().into_iter().map(describe).collect()
    }

    /// The path under which the node knows this folder.
    fn known_as(&self, path: &Path) -> Option<PathBuf> {
        let disks = self.blocks.disks();
        let by_another_name = || {
            let path = resolved(path);
            disks.iter().find(|disk| real_path(disk) == path)
        };
        disks.iter().find(|disk| disk.path == path).or_else(by_another_name).map(|disk| disk.path.clone())
    }

    pub fn add(&self, NewDisk { path, capacity }: NewDisk) -> Result<PathBuf> {
        let _alone = self.changing.lock();
        ensure!(Path::new(&path).is_absolute() && !path.contains(char::is_control), "give the folder's whole path");
        let set_capacity =
            |file: &mut DocumentMut| capacity.into_iter().for_each(|it| file["capacity"] = value(size(it)));
        self.folder.try_settings(|text| edited(text, set_capacity))?;
        let path = match self.known_as(Path::new(&path)) {
            Some(known) => {
                self.stop_drain(&known);
                self.blocks.set_draining(&known, false).map_err(|why| anyhow!(why))?;
                known
            }
            None => self.open(path.into())?,
        };
        self.folder.edit_settings(|text| edited(text, set_capacity))?;
        capacity.inspect(|&capacity| self.capacity.store(capacity, Relaxed));
        Ok(path)
    }

    fn open(&self, path: PathBuf) -> Result<PathBuf> {
        let shown = path.display();
        let (real, asked) = (resolved(&path), path.clone());
        let is_folder = unless_it_hangs(move || asked.is_dir()).with_context(|| format!("cannot use {shown}"))?;
        ensure!(is_folder, "{shown} is no folder: mount the disk, and run `install -d -o cobble -m 700 {shown}`");
        let own = [resolved(self.folder.path()), resolved(&self.folder.meta())];
        let is_inside = self.blocks.disks().iter().map(real_path).chain(own).any(|taken| real.starts_with(taken));
        ensure!(!is_inside, "{shown} lies in a folder that the node already uses: name one on another disk");
        self.name_in_settings(&path, true)?;
        if let Err(why) = self.blocks.add(&path) {
            return self.name_in_settings(&path, false).and(Err(anyhow!(why)));
        }
        self.keep_room_for_rows();
        Ok(path)
    }

    pub fn drain(self: &Arc<Self>, Drain { path, force }: Drain) -> Result<PathBuf> {
        let _alone = self.changing.lock();
        let unknown = || format!("{path:?} is not a disk of this node: `cobble disk list` shows them");
        let path = self.known_as(Path::new(&path)).with_context(unknown)?;
        if force {
            ensure!(path != self.folder.blocks(), "the node cannot let go of its own folder: drain it without --force");
            self.let_go(&path)?;
        } else {
            self.blocks.set_draining(&path, true).map_err(|why| anyhow!("{why}: add one with `cobble disk add`"))?;
            self.start_drain(path.clone());
        }
        Ok(path)
    }

    fn start_drain(self: &Arc<Self>, path: PathBuf) {
        self.stop_drain(&path);
        let mut drains = self.drains.lock();
        drains.insert(path.clone(), (tokio::spawn(self.clone().keep_draining(path)).abort_handle(), None));
    }

    fn stop_drain(&self, path: &Path) {
        self.drains.lock().remove(path).inspect(|(task, _)| task.abort());
    }

    async fn keep_draining(self: Arc<Self>, path: PathBuf) {
        let id = tokio::task::id();
        loop {
            // A disk that comes or wakes may be the one that it lacked, also if it does so amid this attempt.
            let before = self.blocks.health();
            let (emptied, disks, path) = (self.blocks.drain(&path, self.partitions).await, self.clone(), path.clone());
            let conclude = move || {
                let _alone = disks.changing.lock();
                // Otherwise it was called off, and the disk may have taken blocks since.
                disks.drains.lock().get(&path).filter(|(task, _)| task.id() == id)?;
                let outcome = emptied.and_then(|()| match path == disks.folder.blocks() {
                    true => Ok(()),
                    false => disks.let_go(&path).map_err(|error| format!("{error:#}")),
                });
                disks.drains.lock().get_mut(&path)?.1.insert(outcome).clone().err()
            };
            if !matches!(tokio::task::spawn_blocking(conclude).await, Ok(Some(_))) {
                return;
            }
            let since = Instant::now();
            while since.elapsed() < STUCK_DRAIN_PAUSE && self.blocks.health() == before {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        }
    }

    fn let_go(&self, path: &Path) -> Result<()> {
        self.name_in_settings(path, false)?;
        self.stop_drain(path);
        tracing::info!("this node no longer uses {}", path.display());
        self.blocks.close(path).map_err(|why| anyhow!(why))
    }

    fn name_in_settings(&self, path: &Path, is_named: bool) -> Result<()> {
        let mut disks = self.folder.settings()?.data_disks;
        disks.retain(|disk| self.folder.path().join(disk) != path);
        disks.extend(is_named.then(|| path.into()));
        let disks: Array = disks.iter().map(|disk| disk.display().to_string()).collect();
        self.folder.edit_settings(|text| edited(text, |file| file["data_disks"] = value(disks)))
    }
}

fn resolved(path: &Path) -> PathBuf {
    let asked = path.to_owned();
    unless_it_hangs(move || fs::canonicalize(asked).ok()).ok().flatten().unwrap_or(path.into())
}

fn real_path(disk: &DiskState) -> PathBuf {
    if disk.has_hung { disk.path.clone() } else { resolved(&disk.path) }
}

/// Keeps comments. Text that is not TOML stays as it is.
fn edited(text: &str, edit: impl FnOnce(&mut DocumentMut)) -> String {
    let Ok(mut file) = text.parse::<DocumentMut>() else { return text.into() };
    edit(&mut file);
    file.to_string()
}

/// With a unit, unless that would round it.
fn size(bytes: u64) -> String {
    let short = ByteSize(bytes).display().si().to_string();
    if short.parse() == Ok(ByteSize(bytes)) { short } else { bytes.to_string() }
}
