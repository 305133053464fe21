//! Keys' ends that were reckoned from a time which an operator then takes back.
//!
//! Invariant: confirming the time gives no such key more life than the calendar had left it. An end that was reckoned from a time
//! which has really come is not touched, so a key that only the wrong calendar refused works again.

use std::{collections::BTreeMap, time::Duration};

use cobble_cluster::requester::urgently;
use cobble_model::{Date, mutation::rule};
use futures::{StreamExt, TryStreamExt, stream};

use super::{AccessKey, Account};
use crate::{Error, Objects, Result};

const ACCOUNTS_AT_ONCE: usize = 32;
/// The time is confirmed only if most clocks are within this of it.
const CLOCKS_DIFFER: Duration = Duration::from_secs(60);

/// For each end that a key of an account has, the time from which it was reckoned. Keys that take over an end share it.
pub type EndsSet = BTreeMap<Date, Date>;

impl Account {
    /// The key's end, and when that was set. Where it is not noted, that was when the key was made or replaced.
    fn end_set(&self, key: &AccessKey) -> Option<(Date, Date)> {
        let (end, successor) = (key.expires?, key.replaced_by.as_ref().and_then(|id| self.key(id)));
        let unnoted = successor.map_or(key.created, |successor| successor.created.max(key.created));
        Some((end, self.ends_set.get(&end).copied().unwrap_or(unnoted)))
    }

    fn all_ends_set(&self) -> impl Iterator<Item = (Date, Date)> {
        self.keys.iter().filter_map(|key| self.end_set(key))
    }

    /// Call it after each edit of `before`.
    pub(super) fn note_ends(&mut self, before: &Self, now: Date) {
        let earlier: EndsSet = before.all_ends_set().collect();
        let set = |end| self.ends_set.get(&end).or(earlier.get(&end)).copied().unwrap_or(now);
        self.ends_set = self.keys.iter().filter_map(|key| key.expires).map(|end| (end, set(end))).collect();
        self.ends_set.retain(|_, _| rule("end_notes_when_it_was_set"));
    }

    /// Moves back the ends that were set after `now`, by as much as the calendar will go back from `ended`. Doing it twice
    /// changes nothing.
    fn take_back_ends(&mut self, now: Date, ended: Date) {
        let sets: Vec<_> = self.keys.iter().map(|key| self.end_set(key)).collect();
        for (key, set) in self.keys.iter_mut().zip(sets) {
            if let Some((old, set)) = set.filter(|&(_, set)| set > now) {
                let left = old.since(ended.max(set));
                let end = if left.is_zero() { now - CLOCKS_DIFFER } else { now + left };
                // The successor of a key that has ended lasts as long as that one did.
                (key.expires, key.created) = (Some(end), key.created.min(end - old.since(key.created)));
                self.ends_set.insert(end, now);
            }
            key.created = key.created.min(now);
        }
    }
}

impl Objects {
    /// Has the calendar start again from the cluster's time, on an operator's word that this is right. If it fails, the calendar
    /// is as it was, and it can be repeated.
    pub async fn confirm_time(&self) -> Result<Date> {
        self.cluster.time_to_confirm()?;
        if rule("confirmed_time_takes_back_ends") {
            self.cluster.catch_up().await?;
            let (now, ended) = (self.cluster.time_to_confirm()?, self.known_times().later());
            let take_back = |id: String| async move {
                let edit = |account: &mut Account| {
                    account.take_back_ends(now, ended);
                    Ok(())
                };
                match urgently(self.edit_account(&id, edit)).await {
                    Ok(_) | Err(Error::NoSuchAccount) => Ok(()),
                    Err(error) => Err(error),
                }
            };
            let ahead = self.accounts().filter(|account| account.all_ends_set().any(|(_, set)| set > now));
            let ids: Vec<String> = ahead.map(|account| account.id).collect();
            stream::iter(ids).map(take_back).buffer_unordered(ACCOUNTS_AT_ONCE).try_collect::<()>().await?;
        }
        self.skip_to_the_present().await
    }

    /// Call it before refusing a URL, a form or a key because `end` has come.
    pub async fn remember_end(&self, end: Date) {
        self.cluster.remember_end(end).await
    }
}
