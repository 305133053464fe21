//! Printing what happens in a run.

use std::{io::IsTerminal, sync::OnceLock};

use tokio::time::Instant;
use tracing::{Level, subscriber::DefaultGuard};
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

/// Prints what this thread's worlds do, until the result is dropped. Info has the faults, debug the requests too, and
/// trace every message.
pub fn log_at(level: Level) -> DefaultGuard {
    let log = tracing_subscriber::fmt().with_max_level(level).with_timer(Simulated::default()).with_target(false);
    tracing::subscriber::set_default(log.with_ansi(std::io::stdout().is_terminal()).finish())
}

/// The same, at the level in `COBBLE_SIM_LOG`, if that is set.
pub(crate) fn log_if_asked() -> Option<DefaultGuard> {
    let level = std::env::var("COBBLE_SIM_LOG").ok()?;
    Some(log_at(level.parse().expect("COBBLE_SIM_LOG must be info, debug or trace")))
}

/// Dates each line in the simulation's own time, from the first one.
#[derive(Default)]
struct Simulated(OnceLock<Instant>);

impl FormatTime for Simulated {
    fn format_time(&self, line: &mut Writer<'_>) -> std::fmt::Result {
        write!(line, "{:9.3}", self.0.get_or_init(Instant::now).elapsed().as_secs_f64())
    }
}
