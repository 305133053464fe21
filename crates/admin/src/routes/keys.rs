//! Members' access keys.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use cobble_model::Date;
use cobble_objects::{AccessKey, Account, Error, InForce, KeyState, Manager, Permits, Place};
use utoipa_axum::routes;

use super::{Answer, Limit, Noted, Refusal, Routes, noted};
use crate::{
    Admin,
    api::{
        Access, Amount, CreatedKey, Expiry, Key, KeyDetails, NewKey, Page, QuotaChange, RotatedKey, Rotation, Scope,
        SecretKey,
    },
    words::date,
};

pub(super) fn routes() -> Routes {
    let changes = Routes::new().routes(routes!(set_key_quota)).routes(routes!(expire_key)).routes(routes!(revoke_key));
    changes.routes(routes!(rotate_key)).routes(routes!(keys, create_key)).routes(routes!(key))
}

/// The access keys that this node has heard of, by the names of their accounts
#[utoipa::path(get, path = "/keys", params(Limit), responses((status = OK, body = Page<Key>)))]
async fn keys(State(admin): State<Arc<Admin>>, Query(limit): Query<Limit>) -> Answer<Page<Key>> {
    let by_name = move || {
        let mut accounts: Vec<_> = admin.objects.accounts().collect();
        accounts.sort_by(|a, b| a.name.cmp(&b.name));
        let keys = accounts.iter().flat_map(|account| account.keys.iter().map(move |key| (account, key)));
        keys.map(|(account, key)| describe(&admin, account, key, None)).collect()
    };
    limit.page(by_name).await
}

/// Makes an access key, for an account or in a new one
#[utoipa::path(post, path = "/keys", request_body = NewKey, responses((status = OK, body = CreatedKey)))]
async fn create_key(State(admin): State<Arc<Admin>>, Json(new): Json<NewKey>) -> Noted<CreatedKey> {
    let expires = after(&admin, new.expires_in_seconds).await?;
    let wanted = cobble_objects::NewKey { name: new.name, expires, scope: read_scope(new.scope)? };
    let Some(name) = new.account else {
        let account = admin.objects.create_lone_key(wanted).await?;
        return created(&account.name, &account.keys[0]);
    };
    let account = admin.objects.account_named(&name).await?;
    let key = admin.objects.add_key(&account.id, Manager::Operator, wanted).await?;
    created(&account.name, &key)
}

pub(super) fn created(account: &str, key: &AccessKey) -> Noted<CreatedKey> {
    noted(format!("as {} of {account}", key.id), CreatedKey { key: secret(key), account: account.to_owned() })
}

/// A key, and the buckets, usage and quota of its account
#[utoipa::path(get, path = "/keys/{id}", responses((status = OK, body = KeyDetails)))]
async fn key(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<KeyDetails> {
    let id = own_id(&admin, id).await?;
    let (objects, account) = (&admin.objects, account_of(&admin, &id).await?);
    let (buckets, uses) = futures::try_join!(objects.buckets_of(&account.id), objects.last_uses(&account.id))?;
    let buckets: Vec<_> = buckets.into_iter().map(Arc::unwrap_or_clone).collect();
    let census = objects.count_closely(&buckets).await?;
    let usage = census.usage;
    Ok(Json(KeyDetails {
        key: describe(&admin, &account, key_in(&account, &id)?, uses.get(&id)),
        buckets: buckets.iter().map(|bucket| bucket.name.clone()).collect(),
        usage: usage.into(),
        doubt: (&census).into(),
        overhead: Amount::overhead(usage),
        quota: account.quota.into(),
    }))
}

/// Sets the quota of a key's account
#[utoipa::path(post, path = "/keys/{id}/quota", request_body = QuotaChange, responses((status = OK, body = Key)))]
async fn set_key_quota(
    State(admin): State<Arc<Admin>>,
    Path(id): Path<String>,
    Json(quota): Json<QuotaChange>,
) -> Answer<Key> {
    let id = own_id(&admin, id).await?;
    let account = admin.objects.key(&id).await?.account;
    answer(&admin, &*admin.objects.set_account_quota(&account, quota).await?, &id)
}

/// Sets when a key stops working
#[utoipa::path(post, path = "/keys/{id}/expire", request_body = Expiry, responses((status = OK, body = Key)))]
async fn expire_key(
    State(admin): State<Arc<Admin>>,
    Path(id): Path<String>,
    Json(expiry): Json<Expiry>,
) -> Answer<Key> {
    let id = own_id(&admin, id).await?;
    answer(&admin, &*admin.objects.expire_key(&id, after(&admin, expiry.in_seconds).await?).await?, &id)
}

/// Stops a key from working, for good
#[utoipa::path(post, path = "/keys/{id}/revoke", responses((status = OK, body = Key)))]
async fn revoke_key(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<Key> {
    let id = own_id(&admin, id).await?;
    let account = admin.objects.set_key_state(&id, Manager::Operator, KeyState::Revoked).await?;
    answer(&admin, &account, &id)
}

/// Replaces a key by a new one with the same account, name, scope and end
#[utoipa::path(post, path = "/keys/{id}/rotate", request_body = Rotation, responses((status = OK, body = RotatedKey)))]
async fn rotate_key(
    State(admin): State<Arc<Admin>>,
    Path(id): Path<String>,
    Json(Rotation { overlap_seconds }): Json<Rotation>,
) -> Answer<RotatedKey> {
    let id = own_id(&admin, id).await?;
    let account = account_of(&admin, &id).await?;
    if let Some(successor) = &key_in(&account, &id)?.replaced_by {
        // The node of that rotation may have died before every other knew of it. An empty one tells them.
        admin.objects.rotate_keys(&account.id, |_| false, Duration::ZERO).await?.everywhere()?;
        return Err(Refusal::bad_request(format!("this key was already replaced by {successor}: rotate that one")));
    }
    let InForce { value: mut made, spread } =
        admin.objects.rotate_keys(&account.id, |key| key.id == id, Duration::from_secs(overlap_seconds)).await?;
    let (old, new) =
        made.pop().ok_or_else(|| Refusal::bad_request("somebody else has just rotated or deleted this key"))?;
    Ok(Json(rotated(&account, &old, &new, &spread)))
}

/// An imported key is known by its alias.
async fn own_id(admin: &Admin, id: String) -> Result<String, Refusal> {
    Ok(admin.objects.unalias(&id).await?.unwrap_or(id))
}

/// As it is now, by quorum.
async fn account_of(admin: &Admin, key: &str) -> Result<Account, Refusal> {
    Ok(admin.objects.current_account(&admin.objects.key(key).await?.account).await?)
}

fn key_in<'a>(account: &'a Account, id: &str) -> Result<&'a AccessKey, Refusal> {
    Ok(account.key(id).ok_or(Error::NoSuchAccessKey)?)
}

