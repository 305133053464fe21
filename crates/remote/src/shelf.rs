//! A bucket of another store, or a folder in one, as the place of an export.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_export::Shelf;
use cobble_import::{Address, Fault};
use ureq::http::{Method, StatusCode};

use crate::{
    Result,
    client::{Client, Request, child},
};

/// No folder of an export has so many, so a place that has is something else.
const MAX_NAMES: usize = 1_000_000;

pub(crate) struct InBucket {
    client: Arc<Client>,
    bucket: String,
    /// Empty, or with a slash at its end.
    prefix: String,
    region: String,
}

/// The store's own address, and what follows that.
pub fn split_url(url: &str) -> (&str, &str) {
    let host = url.find("://").map_or(0, |at| at + 3);
    let (store, path) = url.split_at(url[host..].find('/').map_or(url.len(), |at| host + at));
    (store, path.trim_matches('/'))
}

/// Whether this message tells of a store that has refused a file for want of room.
pub fn tells_of_a_full_store(message: &str) -> bool {
    message.contains("the export's store answered") && [" 507", "QuotaExceeded"].iter().any(|it| message.contains(it))
}

impl InBucket {
    pub(crate) fn new(address: Address) -> Result<Self, String> {
        let (store, path) = split_url(&address.url);
        let is_plain = |part: &str| !["", ".", ".."].contains(&part) && !part.contains(['?', '#', '%']);
        if !path.split('/').all(is_plain) {
            return Err(
                "give the export as https://HOST/BUCKET or https://HOST/BUCKET/FOLDER, with no ?, # or %".into()
            );
        }
        let (bucket, prefix) =
            path.split_once('/').map_or((path, String::new()), |(it, rest)| (it, format!("{rest}/")));
        let client = Client::new(Address { url: store.into(), ..address.clone() }, "the export's store")?.into();
        Ok(Self { client, bucket: bucket.into(), prefix, region: address.region.clone() })
    }

    fn request(&self, method: Method, name: &str) -> Request {
        Request { method, ..Request::get(&format!("{}/{}{name}", self.bucket, self.prefix)) }
    }
}

#[async_trait]
impl Shelf for InBucket {
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Ok(Some(Bytes::new()));
        }
        let answer = self.client.send(Request { range, ..self.request(Method::GET, name) }).await?;
        match answer.status.as_u16() {
            200 | 206 => Ok(Some(answer.body)),
            404 => Ok(None),
            416 => Ok(Some(Bytes::new())),
            // As a lent folder answers for a file that its disk cannot read.
            422 => Err(Fault::Unfit(answer.of_error("Message").unwrap_or_else(|| answer.refusal()))),
            _ => Err(Fault::Refused(answer.refusal())),
        }
    }

    async fn put(&self, name: &str, body: Bytes, must_be_new: bool) -> Result<bool> {
        let headers = Vec::from_iter(must_be_new.then(|| ("if-none-match", "*".into())));
        let request = Request { body, headers, ..self.request(Method::PUT, name) };
        let mut answer = self.client.send(request.clone()).await?;
        if must_be_new && answer.status == StatusCode::NOT_IMPLEMENTED {
            answer = self.client.send(Request { headers: Vec::new(), ..request }).await?;
        }
        let is_there = must_be_new && answer.status == StatusCode::PRECONDITION_FAILED;
        if is_there { Ok(false) } else { answer.success().map(|_| true) }
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let prefix = format!("{}{folder}{}", self.prefix, if folder.is_empty() { "" } else { "/" });
        let first = Request::get(&self.bucket).with("list-type", "2").with("prefix", &prefix).with("delimiter", "/");
        let (mut names, mut request) = (Vec::new(), first.clone());
        loop {
            let answer = self.client.send(request).await?.success()?;
            let document = answer.xml()?;
            let root = document.root_element();
            let paths =
                root.children().filter_map(|it| child(it, "Key").or(child(it, "Prefix"))?.strip_prefix(&prefix));
            names.extend(paths.map(|it| it.trim_end_matches('/').to_owned()).filter(|it| !it.is_empty()));
            match (child(root, "IsTruncated"), child(root, "NextContinuationToken")) {
                (Some("false"), _) => return Ok(names),
                (_, Some(token)) if names.len() < MAX_NAMES => {
                    request = first.clone().with("continuation-token", token)
                }
                _ => return Err(Fault::Refused(format!("the store's listing of {prefix:?} does not end"))),
            }
        }
    }

    async fn delete(&self, name: &str) -> Result<()> {
        let answer = self.client.send(self.request(Method::DELETE, name)).await?;
        if answer.status == StatusCode::NOT_FOUND { Ok(()) } else { answer.success().map(drop) }
    }

    async fn make(&self) -> Result<()> {
        let bucket = |method| Request { method, ..Request::get(&self.bucket) };
        if self.client.send(bucket(Method::HEAD)).await?.status != StatusCode::NOT_FOUND {
            return Ok(());
        }
        let body = match &*self.region {
            "us-east-1" => String::new(),
            region => format!(
                "<CreateBucketConfiguration><LocationConstraint>{region}</LocationConstraint></CreateBucketConfiguration>"
            ),
        };
        let answer = self.client.send(Request { body: body.into(), ..bucket(Method::PUT) }).await?;
        answer.success().map(drop)
    }
}
