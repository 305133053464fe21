//! What a [commit](super::commit) is to do to one entry, and how that ended.

use cobble_cluster::{Promise, Remake, Start, Test, Upload};
use cobble_model::{Content, Stamp, UploadId, Watermark};

use crate::{Error, Result};

pub(crate) struct Change<'a> {
    pub new: New<'a>,
    pub claims: Claims<'a>,
    /// What the entry that it replaces must pass. With a test it is a swap, and without one a plain write.
    pub test: Option<Test<'a>>,
    /// What its stamp must pass.
    pub least: Watermark,
    /// No [provisional](super::notes) object is put to the test but that of this permit.
    pub sighted: Option<UploadId>,
    /// Whether its request has a further step, for which it keeps its turn among rivals.
    pub keeps_turn: bool,
    /// How a plain write begins.
    pub start: Start,
    /// A swap's first trip, if the request has [read by that](crate::Objects::read_to_swap).
    pub promise: Option<&'a Promise>,
}

#[derive(Clone)]
pub(crate) enum New<'a> {
    Put(Content),
    Delete,
    /// It is made from the entry that has passed the test. That keeps its versions, so no fence refuses it.
    Remake(Remake<'a>),
}

impl New<'_> {
    pub(crate) fn is_live(&self) -> bool {
        !matches!(self, Self::Delete)
    }

    /// As the table takes it.
    pub(super) fn content(&self) -> Option<Content> {
        if let Self::Put(content) = self { Some(content.clone()) } else { None }
    }
}

impl<'a> Change<'a> {
    pub(crate) fn of(new: New<'a>, claims: Claims<'a>) -> Self {
        Self {
            new,
            claims,
            test: None,
            least: Watermark::default(),
            sighted: None,
            keeps_turn: false,
            start: Start::Fast,
            promise: None,
        }
    }

    pub(crate) fn put(content: Content) -> Self {
        Self::of(New::Put(content), Claims::None)
    }

    pub(crate) fn delete() -> Self {
        Self::of(New::Delete, Claims::None)
    }

    /// For content that names blocks, which `upload` has brought.
    pub(crate) fn naming(self, upload: &'a Upload) -> Self {
        Self { claims: Claims::New(upload), start: Start::Ask(None), ..self }
    }

    pub(crate) fn only_if(self, test: Test<'a>) -> Self {
        Self { test: Some(test), ..self }
    }
}

/// Unless it is `Made`, nobody will ever see the change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Committed {
    Made(Stamp),
    /// The test failed.
    Refused,
    /// The bucket has a [fence](crate::schema::versioning::Fence) or a setting that the change did not know of.
    Fenced,
}

impl Committed {
    pub(crate) fn is_made(self) -> bool {
        matches!(self, Self::Made(_))
    }

    /// For a change that nothing refuses: one without a test, of anything but an object.
    pub(crate) fn stamp(self) -> Result<Stamp> {
        if let Self::Made(stamp) = self { Ok(stamp) } else { Err(Error::Contended) }
    }
}

/// What a completion's [permit](cobble_model::completion) lets it replace, in the set of shards that its blocks are
/// claimed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub(crate) latest_base: Stamp,
    /// What its own stamp must pass.
    pub(crate) above: Watermark,
}

/// What keeps the blocks that new content names.
#[derive(Clone, Copy)]
pub(crate) enum Claims<'a> {
    /// It names none.
    None,
    New(&'a Upload),
    /// The same for a completion. Beyond the bounds it fails with [`Error::PreconditionFailed`].
    Within(&'a Upload, Bounds),
    /// It names those of the entry that it replaces, which the test must make sure of. A full disk takes it too.
    Kept,
    /// The same with other tags or another ACL, which a full disk may refuse.
    Amended,
    /// It is an old version that takes the place of a deleted one, so a full disk takes it too.
    Promoted(&'a Upload),
}

impl<'a> Claims<'a> {
    pub(crate) fn upload(self) -> Option<&'a Upload> {
        match self {
            Self::New(upload) | Self::Within(upload, _) | Self::Promoted(upload) => Some(upload),
            Self::None | Self::Kept | Self::Amended => None,
        }
    }

    pub(super) fn bounds(self) -> Option<Bounds> {
        if let Self::Within(_, bounds) = self { Some(bounds) } else { None }
    }

    pub(super) fn frees_room(self) -> bool {
        matches!(self, Self::Kept | Self::Promoted(_))
    }

    pub(crate) fn are_kept(self) -> bool {
        matches!(self, Self::Kept | Self::Amended)
    }
}
