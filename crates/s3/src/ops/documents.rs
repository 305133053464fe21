//! A bucket's documents: CORS rules, lifecycle rules, policy, public access block, tags and website. Each is checked
//! when it is put, and kept in the bucket's record in the form in which it is read back.

use bytes::Bytes;
use cobble_objects::{Acl, Bucket, BucketSettings, Document};
use hyper::StatusCode;
use s3s::dto::{TransitionDefaultMinimumObjectSize as LeastSize, *};

use super::{Reply, reply};
use crate::{
    access::{Action, Right},
    attributes::{MAX_BUCKET_TAGS, tags_from_xml},
    call::Call,
    error::{Refusal, Result},
    rules::{
        cors, from_xml,
        lifecycle::{self, Lifecycle},
        policy::Policy,
        to_xml, website,
    },
};

/// S3's limit for a policy. Every node keeps every document in memory, so it applies to the others too.
const MAX_DOCUMENT: usize = 20 << 10;

/// Ends lifecycle rules that came with this least size for transitions. There are none, but tools wait to read it back.
const SIZE_VARIES: &str = "<!--varies_by_storage_class-->";

/// The actions that read and change a document, and the answer when there is none.
fn terms(document: Document) -> (&'static str, &'static str, Refusal) {
    match document {
        Document::Cors => ("s3:GetBucketCORS", "s3:PutBucketCORS", refusal!(NoSuchCORSConfiguration)),
        Document::Lifecycle => {
            ("s3:GetLifecycleConfiguration", "s3:PutLifecycleConfiguration", refusal!(NoSuchLifecycleConfiguration))
        }
        Document::Policy => ("s3:GetBucketPolicy", "s3:PutBucketPolicy", refusal!(NoSuchBucketPolicy)),
        Document::Tagging => ("s3:GetBucketTagging", "s3:PutBucketTagging", refusal!(NoSuchTagSet)),
        Document::Website => ("s3:GetBucketWebsite", "s3:PutBucketWebsite", refusal!(NoSuchWebsiteConfiguration)),
        Document::PublicAccessBlock => {
            let (code, message) = ("NoSuchPublicAccessBlockConfiguration", "The bucket has no public access block.");
            let absent = Refusal::custom(StatusCode::NOT_FOUND, code, message.into());
            ("s3:GetBucketPublicAccessBlock", "s3:PutBucketPublicAccessBlock", absent)
        }
    }
}

async fn get(call: &Call<'_>, bucket: &str, document: Document) -> Result<Bytes> {
    let (action, _, absent) = terms(document);
    let bucket = call.current_bucket(bucket, Action::administer(action)).await?;
    bucket.settings.documents.get(&document).cloned().ok_or(absent)
}

/// Replaces or removes a document. `lifecycle` is what a lifecycle document means.
async fn change(
    call: &Call<'_>,
    bucket: &str,
    document: Document,
    text: Option<Bytes>,
    lifecycle: Lifecycle,
) -> Result<()> {
    let action = match (document, &text) {
        (Document::Policy, None) => "s3:DeleteBucketPolicy",
        (Document::Website, None) => "s3:DeleteBucketWebsite",
        _ => terms(document).1,
    };
    let bucket = call.current_bucket(bucket, Action::administer(action)).await?;
    if let Some(text) = &text {
        check_size(text)?;
        check_fit(call, &bucket, document, text).await?;
    }
    let edit = |settings: &mut BucketSettings| {
        settings.documents.remove(&document);
        settings.documents.extend(text.clone().map(|text| (document, text)));
        if document == Document::Lifecycle {
            Lifecycle { rules: settings.lifecycle, version_rules: settings.version_rules } = lifecycle.clone();
        }
    };
    call.configure(&bucket, Action::administer(action), document == Document::Lifecycle, edit).await
}

pub(crate) fn check_size(text: &[u8]) -> Result<()> {
    require!(
        text.len() <= MAX_DOCUMENT,
        MaxMessageLengthExceeded,
        "A bucket's document may have {MAX_DOCUMENT} bytes."
    );
    Ok(())
}

/// Refuses a document that this bucket cannot take.
async fn check_fit(call: &Call<'_>, bucket: &Bucket, document: Document, text: &[u8]) -> Result<()> {
    if document == Document::Policy {
        let policy = Policy::parse(text)?;
        let is_blocked = policy.is_public() && !call.claim(bucket, Right::PublicPolicy)?;
        require!(!is_blocked, AccessDenied, "The bucket blocks public policies.");
        for id in policy.check_denials(&bucket.name)? {
            let is_known = call.context.account(&call.payer, id).await?.is_some();
            require!(is_known, MalformedPolicy, "A Deny names {id}, which is no account's id. See `aws iam get-user`.");
        }
    }
    Ok(())
}

