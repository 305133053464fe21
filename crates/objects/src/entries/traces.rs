//! **Traces**: how an import learns of changes that a key's entry does not show, even once its tombstone is gone.
//!
//! While a bucket is open to imports, a member who deletes or edits anything under a key first leaves a trace of that key. A
//! lifecycle rule that deletes an imported version leaves a trace of that version alone, so the source's later ones
//! still arrive. A member who deletes one by its id leaves both. A member's new object needs none, since it has no [origin](crate::Origin). Traces are
//! [notes](crate::schema::note), and stay until the import is finished or the bucket is deleted.
//!
//! Invariant: a trace is on a quorum before its change is sent, and an import reads the traces after its ballot is fixed.
//! So either the import finds the trace, or the change comes after the import's. The model is `proofs/src/imports.rs`.

use std::{sync::Arc, time::Duration};

use cobble_cluster::{
    Cluster,
    requester::{self, Requester, Withdrawn, on_behalf_of, regardless},
};
use cobble_model::{BucketId, Content, Key, mutation::rule};
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    Bucket, Error, ImportStage, Objects, Origin, Result, VersionId,
    schema::note::{NOTE, Note, Subject},
};

/// Leaves traces at the last look of a change, so that one which is refused leaves none.
struct Tracer {
    client: Option<Arc<dyn Requester>>,
    cluster: Arc<Cluster>,
    traces: Vec<Key>,
    content: Content,
    written: OnceCell<()>,
}

impl Tracer {
    async fn write(&self) -> cobble_cluster::Result<()> {
        let write = || try_join_all(self.traces.iter().map(|it| self.cluster.write(it, Some(self.content.clone()))));
        self.written.get_or_try_init(|| async { regardless(write()).await.map(drop) }).await.copied()
    }
}

impl Requester for Tracer {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, unchanged_for: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        Box::pin(async move {
            self.write().await?;
            if let Some(client) = &self.client { client.look(unchanged_for).await } else { Ok(()) }
        })
    }

    fn note_progress(&self) {
        self.client.iter().for_each(|it| it.note_progress());
    }

    fn keep_waiting(&self) -> cobble_cluster::Result<()> {
        self.client.iter().try_for_each(|it| it.keep_waiting())
    }
}

/// The last look of an import's swap.
struct Importer {
    objects: Arc<Objects>,
    bucket: (String, BucketId),
    traces: Vec<Key>,
    obstacle: Mutex<Option<Error>>,
}

impl Importer {
    async fn check(&self) -> Result<()> {
        let (objects, (name, id)) = (&self.objects, &self.bucket);
        if objects.has_any(&self.traces).await? && rule("import_looks_at_traces_last") {
            return Err(Error::PreconditionFailed);
        }
        // Only now, since traces end once every gateway knows that imports have.
        objects.refresh::<Bucket>(name).await?;
        let known =
            objects.cached::<Bucket>(name).filter(|it| it.id == *id && it.exists()).ok_or(Error::NoSuchBucket)?;
        if known.import_stage() == Some(ImportStage::Open) { Ok(()) } else { Err(Error::ImportFinished) }
    }
}

impl Requester for Importer {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        let judge = |error| {
            *self.obstacle.lock() = Some(error);
            Withdrawn::ForbiddenMeanwhile.into()
        };
        regardless(self.check()).map(move |checked| checked.map_err(judge)).boxed()
    }

    /// An import changes objects only by swaps.
    fn look_before_plain_write(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        async { Ok(()) }.boxed()
    }

    fn note_progress(&self) {}
}

impl Objects {
    /// `versions` are the origins of what a rule deletes. `None` among them stands for the whole key.
    fn tracer(&self, bucket: &Bucket, key: &str, versions: &[Option<Origin>]) -> Option<Tracer> {
        (bucket.keeps_traces() && rule("change_leaves_a_trace")).then(|| Tracer {
            client: requester::current(),
            cluster: self.cluster.clone(),
            traces: self.traces_of(bucket, key, versions),
            content: Content {
                head: NOTE.encode(&Note { bucket: bucket.name.clone(), subject: Subject::Trace }),
                ..Content::default()
            },
            written: OnceCell::new(),
        })
    }

