//! Uploads from a browser's form (POST Object).
//!
//! The fields before the file stand for a PUT's headers. A member signs a policy, which says until when the form may be
//! used and what each field may hold; a field that it does not mention is refused. `s3s` can parse these forms too, but
//! it drops the `acl` and `tagging` fields, holds a form of unknown length in memory, and reads this machine's clock.

use std::{collections::BTreeMap, fmt::Display};

use bytes::Bytes;
use data_encoding::BASE64;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use hyper::{
    HeaderMap, Method, StatusCode,
    header::{CONTENT_TYPE, HeaderValue, LOCATION},
};
use s3s::{
    Body,
    dto::{PostResponse, Tagging},
    post_policy::{PostPolicy, PostPolicyCondition},
};
use s3s_sigv4::{AmzDate, CredentialV4};

use super::{
    Client, Exchange, Request, Response,
    form_parts::{File, MAX_FIELDS, open, utf8},
    identify, names, response,
    signature::{Keyring, Keys, V4_ALGORITHM, check_end, check_match, check_v2_is_on},
};
use crate::{
    access::MAX_KEY_BYTES,
    admission::Payer,
    attributes::{MAX_OBJECT_TAGS, tags_from_xml},
    call::{Call, Context, Query},
    dates::from_timestamp,
    error::Result,
    headers::{header_name, header_value, location, text},
    intake::Claims,
    json,
    ops::object::Destination,
    rules::{from_xml, to_xml},
    strict::{grammar, operations, xml},
    unsupported,
};

const FILE_NAME: &str = "${filename}";

pub(super) fn is_form(request: &Request) -> bool {
    let starts_as_form = |kind: &str| kind.trim_start().to_ascii_lowercase().starts_with("multipart/form-data");
    // An upload in parts may be given any content type.
    let is_of_an_upload = || {
        let query = Query::parse(request.uri().query());
        query.has("uploads") || query.has("uploadId")
    };
    request.method() == Method::POST
        && text(request.headers(), CONTENT_TYPE).is_some_and(starts_as_form)
        && !is_of_an_upload()
}

/// The fields before the file, by their names in lower case.
struct Fields(BTreeMap<String, String>);

impl Fields {
    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    fn required(&self, name: &str) -> Result<&str> {
        self.get(name).ok_or_else(|| refusal!(InvalidArgument, "The form needs a field called {name} before its file."))
    }

    /// The id of the access key that signed the policy, if there is one.
    async fn signer(&self, keys: &impl Keys) -> Result<Option<String>> {
        let (id, sent, computed) = if self.get("x-amz-credential").or(self.get("x-amz-signature")).is_some() {
            require!(self.required("x-amz-algorithm")? == V4_ALGORITHM, InvalidArgument, "Unknown algorithm.");
            let credential = CredentialV4::parse(self.required("x-amz-credential")?).ok();
            let date = AmzDate::parse(self.required("x-amz-date")?).ok();
            let (credential, date) =
                credential.zip(date).ok_or_else(|| refusal!(InvalidArgument, "Bad credential or date."))?;
            let (policy, sent) = (self.required("policy")?, self.required("x-amz-signature")?);
            let secret = keys.secret(credential.access_key_id).await?;
            let computed = s3s_sigv4::calculate_signature(policy, secret.expose(), &date, credential.aws_region, "s3");
            (credential.access_key_id, sent, computed)
        } else if self.get("awsaccesskeyid").or(self.get("signature")).or(self.get("policy")).is_some() {
            check_v2_is_on(keys)?;
            let (id, policy, sent) =
                (self.required("awsaccesskeyid")?, self.required("policy")?, self.required("signature")?);
            (id, sent, s3s_sigv2::calculate_signature(keys.secret(id).await?.expose(), policy))
        } else {
            return Ok(None);
        };
        check_match(sent, &computed)?;
        Ok(Some(id.to_owned()))
    }

    /// Checks the fields against the policy, and returns the least and the most bytes that it allows the file.
    fn obey(&self, policy: &PostPolicy) -> Result<(u64, u64)> {
        let (mut sizes, mut mentioned) = ((0, u64::MAX), Vec::new());
        for condition in &policy.conditions {
            let (name, holds) = match condition {
                PostPolicyCondition::Eq { field, value } => (field, self.get(field) == Some(value)),
                PostPolicyCondition::StartsWith { field, prefix } => {
                    let value = self.get(field).unwrap_or_default();
                    // A browser goes by the last of several content types, so each must fit.
                    let mut values = value.split(|char| char == ',' && field == "content-type");
                    (field, values.all(|value| value.starts_with(prefix)))
                }
                PostPolicyCondition::ContentLengthRange { min, max } => {
                    sizes = (sizes.0.max(*min), sizes.1.min(*max));
                    continue;
                }
            };
            require!(holds, AccessDenied, "The form's policy does not allow this {name}.");
            mentioned.push(name);
        }
        for name in self.0.keys() {
            let is_exempt = matches!(name.as_str(), "policy" | "signature" | "x-amz-signature" | "awsaccesskeyid");
            // A checksum can only make an upload fail, and cannot be known when the form is signed.
            let is_harmless = name.starts_with("x-ignore-") || name.starts_with("x-amz-checksum-");
            let is_allowed = is_exempt || is_harmless || mentioned.contains(&name);
            require!(is_allowed, AccessDenied, "The form's policy does not mention the field {name}.");
        }
        Ok(sizes)
    }

