//! The record of what clients sent and got back, as the judge wants it.

use std::{fmt::Display, sync::Arc, time::Duration};

use cobble_judge::{Action, History, List, Op, Value, Verdict, VersionAction, VersionOp};
use cobble_model::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::debug;

pub(crate) struct Record {
    began: Instant,
    /// Known issue 310: a write that got no answer may replace those that begin within this time after it was given up. It is
    /// the longer of that two bounds, since any scenario may set clocks and restart nodes.
    window: Duration,
    last_event: u64,
    last_value: Value,
    pub has_only_small_bodies: bool,
    reads: History,
    /// Each counts as failed from its start until it is acknowledged, which covers those that never end.
    writes: Vec<Option<(String, Op)>>,
    versions: Vec<(String, VersionOp)>,
}

impl Record {
    pub fn new(began: Instant, sites: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            began,
            window: Duration::from_secs(4 + sites as u64),
            last_event: 0,
            last_value: 0,
            has_only_small_bodies: false,
            reads: History::default(),
            writes: Vec::new(),
            versions: Vec::new(),
        }))
    }

    /// Simulated time stands still between timers, so each event takes a microsecond to keep them in order.
    fn now(&mut self) -> u64 {
        self.last_event = (self.last_event + 1).max(self.began.elapsed().as_micros() as u64);
        self.last_event
    }

    pub fn new_value(&mut self) -> Value {
        self.last_value += 1;
        while self.has_only_small_bodies && !crate::member::is_small(self.last_value) {
            self.last_value += 1;
        }
        self.last_value
    }

    pub fn verdict(&self) -> Verdict {
        let mut history = self.reads.clone();
        self.writes.iter().flatten().for_each(|(key, op)| history.record(key, *op));
        self.versions.iter().for_each(|(key, op)| history.record_version(key, op.clone()));
        history.check_with_failures()
    }
}

fn failed(value: Option<Value>) -> Action {
    value.map_or(Action::FailedDelete, Action::FailedPut)
}

/// Ends a write that is dropped before its answer, as when its node crashes.
struct Unanswered<'a>(&'a Mutex<Record>, usize);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        let record = &mut *self.0.lock();
        if let Some((_, op)) = record.writes[self.1].as_mut().filter(|(_, op)| op.end == op.start) {
            op.end = (record.began.elapsed() + record.window).as_micros() as u64;
        }
    }
}

/// One request, from its start.
pub(crate) struct Request {
    record: Arc<Mutex<Record>>,
    /// Put before every key, so that buckets do not share keys or listings.
    folder: String,
    client: u32,
    start: u64,
}

impl Request {
    pub fn begin(record: &Arc<Mutex<Record>>, node: NodeId, bucket: impl Display) -> Self {
        let client = node.0.first_chunk().copied().map_or(0, u32::from_be_bytes);
        Self { record: record.clone(), folder: format!("{bucket}/"), client, start: record.lock().now() }
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.folder)
    }

    fn ended(&self, key: &str, action: Action) -> (String, Op) {
        let op = Op { client: self.client, start: self.start, end: self.record.lock().now(), action };
        debug!("{op}, of {}", self.key(key));
        (self.key(key), op)
    }

    /// Runs a write of `value`, or with `None` a delete.
    pub async fn write<T, E: Display>(
        &self,
        key: &str,
        value: Option<Value>,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let index = self.begin_write(key, value);
        let _unanswered = Unanswered(&self.record, index);
        let written = write.await.inspect_err(|error| debug!("a write of {} failed: {error}", self.key(key)));
        let action = if written.is_ok() { value.map_or(Action::Delete, Action::Put) } else { failed(value) };
        self.end_write(key, index, Some(action));
        written
    }

    pub fn begin_write(&self, key: &str, value: Option<Value>) -> usize {
        self.begin_as(key, failed(value))
    }

    /// `action` is what the write counts as unless it ends.
    pub fn begin_as(&self, key: &str, action: Action) -> usize {
        let op = Op { client: self.client, start: self.start, end: self.start, action };
        let writes = &mut self.record.lock().writes;
        writes.push(Some((self.key(key), op)));
        writes.len() - 1
    }

    /// `None` if the write is known to have had no effect.
    pub fn end_write(&self, key: &str, index: usize, action: Option<Action>) {
        let ended = action.map(|action| self.ended(key, action));
        self.record.lock().writes[index] = ended;
    }

    /// Records a read, or the start of a change as if it had failed.
    pub fn note_version(&self, key: &str, action: VersionAction) -> usize {
        debug!("{action:?} by {}, of {}", self.client, self.key(key));
        let record = &mut *self.record.lock();
        let end = if matches!(action, VersionAction::FailedToMake(_)) { self.start } else { record.now() };
        let op = VersionOp { client: self.client, start: self.start, end, action };
        record.versions.push((self.key(key), op));
        record.versions.len() - 1
    }

    pub fn end_version(&self, index: usize, action: VersionAction) {
        let record = &mut *self.record.lock();
        let (end, (key, op)) = (record.now(), &mut record.versions[index]);
        debug!("{action:?} by {}, of {key}, begun at {} µs", self.client, self.start);
        (op.end, op.action) = (end, action);
    }

    pub fn read(&self, key: &str, action: Action) {
        let (key, op) = self.ended(key, action);
        self.record.lock().reads.record(&key, op);
    }

    /// `is_last`: whether the page reaches the end of the prefix.
    pub fn listed(&self, prefix: &str, after: Option<&str>, found: &[(String, Value)], is_last: bool) {
        debug!("LIST of {} after {after:?}, begun at {} µs: {found:?}", self.key(prefix), self.start);
        let through = found.last().filter(|_| !is_last).map(|(key, _)| self.key(key));
        if is_last || through.is_some() {
            let found = found.iter().map(|(key, value)| (self.key(key), *value)).collect();
            let (prefix, after) = (self.key(prefix), after.map(|after| self.key(after)));
            let record = &mut *self.record.lock();
            let (client, start, end) = (self.client, self.start, record.now());
            record.reads.record_list(List { client, start, end, prefix, after, through, found });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_got_no_answer_may_replace_only_those_within_its_window() {
    use futures::FutureExt;
    for (seconds, is_excused) in [(6, true), (8, false)] {
        let record = Record::new(Instant::now(), 3);
        let begin = || Request::begin(&record, NodeId(Default::default()), "photos");
        assert!(begin().write("k", Some(1), std::future::pending::<Result<(), &str>>()).now_or_never().is_none());
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        begin().write("k", Some(2), async { Ok::<_, &str>(()) }).await.unwrap();
        begin().read("k", Action::Read(Some(1)));
        assert_eq!(record.lock().verdict().is_clean(), is_excused);
    }
}
