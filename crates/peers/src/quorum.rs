//! The one loop that gathers a quorum: of a partition's replicas, of a block's, or of the layout's voters.
//!
//! [`Calls`] has the calls that are out, and knows what has become of each. A [`Round`] says whom to ask, and when there
//! are enough votes. [`gather`] takes turns between the two.
//!
//! Invariant: nothing here decides what a quorum is. A call that is late stays out, and its answer still counts.

use std::future::pending;

use cobble_model::{NodeId, mutation::rule};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc},
    time::{Instant, timeout_at},
};

use crate::{Error, Peers, Result, rpc::Failure};

/// What has become of the latest call to a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallState {
    Unasked,
    Awaited,
    /// It takes longer than such calls do, so it is time to ask another node too.
    Late,
    /// The node has gone silent, or its disk has stalled.
    InDoubt,
    Failed(Failure),
    Answered,
}

impl CallState {
    pub fn is_lagging(&self) -> bool {
        matches!(self, Self::Late | Self::InDoubt)
    }
}

pub enum Event<T> {
    Late(NodeId),
    Doubt(NodeId),
    Done(NodeId, Result<T, Failure>),
}

/// With the permit, if any, that the hedge which follows needs.
type Warning<T> = (Event<T>, Option<OwnedSemaphorePermit>);

/// Lets a long call say that it is [late](Event::Late) or [in doubt](Event::Doubt), where no time set in advance can tell.
pub type Warner<T> = mpsc::UnboundedSender<Warning<T>>;

#[derive(Debug)]
pub struct CallRecord {
    pub node: NodeId,
    pub state: CallState,
    /// When it got into that state.
    pub since: Instant,
    pub first_asked: Instant,
    late_at: Option<Instant>,
}

/// The calls of one request. Dropping them gives up those that are out.
pub struct Calls<T> {
    /// By node.
    records: Vec<CallRecord>,
    pending: FuturesUnordered<BoxFuture<'static, Event<T>>>,
    /// Made at the first need, which small requests never have.
    warnings: Option<(Warner<T>, mpsc::UnboundedReceiver<Warning<T>>)>,
    /// Held until the request is decided, and not for as long as its slow calls then drag on.
    hedges: Vec<OwnedSemaphorePermit>,
}

impl<T> Default for Calls<T> {
    fn default() -> Self {
        Self { records: Vec::new(), pending: FuturesUnordered::new(), warnings: None, hedges: Vec::new() }
    }
}

impl<T> Calls<T> {
    /// Without `late_at`, the call is late only if it [says so](Self::warner).
    pub fn start(
        &mut self,
        node: NodeId,
        late_at: Option<Instant>,
        call: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) {
        self.set(node, CallState::Awaited).late_at = late_at;
        self.pending.push(call.map(move |reply| Event::Done(node, reply)).boxed());
    }

    /// Takes a late call for one that is on time, until `late_at`.
    pub fn await_until(&mut self, node: NodeId, late_at: Instant) {
        self.set(node, CallState::Awaited).late_at = Some(late_at);
    }

    pub fn warner(&mut self) -> Warner<T> {
        self.warnings.get_or_insert_with(mpsc::unbounded_channel).0.clone()
    }

    /// Also for what no call shows: a vote from an earlier round, or one that has turned out to be void.
    pub fn set(&mut self, node: NodeId, state: CallState) -> &mut CallRecord {
        let now = Instant::now();
        let index = self.records.binary_search_by_key(&node, |record| record.node).unwrap_or_else(|index| {
            let record = CallRecord { node, state: CallState::Unasked, since: now, first_asked: now, late_at: None };
            self.records.insert(index, record);
            index
        });
        let record = &mut self.records[index];
        (record.state, record.since, record.late_at) = (state, now, None);
        record
    }

    pub fn record(&self, node: NodeId) -> Option<&CallRecord> {
        self.records.iter().find(|record| record.node == node)
    }

    pub fn state(&self, node: NodeId) -> &CallState {
        self.record(node).map_or(&CallState::Unasked, |record| &record.state)
    }

    /// Of the nodes that were asked, those whose state passes `test`.
    pub fn nodes(&self, test: impl Fn(&CallState) -> bool) -> impl Iterator<Item = NodeId> {
        self.records.iter().filter(move |record| test(&record.state)).map(|record| record.node)
    }

