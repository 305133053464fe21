//! Whoever has asked for the change that a task is making, and the **last look** at whether it is still to be made.
//!
//! Invariant: a request's content is sent under a stamp or a ballot only if its requester, asked after that was fixed,
//! still wanted the change and still had the right to it. So whatever a client writes once it has given up comes later.
//!
//! A refusal ends the request between two steps of a protocol, which is as safe as the gateway dying there. Work that no
//! client has asked for has no requester, and neither has a task that a request spawns.

use std::{pin::pin, sync::Arc, time::Duration};

use cobble_model::mutation::rule;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::{sync::oneshot, time::timeout};

use crate::{Error, Result};

const LOOK_EVERY: Duration = Duration::from_millis(100);

pub trait Requester: Send + Sync {
    /// Whether [`Self::look`] would pass without a wait, however lately the key was written.
    fn passes_at_once(&self) -> bool;

    /// `unchanged_for` is the age of what the change would replace.
    fn look(&self, unchanged_for: Duration) -> BoxFuture<'_, Result<()>>;

    /// The same where no rival waits meanwhile.
    fn look_before_plain_write(&self, unchanged_for: Duration) -> BoxFuture<'_, Result<()>> {
        self.look(unchanged_for)
    }

    /// Whether a look has to wait for the client, and for nothing that the key's replicas could tell.
    fn needs_only_a_probe(&self) -> bool {
        false
    }

    /// The request is slow, and has not stood still.
    fn note_progress(&self);

    /// Fails if the client is known to have left, and otherwise gives it a sign of life if one is due.
    fn keep_waiting(&self) -> Result<()> {
        Ok(())
    }
}

/// Why a change is not made after all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Withdrawn {
    #[error("the client closed its connection before the change was made; keep it open until the answer has come")]
    HungUp,
    #[error("the request was held up for long, and might replace a later write; send it again if that is meant")]
    Overdue,
    #[error("the node could not confirm that the client still waits, so it went no further; send the request again")]
    Unconfirmed,
    /// Nothing of the request has been sent.
    #[error("the right to this change ended while the request was under way")]
    Forbidden,
    #[error("the right to this change ended while it was being made, and it may yet take effect")]
    ForbiddenMeanwhile,
}

tokio::task_local! {
    static REQUESTER: Option<Arc<dyn Requester>>;
    static URGENT: ();
}

/// That of the present task.
pub fn current() -> Option<Arc<dyn Requester>> {
    REQUESTER.try_with(Clone::clone).ok().flatten().filter(|_| rule("last_look"))
}

/// Runs a request, each of whose writes, swaps, edits and changes of a register takes a last look.
pub fn on_behalf_of<F: Future>(requester: Arc<dyn Requester>, request: F) -> impl Future<Output = F::Output> {
    REQUESTER.scope(Some(requester), request)
}

/// Runs a part of a request that takes no last look: the node's own bookkeeping, or what is left to do of a change that
/// has been decided.
pub fn regardless<F: Future>(work: F) -> impl Future<Output = F::Output> {
    REQUESTER.scope(None, work)
}

/// The requester of a swap that depends on another step, and takes its first trip beside that step. Its content leaves
/// once `go` is given, and it fails if that is dropped.
pub fn once_told(go: oneshot::Receiver<()>) -> Arc<dyn Requester> {
    Arc::new(Told(go.shared()))
}

struct Told(Shared<oneshot::Receiver<()>>);

impl Requester for Told {
    fn passes_at_once(&self) -> bool {
        matches!(self.0.peek(), Some(Ok(())))
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, Result<()>> {
        self.0.clone().map(|told| told.map_err(|_| Withdrawn::Forbidden.into())).boxed()
    }

    fn note_progress(&self) {}
}

/// Runs an operator's change of a register, which goes before the others however many they are. A member must have no
/// way to this, since a thief would have it too.
pub fn urgently<F: Future>(change: F) -> impl Future<Output = F::Output> {
    URGENT.scope((), change)
}

pub fn is_urgent() -> bool {
    URGENT.try_with(|()| ()).is_ok()
}

/// That of the present task's requester.
pub async fn last_look(unchanged_for: Duration) -> Result<()> {
    last_look_of(current().as_deref(), unchanged_for).await
}

pub async fn last_look_of(requester: Option<&dyn Requester>, unchanged_for: Duration) -> Result<()> {
    match requester {
        Some(requester) => requester.look(unchanged_for).await,
        None => Ok(()),
    }
}

pub fn note_progress() {
    current().inspect(|requester| requester.note_progress());
}

/// Fails if the client is known to have left. It is no last look.
pub fn check_wanted() -> Result<()> {
    current().map_or(Ok(()), |requester| requester.keep_waiting())
}

/// Runs a step that may take long, and may be dropped at any point. It is dropped once the client has left.
pub async fn while_wanted<T, E: From<Error>>(step: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let mut step = pin!(step);
    let Some(requester) = current() else { return step.await };
    loop {
        match timeout(LOOK_EVERY, &mut step).await {
            Ok(done) => return done,
            Err(_) => requester.keep_waiting()?,
        }
    }
}
