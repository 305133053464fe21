//! Rights that are taken away while a node is stopped, paused or cut off.

use std::time::Duration;

use cobble_model::NodeId;
use cobble_objects::{AccountState, KeyState, Manager};
use cobble_sim::{Calls, Setup, Started, World, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

/// The id of a new account, and of its key. Every node judges it by gossip by then.
pub async fn new_key(w: &World, node: NodeId) -> String {
    let account = w.as_member(node, |objects| async move { objects.create_account("ada").await }).await.unwrap();
    all_hold_leases(w).await;
    account.id.clone()
}

pub async fn all_hold_leases(w: &World) {
    w.until("all hold leases", async || w.nodes().into_iter().all(|node| w.cluster(node).judges_by_gossip())).await;
}

pub async fn all_catch_up(w: &World, nodes: &[NodeId]) {
    w.until("they have caught up", async || nodes.iter().all(|&node| w.cluster(node).is_caught_up())).await;
}

pub fn revoke(w: &World, node: NodeId, key: &str) -> impl Started<()> + use<> {
    let key = key.to_owned();
    w.as_member(node, |it| async move { it.set_key_state(&key, Manager::Operator, KeyState::Revoked).await.map(drop) })
}

/// Judges a key as the S3 layer does.
pub fn works(w: &World, node: NodeId, key: &str) -> impl Started<bool> + use<> {
    let key = key.to_owned();
    w.as_member(node, |objects| async move {
        objects.refresh_account(&key).await?;
        Ok(objects.known_key(&key).is_some_and(|signer| signer.key.state == KeyState::Active))
    })
}

/// Tries the key at each of these nodes ten times a second, for a quarter of a minute.
async fn is_never_allowed(w: &World, nodes: &[NodeId], key: &str) {
    let mut tries = Vec::new();
    for _ in 0..150 {
        tries.extend(nodes.iter().map(|&node| works(w, node, key)));
        sleep(Duration::from_millis(100)).await;
    }
    let answers: Vec<bool> = join_all(tries).await.into_iter().flatten().collect();
    assert!(!answers.is_empty() && !answers.contains(&true), "{answers:?}");
}

#[test]
fn a_site_that_was_stopped_paused_or_cut_off_obeys_no_key_that_was_revoked_meanwhile() {
    needs_rule("returning_node_asks_a_quorum", || {
        let ways: [fn(&World, &[NodeId]); 3] = [
            |w, nodes| nodes.iter().for_each(|&node| w.crash(node)),
            |w, nodes| nodes.iter().for_each(|&node| w.pause(node)),
            World::isolate,
        ];
        for take_away in ways {
            Setup { nodes_per_site: 3, ..Setup::default() }.run(async |w| {
                let (node, away) = (w.site(0)[0], w.site(2));
                let key = new_key(w, node).await;
                take_away(w, &away);
                w.wait(10).await;
                let _unheard = ["PushRecords", "OutlastLeases"]
                    .map(|name| w.net().lose(away.iter().copied().fold(Calls::named(name), Calls::to)));
                revoke(w, node, &key).await.unwrap();
                w.wait(30).await;
                w.heal().await;
                is_never_allowed(w, &away, &key).await;
                all_catch_up(w, &away).await;
            });
        }
    });
}

#[test]
fn nor_does_a_node_that_was_away_only_while_the_revocation_was_made() {
    needs_rule("change_of_rights_waits_for_every_node", || {
        for millis in (500..5000).step_by(500) {
            for is_whole_site in [false, true] {
                Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
                    let (node, away) = (w.site(0)[0], &w.site(2)[usize::from(!is_whole_site)..]);
                    let key = new_key(w, node).await;
                    w.isolate(away);
                    let heal = async {
                        sleep(Duration::from_millis(millis)).await;
                        w.net().heal();
                    };
                    let check = async {
                        revoke(w, node, &key).await.unwrap();
                        is_never_allowed(w, away, &key).await;
                    };
                    tokio::join!(heal, check);
                });
            }
        }
    });
}

#[test]
fn sites_that_were_away_together_do_not_take_each_others_word() {
    needs_rule("witness_must_be_caught_up", || {
        Setup { sites: 7, nodes_per_site: 2, ..Setup::default() }.run(async |w| {
            let away = [w.site(5), w.site(6)].concat();
            let pulls = w.nodes_except(&away).into_iter().fold(Calls::named("BranchSums"), Calls::to);
            let pulls = w.net().lose(away.iter().copied().fold(pulls, Calls::from));
            away.iter().for_each(|&node| w.crash(node));
            w.wait(30).await;
            w.heal().await;
            w.wait(30).await;
            assert!(away.iter().all(|&node| !w.cluster(node).is_caught_up()));
            drop(pulls);
            all_catch_up(w, &away).await;
        })
    });
}

#[test]
fn two_sites_that_hear_only_each_other_are_away_and_acknowledge_no_revocation() {
    let scenario = || {
        Setup { sites: 5, partitions: 64, ..Setup::default() }.run(async |w| {
            let few = [w.site(3)[0], w.site(4)[0]];
            let create = |n| w.as_member(few[0], move |it| async move { it.create_account(&format!("m{n}")).await });
            let accounts = join_all((0..30).map(create)).await;
            all_catch_up(w, &w.nodes()).await;
            w.isolate(&few);
            w.wait(6).await;
            assert!(w.nodes().into_iter().all(|node| w.cluster(node).is_caught_up() != few.contains(&node)));
            let revocations = accounts.iter().flatten().map(|account| revoke(w, few[0], &account.id));
            assert!(join_all(revocations).await.iter().all(Result::is_err));
        })
    };
    needs_rule("minority_is_away", scenario);
    needs_rule("change_of_rights_needs_most_sites", scenario);
}

