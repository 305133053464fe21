//! The edits of format 7, as they meet each other, stalled writes, purges and joins. These go with that format.

use std::{cell::Cell, time::Duration};

use cobble_cluster::{Cluster, Error, Tuning};
use cobble_model::{
    BucketId, Content, Key, Kind, NodeId, PartitionId, Stamp, Watermark, Watermarks,
    edits_of_0_3::tombstone_for_expiry, shard_move::Access,
};
use cobble_sim::{Calls, Failure, Setup, Started, World, fake::Trap, needs_rule};
use futures::future::join_all;

use crate::{
    moves::old_and_new,
    staging::{SEVERAL_COLLECTIONS, collecting, missing_writes, place, recover, stop_anti_entropy, without},
};

type Value = u8;

const BUCKET: BucketId = BucketId([3; 8]);

/// One entry, whose head is its history: the value of its write, and one more for each edit.
struct Edits<'a> {
    w: &'a World,
    last_value: Cell<Value>,
}

fn key() -> Key {
    Key::new(PartitionId(0), Kind::OBJECT, &[&BUCKET.0, b"k"])
}

fn content(history: Vec<Value>) -> Option<Content> {
    Some(Content { head: history.into(), ..Content::default() })
}

async fn read(cluster: &Cluster) -> Result<Option<(Stamp, Vec<Value>)>, Error> {
    Ok(cluster.read(&key()).await?.entry.and_then(|it| Some((it.stamp, it.content?.head.into()))))
}

impl<'a> Edits<'a> {
    fn new(w: &'a World) -> Self {
        Self { w, last_value: Cell::new(0) }
    }

    fn new_value(&self) -> Value {
        self.last_value.replace(self.last_value.get() + 1)
    }

    fn put(&self, node: NodeId) -> impl Started<()> + use<> {
        let content = content(vec![self.new_value()]);
        self.w.on(node, |cluster| async move { cluster.write(&key(), content).await.map(drop) })
    }

    fn delete(&self, node: NodeId) -> impl Started<()> + use<> {
        self.w.on(node, |cluster| async move { cluster.write(&key(), None).await.map(drop) })
    }

    fn get(&self, node: NodeId) -> impl Started<Vec<Value>> + use<> {
        self.w.on(node, |cluster| async move { read(&cluster).await.map(|it| it.unwrap_or_default().1) })
    }

    /// Adds a new value to the history, and says which. `None` if the entry is gone.
    fn edit(&self, node: NodeId) -> impl Started<Option<Value>> + use<> {
        let value = self.new_value();
        self.w.on(node, move |cluster| async move {
            while let Some((seen, history)) = read(&cluster).await? {
                if history.contains(&value)
                    || cluster.edit(&key(), seen, content([history, vec![value]].concat())).await?
                {
                    return Ok(Some(value));
                }
            }
            Ok::<_, Error>(None)
        })
    }

    fn expire(&self, node: NodeId) -> impl Started<bool> + use<> {
        self.w.on(node, |cluster| async move { cluster.edit(&key(), read(&cluster).await?.unwrap().0, None).await })
    }
}

/// Gives the scenario the object "k", which the watermarks have passed, its replicas, and two gateways that are no
/// replicas.
fn with_old_object(scenario: impl AsyncFnOnce(&World, &Edits, [NodeId; 3], [NodeId; 2])) {
    Setup { sites: 5, ..collecting() }.run(async |w| {
        let (edits, replicas) = (Edits::new(w), w.replicas(""));
        edits.put(replicas[0]).await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;
        let gateways = w.nodes_except(&replicas);
        scenario(w, &edits, replicas, [gateways[0], gateways[1]]).await;
        let history = edits.get(gateways[0]).await.unwrap();
        for node in w.nodes() {
            assert_eq!(edits.get(node).await.unwrap(), history);
        }
    });
}

async fn holds_no_object(w: &World, node: NodeId) -> bool {
    w.entries(node, PartitionId(0)).await.iter().all(|(key, _)| key.kind() != Kind::OBJECT)
}

