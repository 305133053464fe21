//! S3's operations, a function for each, named as `s3s` names them.

pub(crate) mod absent;
pub(crate) mod acl;
mod add_only;
pub(crate) mod bucket;
pub(crate) mod copy;
pub(crate) mod delete;
pub(crate) mod documents;
pub(crate) mod list;
pub(crate) mod lock;
pub(crate) mod multipart;
pub(crate) mod object;
pub(crate) mod rewind;
pub(crate) mod tags;

use cobble_objects::{Bucket, Etag};
use s3s::{
    S3Response,
    dto::{ETag, Owner},
};

use crate::{call::Call, error::Result};

type Reply<T> = Result<S3Response<T>>;

/// Among a response's extensions, it takes the place of the body that `s3s` has made.
#[derive(Clone)]
pub(crate) struct OwnBody(pub bytes::Bytes);

/// The most items in one page of any listing.
const MAX_PAGE: i32 = 1000;

fn reply<T>(output: T) -> Reply<T> {
    Ok(S3Response::new(output))
}

fn etag(etag: Etag) -> Option<ETag> {
    Some(ETag::Strong(etag.to_string()))
}

fn size(bytes: u64) -> Option<i64> {
    bytes.try_into().ok()
}

/// The size of the page that a client gets when it asks for `wanted`.
fn page_size(wanted: Option<i32>) -> Result<usize> {
    let size = wanted.unwrap_or(MAX_PAGE).min(MAX_PAGE).try_into();
    size.map_err(|_| refusal!(InvalidArgument, "A page cannot have a negative size."))
}

impl Call<'_> {
    /// A member as S3 shows one. Their canonical id is the id of their account. Its name is the operator's label
    /// for them, which neither strangers nor the visitors of a shared link see.
    async fn member(&self, id: &str) -> Result<Owner> {
        let name = self.context.account(&self.payer, id).await?.map(|account| account.name);
        Ok(Owner {
            id: Some(id.to_owned()),
            display_name: self.caller().and(name).filter(|_| self.shared_link().is_none()),
        })
    }

    /// For listings, which may be open to every member. Only the owner sees the name.
    async fn owner(&self, bucket: &Bucket) -> Result<Owner> {
        if self.caller() == Some(&bucket.owner) {
            return self.member(&bucket.owner).await;
        }
        Ok(Owner { id: Some(bucket.owner.clone()), display_name: None })
    }
}
