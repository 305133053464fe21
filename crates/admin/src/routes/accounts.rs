//! Members' accounts.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use cobble_objects::{Census, Credential, Date, SharedLink};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Noted, Routes, aside, keys};
use crate::{
    Admin,
    api::{
        Account, AccountDetails, AccountName, Accounts, Amount, CreatedKey, NewAccount, OtherAccess, QuotaChange,
        RotatedKey, Rotation, state_in_words,
    },
    words::date,
};

/// Counting an account asks the replicas of each shard of its buckets, so only a page of this size is counted.
const MOST_COUNTED: usize = 200;
const COUNTS_AT_ONCE: usize = 25;
/// A page is shown after this long, without the counts that are still missing.
const COUNT_WAIT: Duration = Duration::from_secs(10);

pub(super) fn routes() -> Routes {
    let changes =
        Routes::new().routes(routes!(set_account_quota)).routes(routes!(rename)).routes(routes!(rotate_account));
    let defaults = routes!(default_quota, set_default_quota);
    changes.routes(routes!(accounts, create_account)).routes(routes!(account)).routes(defaults)
}

#[derive(Deserialize, IntoParams)]
struct Search {
    /// Part of a name, in any case, or the start of the id of an account or a key.
    search: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
    /// All of them, if absent. Usage is counted only with a limit of at most 200.
    limit: Option<usize>,
}

/// Orders accounts by name, and those that share one by id. It is also the `after` of a page.
fn place(account: &cobble_objects::Account) -> String {
    format!("{}\t{}", account.name.to_lowercase(), account.id)
}

/// The accounts that this node has heard of, by name, with their usage
#[utoipa::path(get, path = "/accounts", params(Search), responses((status = OK, body = Accounts)))]
async fn accounts(
    State(admin): State<Arc<Admin>>,
    Query(Search { search, after, limit }): Query<Search>,
) -> Answer<Accounts> {
    let (objects, search) = (admin.objects.clone(), search.unwrap_or_default());
    let (page, total, next) = aside(move || {
        let part = search.to_lowercase();
        let is_found = |account: &cobble_objects::Account| {
            let mut ids = account.keys.iter().map(|key| &key.id).chain([&account.id]);
            account.name.to_lowercase().contains(&part) || ids.any(|id| id.starts_with(&search))
        };
        let mut found: Vec<_> = objects.accounts().filter(is_found).map(|it| (place(&it), it)).collect();
        let total = found.len();
        found.retain(|(place, _)| Some(place) > after.as_ref());
        found.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        let has_more = limit.is_some_and(|limit| found.len() > limit);
        found.truncate(limit.unwrap_or(total));
        let next = found.last().filter(|_| has_more).map(|(place, _)| place.clone());
        (found, total, next)
    })
    .await?;
    let (admin, until) = (&admin, Instant::now() + COUNT_WAIT);
    let count = |(_, account): (_, cobble_objects::Account)| async move {
        let mut usage = None;
        if limit.is_some_and(|limit| limit <= MOST_COUNTED) {
            usage = timeout_at(until, admin.objects.account_usage(&account.id)).await.ok().and_then(Result::ok);
        }
        describe(admin, &account, usage.as_ref())
    };
    Ok(Json(Accounts { items: stream::iter(page).map(count).buffered(COUNTS_AT_ONCE).collect().await, total, next }))
}

/// Makes an account, and its first key. The name must be free
#[utoipa::path(post, path = "/accounts", request_body = NewAccount, responses((status = OK, body = CreatedKey)))]
async fn create_account(
    State(admin): State<Arc<Admin>>,
    Json(NewAccount { name, quota }): Json<NewAccount>,
) -> Noted<CreatedKey> {
    let account = admin.objects.create_account_with(&name, quota.map(Into::into).unwrap_or_default()).await?;
    keys::created(&name, &account.keys[0])
}

/// An account's keys, buckets, usage and quota
#[utoipa::path(get, path = "/accounts/{name}", responses((status = OK, body = AccountDetails)))]
async fn account(State(admin): State<Arc<Admin>>, Path(name): Path<String>) -> Answer<AccountDetails> {
    let (objects, id) = (&admin.objects, admin.objects.account_named(&name).await?.id);
    let (account, buckets, uses) =
        futures::try_join!(objects.current_account(&id), objects.buckets_of(&id), objects.last_uses(&id))?;
    let buckets: Vec<_> = buckets.into_iter().map(Arc::unwrap_or_clone).collect();
    let census = objects.count_closely(&buckets).await?;
    let Census { usage, fingerprint, .. } = census;
    let mut links = Vec::new();
    for link in &account.web.links {
        links.extend(objects.bucket_of_link(&account, link).await?.map(|_| link));
    }
    Ok(Json(AccountDetails {
        account: describe(&admin, &account, Some(&census)),
        overhead: Amount::overhead(usage),
        fingerprint: fingerprint.to_string(),
        buckets: buckets.iter().map(|bucket| bucket.name.clone()).collect(),
        keys: account.keys.iter().map(|key| keys::describe(&admin, &account, key, uses.get(&key.id))).collect(),
        other_access: other_access(&account, &links, admin.cluster.times().later()),
    }))
}

