//! The suspension under which a deletion by force counts, beside other operators' acts.

use cobble_objects::{AccountState, Doomed, Standing};
use cobble_sim::{Setup, needs_rule};

#[test]
fn a_deletion_that_is_called_off_lifts_only_its_own_suspension() {
    Setup::default().run(async |w| {
        let [ours, theirs] = [0, 1].map(|site| w.objects(w.site(site)[0]));
        let id = ours.create_account("ada").await.unwrap().id.clone();
        let bucket = ours.create_bucket("photos", &id, Default::default()).await.unwrap();
        let account = Doomed::Account { name: "ada".into(), id: id.clone() };
        for doomed in [Doomed::Bucket { name: "photos".into(), id: bucket.id }, account] {
            let is_served = async || match doomed {
                Doomed::Bucket { .. } => ours.current_bucket("photos").await.unwrap().standing == Standing::InService,
                Doomed::Account { .. } => ours.current_account(&id).await.unwrap().state == AccountState::Active,
            };
            let first = ours.close_for_last_count(&doomed).await.unwrap();
            let second = ours.close_for_last_count(&doomed).await.unwrap();
            let latest = theirs.close_for_last_count(&doomed).await.unwrap();
            assert!(!first.call_off().await.unwrap() && !second.confirm().await.unwrap() && !is_served().await);
            assert!(latest.call_off().await.unwrap() && is_served().await);

            let count = ours.close_for_last_count(&doomed).await.unwrap();
            match doomed {
                Doomed::Bucket { .. } => drop(theirs.set_standing(&bucket, Standing::Suspended).await.unwrap()),
                Doomed::Account { .. } => drop(theirs.set_account_state(&id, AccountState::Suspended).await.unwrap()),
            }
            assert!(!count.call_off().await.unwrap() && !is_served().await);
        }
    });
}

#[test]
fn a_deletion_whose_node_stops_is_undone_before_its_confirmation_and_finished_after_it() {
    needs_rule("abandoned_count_is_ended", || {
        for [is_account, is_confirmed, returns] in (0..8).map(|case| [1, 2, 4].map(|bit| case & bit != 0)) {
            Setup::default().run(async |w| {
                let (counter, other) = (w.site(0)[0], w.objects(w.site(1)[0]));
                let id = other.create_account("ada").await.unwrap().id.clone();
                let bucket = other.create_bucket("photos", &id, Default::default()).await.unwrap();
                let doomed = match is_account {
                    true => Doomed::Account { name: "ada".into(), id: id.clone() },
                    false => Doomed::Bucket { name: "photos".into(), id: bucket.id },
                };
                let is_served = async || {
                    other.current_bucket("photos").await.unwrap().standing == Standing::InService
                        && other.current_account(&id).await.unwrap().state == AccountState::Active
                };
                let objects = w.objects(counter);
                let count = objects.close_for_last_count(&doomed).await.unwrap();
                w.wait(60).await;
                assert!(!is_served().await, "a long count is left alone");
                if is_confirmed {
                    assert!(count.confirm().await.unwrap());
                }
                w.crash(counter);
                if returns {
                    w.restart(counter).await;
                }
                w.wait(60).await;
                assert!(if is_confirmed { other.known_bucket("photos").is_none() } else { is_served().await });
            })
        }
    });
}
