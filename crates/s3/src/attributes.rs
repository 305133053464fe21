//! An object's attributes, from the headers of the request that stores it and to those of the response that serves it.

use cobble_objects::{Acl, Attributes, Bucket, Field, Summary, Tag};
use hyper::{
    HeaderMap,
    header::{self, HeaderName, HeaderValue},
};
use percent_encoding::percent_decode;
use s3s::{dto, header as amz};

use crate::{
    classes,
    dates::http_date,
    error::Result,
    headers::{encode_path, header_name, header_value, text},
    xml_text,
};

const USER_PREFIX: &str = "x-amz-meta-";

/// All of an object's stored headers together. S3 allows 2 KiB of the member's own, within 8 KiB.
const MAX_FIELD_BYTES: usize = 8 << 10;

pub(crate) const MAX_OBJECT_TAGS: usize = 10;
pub(crate) const MAX_BUCKET_TAGS: usize = 50;

static WELL_KNOWN: [(HeaderName, Field); 7] = [
    (header::CONTENT_TYPE, Field::ContentType),
    (header::CACHE_CONTROL, Field::CacheControl),
    (header::CONTENT_DISPOSITION, Field::ContentDisposition),
    (header::CONTENT_ENCODING, Field::ContentEncoding),
    (header::CONTENT_LANGUAGE, Field::ContentLanguage),
    (header::EXPIRES, Field::Expires),
    (amz::X_AMZ_WEBSITE_REDIRECT_LOCATION, Field::WebsiteRedirect),
];

/// Everything but the checksum and the encryption, which depend on the body.
pub(crate) fn from_headers(headers: &HeaderMap) -> Result<Attributes> {
    let acl = text(headers, amz::X_AMZ_ACL).map(canned_acl).transpose()?.unwrap_or_default();
    let tags = headers.get(amz::X_AMZ_TAGGING).map(HeaderValue::as_bytes).unwrap_or_default();
    require!(percent_decode(tags).decode_utf8().is_ok(), InvalidTag, "Tags must be in UTF-8.");
    let tags = form_urlencoded::parse(tags);
    let tags = checked_tags(tags.into_owned().map(|(key, value)| Tag { key, value }).collect(), MAX_OBJECT_TAGS)?;
    let class = classes::asked(headers)?.map(|class| (Field::Class(class), Vec::new()));
    Ok(Attributes { fields: fields(headers)?.into_iter().chain(class).collect(), tags, acl, ..Attributes::default() })
}

fn fields(headers: &HeaderMap) -> Result<Vec<(Field, Vec<u8>)>> {
    let (mut fields, mut size) = (Vec::new(), 0);
    for (name, value) in headers {
        let field = match name.as_str().strip_prefix(USER_PREFIX) {
            Some(own) => Some(Field::User(own.to_owned())),
            None => WELL_KNOWN.iter().find(|(known, _)| known == name).map(|(_, field)| field.clone()),
        };
        let value = match field {
            None => continue,
            Some(Field::ContentEncoding) => without_transfer_encoding(value.as_bytes()),
            Some(_) => Some(value.as_bytes().to_vec()),
        };
        if let Some((field, value)) = field.zip(value) {
            let is_place = ["/", "http://", "https://"].iter().any(|start| value.starts_with(start.as_bytes()));
            require!(
                field != Field::WebsiteRedirect || is_place,
                InvalidArgument,
                "A redirect must be a path or a URL."
            );
            size += name.as_str().len() + value.len();
            fields.push((field, value));
        }
    }
    require!(size <= MAX_FIELD_BYTES, MetadataTooLarge, "An object's headers may total {MAX_FIELD_BYTES} bytes.");
    Ok(fields)
}

/// `aws-chunked` describes the request and not the object.
fn without_transfer_encoding(encodings: &[u8]) -> Option<Vec<u8>> {
    let kept: Vec<_> = encodings.split(|&byte| byte == b',').filter(|one| one.trim_ascii() != b"aws-chunked").collect();
    Some(kept.join(&b',').trim_ascii().to_vec()).filter(|kept| !kept.is_empty())
}

