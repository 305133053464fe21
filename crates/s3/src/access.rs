//! Who may do what.
//!
//! An operation gets its bucket from here or not at all. What lies outside the scope of the key that signed is refused
//! first. A policy's Deny beats everything else. Otherwise the owner may do anything, and anybody else needs a grant, a
//! canned ACL or a policy's Allow. A public access block can void the last two.
//!
//! Requests for objects are judged by this node's copy of the bucket, without a trip. Before a signed one is refused,
//! it is judged again by the bucket as it is now, so a new grant works at once through every node. Each right that is
//! found for a change is noted, and [judged again](crate::pending) at its commit.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use cobble_cluster::requester::Withdrawn;
use cobble_objects::{
    Access, AccountState, Acl, Actions, Bucket, BucketSettings, Error, INLINE_LIMIT, KeyState, Object, VersionId,
};

use crate::{
    call::Call,
    error::{Refusal, Result},
    rules::policy::{AccessRequest, Effect, Policy},
    versions,
};

pub(crate) const MAX_KEY_BYTES: usize = 1024;

/// Judging by a policy lets others run after this many steps, which take about a millisecond.
const STEPS_AT_ONCE: usize = 500_000;
/// So many steps are charged as one byte, which holds a member to about a tenth of a core.
const STEPS_PER_BYTE: usize = 100;

const EXPECTED_OWNER: &str = "x-amz-expected-bucket-owner";

/// The kind of right that an action needs, when no policy speaks of it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Find,
    List,
    Read,
    /// To write in a way that harms no object which is stored. An add-only key has this much.
    Add,
    Write,
    /// Whoever can publish an object can read it, so writing alone is not enough.
    ReadAndWrite,
    /// A lock takes up the owner's quota for as long as it lasts, so no grant short of an owner's gives this.
    Lock,
    Own,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Action {
    /// As policies spell it.
    name: &'static str,
    need: Need,
}

impl Action {
    pub(crate) const LIST: Self = Self { name: "s3:ListBucket", need: Need::List };
    /// Learning that the bucket exists, which clients do before anything else, or that a key does not. It has no prefix.
    pub(crate) const FIND: Self = Self { name: "s3:ListBucket", need: Need::Find };
    pub(crate) const LIST_VERSIONS: Self = Self { name: "s3:ListBucketVersions", need: Need::List };
    pub(crate) const LIST_UPLOADS: Self = Self { name: "s3:ListBucketMultipartUploads", need: Need::List };
    pub(crate) const GET: Self = Self { name: "s3:GetObject", need: Need::Read };
    pub(crate) const GET_TAGS: Self = Self { name: "s3:GetObjectTagging", need: Need::Read };
    pub(crate) const GET_ACL: Self = Self { name: "s3:GetObjectAcl", need: Need::Read };
    pub(crate) const PUT: Self = Self { name: "s3:PutObject", need: Need::Add };
    pub(crate) const PUT_WITH_TAGS: Self = Self { name: "s3:PutObjectTagging", need: Need::Add };
    pub(crate) const PUT_TAGS: Self = Self { name: "s3:PutObjectTagging", need: Need::Write };
    pub(crate) const PUT_WITH_ACL: Self = Self { name: "s3:PutObjectAcl", need: Need::Write };
    pub(crate) const PUT_ACL: Self = Self { name: "s3:PutObjectAcl", need: Need::ReadAndWrite };
    pub(crate) const DELETE: Self = Self { name: "s3:DeleteObject", need: Need::Write };
    pub(crate) const DELETE_TAGS: Self = Self { name: "s3:DeleteObjectTagging", need: Need::Write };
    pub(crate) const ABORT: Self = Self { name: "s3:AbortMultipartUpload", need: Need::Add };
    pub(crate) const LIST_PARTS: Self = Self { name: "s3:ListMultipartUploadParts", need: Need::Add };

    /// As in S3, whoever may write cannot thereby destroy what versioning has kept.
    pub(crate) const DELETE_VERSION: Self = Self { name: "s3:DeleteObjectVersion", need: Need::Own };

