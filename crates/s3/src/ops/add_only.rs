//! Writes by a key that may only add.
//!
//! Invariant: such a write always has the condition that nothing is there, so no race makes it replace an object. If
//! something is there, the answer depends on whether it has the same bytes, and the object stays as it is either way.
//! If its owner deletes or replaces it meanwhile, the write begins again.

use std::time::Duration;

use bytes::Bytes;
use cobble_objects::{Bucket, Condition, Error, Etag, Object, Summary};
use futures::TryStreamExt;
use tokio::time::Instant;

use crate::{
    access::Action,
    call::{Call, OLD_SIGNATURE},
    encryption::{self, CustomerKey},
    error::{Refusal, Result},
};

/// How long a write goes on while others keep changing its key. It is less than clients wait.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(20);

/// What a request has tried to store. Its ETag cannot tell, since two bodies can be made to have one MD5.
pub(super) enum Sent<'a> {
    /// A body that is no longer at hand, and the hash of its plain bytes.
    Body { size: u64, etag: Etag, is_encrypted: bool, hash: blake3::Hash },
    /// The source of a copy, or the parts of an upload.
    Stored(&'a Object),
}

/// What must be true of the key's object for a write to be made.
pub(super) struct Terms {
    pub condition: Condition,
    /// Whether the condition is ours, and not the client's.
    pub is_imposed: bool,
    /// When an object that had stopped the write was first found to have gone.
    contended_since: Option<Instant>,
}

fn would_replace() -> Refusal {
    refusal!(AccessDenied, "This access key may only add objects, and one with other bytes is there.")
}

impl Terms {
    /// `asked` is the request's own condition.
    pub(super) fn new(call: &Call<'_>, bucket: &Bucket, key: &str, asked: Condition) -> Result<Self> {
        if call.scope().may_change(&bucket.name, key) {
            // A presigned URL of version 2 may replace nothing, and that includes a `null` version under a marker.
            let keeps_old_versions = asked.keeps_old_versions || call.query.has(OLD_SIGNATURE);
            return Ok(Self {
                condition: Condition { keeps_old_versions, ..asked },
                is_imposed: false,
                contended_since: None,
            });
        }
        let is_adding = asked.is_none() || asked == Condition::absent();
        require!(
            is_adding,
            AccessDenied,
            "This access key may only add objects, so its only condition is If-None-Match: *."
        );
        Ok(Self {
            condition: Condition { keeps_old_versions: true, ..Condition::absent() },
            is_imposed: asked.is_none(),
            contended_since: None,
        })
    }

    /// Whether a write has failed only because its key may not replace what is there.
    pub(super) fn have_stopped<T>(&self, written: &Result<T, Error>) -> bool {
        self.is_imposed && matches!(written, Err(Error::PreconditionFailed))
    }

    /// Comes before each further attempt, and fails if there have been enough.
    pub(super) fn begin_again(&mut self) -> Result<()> {
        let is_in_time = self.contended_since.get_or_insert_with(Instant::now).elapsed() < CONTENTION_TIMEOUT;
        if is_in_time { Ok(()) } else { Err(Error::Contended.into()) }
    }
}

/// Succeeds, as if it had been stored again, if the object has the bytes that were sent. `None` if it has gone or
/// changed meanwhile, so that the write has to begin again.
pub(super) async fn repeat(call: &Call<'_>, bucket: &Bucket, key: &str, sent: Sent<'_>) -> Result<Option<Summary>> {
    // The answer confirms a guess at the object's bytes.
    if !call.may(bucket, Action::GET, Some(key))? {
        return Err(would_replace());
    }
    let Some(object) = call.objects().get(bucket, key).await? else { return Ok(None) };
    let (size, etag, is_encrypted) = match sent {
        Sent::Body { size, etag, is_encrypted, .. } => (size, etag, is_encrypted),
        Sent::Stored(it) => (it.summary.size, it.summary.etag, it.attributes.encryption.is_some()),
    };
    // An ETag depends on where the parts were cut.
    let may_be_same = (size, is_encrypted) == (object.summary.size, object.attributes.encryption.is_some())
        && (etag == object.summary.etag || etag.parts > 0 || object.summary.etag.parts > 0);
    match if may_be_same { has_bytes(call, &object, sent).await } else { Ok(false) } {
        Ok(true) => {}
        Ok(false) => return Err(would_replace()),
        // Its blocks may have gone with it.
        Err(_) if call.objects().get(bucket, key).await?.is_none_or(|it| it.summary != object.summary) => {
            return Ok(None);
        }
        Err(refusal) => return Err(refusal),
    }
    match call.objects().reaffirm(bucket, key, object.summary).await {
        Err(Error::Contended) => Ok(None),
        reaffirmed => Ok(reaffirmed.map(|()| Some(Summary { etag, ..object.summary }))?),
    }
}

/// Without the key of an encrypted object, that cannot be shown.
async fn has_bytes(call: &Call<'_>, object: &Object, sent: Sent<'_>) -> Result<bool> {
    let Ok(key) = encryption::OF_OBJECT.unlock(&call.headers, object.attributes.encryption) else { return Ok(false) };
    let wanted = match sent {
        Sent::Body { hash, .. } => hash,
        Sent::Stored(other) if key.is_none() && call.objects().have_same_blocks(object, other).await? => {
            return Ok(true);
        }
        Sent::Stored(other) => hash(call, other, key.clone()).await?,
    };
    Ok(hash(call, object, key).await? == wanted)
}

async fn hash(call: &Call<'_>, object: &Object, key: Option<CustomerKey>) -> Result<blake3::Hash> {
    let add = |mut hasher: Box<blake3::Hasher>, piece: Bytes| async move {
        let aside = tokio::task::spawn_blocking(move || {
            hasher.update(&piece);
            hasher
        });
        aside.await.map_err(|_| refusal!(ServiceUnavailable, "This node is stopping."))
    };
    Ok(call.read(object, 0..object.summary.size, key).await?.try_fold(Box::default(), add).await?.finalize())
}
