//! Placements as they travel and rest: each node's key once, and small indices in its place. That makes a layout of
//! 4,096 partitions about 30 kB instead of 400.

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::{Epoch, Placement, StandIn};
use crate::NodeId;

/// In a list of draining replicas, this is followed by the three regular replicas, if there are stand-ins. So a layout
/// without any has the bytes that it had in format 7.
const REGULARS_FOLLOW: usize = u32::MAX as usize;
/// This is followed by the planned replicas in the same way, since format 10.
const PLANNED_FOLLOW: usize = REGULARS_FOLLOW - 1;

crate::fixture!("layout with a planned move", bytes {
    let [a, b, c, d] = [1, 2, 3, 4].map(|number| NodeId([number; 32]));
    let placements = vec![Placement { planned: Some([a, b, d]), ..Placement::settled(Epoch(5), [a, b, c]) }];
    crate::format::digest_of(&super::Layout { placements, ..Default::default() }).to_be_bytes()
});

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
    let pack = |placement: &Placement| {
        let (replicas, old) = (placement.replicas.map(&mut index), placement.old.map(|old| old.map(&mut index)));
        let mut draining: Vec<usize> = placement.draining.iter().copied().map(&mut index).collect();
        if !placement.stand_ins.is_empty() {
            draining.extend([REGULARS_FOLLOW].into_iter().chain(placement.regulars().map(&mut index)));
        } else if let Some(planned) = placement.planned {
            draining.extend([PLANNED_FOLLOW].into_iter().chain(planned.map(&mut index)));
        }
        PackedPlacement { since: placement.since, replicas, old, draining }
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
        let (draining, regulars, planned) = match packed.draining[..] {
            [ref draining @ .., REGULARS_FOLLOW, a, b, c] => (draining, [a, b, c], None),
            [ref draining @ .., PLANNED_FOLLOW, a, b, c] if packed.old.is_none() => {
                (draining, packed.replicas, Some(trio([a, b, c])?))
            }
            ref draining => (draining, packed.replicas, None),
        };
        let replicas = trio(packed.replicas)?;
        let places = replicas.into_iter().zip(trio(regulars)?).map(|(node, absent)| StandIn { node, absent });
        Ok(Placement {
            since: packed.since,
            replicas,
            old: packed.old.map(trio).transpose()?,
            draining: draining.iter().copied().map(node).collect::<Result<_, _>>()?,
            stand_ins: places.filter(|it| it.node != it.absent).collect(),
            planned,
        })
    };
    placements.into_iter().map(unpack).collect()
}