async fn set<T: Default>(call: &Call<'_>, bucket: &str, document: Document, text: Option<Bytes>) -> Reply<T> {
    change(call, bucket, document, text, Lifecycle::default()).await?;
    reply(T::default())
}

pub(crate) async fn get_bucket_cors(call: &Call<'_>, input: GetBucketCorsInput) -> Reply<GetBucketCorsOutput> {
    let CORSConfiguration { cors_rules } = from_xml(&get(call, &input.bucket, Document::Cors).await?)?;
    reply(GetBucketCorsOutput { cors_rules: Some(cors_rules) })
}

pub(crate) async fn put_bucket_cors(call: &Call<'_>, input: PutBucketCorsInput) -> Reply<PutBucketCorsOutput> {
    cors::validate(&input.cors_configuration)?;
    set(call, &input.bucket, Document::Cors, Some(to_xml(&input.cors_configuration)?)).await
}

pub(crate) async fn delete_bucket_cors(call: &Call<'_>, input: DeleteBucketCorsInput) -> Reply<DeleteBucketCorsOutput> {
    set(call, &input.bucket, Document::Cors, None).await
}

pub(crate) async fn get_bucket_lifecycle_configuration(
    call: &Call<'_>,
    input: GetBucketLifecycleConfigurationInput,
) -> Reply<GetBucketLifecycleConfigurationOutput> {
    let text = get(call, &input.bucket, Document::Lifecycle).await?;
    let (text, least_size) = match text.strip_suffix(SIZE_VARIES.as_bytes()) {
        Some(text) => (text, LeastSize::VARIES_BY_STORAGE_CLASS),
        None => (&text[..], LeastSize::ALL_STORAGE_CLASSES_128K),
    };
    let mut rules = from_xml::<BucketLifecycleConfiguration>(text)?.rules;
    rules.iter_mut().try_for_each(lifecycle::make_canonical)?;
    reply(GetBucketLifecycleConfigurationOutput {
        rules: Some(rules),
        transition_default_minimum_object_size: Some(LeastSize::from_static(least_size)),
    })
}

pub(crate) async fn put_bucket_lifecycle_configuration(
    call: &Call<'_>,
    input: PutBucketLifecycleConfigurationInput,
) -> Reply<PutBucketLifecycleConfigurationOutput> {
    let mut configuration = input.lifecycle_configuration.unwrap_or_default();
    let rules = lifecycle::interpret(&mut configuration.rules)?;
    let least_size = input.transition_default_minimum_object_size;
    let least_size = least_size.unwrap_or(LeastSize::from_static(LeastSize::ALL_STORAGE_CLASSES_128K));
    let note = match least_size.as_str() {
        LeastSize::ALL_STORAGE_CLASSES_128K => "",
        LeastSize::VARIES_BY_STORAGE_CLASS => SIZE_VARIES,
        _ => return Err(refusal!(InvalidArgument, "There is no such default for the least size of a transition.")),
    };
    let text = [&to_xml(&configuration)?[..], note.as_bytes()].concat();
    change(call, &input.bucket, Document::Lifecycle, Some(text.into()), rules).await?;
    reply(PutBucketLifecycleConfigurationOutput { transition_default_minimum_object_size: Some(least_size) })
}

pub(crate) async fn delete_bucket_lifecycle(
    call: &Call<'_>,
    input: DeleteBucketLifecycleInput,
) -> Reply<DeleteBucketLifecycleOutput> {
    set(call, &input.bucket, Document::Lifecycle, None).await
}

pub(crate) async fn get_bucket_policy(call: &Call<'_>, input: GetBucketPolicyInput) -> Reply<GetBucketPolicyOutput> {
    let text = get(call, &input.bucket, Document::Policy).await?;
    reply(GetBucketPolicyOutput { policy: Some(String::from_utf8_lossy(&text).into_owned()) })
}

pub(crate) async fn put_bucket_policy(call: &Call<'_>, input: PutBucketPolicyInput) -> Reply<PutBucketPolicyOutput> {
    require!(input.policy.len() <= MAX_DOCUMENT, MalformedPolicy, "A policy may have {MAX_DOCUMENT} bytes.");
    set(call, &input.bucket, Document::Policy, Some(input.policy.into())).await
}

