//! The steps that make one key as it is in the source, from what the two stores have listed.
//!
//! Invariant: a key that has a member's version gets no step, except to put an export's object back. New versions come before removals, so a key that has an object
//! in the source is never without one here.

use std::collections::{BTreeMap, BTreeSet};

use cobble_objects::{Acl, INLINE_LIMIT, Origin, SourceId, Summary, VersionId, Versioning};

use crate::{Counts, Version, cover::is_cover, tie::Tie};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// On top of the key's others. A null version takes the place of the last, and if it is a delete marker that `deletes` it.
    Add {
        version: Version,
        deletes: bool,
        /// Whether it takes the place of a version, or goes on top of a newer one.
        displaces: bool,
    },
    /// Its tags or its lock may have changed.
    Amend(Version, Box<Summary>),
    Remove(Box<Summary>),
    /// As a member would write it, `over` the key's object. Where that has the same bytes, it is due only if they are lost.
    PutBack {
        version: Version,
        over: Option<Box<Summary>>,
        deletes: bool,
        /// The bytes are the same, but the object has other headers or tags than the export's.
        mends_headers: bool,
    },
}

impl Step {
    pub(crate) fn counts(&self) -> Counts {
        match self {
            Self::Add { version, deletes, .. } | Self::PutBack { version, deletes, .. } => {
                Counts { copied: 1, bytes: version.size, deleted: (*deletes).into(), ..Counts::default() }
            }
            Self::Amend(..) => Counts { updated: 1, ..Counts::default() },
            Self::Remove(_) => Counts { deleted: (!self.uncovers()).into(), ..Counts::default() },
        }
    }

    pub(crate) fn uncovers(&self) -> bool {
        matches!(self, Self::Remove(it) if is_cover(it))
    }

