//! What earlier imports have brought.

use std::sync::Arc;

use axum::{Json, extract::State};
use cobble_objects::{Account, AccountState, Bucket, Document, ImportStage, Rights};
use utoipa_axum::routes;

use super::{Answer, Routes, aside};
use crate::{
    Admin,
    api::{Grant, ImportedBucket, ImportedMember, ImportedRights},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(imported_rights))
}

/// The imported accounts and buckets that this node has heard of, and their rights
#[utoipa::path(get, path = "/imports/rights", responses((status = OK, body = ImportedRights)))]
async fn imported_rights(State(admin): State<Arc<Admin>>) -> Answer<ImportedRights> {
    aside(move || gather(&admin)).await.map(Json)
}

fn gather(admin: &Admin) -> ImportedRights {
    let now = admin.objects.now();
    let member = |account: Account| ImportedMember {
        works: account.state == AccountState::Active && account.keys.iter().any(|key| key.works_at(now)),
        old_keys: account.imported.old_ids().map(Into::into).collect(),
        claims: account.imported.claims.lines(),
        id: account.id,
        name: account.name,
    };
    let grant = |(id, &Rights { read, write, owner }): (&String, &Rights)| Grant {
        access_key_id: id.clone(),
        account: String::new(),
        read,
        write,
        owner,
    };
    let bucket = |bucket: &Arc<Bucket>| ImportedBucket {
        name: bucket.name.clone(),
        owner: bucket.owner.clone(),
        grants: bucket.settings.grants.iter().map(grant).collect(),
        has_policy: bucket.settings.documents.contains_key(&Document::Policy),
    };
    let is_imported = |it: &&Arc<Bucket>| it.import_stage() >= Some(ImportStage::Open);
    ImportedRights {
        members: admin.objects.accounts().filter(|it| !it.imported.is_empty()).map(member).collect(),
        buckets: admin.objects.buckets().iter().filter(is_imported).map(bucket).collect(),
    }
}
