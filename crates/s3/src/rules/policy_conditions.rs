//! The conditions of a bucket policy's statements: on a listing's prefix, the client's address, the page that referred
//! it, and whether it uses TLS.

use std::net::IpAddr;

use ipnet::IpNet;
use serde_json::Value;
use wildmatch::WildMatch;

use crate::error::Result;

/// What conditions can ask about where a request comes from.
#[derive(Clone)]
pub(crate) struct Source {
    pub address: IpAddr,
    pub is_secure: bool,
    pub referer: Option<Box<str>>,
}

pub(super) struct Condition {
    test: Test,
    is_negated: bool,
    /// The answer for a request that has no such value.
    if_absent: bool,
}

/// Each holds if any of its values matches.
enum Test {
    Equals(Text, Vec<String>),
    Like(Text, Vec<WildMatch>),
    Address(Vec<IpNet>),
    Secure(Vec<bool>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Text {
    Prefix,
    Referer,
}

pub(super) fn pattern(text: &str) -> Result<WildMatch> {
    require!(!text.contains("${"), NotImplemented, "Policy variables are not supported.");
    Ok(WildMatch::new(text))
}

fn each<T>(values: &[String], what: &str, read: impl Fn(&str) -> Option<T>) -> Result<Vec<T>> {
    values.iter().map(|text| read(text).ok_or_else(|| refusal!(MalformedPolicy, "{text} is not {what}."))).collect()
}

fn network(text: &str) -> Option<IpNet> {
    text.parse().ok().or_else(|| text.parse::<IpAddr>().ok().map(IpNet::from))
}

fn texts(values: Value) -> Result<Vec<String>> {
    let values = if let Value::Array(many) = values { many } else { vec![values] };
    let text = |value| match value {
        Value::String(text) => Ok(text),
        Value::Bool(truth) => Ok(truth.to_string()),
        other => Err(refusal!(MalformedPolicy, "{other} cannot be the value of a condition.")),
    };
    values.into_iter().map(text).collect()
}

impl Condition {
    pub(super) fn parse(operator: &str, key: &str, values: Value) -> Result<Self> {
        let (plain, values) = (operator.strip_suffix("IfExists"), texts(values)?);
        let patterns = values.iter().map(|value| pattern(value)).collect::<Result<_>>()?;
        let key = key.to_ascii_lowercase();
        let text = [("s3:prefix", Text::Prefix), ("aws:referer", Text::Referer)].into_iter().find(|it| it.0 == key);
        let test = match (plain.unwrap_or(operator), key.as_str(), text) {
            ("StringEquals" | "StringNotEquals", _, Some((_, text))) => Test::Equals(text, values),
            ("StringLike" | "StringNotLike", _, Some((_, text))) => Test::Like(text, patterns),
            ("IpAddress" | "NotIpAddress", "aws:sourceip", _) => Test::Address(each(&values, "an address", network)?),
            ("Bool", "aws:securetransport", _) => {
                Test::Secure(each(&values, "true or false", |text| text.to_ascii_lowercase().parse().ok())?)
            }
            _ => return Err(refusal!(NotImplemented, "The condition {operator} on {key} is not supported.")),
        };
        let is_negated = operator.contains("Not");
        Ok(Self { test, is_negated, if_absent: is_negated || plain.is_some() })
    }

    pub(super) fn holds(&self, source: &Source, prefix: Option<&str>) -> bool {
        let value = |text: &Text| if *text == Text::Prefix { prefix } else { source.referer.as_deref() };
        let matches = match &self.test {
            Test::Equals(text, values) => value(text).map(|value| values.iter().any(|one| one == value)),
            Test::Like(text, patterns) => value(text).map(|value| patterns.iter().any(|one| one.matches(value))),
            Test::Address(networks) => Some(networks.iter().any(|network| network.contains(&source.address))),
            Test::Secure(values) => Some(values.contains(&source.is_secure)),
        };
        matches.map_or(self.if_absent, |matches| matches != self.is_negated)
    }

    /// False if it asks for one of no values.
    pub(super) fn can_hold(&self) -> bool {
        self.if_absent
            || match &self.test {
                Test::Equals(_, values) => !values.is_empty(),
                Test::Like(_, patterns) => !patterns.is_empty(),
                Test::Address(networks) => !networks.is_empty(),
                Test::Secure(values) => !values.is_empty(),
            }
    }

    pub(super) fn patterns(&self) -> &[WildMatch] {
        if let Test::Like(_, patterns) = &self.test { patterns } else { &[] }
    }

    /// Whether it shuts out the public at large. As on S3, only a network of /8 or less does, or /32 in IPv6. A
    /// stranger can meet any other condition at will.
    pub(super) fn excludes_the_public(&self) -> bool {
        let is_narrow = |network: &IpNet| network.prefix_len() >= network.max_prefix_len() / 4;
        matches!(&self.test, Test::Address(networks) if !self.is_negated && networks.iter().all(is_narrow))
    }

    /// Whether it holds only for listings.
    pub(super) fn needs_a_prefix(&self) -> bool {
        matches!(self.test, Test::Equals(Text::Prefix, _) | Test::Like(Text::Prefix, _)) && !self.if_absent
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn holds(operator: &str, key: &str, values: Value, address: &str, referer: Option<&str>) -> bool {
        let source = Source { address: address.parse().unwrap(), is_secure: false, referer: referer.map(Into::into) };
        Condition::parse(operator, key, values).unwrap().holds(&source, None)
    }

    #[test]
    fn a_missing_value_meets_only_negated_conditions_and_those_that_say_if_exists() {
        let answers = |operator| {
            [Some("https://a.example/x"), Some("https://b.example/"), None]
                .map(|referer| holds(operator, "aws:Referer", json!(["https://a.example/*"]), "::1", referer))
        };
        assert_eq!(answers("StringLike"), [true, false, false]);
        assert_eq!(answers("StringLikeIfExists"), [true, false, true]);
        assert_eq!(answers("StringNotLike"), [false, true, true]);
        assert_eq!(answers("StringEquals"), [false, false, false]);
        assert_eq!(answers("StringNotEquals"), [true, true, true]);
    }

    #[test]
    fn an_address_is_in_any_of_the_networks_or_in_none() {
        let networks = || json!(["192.0.2.0/24", "2001:db8::/32", "198.51.100.7"]);
        for (address, is_in) in [("192.0.2.9", true), ("2001:db8::1", true), ("198.51.100.8", false), ("::1", false)] {
            assert_eq!(holds("IpAddress", "aws:SourceIp", networks(), address, None), is_in);
            assert_eq!(holds("NotIpAddress", "AWS:SourceIP", networks(), address, None), !is_in);
        }
    }

    #[test]
    fn what_cannot_be_read_is_refused() {
        for (operator, key, values) in [
            ("IpAddress", "aws:SourceIp", json!("192.0.2/24")),
            ("StringLike", "aws:SourceIp", json!("192.*")),
            ("Bool", "aws:SecureTransport", json!("yes")),
            ("Bool", "aws:SecureTransport", json!(0)),
            ("StringLike", "aws:Referer", json!("${aws:userid}")),
            ("StringEqualsIgnoreCase", "aws:Referer", json!("a")),
        ] {
            assert!(Condition::parse(operator, key, values).is_err(), "{operator} {key}");
        }
    }
}
