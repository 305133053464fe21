//! Requests as a member makes them, to real buckets and objects with real bodies, recorded for the judge.
//!
//! An object's ETag holds its value, and the value alone decides its body, so every byte that comes back is checked.

use std::sync::Arc;

use bytes::Bytes;
use cobble_judge::{Action, Value};
use cobble_model::{BLOCK_SIZE, NodeId, id::short_hash};
use cobble_objects::{
    Attributes, Bucket, Condition, Error, Etag, INLINE_LIMIT, ListRequest, Multipart, NewBucket, Object, Objects,
    Summary,
};
use futures::TryStreamExt;

use crate::{Started, World, record::Request};

const OWNER: &str = "a member";

/// Some bodies fit their entry, most take a block, a few take two, and many are the same so as to share their block.
fn body(value: Value) -> Bytes {
    let (seed, size) = match short_hash(&[&value.to_le_bytes()]) % 100 {
        0 => (value, BLOCK_SIZE + 100),
        1..25 => (value, 100),
        25..50 => (value % 3, INLINE_LIMIT + 1),
        _ => (value, INLINE_LIMIT + 1),
    };
    seed.to_le_bytes().into_iter().cycle().take(size).collect()
}

pub(crate) fn is_small(value: Value) -> bool {
    body(value).len() <= INLINE_LIMIT
}

pub(crate) fn has_own_block(value: Value) -> bool {
    let body = body(value);
    body.len() > INLINE_LIMIT && body.starts_with(&value.to_le_bytes())
}

pub(crate) fn etag(value: Value) -> Etag {
    Etag { digest: u128::from(value).to_le_bytes(), parts: 0 }
}

pub(crate) fn value_of(etag: Etag) -> Value {
    u128::from_le_bytes(etag.digest) as Value
}

pub(crate) async fn is_whole(objects: &Arc<Objects>, object: &Object) -> Result<bool, Error> {
    let (size, value) = (object.summary.size, value_of(object.summary.etag));
    // Some are read in two ranges. Under small limits, the first is fetched as a piece of its block.
    let cut = if value % 3 == 0 { size / 10 } else { 0 };
    let read = |range| objects.body(object, range).try_collect::<Vec<Bytes>>();
    let (first, rest) = futures::try_join!(read(0..cut), read(cut..size))?;
    Ok([first, rest].concat().concat() == body(value))
}

pub(crate) async fn upload(
    objects: &Arc<Objects>,
    bucket: &Arc<Bucket>,
    key: &str,
    value: Value,
    attributes: &Attributes,
) -> Result<Summary, Error> {
    upload_if(objects, bucket, key, value, attributes, Condition::default()).await
}

pub(crate) async fn upload_if(
    objects: &Arc<Objects>,
    bucket: &Arc<Bucket>,
    key: &str,
    value: Value,
    attributes: &Attributes,
    condition: Condition,
) -> Result<Summary, Error> {
    let mut draft = objects.draft(bucket, key);
    draft.condition = condition;
    draft.write(&body(value)).await?;
    draft.commit(etag(value), attributes).await
}

async fn upload_in_parts(objects: &Arc<Objects>, bucket: &Arc<Bucket>, key: &str, value: Value) -> Result<(), Error> {
    complete_parts(objects, store_parts(objects, bucket, key, value).await?, value).await
}

pub(crate) async fn store_parts(
    objects: &Arc<Objects>,
    bucket: &Arc<Bucket>,
    key: &str,
    value: Value,
) -> Result<Multipart, Error> {
    let id = objects.begin_multipart(bucket, key, None, None, &Attributes::default()).await?;
    let upload = objects.multipart(bucket, key, id).await?;
    let mut first = body(value);
    let second = first.split_off(first.len() / 2);
    for (number, bytes) in [(1, first), (2, second)] {
        let mut part = objects.draft_part(&upload, number);
        part.body.write(&bytes).await?;
        part.commit(Etag::default(), None, None).await?;
    }
    Ok(upload)
}

pub(crate) async fn complete_parts(objects: &Arc<Objects>, upload: Multipart, value: Value) -> Result<(), Error> {
    let (upload, parts) =
        objects.multipart_to_complete(&upload.bucket, (&upload.key, upload.summary.id), &[1, 2]).await?;
    let parts = parts.into_iter().collect::<Option<_>>();
    objects.complete(upload, parts.expect("both parts were acknowledged"), etag(value)).await.map(drop)
}

/// Deletes this very version, on the condition that a lifecycle rule uses, and says whether it did.
pub(crate) async fn expire(objects: &Arc<Objects>, bucket: &Bucket, key: &str, seen: &Object) -> Result<bool, Error> {
    let is_unchanged = Condition { original: Some(objects.original(seen)), ..Condition::default() };
    match objects.delete_if(bucket, key, &is_unchanged).await {
        Err(Error::Conflict | Error::PreconditionFailed) => Ok(false),
        deleted => deleted.map(|_| true),
    }
}