#[test]
fn with_just_half_of_the_sites_away_the_others_need_no_quorum_to_judge_a_key() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let left = [w.site(0)[0], w.site(1)[0]];
        let key = new_key(w, left[0]).await;
        w.nodes_except(&left).into_iter().for_each(|node| w.crash(node));
        w.wait(30).await;
        all_catch_up(w, &left).await;
        let _no_quorum = w.net().lose(Calls::named("Prepare"));
        assert!(works(w, left[1], &key).await.unwrap());
    });
}

#[test]
fn keys_can_be_ended_while_half_of_the_layouts_sites_are_expelled() {
    needs_rule("expelled_sites_do_not_count", || {
        Setup { sites: 4, ..Setup::default() }.run(async |w| {
            // The other half has the site that breaks a tie.
            let honest = [w.site(2)[0], w.site(3)[0]];
            let create = |n| w.as_member(honest[0], move |it| async move { it.create_account(&format!("m{n}")).await });
            let accounts = join_all((0..30).map(create)).await;
            for stolen in w.nodes_except(&honest) {
                w.crash(stolen);
                w.on(honest[0], |cluster| async move { cluster.expel(stolen).await }).await.unwrap();
            }
            w.wait(10).await;
            w.on(honest[0], |cluster| async move { cluster.catch_up().await }).await.unwrap();
            // About half of the accounts still have a quorum.
            let revocations = accounts.iter().flatten().map(|account| revoke(w, honest[0], &account.id));
            assert!(join_all(revocations).await.iter().any(Result::is_ok));
        })
    });
}

#[test]
fn a_node_that_returns_after_the_tombstone_has_gone_obeys_no_deleted_account() {
    needs_rule("catching_up_finds_what_was_deleted", || {
        Setup::default().run(async |w| {
            let (node, away) = (w.site(0)[0], w.site(2)[0]);
            let key = new_key(w, node).await;
            w.crash(away);
            let id = key.clone();
            w.as_member(node, |it| async move { it.set_account_state(&id, AccountState::Deleted).await })
                .await
                .unwrap();
            w.wait(w.cluster(node).tombstone_lifetime().as_secs() + 20).await;
            // Otherwise the others would find the record here, and send its tombstone.
            let _unseen = w.net().lose(Calls::named("BranchSums").to(away));
            w.restart(away).await;
            w.until("it asks no quorum", async || w.cluster(away).judges_by_gossip()).await;
            assert!(!works(w, away, &key).await.unwrap());
        })
    });
}

#[test]
fn after_a_blackout_nodes_serve_and_catch_up_with_one_site_still_away() {
    Setup { nodes_per_site: 3, ..Setup::default() }.run(async |w| {
        let (key, back) = (new_key(w, w.site(0)[0]).await, w.nodes_except(&w.site(2)));
        w.nodes().into_iter().for_each(|node| w.crash(node));
        let stuck = w.net().lose(Calls::named("AskCaughtUp"));
        join_all(back.iter().map(|&node| w.restart(node))).await;
        w.wait(20).await;
        for &node in &back {
            assert!(works(w, node, &key).await.unwrap() && !w.cluster(node).is_caught_up());
        }
        drop(stuck);
        all_catch_up(w, &back).await;
    });
}

#[test]
fn a_node_stays_caught_up_while_gossip_changes_packets_are_lost_and_another_site_comes_and_goes() {
    for sites in [3, 12] {
        Setup { sites, ..Setup::default() }.run(async |w| {
            let (flapping, steady) = (w.site(2), w.nodes_except(&w.site(2)));
            all_catch_up(w, &w.nodes()).await;
            w.net().set_packet_loss(0.01);
            for tenth in 0..1200 {
                match tenth % 300 {
                    0 => w.isolate(&flapping),
                    200 => w.net().join(&flapping, &steady),
                    _ => w.cluster(w.dice().pick(&steady)).publish_soon(b"count", tenth, Default::default()),
                }
                sleep(Duration::from_millis(100)).await;
                assert!(steady.iter().all(|&node| w.cluster(node).is_caught_up()), "after {tenth} tenths of a second");
            }
        });
    }
}

#[test]
fn catching_up_on_demand_brings_every_account_or_fails() {
    Setup { nodes_per_site: 2, ..Setup::default() }.run(async |w| {
        let (node, behind) = (w.site(0)[0], w.site(2));
        let catch_up = || w.on(behind[0], |cluster| async move { cluster.catch_up().await });
        w.isolate(&behind);
        w.as_member(node, |objects| async move { objects.create_account("ada").await }).await.unwrap();
        w.wait(30).await;
        assert!(catch_up().await.is_err());
        let stuck = w.net().lose(Calls::named("Missing"));
        w.heal().await;
        w.wait(20).await;
        assert!(catch_up().await.is_err() && w.objects(behind[0]).accounts().count() == 0);

        w.site(0).into_iter().for_each(|node| w.crash(node));
        drop(stuck);
        w.until("it succeeds with one site away", async || catch_up().await.is_ok()).await;
        assert_eq!(w.objects(behind[0]).accounts().count(), 1);
    });
}
