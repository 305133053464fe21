//! Two failures that overlap: a node dies, and faults strike a site before it is back.
//!
//! In a spell the faults wait until stand-ins vote, and requests are then owed a prompt success as ever. In a storm they
//! wait for nothing, and the node keeps coming back and dying again at any stage of its return.

use tokio::time::sleep;
use tracing::info;

use super::faults::GRACE_SECONDS;
use crate::{World, fake::Dice};

/// How long a node may stay dead in a spell with operators, who are then the second failure.
const PATIENCE_SECONDS: u64 = 90;

/// Leaves the node dead or cut off.
pub(super) async fn overlap(world: &World, site: usize, is_storm: bool, dice: &Dice, faults: impl Future<Output = ()>) {
    let node = dice.pick(&world.site(site));
    let die = || {
        info!("{node:?} dies");
        if dice.chance(0.5) { world.crash(node) } else { world.isolate(&[node]) }
    };
    die();
    if is_storm {
        let flicker = async {
            for _ in 0..dice.within(1..=3) {
                sleep(dice.millis(1_000..=40_000)).await;
                world.net().join(&[node], &world.nodes_except(&[node]));
                if !world.is_running(node) {
                    world.restart(node).await;
                }
                sleep(dice.millis(1_000..=12_000)).await;
                die();
            }
        };
        let later = async {
            sleep(dice.millis(0..=30_000)).await;
            faults.await;
        };
        futures::join!(flicker, later);
        return;
    }
    // An operator's change may give the dead node new places at any moment, which no faults could be kept clear of.
    let is_unattended = world.nodes().len() == world.setup().sites * world.setup().nodes_per_site;
    if is_unattended {
        let is_out = async || world.layout().placements.iter().all(|it| it.voters().all(|voter| voter != node));
        world.until("others stand in for the dead node", is_out).await;
        world.wait(GRACE_SECONDS).await;
        faults.await;
    } else {
        world.wait(dice.within(1..=PATIENCE_SECONDS)).await;
    }
}
