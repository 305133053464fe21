//! One trip's worth of one shard: what a quorum's pages say, name by name.

use std::{ptr, sync::Arc};

use bytes::Bytes;
use cobble_model::{
    Content, Entry, Key, NodeId, PartitionId, Seal, Watermark,
    mutation::{Limit, reached, rule},
    verdict::{Holding, Verdict, Version, verdict},
    versions::{is_delete_marker, is_removed_copy},
};
use cobble_peers::Result;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};

use super::{ListQuery, Listed, Listing, gap::Gap};
use crate::{
    Table,
    coordinator::{Fanout, Found, Votes},
    replica::{
        calls::{Page, PageRow, Range, ends_its_group},
        range::{
            folders::Folders,
            sketch::{Item, ItemHasher, Sent, Sketch, Sketched},
        },
        rows::successor,
    },
};

/// How many names on which a shard's replicas differ are read at once.
const SETTLING_READS: Limit = Limit::new(64, 4);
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
    /// Whether it has ended where the sketches differ. Only whole pages lead on from there.
    pub has_met_a_difference: bool,
}

impl Table {
    pub(super) async fn list_pages(
        self: &Arc<Self>,
        (shard, laggard): (PartitionId, &mut Option<NodeId>),
        range: &Range,
        query: &ListQuery,
    ) -> Result<Step> {
        let votes = self.gather_pages(shard, laggard, range).await?;
        Ok(Step { listing: self.settle_pages(&votes, range, None, query).await?, ..Step::default() })
    }

    pub(super) async fn list_sketches(
        self: &Arc<Self>,
        (shard, laggard): (PartitionId, &mut Option<NodeId>),
        asked: &Sketch,
        folders: &Folders,
        query: &ListQuery,
    ) -> Result<Step> {
        let mut votes = self.no_votes(shard)?;
        votes.shunned.extend(*laggard);
        // A hedge sends hashes too, if the replica that sends the items is too near to be the late one.
        let is_near = |node| node == self.peers.id() || (self.peers.lines.is_in_site(node) && self.peers.is_up(node));
        let hashing = if votes.placement().voters().any(is_near) { 1..=usize::MAX } else { 1..=1 };
        let request = |asked_before| Sketch {
            wants_hashes: hashing.contains(&asked_before) && rule("far_replica_sends_hashes"),
            has_folders: asked.has_folders && asked_before < super::TOLD_OF_FOLDERS,
            ..asked.clone()
        };
        self.complete_quorum(&mut votes, Fanout::Nearest, &[], request).await?;

        let (mut sketches, tails) = Sketches::take(asked, &mut votes);
        let head = self.settle_sketches(&votes, &sketches, folders, query).await?;
        if let Some(Tails { usable, from, names_before }) = tails {
            sketches.usable = usable;
            let tail = self.settle_sketches(&votes, &sketches, folders, query);
            let gap = Gap { until: sketches.name(&from), names: names_before };
            return Box::pin(self.list_across(gap, (shard, laggard), &asked.range, query, (head, tail))).await;
        }
        if head.listing.next.as_ref().is_some_and(|next| *next <= asked.range.from) {
            reached("sketches_differ");
            return Box::pin(self.list_pages((shard, laggard), &asked.range, query)).await;
        }
        Ok(head)
    }

    /// What is usable of the sketches, which may be nothing.
    async fn settle_sketches(
        self: &Arc<Self>,
        votes: &Votes<Sketched>,
        sketches: &Sketches<'_>,
        folders: &Folders,
        query: &ListQuery,
    ) -> Result<Step> {
        let pages = votes.carry(|sketch| Some(sketches.page(place_of(votes, sketch), sketch, folders)));
        let (mut skipped, mut skipped_to, mut cost_of_runs) = (0, None, 0);
        for item in sketches.usable(0) {
            if let &Item::Run { count, ref last, .. } = item {
                reached("listing_skipped_a_dead_run");
                let reading =
                    u64::from(count) * (COST_OF_SKIPPING + last.len().saturating_sub(ORDINARY_NAME) / 2) as u64;
                cost_of_runs += (PageRow::OVERHEAD + last.len()) as u64 + reading;
                (skipped, skipped_to) = (skipped + count as usize, Some(sketches.name(last)));
            }
        }
        Ok(Step {
            listing: self.settle_pages(&pages, &sketches.asked.range, skipped_to, query).await?,
            skipped,
            cost_of_runs,
            has_met_a_difference: sketches.usable.iter().any(|it| it.is_cut_short),
        })
    }

