//! Cuts on both sides of which nodes might believe that they have most sites.

use std::time::Duration;

use cobble_model::{NodeId, Site};
use cobble_objects::{KeyState, Manager, NewKey};
use cobble_sim::{Calls, Setup, Shows, World, known_issue, needs_rule};
use futures::future::join_all;

use crate::returning::{all_catch_up, new_key, revoke, works};

fn with_sites(sites: usize) -> Setup {
    Setup { sites, partitions: 32, ..Setup::default() }
}

fn firsts<const N: usize>(w: &World) -> [NodeId; N] {
    std::array::from_fn(|site| w.site(site)[0])
}

/// So many that any two sites hold a quorum of some.
pub async fn keys(w: &World, node: NodeId) -> Vec<String> {
    let create = |n| w.as_member(node, move |it| async move { it.create_account(&format!("m{n}")).await });
    let accounts = join_all((0..40).map(create)).await;
    all_catch_up(w, &w.nodes()).await;
    accounts.into_iter().map(|account| account.unwrap().id.clone()).collect()
}

async fn expel(w: &World, by: NodeId, node: NodeId) {
    w.on(by, |cluster| async move { cluster.expel(node).await }).await.unwrap();
}

/// Returns how many revocations were acknowledged.
pub async fn revoke_and_try(w: &World, keys: &[String], through: NodeId, tried_on: NodeId) -> usize {
    let revoke_and_try = async |key: &String| {
        let is_revoked = revoke(w, through, key).await.is_ok();
        assert!(!(is_revoked && works(w, tried_on, key).await.unwrap_or(false)), "a revoked key works");
        is_revoked
    };
    join_all(keys.iter().map(revoke_and_try)).await.into_iter().filter(|&is_revoked| is_revoked).count()
}

#[test]
fn of_two_halves_one_goes_on_and_the_other_obeys_no_revoked_key_whoever_is_expelled() {
    needs_rule("only_one_half_is_most", || {
        for order in [[0, 1, 2, 3], [1, 0, 3, 2], [2, 3, 0, 1], [2, 3, 1, 0]] {
            with_sites(4).run(async |w| {
                let [near, _, far, stolen] = order.map(|site| w.site(site)[0]);
                let keys = keys(w, near).await;
                w.isolate(&[far, stolen]);
                expel(w, near, stolen).await;
                w.wait(10).await;
                let has_most = order[..2].contains(&0);
                assert_eq!(revoke_and_try(w, &keys, near, far).await > 0, has_most);
                assert_eq!([near, far].map(|node| w.cluster(node).is_caught_up()), [has_most, !has_most]);
                let answers = join_all(keys.iter().map(|key| works(w, if has_most { far } else { near }, key))).await;
                assert!(answers.iter().any(Result::is_ok), "the other half still answers by quorum");
            });
        }
    });
}

#[test]
fn the_half_that_a_named_pair_leaves_goes_on() {
    for pair in [[0, 1], [2, 3], [0, 3]] {
        with_sites(4).run(async |w| {
            let (lost, names): (_, [Site; 2]) = (pair.map(|it| w.site(it)[0]), pair.map(|it| w.site_name(it)));
            let left = w.nodes_except(&lost);
            w.on(left[0], |cluster| async move { cluster.stage_failing_together(names, true).await }).await.unwrap();
            w.apply_layout(left[0]).await.unwrap();
            w.settle().await;
            let keys = keys(w, left[0]).await;
            lost.into_iter().for_each(|node| w.crash(node));
            w.wait(10).await;
            all_catch_up(w, &left).await;
            assert!(revoke_and_try(w, &keys, left[0], left[1]).await > 0);
        });
    }
}

/// `b` votes for the new layout, and the cut comes before it hears what was decided.
#[test]
fn sites_that_have_missed_the_joining_of_others_do_not_take_themselves_for_most() {
    needs_rule("new_sites_are_announced", || {
        with_sites(3).run(async |w| {
            let ([a, b, c], new) = (firsts(w), [w.add_node(3).await, w.add_node(4).await]);
            all_catch_up(w, &w.nodes()).await;
            let _untold = w.net().lose(Calls::named("Announce").to(a).to(b));
            let _unfetched = w.net().lose(Calls::named("FetchLayout").from(a).from(b));
            w.apply_layout(c).await.unwrap();
            w.net().cut(&[a, b], &[c, new[0], new[1]]);
            w.wait(20).await;
            assert_eq!([a, c].map(|node| w.cluster(node).layout().unwrap().version), [1, 2]);
            assert_eq!([a, b, c].map(|node| w.cluster(node).is_caught_up()), [false, false, true]);
        })
    });
}

