//! Checks the requests to a key that has versions.
//!
//! Each version is a register of its own, which one request writes and any number delete. The null version is one that
//! many write. A read of the current version also says that every newer one is absent, and a listing says so of all
//! that it does not show. Beside that, a request makes at most one version, and versions keep one order, which agrees
//! with real time.
//!
//! It raises no false alarm. It is not exact: of two versions that were made at once and never listed together, it
//! lets either be the newer in each read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Action, Kind, Op, Value, Violation, register};

const NULL: &str = "null";
/// What a delete marker holds, as a register.
const MARKER: Value = 0;

/// A version as an answer showed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub id: String,
    /// `None` is a delete marker.
    pub value: Option<Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionAction {
    /// A PUT, or a DELETE that names no version. Without versioning, it makes the version `null`.
    Made(Version),
    /// The same with an error or no answer.
    FailedToMake(Option<Value>),
    Deleted(String),
    FailedToDelete(String),
    /// A deletion that was refused, and so never takes effect.
    Kept(String),
    /// A read of this id, and what it found.
    Read(String, Option<Version>),
    Current(Option<Version>),
    /// All the key's versions, newest first.
    Listed(Vec<Version>),
    /// The same, where a page ended at one of them and another followed.
    ListedInPages(Vec<Version>),
}

/// Like an [`Op`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionOp {
    pub client: u32,
    pub start: u64,
    pub end: u64,
    pub action: VersionAction,
}

impl VersionOp {
    pub(crate) fn with(&self, action: Action) -> Op {
        Op { client: self.client, start: self.start, end: self.end, action }
    }

    fn shown(&self) -> &[Version] {
        match &self.action {
            VersionAction::Made(version) => std::slice::from_ref(version),
            VersionAction::Read(_, found) | VersionAction::Current(found) => found.as_slice(),
            VersionAction::Listed(versions) | VersionAction::ListedInPages(versions) => versions,
            _ => &[],
        }
    }
}

/// What is known of one version that has an id of its own.
struct Life<'a> {
    /// It was made between these two times.
    begun: u64,
    born: u64,
    /// The end of the first acknowledged deletion.
    gone: u64,
    /// Those that a listing has shown directly above it.
    below: BTreeSet<&'a str>,
    ops: Vec<Op>,
}

pub(crate) fn check(key: &str, ops: &[VersionOp]) -> Vec<Violation> {
    let name = |id: &str| format!("{key}?versionId={id}");
    let mut lives = match lives(ops) {
        Ok(lives) => lives,
        Err((id, kind, evidence)) => return vec![Violation::new(&name(id), kind, evidence)],
    };
    let (mut violations, mut null) = (Vec::new(), Vec::new());
    for op in ops {
        null.extend(as_null(op, ops).map(|action| op.with(action)));
        let wrong = match &op.action {
            VersionAction::Listed(versions) | VersionAction::ListedInPages(versions)
                if versions.iter().filter(|it| it.id == NULL).count() > 1 =>
            {
                Some(NULL)
            }
            VersionAction::Listed(versions) | VersionAction::ListedInPages(versions) => misplaced(versions, &lives),
            _ => None,
        };
        if let Some(id) = wrong {
            violations.push(Violation::new(&name(id), Kind::BadListing, vec![op.with(Action::Listed(None))]));
        }
        note(op, &mut lives);
    }
    let registers = lives.into_iter().map(|(id, life)| (id, life.ops)).chain([(NULL, null)]);
    let findings = registers.filter_map(|(id, ops)| Some((id, register::check(&ops).err()?)));
    violations.extend(findings.map(|(id, (kind, evidence))| Violation::new(&name(id), kind, evidence)));
    violations
}

/// Finds the request that made each version that any answer showed.
fn lives(ops: &[VersionOp]) -> Result<BTreeMap<&str, Life<'_>>, (&str, Kind, Vec<Op>)> {
    let (mut acknowledged, mut failed, mut failed_markers) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for op in ops {
        match &op.action {
            VersionAction::Made(Version { id, value }) if id != NULL => {
                if let Some(other) = acknowledged.insert(id.as_str(), op) {
                    return Err((
                        id,
                        Kind::Duplicate,
                        [op, other].map(|op| op.with(Action::Put(value.unwrap_or(MARKER)))).into(),
                    ));
                }
            }
            VersionAction::FailedToMake(Some(value)) => _ = failed.insert(*value, op),
            VersionAction::FailedToMake(None) => failed_markers.push(op),
            _ => {}
        }
    }
    let first_failed_marker = failed_markers.iter().copied().min_by_key(|op| op.start);
    let (mut lives, mut ids) = (BTreeMap::<&str, Life>::new(), BTreeMap::new());
    for (op, Version { id, value }) in ops.iter().flat_map(|op| op.shown().iter().map(move |it| (op, it))) {
        let evidence = || vec![op.with(Action::Read(*value))];
        if value.is_some_and(|value| *ids.entry(value).or_insert(id) != id) {
            return Err((id, Kind::Duplicate, evidence()));
        } else if let Some(life) = lives.get_mut(id.as_str()) {
            life.born = life.born.min(op.end);
        } else if id != NULL {
            let (maker, action) = match (acknowledged.get(id.as_str()), value) {
                (Some(maker), _) => (Some(*maker), Action::Put(maker.shown()[0].value.unwrap_or(MARKER))),
                (None, Some(value)) => (failed.get(value).copied(), Action::FailedPut(*value)),
                (None, None) => (failed_markers.pop().and(first_failed_marker), Action::FailedPut(MARKER)),
            };
            let maker = maker.ok_or_else(|| (id.as_str(), Kind::Phantom, evidence()))?;
            let ops = vec![maker.with(action)];
            lives.insert(id, Life { begun: maker.start, born: op.end, gone: u64::MAX, below: BTreeSet::new(), ops });
        }
    }
    for op in ops {
        match &op.action {
            VersionAction::Deleted(id) => {
                let life = lives.get_mut(id.as_str()).filter(|life| life.born < op.start);
                life.into_iter().for_each(|life| life.gone = life.gone.min(op.end));
            }
            VersionAction::Listed(versions) | VersionAction::ListedInPages(versions) => {
                let ids: Vec<&str> = versions.iter().map(|it| it.id.as_str()).filter(|id| *id != NULL).collect();
                for pair in ids.windows(2) {
                    lives.entry(pair[1]).and_modify(|life| _ = life.below.insert(pair[0]));
                }
            }
            _ => {}
        }
    }
    Ok(lives)
}

