//! A node's real storage, behind the interfaces of [`cobble_host::disk`].

mod blocks;
mod reserve;
mod rows;
mod scheduler;
mod staged;

pub use blocks::{BlockDisks, DiskState};
pub use reserve::Reserve;
#[cfg(not(feature = "rocksdb-alone"))]
pub use rows::RocksStore;
#[cfg(feature = "rocksdb-alone")]
pub use rows::alone::RocksStore;
pub use staged::StagedBlocks;
