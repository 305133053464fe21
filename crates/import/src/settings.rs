//! A bucket's settings, in the order **close, copy, open**.
//!
//! Invariant: while the bucket may differ from its source, a run gives it no Allow, no looser block and no lifecycle rule.
//! They were written for what the source holds, and here they could publish or delete something else.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use cobble_model::mutation::rule;
use cobble_objects::{Bucket, BucketSettings, Document, Setting, Summary, VersionId};
use serde_json::{Value, json};

use crate::{Event, Result, Subject, Version, bucket::Job};

pub(crate) const LIFECYCLE: Setting = Setting::Document(Document::Lifecycle);
pub(crate) const POLICY: Setting = Setting::Document(Document::Policy);
const BLOCK: Setting = Setting::Document(Document::PublicAccessBlock);
const SWITCHES: [&str; 4] = ["BlockPublicAcls", "BlockPublicPolicy", "IgnorePublicAcls", "RestrictPublicBuckets"];
const NO_BLOCK: &str = "it allows nothing until the source's public access block is known, and is in force here";
const HAS_CHANGED: &str = "it changed in the source during this run; run the import again";

pub(crate) fn name_of(setting: Setting) -> &'static str {
    match setting {
        Setting::Versioning => "versioning",
        Setting::Lock => "object lock",
        Setting::Quota => "quota",
        Setting::Document(Document::Cors) => "CORS rules",
        Setting::Document(Document::Lifecycle) => "lifecycle rules",
        Setting::Document(Document::Policy) => "policy",
        Setting::Document(Document::Tagging) => "tags",
        Setting::Document(Document::Website) => "website",
        Setting::Document(Document::PublicAccessBlock) => "public access block",
    }
}

/// Each list in a policy is a set, and MinIO gives some in another order at each request.
fn sort_lists(value: &mut Value) {
    match value {
        Value::Array(items) => {
            items.iter_mut().for_each(sort_lists);
            items.sort_by_cached_key(Value::to_string);
        }
        Value::Object(fields) => fields.values_mut().for_each(sort_lists),
        _ => {}
    }
}

fn statements(policy: Option<&Bytes>) -> Vec<Value> {
    let mut policy = policy.and_then(|text| serde_json::from_slice(text).ok()).unwrap_or(Value::Null);
    sort_lists(&mut policy);
    match policy.get("Statement") {
        Some(Value::Array(many)) => many.clone(),
        one => Vec::from_iter(one.cloned()),
    }
}

/// Gives the policy in `settings` the text of the `other`, if the two have the same statements.
pub(crate) fn spell_policy_like(settings: &mut BucketSettings, other: &BucketSettings) {
    if let [Some(ours), Some(theirs)] = both([settings, other], Document::Policy)
        && statements(Some(ours)) == statements(Some(theirs))
    {
        put(settings, Document::Policy, Some(theirs.clone()));
    }
}

/// A policy with the Denys of both, and no Allow. If either says just that, it is that one's text.
fn denials(policies: [Option<&Bytes>; 2]) -> Option<Bytes> {
    let mut all = Vec::new();
    for statement in policies.into_iter().flat_map(statements) {
        if statement["Effect"] == "Deny" && !all.contains(&statement) {
            all.push(statement);
        }
    }
    all.sort_by_cached_key(Value::to_string);
    let same = policies.into_iter().flatten().find(|it| statements(Some(it)) == all).cloned();
    let new = || json!({"Version": "2012-10-17", "Statement": all}).to_string().into();
    same.or_else(|| (!all.is_empty()).then(new))
}

/// A public access block with each switch on that either has on. A stored block spells out all four.
fn tighter([one, other]: [Option<&Bytes>; 2]) -> Option<Bytes> {
    let (Some(one), Some(other)) = (one, other) else { return one.or(other).cloned() };
    let (mut block, other) = (String::from_utf8_lossy(one).into_owned(), String::from_utf8_lossy(other));
    for switch in SWITCHES.iter().filter(|switch| other.contains(&format!("<{switch}>true"))) {
        block = block.replace(&format!("<{switch}>false"), &format!("<{switch}>true"));
    }
    Some(block.into())
}

fn both(settings: [&BucketSettings; 2], document: Document) -> [Option<&Bytes>; 2] {
    settings.map(|it| it.documents.get(&document))
}

fn put(settings: &mut BucketSettings, document: Document, text: Option<Bytes>) {
    settings.documents.remove(&document);
    settings.documents.extend(text.map(|text| (document, text)));
}

