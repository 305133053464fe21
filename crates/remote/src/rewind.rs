//! Puts a folder with versions back to a date, by a member's own requests. `page/src/api/rewind.ts` does the same in a browser.
//!
//! Invariant: it only adds versions and delete markers, each on the condition that versioning is enabled and its key is still as
//! it was listed. So it loses nothing, and another rewind undoes it. Unless asked to, it opens no file wider than that is now.

use std::sync::Arc;

use cobble_import::{Address, Fault, Version};
use cobble_objects::{Acl, Date};
use cobble_s3::foreign::{acl_name, encode_path};
use futures::{StreamExt, TryStreamExt, stream};
use ureq::http::{Method, StatusCode};

use crate::{
    Result,
    client::{Answer, Client, Request, child},
    listing,
    objects::request_for,
};

const CHANGED: &str = "it has changed since it was listed, so it was left as it is";
const NO_VERSIONS: &str =
    "the bucket does not keep older versions, so this could not be undone; turn versioning on first";
const TOO_OLD: &str = "this node cannot promise that a rewind erases nothing; ask an operator to upgrade it";
/// `s3/src/ops/rewind.rs` says what it asks for.
const REWIND: &str = "x-cobble-rewind";
const COMPARED_AT_ONCE: usize = 32;

pub struct Rewind {
    client: Arc<Client>,
    bucket: String,
    /// Whether a file gets its old ACL although that is wider than its present one.
    publishes: bool,
}

/// A key that is not as it was. A delete marker counts as no object.
pub struct Change {
    pub key: String,
    pub now: Option<Version>,
    pub then: Option<Version>,
    /// What its copy gets.
    pub acl: Acl,
}

#[derive(Default)]
pub struct Plan {
    pub changes: Vec<Change>,
    /// The keys whose old version is more open than they will be, for want of consent. No ACL has a date.
    pub narrower: Vec<String>,
    /// That of the newest version of all. Going back to it undoes the changes.
    pub latest: Option<Date>,
}

/// What a listing does not show of a version.
struct Details {
    etag: String,
    /// Of its headers and tags.
    digest: String,
    /// Private for a key that may not read it, which may not set one either.
    acl: Acl,
}

impl Rewind {
    pub fn new(address: Address, bucket: &str, publishes: bool) -> Result<Self, String> {
        cobble_s3::foreign::check_bucket_name(bucket)?;
        Ok(Self { client: Client::new(address, "the store")?.into(), bucket: bucket.into(), publishes })
    }

    pub async fn check_versioning(&self) -> Result<()> {
        let answer = self.client.send(Request::get(&self.bucket).with("versioning", "")).await?.success()?;
        let is_enabled = child(answer.xml()?.root_element(), "Status") == Some("Enabled");
        is_enabled.then_some(()).ok_or(Fault::Refused(NO_VERSIONS.into()))
    }

    /// For the keys that begin with `prefix`. Dates count in whole seconds, as listings show them.
    pub async fn plan(&self, prefix: &str, date: Date) -> Result<Plan> {
        let (mut plan, mut open, mut cursor) = (Plan::default(), None::<Change>, Some(Vec::new()));
        while let Some(mut query) = cursor {
            query.extend([("prefix", prefix.into()), (REWIND, "true".into())]);
            let (page, mut ended) = (listing::page(&self.client, &self.bucket, true, query).await?, Vec::new());
            for (key, version) in page.versions {
                ended.extend(open.take_if(|it| it.key != key));
                let new = || Change { key, now: Some(version.clone()), then: None, acl: Acl::Private };
                let change = open.get_or_insert_with(new);
                plan.latest = plan.latest.max(Some(version.modified));
                if change.then.is_none() && version.modified.seconds() <= date.seconds() {
                    change.then = Some(version);
                }
            }
            cursor = page.next;
            ended.extend(open.take_if(|_| cursor.is_none()));
            let mut compared = stream::iter(ended).map(|it| self.compare(it)).buffered(COMPARED_AT_ONCE);
            while let Some((change, differs, is_narrower)) = compared.try_next().await? {
                plan.narrower.extend(is_narrower.then(|| change.key.clone()));
                plan.changes.extend(differs.then_some(change));
            }
        }
        Ok(plan)
    }

    /// Of this version, or else of the current one. `None` if it is gone, or if this key may not read it.
    async fn details(&self, key: &str, version: Option<&Version>) -> Result<Option<Details>> {
        let object = request_for(&self.bucket, key, version.and_then(|it| it.id.as_deref()));
        let answer = self.send(Method::HEAD, object, Vec::new()).await?;
        if [StatusCode::FORBIDDEN, StatusCode::NOT_FOUND].contains(&answer.status) {
            return Ok(None);
        }
        let answer = answer.success()?;
        let named = |it: &Acl| answer.header("x-cobble-acl") == Some(&(*it as u8).to_string());
        Ok(Some(Details {
            etag: answer.etag().into(),
            digest: answer.header("x-cobble-digest").ok_or(Fault::Refused(TOO_OLD.into()))?.into(),
            acl: [Acl::AuthenticatedRead, Acl::PublicRead, Acl::PublicReadWrite]
                .into_iter()
                .find(named)
                .unwrap_or_default(),
        }))
    }

