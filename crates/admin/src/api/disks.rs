//! The disks of the node that answers.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A folder for blocks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlockDisk {
    #[serde(flatten)]
    pub disk: super::Disk,
    pub state: BlockDiskState,
    /// Why its drain cannot finish, if it cannot. The node keeps trying.
    pub stuck: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BlockDiskState {
    InUse,
    Draining,
    /// Only `blocks/` in the node's own folder stays listed when it is empty.
    Drained,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewDisk {
    /// Absolute, and on the node's machine.
    pub path: String,
    /// Of the whole node from now on. Its share of the data follows at the next change of the layout.
    pub capacity: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Drain {
    pub path: String,
    /// Lets the disk go at once. What is still on it is fetched from other sites.
    #[serde(default)]
    pub force: bool,
}
