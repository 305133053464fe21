//! Reading the audit log.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Query, State},
};
use cobble_objects::{Act, Bookmark, Log};
use data_encoding::HEXLOWER;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    api::{self, Acts},
    own_acts::without_repeats,
    words::date,
};

const MAX_PAGE: usize = 1000;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(acts))
}

#[derive(Deserialize, IntoParams)]
struct Cursor {
    /// The last page's `next`.
    after: Option<String>,
    /// At most 1,000, which is the default.
    limit: Option<usize>,
}

/// What operators and the cluster itself have done, the latest first
#[utoipa::path(get, path = "/audit", params(Cursor), responses((status = OK, body = Acts)))]
async fn acts(State(admin): State<Arc<Admin>>, Query(Cursor { after, limit }): Query<Cursor>) -> Answer<Acts> {
    let parse = |text: String| Bookmark::from_bytes(&HEXLOWER.decode(text.as_bytes()).ok()?);
    let wrong = || Refusal::bad_request("`after` must be the last page's `next`");
    let after = after.map(|text| parse(text).ok_or_else(wrong)).transpose()?.unwrap_or_default();
    let page = admin.objects.acts(after, limit.unwrap_or(MAX_PAGE).clamp(1, MAX_PAGE)).await?;
    let describe = |Act { time, operator, node, action, subject, reason, outcome }| {
        let outcome = format!("{outcome:?}").to_lowercase();
        api::Act { time: date(time), operator, node, action, subject, reason, outcome }
    };
    let describe_dropped = |(log, dropped)| {
        format!("The log has dropped its oldest entries on {} to make room: {dropped} or more.", kind_of(log))
    };
    let describe_doubt = |(log, was_read)| match was_read {
        true => format!("Two copies of the entries on {} are out of reach, so some may be missing.", kind_of(log)),
        false => format!("The entries on {} are out of reach, and are left out.", kind_of(log)),
    };
    let doubts = page.without_quorum.into_iter().map(describe_doubt);
    Ok(Json(Acts {
        items: without_repeats(page.acts).into_iter().map(describe).collect(),
        next: page.next.map(|next| HEXLOWER.encode(next.as_bytes())),
        gaps: page.dropped.into_iter().map(describe_dropped).chain(doubts).collect(),
    }))
}

fn kind_of(log: Log) -> &'static str {
    match log {
        Log::Main => "other acts",
        Log::Accounts => "new accounts",
        Log::Keys => "new keys",
        Log::Rotations => "rotations",
        Log::Quotas => "quotas",
        Log::Members => "members' own acts",
        Log::Cluster => "the cluster's own acts",
    }
}
