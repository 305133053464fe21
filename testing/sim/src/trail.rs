//! Which rare branches one request took, to tell why it was slow or refused.

use std::{collections::BTreeMap, future::poll_fn, pin::pin, sync::Arc, time::Duration};

use cobble_model::mutation;
use parking_lot::Mutex;
use tokio::time::Instant;

/// When each branch was first [reached](mutation::reached), from the start of the request.
pub(crate) type Branches = BTreeMap<&'static str, Duration>;

#[derive(Clone)]
pub(crate) struct Trail {
    watched: &'static [&'static str],
    taken: Arc<Mutex<Branches>>,
    last_taken: Arc<Mutex<Branches>>,
}

impl Trail {
    pub fn new(watched: &'static [&'static str]) -> Self {
        Self { watched, taken: Arc::default(), last_taken: Arc::default() }
    }

    pub fn taken(&self) -> Branches {
        self.taken.lock().clone()
    }

    pub fn last_took(&self, branch: &str) -> Option<Duration> {
        self.last_taken.lock().get(branch).copied()
    }

    /// A world has one thread, so whatever is reached while `work` is polled is its own doing.
    pub fn follow<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        let began = Instant::now();
        async move {
            let mut work = pin!(work);
            poll_fn(|context| {
                let before = Vec::from_iter(self.watched.iter().map(|branch| mutation::times(branch)));
                let polled = work.as_mut().poll(context);
                for (branch, _) in self.watched.iter().zip(before).filter(|(it, before)| mutation::times(it) > *before)
                {
                    self.taken.lock().entry(branch).or_insert(began.elapsed());
                    self.last_taken.lock().insert(branch, began.elapsed());
                }
                polled
            })
            .await
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_trail_has_only_its_own_requests_branches() {
    let after = async |seconds, branch| {
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        mutation::reached(branch);
    };
    let trail = Trail::new(&["own", "other"]);
    futures::join!(after(1, "other"), trail.clone().follow(after(2, "own")), after(2, "other"));
    assert_eq!(trail.taken(), [("own", Duration::from_secs(2))].into());
}
