//! The end of a run in which two replicas of a versioned bucket are lost, while the third is amid catching up.
//! Where changes of the layout copy first, half of the losses strike amid one, and may take the third replica too.
//!
//! The judge of histories is not told of these requests, since the loss may take any that only those two had. What is demanded
//! instead is what the survivor's disk shows to be possible. It has dice of its own, so it changes nothing in the run before it.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{Kind, NodeId, PartitionId, shard_move::Stage};
use cobble_objects::{Attributes, Bucket, Error, VersionId, Versioning};
use cobble_table::replica::rows::{HEAD, Keyspace, key_of_head};
use futures::future::join_all;
use tokio::time::sleep;

use super::faults::GRACE_SECONDS;
use crate::{
    Calls, World,
    fake::{Dice, Image, Trap},
    member::upload,
    versions::{list_all, version_in},
};

const KEYS: usize = 6;

/// Why the survivor has to catch up.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Survivor {
    WasOff,
    MissedSomeWrites,
    WasMoved,
    WasMovedToAFullDisk,
    IsABackup,
    IsEmpty,
}

type Ids = BTreeSet<VersionId>;

struct Loss<'a> {
    world: &'a World,
    dice: Dice,
    bucket: Arc<Bucket>,
    gateway: NodeId,
    survivor: NodeId,
    /// Each key's versions, and whether each has been deleted.
    made: [RefCell<BTreeMap<VersionId, bool>>; KEYS],
}

/// Returns the name of the survivor that was drawn, once the loss is accepted and everything has been checked.
/// The bucket is `amid_a_move` from before the survivor falls behind.
pub async fn suffer(world: &World, amid_a_move: bool) -> String {
    let dice = Dice::new(world.setup().seed.rotate_left(32) ^ u64::from_be_bytes(*b"the loss"));
    let node = dice.pick(&world.nodes());
    let bucket = world.create_bucket(node, "inherited").await.expect("a bucket after healing");
    let bucket = world.set_versioning(node, &bucket, Versioning::Enabled).await.expect("versioning after healing");
    let mut loss = Loss { world, dice, bucket, gateway: node, survivor: node, made: Default::default() };
    loss.change_versions().await;
    if loss.bucket.shards().len() > 1 || loss.dice.chance(0.2) {
        world.move_bucket(node, &loss.bucket, 1).await.expect("a move after healing");
        world.buckets_have_moved().await;
        loss.bucket = world.known_record(node, &loss.bucket);
    }
    world.wait(GRACE_SECONDS).await;
    world.converge().await;
    world.recover().await;

    let (mut shard, mut stalled) = (loss.bucket.shards()[0], None);
    if amid_a_move {
        stalled = loss.begin_a_move().await;
        shard = loss.dice.pick(&Vec::from_iter(loss.bucket.all_shards()));
    }
    let mut replicas = world.layout().placements[usize::from(shard.0)].replicas;
    replicas.rotate_left(loss.dice.within(0..=2));
    (loss.survivor, loss.gateway) = (replicas[0], replicas[1]);
    let mut long_deleted = loss.ids(true);
    if !amid_a_move && world.setup().tuning.copy_first_from == 0 && loss.dice.of("newcomer").chance(0.5) {
        let held = loss.lose_all_but_a_newcomer(shard, replicas).await;
        loss.accept().await;
        loss.check(&(&held - &loss.ids(true)), &long_deleted).await;
        return "LossBesideANewcomer".into();
    }
    loss.log_rows("before the survivor falls behind");
    let (kind, mut held) = loss.fall_behind_and_catch_up_in_part().await;
    // A backup that counts again has pulled from both others.
    if kind == Survivor::IsABackup
        && world.is_ready(loss.survivor)
        && world.cluster(loss.survivor).not_counting().is_empty()
    {
        long_deleted = loss.ids(true);
    }
    world.crash(loss.survivor);
    loss.log_rows("at the loss");
    held.extend(loss.held_in_left_sets(replicas));
    replicas[1..].iter().for_each(|&node| world.wipe(node));
    loss.accept().await;
    if stalled.take_if(|_| loss.dice.chance(0.5)).is_some() {
        world.buckets_have_moved().await;
    }
    loss.check(&(&held - &loss.ids(true)), &long_deleted).await;
    format!("LossBesideSurvivorThat{kind:?}")
}

