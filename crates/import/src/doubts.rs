//! Keys whose listing cannot be right. Stores repeat versions when one is deleted between two pages, and leave keys out.
//!
//! Invariant: such a key is listed again alone. If that does not settle it, the key is told of, and gets no step.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use cobble_model::mutation::rule;

use crate::{Error, Event, Fault, Result, Subject, Version, bucket::Job};

pub(crate) const UNLISTED: &str = "the source has it, but leaves it out of its listings, so it may differ here, and other \
    keys may be missing; in MinIO, rename any object that has the name of one of its folders";
const REPEATED: &str = "the source lists one of its versions twice; run the import again";

fn has_repeats(offered: &[Version]) -> bool {
    let mut ids = BTreeSet::new();
    offered.len() > 1 && !offered.iter().all(|it| ids.insert(&it.id)) && rule("import_doubts_a_repeated_version")
}

fn current(offered: &[Version]) -> Option<&Version> {
    offered.first().filter(|it| !it.is_marker)
}

/// `plain` is what the listing without versions has of the key. It is `None` if either listing is out of order.
pub(crate) fn is_doubtful(offered: &[Version], plain: Option<&[Version]>) -> bool {
    fn contents(versions: &[Version]) -> Option<(&str, u64)> {
        current(versions).map(|it| (&*it.etag, it.size))
    }
    let agree = plain.is_some_and(|plain| contents(plain) == contents(offered));
    has_repeats(offered) || (!agree && rule("import_compares_two_listings"))
}

impl Job {
    /// The event for something that a later run may bring. Until then the bucket is not whole.
    pub(crate) fn unknown(&self, subject: Subject) -> Event {
        self.is_incomplete.store(true, Relaxed);
        Event::Skipped(subject)
    }

    pub(crate) async fn list_key(&self, key: &str) -> Result<Vec<Version>, Fault> {
        let offered = self.run.source.list_key(&self.name, key, self.has_versions()).await?;
        if has_repeats(&offered) { Err(Fault::Refused(REPEATED.into())) } else { Ok(offered) }
    }

    /// `None` if the key's versions stay unknown, which it tells.
    pub(crate) async fn list_again(&self, key: &str) -> Result<Option<Vec<Version>>> {
        match self.confirmed(key).await {
            Ok(offered) => Ok(Some(offered)),
            Err(fault @ Fault::Unreachable(_)) => Err(Error::Source(fault)),
            Err(fault) => {
                self.tell_all([self.unknown(self.subject(key, None, &fault.to_string()))]).await;
                Ok(None)
            }
        }
    }

    /// The key's versions, if the newest is what the source serves. A key that is being written needs no such proof, since
    /// the run that follows the last write looks at it again.
    async fn confirmed(&self, key: &str) -> Result<Vec<Version>, Fault> {
        let (source, offered) = (&self.run.source, self.list_key(key).await?);
        let is_served = match current(&offered) {
            None => !source.has(&self.name, key, None).await?,
            Some(newest) => match source.attributes(&self.name, key, &Version { id: None, ..newest.clone() }).await {
                Err(Fault::Changed | Fault::Gone) => false,
                found => found.map(|_| true)?,
            },
        };
        if is_served {
            return Ok(offered);
        }
        let again = self.list_key(key).await?;
        if again == offered { Err(Fault::Refused(UNLISTED.into())) } else { Ok(again) }
    }
}
