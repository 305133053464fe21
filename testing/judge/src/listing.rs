//! Listings, as reads of every key in the range that they covered.

use serde::{Deserialize, Serialize};

use crate::{Action, Kind, Op, Value, Violation};

/// One successful page of a listing without a delimiter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    pub client: u32,
    pub start: u64,
    pub end: u64,
    pub prefix: String,
    /// The page covers only keys after this one.
    pub after: Option<String>,
    /// The last key that the page covers, if it was cut short.
    pub through: Option<String>,
    /// In the order given.
    pub found: Vec<(String, Value)>,
}

impl List {
    /// No key below this is covered.
    fn lower_bound(&self) -> &str {
        self.after.as_deref().unwrap_or_default().max(&self.prefix)
    }

    /// Whether a key at or above the lower bound lies past the end.
    fn ends_before(&self, key: &str) -> bool {
        !key.starts_with(&self.prefix) || self.through.as_deref().is_some_and(|through| key > through)
    }

    fn covers(&self, key: &str) -> bool {
        self.after.as_deref() < Some(key) && !self.ends_before(key)
    }

    fn as_read(&self, value: Option<Value>) -> Op {
        Op { client: self.client, start: self.start, end: self.end, action: Action::Listed(value) }
    }

    pub(crate) fn check_form(&self) -> Result<(), Violation> {
        let mut previous = None;
        for (key, value) in &self.found {
            if !self.covers(key) || previous >= Some(key) {
                return Err(Violation::new(key, Kind::BadListing, vec![self.as_read(Some(*value))]));
            }
            previous = Some(key);
        }
        Ok(())
    }
}

/// Walks all listings along with the keys, so that the reads which they imply never exist for two keys at once.
pub(crate) struct Sweep<'a> {
    /// Listings whose range is still ahead, the nearest last.
    ahead: Vec<&'a List>,
    /// Listings whose range has begun, each with what it found from the current key on.
    open: Vec<(&'a List, &'a [(String, Value)])>,
}

impl<'a> Sweep<'a> {
    pub fn new(mut lists: Vec<&'a List>) -> Self {
        lists.sort_by(|a, b| b.lower_bound().cmp(a.lower_bound()));
        Self { ahead: lists, open: Vec::new() }
    }

    /// Must be asked in key order, and about every key that any listing found.
    pub fn reads_of(&mut self, key: &str) -> impl Iterator<Item = Op> {
        while let Some(list) = self.ahead.pop_if(|list| list.lower_bound() <= key) {
            self.open.push((list, &list.found));
        }
        self.open.retain(|(list, _)| !list.ends_before(key));
        self.open.iter_mut().filter(move |(list, _)| list.after.as_deref() != Some(key)).map(move |(list, found)| {
            let shown = found.first().filter(|(name, _)| name == key).map(|&(_, value)| value);
            *found = &found[usize::from(shown.is_some())..];
            list.as_read(shown)
        })
    }
}
