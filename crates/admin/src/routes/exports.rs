//! Exports, and restoring accounts from one. A run lasts as long as its client reads the answer.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, extract::State, response::Response};
use cobble_export::{Export, Request};
use cobble_import::{Address, Error, Fault};
use futures::FutureExt;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes, imports::run_while_read};
use crate::{
    Admin,
    api::{AccountsRestore, ExportRun, RestoredAccounts},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(export)).routes(routes!(restore_accounts))
}

impl From<Fault> for Refusal {
    fn from(fault: Fault) -> Self {
        Self::bad_request(fault.to_string())
    }
}

pub(super) async fn open(admin: &Admin, address: Address) -> Result<Export, Refusal> {
    let found = Export::open(admin.machine.shelf(address).map_err(Refusal::bad_request)?).await?;
    found.ok_or_else(|| Refusal::not_found("there is no export at this address"))
}

/// Writes accounts, settings and buckets to another S3 store, or what has changed since the last run
///
/// The answer has one event in JSON on each line, and `end` is the last. Closing the connection stops the run.
#[utoipa::path(post, path = "/exports", request_body = ExportRun,
    responses((status = OK, body = String, content_type = "application/x-ndjson")))]
async fn export(State(admin): State<Arc<Admin>>, Json(asked): Json<ExportRun>) -> Result<Response, Refusal> {
    let shelf = admin.machine.shelf(asked.secret_store.into()).map_err(Refusal::bad_request)?;
    let export = Export::open_or_begin(shelf).await?;
    admin.cluster.catch_up().boxed().await?;
    let request = Request {
        buckets: asked.buckets,
        passphrase: asked.passphrase,
        is_new_passphrase: asked.rekey,
        settings: admin.front.names.stored(),
        is_full: asked.full,
        adopts: asked.adopt,
    };
    run_while_read(&admin, |events| {
        cobble_export::run((admin.cluster.clone(), admin.objects.clone()), export, request, events)
    })
}

/// Restores accounts and settings from an export
#[utoipa::path(post, path = "/imports/exported-accounts", request_body = AccountsRestore,
    responses((status = OK, body = RestoredAccounts)))]
async fn restore_accounts(
    State(admin): State<Arc<Admin>>,
    Json(asked): Json<AccountsRestore>,
) -> Answer<RestoredAccounts> {
    let export = open(&admin, asked.secret_store.into()).await?;
    let manifest = export.manifest(asked.run).await?;
    let members = export.members(&manifest, &asked.passphrase).await?;
    if !asked.unsigned {
        export.require_signature(&manifest, &asked.passphrase).await?;
    }
    admin.objects.require_format(cobble_objects::Format::RELEASE_0_6)?;
    admin.cluster.catch_up().boxed().await?;
    let founder = admin.cluster.founder().to_string();
    let is_foreign = export.is_foreign(&manifest, (&admin.objects, &founder)).boxed().await?;
    let began = manifest.began.filter(|_| is_foreign);
    let done = members.restore(&admin.objects, began, asked.dry_run).await.map_err(|error| match error {
        Error::Cluster(error) => error.into(),
        error => Refusal::bad_request(error.to_string()),
    })?;
    let lines = |all: Vec<_>| Vec::from_iter(all.into_iter().map(|(name, cause)| format!("account {name}: {cause}")));
    let (mut kept, mut skipped, mut due) = (lines(done.kept), lines(done.flawed), BTreeMap::new());
    let held = admin.front.names.stored();
    for (key, value) in members.settings.into_iter().filter(|_| !asked.no_settings) {
        match held.get(&key) {
            None => drop(due.insert(key, Some(value))),
            Some(held) if *held != value => kept.push(format!("setting {key}: it has another value here")),
            Some(_) => {}
        }
    }
    let mut settings = Vec::new();
    for (key, value) in due {
        let change = BTreeMap::from([(key.clone(), value)]);
        match if asked.dry_run { Ok(held.clone()) } else { admin.front.names.change(&change).boxed().await } {
            Ok(_) => settings.push(key),
            Err(cobble_names::ChangeError::Cluster(error)) => return Err(error.into()),
            Err(cobble_names::ChangeError::Invalid(error)) => skipped.push(format!("setting {key}: {error}")),
        }
    }
    Ok(Json(RestoredAccounts {
        new: done.new,
        unchanged: done.unchanged,
        settings,
        kept,
        closed: lines(done.closed),
        skipped,
    }))
}
