//! Version ids and delete markers, as requests and responses spell them.

use cobble_objects::{Bucket, Summary, VersionId, Versioning};
use hyper::{
    HeaderMap,
    header::{self, HeaderValue},
};
use s3s::header as amz;

use crate::{
    call::Call,
    dates::http_date,
    error::{Refusal, Result},
    headers::header_value,
};

pub(crate) fn parse(id: Option<&str>) -> Result<Option<VersionId>> {
    Ok(id.map(str::parse).transpose()?)
}

impl Call<'_> {
    /// The version that the request's URL names, if any.
    pub(crate) fn version(&self) -> Result<Option<VersionId>> {
        parse(self.query.get("versionId"))
    }
}

/// The id of a version that was read or changed. A bucket that has never had versioning shows none.
pub(crate) fn shown(bucket: &Bucket, id: VersionId) -> Option<String> {
    (id != VersionId::Null || bucket.versioning().is_some()).then(|| id.to_string())
}

/// The id of a new object. A null version's is left out.
pub(crate) fn shown_as_new(summary: &Summary) -> Option<String> {
    (summary.version != VersionId::Null).then(|| summary.version.to_string())
}

pub(crate) fn add_to_headers(id: Option<String>, headers: &mut HeaderMap) -> Result<()> {
    if let Some(id) = id {
        headers.insert(amz::X_AMZ_VERSION_ID, header_value(id)?);
    }
    Ok(())
}

/// The answer to a request for an object that has found `marker` or nothing. `wanted` is the version that it named.
pub(crate) fn absence(wanted: Option<VersionId>, marker: Option<Summary>) -> Result<Refusal> {
    let mut refusal = match (wanted, marker) {
        (None, _) => refusal!(NoSuchKey, "The specified key does not exist."),
        (Some(_), None) => refusal!(NoSuchVersion, "The specified version does not exist."),
        (Some(_), Some(_)) => refusal!(MethodNotAllowed, "This version is a delete marker, which can only be deleted."),
    };
    if let Some(marker) = marker {
        let mut headers = HeaderMap::from_iter([
            (header::LAST_MODIFIED, header_value(http_date(marker.modified))?),
            (amz::X_AMZ_DELETE_MARKER, HeaderValue::from_static("true")),
        ]);
        headers.extend(wanted.map(|_| (header::ALLOW, HeaderValue::from_static("DELETE"))));
        add_to_headers(Some(marker.id().to_string()), &mut headers)?;
        refusal = refusal.with_headers(headers);
    }
    Ok(refusal)
}

pub(crate) const STATUSES: [(&str, Versioning); 2] =
    [("Enabled", Versioning::Enabled), ("Suspended", Versioning::Suspended)];
