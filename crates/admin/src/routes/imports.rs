//! Imports from another S3 store. A run over buckets lasts as long as its client reads the answer.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use cobble_export::Choice;
use cobble_host::runtime::expendable;
use cobble_import::{Address, Event, Request};
use cobble_objects::{AccountState, Date, Fate, Format, ImportStage, IntakeTerms, OldAccount, OldKey, Permits, Scope};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::sync::{Semaphore, mpsc};
use utoipa_axum::routes;

use super::{Answer, Noted, Refusal, Routes, noted};
use crate::{
    Admin,
    api::{self, AccountImport, BucketImport, FinishedImports, ImportedAccount, ImportedKey, Store},
};

/// Each takes up to about 200 MB, and they would only share one line.
static RUNS: Semaphore = Semaphore::const_new(4);
const EVENTS_IN_QUEUE: usize = 256;
const FINISHES_AT_ONCE: usize = 8;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(import_account)).routes(routes!(import_buckets)).routes(routes!(finish))
}

fn read_key(key: api::OldKey) -> Result<OldKey, Refusal> {
    let permits = key.permits.as_deref().map(Permits::from_lines).transpose()?;
    Ok(OldKey {
        id: key.access_key_id,
        secret: key.secret_access_key,
        name: key.name,
        expires: key.expires_at.map(Date::from_seconds),
        is_off: !key.active,
        scope: permits.map(Scope::permitting).unwrap_or_default(),
    })
}

fn describe(fate: &Fate) -> ImportedKey {
    let (fate, cause) = match *fate {
        Fate::New => ("new", None),
        Fate::Same => ("unchanged", None),
        Fate::Changed => ("changed", None),
        Fate::Kept(cause) => ("kept", Some(cause)),
        Fate::Skipped(cause) => ("skipped", Some(cause)),
    };
    ImportedKey { fate: fate.into(), cause: cause.map(Into::into) }
}

/// Takes in a member of another store, whose keys keep their ids and secrets
#[utoipa::path(post, path = "/imports/accounts", request_body = AccountImport, responses((status = OK, body = ImportedAccount)))]
async fn import_account(State(admin): State<Arc<Admin>>, Json(asked): Json<AccountImport>) -> Noted<ImportedAccount> {
    let old = OldAccount {
        name: asked.name,
        is_suspended: asked.suspended,
        claims: Permits::from_lines(&asked.claims)?,
        keys: asked.secret_keys.into_iter().map(read_key).collect::<Result<_, _>>()?,
    };
    let terms = IntakeTerms { is_dry_run: asked.dry_run, merges: asked.merge };
    let done = admin.objects.import_account(&old, terms).boxed().await?;
    let keys = Vec::from_iter(done.fates.iter().map(describe));
    let made = Vec::from_iter(old.keys.iter().zip(&keys).map(|(key, done)| format!("{} {}", done.fate, key.id)));
    let (is_new, changes, suspends) = (done.is_new, done.changes, done.suspends);
    noted(made.join(", "), ImportedAccount { is_new, changes, suspends, keys, unlisted: done.unlisted })
}

fn parse_part(text: &str) -> Result<(u32, u32), Refusal> {
    let numbers = text.split_once('/').and_then(|(part, of)| part.parse::<u32>().ok().zip(of.parse().ok()));
    let part = numbers.filter(|&(part, of)| (1..=of).contains(&part)).map(|(part, of)| (part - 1, of));
    part.ok_or_else(|| Refusal::bad_request("give the part as in 2/5, for the second of five"))
}

/// Copies buckets from another S3 store, or what has changed in them
///
/// The answer has one event in JSON on each line, and `end` is the last. Closing the connection stops the run.
#[utoipa::path(post, path = "/imports/buckets", request_body = BucketImport,
    responses((status = OK, body = String, content_type = "application/x-ndjson")))]
