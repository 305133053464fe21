//! Checking that no node judges by a right that has been taken away.
//!
//! One register counts up by changes of rights. Once a number is acknowledged, no node may go by a lower one.

use std::cell::Cell;

use bytes::Bytes;
use cobble_model::NodeId;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::World;

const NAME: &[u8] = b"simulated right";

fn number(value: Option<&Bytes>) -> u64 {
    value.and_then(|value| value.first_chunk()).map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

pub async fn keep_changing(world: &World, weather: &Weather<'_>) {
    let (dice, acknowledged) = (world.dice(), Cell::new(0));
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
        let change = world.on(dice.pick(&world.nodes()), |cluster| async move {
            let next = |held: Option<&Bytes>| Some((number(held) + 1).to_be_bytes().to_vec().into());
            let (value, spread) = cluster.change_rights(NAME, next).await?;
            spread.map(|()| number(value.as_ref()))
        });
        if let Ok(Ok(number)) = timeout(PROMPT * 3, change).await {
            acknowledged.set(number);
        }
        join_all(world.nodes().into_iter().map(&judge)).await;
    }
}
