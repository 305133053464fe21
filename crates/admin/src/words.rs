//! Numbers and lists as a person would say them.

use std::{
    fmt::Display,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use cobble_model::Date;

/// Enough of a node's id to name it. Commands take it in place of the whole.
pub fn short(id: &str) -> &str {
    id.get(..8).unwrap_or(id)
}

pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

/// In RFC 3339.
pub fn date(date: Date) -> String {
    humantime::format_rfc3339_seconds(system_time(date)).to_string()
}

/// The same, to the microsecond.
pub fn exact_date(date: Date) -> String {
    humantime::format_rfc3339_micros(system_time(date)).to_string()
}

fn system_time(date: Date) -> SystemTime {
    /// The last second of the year 9999, where that format ends.
    const LAST_DATE: Duration = Duration::from_secs(253_402_300_799);
    UNIX_EPOCH + date.since(Date::UNIX_EPOCH).min(LAST_DATE)
}

/// "1 node", "2 nodes".
pub fn counted(number: impl Display, noun: &str) -> String {
    let number = number.to_string();
    format!("{number} {noun}{}", if number == "1" { "" } else { "s" })
}

/// "about 3 hours".
pub fn about(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (length, unit) = units.into_iter().find(|(length, _)| seconds >= 2 * length).unwrap_or((1, "second"));
    format!("about {}", counted((seconds.saturating_add(length / 2) / length).max(1), unit))
}

/// "a, b and c". A long list ends in "and 7 more".
pub fn listed(items: impl IntoIterator<Item = impl Display>) -> String {
    const NAMED: usize = 5;
    let mut items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    if items.len() > NAMED + 1 {
        let more = items.drain(NAMED..).count();
        items.push(format!("{more} more"));
    }
    match items.split_last() {
        Some((last, rest)) if !rest.is_empty() => format!("{} and {last}", rest.join(", ")),
        _ => items.concat(),
    }
}
