//! One story for each way in which a store like this can go wrong. Every story's record is judged when it ends.

mod absence;
mod agreement;
mod availability;
mod blocks;
mod buckets;
mod catch_up;
mod clocks;
mod edits;
mod entries;
mod expiries;
mod forgetting;
mod gossip;
mod housekeeping;
mod joins;
mod listings;
mod moves;
mod moving_blocks;
mod nonsense;
mod offers;
mod offers_in_moves;
mod quotas;
mod registers;
mod replacement;
mod room;
mod staging;
mod theft;
