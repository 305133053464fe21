//! The links by which members join, or get a lost sign-in back.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use cobble_objects::Invited;
use utoipa_axum::routes;

use super::{Answer, Refusal, Routes};
use crate::{
    Admin,
    api::{Lifetime, MemberLink, NewMember},
    words::date,
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(invite_member)).routes(routes!(sign_in_link))
}

/// Makes an account that has no key, and a link by which one person can join it. The name must be free
#[utoipa::path(post, path = "/member-invitations", request_body = NewMember, responses((status = OK, body = MemberLink)))]
async fn invite_member(State(admin): State<Arc<Admin>>, Json(new): Json<NewMember>) -> Answer<MemberLink> {
    let (quota, lasts) = (new.quota.map(Into::into).unwrap_or_default(), Duration::from_secs(new.expires_in_seconds));
    link(page(&admin)?, admin.objects.invite(&new.name, quota, lasts).await?)
}

/// Makes a new link for an account, and ends its earlier one. Whoever uses it replaces the account's ways to sign in
#[utoipa::path(post, path = "/accounts/{name}/sign-in-link", request_body = Lifetime, responses((status = OK, body = MemberLink)))]
async fn sign_in_link(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Json(Lifetime { expires_in_seconds }): Json<Lifetime>,
) -> Answer<MemberLink> {
    let id = admin.objects.account_named(&name).await?.id;
    link(page(&admin)?, admin.objects.invite_again(&id, Duration::from_secs(expires_in_seconds)).await?)
}

fn page(admin: &Admin) -> Result<String, Refusal> {
    let advice = "links need the address of the members' page: run `cobble settings set page_url=https://HOST`";
    admin.front.names.settings().page_url.clone().map(|page| page.origin).ok_or_else(|| Refusal::bad_request(advice))
}

/// The token follows the `#`, so a program that fetches the link to preview it uses up nothing.
fn link(page: String, Invited { account, token, expires }: Invited) -> Answer<MemberLink> {
    Ok(Json(MemberLink { account, link: format!("{page}/#invitation={token}"), expires: date(expires) }))
}