    /// Whether no call is out.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// The next thing that happens to a call. `None` at `wake`, or without one as soon as no call is out.
    pub async fn next(&mut self, wake: Option<Instant>) -> Option<Event<T>> {
        let first_late = self.records.iter().filter_map(|record| Some((record.late_at?, record.node))).min();
        let until = wake.into_iter().chain(first_late.map(|(at, _)| at)).min();
        // After a pause of this node, answers that are waiting are read before any call is judged late.
        let skips_answers = |&(at, _): &(Instant, NodeId)| !rule("own_pause_is_no_silence") && at < Instant::now();
        let event = match until {
            _ if first_late.as_ref().is_some_and(skips_answers) => Event::Late(first_late?.1),
            None => self.reply_or_warning(false).await?,
            Some(until) => match timeout_at(until, self.reply_or_warning(wake.is_some())).await {
                Ok(event) => event?,
                Err(_) => Event::Late(first_late.filter(|&(at, _)| at <= until)?.1),
            },
        };
        match &event {
            Event::Late(node) if *self.state(*node) == CallState::Awaited => self.set(*node, CallState::Late),
            Event::Doubt(node) if matches!(self.state(*node), CallState::Awaited | CallState::Late) => {
                self.set(*node, CallState::InDoubt)
            }
            Event::Late(_) | Event::Doubt(_) => return Some(event),
            Event::Done(node, Ok(_)) => self.set(*node, CallState::Answered),
            Event::Done(node, Err(failure)) => self.set(*node, CallState::Failed(failure.clone())),
        };
        Some(event)
    }

    /// `None` if no call is out, unless it `waits_when_idle`.
    async fn reply_or_warning(&mut self, waits_when_idle: bool) -> Option<Event<T>> {
        let Self { pending: calls, warnings, hedges, .. } = self;
        let warned = async {
            let Some((_, warnings)) = warnings else { return pending().await };
            let (event, hedge) = warnings.recv().await?;
            hedges.extend(hedge);
            Some(event)
        };
        tokio::select! {
            biased;
            done = calls.next(), if !(waits_when_idle && calls.is_empty()) => done,
            warning = warned => warning,
        }
    }

    /// Takes the calls that are out, for the caller to let them finish in the background.
    pub fn stragglers(&mut self) -> impl Future<Output = ()> + use<T> {
        std::mem::take(&mut self.pending).for_each(|_| async {})
    }
}

pub enum Plan<T> {
    Done(T),
    /// Until something happens to a call, or at most until this time.
    Wait(Option<Instant>),
}

/// One try at getting a quorum's votes.
pub trait Round {
    type Vote;
    type Outcome;

    fn calls(&mut self) -> &mut Calls<Self::Vote>;

    /// Ends the round, or starts whatever calls are needed now. It fails once no quorum can be hoped for.
    fn plan(&mut self) -> Result<Plan<Self::Outcome>>;

    /// Takes note of an event, which [`Calls`] has recorded already.
    fn hear(&mut self, event: Event<Self::Vote>);

    /// Why there is no quorum.
    fn shortfall(&self) -> Error;
}

pub async fn gather<R: Round>(round: &mut R) -> Result<R::Outcome> {
    loop {
        let wake = match round.plan()? {
            Plan::Done(outcome) => return Ok(outcome),
            Plan::Wait(wake) => wake,
        };
        match round.calls().next(wake).await {
            Some(event) => round.hear(event),
            None if wake.is_none() => return Err(round.shortfall()),
            None => {}
        }
    }
}

impl Peers {
    /// The error for a request that lacks the answers of these nodes.
    pub fn unreachable(&self, nodes: impl Iterator<Item = NodeId>) -> Error {
        let mut unreachable: Vec<_> = nodes.filter_map(|node| self.site_of(node)).collect();
        unreachable.sort();
        unreachable.dedup();
        Error::NoQuorum { unreachable }
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_is_late_once_and_its_answer_still_counts() {
    use tokio::time::{Duration, sleep};
    let ([slow, failing], began) = ([NodeId([1; 32]), NodeId([2; 32])], Instant::now());
    let (after, mut calls) = (|seconds| Some(began + Duration::from_secs(seconds)), Calls::default());
    calls.start(slow, after(2), sleep(Duration::from_secs(5)).map(Ok));
    calls.start(failing, after(1), async { Err(Failure::Unreachable) });
    assert!(matches!(calls.next(None).await, Some(Event::Done(node, Err(_))) if node == failing));
    assert!(calls.next(after(1)).await.is_none());
    assert!(matches!(calls.next(None).await, Some(Event::Late(node)) if node == slow));
    assert!(matches!(calls.next(after(9)).await, Some(Event::Done(node, Ok(()))) if node == slow));
    assert_eq!(
        [calls.state(slow), calls.state(failing)],
        [&CallState::Answered, &CallState::Failed(Failure::Unreachable)]
    );
    assert!(calls.next(None).await.is_none() && Some(Instant::now()) == after(5));
    assert!(calls.next(after(9)).await.is_none() && Some(Instant::now()) == after(9));
}
