//! Seeing and changing the layout.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Query, State},
    http::StatusCode,
};
use cobble_cluster::Error;
use cobble_model::{Layout, Site, layout::Plan};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Answer, Noted, Refusal, Routes, noted};
use crate::{
    Admin,
    api::{Applied, Change, FailTogether, FinishUpgrade, LayoutNode, LayoutReport, SitePair, Switched, Transfer},
    words::{date, listed},
};

/// About the geometric mean of lines of 20 to 200 Mbit/s, less what members' requests take.
pub(super) const DEFAULT_LINE_MBIT: u32 = 50;
/// A trust list comes into force within seconds of the restart of the last site that it needs. Nobody votes before.
const TRUST_LIST_AWAITED: Duration = Duration::from_secs(10);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(show))
        .routes(routes!(apply))
        .routes(routes!(finish_upgrade))
        .routes(routes!(resume_upgrade))
        .routes(routes!(time_to_confirm, confirm_time))
        .routes(routes!(pair_sites))
}

#[derive(Deserialize, IntoParams)]
struct Assumptions {
    /// What each site's line carries, in Mbit/s, for the estimate of how long a move takes.
    line_mbit: Option<u32>,
}

/// The layout in force, and what applying would change and move
#[utoipa::path(get, path = "/layout", params(Assumptions), responses((status = OK, body = LayoutReport)))]
async fn show(State(admin): State<Arc<Admin>>, Query(assumed): Query<Assumptions>) -> Json<LayoutReport> {
    let (change, refusal) = match admin.cluster.plan_layout().await {
        Ok(plan) if plan.is_empty() => (None, None),
        Ok(plan) => {
            let line_mbit = assumed.line_mbit.unwrap_or(DEFAULT_LINE_MBIT).max(1);
            (Some(describe(&admin, &plan, line_mbit).await), None)
        }
        Err(why) => (None, Some(why.to_string())),
    };
    let layout = admin.cluster.layout().unwrap_or_default();
    let known = admin.cluster.known_nodes().into_iter().map(|node| node.id);
    let left_out = known.filter(|&id| !admin.cluster.is_wanted(&layout, id)).map(|id| id.to_string()).collect();
    Json(LayoutReport {
        version: layout.version,
        partitions: admin.cluster.partitions(),
        moving_partitions: layout.moving_partitions(),
        usable_capacity: layout.usable_capacity(),
        nodes: with_shares(&layout.nodes, &layout),
        fail_together: describe_pairs(&layout),
        change,
        refusal,
        left_out,
    })
}

pub(super) async fn describe(admin: &Admin, plan: &Plan, line_mbit: u32) -> Change {
    let sound = async { if plan.transfers.is_empty() { Default::default() } else { admin.sound_nodes().await } };
    let (partition_bytes, sound) = futures::join!(admin.cluster.stored_bytes_per_partition(), sound);
    let mut by_link = BTreeMap::<_, u32>::new();
    for it in &plan.transfers {
        *by_link.entry((&it.from, &it.to, it.crosses_lines(&sound))).or_default() += it.replicas;
    }
    let transfer = |((from, to, crosses_lines), replicas): ((&Site, &Site, bool), u32)| Transfer {
        from: from.to_string(),
        to: to.to_string(),
        crosses_lines,
        replicas,
        bytes: partition_bytes.saturating_mul(replicas.into()),
    };
    Change {
        id: Some(plan.id()),
        version: plan.layout.version,
        added: with_shares(&plan.added, &plan.layout),
        removed: with_shares(&plan.removed, &plan.layout),
        resized: with_shares(&plan.resized, &plan.layout),
        usable_capacity: plan.layout.usable_capacity(),
        fail_together: Some(describe_pairs(&plan.layout)).filter(|it| plan.regroups_sites || it.exposed_partitions > 0),
        transfers: by_link.into_iter().map(transfer).collect(),
        seconds: plan.duration(partition_bytes, u64::from(line_mbit) * 1_000_000 / 8, &sound).as_secs(),
        line_mbit,
    }
}

fn describe_pairs(layout: &Layout) -> FailTogether {
    let pairs = layout.fail_together.iter().map(|pair| pair.each_ref().map(Site::to_string)).collect();
    FailTogether { pairs, exposed_partitions: layout.exposed_partitions().len() }
}

