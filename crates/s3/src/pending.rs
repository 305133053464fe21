//! A change between its request and its commit, and the [last look](cobble_cluster::requester) at it.
//!
//! Invariant: a change is made only if its client [still waits](crate::presence), and every right that `access` has found
//! for it still holds. The signature is not judged again, so an upload may outlast its presigned URL.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::Arc,
    time::Duration,
};

use cobble_cluster::{
    outlasting_dropped_writes,
    requester::{Requester, Withdrawn, on_behalf_of},
};
use cobble_objects::{AccountState, Bucket, Signer};
use futures::{FutureExt, future::BoxFuture};
use hyper::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    access::{Right, denied},
    admission::Payer,
    call::{Call, Context, SigningKey},
    error::Result,
    presence::{Commit, Presence},
    rules::policy_conditions::Source,
};

/// More than any request but a batch relies on.
const FEW_RIGHTS: usize = 8;

tokio::task_local! {
    static PENDING: Arc<Pending>;
}

pub(crate) struct Pending {
    context: Arc<Context>,
    presence: Arc<Presence>,
    pub grounds: Mutex<Option<Grounds>>,
    /// When the latest judgement began, and what it found. The keys of a batch share one.
    verdict: tokio::sync::Mutex<Option<(Instant, cobble_cluster::Result<()>)>>,
}

/// What has allowed a request.
pub(crate) struct Grounds {
    pub payer: Payer,
    pub key: SigningKey,
    pub source: Source,
    /// By the name of each bucket: the record by which these rights were last found.
    pub rights: BTreeMap<String, (Arc<Bucket>, BTreeSet<Right>)>,
    /// What a batch has deleted or may have, once that is known.
    pub batch: Option<Vec<Deletion>>,
}

pub(crate) struct Deletion {
    pub key: String,
    pub version: String,
    pub is_done: bool,
}

impl Call<'_> {
    /// Has the signer's key and account judged again at the commit, if the request changes anything.
    pub(crate) fn rely_on_key(&self) {
        self.with_grounds(|_| {});
    }

    /// The same, for a right in a bucket too.
    pub(crate) fn rely_on(&self, bucket: &Bucket, right: impl FnOnce() -> Right) {
        self.with_grounds(|grounds| {
            let first = || (Arc::new(bucket.clone()), BTreeSet::new());
            grounds.rights.entry(bucket.name.clone()).or_insert_with(first).1.insert(right());
        });
    }

    /// For the log of changes, since one status cannot tell what became of each key of a batch.
    pub(crate) fn note_batch(&self, deletions: Vec<Deletion>) {
        self.with_grounds(|grounds| grounds.batch = Some(deletions));
    }

    fn with_grounds(&self, note: impl FnOnce(&mut Grounds)) {
        let Self { payer, key, source, .. } = self;
        let first = || Grounds {
            payer: payer.clone(),
            key: key.clone(),
            source: source.clone(),
            rights: [].into(),
            batch: None,
        };
        let _ = PENDING.try_with(|pending| note(pending.grounds.lock().get_or_insert_with(first)));
    }
}

impl Pending {
    pub(crate) fn new(context: Arc<Context>, presence: Arc<Presence>) -> Arc<Self> {
        let (grounds, verdict) = Default::default();
        Arc::new(Self { context, presence, grounds, verdict })
    }

    /// Serves a request that may change something.
    pub(crate) async fn serve<T>(self: &Arc<Self>, request: impl Future<Output = T>) -> T {
        PENDING.scope(self.clone(), on_behalf_of(self.clone(), outlasting_dropped_writes(request))).await
    }

    /// Of the request that this task serves.
    pub(crate) fn presence() -> Option<Arc<Presence>> {
        PENDING.try_with(|pending| pending.presence.clone()).ok()
    }

