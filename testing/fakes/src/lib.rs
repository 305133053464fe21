//! Stand-ins for everything in `cobble_host`. They draw all their choices from one seeded [`Dice`], and take every
//! liberty that the interfaces allow.

mod calls;
mod damage;
mod disk;
mod net;
mod process;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

pub use calls::{Calls, Trap};
pub use disk::{Disk, Image};
pub use net::{Network, Traffic};
use parking_lot::Mutex;
pub use process::until_a_task_panics;
pub use process::{Clock, Process};
use rand::{Rng, SeedableRng, distr::uniform::SampleUniform, rngs::SmallRng};

/// Adds the number in `COBBLE_SEED_SHIFT` to a test's seed, which shows whether the test passes only by its draw.
pub fn shifted(seed: u64) -> u64 {
    let Ok(shift) = std::env::var("COBBLE_SEED_SHIFT") else { return seed };
    seed.wrapping_add(shift.parse().expect("COBBLE_SEED_SHIFT must be a whole number"))
}

/// The one source of randomness in a run. Clones share it.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<SmallRng>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    pub fn within<T: SampleUniform + PartialOrd>(&self, range: RangeInclusive<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..=choices.len() - 1)].clone()
    }

    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }
}