    /// `skipped_to` is the last deleted name that was left out of the pages.
    async fn settle_pages(
        self: &Arc<Self>,
        votes: &Votes<Page>,
        range: &Range,
        skipped_to: Option<Bytes>,
        &ListQuery { is_final, hides_markers, shows_removed_copies, .. }: &ListQuery,
    ) -> Result<Listing> {
        let shard = votes.partition_epoch().partition;
        let cuts = votes.answers().filter_map(|page| page.cut.clone());
        let mut next = if rule("list_stops_at_lowest_cut") { cuts.min() } else { cuts.max() };
        let rows = merge(votes, range, next.as_ref());

        let key = |name| Key { partition: shard, name };
        let disputed: Vec<_> =
            rows.iter().filter(|row| row.agreed.is_none()).map(|row| key(row.name.clone())).collect();
        let settle =
            |key: Key| async move { if is_final { self.read_final(&key).await } else { self.read(&key).await } };
        let settled: Vec<Found> =
            stream::iter(disputed).map(settle).buffered(SETTLING_READS.get()).try_collect().await?;

        let pages = votes.answers().map(|page| (page.seal, page.resolved));
        let (seal, resolved) = pages
            .chain(settled.iter().map(|found| (found.seal, found.resolved)))
            .fold((Seal::NONE, Watermark::default()), |(seal, resolved), next| {
                (seal.max(next.0), resolved.max(next.1))
            });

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
        if items.iter().all(|item| matches!(item, Listed::Deleted(_))) {
            next = next.map(|next| after_last.filter(|after| *after < next).unwrap_or(next));
        }
        let next = next.map(|next| items.last().map(Listed::end).filter(|end| *end > next).unwrap_or(next));
        Ok(Listing { items, next, seal, resolved, passed_over, effort: 0 })
    }
}

/// What a quorum's sketches have in common.
struct Sketches<'a> {
    asked: &'a Sketch,
    /// Those that some replica has sent whole.
    items: Vec<Item>,
    /// In the order of the votes.
    usable: Vec<Usable>,
}

/// A sketch's items, up to the first that is unknown or is a run which another replica lacks.
struct Usable {
    /// Places in [`Sketches::items`].
    items: Vec<usize>,
    is_cut_short: bool,
}

/// Where sketches differ among deleted names: their ends, from a row that all have and after which all is usable. Each is
/// what its replica would have answered if it had been asked from that name on.
struct Tails {
    usable: Vec<Usable>,
    /// That row's name, without the range's prefix.
    from: Bytes,
    /// About how many names lie between the first difference and it.
    names_before: usize,
}

/// An item's hash, and its place if it is known.
type Noted = ([u8; 8], Option<usize>);

/// What is known of the item with some hash.
#[derive(Default)]
struct Known {
    place: Option<usize>,
    holders: usize,
}

