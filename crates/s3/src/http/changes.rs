//! How a request gets into the log of changes, and an upload into its owner's traffic.
//!
//! Invariant: what is logged comes from the rights that the request has relied on, so no operation can forget it. A change
//! is logged if it has succeeded, or has passed its last look and then failed or lost its client. Nothing is taken from the
//! query or the headers but an address, so no signature can get into the log.

use std::net::IpAddr;

use cobble_activity::{Change, Maker};
use hyper::{HeaderMap, StatusCode, header::HeaderValue};
use s3s::header::X_AMZ_VERSION_ID;

use super::{Client, Exchange, Response};
use crate::{
    access::Right,
    admission::Payer,
    call::Context,
    pending::{Grounds, Pending},
};

/// These say that nothing has changed, even after a last look.
const SURE_REFUSALS: [StatusCode; 3] = [StatusCode::FORBIDDEN, StatusCode::NOT_FOUND, StatusCode::PRECONDITION_FAILED];

/// For whom the other end of the connection says that it acts. A proxy puts the address that it has seen last.
pub(super) fn forwarded_for(client: &Client, request: &HeaderMap) -> Option<IpAddr> {
    let last = || request.get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?.rsplit(',').next();
    client.line.told_address().or_else(|| last()?.trim().parse().ok()).map(|address| address.to_canonical())
}

/// It logs when it is dropped, which a request is too if its client leaves.
pub(super) struct LogOnDrop<'a> {
    pub context: &'a Context,
    pub pending: &'a Pending,
    pub exchange: &'a Exchange,
    pub forwarded_for: Option<IpAddr>,
    /// With the version that it names.
    pub answer: Option<(StatusCode, Option<HeaderValue>)>,
}

impl LogOnDrop<'_> {
    pub(super) fn answered(mut self, response: &Response) {
        self.answer = Some((response.status(), response.headers().get(X_AMZ_VERSION_ID).cloned()));
    }

    fn log(&self, Grounds { payer, key, source, rights, batch }: &Grounds) {
        let (Context { objects, activity, .. }, action) = (self.context, self.exchange.operation());
        let via = match key {
            None => "anonymous",
            Some(key) if key.is_sign_in() => "page",
            Some(_) if matches!(payer, Payer::Presigned(_)) => "presigned",
            Some(_) => "key",
        };
        let account = payer.member().and_then(|id| objects.shared_account(id));
        let (status, version) = self.answer.as_ref().map_or((None, None), |(status, id)| (Some(*status), id.as_ref()));
        let is_done = status.is_some_and(|it| it.is_success() || it.is_redirection());
        let has_passed = || self.exchange.presence.as_ref().is_some_and(|presence| presence.has_passed());
        let may_be_done = is_done || status.is_none_or(|it| !SURE_REFUSALS.contains(&it)) && has_passed();
        for (bucket, (_, rights)) in rights {
            let note = |object: &str, version: &str, is_done| {
                let change = Change {
                    time: objects.now(),
                    bucket: bucket.as_str(),
                    key: object,
                    version,
                    action,
                    is_done,
                    via,
                    account: account.as_ref().map_or("", |account| &account.name),
                    account_id: payer.member().unwrap_or_default(),
                    access_key_id: key.as_ref().map_or("", |key| &key.id),
                    address: Some(source.address),
                    forwarded_for: self.forwarded_for,
                };
                activity.changes.note(Maker::Request, change);
            };
            if let Some(batch) = batch {
                batch.iter().for_each(|deletion| note(&deletion.key, &deletion.version, deletion.is_done));
            } else if may_be_done {
                // One object may have needed several rights.
                let mut last = None;
                for object in rights.iter().filter_map(Right::changed_key).filter(|&it| last.replace(it) != Some(it)) {
                    note(object, version.and_then(|id| id.to_str().ok()).unwrap_or_default(), is_done);
                }
            }
        }
    }
}

impl Drop for LogOnDrop<'_> {
    fn drop(&mut self) {
        let Some(grounds) = &*self.pending.grounds.lock() else { return };
        if matches!(self.exchange.operation(), "PutObject" | "UploadPart" | "PostObject") {
            for (bucket, _) in grounds.rights.values() {
                self.context.activity.traffic.of(&bucket.owner).note_upload(self.exchange.bytes_read());
            }
        }
        if !self.context.names.settings().keep_changes_for.is_zero() {
            self.log(grounds);
        }
    }
}