    fn traces_of(&self, bucket: &Bucket, key: &str, versions: &[Option<Origin>]) -> Vec<Key> {
        let mut traces =
            Vec::from_iter(versions.iter().map(|&it| bucket.trace_key(key, it, self.cluster.partitions())));
        traces.dedup();
        traces
    }

    /// For a member's change that nothing can refuse. It is a trip cheaper than [`Self::tracing`].
    pub(crate) async fn leave_trace(&self, bucket: &Bucket, key: &str) -> Result<()> {
        self.leave_trace_of(bucket, key, None).await
    }

    /// For a rule's step that erases an old version in passing.
    pub(crate) async fn leave_trace_of(&self, bucket: &Bucket, key: &str, version: Option<Origin>) -> Result<()> {
        match self.tracer(bucket, key, &[version]) {
            Some(tracer) => Ok(Box::pin(tracer.write()).await?),
            None => Ok(()),
        }
    }

    /// Refuses a member's deletion of versions that are not here, if an import could still bring one. A trace of such a
    /// version would pass over the lock that it may have in its source.
    pub(crate) async fn check_none_may_arrive(&self, bucket: &Bucket, key: &str, absent: Vec<VersionId>) -> Result<()> {
        if !bucket.keeps_traces() {
            return Ok(());
        }
        for alias in absent.into_iter().filter_map(|id| bucket.alias_in(id).ok().flatten()) {
            if !self.has_any(&self.traces_of(bucket, key, &[None, Some(Origin::of_id(alias.as_str()))])).await? {
                return Err(Error::MayYetBeImported);
            }
        }
        Ok(())
    }

    /// Runs a member's change of a key, which leaves a trace unless it is refused.
    pub(crate) fn tracing<F: Future>(
        &self,
        bucket: &Bucket,
        key: &str,
        change: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        self.tracing_expiry(bucket, key, &[None], change)
    }

    /// The same for a deletion of the versions that have these origins, or have none.
    pub(crate) fn tracing_expiry<F: Future>(
        &self,
        bucket: &Bucket,
        key: &str,
        versions: &[Option<Origin>],
        change: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        match self.tracer(bucket, key, versions) {
            Some(tracer) => on_behalf_of(Arc::new(tracer), change).left_future(),
            None => change.right_future(),
        }
    }

    async fn has_any(&self, traces: &[Key]) -> Result<bool> {
        let found = try_join_all(traces.iter().map(|trace| self.cluster.read(trace))).await?;
        Ok(found.iter().any(|it| it.entry.as_ref().is_some_and(|entry| entry.content.is_some())))
    }

    /// Whether a rule or a member has deleted the version with this origin here. With `None`, whether a member has changed the key.
    pub async fn is_traced(&self, bucket: &Bucket, key: &str, version: Option<Origin>) -> Result<bool> {
        Ok(bucket.keeps_traces() && self.has_any(&self.traces_of(bucket, key, &[version])).await?)
    }

    /// Runs an import's change of a key, which may be `adding` a version. A trace makes it fail with
    /// [`Error::PreconditionFailed`].
    pub(crate) async fn unless_traced<T>(
        self: &Arc<Self>,
        bucket: &Bucket,
        (key, adding): (&str, Option<Origin>),
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let importer = Arc::new(Importer {
            objects: self.clone(),
            bucket: (bucket.name.clone(), bucket.id),
            traces: self.traces_of(bucket, key, &[None, adding]),
            obstacle: Mutex::default(),
        });
        let changed = on_behalf_of(importer.clone(), change).await;
        changed.map_err(|error| importer.obstacle.lock().take().unwrap_or(error))
    }
}
