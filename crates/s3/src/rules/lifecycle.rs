//! Lifecycle rules, from S3's form to the one that housekeeping applies.

use std::collections::BTreeSet;

use cobble_objects::{Expiry, Rule, VersionRule};
use s3s::dto::{
    ExpirationStatus, LifecycleExpiration, LifecycleRule, LifecycleRuleAndOperator, LifecycleRuleFilter,
    NoncurrentVersionExpiration,
};

use crate::{
    attributes::{MAX_OBJECT_TAGS, tags_from_xml},
    dates::from_timestamp,
    error::Result,
};

const MAX_ID: usize = 255;
const MAX_NEWER_VERSIONS: u32 = 100;

/// What a lifecycle document means.
#[derive(Clone, Default)]
pub(crate) struct Lifecycle {
    pub rules: Vec<Rule>,
    pub version_rules: Vec<VersionRule>,
}

/// Checks the rules, names those that have no id, and returns the ones that are enabled.
pub(crate) fn interpret(rules: &mut [LifecycleRule]) -> Result<Lifecycle> {
    require!(!rules.is_empty(), MalformedXML, "Give at least one rule.");
    let (mut ids, mut enabled) = (BTreeSet::new(), Lifecycle::default());
    let given: BTreeSet<String> = rules.iter().filter_map(|rule| rule.id.clone()).collect();
    let mut free = (1..).map(|number: u32| format!("unnamed-rule-{number}")).filter(|id| !given.contains(id));
    for rule in rules {
        let id = rule.id.get_or_insert_with(|| free.next().unwrap_or_default());
        let is_fit = id.len() <= MAX_ID && !id.contains(char::is_control);
        require!(
            is_fit && ids.insert(id.clone()),
            InvalidArgument,
            "A rule needs its own id, of up to {MAX_ID} bytes."
        );
        let (interpreted, of_versions) = interpret_one(rule.clone())?;
        match rule.status.as_str() {
            ExpirationStatus::ENABLED => {
                enabled.rules.push(interpreted);
                enabled.version_rules.extend(of_versions);
            }
            ExpirationStatus::DISABLED => {}
            _ => return Err(refusal!(MalformedXML, "A rule's status is Enabled or Disabled.")),
        }
    }
    Ok(enabled)
}

fn days(days: i32) -> Result<u32> {
    days.try_into().ok().filter(|&days| days > 0).ok_or_else(|| refusal!(InvalidArgument, "Days must be at least 1."))
}

fn expiry(expiration: LifecycleExpiration) -> Result<Option<Expiry>> {
    match (expiration.days, expiration.date.map(from_timestamp), expiration.expired_object_delete_marker) {
        (None, None, Some(_)) => Ok(None),
        (Some(count), None, None | Some(false)) => Ok(Some(Expiry::AfterDays(days(count)?))),
        (None, Some(time), None | Some(false)) if time == time.rounded_up_to_midnight() => Ok(Some(Expiry::At(time))),
        (None, Some(_), None | Some(false)) => {
            Err(refusal!(InvalidArgument, "An expiry date must be at midnight UTC."))
        }
        _ => Err(refusal!(MalformedXML, "An expiration has either days, a date, or ExpiredObjectDeleteMarker.")),
    }
}

fn version_rule(
    rule: &Rule,
    old: Option<NoncurrentVersionExpiration>,
    removes_lone_markers: bool,
) -> Result<Option<VersionRule>> {
    require!(
        !removes_lone_markers || rule.tags.is_empty(),
        InvalidRequest,
        "A delete marker has no tags to filter by."
    );
    let keep_days = old.as_ref().map(|old| days(old.noncurrent_days.unwrap_or(0))).transpose()?;
    let keep_newest = old.and_then(|old| old.newer_noncurrent_versions).map_or(Ok(0), u32::try_from);
    let keep_newest = keep_newest.ok().filter(|&count| count <= MAX_NEWER_VERSIONS);
    let keep_newest = keep_newest
        .ok_or_else(|| refusal!(InvalidArgument, "A rule keeps up to {MAX_NEWER_VERSIONS} newer versions."))?;
    let filter = Rule { expiry: None, abort_after_days: None, ..rule.clone() };
    Ok((keep_days.is_some() || removes_lone_markers).then_some(VersionRule {
        filter,
        keep_days,
        keep_newest,
        removes_lone_markers,
    }))
}

/// Gives a rule the filter of the same meaning that S3 itself could return. Tools that add a rule write back all that
/// they have read, and drop what they do not expect: all but one condition outside `And`, and a size of 0.
pub(crate) fn make_canonical(rule: &mut LifecycleRule) -> Result<()> {
    let mut all = filter(None, rule.filter.clone())?;
    if all.object_size_less_than == Some(0) {
        (all.object_size_greater_than, all.object_size_less_than) = (Some(1), Some(1));
    }
    let sizes = [all.object_size_greater_than, all.object_size_less_than];
    if all.prefix.iter().count() + all.tags.iter().count() + sizes.iter().flatten().count() > 1 {
        rule.filter = Some(LifecycleRuleFilter { and: Some(all), ..Default::default() });
    }
    Ok(())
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

fn interpret_one(rule: LifecycleRule) -> Result<(Rule, Option<VersionRule>)> {
    let (old, of_markers) =
        (rule.noncurrent_version_expiration, rule.expiration.as_ref().and_then(|it| it.expired_object_delete_marker));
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
        expiry: rule.expiration.map(expiry).transpose()?.flatten(),
        abort_after_days: abort_after.map(days).transpose()?,
    };
    let of_versions = version_rule(&rule, old, of_markers == Some(true))?;
    let has_action = rule.expiry.is_some() || rule.abort_after_days.is_some() || of_versions.is_some();
    require!(has_action || of_markers.is_some(), InvalidRequest, "A rule needs an action.");
    let by_prefix_alone = rule.tags.is_empty() && rule.larger_than.is_none() && rule.smaller_than.is_none();
    require!(
        rule.abort_after_days.is_none() || by_prefix_alone,
        InvalidRequest,
        "Uploads are filtered by prefix alone."
    );
    Ok((rule, of_versions))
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
            if let Ok(Lifecycle { rules, .. }) = parsed.and_then(|mut parsed| interpret(&mut parsed.rules)) {
                prop_assert_eq!(rules[0].prefix == "logs/", rule.contains("logs/"));
                prop_assert_ne!(rules[0].expiry, Some(Expiry::AfterDays(0)));
            }
        }
    }
}