async fn holds_a_expiry_marker(w: &World, node: NodeId) -> bool {
    w.entries(node, PartitionId(0)).await.iter().any(|(key, entry)| key.kind().is_expiry_marker(entry.version()))
}

fn hold(w: &World, call: &'static str, gateway: NodeId) -> Trap {
    w.net().hold(Calls::named(call).from(gateway))
}

#[test]
fn an_object_that_expires_just_as_it_is_edited_does_not_come_back() {
    needs_rule("edit_finishes_a_pending_one", || {
        Setup { sites: 5, partitions: 1, ..Setup::default() }.run(async |w| {
            let (edits, replicas) = (Edits::new(w), w.replicas(""));
            let [x, y] = [0, 1].map(|index| w.nodes_except(&replicas)[index]);
            edits.put(x).await.unwrap();
            w.wait(5).await;
            let [first, second] = [x, y].map(|node| hold(w, "CommitEdit", node));
            let expiry = edits.expire(x);
            first.catches(3).await;
            let edit = edits.edit(y);
            second.catches(3).await;

            first.release();
            assert!(expiry.await.unwrap());
            assert!(edits.get(x).await.unwrap().is_empty());
            second.release();
            assert_eq!(edit.await.unwrap(), None);
            assert!(edits.get(x).await.unwrap().is_empty());
        })
    });
}

#[test]
fn an_edit_that_outbids_another_finishes_it_first() {
    needs_rule("edit_finishes_a_pending_one", || {
        Setup { sites: 5, partitions: 1, ..Setup::default() }.run(async |w| {
            let (edits, [x, y]) = (Edits::new(w), [0, 1].map(|index| w.nodes_except(&w.replicas(""))[index]));
            edits.put(x).await.unwrap();
            w.wait(5).await;
            let [lower, higher] = [x, y].map(|node| hold(w, "CommitEdit", node));
            let first = edits.edit(x);
            lower.catches(3).await;
            let second = edits.edit(y);
            higher.catches(3).await;

            lower.release();
            first.await.unwrap();
            higher.release();
            second.await.unwrap();
            assert_eq!(edits.get(x).await.unwrap(), [0, 1, 2]);
        })
    });
}

#[test]
fn edits_lose_nothing_while_nodes_crash_and_sites_are_cut_off() {
    let count_edits = |seed| {
        Setup { seed, sites: 5, fast_writes: true, ..collecting() }.run(async |w| {
            let (edits, nodes, mut under_way) = (Edits::new(w), w.nodes(), Vec::new());
            let any_node = || nodes[w.dice().within(0..=nodes.len() - 1)];
            edits.put(nodes[0]).await.unwrap();
            w.wait(5).await;
            for turn in 0..12 {
                under_way.push(edits.edit(any_node()));
                tokio::time::sleep(Duration::from_millis(w.dice().within(0..=1500))).await;
                match turn % 4 {
                    1 if w.dice().within(0..=1) == 0 => w.crash(any_node()),
                    1 => w.isolate(&[any_node()]),
                    3 => w.heal().await,
                    _ => {}
                }
            }
            let acknowledged: Vec<_> = join_all(under_way).await.into_iter().flatten().map(Option::unwrap).collect();
            w.wait(60).await;
            let history = edits.get(nodes[0]).await.unwrap();
            assert!(acknowledged.iter().all(|it| history.contains(it)), "seed {seed} lost one of {acknowledged:?}");
            acknowledged.len()
        })
    };
    needs_rule("edit_finishes_a_pending_one", || assert!((0..40).map(count_edits).sum::<usize>() > 200));
}

#[test]
fn an_edit_that_is_acknowledged_stops_an_expiry_that_had_not_seen_it() {
    for call in ["PrepareEdit", "Propose"] {
        with_old_object(async |w, edits, _, [x, y]| {
            let (stalled, expiry) = loop {
                let (stalled, expiry) = (hold(w, call, x), edits.expire(x));
                w.wait(2).await;
                if stalled.caught() > 0 {
                    break (stalled, expiry);
                }
            };
            let value = edits.edit(y).await.unwrap();
            stalled.release();
            assert!(!expiry.await.unwrap());
            assert_eq!(edits.get(x).await.unwrap().pop(), value);
        });
    }
}

