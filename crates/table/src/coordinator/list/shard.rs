//! One trip's worth of one shard: what a quorum's pages say, name by name.

use std::{ptr, sync::Arc};

use bytes::Bytes;
use cobble_model::{
    Content, Entry, Format, Key, NodeId, Seal, Watermark,
    mutation::{Limit, reached, rule},
    verdict::{Holding, Verdict, Version, verdict},
    versions::{is_delete_marker, is_removed_copy},
};
use cobble_peers::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    ListQuery, Listed, Listing,
    comparison::{Comparison, Gap},
    cursor::Cursor,
};
use crate::{
    Table,
    coordinator::{Fanout, Found, Votes},
    replica::{
        calls::{Page, PageRow, Range, ends_its_group},
        range::{
            folders::Folders,
            sketch::{Item, Sketch, SketchUntil},
        },
        rows::successor,
    },
};

/// How many names on which a shard's replicas differ are read at once.
const SETTLING_READS: Limit = Limit::new(128, 4);
/// A name that is skipped crosses no line, but is read. That counts as this many bytes, and as half of what it has beyond
/// the length of ordinary names.
const COST_OF_SKIPPING: usize = 8;
const ORDINARY_NAME: usize = 255;

#[derive(Default)]
pub(super) struct Step {
    pub listing: Listing,
    /// The deleted names that no replica has sent.
    pub skipped: usize,
    /// What they count as in [`Listing::passed_over`]. Each run's last name is sent, and stands for the length of the others.
    pub cost_of_runs: u64,
    /// Names that it has not answered for, although they may lie before its listing's end.
    pub gaps: Vec<Gap>,
}

impl Table {
    /// The names from `until` on are not needed, here and below.
    pub(super) async fn list_pages(
        self: &Arc<Self>,
        (cursor, until): (&mut Cursor, Option<&Bytes>),
        range: &Range,
        query: &ListQuery,
    ) -> Result<Step> {
        let votes = self.gather_pages(cursor.shard, &mut cursor.laggard, range).await?;
        Ok(Step {
            listing: self.settle_pages(&votes, (range, until, cursor.laggard), None, query).await?,
            ..Step::default()
        })
    }

    pub(super) async fn list_sketches(
        self: &Arc<Self>,
        (cursor, until): (&mut Cursor, Option<&Bytes>),
        asked: &Sketch,
        folders: &Folders,
        query: &ListQuery,
    ) -> Result<Step> {
        let mut votes = self.no_votes(cursor.shard)?;
        votes.shunned.extend(cursor.laggard);
        // A hedge sends hashes too, if the replica that sends the items is too near to be the late one.
        let is_near = |node| node == self.peers.id() || (self.peers.lines.is_in_site(node) && self.peers.is_up(node));
        let hashing = if votes.placement().voters().any(is_near) { 1..=usize::MAX } else { 1..=1 };
        let request = |asked_before| Sketch {
            wants_hashes: hashing.contains(&asked_before) && rule("far_replica_sends_hashes"),
            has_folders: asked.has_folders && asked_before < super::TOLD_OF_FOLDERS,
            ..asked.clone()
        };
        match until.filter(|_| cursor.until.is_some() && self.peers.formats.state().format >= Format::RELEASE_0_6) {
            Some(until) => {
                let request = |asked_before| SketchUntil(request(asked_before), until.clone());
                Box::pin(self.complete_quorum(&mut votes, Fanout::Nearest, &[], request)).await?;
            }
            None => self.complete_quorum(&mut votes, Fanout::Nearest, &[], request).await?,
        }

        let mut compared = Comparison::new(asked, &mut votes, cursor.may_wait().then(|| self.peers.now().micros()));
        let is_avoidable = |&node: &_| Some(node) != cursor.laggard && self.can_do_without(node, &votes);
        if let Some(laggard) = compared.laggard.filter(is_avoidable) {
            reached("listing_left_out_a_laggard");
            cursor.laggard = Some(laggard);
            compared.gaps.iter_mut().for_each(|gap| gap.is_changing = true);
        }
        let cost = |item: &Item| match item {
            Item::Run { count, last, .. } => {
                reached("listing_skipped_a_dead_run");
                let reading = COST_OF_SKIPPING + last.len().saturating_sub(ORDINARY_NAME) / 2;
                (PageRow::OVERHEAD + last.len()) as u64 + u64::from(*count) * reading as u64
            }
            Item::Row(row) if row.head.is_none() && !compared.gaps.is_empty() => {
                (PageRow::OVERHEAD + row.suffix.len()) as u64
            }
            Item::Row(_) | Item::Cut(_) => 0,
        };
        let cost_of_runs = compared.items().iter().map(cost).sum();
        let pages = votes.carry(|sketch| Some(compared.page(place_of(&votes, sketch), sketch, folders)));
        let listing = self.settle_pages(&pages, (&asked.range, until, cursor.laggard), Some(&compared), query).await?;
        Ok(Step { listing, skipped: compared.skipped, cost_of_runs, gaps: compared.gaps })
    }

