//! A request that changes or deletes anything is understood completely, or refused.
//!
//! `s3s` passes over whatever it does not know, so that `DELETE ?acl` would delete the object, and a filter in CDATA
//! would match every key. So a change gets to it only if everything that it says is listed in `operations`: each
//! parameter, each header that can change its meaning, and each element of its body (`grammar`). Its XML is written
//! anew in the plainest form (`xml`). Nothing of a body is read before the caller is known to have some right to send
//! it. Of a read, only the subresource must be known (`reads`).

pub(crate) mod grammar;
pub(crate) mod operations;
pub(crate) mod reads;
pub(crate) mod xml;

use bytes::Bytes;
use futures::TryStreamExt;
use hyper::{
    HeaderMap, Version,
    body::Body as _,
    header::{CONTENT_ENCODING, CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING},
    http::request::Parts,
};
use s3s::{Body, header::X_AMZ_COPY_SOURCE};

use self::operations::{Operation, Payload};
use crate::{
    admission::Permit,
    call::Call,
    error::Result,
    headers::{CHUNKED_PAYLOAD, header_value, is_chunked},
    intake::Claims,
};

/// A longer document is checked and parsed away from the threads that serve requests.
const LONGEST_PARSED_IN_PLACE: usize = 32 << 10;

/// Parsing this many bytes is charged as one byte sent to another site, so a member gets 2% of a core for it.
const PARSED_PER_BYTE_CHARGED: u64 = 4;

/// Leaves a change whose body is not streamed as `s3s` is to see it. The turn pays for what `s3s` will build from the
/// body.
pub(crate) async fn prepare(
    call: &Call<'_>,
    operation: &Operation,
    bucket: &str,
    head: &mut Parts,
    body: &mut Body,
) -> Result<Option<Permit>> {
    read_plus_as_space(&mut head.headers)?;
    let Payload::Whole { most, grammar, right } = operation.payload else { return Ok(None) };
    require!(!is_chunked(&head.headers), NotImplemented, "Only an object or a part can be sent in chunks.");
    let length = body.size_hint().exact();
    if length != Some(0) && most > 0 {
        match right {
            Some(action) => call.check_standing(bucket, action).await?,
            None => drop(call.signer()?),
        }
        let parsed = length.unwrap_or(most as u64).min(most as u64);
        call.context.admission.charge(&call.payer, parsed / PARSED_PER_BYTE_CHARGED).await?;
    }
    let sent = read_whole(std::mem::take(body), most).await?;

    let claims = Claims::read(&head.headers)?;
    // The checksum of a request that completes an upload is that of the object.
    let claims = if operation.name == "CompleteMultipartUpload" { claims.without_checksum() } else { claims };
    let is_short = sent.len() <= LONGEST_PARSED_IN_PLACE;
    let understand = move || {
        claims.check(sent.clone())?;
        match grammar.filter(|_| !sent.is_empty()) {
            Some(root) => xml::simplify(&sent, root).map(|plain| (plain.parsed_size(), plain.text.into())),
            None => Ok((sent.len(), sent)),
        }
    };
    let (size, plain): (usize, Bytes) = if is_short {
        understand()?
    } else {
        let aside = tokio::task::spawn_blocking(understand).await;
        aside.map_err(|_| refusal!(ServiceUnavailable, "This node is stopping."))??
    };
    let turn = call.context.admission.admit_extra(&call.payer, size)?;
    head.headers.insert(CONTENT_LENGTH, HeaderValue::from(plain.len()));
    *body = plain.into();
    Ok(turn)
}

/// An object or a part must say where its bytes end, and whether they come in chunks. Otherwise it would be stored empty,
/// or with its chunks' framing.
pub(crate) fn check_framing(head: &Parts, body: &Body) -> Result<()> {
    let headers = &head.headers;
    let has_end = head.version >= Version::HTTP_2
        || [CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|name| headers.contains_key(name));
    require!(has_end, MissingContentLength, "An upload needs a Content-Length, even if that is 0.");
    let mut encodings =
        headers.get_all(CONTENT_ENCODING).iter().flat_map(|value| value.as_bytes().split(|&byte| byte == b','));
    let says_chunked = encodings.any(|encoding| encoding.trim_ascii().eq_ignore_ascii_case(b"aws-chunked"));
    require!(
        !says_chunked || is_chunked(headers) || body.size_hint().exact() == Some(0),
        InvalidArgument,
        "A body that is aws-chunked needs an x-amz-content-sha256 that begins with {CHUNKED_PAYLOAD}."
    );
    Ok(())
}

/// As Amazon does, and as clients that encode the source like a form rely on. A plus is `%2B` everywhere.
fn read_plus_as_space(headers: &mut HeaderMap) -> Result<()> {
    if let Some(source) = headers.get_mut(X_AMZ_COPY_SOURCE) {
        *source = header_value(source.as_bytes().split(|&byte| byte == b'+').collect::<Vec<_>>().join(&b"%20"[..]))?;
    }
    Ok(())
}

pub(crate) async fn read_whole(mut body: Body, most: usize) -> Result<Bytes> {
    let check = |length: u64| {
        require!(length == 0 || most > 0, UnexpectedContent, "This request takes no body.");
        require!(length <= most as u64, MaxMessageLengthExceeded, "The body of this request may have {most} bytes.");
        Ok(())
    };
    let announced = body.size_hint().lower();
    check(announced)?;
    let mut whole = Vec::with_capacity(announced as usize);
    while let Some(piece) = body.try_next().await.map_err(|error| refusal!(IncompleteBody, "{error}"))? {
        check((whole.len() + piece.len()) as u64)?;
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}
