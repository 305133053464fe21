//! Objects whose tags change and that expire, with every answer checked.
//!
//! An object's tags are its **history**: the value of its PUT, and then one more for each edit. The judge sees each key
//! as two registers, the body and the history's last value. What registers cannot express is checked here: the
//! histories of one PUT never fork, hold no edit twice and none that was refused, and end where they expired.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_judge::{Action, Value};
use cobble_model::NodeId;
use cobble_objects::{Attributes, Bucket, Error, Object, Objects, Tag};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    Started, World,
    member::{expire, is_whole, upload, value_of},
    record::Request,
};

/// One bucket of such objects.
pub struct Edits {
    world: World,
    pub bucket: Arc<Bucket>,
    histories: Arc<Mutex<Histories>>,
}

#[derive(Default)]
struct Histories {
    /// What follows each value that was seen. `None` is an expiry.
    next: BTreeMap<Value, Option<Value>>,
    /// What each edit follows. `None` if it was refused.
    previous: BTreeMap<Value, Option<Value>>,
    /// Acknowledged edits that were tried on several versions, one of which they follow.
    follows_one_of: BTreeMap<Value, Vec<Value>>,
}

fn link(known: &mut BTreeMap<Value, Option<Value>>, value: Value, neighbour: Option<Value>, what: &str) {
    let before = *known.entry(value).or_insert(neighbour);
    assert_eq!(before, neighbour, "edits: {value} has two {what}s");
}

impl Histories {
    fn note(&mut self, history: &[Value]) {
        for (&earlier, &later) in history.iter().zip(&history[1..]) {
            link(&mut self.next, earlier, Some(later), "successor");
            link(&mut self.previous, later, Some(earlier), "predecessor");
        }
        self.check_candidates();
    }

    fn check_candidates(&self) {
        for (value, candidates) in &self.follows_one_of {
            let fits = |earlier: &Value| {
                self.next.get(earlier).is_none_or(|next| *next == Some(*value))
                    && self.previous.get(value).is_none_or(|previous| *previous == Some(*earlier))
            };
            assert!(candidates.iter().any(fits), "edits: {value} follows none of {candidates:?}");
        }
    }
}

fn tag(value: Value) -> Tag {
    Tag { key: value.to_string(), value: String::new() }
}

fn history(attributes: &Attributes) -> Vec<Value> {
    attributes.tags.iter().map(|tag| tag.key.parse().expect("every tag is a value")).collect()
}

fn last_value(object: &Object) -> Value {
    history(&object.attributes).pop().expect("a history begins with its PUT")
}

/// One request about one key.
struct Visit {
    objects: Arc<Objects>,
    bucket: Arc<Bucket>,
    key: String,
    body: Request,
    tags: Request,
    histories: Arc<Mutex<Histories>>,
}

impl Visit {
    async fn get(&self) -> Result<Option<Object>, Error> {
        let object = self.objects.get(&self.bucket, &self.key).await?;
        self.body.read(&self.key, Action::Read(object.as_ref().map(|object| value_of(object.summary.etag))));
        self.tags.read(&self.key, Action::Read(object.as_ref().map(last_value)));
        if let Some(object) = &object {
            let history = history(&object.attributes);
            assert_eq!(history[0], value_of(object.summary.etag), "edits: the tags are those of another body");
            self.histories.lock().note(&history);
        }
        Ok(object)
    }

    async fn write<T>(&self, value: Option<Value>, write: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.body.write(&self.key, value, self.tags.write(&self.key, value, write)).await
    }

    async fn edit(&self, value: Value) -> Result<(), Error> {
        let seen = self.get().await?.ok_or(Error::NoSuchKey)?;
        let made = Mutex::new(Vec::new());
        let change = |attributes: &mut Attributes| {
            attributes.tags.push(tag(value));
            made.lock().push(history(attributes));
        };
        let edited =
            self.tags.write(&self.key, Some(value), self.objects.edit(&self.bucket, &self.key, seen, change)).await;
        match edited {
            Ok(()) => {
                // It may be made in any of its attempts, which follow a dry run on what it read.
                let tried = made.into_inner().split_off(1);
                if tried.iter().all(|history| history[0] == tried[0][0]) {
                    self.body.read(&self.key, Action::Read(Some(tried[0][0])));
                }
                if tried.iter().all(|history| *history == tried[0]) {
                    self.histories.lock().note(&tried[0]);
                } else {
                    let mut histories = self.histories.lock();
                    histories.follows_one_of.insert(value, tried.iter().map(|it| it[it.len() - 2]).collect());
                    histories.check_candidates();
                }
            }
            Err(Error::NoSuchKey) => {
                self.body.read(&self.key, Action::Read(None));
                link(&mut self.histories.lock().previous, value, None, "predecessor");
            }
            Err(_) => {}
        }
        edited
    }

