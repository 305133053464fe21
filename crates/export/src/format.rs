//! What an export's files hold, in JSON. This is stored data: every later release reads it, and `tests/stored/` has a sample.
//! A reader refuses a field that it does not know, so a new one needs a new [`FORMAT`].

use std::fmt;

use cobble_objects::{
    Acl, Attributes, Began, Checksum, Date, Encryption, Field, Object, Segment, Summary, Tag, lock::Lock,
};
use serde::{Deserialize, Serialize};

pub(crate) const FORMAT: u32 = 1;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub(crate) fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// It makes a folder an export. Later formats may add fields.
#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    pub format: u32,
    /// Random.
    pub id: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub run: u32,
    /// The id of the node that founded the cluster.
    pub cluster: String,
    pub began: Option<Date>,
    /// `None` in a checkpoint.
    pub ended: Option<Date>,
    pub(crate) accounts: Option<Stored>,
    /// A tree of [`BucketRow`]s.
    pub(crate) catalog: Option<Link>,
    pub buckets: u64,
    pub versions: u64,
    pub bytes: u64,
    /// The buckets and versions that it should have, and could not read.
    pub lacking: u64,
}

/// Names a page or a pack: the run that has written it, and a number that no other has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct FileId {
    pub run: u32,
    pub number: u64,
}

impl FileId {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (run, number) = text.split_once('-')?;
        Some(Self { run: run.parse().ok()?, number: u64::from_str_radix(number, 16).ok()? })
    }

    pub(crate) fn path(self, suffix: impl fmt::Display) -> String {
        format!("data/{:02x}/{self}.{suffix}", self.number >> 56)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:06}-{:016x}", self.run, self.number)
    }
}

impl TryFrom<String> for FileId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::parse(&text).ok_or("not the id of a file")
    }
}

impl From<FileId> for String {
    fn from(id: FileId) -> Self {
        id.to_string()
    }
}

/// Where some bytes lie.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Stored {
    pub pack: FileId,
    pub offset: u64,
    pub size: u64,
    pub blake3: String,
}

/// Stands for all the rows of a page.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Link {
    pub file: FileId,
    /// Of the page before compression.
    pub blake3: String,
    /// It is greater than that of any link in the page.
    pub height: u8,
    pub first: String,
    pub last: String,
}

/// One line of a page.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Item<T> {
    Row(T),
    Page(Link),
}

pub(crate) trait Keyed: Serialize + for<'de> Deserialize<'de> + Send + Sync + 'static {
    fn key(&self) -> &str;
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BucketRow {
    pub name: String,
    /// By the last run that has listed it to the end.
    pub whole: Option<Whole>,
    /// A tree of the versions that the export has, from a later run that has not.
    pub resume: Option<Link>,
    /// Why this run could not.
    pub lack: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Whole {
    /// The bucket's record as the cluster stores it, in base 64.
    pub record: String,
    pub domains: Vec<String>,
    /// A tree of [`VersionRow`]s.
    pub root: Option<Link>,
    pub versions: u64,
    pub bytes: u64,
    pub lacking: u64,
    /// `None` for the run whose catalog this is.
    pub run: Option<u32>,
}

/// A key's rows are newest first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct VersionRow {
    pub key: String,
    pub id: String,
    pub modified: Date,
    pub size: u64,
    pub etag: String,
    /// While the cluster lists the same, nothing in this row has changed.
    pub edition: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub marker: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub began: Option<Began>,
    /// Each character of a value stands for one byte.
    #[serde(default, skip_serializing_if = "is_default")]
    headers: Vec<(Field, String)>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub tags: Vec<Tag>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub acl: Acl,
    #[serde(default, skip_serializing_if = "is_default")]
    checksum: Option<Checksum>,
    #[serde(default, skip_serializing_if = "is_default")]
    encryption: Option<Encryption>,
    #[serde(default, skip_serializing_if = "is_default")]
    lock: Lock,
    #[serde(default, skip_serializing_if = "is_default")]
    pub parts: Vec<Segment>,
    /// An empty one has none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub body: Option<Stored>,
    /// Why the cluster could not give it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lack: Option<String>,
}

impl Keyed for BucketRow {
    fn key(&self) -> &str {
        &self.name
    }
}

impl Keyed for VersionRow {
    fn key(&self) -> &str {
        &self.key
    }
}

impl VersionRow {
    /// With no parts and no body yet.
    pub(crate) fn new(key: &str, summary: &Summary, edition: u64, attributes: Attributes) -> Self {
        let Attributes { fields, tags, acl, checksum, encryption, lock } = attributes;
        Self {
            key: key.into(),
            id: summary.id().to_string(),
            modified: summary.modified,
            size: summary.size,
            etag: summary.etag.to_string(),
            edition,
            marker: summary.is_marker,
            began: summary.began,
            headers: fields
                .into_iter()
                .map(|(name, value)| (name, value.into_iter().map(char::from).collect()))
                .collect(),
            tags,
            acl,
            checksum,
            encryption,
            lock,
            parts: Vec::new(),
            body: None,
            lack: None,
        }
    }

    pub(crate) fn of(key: &str, object: &Object, edition: u64) -> Self {
        Self::new(key, &object.summary, edition, object.attributes.clone())
    }

    pub(crate) fn attributes(&self) -> Attributes {
        let Self { headers, tags, acl, checksum, encryption, lock, .. } = self.clone();
        let fields = headers.into_iter().map(|(name, value)| (name, value.chars().map(|it| it as u8).collect()));
        Attributes { fields: fields.collect(), tags, acl, checksum, encryption, lock }
    }

    /// Whether it has the body of this version, which has the same id.
    pub(crate) fn has_body_of(&self, it: &Summary) -> bool {
        let is_same = (self.modified, self.size, self.marker) == (it.modified, it.size, it.is_marker);
        is_same && self.lack.is_none() && self.etag == it.etag.to_string()
    }
}
