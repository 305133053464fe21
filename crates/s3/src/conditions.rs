//! Conditional requests. Reads are judged here, in the order that RFC 9110 gives: a condition on the ETag overrides the one on the date.

use cobble_objects::{Bucket, Condition, Date, Etags, Summary};
use hyper::{HeaderMap, header::HeaderValue};

use crate::{
    access::{Action, denied},
    call::Call,
    dates::parse_http_date,
    error::Result,
    headers::text,
};

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Proceed,
    NotModified,
    Failed,
}

/// The names of the four headers: if-match, if-unmodified-since, if-none-match, if-modified-since.
pub(crate) struct Conditions([&'static str; 4]);

pub(crate) const OF_READ: Conditions =
    Conditions(["if-match", "if-unmodified-since", "if-none-match", "if-modified-since"]);

pub(crate) const OF_COPY: Conditions = Conditions([
    "x-amz-copy-source-if-match",
    "x-amz-copy-source-if-unmodified-since",
    "x-amz-copy-source-if-none-match",
    "x-amz-copy-source-if-modified-since",
]);

fn lists(tags: &str, summary: &Summary, weak_too: bool) -> bool {
    let etag = summary.etag.to_string();
    tags.split(',').map(str::trim).any(|tag| {
        let tag = tag.strip_prefix("W/").filter(|_| weak_too).unwrap_or(tag);
        tag == "*" || tag.trim_matches('"') == etag
    })
}

/// `None` if the date cannot be read, in which case the condition is passed over. An upload in parts can replace an
/// object that shows a later date than its own, so any date but its own is compared with the upload's end.
fn modified_since(date: &str, summary: &Summary) -> Option<bool> {
    let date = parse_http_date(date)?;
    Some(!summary.is_known_by(date) && summary.modified.seconds() > date.seconds())
}

impl Conditions {
    /// For a request that changes something, and so may pass over no condition.
    pub(crate) fn check_dates(&self, headers: &HeaderMap) -> Result<()> {
        for name in [self.0[1], self.0[3]].into_iter().filter(|name| headers.contains_key(*name)) {
            require!(text(headers, name).and_then(parse_http_date).is_some(), InvalidArgument, "{name} is malformed.");
        }
        Ok(())
    }

    pub(crate) fn check(&self, headers: &HeaderMap, summary: &Summary, now: impl Fn() -> Date) -> Outcome {
        let [matching, unmodified, not_matching, modified] = self.0.map(|name| text(headers, name));
        // A date that has not come yet proves nothing, as on S3: an earlier object may have got it from wrong clocks.
        let has_come = |date: Date| date.seconds() <= now().seconds() + 1 || summary.is_known_by(date);
        let modified = modified.filter(|date| parse_http_date(date).is_some_and(has_come));
        let is_same = |tags: Option<&str>, date: Option<&str>, is_for_a_cache| match tags {
            Some(tags) => Some(lists(tags, summary, is_for_a_cache)),
            None => modified_since(date?, summary).map(|modified| !modified),
        };
        if is_same(matching, unmodified, false) == Some(false) {
            Outcome::Failed
        } else if is_same(not_matching, modified, true) == Some(true) {
            Outcome::NotModified
        } else {
            Outcome::Proceed
        }
    }
}

/// A client that quotes every ETag also quotes the star. Taken for an ETag, it would let a creation replace an object.
pub(crate) fn etags(list: &str) -> Etags {
    let tags: Vec<String> = list.split(',').map(|tag| tag.trim().trim_matches('"').into()).collect();
    if tags.iter().any(|tag| tag == "*") { Etags::Any } else { Etags::Listed(tags) }
}

/// What a request that stores or deletes an object demands of the one that is there. Unlike a read's, a condition that
/// cannot be understood is refused.
pub(crate) fn of_change(headers: &HeaderMap) -> Result<Condition> {
    fn parse<T>(headers: &HeaderMap, name: &str, parse: impl Fn(&str) -> Option<T>) -> Result<Option<T>> {
        let parse = |value: &HeaderValue| value.to_str().ok().filter(|text| !text.trim().is_empty()).and_then(&parse);
        headers
            .get(name)
            .map(|value| parse(value).ok_or_else(|| refusal!(InvalidArgument, "{name} is malformed.")))
            .transpose()
    }
    Ok(Condition {
        committed: None,
        matches: parse(headers, "if-match", |list| Some(etags(list)))?,
        differs_from: parse(headers, "if-none-match", |list| Some(etags(&list.replace("W/", ""))))?,
        size: parse(headers, "x-amz-if-match-size", |size| size.parse().ok())?,
        modified: parse(headers, "x-amz-if-match-last-modified-time", parse_http_date)?,
        keeps_old_versions: false,
        needs_versioning: headers.contains_key("x-cobble-rewind"),
        original: None,
        origin: None,
        bounds: None,
    })
}

impl Call<'_> {
    /// Returns the condition if the caller may set it. One that names an ETag, a size or a date tells what only a reader
    /// may know.
    pub(crate) fn condition(&self, bucket: &Bucket, key: &str, condition: Condition) -> Result<Condition> {
        if condition.is_none() {
            return Ok(condition);
        }
        let Condition { matches, differs_from, size, modified, .. } = &condition;
        let names_an_etag = [matches, differs_from].into_iter().flatten().any(|etags| *etags != Etags::Any);
        let is_a_read = names_an_etag || size.is_some() || modified.is_some();
        if is_a_read && !self.may(bucket, Action::GET, Some(key))? { Err(denied()) } else { Ok(condition) }
    }
}

/// Whether a download that is being resumed is still of the same object.
pub(crate) fn range_applies(headers: &HeaderMap, summary: &Summary) -> bool {
    text(headers, "if-range").is_none_or(|validator| match parse_http_date(validator) {
        Some(date) => summary.is_known_by(date),
        None => lists(validator, summary, false),
    })
}

#[cfg(test)]
mod tests {
    use super::{Outcome::*, *};

    const OURS: &str = "\"00000000000000000000000000000000\"";
    const BEFORE: &str = "Thu, 01 Jan 1970 00:00:09 GMT";
    const THEN: &str = "Thu, 01 Jan 1970 00:00:10 GMT";

    #[test]
    fn conditions_follow_the_rfc() {
        let summary = Summary {
            size: 0,
            etag: Default::default(),
            modified: Date::from_micros(10_000_500),
            began: None,
            version: cobble_objects::VersionId::Null,
            origin: None,
            is_marker: false,
            class: Default::default(),
        };
        let weak_in_list = format!("\"other\", W/{OURS}");
        for (sent, outcome) in [
            (&[("if-match", OURS), ("if-unmodified-since", BEFORE)][..], Proceed),
            (&[("if-match", &weak_in_list)], Failed),
            (&[("if-unmodified-since", BEFORE)], Failed),
            (&[("if-none-match", &weak_in_list)], NotModified),
            (&[("if-none-match", "\"other\""), ("if-modified-since", THEN)], Proceed),
            (&[("if-modified-since", THEN)], NotModified),
            (&[("if-modified-since", "Thu, 01 Jan 1970 00:00:20 GMT")], NotModified),
            (&[("if-modified-since", "Thu, 01 Jan 1970 01:00:00 GMT")], Proceed),
            (&[("if-modified-since", "yesterday")], Proceed),
        ] {
            let headers = sent.iter().map(|&(name, value)| (name.try_into().unwrap(), value.try_into().unwrap()));
            assert_eq!(OF_READ.check(&headers.collect(), &summary, || Date::from_seconds(20)), outcome, "{sent:?}");
        }
    }
}
