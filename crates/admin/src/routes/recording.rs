//! How an act gets into the audit log.
//!
//! Invariant: every request that is not a GET passes through here, so a new route is recorded without asking. It is
//! carried out only once the log has it, unless [`kind_of`] says that it must also work while the log is out of reach.
//! It then waits [on this node's disk](crate::unlogged).

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::{RawPathParams, Request, State},
    http::HeaderMap,
    middleware::Next,
    response::Response,
};
use cobble_objects::{Account, Act, ActId, Log, Outcome};
use percent_encoding::percent_decode;
use serde_json::Value;
use tokio::{
    sync::{Semaphore, oneshot, watch},
    time::{sleep, timeout},
};

use super::{Refusal, strict::Understood};
use crate::{
    Admin,
    api::OPERATOR_HEADER,
    words::{date, short},
};

const MAX_NAME: usize = 64;
const MAX_REASON: usize = 200;
/// In characters, for each of an act's target, its fields, and what it made.
const MAX_DETAIL: usize = 400;
/// For the log, where an act or its answer need not wait for it.
const PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// The acts that wait in memory for the log to come back.
static WAITING: Semaphore = Semaphore::const_new(10_000);

/// A part of a response, by which a handler adds to the act's subject what only it knows, such as a new key's id.
#[derive(Clone)]
pub(super) struct Made(pub String);

#[derive(Clone, Copy, PartialEq)]
enum Order {
    LogFirst,
    /// It mends the cluster, or shuts out a thief or a flood.
    Urgent,
}

/// `None` for what changes nothing.
fn kind_of<'a>(route: &'a str, body: &Value) -> Option<(&'a str, Log, Order)> {
    use Order::{LogFirst, Urgent};
    Some(match route.trim_start_matches("/v1/") {
        "catch-up" | "trust-list/draft" => return None,
        "layout/accept-loss" if body["confirm"] == false => return None,
        "accounts" => ("create account", Log::Accounts, LogFirst),
        "member-invitations" => ("invite member", Log::Accounts, LogFirst),
        "accounts/{name}/sign-in-link" => ("make sign-in link", Log::Keys, LogFirst),
        "keys" if body["account"].is_null() => ("create account", Log::Accounts, LogFirst),
        "keys" => ("create key", Log::Keys, LogFirst),
        "keys/{id}/rotate" => ("rotate key", Log::Rotations, Urgent),
        "accounts/{name}/rotate" => ("rotate account", Log::Rotations, Urgent),
        "accounts/{name}/quota" | "keys/{id}/quota" => ("set account quota", Log::Quotas, Urgent),
        "buckets/{name}/quota" => ("set bucket quota", Log::Quotas, Urgent),
        "default-quota" => ("set default quota", Log::Main, Urgent),
        "keys/{id}/expire" => ("expire key", Log::Main, Urgent),
        "keys/{id}/revoke" => ("revoke key", Log::Main, Urgent),
        "accounts/{name}/rename" => ("rename account", Log::Main, LogFirst),
        "accounts/{name}/suspend" => ("suspend account", Log::Main, LogFirst),
        "accounts/{name}/restore" => ("restore account", Log::Main, LogFirst),
        "accounts/{name}/delete" => ("delete account", Log::Main, LogFirst),
        "buckets/{name}/suspend" => ("suspend bucket", Log::Main, LogFirst),
        "buckets/{name}/restore" => ("restore bucket", Log::Main, LogFirst),
        "buckets/{name}/delete" => ("delete bucket", Log::Main, LogFirst),
        "buckets/{name}/grants" => ("set grant", Log::Main, Urgent),
        "buckets/{name}/domains" => ("set domain", Log::Main, LogFirst),
        "buckets/{name}/move" => ("move bucket", Log::Main, Urgent),
        "imports/accounts" | "imports/buckets" | "imports/exported-accounts" if body["dry_run"] == true => return None,
        "imports/accounts" => ("import account", Log::Accounts, LogFirst),
        "imports/buckets" => ("import buckets", Log::Main, LogFirst),
        "imports/exported-accounts" => ("restore accounts", Log::Main, LogFirst),
        "exports" => ("export", Log::Main, LogFirst),
        "imports/finish" => ("finish import", Log::Main, LogFirst),
        "settings" => ("change settings", Log::Main, Urgent),
        "contacts/{site}/test" => ("test contact", Log::Main, Urgent),
        "disks" => ("add disk", Log::Main, Urgent),
        "disks/drain" => ("drain disk", Log::Main, Urgent),
        "certificates/renew" => ("renew certificate", Log::Main, Urgent),
        "invitations" => ("invite", Log::Main, Urgent),
        "rejoin" => ("rejoin cluster", Log::Main, Urgent),
        "nodes/{id}/remove" => ("remove node", Log::Main, Urgent),
        "nodes/{id}/restore" => ("restore node", Log::Main, Urgent),
        "nodes/{id}/expel" => ("expel node", Log::Main, Urgent),
        "layout/together" => ("pair sites", Log::Main, Urgent),
        "layout/apply" => ("apply layout", Log::Main, Urgent),
        "layout/accept-loss" => ("accept loss", Log::Main, Urgent),
        "layout/confirm-folder" => ("confirm folder", Log::Main, Urgent),
        "upgrade/finish" => ("finish upgrade", Log::Main, Urgent),
        "upgrade/resume" => ("resume upgrade", Log::Main, Urgent),
        "time/confirm" => ("confirm time", Log::Main, Urgent),
        other => (other, Log::Main, LogFirst),
    })
}

