//! A policy of MinIO's, as permits.
//!
//! Invariant: the permits allow nothing that MinIO would refuse. An Allow that they cannot express is left out, such a Deny is
//! widened until they can, and both are told.

use std::collections::BTreeMap;

use cobble_objects::{Actions, Permits, Reach};
use serde::Deserialize;
use serde_json::Value;
use wildmatch::WildMatch;

/// MinIO writes every field that may have several values as a list.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct StatementText {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: Effect,
    action: Option<Vec<String>>,
    not_action: Option<Vec<String>>,
    resource: Option<Vec<String>>,
    not_resource: Option<Vec<String>>,
    condition: Option<BTreeMap<String, BTreeMap<String, Vec<Value>>>>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Effect {
    Allow,
    Deny,
}

#[derive(Deserialize)]
#[serde(from = "StatementText")]
struct Statement {
    text: StatementText,
    actions: Actions,
    /// What is lost of its actions.
    losses: Vec<String>,
}

#[derive(Deserialize)]
pub(crate) struct Policy {
    #[serde(rename = "Statement")]
    statements: Option<Vec<Statement>>,
}

impl From<StatementText> for Statement {
    fn from(text: StatementText) -> Self {
        let [only, but] = [&text.action, &text.not_action]
            .map(|list| Vec::from_iter(list.iter().flatten().map(|it| WildMatch::new_case_insensitive(it))));
        let is_in = |patterns: &[WildMatch], name: &str| patterns.iter().any(|it| it.matches(&format!("s3:{name}")));
        let (names, mut losses) = (|name: &str| is_in(&only, name) || (only.is_empty() && !but.is_empty()), Vec::new());
        let actions = Actions::in_minio(text.effect == Effect::Deny, names, |it| is_in(&but, it), |it| losses.push(it));
        Self { text, actions, losses }
    }
}

/// The text before a pattern's first wildcard or variable, and the rest.
fn split(pattern: &str) -> (&str, &str) {
    let is_special = |it: char| matches!(it, '*' | '?' | '\u{fffe}' | '\u{ffff}') || it.is_control();
    pattern.split_at(pattern.find(is_special).into_iter().chain(pattern.find("${")).min().unwrap_or(pattern.len()))
}

fn for_user(pattern: &str, user: &str) -> String {
    pattern.replace("${aws:username}", user).replace("${aws:userid}", user)
}

/// The narrowest reach that holds all of a resource, the actions that it is about, and whether it holds nothing else.
///
/// MinIO matches an action on a bucket as `bucket/`, so `photos/*` has the bucket too.
fn reach_of(resource: &str) -> (Reach, Actions, bool) {
    let Some((start, rest)) = resource.strip_prefix("arn:aws:s3:::").map(split) else {
        return (Reach::EVERYWHERE, Actions::ALL, false);
    };
    let reach = |bucket: &str, is_open, prefix: &str| Reach { bucket: bucket.into(), is_open, prefix: prefix.into() };
    match (start.split_once('/'), rest) {
        (None, "") => (reach(start, false, ""), !Actions::ON_OBJECTS, true),
        (None, _) => (reach(start, true, ""), Actions::ALL, matches!(rest, "*" | "*/*")),
        (Some((bucket, "")), _) => (reach(bucket, false, ""), Actions::ALL, rest == "*"),
        (Some((bucket, prefix)), _) => (reach(bucket, false, prefix), Actions::ON_OBJECTS, rest == "*"),
    }
}

impl Statement {
    fn conditions(&self) -> impl Iterator<Item = (&str, &str, &[Value])> {
        let operators = self.text.condition.iter().flatten();
        operators.flat_map(|(operator, keys)| keys.iter().map(|(key, values)| (&**operator, &**key, &values[..])))
    }

    fn resources(&self, user: &str) -> impl Iterator<Item = String> {
        self.text.resource.iter().flatten().map(move |it| for_user(it, user))
    }

    fn has_not_resource(&self) -> bool {
        self.text.not_resource.as_ref().is_some_and(|it| !it.is_empty())
    }

    fn deny(&self, user: &str, permits: &mut Permits, tell: &mut impl FnMut(String)) {
        if let Some((_, key, _)) = self.conditions().next() {
            tell(format!("a Deny with a condition on {key} now always holds"));
        }
        if self.has_not_resource() || self.resources(user).next().is_none() {
            tell("a Deny with NotResource, or with no resource, now holds everywhere".into());
            return permits.deny(Reach::EVERYWHERE, self.actions);
        }
        for resource in self.resources(user) {
            let (reach, about, is_exact) = reach_of(&resource);
            if !is_exact {
                tell(format!("a Deny of {resource} now holds in all of {reach}"));
            }
            // In case the store matches a listing by its prefix.
            if !about.has_any(Actions::LISTING) && self.actions.has_any(Actions::LISTING) {
                tell(format!("a Deny of {resource} now holds for listings of {reach} too"));
            }
            permits.deny(reach, self.actions & (about | Actions::LISTING));
        }
    }

