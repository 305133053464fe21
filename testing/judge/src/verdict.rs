//! What the judge found, in words.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Action, Op, Value};

/// A broken store breaks thousands of keys in the same way.
const MAX_VIOLATIONS_SHOWN: usize = 5;

/// That there is a violation is certain. Its kind is the likeliest reading of the evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    StaleRead,
    LostWrite,
    Resurrection,
    TornBody,
    Phantom,
    BadListing,
    Duplicate,
    /// The fault is the recorder's, and the key could not be judged.
    BadRecord,
    BrokenCondition,
    /// So many requests overlap or failed that the key could not be judged.
    TooTangled,
    Undone,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::StaleRead => "stale read: a version was returned after another had taken its place",
            Self::LostWrite => "lost write: the key was absent, and no delete is left that could explain it",
            Self::Resurrection => "resurrection: a version was returned after it had been deleted",
            Self::TornBody => "torn body: a read returned bytes that were not wholly one write's",
            Self::Phantom => "phantom: a read returned a version that nobody had written by then",
            Self::BadListing => "bad listing: the key was out of order, repeated or outside the range",
            Self::Duplicate => "duplicate: one request made two versions, or two requests got one version id",
            Self::BadRecord => "bad record: two PUTs share a value, or a request ends before it starts",
            Self::BrokenCondition => "broken condition: no order of the requests explains which were made and refused",
            Self::TooTangled => "not judged: too many conditional requests overlap or failed",
            Self::Undone => "undone: a write that had failed replaced one that began afterwards",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub key: String,
    pub kind: Kind,
    /// The few requests that show it, in the order in which they started.
    pub evidence: Vec<Op>,
}

impl Violation {
    pub(crate) fn new(key: &str, kind: Kind, mut evidence: Vec<Op>) -> Self {
        evidence.sort_by_key(|op| (op.start, op.end, op.client));
        evidence.dedup();
        Self { key: key.into(), kind, evidence }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {:?}, {}", self.key, self.kind)?;
        self.evidence.iter().try_for_each(|op| write!(f, "\n  {op}"))
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:11.6} to {:11.6} s  client {:<3} ", self.start as f64 / 1e6, self.end as f64 / 1e6, self.client)?;
        let name = |value: Option<Value>| value.map_or("absent".into(), |value| value.to_string());
        match self.action {
            Action::Swap { from, to } => write!(f, "SWAP {} for {}: acknowledged", name(from), name(to)),
            Action::FailedSwap { from, to } => write!(f, "SWAP {} for {}: failed", name(from), name(to)),
            Action::Mismatch(from) => write!(f, "SWAP {}: refused", name(from)),
            Action::Put(value) => write!(f, "PUT {value}: acknowledged"),
            Action::Delete => write!(f, "DELETE: acknowledged"),
            Action::FailedPut(value) => write!(f, "PUT {value}: failed"),
            Action::FailedDelete => write!(f, "DELETE: failed"),
            Action::Read(Some(value)) => write!(f, "GET: {value}"),
            Action::Read(None) => write!(f, "GET: absent"),
            Action::Listed(Some(value)) => write!(f, "LIST: {value}"),
            Action::Listed(None) => write!(f, "LIST: absent"),
            Action::Torn => write!(f, "GET: torn"),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub keys: usize,
    /// A listing counts once.
    pub operations: usize,
    pub violations: Vec<Violation>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} operations on {} keys, violations: {}", self.operations, self.keys, self.violations.len())?;
        self.violations.iter().take(MAX_VIOLATIONS_SHOWN).try_for_each(|violation| write!(f, "\n{violation}"))
    }
}
