//! The names under which this crate gossips. Each is followed by a node's id.

use cobble_model::{NodeId, record};

record!(pub(crate) const NODE_RECORD: crate::NodeRecord = "node");

pub(crate) const MEMBER: &[u8] = b"member/";

pub(crate) fn name_of(prefix: &[u8], id: NodeId) -> Vec<u8> {
    [prefix, &id.0].concat()
}

/// The id is followed by a number. The value says who expelled the node, and is empty once it is lifted.
pub(crate) const EXPELLED: &[u8] = b"expelled/";

/// The value says who admitted it.
pub(crate) const ADMITTED: &[u8] = b"admitted/";

pub(crate) const STAGED: &[u8] = b"staged/";

pub(crate) const LIFE: &[u8] = b"life/";

/// Followed by the names of two sites, in place of an id.
pub(crate) const TOGETHER: &[u8] = b"together/";

/// Followed by the generation and the version of the layout that the proposal would replace, and a hash.
pub(crate) const PROPOSED_SITES: &[u8] = b"proposed sites/";

/// Followed by the same.
pub(crate) const PROPOSED_VOTERS: &[u8] = b"proposed voters/";
