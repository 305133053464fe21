//! What a bucket's [move](cobble_model::shard_move) asks of the replicas of one shard.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{
    BucketId, Content, Entry, Key, Kind, PartitionId, Seal, Stamp, Watermark,
    shard_move::{is_final, may_begin},
};
use cobble_peers::{Error, Result};
use futures::future::join_all;
use tokio::time::timeout;

use super::{Fanout, Votes, tally::Count};
use crate::{
    Table,
    replica::{
        Rank,
        calls::{At, QuorumRequest, Range, Source, Store},
    },
};

/// A hold is placed once and lifted once, so a late placing loses.
const PLACED: Stamp = Stamp { time: 1, writer: 0 };
const LIFTED: Stamp = Stamp { time: 2, writer: 0 };

fn sealing(shard: PartitionId, prefix: BucketId, seal: Seal) -> Store {
    Store { name: Key::new(shard, Kind::SEAL, &[&prefix.0]).name, entry: Entry::seal(seal), source: Source::Writer }
}

impl Table {
    /// Resolves once a quorum has this seal or a later one.
    pub async fn seal_shard(self: &Arc<Self>, shard: PartitionId, prefix: BucketId, seal: Seal) -> Result<()> {
        self.store(&Key::new(shard, Kind::SEAL, &[&prefix.0]), Entry::seal(seal), Rank::New).await?.done().map(drop)
    }

    /// Seals all three replicas. Returns a digest of the live entries of each that afterwards has that very seal, or
    /// none if they did not all answer under one placement.
    pub async fn seal_all_and_digest(
        self: &Arc<Self>,
        shard: PartitionId,
        prefix: BucketId,
        seal: Seal,
        kinds: [Kind; 3],
        limit: Duration,
    ) -> Result<Vec<u64>> {
        let sealed = self.ask_all(shard, sealing(shard, prefix, seal), limit).await?;
        if !is_final(&vec![(); sealed.votes.len()]) {
            return Ok(Vec::new());
        }
        let counted = self.ask_all(shard, Count { bucket: prefix, kinds }, limit).await?;
        let digests: Vec<u64> = counted.answers().filter(|it| it.seal == seal).map(|it| it.digest).collect();
        let is_one_placement = sealed.partition_epoch().since == counted.partition_epoch().since;
        Ok(if is_one_placement && sealed.votes.len() == digests.len() { digests } else { Vec::new() })
    }

    /// Says whether all three replicas have this seal or a later one.
    pub async fn seal_all(
        self: &Arc<Self>,
        shard: PartitionId,
        prefix: BucketId,
        seal: Seal,
        limit: Duration,
    ) -> Result<bool> {
        Ok(may_begin(self.ask_all(shard, sealing(shard, prefix, seal), limit).await?.votes.len()))
    }

    /// For each replica that answers, the entry or tombstone that it holds of this key, without a body. None is asked while the
    /// partition moves to other nodes.
    pub async fn replicas_holding(self: &Arc<Self>, key: &Key, limit: Duration) -> Vec<Option<Entry>> {
        // Unlike a read, a listing is answered by a replica that has made a promise to a swap.
        let range = Range { prefix: key.name.clone(), from: key.name.clone(), delimiter: None, limit: 1, seal: None };
        let Ok(votes) = self.ask_all(key.partition, range, limit).await else { return Vec::new() };
        let first_rows = votes.answers().map(|page| page.rows.first());
        let held = first_rows.map(|row| row.filter(|row| row.suffix.is_empty() && row.stamp != Stamp::default()));
        let content = |head| Content { head, body: Bytes::new() };
        held.map(|row| row.map(|row| Entry { stamp: row.stamp, content: row.head.clone().map(content) })).collect()
    }

    /// The votes of all replicas that answer within `limit`, in a partition that is not moving.
    pub(super) async fn ask_all<Q: QuorumRequest>(
        self: &Arc<Self>,
        shard: PartitionId,
        request: Q,
        limit: Duration,
    ) -> Result<Votes<Q::Answer>> {
        let mut votes = self.no_votes(shard)?;
        if votes.placement().old.is_some() {
            return Err(Error::Refused(format!("partition {} is moving to other nodes", shard.0)));
        }
        let request = &At(votes.partition_epoch(), request);
        let ask = |node| async move {
            let voted = timeout(limit, self.peers.call(node, request)).await.ok()?.ok()?;
            Some((node, voted))
        };
        let present = votes.placement().voters().filter(|&node| node == self.peers.id() || self.peers.is_up(node));
        for (node, voted) in join_all(present.map(ask)).await.into_iter().flatten() {
            voted.position.inspect(|&position| self.witness.hear(node, position));
            votes.add(node, voted);
        }
        Ok(votes)
    }

    /// Stops a partition's closed watermarks, and returns a stamp that none of them has passed. `label` says on whose
    /// behalf.
    pub async fn hold(self: &Arc<Self>, shard: PartitionId, prefix: BucketId, label: Bytes) -> Result<Watermark> {
        let key = Key::new(shard, Kind::HOLD, &[&prefix.0]);
        let placed = Entry { stamp: PLACED, content: Some(Content { head: label, body: Bytes::new() }) };
        self.store(&key, placed, Rank::New).await?.done()?;
        Ok(self.ask(&key).await?.announced)
    }

    pub async fn lift_hold(self: &Arc<Self>, shard: PartitionId, prefix: BucketId) -> Result<()> {
        let key = Key::new(shard, Kind::HOLD, &[&prefix.0]);
        self.store(&key, Entry { stamp: LIFTED, content: None }, Rank::New).await?.done().map(drop)
    }

    /// Deletes an entry that no request can use any more, even from a frozen shard.
    pub async fn erase(self: &Arc<Self>, key: &Key) -> Result<()> {
        let stamp = self.ask(key).await?.next_stamp(self.peers.now(), Stamp::writer(self.peers.random()));
        let store = || Store { name: key.name.clone(), entry: Entry { stamp, content: None }, source: Source::Eraser };
        self.gather(key.partition, Fanout::All, store).await.map(drop)
    }
}
