//! Accounts and their keys, while sites race, miss gossip and crash.

use std::{sync::Arc, time::Duration};

use cobble_model::NodeId;
use cobble_objects::{Account, AccountState, Error, KeyState, Manager, NewKey};
use cobble_sim::{Calls, Failure, Setup, Started, World, needs_rule};
use futures::future::join_all;

fn create(w: &World, node: NodeId, name: &'static str) -> impl Started<Arc<Account>> + use<> {
    w.as_member(node, move |objects| async move { objects.create_account(name).await })
}

/// As the member who holds the key `signer`. Returns the new key's id.
fn add_key(w: &World, node: NodeId, signer: &str) -> impl Started<String> + use<> {
    let signer = signer.to_owned();
    w.as_member(node, move |objects| async move {
        let account = Account::id_of(&signer).unwrap();
        Ok(objects.add_key(account, Manager::Member(&signer), NewKey::named("more")).await?.id)
    })
}

fn current(w: &World, node: NodeId, id: &str) -> impl Started<Account> + use<> {
    let id = id.to_owned();
    w.as_member(node, move |objects| async move { objects.current_account(&id).await })
}

fn names(w: &World, node: NodeId) -> Vec<String> {
    w.objects(node).accounts().map(|account| account.name).collect()
}

#[test]
fn of_three_sites_that_create_one_name_at_once_one_wins() {
    needs_rule("a_name_has_one_claim", || {
        Setup::default().run(async |w| {
            let attempts = join_all(w.nodes().into_iter().map(|node| create(w, node, "ada"))).await;
            let is_taken = |attempt: &&_| matches!(attempt, Err(Failure::Objects(Error::NameTaken(_))));
            assert_eq!((attempts.iter().flatten().count(), attempts.iter().filter(is_taken).count()), (1, 2));
            w.wait(10).await;
            assert!(w.nodes().into_iter().all(|node| names(w, node) == ["ada"]));
        })
    });
}

#[test]
fn a_crash_at_any_moment_of_a_creation_leaves_one_account_or_a_free_name() {
    for millis in (0..1200).step_by(60) {
        Setup::default().run(async |w| {
            let (a, b) = (w.nodes()[0], w.nodes()[1]);
            let _cut_short = create(w, a, "ada");
            tokio::time::sleep(Duration::from_millis(millis)).await;
            w.crash(a);
            let again = create(w, b, "ada").await;
            assert!(matches!(again, Ok(_) | Err(Failure::Objects(Error::NameTaken(_)))), "{:?}", again.err());
            w.as_member(b, |objects| async move { objects.account_named("ada").await }).await.unwrap();
            w.wait(10).await;
            assert_eq!(names(w, b), ["ada"]);
        });
    }
}

#[test]
fn the_name_of_a_deleted_account_is_free_and_its_id_and_keys_are_not() {
    Setup::default().run(async |w| {
        let (a, b) = (w.nodes()[0], w.nodes()[1]);
        let first = create(w, a, "ada").await.unwrap().id.clone();
        let id = first.clone();
        let delete = |objects: Arc<cobble_objects::Objects>| async move {
            objects.set_account_state(&id, AccountState::Deleted).await
        };
        w.as_member(a, delete).await.unwrap();
        assert_ne!(create(w, b, "ada").await.unwrap().id, first);
        assert!(add_key(w, b, &first).await.is_err() && w.objects(b).known_key(&first).is_none());
    });
}

fn no_gossip_for(w: &World, stale: NodeId) -> [cobble_sim::fake::Trap; 3] {
    let [push, outlast] = ["PushRecords", "OutlastLeases"].map(|name| Calls::named(name).to(stale));
    [Calls::named("BranchSums"), push, outlast].map(|it| w.net().lose(it))
}

#[test]
fn a_gateway_that_has_not_heard_of_a_revocation_makes_no_key_for_the_thief() {
    needs_rule("keys_are_judged_in_the_change", || {
        Setup::default().run(async |w| {
            let (a, stale) = (w.nodes()[0], w.nodes()[2]);
            let stolen = create(w, a, "ada").await.unwrap().id.clone();
            w.wait(5).await;
            let _no_gossip = no_gossip_for(w, stale);
            let id = stolen.clone();
            let revoke = |objects: Arc<cobble_objects::Objects>| async move {
                objects.set_key_state(&id, Manager::Operator, KeyState::Revoked).await
            };
            w.as_member(a, revoke).await.unwrap();
            assert_eq!(w.objects(stale).known_key(&stolen).unwrap().key.state, KeyState::Active);
            assert!(matches!(add_key(w, stale, &stolen).await, Err(Failure::Objects(Error::MayNotManageKeys))));
        })
    });
}

