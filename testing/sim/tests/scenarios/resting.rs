//! A node that stops on purpose, and starts again.

use cobble_sim::{Failure, World, needs_rule};
use futures::FutureExt;
use tokio::time::{Duration, Instant};

use crate::lines::{keys, read, sites, write};

/// Now and then another replica is late, and a resting one is asked after all.
const HEDGES: u64 = 6;

/// Writes and reads ten keys of the first site's node through another. Returns how many of those calls went to that site.
async fn calls_to_first_site(w: &World, edition: &str) -> u64 {
    let is_counted = |name: &str| ["FastWrite", "Store", "Read"].contains(&name);
    let calls = || w.net().traffic(|_, to, name| *to == w.site_name(0) && is_counted(name)).messages;
    let (before, gateway) = (calls(), w.site(1)[0]);
    let requests = keys(w, true).map(async |key| {
        let body = write(w, gateway, &key).await;
        assert_eq!(read(w, gateway, &key).await, body, "{edition}");
    });
    futures::future::join_all(requests).await;
    calls() - before
}

#[test]
fn a_node_gets_no_calls_that_others_can_take_from_its_stop_until_it_is_ready_again() {
    needs_rule("resting_node_is_spared", || {
        sites(4).run(async |w| {
            let node = w.site(0)[0];
            w.wait(10).await;
            w.on(node, |cluster| async move { cluster.announce_stop().map(Ok::<_, Failure>).await }).await.unwrap();
            w.wait(1).await;
            w.crash(node);
            assert!(calls_to_first_site(w, "stopped").await <= HEDGES);

            w.restart(node).await;
            let warm_at = Instant::now() + Duration::from_secs(30);
            let rest = w.on(node, move |cluster| async move {
                cluster.rest_after_start(|| Instant::now() >= warm_at).map(Ok::<_, Failure>).await
            });
            w.wait(20).await;
            assert!(calls_to_first_site(w, "cold").await <= HEDGES);

            rest.await.unwrap();
            w.wait(1).await;
            assert!(calls_to_first_site(w, "warm").await > HEDGES);
            w.converge().await;
        })
    });
}

#[test]
fn a_node_that_rests_still_votes_where_no_other_can() {
    sites(3).run(async |w| {
        let [resting, gateway, away] = w.nodes()[..] else { unreachable!() };
        let _rest =
            w.on(resting, |cluster| async move { cluster.rest_after_start(|| false).map(Ok::<_, Failure>).await });
        w.isolate(&[away]);
        w.wait(10).await;
        let body = write(w, gateway, "k").await;
        assert_eq!(read(w, gateway, "k").await, body);
    });
}
