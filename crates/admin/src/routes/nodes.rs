//! Letting nodes in, naming them, and shutting them out.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
};
use cobble_cluster::{Draft, NodeRecord, Staged};
use cobble_model::NodeId;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    api::{Invitation, NewInvitation, NewTrustList, Node, TrustListDraft, TrustListNode},
};

/// A slip of the finger must not name a node.
const MIN_ID_DIGITS: usize = 6;

pub(super) fn routes() -> Routes {
    let nodes =
        Routes::new().routes(routes!(node)).routes(routes!(remove)).routes(routes!(restore)).routes(routes!(expel));
    nodes.routes(routes!(catch_up)).routes(routes!(invite)).routes(routes!(rejoin)).routes(routes!(draft_trust_list))
}

/// Makes a join token, which works while this node runs
#[utoipa::path(post, path = "/invitations", request_body = NewInvitation, responses((status = OK, body = Invitation)))]
async fn invite(State(admin): State<Arc<Admin>>, Json(wanted): Json<NewInvitation>) -> Answer<Invitation> {
    let token = admin.cluster.invite(wanted.uses, Duration::from_secs(wanted.valid_seconds)).await?;
    Ok(Json(Invitation { token: token.to_string() }))
}

/// Has this node find its own cluster again, through the node that made a join token
#[utoipa::path(post, path = "/rejoin", request_body = Invitation, responses((status = OK)))]
async fn rejoin(State(admin): State<Arc<Admin>>, Json(invitation): Json<Invitation>) -> Answer<()> {
    Ok(Json(admin.cluster.find_again(&invitation.token.parse()?).await?))
}

/// Has this node learn of every account, key and bucket that there is. It fails without a majority of the sites
#[utoipa::path(post, path = "/catch-up", responses((status = OK)))]
async fn catch_up(State(admin): State<Arc<Admin>>) -> Answer<()> {
    Ok(Json(admin.cluster.catch_up().await?))
}

/// The one node whose id starts like this
#[utoipa::path(get, path = "/nodes/{id}", responses((status = OK, body = Node)))]
async fn node(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<Node> {
    Ok(Json(find(&admin, &id)?.1))
}

/// Stages a node's removal from the layout
#[utoipa::path(post, path = "/nodes/{id}/remove", responses((status = OK, body = Node)))]
async fn remove(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<Node> {
    stage(&admin, &id, Staged::Remove).await
}

#[derive(Deserialize, IntoParams)]
struct Restoring {
    /// Also lifts its expulsion.
    readmit: Option<bool>,
}

/// Undoes a staged removal, or stages the return of a node that was removed or replaced
#[utoipa::path(post, path = "/nodes/{id}/restore", params(Restoring), responses((status = OK, body = Node)))]
async fn restore(
    State(admin): State<Arc<Admin>>,
    Path(id): Path<String>,
    Query(how): Query<Restoring>,
) -> Answer<Node> {
    if how.readmit == Some(true) {
        admin.cluster.readmit(find(&admin, &id)?.0).await?;
    }
    stage(&admin, &id, Staged::Restore).await
}

async fn stage(admin: &Admin, id: &str, change: Staged) -> Answer<Node> {
    let (id, node) = find(admin, id)?;
    admin.cluster.stage(id, change).await?;
    Ok(Json(node))
}

/// Shuts a node out
#[utoipa::path(post, path = "/nodes/{id}/expel", responses((status = OK, body = Node)))]
async fn expel(State(admin): State<Arc<Admin>>, Path(id): Path<String>) -> Answer<Node> {
    let (id, node) = find(&admin, &id)?;
    if id == admin.cluster.id() {
        return Err(Refusal::bad_request("a node cannot expel itself: run this on another node"));
    }
    admin.cluster.expel(id).await?;
    Ok(Json(node))
}

/// Proposes the nodes to trust after a theft. Only a node's own operator can make it accept them
#[utoipa::path(post, path = "/trust-list/draft", request_body = NewTrustList, responses((status = OK, body = TrustListDraft)))]
async fn draft_trust_list(State(admin): State<Arc<Admin>>, Json(wanted): Json<NewTrustList>) -> Answer<TrustListDraft> {
    let stolen = wanted.stolen.iter().map(|id| Ok(find(&admin, id)?.0)).collect::<Result<Vec<_>, Refusal>>()?;
    let Draft { trust_list, left_out } =
        admin.cluster.draft_trust_list(&stolen, Duration::from_secs(wanted.since_seconds))?;
    let left_out = left_out.into_iter().map(|(node, why)| (node, Some(why.to_owned())));
    let describe = |(NodeRecord { id, site, capacity, addresses, .. }, left_out)| TrustListNode {
        id: id.to_string(),
        site: site.to_string(),
        capacity,
        addresses,
        left_out,
    };
    let nodes = trust_list.nodes.into_iter().map(|node| (node, None)).chain(left_out).map(describe).collect();
    Ok(Json(TrustListDraft { generation: trust_list.number, founder: trust_list.founder.to_string(), nodes }))
}

fn find(admin: &Admin, start: &str) -> Result<(NodeId, Node), Refusal> {
    let known = admin.cluster.known_nodes().into_iter().map(|node| (node.id, node.site));
    let mut matching = known.filter(|(id, _)| id.to_string().starts_with(start));
    match (matching.next(), matching.next()) {
        (Some((id, site)), None) if start.len() >= MIN_ID_DIGITS => {
            Ok((id, Node { id: id.to_string(), site: site.to_string() }))
        }
        (Some(_), _) => Err(Refusal::bad_request(format!("{start} is too little of a node's id: give more of it"))),
        (None, _) => Err(Refusal::not_found(format!("no node's id starts with {start}: `cobble status` lists them"))),
    }
}
