//! The audit log, and how an act gets into it.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Json,
    extract::{FromRequestParts, Query, State},
    http::request::Parts,
};
use cobble_objects::{Act, ActId, Error, Outcome};
use data_encoding::HEXLOWER;
use percent_encoding::percent_decode;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    api::{self, Acts, OPERATOR_HEADER, Reason},
    words::{date, short},
};

const MAX_NAME: usize = 64;
const MAX_REASON: usize = 200;
const MAX_PAGE: usize = 1000;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(acts))
}

/// Whoever sent a request.
pub(super) struct Operator {
    name: String,
    admin: Arc<Admin>,
}

impl FromRequestParts<Arc<Admin>> for Operator {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, admin: &Arc<Admin>) -> Result<Self, Infallible> {
        let given = request.headers.get(OPERATOR_HEADER).map_or(&[][..], |value| value.as_bytes());
        let name = percent_decode(given).decode_utf8_lossy();
        Ok(Self { name: name.chars().filter(|it| !it.is_control()).take(MAX_NAME).collect(), admin: admin.clone() })
    }
}

impl Operator {
    fn act(&self, action: &str, subject: &str, reason: String, outcome: Outcome) -> Act {
        let (me, time) = (self.admin.cluster.id(), self.admin.cluster.now());
        let node = format!("{} {}", self.admin.host_name_of(me).unwrap_or_default(), short(&me.to_string()));
        let (action, subject) = (action.to_owned(), subject.to_owned());
        Act { time, operator: self.name.clone(), node: node.trim().to_owned(), action, subject, reason, outcome }
    }

    /// Does `work` only once the log has it, so that no crash leaves it done and unrecorded.
    pub(super) async fn on_record<T>(
        &self,
        (action, subject): (&str, &str),
        Reason { reason }: Reason,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Refusal> {
        if reason.chars().count() > MAX_REASON || reason.contains(char::is_control) {
            return Err(Refusal::bad_request(format!("give a reason of one line and at most {MAX_REASON} characters")));
        }
        let mut act = self.act(action, subject, reason, Outcome::Unknown);
        let id = self.admin.objects.log_act(&act).await?;
        let result = work.await;
        act.outcome = match &result {
            Ok(_) => Outcome::Done,
            Err(Error::Cluster(_)) => Outcome::Unknown,
            Err(_) => Outcome::Refused,
        };
        if let Err(error) = self.admin.objects.amend_act(id, &act).await {
            tracing::warn!(%error, "the audit log does not have the outcome of: {action} {subject}");
        }
        Ok(result?)
    }

    /// Adds to the log if that can be reached. For what must also work when the cluster does not.
    pub(super) fn has_done(&self, action: &str, subject: &str) {
        let (act, objects) = (self.act(action, subject, String::new(), Outcome::Done), self.admin.objects.clone());
        self.admin.cluster.spawn(async move {
            if let Err(error) = objects.log_act(&act).await {
                tracing::debug!(%error, "the audit log does not have: {} {}", act.action, act.subject);
            }
        });
    }
}

#[derive(Deserialize, IntoParams)]
struct Cursor {
    /// The last page's `next`.
    after: Option<String>,
    /// At most 1,000, which is the default.
    limit: Option<usize>,
}

/// What operators have done, the latest first
#[utoipa::path(get, path = "/audit", params(Cursor), responses((status = OK, body = Acts)))]
async fn acts(State(admin): State<Arc<Admin>>, Query(Cursor { after, limit }): Query<Cursor>) -> Answer<Acts> {
    let parse = |text: String| ActId::try_from(HEXLOWER.decode(text.as_bytes()).ok()?).ok();
    let wrong = || Refusal::bad_request("`after` must be the last page's `next`");
    let after = after.map(|text| parse(text).ok_or_else(wrong)).transpose()?;
    let limit = limit.unwrap_or(MAX_PAGE).clamp(1, MAX_PAGE);
    let acts = admin.objects.acts(after, limit + 1).await?;
    let next = acts.get(limit).map(|_| HEXLOWER.encode(&acts[limit - 1].0));
    let describe = |(_, Act { time, operator, node, action, subject, reason, outcome })| {
        let outcome = format!("{outcome:?}").to_lowercase();
        api::Act { time: date(time), operator, node, action, subject, reason, outcome }
    };
    Ok(Json(Acts { items: acts.into_iter().take(limit).map(describe).collect(), next }))
}