/// Lets the closed watermarks get ahead of the resolved watermarks, and then takes a replica away, so that they stay
/// there.
async fn lose_a_site_between_closed_watermark_and_resolved_watermark(w: &World, replica: NodeId) {
    let _apart = stop_anti_entropy(w);
    w.wait(SEVERAL_COLLECTIONS).await;
    w.crash(replica);
    w.wait(5).await;
}

#[test]
fn an_edit_finishes_a_half_made_expiry_while_a_site_is_away() {
    with_old_object(async |w, edits, [_, _, c], [x, y]| {
        let (lost, _expiry) = (w.net().lose(Calls::named("CommitEdit").from(x)), edits.expire(x));
        lost.catches(3).await;
        w.crash(x);
        lose_a_site_between_closed_watermark_and_resolved_watermark(w, c).await;

        let began = w.elapsed();
        assert_eq!(edits.edit(y).await.unwrap(), None);
        assert!(w.elapsed() - began < Duration::from_secs(2));
        recover(w, c).await;
        recover(w, x).await;
    });
}

#[test]
fn an_object_that_expires_while_a_site_is_away_stays_gone_and_is_forgotten() {
    needs_rule("expiry_marker_is_not_purged", || {
        with_old_object(async |w, edits, replicas @ [.., c], [x, _]| {
            lose_a_site_between_closed_watermark_and_resolved_watermark(w, c).await;
            assert!(edits.expire(x).await.unwrap());
            assert!(holds_a_expiry_marker(w, replicas[0]).await);
            recover(w, c).await;
            for node in replicas {
                w.until("nothing is left of the object", async || holds_no_object(w, node).await).await;
            }
        })
    });
}

#[test]
fn an_expiry_marker_on_one_replica_buries_no_put_that_only_another_holds() {
    with_old_object(async |w, edits, [a, b, c], [x, y]| {
        let apart = stop_anti_entropy(w);
        // A session that has begun already could still carry the PUT to another replica.
        w.wait(3).await;
        let missing = missing_writes(w, &[a, b]);
        edits.put(c).await.unwrap_err();
        missing.release();
        w.wait(SEVERAL_COLLECTIONS).await;
        w.crash(c);
        let lost = w.net().lose(Calls::named("CommitEdit").to(b));
        edits.expire(x).await.unwrap_err();
        assert!(holds_a_expiry_marker(w, a).await);

        drop((apart, lost));
        recover(w, c).await;
        w.wait(SEVERAL_COLLECTIONS).await;
        assert!(!edits.get(y).await.unwrap().is_empty());
    });
}

#[test]
fn an_expiry_marker_is_carried_through_a_move_and_buried_after_it() {
    Setup { sites: 3, ..collecting() }.run(async |w| {
        let edits = Edits::new(w);
        let (old, new) = old_and_new(w).await;
        edits.put(old[0]).await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;
        let (apart, lost) = (stop_anti_entropy(w), w.net().lose(Calls::named("CommitEdit").to(old[2])));
        w.wait(SEVERAL_COLLECTIONS).await;
        assert!(edits.expire(old[0]).await.unwrap());
        assert!(holds_a_expiry_marker(w, old[0]).await);

        w.remove(old[0], &old).await.unwrap();
        drop((apart, lost));
        w.settle().await;
        assert!(edits.get(new[0]).await.unwrap().is_empty());
        for node in new {
            w.until("nothing is left of the object", async || holds_no_object(w, node).await).await;
        }
    });
}

