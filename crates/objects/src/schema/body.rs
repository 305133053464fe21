//! The body of an object's entry: its attributes, and then either a manifest of its blocks or its bytes.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use cobble_model::{fixture, record};
use serde::{Deserialize, Serialize};

use crate::{Attributes, Error, Field, Result, schema::object::Manifest};

#[derive(Serialize, Deserialize)]
enum Body<'a> {
    V1(Cow<'a, Attributes>, Option<Arc<Manifest>>),
    /// It begins with an index into [`MEDIA_TYPES`], and the attributes lack that field.
    V2(u8, Attributes, Option<Arc<Manifest>>),
}

record!(const BODY: enum Body<'static> = "body of an object");

/// What SDKs and backup tools send by default, and what photo libraries and websites mostly hold. Nearly every object
/// has one of these, on three disks and in every reply that crosses a line.
const MEDIA_TYPES: [&str; 24] = [
    "application/octet-stream",
    "binary/octet-stream",
    "application/json",
    "application/pdf",
    "application/xml",
    "application/zip",
    "image/jpeg",
    "image/png",
    "image/svg+xml",
    "image/webp",
    "text/css",
    "text/html",
    "text/javascript",
    "text/plain",
    "text/plain; charset=utf-8",
    "video/mp4",
    "application/gzip",
    "application/x-tar",
    "font/woff2",
    "image/avif",
    "image/gif",
    "image/heic",
    "text/html; charset=utf-8",
    "video/quicktime",
];

fixture!("media types of format 6", bytes MEDIA_TYPES[..16].join(" ").as_bytes());
fixture!("media types of format 8", bytes MEDIA_TYPES[16..24].join(" ").as_bytes());

/// `tail` is the object's bytes, if it has no manifest.
pub(crate) fn encode(attributes: &Attributes, manifest: Option<Arc<Manifest>>, tail: &[u8]) -> Bytes {
    encode_knowing(&MEDIA_TYPES, attributes, manifest, tail)
}

/// The same, where every release must make the same bytes.
pub(crate) fn encode_stably(attributes: &Attributes, manifest: Option<Arc<Manifest>>, tail: &[u8]) -> Bytes {
    encode_knowing(&MEDIA_TYPES[..16], attributes, manifest, tail)
}

fn encode_knowing(
    media_types: &[&str],
    attributes: &Attributes,
    manifest: Option<Arc<Manifest>>,
    tail: &[u8],
) -> Bytes {
    let body = match without_media_type(attributes, media_types) {
        Some((media_type, others)) => Body::V2(media_type, others, manifest),
        None => Body::V1(Cow::Borrowed(attributes), manifest),
    };
    BODY.encode_with_tail(&body, tail)
}

fn without_media_type(attributes: &Attributes, known: &[&str]) -> Option<(u8, Attributes)> {
    let place = attributes.fields.iter().position(|(field, _)| *field == Field::ContentType)?;
    let index = known.iter().position(|known| known.as_bytes() == attributes.fields[place].1)?;
    let mut others = attributes.clone();
    others.fields.remove(place);
    Some((index as u8, others))
}

pub(crate) fn decode(bytes: &Bytes) -> Result<(Attributes, Option<Arc<Manifest>>, Bytes)> {
    let (body, tail) = BODY.decode_with_tail(bytes)?;
    let (attributes, manifest) = match body {
        Body::V1(attributes, manifest) => (attributes.into_owned(), manifest),
        Body::V2(media_type, mut attributes, manifest) => {
            let media_type = MEDIA_TYPES.get(usize::from(media_type)).ok_or(Error::Unreadable)?;
            attributes.fields.insert(0, (Field::ContentType, media_type.as_bytes().into()));
            (attributes, manifest)
        }
    };
    if manifest.is_some() && !tail.is_empty() {
        return Err(Error::Unreadable);
    }
    Ok((attributes, manifest, bytes.slice_ref(tail)))
}

#[test]
fn a_common_media_type_takes_one_byte() {
    let size = |media_type: &str, is_stable| {
        let fields = vec![(Field::ContentType, media_type.into()), (Field::CacheControl, "no-store".into())];
        let attributes = Attributes { fields, ..Attributes::default() };
        let bytes = (if is_stable { encode_stably } else { encode })(&attributes, None, b"tail");
        let (read, _, tail) = decode(&bytes).unwrap();
        assert_eq!((read, &tail[..]), (attributes, &b"tail"[..]));
        bytes.len()
    };
    let saved =
        |media_type: &str, is_stable| size(&"?".repeat(media_type.len()), is_stable) - size(media_type, is_stable);
    let media_types = ["application/octet-stream", "image/jpeg", "image/heic", "IMAGE/JPEG", ""];
    assert_eq!(media_types.map(|it| saved(it, true)), [25, 11, 0, 0, 0]);
    assert_eq!(media_types.map(|it| saved(it, false)), [25, 11, 11, 0, 0]);
}