    /// It takes a trip only where a new request would. It says whether it has judged many rights one by one, which may
    /// take long. For a caller that is `hasty` it does not begin that, and never returns.
    async fn judge_again(&self, is_hasty: bool) -> Result<bool> {
        let noted = |it: &Grounds| {
            (it.payer.clone(), it.key.clone(), it.source.clone(), it.rights.keys().cloned().collect::<Vec<_>>())
        };
        let Some((payer, key_then, source, names)) = self.grounds.lock().as_ref().map(noted) else { return Ok(false) };
        let mut was_long = false;
        let mut call = Call::plain(&self.context, payer, None, source, HeaderMap::new());
        if let Some(then) = &key_then {
            let Signer { key, account_state, .. } = self.context.key(&call.payer, &then.id).await?;
            let works = account_state == AccountState::Active && key.works_at(call.objects().times().await?.later());
            call.key = Some(works.then(|| Arc::new(key)).ok_or_else(denied)?);
        }
        for name in names {
            let now = match self.context.bucket(&call.payer, &name).await {
                // The change finds out by itself that its bucket has gone.
                Err(refusal) if refusal.status() == StatusCode::NOT_FOUND => continue,
                found => found?,
            };
            let (mut judged, mut steps) = (BTreeSet::new(), 0);
            // The request may find more rights while these are being judged.
            loop {
                let rights: Vec<Right> = {
                    let mut grounds = self.grounds.lock();
                    let Some((then, rights)) = grounds.as_mut().and_then(|it| it.rights.get_mut(&name)) else { break };
                    if then.id != now.id || (then.settings == now.settings && call.key == key_then) {
                        break;
                    }
                    if rights.len() == judged.len() {
                        *then = now;
                        break;
                    }
                    was_long |= rights.len() > FEW_RIGHTS;
                    if was_long && is_hasty { Vec::new() } else { rights.difference(&judged).cloned().collect() }
                };
                if was_long && is_hasty {
                    return pending().await;
                }
                for right in rights {
                    if was_long {
                        call.pace(&now, right.key(), &mut steps).await?;
                    }
                    call.has(&now, &right)?.then_some(()).ok_or_else(denied)?;
                    judged.insert(right);
                }
            }
        }
        self.grounds.lock().iter_mut().for_each(|grounds| grounds.key = call.key.clone());
        Ok(was_long)
    }

    async fn check_rights(&self, is_hasty: bool) -> cobble_cluster::Result<()> {
        let asked = Instant::now();
        let mut verdict = self.verdict.lock().await;
        if let Some((_, found)) = verdict.as_ref().filter(|(began, _)| *began > asked) {
            return found.clone();
        }
        let began = Instant::now();
        let judge = || async {
            // What it began with is out of date by the end of a long judgement.
            while self.judge_again(is_hasty).await? {}
            Result::<()>::Ok(())
        };
        let mut found = judge().await;
        // Its lookups may have waited for a line to come back, and the first is then out of date.
        if found.is_ok() && self.context.objects.was_away_since(began) {
            found = judge().await;
        }
        let found = found.map_err(|refusal| match refusal.status().is_server_error() {
            true => cobble_cluster::Error::Refused(refusal.0.message().unwrap_or_default().into()),
            false => Withdrawn::Forbidden.into(),
        });
        verdict.insert((began, found)).1.clone()
    }

    /// All of the look that does not depend on what the change would replace.
    async fn check(&self, is_hasty: bool) -> cobble_cluster::Result<()> {
        match self.check_rights(is_hasty).await {
            // A 403 says that nothing has changed.
            Err(cobble_cluster::Error::Withdrawn(_)) if self.presence.has_passed() => {
                return Err(Withdrawn::ForbiddenMeanwhile.into());
            }
            judged => judged?,
        }
        self.presence.check_connected()?;
        self.presence.note_passed();
        Ok(())
    }

    async fn look_before(&self, unchanged_for: Duration, is_plain: bool) -> cobble_cluster::Result<()> {
        self.presence.check_connected()?;
        if self.presence.is_doubted() {
            let objects = &self.context.objects;
            let node_was_away = self.presence.silent_since().is_some_and(|since| objects.was_away_since(since));
            let mut commit = Commit { unchanged_for, is_plain, node_was_away };
            for name in self.grounds.lock().iter().flat_map(|grounds| grounds.rights.keys()) {
                commit.heed_bucket(objects.known_past_of(name));
            }
            if self.presence.is_overtaken_in_buffers(&commit) {
                return Err(Withdrawn::Overdue.into());
            }
            self.presence.dispel_doubt(commit).await?;
        }
        self.check(false).await
    }
}

impl Requester for Pending {
    fn passes_at_once(&self) -> bool {
        // Without `unconstrained`, a task that has been busy for long would seem to have to wait.
        !self.presence.is_doubted()
            && matches!(tokio::task::unconstrained(self.check(true)).now_or_never(), Some(Ok(())))
    }

    fn needs_only_a_probe(&self) -> bool {
        self.presence.needs_only_a_probe()
    }

    fn look(&self, unchanged_for: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        self.look_before(unchanged_for, false).boxed()
    }

    fn look_before_plain_write(&self, unchanged_for: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        self.look_before(unchanged_for, true).boxed()
    }

    fn note_progress(&self) {
        self.presence.note_progress();
    }

    fn keep_waiting(&self) -> cobble_cluster::Result<()> {
        self.presence.check_connected()?;
        self.presence.keep_waiting(false);
        Ok(())
    }
}
