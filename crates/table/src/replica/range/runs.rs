//! Gathering a sketch's deleted names into runs.
//!
//! From format 10 on, a row's stamp says whether a run ends with it. So two replicas that differ at one name have the same
//! runs again after it, and a run is the same for every listing, and can be [remembered](super::remembered).

use bytes::Bytes;
use cobble_model::{
    Key,
    mutation::{Limit, reached},
};

use super::{
    remembered::{Run, Watch},
    sketch::{Budget, Item, Sketch, shortened},
};
use crate::replica::{
    calls::PageRow,
    rows::{self, PREFIX, successor},
};

/// Where replicas differ, about twice this many names are asked for again.
const MEAN_RUN: Limit = Limit::new(128, 2);
const LONGEST_RUN: Limit = Limit::new(512, 4);
/// In release 0.5 the first run has this length, and each next one four times the last, up to the longest.
const FIRST_RUN_OF_0_5: Limit = Limit::new(64, 1);
const LONGEST_RUN_OF_0_5: u32 = 1 << 15;

pub(super) struct Runs<'a> {
    asked: &'a Sketch,
    prefix: &'a Key,
    /// Before format 10, the length at which the present run ends.
    length_of_0_5: Option<u32>,
    watch: Option<Watch<'a>>,
    hasher: blake3::Hasher,
    /// Whether the last run has ended by itself.
    has_ended: bool,
    /// The present run's row to start at, if it directly follows such a one.
    start: Option<Bytes>,
    size: usize,
    has_markers: bool,
    /// The rows that have been read for runs since one was recalled.
    pub read: usize,
}

impl<'a> Runs<'a> {
    pub(super) fn new(asked: &'a Sketch, prefix: &'a Key, is_new: bool, watch: Option<Watch<'a>>) -> Self {
        let (hasher, has_ended, start, size, has_markers, read) = Default::default();
        let length_of_0_5 = (!is_new).then_some(0);
        Self { asked, prefix, length_of_0_5, watch, hasher, has_ended, start, size, has_markers, read }
    }

    fn row(&self, suffix: &[u8]) -> Bytes {
        rows::head_key(&Key { name: [&self.prefix.name[..], suffix].concat().into(), ..*self.prefix })
    }

    /// Adds a deleted row to the last item, or begins a run with it.
    pub(super) fn add(&mut self, items: &mut Vec<Item>, row: PageRow) {
        let before = if let Some(Item::Run { last, .. }) = items.last() { Some(last) } else { None };
        if before.is_none() || self.has_ended {
            let next =
                |length: u32| before.map_or(FIRST_RUN_OF_0_5.get() as u32, |_| LONGEST_RUN_OF_0_5.min(4 * length));
            self.length_of_0_5 = self.length_of_0_5.map(next);
            self.start = before.filter(|_| self.watch.is_some()).map(|last| successor(&self.row(last)));
            (self.size, self.has_markers) = (0, false);
            items.push(Item::Run { count: 0, last: Bytes::new(), digest: [0; 8] });
        }
        let Some(Item::Run { count, last, digest }) = items.last_mut() else { return };
        // Nobody can choose names whose digests collide, since the stamps are drawn afterwards.
        let (salt, prefix): (&[u8], &[u8]) =
            if self.length_of_0_5.is_some() { (&self.asked.salt, &[]) } else { (&[], &self.prefix.name) };
        let stamp = <[u8; 16]>::from(row.stamp);
        self.hasher.reset().update(salt).update(digest).update(&stamp).update(prefix).update(&row.suffix);
        (self.size, self.has_markers) = (self.size + Budget::size_of(&row), self.has_markers || row.head.is_some());
        (*count, *last, *digest, self.read) =
            (*count + 1, row.suffix, shortened(self.hasher.finalize()), self.read + 1);
        self.has_ended = match self.length_of_0_5 {
            Some(length) => *count >= length,
            None => row.stamp.digest().is_multiple_of(MEAN_RUN.count()) || *count as usize >= LONGEST_RUN.get(),
        };
        if let Some(watch) = &self.watch
            && let Some(start) = self.start.take_if(|_| self.has_ended)
        {
            let Self { size, has_markers, .. } = *self;
            watch.remember(Run { start, last: self.row(last), count: *count, size, has_markers, digest: *digest });
        }
    }

    /// After [`Self::add`], adds the remembered runs that follow, as far as `skip` and `until` allow. Returns the name after them.
    pub(super) fn recall(&mut self, items: &mut Vec<Item>, skip: &mut Budget, until: Option<&Bytes>) -> Option<Bytes> {
        let watch = self.watch.as_ref().filter(|_| self.has_ended)?;
        let (mut next, prefix, before) = (successor(&self.row(items.last()?.name())), self.row(&[]), items.len());
        while let Some(Run { last, count, size, has_markers, digest, .. }) = watch.run_from(&next)
            && last.starts_with(&prefix)
            && until.is_none_or(|until| last[PREFIX..] < until[..])
            && (self.asked.hides_markers || !has_markers)
            && skip.spend_on_all(count as usize, size)
        {
            next = successor(&last);
            items.push(Item::Run { count, last: last.slice(prefix.len()..), digest });
        }
        (items.len() > before).then(|| {
            reached("listing_recalled_a_run");
            self.read = 0;
            next.slice(PREFIX..)
        })
    }
}
