//! Many changes of one register at once, also after the clocks have been ahead.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_cluster::requester::{Requester, Withdrawn, on_behalf_of};
use cobble_model::NodeId;
use cobble_sim::{Calls, Setup, Started, World, needs_rule};
use futures::future::{BoxFuture, join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::staging::set_clocks;

const NAME: &[u8] = b"name";

fn with(value: Option<&Bytes>, mark: u8) -> Option<Bytes> {
    let value = value.map_or(&[][..], |value| value);
    (!value.contains(&mark)).then(|| [value, &[mark]].concat().into())
}

fn append(w: &World, node: NodeId, mark: u8) -> impl Started<Option<Bytes>> + use<> {
    w.on(node, move |cluster| async move { cluster.change(NAME, |value| with(value, mark)).await })
}

#[test]
fn twenty_changes_through_each_of_twelve_sites_all_take_effect_in_one_order() {
    needs_rule("changes_share_a_ballot", || {
        Setup { sites: 12, ..Setup::default() }.run(async |w| {
            let nodes = w.nodes().repeat(20);
            let results = join_all((0..).zip(&nodes).map(|(mark, &node)| append(w, node, mark))).await;
            let last = w.cluster(nodes[0]).gossip().get(NAME).unwrap();
            assert_eq!(last.len(), nodes.len());
            for (result, mark) in results.into_iter().zip(0..) {
                let result = result.unwrap().unwrap();
                assert!(result.contains(&mark) && last.starts_with(&result));
            }
        })
    });
}

#[test]
fn each_change_of_a_shared_ballot_is_told_its_own_result_and_the_last_is_gossiped() {
    Setup::default().run(async |w| {
        let results = join_all((0..3).map(|mark| append(w, w.nodes()[0], mark))).await;
        let mut lengths: Vec<_> = results.into_iter().map(|result| result.unwrap().unwrap().len()).collect();
        lengths.sort();
        assert_eq!(lengths, [1, 2, 3]);
        w.nodes().into_iter().for_each(|node| assert_eq!(w.cluster(node).gossip().get(NAME).unwrap().len(), 3));
    });
}

#[test]
fn a_change_goes_on_when_those_before_and_beside_it_are_given_up_at_any_moment() {
    for millis in (0..400).step_by(25) {
        Setup::default().run(async |w| {
            let node = w.nodes()[0];
            let give_up = |mark| {
                w.on(node, move |cluster| async move {
                    let change = cluster.change(NAME, |value| with(value, mark));
                    timeout(Duration::from_millis(millis), change).await.unwrap_or(Ok(None))
                })
            };
            let (_first, _second, patient) = (give_up(0), give_up(1), append(w, node, 2));
            assert!(patient.await.unwrap().unwrap().contains(&2));
        });
    }
}

/// One whose right has ended, which its last look takes this long to find.
struct Revoked(Duration);

impl Requester for Revoked {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        Box::pin(async {
            sleep(self.0).await;
            Err(Withdrawn::Forbidden.into())
        })
    }

    fn note_progress(&self) {}
}

#[test]
fn each_change_of_a_shared_ballot_has_its_own_last_look() {
    for (revoked, look) in [(0, 0), (1, 0), (2, 0), (0, 1500), (1, 1500)] {
        Setup::default().run(async |w| {
            let node = w.nodes()[0];
            let change = |mark| {
                w.on(node, move |cluster| async move {
                    let change = cluster.change(NAME, |value| with(value, mark));
                    match mark == revoked {
                        true => on_behalf_of(Arc::new(Revoked(Duration::from_millis(look))), change).await,
                        false => change.await,
                    }
                })
            };
            let results = join_all((0..3).map(change)).await;
            let last = w.on(node, |cluster| async move { cluster.lookup(NAME).await }).await.unwrap().unwrap();
            for (result, mark) in results.into_iter().zip(0..) {
                assert_eq!((result.is_ok(), last.contains(&mark)), (mark != revoked, mark != revoked));
            }
        });
    }
}

#[test]
fn changes_that_wait_for_one_without_a_quorum_fail_with_it() {
    Setup::default().run(async |w| {
        let _silence = w.net().hold(Calls::named("Prepare"));
        let began = Instant::now();
        append(w, w.nodes()[0], 0).await.unwrap_err();
        let (one, began) = (began.elapsed(), Instant::now());
        assert!(join_all((0..50).map(|mark| append(w, w.nodes()[0], mark))).await.iter().all(Result::is_err));
        assert!(began.elapsed() < 4 * one);
    });
}