    fn allow(&self, user: &str, permits: &mut Permits, tell: &mut impl FnMut(String)) {
        if self.has_not_resource() {
            return tell("an Allow with NotResource is left out".into());
        }
        let prefixes = match Vec::from_iter(self.conditions())[..] {
            [] => None,
            [("StringLike", "s3:prefix", patterns)] => Some(patterns),
            [.., (_, key, _)] => return tell(format!("an Allow with a condition on {key} is left out")),
        };
        for resource in self.resources(user) {
            let (reach, about, is_exact) = reach_of(&resource);
            if !is_exact {
                tell(format!("an Allow of {resource} is left out, since it is no bucket and no prefix"));
            } else if let Some(patterns) = prefixes {
                for pattern in patterns.iter().map(|it| for_user(it.as_str().unwrap_or_default(), user)) {
                    match split(&pattern) {
                        (prefix, "*") => {
                            let listed = Reach { prefix: prefix.into(), ..reach.clone() };
                            permits.allow(listed, self.actions & about & Actions::LISTING);
                        }
                        _ => tell(format!("an Allow to list exactly {pattern:?} is left out")),
                    }
                }
            } else {
                permits.allow(reach, self.actions & about);
            }
        }
    }
}

impl Policy {
    fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.statements.iter().flatten()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.statements().next().is_none()
    }

    /// Even one that is about no action of S3, such as making keys.
    pub(crate) fn has_a_denial(&self) -> bool {
        self.statements().any(|it| it.text.effect == Effect::Deny)
    }

    /// Adds what it says of this user, and tells what is lost.
    pub(crate) fn add_to(&self, permits: &mut Permits, user: &str, mut tell: impl FnMut(String)) {
        for statement in self.statements() {
            let is_for_operators = statement.text.action.iter().flatten().any(|it| it.starts_with("admin:"));
            if is_for_operators && statement.text.effect == Effect::Allow {
                tell("its rights to run the store are left out".into());
            }
            statement.losses.iter().cloned().for_each(&mut tell);
            match statement.text.effect {
                _ if statement.actions == Actions::NONE => {}
                Effect::Allow => statement.allow(user, permits, &mut tell),
                Effect::Deny => statement.deny(user, permits, &mut tell),
            }
        }
    }
}

#[test]
fn an_allow_that_permits_cannot_express_is_left_out_and_such_a_deny_is_widened() {
    let get = r#""Action": ["s3:GetObjectRetention"]"#;
    for (fields, expected, is_told) in [
        (r#""Allow", GET, "Resource": ["ARN${aws:username}-*/*"]"#, "allow GET in ada-*", false),
        (r#""Allow", GET, "Resource": ["ARNb", "ARNc/d*"]"#, "allow GET in c/d", false),
        (r#""Allow", GET, "Resource": ["ARNb/key", "ARNb/*.jpg", "ARN*/x/*", "ARNb/${jwt:sub}/*"]"#, "", true),
        (r#""Allow", GET, "Resource": ["ARN*"], "Condition": {"Bool": {"aws:SecureTransport": [true]}}"#, "", true),
        (r#""Allow", GET, "NotResource": ["ARNb/*"]"#, "", true),
        (r#""Allow", "Action": ["admin:*"]"#, "", true),
        (
            r#""Allow", "NotAction": ["s3:DeleteBucket"], "Resource": ["ARN*"]"#,
            "allow all but DeleteBucket in *",
            false,
        ),
        (
            r#""Allow", "Action": ["s3:*"], "Resource": ["ARNb"], "Condition": {"StringLike": {"s3:prefix": ["", "a/*"]}}"#,
            "allow ListBucket,ListBucketVersions,ListBucketMultipartUploads in b/a/",
            true,
        ),
        (r#""Deny", GET, "Resource": ["ARNb/x/*.jpg", "ARNc?/d"]"#, "deny GET in b/x/; deny GET in c*", true),
        (r#""Deny", GET, "Resource": ["ARNb/*"], "Condition": {"Null": {"s3:prefix": [true]}}"#, "deny GET in b", true),
        (r#""Deny", GET, "NotResource": ["ARNb/*"]"#, "deny GET in *", true),
    ] {
        let fields = fields.replace("GET", get).replace("ARN", "arn:aws:s3:::");
        let policy: Policy = serde_json::from_str(&format!(r#"{{"Statement": [{{"Effect": {fields}}}]}}"#)).unwrap();
        let (mut permits, mut was_told) = (Permits::default(), false);
        policy.add_to(&mut permits, "ada", |_| was_told = true);
        assert_eq!((permits.lines().join("; "), was_told), (expected.replace("GET", "GetObjectRetention"), is_told));
    }
}
