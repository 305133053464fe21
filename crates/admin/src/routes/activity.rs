//! What only all nodes together know: the log of changes, accounts' traffic, and advice.

use std::{net::IpAddr, sync::Arc, time::UNIX_EPOCH};

use axum::{
    Json,
    extract::{Query, State},
    http::StatusCode,
};
use cobble_activity::{MAX_FOUND, Month, Search};
use cobble_model::Date;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes, aside};
use crate::{
    Admin,
    api::{Advice, Changes, UsageReport},
};

/// No key is longer, in bytes.
const MAX_TEXT: usize = 1024;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(changes)).routes(routes!(usage)).routes(routes!(advice))
}

#[derive(Deserialize, IntoParams)]
struct Filter {
    bucket: Option<String>,
    /// The start of the key.
    prefix: Option<String>,
    /// Who signed: the name or the id of an account, or the id of an access key.
    account: Option<String>,
    /// An IP address, of the connection or as forwarded.
    address: Option<String>,
    since: Option<String>,
    /// Changes of this very time are left out.
    until: Option<String>,
    /// At most 1,000, which is the default.
    limit: Option<usize>,
}

fn time(text: Option<String>, otherwise: Date) -> Result<Date, Refusal> {
    let Some(text) = text else { return Ok(otherwise) };
    let time = humantime::parse_rfc3339(&text).ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    time.map(|time| Date::UNIX_EPOCH + time).ok_or_else(|| Refusal::bad_request("write times as 2027-01-31T18:00:00Z"))
}

/// Who has changed objects, when and from where, by the logs of all nodes that answer
#[utoipa::path(get, path = "/changes", params(Filter), responses((status = OK, body = Changes)))]
async fn changes(State(admin): State<Arc<Admin>>, Query(filter): Query<Filter>) -> Answer<Changes> {
    if [&filter.bucket, &filter.prefix, &filter.account].into_iter().flatten().any(|text| text.len() > MAX_TEXT) {
        return Err(Refusal::bad_request(format!("no bucket, key or account has a name of over {MAX_TEXT} bytes")));
    }
    let mut signers = Vec::from_iter(filter.account.filter(|name| !name.is_empty()));
    if let Some(name) = signers.first().cloned() {
        // The log has the name that the account had then.
        let objects = admin.objects.clone();
        let is_meant = move |account: &cobble_objects::Account| account.name.to_lowercase() == name.to_lowercase();
        signers.extend(aside(move || Vec::from_iter(objects.accounts().filter(is_meant).map(|it| it.id))).await?);
    }
    let address = filter.address.map(|text| text.parse::<IpAddr>()).transpose();
    let address = address.map_err(|_| Refusal::bad_request("`address` must be one IP address, with no port"))?;
    let search = Search {
        bucket: filter.bucket.unwrap_or_default(),
        prefix: filter.prefix.unwrap_or_default(),
        signers,
        address: address.map(|address| address.to_canonical()),
        since: time(filter.since, Date::UNIX_EPOCH)?,
        until: time(filter.until, Date::MAX)?,
        limit: filter.limit.unwrap_or(MAX_FOUND).clamp(1, MAX_FOUND) as u32,
    };
    Ok(Json(admin.changes(search).await))
}

#[derive(Deserialize, IntoParams)]
struct Period {
    /// Of the traffic, such as `2027-01`. The present one, if absent.
    month: Option<String>,
}

/// The usage and the traffic of every account that this node has heard of. It may take minutes
#[utoipa::path(get, path = "/usage", params(Period), responses((status = OK, body = UsageReport)))]
async fn usage(State(admin): State<Arc<Admin>>, Query(Period { month }): Query<Period>) -> Answer<UsageReport> {
    let month = month.map(|text| text.parse::<Month>()).transpose().map_err(Refusal::bad_request)?;
    let report = admin.usage_report(month.unwrap_or(Month::of(admin.cluster.now()))).await;
    report.map(Json).ok_or_else(|| Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "the node is stopping"))
}

/// What would be better otherwise, although nothing is failing
#[utoipa::path(get, path = "/advice", responses((status = OK, body = Vec<Advice>)))]
async fn advice(State(admin): State<Arc<Admin>>) -> Json<Vec<Advice>> {
    Json(admin.advice().await)
}
