//! What an import asks of the other store, in Cobble's terms. It only ever reads.

use async_trait::async_trait;
use bytes::Bytes;
use cobble_model::id::short_hash;
use cobble_objects::{Attributes, Began, BucketSettings, Date, Etag, Former, Origin, Segment, Setting, SourceId, Tag};
use futures::stream::BoxStream;

use crate::Request;

/// Where an S3 store is, and its key. It has no `Debug`, so that no log can show the secret.
#[derive(Clone)]
pub struct Address {
    pub url: String,
    pub region: String,
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
    /// The only certificates to trust, in PEM.
    pub ca_bundle: Option<String>,
}

/// A source repeats a request that may succeed later, before it returns a [`Fault`]. What it cannot tell is a fault too, and
/// never "absent".
#[async_trait]
pub trait Source: Send + Sync {
    /// A digest of its address.
    fn identity(&self) -> u64;

    async fn buckets(&self) -> Result<Vec<String>, Fault>;

    /// Fails unless it can tell whether the bucket has versioning and object lock.
    async fn settings(&self, bucket: &str) -> Result<Settings, Fault>;

    /// The page at `cursor`, which is empty at the start.
    async fn list(&self, bucket: &str, has_versions: bool, cursor: Cursor) -> Result<Page, Fault>;

    /// A new listing of this key alone, newest first.
    async fn list_key(&self, bucket: &str, key: &str, has_versions: bool) -> Result<Vec<Version>, Fault>;

    /// Whether it still has the version with this id. Without an id, whether it has the object.
    async fn has(&self, bucket: &str, key: &str, id: Option<&str>) -> Result<bool, Fault>;

    async fn attributes(&self, bucket: &str, key: &str, version: &Version) -> Result<Attributes, Fault>;

    async fn read(&self, bucket: &str, key: &str, version: &Version) -> Result<Body, Fault>;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// Nothing more can be had from it.
    #[error("{0}")]
    Unreachable(String),
    /// This request has failed, and might succeed in a later run.
    #[error("{0}")]
    Refused(String),
    /// Cobble can never take this version.
    #[error("{0}")]
    Unfit(String),
    #[error("it changed in the source while it was being copied; run the import again")]
    Changed,
    /// By the source's own word.
    #[error("it has been deleted in the source")]
    Gone,
    /// A body ends so if two reads agree with each other, but not with an ETag that looks like an MD5.
    #[error(
        "its bytes in the source do not match its ETag, so it may be damaged there; \
         if that store's ETags are no MD5s, add --etags-are-not-md5"
    )]
    OtherEtag,
}

impl Request {
    /// What this run makes of a fault amid a body. `None` is the body's end.
    pub(crate) fn judge(&self, fault: Fault) -> Result<Option<Bytes>, Fault> {
        match fault {
            Fault::OtherEtag if self.etags_are_not_md5 => Ok(None),
            Fault::OtherEtag => Err(Fault::Refused(fault.to_string())),
            // An export's file may be back for the next run, which could not put this version beneath later ones.
            Fault::Unfit(cause) if !self.deletes_freely && !self.replaces => {
                Err(Fault::Refused(format!("{cause}; if that cannot be mended, --yes goes on to any later versions")))
            }
            _ => Err(fault),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub wanted: BucketSettings,
    /// Those that `wanted` speaks for. One that Cobble refuses is among them, as not set.
    pub known: Vec<Setting>,
    /// Each that could not be read or is refused, with the cause.
    pub skipped: Vec<(Setting, String)>,
    /// Whether its ACL names other accounts. No import gives a bucket its ACL, since no later run could tell whose that is.
    pub has_grants: bool,
    /// Why its ACL could not be read, if so.
    pub unread_acl: Option<String>,
    /// What strangers could do under the source's policy, and cannot under the one in `wanted`.
    pub losses: Vec<String>,
    /// If the source is an export.
    pub former: Option<Former>,
}

/// Where a listing goes on. Only the source understands it.
pub type Cursor = Vec<(&'static str, String)>;

pub struct Page {
    /// By key, and then newest first.
    pub versions: Vec<(String, Version)>,
    pub next: Option<Cursor>,
    /// In words, each range of keys that it has had to pass over.
    pub gaps: Vec<String>,
}

/// What a listing shows of a version or a delete marker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// `None` in a bucket without versioning.
    pub id: Option<String>,
    pub modified: Date,
    pub size: u64,
    /// As the source spells it, without quotes.
    pub etag: String,
    pub is_marker: bool,
    /// Sorted, if the listing shows them.
    pub tags: Option<Vec<Tag>>,
    /// All that an export has about it. Such a version never changes, so there is no need to ask again.
    pub row: Option<Bytes>,
}

pub struct Body {
    pub attributes: Attributes,
    pub etag: Etag,
    /// What it had in the source and will not have here, in words.
    pub loss: Option<&'static str>,
    pub began: Option<Began>,
    /// Those that it was uploaded in, if they are known.
    pub parts: Vec<Segment>,
    /// It ends with an error unless it has verified every byte.
    pub pieces: BoxStream<'static, Result<Bytes, Fault>>,
}

impl Body {
    /// From a store that tells no more of its parts than their sizes.
    pub fn new(
        attributes: Attributes,
        etag: Etag,
        parts: &[u64],
        pieces: BoxStream<'static, Result<Bytes, Fault>>,
    ) -> Self {
        let segment = |(number, &size)| Segment { size, number, checksum: None, nonce: None };
        Self {
            attributes,
            etag,
            loss: None,
            began: None,
            parts: (1..=u16::MAX).zip(parts).map(segment).collect(),
            pieces,
        }
    }
}

impl Version {
    /// Roughly what it takes in memory.
    pub(crate) fn weight(&self) -> usize {
        let tags = self.tags.iter().flatten().map(|tag| size_of::<Tag>() + tag.key.len() + tag.value.len());
        let texts = self.id.as_ref().map_or(0, String::len) + self.etag.len() + self.row.as_ref().map_or(0, Bytes::len);
        size_of::<Self>() + texts + tags.sum::<usize>()
    }

    /// An id names one version for good, except `null`.
    pub fn origin(&self) -> Origin {
        if let Some(id) = self.id.as_deref().filter(|&id| id != "null") {
            return Origin::of_id(id);
        }
        let [modified, size] = [self.modified.micros(), self.size].map(u64::to_be_bytes);
        let fingerprint = short_hash(&[&[self.is_marker.into()], &modified, &size, self.etag.as_bytes()]);
        Origin::new(fingerprint.to_be_bytes(), SourceId::Null)
    }
}

#[test]
fn fingerprints_never_change_since_they_are_stored() {
    let version = |id: Option<&str>| Version {
        id: id.map(Into::into),
        modified: Date::from_seconds(1_700_000_000),
        size: 2,
        etag: "49f68a5c8493ec2c0bf489821c21fc3b".into(),
        is_marker: false,
        tags: None,
        row: None,
    };
    let fingerprints = [None, Some("null"), Some("v1")].map(|id| u64::from_be_bytes(version(id).origin().fingerprint));
    assert_eq!(fingerprints, [3135876872735785881, 3135876872735785881, 15289343643061093418]);
}
