//! Bucket policies: Allow and Deny, for everybody or for named keys, on actions and resources with wildcards, under
//! [conditions](super::policy_conditions). A policy that says anything more is refused whole, since leaving out part of
//! one could open what it means to close.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::Value;
use wildmatch::WildMatch;

use super::{
    policy_conditions::{Condition, Source, pattern},
    policy_denials,
};
use crate::{
    error::{Refusal, Result},
    json::check_no_repeats,
};

const RESOURCE_PREFIX: &str = "arn:aws:s3:::";
/// The id that S3 gives whoever sends an unsigned request. As a principal it means those, and no member.
pub(super) const STRANGERS: &str = "65a011a29cdf8ec533ec3d1ccaae921c";

/// Matching a key goes over what follows a pattern's first wildcard once for each of the key's bytes. So bounding the
/// sum of those tails bounds what a member's policy can make a request cost, at about a millisecond.
const MAX_TAILS: usize = 512;
/// Of those on objects, in letters.
const LONGEST_ACTION: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) enum Effect {
    Allow,
    Deny,
}

pub(crate) struct AccessRequest<'a> {
    pub caller: Option<&'a str>,
    pub action: &'a str,
    pub bucket: &'a str,
    pub key: Option<&'a str>,
    /// Of a listing.
    pub prefix: Option<&'a str>,
    pub source: &'a Source,
}

pub(crate) struct Policy {
    statements: Vec<Statement>,
    /// See [`MAX_TAILS`].
    tails: usize,
    /// What an answer takes whatever is asked.
    least_steps: usize,
}