impl World {
    /// From now on every new body fits its entry.
    pub fn use_small_bodies(&self) {
        self.record.lock().has_only_small_bodies = true;
    }

    /// Like [`World::on`], one layer higher.
    pub fn as_member<T, F, W>(&self, node: NodeId, work: W) -> impl Started<T> + use<T, F, W>
    where
        W: FnOnce(Arc<Objects>) -> F,
        F: Future<Output = Result<T, Error>> + Send + 'static,
        T: Send + 'static,
    {
        let world = self.clone();
        self.through_the_door(node, move |_| work(world.objects(node)))
    }

    pub(crate) fn request_in(&self, node: NodeId, bucket: &Bucket) -> Request {
        Request::begin(&self.record, node, format_args!("{}.{:x}", bucket.name, u64::from_be_bytes(bucket.id.0)))
    }

    pub fn create_bucket(&self, node: NodeId, name: &str) -> impl Started<Arc<Bucket>> + use<> {
        let name = name.to_owned();
        self.as_member(node, |objects| async move { objects.create_bucket(&name, OWNER, NewBucket::default()).await })
    }

    /// Success counts as a listing that found nothing.
    pub fn delete_bucket(&self, node: NodeId, bucket: &Arc<Bucket>) -> impl Started<()> + use<> {
        let (request, bucket) = (self.request_in(node, bucket), bucket.clone());
        self.as_member(node, |objects| async move {
            objects.delete_bucket(&bucket).await.inspect(|()| request.listed("", None, &[], true))
        })
    }

    /// Tells the judge that this deleted bucket holds nothing now, so that it objects to any PUT that was acknowledged
    /// into it too late.
    pub fn note_bucket_is_gone(&self, bucket: &Bucket) {
        self.request_in(self.nodes()[0], bucket).listed("", None, &[], true);
    }

    /// Like the other requests here, it trusts the record of the bucket that it is given, as a stale cache would.
    pub fn put_object(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<Value> + use<> {
        self.put_object_with(node, bucket, key, Attributes::default())
    }

    pub fn put_object_with(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        attributes: Attributes,
    ) -> impl Started<Value> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        let value = self.record.lock().new_value();
        self.as_member(node, move |objects| async move {
            request.write(&key, Some(value), upload(&objects, &bucket, &key, value, &attributes)).await?;
            Ok(value)
        })
    }

    /// A multipart upload of two parts.
    pub fn put_object_in_parts(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<()> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        let value = self.record.lock().new_value();
        self.as_member(node, move |objects| async move {
            request.write(&key, Some(value), upload_in_parts(&objects, &bucket, &key, value)).await
        })
    }

    pub fn delete_object(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<()> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, |objects| async move { request.write(&key, None, objects.delete(&bucket, &key)).await })
    }

    /// Fails unless the whole body can be read.
    pub fn get_object(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<Option<Value>> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, |objects| async move {
            let object = objects.get(&bucket, &key).await?;
            let value = object.as_ref().map(|object| value_of(object.summary.etag));
            request.read(&key, Action::Read(value));
            if let Some(object) = object
                && !is_whole(&objects, &object).await?
            {
                request.read(&key, Action::Torn);
            }
            Ok(value)
        })
    }

    /// The copy has its source's value, so `to` must be a key that nothing else is ever put under.
    pub fn copy_object(&self, node: NodeId, bucket: &Arc<Bucket>, from: &str, to: &str) -> impl Started<()> + use<> {
        let (request, bucket, from, to) =
            (self.request_in(node, bucket), bucket.clone(), from.to_owned(), to.to_owned());
        self.as_member(node, |objects| async move {
            let Some(source) = objects.get(&bucket, &from).await? else { return Ok(()) };
            let always = Default::default();
            let copy = objects.copy(&source, &bucket, &to, &source.attributes, &always);
            request.write(&to, Some(value_of(source.summary.etag)), copy).await.map(drop)
        })
    }

    /// The first thousand keys.
    pub fn list_objects(&self, node: NodeId, bucket: &Arc<Bucket>) -> impl Started<Vec<String>> + use<> {
        let (request, bucket) = (self.request_in(node, bucket), bucket.clone());
        self.as_member(node, |objects| async move {
            let page = objects.list(&bucket, ListRequest { limit: 1000, ..ListRequest::default() }).await?;
            let found: Vec<_> = page.items.into_iter().map(|(key, summary)| (key, value_of(summary.etag))).collect();
            request.listed("", None, &found, page.next.is_none());
            Ok(found.into_iter().map(|(key, _)| key).collect())
        })
    }
}
