//! Taking the cluster back from a stolen node.
//!
//! A **trust list** names the nodes to trust. A node that starts with a new one begins a new **generation**: it forgets
//! all that it knew of other nodes, expulsions, invitations and staged changes, and answers only nodes with the same
//! trust list.
//!
//! Invariant: no message can give a node a trust list. Only its own operator can, so a thief has nothing to forge or
//! replay.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{Batch, DiskError, Store};
use cobble_model::{NodeId, format::digest_of, mutation::rule};
use cobble_table::replica::rows::{self, Keyspace};

use super::expulsion::{self, IN_FORCE};
use crate::{
    Cluster, Error, Generation, NodeRecord, Result,
    gossip::{
        GossipRecord, RecordKind,
        expulsions::{AuditRecord, DEED},
        names::{ADMITTED, EXPELLED, LIFE, MEMBER, NODE_RECORD, STAGED, name_of},
    },
};

/// The row of the generation that the store is in, in [`Keyspace::Disk`].
const GENERATION_ROW: &[u8] = b"generation";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustList {
    /// The number of the generation that this list begins.
    pub number: u8,
    /// The node that makes its first layout.
    pub founder: NodeId,
    pub nodes: Vec<NodeRecord>,
}

impl TrustList {
    /// The generation that this list begins. Addresses and capacities do not count towards it, so each site may correct
    /// them.
    pub fn generation(&self) -> Generation {
        let nodes: BTreeSet<_> = self.nodes.iter().map(|node| (node.id, &node.site)).collect();
        Generation { number: self.number, fingerprint: digest_of(&(self.number, self.founder, nodes)) }
    }

    pub fn trusts(&self, id: NodeId) -> bool {
        self.nodes.iter().any(|node| node.id == id)
    }

    /// Whether the node `id`, which is in the generation `held`, can accept it.
    pub fn check(&self, id: NodeId, held: Generation) -> Result<()> {
        let sites: BTreeSet<_> = self.nodes.iter().map(|node| &node.site).collect();
        let ids: BTreeSet<_> = self.nodes.iter().map(|node| node.id).collect();
        let why = if self.number <= held.number {
            format!("this node is in generation {} already; draft a new trust list here", held.number)
        } else if !self.trusts(id) || !self.trusts(self.founder) {
            "the trust list must list this node and its own founder; correct it, and use the same one everywhere".into()
        } else if sites.len() < 2 || ids.len() < self.nodes.len() {
            "a trust list lists nodes of at least two sites, and each node once; correct it".into()
        } else {
            return Ok(());
        };
        Err(Error::Refused(why))
    }
}

cobble_model::record!(const GENERATION: Generation = "generation");

/// A trust list for the operators to check.
pub struct Draft {
    pub trust_list: TrustList,
    /// The nodes that are not trusted, with the reason for each.
    pub left_out: Vec<(NodeRecord, &'static str)>,
}

/// Brings the store into the `wanted` generation, before anything is loaded from it. It never goes back.
pub(crate) async fn enter_generation(
    store: &dyn Store,
    wanted: Generation,
    trust_list: Option<&TrustList>,
) -> Result<Generation, DiskError> {
    let row = Keyspace::Disk.key(&[GENERATION_ROW]);
    let held: Generation = rows::get(store, row.clone(), GENERATION).await?.unwrap_or_default();
    if wanted.number <= held.number {
        return Ok(held);
    }
    let mut changes = BTreeMap::from([(row, Some(GENERATION.encode(&wanted)))]);
    let records = rows::whole_table(store, Keyspace::Gossip).await?;
    // An empty disk may start long after the trust list was made. It learns from its peers who belongs by now.
    if let Some(trust_list) = trust_list.filter(|_| !records.is_empty()) {
        let layout = rows::get(store, Keyspace::Layout.key(&[]), rows::LAYOUT).await?;
        let mut known: BTreeSet<NodeId> = layout.iter().flat_map(|it| &it.nodes).map(|node| node.id).collect();
        for (key, _) in records {
            known.extend(key[1..].strip_prefix(MEMBER).and_then(<[u8]>::first_chunk).copied().map(NodeId));
            if [MEMBER, EXPELLED, ADMITTED, STAGED, LIFE].iter().any(|prefix| key[1..].starts_with(prefix)) {
                changes.insert(key, None);
            }
        }
        let invitations = rows::whole_table(store, Keyspace::Invitations).await?.into_iter();
        changes.extend(invitations.filter(|_| rule("trust_list_voids_invitations")).map(|(key, _)| (key, None)));

        let nodes =
            trust_list.nodes.iter().map(|node| (Bytes::from(name_of(MEMBER, node.id)), NODE_RECORD.encode(node)));
        // If damage has only taken the row of the generation, those that the trust list lacks have joined since.
        let is_from_before = layout.is_some_and(|layout| layout.epoch.generation() < wanted.number);
        let may_expel = is_from_before || !rule("trust_list_expels_only_once");
        let others = known.into_iter().filter(|&id| may_expel && !trust_list.trusts(id));
        for (name, value) in nodes.chain(others.map(|id| expulsion::by_trust_list(id, trust_list.founder))) {
            let record = GossipRecord { version: IN_FORCE, kind: RecordKind::Plain, value };
            changes.insert(Keyspace::Gossip.key(&[&name]), Some(crate::gossip::GOSSIPED.encode(&record)));
        }
    }
    let mut batch = Batch { rows: changes.into_iter().collect(), ..Batch::default() };
    cobble_table::replica::add_copies(&mut batch);
    store.commit(batch).await?;
    Ok(wanted)
}

impl Cluster {
    /// The generation whose first layout this node is waiting for, if any.
    pub fn awaited_generation(&self) -> Option<u8> {
        Some(self.peers.generation.number).filter(|&number| number > 0 && self.table.epoch().generation() != number)
    }

