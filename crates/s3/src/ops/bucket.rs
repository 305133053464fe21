//! Making, finding and deleting buckets. There is one region, which answers to any name.

use cobble_objects::{Acl, Document, MAX_SHARDS, NewBucket};
use s3s::{dto::*, header::X_AMZ_BUCKET_OBJECT_LOCK_ENABLED};

use super::{Reply, acl, documents, reply};
use crate::{
    access::Action,
    admission::COST_OF_LOOKUP,
    call::{Call, cost_of_documents},
    dates::timestamp,
    error::Result,
    versions::STATUSES,
    xml_text,
};

const REGION: &str = "us-east-1";

/// Sets how many partitions a new bucket's keys are spread over.
const SHARDS_HEADER: &str = "x-cobble-shards";
/// Has a new bucket keep versions from its first object on.
const VERSIONING_HEADER: &str = "x-cobble-versioning";

pub(crate) fn check_host_name(bucket: &str) -> Result<()> {
    let is_host_name = !bucket.contains("-.") && !bucket.contains(".-");
    require!(is_host_name, InvalidBucketName, "A bucket's name is a host name, so no hyphen stands beside a dot.");
    Ok(())
}

pub(crate) async fn create_bucket(call: &Call<'_>, input: CreateBucketInput) -> Reply<CreateBucketOutput> {
    let owner = call.signer()?;
    check_host_name(&input.bucket)?;

    let wishes = input.create_bucket_configuration.unwrap_or_default();
    let tags = wishes.tags.filter(|tags| !tags.is_empty()).map(documents::tagging).transpose()?;
    let location = wishes.location_constraint.map(|site| site.as_str().to_owned());
    let mut new = NewBucket { location, spender: Some(call.spender()), ..NewBucket::default() };
    if let Some(shards) = call.header(SHARDS_HEADER) {
        new.shards = shards.parse().ok().filter(|shards| (1..=MAX_SHARDS).contains(shards));
        require!(new.shards.is_some(), InvalidArgument, "{SHARDS_HEADER} is from 1 to {MAX_SHARDS}.");
    }
    if let Some(status) = call.header(VERSIONING_HEADER) {
        require!(status == "Enabled", InvalidArgument, "{VERSIONING_HEADER} can only be Enabled.");
        new.settings = new.settings.with_versioning();
    }
    let lock = call.header(X_AMZ_BUCKET_OBJECT_LOCK_ENABLED).map_or(Ok(false), |it| it.to_ascii_lowercase().parse());
    let wants_lock =
        lock.map_err(|_| refusal!(InvalidArgument, "{X_AMZ_BUCKET_OBJECT_LOCK_ENABLED} is true or false."))?;
    if wants_lock {
        new.settings = new.settings.with_lock();
    }
    let versioning = new.settings.versioning;
    let (acl, grants) = acl::requested(call, owner, None).await?.unwrap_or_default();
    let is_plain = acl == Acl::Private && grants.is_empty() && tags.is_none() && versioning.is_none();
    call.check_may_create(&input.bucket, is_plain)?;
    new.settings.acl = acl;
    new.settings.documents.extend(tags.clone().map(|tags| (Document::Tagging, tags)));
    call.objects().replace_grants(&mut new.settings, grants.clone());

    // Asking again for one's own bucket succeeds, as in S3's first region, unless that would hide a difference.
    call.context.check_name_is_in_service(&call.payer, &input.bucket).await?;
    let documents = call.objects().known_bucket(&input.bucket).map_or(0, |known| cost_of_documents(&known));
    call.context.admission.charge(&call.payer, COST_OF_LOOKUP + documents).await?;
    let bucket = call.objects().create_bucket(&input.bucket, owner, new).await?;
    let is_as_asked = bucket.settings.acl == acl && (grants.is_empty() || bucket.settings.grants == grants);
    require!(is_as_asked, BucketAlreadyOwnedByYou, "You already have this bucket, with another ACL.");
    let has_tags = tags.is_none() || bucket.settings.documents.get(&Document::Tagging) == tags.as_ref();
    require!(has_tags, BucketAlreadyOwnedByYou, "You already have this bucket, with other tags.");
    let has_versioning = versioning.is_none() || bucket.versioning() == versioning;
    require!(has_versioning, BucketAlreadyOwnedByYou, "You already have this bucket, without versioning.");
    let has_lock = !wants_lock || bucket.settings.lock.is_some();
    require!(has_lock, BucketAlreadyOwnedByYou, "You already have this bucket, without object lock.");
    reply(CreateBucketOutput { location: Some(format!("/{}", bucket.name)), ..Default::default() })
}

pub(crate) async fn delete_bucket(call: &Call<'_>, input: DeleteBucketInput) -> Reply<DeleteBucketOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::administer("s3:DeleteBucket")).await?;
    call.objects().delete_bucket(&bucket).await?;
    reply(DeleteBucketOutput {})
}

