//! Checking that no node judges by a right that has been taken away.
//!
//! One register counts up by changes of rights. Once a number is acknowledged, no node may go by a lower one.
//! Every second change comes with a new register. Once that is acknowledged, every node that judges by its gossip map must have it.

use std::cell::Cell;

use bytes::Bytes;
use cobble_cluster::Error;
use cobble_model::NodeId;
use futures::future::{OptionFuture, join_all};
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::World;

const NAME: &[u8] = b"simulated right";

fn number(value: Option<&Bytes>) -> u64 {
    value.and_then(|value| value.first_chunk()).map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

pub async fn keep_changing(world: &World, weather: &Weather<'_>) {
    let (dice, acknowledged, mut creates) = (world.dice(), Cell::new(0), false);
    let judge = async |node: NodeId| {
        let least = acknowledged.get();
        let judged =
            world.on(node, |cluster| async move { cluster.refresh(NAME).await.map(|_| cluster.gossip().get(NAME)) });
        // A node that has no copy looks the name up.
        if let Ok(Ok(Some(copy))) = timeout(PROMPT, judged).await {
            assert!(number(Some(&copy)) >= least, "rights: {node:?} goes by {copy:x} after {least:x} was acknowledged");
        }
    };
    while !weather.is_over() {
        sleep(dice.millis(0..=6_000)).await;
        let node = dice.pick(&world.nodes());
        let change = world.on(node, |cluster| async move {
            let next = |held: Option<&Bytes>| Some((number(held) + 1).to_be_bytes().to_vec().into());
            let (value, spread) = cluster.change_rights(NAME, next).await?;
            spread.map(|()| number(value.as_ref()))
        });
        let change = async {
            if let Ok(Ok(number)) = timeout(PROMPT * 3, change).await {
                acknowledged.set(number);
            }
            join_all(world.nodes().into_iter().map(&judge)).await;
        };
        futures::join!(change, OptionFuture::from(creates.then(|| create(world, node))));
        creates = !creates;
    }
}

async fn create(world: &World, through: NodeId) {
    let name = Bytes::from(format!("new right at {:?}", world.elapsed()));
    let creation = world.on(through, |cluster| async move {
        cluster.change_rights(&name, |_| Some(Bytes::new())).await?.1.map(|()| name)
    });
    let Ok(Ok(name)) = timeout(PROMPT * 3, creation).await else { return };
    let judge = async |node: NodeId| {
        let wanted = name.clone();
        let lacks_it = world.on(node, |cluster| async move {
            Ok::<_, Error>(cluster.judges_by_gossip() && cluster.gossip().version(&wanted) == 0)
        });
        let lacks_it = matches!(timeout(PROMPT, lacks_it).await, Ok(Ok(true)));
        assert!(!lacks_it, "rights: {node:?} has leases without {name:?}, which was acknowledged");
    };
    join_all(world.nodes().into_iter().map(judge)).await;
}
