//! Conditional writes and deletes as a member makes them, recorded for the judge.

use std::sync::Arc;

use cobble_judge::{Action, Value};
use cobble_model::NodeId;
use cobble_objects::{Attributes, Bucket, Condition, Error};

use crate::{
    Started, World,
    member::{etag, upload_if, value_of},
};

impl World {
    /// Stores a new value if the key holds `from`, and returns that value. `None` if it was refused.
    pub fn swap(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        from: Option<Value>,
    ) -> impl Started<Option<Value>> + use<> {
        let value = self.record.lock().new_value();
        let swapped = self.swap_to(node, bucket, key, from, Some(value));
        async move { Ok(swapped.await?.then_some(value)) }
    }

    /// Deletes the object if it holds `from`, and says whether it did.
    pub fn delete_if(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str, from: Value) -> impl Started<bool> + use<> {
        self.swap_to(node, bucket, key, Some(from), None)
    }

    fn swap_to(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        key: &str,
        from: Option<Value>,
        to: Option<Value>,
    ) -> impl Started<bool> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, move |objects| async move {
            let condition = from.map_or(Condition::absent(), |from| Condition::matching(etag(from)));
            let index = request.begin_as(&key, Action::FailedSwap { from, to });
            let (action, outcome) = match match to {
                Some(value) => {
                    upload_if(&objects, &bucket, &key, value, &Attributes::default(), condition).await.map(drop)
                }
                None => objects.delete_if(&bucket, &key, &condition).await.map(drop),
            } {
                Ok(()) => (Some(Action::Swap { from, to }), Ok(true)),
                Err(Error::PreconditionFailed) => (Some(Action::Mismatch(from)), Ok(false)),
                Err(Error::NoSuchKey) => (Some(Action::Read(None)), Ok(false)),
                Err(Error::Conflict) => (None, Err(Error::Conflict)),
                Err(error) => (Some(Action::FailedSwap { from, to }), Err(error)),
            };
            request.end_write(&key, index, action);
            outcome.inspect_err(|error| tracing::debug!("a swap of {key} failed: {error}"))
        })
    }

    /// Expires the version that it finds, which to the judge is a conditional delete.
    pub fn expire_object(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<bool> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        self.as_member(node, move |objects| async move {
            let seen = objects.get(&bucket, &key).await?.ok_or(Error::NoSuchKey)?;
            let (from, to) = (Some(value_of(seen.summary.etag)), None);
            let index = request.begin_as(&key, Action::FailedSwap { from, to });
            let is_made = crate::member::expire(&objects, &bucket, &key, &seen).await?;
            request.end_write(&key, index, is_made.then_some(Action::Swap { from, to }));
            Ok(is_made)
        })
    }

    /// Adds a tag, which the judge does not see.
    pub fn tag_object(&self, node: NodeId, bucket: &Arc<Bucket>, key: &str) -> impl Started<()> + use<> {
        let (bucket, key) = (bucket.clone(), key.to_owned());
        self.as_member(node, move |objects| async move {
            let seen = objects.get(&bucket, &key).await?.ok_or(Error::NoSuchKey)?;
            let tag = cobble_objects::Tag { key: "tagged".into(), value: String::new() };
            objects.edit(&bucket, &key, seen, |attributes| attributes.tags = vec![tag.clone()]).await
        })
    }
}
