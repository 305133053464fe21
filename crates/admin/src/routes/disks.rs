//! Adding and draining this node's disks.

use std::sync::Arc;

use axum::{Json, extract::State, http::StatusCode};
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes, aside};
use crate::{
    Admin,
    api::{BlockDisk, Drain, NewDisk},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(list_disks, add_disk)).routes(routes!(drain_disk))
}

/// This node's folders for blocks
#[utoipa::path(get, path = "/disks", responses((status = OK, body = Vec<BlockDisk>)))]
async fn list_disks(State(admin): State<Arc<Admin>>) -> Json<Vec<BlockDisk>> {
    Json(admin.machine.block_disks())
}

/// Gives this node another folder for blocks, or calls off its drain. Returns the path under which it is listed
#[utoipa::path(post, path = "/disks", request_body = NewDisk, responses((status = OK, body = String)))]
async fn add_disk(State(admin): State<Arc<Admin>>, Json(disk): Json<NewDisk>) -> Answer<String> {
    let (cluster, capacity) = (admin.cluster.clone(), disk.capacity);
    let path =
        aside(move || admin.machine.add_disk(disk)).await?.map_err(|why| Refusal::new(StatusCode::CONFLICT, why))?;
    if let Some(capacity) = capacity.filter(|_| cluster.layout().is_some()) {
        // So that a `layout apply` which follows at once has it, on any node.
        cluster.set_capacity(capacity, capacity);
        let _ = cluster.publish_own_record().await;
    }
    Ok(Json(path))
}

/// Starts moving a disk's blocks to this node's other disks. Returns the path under which it is listed until it is empty
#[utoipa::path(post, path = "/disks/drain", request_body = Drain, responses((status = OK, body = String)))]
async fn drain_disk(State(admin): State<Arc<Admin>>, Json(drain): Json<Drain>) -> Answer<String> {
    aside(move || admin.machine.drain_disk(drain))
        .await?
        .map(Json)
        .map_err(|why| Refusal::new(StatusCode::CONFLICT, why))
}