#[test]
fn no_key_that_a_thief_makes_during_a_rotation_survives_it() {
    for millis in (0..1500).step_by(100) {
        Setup::default().run(async |w| {
            let (a, b) = (w.nodes()[0], w.nodes()[1]);
            let id = create(w, a, "ada").await.unwrap().id.clone();
            w.net().set_packet_loss(0.05);
            let thief = async {
                let mut held = vec![id.clone()];
                while held.len() < 10
                    && let Ok(key) = add_key(w, b, held.last().unwrap()).await
                {
                    held.push(key);
                }
                held
            };
            let rotation = async {
                tokio::time::sleep(Duration::from_millis(millis)).await;
                let id = id.clone();
                w.as_member(a, |objects| async move {
                    objects.rotate_keys(&id, |_| true, Duration::ZERO).await?.everywhere()
                })
                .await
            };
            let (stolen, rotated) = futures::join!(thief, rotation);
            let (account, rotated) = (current(w, b, &id).await.unwrap(), rotated.unwrap());
            let working: Vec<_> = account.keys.iter().filter(|key| key.state == KeyState::Active).collect();
            assert!(working.iter().all(|key| !stolen.contains(&key.id)));
            assert!(working == rotated.iter().map(|(_, new)| new).collect::<Vec<_>>());
        });
    }
}

#[test]
fn a_second_key_works_at_once_through_a_gateway_that_knows_only_the_first() {
    Setup::default().run(async |w| {
        let (a, stale) = (w.nodes()[0], w.nodes()[2]);
        let first = create(w, a, "ada").await.unwrap().id.clone();
        w.wait(5).await;
        let _no_gossip = no_gossip_for(w, stale);
        let second = add_key(w, a, &first).await.unwrap();
        assert!(w.objects(stale).known_key(&second).is_none());
        assert_eq!(
            w.as_member(stale, |objects| async move { objects.key(&second).await }).await.unwrap().account,
            first
        );
    });
}

#[test]
fn any_number_of_uses_costs_one_write_a_day_and_no_gossip() {
    Setup::default().run(async |w| {
        let id = create(w, w.nodes()[0], "ada").await.unwrap().id.clone();
        w.wait(10).await;
        let calls = |wanted: &'static str| w.net().traffic(|_, _, name| name == wanted).messages;
        let counts = || ["Prepare", "Accept", "PushRecords"].map(calls);
        let use_through = async |node| {
            let id = id.clone();
            let uses = |objects: Arc<cobble_objects::Objects>| async move {
                let signer = objects.key(&id).await?;
                (0..1000).for_each(|_| objects.note_use(&signer));
                Ok(())
            };
            let before = counts();
            w.as_member(node, uses).await.unwrap();
            w.wait(10).await;
            let after = counts();
            [0, 1, 2].map(|kind| after[kind] > before[kind])
        };
        let [a, b, c] = w.nodes()[..] else { panic!() };
        assert_eq!(use_through(a).await, [true, true, false], "the first use of the day writes");
        assert_eq!(use_through(b).await, [true, false, false], "another gateway only reads");
        assert_eq!(use_through(a).await, [false; 3]);
        let id = id.clone();
        assert_eq!(w.as_member(c, |objects| async move { objects.last_uses(&id).await }).await.unwrap().len(), 1);
    });
}

#[test]
fn a_new_secret_is_returned_although_no_other_node_could_be_told() {
    Setup::default().run(async |w| {
        let (a, b) = (w.nodes()[0], w.nodes()[1]);
        crate::returning::all_catch_up(w, &w.nodes()).await;
        let _lost = w.net().lose(Calls::named("PushRecords"));
        let account = w.as_member(a, |objects| async move { objects.create_account("ada").await });
        let id = account.await.unwrap().id.clone();
        add_key(w, a, &id).await.unwrap();

        let account = id.clone();
        let rotated =
            w.as_member(a, |objects| async move { objects.rotate_keys(&account, |_| true, Duration::ZERO).await });
        let (rotated, account) = (rotated.await.unwrap(), current(w, b, &id).await.unwrap());
        assert!(rotated.spread.is_err() && rotated.value.len() == 2);
        for (old, new) in rotated.value {
            assert!(account.key(&old).unwrap().state == KeyState::Revoked && account.key(&new.id) == Some(&new));
        }
    })
}