#[test]
fn six_sites_take_turns_at_a_register_whose_ballots_are_an_hour_ahead() {
    needs_rule("oldest_ticket_goes_first", take_turns_an_hour_ahead);
}

fn take_turns_an_hour_ahead() {
    for seed in 0..4 {
        Setup { seed, sites: 6, partitions: 1, ..Setup::default() }.run(async |w| {
            let set = |node| w.on(node, |cluster| async move { cluster.change(NAME, |_| Some("x".into())).await });
            set_clocks(w, &w.nodes(), 3600).await;
            set(w.nodes()[0]).await.unwrap();
            set_clocks(w, &w.nodes(), 0).await;
            let keep_changing = async |node| {
                let began = Instant::now();
                while began.elapsed().as_secs() < 120 {
                    set(node).await.unwrap();
                    sleep(Duration::from_millis(200)).await;
                }
            };
            join_all(w.nodes().into_iter().map(keep_changing)).await;
        });
    }
}

#[test]
fn changes_through_120_nodes_at_once_all_succeed() {
    needs_rule("site_shares_a_ballot", || {
        Setup { sites: 12, nodes_per_site: 10, ..Setup::default() }.run(async |w| {
            for result in join_all((0..).zip(w.nodes()).map(|(mark, node)| append(w, node, mark))).await {
                result.unwrap();
            }
        })
    });
}

#[test]
fn a_change_that_rides_in_two_ballots_gets_the_result_that_it_saw_last_only_if_that_was_chosen() {
    let scenario = |adds_a_mark: bool| {
        Setup { nodes_per_site: 3, ..Setup::default() }.run(async |w| {
            let ([rider, first, second], far) = (w.site(0).try_into().unwrap(), w.site(1)[0]);
            let behind_a_rival = async |node, mark| {
                let (slow, _rival) = (w.net().hold(Calls::named("Accept").from(far)), append(w, far, mark + 10));
                slow.catches(3).await;
                drop(append(w, node, mark));
                sleep(Duration::from_millis(900)).await;
                slow.release();
            };
            let (stalled, news) =
                (w.net().hold(Calls::named("Prepare").from(rider)), w.net().hold(Calls::named("Alight")));
            let change = move |value: Option<&Bytes>| with(value, 0).filter(|_| adds_a_mark);
            let riding = w.on(rider, move |cluster| async move { cluster.change(NAME, change).await });
            behind_a_rival(first, 1).await;
            news.catches(1).await;
            let lost = w.net().lose(Calls::named("Accept").from(second));
            behind_a_rival(second, 2).await;
            lost.catches(2).await;
            w.crash(second);
            news.release();
            stalled.release();
            let result = riding.await.unwrap().unwrap();
            assert!(append(w, far, 3).await.unwrap().unwrap().starts_with(&result));
        })
    };
    scenario(true);
    // Only a change that has made nothing runs again in a ballot whose value rests on its last.
    needs_rule("rider_heeds_only_its_last_ballot", || scenario(false));
}

/// The first change is chosen, but its gateway hears that only after another has read and replaced it. If the lineage
/// is lost too, it cannot tell, and fails.
#[test]
fn a_change_that_was_read_and_replaced_does_not_come_back() {
    for has_lineage in [true, false] {
        needs_rule("change_takes_effect_once", || {
            Setup::default().run(async |w| {
                let (first, second) = (w.nodes()[0], w.nodes()[1]);
                let set = |node, value: &'static str| {
                    w.on(node, move |cluster| async move { cluster.change(NAME, |_| Some(value.into())).await })
                };
                let read = async || w.on(second, |cluster| async move { cluster.lookup(NAME).await }).await.unwrap();
                set(second, "closed").await.unwrap();
                let lose = |call| w.net().lose(Calls::named(call));
                let _lost = (!has_lineage).then(|| ["NoteStep", "AskSteps"].map(lose));
                let unheard = w.net().lose(Calls::named("Accept").from(first).replies());
                let opening = set(first, "open");
                unheard.catches(2).await;
                let asking_again = w.net().hold(Calls::named("Accept").from(first));
                assert_eq!(read().await.unwrap(), "open");
                set(second, "closed").await.unwrap();
                unheard.release();
                asking_again.release();
                assert_eq!(opening.await.is_ok(), has_lineage);
                assert_eq!(read().await.unwrap(), "closed");
            })
        });
    }
}
