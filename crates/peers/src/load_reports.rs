//! The calls by which a site's nodes tell each other what they put on its [line](crate::lines).

use std::sync::Arc;

use cobble_model::{Format, NodeId};

use crate::{
    Peers,
    lines::{ReportLoad, ReportMoves},
    rpc::{Call, Router},
};

impl Call for ReportLoad {
    const ID: u8 = 135;
    type Reply = ();
}

impl Call for ReportMoves {
    const ID: u8 = 92;
    type Reply = ();
}

/// For [`crate::lines::run`].
pub fn send(peers: &Arc<Peers>, neighbour: NodeId, load: &ReportLoad, moves: Option<ReportMoves>) {
    peers.tell(neighbour, load);
    if let Some(moves) = moves.filter(|_| peers.formats.state().format >= Format::RELEASE_0_6) {
        peers.tell(neighbour, &moves);
    }
}

pub(crate) fn routes(router: &mut Router<Peers>) {
    router.on(|peers, from, report: ReportMoves| async move {
        peers.lines.hear_moves(from, report);
        Ok(())
    });
    router.on(|peers, from, report: ReportLoad| async move {
        peers.lines.hear(from, report);
        Ok(())
    });
}
