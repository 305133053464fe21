//! Cutting a form into its fields and its file.
//!
//! The file ends at the first line that begins with the boundary, and a careless client may have sent such a line as part
//! of it. So the file is whole only if the form ends with it. A browser's form may go on, as with its button,
//! since a browser draws each boundary at random.

use std::{collections::BTreeMap, fmt::Display};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream::BoxStream};
use hyper::{
    HeaderMap,
    header::{CONTENT_TYPE, ORIGIN},
};
use s3s_multipart::{Boundary, Error, Multipart, parse_content_disposition};
use transform_stream::{AsyncTryStream, Yielder};

use crate::{
    error::{Refusal, Result},
    headers::text,
};

/// Of everything but the file. What precedes it is held in memory, and S3 allows 20 KiB of that.
pub(super) const MAX_FIELDS: usize = 64 << 10;

/// What a field counts for besides its value and its headers.
const FIELD_OVERHEAD: usize = 32;

/// The most blank space that may follow a form's last boundary.
const MAX_BLANK_END: usize = 256;

/// The fields before the file, by their names in lower case.
type Fields = BTreeMap<String, String>;

pub(super) struct File {
    pub name: String,
    /// They end in an error unless the rest of the form is sound.
    pub pieces: BoxStream<'static, Result<Bytes>>,
}

enum Found {
    FileBegins { fields: Fields, name: String },
    Piece(Bytes),
}

fn malformed(error: impl Display) -> Refusal {
    refusal!(MalformedPOSTRequest, "The form cannot be read: {error}")
}

pub(super) fn utf8(bytes: impl Into<Vec<u8>>) -> Result<String> {
    String::from_utf8(bytes.into()).map_err(malformed)
}

/// Reads up to the start of the file.
pub(super) async fn open(
    body: impl Stream<Item = Result<Bytes, s3s::StdError>> + Send + Unpin + 'static,
    headers: &HeaderMap,
) -> Result<(Fields, File)> {
    let is_from_a_browser = headers.contains_key(ORIGIN);
    let kind: mime::Mime = text(headers, CONTENT_TYPE).unwrap_or_default().parse().map_err(malformed)?;
    let boundary = kind.get_param(mime::BOUNDARY).map_or("", |boundary| boundary.as_str());
    let boundary = Boundary::new(boundary.as_bytes()).map_err(malformed)?;
    let form = Multipart::new(with_plain_end(body.map_err(Error::stream_read_failed)), &boundary, MAX_FIELDS);
    let mut found = AsyncTryStream::new(|found| walk(form, is_from_a_browser, found)).boxed();
    let Some(Found::FileBegins { fields, name }) = found.try_next().await? else {
        return Err(refusal!(InvalidArgument, "The form has no file."));
    };
    let pieces =
        found.try_filter_map(|found| ready(Ok(if let Found::Piece(piece) = found { Some(piece) } else { None })));
    Ok((fields, File { name, pieces: pieces.boxed() }))
}

/// Goes through the whole form. A browser's fields after the file are passed over.
async fn walk(
    mut form: Multipart<BoxStream<'static, Result<Bytes, Error>>>,
    is_from_a_browser: bool,
    mut found: Yielder<Result<Found>>,
) -> Result<()> {
    let (mut before_file, mut size) = (Some(Fields::new()), 0);
    let mut count = |bytes: usize| {
        size += bytes;
        require!(
            size <= MAX_FIELDS,
            MaxPostPreDataLengthExceededError,
            "A form may have {MAX_FIELDS} bytes beside its file."
        );
        Ok(())
    };
    while let Some(mut part) = form.next_part().await.map_err(malformed)? {
        let (mut name, mut file_name, mut value) = (String::new(), String::new(), Vec::new());
        count(FIELD_OVERHEAD)?;
        while let Some(header) = part.next_header().await.map_err(malformed)? {
            count(header.value.len())?;
            let is_disposition = header.name.eq_ignore_ascii_case("content-disposition");
            if let Some(names) = parse_content_disposition(header.value).filter(|_| is_disposition) {
                name = utf8(names.name.unwrap_or_default())?.to_ascii_lowercase();
                file_name = utf8(names.file_name.unwrap_or_default())?;
            }
        }
        require!(!name.is_empty(), MalformedPOSTRequest, "A field of the form has no name.");
        if name == "file" {
            let fields =
                before_file.take().ok_or_else(|| refusal!(InvalidArgument, "A form may have only one file."))?;
            found.yield_ok(Found::FileBegins { fields, name: file_name }).await;
            while let Some(piece) = part.next_data().await.map_err(malformed)? {
                found.yield_ok(Found::Piece(piece)).await;
            }
            continue;
        }
        require!(
            before_file.is_some() || is_from_a_browser,
            MalformedPOSTRequest,
            "The file must be the last field of its form, and must not hold the form's boundary."
        );
        while let Some(piece) = part.next_data().await.map_err(malformed)? {
            count(piece.len())?;
            value.extend_from_slice(&piece);
        }
        if let Some(fields) = &mut before_file {
            require!(fields.insert(name, utf8(value)?).is_none(), InvalidArgument, "The form has a field twice.");
        }
    }
    Ok(())
}

