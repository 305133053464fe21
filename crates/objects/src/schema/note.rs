//! **Notes**: entries that tell other nodes of work that is under way in a bucket. They are the
//! [notices](crate::upkeep::notice) of lifecycle passes, the [sightings](crate::entries::notes) of provisional objects,
//! and the [traces](crate::entries::traces) that imports heed.
//!
//! Notes lie outside the bucket's shards, so nothing counts, lists or moves them, and a full disk takes them.

use serde::{Deserialize, Serialize};

use crate::MultipartId;

/// The head of a note.
#[derive(Serialize, Deserialize)]
pub(crate) struct Note {
    /// Its name. Its id is in the name of the note.
    pub bucket: String,
    pub subject: Subject,
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subject {
    Deletions {
        is_recalled: bool,
    },
    Sighting {
        key: String,
        upload: MultipartId,
    },
    /// Since [`Format::RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).
    Trace,
}

cobble_model::record!(pub(crate) const NOTE: Note = "note");

/// What a rule may delete.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Target {
    /// The object with this key, or any of its versions.
    Object(String),
    Upload(String, MultipartId),
}

cobble_model::record!(pub(crate) const TARGETS: Vec<Target> = "keys of a notice");
