//! Reading an object's entry.

use crate::{Bucket, Objects, Result, schema::object::Object};

impl Objects {
    /// `None` also if the current version is a delete marker.
    pub async fn get(&self, bucket: &Bucket, key: &str) -> Result<Option<Object>> {
        Ok(self.get_current(bucket, key).await?.filter(|object| !object.summary.is_marker))
    }

    /// A delete marker too.
    pub async fn get_current(&self, bucket: &Bucket, key: &str) -> Result<Option<Object>> {
        self.note_request(bucket);
        let (place, entry) = self.admit(self.read_entry(bucket, &bucket.object_key(key))).await?;
        entry.map_or(Ok(None), |entry| Object::decode(place, entry))
    }
}
