//! The methods of `peers`, `table` and `blocks` that the crates above use, forwarded through [`Cluster`]. Each is
//! documented where it is defined.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{
    BlockRef, BucketId, Content, Date, Entry, Format, Key, Kind, Layout, NodeId, PartitionId, Salt, Seal, Site, Stamp,
    Watermark, ranges::Ranges,
};
use tokio::time::Instant;

use crate::{
    BlockBacklog, Cluster, Decided, Direction, EntryBacklog, Found, Link, ListQuery, Listing, NodeRecord, Outcome,
    Promise, Rank, Restamp, Result, Room, ShardTally, Swap, SwapProgress, Times, Upload, Write, Written,
};

impl Cluster {
    // From `cobble_peers`.

    pub fn id(&self) -> NodeId {
        self.peers.id()
    }

    pub fn site(&self) -> &Site {
        self.peers.site()
    }

    pub fn random(&self) -> u64 {
        self.peers.random()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.peers.spawn(task)
    }

    /// A full line may drop `request` after it has begun.
    pub async fn admit<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        crate::outlasting_dropped_writes(self.peers.lines.admit(request)).await
    }

    pub async fn announce_stop(&self) {
        self.peers.announce_stop().await
    }

    /// Has peers spare this node until it counts in quorums and its store `is_warm`.
    pub async fn rest_after_start(&self, is_warm: impl Fn() -> bool) {
        self.peers.rest_until(|| self.layout().is_none() || (self.is_ready() && is_warm())).await
    }

    pub fn now(&self) -> Date {
        self.peers.date()
    }

    /// The time to compare with entries' stamps, and with nothing else.
    pub fn stamp_time(&self) -> Date {
        self.peers.now()
    }

    /// The same, once it has passed every write of `key` that had failed before the call.
    pub async fn time_past_failed_writes(&self, key: &Key) -> Result<Date> {
        self.table.pass_failed_writes(key.partition).await.map(|()| self.stamp_time())
    }

    /// Whether writes may take an extra trip until this node has heard more of that site's stamp clock.
    pub fn awaits_witness(&self, site: &Site) -> bool {
        let now = self.peers.now();
        !(self.peers.clock.stamps().covers(now) && self.peers.is_witnessed_by(site, now))
    }

    pub fn stamp_term(&self) -> Duration {
        self.peers.clock.stamps().term()
    }

    pub fn recent_jump_of_stamps(&self) -> Duration {
        self.peers.clock.stamps().recent_jump()
    }

    pub fn age_of(&self, stamp: Stamp) -> Duration {
        self.peers.sightings.age_of(stamp, self.peers.age_of(stamp))
    }

    pub async fn heard_times(&self) -> Result<Times> {
        self.peers.heard_times().await
    }

    pub fn times(&self) -> Times {
        self.peers.times()
    }

    pub fn time_to_confirm(&self) -> Result<Date> {
        self.peers.time_to_confirm()
    }

    pub fn confirm_time(&self, now: Date) {
        self.peers.confirm_time(now)
    }

    pub async fn end_of_blackout(&self) -> Option<Date> {
        self.peers.end_of_blackout().await
    }

    pub async fn round_trips_from(&self, site: &Site) -> BTreeMap<Site, Duration> {
        self.peers.round_trips_from(site).await
    }

    pub fn nodes(&self) -> Vec<NodeRecord> {
        self.peers.nodes()
    }

    pub fn node_count(&self) -> usize {
        self.peers.node_count()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.peers.is_up(node)
    }

    /// Stricter than [`Self::is_up`], for what operators are shown.
    pub fn shows_life(&self, node: NodeId) -> bool {
        node == self.id() || self.peers.health.shows_life(node)
    }

    /// See [`cobble_table::Table::is_at_work`].
    pub fn is_at_work(&self, node: NodeId) -> bool {
        self.table.is_at_work(node)
    }

    pub fn keeps_house_in(&self, partition: PartitionId) -> bool {
        self.table.keeps_house_in(partition)
    }

    pub fn links(&self) -> Vec<Link> {
        self.peers.links()
    }

    pub fn site_mates(&self) -> Vec<NodeId> {
        self.peers.site_mates()
    }

    pub fn is_expelled(&self, node: NodeId) -> bool {
        self.peers.is_expelled(node)
    }

    // From `cobble_table`.

    pub fn partitions(&self) -> u16 {
        self.table.partitions()
    }

    pub fn room(&self) -> Room {
        self.table.room()
    }

    pub async fn read(&self, key: &Key) -> Result<Found> {
        self.table.read(key).await
    }

    pub async fn read_homed(&self, key: &Key, home: Option<&str>) -> Result<Found> {
        self.table.read_homed(key, home).await
    }

    pub async fn read_final(&self, key: &Key) -> Result<Found> {
        self.table.read_final(key).await
    }

    pub async fn read_to_swap(&self, key: &Key, least: Watermark) -> Result<Option<(Found, Option<Promise>)>> {
        self.table.read_to_swap(key, least).await
    }

    pub async fn swap(&self, key: &Key, swap: &Swap<'_>, progress: &mut SwapProgress) -> Result<Outcome<Decided>> {
        self.table.swap(key, swap, progress).await
    }

    pub fn keeping_its_place<F: Future>(&self, request: F) -> impl Future<Output = F::Output> + use<F> {
        self.table.keeping_its_place(request)
    }

    pub async fn close_key(&self, key: &Key, least: Watermark, rank: Rank) -> Result<()> {
        self.table.close_key(key, least, rank).await
    }

    pub fn restamp_with(&self, restamp: Restamp) {
        self.table.restamp_with(restamp)
    }

    /// The highest closed watermark that a quorum of the key's replicas has announced.
    pub async fn announced(&self, key: &Key) -> Result<Watermark> {
        Ok(self.table.ask(key).await?.announced)
    }

    /// The highest stamp that a quorum holds for the key, and its seal. Unlike a read, it stores nothing.
    pub async fn highest_stamp(&self, key: &Key) -> Result<(Option<Stamp>, Seal)> {
        self.table.ask(key).await.map(|heard| (heard.held, heard.seal))
    }

    /// How long a new stamp can be expected to stay above the closed watermarks.
    pub fn stamp_lifetime(&self) -> Duration {
        self.settings.tuning.collection_delay / 2
    }

    pub async fn tally(&self, shard: PartitionId, bucket: BucketId, kinds: [Kind; 3]) -> Result<ShardTally> {
        self.table.tally(shard, bucket, kinds).await
    }

    /// For a key that is never swapped, and lies in no bucket's shards. It takes no last look. `None` deletes.
    pub async fn write(&self, key: &Key, content: Option<Content>) -> Result<Written> {
        self.try_write(key, Write::new(content)).await?.done()
    }

    pub async fn try_write(&self, key: &Key, write: Write<'_>) -> Result<Outcome> {
        self.table.write(key, write).await
    }

    pub async fn erase(&self, key: &Key) -> Result<()> {
        self.table.erase(key).await
    }

    pub async fn seal_shard(&self, shard: PartitionId, prefix: BucketId, seal: Seal) -> Result<()> {
        self.table.seal_shard(shard, prefix, seal).await
    }

    pub async fn seal_all(&self, shard: PartitionId, prefix: BucketId, seal: Seal, limit: Duration) -> Result<bool> {
        self.table.seal_all(shard, prefix, seal, limit).await
    }

    pub async fn replicas_holding(&self, key: &Key, limit: Duration) -> Vec<Option<Entry>> {
        self.table.replicas_holding(key, limit).await
    }

    pub async fn fence(
        &self,
        shard: PartitionId,
        prefix: BucketId,
        seal: Seal,
        limit: Duration,
    ) -> Result<Option<Watermark>> {
        self.table.fence(shard, prefix, seal, limit).await
    }

    pub async fn open_ballots(
        &self,
        shard: PartitionId,
        set: BucketId,
        seal: Seal,
        from: Bytes,
    ) -> Result<(Vec<(Key, Watermark)>, Option<Bytes>)> {
        self.table.open_ballots(shard, set, seal, from).await
    }

    pub async fn seal_all_and_digest(
        &self,
        shard: PartitionId,
        prefix: BucketId,
        seal: Seal,
        kinds: [Kind; 3],
        limit: Duration,
    ) -> Result<Vec<u64>> {
        self.table.seal_all_and_digest(shard, prefix, seal, kinds, limit).await
    }

    pub async fn hold(&self, shard: PartitionId, prefix: BucketId, label: Bytes) -> Result<Watermark> {
        self.table.hold(shard, prefix, label).await
    }

    pub async fn lift_hold(&self, shard: PartitionId, prefix: BucketId) -> Result<()> {
        self.table.lift_hold(shard, prefix).await
    }

    /// Those that this node can read, each with its label.
    pub async fn local_holds(&self) -> Vec<(PartitionId, BucketId, Bytes)> {
        let (state, mut all) = (self.table.replica.state(), Vec::new());
        for (shard, _) in state.own_partitions() {
            let holds = self.table.replica.holds(shard).await.unwrap_or_default();
            all.extend(holds.into_iter().map(|(prefix, label)| (shard, prefix, label)));
        }
        all
    }

    pub async fn back_off(&self, began: Instant, losses: u32) {
        self.peers.back_off(began, losses).await
    }

    pub async fn list(&self, query: ListQuery) -> Result<Listing> {
        self.table.list(query).await
    }

    pub fn damaged_partitions(&self) -> Vec<PartitionId> {
        self.table.damaged_partitions()
    }

    pub fn not_counting(&self) -> Vec<PartitionId> {
        self.table.not_counting()
    }

    pub fn entry_backlog(&self) -> EntryBacklog {
        self.table.entry_backlog()
    }

    pub fn since_damaged_rows(&self) -> Option<Duration> {
        self.table.since_damaged_rows()
    }

    pub fn unproven(&self) -> BTreeMap<PartitionId, Ranges> {
        self.table.unproven()
    }

    pub fn layout(&self) -> Option<Arc<Layout>> {
        self.table.layout()
    }

    pub fn is_stuck_with_old_layout(&self) -> bool {
        self.table.is_stuck_with_old_layout()
    }

    pub async fn local_entries(&self, partition: PartitionId, from: Bytes, limit: usize) -> Result<Vec<(Key, Entry)>> {
        self.table.local_entries(partition, from, limit).await
    }

    pub async fn local_prefixes(&self, partition: PartitionId, kind: Kind, len: usize) -> Result<Vec<Bytes>> {
        self.table.local_prefixes(partition, kind, len).await
    }

    pub async fn local_names(
        &self,
        partition: PartitionId,
        kind: Kind,
        wanted: fn(Option<&[u8]>) -> bool,
    ) -> Result<Vec<Bytes>> {
        self.table.local_names(partition, kind, wanted).await
    }

    pub async fn next_local_partition(&self, from: PartitionId) -> Result<Option<PartitionId>> {
        self.table.next_local_partition(from).await
    }

    // From `cobble_blocks`.

    pub fn block_backlog(&self) -> BlockBacklog {
        self.blocks.block_backlog()
    }

    pub fn lost_objects(&self) -> BTreeSet<Key> {
        self.blocks.lost_objects()
    }

    pub fn blocks_complete(&self, partition: PartitionId) -> bool {
        self.blocks.blocks_complete(partition)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.blocks.stored_bytes()
    }

    pub async fn blocks_missing(&self, blocks: &[BlockRef]) -> usize {
        self.blocks.blocks_missing(blocks).await
    }

    pub async fn read_block(&self, block: &BlockRef) -> Result<Bytes> {
        self.blocks.read_block(block).await
    }

    pub async fn read_piece(&self, block: &BlockRef, piece: std::ops::Range<u32>) -> Result<Bytes> {
        self.blocks.read_piece(block, piece).await
    }

    pub fn has_block_in_site(&self, block: &BlockRef) -> bool {
        self.blocks.has_block_in_site(block)
    }

    pub fn begin_upload(&self, key: Key, salt: Salt) -> Upload {
        self.blocks.begin_upload(key, salt)
    }

    pub fn begin_short_upload(&self, key: Key, salt: Salt) -> Upload {
        self.blocks.begin_short_upload(key, salt)
    }

    pub async fn store_copy(&self, key: &Key, entry: Entry, blocks: &[BlockRef], rank: Rank) -> Result<Outcome> {
        self.blocks.store_copy(key, entry, blocks, rank).await
    }

    pub async fn claimed_by(&self, upload: cobble_model::UploadId) -> Result<Vec<BlockRef>> {
        self.blocks.claimed_by(upload).await
    }

    pub async fn unwritten_parts(&self) -> BTreeSet<Key> {
        self.blocks.unwritten_parts().await
    }

    pub async fn was_freed(&self, block: BlockRef) -> Result<bool> {
        self.blocks.was_freed(block).await
    }

    pub async fn claim_for(&self, key: &Key, stamp: Stamp, blocks: &[BlockRef]) -> Result<()> {
        self.blocks.claim_for(key, stamp, blocks).await
    }

    pub fn begin_promotion(&self, key: Key, salt: Salt) -> Upload {
        self.blocks.begin_promotion(key, salt)
    }

    pub fn abandoned_block_lifetime(&self) -> Duration {
        self.blocks.abandoned_block_lifetime()
    }

    pub fn was_line_full(&self) -> bool {
        self.peers.lines.was_full()
    }

    // From several.

    /// Waits until a body in blocks, of which the first has `len` bytes, may cross this site's line. Once begun, it is
    /// not refused.
    pub async fn admit_transfer(&self, direction: Direction, len: usize) -> Result<()> {
        self.peers.lines.admit_transfer(direction, len).await
    }

    /// How many of this node's partitions are still joining, damaged, known to be behind, or waiting for lost blocks.
    pub fn recovering_partitions(&self) -> usize {
        self.table.recovering_partitions(|partition| self.blocks.has_all_readable(partition))
    }

    /// The format in force. Nothing newer may be stored or sent.
    pub fn format(&self) -> Format {
        self.peers.formats.state().format
    }

    /// The queue in which members' requests take their turns.
    pub fn cpu(&self) -> &Arc<crate::Cpu> {
        &self.peers.cpu
    }
}
