//! A bucket's settings in the other store.

use std::sync::Arc;

use cobble_import::{Fault, Settings};
use cobble_objects::{Document, Setting};
use cobble_s3::foreign;
use futures::{future::join_all, join};
use serde::Deserialize;
use ureq::http::StatusCode;

use crate::{
    Result, acl,
    answer::{Verdict, Wanted},
    client::{Answer, Client, Request, child},
};

const DOCUMENTS: [(Document, &str, Wanted); 6] = [
    (Document::Cors, "cors", Wanted::Document("CORS")),
    (Document::Lifecycle, "lifecycle", Wanted::Document("Lifecycle")),
    (Document::Policy, "policy", Wanted::Json("Statement")),
    (Document::PublicAccessBlock, "publicAccessBlock", Wanted::Document("PublicAccessBlock")),
    (Document::Tagging, "tagging", Wanted::Document("Tagging")),
    (Document::Website, "website", Wanted::Document("Website")),
];
const VERSIONING: Wanted = Wanted::Document("Versioning");

/// S3 has no quotas, so this is MinIO's own call.
const QUOTA_PATH: &str = "minio/admin/v3/get-bucket-quota";

/// Newer releases of MinIO say `size`. Zero is no quota.
#[derive(Deserialize)]
struct Quota {
    quota: u64,
    #[serde(default)]
    size: u64,
}

fn request_for(bucket: &str, name: &'static str, wanted: Wanted) -> Request {
    Request::get(bucket).with(name, "").wanting(wanted)
}

/// Garage answers with an empty 404 for CORS and lifecycle rules that are not set, as a proxy may for anything. That counts
/// if it comes again after a good answer, and only for those two, whose removal opens and deletes nothing.
async fn document(client: &Arc<Client>, bucket: &str, document: Document, request: Request) -> Result<Option<Answer>> {
    if [Document::Cors, Document::Lifecycle].contains(&document) {
        let hasty = Request { is_hasty: true, ..request.clone() };
        let is_empty = |it: &Answer| it.status == StatusCode::NOT_FOUND && it.body.is_empty();
        let first = client.send(hasty.clone()).await?;
        if first.verdict(&request.wants) != Verdict::Foreign {
            return first.found(&request.wants);
        } else if is_empty(&first) {
            client.ask(request_for(bucket, "versioning", VERSIONING)).await?;
            if is_empty(&client.send(hasty).await?) {
                return Ok(None);
            }
        }
    }
    client.ask(request).await
}

/// SeaweedFS answers so once a bucket's rules have been removed.
fn has_no_rule(answer: &Answer) -> bool {
    answer.xml().is_ok_and(|document| document.root_element().first_element_child().is_none())
}

/// `None` if the store has no quotas.
async fn quota(client: &Arc<Client>, bucket: &str) -> Result<Option<Option<u64>>> {
    let request = Request::get(QUOTA_PATH).with("bucket", bucket).wanting(Wanted::Json("quota"));
    let answer = client.send(request.clone()).await?;
    let (is_minio, has_code) = (answer.body.starts_with(b"{"), answer.of_error("Code").is_some());
    match answer.status.as_u16() {
        403 if is_minio && has_code => {
            return Err(Fault::Refused("the source's key lacks the right admin:GetBucketQuota".into()));
        }
        // Any other store answers in XML that it has no such object, or that the key may not read it.
        400..500 if has_code && !is_minio && !answer.is_passing() => return Ok(None),
        // This MinIO is older than its quotas, or runs without them.
        426 if has_code => return Ok(None),
        _ => {}
    }
    let Some(answer) = answer.found(&request.wants)? else { return Ok(is_minio.then_some(None)) };
    let Quota { quota, size } = serde_json::from_slice(&answer.body).map_err(|it| Fault::Refused(it.to_string()))?;
    Ok(Some(Some(quota.max(size)).filter(|&bytes| bytes > 0)))
}

