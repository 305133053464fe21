//! How the cluster is, and what this node holds.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Query, State},
    http::StatusCode,
};
use bytes::Bytes;
use cobble_model::PartitionId;
use data_encoding::HEXLOWER;
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    api::{Entries, Overview, Status, Trends},
};

/// Reading an entry loads its body, of up to 16 KiB.
const ENTRIES_PER_PAGE: usize = 1000;
/// Each partition may take a round trip, so a page begins no further one after this long.
const PAGE_TIME: Duration = Duration::from_secs(5);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(status)).routes(routes!(overview)).routes(routes!(trends)).routes(routes!(entries))
}

pub(super) async fn can_serve(State(admin): State<Arc<Admin>>) -> (StatusCode, &'static str) {
    if admin.can_serve() {
        (StatusCode::OK, "serving\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not serving: see `cobble status`\n")
    }
}

/// Whether the data is safe, and which nodes answer
#[utoipa::path(get, path = "/status", responses((status = OK, body = Status)))]
async fn status(State(admin): State<Arc<Admin>>) -> Json<Status> {
    Json(admin.status().await)
}

/// The status, with every node's links, disks and backlog, and what is wrong
#[utoipa::path(get, path = "/overview", responses((status = OK, body = Overview)))]
async fn overview(State(admin): State<Arc<Admin>>) -> Json<Overview> {
    Json(admin.overview().await)
}

/// The whole cluster's waits over a day, and its room
#[utoipa::path(get, path = "/trends", responses((status = OK, body = Trends)))]
async fn trends(State(admin): State<Arc<Admin>>) -> Json<Trends> {
    Json(admin.trends().await)
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
struct Cursor {
    /// The last page's `partition`.
    partition: u16,
    /// The last page's `next`.
    from: String,
}

/// A page of this node's own object entries
#[utoipa::path(get, path = "/entries", params(Cursor), responses((status = OK, body = Entries)))]
async fn entries(State(admin): State<Arc<Admin>>, Query(cursor): Query<Cursor>) -> Answer<Entries> {
    let from = HEXLOWER
        .decode(cursor.from.as_bytes())
        .map_err(|_| Refusal::bad_request("`from` must be the last page's `next`"))?;
    let (mut partition, mut from, mut entries) = (cursor.partition, Bytes::from(from), Vec::new());
    let began = Instant::now();
    while partition < admin.cluster.partitions() && entries.len() < ENTRIES_PER_PAGE && began.elapsed() < PAGE_TIME {
        let page = admin.objects.inspect(PartitionId(partition), from, ENTRIES_PER_PAGE).await?;
        entries.extend(page.entries.iter().map(|entry| serde_json::json!(entry)));
        if page.next.is_none() {
            let next = admin.cluster.next_local_partition(PartitionId(partition + 1)).await?;
            partition = next.map_or(admin.cluster.partitions(), |next| next.0);
        }
        from = page.next.unwrap_or_default();
    }
    let next = (partition < admin.cluster.partitions()).then(|| HEXLOWER.encode(&from));
    Ok(Json(Entries { entries, partition, next }))
}
