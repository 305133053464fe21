//! Members' buckets: the settings that are an operator's to change, and not the owner's.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, Query, State},
};
use bytes::Bytes;
use cobble_cluster::requester::urgently;
use cobble_objects::{AccountState, Acl, Census, Document, MAX_HOST, MAX_SHARDS, Rights, Standing};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes, aside};
use crate::{
    Admin,
    api::{
        Amount, Bucket, BucketDetails, Buckets, Destination, Domain, Grant, QuotaChange, ShardMove, Shards,
        SiteRequests,
    },
    words::date,
};

pub(super) fn routes() -> Routes {
    let changes = Routes::new().routes(routes!(set_bucket_quota)).routes(routes!(grant)).routes(routes!(set_domain));
    changes.routes(routes!(buckets)).routes(routes!(bucket)).routes(routes!(move_bucket))
}

#[derive(Deserialize, IntoParams)]
struct Search {
    /// Part of a name.
    search: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
    /// All of them, if absent.
    limit: Option<usize>,
    /// Only those that cannot be listed now, since some of their shards have no quorum.
    out_of_reach: Option<bool>,
}

/// The buckets that this node has heard of, by name
#[utoipa::path(get, path = "/buckets", params(Search), responses((status = OK, body = Buckets)))]
async fn buckets(
    State(admin): State<Arc<Admin>>,
    Query(Search { search, after, limit, out_of_reach }): Query<Search>,
) -> Answer<Buckets> {
    let stopped = if out_of_reach == Some(true) { Some(admin.recent_verdict().await.without_quorum) } else { None };
    let page = move || {
        let part = search.unwrap_or_default().to_lowercase();
        let mut found = stopped.map_or_else(|| admin.objects.buckets(), |stopped| admin.buckets_in(&stopped));
        found.retain(|bucket| bucket.name.contains(&part));
        let rest = &found[found.partition_point(|bucket| Some(&bucket.name) <= after.as_ref())..];
        let items: Vec<_> = rest.iter().take(limit.unwrap_or(usize::MAX)).map(|it| describe(&admin, it)).collect();
        let next = items.last().filter(|_| items.len() < rest.len()).map(|bucket| bucket.name.clone());
        Buckets { items, total: found.len(), next }
    };
    aside(page).await.map(Json)
}

/// A bucket's usage and settings
#[utoipa::path(get, path = "/buckets/{name}", responses((status = OK, body = BucketDetails)))]
async fn bucket(State(admin): State<Arc<Admin>>, Path(name): Path<String>) -> Answer<BucketDetails> {
    let bucket = admin.objects.current_bucket(&name).await?;
    let grant = |(key, &Rights { read, write, owner }): (&String, _)| Grant {
        access_key_id: key.clone(),
        account: account_name(&admin, key),
        read,
        write,
        owner,
    };
    let (census, traffic) = futures::join!(
        admin.objects.count_closely(std::slice::from_ref(&bucket)),
        admin.objects.bucket_traffic(&bucket)
    );
    let per_hour = traffic.iter().map(|(site, it)| (site.to_string(), (it.lately * 3600.0).round() as u64));
    let mut requests: Vec<_> = per_hour.map(|(site, per_hour)| SiteRequests { site, per_hour }).collect();
    requests.sort_by_key(|site| std::cmp::Reverse(site.per_hour));
    let census = census?;
    let Census { usage, fingerprint, .. } = census;
    let acl = match bucket.settings.acl {
        Acl::Private => "private",
        Acl::AuthenticatedRead => "authenticated-read",
        Acl::PublicRead => "public-read",
        Acl::PublicReadWrite => "public-read-write",
    };
    let read = |text: &Bytes| serde_json::from_slice(text).unwrap_or_else(|_| String::from_utf8_lossy(text).into());
    Ok(Json(BucketDetails {
        bucket: describe(&admin, &bucket),
        usage: usage.into(),
        overhead: Amount::overhead(usage),
        fingerprint: fingerprint.to_string(),
        doubt: (&census).into(),
        quota: bucket.settings.quota.into(),
        acl: acl.into(),
        policy: bucket.settings.documents.get(&Document::Policy).map(read),
        grants: bucket.settings.grants.iter().map(grant).collect(),
        domains: admin.objects.domains_of(&bucket).await?,
        shards: describe_shards(&admin, &bucket, admin.move_of(&bucket).await),
        requests,
    }))
}

