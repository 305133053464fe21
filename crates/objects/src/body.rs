//! The body of an object's entry: its attributes, and then either a manifest of its blocks or its bytes.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use cobble_model::record;
use serde::{Deserialize, Serialize};

use crate::{Attributes, Error, Result, object::Manifest};

#[derive(Serialize, Deserialize)]
enum Body<'a> {
    V1(Cow<'a, Attributes>, Option<Arc<Manifest>>),
}

record!(const BODY: enum Body<'static> = "body of an object");

/// `tail` is the object's bytes, if it has no manifest.
pub(crate) fn encode(attributes: &Attributes, manifest: Option<Arc<Manifest>>, tail: &[u8]) -> Bytes {
    BODY.encode_with_tail(&Body::V1(Cow::Borrowed(attributes), manifest), tail)
}

pub(crate) fn decode(bytes: &Bytes) -> Result<(Attributes, Option<Arc<Manifest>>, Bytes)> {
    let (Body::V1(attributes, manifest), tail) = BODY.decode_with_tail(bytes)?;
    if manifest.is_some() && !tail.is_empty() {
        return Err(Error::Unreadable);
    }
    Ok((attributes.into_owned(), manifest, bytes.slice_ref(tail)))
}
