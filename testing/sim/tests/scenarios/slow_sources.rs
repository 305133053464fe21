//! A replica fetches what it lacks at the pace of its best source.

use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World, needs_rule};

use crate::staging::{needs_rule_without, place, set_round_trip, write_in_bulk};

/// The choked line takes over three minutes for them.
const ENTRIES: u64 = 16_000;
const CHOKED: u64 = 10_000;

async fn has_all_within_a_minute(w: &World, node: NodeId, sound: NodeId) {
    w.wait(60).await;
    for (partition, _) in w.layout().partitions() {
        assert!(w.entries(node, partition).await == w.entries(sound, partition).await, "it still lacks entries");
    }
    w.until("it has recovered", async || w.cluster(node).recovering_partitions() == 0).await;
}

/// The partitions are heavy, light, or so small that their gaps are filled.
#[test]
fn a_replica_that_returns_leaves_a_choked_source_that_was_the_first_to_answer() {
    for partitions in [2, 16, 256] {
        needs_rule("slow_source_gives_way", || {
            Setup { partitions, ..Setup::default() }.run(async |w| {
                let [sound, choked, behind] = w.replicas("k");
                w.isolate(&[behind]);
                w.wait(10).await;
                write_in_bulk(w, sound, 0..ENTRIES, true).await;
                w.wait(60).await;
                let later = w.net().hold(Calls::named("Compare").from(behind).to(sound));
                w.heal().await;
                w.net().choke(&w.site_of(choked), Some(CHOKED));
                w.until("it has begun", async || w.cluster(behind).entry_backlog().pulled > 0).await;
                later.release();
                has_all_within_a_minute(w, behind, sound).await;
            })
        });
    }
}

#[test]
fn an_empty_disk_takes_its_entries_from_the_faster_of_its_two_sources() {
    needs_rule_without("all_owners_help_a_join", "slow_source_gives_way", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [sound, choked, empty] = w.replicas("k");
            write_in_bulk(w, sound, 0..ENTRIES, true).await;
            w.wait(60).await;
            place(w, empty, choked, sound);
            w.wipe(empty);
            let pages = w.net().hold(Calls::named("Fetch").from(empty));
            w.restart(empty).await;
            w.until("it has chosen", async || w.cluster(empty).entry_backlog().missing > 0).await;
            w.net().choke(&w.site_of(choked), Some(CHOKED));
            pages.release();
            has_all_within_a_minute(w, empty, sound).await;
        })
    });
}

#[test]
fn a_new_node_leaves_the_nearest_source_if_that_is_choked() {
    needs_rule_without("all_owners_help_a_join", "slow_source_gives_way", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let [sound, other, choked] = w.replicas("k");
            write_in_bulk(w, sound, 0..ENTRIES, true).await;
            let new = w.add_node(3).await;
            place(w, new, choked, sound);
            set_round_trip(w, new, other, 300);
            w.wait(60).await;
            w.net().choke(&w.site_of(choked), Some(CHOKED));
            w.remove(sound, &[other]).await.unwrap();
            has_all_within_a_minute(w, new, sound).await;
        })
    });
}

/// A node in a new site is to replace the last of the three owners. Their lines carry so many bytes a second.
async fn move_from_choked_owners(w: &World, rates: [Option<u64>; 3]) -> ([NodeId; 3], NodeId) {
    let owners = w.replicas("k");
    write_in_bulk(w, owners[0], 0..ENTRIES, true).await;
    let new = w.add_node(3).await;
    place(w, new, owners[2], owners[0]);
    set_round_trip(w, new, owners[1], 100);
    w.wait(60).await;
    let pages = w.net().hold(Calls::named("Fetch").from(new));
    w.remove(owners[0], &[owners[2]]).await.unwrap();
    owners.into_iter().zip(rates).for_each(|(owner, rate)| w.net().choke(&w.site_of(owner), rate));
    pages.release();
    (owners, new)
}

#[test]
fn a_new_node_gets_what_all_three_lines_carry_together() {
    needs_rule("all_owners_help_a_join", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let ([owner, ..], new) = move_from_choked_owners(w, [Some(2 * CHOKED); 3]).await;
            has_all_within_a_minute(w, new, owner).await;
            assert!(w.cluster(new).entry_backlog().pulled < ENTRIES * 11 / 10);
        })
    });
}

#[test]
fn a_choked_owner_keeps_no_part_of_a_join_from_the_others() {
    for choked in 0..3 {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let rates = [0, 1, 2].map(|owner| (owner == choked).then_some(CHOKED));
            let ([owner, ..], new) = move_from_choked_owners(w, rates).await;
            has_all_within_a_minute(w, new, owner).await;
        });
    }
}

#[test]
fn a_join_ends_although_any_one_owner_dies_while_all_are_sending() {
    for dead in 0..3 {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let (owners, new) = move_from_choked_owners(w, [Some(10 * CHOKED); 3]).await;
            w.until("it has begun", async || w.cluster(new).entry_backlog().pulled > ENTRIES / 4).await;
            w.crash(owners[dead]);
            has_all_within_a_minute(w, new, owners[(dead + 1) % 3]).await;
        });
    }
}
