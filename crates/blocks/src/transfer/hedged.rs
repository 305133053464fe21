//! Hedged requests for blocks: long calls to several peers, with an early warning of any peer that should no longer be
//! relied on.
//!
//! A block may rightly take seconds, so its time alone says little. While a call is out, its peer is checked now and
//! then. If it is silent, or reports a stalled disk, the caller is warned within a few round trips.
//!
//! While this site's own line is full, every peer looks slow and now and then silent. Sending the block again would
//! then fill the line further, until nothing arrives, so the warnings come later. Only a reader still hears of silence
//! at once.

use std::{sync::Arc, time::Duration};

use cobble_model::{NodeId, mutation};
use cobble_peers::{
    Direction, Error,
    quorum::{Calls, Event},
    rpc::Failure,
};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{
    check::{CHECK_EVERY, Check, Outcome},
    steering::STALLED_DISK,
};
use crate::Blocks;

/// Whatever a bad spell has made of a link's estimates, it is taken to be no longer than this.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(300);
/// While this site's line is full: the silence that causes a warning, and how much longer a slow transfer is left
/// alone.
const SILENCE_ON_FULL_LINE: Duration = Duration::from_millis(2500);
const SLOWNESS_ON_FULL_LINE: Duration = Duration::from_secs(20);
const STRAGGLE_FOR: Duration = Duration::from_secs(20);
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct HedgedRequest<T> {
    blocks: Arc<Blocks>,
    pub calls: Calls<T>,
}

impl<T: Send + 'static> HedgedRequest<T> {
    pub(crate) fn new(blocks: &Arc<Blocks>) -> Self {
        Self { blocks: blocks.clone(), calls: Calls::default() }
    }

    pub(crate) fn start(&mut self, peer: NodeId, call: impl Future<Output = Result<T, Failure>> + Send + 'static) {
        self.start_watching(peer, (Direction::In, STALLED_DISK), call);
    }

    /// Starts a call that does not touch the peer's disks.
    pub(crate) fn start_relay(
        &mut self,
        peer: NodeId,
        call: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) {
        self.start_watching(peer, (Direction::In, Duration::MAX), call);
    }

    fn start_watching(
        &mut self,
        peer: NodeId,
        (direction, disk_limit): (Direction, Duration),
        call: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) {
        let (blocks, warn) = (self.blocks.clone(), self.calls.warner());
        let doubt = move || drop(warn.send((Event::Doubt(peer), None)));
        self.calls.start(peer, None, async move {
            tokio::select! {
                biased;
                outcome = call => outcome,
                () = watch(&blocks, peer, (direction, disk_limit), doubt) => Err(Failure::Unreachable),
            }
        });
    }

    /// Starts a call that moves `len` bytes for a member.
    pub(crate) fn start_transfer(
        &mut self,
        peer: NodeId,
        (direction, len): (Direction, usize),

        call: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) {
        let (blocks, warn) = (self.blocks.clone(), self.calls.warner());
        let transfer = blocks.begin_transfer(peer, direction, len);
        self.start_watching(peer, (direction, STALLED_DISK), async move {
            let hedge = async {
                while let Some(pause) = transfer.time_until_slow() {
                    sleep(pause).await;
                }
                let was_slow = Instant::now();
                while is_on_full_line(&blocks, peer) && was_slow.elapsed() < SLOWNESS_ON_FULL_LINE {
                    sleep(CHECK_EVERY).await;
                }
                let permit = blocks.steering.slow_hedges.clone().acquire_owned().await;
                drop(warn.send((Event::Late(peer), permit.ok())));
                std::future::pending().await
            };
            tokio::select! {
                biased;
                outcome = call => outcome.inspect(|_| transfer.note_arrival()),
                never = hedge => never,
            }
        });
    }

    /// Lets the calls that are out finish by themselves, within reason, and then drops `budget`.
    pub(crate) fn leave_running(self, budget: impl Send + 'static) {
        let Self { blocks, mut calls } = self;
        let stragglers = calls.stragglers();
        blocks.peers.spawn(async move {
            let _ = timeout(STRAGGLE_FOR, stragglers).await;
            drop(budget);
        });
    }
}

fn is_on_full_line(blocks: &Blocks, peer: NodeId) -> bool {
    blocks.peers.lines.is_full() && !blocks.is_in_site(peer)
}

/// Calls `doubt` at the first sign of trouble, and returns once the peer is not worth waiting for.
async fn watch(
    blocks: &Arc<Blocks>,
    peer: NodeId,
    (direction, disk_limit): (Direction, Duration),
    doubt: impl FnOnce(),
) {
    let mut doubt = Some(doubt);
    let mut cast_doubt = || {
        mutation::reached("transfer_doubted");
        doubt.take().map(|doubt| doubt())
    };
    let began = Instant::now();
    if blocks.peers.is_up(peer) {
        sleep(CHECK_EVERY + blocks.peers.health.round_trip(peer).min(LONGEST_ROUND_TRIP)).await;
    } else {
        cast_doubt();
    }
    loop {
        let Check { asked, silent_at, outcome } = blocks.check(peer);
        let wait_until = |time| timeout_at(time, outcome.clone());
        let mut reply = wait_until(silent_at).await;
        let is_excused = || direction == Direction::Out && is_on_full_line(blocks, peer);
        while reply.is_err() && is_excused() && asked.elapsed() < SILENCE_ON_FULL_LINE {
            reply = wait_until(Instant::now() + CHECK_EVERY).await;
        }
        let Outcome { condition, next_check } = loop {
            if let Ok(outcome) = reply {
                break outcome;
            }
            cast_doubt();
            // A check that is older than the transfer may have been lost in a cut that has since ended.
            let timeout = blocks.peers.health.timeout(peer, asked.max(began));
            if timeout <= Instant::now() {
                return;
            }
            reply = wait_until(timeout).await;
        };
        if condition.is_some_and(|condition| condition.disk_time >= disk_limit) {
            cast_doubt();
        }
        sleep_until(next_check).await;
    }
}

impl Blocks {
    /// For work that nobody waits for: gives the call up only once its peer has stopped answering altogether.
    pub(crate) async fn while_answering<T>(
        &self,
        peer: NodeId,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let mut call = std::pin::pin!(call);
        loop {
            match timeout(LOOK_UP_EVERY, &mut call).await {
                Ok(outcome) => return outcome,
                Err(_) if self.peers.is_up(peer) => {}
                Err(_) => return Err(Failure::Unreachable),
            }
        }
    }

    /// Resolves once this site hears no other. A transfer that is under way waits longer for that than a new one.
    pub(crate) async fn until_cut_off(&self, is_under_way: bool) -> Error {
        while !self.peers.health.is_cut_off(is_under_way) {
            sleep(CHECK_EVERY / 2).await;
        }
        let others = self.peers.links().into_iter().map(|link| link.site).filter(|site| site != self.peers.site());
        Error::NoQuorum { unreachable: others.collect() }
    }
}
