//! The audit log: what operators and the cluster itself have done, with who and when.
//!
//! Each [`Log`] lies in one partition, so it has three replicas and costs no gossip. An entry is numbered after the latest
//! that its writer can read, so their order needs no clock, and whoever writes one removes those that have fallen too far
//! behind it. Two that are written at once share a number, and both stay.

use std::collections::VecDeque;

use bytes::Bytes;
use cobble_cluster::Error::NoQuorum;
use cobble_model::{Content, Date, Entry, Key, PartitionId};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Error, Objects, Result, schema::names::AUDIT};

/// More than one, to make up for writers that died before they had removed theirs.
const REMOVED_AT_ONCE: usize = 4;

/// The acts that come in bulk have logs of their own, so that they push out none of another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Log {
    Main,
    Accounts,
    Keys,
    Rotations,
    Quotas,
    /// What members have done to their sign-ins and domains. A member can flood only this one.
    Members,
    /// What the cluster has done by itself.
    Cluster,
}

const LOGS: [Log; 7] = [Log::Main, Log::Accounts, Log::Keys, Log::Rotations, Log::Quotas, Log::Members, Log::Cluster];

impl Log {
    /// At three acts a day the main one lasts nine years. The others have room for two acts for each of 50,000 members.
    fn kept(self) -> u64 {
        if self == Self::Main { 10_000 } else { 100_000 }
    }
}

/// The last entry that was read of each log. All zeros sort before the first.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Bookmark([ActId; LOGS.len()]);

impl Bookmark {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (ids, []) = bytes.as_chunks() else { return None };
        ids.try_into().ok().map(Self)
    }
}

pub struct ActPage {
    pub acts: Vec<Act>,
    pub next: Option<Bookmark>,
    /// On the first page: how many entries each log has dropped, at least.
    pub dropped: Vec<(Log, u64)>,
    /// The logs that have no quorum, each with whether some replica could be read. That may lack the latest entries.
    pub without_quorum: Vec<(Log, bool)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Act {
    pub time: Date,
    /// As they gave it. Only the node is proven, by its admin token.
    pub operator: String,
    pub node: String,
    /// Such as "suspend bucket".
    pub action: String,
    pub subject: String,
    pub reason: String,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was begun, and may have taken effect.
    Unknown,
    Done,
    Refused,
}

/// A change of an object that no request has made, for the gateway's log of changes.
pub struct OwnChange<'a> {
    pub bucket: &'a str,
    pub key: &'a str,
    /// The operation of S3 that would have done the same.
    pub action: &'static str,
    /// Such as `import`.
    pub via: &'static str,
    /// Otherwise it has failed or was broken off, in a way that may have left it in effect.
    pub is_done: bool,
}

