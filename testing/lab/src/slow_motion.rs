//! Running the lab and its nodes in slow motion, so that one machine carries a load at its full size.
//!
//! Shrinking a load also shrinks the lines, on which each packet then takes longer. Slow motion leaves every proportion
//! of the network as it is. A preloaded library slows all clocks and timeouts, so only processors and disks seem faster.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

const FACTOR: &str = "SLOW_BY";

/// How many times slower than real time this process runs, if it does.
pub fn factor() -> Option<String> {
    env::var(FACTOR).ok()
}

/// Starts this program again in slow motion, unless it already is. The library is built in `folder`.
pub fn enter(wanted: f64, folder: &Path) -> Result<()> {
    ensure!((1.0..=100.0).contains(&wanted), "--slow-motion takes a factor from 1 to 100");
    if factor().is_some() {
        return Ok(());
    }
    fs::create_dir_all(folder)?;
    let source = folder.canonicalize()?.join("slow_motion.c");
    let library = source.with_extension("so");
    fs::write(&source, include_str!("slow_motion.c"))?;
    let compiled = Command::new("cc").args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    ensure!(compiled.context("slow motion needs a C compiler")?.success(), "{} does not compile", source.display());
    let mut again = Command::new(env::current_exe()?);
    Err(again.args(env::args_os().skip(1)).env(FACTOR, wanted.to_string()).env("LD_PRELOAD", library).exec().into())
}
