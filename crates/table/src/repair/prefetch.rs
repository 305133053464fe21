//! Fetching the bulk of a join or a mirror from all owners at once.
//!
//! One flow between two busy lines carries about 100 kB a second. So before a pull walks its source's tree, the other owners
//! **help**: each page comes from whichever is ready for one. The walk then finds little left.
//!
//! Invariant: a prefetch counts for nothing, and drops nothing. It leaves what pulls would that had broken off, and all of it is
//! on disk before the walk compares anything.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cobble_model::{
    NodeId, PartitionId,
    mutation::{Limit, reached, rule},
    tree::{Fingerprint, Span},
};
use cobble_peers::{
    lines::{Need, Page},
    rpc::Failure,
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, timeout};

use super::{
    pull::{Pull, PullError},
    round::{PullOrder, open},
    span_queue::ComparedSpan,
    stream::Stream,
};
use crate::Table;

/// Fewer missing entries are not worth the trip that opens the helpers' snapshots.
const WORTH_HELP: Limit = Limit::new(128, 4);
const OPENING_LIMIT: Duration = Duration::from_secs(2);
/// A span with more entries is split, since each has only one page on its way.
const MAX_PIECE: Limit = Limit::new(256, 6);
/// A span is left to the walk unless it lacks one entry in so many. The source reads all of them.
const ENTRIES_PER_MISSING: u64 = 4;
/// A source that takes longer over a call gets no further one.
const CALL_LIMIT: Duration = Duration::from_secs(20);

/// A span of a partition that is yet to be fetched.
type Piece = (PartitionId, Stream);

struct Source<'a> {
    pulls: BTreeMap<PartitionId, &'a Pull>,
    is_helper: bool,
    has_failed: bool,
    /// For its last call.
    took: Duration,
}

impl<'a> Source<'a> {
    fn new(pulls: impl Iterator<Item = &'a Pull>, is_helper: bool) -> Self {
        let sound = pulls.filter(|pull| pull.differs() && pull.damage.names.is_empty());
        let pulls = sound.map(|pull| (pull.terms.partition_epoch.partition, pull)).collect();
        Self { pulls, is_helper, has_failed: false, took: Duration::ZERO }
    }

    /// The position of the piece that it would take. Helpers begin with the oldest entries, on which all replicas agree.
    fn choose(&self, pieces: &VecDeque<Piece>) -> Option<usize> {
        let has_it = |(partition, _): &Piece| self.pulls.contains_key(partition);
        match self.is_helper {
            _ if self.has_failed => None,
            true => pieces.iter().position(has_it),
            false => pieces.iter().rposition(has_it),
        }
    }
}

/// Brings most of what these `pulls` from one `source` lack, if that is much and the `helpers` own some of it too.
pub(super) async fn prefetch(table: &Arc<Table>, source: NodeId, pulls: Vec<(PullOrder, &Pull)>, helpers: &[NodeId]) {
    if helpers.is_empty() || table.peers.lines.is_in_site(source) || !rule("all_owners_help_a_join") {
        return;
    }
    let (chosen, mut pieces) = (Source::new(pulls.iter().map(|it| it.1), false), VecDeque::new());
    for pull in chosen.pulls.values() {
        pieces.extend(pull.pieces(&pull.outline).await.unwrap_or_default());
    }
    if pieces.iter().map(|(_, stream)| stream.part.missing()).fold(0, u64::saturating_add) < WORTH_HELP.count() {
        return;
    }
    let state = table.replica.state();
    let open = |&helper: &NodeId| {
        let is_wanted = |order: &PullOrder| {
            let partition = order.partition_epoch.partition;
            state.placement(partition).is_some_and(|it| it.owners().contains(&helper))
                && pieces.iter().any(|piece| piece.0 == partition)
        };
        let orders = Vec::from_iter(pulls.iter().map(|it| it.0).filter(is_wanted));
        let state = state.clone();
        async move { timeout(OPENING_LIMIT, open(table, state, helper, &orders)).await.ok()?.ok() }
    };
    let is_fit =
        |&&node: &&NodeId| ![source, state.id].contains(&node) && !table.peers.health.status(node).is_suspect();
    let opened = join_all(Vec::from_iter(helpers.iter().filter(is_fit).map(open))).await;
    drop(state);
    let helpers = opened.iter().flatten().map(|pulls| Source::new(pulls.iter().map(|it| &it.1), true));
    let sources = Vec::from_iter([chosen].into_iter().chain(helpers.filter(|it| !it.pulls.is_empty())));
    if sources.len() > 1 {
        reached("owners_help_a_join");
        share_out(table, source, sources, pieces).await;
    }
}