    pub(crate) const GET_RETENTION: Self = Self { name: "s3:GetObjectRetention", need: Need::Read };
    pub(crate) const GET_HOLD: Self = Self { name: "s3:GetObjectLegalHold", need: Need::Read };
    pub(crate) const PUT_RETENTION: Self = Self { name: "s3:PutObjectRetention", need: Need::Lock };
    pub(crate) const PUT_HOLD: Self = Self { name: "s3:PutObjectLegalHold", need: Need::Lock };
    pub(crate) const BYPASS_GOVERNANCE: Self = Self { name: "s3:BypassGovernanceRetention", need: Need::Own };
    pub(crate) const CONFIGURE_LOCK: Self = Self::administer("s3:PutBucketObjectLockConfiguration");

    /// What each action on an object becomes where the request names a version.
    const ON_VERSIONS: [(Self, Self); 7] = [
        (Self::GET, Self { name: "s3:GetObjectVersion", need: Need::Read }),
        (Self::GET_TAGS, Self { name: "s3:GetObjectVersionTagging", need: Need::Read }),
        (Self::GET_ACL, Self { name: "s3:GetObjectVersionAcl", need: Need::Read }),
        (Self::PUT_TAGS, Self { name: "s3:PutObjectVersionTagging", need: Need::Write }),
        (Self::PUT_ACL, Self { name: "s3:PutObjectVersionAcl", need: Need::ReadAndWrite }),
        (Self::DELETE_TAGS, Self { name: "s3:DeleteObjectVersionTagging", need: Need::Write }),
        (Self::DELETE, Self::DELETE_VERSION),
    ];

    /// In a bucket that has never had versioning, the null version is just the object.
    pub(crate) fn on_version(self, bucket: &Bucket, version: Option<VersionId>) -> Self {
        if version.is_none_or(|id| id == VersionId::Null && bucket.versioning().is_none()) {
            return self;
        }
        Self::ON_VERSIONS.into_iter().find(|(plain, _)| *plain == self).map_or(self, |(_, on_version)| on_version)
    }

    /// An action on the bucket's own settings.
    pub(crate) const fn administer(name: &'static str) -> Self {
        Self { name, need: Need::Own }
    }
}

/// Something that a caller has been found to be allowed in a bucket.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Right {
    Act { action: Action, key: Option<String>, object_acl: Acl },
    PublicAcl,
    PublicPolicy,
}

impl Right {
    pub(crate) fn key(&self) -> &str {
        if let Self::Act { key: Some(key), .. } = self { key } else { "" }
    }

    /// The key that it is a right to change. That is empty for the bucket itself.
    pub(crate) fn changed_key(&self) -> Option<&str> {
        let Self::Act { action: Action { name, need }, .. } = self else { return None };
        (*need > Need::Read && !name.starts_with("s3:Get")).then(|| self.key())
    }
}

pub(crate) fn denied() -> Refusal {
    refusal!(AccessDenied, "Access Denied")
}

fn out_of_scope() -> Refusal {
    refusal!(AccessDenied, "This is outside the scope of the access key.")
}

