//! Suspending, restoring and deleting accounts and buckets, whatever their owners have set. Each is in the audit log
//! before it takes effect.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
};
use cobble_objects::{AccountState, Doomed, Standing};
use utoipa_axum::routes;

use super::{Answer, Routes, audit::Operator};
use crate::{
    Admin,
    api::{Deletion, Reason},
};

pub(super) fn routes() -> Routes {
    let buckets = Routes::new().routes(routes!(suspend_bucket)).routes(routes!(restore_bucket));
    let accounts = Routes::new().routes(routes!(suspend_account)).routes(routes!(restore_account));
    let deletions = Routes::new().routes(routes!(delete_bucket)).routes(routes!(delete_account));
    buckets.merge(accounts).merge(deletions).routes(routes!(list_deletions))
}

/// Has every S3 and website request for a bucket refused with 403
#[utoipa::path(post, path = "/buckets/{name}/suspend", request_body = Reason, responses((status = OK)))]
async fn suspend_bucket(
    State(admin): State<Arc<Admin>>,
    by: Operator,
    Path(name): Path<String>,
    Json(why): Json<Reason>,
) -> Answer<()> {
    let bucket = admin.objects.current_bucket(&name).await?;
    by.on_record(("suspend bucket", &name), why, admin.objects.set_standing(&bucket, Standing::Suspended))
        .await
        .map(|_| Json(()))
}

/// Serves a suspended bucket again
#[utoipa::path(post, path = "/buckets/{name}/restore", request_body = Reason, responses((status = OK)))]
async fn restore_bucket(
    State(admin): State<Arc<Admin>>,
    by: Operator,
    Path(name): Path<String>,
    Json(why): Json<Reason>,
) -> Answer<()> {
    let bucket = admin.objects.current_bucket(&name).await?;
    by.on_record(("restore bucket", &name), why, admin.objects.set_standing(&bucket, Standing::InService))
        .await
        .map(|_| Json(()))
}

/// Deletes a bucket with all that it holds. It is closed at once, and emptied in the background
#[utoipa::path(post, path = "/buckets/{name}/delete", request_body = Reason, responses((status = OK, body = Deletion)))]
async fn delete_bucket(
    State(admin): State<Arc<Admin>>,
    by: Operator,
    Path(name): Path<String>,
    Json(why): Json<Reason>,
) -> Answer<Deletion> {
    let doomed = Doomed::Bucket { id: admin.objects.current_bucket(&name).await?.id, name: name.clone() };
    by.on_record(("delete bucket", &name), why, admin.objects.delete_by_force(doomed.clone())).await?;
    Ok(Json(describe(doomed)))
}

/// Stops an account's keys from working, and has every request for its buckets refused with 403
#[utoipa::path(post, path = "/accounts/{name}/suspend", request_body = Reason, responses((status = OK)))]
async fn suspend_account(
    State(admin): State<Arc<Admin>>,
    by: Operator,
    Path(name): Path<String>,
    Json(why): Json<Reason>,
) -> Answer<()> {
    let account = admin.objects.account_named(&name).await?;
    let work = admin.objects.set_account_state(&account.id, AccountState::Suspended);
    by.on_record(("suspend account", &account.name), why, work).await.map(|_| Json(()))
}

/// Serves a suspended account again
#[utoipa::path(post, path = "/accounts/{name}/restore", request_body = Reason, responses((status = OK)))]
async fn restore_account(
    State(admin): State<Arc<Admin>>,
    by: Operator,
    Path(name): Path<String>,
    Json(why): Json<Reason>,
) -> Answer<()> {
    let account = admin.objects.account_named(&name).await?;
    let work = admin.objects.set_account_state(&account.id, AccountState::Active);
    by.on_record(("restore account", &account.name), why, work).await.map(|_| Json(()))
}

/// Deletes an account with its keys and buckets. It is closed at once, and emptied in the background
#[utoipa::path(post, path = "/accounts/{name}/delete", request_body = Reason, responses((status = OK, body = Deletion)))]
async fn delete_account(
    State(admin): State<Arc<Admin>>,
    by: Operator,
    Path(name): Path<String>,
    Json(why): Json<Reason>,
) -> Answer<Deletion> {
    let account = admin.objects.account_named(&name).await?;
    let doomed = Doomed::Account { name: account.name.clone(), id: account.id.clone() };
    by.on_record(("delete account", &account.name), why, admin.objects.delete_by_force(doomed.clone())).await?;
    Ok(Json(describe(doomed)))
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
