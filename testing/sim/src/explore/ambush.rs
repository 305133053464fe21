//! **Ambushes**: faults that must be aimed, on keys that are written only once.
//!
//! Busy keys hide some bugs, because the next write replaces the damage. And some faults must follow each other
//! closely, or last longer than a block's reference runs, which chance alone seldom arranges. An ambush comes last and
//! has dice of its own, so it changes nothing in the run before it.

use std::sync::Arc;

use cobble_model::NodeId;
use cobble_objects::Bucket;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{faults::GRACE_SECONDS, load::PROMPT};
use crate::{
    Calls, World,
    fake::{Dice, Trap},
};

const KEYS: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Kind {
    StrandedUploads,
    ForgetBesideStaleSite,
    DeletesDieWithTheirDisk,
    DelayedEntries,
}

struct Ambush<'a> {
    world: &'a World,
    dice: Dice,
    bucket: Arc<Bucket>,
}

/// Returns the name of the ambush that was drawn, once everything has healed and been read back.
pub async fn spring(world: &World) -> String {
    let dice = Dice::new(world.setup().seed.rotate_left(32) ^ u64::from_be_bytes(*b"ambushes"));
    let bucket = world.create_bucket(dice.pick(&world.nodes()), "ambushed").await.expect("a bucket after healing");
    let ambush = Ambush { world, dice, bucket };
    let kind = ambush.dice.pick(&[Kind::StrandedUploads, Kind::ForgetBesideStaleSite, Kind::DeletesDieWithTheirDisk]);
    ambush.run(kind).await;
    if ambush.dice.chance(0.2) {
        ambush.run(Kind::DelayedEntries).await;
    }
    format!("{kind:?}")
}

fn keys() -> impl Iterator<Item = String> {
    (0..KEYS).map(|number| format!("once/{number}"))
}

fn calls_to(name: &'static str, nodes: &[NodeId]) -> Calls {
    nodes.iter().fold(Calls::named(name), |calls, &node| calls.to(node))
}

impl Ambush<'_> {
    async fn run(&self, kind: Kind) {
        let Self { world, dice, bucket } = self;
        match kind {
            Kind::StrandedUploads => self.strand_uploads().await,
            Kind::ForgetBesideStaleSite => self.forget_beside_a_stale_site().await,
            Kind::DeletesDieWithTheirDisk => self.lose_lone_deletes().await,
            Kind::DelayedEntries => self.delay_entries().await,
        }
        world.heal().await;
        world.settle().await;
        world.recover().await;
        world.converge().await;
        world.wait(GRACE_SECONDS).await;
        let node = dice.pick(&world.nodes());
        for (key, read) in keys().zip(join_all(keys().map(|key| world.get_object(node, bucket, &key))).await) {
            read.unwrap_or_else(|failure| panic!("a GET of object {key} through {node:?} after {kind:?}: {failure}"));
        }
    }

    /// Every replica answers, but the entries of uploads are very long on their way, while the watermarks stand still.
    async fn delay_entries(&self) {
        let Self { world, dice, bucket } = self;
        let gateway = dice.pick(&world.nodes());
        let _still = world.net().lose(Calls::named("AskStatus"));
        let late = ["FastWrite", "Store"].map(|name| world.net().hold(Calls::named(name).from(gateway)));
        keys().for_each(|key| drop(world.put_object(gateway, bucket, &key)));
        sleep(dice.millis(40_000..=90_000)).await;
        drop(late);
        world.wait(2).await;
    }

    /// A site is lost in the middle of uploads, and brings their entries back much later.
    async fn strand_uploads(&self) {
        let Self { world, dice, bucket } = self;
        let gateway = dice.pick(&world.nodes());
        let site = self.site_of(gateway);
        for key in keys() {
            drop(world.put_object(gateway, bucket, &key));
            sleep(dice.millis(10..=100)).await;
        }
        let _held_up = dice.chance(0.5).then(|| world.net().hold(Calls::named("Store").from(gateway)));
        sleep(dice.millis(0..=300)).await;
        world.isolate(&site);
        if dice.chance(0.3) {
            world.pause(gateway);
        }
        sleep(dice.millis(20_000..=70_000)).await;
        world.net().heal();
    }

    /// One site misses writes, a node that took them loses its disk, and they are read before repair has made up for
    /// it.
    async fn forget_beside_a_stale_site(&self) {
        let Self { world, dice, bucket } = self;
        let stale = self.site_of(dice.pick(&world.nodes()));
        let others = world.nodes_except(&stale);
        let forgetful = dice.pick(&others);
        let _missed = self.lose_writes_to(&stale);
        let _slow_repair = world.stop_repair();
        join_all(keys().map(|key| timeout(PROMPT, world.put_object(dice.pick(&others), bucket, &key)))).await;
        world.wipe(forgetful);
        world.restart(forgetful).await;
        let remembering: Vec<NodeId> = others.into_iter().filter(|&node| node != forgetful).collect();
        let _far = world.net().hold(calls_to("Read", &remembering));
        for _ in 0..4 {
            sleep(dice.millis(0..=2_000)).await;
            join_all(keys().map(|key| timeout(PROMPT, world.get_object(dice.pick(&world.nodes()), bucket, &key))))
                .await;
        }
    }

    /// Deletions reach one node alone, which answers questions about them for a long time, and then loses its disk.
    async fn lose_lone_deletes(&self) {
        let Self { world, dice, bucket } = self;
        let node = dice.pick(&world.nodes());
        join_all(keys().map(|key| timeout(PROMPT, world.put_object(node, bucket, &key)))).await;
        sleep(dice.millis(15_000..=30_000)).await;

        let _no_pulls = world.net().lose(Calls::named("Compare").to(node));
        let _missed = self.lose_writes_to(&world.nodes_except(&[node]));
        world.wait(2).await;
        keys().for_each(|key| drop(world.delete_object(node, bucket, &key)));
        sleep(dice.millis(10_000..=40_000)).await;
        world.wipe(node);
    }

    fn lose_writes_to(&self, nodes: &[NodeId]) -> [Trap; 2] {
        ["FastWrite", "Store"].map(|name| self.world.net().lose(calls_to(name, nodes)))
    }

    fn site_of(&self, node: NodeId) -> Vec<NodeId> {
        let site = self.world.site_of(node);
        self.world.nodes().into_iter().filter(|&other| self.world.site_of(other) == site).collect()
    }
}
