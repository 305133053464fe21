//! A node's real storage, behind the interfaces of [`cobble_host::disk`].

mod blocks;
mod inodes;
mod mounts;
mod probe;
mod quota;
mod reserve;
mod rows;
mod scheduler;
mod staged;
mod stopwatch;
mod vfs;
mod watchdog;

pub use blocks::{BlockDisks, DiskState, Owner, is_one_disk, is_unlabelled};
pub use mounts::MountNote;
pub use probe::Probe;
pub use reserve::Reserve;
pub use rows::{Outlasts, Progress, RocksStore, Sizes, Witness};
pub use staged::StagedBlocks;
pub use watchdog::unless_it_hangs;
