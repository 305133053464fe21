//! Keeping a node's resident memory near what it uses.
//!
//! A node has dozens of threads that wait for disks and are mostly idle. Left alone, both allocators give each a heap
//! of its own, and what is free in one is of no use to the others: a node then keeps twice what it needs.

use std::{env, io, os::unix::process::CommandExt, process::Command};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// For the C library's allocator, which RocksDB uses. It is read only when a program starts.
const MOST_HEAPS: &str = "MALLOC_ARENA_MAX";

/// Call this before anything else is done, since it may replace the process with a new one.
pub fn keep_lean() {
    if env::var_os(MOST_HEAPS).is_none() {
        // If this returns it has failed, which only costs memory.
        let _ = this_command().map(|mut command| command.env(MOST_HEAPS, "1").exec());
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

/// The command that started this process.
pub fn this_command() -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1));
    Ok(command)
}