    fn as_headers(&self) -> Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for (name, value) in &self.0 {
            match name.as_str() {
                "acl" => headers.insert("x-amz-acl", header_value(value)?),
                "tagging" => {
                    let plain = xml::simplify(value.as_bytes(), &grammar::TAGGING)?;
                    let tags = tags_from_xml(from_xml::<Tagging>(plain.text.as_bytes())?.tag_set, MAX_OBJECT_TAGS)?;
                    let pairs = tags.into_iter().map(|tag| (tag.key, tag.value));
                    let encoded = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
                    headers.insert("x-amz-tagging", header_value(encoded)?)
                }
                _ if ["x-amz-", "content-", "cache-control", "expires", "if-"]
                    .iter()
                    .any(|start| name.starts_with(start)) =>
                {
                    headers.insert(header_name(name)?, header_value(value)?)
                }
                _ => None,
            };
        }
        Ok(headers)
    }
}

fn parse_policy(encoded: &str) -> Result<PostPolicy> {
    let unreadable = |error: &dyn Display| refusal!(InvalidPolicyDocument, "The form's policy cannot be read: {error}");
    let json = utf8(BASE64.decode(encoded.as_bytes()).map_err(|error| unreadable(&error))?)?;
    json::check_no_repeats(json.as_bytes()).map_err(|error| unreadable(&error))?;
    let mut fields: serde_json::Value = serde_json::from_str(&json).map_err(|error| unreadable(&error))?;
    if fields["expiration"].as_str().is_some_and(|date| date.contains(' ')) {
        return Err(unreadable(&"its expiration is not an ISO 8601 date"));
    }
    // S3 reads a size that is written as text too.
    let conditions = fields.get_mut("conditions").and_then(|it| it.as_array_mut()).into_iter().flatten();
    for condition in conditions.filter_map(|it| it.as_array_mut()) {
        if let [name, sizes @ ..] = &mut condition[..]
            && name.as_str().is_some_and(|name| name.eq_ignore_ascii_case("content-length-range"))
        {
            for size in sizes {
                size.as_str().and_then(|text| text.parse::<u64>().ok()).inspect(|&number| *size = number.into());
            }
        }
    }
    PostPolicy::from_json(&fields.to_string()).map_err(|error| unreadable(&error))
}

/// The file's bytes, ending in an error if there are too many or too few.
fn sized(file: File, (least, most): (u64, u64)) -> impl Stream<Item = Result<Bytes>> {
    stream::try_unfold((file, 0), move |(mut file, size)| async move {
        let piece = file.pieces.try_next().await?;
        let size = size + piece.as_ref().map_or(0, |piece| piece.len() as u64);
        require!(size <= most, EntityTooLarge, "The form's policy allows at most {most} bytes.");
        require!(
            size >= least || piece.is_some(),
            EntityTooSmall,
            "The form's policy asks for at least {least} bytes."
        );
        Ok(piece.map(|piece| (piece, (file, size))))
    })
}

/// A form that keeps to its policy, read up to the start of its file.
pub(crate) struct Form {
    pub signer: Option<String>,
    pub key: String,
    pub headers: HeaderMap,
    pub file: BoxStream<'static, Result<Bytes>>,
    fields: Fields,
}

