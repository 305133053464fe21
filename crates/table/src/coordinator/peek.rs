//! Asking this site's replica first, where its disk is not the one to seek for a body.
//!
//! It may have the body in memory all the same, which then costs no seek and crosses no line. The LAN takes so little time
//! that the read can wait to hear of that before it asks another site. Either way the answer is an ordinary vote.

use std::{sync::Arc, time::Duration};

use cobble_model::{
    Format, Key,
    mutation::{reached, rule},
};
use cobble_peers::{CHEAP_SEEK, DiskWork, Status, bulk};
use tokio::time::timeout;

use super::Votes;
use crate::{
    Table,
    replica::calls::{At, Held, Peek},
};

/// A read goes on without the answer of a node of its own site after this.
pub(super) const LAN_TIMEOUT: Duration = Duration::from_millis(20);

impl Table {
    /// Adds the vote of this site's replica, unless that one is the sender. It becomes the sender if it has the content.
    pub(super) async fn peek(self: &Arc<Self>, key: &Key, votes: &mut Votes<Held>) -> Option<()> {
        let (peers, sender) = (&self.peers, votes.sender?);
        let own = votes.placement().owners().into_iter().find(|&node| peers.lines.is_in_site(node))?;
        let is_worth_it = !peers.lines.is_in_site(sender)
            && peers.health.status(own) == Status::Up
            && peers.health.disk_time(own, DiskWork::Seek) > CHEAP_SEEK
            && peers.formats.state().format >= Format::RELEASE_0_6
            && !bulk::is_bulk()
            && rule("own_site_sends_what_it_has_in_memory");
        let call = is_worth_it.then(|| peers.call(own, &At(votes.partition_epoch(), Peek(key.name.clone()))))?;
        let voted = Box::pin(timeout(LAN_TIMEOUT, call)).await.ok()?.ok()?;
        peers.health.note_disk(own, DiskWork::Seek, voted.disk.wait());
        if voted.answer.content.is_some() {
            reached("peek_found_the_body");
            votes.sender = Some(own);
        }
        votes.asked.push(own);
        votes.add(own, voted);
        Some(())
    }
}
