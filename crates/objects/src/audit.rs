//! The audit log: what operators have done, with who and when.
//!
//! Its entries lie in one partition, so they have three replicas and cost no gossip. Each is numbered after the latest
//! that its writer can read, so their order needs no clock, and whoever writes one removes those that have fallen
//! [`KEPT`] behind it. Two that are written at once share a number, and both stay.

use cobble_model::{Content, Date, Key, PartitionId};
use serde::{Deserialize, Serialize};

use crate::{Error, Objects, Result, schema::names::AUDIT};

/// At three acts a day, nine years. They take at most 6 MB.
const KEPT: u64 = 10_000;
/// More than one, to make up for writers that died before they had removed theirs.
const REMOVED_AT_ONCE: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Act {
    pub time: Date,
    /// As they gave it. Only the node is proven, by its admin token.
    pub operator: String,
    pub node: String,
    /// Such as "suspend bucket".
    pub action: String,
    pub subject: String,
    pub reason: String,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was begun, and may have taken effect.
    Unknown,
    Done,
    Refused,
}

/// An act's place in the log. The latest sorts first: it is the complement of the number, and then random bytes.
pub type ActId = [u8; 16];

cobble_model::record!(const ACT: Act = "operator's act");

fn place_of(number: u64) -> [u8; 8] {
    (!number).to_be_bytes()
}

impl Objects {
    fn act_key(&self, id: &[u8]) -> Key {
        Key::new(PartitionId::of(b"audit log", self.cluster.partitions()), AUDIT, &[id])
    }

    async fn acts_from(&self, start: &[u8], limit: usize) -> Result<Vec<(ActId, Act)>> {
        let Key { partition, name } = self.act_key(&[]);
        let mut scan = self.scan(vec![partition], name);
        scan.skip_to(self.act_key(start).name.into());
        let rows = scan.rows(limit).await?.into_iter();
        rows.map(|row| Ok((*row.key.name.last_chunk().ok_or(Error::Unreadable)?, ACT.decode(&row.head)?))).collect()
    }

    /// The latest first.
    pub async fn acts(&self, after: Option<ActId>, limit: usize) -> Result<Vec<(ActId, Act)>> {
        self.acts_from(&after.map(|id| [&id[..], &[0]].concat()).unwrap_or_default(), limit).await
    }

    /// Returns once two sites have the entry.
    pub async fn log_act(&self, act: &Act) -> Result<ActId> {
        let latest = self.acts(None, 1).await?.first().and_then(|(id, _)| id.first_chunk().copied());
        let number = latest.map_or(0, |place| (!u64::from_be_bytes(place)).saturating_add(1));
        if let Some(too_old) = number.checked_sub(KEPT) {
            for (id, _) in self.acts_from(&place_of(too_old), REMOVED_AT_ONCE).await? {
                self.cluster.write(&self.act_key(&id), None).await?;
            }
        }
        let mut id: ActId = self.random();
        id[..8].copy_from_slice(&place_of(number));
        self.amend_act(id, act).await.map(|()| id)
    }

    /// Only for the writer of the entry, to add its outcome.
    pub async fn amend_act(&self, id: ActId, act: &Act) -> Result<()> {
        let content = Content { head: ACT.encode(act), ..Content::default() };
        Ok(self.cluster.write(&self.act_key(&id), Some(content)).await.map(drop)?)
    }
}