#[test]
fn a_node_whose_zone_was_renamed_stands_for_its_old_site_while_another_is_away() {
    Setup::default().run(async |w| {
        let [away, renamed, other] = firsts(w);
        let key = new_key(w, other).await;
        w.move_to_site(renamed, 7).await;
        w.wait(20).await;
        w.crash(away);
        w.wait(20).await;
        all_catch_up(w, &[renamed, other]).await;
        assert_eq!(revoke_and_try(w, &[key], renamed, other).await, 1);
        w.as_member(other, |objects| async move { objects.create_account("bob").await }).await.unwrap();
    })
}

#[test]
fn a_site_that_is_reached_only_through_others_obeys_no_revoked_key() {
    for since_the_cut in [0, 2, 20] {
        with_sites(4).run(async |w| {
            let [near, _, _, far] = firsts(w);
            let keys = keys(w, near).await;
            // Gossip would bring it in a second or two.
            let _no_pulls = w.net().lose(Calls::named("BranchSums").from(far));
            w.net().cut(&[near], &[far]);
            w.wait(since_the_cut).await;
            assert_eq!(revoke_and_try(w, &keys, near, far).await, keys.len());
        });
    }
}

#[test]
fn nor_does_a_node_that_its_own_site_cannot_reach_either() {
    needs_rule("rights_need_a_lease", || {
        Setup { nodes_per_site: 2, ..with_sites(4) }.run(async |w| {
            let (near, far) = (w.site(0)[0], w.site(3)[1]);
            let keys = keys(w, near).await;
            let _no_pulls = w.net().lose(Calls::named("BranchSums").from(far));
            w.net().cut(&[far], &[near, w.site(0)[1], w.site(3)[0]]);
            w.wait(20).await;
            assert_eq!(revoke_and_try(w, &keys, near, far).await, keys.len());
        })
    });
}

/// The thief asks for keys, through his node and through one that has missed his expulsion and reaches only him.
async fn keys_of_the_thief(w: &World, [by, absent, stolen]: [NodeId; 3]) -> Vec<String> {
    let accounts = keys(w, by).await;
    [absent, stolen].into_iter().for_each(|node| w.crash(node));
    expel(w, by, stolen).await;
    w.wait(30).await;
    w.isolate(&[absent, stolen]);
    join_all([absent, stolen].map(|node| w.restart(node))).await;
    w.wait(20).await;
    let add_key = |node, account: String| {
        w.as_member(node, |it| async move { it.add_key(&account, Manager::Operator, NewKey::named("thief")).await })
    };
    join_all(accounts.iter().flat_map(|account| [absent, stolen].map(|node| add_key(node, account.clone())))).await;
    w.heal().await;
    w.wait(30).await;
    w.objects(by).accounts().flat_map(|account| account.keys.into_iter().skip(1)).map(|key| key.id).collect()
}

async fn thief_makes_no_key(w: &World, nodes: [NodeId; 3]) {
    assert!(keys_of_the_thief(w, nodes).await.is_empty(), "the thief has made keys");
}

#[test]
fn a_thief_makes_no_key_with_a_node_that_missed_his_expulsion() {
    needs_rule("returning_node_gives_no_right_alone", || {
        with_sites(3).run(async |w| {
            let ([by, _, stolen], absent) = (firsts(w), w.add_node(1).await);
            w.apply_layout(by).await.unwrap();
            w.settle().await;
            thief_makes_no_key(w, [by, absent, stolen]).await
        });
        with_sites(4).run(async |w| thief_makes_no_key(w, [0, 2, 3].map(|site| w.site(site)[0])).await);
    });
}

/// Known issue 15.
#[test]
fn nor_with_sites_that_missed_it_and_are_most_with_his() {
    known_issue(Shows::Always, "the thief has made keys", || {
        with_sites(4).run(async |w| thief_makes_no_key(w, [2, 0, 3].map(|site| w.site(site)[0])).await)
    });
}

/// They see just what they would if the other two were merely away, so he can. That is why the guide rotates again.
#[test]
fn keys_that_he_makes_with_whole_sites_that_missed_it_end_with_the_next_rotation() {
    with_sites(4).run(async |w| {
        let [by, absent, stolen] = [2, 0, 3].map(|site| w.site(site)[0]);
        let made = keys_of_the_thief(w, [by, absent, stolen]).await;
        assert!(!made.is_empty() && w.cluster(absent).is_expelled(stolen));
        let rotations = w.objects(by).accounts().map(|account| {
            w.as_member(
                by,
                |it| async move { it.rotate_keys(&account.id, |_| true, Duration::ZERO).await?.everywhere() },
            )
        });
        assert!(join_all(rotations).await.iter().all(Result::is_ok));
        for node in w.nodes_except(&[stolen]) {
            assert!(made.iter().all(|key| w.objects(node).known_key(key).unwrap().key.state == KeyState::Revoked));
        }
    });
}
