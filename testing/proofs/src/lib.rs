//! Small models of the dangerous protocols, checked in every order of events.
//!
//! Each model calls the rule functions that the product calls. Beside the sound model stand broken variants, one for
//! each rule, which the checker must catch: that shows both that the rule is needed and that the model can fail.

#![cfg(test)]

mod agreement;
mod blocks;
mod catching_up;
mod changes_once;
mod completions;
mod copies;
mod displaced;
mod failed_writes;
mod fast_writes;
mod fast_writes_in_a_move;
mod fences;
mod forgetful_grantors;
mod forgetting;
mod fresh_start;
mod gaps;
mod given_up;
mod grantors;
mod heirs;
mod imports;
mod intents;
mod late_writes;
mod leases;
mod listings;
mod missed_changes;
mod moves;
mod open_ballots;
mod registers;
mod remembered_runs;
mod removed_rules;
mod restart_turns;
mod shard_moves;
mod split_sites;
mod survivors;
mod swaps;
mod third_copies;
mod turns;
mod versions;
mod votes;
