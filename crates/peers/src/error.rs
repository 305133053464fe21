//! Why a request to the cluster failed.

use cobble_host::DiskError;
use cobble_model::{Zone, layout};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed. A write that failed may still take effect.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("this node has no layout yet; once three zones have joined, run `cobble layout apply`")]
    NoLayout,
    #[error("no quorum: {}", unreachable_zones(.unreachable))]
    NoQuorum { unreachable: Vec<Zone> },
    #[error("the cluster has more work than it can take; slow down and try again")]
    Overloaded,
    #[error("too many of the disks that would hold this are full; free some space or add a node")]
    DiskFull,
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("the request stalled for too long to be finished safely; send it again")]
    Expired,
    #[error("no reachable node has a block of this object; it may have been replaced while it was being read")]
    MissingBlock,
    #[error("{0}")]
    Refused(String),
}

fn unreachable_zones(zones: &[Zone]) -> String {
    let names: Vec<&str> = zones.iter().map(|zone| &*zone.0).collect();
    match names[..] {
        [] => "the replicas cannot settle on an answer yet".to_owned(),
        [name] => format!("zone {name} is unreachable"),
        _ => format!("zones {} are unreachable", names.join(", ")),
    }
}

impl From<layout::Refusal> for Error {
    fn from(refusal: layout::Refusal) -> Self {
        Self::Refused(refusal.to_string())
    }
}
