//! Keeping a node's resident memory near what it uses.
//!
//! A node has dozens of threads that wait for disks and are mostly idle. Left alone, both allocators give each a heap
//! of its own, and what is free in one is of no use to the others: a node then keeps twice what it needs.

use std::{env, fs, os::unix::process::CommandExt, path::Path};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// For the C library's allocator, which RocksDB uses. It is read only when a program starts.
const MOST_HEAPS: &str = "MALLOC_ARENA_MAX";

/// Call this before anything else is done, since it may replace the process with a new one.
pub fn keep_lean() {
    let command = crate::program::this_command();
    if env::var_os(MOST_HEAPS).is_none() {
        // If this returns it has failed, which only costs memory.
        let _ = command.map(|mut command| command.env(MOST_HEAPS, "1").exec());
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 0);
}

/// What a node needs besides the caches of its row store: the program, write buffers, other caches and requests.
const BESIDES_CACHES: u64 = 256 << 20;
/// Caches shrink before other programs, or other nodes, are left with less than this fraction of the machine.
const LEFT_TO_OTHERS: u64 = 8;

/// Caches also shrink once the node holds this many eighths of its limit, whatever for. Beyond it the index would leave
/// the page cache, every request would seek, and ever more of them would wait in memory.
const CEILING_EIGHTHS: u64 = 5;

/// All that this process may use, in bytes: the machine's memory, or the least limit of its control groups.
pub fn limit() -> u64 {
    limit_under(Path::new("/"))
}

/// What the row store's caches may take now. The node as a whole keeps within half of [`limit`], and so leaves the
/// other half to the page cache, which holds the index and the blocks.
pub fn for_caches(until_now: u64) -> u64 {
    let root = Path::new("/");
    below_ceiling(for_caches_under(root), until_now, bytes_in(root, "proc/self/status", "RssAnon:"), limit())
}

/// What caches of this size leave to the page cache.
pub fn for_page_cache(caches: u64) -> u64 {
    let root = Path::new("/");
    limit().min(spare_under(root)).saturating_sub(BESIDES_CACHES + caches)
}

/// Freed memory is not returned at once, so the caches move by a part of the difference, and keep a quarter.
fn below_ceiling(wanted: u64, until_now: u64, held: u64, limit: u64) -> u64 {
    let ceiling = limit / 8 * CEILING_EIGHTHS;
    (until_now + ceiling / 8).saturating_sub(held / 8).clamp(wanted / 4, wanted)
}

fn for_caches_under(root: &Path) -> u64 {
    (limit_under(root) / 2).min(spare_under(root)).saturating_sub(BESIDES_CACHES)
}

/// What other programs leave to this one. It does not change when the node itself grows or shrinks.
fn spare_under(root: &Path) -> u64 {
    let [total, available] = ["MemTotal:", "MemAvailable:"].map(|field| bytes_in(root, "proc/meminfo", field));
    (bytes_in(root, "proc/self/status", "RssAnon:") + available).saturating_sub(total / LEFT_TO_OTHERS)
}

fn bytes_in(root: &Path, file: &str, field: &str) -> u64 {
    let text = fs::read_to_string(root.join(file)).unwrap_or_default();
    let kilobytes = text.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    kilobytes.and_then(|kilobytes| kilobytes.trim().parse::<u64>().ok()).unwrap_or(0) << 10
}

fn limit_under(root: &Path) -> u64 {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let groups = read("proc/self/cgroup".as_ref());
    // How each version of control groups names this process's group, where it is mounted, and its files for limits.
    // Above `memory.high` a process is throttled until it is of no use.
    let versions = [
        ("0::/", "sys/fs/cgroup", "memory.max"),
        ("0::/", "sys/fs/cgroup", "memory.high"),
        (":memory:/", "sys/fs/cgroup/memory", "memory.limit_in_bytes"),
    ];
    let limits = versions.into_iter().filter_map(|(marker, mount, file)| {
        let own = Path::new(groups.lines().find_map(|line| line.split_once(marker))?.1);
        own.ancestors().filter_map(|group| read(&Path::new(mount).join(group).join(file)).trim().parse().ok()).min()
    });
    let total = Some(bytes_in(root, "proc/meminfo", "MemTotal:")).filter(|&total| total > 0);
    limits.chain(total).min().unwrap_or(0)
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
    write("sys/fs/cgroup/system.slice/cobble.service/memory.high", "2500\n");
    assert_eq!(limit_under(root.path()), 2500);
    write("proc/self/cgroup", "4:memory:/node\n0::/\n");
    write("sys/fs/cgroup/memory/node/memory.limit_in_bytes", "2000\n");
    assert_eq!(limit_under(root.path()), 2000);
}

#[test]
fn caches_keep_within_half_of_the_machine_and_give_way_to_other_programs() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("proc/self")).unwrap();
    let mebibytes = |own: u64, available: u64| {
        let machine = format!("MemTotal: {} kB\nMemAvailable: {} kB\n", 4096 << 10, available << 10);
        fs::write(root.path().join("proc/meminfo"), machine).unwrap();
        fs::write(root.path().join("proc/self/status"), format!("RssAnon: {} kB\n", own << 10)).unwrap();
        for_caches_under(root.path()) >> 20
    };
    assert!((1500..2048 - 192).contains(&mebibytes(100, 3800)));
    assert_eq!(mebibytes(100, 1500), mebibytes(900, 700));
    assert!(mebibytes(100, 1500) < 1000);
    assert_eq!(mebibytes(100, 300), 0);
}

#[test]
fn caches_give_way_while_the_node_holds_too_much_and_then_come_back() {
    let after = |caches, besides| (0..100).fold(caches, |caches, _| below_ceiling(600, caches, caches + besides, 1600));
    assert_eq!(after(600, 200), 600);
    assert!((290..310).contains(&after(600, 700)));
    assert_eq!(after(600, 1500), 150);
    assert_eq!(after(150, 200), 600);
}
