//! Checks a record of what clients sent and got back: every key must behave as one linearizable register, with
//! compare-and-set.
//!
//! The judge knows nothing of Cobble, so the simulator and the lab share it, and it can judge other stores. Keys start
//! absent. A write that was lost shows only when somebody looks, so a record should end with a read of every key.
//!
//! The check is exact: it raises no false alarm, and misses nothing that is wrong for a single key. A listing is taken
//! as one read of each key in its range, not as a snapshot, which S3 does not promise either.

mod failures;
mod listing;
mod register;
mod swaps;
mod verdict;
mod versions;

use std::collections::BTreeMap;

pub use listing::List;
use serde::{Deserialize, Serialize};
pub use verdict::{Kind, Verdict, Violation};
pub use versions::{Version, VersionAction, VersionOp};

/// Stands for what one PUT wrote. No two PUTs of a key may share a value.
pub type Value = u64;

/// A read that failed tells nothing, and has no action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Put(Value),
    Delete,
    /// Got an error or no answer. It may take effect at any time after its start, or never.
    FailedPut(Value),
    FailedDelete,
    /// `None`: the key was absent.
    Read(Option<Value>),
    /// What a listing showed of this key.
    Listed(Option<Value>),
    /// A successful read whose body was not wholly one write's.
    Torn,
    /// A conditional write, or with no `to` a conditional delete, that found `from` and was acknowledged.
    Swap {
        from: Option<Value>,
        to: Option<Value>,
    },
    /// It may take effect at any time after its start at which the key holds `from`, or never.
    FailedSwap {
        from: Option<Value>,
        to: Option<Value>,
    },
    /// A conditional request that was refused, because there was an object other than the one that it expected.
    Mismatch(Option<Value>),
}

impl Action {
    pub fn has_failed(self) -> bool {
        matches!(self, Self::FailedPut(_) | Self::FailedDelete | Self::FailedSwap { .. })
    }

    fn is_conditional(self) -> bool {
        matches!(self, Self::Swap { .. } | Self::FailedSwap { .. } | Self::Mismatch(_))
    }
}

/// One request about one key. Times are microseconds on one monotonic clock, and equal times count as concurrent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    /// Only a label for explanations.
    pub client: u32,
    pub start: u64,
    pub end: u64,
    pub action: Action,
}

/// Requests may be recorded in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    keys: BTreeMap<String, Vec<Op>>,
    lists: Vec<List>,
    #[serde(default)]
    versions: BTreeMap<String, Vec<VersionOp>>,
}

impl History {
    pub fn record(&mut self, key: &str, op: Op) {
        match self.keys.get_mut(key) {
            Some(ops) => ops.push(op),
            None => drop(self.keys.insert(key.into(), vec![op])),
        }
    }

    /// A key is recorded either in this way or in the others.
    pub fn record_version(&mut self, key: &str, op: VersionOp) {
        self.versions.entry(key.into()).or_default().push(op);
    }

    pub fn record_list(&mut self, list: List) {
        for (key, _) in &list.found {
            if !self.keys.contains_key(key) {
                self.keys.insert(key.clone(), Vec::new());
            }
        }
        self.lists.push(list);
    }

    /// Every key that a request named or a listing showed, in order.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.keys.keys().map(String::as_str)
    }

    /// Like [`Self::check`], and no write that failed may replace one that began after its end. A write that got no
    /// answer must be recorded with its start for its end.
    pub fn check_with_failures(&self) -> Verdict {
        self.judge(true)
    }

    /// Reports each malformed listing, and one violation for each key that has any.
    pub fn check(&self) -> Verdict {
        self.judge(false)
    }

    fn judge(&self, with_failures: bool) -> Verdict {
        let mut verdict = Verdict { keys: self.keys.len(), operations: self.lists.len(), violations: Vec::new() };
        let mut well_formed = Vec::new();
        for list in &self.lists {
            match list.check_form() {
                Ok(()) => well_formed.push(list),
                Err(violation) => verdict.violations.push(violation),
            }
        }
        let mut listings = listing::Sweep::new(well_formed);
        let mut ops = Vec::new();
        for (key, recorded) in &self.keys {
            verdict.operations += recorded.len();
            ops.clone_from(recorded);
            ops.extend(listings.reads_of(key));
            let check_plain = |ops: &[Op]| {
                register::check(ops).and_then(|()| if with_failures { failures::check(ops) } else { Ok(()) })
            };
            let checked = if ops.iter().any(|op| op.action.is_conditional()) {
                check_plain(&Vec::from_iter(ops.iter().flat_map(swaps::loosened))).and_then(|()| swaps::check(&ops))
            } else {
                check_plain(&ops)
            };
            if let Err((kind, evidence)) = checked {
                verdict.violations.push(Violation::new(key, kind, evidence));
            }
        }
        for (key, ops) in &self.versions {
            (verdict.keys, verdict.operations) = (verdict.keys + 1, verdict.operations + ops.len());
            verdict.violations.extend(versions::check(key, ops));
            let undone = with_failures.then(|| failures::check_versions(ops).err()).flatten();
            verdict.violations.extend(undone.map(|(kind, evidence)| Violation::new(key, kind, evidence)));
        }
        verdict
    }
}
