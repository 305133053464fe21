//! A silent node returns while the others cannot update their saved timers, and is off again at their next start.

use cobble_model::{Format, NodeId};
use cobble_sim::{World, needs_rule};

use crate::replacement::{NODE_DELAY, impatient, retired};

/// Returns the node that is off, and the others.
async fn be_off_for_most_of_the_delay(w: &World) -> (NodeId, Vec<NodeId>) {
    let late = w.site(2)[1];
    w.crash(late);
    w.wait(NODE_DELAY * 3 / 4).await;
    assert_eq!(retired(w), [], "two silences were added up");
    (late, w.nodes_except(&[late]))
}

#[test]
fn a_silence_that_ended_beside_full_disks_is_not_added_to_the_next() {
    needs_rule("neglected_silences_are_dropped", || {
        impatient(3).run(async |w| {
            let (late, others) = be_off_for_most_of_the_delay(w).await;
            others.iter().for_each(|&node| w.disk(node).fill());
            w.restart(late).await;
            w.wait(20).await;
            w.nodes().into_iter().for_each(|node| w.crash(node));
            for &node in &others {
                w.disk(node).mend();
                w.restart(node).await;
            }
            be_off_for_most_of_the_delay(w).await;
        })
    });
}

/// The simulator's earlier release keeps the timers, unlike the real one. So the node stays off here.
#[test]
fn timers_begin_anew_after_another_release_has_run() {
    needs_rule("neglected_silences_are_dropped", || {
        let mut setup = impatient(3);
        setup.tuning.newest_format = Format::RELEASE_0_4;
        setup.run(async |w| {
            for node in be_off_for_most_of_the_delay(w).await.1 {
                w.install_release(node, Format::RELEASE_0_4..=Format::RELEASE_0_5).await;
            }
            be_off_for_most_of_the_delay(w).await;
        })
    });
}