    async fn expire(&self) -> Result<bool, Error> {
        let seen = self.get().await?.ok_or(Error::NoSuchKey)?;
        let deletions = [&self.body, &self.tags].map(|request| (request, request.begin_write(&self.key, None)));
        let is_made = expire(&self.objects, &self.bucket, &self.key, &seen).await?;
        if is_made {
            link(&mut self.histories.lock().next, last_value(&seen), None, "successor");
            self.histories.lock().check_candidates();
        }
        for (request, write) in deletions {
            request.end_write(&self.key, write, is_made.then_some(Action::Delete));
        }
        Ok(is_made)
    }
}

impl Edits {
    pub async fn new(world: &World) -> Self {
        let bucket = world.create_bucket(world.nodes()[0], "edited").await.expect("nothing has failed yet");
        Self { world: world.clone(), bucket, histories: Arc::default() }
    }

    fn visit<T, F, W>(&self, node: NodeId, key: &str, work: W) -> impl Started<T> + use<T, F, W>
    where
        W: FnOnce(Visit) -> F,
        F: Future<Output = Result<T, Error>> + Send + 'static,
        T: Send + 'static,
    {
        let (body, tags) =
            (self.world.request_in(node, &self.bucket), Request::begin(&self.world.record, node, "tags"));
        let (bucket, key, histories) = (self.bucket.clone(), key.to_owned(), self.histories.clone());
        self.world.as_member(node, |objects| work(Visit { objects, bucket, key, body, tags, histories }))
    }

    pub fn put(&self, node: NodeId, key: &str) -> impl Started<Value> + use<> {
        let value = self.world.record.lock().new_value();
        self.visit(node, key, move |visit| async move {
            let attributes = Attributes { tags: vec![tag(value)], ..Attributes::default() };
            visit.write(Some(value), upload(&visit.objects, &visit.bucket, &visit.key, value, &attributes)).await?;
            Ok(value)
        })
    }

    pub fn delete(&self, node: NodeId, key: &str) -> impl Started<()> + use<> {
        self.visit(node, key, |visit| async move {
            visit.write(None, visit.objects.delete(&visit.bucket, &visit.key)).await
        })
    }

    /// The history, which is empty if there is no object. Fails unless the whole body can be read.
    pub fn get(&self, node: NodeId, key: &str) -> impl Started<Vec<Value>> + use<> {
        self.visit(node, key, |visit| async move {
            let Some(object) = visit.get().await? else { return Ok(Vec::new()) };
            assert!(is_whole(&visit.objects, &object).await?, "edits: the body is not that of its PUT");
            Ok(history(&object.attributes))
        })
    }

    /// Adds a new value to the history, and says which. `None` if there is no object.
    pub fn edit(&self, node: NodeId, key: &str) -> impl Started<Option<Value>> + use<> {
        let value = self.world.record.lock().new_value();
        self.visit(node, key, move |visit| async move {
            match visit.edit(value).await {
                Err(Error::NoSuchKey) => Ok(None),
                edited => edited.map(|()| Some(value)),
            }
        })
    }

    /// Expires the version that it finds, as a lifecycle rule would that depends on the tags, and says whether it did.
    pub fn expire(&self, node: NodeId, key: &str) -> impl Started<bool> + use<> {
        self.visit(node, key, |visit| async move { visit.expire().await })
    }

    /// Begins an expiry and leaves it after a while, as a housekeeper does that dies.
    pub fn half_expire(&self, node: NodeId, key: &str, after: Duration) -> impl Started<()> + use<> {
        self.visit(node, key, move |visit| async move {
            let _ = timeout(after, visit.expire()).await;
            Ok(())
        })
    }
}