/// Clients end a form with any blank space, or none. The parser wants exactly one line break.
fn with_plain_end(
    mut body: impl Stream<Item = Result<Bytes, Error>> + Send + Unpin + 'static,
) -> BoxStream<'static, Result<Bytes, Error>> {
    AsyncTryStream::new(|mut passed: Yielder<Result<Bytes, Error>>| async move {
        let mut blank = Bytes::new();
        while let Some(piece) = body.try_next().await? {
            let mut piece = if blank.is_empty() { piece } else { [blank, piece].concat().into() };
            blank = piece.split_off(piece.trim_ascii_end().len().max(piece.len().saturating_sub(MAX_BLANK_END)));
            if !piece.is_empty() {
                passed.yield_ok(piece).await;
            }
        }
        passed.yield_ok(Bytes::from_static(b"\r\n")).await;
        Ok(())
    })
    .boxed()
}

#[cfg(test)]
mod tests {
    use futures::stream;
    use proptest::prelude::*;

    use super::*;

    fn part(name: &str, value: &[u8]) -> Vec<u8> {
        [format!("--edge\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n").as_bytes(), value, b"\r\n"]
            .concat()
    }

    fn read(body: &[u8], piece: usize) -> Result<(Fields, Vec<u8>)> {
        read_from(Some("https://example.org"), body, piece)
    }

    fn read_from(origin: Option<&str>, body: &[u8], piece: usize) -> Result<(Fields, Vec<u8>)> {
        let headers =
            [(CONTENT_TYPE, "multipart/form-data; boundary=edge")].into_iter().chain(Some(ORIGIN).zip(origin));
        let headers = headers.map(|(name, value)| (name, value.parse().unwrap())).collect();
        let pieces: Vec<_> = body.chunks(piece).map(|piece| Ok(Bytes::copy_from_slice(piece))).collect();
        futures::executor::block_on(async {
            let (fields, file) = open(stream::iter(pieces), &headers).await?;
            Ok((fields, file.pieces.map_ok(Vec::from).try_concat().await?))
        })
    }

    #[test]
    fn only_the_file_may_be_large() {
        let large = vec![b'x'; 4 * MAX_FIELDS];
        assert_eq!(read(&[part("file", &large), b"--edge--".into()].concat(), usize::MAX).unwrap().1, large);
        assert!(read(&[part("key", &large), part("file", b""), b"--edge--".into()].concat(), usize::MAX).is_err());
    }

    #[test]
    fn a_file_with_a_line_that_begins_with_the_boundary_is_refused() {
        let lines =
            ["--edge-of-the-map", "--edges", "--edge", "--edge ", "--edge--", "--edge-- ", "--edge\r\nA: b\r\n"];
        for (line, rest) in lines.iter().flat_map(|line| ["", "\r\n", "\r\nlast"].map(|rest| (line, rest))) {
            let body = [part("file", format!("first\r\n{line}{rest}").as_bytes()), b"--edge--\r\n".into()].concat();
            assert!([1, 7, usize::MAX].iter().all(|&piece| read(&body, piece).is_err()), "{line:?} {rest:?}");
        }
    }

    #[test]
    fn only_a_browsers_form_may_go_on_after_its_file() {
        let body = [part("file", b"one"), part("submit", b"go"), b"--edge--".into()].concat();
        assert_eq!(read(&body, usize::MAX).unwrap().1, b"one");
        assert!(read_from(None, &body, usize::MAX).is_err());
        assert!(read_from(None, &[part("file", b"one"), b"--edge--".into()].concat(), usize::MAX).is_ok());
    }

    #[test]
    fn a_second_file_is_not_dropped_in_silence() {
        assert!(read(&[part("file", b"one"), part("file", b"two"), b"--edge--".into()].concat(), usize::MAX).is_err());
    }

    #[test]
    fn a_form_may_end_in_any_blank_space_and_its_file_too() {
        let file = b" \r\n".repeat(MAX_BLANK_END);
        for (end, piece) in
            ["", "\n", "\r\n", " \r\n\r\n"].iter().flat_map(|end| [1, 7, usize::MAX].map(|piece| (end, piece)))
        {
            let body = [part("file", &file), format!("--edge--{end}").into()].concat();
            assert_eq!(read(&body, piece).unwrap().1, file, "{end:?}");
        }
    }

    proptest! {
        #[test]
        fn a_form_gives_its_whole_file_or_fails(file: Vec<u8>, piece in 1..99usize, cut: Option<prop::sample::Index>) {
            let mut body = [part("Key", b"a"), part("file", &file), part("submit", b"go"), b"--edge--".into()].concat();
            body.truncate(cut.map_or(usize::MAX, |cut| cut.index(body.len())));
            match read(&body, piece) {
                Ok((fields, bytes)) => prop_assert_eq!((fields.get("key").map(String::as_str), bytes), (Some("a"), file)),
                Err(_) => prop_assert!(cut.is_some()),
            }
        }
    }
}
