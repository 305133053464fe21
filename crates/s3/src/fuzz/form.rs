//! The body of a form, whose boundary is `edge`.

use bytes::Bytes;
use futures::{TryStreamExt, executor::block_on, stream};
use hyper::{
    HeaderMap,
    header::{CONTENT_TYPE, HeaderValue, ORIGIN},
};

use super::SeedKey;
use crate::{error::Result, http::form::Form};

/// The signer, the key, the headers and the file.
fn read(body: &[u8], piece: usize) -> Result<(Option<String>, String, HeaderMap, Vec<u8>)> {
    let pieces: Vec<_> = body.chunks(piece).map(|piece| Ok(Bytes::copy_from_slice(piece))).collect();
    let keys = SeedKey::new();
    let headers = [(CONTENT_TYPE, "multipart/form-data; boundary=edge"), (ORIGIN, "https://example.org")];
    let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    block_on(async {
        let form = Form::read(stream::iter(pieces), &headers, "photos", &keys);
        let Form { signer, key, headers, file, .. } = form.await?;
        Ok((signer, key, headers, file.map_ok(Vec::from).try_concat().await?))
    })
}

/// A form means the same however it is cut into packets, its file is a whole part, and if it is signed it keeps to the
/// policy of the seeds: a private file of 1 to 20 bytes under `up/`.
pub fn form(body: &[u8]) {
    let whole = read(body, body.len().max(1)).ok();
    assert_eq!(whole, read(body, 1 + body.len() % 23).ok());
    let Some((signer, key, headers, file)) = whole else { return };
    // An empty line ends a part's head. As in HTTP, a line there may end in a bare line feed.
    let parts = [&b"\n\r\n"[..], b"\n\n"].map(|empty_line| [empty_line, &file, b"\r\n--edge"].concat());
    assert!(parts.iter().any(|part| body.windows(part.len()).any(|window| window == part)), "{file:?} is no part");
    if signer.is_some() {
        assert!(key.starts_with("up/") && (1..=20).contains(&file.len()), "{key}");
        assert_eq!(headers.get("x-amz-acl").map(|acl| acl.as_bytes()), Some(&b"private"[..]));
    }
}
