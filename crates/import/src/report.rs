//! What a run tells whoever has started it. Scripts read these as JSON, so names are never changed.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Progress(Progress),
    /// It was not imported, and should have been.
    Skipped(Subject),
    /// It differs from the source because of a change here, and was left so.
    Kept(Subject),
    /// It is gone from the source, and is not deleted here in a dry run or without consent.
    WouldDelete(Subject),
    /// The last about its bucket.
    Bucket(Summary),
    /// The last of all, which the run's caller adds.
    End {
        error: Option<String>,
    },
}

/// A bucket, or a key or a version in it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    pub bucket: String,
    pub key: Option<String>,
    pub version: Option<String>,
    pub cause: String,
}

/// Of versions, where an object without versioning is one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub copied: u64,
    pub bytes: u64,
    /// Given other tags or another lock.
    pub updated: u64,
    pub deleted: u64,
}

impl Counts {
    pub fn steps(&self) -> u64 {
        self.copied + self.updated + self.deleted
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.copied += other.copied;
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.updated += other.updated;
        self.deleted += other.deleted;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The versions that the source has listed.
    pub listed: u64,
    /// Whether `due` is all that there is to do.
    pub is_surveyed: bool,
    pub due: Counts,
    /// What of that has been dealt with, in whichever way.
    pub done: Counts,
    /// Why the cluster holds the run up, if it does.
    pub waits_for: Option<String>,
}

/// What was done in a bucket, or in a dry run what would be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub bucket: String,
    pub is_new: bool,
    /// The names of those that were changed.
    pub settings: Vec<String>,
    #[serde(flatten)]
    pub counts: Counts,
    /// The versions that it held from earlier runs.
    pub held: u64,
    /// Deletions that need an operator's consent. With `doubt`, other changes too.
    pub withheld: u64,
    /// If the bucket does not follow this source, in words: why not, and what the run would change with consent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// Whether the bucket has last followed a source at another address. All its deletions then need consent.
    pub has_other_source: bool,
    /// Whether lifecycle rules wait for a run that finds nothing left for other parts, and fails nowhere.
    pub lifecycle_waits: bool,
    /// The same for what its policy allows, or its public access block no longer blocks.
    #[serde(default)]
    pub policy_waits: bool,
    /// The source's objects that its own lifecycle rules have expired by now. Those spare them here until the import is finished.
    #[serde(default)]
    pub overdue: u64,
    /// For a new bucket, in words: its owner and grants as the imported accounts tell them, and what is left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rights: Vec<String>,
}