/// `links` are those whose buckets are still there.
fn other_access(account: &cobble_objects::Account, links: &[&SharedLink], now: Date) -> Vec<OtherAccess> {
    let methods = account.web.methods.iter().map(|method| {
        let kind = match method.credential {
            Credential::Passkey { .. } => "passkey",
            Credential::Provider { .. } => "provider",
        };
        OtherAccess { kind: kind.into(), created: Some(date(method.created)), ..Default::default() }
    });
    let invitation = account.open_invitation(now).map(|expires| OtherAccess {
        kind: "invitation".into(),
        expires: Some(date(expires)),
        ..Default::default()
    });
    let links = links.iter().filter_map(|link| {
        let expires = account.link_key(link).filter(|key| key.works_at(now))?.expires.map(date);
        let opens = Some(format!("{}/{}", link.bucket, link.path));
        Some(OtherAccess { kind: "shared link".into(), created: Some(date(link.created)), expires, opens })
    });
    methods.chain(invitation).chain(links).collect()
}

/// Limits what all of an account's buckets together may hold
#[utoipa::path(post, path = "/accounts/{name}/quota", request_body = QuotaChange, responses((status = OK, body = Account)))]
async fn set_account_quota(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(quota): Json<QuotaChange>,
) -> Answer<Account> {
    let id = admin.objects.account_named(&name).await?.id;
    Ok(Json(describe(&admin, &*admin.objects.set_account_quota(&id, quota).await?, None)))
}

/// Gives an account another name. No other account can take the old one
#[utoipa::path(post, path = "/accounts/{name}/rename", request_body = AccountName, responses((status = OK, body = Account)))]
async fn rename(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(new): Json<AccountName>,
) -> Answer<Account> {
    let id = admin.objects.account_named(&name).await?.id;
    Ok(Json(describe(&admin, &*admin.objects.rename_account(&id, &new.name).await?, None)))
}

/// Replaces every key of an account that has not ended, in one change that also ends its sign-ins and shared links
#[utoipa::path(post, path = "/accounts/{name}/rotate", request_body = Rotation, responses((status = OK, body = Vec<RotatedKey>)))]
async fn rotate_account(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(rotation): Json<Rotation>,
) -> Answer<Vec<RotatedKey>> {
    let account = admin.objects.account_named(&name).await?;
    let rotated = admin.objects.rotate_account(&account.id, Duration::from_secs(rotation.overlap_seconds)).await?;
    if rotated.value.is_empty() {
        return Ok(Json(rotated.everywhere().map(|_| Vec::new())?));
    }
    Ok(Json(rotated.value.into_iter().map(|(old, new)| keys::rotated(&account, &old, &new, &rotated.spread)).collect()))
}

/// The quota that new accounts get
#[utoipa::path(get, path = "/default-quota", responses((status = OK, body = Amount)))]
async fn default_quota(State(admin): State<Arc<Admin>>) -> Answer<Amount> {
    Ok(Json(admin.objects.default_quota().await?.into()))
}

/// Sets the quota of the accounts that are made from now on
#[utoipa::path(post, path = "/default-quota", request_body = QuotaChange, responses((status = OK, body = Amount)))]
async fn set_default_quota(State(admin): State<Arc<Admin>>, Json(quota): Json<QuotaChange>) -> Answer<Amount> {
    Ok(Json(admin.objects.set_default_quota(quota).await?.into()))
}

pub(super) fn describe(admin: &Admin, account: &cobble_objects::Account, census: Option<&Census>) -> Account {
    let now = admin.cluster.times().later();
    Account {
        id: account.id.clone(),
        name: account.name.clone(),
        created: date(account.created),
        state: state_in_words(account.state).into(),
        active_keys: account.keys.iter().filter(|key| key.works_at(now)).count(),
        quota: account.quota.into(),
        usage: census.map(|census| census.usage.into()),
        doubt: census.map(Into::into).unwrap_or_default(),
    }
}