    /// The pages may be what is left of `compared` sketches.
    async fn settle_pages(
        self: &Arc<Self>,
        votes: &Votes<Page>,
        (range, until, laggard): (&Range, Option<&Bytes>, Option<NodeId>),
        compared: Option<&Comparison<'_>>,
        &ListQuery { is_final, hides_markers, shows_removed_copies, .. }: &ListQuery,
    ) -> Result<Listing> {
        let shard = votes.partition_epoch().partition;
        let cuts = votes.answers().filter_map(|page| page.cut.clone());
        let mut next = if rule("list_stops_at_lowest_cut") { cuts.min() } else { cuts.max() };
        next = next.into_iter().chain(until.cloned()).min();
        let rows = merge(votes, range, next.as_ref());

        let key = |name| Key { partition: shard, name };
        let disputed: Vec<_> =
            rows.iter().filter(|row| row.agreed.is_none()).map(|row| key(row.name.clone())).collect();
        let settle = |key: Key| async move {
            if is_final { self.read_final(&key).await } else { self.read_without(&key, laggard).await }
        };
        let settled: Vec<Found> =
            stream::iter(disputed).map(settle).buffered(SETTLING_READS.get()).try_collect().await?;

        let pages = votes.answers().map(|page| (page.seal, page.resolved));
        let (seal, resolved) = pages
            .chain(settled.iter().map(|found| (found.seal, found.resolved)))
            .fold((Seal::NONE, Watermark::default()), |(seal, resolved), next| {
                (seal.max(next.0), resolved.max(next.1))
            });

        let skipped_to = compared.and_then(Comparison::skipped_to);
        let after_last = rows.last().map(|row| &row.name).max(skipped_to.as_ref()).map(|last| successor(last));
        let (mut items, mut passed_over) = (Vec::<Listed>::with_capacity(rows.len()), 0);
        let mut settled = settled.into_iter();
        for MergedRow { name, agreed, ends_group } in rows {
            let (key, mut entry) = (key(name), agreed.unwrap_or_else(|| settled.next()?.entry));
            if let Some(entry) = entry.as_mut().filter(|_| hides_markers) {
                entry.content.take_if(|content| is_delete_marker(&key.name, &content.head));
            }
            if let Some(entry) = entry.as_mut().filter(|it| shows_removed_copies && is_removed_copy(it.version())) {
                entry.content = Some(Content::default());
            }
            let is_tombstone = entry.as_ref().is_some_and(|entry| entry.content.is_none());
            match (entry.and_then(|entry| Some((entry.stamp, entry.content?.head))), range.group(&key.name)) {
                (_, Some(group)) if items.last().is_some_and(|item| item.is_prefix(group)) => {}
                (Some((_, head)), Some(group)) => {
                    items.push(Listed::Prefix(key.name.slice(..group.len()), Some((key, head))))
                }
                (Some((stamp, head)), None) => items.push(Listed::Entry { key, stamp, head }),
                (None, _) => {
                    passed_over += (PageRow::OVERHEAD + key.name.len()) as u64;
                    let after = ends_group.then(|| successor(&key.name));
                    items.extend(is_tombstone.then_some(Listed::Deleted(key)));
                    // A replica skipped the rest of the group for a name that turned out dead.
                    if ends_group && rule("list_returns_to_skipped_names") {
                        next = after;
                        break;
                    }
                }
            }
        }
        // A page that ends among deleted names can then name the last of them, as it would its last key.
        let is_plain_end = next.as_ref() != until && compared.is_none_or(|it| it.gaps.is_empty());
        if is_plain_end && items.iter().all(|item| matches!(item, Listed::Deleted(_))) {
            next = next.map(|next| after_last.filter(|after| *after < next).unwrap_or(next));
        }
        let next = next.map(|next| items.last().map(Listed::end).filter(|end| *end > next).unwrap_or(next));
        Ok(Listing { items, next, seal, resolved, passed_over, effort: 0 })
    }
}

