//! An upload while it waits for the site's line. It ends as soon as its client has left, and a client that stays gets
//! signs of life, so that its timeout does not end an upload which is sure to have its turn.

use std::{mem, pin::pin, time::Duration};

use cobble_cluster::requester::note_progress;
use cobble_objects::{Error, Outflow};
use tokio::time::{Instant, timeout_at};

use crate::{error::Result, pending::Pending};

/// The first look comes well within the second for which clients wait for `100 Continue`.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Waiting<'a> {
    outflow: &'a Outflow,
    last_look: Instant,
    /// Until the first look or the end of the first step, since only the wait for `100 Continue` needs a sign at once.
    is_new: bool,
    /// The client's unsent bytes may be ahead of the end of its connection.
    may_hide_a_hang_up: bool,
}

impl<'a> Waiting<'a> {
    pub(crate) fn new(outflow: &'a Outflow) -> Self {
        Self { outflow, last_look: Instant::now(), is_new: true, may_hide_a_hang_up: true }
    }

    pub(crate) fn note_end_of_body(&mut self) {
        self.may_hide_a_hang_up = false;
    }

    /// Waits for a step that may be dropped at any point. A commit is no such step.
    pub(crate) async fn on<T>(&mut self, step: impl Future<Output = T>) -> Result<T> {
        let mut step = pin!(step);
        loop {
            match timeout_at(self.last_look + LOOK_EVERY, &mut step).await {
                Ok(done) => {
                    self.is_new = false;
                    return Ok(done);
                }
                Err(_) => self.look()?,
            }
        }
    }

    fn look(&mut self) -> Result<()> {
        // An upload has not stood still while those ahead of it move.
        if self.outflow.has_moved_since(self.last_look) {
            note_progress();
        }
        self.last_look = Instant::now();
        let Some(presence) = Pending::presence() else { return Ok(()) };
        presence.check_connected().map_err(|left| Error::Cluster(left.into()))?;
        self.may_hide_a_hang_up = self.may_hide_a_hang_up && !presence.expose_a_hang_up();
        presence.keep_waiting(mem::take(&mut self.is_new));
        Ok(())
    }
}