#[test]
fn an_edit_brings_back_no_bytes_that_a_failed_put_was_seen_to_replace() {
    with_old_object(async |w, edits, [a, b, c], [_, y]| {
        let original = edits.get(c).await.unwrap();
        let _apart = stop_anti_entropy(w);
        // A session that has begun already could still carry the PUT to another replica.
        w.wait(3).await;
        let missing = missing_writes(w, &[a, b]);
        edits.put(c).await.unwrap_err();
        missing.release();
        // The closed watermarks pass the failed PUT, and then stand still.
        w.wait(SEVERAL_COLLECTIONS).await;
        w.net().cut(&[a], &[b, c]);
        w.wait(15).await;

        let (unaware, stalled) = (w.net().lose(Calls::any().from(y).to(c)), hold(w, "CommitEdit", y));
        let edit = edits.edit(y);
        stalled.catches(2).await;
        let replaced = without(w, a, async || edits.get(c).await).await.unwrap();
        assert_ne!(replaced, original);
        drop((unaware, stalled));
        edit.await.unwrap();
        assert_eq!(edits.get(y).await.unwrap(), replaced);
        w.heal().await;
        w.wait(5).await;
    });
}

#[test]
fn an_edit_that_stalled_until_its_proposal_was_purged_undoes_no_other() {
    needs_rule("install_heeds_its_ballot", || {
        with_old_object(async |w, edits, [a, ..], [x, y]| {
            let stalled = hold(w, "CommitEdit", x);
            let first = edits.edit(x);
            stalled.catches(3).await;
            w.pause(x);
            w.wait(SEVERAL_COLLECTIONS).await;
            let overtaken = hold(w, "CommitEdit", y);
            let second = edits.edit(y);
            overtaken.catches(3).await;

            stalled.release();
            w.wait(1).await;
            edits.get(a).await.unwrap();
            overtaken.release();
            let value = second.await.unwrap().unwrap();
            w.resume(x);
            let _ = first.await;
            assert!(edits.get(a).await.unwrap().contains(&value));
        })
    });
}

#[test]
fn an_edit_that_comes_late_finds_the_one_whose_proposal_is_purged() {
    needs_rule("edit_looks_again_after_its_bid", || {
        collecting().run(async |w| {
            let [a, b, _] = w.replicas("k");
            w.put(a, "k").await.unwrap();
            let seen = w.held(a, "k").await.unwrap();
            let edit = |node| {
                let (key, seen) = (w.key("k"), seen.clone());
                w.on(node, move |cluster| async move { cluster.edit(&key, seen.stamp, seen.content).await })
            };
            assert!(edit(a).await.unwrap());
            w.wait(SEVERAL_COLLECTIONS).await;
            assert!(!edit(b).await.unwrap());
        })
    });
}

#[test]
fn an_edit_that_stalled_until_a_deletion_was_purged_revives_nothing() {
    needs_rule("edit_revives_nothing", || {
        let tuning = Tuning { collection_delay: Duration::from_secs(60), ..Tuning::default() };
        Setup { sites: 5, tuning, ..collecting() }.run(async |w| {
            let (edits, replicas) = (Edits::new(w), w.replicas(""));
            let [x, y] = [0, 1].map(|index| w.nodes_except(&replicas)[index]);
            edits.put(x).await.unwrap();
            // A closed watermark comes to lie between the deletion's stamp and the edit's ballot.
            w.wait(178 - w.cluster(x).now().micros() / 1_000_000 % 60).await;
            let (undelivered, deletion) = (hold(w, "Store", y), edits.delete(y));
            w.wait(4).await;
            let (stalled, edit) = (hold(w, "CommitEdit", x), edits.edit(x));
            stalled.catches(3).await;
            undelivered.release();
            deletion.await.unwrap();
            edit.await.unwrap_err();
            for node in replicas {
                w.until("the tombstone is purged", async || holds_no_object(w, node).await).await;
            }

            stalled.release();
            w.wait(1).await;
            assert!(edits.get(y).await.unwrap().is_empty());
        })
    });
}

