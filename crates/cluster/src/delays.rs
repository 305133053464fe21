//! Lengths of time as operators write them, such as `15m` or `3days`.

use std::time::Duration;

use serde::{Deserialize, Deserializer, de::Error};

/// It refuses the unit `M`, which the library takes for months and people for minutes.
pub fn parse(text: &str) -> Result<Duration, String> {
    if text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("`{text}` could mean minutes or months: write `m` or `months`"));
    }
    humantime::parse_duration(text).map_err(|error| format!("`{text}` is not a duration: {error}"))
}

pub fn deserialize<'de, D: Deserializer<'de>, T: From<Duration>>(text: D) -> Result<T, D::Error> {
    parse(&String::deserialize(text)?).map(T::from).map_err(D::Error::custom)
}

#[test]
fn a_capital_m_is_neither_minutes_nor_months() {
    assert!(["1M", "1h 30 M", "2M3d"].iter().all(|text| parse(text).is_err()));
    assert_eq!(parse("1h 30m"), Ok(Duration::from_mins(90)));
    assert!(parse("2months").unwrap() > Duration::from_hours(60 * 24));
}
