//! What a panic does. A node that has lost one of its own tasks may look alive and do nothing, whereas a crash is a
//! fault that the cluster is built to survive. So it crashes, unless the task only served a client or a stranger.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use cobble_host::runtime::is_expendable;

/// Calls `crash` after reporting any panic that the node cannot do without.
pub fn on_fatal(crash: fn()) {
    let report = std::panic::take_hook();
    let (start, last_report) = (Instant::now(), AtomicU64::new(u64::MAX));
    std::panic::set_hook(Box::new(move |panic| {
        let second = start.elapsed().as_secs();
        if !is_expendable() {
            report(panic);
            crash();
        } else if last_report.swap(second, Relaxed) != second {
            // Whoever can cause one such panic can cause enough to fill the log.
            report(panic);
        }
    }));
}

#[tokio::test]
async fn only_a_task_that_serves_a_client_may_panic() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    static CRASHED: AtomicBool = AtomicBool::new(false);
    on_fatal(|| CRASHED.store(true, SeqCst));
    let faulty = async || panic!("on purpose");
    assert!(tokio::spawn(cobble_host::runtime::expendable(faulty())).await.is_err() && !CRASHED.load(SeqCst));
    assert!(cobble_host::runtime::survive(|| panic!("on purpose")).is_none() && !CRASHED.load(SeqCst));
    assert!(tokio::spawn(faulty()).await.is_err() && CRASHED.load(SeqCst));
}
