//! Describing a loss, and accepting no more of it than the operator has agreed to.

use std::{collections::BTreeSet, sync::Arc};

use axum::{Json, extract::State, http::StatusCode};
use cobble_cluster::LossSurvey;
use cobble_model::{NodeId, format::digest_of};
use utoipa_axum::routes;

use super::{Noted, Refusal, Routes, layout, noted};
use crate::{
    Admin,
    api::{AcceptLoss, ConfirmedFolder, Loss, LostNode},
    words::{counted, short},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(accept_loss)).routes(routes!(confirm_folder))
}

/// Vouches that this node's folder was only moved, and is no backup, so that it counts beside another copy
#[utoipa::path(post, path = "/layout/confirm-folder", responses((status = OK, body = ConfirmedFolder)))]
async fn confirm_folder(State(admin): State<Arc<Admin>>) -> Noted<ConfirmedFolder> {
    let (released, waiting) = admin.cluster.confirm_folder().await?;
    noted(format!("in {}", counted(released, "partition")), ConfirmedFolder { released, waiting })
}

/// Lets partitions that have lost two replicas for good go on with what is left
#[utoipa::path(post, path = "/layout/accept-loss", request_body = AcceptLoss, responses((status = OK, body = Loss)))]
async fn accept_loss(State(admin): State<Arc<Admin>>, Json(asked): Json<AcceptLoss>) -> Noted<Loss> {
    let survey = admin.cluster.survey_loss().await?;
    let loss = describe(&admin, &survey).await;
    if asked.confirm {
        check_consent(&asked, &loss, survey.gone())
            .map_err(|why| Refusal::new(StatusCode::CONFLICT, format!("nothing was changed: {why}")))?;
        admin.cluster.accept_loss(&survey).await?;
    }
    noted(format!("in {}", counted(loss.partitions.len(), "partition")), loss)
}

async fn describe(admin: &Admin, survey: &LossSurvey) -> Loss {
    let (cluster, lost) = (&admin.cluster, BTreeSet::from_iter(survey.partitions()));
    let plan = if survey.gone().is_empty() { None } else { cluster.plan_after_loss(survey).await.ok() };
    let plan = plan.filter(|plan| !plan.is_empty());
    let change = match &plan {
        Some(plan) => Some(layout::describe(admin, plan, layout::DEFAULT_LINE_MBIT).await),
        None => None,
    };
    let known = cluster.known_nodes();
    let named = |id: &NodeId| {
        let site = known.iter().find(|node| node.id == *id).map(|node| node.site.to_string());
        LostNode { id: id.to_string(), site: site.unwrap_or_else(|| "an unknown site".into()) }
    };
    let affected =
        admin.objects.buckets().into_iter().filter(|bucket| bucket.all_shards().any(|shard| lost.contains(&shard)));
    let (struck, lacks_majority) = (survey.struck(), survey.lacks_majority());
    let next = plan.as_ref().map(|plan| (&plan.layout.nodes, &plan.layout.fail_together));
    Loss {
        id: format!("{:016x}", digest_of(&(&lost, survey.gone(), survey.silent(), &struck, lacks_majority, next))),
        partitions: lost.iter().map(|partition| partition.0).collect(),
        all_partitions: cluster.partitions(),
        buckets: affected.map(|bucket| bucket.name.clone()).collect(),
        shut_out: survey.gone().iter().filter(|&&node| !cluster.is_expelled(node)).map(named).collect(),
        lacks_majority,
        lost_votes: struck.iter().map(named).collect(),
        silent: survey.silent().iter().map(named).collect(),
        change,
    }
}

fn check_consent(asked: &AcceptLoss, loss: &Loss, gone: &[NodeId]) -> Result<(), String> {
    if asked.shown.as_ref().is_some_and(|shown| *shown != loss.id) {
        return Err("the loss is no longer the one that was shown; run this again".into());
    }
    let names_one = |start: &&String| gone.iter().filter(|node| node.to_string().starts_with(*start)).count() == 1;
    if let Some(other) = asked.shut_out.iter().find(|start| start.is_empty() || !names_one(start)) {
        return Err(format!("{other:?} is not the id of one node that is removed and does not answer"));
    }
    if !loss.shut_out.iter().all(|node| asked.shut_out.iter().any(|start| node.id.starts_with(start))) {
        let ids: Vec<&str> = loss.shut_out.iter().map(|node| short(&node.id)).collect();
        return Err(format!(
            "a node that is only cut off looks like one that is gone. Ask somebody at each site. If these will never \
             run again, add --shut-out {}",
            ids.join(",")
        ));
    }
    if loss.lacks_majority && !asked.without_majority {
        return Err("the sites that answer are no majority. If the others are only cut off, they go on serving, and \
                    this would split the cluster for good. Only if you know that they are destroyed, add \
                    --without-majority"
            .into());
    }
    Ok(())
}