fn name_of(key: usize) -> String {
    format!("key{key}")
}

impl Loss<'_> {
    fn ids(&self, are_deleted: bool) -> Ids {
        let all = self.made.iter().flat_map(|made| made.borrow().clone());
        all.filter(|&(_, is_deleted)| is_deleted == are_deleted).map(|(id, _)| id).collect()
    }

    fn record(&self) -> Arc<Bucket> {
        self.world.known_record(self.gateway, &self.bucket)
    }

    /// Repeats a request that may be made twice, until it succeeds.
    async fn ask<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        request: impl Fn(Arc<cobble_objects::Objects>, Arc<Bucket>) -> F,
    ) -> T {
        let once = || self.world.as_member(self.gateway, |objects| request(objects, self.record()));
        self.world.until_ok(async || once().await.map_err(|failure| format!("a request fails: {failure}"))).await
    }

    async fn put(&self, key: usize) -> VersionId {
        let value = self.world.record.lock().new_value();
        let put = |objects, bucket| async move {
            upload(&objects, &bucket, &name_of(key), value, &Attributes::default()).await
        };
        self.ask(put).await.version
    }

    async fn delete(&self, key: usize, id: VersionId) {
        self.ask(
            |it, bucket| async move { it.delete_versions(&bucket, &name_of(key), &[(id, &Default::default())]).await },
        )
        .await;
    }

    async fn listed(&self) -> Ids {
        let (all, _) = self.ask(|objects, bucket| async move { list_all(&objects, &bucket, 1000).await }).await;
        all.into_iter().map(|(_, summary)| summary.version).collect()
    }

    async fn change_versions(&self) {
        let change = async |key: usize| {
            for _ in 0..self.dice.within(0..=6) {
                sleep(self.dice.millis(0..=self.dice.pick(&[50, 5_000]))).await;
                let live = Vec::from_iter(self.made[key].borrow().iter().filter(|it| !it.1).map(|it| *it.0));
                let (id, is_deleted) = match live.last().filter(|_| self.dice.chance(0.4)) {
                    Some(&current) => {
                        let id = if self.dice.chance(0.6) { current } else { self.dice.pick(&live) };
                        (self.delete(key, id).await, (id, true)).1
                    }
                    None => (self.put(key).await, false),
                };
                self.made[key].borrow_mut().insert(id, is_deleted);
            }
        };
        join_all((0..KEYS).map(change)).await;
        // A PUT that was repeated may have made two versions.
        let (listed, _) = self.ask(|objects, bucket| async move { list_all(&objects, &bucket, 1000).await }).await;
        for (key, made) in self.made.iter().enumerate() {
            made.borrow_mut().extend(listed.iter().filter(|it| it.0 == name_of(key)).map(|it| (it.1.version, false)));
        }
    }

    /// Returns once the move copies, or else with what keeps it from that.
    async fn begin_a_move(&mut self) -> Option<Trap> {
        let (world, stage) = (self.world, self.dice.pick(&[Stage::Draining, Stage::Copying]));
        world.move_bucket(self.gateway, &self.bucket, self.dice.within(1..=4)).await.expect("a move after healing");
        while self.record().moving_to().is_some_and(|(now, _)| now < stage) {
            sleep(Duration::from_millis(5)).await;
        }
        self.bucket = self.record();
        (stage == Stage::Draining).then(|| world.net().lose(Calls::named("Count")))
    }

    /// The rows of the bucket's heads and archives.
    fn rows_in(&self, image: &Image) -> Vec<(Bytes, Bytes)> {
        let rows = image.rows.range(Keyspace::Heads.key(&[])..Bytes::from(vec![Keyspace::Heads as u8 + 1]));
        let bucket = self.record();
        let is_ours = |row: &Bytes| {
            let key = key_of_head(row).filter(|key| [Kind::OBJECT, Kind::ARCHIVED].contains(&key.kind()));
            key.and_then(|key| key.bucket()).is_some_and(|set| bucket.has_prefix(set))
        };
        rows.filter(|(row, _)| is_ours(row)).map(|(row, value)| (row.clone(), value.clone())).collect()
    }

    fn log_rows(&self, when: &str) {
        tracing::debug!("{when}, with the move at {:?}: {:?}", self.record().moving_to(), self.made);
        for node in self.world.nodes() {
            for (row, value) in self.rows_in(&self.world.disk(node).image()) {
                let stamp = HEAD.decode(&value).ok().map(|it| it.version());
                tracing::debug!("{node:?} holds {:?} at {stamp:?}: {:?}", key_of_head(&row), version_in(&row, &value));
            }
        }
    }

    /// Returns all the versions that the survivor has held since it began to catch up.
    async fn fall_behind_and_catch_up_in_part(&self) -> (Survivor, Ids) {
        use Survivor::{IsABackup, IsEmpty, MissedSomeWrites, WasMoved, WasMovedToAFullDisk, WasOff};
        let Self { world, dice, survivor, .. } = self;
        let kind = dice.pick(&[
            WasOff,
            WasOff,
            MissedSomeWrites,
            WasMoved,
            WasMovedToAFullDisk,
            IsABackup,
            IsABackup,
            IsEmpty,
        ]);
        let (disk, backup) = (world.disk(*survivor), world.disk(*survivor).image());
        let missed = dice.pick(&[&["Store"][..], &["AcceptSwap", "PullSwap", "Read"]]).iter();
        let behind = (kind == MissedSomeWrites).then(|| {
            (world.stop_repair(), Vec::from_iter(missed.map(|it| world.net().lose(Calls::named(it).to(*survivor)))))
        });
        if ![MissedSomeWrites, IsABackup].contains(&kind) {
            world.crash(*survivor);
        }
        self.change_versions().await;
        if kind == IsABackup {
            // The others purge deletions that the backup has never seen.
            sleep(world.setup().tuning.collection_delay * dice.pick(&[0, 6])).await;
            self.change_versions().await;
            // A move gives up its old set once three replicas have the copies, and a backup takes one of them back.
            if self.record().moving_to().is_some_and(|(stage, _)| stage >= Stage::Copying) {
                world.buckets_have_moved().await;
            }
        }
        world.crash(*survivor);
        drop(behind);
        match kind {
            WasOff | MissedSomeWrites => {}
            WasMoved | WasMovedToAFullDisk => world.move_folder(*survivor),
            IsABackup => world.restore_files(*survivor, backup),
            IsEmpty => world.wipe(*survivor),
        }
        if kind == WasMovedToAFullDisk {
            disk.leave_only(1 << 20, 2 << 20);
        }

        let (mut held, mut rows, mut changes) = (Ids::new(), Vec::new(), dice.within(1..=dice.pick(&[3, 20])));
        if kind == MissedSomeWrites && dice.chance(0.7) {
            changes = 1;
        }
        world.restart(*survivor).await;
        for _ in 0..dice.pick(&[10_000, 30_000]) {
            let now = self.rows_in(&disk.image());
            if now != rows {
                held.extend(now.iter().filter_map(|(row, value)| version_in(row, value)));
                (rows, changes) = (now, changes - 1);
            }
            if changes == 0 {
                break;
            }
            sleep(Duration::from_millis(1)).await;
        }
        (kind, held)
    }

    /// What the survivor has in sets that the bucket has left, in partitions that lose both other replicas: known issue 1310.
    fn held_in_left_sets(&self, replicas: [NodeId; 3]) -> Ids {
        let (layout, bucket) = (self.world.layout(), self.record());
        let is_lost = |it| layout.placement(it).is_some_and(|it| it.replicas.iter().all(|it| replicas.contains(it)));
        let mut held = self.world.versions_held_by(self.survivor);
        held.retain(|(key, _)| key.bucket().is_some_and(|set| bucket.has_left(set)) && is_lost(key.partition));
        held.into_iter().map(|(_, id)| id).collect()
    }

    /// Plans to replace one of the shard's replicas. The survivor is then empty, a backup, or whole. Returns the versions that
    /// it and the newcomers hold of the shard.
    async fn lose_all_but_a_newcomer(&self, shard: PartitionId, replicas: [NodeId; 3]) -> Ids {
        let Self { world, dice, survivor, .. } = self;
        let (backup, leaver) = (world.disk(*survivor).image(), replicas[2]);
        self.change_versions().await;
        let successor = world.add_node((0..).find(|&it| world.site(it).contains(&leaver)).expect("its site")).await;
        world.until("the new node is ready", async || world.is_ready(successor)).await;
        world.wait(15).await;
        let no_copies = world.net().hold(Calls::named("Open"));
        world.remove(self.gateway, &[leaver]).await.expect("a change after healing");
        let no_handovers = world.net().lose(Calls::named("RequestVote"));
        no_copies.release();
        let newcomers = Vec::from_iter(world.layout().placements[usize::from(shard.0)].newcomers());

        sleep(dice.millis(0..=dice.pick(&[1_000, 5_000]))).await;
        if dice.chance(0.5) {
            if dice.chance(0.5) {
                newcomers.iter().for_each(|&node| world.crash(node));
            }
            self.change_versions().await;
            sleep(world.setup().tuning.collection_delay * dice.pick(&[0, 6])).await;
        }
        let holders = Vec::from_iter(newcomers.into_iter().chain([*survivor]));
        holders.iter().for_each(|&node| world.crash(node));
        replicas[1..].iter().for_each(|&node| world.wipe(node));
        match dice.within(0..=2) {
            0 => world.wipe(*survivor),
            1 => world.restore_files(*survivor, backup),
            _ => {}
        }
        drop(no_handovers);
        self.log_rows("at the loss");
        let rows = holders.into_iter().flat_map(|node| self.rows_in(&world.disk(node).image()));
        rows.filter_map(|(row, value)| version_in(&row, &value)).collect()
    }

    async fn accept(&self) {
        self.world.heal().await;
        self.world.wait(30).await;
        let accept = self
            .world
            .on(self.survivor, |cluster| async move { cluster.accept_loss(&cluster.survey_loss().await?).await });
        accept.await.expect("an accepted loss");
        self.log_rows("after the loss");
    }

    async fn check(&self, held: &Ids, long_deleted: &Ids) {
        let listed = self.listed().await;
        self.log_rows(&format!("once {listed:?} are listed"));
        assert!(held.is_subset(&listed), "the survivor held {:?}, which the loss has taken or hidden", held - &listed);
        assert!(listed.is_disjoint(long_deleted), "the loss has brought back {:?}", &listed & long_deleted);

        // Half of the keys are written, which would uncover a hidden version. The others lose all versions first.
        let mut expected = listed;
        for (key, made) in self.made.iter().enumerate() {
            let doomed = Vec::from_iter(made.borrow().keys().copied().filter(|_| key % 2 == 0));
            for id in doomed {
                self.delete(key, id).await;
                expected.remove(&id);
            }
            self.put(key).await;
        }
        sleep(self.world.setup().tuning.collection_delay * 6).await;
        let known = &self.ids(true) | &self.ids(false);
        let listed = &self.listed().await & &known;
        // A deleted version that the loss has brought back goes again if its blocks were freed.
        assert!(listed.is_subset(&expected), "{:?} have appeared since the loss", &listed - &expected);
        let gone = &(&expected - &listed) - &self.ids(true);
        assert!(gone.is_empty(), "{gone:?} have vanished since the loss");
    }
}
