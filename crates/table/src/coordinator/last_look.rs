//! A plain write's [last look](cobble_peers::requester): at its requester, and at this gateway's record of its bucket.

use std::time::Duration;

use cobble_peers::{Result, requester::Requester};

use super::Obstacle;

/// The default passes everything.
#[derive(Clone, Copy, Default)]
pub struct LastLook<'a> {
    pub requester: Option<&'a dyn Requester>,
    pub record: Option<&'a (dyn Fn() -> Record + Sync)>,
}

/// What the gateway's record of a bucket says to a plain write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Record {
    Allows,
    /// The write asks its replicas once more, whose seals then stand in for the record.
    MayBeStale,
    Refuses(Obstacle),
}

impl LastLook<'_> {
    pub(super) fn passes_at_once(self) -> bool {
        self.requester.is_none_or(Requester::passes_at_once) && self.record.is_none_or(|it| it() == Record::Allows)
    }

    /// Takes the look if that needs a trip to the client and none between sites. Says whether it has passed.
    pub(super) async fn passes_a_probe(self) -> Result<bool> {
        Ok(self.requester.is_some_and(Requester::needs_only_a_probe) && self.take(Duration::MAX).await?.is_none())
    }

    /// `unchanged_for` is the age of what the write would replace.
    pub(super) async fn take(self, unchanged_for: Duration) -> Result<Option<Obstacle>> {
        if let Some(requester) = self.requester {
            // It judges the client's rights again, and so refreshes the record.
            requester.look_before_plain_write(unchanged_for).await?;
        }
        Ok(if let Some(Record::Refuses(obstacle)) = self.record.map(|it| it()) { Some(obstacle) } else { None })
    }
}
