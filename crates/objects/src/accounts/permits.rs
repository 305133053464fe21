//! What a key was allowed in another store: actions in places, and the denials among them.
//!
//! As a [scope](super::Scope) it holds an imported key to what it had. As an account's **claims** it tells an import of buckets
//! who is to own and share them.

use std::{
    collections::BTreeMap,
    fmt,
    ops::{BitAnd, BitOr, Not},
    str::FromStr,
};

use cobble_model::format::encoded_len;
use serde::{Deserialize, Serialize};

use super::scope::{MAX_BYTES, is_in_a_name};
use crate::{Error, Result, Rights};

/// As policies spell them after `s3:`. The place of each is its stored bit.
const NAMES: [&str; 41] = [
    "GetObject",
    "GetObjectVersion",
    "GetObjectTagging",
    "GetObjectVersionTagging",
    "GetObjectRetention",
    "GetObjectLegalHold",
    "PutObject",
    "PutObjectTagging",
    "PutObjectVersionTagging",
    "DeleteObject",
    "DeleteObjectTagging",
    "DeleteObjectVersionTagging",
    "AbortMultipartUpload",
    "ListMultipartUploadParts",
    "DeleteObjectVersion",
    "PutObjectRetention",
    "PutObjectLegalHold",
    "BypassGovernanceRetention",
    "ListBucket",
    "ListBucketVersions",
    "ListBucketMultipartUploads",
    "GetBucketLocation",
    "CreateBucket",
    "DeleteBucket",
    "GetBucketPolicy",
    "PutBucketPolicy",
    "DeleteBucketPolicy",
    "GetBucketPolicyStatus",
    "GetBucketCORS",
    "PutBucketCORS",
    "GetBucketTagging",
    "PutBucketTagging",
    "GetBucketVersioning",
    "PutBucketVersioning",
    "GetBucketObjectLockConfiguration",
    "PutBucketObjectLockConfiguration",
    "GetLifecycleConfiguration",
    "PutLifecycleConfiguration",
    "GetBucketNotification",
    "GetEncryptionConfiguration",
    "GetReplicationConfiguration",
];

cobble_model::fixture!("actions of format 10", bytes NAMES.join(" ").as_bytes());

const UNREADABLE: Error = Error::BadKey("write a permit as in \"allow GetObject,ListBucket in photos/2020/\"");

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actions(u64);

impl Actions {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self::from_to("GetObject", "GetReplicationConfiguration");
    pub const ON_OBJECTS: Self = Self::from_to("GetObject", "BypassGovernanceRetention");
    pub const LISTING: Self = Self::from_to("ListBucket", "ListBucketMultipartUploads");
    pub const GET: Self = Self::one("GetObject");
    pub const PUT: Self = Self::one("PutObject");
    pub const CREATE_BUCKET: Self = Self::one("CreateBucket");
    const FINDING: Self = Self::from_to("ListBucket", "GetBucketLocation");
    const BY_READ_GRANT: Self = Self(Self::from_to("GetObject", "GetObjectLegalHold").0 | Self::LISTING.0);
    const BY_WRITE_GRANT: Self = Self::from_to("PutObject", "ListMultipartUploadParts");

    const fn place_of(name: &str) -> usize {
        let mut place = 0;
        while place < NAMES.len() && !NAMES[place].eq_ignore_ascii_case(name) {
            place += 1;
        }
        place
    }

    const fn from_to(first: &str, last: &str) -> Self {
        assert!(Self::place_of(last) < NAMES.len());
        Self((2 << Self::place_of(last)) - (1 << Self::place_of(first)))
    }

    /// For constants. It panics at an unknown name.
    pub const fn one(name: &str) -> Self {
        Self::from_to(name, name)
    }

    fn named(name: &str) -> Option<Self> {
        Some(Self::place_of(name)).filter(|&place| place < NAMES.len()).map(|place| Self(1 << place))
    }

    /// For a request's action, such as `s3:GetObject`. ACLs, websites and the like go with the bucket's policy, as in MinIO.
    pub fn needed_for(action: &str) -> Self {
        let name = action.trim_start_matches("s3:");
        let otherwise = || Self::one(if name.starts_with("Get") { "GetBucketPolicy" } else { "PutBucketPolicy" });
        Self::named(name).unwrap_or_else(otherwise)
    }

    /// Those whose names pass.
    pub fn matching(passes: impl Fn(&str) -> bool) -> Self {
        Self(NAMES.iter().enumerate().filter(|(_, name)| passes(name)).map(|(place, _)| 1 << place).sum())
    }

    pub fn has_any(self, of: Self) -> bool {
        self & of != Self::NONE
    }

    /// The name of each.
    pub fn each(self) -> impl Iterator<Item = &'static str> {
        NAMES.into_iter().filter(move |name| self.has_any(Self::one(name)))
    }

    fn names(self) -> String {
        Vec::from_iter(self.each()).join(",")
    }
}

impl BitOr for Actions {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Actions {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Not for Actions {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0 & Self::ALL.0)
    }
}

/// Words for the usual sets.
const SETS: [(&str, Actions); 2] = [("all", Actions::ALL), ("all-on-objects", Actions::ON_OBJECTS)];

