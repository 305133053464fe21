//! Members' access keys.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use cobble_objects::AccessKey;
use utoipa_axum::routes;

use super::{Answer, Limit, Refusal, Routes};
use crate::{
    Admin,
    api::{Amount, Expiry, Key, KeyDetails, NewKey, Page, SecretKey},
    words::date,
};

/// Every node keeps every key in memory.
const MAX_NAME: usize = 128;

pub(super) fn routes() -> Routes {
    let changes = Routes::new().routes(routes!(set_key_quota)).routes(routes!(expire_key)).routes(routes!(revoke_key));
    changes.routes(routes!(keys, create_key)).routes(routes!(key))
}

/// The access keys that this node has heard of, by name
#[utoipa::path(get, path = "/keys", params(Limit), responses((status = OK, body = Page<Key>)))]
async fn keys(State(admin): State<Arc<Admin>>, Query(limit): Query<Limit>) -> Answer<Page<Key>> {
    let by_name = move || {
        let mut keys = admin.objects.keys();
        keys.sort_by(|a, b| a.name.cmp(&b.name));
        keys.iter().map(|key| describe(&admin, key)).collect()
    };
    limit.page(by_name).await
}

/// Makes an access key, which may create buckets and owns those that it creates
#[utoipa::path(post, path = "/keys", request_body = NewKey, responses((status = OK, body = SecretKey)))]
async fn create_key(State(admin): State<Arc<Admin>>, Json(NewKey { name }): Json<NewKey>) -> Answer<SecretKey> {
    if name.is_empty() || name.len() > MAX_NAME || name.contains(char::is_control) {
        return Err(Refusal::bad_request(format!("give the key a name of one line and at most {MAX_NAME} bytes")));
    }
    let key = admin.objects.create_key(&name).await?;
    Ok(Json(SecretKey { access_key_id: key.id.clone(), secret_access_key: key.secret.clone() }))
}

/// A key's buckets, usage and quota
#[utoipa::path(get, path = "/keys/{id}", responses((status = OK, body = KeyDetails)))]
async fn key(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<KeyDetails> {
    let key = admin.objects.key(&id).await?;
    let (buckets, usage) = futures::try_join!(admin.objects.buckets_of(&id), admin.objects.key_usage(&id))?;
    let buckets = buckets.iter().map(|bucket| bucket.name.clone()).collect();
    Ok(Json(KeyDetails {
        key: describe(&admin, &key),
        buckets,
        usage: usage.into(),
        overhead: Amount::overhead(usage),
        quota: key.quota.into(),
    }))
}

/// Limits what all of a key's buckets together may hold
#[utoipa::path(post, path = "/keys/{id}/quota", request_body = Amount, responses((status = OK, body = Key)))]
async fn set_key_quota(
    State(admin): State<Arc<Admin>>,
    Path(id): Path<String>,
    Json(quota): Json<Amount>,
) -> Answer<Key> {
    Ok(Json(describe(&admin, &*admin.objects.set_key_quota(&id, quota.into()).await?)))
}

/// Sets when a key stops working
#[utoipa::path(post, path = "/keys/{id}/expire", request_body = Expiry, responses((status = OK, body = Key)))]
async fn expire_key(
    State(admin): State<Arc<Admin>>,
    Path(id): Path<String>,
    Json(expiry): Json<Expiry>,
) -> Answer<Key> {
    // Reckoned from a time that proves to be ahead, a key would work again once that time is given up.
    let now = admin.objects.times().await?.earlier();
    let expires = expiry.in_seconds.map(|seconds| now + Duration::from_secs(seconds));
    Ok(Json(describe(&admin, &*admin.objects.expire_key(&id, expires).await?)))
}

/// Stops a key from working, for good
#[utoipa::path(post, path = "/keys/{id}/revoke", responses((status = OK, body = Key)))]
async fn revoke_key(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<Key> {
    Ok(Json(describe(&admin, &*admin.objects.revoke_key(&id).await?)))
}

fn describe(admin: &Admin, key: &AccessKey) -> Key {
    let state = match key.works_at(admin.cluster.times().later()) {
        true => "active",
        false if key.revoked => "revoked",
        false => "expired",
    };
    Key {
        access_key_id: key.id.clone(),
        name: key.name.clone(),
        created: date(key.created),
        expires: key.expires.map(date),
        state: state.into(),
    }
}