fn answer(admin: &Admin, account: &Account, id: &str) -> Answer<Key> {
    Ok(Json(describe(admin, account, key_in(account, id)?, None)))
}

async fn after(admin: &Admin, seconds: Option<u64>) -> Result<Option<Date>, Refusal> {
    let Some(seconds) = seconds else { return Ok(None) };
    // Reckoned from a time that proves to be ahead, a key would work again once that time is given up.
    Ok(Some(admin.objects.times().await?.earlier() + Duration::from_secs(seconds)))
}

fn read_scope(Scope { only, access, except, permits }: Scope) -> Result<cobble_objects::Scope, Refusal> {
    let places = |texts: Vec<String>| texts.iter().map(|text| text.parse()).collect::<Result<Vec<Place>, _>>();
    let only_imported = || Refusal::bad_request("only an import gives a key permits");
    let access = match access {
        Access::Permitted => return Err(only_imported()),
        _ if !permits.is_empty() => return Err(only_imported()),
        Access::AddOnly => cobble_objects::Access::AddOnly { except: places(except)? },
        _ if !except.is_empty() => return Err(Refusal::bad_request("only an add-only key has exceptions")),
        Access::Full => cobble_objects::Access::Full,
        Access::ReadOnly => cobble_objects::Access::ReadOnly,
    };
    Ok(cobble_objects::Scope { only: places(only)?, access })
}

fn describe_scope(scope: &cobble_objects::Scope) -> Scope {
    let texts = |places: &[Place]| places.iter().map(Place::to_string).collect();
    let (access, except) = match &scope.access {
        cobble_objects::Access::Full => (Access::Full, Vec::new()),
        cobble_objects::Access::ReadOnly => (Access::ReadOnly, Vec::new()),
        cobble_objects::Access::AddOnly { except } => (Access::AddOnly, texts(except)),
        cobble_objects::Access::Permitted(_) => (Access::Permitted, Vec::new()),
    };
    let permits = scope.permits().map(Permits::lines).unwrap_or_default();
    Scope { only: texts(&scope.only), access, except, permits }
}

fn secret(key: &AccessKey) -> SecretKey {
    SecretKey { access_key_id: key.id.clone(), secret_access_key: key.secret.clone() }
}

pub(super) fn rotated(account: &Account, replaces: &str, new: &AccessKey, spread: &Result<(), Error>) -> RotatedKey {
    let warn =
        |error| format!("the new key works, but the old one may still work on nodes that could not be told ({error})");
    let warning = spread.as_ref().err().map(warn);
    let replaces = account.shown_id(replaces).into();
    RotatedKey { account: account.name.clone(), name: new.name.clone(), replaces, warning, key: secret(new) }
}

pub(super) fn describe(admin: &Admin, account: &Account, key: &AccessKey, last_used: Option<&Date>) -> Key {
    let state = match key.state {
        KeyState::Revoked => "revoked",
        _ if key.has_ended(admin.cluster.times().later()) => "expired",
        KeyState::Inactive => "inactive",
        KeyState::Active => "active",
    };
    Key {
        access_key_id: account.shown_id(&key.id).into(),
        name: key.name.clone(),
        account: account.name.clone(),
        created: date(key.created),
        expires: key.expires.map(date),
        state: state.into(),
        replaced_by: key.replaced_by.clone(),
        scope: describe_scope(&key.scope),
        last_used: last_used.and_then(|&day| date(day).split('T').next().map(str::to_owned)),
    }
}
