//! Recovery of a replica that has lost something: its whole disk, its latest writes, or some rows.
//!
//! - A node's peers, as its [`witness`]es, tell it when its disk is empty or old, and it notices when its folder was
//!   [`copied`]. It then has to [`join`], as the learners of a move do. One that is [`returning`] from an absence
//!   keeps most of what it had, and so does a newcomer that has been [`copying`] a partition before its move.
//! - A read or the [`scrub`] finds damage. What the replica cannot rebuild alone it [`resync`]s from peers'
//!   [`excerpt`]s.
//! - Where two replicas have lost something and an operator accepts that, it begins with [`gathering`] what is left,
//!   and [`reconciling`] the versions of each key. A bucket that is moving needs [`underlying`] entries for that,
//!   and one that has moved since the disk's time needs [`forwarding`].

mod copied;
pub(crate) mod copying;
pub(crate) mod counterparts;
mod excerpt;
pub(crate) mod forwarding;
pub(crate) mod gathering;
pub(crate) mod join;
pub(crate) mod reconciling;
pub(crate) mod resync;
mod returning;
pub(crate) mod scrub;
mod settling;
pub(crate) mod sources;
pub(crate) mod underlying;
pub(crate) mod witness;

use std::sync::Arc;

use cobble_model::{Layout, NodeId};
use cobble_peers::{Result, rpc::Router};

use crate::Table;

/// What recovery needs from whoever decides the layouts.
pub trait Layouts: Send + Sync + 'static {
    /// Afterwards [`Table::layout`] is no older than any that a node held when this was called.
    fn fetch_latest(self: &Arc<Self>) -> impl Future<Output = Result<()>> + Send;

    /// Whether the node is meant to be in the layout that follows `base`.
    fn is_wanted(&self, base: &Layout, node: NodeId) -> bool;
}

pub(crate) fn routes(router: &mut Router<Table>) {
    copied::routes(router);
    excerpt::routes(router);
    forwarding::routes(router);
    gathering::routes(router);
    reconciling::routes(router);
    returning::routes(router);
    scrub::routes(router);
    settling::routes(router);
    underlying::routes(router);
    witness::routes(router);
}
