//! Members' buckets: the settings that are an operator's to change, and not the owner's.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use cobble_objects::Rights;
use utoipa_axum::routes;

use super::{Answer, Limit, Refusal, Routes};
use crate::{
    Admin,
    api::{Amount, Bucket, BucketDetails, Domain, Grant, Page},
    words::date,
};

/// What DNS allows.
const MAX_HOST: usize = 253;

pub(super) fn routes() -> Routes {
    let changes = Routes::new().routes(routes!(set_bucket_quota)).routes(routes!(grant)).routes(routes!(set_domain));
    changes.routes(routes!(buckets)).routes(routes!(bucket))
}

/// The buckets that this node has heard of, by name
#[utoipa::path(get, path = "/buckets", params(Limit), responses((status = OK, body = Page<Bucket>)))]
async fn buckets(State(admin): State<Arc<Admin>>, Query(limit): Query<Limit>) -> Answer<Page<Bucket>> {
    limit.page(move || admin.objects.buckets().iter().map(|bucket| describe(bucket)).collect()).await
}

/// A bucket's usage and settings
#[utoipa::path(get, path = "/buckets/{name}", responses((status = OK, body = BucketDetails)))]
async fn bucket(State(admin): State<Arc<Admin>>, Path(name): Path<String>) -> Answer<BucketDetails> {
    let bucket = admin.objects.current_bucket(&name).await?;
    let grant =
        |(key, &Rights { read, write, owner }): (&String, _)| Grant { access_key_id: key.clone(), read, write, owner };
    let usage = admin.objects.bucket_usage(&bucket).await?;
    Ok(Json(BucketDetails {
        bucket: describe(&bucket),
        usage: usage.into(),
        overhead: Amount::overhead(usage),
        quota: bucket.settings.quota.into(),
        grants: bucket.settings.grants.iter().map(grant).collect(),
        domains: admin.objects.domains_of(&bucket),
    }))
}

/// Limits what a bucket may hold
#[utoipa::path(post, path = "/buckets/{name}/quota", request_body = Amount, responses((status = OK, body = Bucket)))]
async fn set_bucket_quota(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(quota): Json<Amount>,
) -> Answer<Bucket> {
    let bucket = admin.objects.current_bucket(&name).await?;
    admin.objects.set_bucket_quota(&bucket, quota.into()).await?;
    Ok(Json(describe(&bucket)))
}

/// Sets what another key may do in a bucket
#[utoipa::path(post, path = "/buckets/{name}/grants", request_body = Grant, responses((status = OK, body = Bucket)))]
async fn grant(State(admin): State<Arc<Admin>>, Path(name): Path<String>, Json(grant): Json<Grant>) -> Answer<Bucket> {
    let (bucket, key) =
        futures::try_join!(admin.objects.current_bucket(&name), admin.objects.key(&grant.access_key_id))?;
    let rights = Rights { read: grant.read, write: grant.write, owner: grant.owner };
    let configured = admin.objects.configure(&bucket, |settings| {
        settings.grants.insert(key.id.clone(), rights);
        settings.grants.retain(|_, rights| *rights != Rights::default());
    });
    Ok(Json(describe(&*configured.await?)))
}

/// Serves a bucket's website at a host of the member's own, or stops
#[utoipa::path(post, path = "/buckets/{name}/domains", request_body = Domain, responses((status = OK, body = Bucket)))]
async fn set_domain(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(domain): Json<Domain>,
) -> Answer<Bucket> {
    let (bucket, host) = (admin.objects.current_bucket(&name).await?, domain.host.to_ascii_lowercase());
    let is_label =
        |label: &str| !label.is_empty() && label.chars().all(|letter| letter.is_ascii_alphanumeric() || letter == '-');
    if host.len() > MAX_HOST || !host.split('.').all(is_label) {
        return Err(Refusal::bad_request("give the host alone, such as www.example.org"));
    }
    if !domain.served && !admin.objects.domains_of(&bucket).contains(&host) {
        return Err(Refusal::not_found(format!("{host} is not a domain of {name}: `cobble bucket show` lists them")));
    }
    admin.objects.set_domain(&host, domain.served.then_some(&bucket)).await?;
    Ok(Json(describe(&bucket)))
}

fn describe(bucket: &cobble_objects::Bucket) -> Bucket {
    let (name, owner, home) = (bucket.name.clone(), bucket.owner.clone(), bucket.home.clone());
    Bucket { name, owner, created: date(bucket.created), home }
}
