//! Lifecycle rules, from S3's form to the one that housekeeping applies.

use std::collections::BTreeSet;

use cobble_objects::{Expiry, Rule};
use s3s::dto::{ExpirationStatus, LifecycleExpiration, LifecycleRule, LifecycleRuleAndOperator, LifecycleRuleFilter};

use crate::{
    attributes::{MAX_OBJECT_TAGS, tags_from_xml},
    dates::from_timestamp,
    error::Result,
};

const MAX_ID: usize = 255;

/// Checks the rules, names those that have no id, and returns the ones that are enabled.
pub(crate) fn interpret(rules: &mut [LifecycleRule]) -> Result<Vec<Rule>> {
    require!(!rules.is_empty(), MalformedXML, "Give at least one rule.");
    let (mut ids, mut enabled) = (BTreeSet::new(), Vec::new());
    for (number, rule) in (1..).zip(rules) {
        let id = rule.id.get_or_insert_with(|| format!("unnamed-rule-{number}"));
        let is_fit = id.len() <= MAX_ID && !id.contains(char::is_control);
        require!(
            is_fit && ids.insert(id.clone()),
            InvalidArgument,
            "A rule needs its own id, of up to {MAX_ID} bytes."
        );
        let interpreted = interpret_one(rule.clone())?;
        match rule.status.as_str() {
            ExpirationStatus::ENABLED => enabled.push(interpreted),
            ExpirationStatus::DISABLED => {}
            _ => return Err(refusal!(MalformedXML, "A rule's status is Enabled or Disabled.")),
        }
    }
    Ok(enabled)
}

fn days(days: i32) -> Result<u32> {
    days.try_into().ok().filter(|&days| days > 0).ok_or_else(|| refusal!(InvalidArgument, "Days must be at least 1."))
}

fn expiry(expiration: LifecycleExpiration) -> Result<Expiry> {
    require!(expiration.expired_object_delete_marker != Some(true), NotImplemented, "Versions are not supported.");
    match (expiration.days, expiration.date.map(from_timestamp)) {
        (Some(count), None) => Ok(Expiry::AfterDays(days(count)?)),
        (None, Some(time)) if time == time.rounded_up_to_midnight() => Ok(Expiry::At(time)),
        (None, Some(_)) => Err(refusal!(InvalidArgument, "An expiry date must be at midnight UTC.")),
        _ => Err(refusal!(MalformedXML, "An expiration has either days or a date.")),
    }
}

/// Every form of filter, as the most general one.
fn filter(prefix: Option<String>, filter: Option<LifecycleRuleFilter>) -> Result<LifecycleRuleAndOperator> {
    require!(prefix.is_none() || filter.is_none(), MalformedXML, "A rule has a prefix or a filter, not both.");
    let filter = filter.unwrap_or_default();
    let single = LifecycleRuleAndOperator {
        prefix: prefix.or(filter.prefix),
        tags: filter.tag.map(|tag| vec![tag]),
        object_size_greater_than: filter.object_size_greater_than,
        object_size_less_than: filter.object_size_less_than,
    };
    require!(filter.and.is_none() || single == Default::default(), MalformedXML, "Put every filter inside And.");
    Ok(filter.and.unwrap_or(single))
}

fn interpret_one(rule: LifecycleRule) -> Result<Rule> {
    let filter = filter(rule.prefix, rule.filter)?;
    let size = |size: Option<i64>| {
        size.map(u64::try_from).transpose().map_err(|_| refusal!(InvalidArgument, "A size cannot be negative."))
    };
    let abort_after = rule.abort_incomplete_multipart_upload.map(|abort| abort.days_after_initiation.unwrap_or(0));
    let rule = Rule {
        id: rule.id.unwrap_or_default(),
        prefix: filter.prefix.unwrap_or_default(),
        tags: tags_from_xml(filter.tags.unwrap_or_default(), MAX_OBJECT_TAGS)?,
        larger_than: size(filter.object_size_greater_than)?,
        smaller_than: size(filter.object_size_less_than)?,
        expiry: rule.expiration.map(expiry).transpose()?,
        abort_after_days: abort_after.map(days).transpose()?,
    };
    require!(rule.expiry.is_some() || rule.abort_after_days.is_some(), InvalidRequest, "A rule needs an action.");
    let by_prefix_alone = rule.tags.is_empty() && rule.larger_than.is_none() && rule.smaller_than.is_none();
    require!(
        rule.abort_after_days.is_none() || by_prefix_alone,
        InvalidRequest,
        "Uploads are filtered by prefix alone."
    );
    Ok(rule)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use s3s::dto::BucketLifecycleConfiguration;

    use super::*;
    use crate::rules::from_xml;

    const PIECES: [&str; 9] = [
        "<Prefix>logs/</Prefix>",
        "<Filter><Prefix>logs/</Prefix></Filter>",
        "<Filter><And><Prefix>logs/</Prefix><ObjectSizeLessThan>-1</ObjectSizeLessThan></And></Filter>",
        "<Filter><Prefix>logs/</Prefix><And></And></Filter>",
        "<Expiration><Days>0</Days></Expiration>",
        "<Expiration><Days>2147483647</Days></Expiration>",
        "<Expiration><Date>1900-01-01T00:00:00Z</Date></Expiration>",
        "<Expiration></Expiration>",
        "<AbortIncompleteMultipartUpload></AbortIncompleteMultipartUpload>",
    ];

    proptest! {
        #[test]
        fn a_rule_that_is_accepted_never_loses_its_prefix(pieces in prop::sample::subsequence(&PIECES[..], 0..4)) {
            let rule = pieces.concat();
            let xml =
                format!("<LifecycleConfiguration><Rule><Status>Enabled</Status>{rule}</Rule></LifecycleConfiguration>");
            let parsed = from_xml::<BucketLifecycleConfiguration>(xml.as_bytes());
            if let Ok(rules) = parsed.and_then(|mut parsed| interpret(&mut parsed.rules)) {
                prop_assert_eq!(rules[0].prefix == "logs/", rule.contains("logs/"));
                prop_assert_ne!(rules[0].expiry, Some(Expiry::AfterDays(0)));
            }
        }
    }
}
