//! Whether a Deny in a bucket's policy can ever apply. One that cannot leaves open what its author believes is closed.
//!
//! Only a policy that is being put is checked, so those that are stored already go on working.

use wildmatch::WildMatch;

use super::policy_conditions::Condition;
use crate::error::Result;

/// The actions that requests are judged by, in lower case. These have a prefix.
const LISTINGS: &str = "s3:listbucket s3:listbucketversions s3:listbucketmultipartuploads";

/// The others whose resource is the bucket.
const ON_THE_BUCKET: &str = "s3:deletebucket s3:deletebucketpolicy s3:deletebucketwebsite s3:getaccelerateconfiguration \
    s3:getbucketacl s3:getbucketcors s3:getbucketlocation s3:getbucketlogging s3:getbucketnotification \
    s3:getbucketobjectlockconfiguration s3:getbucketownershipcontrols s3:getbucketpolicy s3:getbucketpolicystatus \
    s3:getbucketpublicaccessblock s3:getbucketrequestpayment s3:getbuckettagging s3:getbucketversioning \
    s3:getbucketwebsite s3:getencryptionconfiguration s3:getlifecycleconfiguration s3:getreplicationconfiguration \
    s3:putbucketacl s3:putbucketcors s3:putbucketobjectlockconfiguration s3:putbucketpolicy \
    s3:putbucketpublicaccessblock s3:putbuckettagging s3:putbucketversioning s3:putbucketwebsite \
    s3:putlifecycleconfiguration";

const ON_OBJECTS: &str = "s3:abortmultipartupload s3:deleteobject s3:deleteobjecttagging s3:deleteobjectversion \
    s3:deleteobjectversiontagging s3:getobject s3:getobjectacl s3:getobjecttagging s3:getobjectversion \
    s3:getobjectversionacl s3:getobjectversiontagging s3:listmultipartuploadparts s3:putobject s3:putobjectacl \
    s3:putobjecttagging s3:putobjectversionacl s3:putobjectversiontagging s3:bypassgovernanceretention \
    s3:getobjectlegalhold s3:getobjectretention s3:putobjectlegalhold s3:putobjectretention";

/// Whether the pattern matches some key of the bucket.
fn reaches_objects(resource: &WildMatch, bucket: &str) -> bool {
    let mut pattern = resource.pattern_chars().iter();
    for wanted in bucket.chars().chain(['/']) {
        match pattern.next() {
            Some('*') => return true,
            Some(&char) if char == wanted || char == '?' => {}
            _ => return false,
        }
    }
    pattern.next().is_some()
}

/// Refuses a Deny of which any action or resource is in vain, since one slip in a list is as easily missed.
pub(super) fn check(
    bucket: &str,
    actions: &[WildMatch],
    resources: &[WildMatch],
    conditions: &[Condition],
) -> Result<()> {
    let can_hold = !actions.is_empty() && conditions.iter().all(Condition::can_hold);
    require!(can_hold, MalformedPolicy, "A Deny has an empty list, so it would never apply.");
    for resource in resources {
        let is_here = resource.matches(bucket) || reaches_objects(resource, bucket);
        require!(is_here, MalformedPolicy, "A Deny names {resource}, which is not in the bucket {bucket}.");
    }
    let has_bucket = resources.iter().any(|resource| resource.matches(bucket));
    let has_objects = resources.iter().any(|resource| reaches_objects(resource, bucket));
    for action in actions {
        let [lists, on_bucket, on_objects] =
            [LISTINGS, ON_THE_BUCKET, ON_OBJECTS].map(|names| names.split(' ').any(|name| action.matches(name)));
        require!(
            lists || on_bucket || on_objects,
            MalformedPolicy,
            "A Deny names {action}, which no request here needs. Correct it, or leave it out."
        );
        require!(
            ((lists || on_bucket) && has_bucket) || (on_objects && has_objects),
            MalformedPolicy,
            "A Deny of {action} applies to none of its resources. The bucket is {bucket}, and its objects {bucket}/*."
        );
        require!(
            (lists && has_bucket) || !conditions.iter().any(Condition::needs_a_prefix),
            MalformedPolicy,
            "A Deny of {action} asks for s3:prefix, which only listings have. Put the prefix in its resource."
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::rules::policy::Policy;

    fn is_taken(effect: &str, change: &Value) -> bool {
        let mut statement =
            json!({"Effect": effect, "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::b/p/*"});
        statement.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
        Policy::parse(json!({"Statement": statement}).to_string().as_bytes()).unwrap().check_denials("b").is_ok()
    }

    #[test]
    fn a_deny_with_a_part_that_can_never_apply_is_refused_and_such_an_allow_is_not() {
        for slip in [
            json!({"Action": "s3:GetObjects"}),
            json!({"Action": ["s3:GetObject", "s3:PutObjcet"]}),
            json!({"Action": ["s3:GetObject", "s3:ListBucket"]}),
            json!({"Action": []}),
            json!({"Principal": {"AWS": []}}),
            json!({"Resource": []}),
            json!({"Resource": "arn:aws:s3:::b"}),
            json!({"Resource": "arn:aws:s3:::b/"}),
            json!({"Resource": "arn:aws:s3:::bb/*"}),
            json!({"Resource": ["arn:aws:s3:::b/*", "arn:aws:s3:::B/*"]}),
            json!({"Condition": {"StringLike": {"s3:prefix": "p/*"}}}),
            json!({"Condition": {"IpAddress": {"aws:SourceIp": []}}}),
        ] {
            assert!(!is_taken("Deny", &slip) && is_taken("Allow", &slip), "{slip}");
        }
    }

    #[test]
    fn a_deny_that_can_apply_is_taken() {
        for change in [
            json!({"Action": "S3:GETOBJECT", "Resource": "*"}),
            json!({"Action": "s3:*", "Resource": "arn:aws:s3:::b"}),
            json!({"Resource": ["arn:aws:s3:::b", "arn:aws:s3:::b/k"]}),
            json!({"Resource": ["arn:aws:s3:::*.jpg", "arn:aws:s3:::?/k", "arn:aws:s3:::b*"]}),
            json!({"Action": "s3:List*", "Resource": "*", "Condition": {"StringLike": {"s3:prefix": "p/*"}}}),
            json!({"Condition": {"StringNotLike": {"s3:prefix": "p/*"}, "NotIpAddress": {"aws:SourceIp": []}}}),
        ] {
            assert!(is_taken("Deny", &change), "{change}");
        }
    }
}