/// Ends only once no page is on its way to the disk.
async fn share_out(table: &Table, chosen: NodeId, mut sources: Vec<Source<'_>>, mut pieces: VecDeque<Piece>) {
    let mut steps = FuturesUnordered::new();
    loop {
        // If several are ready the fastest wins, so that the last pieces do not stay with a slow one.
        let mut order = Vec::from_iter(0..sources.len());
        order.sort_by_key(|&number| sources[number].took);
        let wait_for_turn = |number: usize| {
            let (source, at) = (&sources[number], sources[number].choose(&pieces)?);
            let (pull, stream) = (source.pulls[&pieces[at].0], &pieces[at].1);
            let turn = pull.admit_page(stream, if source.is_helper { Need::Help } else { pull.need(stream.part.span) });
            Some(async move { (number, pull, at, turn.await) })
        };
        let mut turns = FuturesUnordered::from_iter(order.into_iter().filter_map(wait_for_turn));
        tokio::select! {
            biased;
            Some((number, took, outcome, rest)) = steps.next() => {
                let source: &mut Source = &mut sources[number];
                (source.took, source.has_failed) = (took, source.has_failed || outcome == Outcome::Failed);
                if source.is_helper && outcome == Outcome::Done {
                    table.repair.paces.helped(chosen);
                }
                let rest: Vec<Piece> = rest;
                if source.is_helper {
                    rest.into_iter().rev().for_each(|piece| pieces.push_front(piece));
                } else {
                    pieces.extend(rest);
                }
            }
            Some((number, pull, at, turn)) = turns.next() => {
                steps.extend(pieces.remove(at).map(|piece| step(number, pull, piece, turn)));
            }
            else => return,
        }
    }
}

#[derive(PartialEq)]
enum Outcome {
    Done,
    Failed,
}

/// Splits the piece or fetches one page of it. Also returns what is left of it, which is all if the source has failed.
async fn step(
    number: usize,
    pull: &Pull,
    (partition, mut stream): Piece,
    turn: Page<'_>,
) -> (usize, Duration, Outcome, Vec<Piece>) {
    let (began, span) = (Instant::now(), stream.part.span);
    let advance = async {
        if !stream.has_begun() && stream.part.theirs.count > MAX_PIECE.count() && span.first < span.last {
            turn.give_back();
            let parts = timeout(CALL_LIMIT, pull.descend(span)).await.map_err(|_| Failure::Unreachable)??;
            return if parts.len() > 1 { pull.pieces(&parts).await } else { Ok(Vec::new()) };
        }
        if !stream.has_begun() {
            stream.name_own_items(pull).await?;
        }
        let page = timeout(CALL_LIMIT, pull.ask_for_page(&stream, turn)).await.map_err(|_| Failure::Unreachable)??;
        pull.take_page(&mut stream, page).await.map(|()| Vec::new())
    };
    let parts = advance.await.ok().filter(|_| !pull.is_incomplete.load(Relaxed));
    let goes_on = !stream.has_ended() && (parts.is_none() || stream.has_begun());
    let outcome = if parts.is_some() { Outcome::Done } else { Outcome::Failed };
    let rest = parts.into_iter().flatten().chain(goes_on.then_some((partition, stream)));
    (number, began.elapsed(), outcome, rest.collect())
}

impl Pull {
    /// Those of the source's `parts` of which this replica lacks much.
    async fn pieces(&self, parts: &[(Span, Fingerprint)]) -> Result<Vec<Piece>, PullError> {
        let spans = Vec::from_iter(parts.iter().map(|&(span, _)| span));
        let own = self.view()?.fingerprints(&spans, self.cleared).await?;
        let compared = parts.iter().zip(own).map(|(&(span, theirs), mine)| ComparedSpan { span, theirs, mine });
        let lacking = compared.filter(|it| it.missing() > it.theirs.count / ENTRIES_PER_MISSING);
        Ok(lacking.map(|part| (self.terms.partition_epoch.partition, Stream::new(part))).collect())
    }
}
