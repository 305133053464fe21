//! A node that returns from stand-ins loses no write, and takes no quorum away.

use std::time::Duration;

use cobble_model::{Content, NodeId};
use cobble_sim::{Calls, Setup, World, needs_rule};

use super::{
    noise,
    stand_ins::{bytes_of, is_relieved, prompt},
};
use crate::staging::{missing_writes, needs_rule_without, stop_anti_entropy, write_in_bulk};

/// Runs the scenario with the three regular replicas of the only partition. The first is off, and has a stand-in.
fn with_one_absent(scenario: impl AsyncFnOnce(&World, [NodeId; 3])) {
    Setup { partitions: 1, ..prompt(3) }.run(async |w| {
        let replicas = w.replicas("k");
        w.put(replicas[1], "k").await.unwrap();
        write_in_bulk(w, replicas[1], 0..600, true).await;
        w.converge().await;
        w.crash(replicas[0]);
        is_relieved(w, replicas[0]).await;
        scenario(w, replicas).await;
    })
}

/// Starts the node, and returns as it gets its place back. `changes` come after it has caught up.
async fn return_after(w: &World, node: NodeId, changes: impl AsyncFnOnce()) {
    let caught_up = w.net().hold(Calls::named("Open").from(node).replies().first(1));
    w.restart(node).await;
    caught_up.catches(1).await;
    changes().await;
    caught_up.release();
    w.until("it has its place back", async || w.replicas("k").contains(&node)).await;
}

#[test]
fn a_node_that_gets_its_places_back_while_it_catches_up_keeps_the_writes_for_which_it_votes() {
    needs_rule_without("only_an_absent_node_catches_up", "mirror_ends_when_the_node_votes", || {
        Setup { nodes_per_site: 1, ..prompt(4) }.run(async |w| {
            let [away, b, c] = w.replicas("k");
            let stand_in = w.nodes_except(&[away, b, c])[0];
            let is_elsewhere =
                |key: &String| w.key(key).partition != w.key("k").partition && w.replicas(key).contains(&away);
            let slow = (0..).map(|number| format!("slow{number}")).find(is_elsewhere).unwrap();
            w.crash(away);
            is_relieved(w, away).await;
            w.put(b, &slow).await.unwrap();

            // Another partition makes the first pass so long that a second follows.
            let first_pass = w.net().hold(Calls::named("Fetch").from(away).first(1));
            w.restart(away).await;
            first_pass.catches(1).await;
            w.put(b, "k").await.unwrap();
            w.wait(4).await;
            let join = w.net().hold(Calls::named("AskStatus").from(away).first(3));
            w.remove(b, &[stand_in]).await.unwrap();
            join.catches(3).await;
            let second_pass = w.net().hold(Calls::named("Open").from(away).replies().first(1));
            first_pass.release();
            w.wait(2).await;
            join.release();
            w.until("it has pulled", async || w.held(away, "k").await.is_some()).await;

            let _unshared = (missing_writes(w, &[c]), stop_anti_entropy(w));
            let value = w.put(b, "k").await.unwrap();
            second_pass.release();
            w.entries_have_moved().await;
            w.wait(2).await;
            w.crash(b);
            assert_eq!(w.get(c, "k").await.unwrap(), Some(value));
        })
    });
}

#[test]
fn a_node_that_returns_over_a_line_with_no_room_for_repair_votes_with_what_it_has() {
    needs_rule("returning_node_fetches_after_it_votes", || {
        with_one_absent(async |w, [away, b, c]| {
            let _no_room = w.net().hold(Calls::named("Fetch").from(away));
            return_after(w, away, async || w.delete(b, "k").await.unwrap()).await;
            w.wait(4).await;
            assert_eq!(w.held(away, "k").await, None);
            w.crash(c);
            w.put(b, "new").await.unwrap();
            assert_eq!(w.get(away, "k").await.unwrap(), None);
            assert!(w.entries(away, w.key("k").partition).await.len() > 550);
        })
    });
}