/// What a request means for the null version. A null delete marker counts as its absence.
fn as_null(op: &VersionOp, all: &[VersionOp]) -> Option<Action> {
    let shown = op.shown().iter().find(|version| version.id == NULL).map(|version| version.value);
    match &op.action {
        VersionAction::Made(_) => Some(shown?.map_or(Action::Delete, Action::Put)),
        VersionAction::FailedToMake(value) => Some(value.map_or(Action::FailedDelete, Action::FailedPut)),
        VersionAction::Deleted(id) => (id == NULL).then_some(Action::Delete),
        VersionAction::FailedToDelete(id) => (id == NULL).then_some(Action::FailedDelete),
        VersionAction::Read(id, _) => (id == NULL).then_some(Action::Read(shown.flatten())),
        VersionAction::Kept(_) => None,
        VersionAction::Current(None) => Some(Action::Read(None)),
        VersionAction::Current(Some(_)) => shown.map(Action::Read),
        // Known issue 345: one that is replaced between two pages changes its place, and may be shown in neither.
        VersionAction::ListedInPages(_)
            if shown.is_none() && all.iter().any(|it| may_make_null_during(it, op, all)) =>
        {
            None
        }
        VersionAction::Listed(_) | VersionAction::ListedInPages(_) => Some(Action::Listed(shown.flatten())),
    }
}

fn may_make_null_during(write: &VersionOp, listing: &VersionOp, all: &[VersionOp]) -> bool {
    let is_accounted_for = |value| {
        let shows = |op: &VersionOp, it: &Version| it.value == Some(value) && (it.id != NULL || op.end < listing.start);
        all.iter().any(|op| op.shown().iter().any(|it| shows(op, it)))
    };
    write.start <= listing.end
        && match &write.action {
            VersionAction::Made(version) => version.id == NULL && write.end >= listing.start,
            VersionAction::FailedToMake(Some(value)) => !is_accounted_for(*value),
            // A failed marker needs no excuse: if it took effect, the null version counts as absent.
            _ => false,
        }
}

/// A version that a listing repeats, or shows above one that is known to be newer.
fn misplaced<'a>(versions: &'a [Version], lives: &BTreeMap<&str, Life>) -> Option<&'a str> {
    let (mut above, mut first_born) = (BTreeSet::new(), u64::MAX);
    versions.iter().map(|version| version.id.as_str()).filter(|id| *id != NULL).find(|id| {
        let is_repeated = !above.insert(*id);
        let life = &lives[id];
        let is_out_of_order = life.begun > first_born || life.below.iter().any(|it| lives[it].below.contains(id));
        first_born = first_born.min(life.born);
        is_repeated || is_out_of_order
    })
}

/// Adds what a request means for each version that has an id of its own.
fn note(op: &VersionOp, lives: &mut BTreeMap<&str, Life>) {
    let mut add = |id: &str, action| lives.get_mut(id).into_iter().for_each(|life| life.ops.push(op.with(action)));
    let value = |version: &Version| Some(version.value.unwrap_or(MARKER));
    match &op.action {
        VersionAction::Deleted(id) => add(id, Action::Delete),
        VersionAction::FailedToDelete(id) => add(id, Action::FailedDelete),
        VersionAction::Read(id, found) => add(id, Action::Read(found.as_ref().and_then(value))),
        VersionAction::Current(Some(version)) => add(&version.id, Action::Read(value(version))),
        VersionAction::Listed(versions) | VersionAction::ListedInPages(versions) => {
            versions.iter().for_each(|it| add(&it.id, Action::Listed(value(it))))
        }
        _ => {}
    }
    let shown: BTreeSet<&str> = op.shown().iter().map(|version| version.id.as_str()).collect();
    // Of the current version: when it was made at the latest, and what has been listed above it.
    let (born, below) = match &op.action {
        VersionAction::Listed(_) | VersionAction::ListedInPages(_) | VersionAction::Current(None) => {
            (None, BTreeSet::new())
        }
        VersionAction::Current(Some(current)) if current.id != NULL => {
            let life = &lives[current.id.as_str()];
            (Some(life.born), life.below.clone())
        }
        _ => return,
    };
    for (id, life) in lives {
        let is_newer = born.is_none_or(|born| life.begun > born) || below.contains(id);
        if is_newer && life.begun <= op.end && life.gone >= op.start && !shown.contains(id) {
            life.ops.push(op.with(if born.is_some() { Action::Read(None) } else { Action::Listed(None) }));
        }
    }
}
