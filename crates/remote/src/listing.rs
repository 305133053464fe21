//! The other store's buckets, and their keys or versions.
//!
//! Invariant: a listing ends only where the store says that it is complete. A page that is not understood is an error.

use std::{cmp::Reverse, sync::Arc};

use cobble_import::{Cursor, Fault, Page, Version, listing::MAX_VERSIONS};
use cobble_objects::Tag;
use cobble_s3::foreign;
use roxmltree::Node;

use crate::{
    Result,
    answer::Wanted,
    client::{Answer, Client, Request, child},
};

fn lacking(what: &str) -> Fault {
    Fault::Refused(format!("the source's listing has no readable {what}"))
}

async fn list(client: &Arc<Client>, request: Request) -> Result<Answer> {
    client.ask(request.wanting(Wanted::Listing)).await?.ok_or_else(|| lacking("page"))
}

pub(crate) async fn buckets(client: &Arc<Client>) -> Result<Vec<String>> {
    let (mut names, mut request) = (Vec::new(), Request::get(""));
    loop {
        let answer = list(client, request).await?;
        let document = answer.xml()?;
        let root = Some(document.root_element()).filter(|it| it.has_tag_name("ListAllMyBucketsResult"));
        let (root, had) = (root.ok_or_else(|| lacking("buckets"))?, names.len());
        let buckets = root.descendants().filter(|it| it.has_tag_name("Bucket"));
        names.extend(buckets.filter_map(|bucket| child(bucket, "Name")).map(str::to_owned));
        match child(root, "ContinuationToken").filter(|token| !token.is_empty() && names.len() > had) {
            Some(token) => request = Request::get("").with("continuation-token", token),
            None => return Ok(names),
        }
    }
}

pub(crate) async fn page(client: &Arc<Client>, bucket: &str, has_versions: bool, query: Cursor) -> Result<Page> {
    // With `metadata`, MinIO shows tags. Other stores pass over it.
    let request = Request { query, ..Request::get(bucket) }.with("encoding-type", "url").with("metadata", "true");
    let request = if has_versions { request.with("versions", "") } else { request.with("list-type", "2") };
    read_page(&list(client, request).await?, has_versions)
}

/// The versions of one key, newest first.
pub(crate) async fn of_key(client: &Arc<Client>, bucket: &str, key: &str, has_versions: bool) -> Result<Vec<Version>> {
    let (mut versions, mut cursor) = (Vec::new(), Cursor::new());
    loop {
        // The delimiter keeps the keys of a folder with the same name from filling the page.
        let query = [&cursor[..], &[("prefix", key.into()), ("delimiter", "/".into())]].concat();
        let Page { versions: rows, next, .. } = page(client, bucket, has_versions, query).await?;
        let is_past = rows.last().is_some_and(|(last, _)| last.as_str() > key);
        versions.extend(rows.into_iter().filter(|(of, _)| of == key).map(|(_, version)| version));
        match next.filter(|_| !is_past && versions.len() <= MAX_VERSIONS) {
            Some(next) if next == cursor => return Err(lacking("end")),
            Some(next) => cursor = next,
            None => return Ok(versions),
        }
    }
}

/// Older Ceph gateways encode a page's keys, but not its marker. So this takes the form that begins with the page's last
/// key, or else the earlier one, which can repeat keys but not jump over any.
fn key_marker(text: &str, last: &str) -> String {
    let forms = decoded(text).into_iter().chain([text.to_owned()]);
    let fitting = forms.clone().find(|it| it.starts_with(last));
    fitting.or_else(|| forms.min()).unwrap_or_default()
}