impl fmt::Display for Actions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match SETS.iter().find(|(_, set)| set == self) {
            Some((word, _)) => f.write_str(word),
            None if self.0.count_ones() > 2 * (!*self).0.count_ones() => write!(f, "all but {}", (!*self).names()),
            None => f.write_str(&self.names()),
        }
    }
}

impl FromStr for Actions {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let named = |names: &str| {
            names.split(',').try_fold(Self::NONE, |all, name| Some(all | Self::named(name)?)).ok_or(UNREADABLE)
        };
        match (SETS.iter().find(|(word, _)| *word == text), text.strip_prefix("all but ")) {
            (Some(&(_, set)), _) => Ok(set),
            (None, Some(names)) => named(names).map(Not::not),
            (None, None) => named(text),
        }
    }
}

/// Some buckets, and in them the keys that begin with a prefix. It is written `photos`, `photos/2020/`, `ada-*` or `*`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    pub bucket: String,
    /// Whether it is every bucket whose name begins so.
    pub is_open: bool,
    pub prefix: String,
}

impl Reach {
    pub const EVERYWHERE: Self = Self { bucket: String::new(), is_open: true, prefix: String::new() };

    /// Whether a bucket could have its name.
    pub fn can_exist(&self) -> bool {
        (self.is_open || !self.bucket.is_empty()) && self.bucket.bytes().all(is_in_a_name)
    }

    pub fn touches(&self, bucket: &str) -> bool {
        if self.is_open { bucket.starts_with(&self.bucket) } else { bucket == self.bucket }
    }

    fn overlap(&self, other: &Self) -> Option<Self> {
        let is_within = |a: &Self, b: &Self| b.touches(&a.bucket) && (b.is_open || !a.is_open);
        let pairs = [(self, other), (other, self)];
        let (buckets, _) = pairs.into_iter().find(|(a, b)| is_within(a, b))?;
        let (keys, _) = pairs.into_iter().find(|(a, b)| a.prefix.starts_with(&b.prefix))?;
        Some(Self { prefix: keys.prefix.clone(), ..buckets.clone() })
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (star, slash) = (if self.is_open { "*" } else { "" }, if self.prefix.is_empty() { "" } else { "/" });
        write!(f, "{}{star}{slash}{}", self.bucket, self.prefix)
    }
}

impl FromStr for Reach {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (buckets, prefix) = text.split_once('/').unwrap_or((text, ""));
        super::keys::check_one_line(prefix)?;
        let bucket = buckets.strip_suffix('*').unwrap_or(buckets);
        Some(Self { bucket: bucket.into(), is_open: bucket != buckets, prefix: prefix.into() })
            .filter(Self::can_exist)
            .ok_or(UNREADABLE)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permits {
    allowed: BTreeMap<Reach, Actions>,
    /// They beat the others.
    denied: BTreeMap<Reach, Actions>,
}

fn add(to: &mut BTreeMap<Reach, Actions>, reach: Reach, actions: Actions) {
    if actions != Actions::NONE && reach.can_exist() {
        to.entry(reach).and_modify(|held| *held = *held | actions).or_insert(actions);
    }
}

fn gather(from: &BTreeMap<Reach, Actions>, bucket: &str, counts: impl Fn(&str) -> bool) -> Actions {
    let found = from.iter().filter(|(reach, _)| reach.touches(bucket) && counts(&reach.prefix));
    found.fold(Actions::NONE, |all, (_, &actions)| all | actions)
}

impl Permits {
    pub fn everything() -> Self {
        Self { allowed: [(Reach::EVERYWHERE, Actions::ALL)].into(), denied: BTreeMap::new() }
    }

    pub fn allow(&mut self, reach: Reach, actions: Actions) {
        add(&mut self.allowed, reach, actions);
    }

    pub fn deny(&mut self, reach: Reach, actions: Actions) {
        add(&mut self.denied, reach, actions);
    }

    pub fn is_everything(&self) -> bool {
        self.denied.is_empty() && self.allowed.get(&Reach::EVERYWHERE) == Some(&Actions::ALL)
    }

    pub fn allowed(&self) -> impl Iterator<Item = (&Reach, Actions)> {
        self.allowed.iter().map(|(reach, &actions)| (reach, actions))
    }

    /// `key` is a listing's prefix, and empty for any other action on the bucket.
    pub fn allows(&self, action: Actions, bucket: &str, key: &str) -> bool {
        (gather(&self.allowed, bucket, |prefix| key.starts_with(prefix)) & !self.denied_at(bucket, key)).has_any(action)
    }

    pub fn denied_at(&self, bucket: &str, key: &str) -> Actions {
        gather(&self.denied, bucket, |prefix| key.starts_with(prefix))
    }

    /// What it allows for every key of the bucket.
    pub fn throughout(&self, bucket: &str) -> Actions {
        gather(&self.allowed, bucket, str::is_empty) & !gather(&self.denied, bucket, |_| true)
    }

    /// What it may allow for some key.
    fn somewhere(&self, bucket: &str) -> Actions {
        gather(&self.allowed, bucket, |_| true) & !gather(&self.denied, bucket, str::is_empty)
    }

