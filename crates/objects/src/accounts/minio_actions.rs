//! What the actions in a statement of MinIO's mean here. Its users' policies and its buckets' are both read by this table.
//!
//! Invariant: an Allow gives no action that MinIO would refuse, and a Deny misses none. Whatever else is lost is told.

use super::Actions;

/// MinIO takes either name for both.
const READING: [&str; 2] = ["GetObject", "GetObjectVersion"];

/// MinIO allows the first of each pair with the second, and some of its releases deny it with either.
const ON_VERSIONS: [(Actions, Actions); 5] = [
    (Actions::one("GetObjectVersionTagging"), Actions::one("GetObjectTagging")),
    (Actions::one("PutObjectVersionTagging"), Actions::one("PutObjectTagging")),
    (Actions::one("DeleteObjectVersionTagging"), Actions::one("DeleteObjectTagging")),
    (Actions::one("DeleteObjectVersion"), Actions::one("DeleteObject")),
    (LIST_VERSIONS, Actions::one("ListBucket")),
];
/// Only this one is also allowed by its own name.
const LIST_VERSIONS: Actions = Actions::one("ListBucketVersions");

/// Actions of MinIO's whose requests need another one here.
const JUDGED_BY: [(&str, &str); 3] = [
    ("GetObjectAttributes", "GetObject"),
    ("GetObjectVersionAttributes", "GetObjectVersion"),
    ("DeleteBucketCors", "PutBucketCORS"),
];

impl Actions {
    /// `names` says whether the statement's `Action` matches a name, and `excepts` whether its `NotAction` does.
    pub fn in_minio(
        is_denial: bool,
        names: impl Fn(&str) -> bool,
        excepts: impl Fn(&str) -> bool,
        mut tell: impl FnMut(String),
    ) -> Self {
        let is_meant = |name: &str| match READING.contains(&name) {
            true => READING.into_iter().any(&names) && !READING.into_iter().any(&excepts),
            false => names(name) && !excepts(name),
        };
        let named = Self::matching(is_meant);
        let mut actions = named;
        for (on_version, plain) in ON_VERSIONS {
            if named.has_any(plain) {
                actions = actions | on_version;
            } else if !is_denial {
                actions = actions & !on_version;
            }
        }
        if actions.has_any(LIST_VERSIONS) != named.has_any(LIST_VERSIONS) && is_denial {
            tell("a Deny of ListBucket now holds for ListBucketVersions too".into());
        } else if named.has_any(LIST_VERSIONS) && !actions.has_any(LIST_VERSIONS) {
            tell("an Allow of ListBucketVersions without ListBucket is left out".into());
        }
        for (name, judge) in JUDGED_BY.into_iter().filter(|(name, _)| is_denial && is_meant(name)) {
            if !actions.has_any(Self::one(judge)) {
                tell(format!("a Deny of {name} now holds for {judge} too"));
                actions = actions | Self::one(judge);
            }
        }
        actions
    }
}

#[test]
fn versions_go_with_their_objects_and_a_deny_that_has_no_action_here_is_widened() {
    for (is_denial, names, excepts, expected, is_told) in [
        (false, "GetObjectVersion", "", "GetObject,GetObjectVersion", false),
        (false, "GetObject GetObjectVersion PutObject", "GetObject", "PutObject", false),
        (false, "DeleteObjectVersion GetObjectAttributes", "", "", false),
        (false, "ListBucketVersions", "", "", true),
        (true, "DeleteObject", "", "DeleteObject,DeleteObjectVersion", false),
        (true, "ListBucket", "", "ListBucket,ListBucketVersions", true),
        (true, "GetObjectVersionAttributes", "", "GetObjectVersion", true),
        (true, "GetObjectAttributes GetObject", "", "GetObject,GetObjectVersion", false),
    ] {
        let (among, mut was_told) =
            (|list: &'static str| move |name: &str| list.split(' ').any(|it| it == name), false);
        let actions = Actions::in_minio(is_denial, among(names), among(excepts), |_| was_told = true);
        assert_eq!((&*actions.to_string(), was_told), (expected, is_told), "{names}");
    }
}
