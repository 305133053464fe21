//! Comparing a quorum's sketches, which leaves **gaps** where they differ.
//!
//! Items that all replicas have cut the sketches into the same **slots**. A slot is of use unless some replica has an item in
//! it that is unknown, or a run that another lacks. Deletions that are under way spoil a slot too, since another look costs
//! less than a read of each.
//!
//! Invariant: each name up to the cut lies in a gap, or every replica's rows for it are known. A stretch after a gap begins
//! at a row that all have, or after a run that all have, so no replica was passing over a common prefix there.

use bytes::Bytes;
use cobble_model::{
    NodeId,
    mutation::{Limit, reached, rule},
};
use foldhash::HashMap;

use super::laggard::FAR_BEHIND;
use crate::{
    coordinator::Votes,
    replica::{
        calls::{Page, PageRow},
        range::{
            folders::Folders,
            sketch::{Item, ItemHasher, Sent, Sketch, Sketched, YOUNG},
        },
        rows::successor,
    },
};

/// So few deletions that are under way are read at once.
const FEW_DELETIONS: Limit = Limit::new(16, 0);
/// Two gaps become one unless this many deleted names lie between them. A row counts as several.
const WORTH_A_STRETCH: Limit = Limit::new(256, 1);
const WORTH_OF_A_ROW: usize = 16;
const MOST_GAPS: Limit = Limit::new(4, 2);
/// Deletions that are under way leave a replica a few hundred names behind in a shard. One that lacks more is catching up.
const BEHIND_DELETIONS: Limit = Limit::new(512, 4);

pub(super) struct Gap {
    pub from: Bytes,
    /// `None` if the sketches have not shown where it ends.
    pub until: Option<Bytes>,
    /// About how many it has.
    pub names: usize,
    /// Whether deletions are under way in it.
    pub is_changing: bool,
}

/// What a quorum's sketches have in common.
pub(super) struct Comparison<'a> {
    pub asked: &'a Sketch,
    /// Those that some replica has sent whole.
    items: Vec<Item>,
    /// For each vote, the places of its items outside the gaps.
    kept: Vec<Vec<usize>>,
    /// In order.
    pub gaps: Vec<Gap>,
    /// Where the pages end, if that is in a gap or at its end.
    cut: Option<Bytes>,
    /// The most names that a replica has in runs, and the one that has far fewer.
    pub skipped: usize,
    pub laggard: Option<NodeId>,
}

/// One replica's item.
#[derive(Clone, Copy)]
struct Noted {
    /// In [`Comparison::items`], unless it is unknown.
    place: Option<usize>,
    is_shared: bool,
}

impl<'a> Comparison<'a> {
    /// Takes the items out of the votes. If the listing may wait, it gives the time, and deletions that are
    /// under way make gaps.
    pub(super) fn new(asked: &'a Sketch, votes: &mut Votes<Sketched>, now: Option<u64>) -> Self {
        let (items, sent) = identify(asked, votes);
        let (gaps, cut, skipped, laggard) = Default::default();
        let mut all = Self { asked, items, kept: vec![Vec::new(); sent.len()], gaps, cut, skipped, laggard };
        let skipped = |sketch: &Vec<Noted>| sketch.iter().filter_map(|it| all.run(it)).sum::<usize>();
        let skipped = Vec::from_iter(sent.iter().map(skipped));
        all.skipped = skipped.iter().copied().max().unwrap_or(0);
        let is_changing = sent.iter().flatten().any(|it| all.is_under_way(it, now));
        let lead = if is_changing { BEHIND_DELETIONS } else { FAR_BEHIND }.get();
        let is_behind = |own: &usize| own + lead <= all.skipped;
        all.laggard = skipped.iter().position(is_behind).map(|vote| votes.votes[vote].node);
        let are_many =
            |sketch: &Vec<Noted>| sketch.iter().filter_map(|it| all.deletion(it)).count() > FEW_DELETIONS.get();
        let now = now.filter(|_| asked.skip > 0 && sent.iter().any(are_many));
        all.divide(&sent, now);
        all
    }

    fn item(&self, noted: &Noted) -> Option<&Item> {
        noted.place.map(|at| &self.items[at])
    }

    fn run(&self, noted: &Noted) -> Option<usize> {
        if let &Item::Run { count, .. } = self.item(noted)? { Some(count as usize) } else { None }
    }

    /// The time of a tombstone outside a run, which has yet to be confirmed.
    fn deletion(&self, noted: &Noted) -> Option<u64> {
        if let Item::Row(PageRow { head: None, stamp, .. }) = self.item(noted)? { Some(stamp.time) } else { None }
    }

    fn is_under_way(&self, noted: &Noted, now: Option<u64>) -> bool {
        self.deletion(noted).zip(now).is_some_and(|(time, now)| time.abs_diff(now) < YOUNG)
    }

    fn spoils(&self, noted: &Noted, waits: bool) -> bool {
        let is_lone_run = self.run(noted).is_some() && !noted.is_shared && rule("dead_run_is_agreed");
        (noted.place.is_none() || is_lone_run || (waits && self.deletion(noted).is_some()))
            && rule("sketch_ends_at_an_unknown_item")
    }

