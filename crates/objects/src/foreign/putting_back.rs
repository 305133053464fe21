//! **Putting back** an object from an export, in the place of one that is lost, deleted or unwanted.
//!
//! It is a member's conditional write, with today's date and no origin. So it needs no open import and heeds no trace, and no
//! lifecycle rule takes the version beneath it for one that was replaced long ago.

use std::sync::Arc;

use cobble_cluster::Error::MissingBlock;
use futures::TryStreamExt;

use crate::{
    Acl, Attributes, Bucket, Condition, Draft, Error, Etag, Objects, Result, Segment, Summary, schema::object::Data,
};

/// What an object from an export takes the place of.
#[derive(Clone, Copy)]
pub struct Replacing {
    pub object: Option<Summary>,
    /// Also of an old null version, while versioning is suspended.
    pub may_erase: bool,
    /// Of the object's headers and tags, even if its bytes are the same.
    pub with_headers: bool,
}

impl Objects {
    /// Whether the key's object has a block that nobody can read. Its body is read only if a block seems to be missing.
    pub async fn has_lost_body(self: &Arc<Self>, bucket: &Bucket, key: &str) -> Result<bool> {
        let Some(object) = self.get(bucket, key).await? else { return Ok(false) };
        let Data::Blocks(manifest) = &object.data else { return Ok(false) };
        if self.blocks_missing(manifest).await == 0 {
            return Ok(false);
        }
        match self.body(&object, 0..object.summary.size).try_for_each(|_| async { Ok(()) }).await {
            Err(Error::Cluster(MissingBlock)) => Ok(true),
            read => read.map(|()| false),
        }
    }
}

impl Draft {
    /// Makes the body the key's object, if that is still `over`. If only its blocks were lost, its attributes stay. Otherwise the
    /// ACL is the narrower of the two. A deleted object comes back private, since nothing shows how its owner had left it.
    pub async fn put_back(
        mut self,
        (key, over): (&str, Replacing),
        etag: Etag,
        saved: Attributes,
        parts: Vec<Segment>,
    ) -> Result<()> {
        let held = self.objects.get(&self.bucket, key).await?;
        let mark = |it: Summary| (it.modified, it.etag);
        if held.as_ref().map(|it| mark(it.summary)) != over.object.map(mark) {
            return Err(Error::PreconditionFailed);
        }
        let unchanged = |it| Condition { original: Some(self.objects.original(it)), ..Condition::default() };
        let condition = held.as_ref().map_or_else(Condition::absent, unchanged);
        (self.condition, self.parts) = (Condition { keeps_old_versions: !over.may_erase, ..condition }, parts);
        let mut attributes = match held {
            Some(held) if (held.summary.size, held.summary.etag) == (self.size, etag) && !over.with_headers => {
                Attributes { encryption: saved.encryption, checksum: saved.checksum, ..held.attributes }
            }
            Some(held) => Attributes { acl: saved.acl.min(held.attributes.acl), ..saved },
            None => Attributes { acl: Acl::Private, ..saved },
        };
        if self.bucket.settings.lock.is_none() {
            attributes.lock = Default::default();
        }
        self.commit(etag, &attributes).await.map(drop)
    }
}
