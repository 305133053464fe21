//! Why a request to the cluster failed.

use cobble_host::DiskError;
use cobble_model::{Site, format::Undecodable, layout};

use crate::requester::Withdrawn;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed. A write that failed may still take effect.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("this node has no layout yet; once three sites have joined, run `cobble layout apply`")]
    NoLayout,
    #[error("no quorum: {}", unreachable_sites(.unreachable))]
    NoQuorum { unreachable: Vec<Site> },
    #[error("the cluster has more work than it can take; slow down and try again")]
    Overloaded,
    #[error("too many of the disks that would hold this are full; free some space or add a node")]
    DiskFull,
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("the request stalled for too long to be finished safely; send it again")]
    Expired,
    #[error("the bucket is moving to other shards; send the request again")]
    Moved,
    /// The change may yet take effect in the shard that its bucket is leaving.
    #[error("the bucket moved to other shards during the request; send the request again")]
    MovedMeanwhile,
    /// Too many replicas find the version [late](cobble_model::swap).
    #[error("conditional writes of this key are competing; send the request again")]
    Undecided,
    #[error("no reachable node has a block of this object; it may have been replaced while it was being read")]
    MissingBlock,
    #[error(transparent)]
    Withdrawn(#[from] Withdrawn),
    #[error("{0}")]
    Refused(String),
}

fn unreachable_sites(sites: &[Site]) -> String {
    let names: Vec<&str> = sites.iter().map(|site| &*site.0).collect();
    match names[..] {
        [] => "the replicas cannot settle on an answer yet".to_owned(),
        [name] => format!("site {name} is unreachable"),
        _ => format!("sites {} are unreachable", names.join(", ")),
    }
}

impl From<Undecodable> for Error {
    fn from(error: Undecodable) -> Self {
        Self::Refused(error.to_string())
    }
}

impl From<layout::Refusal> for Error {
    fn from(refusal: layout::Refusal) -> Self {
        Self::Refused(refusal.to_string())
    }
}
