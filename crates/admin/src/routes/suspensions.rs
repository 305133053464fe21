//! Suspending, restoring and deleting accounts and buckets, whatever their owners have set.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
};
use cobble_objects::{AccountState, Census, Doomed, Standing};
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    api::{Deletion, DeletionOrder, Reason},
    words::{counted, size},
};

pub(super) fn routes() -> Routes {
    let buckets = Routes::new().routes(routes!(suspend_bucket)).routes(routes!(restore_bucket));
    let accounts = Routes::new().routes(routes!(suspend_account)).routes(routes!(restore_account));
    let deletions = Routes::new().routes(routes!(delete_bucket)).routes(routes!(delete_account));
    buckets.merge(accounts).merge(deletions).routes(routes!(list_deletions))
}

/// Has every S3 and website request for a bucket refused with 403
#[utoipa::path(post, path = "/buckets/{name}/suspend", request_body = Reason, responses((status = OK)))]
async fn suspend_bucket(State(admin): State<Arc<Admin>>, Path(name): Path<String>, _: Json<Reason>) -> Answer<()> {
    let bucket = admin.objects.current_bucket(&name).await?;
    admin.objects.set_standing(&bucket, Standing::Suspended).await?;
    Ok(Json(()))
}

/// Serves a suspended bucket again
#[utoipa::path(post, path = "/buckets/{name}/restore", request_body = Reason, responses((status = OK)))]
async fn restore_bucket(State(admin): State<Arc<Admin>>, Path(name): Path<String>, _: Json<Reason>) -> Answer<()> {
    let bucket = admin.objects.current_bucket(&name).await?;
    admin.objects.set_standing(&bucket, Standing::InService).await?;
    Ok(Json(()))
}

/// Deletes a bucket with all that it holds. It is closed at once, and emptied in the background
#[utoipa::path(post, path = "/buckets/{name}/delete", request_body = DeletionOrder, responses((status = OK, body = Deletion)))]
async fn delete_bucket(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(order): Json<DeletionOrder>,
) -> Answer<Deletion> {
    let bucket = admin.objects.current_bucket(&name).await?;
    delete(&admin, Doomed::Bucket { id: bucket.id, name }, order).await
}

/// Stops an account's keys from working, and has every request for its buckets refused with 403
#[utoipa::path(post, path = "/accounts/{name}/suspend", request_body = Reason, responses((status = OK)))]
async fn suspend_account(State(admin): State<Arc<Admin>>, Path(name): Path<String>, _: Json<Reason>) -> Answer<()> {
    let account = admin.objects.account_named(&name).await?;
    admin.objects.set_account_state(&account.id, AccountState::Suspended).await?;
    Ok(Json(()))
}

/// Serves a suspended account again
#[utoipa::path(post, path = "/accounts/{name}/restore", request_body = Reason, responses((status = OK)))]
async fn restore_account(State(admin): State<Arc<Admin>>, Path(name): Path<String>, _: Json<Reason>) -> Answer<()> {
    let account = admin.objects.account_named(&name).await?;
    admin.objects.set_account_state(&account.id, AccountState::Active).await?;
    Ok(Json(()))
}

/// Deletes an account with its keys and buckets. It is closed at once, and emptied in the background
#[utoipa::path(post, path = "/accounts/{name}/delete", request_body = DeletionOrder, responses((status = OK, body = Deletion)))]
async fn delete_account(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(order): Json<DeletionOrder>,
) -> Answer<Deletion> {
    let account = admin.objects.account_named(&name).await?;
    delete(&admin, Doomed::Account { name: account.name, id: account.id }, order).await
}

async fn delete(admin: &Admin, doomed: Doomed, order: DeletionOrder) -> Answer<Deletion> {
    if order.shown.is_some() || !order.even_if_locked {
        check(admin, &doomed, &order).await?;
        // The check that decides is made while members can add nothing, and lock nothing.
        let count = admin.objects.close_for_last_count(&doomed).await?;
        if let Err(Refusal(status, problem)) = check(admin, &doomed, &order).await {
            let why = problem.error;
            return Err(match count.call_off().await.map_err(Refusal::from) {
                Ok(true) => Refusal::new(status, why),
                Ok(false) => Refusal::new(status, format!("{why}. It stays suspended until somebody runs `restore`")),
                Err(Refusal(status, problem)) => Refusal::new(
                    status,
                    format!("nothing was deleted, but it may be left suspended: {}", problem.error),
                ),
            });
        }
        if !count.confirm().await? {
            let why = "nothing was deleted, since somebody else has just restored it, or is deleting it too";
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        }
    }
    admin.objects.delete_by_force(doomed.clone()).await?;
    Ok(Json(describe(doomed)))
}

/// That the deletion destroys only what the operator has agreed to.
async fn check(admin: &Admin, doomed: &Doomed, order: &DeletionOrder) -> Result<(), Refusal> {
    let buckets = match doomed {
        Doomed::Bucket { name, .. } => vec![admin.objects.current_bucket(name).await?],
        Doomed::Account { id, .. } => admin.objects.buckets_of(id).await?,
    };
    if let Some(locked) = buckets.iter().find(|bucket| bucket.settings.lock.is_some() && !order.even_if_locked) {
        let why = format!(
            "nothing was deleted, since the bucket {} has object lock. Make sure who is asking, and then add \
             `--even-if-locked` to `cobble bucket delete` or `cobble account delete`",
            locked.name
        );
        return Err(Refusal::new(StatusCode::CONFLICT, why));
    }
    let Some(shown) = &order.shown else { return Ok(()) };
    let buckets: Vec<_> = buckets.into_iter().map(Arc::unwrap_or_clone).collect();
    let Census { usage, fingerprint, is_disputed, .. } = admin.objects.count_closely(&buckets).await?;
    let are_shown = buckets.iter().all(|bucket| shown.buckets.contains(&bucket.name))
        && shown.fingerprint.as_ref().is_none_or(|shown| *shown == fingerprint.to_string());
    if are_shown && usage.bytes <= shown.bytes && usage.objects <= shown.objects {
        // Each replica may lack other objects, so that even the greatest count is too low.
        let why = "nothing was deleted, since its replicas differ on what it holds. Try again once they have caught up";
        return if is_disputed { Err(Refusal::new(StatusCode::CONFLICT, why)) } else { Ok(()) };
    }
    let why = format!(
        "nothing was deleted, since it has changed, and may hold more than you were shown: now {} of {} in {}. Look at it \
         again, and suspend it first if it keeps changing",
        counted(usage.objects, "object"),
        size(usage.bytes),
        counted(buckets.len(), "bucket"),
    );
    Err(Refusal::new(StatusCode::CONFLICT, why))
}

/// The deletions that are still under way
#[utoipa::path(get, path = "/deletions", responses((status = OK, body = Vec<Deletion>)))]
async fn list_deletions(State(admin): State<Arc<Admin>>) -> Json<Vec<Deletion>> {
    Json(admin.objects.forced_deletions().into_iter().map(describe).collect())
}

fn describe(doomed: Doomed) -> Deletion {
    match doomed {
        Doomed::Bucket { name, .. } => Deletion { kind: "bucket".into(), name },
        Doomed::Account { name, .. } => Deletion { kind: "account".into(), name },
    }
}
