//! The node's log, which a thread of its own writes to standard error.
//!
//! Whoever logs waits for the line to be written, so that the last ones get out before an exit. But a reader that has
//! stalled must not stop the node. After one wait in vain, lines are only queued, and dropped once the queue is full.

use std::{
    io::{self, IsTerminal, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

use tracing_subscriber::EnvFilter;

/// Libraries log every refused request as an error, so only the node itself speaks. `COBBLE_LOG` overrides this.
const DEFAULT_FILTER: &str = "off,cobble=info";
const MAX_QUEUED_LINES: usize = 1024;
const STALLED_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct Queue {
    /// Each line has a sender, which is dropped once it is written.
    lines: SyncSender<(Vec<u8>, Sender<()>)>,
    has_stalled: Arc<AtomicBool>,
}

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (done, written) = mpsc::channel();
        if self.lines.try_send((line.into(), done)).is_ok()
            && !self.has_stalled.load(Relaxed)
            && written.recv_timeout(STALLED_AFTER) == Err(mpsc::RecvTimeoutError::Timeout)
        {
            self.has_stalled.store(true, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() {
    let (lines, queued) = mpsc::sync_channel(MAX_QUEUED_LINES);
    let queue = Queue { lines, has_stalled: Arc::default() };
    let has_stalled = queue.has_stalled.clone();
    thread::spawn(move || {
        for first in &queued {
            for (line, _done) in [first].into_iter().chain(queued.try_iter()) {
                // A log on a full disk must not take the node down with it.
                let _ = io::stderr().write_all(&line);
            }
            has_stalled.store(false, Relaxed);
        }
    });
    let filter = EnvFilter::try_from_env("COBBLE_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_target(false).with_writer(move || queue.clone());
    logs.with_ansi(io::stderr().is_terminal()).log_internal_errors(false).init();
}