pub(super) async fn record(
    State(admin): State<Arc<Admin>>,
    Extension(asked): Extension<Understood>,
    targets: RawPathParams,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let Some((action, log, order)) = kind_of(&asked.route, &asked.body).filter(|_| !request.method().is_safe()) else {
        return Ok(next.run(request).await);
    };
    let reason = asked.body["reason"].as_str().unwrap_or_default().to_owned();
    if reason.chars().count() > MAX_REASON || reason.contains(char::is_control) {
        return Err(Refusal::bad_request(format!("give a reason of one line and at most {MAX_REASON} characters")));
    }
    let targets = targets.iter().map(|(_, it)| name_target(&admin, &asked.route, it));
    let mut act = Act {
        time: admin.cluster.now(),
        operator: operator(request.headers()),
        node: admin.name_in_the_log(),
        action: action.to_owned(),
        subject: targets.chain([fields(&asked)]).fold(String::new(), |subject, part| extended(&subject, &part)),
        reason,
        outcome: Outcome::Unknown,
    };

    let mut id = None;
    if order == Order::LogFirst {
        admin.objects.log_act(log, &mut id, &act).await?;
    }
    let ((latest, to_store), (stored, is_stored), (first, is_first_stored)) =
        (watch::channel(act.clone()), oneshot::channel(), oneshot::channel());
    let number = admin.cluster.random();
    admin.cluster.spawn(keep_stored(admin.clone(), number, log, id, to_store, [first, stored]));
    let has_log = admin.cluster.layout().is_some() && matches!(timeout(PATIENCE, is_first_stored).await, Ok(Ok(())));
    let is_unlogged = id.is_none() && !has_log;
    if is_unlogged {
        admin.unlogged.save(number, log, &act).await;
    }

    let response = next.run(request).await;
    act.outcome = match response.status() {
        status if status.is_success() => Outcome::Done,
        status if status.is_client_error() => Outcome::Refused,
        _ => Outcome::Unknown,
    };
    if let Some(Made(what)) = response.extensions().get() {
        act.subject = extended(&act.subject, what);
    }
    if is_unlogged {
        admin.unlogged.save(number, log, &act).await;
    }
    // Only after this is its file removed.
    latest.send_replace(act);
    if has_log {
        let _ = timeout(PATIENCE, is_stored).await;
    }
    Ok(response)
}

