//! Members of another store who are taken in again and again, beside crashes, rivals and revocations.

use std::time::Duration;

use cobble_model::NodeId;
use cobble_objects::{Account, AccountState, Fate, IntakeTerms, KeyState, Manager, OldAccount, OldKey, Restored};
use cobble_sim::{Calls, Setup, Started, World, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

use super::returning::all_hold_leases;

fn member(name: &str, ids: &[&str]) -> OldAccount {
    let key = |&id: &&str| OldKey { id: id.into(), secret: format!("{name}'s secret"), ..OldKey::default() };
    OldAccount { name: name.into(), keys: ids.iter().map(key).collect(), ..OldAccount::default() }
}

fn import(w: &World, node: NodeId, old: OldAccount) -> impl Started<Vec<Fate>> + use<> {
    w.as_member(node, move |it| async move { Ok(it.import_account(&old, IntakeTerms::default()).await?.fates) })
}

/// Judges an alias as the S3 layer does. Returns the secret of its key, if that works.
fn secret_of(w: &World, node: NodeId, alias: &'static str) -> impl Started<Option<String>> + use<> {
    w.as_member(node, move |objects| async move {
        let Some(own) = objects.unalias(alias).await? else { return Ok(None) };
        objects.refresh_account(Account::id_of(&own).unwrap()).await?;
        let key = objects.key(&own).await.ok().map(|it| it.key);
        Ok(key.filter(|it| it.state == KeyState::Active).map(|it| it.secret))
    })
}

fn own_id(w: &World, node: NodeId, alias: &'static str) -> impl Started<String> + use<> {
    w.as_member(node, move |objects| async move { Ok(objects.unalias(alias).await?.unwrap()) })
}

#[test]
fn an_import_that_is_cut_short_at_any_moment_is_completed_by_the_next() {
    for millis in (0..2000).step_by(125) {
        Setup::default().run(async |w| {
            let (a, b) = (w.nodes()[0], w.nodes()[1]);
            let _cut_short = import(w, a, member("ada", &["ada", "laptop"]));
            sleep(Duration::from_millis(millis)).await;
            w.crash(a);
            let fates = import(w, b, member("ada", &["ada", "laptop"])).await.unwrap();
            assert!(fates == [Fate::New; 2] || fates == [Fate::Same; 2], "{fates:?}");
            assert!(secret_of(w, w.nodes()[2], "laptop").await.unwrap().is_some());
            assert_eq!(Vec::from_iter(w.objects(b).accounts().map(|it| it.keys.len())), [2]);
        });
    }
}

#[test]
fn of_three_members_who_bring_one_id_at_once_one_has_it_everywhere() {
    Setup::default().run(async |w| {
        let names = ["ada", "bob", "cy"];
        let imports = w.nodes().into_iter().zip(names).map(|(node, name)| import(w, node, member(name, &["same"])));
        let fates = join_all(imports).await.into_iter().map(Result::unwrap);
        let winners = Vec::from_iter(fates.zip(names).filter(|(fates, _)| *fates == [Fate::New]).map(|it| it.1));
        let [winner] = winners[..] else { panic!("{winners:?}") };
        for node in w.nodes() {
            assert_eq!(secret_of(w, node, "same").await.unwrap(), Some(format!("{winner}'s secret")));
        }
    });
}

#[test]
fn no_import_revives_a_key_that_was_deleted_during_it_or_before() {
    needs_rule("import_revives_no_key", || {
        for millis in (0..1500).step_by(300) {
            Setup::default().run(async |w| {
                let (a, b) = (w.nodes()[0], w.nodes()[1]);
                import(w, a, member("ada", &["ada", "laptop"])).await.unwrap();
                let own = own_id(w, a, "laptop").await.unwrap();
                let again = import(w, b, member("ada", &["ada", "laptop", "phone"]));
                sleep(Duration::from_millis(millis)).await;
                w.as_member(a, |it| async move { it.delete_key(&own, Manager::Operator).await }).await.unwrap();
                assert_eq!(again.await.unwrap()[2], Fate::New);
                import(w, b, member("ada", &["ada", "laptop"])).await.unwrap();
                assert_eq!(secret_of(w, b, "laptop").await.unwrap(), None);
            });
        }
    });
}

#[test]
fn a_deleted_account_stays_deleted_though_its_name_is_free() {
    Setup::default().run(async |w| {
        let (a, b) = (w.nodes()[0], w.nodes()[1]);
        import(w, a, member("ada", &["ada"])).await.unwrap();
        let id = w.objects(a).accounts().next().unwrap().id;
        w.as_member(a, |it| async move { it.set_account_state(&id, AccountState::Deleted).await }).await.unwrap();
        let fates = import(w, b, member("ada", &["ada", "phone"])).await.unwrap();
        assert!(matches!(fates[..], [Fate::Kept(_), Fate::Kept(_)]) && w.objects(b).accounts().next().is_none());
    });
}

#[test]
fn no_key_joins_the_account_of_a_namesake_or_one_whose_first_key_was_revoked() {
    needs_rule("import_joins_no_strangers_account", || {
        Setup::default().run(async |w| {
            let a = w.nodes()[0];
            w.as_member(a, |it| async move { it.create_account("bob").await }).await.unwrap();
            assert!(matches!(import(w, a, member("bob", &["bob"])).await.unwrap()[..], [Fate::Skipped(_)]));

            import(w, a, member("ada", &["ada"])).await.unwrap();
            super::returning::revoke(w, a, &own_id(w, a, "ada").await.unwrap()).await.unwrap();
            let fates = import(w, a, member("ada", &["ada", "thiefs"])).await.unwrap();
            assert!(matches!(fates[..], [Fate::Kept(_), Fate::Skipped(_)]), "{fates:?}");
        })
    });
}

#[test]
fn a_restore_replaces_no_account_that_is_here_or_was_deleted() {
    needs_rule("restore_replaces_no_account", || {
        Setup::default().run(async |w| {
            let (a, b) = (w.nodes()[0], w.nodes()[1]);
            import(w, a, member("ada", &["ada"])).await.unwrap();
            let saved = w.objects(a).accounts().next().unwrap();
            let restore = |saved: Account| w.as_member(b, |it| async move { it.restore_account(&saved, false).await });
            assert_eq!(restore(saved.clone()).await.unwrap(), Restored::Same);
            super::returning::revoke(w, a, &own_id(w, a, "ada").await.unwrap()).await.unwrap();
            assert!(matches!(restore(saved.clone()).await.unwrap(), Restored::Kept(_)));
            assert_eq!(secret_of(w, b, "ada").await.unwrap(), None);
            let id = saved.id.clone();
            w.as_member(a, |it| async move { it.set_account_state(&id, AccountState::Deleted).await }).await.unwrap();
            assert!(matches!(restore(saved).await.unwrap(), Restored::Kept(_)));
        })
    });
}

#[test]
fn a_node_that_has_missed_an_import_obeys_its_keys() {
    needs_rule("returning_node_looks_up_an_alias", || {
        Setup::default().run(async |w| {
            let (a, stale) = (w.nodes()[0], w.nodes()[2]);
            all_hold_leases(w).await;
            let calls = ["BranchSums", "PushRecords", "OutlastLeases"];
            let _no_gossip = calls.map(|name| w.net().lose(Calls::named(name).to(stale)));
            let _no_pulls = w.net().lose(Calls::named("BranchSums").from(stale));
            import(w, a, member("ada", &["ada"])).await.unwrap();
            assert!(secret_of(w, stale, "ada").await.unwrap().is_some());
        })
    });
}