/// Stages whether two sites are likely to fail together, and so should share no partition
#[utoipa::path(post, path = "/layout/together", request_body = SitePair, responses((status = OK, body = SitePair)))]
async fn pair_sites(State(admin): State<Arc<Admin>>, Json(pair): Json<SitePair>) -> Answer<SitePair> {
    let sites = pair.sites.each_ref().map(|site| Site::from(site.as_str()));
    admin.cluster.stage_failing_together(sites, pair.fail_together).await?;
    Ok(Json(pair))
}

fn with_shares(nodes: &[cobble_model::LayoutNode], layout: &Layout) -> Vec<LayoutNode> {
    let held = layout.replicas_held();
    let describe = |node: &cobble_model::LayoutNode| LayoutNode {
        id: node.id.to_string(),
        site: node.site.to_string(),
        capacity: node.capacity,
        partitions: held.get(&node.id).copied().unwrap_or(0),
    };
    let mut nodes: Vec<_> = nodes.iter().map(describe).collect();
    nodes.sort_by(|a, b| a.site.cmp(&b.site));
    nodes
}

#[derive(Deserialize, IntoParams)]
struct Agreed {
    /// The `id` of the change that was agreed to. Any other is then refused.
    shown: Option<String>,
}

/// Agrees on one new version, without waiting for the move
#[utoipa::path(post, path = "/layout/apply", params(Agreed), responses((status = OK, body = Applied)))]
async fn apply(State(admin): State<Arc<Admin>>, Query(agreed): Query<Agreed>) -> Noted<Applied> {
    let is_up = |site: &Site| admin.cluster.links().iter().any(|link| link.site == *site && link.up);
    let patience = Instant::now() + TRUST_LIST_AWAITED;
    while admin.cluster.awaited_generation().is_some() {
        if Instant::now() > patience {
            let why = "the trust list is not in force yet; this node's log names the sites that have to accept it";
            return Err(Refusal::new(StatusCode::CONFLICT, why));
        }
        sleep(Duration::from_millis(100)).await;
    }
    match admin.cluster.apply_layout(agreed.shown.as_deref()).await {
        Err(Error::NoQuorum { unreachable }) if !unreachable.is_empty() && unreachable.iter().all(is_up) => {
            let why = "which can mean a full disk or a node that has just started; see `cobble doctor`, then try again";
            Err(Refusal::new(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("no vote came from {}, {why}", listed(unreachable)),
            ))
        }
        Err(error) => Err(error.into()),
        Ok(version) => noted(format!("version {version}"), Applied { version }),
    }
}

/// Lets nodes go on restarting into a new release, although one has not come back well. Returns that node's id, if any
#[utoipa::path(post, path = "/upgrade/resume", responses((status = OK, body = Option<String>)))]
async fn resume_upgrade(State(admin): State<Arc<Admin>>) -> Answer<Option<String>> {
    Ok(Json(admin.cluster.resume_restarts().await?.map(|node| node.to_string())))
}

/// Switches the cluster to this node's newest format now. No node can go back afterwards
#[utoipa::path(post, path = "/upgrade/finish", request_body = FinishUpgrade, responses((status = OK, body = Switched)))]
async fn finish_upgrade(State(admin): State<Arc<Admin>>, Json(asked): Json<FinishUpgrade>) -> Answer<Switched> {
    let passed_over = admin.cluster.finish_upgrade(asked.force).await?.iter().map(ToString::to_string).collect();
    Ok(Json(Switched { format: admin.cluster.format().0, passed_over }))
}

/// The time that would be confirmed now. It is refused unless this node's clock and most sites' show it
#[utoipa::path(get, path = "/time/confirm", responses((status = OK, body = String)))]
async fn time_to_confirm(State(admin): State<Arc<Admin>>) -> Answer<String> {
    Ok(Json(date(admin.cluster.time_to_confirm()?)))
}

/// Vouches for the cluster's time, and returns it. Lifecycle rules then go by it, and so do the ends of URLs and keys
#[utoipa::path(post, path = "/time/confirm", responses((status = OK, body = String)))]
async fn confirm_time(State(admin): State<Arc<Admin>>) -> Noted<String> {
    let time = date(admin.objects.confirm_time().await?);
    noted(time.clone(), time)
}
