//! Deleting by lifecycle rules only while they are in force. `journal/bugs/bug-05-removed-rule.md` has the argument.
//!
//! A pass posts a **notice** of the keys that it may delete next, and reads the rules after that. Each deletion takes a
//! [last look](cobble_cluster::requester) at the notice once its ballot is fixed. A change of the rules **recalls** every
//! notice, and then stores each of its keys again under a higher ballot.
//!
//! Invariant: a deletion that may yet take effect is on a notice. So once a change of the rules is acknowledged, each
//! deletion by the old ones has been made or never will be. That takes only quorums, and no clock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use cobble_cluster::{
    Error::{DiskFull, MissingBlock, Withdrawn},
    bulk::in_bulk,
    requester::{self, Requester, on_behalf_of, regardless},
};
use cobble_model::{
    Key,
    format::encoded_len,
    mutation::{Limit, reached, rule},
};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;

use crate::{
    Bucket, BucketSettings, Error, Objects, Result,
    entries::burial::BURIALS_AT_ONCE,
    schema::note::{NOTE, Subject, TARGETS, Target},
};

/// A change of the rules stores this many keys again for each batch that it interrupts.
const TARGETS_IN_NOTICE: Limit = Limit::new(64, 2);
/// So that a notice is no larger than a small object.
const BYTES_IN_NOTICE: u64 = 12 << 10;
/// So many are recalled at once. A pass that has more under way has found room for bulk work, and so will their recall.
const FEW_NOTICES: Limit = Limit::new(4, 1);
const MANY_NOTICES: usize = 256;

impl BucketSettings {
    pub(super) fn has_rules(&self) -> bool {
        !self.lifecycle.is_empty() || !self.version_rules.is_empty()
    }
}

/// A key that is busy, has lost a block or needs room for a marker waits for another day, and holds up no other.
pub(crate) fn concerns_one_key(error: &Error) -> bool {
    matches!(error, Error::Contended | Error::Cluster(DiskFull | MissingBlock)) && rule("expiry_passes_over_a_key")
}

/// The deletions of one notice.
struct Batch {
    objects: Arc<Objects>,
    notice: Key,
    /// How many looks at it have begun, and the number and the outcome of the last that has ended.
    looks: AtomicU64,
    last_look: tokio::sync::Mutex<(u64, bool)>,
}

impl Batch {
    /// Deletions share a look that has begun after they asked.
    async fn may_go_on(&self) -> Result<bool> {
        let before = if rule("shared_look_begins_after_the_ballot") { self.looks.load(SeqCst) } else { 0 };
        let mut last = self.last_look.lock().await;
        if last.0 <= before {
            // The votes for the others have mostly come in the same bundle.
            tokio::task::yield_now().await;
            let number = self.looks.fetch_add(1, SeqCst) + 1;
            *last = (number, self.stands().await?);
        }
        Ok(last.1)
    }

    async fn stands(&self) -> Result<bool> {
        let Key { partition, name } = self.notice.clone();
        // A listing leaves the keys behind.
        let Some(row) = self.objects.scan(vec![partition], name).rows(1).await?.pop() else { return Ok(false) };
        Ok(NOTE.decode(&row.head)?.subject == Subject::Deletions { is_recalled: false })
    }
}

impl Requester for Batch {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, Result<(), cobble_cluster::Error>> {
        let judge = |may_go_on| match may_go_on {
            Ok(true) => Ok(()),
            _ if !rule("deletion_looks_at_its_notice") => Ok(()),
            Err(Error::Cluster(error)) => Err(error),
            _ => Err(Withdrawn(requester::Withdrawn::ForbiddenMeanwhile)),
        };
        regardless(self.may_go_on()).map(judge).boxed()
    }

    fn note_progress(&self) {}
}

impl Objects {
    /// Changes a bucket's lifecycle rules, as its owner may, and applies the new ones in the background.
    pub async fn configure_lifecycle(
        self: &Arc<Self>,
        bucket: &Bucket,
        spender: &crate::Spender,
        edit: impl Fn(&mut BucketSettings) + Send + Sync,
    ) -> Result<()> {
        let bucket = self.configure_within_limits(bucket, spender, edit).await?;
        // Also if nothing has changed, since whoever made the change may have failed here.
        if rule("change_of_rules_recalls_notices") {
            let Key { partition, name } = bucket.notices(self.cluster.partitions());
            let notices = self.scan(vec![partition], name).all().await?;
            let recall = |index: usize| self.recall_notice(&bucket, &notices[index].key).boxed();
            let recalls = stream::iter(0..notices.len()).map(Ok).try_for_each_concurrent(MANY_NOTICES, recall);
            if notices.len() > FEW_NOTICES.get() { in_bulk(recalls).await } else { recalls.await }?;
        }
        self.apply_rules_soon(bucket).await;
        Ok(())
    }

