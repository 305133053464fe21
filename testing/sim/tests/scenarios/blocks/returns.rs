//! A node that returns from stand-ins loses no write, and takes no quorum away.

use cobble_sim::{Calls, Setup};

use super::stand_ins::{is_relieved, prompt};
use crate::staging::{missing_writes, needs_rule_without, stop_anti_entropy};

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