/// The settings that a bucket has on its way from `here` to `wanted`.
fn closed(here: &BucketSettings, wanted: &BucketSettings) -> BucketSettings {
    let mut closed = wanted.clone();
    if !rule("import_closes_before_it_copies") {
        return closed;
    }
    if POLICY.differs(here, wanted) {
        put(&mut closed, Document::Policy, denials(both([wanted, here], Document::Policy)));
    }
    put(&mut closed, Document::PublicAccessBlock, tighter(both([wanted, here], Document::PublicAccessBlock)));
    if LIFECYCLE.differs(here, wanted) {
        put(&mut closed, Document::Lifecycle, None);
        (closed.lifecycle, closed.version_rules) = Default::default();
    }
    closed
}

/// Whether the bucket may let somebody in whom `wanted` keeps out, by a setting that is an import's.
pub(crate) fn is_wider(bucket: &Bucket, wanted: &BucketSettings) -> bool {
    let closed = closed(&bucket.settings, wanted);
    [POLICY, BLOCK].into_iter().any(|it| !bucket.has_own(it) && it.differs(&bucket.settings, &closed))
}

impl Job {
    pub(crate) fn about_setting(&self, setting: Setting, cause: &str) -> Subject {
        Subject { bucket: self.name.clone(), cause: format!("its {}: {cause}", name_of(setting)), ..Subject::default() }
    }

    /// Whether the rules that this run brings have expired the source's newest version of a key.
    pub(crate) fn is_overdue(&self, key: &str, newest: &Version) -> bool {
        let object = Summary {
            size: newest.size,
            etag: Default::default(),
            modified: newest.modified,
            began: None,
            version: VersionId::Null,
            is_marker: false,
            class: Default::default(),
            origin: None,
        };
        let expiry = self.settings.wanted.expiry(key, &object, newest.tags.as_deref().unwrap_or_default());
        expiry.is_some_and(|(time, _)| time <= self.run.objects.now())
            && !newest.is_marker
            && self.settings.known.contains(&LIFECYCLE)
    }

    fn is_skipped(&self, setting: Setting) -> bool {
        self.settings.skipped.iter().any(|it| it.0 == setting)
    }

    /// Those that differ here, and are not the bucket's own.
    pub(crate) fn due_settings(&self, bucket: Option<&Bucket>) -> Vec<Setting> {
        let unset = BucketSettings::default();
        let differs = |it: &Setting| it.differs(bucket.map_or(&unset, |it| &it.settings), &self.settings.wanted);
        let known = self.settings.known.iter().copied();
        known.filter(differs).filter(|&it| !bucket.is_some_and(|of| of.has_own(it))).collect()
    }

    /// Makes those of `settings` as `wanted` that are not the bucket's own.
    async fn set(&self, bucket: &Arc<Bucket>, settings: &[Setting], wanted: &BucketSettings) -> Result<Arc<Bucket>> {
        // One that a member has made just as the source has it becomes the import's.
        let is_due = |&it: &Setting| match bucket.has_own(it) {
            true => !it.differs(&bucket.settings, wanted) && !it.differs(wanted, &self.settings.wanted),
            false => it.differs(&bucket.settings, wanted),
        };
        let settings = Vec::from_iter(settings.iter().copied().filter(is_due));
        if settings.is_empty() {
            return Ok(bucket.clone());
        }
        let set = || async { Ok(self.run.objects.import_settings(bucket, &settings, wanted).await?) };
        self.run.reporter.patiently(set).await
    }

    /// Before the copying. A first quota waits too, since it could refuse what the source holds.
    pub(crate) async fn close(&self, bucket: &Arc<Bucket>) -> Result<Arc<Bucket>> {
        let mut closed = closed(&bucket.settings, &self.settings.wanted);
        closed.quota.bytes = bucket.settings.quota.bytes.and(closed.quota.bytes);
        self.set(bucket, &self.settings.known, &closed).await
    }

    /// Before a step that leaves a version on top which is not the source's newest. After a kill that lasts until the next
    /// run, so the bucket's Allows must not be in force.
    pub(crate) async fn close_for_old_versions(&self, bucket: &Arc<Bucket>) -> Result<()> {
        let may_close = self.settings.known.contains(&POLICY) && self.may_configure.load(Relaxed);
        let close = || async {
            let mut closed = bucket.settings.clone();
            put(&mut closed, Document::Policy, denials([bucket.settings.documents.get(&Document::Policy), None]));
            self.set(bucket, &[POLICY], &closed).await
        };
        if may_close && rule("import_closes_for_old_versions") {
            self.closed.get_or_try_init(close).await?;
        }
        Ok(())
    }

