//! Trying whether a site's contact can be reached.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Path, State},
    http::StatusCode,
};
use futures::future::join_all;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{Admin, alerts::channel::Channel};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(test_contact))
}

/// Sends a test message from this node to a site's contact, and returns the ways by which it went
#[utoipa::path(post, path = "/contacts/{site}/test", params(("site" = String, Path)), responses((status = OK, body = Vec<String>)))]
async fn test_contact(State(admin): State<Arc<Admin>>, Path(site): Path<String>) -> Answer<Vec<&'static str>> {
    if admin.cluster.nodes().iter().all(|node| *node.site.0 != site) {
        return Err(Refusal::not_found(format!("there is no site {site:?}; `cobble status` lists the sites")));
    }
    let channels = Channel::all_of(&admin.front.names.settings(), &admin.front.names.label(&site));
    let ways: Vec<_> = channels.iter().map(Channel::name).collect();
    if ways.is_empty() {
        let advice = format!("set `site.{site}.email` or `site.{site}.ntfy` with `cobble settings set`");
        return Err(Refusal::bad_request(format!("{site} has no contact to send to: {advice}")));
    }
    let text = format!("This is only a test. You will be told like this of trouble with a node or a disk in {site}.");
    let sent =
        join_all(channels.into_iter().map(|it| it.send(format!("A test from Cobble for {site}"), text.clone()))).await;
    match ways.iter().zip(sent).find_map(|(way, sent)| Some((way, sent.err()?))) {
        Some((way, why)) => {
            Err(Refusal::new(StatusCode::BAD_GATEWAY, format!("the message did not go by {way}: {why}")))
        }
        None => Ok(Json(ways)),
    }
}
