//! Mutation testing: named places in the code that tests can break or watch.
//!
//! A test that passes proves little unless it fails when the safeguard that it is about is gone, and unless it really
//! reaches the branch in question. So each safeguard is wrapped in [`rule`], and each rare branch calls [`reached`].
//!
//! Nor does a small world reach what lies beyond a large page or cap, so each of those is a [`Limit`].
//!
//! Without the feature `mutation` all are constants that the compiler removes. With it they consult a table that
//! belongs to the calling thread, which suits the simulator: a whole cluster runs on one thread, and other tests see
//! nothing. The feature `plant` is for real processes: the rule that `COBBLE_WITHOUT` names is off on every thread.

/// Whether the named rule is in force: always, unless a test has taken it out.
#[inline]
#[must_use]
pub fn rule(name: &'static str) -> bool {
    #[cfg(feature = "plant")]
    if is_planted(name) {
        return false;
    }
    switchboard::is_in_force(name)
}

/// Whether `COBBLE_WITHOUT` names this rule. It prints a line the first time, so that a node's log shows whether a run
/// came to the rule at all.
#[cfg(feature = "plant")]
fn is_planted(name: &str) -> bool {
    use std::sync::{LazyLock, Once};
    static TAKEN_OUT: LazyLock<String> = LazyLock::new(|| std::env::var("COBBLE_WITHOUT").unwrap_or_default());
    static SAID: Once = Once::new();
    let is_planted = *TAKEN_OUT == name;
    if is_planted {
        SAID.call_once(|| eprintln!("PLANTED BUG: this node skips the rule {name}"));
    }
    is_planted
}

/// Notes that the named branch was taken.
#[inline]
pub fn reached(name: &'static str) {
    switchboard::count(name);
}

/// A page size, a batch or a cap, which a test can make small enough to cross.
pub struct Limit {
    pub real: usize,
    small: usize,
}

impl Limit {
    /// The product has only the `real` value.
    pub const fn new(real: usize, small: usize) -> Self {
        Self { real, small }
    }

    #[inline]
    pub fn get(&self) -> usize {
        if switchboard::has_small_limits() { self.small } else { self.real }
    }

    pub fn count(&self) -> u64 {
        self.get() as u64
    }
}

/// Code that is wrong on purpose, for a test to switch in. It is compiled only where rules can be taken out.
#[cfg(any(feature = "mutation", feature = "plant"))]
#[macro_export]
macro_rules! mutant {
    ($($code:tt)*) => { $($code)* };
}

/// Code that is wrong on purpose, for a test to switch in. This build leaves it out.
#[cfg(not(any(feature = "mutation", feature = "plant")))]
#[macro_export]
macro_rules! mutant {
    ($($code:tt)*) => {};
}

#[cfg(feature = "mutation")]
pub use switchboard::{Without, set_small_limits, take_counts, times, without};

#[cfg(not(feature = "mutation"))]
mod switchboard {
    #[inline]
    pub fn is_in_force(_: &'static str) -> bool {
        true
    }

    #[inline]
    pub fn count(_: &'static str) {}

    #[inline]
    pub fn has_small_limits() -> bool {
        false
    }
}

#[cfg(feature = "mutation")]
mod switchboard {
    use std::{
        cell::{Cell, RefCell},
        collections::BTreeMap,
        marker::PhantomData,
    };

    thread_local! {
        static TAKEN_OUT: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
        static COUNTS: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
        static HAS_SMALL_LIMITS: Cell<bool> = const { Cell::new(false) };
    }

    pub fn has_small_limits() -> bool {
        HAS_SMALL_LIMITS.get()
    }

    /// Chooses between the real and the small value of every [`Limit`](super::Limit), on this thread.
    pub fn set_small_limits(small: bool) {
        HAS_SMALL_LIMITS.set(small);
    }

    pub fn is_in_force(name: &'static str) -> bool {
        let taken_out = TAKEN_OUT.with_borrow(|names| names.iter().any(|other| other == name));
        if taken_out {
            count(name);
        }
        !taken_out
    }

    pub fn count(name: &'static str) {
        COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += 1);
    }

    /// How often this thread has reached the named branch, or has skipped the named rule.
    pub fn times(name: &str) -> u64 {
        COUNTS.with_borrow(|counts| counts.get(name).copied().unwrap_or(0))
    }

    /// All of this thread's counts, which then start again from zero.
    pub fn take_counts() -> BTreeMap<&'static str, u64> {
        COUNTS.take()
    }

    /// Takes the named rule out on this thread, until the result is dropped.
    #[must_use]
    pub fn without(name: &str) -> Without {
        TAKEN_OUT.with_borrow_mut(|names| names.push(name.into()));
        Without { name: name.into(), stays_on_its_thread: PhantomData }
    }

    pub struct Without {
        name: String,
        stays_on_its_thread: PhantomData<*const ()>,
    }

    impl Drop for Without {
        fn drop(&mut self) {
            TAKEN_OUT.with_borrow_mut(|names| names.retain(|name| *name != self.name));
        }
    }
}