    async fn send(&self, method: Method, object: Request, mut headers: Vec<(&'static str, String)>) -> Result<Answer> {
        headers.push((REWIND, "true".into()));
        self.client.send(Request { method, headers, ..object }).await
    }

    fn limit(&self, wanted: Acl, now: Option<&Details>) -> Acl {
        if self.publishes { wanted } else { wanted.min(now.map_or(Acl::Private, |it| it.acl)) }
    }

    /// With whether the key has to change, and whether it will be less open than its old version.
    async fn compare(&self, Change { key, now, then, .. }: Change) -> Result<(Change, bool, bool)> {
        let [now, then] = [now, then].map(|it| it.filter(|it| !it.is_marker));
        let (mut acl, mut is_narrower) = (Acl::Private, false);
        let mut differs = now.as_ref().map(|it| &it.id) != then.as_ref().map(|it| &it.id);
        if let Some(then) = then.as_ref().filter(|_| differs)
            && let Some(old) = self.details(&key, Some(then)).await?
        {
            let has_its_bytes = now.as_ref().is_some_and(|it| (&it.etag, it.size) == (&then.etag, then.size));
            let present = match &now {
                Some(now) if has_its_bytes || old.acl != Acl::Private => self.details(&key, Some(now)).await?,
                _ => None,
            };
            acl = self.limit(old.acl, present.as_ref());
            is_narrower = acl != old.acl;
            differs = !has_its_bytes || present.is_none_or(|it| (it.digest, it.acl) != (old.digest, acl));
        }
        Ok((Change { key, now, then, acl }, differs, is_narrower))
    }

    /// Returns the ACL that the file has got, which is private if the store refuses another. [`Fault::Unfit`] is about this key alone.
    pub async fn make(&self, change: &Change) -> Result<Acl> {
        let Change { key, then, acl, .. } = change;
        // Its owner may have closed it since it was listed.
        let present = if *acl == Acl::Private || self.publishes { None } else { self.details(key, None).await? };
        let mut acl = self.limit(*acl, present.as_ref());
        let mut answer = self.try_to_make(change, acl).await?;
        if acl != Acl::Private && answer.of_error("Code").as_deref() == Some("AccessDenied") {
            acl = Acl::Private;
            answer = self.try_to_make(change, acl).await?;
        }
        // A copy that takes long has its refusal after a 200.
        match (answer.of_error("Code").as_deref(), answer.status.is_success()) {
            (None, true) => Ok(acl),
            (Some("InvalidBucketState"), _) => Err(Fault::Refused(NO_VERSIONS.into())),
            (Some("NotImplemented"), _) => Err(Fault::Refused(TOO_OLD.into())),
            // The answer to an earlier try may have been lost.
            (Some("PreconditionFailed" | "NoSuchKey"), _) => {
                let (found, wanted) = (
                    self.details(key, None).await?,
                    match then {
                        Some(then) => Some(self.details(key, Some(then)).await?.ok_or(Fault::Unfit(CHANGED.into()))?),
                        None => None,
                    },
                );
                let is_as_wanted =
                    found.map(|it| (it.etag, it.digest, it.acl)) == wanted.map(|it| (it.etag, it.digest, acl));
                is_as_wanted.then_some(acl).ok_or(Fault::Unfit(CHANGED.into()))
            }
            _ if answer.status.is_server_error() => Err(Fault::Refused(answer.refusal())),
            _ => Err(Fault::Unfit(answer.refusal())),
        }
    }

    async fn try_to_make(&self, Change { key, now, then, .. }: &Change, acl: Acl) -> Result<Answer> {
        let quoted = |it: &Version| format!("\"{}\"", it.etag);
        let mut headers = vec![now.as_ref().map_or(("if-none-match", "*".into()), |it| ("if-match", quoted(it)))];
        if let Some(then) = then {
            let id = encode_path(then.id.as_deref().unwrap_or("null"));
            headers.push(("x-amz-copy-source", format!("{}/{}?versionId={id}", self.bucket, encode_path(key))));
            headers.push(("x-amz-copy-source-if-match", quoted(then)));
            headers.extend((acl != Acl::Private).then(|| ("x-amz-acl", acl_name(acl).to_owned())));
        }
        let method = if then.is_some() { Method::PUT } else { Method::DELETE };
        self.send(method, request_for(&self.bucket, key, None), headers).await
    }
}