    /// Sorts the items into those that are kept and the gaps.
    fn divide(&mut self, sent: &[Vec<Noted>], now: Option<u64>) {
        let waits = now.is_some();
        let (mut rests, mut slot) = (Vec::from_iter(sent.iter().map(Vec::as_slice)), Vec::with_capacity(sent.len()));
        // The shared item before the slot, and of what has been kept since the last gap its start, its names and its worth.
        let (mut before, mut marks, mut names_since, mut worth) = (None::<usize>, Vec::new(), 0, 0);
        while rests.iter().any(|rest| !rest.is_empty()) {
            let ends_slot = |it: &Noted| it.is_shared && it.place.is_some() && !self.spoils(it, waits);
            let mut shared = None;
            slot.clear();
            for rest in &mut rests {
                let (own, after) = rest.split_at(rest.iter().position(ends_slot).unwrap_or(rest.len()));
                (shared, *rest) = (after.first().copied(), after.get(1..).unwrap_or_default());
                slot.push(own);
            }
            let noted = || slot.iter().copied().flatten();
            let (place, run) = (shared.and_then(|it| it.place), shared.and_then(|it| self.run(&it)));
            let names = slot.iter().map(|own| own.iter().map(|it| self.run(it).unwrap_or(1)).sum()).max().unwrap_or(0);
            if noted().any(|it| self.spoils(it, waits)) {
                let is_joined = worth < WORTH_A_STRETCH.get() || self.gaps.len() >= MOST_GAPS.get();
                let mut gap = match self.gaps.pop_if(|_| is_joined) {
                    Some(gap) => {
                        self.kept.iter_mut().zip(&marks).for_each(|(kept, &mark)| kept.truncate(mark));
                        Gap { names: gap.names + names_since, ..gap }
                    }
                    None => {
                        let from = before.map_or(self.asked.range.from.clone(), |at| successor(&self.name(at)));
                        Gap { from, until: None, names: 0, is_changing: false }
                    }
                };
                gap.names += names + run.unwrap_or(0);
                gap.is_changing |= noted().any(|it| self.is_under_way(it, now));
                // Nothing says where a run begins, so it belongs to the gap.
                gap.until = place.map(|at| if run.is_some() { successor(&self.name(at)) } else { self.name(at) });
                if shared.is_none() {
                    // Deletions may outrun whoever follows them. So the listing also goes on from as far as any replica came.
                    let cuts =
                        slot.iter().map(|own| own.last()?.place.filter(|&at| matches!(self.items[at], Item::Cut(_))));
                    let furthest = cuts.collect::<Option<Vec<_>>>().into_iter().flatten().map(|at| self.name(at)).max();
                    gap.until = furthest.filter(|_| gap.is_changing || noted().any(|it| self.run(it).is_some()));
                    self.cut = Some(gap.until.clone().unwrap_or(gap.from.clone()));
                }
                if gap.until.is_some() {
                    reached("listing_crossed_a_gap");
                }
                self.gaps.push(gap);
                (marks, names_since, worth) = (self.kept.iter().map(Vec::len).collect(), 0, 0);
                self.kept.iter_mut().for_each(|kept| kept.extend(place.filter(|_| run.is_none())));
            } else {
                for (kept, own) in self.kept.iter_mut().zip(&slot) {
                    kept.extend(own.iter().filter_map(|it| it.place).chain(place));
                }
                names_since += names + run.unwrap_or(1);
                worth += run.unwrap_or(WORTH_OF_A_ROW);
            }
            before = place;
        }
    }

    /// An item's whole name.
    fn name(&self, at: usize) -> Bytes {
        [&self.asked.range.prefix[..], self.items[at].name()].concat().into()
    }

    /// All that any replica has sent whole.
    pub(super) fn items(&self) -> &[Item] {
        &self.items
    }

    /// The last name of the last run outside the gaps.
    pub(super) fn skipped_to(&self) -> Option<Bytes> {
        self.kept.first()?.iter().rfind(|&&at| matches!(self.items[at], Item::Run { .. })).map(|&at| self.name(at))
    }

    /// A replica's page, without the runs and the gaps.
    pub(super) fn page(&self, vote: usize, &Sketched { resolved, seal, .. }: &Sketched, folders: &Folders) -> Page {
        let mut page = Page { rows: Vec::with_capacity(self.kept[vote].len()), cut: self.cut.clone(), resolved, seal };
        for &at in &self.kept[vote] {
            match &self.items[at] {
                Item::Row(row) => page.rows.push(row.clone()),
                Item::Cut(_) => page.cut = Some(self.name(at)),
                Item::Run { .. } => {}
            }
        }
        self.asked.range.drop_known(&mut page.rows, folders);
        page
    }
}

/// Matches the hashes in the votes with the items that were sent whole, and returns those too.
fn identify(asked: &Sketch, votes: &mut Votes<Sketched>) -> (Vec<Item>, Vec<Vec<Noted>>) {
    let (longest, voters) = (votes.answers().map(|it| it.items.len()).max().unwrap_or(0), votes.votes.len());
    // For each hash, its item's place and how many have it.
    let mut known = HashMap::<[u8; 8], (Option<usize>, usize)>::with_capacity_and_hasher(longest, Default::default());
    let (mut items, mut hasher) = (Vec::with_capacity(longest), ItemHasher::new(asked.salt));
    let mut note = |sent: Result<Item, [u8; 8]>| {
        let hash = sent.as_ref().map_or_else(|hash| *hash, |item| hasher.hash(item));
        let (place, holders) = known.entry(hash).or_default();
        if let (None, Ok(item)) = (*place, sent) {
            *place = Some(items.len());
            items.push(item);
        }
        *holders += 1;
        hash
    };
    let sent = votes.votes.iter_mut().map(|vote| Sent::unpack(std::mem::take(&mut vote.answer.items)));
    let sent: Vec<Vec<_>> = sent.map(|sketch| sketch.map(&mut note).collect()).collect();
    let noted = |hash: &[u8; 8]| {
        let (place, holders) = known[hash];
        Noted { place, is_shared: holders == voters }
    };
    (items, sent.iter().map(|sketch| sketch.iter().map(noted).collect()).collect())
}
