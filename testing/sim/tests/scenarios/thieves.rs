//! Neither a thief's changes nor a stranger's lookups keep an operator waiting. All times are simulated.

use std::{cell::Cell, sync::Arc, time::Duration};

use cobble_cluster::requester::{Requester, on_behalf_of};
use cobble_model::NodeId;
use cobble_objects::{AccountState, Acl, KeyState, Manager, NewKey, Standing};
use cobble_sim::{Setup, Started, World, needs_rule};
use futures::future::{BoxFuture, join, join_all};
use tokio::time::{Instant, sleep, timeout};

/// Two turns, and some trips.
const SOON: Duration = Duration::from_secs(10);

fn many_nodes() -> Setup {
    Setup { sites: 12, nodes_per_site: 5, ..Setup::default() }
}

async fn soon<T>(request: impl Started<T>) -> T {
    let began = Instant::now();
    let answer = request.await.unwrap();
    assert!(began.elapsed() < SOON, "it took {:?}", began.elapsed());
    answer
}

/// Runs `operator` while a thief repeats `change` through every node.
async fn among_thieves(w: &World, change: impl AsyncFn(NodeId), operator: impl Future<Output = ()>) {
    let is_over = Cell::new(false);
    let keep_changing = async |node| {
        while !is_over.get() {
            change(node).await;
            sleep(Duration::from_millis(500)).await;
        }
    };
    let operator = async {
        w.wait(10).await;
        operator.await;
        is_over.set(true);
    };
    join(join_all(w.nodes().into_iter().map(keep_changing)), operator).await;
}

#[test]
fn a_thief_who_changes_keys_through_sixty_nodes_keeps_no_key_from_being_revoked() {
    needs_rule("urgent_change_jumps", || {
        many_nodes().run(async |w| {
            let account = w.as_member(w.nodes()[0], |objects| async move { objects.create_account("ada").await });
            let id = account.await.unwrap().id.clone();
            let add_key = async |node| {
                let id = id.clone();
                let added = w.as_member(node, |objects| async move {
                    objects.add_key(&id, Manager::Member(&id), NewKey::named("more")).await
                });
                drop(added.await);
            };
            let operator = async {
                for node in w.nodes().into_iter().step_by(15) {
                    let id = id.clone();
                    let revoke = w.as_member(node, |objects| async move {
                        objects.set_key_state(&id, Manager::Operator, KeyState::Revoked).await
                    });
                    assert_eq!(soon(revoke).await.keys[0].state, KeyState::Revoked);
                }
                let id = id.clone();
                soon(w.as_member(w.nodes()[7], |objects| async move {
                    objects.set_account_state(&id, AccountState::Suspended).await
                }))
                .await;
            };
            among_thieves(w, add_key, operator).await;
        })
    });
}

#[test]
fn a_thief_who_changes_a_bucket_through_sixty_nodes_does_not_keep_it_from_being_suspended() {
    needs_rule("urgent_change_jumps", || {
        many_nodes().run(async |w| {
            let bucket = w.create_bucket(w.nodes()[0], "photos").await.unwrap();
            let open = async |node| {
                let bucket = bucket.clone();
                let opened = w.as_member(node, |objects| async move {
                    objects
                        .configure_within_limits(&bucket, &bucket.owner_as_spender(), |settings| {
                            settings.acl = Acl::PublicRead
                        })
                        .await
                });
                drop(opened.await);
            };
            let operator = async {
                for node in w.nodes().into_iter().step_by(15) {
                    soon(w.as_member(node, |objects| async move {
                        objects.set_standing(&*objects.current_bucket("photos").await?, Standing::Suspended).await
                    }))
                    .await;
                }
            };
            among_thieves(w, open, operator).await;
        })
    });
}

#[test]
fn operators_at_six_sites_who_change_one_account_at_once_all_succeed() {
    Setup { sites: 6, ..Setup::default() }.run(async |w| {
        let account = w.as_member(w.nodes()[0], |objects| async move { objects.create_account("ada").await });
        let id = account.await.unwrap().id.clone();
        let rotate = async |node| {
            for _ in 0..5 {
                let id = id.clone();
                let rotated = w.as_member(node, |objects| async move {
                    objects.rotate_keys(&id, |_| true, Duration::ZERO).await?.everywhere()
                });
                rotated.await.unwrap();
            }
        };
        join_all(w.nodes().into_iter().map(rotate)).await;
    });
}

/// One whose last look takes long, as that of a client does who may have left.
struct Slow;

impl Requester for Slow {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        Box::pin(async {
            sleep(Duration::from_secs(5)).await;
            Ok(())
        })
    }

    fn note_progress(&self) {}
}

#[test]
fn a_revocation_does_not_wait_for_a_thiefs_slow_changes_through_its_own_node() {
    needs_rule("urgent_changes_queue_apart", || {
        Setup::default().run(async |w| {
            let node = w.nodes()[0];
            let account = w.as_member(node, |objects| async move { objects.create_account("ada").await });
            let id = account.await.unwrap().id.clone();
            let add_key = |id: String| {
                w.as_member(node, |objects| async move {
                    on_behalf_of(Arc::new(Slow), objects.add_key(&id, Manager::Member(&id), NewKey::named("more")))
                        .await
                })
            };
            let _thief: Vec<_> = vec![id.clone(); 100].into_iter().map(add_key).collect();
            w.wait(1).await;
            soon(w.as_member(node, |objects| async move {
                objects.set_key_state(&id, Manager::Operator, KeyState::Revoked).await
            }))
            .await;
        })
    });
}

#[test]
fn strangers_who_each_leave_just_before_their_answer_do_not_stall_a_lookup() {
    needs_rule("shared_lookup_outlives_its_caller", || {
        Setup::default().run(async |w| {
            let node = w.nodes()[0];
            w.create_bucket(node, "photos").await.unwrap();
            let look = |patience| {
                // Not through the door, whose priorities would change their order.
                let objects = w.objects(node);
                w.on(node, move |_| async move {
                    timeout(patience, objects.current_bucket("photos")).await.ok().transpose()
                })
            };
            // Four leave every 10 ms, in the order in which they came. No trip is that short.
            let _strangers: Vec<_> = (0..6000).map(|place| look(Duration::from_millis(10) * (1 + place / 4))).collect();
            sleep(Duration::from_millis(1)).await;
            assert!(soon(look(Duration::from_secs(60))).await.is_some());
        })
    });
}
