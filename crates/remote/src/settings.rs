//! A bucket's settings in the other store.

use std::sync::Arc;

use cobble_import::{Fault, Settings};
use cobble_objects::{Document, Setting};
use cobble_s3::foreign;
use futures::future::try_join_all;
use serde::Deserialize;

use crate::{
    Result,
    client::{Answer, Client, Request, child},
};

const DOCUMENTS: [(Document, &str); 6] = [
    (Document::Cors, "cors"),
    (Document::Lifecycle, "lifecycle"),
    (Document::Policy, "policy"),
    (Document::PublicAccessBlock, "publicAccessBlock"),
    (Document::Tagging, "tagging"),
    (Document::Website, "website"),
];

/// S3 has no quotas, so this is MinIO's own call.
const QUOTA_PATH: &str = "minio/admin/v3/get-bucket-quota";

/// Newer releases of MinIO say `size`. Zero is no quota.
#[derive(Deserialize)]
struct Quota {
    quota: u64,
    #[serde(default)]
    size: u64,
}

/// `None` if the bucket has no such setting, or the store has no such feature.
fn if_set(answer: Answer) -> Result<Option<Answer>> {
    let is_unset = match (answer.status.as_u16(), answer.of_error("Code").as_deref()) {
        (_, Some("NoSuchBucket")) => false,
        (404 | 405, Some(_)) | (204 | 501, _) | (_, Some("NotImplemented")) => true,
        _ => false,
    };
    if is_unset { Ok(None) } else { answer.success().map(Some) }
}

pub(crate) async fn read(client: &Arc<Client>, bucket: &str) -> Result<Settings> {
    foreign::check_bucket_name(bucket).map_err(Fault::Unfit)?;
    let ask = |name| client.send(Request::get(bucket).with(name, ""));
    let mut settings = Settings::default();
    if let Some(answer) = if_set(ask("versioning").await?)? {
        let document = answer.xml()?;
        let status = child(document.root_element(), "Status").unwrap_or_default();
        foreign::set_versioning(&mut settings.wanted, status).map_err(Fault::Unfit)?;
    }
    if settings.wanted.versioning.is_some() {
        settings.known.push(Setting::Versioning);
        if let Some(answer) = if_set(ask("object-lock").await?)? {
            foreign::set_lock(&mut settings.wanted, &answer.body).map_err(Fault::Unfit)?;
            settings.known.extend(settings.wanted.lock.map(|_| Setting::Lock));
        }
    }

    let acl = ask("acl");
    let quota = client.send(Request::get(QUOTA_PATH).with("bucket", bucket));
    let answers = try_join_all(DOCUMENTS.map(|(_, name)| ask(name))).await?;
    for ((document, _), answer) in DOCUMENTS.into_iter().zip(answers) {
        let (setting, answer) = (Setting::Document(document), if_set(answer));
        settings.known.extend(answer.is_ok().then_some(setting));
        let set = |answer: Answer| foreign::set_document(&mut settings.wanted, bucket, document, &answer.body);
        let outcome = answer.map_err(|fault| fault.to_string()).and_then(|answer| answer.map_or(Ok(()), set));
        settings.skipped.extend(outcome.err().map(|cause| (setting, cause)));
    }

    if let Ok(answer) = acl.await?.success() {
        (settings.wanted.acl, settings.has_grants) = crate::acl::read(&answer)?;
    }

    // Any other store answers in XML that it has no such object.
    let answer = quota.await?;
    match (serde_json::from_slice(&answer.body), answer.status.as_u16()) {
        (Ok(Quota { quota, size }), 200) => {
            settings.wanted.quota.bytes = Some(quota.max(size)).filter(|&bytes| bytes > 0);
            settings.known.push(Setting::Quota);
        }
        (_, 403) if answer.body.starts_with(b"{") => {
            settings.skipped.push((Setting::Quota, "the source's key lacks the right admin:GetBucketQuota".into()));
        }
        _ => {}
    }
    Ok(settings)
}