pub(crate) fn canned_acl(name: &str) -> Result<Acl> {
    Ok(match name {
        // The bucket's owner owns every object, so the ACLs that name them add nothing.
        "" | "private" | "bucket-owner-read" | "bucket-owner-full-control" => Acl::Private,
        "authenticated-read" => Acl::AuthenticatedRead,
        "public-read" => Acl::PublicRead,
        "public-read-write" => Acl::PublicReadWrite,
        "aws-exec-read" | "log-delivery-write" => return Err(refusal!(NotImplemented, "{name} is not supported.")),
        _ => return Err(refusal!(InvalidArgument, "There is no canned ACL called {name}.")),
    })
}

fn checked_tags(mut tags: Vec<Tag>, most: usize) -> Result<Vec<Tag>> {
    tags.sort();
    require!(tags.len() <= most, InvalidTag, "At most {most} tags are allowed.");
    require!(tags.windows(2).all(|pair| pair[0].key != pair[1].key), InvalidTag, "Two tags have the same key.");
    let fits = |tag: &Tag| (1..=128).contains(&tag.key.chars().count()) && tag.value.chars().count() <= 256;
    require!(tags.iter().all(fits), InvalidTag, "A tag's key has 1 to 128 characters, and its value at most 256.");
    let is_text = |tag: &Tag| xml_text::can_carry(&tag.key) && xml_text::can_carry(&tag.value);
    require!(tags.iter().all(is_text), InvalidTag, "A tag cannot hold control characters.");
    Ok(tags)
}

pub(crate) fn tags_from_xml(tags: Vec<dto::Tag>, most: usize) -> Result<Vec<Tag>> {
    let tag = |tag: dto::Tag| Tag { key: tag.key.unwrap_or_default(), value: tag.value.unwrap_or_default() };
    checked_tags(tags.into_iter().map(tag).collect(), most)
}

pub(crate) fn add_to_headers(attributes: &Attributes, headers: &mut HeaderMap) -> Result<()> {
    for (field, value) in &attributes.fields {
        let name = match field {
            Field::Class(class) => {
                headers.insert(amz::X_AMZ_STORAGE_CLASS, HeaderValue::from_static(classes::name(*class)));
                None
            }
            Field::User(own) => Some(header_name(&format!("{USER_PREFIX}{own}"))?),
            _ => WELL_KNOWN.iter().find(|(_, known)| known == field).map(|(name, _)| name.clone()),
        };
        if let Some(name) = name {
            headers.append(name, header_value(value)?);
        }
    }
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("binary/octet-stream"));
    if !attributes.tags.is_empty() {
        headers.insert(amz::X_AMZ_TAGGING_COUNT, attributes.tags.len().into());
    }
    Ok(())
}

/// Says when a lifecycle rule will expire the object, if one will.
pub(crate) fn add_expiry(bucket: &Bucket, key: &str, summary: &Summary, tags: &[Tag], headers: &mut HeaderMap) {
    if let Some((time, rule)) = bucket.settings.expiry(key, summary, tags) {
        // A space reads the same whether or not a client decodes it.
        let id = encode_path(&rule.id).replace("%20", " ");
        let value = header_value(format!(r#"expiry-date="{}", rule-id="{id}""#, http_date(time)));
        headers.extend(value.ok().map(|value| (amz::X_AMZ_EXPIRATION, value)));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn headers_are_served_as_they_came(own in prop::collection::btree_map("[a-z-]{1,9}", "[ -~é]{0,20}", 0..6)) {
            let mut sent = HeaderMap::from_iter([(header::CONTENT_TYPE, HeaderValue::from_static("text/x; a=b"))]);
            for (name, value) in own {
                sent.insert(header_name(&format!("{USER_PREFIX}{name}")).unwrap(), header_value(value).unwrap());
            }
            let mut served = HeaderMap::new();
            add_to_headers(&from_headers(&sent).unwrap(), &mut served).unwrap();
            prop_assert_eq!(served, sent);
        }

        #[test]
        fn any_tagging_header_gives_valid_tags_or_a_refusal(value in "[a-c=&%+0-9é]{0,60}") {
            let headers = HeaderMap::from_iter([(amz::X_AMZ_TAGGING, header_value(value).unwrap())]);
            if let Ok(attributes) = from_headers(&headers) {
                prop_assert!(attributes.tags.len() <= MAX_OBJECT_TAGS);
                prop_assert!(attributes.tags.iter().all(|tag| !tag.key.is_empty()));
            }
        }
    }
}