impl Call<'_> {
    /// Whether the signer's key may be used for this. It says nothing of the rights of its account.
    fn is_in_scope(&self, bucket: &str, action: Action, key: Option<&str>) -> bool {
        let (scope, key) = (self.scope(), key.unwrap_or_default());
        let listed = || self.query.get("prefix").unwrap_or_default();
        if let Some(permits) = scope.permits() {
            let configures =
                action.need == Need::Own && !action.name.starts_with("s3:Get") && action != Action::DELETE_VERSION;
            let (key, needed) =
                (if action.need == Need::List { listed() } else { key }, Actions::needed_for(action.name));
            return match action {
                // In MinIO an upload's own tags take no right of their own.
                Action::PUT_WITH_TAGS => {
                    permits.allows(Actions::PUT, bucket, key) && !permits.denied_at(bucket, key).has_any(needed)
                }
                _ => permits.allows(needed, bucket, key) && !(configures && self.is_replaced()),
            };
        }
        // A shared link shows what is there now: no older version, no tag, and no setting of the bucket.
        if self.shared_link().is_some() {
            let is_shown = match scope.is_a_folder() {
                true => action == Action::GET || action == Action::LIST,
                false => action == Action::GET && scope.names(bucket, key),
            };
            if !is_shown {
                return false;
            }
        }
        match action.need {
            Need::Find => scope.touches(bucket),
            Need::List => scope.covers(bucket, listed()),
            Need::Read => scope.covers(bucket, key),
            Need::Add => scope.may_add(bucket, key),
            Need::Write | Need::ReadAndWrite | Need::Lock => scope.may_change(bucket, key),
            Need::Own if action.name == "s3:GetBucketLocation" => scope.touches(bucket),
            Need::Own if action.name.starts_with("s3:Get") => scope.covers(bucket, ""),
            Need::Own if action == Action::DELETE_VERSION => scope.may_configure(bucket),
            Need::Own => self.may_configure(bucket),
        }
    }

    /// MinIO takes an upload with any ACL, and keeps it private. That goes on for an imported key which may set no ACL.
    pub(crate) fn ignores_acls(&self, bucket: &str, key: &str) -> bool {
        self.scope().permits().is_some() && !self.is_in_scope(bucket, Action::PUT_WITH_ACL, Some(key))
    }

    /// A shared link opens no later bucket of the same name.
    fn is_link_to_another(&self, bucket: &Bucket) -> bool {
        let Some((link, caller)) = self.shared_link().zip(self.caller()) else { return false };
        self.objects().known_account(caller).is_none_or(|it| it.is_link_to_another_bucket(&link.id, bucket.id))
    }

    /// A key that is being replaced may have been stolen, and a grant or a rule that it made would outlast it.
    fn is_replaced(&self) -> bool {
        self.key.as_ref().is_some_and(|key| key.replaced_by.is_some())
    }

    fn may_configure(&self, bucket: &str) -> bool {
        self.scope().may_configure(bucket) && !self.is_replaced()
    }

    /// Many tools make their bucket before they write, so any key may that could write there. But it takes the right to
    /// change a bucket's settings to make one that is open to others.
    pub(crate) fn check_may_create(&self, bucket: &str, is_plain: bool) -> Result<()> {
        let may_write = match &self.scope().access {
            Access::Permitted(permits) => permits.allows(Actions::CREATE_BUCKET, bucket, ""),
            access => self.scope().touches(bucket) && *access != Access::ReadOnly,
        };
        self.rely_on_key();
        if self.may_configure(bucket) || (may_write && is_plain) { Ok(()) } else { Err(out_of_scope()) }
    }

    pub(crate) fn has(&self, bucket: &Bucket, right: &Right) -> Result<bool> {
        match right {
            Right::Act { action, key, object_acl } => self.allows(bucket, *action, key.as_deref(), *object_acl),
            Right::PublicAcl => Ok(!self.context.rules.blocks(bucket, |block| block.block_public_acls)?),
            Right::PublicPolicy => Ok(!self.context.rules.blocks(bucket, |block| block.block_public_policy)?),
        }
    }

    /// The same, for a right that the request is going to use.
    pub(crate) fn claim(&self, bucket: &Bucket, right: Right) -> Result<bool> {
        let has = self.has(bucket, &right)?;
        if has {
            self.rely_on(bucket, || right);
        }
        Ok(has)
    }

    fn judge(&self, bucket: &Bucket, action: Action, key: Option<&str>, object_acl: Acl) -> Result<bool> {
        let allows = self.allows(bucket, action, key, object_acl)?;
        if allows {
            self.rely_on(bucket, || Right::Act { action, key: key.map(Into::into), object_acl });
        }
        Ok(allows)
    }

    /// `key` is absent for an action on the bucket. `object_acl` opens more than the bucket does, for reading only.
    fn allows(&self, bucket: &Bucket, action: Action, key: Option<&str>, object_acl: Acl) -> Result<bool> {
        if !self.is_in_scope(&bucket.name, action, key) || self.is_link_to_another(bucket) {
            return Ok(false);
        }
        let caller = self.caller();
        let is_owner = caller == Some(&bucket.owner);
        // An owner can always take back a policy that locks them out.
        if is_owner && action.name.ends_with("BucketPolicy") {
            return Ok(true);
        }
        if let Some(policy) = self.context.rules.policy(bucket)? {
            match self.answer_of(&policy, bucket, action, key) {
                Some(Effect::Deny) => return Ok(false),
                Some(Effect::Allow) if !self.is_restricted(bucket, &policy)? => return Ok(true),
                _ => {}
            }
        }
        self.is_granted(bucket, action, object_acl)
    }

    fn answer_of(&self, policy: &Policy, bucket: &Bucket, action: Action, key: Option<&str>) -> Option<Effect> {
        let prefix = self.query.get("prefix").filter(|it| action.need == Need::List && it.len() <= MAX_KEY_BYTES);
        let (caller, source) = (self.caller(), &self.source);
        policy.answer(&AccessRequest { caller, action: action.name, bucket: &bucket.name, key, prefix, source })
    }

    /// Whether a Deny, in the policy or in an imported key's scope, names this action on the bucket.
    pub(crate) fn is_denied(&self, bucket: &Bucket, action: Action) -> Result<bool> {
        let in_scope = self.scope().permits().map(|it| it.denied_at(&bucket.name, "")).unwrap_or_default();
        let answer = self.context.rules.policy(bucket)?.and_then(|it| self.answer_of(&it, bucket, action, None));
        Ok(in_scope.has_any(Actions::needed_for(action.name)) || answer == Some(Effect::Deny))
    }

    fn is_restricted(&self, bucket: &Bucket, policy: &Policy) -> Result<bool> {
        Ok(self.context.rules.blocks(bucket, |block| block.restrict_public_buckets)? && policy.is_public())
    }

    /// Whether the bucket, or an object in it, may be given this ACL.
    pub(crate) fn may_set_acl(&self, bucket: &Bucket, acl: Acl) -> Result<bool> {
        Ok(acl == Acl::Private || self.claim(bucket, Right::PublicAcl)?)
    }

    /// Whatever a policy says.
    fn is_granted(&self, bucket: &Bucket, action: Action, object_acl: Acl) -> Result<bool> {
        let caller = self.caller();
        let rights = caller.and_then(|caller| bucket.settings.grants.get(caller).copied()).unwrap_or_default();
        let heeds_acls = !self.context.rules.blocks(bucket, |block| block.ignore_public_acls)?;
        let opens = |acl| heeds_acls && acl != Acl::Private && (acl != Acl::AuthenticatedRead || caller.is_some());
        // A public ACL opens what is there now, and nothing that its owner has deleted or replaced.
        let has_need = match action.need {
            Need::List if action == Action::LIST_VERSIONS && bucket.versioning().is_some() => rights.read,
            Need::Find | Need::List => rights.read || opens(bucket.settings.acl),
            Need::Read => rights.read || (action == Action::GET && opens(object_acl)),
            Need::Add | Need::Write => rights.write || (heeds_acls && bucket.settings.acl == Acl::PublicReadWrite),
            Need::ReadAndWrite => rights.read && rights.write,
            Need::Lock | Need::Own => false,
        };
        Ok(caller == Some(&bucket.owner) || rights.owner || has_need)
    }

    /// Refuses a caller who may do this to no key of the bucket, before the body that names the keys is read.
    pub(crate) async fn check_standing(&self, name: &str, action: Action) -> Result<()> {
        let has_some = |bucket: &Bucket| {
            let names = [action.name, action.on_version(bucket, Some(VersionId::Null)).name];
            let allows = |policy: Arc<Policy>| names.iter().any(|name| policy.allows_somewhere(self.caller(), name));
            Ok(self.is_granted(bucket, action, Acl::Private)? || self.context.rules.policy(bucket)?.is_some_and(allows))
        };
        self.bucket_if(name, has_some).await.map(drop)
    }

    pub(crate) fn may(&self, bucket: &Bucket, action: Action, key: Option<&str>) -> Result<bool> {
        self.judge(bucket, action, key, Acl::Private)
    }

    /// Comes before each judgement of one key among many. Under a costly policy it charges the sender, and lets others
    /// run. `steps` carries what has not been charged yet.
    pub(crate) async fn pace(&self, bucket: &Bucket, key: &str, steps: &mut usize) -> Result<()> {
        *steps += self.context.rules.policy(bucket)?.map_or(0, |policy| policy.steps(&bucket.name, key, &self.source));
        if *steps >= STEPS_AT_ONCE {
            self.context.admission.charge(&self.payer, (std::mem::take(steps) / STEPS_PER_BYTE) as u64).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The bucket, if the caller may do any of these. `wanted` gives each one's action and key.
    pub(crate) async fn bucket_for_any<T: Sync>(
        &self,
        name: &str,
        items: &[T],
        wanted: for<'t> fn(&'t T, &Bucket) -> (Action, &'t str),
    ) -> Result<Arc<Bucket>> {
        let (mut bucket, mut is_current, mut steps) = (self.context.bucket(&self.payer, name).await?, false, 0);
        loop {
            for item in if self.expects_owner(&bucket, EXPECTED_OWNER) { items } else { &[] } {
                let (action, key) = wanted(item, &bucket);
                self.pace(&bucket, key, &mut steps).await?;
                if self.may(&bucket, action, Some(key))? {
                    return Ok(bucket);
                }
            }
            require!(!is_current && self.caller().is_some(), AccessDenied, "Access Denied");
            (bucket, is_current) = (Box::pin(self.context.current_bucket(&self.payer, name)).await?, true);
        }
    }

    fn expects_owner(&self, bucket: &Bucket, header: &'static str) -> bool {
        self.header(header).is_none_or(|owner| owner == bucket.owner)
    }

    /// The bucket, if `allows` says so.
    pub(crate) async fn bucket_if(&self, name: &str, allows: impl Fn(&Bucket) -> Result<bool>) -> Result<Arc<Bucket>> {
        let allows = |bucket: &Bucket| allows(bucket).map(|is| is && self.expects_owner(bucket, EXPECTED_OWNER));
        let cached = self.context.bucket(&self.payer, name).await?;
        if allows(&cached)? {
            return Ok(cached);
        }
        require!(self.caller().is_some(), AccessDenied, "Access Denied");
        let current = Box::pin(self.context.current_bucket(&self.payer, name)).await?;
        if allows(&current)? { Ok(current) } else { Err(denied()) }
    }

    /// The bucket, for an action on its objects.
    pub(crate) async fn bucket(&self, name: &str, action: Action, key: Option<&str>) -> Result<Arc<Bucket>> {
        self.bucket_if(name, |bucket| self.may(bucket, action, key)).await
    }

    /// The bucket as it is now, by quorum, for an action on the bucket itself.
    pub(crate) async fn current_bucket(&self, name: &str, action: Action) -> Result<Arc<Bucket>> {
        let bucket = self.context.current_bucket(&self.payer, name).await?;
        self.check_key_again().await?;
        let allowed = self.may(&bucket, action, None)? && self.expects_owner(&bucket, EXPECTED_OWNER);
        if allowed { Ok(bucket) } else { Err(denied()) }
    }

    /// For after a read. It may have waited for a line to come back, and then have found what was stored after the right
    /// to see it was taken away. It takes a trip only on a node that has not caught up.
    pub(crate) async fn check_again(&self, bucket: &Bucket, action: Action, key: Option<&str>) -> Result<()> {
        let now = self.bucket_after_read(bucket).await?;
        if self.may(&now, action, key)? { Ok(()) } else { Err(denied()) }
    }

    pub(crate) async fn check_key_again(&self) -> Result<()> {
        let Some(then) = &self.key else { return Ok(()) };
        let now = self.context.key(&self.payer, &then.id).await?;
        let works = now.account_state == AccountState::Active && now.key.state == KeyState::Active;
        if works { Ok(()) } else { Err(denied()) }
    }

    async fn bucket_after_read(&self, bucket: &Bucket) -> Result<Arc<Bucket>> {
        self.check_key_again().await?;
        let now = self.context.bucket(&self.payer, &bucket.name).await?;
        if now.id == bucket.id { Ok(now) } else { Err(Error::BucketReplaced.into()) }
    }

    /// Changes the settings of a bucket that came from [`Self::current_bucket`]. The caller is judged again by the very
    /// settings that `edit` replaces. This node may not have heard of those yet, and whoever is losing a right there
    /// could otherwise give it back to himself.
    pub(crate) async fn configure(
        &self,
        bucket: &Bucket,
        action: Action,
        is_lifecycle: bool,
        edit: impl Fn(&mut BucketSettings) + Send + Sync,
    ) -> Result<()> {
        let is_refused = AtomicBool::new(false);
        let edit = |settings: &mut BucketSettings| {
            let mut held = bucket.clone();
            held.settings = settings.clone();
            edit(settings);
            // It may meet its own earlier result, which may have locked it out.
            let may = *settings == held.settings || self.allows(&held, action, None, Acl::Private).unwrap_or(false);
            if !may {
                *settings = held.settings;
            }
            is_refused.store(!may, Relaxed);
        };
        match is_lifecycle {
            true => self.objects().configure_lifecycle(bucket, &self.spender(), edit).await?,
            false => drop(self.objects().configure_within_limits(bucket, &self.spender(), edit).await?),
        }
        let refusal = || Error::Cluster(Withdrawn::ForbiddenMeanwhile.into()).into();
        if is_refused.into_inner() { Err(refusal()) } else { Ok(()) }
    }

    /// The object that the request is about.
    pub(crate) async fn object(&self, bucket: &str, action: Action, key: &str) -> Result<(Arc<Bucket>, Object)> {
        self.find(bucket, action, (key, self.version()?), EXPECTED_OWNER).await
    }

    /// The object that the request copies from.
    pub(crate) async fn source(
        &self,
        bucket: &str,
        key: &str,
        version: Option<VersionId>,
    ) -> Result<(Arc<Bucket>, Object)> {
        self.find(bucket, Action::GET, (key, version), "x-amz-source-expected-bucket-owner").await
    }

    async fn find(
        &self,
        name: &str,
        action: Action,
        (key, version): (&str, Option<VersionId>),
        expected: &'static str,
    ) -> Result<(Arc<Bucket>, Object)> {
        // Before the object is read, since a key must not learn what exists outside its scope.
        if !self.is_in_scope(name, action, Some(key)) {
            return Err(out_of_scope());
        }
        let mut bucket = self.context.bucket(&self.payer, name).await?;
        let (admission, mut is_current) = (&self.context.admission, false);
        loop {
            let action = action.on_version(&bucket, version);
            // Only the object's own ACL can still open it, and its entry must be fetched to see that.
            if !self.may(&bucket, action, Some(key))? {
                admission.charge(&self.payer, 0).await?;
            }
            let found = self.objects().get_version(&bucket, key, version).await;
            if found.is_ok() {
                bucket = self.bucket_after_read(&bucket).await?;
            }
            let was_replaced = matches!(found, Err(Error::BucketReplaced));
            match found {
                Err(Error::BucketReplaced) if !is_current => {}
                Err(error) => return Err(error.into()),
                Ok(_) if !self.expects_owner(&bucket, expected) => return Err(denied()),
                Ok(Some(object))
                    if !object.summary.is_marker
                        && self.judge(&bucket, action, Some(key), object.attributes.acl)? =>
                {
                    return Ok((bucket, object));
                }
                // Whether a key exists is a secret from those who could neither read nor list it.
                Ok(found)
                    if found.as_ref().is_none_or(|it| it.summary.is_marker)
                        && (self.may(&bucket, action, Some(key))? || self.may(&bucket, Action::FIND, None)?) =>
                {
                    return Err(versions::absence(version, found.map(|marker| marker.summary))?);
                }
                // The same whatever was found, or the wait would tell that secret.
                Ok(_) => admission.owe(&self.payer, INLINE_LIMIT as u64),
            }
            require!(!is_current && (was_replaced || self.caller().is_some()), AccessDenied, "Access Denied");
            (bucket, is_current) = (Box::pin(self.context.current_bucket(&self.payer, name)).await?, true);
        }
    }
}