/// Whether the store that gave this policy is MinIO, which reads it otherwise than Amazon does. A proxy may hide its name,
/// and its own calls too. Then only the nameless owner in its ACL shows it.
fn is_minio(policy: &Answer, quota: &Result<Option<Option<u64>>>, acl: &Result<Option<Answer>>) -> Result<bool> {
    const NOBODY: &str = "<Owner><ID></ID><DisplayName></DisplayName></Owner>";
    match (quota, acl) {
        _ if policy.headers.get("server").is_some_and(|it| it.as_bytes().starts_with(b"MinIO")) => Ok(true),
        (Ok(quota), _) => Ok(quota.is_some()),
        (Err(_), Ok(acl)) => Ok(acl.as_ref().is_some_and(|it| String::from_utf8_lossy(&it.body).contains(NOBODY))),
        (Err(_), Err(_)) => Err(Fault::Refused("it cannot be told whether the source is MinIO".into())),
    }
}

/// The cause why a setting is unknown. A store that is away ends the work on its bucket instead.
fn cause_of(fault: Fault) -> Result<String> {
    if let Fault::Unreachable(_) = fault { Err(fault) } else { Ok(fault.to_string()) }
}

pub(crate) async fn read(client: &Arc<Client>, bucket: &str) -> Result<Settings> {
    foreign::check_bucket_name(bucket).map_err(Fault::Unfit)?;
    let ask = |name, wanted| client.ask(request_for(bucket, name, wanted));
    let mut settings = Settings::default();
    if let Some(answer) = ask("versioning", VERSIONING).await? {
        let document = answer.xml()?;
        let status = child(document.root_element(), "Status").unwrap_or_default();
        foreign::set_versioning(&mut settings.wanted, status).map_err(Fault::Unfit)?;
    }
    if settings.wanted.versioning.is_some() {
        settings.known.push(Setting::Versioning);
        if let Some(answer) = ask("object-lock", Wanted::Document("ObjectLock")).await? {
            foreign::set_lock(&mut settings.wanted, &answer.body).map_err(Fault::Unfit)?;
            settings.known.extend(settings.wanted.lock.map(|_| Setting::Lock));
        }
    }

    let documents = DOCUMENTS.map(|(it, name, wanted)| document(client, bucket, it, request_for(bucket, name, wanted)));
    let (answers, acl, quota) =
        join!(join_all(documents), ask("acl", Wanted::Document(acl::ROOT)), quota(client, bucket));
    for ((document, ..), answer) in DOCUMENTS.into_iter().zip(answers) {
        let setting = Setting::Document(document);
        let mut is_minios = false;
        let answer = answer.and_then(|answer| {
            if let Some(policy) = answer.as_ref().filter(|_| document == Document::Policy) {
                is_minios = is_minio(policy, &quota, &acl)?;
            }
            Ok(answer)
        });
        settings.known.extend(answer.is_ok().then_some(setting));
        let cause = match answer {
            Ok(Some(answer)) if document == Document::Lifecycle && has_no_rule(&answer) => None,
            Ok(Some(answer)) if is_minios => {
                let set = foreign::set_policy_of_minio(&mut settings.wanted, bucket, &answer.body);
                set.map(|losses| settings.losses = losses).err()
            }
            Ok(Some(answer)) => foreign::set_document(&mut settings.wanted, bucket, document, &answer.body).err(),
            Ok(None) => None,
            Err(fault) => Some(cause_of(fault)?),
        };
        settings.skipped.extend(cause.map(|cause| (setting, cause)));
    }
    match acl.and_then(|answer| answer.as_ref().map(acl::read).transpose()) {
        Ok(read) => (settings.wanted.acl, settings.has_grants) = read.unwrap_or_default(),
        Err(fault) => settings.unread_acl = Some(cause_of(fault)?),
    }
    match quota {
        Ok(Some(bytes)) => {
            settings.wanted.quota.bytes = bytes;
            settings.known.push(Setting::Quota);
        }
        Ok(None) => {}
        Err(fault) => settings.skipped.push((Setting::Quota, cause_of(fault)?)),
    }
    Ok(settings)
}