/// Which of the votes has this answer.
fn place_of<A>(votes: &Votes<A>, answer: &A) -> usize {
    votes.answers().take_while(|other| !ptr::eq(*other, answer)).count()
}

struct MergedRow {
    name: Bytes,
    /// Whether a quorum agrees, and if so, the entry without its body.
    agreed: Option<Option<Entry>>,
    /// Whether some replica sent nothing more of this name's common prefix.
    ends_group: bool,
}

/// The names below `cut` about which every reply says something.
fn merge(votes: &Votes<Page>, range: &Range, cut: Option<&Bytes>) -> Vec<MergedRow> {
    // What is left of each page, and its row for the present name.
    let mut pages: Vec<(&[PageRow], Option<&PageRow>)> = votes.answers().map(|page| (&page.rows[..], None)).collect();
    let mut rows: Vec<MergedRow> = Vec::with_capacity(pages.iter().map(|(rows, _)| rows.len()).max().unwrap_or(0));
    while let Some(suffix) = pages.iter().filter_map(|&(left, _)| Some(&left.first()?.suffix)).min() {
        for (left, row) in &mut pages {
            *row = left.first().filter(|row| row.suffix == suffix);
            *left = &left[usize::from(row.is_some())..];
        }
        let find = |page: &Page| pages[place_of(votes, page)].1;
        let name = Bytes::from([&range.prefix[..], suffix].concat());
        if cut.is_some_and(|cut| name >= cut) {
            break;
        }
        let group = range.group(&name);
        if rows.last().is_some_and(|last| last.ends_group && range.group(&last.name) == group) {
            continue;
        }
        let holding = |page: &Page| match find(page) {
            Some(row) => Holding::Version(Version { stamp: row.stamp, live: row.head.is_some() }),
            None => Holding::Nothing { resolved: page.resolved },
        };
        let heads = || pages.iter().filter_map(|(_, row)| *row);
        // When listing for a bucket's deletion, a write that one replica took counts: a read might miss it, and yet
        // it may be acknowledged.
        let is_settled = |winner: Version| {
            (winner.live && range.seal.is_some() && rule("sealed_list_counts_one_copy"))
                || votes.is_quorum_of(|vote| {
                    find(&vote.answer).is_some_and(|row| row.stamp == winner.stamp && row.reports_confirmed)
                })
        };
        let entry = |row: &PageRow| Entry {
            stamp: row.stamp,
            content: row.head.clone().map(|head| Content { head, body: Bytes::new() }),
        };
        let agreed = match verdict(votes.answers().map(holding)) {
            _ if !rule("list_merges_tombstones") => Some(heads().find(|row| row.head.is_some()).map(entry)),
            Verdict::Absent if heads().all(|row| row.reports_confirmed || row.stamp.is_tentative()) => Some(None),
            Verdict::Winner(winner) if is_settled(winner) => {
                Some(heads().find(|row| row.stamp == winner.stamp).map(entry))
            }
            Verdict::Absent | Verdict::Winner(_) | Verdict::Contradiction => None,
        };
        let ends_group = group.is_some() && heads().any(|row| ends_its_group(&name, row.head.as_deref()));
        rows.push(MergedRow { name, agreed, ends_group });
    }
    rows
}
