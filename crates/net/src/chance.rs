//! The engine's random choices, and its maps, whose order is one too. In tests both follow a seed, so that a run on the
//! imaginary network can be repeated. The product has no code for that.

pub use source::*;

#[cfg(not(test))]
mod source {
    pub use foldhash::HashMap;
    pub use rand::{random, random_range};
}

#[cfg(test)]
mod source {
    use std::{cell::RefCell, ops::RangeInclusive};

    use rand::{
        Rng, SeedableRng,
        distr::{Distribution, StandardUniform, uniform::SampleUniform},
        rngs::StdRng,
    };

    pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

    thread_local! {
        static NUMBERS: RefCell<StdRng> = RefCell::new(StdRng::seed_from_u64(cobble_fakes::shifted(0)));
    }

    /// Starts this thread's numbers anew.
    pub fn reseed(seed: u64) {
        NUMBERS.set(StdRng::seed_from_u64(seed));
    }

    pub fn random<T>() -> T
    where
        StandardUniform: Distribution<T>,
    {
        NUMBERS.with_borrow_mut(Rng::random)
    }

    pub fn random_range<T: SampleUniform + PartialOrd>(range: RangeInclusive<T>) -> T {
        NUMBERS.with_borrow_mut(|numbers| numbers.random_range(range))
    }
}