    pub(super) fn shows(&self, bucket: &str) -> bool {
        self.somewhere(bucket).has_any(Actions::FINDING)
    }

    /// The grant that it calls for, and what it allows beyond that. A grant opens a whole bucket, so a part earns none.
    pub fn grant_in(&self, bucket: &str) -> (Rights, Actions) {
        let whole = self.throughout(bucket);
        let (read, write) = (whole.has_any(Actions::GET), whole.has_any(Actions::PUT));
        let owner = whole | Actions::CREATE_BUCKET == Actions::ALL;
        // Clients do without these two in a bucket that exists.
        let needless = const { Actions::from_to("GetBucketLocation", "CreateBucket") };
        let given = [(read, Actions::BY_READ_GRANT), (write, Actions::BY_WRITE_GRANT), (owner, Actions::ALL)];
        let given = given.into_iter().filter(|(is, _)| *is).fold(needless, |all, (_, actions)| all | actions);
        (Rights { read, write, owner }, self.somewhere(bucket) & !given)
    }

    /// What both allow.
    pub fn within(&self, other: &Self) -> Self {
        let mut both = Self { allowed: BTreeMap::new(), denied: self.denied.clone() };
        other.denied.iter().for_each(|(reach, &actions)| both.deny(reach.clone(), actions));
        for ((ours, a), (theirs, b)) in self.allowed().flat_map(|one| other.allowed().map(move |it| (one, it))) {
            if let Some(reach) = ours.overlap(theirs) {
                both.allow(reach, a & b);
            }
        }
        both
    }

    /// Allows less until it is as small as a scope must be, and returns where. No denial goes while anything is allowed.
    pub fn fit(&mut self) -> Vec<Reach> {
        /// For the enum and the lengths around the permits.
        const FRAME: u64 = 8;
        let mut bytes = FRAME + encoded_len(&self.denied);
        let is_over = |reach: &Reach, actions: &mut Actions| {
            bytes += encoded_len(reach) + encoded_len(&*actions);
            bytes > MAX_BYTES
        };
        let dropped = self.allowed.extract_if(.., is_over).map(|(reach, _)| reach).collect();
        if self.allowed.is_empty() {
            self.denied.clear();
        }
        dropped
    }

    /// Such as `allow GetObject,ListBucket in photos`.
    pub fn lines(&self) -> Vec<String> {
        let line = |verb| move |(reach, actions)| format!("{verb} {actions} in {reach}");
        self.allowed.iter().map(line("allow")).chain(self.denied.iter().map(line("deny"))).collect()
    }

    pub fn from_lines(lines: &[String]) -> Result<Self> {
        let mut permits = Self::default();
        for line in lines {
            let (what, reach) = line.split_once(" in ").ok_or(UNREADABLE)?;
            match what.split_once(' ') {
                Some(("allow", actions)) => permits.allow(reach.parse()?, actions.parse()?),
                Some(("deny", actions)) => permits.deny(reach.parse()?, actions.parse()?),
                _ => return Err(UNREADABLE),
            }
        }
        Ok(permits)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_permits(most: usize) -> impl Strategy<Value = Permits> {
        let actions = prop_oneof![
            Just(u64::MAX),
            Just(Actions::ON_OBJECTS.0),
            any::<u64>(),
            any::<u64>().prop_map(|it| it | it >> 1 | it >> 2)
        ];
        let permit = (prop::bool::weighted(0.2), "([ab]{1,2}|[ab]{0,2}\\*)(/[xy]{1,2})?", actions);
        prop::collection::vec(permit, 0..most).prop_map(|all| {
            let mut permits = Permits::default();
            for (is_denial, reach, actions) in all {
                let add = if is_denial { Permits::deny } else { Permits::allow };
                add(&mut permits, reach.parse().unwrap(), Actions(actions) & Actions::ALL);
            }
            permits
        })
    }

    proptest! {
        #[test]
        fn one_within_another_allows_exactly_what_both_do(
            a in any_permits(6), b in any_permits(6), bucket in "[ab]{1,3}", key in "[xy]{0,3}",
        ) {
            for action in NAMES.map(Actions::one) {
                let allows = |permits: &Permits| permits.allows(action, &bucket, &key);
                prop_assert_eq!(allows(&a.within(&b)), allows(&a) && allows(&b));
                prop_assert!(allows(&a) || !a.throughout(&bucket).has_any(action));
            }
        }

        #[test]
        fn fitting_allows_nothing_new(mut permits in any_permits(200), bucket in "[ab]{1,3}", key in "[xy]{0,3}") {
            let before = permits.clone();
            permits.fit();
            for action in NAMES.map(Actions::one) {
                prop_assert!(before.allows(action, &bucket, &key) || !permits.allows(action, &bucket, &key));
            }
            prop_assert!(crate::Scope::permitting(permits).check_size().is_ok());
        }

        #[test]
        fn its_lines_say_all_of_it(permits in any_permits(6)) {
            prop_assert_eq!(Permits::from_lines(&permits.lines()).unwrap(), permits);
        }
    }
}