async fn import_buckets(State(admin): State<Arc<Admin>>, Json(asked): Json<BucketImport>) -> Result<Response, Refusal> {
    let address = Address::from(Store {
        url: asked.from,
        region: asked.region,
        access_key_id: asked.access_key_id,
        secret_access_key: asked.secret_access_key,
        session_token: asked.session_token,
        ca_bundle: asked.ca_bundle,
    });
    admin.objects.require_format(Format::RELEASE_0_6)?;
    let owner = match &asked.owner {
        Some(name) => Some(admin.objects.account_named(name).await?),
        None => None,
    };
    if let Some(owner) = owner.as_ref().filter(|it| it.state != AccountState::Active) {
        return Err(Refusal::bad_request(format!(
            "{} is suspended or being deleted; see `cobble account show`",
            owner.name
        )));
    }
    let is_choosy = asked.replace || asked.new_name.is_some() || !asked.only.is_empty();
    if is_choosy && (asked.run.is_none() || asked.buckets.len() != 1 || (asked.replace && asked.new_name.is_some())) {
        return Err(Refusal::bad_request(
            "--only, and either --as or --replace, need an export and exactly one bucket",
        ));
    }
    if asked.new_name.as_ref().is_some_and(|name| asked.buckets.contains(name)) {
        return Err(Refusal::bad_request("give --as a new name, or leave it out"));
    }
    asked.new_name.iter().try_for_each(|name| admin.machine.check_bucket_name(name)).map_err(Refusal::bad_request)?;
    let request = Request {
        only: asked.only,
        replaces: asked.replace,
        owner: owner.map(|account| account.id),
        buckets: asked.buckets,
        is_dry_run: asked.dry_run,
        again: asked.again,
        part: asked.part.as_deref().map(parse_part).transpose()?,
        deletes_freely: asked.delete_freely,
        etags_are_not_md5: asked.etags_are_not_md5,
        agreed_deletions: asked.agreed_deletions,
        grants: asked.grants,
        ..Request::default()
    };
    let objects = admin.objects.clone();
    if asked.run.is_some() {
        let export = super::exports::open(&admin, address).await?;
        let (choice, founder) = (
            Choice { export, run: asked.run, new_name: asked.new_name, passphrase: asked.passphrase },
            admin.cluster.founder(),
        );
        return run_while_read(&admin, |events| {
            cobble_export::restore((objects, founder.to_string()), choice, request, events)
        });
    }
    let source = admin.machine.connect(address).map_err(Refusal::bad_request)?;
    run_while_read(&admin, |events| cobble_import::run(objects, source, request, events))
}

/// Answers with the events of a run, and stops that once nobody reads them.
pub(super) fn run_while_read(
    admin: &Admin,
    run: impl FnOnce(mpsc::Sender<Event>) -> BoxFuture<'static, Result<(), cobble_import::Error>>,
) -> Result<Response, Refusal> {
    let busy = |_| {
        Refusal::new(
            StatusCode::CONFLICT,
            "this node runs enough imports and exports already; let one end, or use another node",
        )
    };
    let (turn, (events, told)) = (RUNS.try_acquire().map_err(busy)?, mpsc::channel(EVENTS_IN_QUEUE));
    let run = run(events.clone());
    let run = async move {
        let outcome = run.await;
        drop(turn);
        let _ = events.send(Event::End { error: outcome.err().map(|error| error.to_string()) }).await;
    };
    let (run, stops_it) = expendable(run).remote_handle();
    admin.cluster.spawn(run);
    let lines = stream::unfold((told, stops_it), |(mut told, stops_it)| async move {
        let line = serde_json::to_string(&told.recv().await?).ok()? + "\n";
        Some((Ok::<_, Infallible>(line), (told, stops_it)))
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

/// Ends imports into buckets for good, which spares their members' deletions a trip
#[utoipa::path(post, path = "/imports/finish", request_body = FinishedImports, responses((status = OK, body = FinishedImports)))]
async fn finish(State(admin): State<Arc<Admin>>, Json(asked): Json<FinishedImports>) -> Answer<FinishedImports> {
    let mut buckets = Vec::new();
    for name in &asked.buckets {
        let bucket = admin.objects.current_bucket(name).await?;
        if bucket.import_stage() < Some(ImportStage::Open) {
            return Err(Refusal::bad_request(format!("nothing has been imported into {name}; leave it out")));
        }
        buckets.push(bucket);
    }
    if asked.buckets.is_empty() {
        buckets = admin.objects.buckets();
        buckets.retain(|bucket| bucket.keeps_traces());
    }
    let (names, objects) = (buckets.iter().map(|bucket| bucket.name.clone()).collect(), &admin.objects);
    let finish = |bucket: Arc<_>| async move { objects.finish_import(&bucket).await }.boxed();
    stream::iter(buckets).map(Ok).try_for_each_concurrent(FINISHES_AT_ONCE, finish).boxed().await?;
    Ok(Json(FinishedImports { buckets: names }))
}