pub(crate) async fn delete_bucket_policy(
    call: &Call<'_>,
    input: DeleteBucketPolicyInput,
) -> Reply<DeleteBucketPolicyOutput> {
    set(call, &input.bucket, Document::Policy, None).await
}

pub(crate) async fn get_bucket_policy_status(
    call: &Call<'_>,
    input: GetBucketPolicyStatusInput,
) -> Reply<GetBucketPolicyStatusOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::administer("s3:GetBucketPolicyStatus")).await?;
    let by_policy = call.context.rules.policy(&bucket)?.is_some_and(|policy| policy.is_public());
    let is_public = Some(by_policy || bucket.settings.acl != Acl::Private);
    reply(GetBucketPolicyStatusOutput { policy_status: Some(PolicyStatus { is_public }) })
}

pub(crate) async fn get_public_access_block(
    call: &Call<'_>,
    input: GetPublicAccessBlockInput,
) -> Reply<GetPublicAccessBlockOutput> {
    let block = from_xml(&get(call, &input.bucket, Document::PublicAccessBlock).await?)?;
    reply(GetPublicAccessBlockOutput { public_access_block_configuration: Some(block) })
}

pub(crate) async fn put_public_access_block(
    call: &Call<'_>,
    input: PutPublicAccessBlockInput,
) -> Reply<PutPublicAccessBlockOutput> {
    let block = public_access_block(input.public_access_block_configuration)?;
    set(call, &input.bucket, Document::PublicAccessBlock, Some(block)).await
}

pub(crate) fn public_access_block(mut block: PublicAccessBlockConfiguration) -> Result<Bytes> {
    for switch in [
        &mut block.block_public_acls,
        &mut block.block_public_policy,
        &mut block.ignore_public_acls,
        &mut block.restrict_public_buckets,
    ] {
        switch.get_or_insert(false);
    }
    to_xml(&block)
}

pub(crate) async fn delete_public_access_block(
    call: &Call<'_>,
    input: DeletePublicAccessBlockInput,
) -> Reply<DeletePublicAccessBlockOutput> {
    set(call, &input.bucket, Document::PublicAccessBlock, None).await
}

pub(crate) async fn get_bucket_tagging(call: &Call<'_>, input: GetBucketTaggingInput) -> Reply<GetBucketTaggingOutput> {
    let Tagging { tag_set } = from_xml(&get(call, &input.bucket, Document::Tagging).await?)?;
    reply(GetBucketTaggingOutput { tag_set })
}

pub(crate) async fn put_bucket_tagging(call: &Call<'_>, input: PutBucketTaggingInput) -> Reply<PutBucketTaggingOutput> {
    set(call, &input.bucket, Document::Tagging, Some(tagging(input.tagging.tag_set)?)).await
}

/// The document that holds these tags of a bucket.
pub(crate) fn tagging(tag_set: Vec<Tag>) -> Result<Bytes> {
    tags_from_xml(tag_set.clone(), MAX_BUCKET_TAGS)?;
    let text = to_xml(&Tagging { tag_set })?;
    check_size(&text).map(|()| text)
}

pub(crate) async fn delete_bucket_tagging(
    call: &Call<'_>,
    input: DeleteBucketTaggingInput,
) -> Reply<DeleteBucketTaggingOutput> {
    set(call, &input.bucket, Document::Tagging, None).await
}

pub(crate) async fn get_bucket_website(call: &Call<'_>, input: GetBucketWebsiteInput) -> Reply<GetBucketWebsiteOutput> {
    let WebsiteConfiguration { error_document, index_document, redirect_all_requests_to, routing_rules } =
        from_xml(&get(call, &input.bucket, Document::Website).await?)?;
    reply(GetBucketWebsiteOutput { error_document, index_document, redirect_all_requests_to, routing_rules })
}

pub(crate) async fn put_bucket_website(call: &Call<'_>, input: PutBucketWebsiteInput) -> Reply<PutBucketWebsiteOutput> {
    website::validate(&input.website_configuration)?;
    set(call, &input.bucket, Document::Website, Some(to_xml(&input.website_configuration)?)).await
}

pub(crate) async fn delete_bucket_website(
    call: &Call<'_>,
    input: DeleteBucketWebsiteInput,
) -> Reply<DeleteBucketWebsiteOutput> {
    set(call, &input.bucket, Document::Website, None).await
}
