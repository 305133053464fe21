//! What a bucket's record says of imports into it. Since [`Format::RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).

use std::collections::BTreeMap;

use cobble_model::{format::digest_of, mutation::rule};
use serde::{Deserialize, Serialize};

use crate::{Bucket, BucketSettings, Document, Summary};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    pub stage: ImportStage,
    /// A digest of the address of the source that the bucket has last followed. For an export, the run's number is added.
    pub source: u64,
    /// Whether a run has found more deletions than it may make unasked, and they are still due.
    pub awaits_consent: bool,
    /// Whether some [aliases](crate::Alias) look like Cobble's own ids.
    pub has_ambiguous_ids: bool,
    /// A digest of each setting as an import has made it. One that differs now has been changed here.
    pub(crate) settings: BTreeMap<Setting, u64>,
}

/// A bucket only ever goes down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ImportStage {
    /// Nothing has been imported into this bucket, but into a deleted one of the same name.
    Inherited,
    /// Imports may write, and others' changes leave [traces](crate::entries::traces).
    #[default]
    Open,
    /// Imports may not write, but some gateway may not know that yet.
    Closing,
    Finished,
}

/// One of the things about a bucket that an import brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Versioning,
    Lock,
    Quota,
    Document(Document),
}

impl Import {
    pub(crate) fn inherited() -> Self {
        Self { stage: ImportStage::Inherited, ..Self::default() }
    }

    /// The run that the bucket has last followed, if its source has this digest. It is 0 if no run was noted.
    pub fn run_of(&self, source: u64) -> Option<u32> {
        self.source.wrapping_sub(source).try_into().ok()
    }
}

impl Setting {
    /// `None` if it is not set.
    pub(crate) fn digest_in(self, settings: &BucketSettings) -> Option<u64> {
        match self {
            Self::Versioning => settings.versioning.as_ref().map(digest_of),
            Self::Lock => settings.lock.map(|lock| digest_of(&lock.default)),
            Self::Quota => settings.quota.bytes.as_ref().map(digest_of),
            Self::Document(document) => settings.documents.get(&document).map(digest_of),
        }
    }

    pub fn differs(self, one: &BucketSettings, other: &BucketSettings) -> bool {
        self.digest_in(one) != self.digest_in(other)
    }
}

impl Bucket {
    pub fn import_stage(&self) -> Option<ImportStage> {
        self.import.as_ref().map(|import| import.stage)
    }

    pub fn keeps_traces(&self) -> bool {
        matches!(self.import_stage(), Some(ImportStage::Open | ImportStage::Closing))
    }

    /// Whether an import that is not finished has set its lifecycle rules.
    pub fn has_imported_rules(&self) -> bool {
        let rules = Setting::Document(Document::Lifecycle);
        self.import.as_ref().is_some_and(|it| it.settings.contains_key(&rules)) && !self.has_own(rules)
    }

    /// Whether its lifecycle rules leave this version alone. While both are an import's, the version may have been retagged or
    /// restored in the source since the last run. If it has not, the source expires it, and the next run follows.
    pub(crate) fn spares(&self, version: &Summary) -> bool {
        version.origin.is_some() && self.has_imported_rules() && rule("imported_rules_spare_imported_versions")
    }

    /// Whether this setting is not as the last import has left it, or is set although no import has set it.
    pub fn has_own(&self, setting: Setting) -> bool {
        setting.digest_in(&self.settings) != self.import.as_ref().and_then(|it| it.settings.get(&setting).copied())
    }
}