    /// Whether it deletes, replaces, hides or changes something that is here.
    pub(crate) fn does_more_than_add(&self) -> bool {
        matches!(self, Self::Add { displaces: true, .. } | Self::Amend(..)) || self.counts().deleted > 0
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Plan {
    pub steps: Vec<Step>,
    /// Those that a version here would have to follow, though it is newer.
    pub too_late: Vec<Version>,
    /// Whether the source has versions that stay out because a member has written the key.
    pub is_members: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Terms {
    /// No listing shows a lock.
    pub has_locks: bool,
    pub tie: Tie,
    /// Whether versions come without their ACLs, since their owner may have withdrawn them after this run of the export.
    pub adds_privately: bool,
    pub replaces: bool,
    /// Whether versioning is enabled here.
    pub keeps_versions: bool,
}

impl Version {
    /// Whether a plain write or deletion of its key would erase it, in a bucket with this versioning.
    pub fn goes_with_its_key(&self, versioning: Option<Versioning>) -> bool {
        self.id.as_deref().is_none_or(|id| id == "null" && versioning != Some(Versioning::Enabled))
    }

    /// Whether it is an export's, and that has its bytes.
    pub(crate) fn is_backup_of(&self, held: &Summary) -> bool {
        self.row.is_some()
            && (self.size, self.is_marker) == (held.size, held.is_marker)
            && self.etag == held.etag.to_string()
    }
}

fn put_back(offered: &[Version], held: &[Summary], terms: Terms) -> Option<Step> {
    let (version, over) = (offered.first().filter(|it| !it.is_marker)?, held.first().filter(|it| !it.is_marker));
    let is_same = over.is_some_and(|it| version.is_backup_of(it));
    let may_differ = |it: &Summary| {
        version.size > INLINE_LIMIT as u64 || it.etag.parts > 0 || (terms.replaces && it.modified != version.modified)
    };
    let is_wanted = if is_same { may_differ(over?) } else { terms.replaces };
    let (over, deletes) = (over.map(|&it| it.into()), !is_same && erases_a_version(held, terms));
    is_wanted.then(|| Step::PutBack { version: version.clone(), over, deletes, mends_headers: false })
}

/// Whether a new object takes the place of the null version, as it does unless versioning is enabled.
pub(crate) fn erases_a_version(held: &[Summary], terms: Terms) -> bool {
    let is_lost = |(index, it): (usize, &Summary)| it.version == VersionId::Null && (index > 0 || !it.is_marker);
    !terms.keeps_versions && held.iter().enumerate().any(is_lost)
}

/// Both lists are newest first.
pub(crate) fn plan(offered: &[Version], held: &[Summary], terms: Terms) -> Plan {
    if terms.replaces {
        return Plan { steps: Vec::from_iter(put_back(offered, held, terms)), ..Plan::default() };
    }
    let origins: Vec<Origin> = offered.iter().map(Version::origin).collect();
    let copies = || held.iter().filter_map(|it| Some((it.origin.filter(Origin::is_a_copy)?, it)));
    let by_fingerprint: BTreeMap<_, _> = copies().map(|(origin, it)| (origin.fingerprint, (origin, it))).collect();
    let copy_of = |origin: &Origin| by_fingerprint.get(&origin.fingerprint);
    if held.iter().any(|it| it.origin.is_none()) {
        // In the bucket that an export was made of, no version has an origin.
        let by_id = BTreeMap::from_iter(held.iter().map(|it| (it.id().to_string(), it)));
        let is_here =
            |it: &Version| by_id.get(it.id.as_deref().unwrap_or("null")).is_some_and(|held| it.is_backup_of(held));
        let is_members = offered.iter().zip(&origins).any(|(it, origin)| copy_of(origin).is_none() && !is_here(it));
        let is_hidden = held[0].is_marker && offered.first().is_some_and(|it| !it.is_marker);
        let is_members = is_members || is_hidden;
        return Plan { steps: Vec::from_iter(put_back(offered, held, terms)), is_members, ..Plan::default() };
    }
    let new = origins.iter().take_while(|it| copy_of(it).is_none()).count();
    let null = copies().find(|(origin, _)| origin.id == SourceId::Null).map(|(_, it)| it);
    let (mut plan, top) = (Plan::default(), copies().map(|(_, it)| it).find(|it| !is_cover(it)));
    for (index, (version, origin)) in offered.iter().zip(&origins).enumerate().rev() {
        let replaced = null.filter(|_| origin.id == SourceId::Null);
        // The source may be an old copy of the store, such as a disk that was carried here.
        let is_older = terms.tie == Tie::Elsewhere && replaced.is_some_and(|it| it.modified > version.modified);
        match copy_of(origin) {
            Some(&(ours, &copy)) => {
                let is_same = |tags: &Vec<_>| !terms.has_locks && ours.is_of(tags, Default::default(), Acl::Private);
                if !version.is_marker && !version.tags.as_ref().is_some_and(is_same) {
                    plan.steps.push(Step::Amend(version.clone(), copy.into()));
                }
            }
            None if index >= new || is_older => plan.too_late.push(version.clone()),
            None => {
                let deletes = version.is_marker && replaced.is_some_and(|it| !it.is_marker);
                let displaces = replaced.is_some() || top.is_some_and(|it| it.modified > version.modified);
                plan.steps.push(Step::Add { version: version.clone(), deletes, displaces });
            }
        }
    }
    let (listed, has_null) = (
        BTreeSet::from_iter(origins.iter().map(|it| it.fingerprint)),
        origins.iter().any(|it| it.id == SourceId::Null),
    );
    let is_gone = |it: &Origin| if it.id == SourceId::Null { !has_null } else { !listed.contains(&it.fingerprint) };
    // A version is here twice if a listing that repeated it was believed. The lower one came from the newer page.
    let is_double =
        |origin: &Origin, it: &Summary| copy_of(origin).is_some_and(|(_, lowest)| lowest.version != it.version);
    let surplus = copies().rev().filter(|(origin, it)| is_gone(origin) || is_double(origin, it));
    plan.steps.extend(surplus.map(|(_, &it)| Step::Remove(it.into())));
    if terms.tie == Tie::Original { only_adding(plan, put_back(offered, held, terms)) } else { plan }
}

/// For the bucket that an export was made of, where an earlier restore has brought the key. What is here counts as a member's.
fn only_adding(mut plan: Plan, put_back: Option<Step>) -> Plan {
    if plan.steps.iter().any(|it| matches!(it, Step::Add { displaces: true, .. })) {
        return Plan { steps: Vec::from_iter(put_back), is_members: true, ..Plan::default() };
    }
    plan.steps.retain(|it| !it.does_more_than_add());
    plan.steps.extend(put_back.filter(|_| plan.steps.is_empty()));
    plan
}

#[cfg(test)]
mod tests {
    use cobble_objects::{Date, VersionId};

    use super::*;

    /// A letter is a version with that id, and a digit a null version of that date.
    fn version(name: char) -> Version {
        let id = Some(if name.is_ascii_digit() { "null".into() } else { name.into() });
        let modified = Date::from_seconds(name.into());
        Version { id, modified, size: 0, etag: String::new(), is_marker: false, tags: Some(Vec::new()), row: None }
    }

    /// `M` is a member's.
    fn held(name: char) -> Summary {
        Summary {
            size: 0,
            etag: Default::default(),
            modified: version(name).modified,
            began: None,
            version: VersionId::Null,
            is_marker: false,
            class: Default::default(),
            origin: (name != 'M').then(|| version(name).origin()),
        }
    }

    /// Both are oldest first.
    fn planned(offered: &str, here: &str, terms: Terms) -> String {
        let offered = Vec::from_iter(offered.chars().rev().map(version));
        let plan = plan(&offered, &Vec::from_iter(here.chars().rev().map(held)), terms);
        let name = |date: Date| char::from(date.seconds() as u8);
        let steps = plan.steps.iter().map(|step| match step {
            Step::Add { version, .. } => format!("+{}", name(version.modified)),
            Step::Amend(version, _) => format!("~{}", name(version.modified)),
            Step::Remove(it) => format!("-{}", name(it.modified)),
            Step::PutBack { version, .. } => format!("^{}", name(version.modified)),
        });
        let late = plan.too_late.iter().map(|it| format!("!{}", name(it.modified)));
        steps.chain(late).chain(plan.is_members.then(|| "kept".into())).collect()
    }

    #[test]
    fn a_key_gets_what_is_new_in_order_and_then_loses_what_is_gone() {
        for (offered, here, steps) in [
            ("abc", "", "+a+b+c"),
            ("abc", "abc", ""),
            ("bde", "abc", "+d+e-a-c"),
            ("", "1a", "-1-a"),
            ("2", "1", "+2"),
            ("1", "2", "+1"),
            ("a2", "1a", "+2"),
            ("abc", "b", "+c!a"),
            ("1b", "2b", "!1"),
        ] {
            assert_eq!(planned(offered, here, Terms::default()), steps, "{offered} onto {here}");
        }
    }

    #[test]
    fn a_key_that_a_member_has_written_gets_no_step() {
        for (offered, here, steps) in [("1", "M", "kept"), ("bc", "abM", "kept"), ("b", "abM", ""), ("", "M", "")] {
            assert_eq!(planned(offered, here, Terms::default()), steps, "{offered} onto {here}");
        }
    }

    #[test]
    fn an_old_copy_of_the_source_takes_no_object_back() {
        let terms = Terms { tie: Tie::Elsewhere, ..Terms::default() };
        assert_eq!([planned("1", "2", terms), planned("3", "2", terms)], ["!1", "+3"]);
    }

    #[test]
    fn the_bucket_that_an_export_was_made_of_only_gets_what_is_missing() {
        let terms = Terms { tie: Tie::Original, has_locks: true, ..Terms::default() };
        for (offered, here, steps) in [
            ("ab", "", "+a+b"),
            ("ab", "a", "+b"),
            ("a", "ab", ""),
            ("a", "b", "kept"),
            ("1", "2", "kept"),
            ("", "1", ""),
        ] {
            assert_eq!(planned(offered, here, terms), steps, "{offered} onto {here}");
        }
    }

    #[test]
    fn every_version_is_looked_at_where_locks_may_have_changed() {
        assert_eq!(planned("ab", "a", Terms { has_locks: true, ..Terms::default() }), "~a+b");
    }
}