#[test]
fn a_replica_that_joins_from_two_which_differ_by_an_edit_keeps_it() {
    // Either of the two may be the first source.
    let scenario = || {
        for (holder, is_first) in [(0, false), (0, true), (1, false), (1, true)] {
            with_old_object(async |w, edits, replicas, [x, _]| {
                let (lagging, c) = (replicas[1 - holder], replicas[2]);
                let _apart = stop_anti_entropy(w);
                let _missing = w.net().lose(Calls::named("CommitEdit").to(lagging));
                let value = edits.edit(x).await.unwrap();
                let (near, far) = if is_first { (replicas[holder], lagging) } else { (lagging, replicas[holder]) };
                place(w, c, near, far);
                w.wipe(c);
                recover(w, c).await;
                let read = without(w, replicas[holder], async || edits.get(x).await).await;
                assert_eq!(read.unwrap().pop(), value);
            });
        }
    };
    scenario();
    // Either rule alone keeps the edit. The second does so by hiding the key until it has been fetched again.
    let rules = ["join_keeps_edits_of_held_writes", "join_misses_nothing_behind_a_stray"];
    for (needed, other) in [(rules[0], rules[1]), (rules[1], rules[0])] {
        let _alone = cobble_model::mutation::without(other);
        needs_rule(needed, scenario);
    }
}

/// Leaves an edit on the first replica alone, and keeps it there until the trap is released.
async fn edit_one_replica(w: &World, edits: &Edits<'_>, [_, b, c]: [NodeId; 3], gateway: NodeId) -> Trap {
    let (apart, _missing) = (stop_anti_entropy(w), w.net().lose(Calls::named("CommitEdit").to(b).to(c)));
    edits.edit(gateway).await.unwrap_err();
    apart
}

/// Wipes the replica that held an edit, lets the proposal be purged, and makes another edit under the same stamp.
async fn lose_it_and_edit_again(w: &World, edits: &Edits<'_>, holder: NodeId, apart: Trap) -> Vec<Value> {
    w.wipe(holder);
    recover(w, holder).await;
    apart.release();
    w.wait(SEVERAL_COLLECTIONS).await;
    edits.edit(holder).await.unwrap();
    let history = edits.get(holder).await.unwrap();
    assert_eq!(history.len(), 2);
    history
}

#[test]
fn a_slow_reader_does_not_take_a_lost_edit_for_the_one_that_got_its_stamp() {
    needs_rule("edit_is_read_from_a_holder", || {
        with_old_object(async |w, edits, replicas @ [a, _, c], [x, y]| {
            let apart = edit_one_replica(w, edits, replicas, x).await;
            let (unasked, stalled) = (w.net().lose(Calls::named("Read").from(y).to(c)), hold(w, "Store", y));
            let read = edits.get(y);
            stalled.catches(2).await;
            w.pause(y);

            let history = lose_it_and_edit_again(w, edits, a, apart).await;
            drop((unasked, stalled));
            w.wait(1).await;
            w.resume(y);
            assert_eq!(read.await.unwrap(), history);
        })
    });
}

#[test]
fn an_old_disk_does_not_keep_a_lost_edit_for_the_one_that_got_its_stamp() {
    needs_rule("tree_tells_edits_apart", || {
        with_old_object(async |w, edits, replicas @ [a, ..], [x, _]| {
            let apart = edit_one_replica(w, edits, replicas, x).await;
            let old_disk = w.disk(a).image();
            lose_it_and_edit_again(w, edits, a, apart).await;
            w.restore(a, old_disk);
            recover(w, a).await;
            w.converge().await;
        })
    });
}

#[test]
fn an_old_object_can_be_edited_while_its_learners_hold_nothing() {
    Setup { sites: 3, ..collecting() }.run(async |w| {
        let edits = Edits::new(w);
        let (old, new) = old_and_new(w).await;
        edits.put(old[0]).await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;

        let no_joins = w.stop_repair();
        w.remove(old[0], &old).await.unwrap();
        let value = edits.edit(new[0]).await.unwrap();
        no_joins.release();
        w.settle().await;
        assert_eq!(edits.get(new[1]).await.unwrap().pop(), value);
    });
}