#[test]
fn one_that_cannot_even_compare_starts_from_nothing_as_soon_as_a_quorum_needs_it() {
    needs_rule("awaited_node_votes_at_once", || {
        with_one_absent(async |w, [away, b, c]| {
            let _stuck = w.net().hold(Calls::named("Descend").from(away));
            return_after(w, away, async || w.delete(b, "k").await.unwrap()).await;
            w.wait(20).await;
            assert!(w.entries(away, w.key("k").partition).await.len() > 550, "nobody has waited for it yet");
            w.crash(c);
            w.put(b, "new").await.unwrap();
            assert_eq!(w.get(away, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_write_is_prompt_although_a_replica_falls_silent_while_a_returning_node_compares() {
    needs_rule("returning_node_looks_briefly_first", || {
        with_one_absent(async |w, [away, b, c]| {
            let pruning = w.net().hold(Calls::named("Descend").from(away));
            return_after(w, away, async || w.delete(b, "k").await.unwrap()).await;
            pruning.catches(1).await;
            w.crash(c);
            let began = w.elapsed();
            w.put(b, "new").await.unwrap();
            assert!(w.elapsed() - began < Duration::from_secs(4), "it waited for the returning node");
        })
    });
}

#[test]
fn one_whose_own_line_drops_while_it_compares_keeps_its_entries_but_not_what_was_deleted() {
    needs_rule("node_that_hears_nobody_is_not_awaited", || {
        with_one_absent(async |w, [away, b, c]| {
            let pruning = w.net().hold(Calls::named("Descend").from(away));
            return_after(w, away, async || w.delete(b, "k").await.unwrap()).await;
            pruning.catches(1).await;
            w.isolate(&[away]);
            w.wait(7).await;
            assert!(w.entries(away, w.key("k").partition).await.len() > 550);
            let before = bytes_of(w, "Fetch");
            pruning.release();
            w.net().heal();
            w.settle().await;
            assert!(bytes_of(w, "Fetch") - before < 10_000);
            w.crash(c);
            assert_eq!(w.get(away, "k").await.unwrap(), None);
        })
    });
}

#[test]
fn a_node_does_not_take_its_place_back_while_another_replica_refills() {
    needs_rule("return_waits_for_the_other_replicas", || {
        with_one_absent(async |w, [away, _, c]| {
            let refill = w.net().hold(Calls::named("Fetch").from(c));
            w.wipe(c);
            w.heal().await;
            w.wait(90).await;
            assert!(!w.replicas("k").contains(&away));
            refill.release();
            w.settle().await;
        })
    });
}

#[test]
fn a_replica_that_does_not_vote_yet_is_not_sent_the_same_body_again_and_again() {
    needs_rule("refused_body_waits_for_a_vote", || {
        Setup { partitions: 1, fast_writes: true, ..Setup::default() }.run(async |w| {
            let [refilling, b, c] = w.replicas("k");
            let _refill = w.net().hold(Calls::named("Open").from(refilling));
            w.wipe(refilling);
            w.restart(refilling).await;
            w.wait(20).await;
            let _silent = w.net().hold(Calls::named("FastWrite").to(c));
            let (key, content) = (w.key("k"), Content { body: noise(w, 1, 16_000).remove(0), ..Content::default() });
            drop(w.on(b, |cluster| async move { cluster.write(&key, Some(content)).await }).await);
            assert!((2..=3).contains(&(bytes_of(w, "FastWrite") / 16_000)), "{} bytes", bytes_of(w, "FastWrite"));
        })
    });
}

#[test]
fn a_node_that_restarts_as_it_gets_its_place_back_keeps_its_entries() {
    needs_rule("returning_node_keeps_its_entries", || {
        with_one_absent(async |w, [away, ..]| {
            let before = bytes_of(w, "Fetch");
            let proposal = w.net().hold(Calls::named("Open").from(away).replies().first(1));
            w.restart(away).await;
            proposal.catches(1).await;
            let pruning = w.net().hold(Calls::named("Open").from(away));
            proposal.release();
            pruning.catches(1).await;
            assert!(w.replicas("k").contains(&away));
            w.restart(away).await;
            pruning.release();
            w.settle().await;
            assert!(bytes_of(w, "Fetch") - before < 10_000);
        })
    });
}
