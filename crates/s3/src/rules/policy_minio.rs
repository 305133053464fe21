//! A bucket policy of MinIO's, as one that means the same here.
//!
//! MinIO judges only unsigned requests by a bucket's policy, has no ACLs, and judges a version as it does its object. So each
//! statement gets [`STRANGERS`] as its principal, and its actions spelt out.
//!
//! Invariant: the result allows nothing that MinIO would refuse, and does not depend on the order in which MinIO lists
//! things. A statement that cannot be put so stays as it is, so that the policy is refused.

use std::collections::BTreeSet;

use cobble_objects::Actions;
use serde_json::{Value, json};
use wildmatch::WildMatch;

use super::policy::{Policy, STRANGERS};

const NO_RETENTION: &str = "a stranger's upload is refused if it has a retention";
const NO_TAGS_OR_ACL: &str = "a stranger's upload is refused if it has a public ACL, or tags without PutObjectTagging";

fn texts(value: &Value) -> Vec<&str> {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice).iter().filter_map(Value::as_str).collect()
}

/// MinIO keeps lists as sets, and gives them in any order.
fn sort_lists(value: &mut Value) {
    match value {
        Value::Array(items) => items.sort_by_cached_key(Value::to_string),
        Value::Object(fields) => fields.values_mut().for_each(sort_lists),
        _ => {}
    }
}

/// To MinIO a request without a referer has the empty one.
fn spell_out_missing_referer(conditions: &mut Value) {
    const KEY: &str = "aws:Referer";
    let matches_empty = |conditions: &Value, operator: &str| {
        let is_empty = |text: &&str| text.chars().all(|it| it == '*' && operator.ends_with("Like"));
        texts(&conditions[operator][KEY]).iter().any(is_empty)
    };
    for operator in ["StringEquals", "StringLike"] {
        if matches_empty(conditions, operator)
            && let Some(values) = conditions[operator].as_object_mut().and_then(|keys| keys.remove(KEY))
        {
            conditions[format!("{operator}IfExists")][KEY] = values;
        }
    }
    let needs_one = ["StringNotEquals", "StringNotLike"].iter().any(|it| matches_empty(conditions, it));
    if needs_one && conditions["StringLike"].get(KEY).is_none() {
        conditions["StringLike"][KEY] = json!(["*"]);
    }
}

fn parse(statement: &Value) -> Option<Policy> {
    Policy::parse(json!({"Statement": statement}).to_string().as_bytes()).ok()
}

/// `None` if it has no effect.
fn translate(original: &Value, bucket: &str, losses: &mut BTreeSet<String>) -> Option<Value> {
    let (mut statement, is_denial) = (original.clone(), original["Effect"] == "Deny");
    let principals = texts(original["Principal"].get("AWS").unwrap_or(&original["Principal"]));
    if !principals.contains(&"*") {
        // MinIO passes over it. But whoever wrote such a Deny believes in it, and must hear that it is not here.
        return is_denial.then_some(statement);
    }
    let Some(fields) = statement.as_object_mut() else { return Some(statement) };
    fields.insert("Principal".into(), json!({"CanonicalUser": STRANGERS}));
    let can_apply = |statement: &Value, action: &str| {
        let mut alone = statement.clone();
        alone["Action"] = action.into();
        parse(&alone).is_some_and(|policy| policy.check_denials(bucket).is_ok())
    };
    if parse(&statement).is_none() || !can_apply(&statement, "s3:*") {
        return Some(statement);
    }
    if let Some(conditions) = statement.get_mut("Condition") {
        spell_out_missing_referer(conditions);
    }
    let patterns = Vec::from_iter(texts(&original["Action"]).into_iter().map(WildMatch::new_case_insensitive));
    let names = |name: &str| patterns.iter().any(|it| it.matches(&format!("s3:{name}")));
    let actions = Actions::in_minio(is_denial, names, |_| false, |loss| _ = losses.insert(loss));
    if !is_denial && actions.has_any(Actions::PUT) {
        losses.insert(NO_TAGS_OR_ACL.into());
    }
    let mut spelt =
        Vec::from_iter(actions.each().map(|name| format!("s3:{name}")).filter(|it| can_apply(&statement, it)));
    // MinIO lets a stranger lock only what he uploads. Here the same right locks any object.
    if !is_denial && spelt.extract_if(.., |it| it == "s3:PutObjectRetention").count() > 0 {
        losses.insert(NO_RETENTION.into());
    }
    statement["Action"] = json!(spelt);
    sort_lists(&mut statement);
    (!spelt.is_empty()).then_some(statement)
}

/// Also gives what strangers lose by it. Text that is no policy is returned as it is.
pub(crate) fn from_minio(text: &[u8], bucket: &str) -> (Vec<u8>, BTreeSet<String>) {
    let (mut policy, mut losses) = (serde_json::from_slice::<Value>(text).unwrap_or_default(), BTreeSet::new());
    let Some(Value::Array(statements)) = policy.get_mut("Statement") else { return (text.into(), losses) };
    *statements = statements.iter().filter_map(|it| translate(it, bucket, &mut losses)).collect();
    (policy.to_string().into(), losses)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn translated(change: &Value) -> Vec<u8> {
        let mut statement = json!({"Effect": "Deny", "Principal": {"AWS": ["*"]}, "Action": ["s3:GetObject"],
            "Resource": ["arn:aws:s3:::b/p/*"]});
        statement.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
        from_minio(json!({"Statement": [statement]}).to_string().as_bytes(), "b").0
    }

    #[test]
    fn the_order_of_lists_does_not_matter() {
        let with = |actions: [&str; 2], places: [&str; 2]| {
            translated(&json!({"Action": actions, "Resource": places.map(|it| format!("arn:aws:s3:::b/{it}"))}))
        };
        assert_eq!(with(["s3:Get*", "s3:PutObject"], ["x", "y"]), with(["s3:PutObject", "s3:Get*"], ["y", "x"]));
    }

    #[test]
    fn a_deny_that_cannot_be_kept_refuses_the_policy() {
        let is_taken = |change| {
            Policy::parse(&translated(&change)).is_ok_and(|it| it.check_denials("b").is_ok_and(|ids| ids.is_empty()))
        };
        assert!(is_taken(json!({"Action": ["s3:*"]})));
        assert!(!is_taken(json!({"NotAction": ["s3:PutObject"]})));
        assert!(!is_taken(json!({"Principal": {"AWS": ["ada"]}})));
        assert!(!is_taken(json!({"Resource": ["arn:aws:s3:::b/*", "arn:aws:s3:::c/*"]})));
        assert!(!is_taken(json!({"Condition": {"Null": {"s3:versionid": [false]}}})));
    }
}