fn read_page(answer: &Answer, has_versions: bool) -> Result<Page> {
    let document = answer.xml()?;
    let root = document.root_element();
    let is_encoded = child(root, "EncodingType") == Some("url");
    let key_in =
        |node, name| child(node, name).and_then(|text| if is_encoded { decoded(text) } else { Some(text.into()) });
    let mut rows = Vec::new();
    for node in root.children().filter(|it| ["Contents", "Version", "DeleteMarker"].contains(&it.tag_name().name())) {
        let key = key_in(node, "Key").ok_or_else(|| lacking("key"))?;
        rows.push((key, child(node, "IsLatest") == Some("false"), version(node, has_versions)?));
    }
    // Some stores put a page's delete markers after all its versions.
    if !rows.is_sorted_by_key(|(key, is_old, _)| (key, is_old)) {
        rows.sort_by_key(|(key, is_old, version)| (key.clone(), *is_old, Reverse(version.modified)));
    }
    let given = |name| child(root, name).filter(|text| !text.is_empty()).map(str::to_owned);
    let next = match child(root, "IsTruncated") {
        Some("false") => None,
        Some("true") if has_versions => {
            let key = given("NextKeyMarker").ok_or_else(|| lacking("NextKeyMarker"))?;
            let key = if is_encoded { key_marker(&key, rows.last().map_or("", |(last, ..)| last)) } else { key };
            let version = given("NextVersionIdMarker").map(|id| ("version-id-marker", id));
            Some([("key-marker", key)].into_iter().chain(version).collect())
        }
        Some("true") => Some(vec![(
            "continuation-token",
            given("NextContinuationToken").ok_or_else(|| lacking("NextContinuationToken"))?,
        )]),
        _ => return Err(lacking("IsTruncated")),
    };
    Ok(Page { versions: rows.into_iter().map(|(key, _, version)| (key, version)).collect(), next, gaps: Vec::new() })
}

/// As in a form, where a plus is a space.
fn decoded(text: &str) -> Option<String> {
    percent_encoding::percent_decode_str(&text.replace('+', " ")).decode_utf8().ok().map(Into::into)
}

fn version(node: Node, has_versions: bool) -> Result<Version> {
    let is_marker = node.has_tag_name("DeleteMarker");
    let size = if is_marker { Some(0) } else { child(node, "Size").and_then(|size| size.parse().ok()) };
    let tags = child(node, "UserMetadata").map(|_| {
        let pairs = form_urlencoded::parse(child(node, "UserTags").unwrap_or_default().as_bytes());
        let mut tags = Vec::from_iter(pairs.into_owned().map(|(key, value)| Tag { key, value }));
        tags.sort();
        tags
    });
    Ok(Version {
        id: has_versions.then(|| child(node, "VersionId").filter(|id| !id.is_empty()).unwrap_or("null").into()),
        modified: child(node, "LastModified").and_then(foreign::date).ok_or_else(|| lacking("date"))?,
        size: size.ok_or_else(|| lacking("size"))?,
        etag: child(node, "ETag").unwrap_or_default().trim_matches('"').into(),
        is_marker,
        tags,
        row: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(rest: &str) -> Result<Page> {
        let body = format!("<ListVersionsResult>{rest}</ListVersionsResult>").into();
        read_page(&Answer { by: "", status: Default::default(), headers: Default::default(), body }, true)
    }

    #[test]
    fn a_page_that_does_not_say_how_it_ends_is_an_error() {
        let no_date = "<IsTruncated>false</IsTruncated><Version><Key>a</Key><Size>1</Size></Version>";
        for rest in ["", "<IsTruncated>true</IsTruncated>", "<IsTruncated>false</IsTruncated><Version>", no_date] {
            assert!(read(rest).is_err(), "{rest}");
        }
        assert!(read("<IsTruncated>false</IsTruncated>").unwrap().next.is_none());
    }

    #[test]
    fn a_page_goes_on_from_its_last_key_whether_or_not_its_marker_is_encoded() {
        for (marker, last, next) in [
            ("a%252F1", "a%2F1", "a%2F1"),
            ("a%2F1", "a%2F1", "a%2F1"),
            ("a+b", "a b", "a b"),
            ("a+b", "a+b", "a+b"),
            ("a%2Fb%5Bcache%5D", "a/b", "a/b[cache]"),
            ("b%2F", "a", "b%2F"),
        ] {
            assert_eq!(key_marker(marker, last), next);
        }
    }

    #[test]
    fn markers_that_come_apart_from_the_versions_are_put_among_them() {
        let row = |(kind, key, second, is_latest)| {
            format!(
                "<{kind}><Key>{key}</Key><VersionId>{second}</VersionId><IsLatest>{is_latest}</IsLatest><Size>0</Size>\
                 <LastModified>2020-01-01T00:00:0{second}Z</LastModified></{kind}>"
            )
        };
        let rows = [("Version", "a+%2B", 3, true), ("Version", "a+%2B", 1, false), ("Version", "b", 4, true)];
        let rows: String = rows.into_iter().chain([("DeleteMarker", "a+%2B", 2, false)]).map(row).collect();
        let page = read(&format!("<EncodingType>url</EncodingType><IsTruncated>false</IsTruncated>{rows}")).unwrap();
        let order: String = page.versions.into_iter().map(|(key, it)| key + &it.id.unwrap()).collect();
        assert_eq!(order, "a +3a +2a +1b4");
    }
}
