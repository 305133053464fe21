//! Holds what one connection sends to its site's cap. It lies below TLS and HTTP, so no kind of answer gets past it.

use std::{
    net::IpAddr,
    sync::Arc,
    task::{Context, Poll, ready},
};

use cobble_host::uplink::{Lane, Uplink};
use futures::FutureExt;
use tokio::sync::oneshot;

/// An answer with a longer body is a download.
const SMALL_BODY: u64 = 64 << 10;
/// Room for an answer's head, or for a handshake.
const HEAD: usize = 8 << 10;
/// HTTP/2 has many small answers under way at once.
const MOST_SMALL_BYTES: usize = 1 << 20;

pub(crate) struct Pace {
    uplink: Arc<dyn Uplink>,
    client: IpAddr,
    /// How many of the next bytes may belong to small answers.
    small: usize,
    /// Granted, and not yet taken by the kernel.
    granted: usize,
    asked: Option<oneshot::Receiver<usize>>,
}

impl Pace {
    pub(crate) fn new(uplink: Arc<dyn Uplink>, client: IpAddr) -> Self {
        Self { uplink, client, small: HEAD, granted: 0, asked: None }
    }

    /// `length` is that of the body, if it is known.
    pub(super) fn expect(&mut self, length: Option<u64>) {
        self.small = match length.unwrap_or(SMALL_BODY) {
            length @ ..=SMALL_BODY => (self.small + HEAD + length as usize).min(MOST_SMALL_BYTES),
            _ => HEAD,
        };
    }

    /// How many of the `wanted` bytes may be written.
    pub(super) fn poll_room(&mut self, cx: &mut Context<'_>, wanted: usize) -> Poll<usize> {
        if self.granted == 0 && wanted > 0 {
            if self.asked.is_none() {
                let lane = if self.small > 0 { Lane::Small } else { Lane::Download };
                self.asked = self.uplink.ask(self.client, lane, wanted);
            }
            let Some(asked) = &mut self.asked else { return Poll::Ready(wanted) };
            (self.granted, self.asked) = (ready!(asked.poll_unpin(cx)).unwrap_or(wanted), None);
        }
        Poll::Ready(self.granted.min(wanted))
    }

    pub(super) fn note_written(&mut self, bytes: usize) {
        (self.granted, self.small) = (self.granted.saturating_sub(bytes), self.small.saturating_sub(bytes));
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use parking_lot::Mutex;

    use super::*;

    /// Grants a kilobyte at a time, and notes in which lane.
    #[derive(Default)]
    struct Lanes(Mutex<Vec<Lane>>);

    impl Uplink for Lanes {
        fn ask(&self, _: IpAddr, lane: Lane, _: usize) -> Option<oneshot::Receiver<usize>> {
            self.0.lock().push(lane);
            let (asker, granted) = oneshot::channel();
            asker.send(1024).ok().map(|()| granted)
        }
    }

    #[test]
    fn only_the_body_of_a_large_answer_waits_among_downloads() {
        let lanes = Arc::new(Lanes::default());
        let mut pace = Pace::new(lanes.clone(), [192, 0, 2, 1].into());
        for (kilobytes, as_download) in [(64, 0), (1, 0), (100, 92), (30, 0)] {
            pace.expect(Some(kilobytes << 10));
            for _ in 0..kilobytes {
                assert_eq!(pace.poll_room(&mut Context::from_waker(Waker::noop()), 4096), Poll::Ready(1024));
                pace.note_written(1024);
            }
            assert_eq!(lanes.0.lock().drain(..).filter(|lane| *lane == Lane::Download).count(), as_download);
        }
    }
}
