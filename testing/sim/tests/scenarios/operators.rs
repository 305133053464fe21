//! What operators' acts leave behind: secrets, and the audit log.

use std::time::Duration;

use cobble_model::NodeId;
use cobble_objects::{Act, Bookmark, Error, Log, Manager, NewKey, Outcome};
use cobble_sim::{Calls, Failure, Setup, World, needs_rule};

/// The id and secret of the one key that a failure hands over.
fn handed_over(failure: Option<Failure>) -> (String, String) {
    let Some(Failure::Objects(Error::KeysInDoubt(doubt))) = failure else { panic!("the secret is lost: {failure:?}") };
    let [key] = &doubt.keys[..] else { panic!("there is not one key") };
    (key.id.clone(), key.secret.clone())
}

async fn check_works(w: &World, node: NodeId, (id, secret): (String, String)) {
    w.wait(30).await;
    let account = w.as_member(node, |it| async move { it.current_account(&it.account_named("ada").await?.id).await });
    assert_eq!(account.await.unwrap().key(&id).map(|key| &key.secret), Some(&secret));
}

#[test]
fn a_change_that_fails_and_takes_effect_hands_over_its_secrets() {
    needs_rule("secrets_in_doubt_are_handed_over", || {
        Setup::default().run(async |w| {
            let [node, other] = [w.nodes()[0], w.nodes()[1]];
            let votes = || Calls::named("Accept").from(node).replies();
            let on_the_name = w.net().hold(votes());
            let creation = w.as_member(node, |it| async move { it.create_account("ada").await });
            on_the_name.catches(2).await;
            drop(on_the_name);
            let unheard = w.net().lose(votes());
            let first = handed_over(creation.await.err());
            drop(unheard);
            check_works(w, other, first.clone()).await;

            let (unheard, id) = (w.net().lose(votes()), first.0.clone());
            let added =
                w.as_member(node, |it| async move { it.add_key(&id, Manager::Operator, NewKey::named("b")).await });
            let second = handed_over(added.await.err());
            drop(unheard);
            check_works(w, other, second).await;

            let (unheard, id) = (w.net().lose(votes()), first.0);
            let rotated =
                w.as_member(node, |it| async move { it.rotate_keys(&id, |key| key.id == id, Duration::ZERO).await });
            let third = handed_over(rotated.await.err());
            drop(unheard);
            check_works(w, other, third).await;
        })
    });
}

/// The account has no working key, so the rotation leaves its keys as they are.
#[test]
fn a_rotation_that_loses_its_first_round_still_ends_the_links() {
    const HOUR: Duration = Duration::from_secs(3600);
    needs_rule("operators_edit_is_never_skipped", || {
        Setup::default().run(async |w| {
            let [node, other] = [w.nodes()[0], w.nodes()[1]];
            let rival = w.objects(other);
            let id = rival.create_account("ada").await.unwrap().id.clone();
            // A sign-in for which no key was typed, so that the link outlasts both keys.
            let sign_in = NewKey { expires: Some(rival.now() + HOUR), ..NewKey::named("members-page") };
            let sign_in = rival.add_key(&id, Manager::Operator, sign_in).await.unwrap().id;
            let bucket = rival.create_bucket("photos", &id, Default::default()).await.unwrap();
            rival.share(&sign_in, &bucket, "", HOUR).await.unwrap();
            // Only a sign-in that signs itself out leaves its links.
            rival.delete_key(&sign_in, Manager::Member(&sign_in)).await.unwrap();
            rival.delete_key(&id, Manager::Operator).await.unwrap();
            assert_eq!(rival.current_account(&id).await.unwrap().web.links.len(), 1);

            let (delayed, account) = (w.net().hold(Calls::named("Accept").from(node)), id.clone());
            let rotation = w.as_member(node, |it| async move { it.rotate_account(&account, Duration::ZERO).await });
            delayed.catches(2).await;
            let unasked = w.net().lose(Calls::named("Prepare").from(other).to(node));
            rival.set_account_state(&id, cobble_objects::AccountState::Suspended).await.unwrap();
            drop((delayed, unasked));
            rotation.await.unwrap().everywhere().unwrap();
            assert!(rival.current_account(&id).await.unwrap().web.links.is_empty());
        })
    });
}

#[test]
fn acts_in_bulk_push_out_only_their_own_kind_and_that_is_told() {
    Setup::default().run(async |w| {
        let time = w.cluster(w.nodes()[0]).now();
        let page = w.as_member(w.nodes()[0], move |objects| async move {
            let store = async |log, id, subject: &str| {
                let [operator, node, action, reason] = Default::default();
                let act = Act { time, operator, node, action, subject: subject.into(), reason, outcome: Outcome::Done };
                objects.store_act(log, id, &act).await
            };
            for (log, subject) in [(Log::Main, "settings"), (Log::Keys, "thief's key"), (Log::Accounts, "oldest")] {
                store(log, objects.place_act(log).await?, subject).await?;
            }
            // An entry's place is the complement of its number.
            store(Log::Accounts, (u128::from(!99_999u64) << 64).to_be_bytes(), "100,000th").await?;
            assert_eq!(objects.acts(Bookmark::default(), 10).await?.dropped, []);
            store(Log::Accounts, objects.place_act(Log::Accounts).await?, "one more").await?;
            objects.acts(Bookmark::default(), 10).await
        });
        let page = page.await.unwrap();
        let mut subjects: Vec<_> = page.acts.iter().map(|act| act.subject.as_str()).collect();
        subjects.sort_unstable();
        assert_eq!(subjects, ["100,000th", "one more", "settings", "thief's key"]);
        assert_eq!(page.dropped, [(Log::Accounts, 1)]);
    })
}

#[test]
fn planning_does_not_wait_for_an_expelled_node() {
    Setup { sites: 4, ..Setup::default() }.run(async |w| {
        let [node, stolen] = [w.site(0)[0], w.site(3)[0]];
        w.on(node, |cluster| async move { cluster.expel(stolen).await }).await.unwrap();
        let started = w.elapsed();
        w.on(node, |cluster| async move { cluster.plan_layout().await }).await.unwrap();
        assert!(w.elapsed() - started < Duration::from_secs(2), "it took {:?}", w.elapsed() - started);
    })
}
