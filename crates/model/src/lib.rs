//! Cobble's pure types and rules. Nothing here touches a clock, a socket or a disk.

mod ballot;
pub mod block;
pub mod completion;
pub mod damage;
mod date;
pub mod edits_of_0_3;
pub mod entry;
pub mod fast_write;
pub mod format;
mod horizon;
pub mod id;
pub mod layout;
pub mod lock;
pub mod mutation;
pub mod position;
pub mod quorum;
pub mod ranges;
pub mod reference;
pub mod register;
pub mod safety;
pub mod shard_move;
pub mod shards;
pub mod swap;
pub mod tree;
pub mod verdict;
pub mod versions;
pub mod watermarks;

pub use ballot::Ballot;
pub use block::{BLOCK_SIZE, BlockRef, Salt};
pub use date::Date;
pub use entry::{Content, Entry, Key, Kind, Stamp, UploadId};
pub use format::Format;
pub use horizon::Horizon;
pub use id::{BlockHash, BucketId, NodeId, PartitionId, Site};
pub use layout::{Epoch, Layout, LayoutNode, Placement};
pub use watermarks::{Watermark, Watermarks};
