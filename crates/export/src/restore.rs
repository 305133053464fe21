//! One run of an export as the source of an import. So a restore resumes, repeats and spares members' changes as any import does.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use cobble_import::{Body, Cursor, Error, Event, Fault, Page, Request, Settings, Source, Subject, Version};
use cobble_model::id::short_hash;
use cobble_objects::{Acl, Attributes, Bucket, Document, Etag, Former, Objects, Setting};
use data_encoding::BASE64;
use futures::{StreamExt, future::BoxFuture, stream};
use tokio::sync::mpsc;

use crate::{
    Export, Result,
    format::{BucketRow, VersionRow, Whole},
    tree::{Found, Walk, after},
};

/// Each page of the listing begins with a descent through the tree, which this many rows make up for.
const ROWS_IN_PAGE: usize = 4000;
const DOCUMENTS: [Document; 6] = {
    use Document::*;
    [Cors, Lifecycle, Policy, Tagging, Website, PublicAccessBlock]
};

pub(crate) struct Snapshot {
    pub export: Export,
    pub catalog: BTreeMap<String, BucketRow>,
}

/// Imports from this run, or else from the last.
pub fn restore(
    objects: Arc<Objects>,
    (export, run): (Export, Option<u32>),
    request: Request,
    events: mpsc::Sender<Event>,
) -> BoxFuture<'static, Result<(), Error>> {
    Box::pin(async move {
        let manifest = export.manifest(run).await?;
        let (mut walk, mut catalog) =
            (Walk::<BucketRow>::new(&export, manifest.catalog.as_ref(), String::new()), BTreeMap::new());
        while let Some(found) = walk.next().await? {
            match found {
                Found::Row(row) if row.whole.is_none() && row.lack.is_none() => {}
                Found::Row(row) => drop(catalog.insert(row.name.clone(), row)),
                Found::Gap { cause, .. } => {
                    let subject = Subject { bucket: "the list of buckets".into(), cause, ..Subject::default() };
                    let _ = events.send(Event::Skipped(subject)).await;
                }
            }
        }
        cobble_import::run(objects, Arc::new(Snapshot { export, catalog }), request, events).await
    })
}

fn unreadable() -> Fault {
    Fault::Unfit("the export has it in a form that this release cannot read".into())
}

fn row_of(version: &Version) -> Result<VersionRow> {
    let row: VersionRow = version.row.as_ref().and_then(|it| serde_json::from_slice(it).ok()).ok_or_else(unreadable)?;
    match &row.lack {
        Some(cause) => Err(Fault::Unfit(format!("the export could not read it from the cluster: {cause}"))),
        None => Ok(row),
    }
}

fn listed(row: VersionRow, has_versions: bool) -> (String, Version) {
    let text = serde_json::to_vec(&row).expect("rows have no map").into_boxed_slice();
    let VersionRow { key, id, modified, size, etag, marker, tags, acl, .. } = row;
    // An import takes tags in a listing for a sign that the version is private.
    let (id, tags) = (has_versions.then_some(id), (acl == Acl::Private).then_some(tags));
    (key, Version { id, modified, size, etag, is_marker: marker, tags, row: Some(text.into()) })
}

impl Snapshot {
    fn whole(&self, bucket: &str) -> Result<&Whole> {
        let row = self.catalog.get(bucket);
        row.and_then(|row| row.whole.as_ref()).ok_or_else(|| {
            Fault::Refused(match row.and_then(|row| row.lack.as_ref()) {
                Some(cause) => format!("the export could not read it from the cluster: {cause}"),
                None => "this run of the export has no such bucket; `cobble export --list` shows the others".into(),
            })
        })
    }

    fn walk(&self, bucket: &str, from: String) -> Result<Walk<VersionRow>> {
        Ok(Walk::new(&self.export, self.whole(bucket)?.root.as_ref(), from))
    }
}

#[async_trait]
impl Source for Snapshot {
    fn identity(&self) -> u64 {
        short_hash(&[self.export.id.as_bytes()])
    }

    async fn buckets(&self) -> Result<Vec<String>> {
        Ok(self.catalog.keys().cloned().collect())
    }

    async fn settings(&self, bucket: &str) -> Result<Settings> {
        let Whole { record, domains, run, .. } = self.whole(bucket)?;
        let record =
            BASE64.decode(record.as_bytes()).ok().and_then(|it| Bucket::from_saved(&it).ok()).ok_or_else(unreadable)?;
        let wanted = record.settings.clone();
        let lasting = [wanted.versioning.map(|_| Setting::Versioning), wanted.lock.map(|_| Setting::Lock)];
        let known = lasting.into_iter().flatten().chain([Setting::Quota]).chain(DOCUMENTS.map(Setting::Document));
        let former = Some(Former { record, domains: domains.clone(), run: *run });
        Ok(Settings { wanted, known: known.collect(), skipped: Vec::new(), has_grants: false, former })
    }

    async fn list(&self, bucket: &str, has_versions: bool, cursor: Cursor) -> Result<Page> {
        let mut walk = self.walk(bucket, cursor.first().map(|(_, key)| after(key)).unwrap_or_default())?;
        let (mut page, mut last) = (Page { versions: Vec::new(), next: None, gaps: Vec::new() }, String::new());
        while let Some(found) = walk.next().await? {
            match found {
                Found::Row(row) if page.versions.len() >= ROWS_IN_PAGE && row.key != last => {
                    page.next = Some(vec![("after", last)]);
                    break;
                }
                Found::Row(row) => {
                    last.clone_from(&row.key);
                    page.versions.push(listed(row, has_versions));
                }
                Found::Gap { cause, last: end } => {
                    page.gaps.push(cause);
                    last = end;
                }
            }
        }
        Ok(page)
    }

    async fn has(&self, bucket: &str, key: &str, id: Option<&str>) -> Result<bool> {
        let mut walk = self.walk(bucket, key.into())?;
        while let Some(row) = walk.next_of_key().await? {
            match id {
                Some(id) if id != row.id => {}
                _ => return Ok(id.is_some() || !row.marker),
            }
        }
        Ok(false)
    }

    async fn attributes(&self, _: &str, _: &str, version: &Version) -> Result<Attributes> {
        Ok(row_of(version)?.attributes())
    }

    async fn read(&self, _: &str, _: &str, version: &Version) -> Result<Body> {
        let row = row_of(version)?;
        let etag = Etag::parse(&row.etag).filter(|_| row.body.as_ref().map_or(0, |it| it.size) == row.size);
        let pieces = row.body.as_ref().map_or_else(|| stream::empty().boxed(), |stored| self.export.read(stored));
        Ok(Body {
            attributes: row.attributes(),
            etag: etag.ok_or_else(unreadable)?,
            loss: None,
            began: row.began,
            parts: row.parts,
            pieces,
        })
    }
}