#[test]
fn a_slow_reader_does_not_bring_back_an_expiry_that_was_buried_and_lost() {
    needs_rule("burial_waits_for_its_proposal", || {
        with_old_object(async |w, edits, replicas @ [a, b, c], [x, y]| {
            // A replica looks at its markers when its cleared watermark rises, so that must have some way left to go.
            let lagging = [b, c].map(|node| crate::staging::stop_pulls(w, a, node));
            w.wait(10).await;
            let apart = stop_anti_entropy(w);
            drop(lagging);
            w.wait(SEVERAL_COLLECTIONS).await;
            let lost = w.net().lose(Calls::named("CommitEdit").to(b).to(c));
            edits.expire(x).await.unwrap_err();
            assert!(holds_a_expiry_marker(w, a).await);
            drop(lost);
            w.wait(SEVERAL_COLLECTIONS).await;

            // The rest happens between two rounds of closed watermarks.
            let [still, _b, _c] = replicas.map(|node| hold_closed_watermarks(w, node));
            w.wait(10).await;
            let unpulled = [b, c].map(|node| crate::staging::stop_pulls(w, node, a));
            drop(apart);
            w.wait(15).await;
            w.crash(a);
            recover(w, a).await;
            w.wait(15).await;

            let (unasked, stalled) = (w.net().lose(Calls::named("Read").from(y).to(c)), hold(w, "Store", y));
            let _read = edits.get(y);
            stalled.catches(2).await;
            w.pause(y);

            w.wipe(a);
            drop((still, unpulled));
            recover(w, a).await;
            for node in replicas {
                let has_none =
                    async || w.entries(node, PartitionId(0)).await.iter().all(|(key, _)| key.kind() != Kind::PROPOSAL);
                w.until("the proposal is purged", has_none).await;
            }
            let value = edits.edit(x).await.unwrap().expect("the expiry was lost");
            drop((unasked, stalled));
            w.wait(1).await;
            w.resume(y);
            w.wait(10).await;
            assert_eq!(edits.get(x).await.unwrap().pop(), Some(value), "an acknowledged change of tags was expired");
        })
    });
}

fn hold_closed_watermarks(w: &World, node: NodeId) -> Trap {
    w.net().lose(Calls::named("AskStatus").from(node))
}

#[test]
fn a_frozen_shard_takes_no_edit() {
    needs_rule("frozen_shard_takes_no_edit", || {
        with_old_object(async |w, edits, _, [x, y]| {
            let (stalled, under_way) = (hold(w, "CommitEdit", y), edits.edit(y));
            stalled.catches(3).await;
            w.cluster(x).seal_shard(PartitionId(0), BUCKET, Access::Frozen.seal(1)).await.unwrap();
            w.wait(2).await;
            stalled.release();
            for edit in [under_way.await, edits.edit(x).await] {
                assert!(matches!(edit, Err(Failure::Cluster(Error::Moved))), "{edit:?}");
            }
        })
    });
}

#[test]
fn an_edit_that_comes_late_does_not_displace_the_proposal_for_a_later_version() {
    needs_rule("edit_yields_to_later_proposals", || {
        let _alone = cobble_model::mutation::without("edit_looks_again_after_its_bid");
        Setup { sites: 5, partitions: 1, ..Setup::default() }.run(async |w| {
            let (edits, [x, y]) = (Edits::new(w), [0, 1].map(|index| w.nodes_except(&w.replicas(""))[index]));
            edits.put(x).await.unwrap();
            let (first, _) = read(&w.cluster(x)).await.unwrap().unwrap();
            edits.edit(x).await.unwrap();
            edits.edit(x).await.unwrap();
            let proposals = hold(w, "Propose", y);
            assert!(!w.cluster(y).edit(&key(), first, None).await.unwrap() && proposals.caught() == 0);
        })
    });
}

#[test]
fn a_marker_is_converted_only_where_the_resolved_watermark_has_reached_the_closed_one() {
    for rule in ["conversion_above_a_resolved_watermark", "conversion_above_the_closed_watermark"] {
        needs_rule(rule, || {
            let (marker, closed) = (Stamp { time: 2, writer: Stamp::writer(1) }.edited(), Watermark::at(20));
            let converted = [10, 20].map(|resolved| {
                let watermarks = Watermarks { closed, resolved: Watermark::at(resolved), ..Watermarks::default() };
                tombstone_for_expiry(marker, &watermarks, false)
            });
            assert_eq!(converted, [None, Some(Stamp::just_above(closed))]);
        });
    }
}
