//! Reading a `Range` header. `s3s` takes numbers only below 2^63, and HTTP sets no limit (RFC 9110, 14.1.1).

use s3s::dto::Range;

/// `None` unless the header names exactly one range of bytes.
pub(crate) fn parse(header: &str) -> Option<Range> {
    let (_, ranges) = header.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
    let mut ranges = ranges.split(',').map(str::trim).filter(|range| !range.is_empty());
    match ranges.next().filter(|_| ranges.next().is_none())?.split_once('-')? {
        ("", length) => Some(Range::Suffix { length: position(length)? }),
        (first, "") => Some(Range::Int { first: position(first)?, last: None }),
        (first, last) => {
            let (first, last) = (position(first)?, position(last)?);
            (first <= last).then_some(Range::Int { first, last: Some(last) })
        }
    }
}

/// A number that does not fit lies beyond the end of any object, as the largest that fits does.
fn position(digits: &str) -> Option<u64> {
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| digits.parse().unwrap_or(u64::MAX))
}