/// Stores the act, unless it has an `id` and so is stored, and then its outcome. It tells of each once that is done.
async fn keep_stored(
    admin: Arc<Admin>,
    number: u64,
    log: Log,
    mut id: Option<ActId>,
    mut act: watch::Receiver<Act>,
    [first, last]: [oneshot::Sender<()>; 2],
) {
    let mut is_stored = id.is_some() || insist(&admin, log, &mut id, &mut act).await;
    if is_stored {
        let _ = first.send(());
    }
    if act.changed().await.is_ok() {
        is_stored |= insist(&admin, log, &mut id, &mut act).await;
    }
    if is_stored {
        admin.unlogged.remove(number);
    }
    let _ = last.send(());
}

/// Tries for as long as the node runs, unless too many acts wait.
async fn insist(admin: &Admin, log: Log, id: &mut Option<ActId>, act: &mut watch::Receiver<Act>) -> bool {
    let (turn, mut pause) = (WAITING.try_acquire(), PATIENCE / 4);
    loop {
        let act = act.borrow_and_update().clone();
        if admin.cluster.layout().is_some() {
            let Err(error) = admin.objects.log_act(log, id, &act).await else { return true };
            if turn.is_err() {
                let Act { time, operator, action, subject, .. } = act;
                tracing::warn!(%error, operator, time = date(time), "the audit log does not have: {action} {subject}");
                return false;
            }
            pause = LONGEST_PAUSE.min(pause * 2);
        } else if turn.is_err() {
            return false;
        }
        sleep(pause).await;
    }
}

fn operator(headers: &HeaderMap) -> String {
    let given = headers.get(OPERATOR_HEADER).map_or(&[][..], |value| value.as_bytes());
    one_line(&percent_decode(given).decode_utf8_lossy(), MAX_NAME)
}

/// A part of the path, as people know it.
fn name_target(admin: &Admin, route: &str, given: &str) -> String {
    let account = Account::id_of(given).and_then(|id| admin.objects.known_account(id));
    match (route.split('/').nth(2), account) {
        (Some("accounts"), Some(account)) => account.name,
        (Some("keys"), Some(account)) => format!("{given} of {}", account.name),
        (Some("nodes"), _) => given.chars().take(short(&admin.cluster.id().to_string()).len()).collect(),
        _ => given.to_owned(),
    }
}

/// Such as `account="ada" name="laptop"`. Each value is cut by itself, so a long one cannot hide the next.
fn fields(Understood { query, body, .. }: &Understood) -> String {
    let is_secret = |name: &str| {
        name == "webhook"
            || ["secret", "password", "passphrase", "token", "ntfy", "smtp_url"].iter().any(|word| name.contains(word))
    };
    let fields =
        body.as_object().into_iter().flatten().filter(|(name, _)| !["reason", "shown"].contains(&name.as_str()));
    let all: Vec<_> = fields
        .map(|(name, value)| (name, value.to_string()))
        .chain(query.iter().map(|(name, value)| (name, value.clone())))
        .collect();
    let room = MAX_DETAIL / all.len().max(1);
    let describe = |(name, value): &(&String, String)| match is_secret(name) || (*name == "from" && value.contains('@'))
    {
        true => format!("{name}=…"),
        false => one_line(&format!("{name}={value}"), room - room.min(2)),
    };
    all.iter().map(describe).collect::<Vec<_>>().join(" ")
}

fn extended(subject: &str, more: &str) -> String {
    let gap = if subject.is_empty() || more.is_empty() { "" } else { " " };
    format!("{subject}{gap}{}", one_line(more, MAX_DETAIL))
}

fn one_line(text: &str, most: usize) -> String {
    let mut letters = text.chars().filter(|it| !it.is_control());
    let line: String = letters.by_ref().take(most).collect();
    if letters.next().is_some() { line + "…" } else { line }
}
