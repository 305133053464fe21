//! Requests that deal in object lock, recorded for the judge.
//!
//! To the judge, a version's lock is a register. Each retention has a date of its own, which is the value. A refused deletion
//! reads that date. A deletion that succeeds reads that there is none, and so does whoever finds the version gone. So the
//! register is linearizable only if no version went while it was locked, and none was locked after it had gone.

use std::sync::Arc;

use cobble_judge::{Action, Value};
use cobble_model::{
    Date, NodeId,
    lock::{Authority, DefaultRetention, Mode, Retention},
};
use cobble_objects::{Bucket, VersionId};

use crate::{Started, World, record::Request};

/// In seconds. It is later than any clock of a run gets.
const FIRST_END: u64 = 100_000_000_000;

fn lock_of(key: &str, id: VersionId) -> String {
    format!("lock of {key} {id}")
}

fn retention(value: Value) -> Retention {
    Retention { mode: Mode::Governance, until: Date::from_seconds(FIRST_END + value) }
}

impl Request {
    pub(crate) fn read_lock(&self, key: &str, id: VersionId, found: Option<Retention>) {
        self.read(&lock_of(key, id), Action::Read(found.and_then(|it| it.until.seconds().checked_sub(FIRST_END))));
    }
}

impl World {
    pub fn set_bucket_lock(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        default: Option<DefaultRetention>,
    ) -> impl Started<Arc<Bucket>> + use<> {
        let bucket = bucket.clone();
        self.as_member(node, move |objects| async move { objects.set_bucket_lock(&bucket, default).await })
    }

    /// Gives a version a governance retention, or takes that away.
    pub fn lock_version(
        &self,
        node: NodeId,
        bucket: &Arc<Bucket>,
        (key, id): (&str, VersionId),
        is_locked: bool,
    ) -> impl Started<()> + use<> {
        let (request, bucket, key) = (self.request_in(node, bucket), bucket.clone(), key.to_owned());
        let value = is_locked.then(|| self.record.lock().new_value());
        self.as_member(node, move |objects| async move {
            let change = objects.set_retention(&bucket, (&key, Some(id)), value.map(retention), Authority::Bypass);
            request.write(&lock_of(&key, id), value, change).await.map(drop)
        })
    }
}
