//! Dates as HTTP and S3 write them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cobble_objects::Date;
use s3s::dto::Timestamp;
use s3s_sigv4::AmzDate;
use time::{OffsetDateTime, format_description::well_known::Rfc2822};

/// The last second of the year 9999, beyond which dates cannot be written.
const LAST_SECOND: u64 = 253_402_300_799;

/// S3 shows whole seconds.
fn system_time(time: Date) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(time.seconds().min(LAST_SECOND))
}

pub(crate) fn timestamp(time: Date) -> Timestamp {
    system_time(time).into()
}

pub(crate) fn from_timestamp(timestamp: Timestamp) -> Date {
    from_seconds(OffsetDateTime::from(timestamp).unix_timestamp())
}

/// For the end of a retention, which S3 shows in milliseconds. It is rounded up, so that it comes no sooner than was asked.
pub(crate) fn from_exact_timestamp(timestamp: Timestamp) -> Date {
    let millis =
        u128::try_from(OffsetDateTime::from(timestamp).unix_timestamp_nanos()).unwrap_or(0).div_ceil(1_000_000);
    Date::from_micros((millis as u64).min(LAST_SECOND * 1000) * 1000)
}

fn millis_of(time: Date) -> u64 {
    time.micros() / 1000 % 1000
}

pub(crate) fn exact_timestamp(time: Date) -> Timestamp {
    (system_time(time) + Duration::from_millis(millis_of(time))).into()
}

pub(crate) fn exact_iso_date(time: Date) -> String {
    iso_date(time).replace('Z', &format!(".{:03}Z", millis_of(time)))
}

pub(crate) fn from_seconds(seconds: i64) -> Date {
    Date::from_seconds(u64::try_from(seconds).unwrap_or(0).min(LAST_SECOND))
}

pub(crate) fn http_date(time: Date) -> String {
    httpdate::fmt_http_date(system_time(time))
}

pub(crate) fn parse_http_date(text: &str) -> Option<Date> {
    Some(Date::from_seconds(httpdate::parse_http_date(text).ok()?.duration_since(UNIX_EPOCH).ok()?.as_secs()))
}

pub fn amz_date(time: Date) -> Option<AmzDate> {
    AmzDate::parse(&iso_date(time).replace(['-', ':'], "")).ok()
}

/// As IAM writes it.
pub(crate) fn iso_date(time: Date) -> String {
    let time = OffsetDateTime::from(system_time(time));
    let ((year, month, day), (hour, minute, second)) = (time.to_calendar_date(), time.to_hms());
    format!("{year:04}-{:02}-{day:02}T{hour:02}:{minute:02}:{second:02}Z", u8::from(month))
}

pub(crate) fn from_amz_date(date: &AmzDate) -> Option<Date> {
    Some(from_seconds(date.to_time()?.as_second()))
}

/// The date of a signed request, which clients write in Amazon's form or as in mail.
pub(crate) fn parse_request_date(text: &str) -> Option<Date> {
    match AmzDate::parse(text) {
        Ok(date) => from_amz_date(&date),
        Err(_) => {
            Some(OffsetDateTime::parse(text, &Rfc2822).ok()?.unix_timestamp()).filter(|&at| at >= 0).map(from_seconds)
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_request_date_is_read_in_each_of_its_forms(seconds in 0..LAST_SECOND) {
            let time = Date::from_seconds(seconds);
            let iso = amz_date(time).unwrap().fmt_iso8601().to_string();
            let forms = [iso, http_date(time), http_date(time).replace("GMT", "+0000")];
            prop_assert_eq!(forms.map(|form| parse_request_date(&form)), [Some(time); 3]);
        }

        #[test]
        fn no_date_panics(text in "[0-9TZ]{16}|.*", micros: u64) {
            let time = Date::from_micros(micros);
            let _ = (parse_request_date(&text), parse_http_date(&text));
            let _ = (http_date(time), timestamp(time), amz_date(time));
        }
    }
}
