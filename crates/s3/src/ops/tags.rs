//! Objects' tags.

use s3s::dto::{
    DeleteObjectTaggingInput, DeleteObjectTaggingOutput, GetObjectTaggingInput, GetObjectTaggingOutput,
    PutObjectTaggingInput, PutObjectTaggingOutput, Tag,
};

use super::{Reply, reply};
use crate::{
    access::Action,
    attributes::{MAX_OBJECT_TAGS, tags_from_xml},
    call::Call,
    error::Result,
    versions,
};

/// Returns the id of the version that it changed.
async fn replace(
    call: &Call<'_>,
    action: Action,
    (bucket, key): (&str, &str),
    tags: Vec<Tag>,
) -> Result<Option<String>> {
    let tags = tags_from_xml(tags, MAX_OBJECT_TAGS)?;
    // Every refusal comes the longer way, which knows what the caller may learn of the key.
    if call.version()?.is_none()
        && let Ok(bucket) = call.bucket(bucket, action, Some(key)).await
        && call.objects().try_to_tag(&bucket, key, &tags).await?
    {
        return Ok(None);
    }
    let (bucket, object) = call.object(bucket, action, key).await?;
    let edit = call.objects().edit_version(&bucket, (key, call.version()?), object, |it| it.tags = tags.clone());
    Ok(versions::shown(&bucket, edit.await?))
}

pub(crate) async fn get_object_tagging(call: &Call<'_>, input: GetObjectTaggingInput) -> Reply<GetObjectTaggingOutput> {
    let (bucket, object) = call.object(&input.bucket, Action::GET_TAGS, &input.key).await?;
    let tags = object.attributes.tags.into_iter().map(|tag| Tag { key: Some(tag.key), value: Some(tag.value) });
    reply(GetObjectTaggingOutput { tag_set: tags.collect(), version_id: versions::shown(&bucket, object.summary.id()) })
}

pub(crate) async fn put_object_tagging(call: &Call<'_>, input: PutObjectTaggingInput) -> Reply<PutObjectTaggingOutput> {
    let version_id = replace(call, Action::PUT_TAGS, (&input.bucket, &input.key), input.tagging.tag_set).await?;
    reply(PutObjectTaggingOutput { version_id })
}

pub(crate) async fn delete_object_tagging(
    call: &Call<'_>,
    input: DeleteObjectTaggingInput,
) -> Reply<DeleteObjectTaggingOutput> {
    let version_id = replace(call, Action::DELETE_TAGS, (&input.bucket, &input.key), Vec::new()).await?;
    reply(DeleteObjectTaggingOutput { version_id })
}