impl Form {
    pub(crate) async fn read(
        body: impl Stream<Item = Result<Bytes, s3s::StdError>> + Send + Unpin + 'static,
        sent_with: &HeaderMap,
        bucket: &str,
        keys: &impl Keys,
    ) -> Result<Self> {
        let (fields, file) = open(body, sent_with).await?;
        let mut fields = Fields(fields);
        let (key, file_name) = (fields.required("key")?, file.name.rsplit(['/', '\\']).next().unwrap_or_default());
        // The name can be asked for many times over.
        let names = key.matches(FILE_NAME).count() * file_name.len();
        require!(names <= MAX_KEY_BYTES, KeyTooLongError, "A key may have {MAX_KEY_BYTES} bytes.");
        let key = key.replace(FILE_NAME, file_name);
        require!(!key.is_empty(), InvalidArgument, "The form's key is empty.");
        let names: usize = fields.0.values().map(|value| value.matches(FILE_NAME).count()).sum();
        require!(
            names * file_name.len() <= MAX_FIELDS,
            MetadataTooLarge,
            "The form repeats the file's name too often."
        );
        fields.0.values_mut().for_each(|value| *value = value.replace(FILE_NAME, file_name));
        fields.0.insert("bucket".into(), bucket.into());
        let signer = fields.signer(keys).await?;
        let sizes = match fields.get("policy") {
            Some(policy) => {
                let policy = parse_policy(policy)?;
                let (end, now) = (from_timestamp(policy.expiration.clone()), keys.now().await?.later);
                check_end(keys, end, now, "The form's policy has expired.").await?;
                fields.obey(&policy)?
            }
            None => (0, u64::MAX),
        };
        Ok(Self { signer, key, headers: fields.as_headers()?, file: sized(file, sizes).boxed(), fields })
    }
}

pub(super) async fn upload(
    context: &Context,
    client: &Client,
    request: Request,
    exchange: &Exchange,
) -> Result<Response> {
    // Until its signature has been read, the form is a stranger's.
    let (stranger, _) = identify(context, client, Ok(None)).await?;
    let Some((bucket, "")) = names::split(context, &request) else {
        return Err(refusal!(MethodNotAllowed, "A form is posted to a bucket."));
    };
    let (request, body) = request.into_parts();
    exchange.name("PostObject");
    let length = hyper::body::Body::size_hint(&body).exact();
    exchange.hold(context.admission.enter(&stranger, Some(2 * MAX_FIELDS as u64)).await?);
    let keys = Keyring::new(context, &stranger);
    let Form { signer, key, headers, file, fields } = Form::read(body, &request.headers, &bucket, &keys).await?;
    let (payer, signing_key) = match keys.signer(signer)? {
        Some(signer) => (Payer::Presigned(signer.account), Some(signer.key.into())),
        None => (stranger, None),
    };
    context.admission.note_signer(&client.slot, &payer);
    exchange.hold(context.admission.enter(&payer, length).await?);
    super::unlisted::check_is_understood(context, &payer, &request, &Default::default()).await?;

    let call = Call::plain(context, payer, signing_key, client.source(&request.headers), headers);
    unsupported::check(&Method::POST, &call.headers)?;
    operations::check_form(request.uri.query(), &request.headers, &call.headers)?;
    let mut destination = Destination::new(&call, &bucket, &key).await?;
    let summary = destination.store(&call, Claims::read(&call.headers)?, file).await?;

    let (mut headers, etag) = (destination.headers(&summary)?, format!("\"{}\"", summary.etag));
    let location = location(&request.headers, &bucket, &key);
    let onward = fields.get("success_action_redirect").or(fields.get("redirect"));
    if let Some(url) = onward.filter(|url| url.parse::<hyper::Uri>().is_ok_and(|url| url.scheme().is_some())) {
        let mut query = form_urlencoded::Serializer::new(String::new());
        let query = query.extend_pairs([("bucket", &bucket), ("key", &key), ("etag", &etag)]).finish();
        headers.insert(LOCATION, header_value(format!("{url}{}{query}", if url.contains('?') { '&' } else { '?' }))?);
        return Ok(response(StatusCode::SEE_OTHER, headers, Body::empty()));
    }
    headers.insert(LOCATION, header_value(&location)?);
    Ok(match fields.get("success_action_status") {
        Some("200") => response(StatusCode::OK, headers, Body::empty()),
        Some("201") => {
            headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
            let created = PostResponse { location: &location, bucket: &bucket, key: &key, etag: &etag };
            response(StatusCode::CREATED, headers, to_xml(&created)?.into())
        }
        _ => response(StatusCode::NO_CONTENT, headers, Body::empty()),
    })
}

#[cfg(test)]
mod tests {

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_field_that_the_policy_does_not_mention_is_refused(
            name in "acl|x-amz-[a-z-]{1,9}|[a-z]{1,4}", value: String,
        ) {
            let policy = r#"{"expiration": "2030-01-01T00:00:00Z", "conditions": [["starts-with", "$key", "up/"]]}"#;
            let policy = PostPolicy::from_json(policy).unwrap();
            let mut fields = Fields([("key".into(), "up/a".into())].into());
            prop_assert!(fields.obey(&policy).is_ok());
            prop_assume!(!value.starts_with("up/"));
            prop_assume!(name != "x-amz-signature" && !name.starts_with("x-amz-checksum-"));
            fields.0.insert(name, value);
            prop_assert!(fields.obey(&policy).is_err());
        }
    }
}