    /// Every node that this one has heard of in its generation, the expelled ones too.
    pub fn known_nodes(&self) -> Vec<NodeRecord> {
        let layout = self.layout().unwrap_or_default();
        let placed = layout.nodes.iter().map(|node| NodeRecord {
            id: node.id,
            site: node.site.clone(),
            capacity: node.capacity,
            addresses: Vec::new(),
            release: None,
        });
        let recorded = self.gossip.with_prefix(MEMBER).into_iter().flat_map(|(_, it)| NODE_RECORD.decode(&it));
        let by_id: BTreeMap<_, _> = placed.chain(recorded).chain(self.nodes()).map(|node| (node.id, node)).collect();
        by_id.into_values().collect()
    }

    /// Drafts a trust list: the nodes that would belong if the `stolen` ones had admitted and expelled nobody within
    /// `since`.
    pub fn draft_trust_list(&self, stolen: &[NodeId], since: Duration) -> Result<Draft> {
        let since = self.now() - since;
        let (mut nodes, layout) = (self.known_nodes(), self.layout().unwrap_or_default());
        nodes.sort_by(|a, b| a.site.cmp(&b.site));
        let is_thiefs = |thieves: &BTreeSet<NodeId>, audit_record: &Bytes| {
            DEED.decode(audit_record).is_ok_and(|AuditRecord { by, at }| thieves.contains(&by) && at >= since)
        };
        let mut thieves = BTreeSet::from_iter(stolen.iter().copied());
        let admission = |node: &NodeRecord| self.gossip.get(&name_of(ADMITTED, node.id)).unwrap_or_default();
        while let Some(node) = nodes.iter().find(|it| !thieves.contains(&it.id) && is_thiefs(&thieves, &admission(it)))
        {
            thieves.insert(node.id);
        }

        let number = self.peers.generation.number.checked_add(1);
        let number = number.ok_or_else(|| Error::Refused("this cluster has used up its 255 trust lists".into()))?;
        let mut draft =
            Draft { trust_list: TrustList { number, founder: self.id(), nodes: Vec::new() }, left_out: Vec::new() };
        for node in nodes {
            let holds = || layout.placements.iter().any(|placement| placement.holders().any(|id| id == node.id));
            let why = if stolen.contains(&node.id) {
                "stolen"
            } else if thieves.contains(&node.id) {
                "admitted by a stolen node, or by one that it admitted"
            } else if self.expulsions(node.id).iter().any(|(_, audit_record)| !is_thiefs(&thieves, audit_record)) {
                "expelled, and not by the thief"
            } else if !self.is_up(node.id) && !self.is_expelled(node.id) && layout.node(node.id).is_none() && !holds() {
                "out of the layout, and silent"
            } else {
                draft.trust_list.nodes.push(node);
                continue;
            };
            draft.left_out.push((node, why));
        }
        Ok(draft)
    }
}
