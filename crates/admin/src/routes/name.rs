//! The cluster's settings, its name and its certificates.

use std::sync::Arc;

use axum::{Json, extract::State};
use cobble_names::ChangeError;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    alerts::channel::check_setting,
    api::{Certificate, ClusterSettings, Name, Renewal, SettingsChange},
};

pub(super) fn routes() -> Routes {
    let settings = Routes::new().routes(routes!(settings, change_settings));
    settings.routes(routes!(name)).routes(routes!(certificates)).routes(routes!(renew))
}

/// What is set for the whole cluster
#[utoipa::path(get, path = "/settings", responses((status = OK, body = ClusterSettings)))]
async fn settings(State(admin): State<Arc<Admin>>) -> Json<ClusterSettings> {
    Json(ClusterSettings(admin.front.names.stored()))
}

/// Changes settings on every node, with no restart
#[utoipa::path(post, path = "/settings", request_body = SettingsChange, responses((status = OK, body = ClusterSettings)))]
async fn change_settings(
    State(admin): State<Arc<Admin>>,
    Json(change): Json<SettingsChange>,
) -> Answer<ClusterSettings> {
    for (key, value) in change.0.iter().filter_map(|(key, value)| Some((key, value.as_ref()?))) {
        check_setting(key, value).map_err(|why| Refusal::bad_request(format!("cannot set `{key}`: {why}")))?;
    }
    match admin.front.names.change(&change.0).await {
        Ok(stored) => Ok(Json(ClusterSettings(stored))),
        Err(ChangeError::Invalid(error)) => Err(Refusal::bad_request(error.to_string())),
        Err(ChangeError::Cluster(error)) => Err(error.into()),
    }
}

/// Checks every site's public address and the delegation
#[utoipa::path(get, path = "/name", responses((status = OK, body = Name)))]
async fn name(State(admin): State<Arc<Admin>>) -> Json<Name> {
    admin.front.names.check_now().await;
    Json(admin.front.name())
}

/// This node's certificate files, and every certificate that the cluster has ordered
#[utoipa::path(get, path = "/certificates", responses((status = OK, body = Vec<Certificate>)))]
async fn certificates(State(admin): State<Arc<Admin>>) -> Answer<Vec<Certificate>> {
    let ordered = admin.front.describe(admin.front.certificates.list().await?);
    Ok(Json([admin.front.files(), ordered].concat()))
}

/// Has a certificate ordered now, with a new key
#[utoipa::path(post, path = "/certificates/renew", request_body = Renewal, responses((status = OK)))]
async fn renew(State(admin): State<Arc<Admin>>, Json(Renewal { name }): Json<Renewal>) -> Answer<()> {
    if admin.front.names.settings().acme_email.is_none() {
        return Err(Refusal::bad_request(
            "the cluster orders no certificates: set `acme_email` with `cobble settings`",
        ));
    }
    let Some(name) = name else { return Ok(Json(admin.front.certificates.replace_all().await?)) };
    if admin.front.certificates.renew(&name.to_ascii_lowercase()).await? {
        return Ok(Json(()));
    }
    Err(Refusal::not_found(format!("the cluster has no use for {name}: `cobble certificate list` shows the names")))
}
