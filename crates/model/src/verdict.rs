//! What the replies of a quorum, taken together, say about one key.

use serde::{Deserialize, Serialize};

use crate::{Stamp, Watermark, watermarks::absence_kills};

/// An entry without its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub stamp: Stamp,
    pub live: bool,
}

/// What one replica has for the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Holding {
    Nothing { resolved: Watermark },
    Version(Version),
}

impl Holding {
    pub fn stamp(self) -> Option<Stamp> {
        if let Self::Version(version) = self { Some(version.stamp) } else { None }
    }

    /// That of a replica which holds nothing.
    pub fn resolved(self) -> Option<Watermark> {
        if let Self::Nothing { resolved } = self { Some(resolved) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Never written, or deleted so long ago that every replica knows it.
    Absent,
    /// This version may be returned once a quorum holds it.
    Winner(Version),
    /// One replica holds a live entry that another's resolved watermark calls dead. Either the replies straddle a
    /// purge, and asking again settles it, or a disk has lost a row.
    Contradiction,
}

pub fn verdict(holdings: impl Iterator<Item = Holding>) -> Verdict {
    let (mut winner, mut highest_resolved_watermark) = (None, None);
    for holding in holdings {
        match holding {
            Holding::Nothing { resolved } => {
                highest_resolved_watermark = highest_resolved_watermark.max(Some(resolved))
            }
            Holding::Version(version) => winner = winner.max(Some(version)),
        }
    }
    match winner {
        None => Verdict::Absent,
        Some(winner) if !highest_resolved_watermark.is_some_and(|resolved| absence_kills(resolved, winner.stamp)) => {
            Verdict::Winner(winner)
        }
        Some(Version { live: true, .. }) => Verdict::Contradiction,
        Some(Version { live: false, .. }) => Verdict::Absent,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(time: u64, live: bool) -> Version {
        Version { stamp: Stamp { time, writer: 1 }, live }
    }

    fn beside_resolved_watermark(resolved: u64, held: Version) -> Verdict {
        verdict([Holding::Nothing { resolved: Watermark::at(resolved) }, Holding::Version(held)].into_iter())
    }

    #[test]
    fn the_greater_stamp_wins_even_if_it_is_a_tombstone() {
        let holdings = [version(2, false), version(1, true)].map(Holding::Version);
        assert_eq!(verdict(holdings.into_iter()), Verdict::Winner(version(2, false)));
    }

    #[test]
    fn absence_says_nothing_above_the_resolved_watermark_and_death_below_it() {
        assert_eq!(beside_resolved_watermark(4, version(5, true)), Verdict::Winner(version(5, true)));
        assert_eq!(beside_resolved_watermark(5, version(5, false)), Verdict::Absent);
        assert_eq!(beside_resolved_watermark(5, version(5, true)), Verdict::Contradiction);
    }
}