pub(crate) async fn head_bucket(call: &Call<'_>, input: HeadBucketInput) -> Reply<HeadBucketOutput> {
    call.current_bucket(&input.bucket, Action::FIND).await?;
    reply(HeadBucketOutput { bucket_region: Some(REGION.into()), ..Default::default() })
}

pub(crate) async fn list_buckets(call: &Call<'_>, input: ListBucketsInput) -> Reply<ListBucketsOutput> {
    let owner = call.signer()?;
    let limit = input.max_buckets.map_or(usize::MAX, |limit| limit.try_into().unwrap_or(0));
    require!(limit > 0, InvalidArgument, "max-buckets must be at least 1.");
    let (prefix, after) = (input.prefix.as_deref().unwrap_or_default(), input.continuation_token.unwrap_or_default());
    require!(xml_text::can_carry(prefix), InvalidArgument, "The prefix holds a control character, which no name does.");
    // How many there are is not known beforehand, so the next request waits for what this one has cost.
    let admission = &call.context.admission;
    admission.charge(&call.payer, COST_OF_LOOKUP).await?;
    let _turn = admission.admit(&call.payer, None)?;
    let mut buckets = call.objects().buckets_of(owner).await?;
    call.check_key_again().await?;
    admission.owe(&call.payer, buckets.iter().map(|bucket| COST_OF_LOOKUP + cost_of_documents(bucket)).sum());
    buckets
        .retain(|bucket| bucket.name.starts_with(prefix) && bucket.name > after && call.scope().touches(&bucket.name));
    let continuation_token = buckets.get(limit).map(|_| buckets[limit - 1].name.clone());
    let buckets = buckets.iter().take(limit).map(|bucket| Bucket {
        name: Some(bucket.name.clone()),
        creation_date: Some(timestamp(bucket.created)),
        ..Default::default()
    });
    let (buckets, owner) = (Some(buckets.collect()), Some(call.member(owner).await?));
    reply(ListBucketsOutput { buckets, continuation_token, owner, prefix: input.prefix })
}

/// Clients ask this before anything else, so whoever may do anything in the bucket may ask, unless that is denied.
pub(crate) async fn get_bucket_location(
    call: &Call<'_>,
    input: GetBucketLocationInput,
) -> Reply<GetBucketLocationOutput> {
    let actions = [Action::administer("s3:GetBucketLocation"), Action::FIND, Action::PUT];
    let may_ask = |bucket: &_| {
        let may = |any: bool, &action| call.may(bucket, action, None).map(|may| any || may);
        Ok(actions.iter().try_fold(false, may)? && !call.is_denied(bucket, actions[0])?)
    };
    let bucket = call.bucket_if(&input.bucket, may_ask).await?;
    call.context.current_bucket(&call.payer, &bucket.name).await?;
    reply(GetBucketLocationOutput::default())
}

pub(crate) async fn get_bucket_versioning(
    call: &Call<'_>,
    input: GetBucketVersioningInput,
) -> Reply<GetBucketVersioningOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::administer("s3:GetBucketVersioning")).await?;
    call.objects().enforce_settings(&bucket).await?;
    let status = STATUSES.into_iter().find(|(_, versioning)| bucket.versioning() == Some(*versioning));
    let status = status.map(|(name, _)| BucketVersioningStatus::from_static(name));
    reply(GetBucketVersioningOutput { status, ..Default::default() })
}

pub(crate) async fn put_bucket_versioning(
    call: &Call<'_>,
    input: PutBucketVersioningInput,
) -> Reply<PutBucketVersioningOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::administer("s3:PutBucketVersioning")).await?;
    let VersioningConfiguration { status, mfa_delete, .. } = input.versioning_configuration;
    let needs_no_factor = mfa_delete.is_none_or(|mfa| mfa.as_str() == MFADelete::DISABLED);
    require!(needs_no_factor, NotImplemented, "Second factors are not supported.");
    let status = STATUSES.into_iter().find(|(name, _)| status.as_ref().is_some_and(|it| it.as_str() == *name));
    let (_, versioning) = status.ok_or_else(|| refusal!(MalformedXML, "The status is Enabled or Suspended."))?;
    // Each change is gossiped to every node, and is charged as any other change of the settings is.
    call.objects().charge_change(&bucket, &call.spender())?;
    call.objects().set_versioning(&bucket, versioning).await?;
    reply(PutBucketVersioningOutput::default())
}

pub(crate) async fn get_bucket_request_payment(
    call: &Call<'_>,
    input: GetBucketRequestPaymentInput,
) -> Reply<GetBucketRequestPaymentOutput> {
    call.current_bucket(&input.bucket, Action::administer("s3:GetBucketRequestPayment")).await?;
    reply(GetBucketRequestPaymentOutput { payer: Some(Payer::from_static(Payer::BUCKET_OWNER)) })
}