struct Statement {
    effect: Effect,
    /// Access key ids. `None` is everybody, signed or not.
    principals: Option<Vec<String>>,
    /// In lower case.
    actions: Vec<WildMatch>,
    resources: Vec<WildMatch>,
    /// Each must hold.
    conditions: Vec<Condition>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum OneOrMany<T> {
    Many(Vec<T>),
    One(T),
}

impl<T> OneOrMany<T> {
    fn into_vec(self) -> Vec<T> {
        match self {
            Self::Many(many) => many,
            Self::One(one) => vec![one],
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct PolicyText {
    version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: OneOrMany<BTreeMap<String, Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct StatementText {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: Effect,
    principal: PrincipalText,
    action: OneOrMany<String>,
    resource: OneOrMany<String>,
    #[serde(default)]
    condition: BTreeMap<String, BTreeMap<String, Value>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum PrincipalText {
    Word(String),
    Kinds(BTreeMap<String, OneOrMany<String>>),
}

fn malformed(error: serde_json::Error) -> Refusal {
    refusal!(MalformedPolicy, "The policy cannot be read: {error}")
}

fn action(text: &str) -> Result<WildMatch> {
    let text = text.to_ascii_lowercase();
    require!(text == "*" || text.starts_with("s3:"), MalformedPolicy, "An action starts with s3:, unlike {text}.");
    pattern(&text)
}

fn resource(text: &str) -> Result<WildMatch> {
    let name = if text == "*" { Some(text) } else { text.strip_prefix(RESOURCE_PREFIX) };
    pattern(name.ok_or_else(|| refusal!(MalformedPolicy, "A resource starts with {RESOURCE_PREFIX}, unlike {text}."))?)
}

fn principals(text: PrincipalText) -> Result<Option<Vec<String>>> {
    let names = match text {
        PrincipalText::Word(word) => {
            require!(word == "*", MalformedPolicy, "A principal is \"*\" or {{\"AWS\": …}}.");
            vec![word]
        }
        PrincipalText::Kinds(kinds) => {
            let are_keys = kinds.keys().all(|kind| kind == "AWS" || kind == "CanonicalUser");
            require!(are_keys, NotImplemented, "The only principals are accounts.");
            kinds.into_values().flat_map(OneOrMany::into_vec).collect()
        }
    };
    let id = |name: &String| {
        let id = name.strip_prefix("arn:aws:iam::").and_then(|rest| rest.strip_suffix(":root")).unwrap_or(name);
        let is_account =
            id.chars().all(char::is_alphanumeric) && cobble_objects::Account::id_of(id).is_none_or(|it| it == id);
        require!(is_account, NotImplemented, "Name a principal by its account's id, which `aws iam get-user` shows.");
        Ok(id.to_owned())
    };
    if names.iter().any(|name| name == "*") { Ok(None) } else { names.iter().map(id).collect::<Result<_>>().map(Some) }
}

fn tail(pattern: &WildMatch) -> usize {
    pattern.pattern_chars().iter().skip_while(|&&char| char != '*').count()
}

impl Statement {
    fn parse(fields: BTreeMap<String, Value>) -> Result<Self> {
        if let Some(negation) = fields.keys().find(|name| name.starts_with("Not")) {
            return Err(refusal!(NotImplemented, "{negation} is not supported."));
        }
        let text = StatementText::deserialize(Value::Object(fields.into_iter().collect())).map_err(malformed)?;
        let mut conditions = Vec::new();
        for (operator, keys) in text.condition {
            for (key, values) in keys {
                conditions.push(Condition::parse(&operator, &key, values)?);
            }
        }
        Ok(Self {
            effect: text.effect,
            principals: principals(text.principal)?,
            actions: text.action.into_vec().iter().map(|text| action(text)).collect::<Result<_>>()?,
            resources: text.resource.into_vec().iter().map(|text| resource(text)).collect::<Result<_>>()?,
            conditions,
        })
    }

    fn tails(&self) -> usize {
        let in_conditions = self.conditions.iter().flat_map(Condition::patterns);
        self.resources.iter().chain(in_conditions).map(tail).sum()
    }

    fn names(&self, caller: Option<&str>) -> bool {
        self.principals.as_ref().is_none_or(|ids| ids.iter().any(|id| id == caller.unwrap_or(STRANGERS)))
    }

    fn is_about(&self, caller: Option<&str>, action: &str) -> bool {
        self.names(caller) && self.actions.iter().any(|pattern| pattern.matches(action))
    }

    fn applies(&self, request: &AccessRequest, action: &str, resource: &str) -> bool {
        self.is_about(request.caller, action)
            && self.resources.iter().any(|pattern| pattern.matches(resource))
            && self.conditions.iter().all(|condition| condition.holds(request.source, request.prefix))
    }
}

impl Policy {
    pub(crate) fn parse(json: &[u8]) -> Result<Self> {
        check_no_repeats(json).map_err(malformed)?;
        let text: PolicyText = serde_json::from_slice(json).map_err(malformed)?;
        let is_known = matches!(text.version.as_deref(), None | Some("2008-10-17" | "2012-10-17"));
        require!(is_known, MalformedPolicy, "A policy's version is 2012-10-17.");
        let statements = text.statement.into_vec().into_iter().map(Statement::parse).collect::<Result<Vec<_>>>()?;
        let tails: usize = statements.iter().map(Statement::tails).sum();
        require!(tails <= MAX_TAILS, MalformedPolicy, "At most {MAX_TAILS} characters in all may follow wildcards.");
        let action_tails: usize = statements.iter().flat_map(|it| &it.actions).map(tail).sum();
        Ok(Self { statements, tails, least_steps: json.len() + action_tails * LONGEST_ACTION })
    }

    /// Refuses a Deny that [could never apply](policy_denials) in this bucket. Returns the accounts that those name, which
    /// must exist.
    pub(crate) fn check_denials(&self, bucket: &str) -> Result<BTreeSet<&str>> {
        let mut accounts = BTreeSet::new();
        for Statement { effect, principals, actions, resources, conditions } in &self.statements {
            if *effect == Effect::Deny {
                require!(!principals.as_ref().is_some_and(Vec::is_empty), MalformedPolicy, "A Deny names nobody.");
                policy_denials::check(bucket, actions, resources, conditions)?;
                accounts.extend(principals.iter().flatten().map(String::as_str).filter(|&id| id != STRANGERS));
            }
        }
        Ok(accounts)
    }

    /// Whether it allows something to anybody who asks.
    pub(crate) fn is_public(&self) -> bool {
        self.statements.iter().any(|statement| {
            statement.effect == Effect::Allow
                && statement.names(None)
                && !statement.conditions.iter().any(Condition::excludes_the_public)
        })
    }

    /// Whether it allows the action on anything at all.
    pub(crate) fn allows_somewhere(&self, caller: Option<&str>, action: &str) -> bool {
        let action = action.to_ascii_lowercase();
        self.statements.iter().any(|statement| statement.effect == Effect::Allow && statement.is_about(caller, &action))
    }

    /// At most how many comparisons of letters an answer about this key takes.
    pub(crate) fn steps(&self, bucket: &str, key: &str, source: &Source) -> usize {
        let longest = (bucket.len() + key.len()).max(source.referer.as_ref().map_or(0, |referer| referer.len()));
        self.least_steps + self.tails * longest
    }

    /// `None` if no statement applies. Deny beats Allow.
    pub(crate) fn answer(&self, request: &AccessRequest) -> Option<Effect> {
        let resource = request.key.map_or_else(|| request.bucket.to_owned(), |key| [request.bucket, key].join("/"));
        let action = request.action.to_ascii_lowercase();
        let applying = self.statements.iter().filter(|statement| statement.applies(request, &action, &resource));
        applying.map(|statement| statement.effect).max()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::{Effect::*, *};

    const SOURCE: &Source =
        &Source { address: std::net::IpAddr::V6(std::net::Ipv6Addr::LOCALHOST), is_secure: false, referer: None };
    const GET: AccessRequest = AccessRequest {
        caller: None,
        action: "s3:GetObject",
        bucket: "b",
        key: Some("www/a"),
        prefix: None,
        source: SOURCE,
    };

    fn parse(statements: Value) -> Result<Policy> {
        Policy::parse(json!({"Version": "2012-10-17", "Statement": statements}).to_string().as_bytes())
    }

    fn public() -> Value {
        json!({"Effect": "Allow", "Principal": "*", "Action": "s3:Get*", "Resource": "arn:aws:s3:::b/www/*"})
    }

    #[test]
    fn a_statement_reaches_only_what_it_names_and_deny_wins() {
        let deny =
            json!({"Effect": "Deny", "Principal": {"AWS": "arn:aws:iam::EVE:root"}, "Action": "*", "Resource": "*"});
        let policy = parse(json!([public(), deny])).unwrap();
        assert_eq!(policy.answer(&GET), Some(Allow));
        assert_eq!(policy.answer(&AccessRequest { caller: Some("EVE"), ..GET }), Some(Deny));
        assert_eq!(policy.answer(&AccessRequest { key: Some("private/www/a"), ..GET }), None);
        assert_eq!(policy.answer(&AccessRequest { action: "s3:PutObject", ..GET }), None);
        assert_eq!(policy.answer(&AccessRequest { key: None, ..GET }), None);
    }

    #[test]
    fn a_listing_can_be_held_to_a_prefix() {
        let policy = parse(json!({"Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": ["s3:ListBucket"],
            "Resource": "arn:aws:s3:::b", "Condition": {"StringLike": {"s3:prefix": "www/*"}}}))
        .unwrap();
        let list = |prefix| policy.answer(&AccessRequest { action: "s3:ListBucket", key: None, prefix, ..GET });
        assert_eq!([list(Some("www/x")), list(Some("w")), list(None)], [Some(Allow), None, None]);
    }

    fn any_json() -> impl Strategy<Value = Value> {
        let words = prop_oneof!["\\*|AWS|Deny|s3:\\*|arn:aws:s3:::b|StringLike|s3:prefix|aws:SourceIp", ".{0,4}"];
        let leaf = prop_oneof![words.clone().prop_map(Value::from), any::<Option<i8>>().prop_map(Value::from)];
        leaf.prop_recursive(3, 12, 3, move |inner| {
            let object = prop::collection::btree_map(words.clone(), inner.clone(), 0..3).prop_map(|map| json!(map));
            prop_oneof![prop::collection::vec(inner, 0..3).prop_map(Value::from), object]
        })
    }

    proptest! {
        #[test]
        fn no_change_to_one_field_lets_a_stranger_delete_outside_the_prefix(
            field in "Effect|Principal|Action|Resource|Condition|NotAction|NotResource|NotPrincipal|Other",
            value in any_json(),
        ) {
            let mut statement = public();
            statement[&field] = value;
            if let Ok(policy) = parse(statement) {
                prop_assert!(!field.starts_with("Not") && field != "Other");
                let request = AccessRequest { action: "s3:DeleteObject", key: Some("private"), ..GET };
                prop_assert_ne!(policy.answer(&request), Some(Allow));
            }
        }

        #[test]
        fn arbitrary_bytes_are_no_policy(bytes: Vec<u8>) {
            prop_assert!(Policy::parse(&bytes).is_err());
        }
    }
}
