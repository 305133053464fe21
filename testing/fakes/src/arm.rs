//! The arm of a spinning disk with no cache, behind the product's own queue.

use std::{sync::Arc, time::Duration};

use cobble_host::{
    DiskError,
    priority::Urgency,
    queue::{Bounds, Queue},
};
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};

pub(super) struct Arm {
    /// `None` if it refuses every seek.
    seek: Option<Duration>,
    state: Mutex<State>,
}

struct State {
    queue: Queue<oneshot::Sender<()>>,
    is_moving: bool,
    seeks: u64,
}

impl Arm {
    pub fn new(seek: Option<Duration>) -> Arc<Self> {
        Arc::new(Self { seek, state: State { queue: Queue::new(Bounds::READS), is_moving: false, seeks: 0 }.into() })
    }

    pub fn seeks(&self) -> u64 {
        self.state.lock().seeks
    }

    /// What a seek would now take.
    pub fn wait(&self) -> Duration {
        self.state.lock().queue.backlog() + self.seek.unwrap_or_default()
    }

    pub fn seek(self: &Arc<Self>) -> impl Future<Output = Result<(), DiskError>> + use<> {
        let (tell, told) = oneshot::channel();
        if let Some(seek) = self.seek {
            let mut state = self.state.lock();
            drop(state.queue.push(Urgency::current(), tell));
            if !std::mem::replace(&mut state.is_moving, true) {
                tokio::spawn(self.clone().work_off(seek));
            }
        }
        told.map_err(|_| DiskError::Busy)
    }

    async fn work_off(self: Arc<Self>, seek: Duration) {
        let next = || {
            let mut state = self.state.lock();
            let next = state.queue.pop();
            state.is_moving = next.is_some();
            state.seeks += u64::from(next.is_some());
            state.queue.note_work(1, seek);
            next
        };
        while let Some(read) = next() {
            sleep(seek).await;
            let _ = read.send(());
        }
    }
}
