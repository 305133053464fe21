//! Picking out particular messages, so that a scenario can stage the exact order that it is about.

use std::{fmt, sync::Arc, time::Duration};

use cobble_host::Class;
use cobble_model::NodeId;
use tokio::{sync::watch, time::timeout};

/// A scenario that has waited this long for a message will never see it.
const PATIENCE: Duration = Duration::from_secs(3600);

/// Describes calls. `from` is always the caller and `to` the node that answers, also when replies are meant.
#[derive(Clone, Debug, Default)]
pub struct Calls {
    name: Option<&'static str>,
    class: Option<Class>,
    from: Vec<NodeId>,
    to: Vec<NodeId>,
    replies: bool,
    limit: Option<usize>,
}

/// One request or reply on its way.
#[derive(Clone, Copy)]
pub(super) struct Message {
    pub name: &'static str,
    pub class: Class,
    pub caller: NodeId,
    pub callee: NodeId,
    pub is_reply: bool,
}

impl Message {
    /// The sender and the receiver.
    pub fn ends(&self) -> (NodeId, NodeId) {
        if self.is_reply { (self.callee, self.caller) } else { (self.caller, self.callee) }
    }
}

impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sender, receiver) = self.ends();
        write!(f, "{sender:?} -> {receiver:?}: {}{}", if self.is_reply { "reply to " } else { "" }, self.name)
    }
}

impl Calls {
    pub fn any() -> Self {
        Self::default()
    }

    /// The calls whose message has this name, as a trace shows it.
    pub fn named(name: &'static str) -> Self {
        Self { name: Some(name), ..Self::default() }
    }

    pub fn of_class(class: Class) -> Self {
        Self { class: Some(class), ..Self::default() }
    }

    /// May be given several times, for several callers.
    pub fn from(mut self, caller: NodeId) -> Self {
        self.from.push(caller);
        self
    }

    /// May be given several times.
    pub fn to(mut self, callee: NodeId) -> Self {
        self.to.push(callee);
        self
    }

    /// Lets the requests through, and means their replies.
    pub fn replies(self) -> Self {
        Self { replies: true, ..self }
    }

    /// Only the first `count` that match.
    pub fn first(self, count: usize) -> Self {
        Self { limit: Some(count), ..self }
    }

    fn matches(&self, message: &Message) -> bool {
        let among = |nodes: &[NodeId], node| nodes.is_empty() || nodes.contains(&node);
        self.name.is_none_or(|name| name == message.name)
            && self.class.is_none_or(|class| class == message.class)
            && among(&self.from, message.caller)
            && among(&self.to, message.callee)
            && self.replies == message.is_reply
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Held,
    Lost,
}

/// The network's half of a trap.
pub(super) struct Snare {
    calls: Calls,
    fate: Fate,
    caught: watch::Sender<usize>,
}

impl Snare {
    pub fn set(calls: Calls, fate: Fate) -> (Arc<Self>, Trap) {
        let (count, caught) = watch::channel(0);
        (Arc::new(Self { calls: calls.clone(), fate, caught: count }), Trap { calls, caught })
    }

    pub fn is_set(&self) -> bool {
        !self.caught.is_closed()
    }

    /// Whether the message goes on. One that is held does so when the trap is released.
    pub async fn lets_through(&self, message: &Message) -> bool {
        let is_spent = self.calls.limit.is_some_and(|limit| *self.caught.borrow() >= limit);
        if !self.is_set() || is_spent || !self.calls.matches(message) {
            return true;
        }
        self.caught.send_modify(|caught| *caught += 1);
        if self.fate == Fate::Held {
            self.caught.closed().await;
        }
        self.fate == Fate::Held
    }
}

/// Holds or loses messages until it is released or dropped.
#[must_use]
pub struct Trap {
    calls: Calls,
    caught: watch::Receiver<usize>,
}

impl Trap {
    /// Waits until this many messages have been caught in all.
    pub async fn catches(&self, count: usize) {
        let mut caught = self.caught.clone();
        let enough = timeout(PATIENCE, caught.wait_for(|&caught| caught >= count)).await.is_ok();
        assert!(enough, "expected {count} of {:?}, but saw {}", self.calls, self.caught());
    }

    pub fn caught(&self) -> usize {
        *self.caught.borrow()
    }

    /// Delivers what was held, and catches nothing more.
    pub fn release(self) {}
}