    /// After the copying, which has begun with the settings of `before`.
    pub(crate) async fn open(&self, before: &Arc<Bucket>) -> Result<Arc<Bucket>> {
        let (bucket, wanted) = (self.closed.get().unwrap_or(before), &self.settings.wanted);
        let due = self.due_settings(Some(bucket));
        let mut is_whole = !self.is_incomplete.load(Relaxed) || !rule("import_opens_only_a_whole_bucket");
        // No key is left half copied, unless by another part. So what was open when the copying began may be open again.
        let mut was_open = !POLICY.differs(&before.settings, wanted) && self.run.request.part.is_none();
        if (is_whole || was_open) && [POLICY, BLOCK, LIFECYCLE].iter().any(|it| due.contains(it)) {
            // The copying may have taken days.
            let mut now = self.run.source.settings(&self.name).await?;
            spell_policy_like(&mut now.wanted, wanted);
            let is_as_it_was = |it: Setting| now.known.contains(&it) && !it.differs(&now.wanted, wanted);
            for setting in [POLICY, BLOCK, LIFECYCLE] {
                if self.settings.known.contains(&setting) && !is_as_it_was(setting) {
                    let cause = now.skipped.iter().find(|it| it.0 == setting).map_or(HAS_CHANGED, |it| &it.1);
                    self.tell_all([Event::Skipped(self.about_setting(setting, cause))]).await;
                    (is_whole, was_open) = (false, false);
                }
            }
        }
        let closed = closed(&bucket.settings, wanted);
        let mut last = if is_whole { wanted.clone() } else { closed.clone() };
        let lacks_block = self.is_skipped(BLOCK) || (bucket.has_own(BLOCK) && BLOCK.differs(&bucket.settings, &closed));
        let allows = (was_open || (is_whole && !lacks_block)) && !self.is_skipped(POLICY);
        put(
            &mut last,
            Document::Policy,
            if allows { wanted } else { &closed }.documents.get(&Document::Policy).cloned(),
        );
        if self.is_skipped(BLOCK) {
            put(&mut last, Document::PublicAccessBlock, closed.documents.get(&Document::PublicAccessBlock).cloned());
        }
        let waits = |it: Setting| due.contains(&it) && it.differs(&last, wanted) && !self.is_skipped(it);
        if is_whole && waits(POLICY) {
            self.tell_all([Event::Skipped(self.about_setting(POLICY, NO_BLOCK))]).await;
        }
        {
            let mut summary = self.summary.lock();
            (summary.lifecycle_waits, summary.policy_waits) =
                (waits(LIFECYCLE), !is_whole && (waits(POLICY) || waits(BLOCK)));
        }
        self.set(bucket, &self.settings.known, &last).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn policy(statements: &str) -> Bytes {
        let statement = |it: char| json!({"Effect": if it.is_uppercase() { "Deny" } else { "Allow" }, "Sid": it});
        json!({"Statement": Vec::from_iter(statements.chars().map(statement))}).to_string().into()
    }

    /// Capitals are Denys.
    #[test]
    fn a_closed_policy_has_each_deny_once_and_stays_as_it_is() {
        for (new, old, left) in [("aB", "BcD", "BD"), ("a", "b", ""), ("A", "b", "A"), ("", "Ab", "A")] {
            let closed = denials([Some(&policy(new)), Some(&policy(old))]);
            assert_eq!(statements(closed.as_ref()), statements(Some(&policy(left))));
            assert_eq!(denials([Some(&policy(new)), closed.as_ref()]), closed);
        }
        let lone = Bytes::from(r#"{"Statement": {"Effect": "Deny"}}"#);
        assert_eq!(denials([None, Some(&lone)]), Some(lone));
    }

    #[test]
    fn a_policy_in_another_order_is_the_same() {
        let with = |actions: [&str; 2]| {
            let mut settings = BucketSettings::default();
            put(&mut settings, Document::Policy, Some(json!({"Statement": [{"Action": actions}]}).to_string().into()));
            settings
        };
        for (actions, is_same) in [(["b", "a"], true), (["a", "c"], false)] {
            let mut settings = with(actions);
            spell_policy_like(&mut settings, &with(["a", "b"]));
            assert_eq!(settings == with(["a", "b"]), is_same);
        }
    }

    #[test]
    fn a_closed_block_has_the_switches_of_both() {
        let block = |bits: usize| {
            let switch = |(bit, name)| format!("<{name}>{}</{name}>", bits >> bit & 1 == 1);
            Bytes::from(SWITCHES.into_iter().enumerate().map(switch).collect::<String>())
        };
        for (one, other) in (0..256).map(|it| (it / 16, it % 16)) {
            assert_eq!(tighter([Some(&block(one)), Some(&block(other))]), Some(block(one | other)));
        }
    }
}
