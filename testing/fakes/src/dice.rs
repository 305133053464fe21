//! The randomness of a run: a tree of streams, each of which depends only on the seed and on its name.
//!
//! With one stream for all, one more packet would redraw every later round trip, sync and fault. With a stream for each
//! link, disk and node, a change to the product moves only the draws of what it touches.

use std::{collections::BTreeMap, fmt::Display, ops::RangeInclusive, sync::Arc, time::Duration};

use cobble_model::id::short_hash;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, distr::uniform::SampleUniform, rngs::SmallRng};

/// Adds the number in `COBBLE_SEED_SHIFT` to a test's seed, which shows whether the test passes only by its draw.
pub fn shifted(seed: u64) -> u64 {
    let Ok(shift) = std::env::var("COBBLE_SEED_SHIFT") else { return seed };
    seed.wrapping_add(shift.parse().expect("COBBLE_SEED_SHIFT must be a whole number"))
}

/// One stream of random numbers. Clones share it.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<Stream>>);

struct Stream {
    seed: u64,
    numbers: SmallRng,
    named: BTreeMap<String, Dice>,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Stream { seed, numbers: SmallRng::seed_from_u64(seed), named: BTreeMap::new() })))
    }

    /// The stream of this name, which goes on where it was left. No draw from any other stream changes it.
    pub fn of(&self, name: impl Display) -> Self {
        let stream = &mut *self.0.lock();
        let begin = |name: &String| Self::new(short_hash(&[&stream.seed.to_le_bytes(), name.as_bytes()]));
        stream.named.entry(name.to_string()).or_insert_with_key(begin).clone()
    }

    /// A new stream, which costs this one a single draw however much is drawn from it.
    pub fn fork(&self) -> Self {
        Self::new(self.within(0..=u64::MAX))
    }

    pub fn within<T: SampleUniform + PartialOrd>(&self, range: RangeInclusive<T>) -> T {
        self.0.lock().numbers.random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.0.lock().numbers.random_bool(probability)
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.within(0..=choices.len() - 1)].clone()
    }

    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }
}

#[test]
fn a_stream_depends_on_its_seed_and_its_name_alone() {
    let draw = |dice: &Dice| dice.within(0..=u64::MAX);
    let (quiet, busy) = (Dice::new(1), Dice::new(1));
    let others = [draw(&busy), draw(&busy.of("b")), draw(&busy.of("b").of("a")), draw(&Dice::new(2).of("a"))];
    let first = draw(&quiet.of("a"));
    assert!(first == draw(&busy.of("a")) && !others.contains(&first));
    assert_ne!(first, draw(&quiet.of("a")));
}