    /// Begins a pass of the bucket's rules in the background, which is owed until it has succeeded.
    pub(crate) async fn apply_rules_soon(self: &Arc<Self>, bucket: Arc<Bucket>) {
        if bucket.settings.has_rules() {
            self.note_pass_as_owed(&bucket).await;
            self.tidy_soon(bucket);
        }
    }

    /// Has `apply` judge each of `items` by the record in force, and delete what is due. It may be dropped at any point,
    /// and is then called again with a later record. It is not called for an item without a `target`, and deletes nothing
    /// else.
    ///
    /// The rules are read after the items were listed, so a rule that was removed never touches what was stored since.
    pub(crate) async fn apply_rules<'a, T: Sync, F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        bucket: &Bucket,
        mut items: &'a [T],
        target: impl Fn(&Bucket, &T) -> Result<Option<Target>>,
        apply: impl Fn(Arc<Bucket>, &'a T) -> F,
    ) -> Result<()> {
        let mut bucket = Arc::new(self.current(bucket).await?);
        loop {
            let (mut due, mut targets, mut bytes, mut rest) = (Vec::new(), Vec::new(), 0, items);
            while let Some((item, others)) = rest.split_first()
                && due.len() < TARGETS_IN_NOTICE.get()
                && bytes < BYTES_IN_NOTICE
            {
                if let Some(target) = target(&bucket, item)? {
                    bytes += encoded_len(&target);
                    due.push(item);
                    targets.push(target);
                }
                rest = others;
            }
            if due.is_empty() {
                return Ok(());
            }
            let notice = self.post_notice(&bucket, &targets).await?;
            bucket = self.current(&bucket).await?.into();
            let unsure = Mutex::new(Vec::new());
            let work = stream::iter(0..due.len()).map(Ok).try_for_each_concurrent(self.entries_at_once(), |index| {
                apply(bucket.clone(), due[index]).map({
                    let (unsure, target) = (&unsure, &targets[index]);
                    move |outcome| match outcome {
                        Err(error) if concerns_one_key(&error) => {
                            unsure.lock().push(target.clone());
                            Ok(())
                        }
                        outcome => outcome,
                    }
                })
            });
            let batch =
                Batch { objects: self.clone(), notice: notice.clone(), looks: 0.into(), last_look: Default::default() };
            match on_behalf_of(Arc::new(batch), work).await {
                // Whoever has recalled the notice also deletes it.
                Err(Error::Cluster(Withdrawn(_))) => {
                    reached("notice_was_recalled");
                    bucket = self.current(&bucket).await?.into();
                    continue;
                }
                outcome => outcome?,
            }
            match self.end_notice(&bucket, &notice, unsure.into_inner()).await {
                Err(error) if concerns_one_key(&error) => {}
                ended => ended?,
            }
            items = rest;
        }
    }

    async fn post_notice(&self, bucket: &Bucket, targets: &Vec<Target>) -> Result<Key> {
        let key = bucket.notice_key(self.cluster.random(), self.cluster.partitions());
        self.write_note(bucket, &key, Subject::Deletions { is_recalled: false }, TARGETS.encode(targets)).await?;
        Ok(key)
    }

    /// Anybody may do this at any time. If the notice's pass is alive, it posts another.
    pub(crate) async fn recall_notice(&self, bucket: &Bucket, notice: &Key) -> Result<()> {
        let Some(content) = self.cluster.read(notice).await?.entry.and_then(|it| it.content) else { return Ok(()) };
        self.end_notice(bucket, notice, TARGETS.decode(&content.body)?).await
    }

    /// Deletes a notice, once no deletion of the `unsure` targets can take effect any more.
    async fn end_notice(&self, bucket: &Bucket, notice: &Key, unsure: Vec<Target>) -> Result<()> {
        if !unsure.is_empty() {
            self.write_note(bucket, notice, Subject::Deletions { is_recalled: true }, TARGETS.encode(&unsure)).await?;
            let bucket = &Arc::new(bucket.clone());
            let targets = stream::iter(unsure).map(Ok);
            regardless(targets.try_for_each_concurrent(BURIALS_AT_ONCE, |it| self.bury_deletions(bucket, it))).await?;
        }
        self.delete_note(notice).await
    }

    /// Stores the target again as it is, unless it is gone.
    async fn bury_deletions(&self, bucket: &Arc<Bucket>, target: Target) -> Result<()> {
        match &target {
            _ if !rule("recall_buries_deletions") => Ok(()),
            Target::Object(key) => self.bury_swaps_of(bucket, key, Default::default()).await,
            Target::Upload(key, id) => {
                let store_again = || async {
                    let Some(it) = self.find_multipart(bucket, key, *id).await? else { return Ok(true) };
                    self.change_upload(&it, Some(it.progress.clone())).await
                };
                self.bury_by(store_again).await
            }
        }
    }
}
