//! The rules by which a multipart upload takes effect once or never. `journal/bug-03-uploads-once.md` has the argument.
//!
//! A completion first lists an **attempt** in the upload's entry, by compare-and-set. The attempt names one version of
//! the object's entry, its **base**, and permits a [swap](crate::swap) of that very stamp and no other.
//!
//! Invariant: all listed attempts have one base, so at most one takes effect. An attempt leaves the list only on proof
//! that nobody has seen its object or ever will, and an upload is aborted only while the list is empty.
//!
//! A plain write leaves no lasting trace of what it replaced. So the swap stores a **provisional** object, and whoever
//! finds one records a **sighting** and reads the key again before acting on it. Whoever finds the object gone looks for
//! the sighting afterwards. One of the two sees what the other has done.

use crate::mutation::rule;

/// What has become of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// Its base may still be there.
    Pending,
    Made,
    /// It counts as made just before a plain write that came while its request was under way.
    Overwritten,
    NotMade,
    /// Its object was not provisional, and only the gateway that made the attempt may know.
    Unknown,
}

/// What a read of the object's entry shows of an attempt that was listed before the read began. The entry does not hold
/// the upload's object.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    pub has_stamp_of_base: bool,
    /// It is the object that the base was, under another stamp or with other tags.
    pub has_object_of_base: bool,
    /// A plain write has taken effect since the base, and was stamped after the request that reads had begun.
    pub has_plain_write: bool,
    /// It is the attempt of the request that reads. Any other may have failed for all to see before that write.
    pub is_own: bool,
    /// Whether the attempt was made, if its gateway or the entry's lineage tells.
    pub was_made: Option<bool>,
    /// Whether a read that began afterwards has found a sighting. `None` if the attempt's object was not provisional.
    pub was_sighted: Option<bool>,
    /// The key has no entry. A replica may yet hold the tombstone that the others have purged.
    pub is_absent: bool,
}

impl Evidence {
    /// Under versioning, whoever replaces an upload's object first ends that upload. So while the upload's entry is
    /// unchanged, an attempt whose object is not there was not made.
    pub fn outcome(self, is_conditional: bool, is_versioned: bool) -> Outcome {
        match self.was_made {
            None if self.has_stamp_of_base => Outcome::Pending,
            _ if self.has_stamp_of_base || self.has_object_of_base || is_versioned => Outcome::NotMade,
            Some(true) => Outcome::Made,
            // A condition may not have held by the time of that write.
            _ if self.has_plain_write
                && !is_conditional
                && (self.is_own || !rule("only_own_attempt_is_overwritten")) =>
            {
                Outcome::Overwritten
            }
            Some(false) => Outcome::NotMade,
            None => match self.was_sighted {
                // A sighting may be of the same request's earlier attempt.
                Some(_) if self.is_absent && rule("absence_buries_no_attempt") => Outcome::Pending,
                Some(true) => Outcome::Made,
                None if rule("attempt_leaves_only_on_proof") => Outcome::Unknown,
                _ => Outcome::NotMade,
            },
        }
    }
}
