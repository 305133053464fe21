//! Placements as they travel and rest: each node's key once, and small indices in its place. That makes a layout of
//! 4,096 partitions about 30 kB instead of 400.

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Epoch, Placement};
use crate::NodeId;

#[derive(Serialize, Deserialize)]
struct PackedLayout {
    nodes: Vec<NodeId>,
    placements: Vec<PackedPlacement>,
}

#[derive(Serialize, Deserialize)]
struct PackedPlacement {
    since: Epoch,
    replicas: [usize; 3],
    old: Option<[usize; 3]>,
    draining: Vec<usize>,
}

pub fn serialize<S: Serializer>(placements: &[Placement], serializer: S) -> Result<S::Ok, S::Error> {
    // Nodes are numbered as they come. Every node does this at every epoch, and sorting would be most of its cost.
    let (mut nodes, mut indices) = (Vec::new(), HashMap::default());
    let mut index = |node: NodeId| {
        *indices.entry(node).or_insert_with(|| {
            nodes.push(node);
            nodes.len() - 1
        })
    };
    let pack = |placement: &Placement| PackedPlacement {
        since: placement.since,
        replicas: placement.replicas.map(&mut index),
        old: placement.old.map(|old| old.map(&mut index)),
        draining: placement.draining.iter().copied().map(&mut index).collect(),
    };
    let placements = placements.iter().map(pack).collect();
    PackedLayout { nodes, placements }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Placement>, D::Error> {
    let PackedLayout { nodes, placements } = PackedLayout::deserialize(deserializer)?;
    let node = |index: usize| nodes.get(index).copied().ok_or_else(|| D::Error::custom("no such node"));
    let trio = |[a, b, c]: [usize; 3]| {
        let [a, b, c] = [node(a)?, node(b)?, node(c)?];
        if a == b || a == c || b == c { Err(D::Error::custom("a node is named twice")) } else { Ok([a, b, c]) }
    };
    let unpack = |packed: PackedPlacement| {
        Ok(Placement {
            since: packed.since,
            replicas: trio(packed.replicas)?,
            old: packed.old.map(trio).transpose()?,
            draining: packed.draining.into_iter().map(node).collect::<Result<_, _>>()?,
        })
    };
    placements.into_iter().map(unpack).collect()
}
