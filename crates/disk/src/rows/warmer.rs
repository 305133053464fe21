//! The thread that brings the store's memory back after a start, and then keeps the [saved cache](saved_cache) fresh.

use std::{
    io,
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use super::{
    engine::Engine,
    page_cache::read_in_haste,
    patrol::resident_tables,
    saved_cache::{self, MISSES_PER_SAVE},
};
use crate::vfs::{Mode, REAL};

/// At most one segment is saved in this time. Only an SSD misses faster, and it has little to gain.
const TICK: Duration = Duration::from_millis(250);

/// Stops the thread when it is dropped.
pub struct Warmer(Option<(Sender<()>, JoinHandle<()>)>);

impl Warmer {
    pub fn start(engine: Arc<Engine>) -> Self {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::Builder::new().name("rows-warmer".into()).spawn(move || {
            warm(&engine, || stopped.try_recv() == Err(TryRecvError::Empty));
            keep_saving(&engine, &stopped);
        });
        let thread = thread.inspect_err(|error| tracing::warn!("the caches start empty: {error}"));
        Self(thread.ok().map(|thread| (stop, thread)))
    }
}

impl Drop for Warmer {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

/// The index comes first, since every request needs it. Errors in it are left to the [patrol](super::patrol).
fn warm(engine: &Engine, go_on: impl Fn() -> bool) {
    for table in resident_tables(engine).iter().take_while(|_| go_on()) {
        let _ = REAL.open(table, Mode::Read).and_then(|file| read_in_haste(&*file, |_, _| go_on()));
    }
    match saved_cache::restore(engine, go_on) {
        Ok(values) => tracing::info!(values, "read the saved cache"),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => {
            let path = saved_cache::path_in(&engine.files.home.path);
            tracing::warn!("cannot read {}, which is only a cache and is made anew: {error}", path.display());
            let _ = engine.files.home.check().and_then(|()| REAL.remove(&path));
        }
    }
}

fn keep_saving(engine: &Engine, stopped: &Receiver<()>) {
    let (home, room) = (&engine.files.home, &engine.index.room);
    // The misses that have had their save.
    let mut paid = 0;
    while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
        if home.check().is_ok() && saved_cache::give_way(REAL, &home.path, room) {
            tracing::info!("the disk of {} is nearly full, so the cache is no longer saved", home.path.display());
        }
        if engine.values.misses() >= paid + MISSES_PER_SAVE {
            let segments = engine.values.popular.lock().segment_count() as u64;
            paid = (paid + MISSES_PER_SAVE).max(engine.values.misses().saturating_sub(segments * MISSES_PER_SAVE));
            if let Err(error) = saved_cache::save(engine, room.free_for_blocks()) {
                tracing::debug!("cannot save the cache in {}: {error}", home.path.display());
            }
        }
    }
}
