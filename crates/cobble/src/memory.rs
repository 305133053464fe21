//! Keeping a node's resident memory near what it uses.
//!
//! A node has dozens of threads that wait for disks and are mostly idle. Left alone, both allocators give each a heap
//! of its own, and what is free in one is of no use to the others: a node then keeps twice what it needs.

use std::{env, fs, io, os::unix::process::CommandExt, path::Path, process::Command};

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

/// All that this process may use, in bytes: the machine's memory, or the least limit of its control groups.
pub fn limit() -> u64 {
    limit_under(Path::new("/"))
}

fn limit_under(root: &Path) -> u64 {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let (machine, groups) = (read("proc/meminfo".as_ref()), read("proc/self/cgroup".as_ref()));
    let kilobytes = machine.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"));
    let total = kilobytes.and_then(|kilobytes| kilobytes.trim().parse::<u64>().ok()).map(|kilobytes| kilobytes << 10);
    let own = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default());
    let most = |group| read(&Path::new("sys/fs/cgroup").join(group).join("memory.max")).trim().parse().ok();
    own.ancestors().filter_map(most).chain(total).min().unwrap_or(0)
}

/// The command that started this process.
pub fn this_command() -> io::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1));
    Ok(command)
}

#[test]
fn the_limit_is_the_least_of_the_machine_and_every_group_above_the_process() {
    let root = tempfile::tempdir().unwrap();
    let write = |path: &str, text: &str| {
        fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
        fs::write(root.path().join(path), text).unwrap();
    };
    write("proc/meminfo", "MemTotal:        4 kB\nMemFree:  1 kB\n");
    write("proc/self/cgroup", "0::/system.slice/cobble.service\n");
    write("sys/fs/cgroup/system.slice/cobble.service/memory.max", "max\n");
    assert_eq!(limit_under(root.path()), 4096);
    write("sys/fs/cgroup/system.slice/memory.max", "3000\n");
    assert_eq!(limit_under(root.path()), 3000);
}
