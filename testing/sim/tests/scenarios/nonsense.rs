//! Calls that no node of this version would make. A member can ruin the data with them, but must crash nobody: a panic
//! aborts the process, and the same call would abort every other node.

use std::time::Duration;

use cobble_cluster::message_name;
use cobble_host::Service;
use cobble_sim::{Failure, Setup, World};
use futures::future::join_all;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(5);

/// The id of a call, then values at the edges of what postcard can say.
fn nonsense(w: &World, id: u8) -> Vec<u8> {
    let (dice, nodes) = (w.dice(), w.nodes());
    let largest = |more: usize, last: u8| [vec![0xff; more], vec![last]].concat();
    let value = |_| match dice.within(0..=15) {
        0..=3 => vec![0],
        4..=7 => vec![1],
        8 => vec![dice.within(2..=20)],
        9 => largest(2, 3),
        10 => largest(4, 15),
        11 | 12 => largest(9, 1),
        13 => vec![0xff; 16],
        14 => nodes[dice.within(0..=nodes.len() - 1)].0.to_vec(),
        _ => [vec![9, dice.within(0..=18)], b"simulate".to_vec()].concat(),
    };
    crate::staging::start_of_request(id).into_iter().chain((0..40).flat_map(value)).collect()
}

/// Returns whether any of the calls was carried out.
async fn barrage(w: &World, id: u8) -> bool {
    let ([a, b, _], key) = (w.replicas("k"), w.key("k"));
    w.on(a, |cluster| async move { cluster.write(&key, Some(Default::default())).await }).await.unwrap();
    let mut carried_out = false;
    for _ in 0..10 {
        let calls: Vec<_> = (0..1000).map(|_| nonsense(w, id)).collect();
        let replies = w.on(a, move |cluster| async move {
            let answer = |call: Vec<u8>| timeout(PATIENCE, cluster.clone().answer(b, call.into()));
            Ok::<_, Failure>(join_all(calls.into_iter().map(answer)).await)
        });
        carried_out |= replies.await.unwrap().into_iter().flatten().flatten().any(|reply| reply.first() == Some(&0));
        w.wait(2).await;
    }
    // Background tasks get to see what was stored.
    w.wait(120).await;
    carried_out
}

#[test]
fn nonsense_from_a_member_crashes_nobody() {
    let ids: Vec<u8> = (0..=u8::MAX).filter(|&id| message_name(&[id]) != "unknown").collect();
    let gets_through = |&&id: &&u8| Setup { seed: id.into(), ..Setup::default() }.run(async |w| barrage(w, id).await);
    assert!(ids.iter().filter(gets_through).count() > ids.len() * 3 / 4, "the nonsense no longer reaches the handlers");
}
