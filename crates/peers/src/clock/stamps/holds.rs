//! Holding back an error until the stamps of its write can no longer win.
//!
//! Invariant: no answer leaves before every stamp of its request is acknowledged or passed. A write holds its own error. If a
//! timeout or a race drops it first, its hold goes to whatever encloses it, so the code in between need not know of holds.

use std::cell::Cell;

use cobble_model::mutation::rule;
use futures::{FutureExt, future::BoxFuture};
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
struct Holds {
    /// For the stamps that this scope has sent. It lapses if the scope succeeds.
    own: Cell<Option<Instant>>,
    /// For those of dropped writes, whose outcome nobody knows.
    inherited: Cell<Option<Instant>>,
}

tokio::task_local! {
    static HOLDS: Holds;
}

fn extend(hold: &Cell<Option<Instant>>, until: Option<Instant>) {
    hold.set(hold.get().max(until));
}

impl Drop for Holds {
    /// A scope's value is dropped outside that scope, so `HOLDS` is the enclosing one here.
    fn drop(&mut self) {
        let until = self.own.get().max(self.inherited.get());
        if until.is_some() && rule("dropped_write_passes_on_its_hold") {
            let _ = HOLDS.try_with(|outer| extend(&outer.inherited, until));
        }
    }
}

pub(super) fn note_sent(until: Instant) {
    let _ = HOLDS.try_with(|holds| extend(&holds.own, Some(until)));
}

/// Runs `work` in a scope of its own.
fn holding<F: Future>(work: F, has_failed: fn(&F::Output) -> bool) -> impl Future<Output = F::Output> {
    let held = work.then(move |outcome| async move {
        let until = HOLDS.with(|holds| {
            extend(&holds.inherited, holds.own.take().filter(|_| has_failed(&outcome)));
            holds.inherited.get()
        });
        if let Some(until) = until {
            if rule("error_is_held") {
                Box::pin(sleep_until(until)).await;
            }
            HOLDS.with(|holds| holds.inherited.take());
        }
        outcome
    });
    HOLDS.scope(Holds::default(), held)
}

/// Runs a write. If it fails, the error is held until the stamps that it has sent can undo no write that begins then.
pub fn outlasting_its_stamps<'a, T: Send + 'a, E: Send + 'a>(
    write: impl Future<Output = Result<T, E>> + Send + 'a,
) -> BoxFuture<'a, Result<T, E>> {
    holding(write, Result::is_err).boxed()
}

/// Runs a request that may drop its writes. If it does, its answer is held for those, whatever it is: one that looks
/// like a success can still report that some keys have failed.
pub fn outlasting_dropped_writes<F: Future>(request: F) -> impl Future<Output = F::Output> {
    holding(request, |_| false)
}
