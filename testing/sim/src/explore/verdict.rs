//! The judge of the verdict on safety, on whose word operators switch machines off and throw disks away.
//!
//! Whenever it says that any site can be lost, every [saved](crate::custody) object has its entry and all its blocks on
//! the disks of running nodes in two sites. And once all has healed, it does say so.
//!
//! The verdict cannot count what no node knows. So a rotten block counts as a copy, and an old disk as a whole one
//! until its node has noticed.

use std::{collections::BTreeSet, time::Duration};

use cobble_model::{PartitionId, mutation::reached};
use cobble_table::replica::rows::head_key;
use tokio::time::sleep;

use super::faults::Weather;
use crate::{World, custody::version_in, fake::Image};

/// Less than a refill takes, so that each is seen.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// # Panics
/// If the verdict is wrong.
pub(super) async fn keep_judging(world: &World, weather: &Weather<'_>) {
    while !weather.is_over() {
        sleep(LOOK_EVERY).await;
        let running = Vec::from_iter(world.nodes().into_iter().filter(|&node| world.is_running(node)));
        let has_noticed = |node: &_| running.contains(node) && !world.cluster(*node).not_counting().is_empty();
        world.custody.lock().rolled_back.retain(|node| !has_noticed(node));
        if running.iter().any(|&node| world.cluster(node).layout().is_some()) && world.needed_sites().is_empty() {
            reached("safe_verdict_is_judged");
            demand_two_sites(world);
        }
    }
}

/// # Panics
/// If some site stays needed although every fault is over.
pub(super) async fn demand_safety(world: &World) {
    let is_safe = async || {
        let needed = world.needed_sites();
        needed.is_empty().then_some(()).ok_or_else(|| format!("{needed:?} are needed: {:?}", world.survey()))
    };
    world.until_ok(is_safe).await;
    demand_two_sites(world);
}

/// # Panics
/// If a saved object lacks its entry or a block in a second site.
pub fn demand_two_sites(world: &World) {
    let (custody, layout, nodes) = (world.custody.lock(), world.layout(), world.nodes());
    let sites_with = |partition: PartitionId, has: &dyn Fn(Image) -> bool| {
        let holders = layout.placement(partition).into_iter().flat_map(|placement| placement.holders());
        let running = holders.filter(|&node| nodes.contains(&node) && world.is_running(node));
        let having = running.filter(|&node| custody.rolled_back.contains(&node) || has(world.disk(node).image()));
        BTreeSet::from_iter(having.map(|node| world.site_of(node)))
    };
    for (key, (version, blocks)) in &custody.objects {
        let (row, at) = (head_key(key), world.elapsed());
        let sites = sites_with(key.partition, &|image| image.rows.get(&row).and_then(version_in) == Some(*version));
        assert!(
            sites.len() >= 2,
            "called safe at {at:?}, but only {sites:?} has the entry {key:?} at {}",
            version.stamp
        );
        for block in blocks {
            let sites = sites_with(block.partition, &|image| image.blocks.contains_key(&(block.partition, block.hash)));
            assert!(sites.len() >= 2, "called safe at {at:?}, but only {sites:?} has {block:?} of {key:?}");
        }
    }
}