impl<'a> Sketches<'a> {
    /// Takes the items out of the votes.
    fn take(asked: &'a Sketch, votes: &mut Votes<Sketched>) -> (Self, Option<Tails>) {
        let (longest, voters) = (votes.answers().map(|it| it.items.len()).max().unwrap_or(0), votes.votes.len());
        let mut known = HashMap::<[u8; 8], Known>::with_capacity_and_hasher(longest, Default::default());
        let (mut items, mut hasher) = (Vec::with_capacity(longest), ItemHasher::new(asked.salt));
        let mut note = |sent: Result<Item, [u8; 8]>| {
            let hash = sent.as_ref().map_or_else(|hash| *hash, |item| hasher.hash(item));
            let own = sent.is_ok().then_some(items.len());
            items.extend(sent);
            let known = known.entry(hash).or_default();
            (known.place, known.holders) = (own.or(known.place), known.holders + 1);
            (hash, own)
        };
        let sent = votes.votes.iter_mut().map(|vote| Sent::unpack(std::mem::take(&mut vote.answer.items)));
        let sent: Vec<Vec<_>> = sent.map(|sketch| sketch.map(&mut note).collect()).collect();

        let sent: Vec<Vec<Noted>> = (sent.into_iter())
            .map(|sketch| sketch.into_iter().map(|(hash, own)| (hash, own.or_else(|| known[&hash].place))).collect())
            .collect();
        let is_shared = |hash: &[u8; 8]| known[hash].holders == voters;
        let if_usable = |(hash, place): &Noted| {
            place.filter(|&at| !matches!(items[at], Item::Run { .. }) || is_shared(hash) || !rule("dead_run_is_agreed"))
        };
        let usable = |sent: &[Noted]| {
            let places = sent.iter().filter(|(_, place)| place.is_some() || rule("sketch_ends_at_an_unknown_item"));
            let items: Vec<_> = places.map_while(if_usable).collect();
            Usable { is_cut_short: items.len() < sent.len(), items }
        };
        let heads: Vec<Usable> = sent.iter().map(|sketch| usable(sketch)).collect();
        let tails = || {
            let run =
                |&(_, place): &Noted| if let Item::Run { count, .. } = items[place?] { Some(count) } else { None };
            let rests = || sent.iter().zip(&heads).map(|(sketch, head)| &sketch[head.items.len()..]);
            rests().flatten().find_map(run)?;
            let clean = sent.iter().map(|sketch| sketch.rsplit(|item| if_usable(item).is_none()).next());
            let clean: Vec<&[Noted]> = clean.collect::<Option<_>>()?;
            let start_in = |sketch: &[Noted], hash| sketch.iter().position(|item| item.0 == hash);
            // Shared items have one order, so the latest of the first shared rows is in every clean end.
            let first_row = |sketch: &&[Noted]| {
                sketch.iter().filter(|(hash, _)| is_shared(hash)).find_map(|&(hash, place)| match &items[place?] {
                    Item::Row(row) => Some((row.suffix.clone(), hash)),
                    _ => None,
                })
            };
            let (from, hash) = clean.iter().map(first_row).collect::<Option<Vec<_>>>()?.into_iter().max()?;
            let usable = clean.iter().map(|sketch| Some(usable(&sketch[start_in(sketch, hash)?..])));
            let names = |rest: &[Noted]| {
                rest[..start_in(rest, hash).unwrap_or(0)].iter().map(|item| run(item).unwrap_or(1) as usize).sum()
            };
            Some(Tails { usable: usable.collect::<Option<_>>()?, from, names_before: rests().map(names).max()? })
        };
        let tails = tails();
        (Self { asked, items, usable: heads }, tails)
    }

    fn name(&self, suffix: &[u8]) -> Bytes {
        [&self.asked.range.prefix[..], suffix].concat().into()
    }

    fn usable(&self, vote: usize) -> impl DoubleEndedIterator<Item = &Item> {
        self.usable[vote].items.iter().map(|&at| &self.items[at])
    }

    fn page(&self, vote: usize, &Sketched { resolved, seal, .. }: &Sketched, folders: &Folders) -> Page {
        let mut page = Page { rows: Vec::with_capacity(self.usable[vote].items.len()), cut: None, resolved, seal };
        if self.usable[vote].is_cut_short && rule("sketch_ends_at_an_unknown_item") {
            let after_last = self.usable(vote).next_back().map(|last| successor(&self.name(last.clone().name_mut())));
            page.cut = Some(after_last.unwrap_or(self.asked.range.from.clone()));
        }
        for item in self.usable(vote) {
            match item {
                Item::Row(row) => page.rows.push(row.clone()),
                Item::Cut(name) => page.cut = Some(self.name(name)),
                Item::Run { .. } => {}
            }
        }
        self.asked.range.drop_known(&mut page.rows, folders);
        page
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
