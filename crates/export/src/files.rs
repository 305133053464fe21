//! An export's files by their names, and its manifests.
//!
//! Invariant: only the first to write a run's manifest succeeds, and a run leads only to its own files and to those of the run
//! before. So runs that overlap need no lock: all but one fail at their end, and harm nothing.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_import::Fault;

use crate::{
    Manifest, Result,
    format::{FORMAT, FileId, Label, hash},
};

const LABEL: &str = "cobble-export.json";
const CHECKPOINT: &str = "unfinished";
const RUNS: &str = "runs";
/// What a new file system has, and what a kill can leave of the label.
const NOT_CONTENT: [&str; 2] = ["lost+found", LABEL];
/// It is odd, so its multiples differ, and it spreads them over the folders.
const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// A folder, or a part of an S3 bucket. Names have only small letters, digits and `-./`.
#[async_trait]
pub trait Shelf: Send + Sync {
    /// `None` if there is no such file. It gives less than the range if the file is shorter.
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>>;

    /// The file appears whole or not at all, and is durable once this returns. One that exists stays if `must_be_new`, and the
    /// result is then false. Some stores ignore that condition.
    async fn put(&self, name: &str, bytes: Bytes, must_be_new: bool) -> Result<bool>;

    /// The files and folders directly in this one, which may be missing. The top one has the empty name.
    async fn list(&self, folder: &str) -> Result<Vec<String>>;

    async fn delete(&self, name: &str) -> Result<()>;

    /// Makes the folder or the bucket itself, if it is missing.
    async fn make(&self) -> Result<()>;
}

#[derive(Clone)]
pub struct Export {
    pub(crate) shelf: Arc<dyn Shelf>,
    pub(crate) id: Arc<str>,
}

/// Names one run's new files.
pub(crate) struct Namer {
    run: u32,
    next: AtomicU64,
}

impl Namer {
    pub(crate) fn new(run: u32) -> Arc<Self> {
        Arc::new(Self { run, next: rand::random::<u64>().into() })
    }

    pub(crate) fn run(&self) -> u32 {
        self.run
    }

    pub(crate) fn next(&self) -> FileId {
        FileId { run: self.run, number: self.next.fetch_add(STRIDE, Relaxed) }
    }
}

pub(crate) fn damaged(name: &str, how: &str) -> Fault {
    Fault::Unfit(format!("the export's file {name} {how}"))
}

pub(crate) fn manifest_name(run: u32) -> String {
    format!("{RUNS}/{run:06}")
}

pub(crate) fn with_hash(manifest: &Manifest) -> Bytes {
    let json = serde_json::to_string(manifest).expect("it has no map");
    format!("{json}\n{}\n", hash(json.as_bytes())).into()
}

impl Export {
    /// `None` if the shelf has no export.
    pub async fn open(shelf: Arc<dyn Shelf>) -> Result<Option<Self>> {
        let Some(bytes) = shelf.get(LABEL, None).await? else { return Ok(None) };
        let advice = format!(r#"is damaged; put {{"format":{FORMAT},"id":"any word"}} in its place"#);
        let Label { format, id } = serde_json::from_slice(&bytes).map_err(|_| damaged(LABEL, &advice))?;
        if format != FORMAT {
            return Err(Fault::Refused(format!(
                "this export has format {format}, which needs a later release of Cobble"
            )));
        }
        Ok(Some(Self { shelf, id: id.into() }))
    }

    /// It begins one only on an empty shelf, so that it never takes others' files for its own.
    pub async fn open_or_begin(shelf: Arc<dyn Shelf>) -> Result<Self> {
        if let Some(export) = Self::open(shelf.clone()).await? {
            return Ok(export);
        }
        shelf.make().await?;
        if let Some(other) =
            shelf.list("").await?.iter().find(|name| !NOT_CONTENT.iter().any(|it| name.starts_with(it)))
        {
            return Err(Fault::Refused(format!("it has {other:?} and no {LABEL}; name an export, or an empty folder")));
        }
        let label = Label { format: FORMAT, id: format!("{:032x}", rand::random::<u128>()) };
        shelf.put(LABEL, serde_json::to_vec(&label).expect("it has no map").into(), true).await?;
        Self::open(shelf).await?.ok_or_else(|| damaged(LABEL, "is missing"))
    }

    pub(crate) async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
        self.shelf.get(name, range).await?.ok_or_else(|| damaged(name, "is missing"))
    }

    /// The numbers of those that have ended, oldest first.
    pub async fn runs(&self) -> Result<Vec<u32>> {
        let mut runs = Vec::from_iter(self.shelf.list(RUNS).await?.iter().filter_map(|name| name.parse().ok()));
        runs.sort();
        Ok(runs)
    }

    async fn read_manifest(&self, name: &str) -> Result<Manifest> {
        let bytes = self.get(name, None).await?;
        let lines = str::from_utf8(&bytes).ok().and_then(|text| text.trim_end().split_once('\n'));
        let json = lines.filter(|(json, sum)| hash(json.as_bytes()) == *sum).map(|(json, _)| json);
        json.and_then(|json| serde_json::from_str(json).ok()).ok_or_else(|| damaged(name, "is damaged"))
    }

    /// Of this run, or else of the last that has ended.
    pub async fn manifest(&self, run: Option<u32>) -> Result<Manifest> {
        let runs = self.runs().await?;
        let run = match (run, runs.last()) {
            (_, None) => Err("no run of this export has ended; run `cobble export` again to resume it".into()),
            (Some(run), _) if !runs.contains(&run) => Err(format!("it has no run {run}; see `cobble export --list`")),
            (run, Some(&last)) => Ok(run.unwrap_or(last)),
        };
        let run = run.map_err(Fault::Refused)?;
        let manifest = Some(self.read_manifest(&manifest_name(run)).await?);
        manifest
            .filter(|it| it.run == run && it.ended.is_some())
            .ok_or_else(|| damaged(&manifest_name(run), "is damaged"))
    }

    /// What an attempt at the run after the last has left, if anything.
    pub async fn checkpoint(&self, last: Option<u32>) -> Result<Option<Manifest>> {
        match self.read_manifest(CHECKPOINT).await {
            Err(Fault::Unfit(_)) => Ok(None),
            read => Ok(Some(read?).filter(|it| it.run.checked_sub(1) == Some(last.unwrap_or(0)))),
        }
    }

    pub(crate) async fn write_checkpoint(&self, manifest: &Manifest) -> Result<()> {
        self.shelf.put(CHECKPOINT, with_hash(manifest), false).await.map(drop)
    }

    /// Whether the store refuses to replace a file that must be new. If not, the label is written again as it was.
    pub(crate) async fn guards_manifests(&self) -> Result<bool> {
        let label = self.get(LABEL, None).await?;
        serde_json::from_slice::<Label>(&label).map_err(|_| damaged(LABEL, "is damaged"))?;
        Ok(!self.shelf.put(LABEL, label, true).await?)
    }

    pub(crate) async fn commit(&self, manifest: &Manifest) -> Result<()> {
        let (name, bytes) = (manifest_name(manifest.run), with_hash(manifest));
        if self.runs().await?.last() < Some(&manifest.run) {
            self.shelf.put(&name, bytes.clone(), true).await?;
        }
        if self.shelf.get(&name, None).await? != Some(bytes) {
            return Err(Fault::Refused("another export to this place has ended meanwhile; run this one again".into()));
        }
        // One that stays is of no later run, so a key that may not delete will do.
        let _ = self.shelf.delete(CHECKPOINT).await;
        Ok(())
    }
}
