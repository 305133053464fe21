//! Learners whose moves are given another destination, of which they are still part.

use cobble_cluster::Staged;
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, World};

use crate::staging::{SEVERAL_COLLECTIONS, accept_loss, collecting, needs_rule_without, stop_anti_entropy};

async fn ready_node(w: &World, site: usize) -> NodeId {
    let node = w.add_node(site).await;
    w.until("it is ready", async || w.is_ready(node)).await;
    w.wait(5).await;
    node
}

#[test]
fn a_redirected_learner_has_the_last_copy_when_two_disks_die_before_it_has_pulled_again() {
    needs_rule_without("heir_gathers", "redirected_learner_keeps_its_entries", || {
        for versions_missed in [0, 2] {
            Setup { partitions: 1, ..Setup::default() }.run(async |w| {
                let [a, b, behind] = [0, 1, 2].map(|site| w.site(site)[0]);
                let [learner, mut other] = [ready_node(w, 2).await, ready_node(w, 1).await];
                let unfinished = w.net().lose(Calls::named("AskProgress"));
                w.crash(behind);
                let value = w.put(a, "k").await.unwrap();
                w.remove(a, &[b, behind]).await.unwrap();
                w.until("the learner has it", async || w.held(learner, "k").await.is_some()).await;

                let no_pulls = w.net().lose(Calls::named("Open").from(learner));
                let starved = w.net().lose(Calls::named("Open").to(a).to(b));
                if versions_missed > 0 {
                    w.crash(learner);
                }
                for _ in 0..versions_missed.max(1) {
                    let next = ready_node(w, 1).await;
                    w.remove(a, &[std::mem::replace(&mut other, next)]).await.unwrap();
                }
                if versions_missed > 0 {
                    w.restart(learner).await;
                }
                w.wait(20).await;
                w.nodes_except(&[learner, behind]).into_iter().for_each(|node| w.crash(node));
                [a, b].into_iter().for_each(|node| w.wipe(node));
                drop((no_pulls, starved));
                w.heal().await;
                w.wait(30).await;
                accept_loss(w, learner, true).await.unwrap();
                unfinished.release();
                w.settle().await;
                w.converge().await;
                assert_eq!(w.get(a, "k").await.unwrap(), Some(value));
            })
        }
    });
}

#[test]
fn a_redirected_learner_counts_at_once() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let [a, b, c] = [0, 1, 2].map(|site| w.site(site)[0]);
        ready_node(w, 2).await;
        let _no_joins = w.stop_repair();
        w.remove(a, &[c]).await.unwrap();
        w.wait(10).await;
        let other = ready_node(w, 1).await;
        w.remove(a, &[b]).await.unwrap();
        w.wait(10).await;
        [b, other].into_iter().for_each(|node| w.crash(node));
        w.put(a, "k").await.unwrap();
    })
}

/// The write is on the learner alone, so the watermarks pass it once the move is called off.
#[test]
fn a_learner_that_missed_the_end_of_its_move_brings_no_failed_write_into_the_next() {
    Setup { sites: 3, ..collecting() }.run(async |w| {
        let [a, _, c] = [0, 1, 2].map(|site| w.site(site)[0]);
        let learner = ready_node(w, 2).await;
        let unfinished = w.net().lose(Calls::named("AskProgress"));
        w.remove(a, &[c]).await.unwrap();
        w.wait(10).await;
        let apart = (w.stop_repair(), stop_anti_entropy(w));
        let lost = w.net().lose(w.nodes_except(&[learner]).into_iter().fold(Calls::named("Store"), Calls::to));
        w.put(learner, "k").await.unwrap_err();
        assert!(w.held(learner, "k").await.is_some());
        w.crash(learner);
        w.wait(30).await;
        drop((lost, apart));

        w.stage(a, c, Staged::Restore).await.unwrap();
        w.remove(a, &[learner]).await.unwrap();
        w.wait(2 * SEVERAL_COLLECTIONS).await;
        w.stage(a, learner, Staged::Restore).await.unwrap();
        w.remove(a, &[c]).await.unwrap();
        w.restart(learner).await;
        unfinished.release();
        w.settle().await;
        w.wait(SEVERAL_COLLECTIONS).await;
        assert_eq!(w.held(learner, "k").await, None);
        assert_eq!(w.get(learner, "k").await.unwrap(), None);
    })
}
