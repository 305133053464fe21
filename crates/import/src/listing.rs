//! Walks over the keys of a bucket in both stores at once. It holds a page of each, and the versions of one key.
//!
//! A listing only suggests. It may be stale, or out of order: a key is then taken for absent on one side, and the
//! review or the swap itself finds that out. It may also repeat or lack versions, which `doubts` is for.

use std::{pin::Pin, sync::Arc};

use cobble_cluster::bulk::in_bulk;
use cobble_model::mutation::Limit;
use cobble_objects::{Bucket, ListRequest, ListedVersion, Objects, Summary};
use futures::{
    StreamExt, TryStreamExt,
    future::join,
    stream::{self, BoxStream, Peekable},
};

use crate::{Cursor, Fault, Reporter, Result, Subject, Version, bucket::Job, doubts::is_doubtful};

/// Of one key. They are copied oldest first and listed newest first, so all must fit in memory.
pub const MAX_VERSIONS: usize = 100_000;
const PAGE: Limit = Limit::new(4000, 3);
const DOUBTS_AT_ONCE: usize = 16;

pub type Rows<T> = Peekable<BoxStream<'static, Result<(String, T)>>>;

/// One key. Both lists are newest first, and are cut off just beyond [`MAX_VERSIONS`].
pub struct Pair<A = Version, B = Summary> {
    pub key: String,
    pub offered: Vec<A>,
    /// `None` if the source has listed the key out of order.
    pub held: Option<Vec<B>>,
}

pub fn rows<T: Send + 'static>(
    pages: impl futures::Stream<Item = Result<Vec<(String, T)>>> + Send + 'static,
) -> Rows<T> {
    pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten().boxed().peekable()
}

fn offered(job: Arc<Job>, has_versions: bool) -> Rows<Version> {
    rows(stream::try_unfold(Some(Cursor::new()), move |cursor| {
        let job = job.clone();
        async move {
            let Some(cursor) = cursor else { return Ok(None) };
            let page = job.run.source.list(&job.name, has_versions, cursor.clone()).await?;
            if page.next == Some(cursor) {
                return Err(Fault::Refused("the source's listing does not get past one page".into()).into());
            }
            for cause in page.gaps {
                job.tell_all([job.unknown(Subject { bucket: job.name.clone(), cause, ..Subject::default() })]).await;
            }
            Ok(Some((page.versions, page.next)))
        }
    }))
}

/// What `keep` takes of each version of a bucket here.
pub fn in_cluster<T: Send + 'static>(
    objects: Arc<Objects>,
    reporter: Arc<Reporter>,
    (bucket, prefix): (Option<Arc<Bucket>>, String),
    keep: fn(ListedVersion) -> T,
) -> Rows<T> {
    rows(stream::try_unfold(bucket.map(|bucket| (bucket, String::new(), None)), move |place| {
        let (objects, reporter, prefix) = (objects.clone(), reporter.clone(), prefix.clone());
        async move {
            let Some((bucket, after, version)) = place else { return Ok(None) };
            let request = ListRequest { prefix, after, limit: PAGE.get(), ..ListRequest::default() };
            let list = || async { Ok(objects.list_versions(&bucket, request.clone(), version).await?) };
            let listed = in_bulk(Box::pin(reporter.patiently(list))).await?;
            let versions = listed.page.items.into_iter().map(|(key, version)| (key, keep(version))).collect();
            Ok(Some((versions, listed.page.next.map(|after| (bucket, after, listed.next_version)))))
        }
    }))
}

async fn next_key<T>(rows: &mut Rows<T>) -> Result<Option<String>> {
    if let Some(Ok((key, _))) = Pin::new(&mut *rows).peek().await {
        return Ok(Some(key.clone()));
    }
    rows.try_next().await.map(|_| None)
}

/// Fails if the listing does before it has got past the key.
async fn versions_of<T>(rows: &mut Rows<T>, key: &str) -> Result<Vec<T>> {
    let mut versions = Vec::new();
    while let Some(row) = Pin::new(&mut *rows).next_if(|row| !row.as_ref().is_ok_and(|(of, _)| of != key)).await {
        versions.push(row?.1);
        versions.truncate(MAX_VERSIONS + 1);
    }
    Ok(versions)
}

pub fn side_by_side<A: Send + 'static, B: Send + 'static>(
    there: Rows<A>,
    here: Rows<B>,
) -> BoxStream<'static, Result<Pair<A, B>>> {
    let next = |(mut there, mut here, last): (Rows<A>, Rows<B>, Option<String>)| async move {
        let (of_source, of_ours) = join(next_key(&mut there), next_key(&mut here)).await;
        let Some(key) = of_source?.into_iter().chain(of_ours?).min() else { return Ok(None) };
        let (offered, held) = join(versions_of(&mut there, &key), versions_of(&mut here, &key)).await;
        let held = Some(held?).filter(|_| last.as_ref() < Some(&key));
        let last = last.max(Some(key.clone()));
        Ok(Some((Pair { key, offered: offered?, held }, (there, here, last))))
    };
    stream::try_unfold((there, here, None), next).boxed()
}

/// The source's versions, with a `None` among those of each key that is in doubt. Its plain listing is walked beside them,
/// since some stores leave keys out of the one and not the other.
fn cross_checked(job: &Arc<Job>) -> Rows<Option<Version>> {
    let [versions, plain] = [true, false].map(|has_versions| offered(job.clone(), has_versions));
    rows(side_by_side(versions, plain).map_ok(|Pair { key, offered, held: current }| {
        let doubt = is_doubtful(&offered, current.as_deref()).then_some(None);
        doubt.into_iter().chain(offered.into_iter().map(Some)).map(|row| (key.clone(), row)).collect()
    }))
}

/// Without the keys whose versions in the source are unknown, of which it tells.
pub(crate) fn pairs(job: &Arc<Job>, bucket: Option<Arc<Bucket>>) -> BoxStream<'static, Result<Pair>> {
    let (job, run) = (job.clone(), &job.run);
    let here =
        in_cluster(run.objects.clone(), run.reporter.clone(), (bucket, run.request.prefix().into()), |it| it.summary);
    if !job.has_versions() || job.former().is_some() {
        return side_by_side(offered(job.clone(), job.has_versions()), here);
    }
    let pairs = side_by_side(cross_checked(&job), here);
    let settle = move |Pair { key, offered, held }: Pair<Option<Version>>| {
        let job = job.clone();
        async move {
            let offered = if offered.contains(&None) && job.run.is_in_part(&key) {
                Box::pin(job.list_again(&key)).await?
            } else {
                Some(offered.into_iter().flatten().collect())
            };
            Ok(offered.map(|offered| Pair { key, offered, held }))
        }
    };
    pairs.map_ok(settle).try_buffer_unordered(DOUBTS_AT_ONCE).try_filter_map(async |pair| Ok(pair)).boxed()
}
