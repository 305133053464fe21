//! What a seed draws from. The same seed gives another run in each mix.

use std::ops::RangeInclusive;

use super::faults::{Fault, SUDDEN, WITHIN_ONE_SITE};

/// Times are in milliseconds.
#[derive(Clone)]
pub struct Mix {
    pub(super) quiet_after: RangeInclusive<u64>,
    /// One of this many seeds is a storm.
    pub(super) storms_every: u64,
    /// The layout changes in one of this many pairs of seeds.
    pub(super) changes_every: u64,
    pub(super) commands_per_spare: usize,
    /// This and the other lists are drawn from once for each run, operator, client or fault.
    pub(super) longest_pause_of_operators: &'static [u64],
    pub(super) faults: &'static [Fault],
    pub(super) faults_in_a_row: RangeInclusive<usize>,
    pub(super) faults_at_once: RangeInclusive<usize>,
    pub(super) longest_fault: &'static [u64],
    pub(super) clients: RangeInclusive<usize>,
    pub(super) longest_pause_of_clients: &'static [u64],
    /// Whether each fault waits for a move, and clients come only in a rush around a fault's or a move's first moment.
    pub(super) is_aimed: bool,
    pub(super) has_ambush: bool,
    /// Objects that are each edited once, behind a half-made expiry. If there are any, every seed has edits.
    pub(super) doomed_keys: usize,
    /// Whether half of all faults damage rows.
    pub(super) damages_rows: bool,
    /// Whether operators keep moving every bucket to new shards.
    pub(super) moves_buckets: bool,
    /// Whether some members write conditionally.
    pub(super) has_swaps: bool,
    /// Whether completions are interrupted and repeated, and lifecycle rules removed in mid-pass.
    pub(super) has_interruptions: bool,
    /// Whether members also use a bucket with versioning.
    pub(super) has_versions: bool,
    /// Whether members also use buckets with object lock.
    pub(super) has_locks: bool,
    /// Whether another store is imported again and again.
    pub(super) has_imports: bool,
    /// Whether disks say that they are slow, so that reads choose among them, and peek.
    pub(super) has_slow_disks: bool,
    /// Whether pages, batches and caps are so small that every run crosses them.
    pub(super) has_small_limits: bool,
    /// Whether a node dies before each bout of faults, which begins once others stand in for it.
    pub(super) has_deaths: bool,
    pub(super) has_upgrade: bool,
    /// Whether a node is dead, with stand-ins, during all faults.
    pub(super) has_absence: bool,
    /// Whether two replicas of a versioned bucket are lost at the end.
    pub(super) ends_in_a_loss: bool,
}

impl Mix {
    /// A little of everything.
    pub const BROAD: Self = Self {
        // Short, so that fast writes meet each other and their readers far more often than in real life.
        quiet_after: 200..=3_000,
        storms_every: 2,
        changes_every: 3,
        commands_per_spare: 8,
        longest_pause_of_operators: &[1_000, 10_000, 30_000],
        faults: WITHIN_ONE_SITE,
        faults_in_a_row: 1..=4,
        faults_at_once: 1..=4,
        longest_fault: &[500, 5_000, 20_000],
        clients: 2..=8,
        longest_pause_of_clients: &[20, 300, 2_000],
        is_aimed: false,
        has_ambush: true,
        doomed_keys: 0,
        damages_rows: false,
        moves_buckets: false,
        has_swaps: false,
        has_interruptions: false,
        has_versions: false,
        has_locks: false,
        has_imports: false,
        has_slow_disks: false,
        has_small_limits: false,
        has_deaths: false,
        has_upgrade: false,
        has_absence: false,
        ends_in_a_loss: false,
    };

    pub const DAMAGE: Self = Self { damages_rows: true, ..Self::BROAD };

    pub const EXPIRIES: Self = Self { doomed_keys: 24, ..Self::BROAD };

    pub const SHARDS: Self =
        Self { moves_buckets: true, clients: 4..=12, faults_in_a_row: 3..=8, has_ambush: false, ..Self::BROAD };

    pub const VERSIONS: Self = Self { has_versions: true, clients: 1..=2, has_ambush: false, ..Self::BROAD };

    pub const MOVING_VERSIONS: Self = Self { has_versions: true, clients: 1..=2, ..Self::SHARDS };

    /// One move after another under a crowd of clients, while a site falls silent again and again. It comes back in
    /// between, because the hardest moment is the one before anybody suspects it.
    pub const MOVES: Self = Self {
        quiet_after: 200..=500,
        storms_every: 6,
        changes_every: 1,
        commands_per_spare: 30,
        longest_pause_of_operators: &[5_000, 15_000],
        faults: SUDDEN,
        faults_in_a_row: 6..=12,
        faults_at_once: 1..=1,
        longest_fault: &[8_000],
        clients: 8..=24,
        longest_pause_of_clients: &[100, 300],
        is_aimed: true,
        has_ambush: false,
        damages_rows: false,
        moves_buckets: false,
        has_versions: false,
        has_locks: false,
        has_imports: false,
        doomed_keys: 0,
        has_swaps: false,
        has_interruptions: false,
        has_slow_disks: false,
        has_small_limits: false,
        has_deaths: false,
        has_upgrade: false,
        has_absence: false,
        ends_in_a_loss: false,
    };

    #[must_use]
    pub fn with_deaths(&self) -> Self {
        Self { has_deaths: true, has_ambush: false, ..self.clone() }
    }

    /// In a spell the nodes restart afterwards, since a fault that begins amid a restart would be a second one.
    #[must_use]
    pub fn with_an_upgrade(&self) -> Self {
        Self { has_upgrade: true, ..self.clone() }
    }

    #[must_use]
    pub fn with_an_absence(&self) -> Self {
        Self { has_absence: true, has_ambush: false, ..self.clone() }
    }

    #[must_use]
    pub fn with_a_loss(&self) -> Self {
        Self { ends_in_a_loss: true, ..self.clone() }
    }

    /// The same, with conditional writes beside it.
    #[must_use]
    pub fn with_swaps(&self) -> Self {
        Self { has_swaps: true, ..self.clone() }
    }

    #[must_use]
    pub fn with_locks(&self) -> Self {
        Self { has_locks: true, clients: 1..=2, has_ambush: false, ..self.clone() }
    }

    #[must_use]
    pub fn with_imports(&self) -> Self {
        Self { has_imports: true, clients: 1..=2, has_ambush: false, ..self.clone() }
    }

    #[must_use]
    pub fn with_slow_disks(&self) -> Self {
        Self { has_slow_disks: true, ..self.clone() }
    }

    #[must_use]
    pub fn with_interruptions(&self) -> Self {
        Self { has_interruptions: true, ..self.clone() }
    }

    #[must_use]
    pub fn with_small_limits(&self) -> Self {
        Self { has_small_limits: true, ..self.clone() }
    }
}