fn describe_shards(admin: &Admin, bucket: &cobble_objects::Bucket, moving: Option<ShardMove>) -> Shards {
    let layout = admin.cluster.layout().unwrap_or_default();
    let is_home = |id| layout.node(id).is_some_and(|node| Some(&*node.site.0) == bucket.home.as_deref());
    let placements = bucket.shards().iter().filter_map(|&shard| layout.placement(shard));
    Shards {
        count: bucket.shards().len(),
        at_home: placements.filter(|placement| placement.replicas.into_iter().any(is_home)).count(),
        fixed: bucket.has_fixed_shards,
        moving,
    }
}

/// Gives a bucket new shards, near another home or of another number, without waiting for the move
#[utoipa::path(post, path = "/buckets/{name}/move", request_body = Destination, responses((status = OK, body = Bucket)))]
async fn move_bucket(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(Destination { home, shards }): Json<Destination>,
) -> Answer<Bucket> {
    if shards > Some(MAX_SHARDS) {
        return Err(Refusal::bad_request(format!("a bucket has at most {MAX_SHARDS} shards")));
    }
    let bucket = admin.objects.current_bucket(&name).await?;
    Ok(Json(describe(
        &admin,
        &*admin.objects.move_bucket(&bucket, cobble_objects::Destination { home, shards }).await?,
    )))
}

/// Limits what a bucket may hold
#[utoipa::path(post, path = "/buckets/{name}/quota", request_body = QuotaChange, responses((status = OK, body = Bucket)))]
async fn set_bucket_quota(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(quota): Json<QuotaChange>,
) -> Answer<Bucket> {
    let bucket = admin.objects.current_bucket(&name).await?;
    admin.objects.set_bucket_quota(&bucket, quota).await?;
    Ok(Json(describe(&admin, &bucket)))
}

/// Sets what another account may do in a bucket
#[utoipa::path(post, path = "/buckets/{name}/grants", request_body = Grant, responses((status = OK, body = Bucket)))]
async fn grant(State(admin): State<Arc<Admin>>, Path(name): Path<String>, Json(grant): Json<Grant>) -> Answer<Bucket> {
    let bucket = admin.objects.current_bucket(&name).await?;
    // A grant to an account that has since been deleted can still be taken back.
    let id = match bucket.settings.grants.contains_key(&grant.access_key_id) {
        true => grant.access_key_id.clone(),
        false => admin.objects.account_named(&grant.access_key_id).await?.id,
    };
    if !["", &grant.access_key_id, &id, &account_name(&admin, &id)].contains(&grant.account.as_str()) {
        return Err(Refusal::bad_request("`account` and `access_key_id` name different accounts: leave `account` out"));
    }
    let rights = Rights { read: grant.read, write: grant.write, owner: grant.owner };
    let configured = urgently(admin.objects.configure(&bucket, |settings| settings.grant(&id, rights)));
    Ok(Json(describe(&admin, &*configured.await?)))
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
    if !domain.served && !admin.objects.may_serve(&host, &bucket).await? {
        return Err(Refusal::not_found(format!("{host} is not a domain of {name}: `cobble bucket show` lists them")));
    }
    if domain.served && admin.front.names.is_own_host(&host) {
        return Err(Refusal::bad_request(format!("{host} is one of the cluster's own names: choose another host")));
    }
    if !domain.served {
        admin.objects.remove_domain(&host, &bucket).await?;
    } else if let Some(other) = admin.objects.add_domain(&host, &bucket).await? {
        let advice = format!("`cobble bucket domain {other} {host} --remove` frees it");
        return Err(Refusal::bad_request(format!("{host} serves the website of {other}: {advice}")));
    }
    Ok(Json(describe(&admin, &bucket)))
}

fn account_name(admin: &Admin, id: &str) -> String {
    admin.objects.known_account(id).map_or_else(|| id.into(), |account| account.name)
}

fn describe(admin: &Admin, bucket: &cobble_objects::Bucket) -> Bucket {
    let (name, owner, home) = (bucket.name.clone(), bucket.owner.clone(), bucket.home.clone());
    let state = match bucket.standing {
        Standing::InService => "active",
        Standing::Suspended | Standing::BeingCounted(_) => "suspended",
        Standing::Condemned => "deleting",
    };
    let account = admin.objects.known_account(&owner);
    Bucket {
        name,
        account_suspended: account
            .as_ref()
            .is_some_and(|it| matches!(it.state, AccountState::Suspended | AccountState::BeingCounted(_))),
        account: account.map_or_else(|| owner.clone(), |it| it.name),
        owner,
        created: date(bucket.created),
        home,
        state: state.into(),
        object_lock: bucket.settings.lock.is_some(),
        open_to_imports: bucket.keeps_traces(),
    }
}
