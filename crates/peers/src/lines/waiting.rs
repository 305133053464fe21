//! Waiting for a share of the line, in an order that the waiters give.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    task::{Poll, Waker},
};

use parking_lot::Mutex;

/// The least rank goes first, and among equal ones the first to have come.
pub(super) struct Waiting<R>(Mutex<Waiters<R>>);

struct Waiters<R> {
    wakers: BTreeMap<(R, u64), Waker>,
    arrivals: u64,
}

impl<R> Default for Waiting<R> {
    fn default() -> Self {
        Self(Mutex::new(Waiters { wakers: BTreeMap::new(), arrivals: 0 }))
    }
}

struct Place<'a, R: Ord + Copy>(&'a Waiting<R>, (R, u64));

impl<R: Ord + Copy> Drop for Place<'_, R> {
    fn drop(&mut self) {
        self.0.0.lock().wakers.remove(&self.1);
        self.0.wake_first();
    }
}

impl<R: Ord + Copy> Waiting<R> {
    /// Makes the `attempt` whenever this is the first waiter and has been woken, until it succeeds.
    pub(super) async fn until<T>(&self, rank: R, mut attempt: impl FnMut() -> Option<T>) -> T {
        let place = {
            let mut waiters = self.0.lock();
            waiters.arrivals += 1;
            Place(self, (rank, waiters.arrivals))
        };
        let poll = |context: &mut std::task::Context| {
            let is_first = {
                let mut waiters = self.0.lock();
                waiters.wakers.insert(place.1, context.waker().clone());
                waiters.wakers.keys().next() == Some(&place.1)
            };
            is_first.then(&mut attempt).flatten().map_or(Poll::Pending, Poll::Ready)
        };
        poll_fn(poll).await
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.lock().wakers.is_empty()
    }

    pub(super) fn first(&self) -> Option<R> {
        self.0.lock().wakers.keys().next().map(|&(rank, _)| rank)
    }

    pub(super) fn wake_first(&self) {
        self.0.lock().wakers.values().take(1).for_each(Waker::wake_by_ref);
    }
}

#[tokio::test(start_paused = true)]
async fn the_least_rank_goes_first_and_one_that_gives_up_holds_nobody() {
    use tokio::time::{Duration, sleep, timeout};
    let (waiting, served) = (Waiting::default(), Mutex::new(None::<Vec<u8>>));
    let wait = |rank| {
        waiting.until(rank, {
            let served = &served;
            move || served.lock().as_mut().map(|it| it.push(rank))
        })
    };
    let open = async {
        sleep(Duration::from_secs(2)).await;
        *served.lock() = Some(Vec::new());
        waiting.wake_first();
    };
    let _ = tokio::join!(wait(5), timeout(Duration::from_secs(1), wait(1)), wait(9), wait(3), open);
    assert_eq!(served.into_inner(), Some(vec![3, 5, 9]));
}
