//! A node that is dead, and has stand-ins, from before the first fault until after the last. And the rest to which a run
//! with dead nodes must come by itself.

use cobble_model::{NodeId, layout::Sites, mutation::reached};
use cobble_objects::{KeyState, Manager};

use super::faults::{GRACE_SECONDS, Weather};
use crate::World;

const STUCK_SECONDS: u32 = 60;

#[derive(Clone)]
pub(super) struct Absence {
    node: NodeId,
    /// The node has saved it as a key that works.
    key: String,
}

impl Absence {
    pub(super) async fn begin(world: &World, weather: &Weather<'_>) -> Self {
        let dice = world.dice().of("absence");
        let node = dice.pick(&dice.pick(&world.layout().placements).replicas);
        let key = new_key(world, node, "before").await;
        world.wait(GRACE_SECONDS).await;
        weather.absent.set(Some(node));
        world.set_aside(node);
        let is_out = async || world.layout().placements.iter().all(|it| it.voters().all(|voter| voter != node));
        world.until("others stand in for the dead node", is_out).await;
        Self { node, key }
    }

    /// Starts the node if the cluster cannot do without it: operators have left only two other sites, or so many disks
    /// were lost that `doctor` asks for a person.
    pub(super) async fn end_early_if_needed(&self, world: &World, weather: &Weather<'_>) {
        let mut looks = 0;
        while !weather.is_over() {
            world.wait(1).await;
            looks = if is_stuck(world) { looks + 1 } else { 0 };
            if looks == STUCK_SECONDS {
                reached("dead_node_was_needed");
                return world.bring_back(self.node).await;
            }
        }
    }

    /// All faults have ended. The node is then replaced, or returns.
    pub(super) async fn end(self, world: &World) {
        let Self { node, key } = self;
        let dice = world.dice().of("end of the absence");
        if is_stuck(world) {
            reached("dead_node_was_needed");
            world.bring_back(node).await;
            world.settle().await;
        }
        all_catch_up(world).await;
        revoke(world, dice.pick(&world.nodes()), &key).await;
        if world.is_running(node) || dice.chance(0.5) {
            world.bring_back(node).await;
        } else {
            world.until("the dead node is replaced", async || world.layout().node(node).is_none()).await;
        }
        assert_revoked(world, &key).await;
    }
}

fn is_stuck(world: &World) -> bool {
    let running = Vec::from_iter(world.nodes().into_iter().filter(|&node| world.is_ready(node)));
    let living_sites = || {
        let sites = Sites::of(&world.layout()).nodes.into_values();
        sites.filter(|nodes| nodes.iter().any(|node| world.nodes().contains(node))).count()
    };
    running.iter().any(|&node| !world.cluster(node).lost_votes().is_empty() || living_sites() < 3)
}

/// A further change of the layout, and of a key, must go through at the first try.
pub(super) async fn takes_further_changes(world: &World) {
    let dice = world.dice().of("further changes");
    all_catch_up(world).await;
    world.wait(GRACE_SECONDS).await;
    let through = dice.pick(&world.nodes());
    let key = new_key(world, through, "after").await;
    revoke(world, dice.pick(&world.nodes()), &key).await;
    assert_revoked(world, &key).await;

    let newcomer = world.add_node_through(through, dice.within(0..=world.setup().sites)).await;
    world.wait(GRACE_SECONDS).await;
    for node in world.nodes() {
        world.stage(through, node, cobble_cluster::Staged::Restore).await.expect("a cluster at rest stages a change");
    }
    world.apply_layout(through).await.expect("a cluster at rest takes a new layout");
    assert!(world.layout().node(newcomer).is_some());
    world.settle().await;
}

async fn all_catch_up(world: &World) {
    world.until("all have caught up", async || world.nodes().iter().all(|&it| world.cluster(it).is_caught_up())).await;
}

async fn new_key(world: &World, through: NodeId, name: &'static str) -> String {
    let created = world.as_member(through, move |objects| async move { objects.create_account(name).await });
    created.await.expect("a cluster at rest makes a key").id.clone()
}

async fn revoke(world: &World, through: NodeId, key: &str) {
    let key = key.to_owned();
    let revoked = world
        .as_member(through, |it| async move { it.set_key_state(&key, Manager::Operator, KeyState::Revoked).await });
    revoked.await.expect("a cluster at rest revokes a key");
}

async fn assert_revoked(world: &World, key: &str) {
    for node in world.nodes() {
        let judge = async || {
            let key = key.to_owned();
            let works = world.as_member(node, |objects| async move {
                objects.refresh_account(&key).await?;
                Ok(objects.known_key(&key).is_some_and(|signer| signer.key.state == KeyState::Active))
            });
            works.await.map_err(|error| format!("{node:?} cannot judge a key: {error}"))
        };
        assert!(!world.until_ok(judge).await, "rights: {node:?} obeys a revoked key");
    }
}
