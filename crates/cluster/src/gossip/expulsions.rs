//! Who is shut out, by the gossiped records of expulsions and admissions.
//!
//! An expelled node can go on inviting others, and whoever has missed the expulsion passes their records on. So its name
//! ends with a **roll** of the nodes that belonged at the time. Any other is trusted only if the records of who admitted
//! whom lead from it to the roll, and not to the subject. The roll is in the name so that no node
//! can have the expulsion without it.

use bytes::Bytes;
use cobble_model::{Date, NodeId, mutation::rule};
use serde::{Deserialize, Serialize};

use super::names::{ADMITTED, EXPELLED, name_of};
use crate::Cluster;

/// The version of an expulsion that no longer holds.
pub(crate) const LIFTED: u64 = 2;
/// How much of each id a roll has. Nobody can make a key whose id shares so much with a given one.
pub(crate) const ROLL_BYTES: usize = 12;

/// Which node admitted or expelled another, and when. It is not signed, so only a thief who has not changed the
/// program is known by it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AuditRecord {
    pub by: NodeId,
    pub at: Date,
}

/// One that is in force, and not by a trust list.
pub(crate) struct Expulsion {
    subject: NodeId,
    number: [u8; 8],
    /// Empty if release 0.2 made it. Dates then tell who belonged.
    roll: Bytes,
    at: Date,
    audit_record: Bytes,
}

impl Expulsion {
    fn decode((name, audit_record): (Bytes, Bytes)) -> Option<Self> {
        let (&subject, rest) = name.strip_prefix(EXPELLED)?.split_first_chunk()?;
        let (&number, roll) = rest.split_first_chunk()?;
        let at = DEED.decode(&audit_record).ok()?.at;
        Some(Self { subject: NodeId(subject), number, roll: name.slice_ref(roll), at, audit_record })
    }

    /// The name of the expulsion that follows from this one for a node which its subject has invited since.
    fn name_for(&self, node: NodeId) -> Bytes {
        [&name_of(EXPELLED, node)[..], &self.number].concat().into()
    }
}

/// How a node came into the cluster, as seen from one expulsion.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Descent {
    Honest,
    /// The record of some admission has yet to arrive.
    Unknown,
    FromTheExpelled,
}

impl Cluster {
    /// Changes with each expulsion and each trust list. `None` before the first.
    pub fn hash_of_expulsions(&self) -> Option<u64> {
        let (generation, expulsions) = ([self.table.epoch().generation()], self.gossip.with_prefix(EXPELLED));
        let parts: Vec<&[u8]> = expulsions.iter().map(|(name, _)| &name[..]).chain([&generation[..]]).collect();
        (generation != [0] || !expulsions.is_empty()).then(|| cobble_model::id::short_hash(&parts))
    }

    pub(crate) fn expulsions_in_force(&self) -> Vec<Expulsion> {
        let records = self.gossip.with_prefix(EXPELLED).into_iter();
        records.filter_map(Expulsion::decode).filter(|_| rule("invitations_of_the_expelled_are_void")).collect()
    }

    /// The names and values of a node's expulsions, whether they are recorded or follow from another's.
    pub(crate) fn expulsions(&self, node: NodeId) -> Vec<(Bytes, Bytes)> {
        self.expulsions_among(&self.expulsions_in_force(), node)
    }

    pub(crate) fn expulsions_among(&self, in_force: &[Expulsion], node: NodeId) -> Vec<(Bytes, Bytes)> {
        let mut records = self.gossip.with_prefix(&name_of(EXPELLED, node));
        records.retain(|(_, audit_record)| !audit_record.is_empty());
        let causes = in_force.iter().filter(|it| self.descent(node, it) == Descent::FromTheExpelled);
        records.extend(causes.map(|cause| (cause.name_for(node), cause.audit_record.clone())));
        records
    }

    /// Whether it is sure that no expelled node has brought this one in.
    pub(crate) fn is_vouched_for(&self, in_force: &[Expulsion], node: NodeId) -> bool {
        in_force.iter().all(|expulsion| self.descent(node, expulsion) == Descent::Honest)
    }

    fn descent(&self, node: NodeId, expulsion: &Expulsion) -> Descent {
        let mut line = vec![node];
        loop {
            let last = line[line.len() - 1];
            if last == expulsion.subject {
                return if last == node { Descent::Honest } else { Descent::FromTheExpelled };
            }
            let admission = self.gossip.get(&name_of(ADMITTED, last)).and_then(|it| DEED.decode(&it).ok());
            let belonged = match expulsion.roll.is_empty() {
                true => admission.is_none_or(|admission| admission.at <= expulsion.at),
                false => expulsion.roll.chunks(ROLL_BYTES).any(|start| last.0.starts_with(start)),
            };
            if belonged || last == self.founder() || self.gossip.version(&expulsion.name_for(last)) == LIFTED {
                return Descent::Honest;
            }
            match admission.filter(|admission| !line.contains(&admission.by)) {
                Some(admission) => line.push(admission.by),
                None => return Descent::Unknown,
            }
        }
    }
}

cobble_model::record!(pub(crate) const DEED: AuditRecord = "who admitted or expelled a node");
