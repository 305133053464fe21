//! Puts a folder with versions back to a date, by a member's own requests. `page/src/api/rewind.ts` does the same in a browser.
//!
//! Invariant: it only adds versions and delete markers, each on the condition that its key is still as it was listed. So it loses
//! nothing, and another rewind undoes it.

use std::sync::Arc;

use cobble_import::{Address, Fault, Version};
use cobble_objects::{Acl, Date};
use cobble_s3::foreign::{acl_name, encode_path};
use ureq::http::{Method, StatusCode};

use crate::{
    Result, acl,
    client::{Answer, Client, Request, child},
    listing,
    objects::request_for,
};

const CHANGED: &str = "it has changed since it was listed, so it was left as it is";
const NO_VERSIONS: &str =
    "the bucket does not keep older versions, so this could not be undone; turn versioning on first";
/// A copy takes all other headers from its source.
const NOT_COPIED: [&str; 2] = ["x-amz-storage-class", "x-amz-website-redirect-location"];

pub struct Rewind {
    client: Arc<Client>,
    bucket: String,
}

/// A key whose contents are not as they were. A delete marker counts as no object.
pub struct Change {
    pub key: String,
    pub now: Option<Version>,
    pub then: Option<Version>,
}

#[derive(Default)]
pub struct Plan {
    pub changes: Vec<Change>,
    /// That of the newest version of all. Going back to it undoes the changes.
    pub latest: Option<Date>,
}

impl Plan {
    fn add(&mut self, Change { key, now, then }: Change) {
        let [now, then] = [now, then].map(|it| it.filter(|it| !it.is_marker));
        let contents = |it: &Option<Version>| it.as_ref().map(|it| (it.etag.clone(), it.size));
        self.changes.extend((contents(&now) != contents(&then)).then_some(Change { key, now, then }));
    }
}

impl Rewind {
    pub fn new(address: Address, bucket: &str) -> Result<Self, String> {
        cobble_s3::foreign::check_bucket_name(bucket)?;
        Ok(Self { client: Client::new(address, "the store")?.into(), bucket: bucket.into() })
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
            query.push(("prefix", prefix.into()));
            let page = listing::page(&self.client, &self.bucket, true, query).await?;
            for (key, version) in page.versions {
                open.take_if(|it| it.key != key).into_iter().for_each(|it| plan.add(it));
                let change = open.get_or_insert_with(|| Change { key, now: Some(version.clone()), then: None });
                plan.latest = plan.latest.max(Some(version.modified));
                if change.then.is_none() && version.modified.seconds() <= date.seconds() {
                    change.then = Some(version);
                }
            }
            cursor = page.next;
        }
        open.into_iter().for_each(|it| plan.add(it));
        Ok(plan)
    }

    /// The headers by which a copy is as its source.
    async fn as_it_was(&self, key: &str, then: &Version) -> Result<Vec<(&'static str, String)>> {
        let (version, id) = (request_for(&self.bucket, key, then.id.as_deref()), then.id.as_deref().unwrap_or("null"));
        let head = self.client.send(Request { method: Method::HEAD, ..version.clone() });
        let (head, acl) = futures::try_join!(head, self.client.send(version.with("acl", "")))?;
        let source = format!("{}/{}?versionId={}", self.bucket, encode_path(key), encode_path(id));
        let mut headers =
            vec![("x-amz-copy-source", source), ("x-amz-copy-source-if-match", format!("\"{}\"", then.etag))];
        headers.extend(NOT_COPIED.into_iter().filter_map(|name| Some((name, head.header(name)?.to_owned()))));
        // A key that may not read an ACL may not set one either.
        let acl = if acl.status == StatusCode::FORBIDDEN { Acl::Private } else { acl::read(&acl.success()?)?.0 };
        headers.extend((acl != Acl::Private).then(|| ("x-amz-acl", acl_name(acl).to_owned())));
        Ok(headers)
    }

    /// [`Fault::Unfit`] is about this key alone.
    pub async fn make(&self, Change { key, now, then }: &Change) -> Result<()> {
        let (object, only_this) =
            (request_for(&self.bucket, key, None), |fault: Fault| Fault::Unfit(fault.to_string()));
        let (method, mut headers) = match then {
            Some(then) => match self.as_it_was(key, then).await {
                Err(fault @ Fault::Refused(_)) => return Err(only_this(fault)),
                headers => (Method::PUT, headers?),
            },
            None => (Method::DELETE, Vec::new()),
        };
        headers.push(now.as_ref().map_or(("if-none-match", "*".into()), |it| ("if-match", format!("\"{}\"", it.etag))));
        let answer = self.client.send(Request { method, headers, ..object.clone() }).await?;
        // A copy that takes long has its refusal after a 200.
        match (answer.of_error("Code").as_deref(), answer.status.is_success()) {
            (None, true) if answer.header("x-amz-version-id") == Some("null") => {
                Err(Fault::Refused(NO_VERSIONS.into()))
            }
            (None, true) => Ok(()),
            // The answer to an earlier try may have been lost.
            (Some("PreconditionFailed" | "NoSuchKey"), _) => {
                let found = self.client.send(Request { method: Method::HEAD, ..object }).await?;
                is_as_wanted(&found, then.as_ref()).then_some(()).ok_or(Fault::Unfit(CHANGED.into()))
            }
            _ if answer.status.is_server_error() => Err(Fault::Refused(answer.refusal())),
            _ => Err(Fault::Unfit(answer.refusal())),
        }
    }
}

fn is_as_wanted(found: &Answer, wanted: Option<&Version>) -> bool {
    match wanted {
        Some(wanted) => found.header("etag").is_some_and(|etag| etag.trim_matches('"') == wanted.etag),
        None => found.status == StatusCode::NOT_FOUND,
    }
}
