//! Checking a run, and deleting old ones.
//!
//! Invariant: a file is deleted only if no run that stays leads to it, and no later run can. A later one writes under its own
//! number, and takes the rest from the last. A rival of the last run may still replace its manifest, if the store lets it. So
//! the files of that number stay, and on such a store the run before it too.

use std::collections::HashSet;

use cobble_import::{Fault, Subject};
use cobble_model::mutation::rule;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Export, Manifest, Result,
    files::manifest_name,
    format::{BucketRow, FileId, Item, Keyed, Link, Stored, VersionRow},
    packs::SMALL,
    signature::SIGNATURES,
    tree::{Found, Walk},
};

pub(crate) const REQUESTS_AT_ONCE: usize = 32;

/// Runs share most of their files, so this takes 16 bytes or so for each page and pack, however many runs stay.
type Marks = HashSet<u64>;

impl Export {
    /// What is wrong with it, if anything.
    async fn check(&self, stored: Option<&Stored>) -> Result<Option<String>> {
        let Some(stored) = stored else { return Ok(None) };
        match self.read(stored).try_for_each(|_| async { Ok(()) }).await {
            Err(Fault::Unfit(cause)) => Ok(Some(cause)),
            read => read.map(|()| None),
        }
    }

    /// Reads every byte of a run, and tells of all that a restore would have to skip. `note` is told the sizes of bodies.
    pub async fn verify(
        &self,
        manifest: &Manifest,
        mut tell: impl FnMut(Subject),
        mut note: impl FnMut(u64),
    ) -> Result<()> {
        let about = |bucket: &str, cause| Subject { bucket: bucket.into(), cause, ..Subject::default() };
        self.check(manifest.accounts.as_ref()).await?.into_iter().for_each(|cause| tell(about("the accounts", cause)));
        let mut catalog = Walk::<BucketRow>::new(self, manifest.catalog.as_ref(), String::new());
        while let Some(found) = catalog.next().await? {
            let BucketRow { name, whole, lack, .. } = match found {
                Found::Row(row) => row,
                Found::Gap { cause, .. } => {
                    tell(about("the list of buckets", cause));
                    continue;
                }
            };
            lack.into_iter().for_each(|cause| tell(about(&name, format!("this run could not read it: {cause}"))));
            let walk = Walk::<VersionRow>::new(self, whole.and_then(|it| it.root).as_ref(), String::new());
            let rows = stream::try_unfold(walk, |mut walk| async { Ok(walk.next().await?.map(|it| (it, walk))) });
            let (name, large) = (&name, &tokio::sync::Semaphore::new(2));
            let check = |found| async move {
                let VersionRow { key, id, size, body, lack, .. } = match found {
                    Found::Row(row) => row,
                    Found::Gap { cause, .. } => return Ok((0, Some(about(name, cause)))),
                };
                let _turn = if size > SMALL { Some(large.acquire().await) } else { None };
                let cause =
                    lack.map(|it| format!("this run could not read it: {it}")).or(self.check(body.as_ref()).await?);
                let (key, version) = (Some(key), Some(id).filter(|id| id != "null"));
                Ok((size, cause.map(|cause| Subject { key, version, ..about(name, cause) })))
            };
            let mut checked = Box::pin(rows.map_ok(check).try_buffered(REQUESTS_AT_ONCE));
            while let Some((size, flaw)) = checked.try_next().await? {
                note(size);
                flaw.into_iter().for_each(&mut tell);
            }
        }
        Ok(())
    }

    /// Marks the pages of a tree, and shows `visit` the rows of those that were not marked yet.
    async fn mark<T: Keyed>(
        &self,
        root: Option<&Link>,
        marks: &mut Marks,
        mut visit: impl FnMut(T, &mut Marks),
    ) -> Result<()> {
        let mut walk = Walk::new(self, root, String::new());
        while let Some(item) = walk.step(|link| marks.insert(link.file.number)).await? {
            match item {
                Item::Row(Found::Row(row)) => visit(row, marks),
                Item::Row(Found::Gap { cause, .. }) => return Err(Fault::Unfit(cause)),
                Item::Page(_) => {}
            }
        }
        Ok(())
    }

    /// Deletes all but the last `count` runs, and all files that those do not need. Returns how many runs and files it has deleted.
    pub async fn keep_last(&self, count: usize) -> Result<(usize, u64)> {
        let runs = self.runs().await?;
        let spares_a_rival = rule("pruning_spares_a_rival_run");
        let needs_two = count < 2 && runs.len() > 1 && spares_a_rival && !self.guards_manifests().await?;
        let (old, kept) = runs.split_at(runs.len().saturating_sub(if needs_two { 2 } else { count.max(1) }));
        let (last, mut marks) = (self.manifest(kept.last().copied()).await?, Marks::new());
        if last.lacking > 0 {
            return Err(Fault::Refused("the last run lacks something, which an earlier one may have".into()));
        }
        for &run in kept {
            let (manifest, mut roots) = (self.manifest(Some(run)).await?, Vec::new());
            marks.extend(manifest.accounts.map(|it| it.pack.number));
            let of_bucket = |row: BucketRow, _: &mut _| roots.extend([row.resume, row.whole.and_then(|it| it.root)]);
            self.mark(manifest.catalog.as_ref(), &mut marks, of_bucket).await?;
            for root in roots {
                let of_version = |row: VersionRow, marks: &mut Marks| marks.extend(row.body.map(|it| it.pack.number));
                self.mark(root.as_ref(), &mut marks, of_version).await?;
            }
        }
        for &run in old {
            self.shelf.delete(&manifest_name(run)).await?;
        }
        if let Some(&run) = self.runs().await?.iter().find(|run| old.contains(run)) {
            return Err(Fault::Refused(format!("the store has not deleted {}", manifest_name(run))));
        }
        let is_spare = |name: &String| {
            let id = name.split_once('.').and_then(|(id, _)| FileId::parse(id));
            id.is_some_and(|id| {
                (id.run < last.run || (id.run == last.run && !spares_a_rival)) && !marks.contains(&id.number)
            })
        };
        let mut deleted = 0;
        for folder in
            self.shelf.list("data").await?.into_iter().filter(|it| it.len() == 2).map(|it| format!("data/{it}"))
        {
            let spare = Vec::from_iter(self.shelf.list(&folder).await?.into_iter().filter(is_spare));
            deleted += spare.len() as u64;
            let delete = |name| {
                let path = format!("{folder}/{name}");
                async move { self.shelf.delete(&path).await }
            };
            stream::iter(spare).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, delete).await?;
        }
        for name in self.shelf.list(SIGNATURES).await? {
            if FileId::parse(&name).is_some_and(|id| Some(&id.run) < kept.first()) {
                self.shelf.delete(&format!("{SIGNATURES}/{name}")).await?;
            }
        }
        Ok((old.len(), deleted))
    }
}
