//! What a thread or the process has moved to and from disks, by the kernel's count.

use std::{fs::File, os::unix::fs::FileExt};

use super::CHUNK;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    /// Read and written. Reads that the page cache answered do not count.
    pub bytes: u64,
    /// System calls, whoever answered them.
    pub reads: u64,
}

impl Traffic {
    /// The operations that it takes if it is all in a row.
    pub fn chunks(self) -> f64 {
        (self.bytes as f64 / CHUNK as f64).max(1.0)
    }

    fn counted_in(counters: &File) -> Self {
        // The kernel writes the seven short lines anew for each read from the start.
        let mut text = [0; 512];
        let len = counters.read_at(&mut text, 0).unwrap_or(0);
        let text = String::from_utf8_lossy(&text[..len]);
        let count = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok()).unwrap_or(0);
        Self { bytes: count("read_bytes: ") + count("write_bytes: "), reads: count("syscr: ") }
    }
}

pub fn with_traffic<T>(step: impl FnOnce() -> T) -> (T, Traffic) {
    let Ok(counters) = File::open("/proc/thread-self/io") else { return (step(), Traffic::default()) };
    let (before, outcome, after) = (Traffic::counted_in(&counters), step(), Traffic::counted_in(&counters));
    // One of the reads was that of the counters.
    let reads = after.reads.saturating_sub(before.reads + 1);
    (outcome, Traffic { bytes: after.bytes.saturating_sub(before.bytes), reads })
}

/// Since its start, on all disks.
pub fn bytes_moved_by_the_process() -> u64 {
    File::open("/proc/self/io").map_or(0, |counters| Traffic::counted_in(&counters).bytes)
}
