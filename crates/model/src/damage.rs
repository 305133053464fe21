//! What a replica has lost of one partition, and the rules for restoring it.
//!
//! Invariant: outside its **damaged ranges** a replica holds all that it acknowledged, at least by stamp. Inside them
//! its entries are **untrusted**: they may be missing, out of date or deleted since. They answer no request, and are
//! kept until two other replicas have said what belongs there.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Entry, Kind, Watermark,
    ranges::{Ranges, only},
    verdict::{Holding, Verdict, verdict},
};

/// Every name in a partition. A name begins with its kind, and no kind is 255.
pub const ALL_NAMES: Range<Bytes> = Bytes::new()..Bytes::from_static(&[u8::MAX]);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    /// Set from a salvage of the store until the partition's tables have been rebuilt from each other.
    pub salvaged: Option<Salvaged>,
    /// The names for which the replica may have lost an entry.
    pub damaged_ranges: Ranges,
    /// The names whose stamp and head are sound, and whose body cannot be read. They are left out of the Merkle tree.
    pub lost_bodies: BTreeSet<Bytes>,
}

/// Where a partition's rows may be missing or out of date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvaged {
    /// Ranges of the table of heads, by name.
    pub heads: Ranges,
    /// Ranges of the table of versions, by stamp and name.
    pub versions: Ranges,
    pub items: bool,
    /// The replica joins again anyway, as an old disk does, so what it has lost needs no damaged range.
    pub will_join: bool,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        self.salvaged.is_none() && self.damaged_ranges.is_empty() && self.lost_bodies.is_empty()
    }

    fn untrusted(&self) -> impl Iterator<Item = &Ranges> {
        [&self.damaged_ranges].into_iter().chain(self.salvaged.as_ref().map(|salvaged| &salvaged.heads))
    }

    /// Whether the replica cannot say what it holds under this name.
    pub fn hides(&self, name: &Bytes) -> bool {
        self.untrusted().any(|ranges| ranges.contains(name))
    }

    /// The first of these names that it [hides](Self::hides).
    pub fn first_hidden(&self, names: Range<Bytes>) -> Option<Bytes> {
        self.untrusted().filter_map(|ranges| ranges.within(names.clone()).next()).map(|part| part.start).min()
    }

    /// The names that the replica cannot hand to another.
    pub fn names(&self) -> Ranges {
        self.untrusted().flat_map(Ranges::iter).chain(self.lost_bodies.iter().map(|name| only(name))).collect()
    }
}

/// What one replica can read under a name.
#[derive(Clone, Copy)]
pub struct Copy<'a> {
    pub entry: Option<&'a Entry>,
    /// The replica's resolved watermark, or `None` if it is damaged at this name. Then having no entry proves nothing.
    pub resolved: Option<Watermark>,
}

/// The newest of these copies, unless a resolved watermark proves it dead. Two undamaged copies are a read quorum, so
/// with those it is the right answer.
pub fn newest<'a>(kind: Kind, copies: &[Copy<'a>]) -> (Verdict, Option<&'a Entry>) {
    // A replica whose resolved watermark has passed a write holds that one or a later one, unless no quorum ever did.
    let is_stray = |copy: &Copy| {
        let write = |copy: &Copy| copy.entry.map(|entry| entry.stamp.unedited());
        let disproves =
            |sound: &Copy| write(sound) < write(copy) && write(copy) <= sound.resolved.map(Watermark::last_stamp);
        copy.resolved.is_none() && copies.iter().any(disproves)
    };
    let copies: Vec<Copy> = copies.iter().copied().filter(|copy| !is_stray(copy)).collect();
    let holding = |copy: &Copy| match copy.entry {
        Some(entry) => Some(Holding::Version(entry.version())),
        None => copy.resolved.map(|resolved| Holding::Nothing { resolved }),
    };
    let verdict = verdict(copies.iter().filter_map(holding));
    let latest = copies.iter().filter_map(|copy| Some(copy.entry?.version())).max();
    if verdict == Verdict::Contradiction && latest.is_some_and(|version| kind.is_mortal(version)) {
        // A proposal is purged while it is live, and the other replica may not get to that before the damaged range
        // closes.
        return (Verdict::Absent, None);
    }
    // An old disk's untrusted entry may have the stamp of another edit, so a sound copy goes first.
    let winners = copies.iter().filter(|copy| copy.entry.is_some_and(|it| verdict == Verdict::Winner(it.version())));
    (verdict, winners.max_by_key(|copy| copy.resolved.is_some()).and_then(|copy| copy.entry))
}

#[test]
fn an_untrusted_entry_wins_unless_the_resolved_watermark_of_a_sound_replica_has_passed_it() {
    let [old, new] =
        [2, 5].map(|time| Entry { stamp: crate::Stamp { time, writer: 0 }, content: Some(Default::default()) });
    let beside = |sound: Option<&Entry>, resolved| {
        let sound = Copy { entry: sound, resolved: Some(Watermark::at(resolved)) };
        newest(Kind::OBJECT, &[sound, Copy { entry: Some(&new), resolved: None }]).1.map(|entry| entry.stamp.time)
    };
    assert_eq!([beside(Some(&old), 4), beside(None, 4)], [Some(5), Some(5)]);
    assert_eq!([beside(Some(&old), 5), beside(None, 5)], [Some(2), None]);
}