pub(crate) type ChangeRecorder = std::sync::OnceLock<Box<dyn Fn(OwnChange<'_>) + Send + Sync>>;

/// An act's place in the log. The latest sorts first: it is the complement of the number, and then random bytes.
pub type ActId = [u8; 16];

cobble_model::record!(const ACT: Act = "operator's act");

fn place_of(number: u64) -> [u8; 8] {
    (!number).to_be_bytes()
}

fn number_of(id: &ActId) -> u64 {
    !((u128::from_be_bytes(*id) >> 64) as u64)
}

impl Objects {
    /// Says what becomes of [`Self::note_change`]. Only the first call counts.
    pub fn record_changes_with(&self, recorder: impl Fn(OwnChange<'_>) + Send + Sync + 'static) {
        self.changes.get_or_init(|| Box::new(recorder));
    }

    pub fn note_change(&self, bucket: &Bucket, key: &str, action: &'static str, via: &'static str) {
        self.note_own_change(OwnChange { bucket: &bucket.name, key, action, via, is_done: true });
    }

    pub fn note_own_change(&self, change: OwnChange<'_>) {
        self.changes.get().inspect(|record| record(change));
    }

    pub(crate) fn note_expiry(&self, bucket: &Bucket, key: &str) {
        self.note_change(bucket, key, "DeleteObject", "lifecycle");
    }

    /// The logs lie in consecutive partitions. In a cluster with too few, the last ones are part of the main one.
    fn own_log(&self, log: Log) -> Log {
        if (log as u16) < self.cluster.partitions() { log } else { Log::Main }
    }

    fn act_key(&self, log: Log, id: &[u8]) -> Key {
        let partitions = self.cluster.partitions();
        let first = u32::from(PartitionId::of(b"audit log", partitions).0);
        Key::new(PartitionId(((first + self.own_log(log) as u32) % u32::from(partitions)) as u16), AUDIT, &[id])
    }

    async fn acts_from(&self, log: Log, start: &[u8], limit: usize) -> Result<VecDeque<(ActId, Act)>> {
        let Key { partition, name } = self.act_key(log, &[]);
        let mut scan = self.scan(vec![partition], name);
        scan.skip_to(self.act_key(log, start).name.into());
        let rows = scan.rows(limit).await?.into_iter();
        rows.map(|row| Ok((*row.key.name.last_chunk().ok_or(Error::Unreadable)?, ACT.decode(&row.head)?))).collect()
    }

    /// What the replicas in reach hold. Tombstones lie behind all entries, so they shorten no page but the last.
    async fn acts_in_reach(&self, log: Log, start: &[u8], limit: usize) -> Option<VecDeque<(ActId, Act)>> {
        let found = self.cluster.copies_in_reach(self.act_key(log, &[]), self.act_key(log, start).name, limit).await?;
        let decode =
            |(name, entry): (Bytes, Entry)| Some((*name.last_chunk()?, ACT.decode(&entry.content?.head).ok()?));
        Some(found.into_iter().filter_map(decode).collect())
    }

    /// The latest first. Each log keeps its own order, and clocks decide only between logs. It fails for want of quorums
    /// only if nothing can be read.
    pub async fn acts(&self, after: Bookmark, limit: usize) -> Result<ActPage> {
        let read = |log: Log| async move {
            let (start, limit) = ([&after.0[log as usize][..], &[0]].concat(), limit.saturating_add(1));
            match self.acts_from(log, &start, limit).await {
                Err(error @ Error::Cluster(NoQuorum { .. })) => {
                    Ok((log, Box::pin(self.acts_in_reach(log, &start, limit)).await, Some(error)))
                }
                found => found.map(|acts| (log, Some(acts), None)),
            }
        };
        let mut found = try_join_all(LOGS.into_iter().filter(|&log| self.own_log(log) == log).map(read)).await?;
        if found.iter().all(|(_, acts, _)| acts.is_none())
            && let Some((.., Some(error))) = found.pop()
        {
            return Err(error);
        }
        let failed = found.iter().filter(|(.., error)| error.is_some());
        let without_quorum = failed.map(|(log, acts, _)| (*log, acts.is_some())).collect();
        let mut logs = Vec::from_iter(found.into_iter().filter_map(|(log, acts, _)| Some((log, acts?))));
        let dropped = logs.iter().filter(|_| after == Bookmark::default()).filter_map(|(log, acts)| {
            Some((*log, number_of(&acts.front()?.0).checked_sub(log.kept())?.saturating_add(1)))
        });
        let (dropped, mut acts, mut next) = (dropped.collect(), Vec::new(), after);
        while acts.len() < limit
            && let Some((log, latest)) = logs.iter_mut().max_by_key(|(_, it)| it.front().map(|(_, act)| act.time))
            && let Some((id, act)) = latest.pop_front()
        {
            next.0[*log as usize] = id;
            acts.push(act);
        }
        Ok(ActPage {
            acts,
            next: logs.iter().any(|(_, rest)| !rest.is_empty()).then_some(next),
            dropped,
            without_quorum,
        })
    }

    /// Makes room for one more entry, and returns its place.
    pub async fn place_act(&self, log: Log) -> Result<ActId> {
        let latest = self.acts_from(log, &[], 1).await?;
        let number = latest.front().map_or(0, |(id, _)| number_of(id).saturating_add(1));
        if let Some(too_old) = number.checked_sub(self.own_log(log).kept()) {
            for (id, _) in self.acts_from(log, &place_of(too_old), REMOVED_AT_ONCE).await? {
                self.cluster.write(&self.act_key(log, &id), None).await?;
            }
        }
        let mut id: ActId = self.random();
        id[..8].copy_from_slice(&place_of(number));
        Ok(id)
    }

    /// Places the act unless it has an `id`, and stores it. A write that failed may have arrived, so each try goes to the same place.
    pub async fn log_act(&self, log: Log, id: &mut Option<ActId>, act: &Act) -> Result<()> {
        let id = match *id {
            Some(id) => id,
            None => *id.insert(self.place_act(log).await?),
        };
        self.store_act(log, id, act).await
    }

    /// Only for whoever has placed the entry. Returns once two sites have it.
    pub async fn store_act(&self, log: Log, id: ActId, act: &Act) -> Result<()> {
        let content = Content { head: ACT.encode(act), ..Content::default() };
        Ok(self.cluster.write(&self.act_key(log, &id), Some(content)).await.map(drop)?)
    }
}
