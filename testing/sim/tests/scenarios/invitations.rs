//! Members' invitations and sign-ins, while sites race, crash and miss gossip.

use std::time::Duration;

use cobble_model::NodeId;
use cobble_objects::{AccessKey, Account, Credential, Error, Manager, NewKey};
use cobble_sim::{Failure, Setup, Started, World, needs_rule};
use futures::future::join_all;

const LASTS: u64 = 300;

async fn invite(w: &World) -> String {
    let invited = w.as_member(w.nodes()[0], |objects| async move {
        objects.invite("ada", Default::default(), Duration::from_secs(LASTS)).await
    });
    invited.await.unwrap().token
}

fn passkey(number: u8) -> Credential {
    Credential::Passkey { id: [number; 16], verifier: vec![number; 78] }
}

fn join(w: &World, node: NodeId, token: &str, number: u8) -> impl Started<AccessKey> + use<> {
    let token = token.to_owned();
    w.as_member(node, move |objects| async move { objects.join(&token, passkey(number)).await })
}

async fn account(w: &World, node: NodeId, token: &str) -> Account {
    let id = Account::id_in_token(token).to_owned();
    w.as_member(node, move |objects| async move { objects.current_account(&id).await }).await.unwrap()
}

fn sign_in(w: &World, node: NodeId, account: &Account, challenge: u8) -> impl Started<AccessKey> + use<> {
    let account = account.clone();
    w.as_member(node, move |objects| async move { objects.sign_in_once(&account, &[1; 16], [challenge; 16]).await })
}

fn is_refused<T>(result: &Result<T, Failure>) -> bool {
    matches!(result, Err(Failure::Objects(Error::NotSignedIn(_))))
}

/// On how many nodes it works, by their own copies.
fn nodes_that_obey(w: &World, key: &AccessKey) -> usize {
    let obeys = |&node: &NodeId| {
        let now = w.cluster(node).times().later();
        w.objects(node).known_key(&key.id).is_some_and(|it| it.key.secret == key.secret && it.key.works_at(now))
    };
    w.nodes().into_iter().filter(obeys).count()
}

#[test]
fn of_three_who_use_one_invitation_through_three_sites_at_once_one_joins() {
    needs_rule("an_invitation_is_used_once", || {
        Setup::default().run(async |w| {
            let token = invite(w).await;
            let attempts = join_all((0..).zip(w.nodes()).map(|(number, node)| join(w, node, &token, number))).await;
            assert_eq!(attempts.iter().filter(|attempt| is_refused(attempt)).count(), 2);
            let winner = attempts.iter().position(Result::is_ok).unwrap() as u8;
            let methods = account(w, w.nodes()[1], &token).await.web.methods;
            assert_eq!(Vec::from_iter(methods.into_iter().map(|it| it.credential)), [passkey(winner)]);
        })
    });
}

#[test]
fn a_crash_at_any_moment_of_joining_locks_nobody_out() {
    for millis in (0..900).step_by(60) {
        Setup::default().run(async |w| {
            let (token, a, b) = (invite(w).await, w.nodes()[0], w.nodes()[1]);
            let _cut_short = join(w, a, &token, 1);
            tokio::time::sleep(Duration::from_millis(millis)).await;
            w.crash(a);
            join(w, b, &token, 1).await.unwrap();
            assert!(is_refused(&join(w, b, &token, 2).await));
        });
    }
}

#[test]
fn an_invitation_expires() {
    Setup::default().run(async |w| {
        let token = invite(w).await;
        w.wait(LASTS + 1).await;
        assert!(join_all(w.nodes().into_iter().map(|node| join(w, node, &token, 1))).await.iter().all(is_refused));
    });
}

#[test]
fn a_passkeys_answer_signs_in_once_and_changes_nothing_that_is_gossiped() {
    needs_rule("a_challenge_is_answered_once", || {
        Setup::default().run(async |w| {
            let (token, a) = (invite(w).await, w.nodes()[0]);
            join(w, a, &token, 1).await.unwrap();
            let ada = account(w, a, &token).await;
            let version = || w.cluster(a).gossip().version(format!("key/{}", ada.id).as_bytes());
            let before = version();
            let attempts = join_all(w.nodes().into_iter().map(|node| sign_in(w, node, &ada, 7))).await;
            assert_eq!(attempts.iter().filter(|attempt| is_refused(attempt)).count(), 2);
            assert_eq!(nodes_that_obey(w, attempts.iter().flatten().next().unwrap()), 3);
            w.wait(10).await;
            assert!(before > 0 && version() == before && ada.record_bytes() < 250, "{}", ada.record_bytes());
        })
    });
}

#[test]
fn no_session_comes_back_however_many_are_signed_out() {
    Setup::default().run(async |w| {
        let (token, a) = (invite(w).await, w.nodes()[0]);
        join(w, a, &token, 1).await.unwrap();
        let (ada, mut ended) = (account(w, a, &token).await, Vec::new());
        for challenge in 0..30 {
            w.wait(2).await;
            let session = sign_in(w, a, &ada, challenge).await.unwrap();
            assert_eq!(nodes_that_obey(w, &session), 3);
            let id = session.id.clone();
            w.as_member(a, move |objects| async move { objects.sign_out(&id).await }).await.unwrap();
            ended.push(session);
            assert!(ended.iter().all(|session| nodes_that_obey(w, session) == 0));
        }
        assert!(account(w, a, &token).await.record_bytes() < 500);
    });
}

#[test]
fn only_a_recent_sign_in_makes_a_lasting_key_or_a_passkey_or_repeats_its_invitation() {
    Setup::default().run(async |w| {
        let (token, b) = (invite(w).await, w.nodes()[1]);
        let session = join(w, b, &token, 1).await.unwrap();
        let make_both = |number| {
            let id = session.id.clone();
            w.as_member(b, move |objects| async move {
                let key = objects.add_key(Account::id_in_token(&id), Manager::Member(&id), NewKey::named("k")).await;
                Ok((key.map(|key| key.expires), objects.add_method(&id, passkey(number)).await))
            })
        };
        assert!(matches!(make_both(2).await.unwrap(), (Ok(None), Ok(()))));
        w.wait(601).await;
        assert!(matches!(make_both(3).await.unwrap(), (Err(Error::SignInAgain), Err(Error::SignInAgain))));
        assert!(is_refused(&join(w, b, &token, 1).await));
        assert_eq!(nodes_that_obey(w, &session), 3);
    });
}

#[test]
fn one_identity_that_signs_up_through_three_sites_at_once_gets_one_account() {
    Setup::default().run(async |w| {
        let namesake = invite(w).await;
        let sign_up = |node| w.as_member(node, |objects| async move { objects.sign_up(&[9; 16], "ada").await });
        let sessions = join_all(w.nodes().into_iter().map(sign_up)).await;
        let mut accounts: Vec<_> =
            sessions.into_iter().map(|it| Account::id_in_token(&it.unwrap().id).to_owned()).collect();
        accounts.dedup();
        assert!(accounts.len() == 1 && accounts[0] != Account::id_in_token(&namesake));
    });
}
