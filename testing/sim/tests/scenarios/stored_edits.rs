//! The edits that format 7 has left on disks, as they meet purges, joins and slow readers.

use std::cell::Cell;

use cobble_cluster::{Cluster, Error, import};
use cobble_model::{
    BucketId, Content, Entry, Key, Kind, NodeId, PartitionId, Stamp, Watermark, Watermarks,
    stored_edits::tombstone_for_expiry,
};
use cobble_sim::{Calls, Setup, Started, World, fake::Trap, needs_rule};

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

    fn get(&self, node: NodeId) -> impl Started<Vec<Value>> + use<> {
        self.w.on(node, |cluster| async move { read(&cluster).await.map(|it| it.unwrap_or_default().1) })
    }

    /// Adds a new value to the history that these replicas hold, and says which.
    async fn edit(&self, holders: &[NodeId]) -> Option<Value> {
        let (value, held) = (self.new_value(), self.held(holders[0]).await);
        let history = [&held.content.unwrap().head[..], &[value]].concat();
        plant_edit(self.w, holders, &key(), held.stamp, content(history)).await;
        Some(value)
    }

    async fn expire(&self, holders: &[NodeId]) {
        plant_edit(self.w, holders, &key(), self.held(holders[0]).await.stamp, None).await;
    }

    async fn held(&self, node: NodeId) -> Entry {
        self.w.entries(node, PartitionId(0)).await.into_iter().find(|(held, _)| *held == key()).unwrap().1
    }
}

/// Leaves on these replicas what an edit of the version `of` left.
pub async fn plant_edit(w: &World, holders: &[NodeId], key: &Key, of: Stamp, content: Option<Content>) {
    for &node in holders {
        let (key, entry) = (key.clone(), Entry { stamp: of.edited(), content: content.clone() });
        w.on(node, |cluster| async move { import::entry(&cluster, key, entry).await }).await.unwrap();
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

/// Lets the closed watermarks get ahead of the resolved watermarks, and then takes a replica away, so that they stay
/// there.
async fn lose_a_site_between_closed_watermark_and_resolved_watermark(w: &World, replica: NodeId) {
    let _apart = stop_anti_entropy(w);
    w.wait(SEVERAL_COLLECTIONS).await;
    w.crash(replica);
    w.wait(5).await;
}

#[test]
fn an_object_that_expires_while_a_site_is_away_stays_gone_and_is_forgotten() {
    needs_rule("expiry_marker_is_not_purged", || {
        with_old_object(async |w, edits, replicas @ [.., c], _| {
            lose_a_site_between_closed_watermark_and_resolved_watermark(w, c).await;
            edits.expire(&replicas[..2]).await;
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
    with_old_object(async |w, edits, [a, b, c], [_, y]| {
        let apart = stop_anti_entropy(w);
        // A session that has begun already could still carry the PUT to another replica.
        w.wait(3).await;
        let missing = missing_writes(w, &[a, b]);
        edits.put(c).await.unwrap_err();
        missing.release();
        w.wait(SEVERAL_COLLECTIONS).await;
        w.crash(c);
        edits.expire(&[a]).await;
        assert!(holds_a_expiry_marker(w, a).await);

        drop(apart);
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
        let apart = stop_anti_entropy(w);
        w.wait(SEVERAL_COLLECTIONS).await;
        edits.expire(&old[..2]).await;
        assert!(holds_a_expiry_marker(w, old[0]).await);

        w.remove(old[0], &old).await.unwrap();
        drop(apart);
        w.settle().await;
        assert!(edits.get(new[0]).await.unwrap().is_empty());
        for node in new {
            w.until("nothing is left of the object", async || holds_no_object(w, node).await).await;
        }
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
                let value = edits.edit(&[replicas[holder], c]).await;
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

/// Leaves an edit on one replica alone, and keeps it there until the trap is released.
async fn edit_one_replica(w: &World, edits: &Edits<'_>, holder: NodeId) -> Trap {
    let apart = stop_anti_entropy(w);
    // A session that has begun already could still carry it to another replica.
    w.wait(3).await;
    edits.edit(&[holder]).await;
    apart
}

/// Wipes the replica that held an edit, and makes another edit under the same stamp.
async fn lose_it_and_edit_again(w: &World, edits: &Edits<'_>, holder: NodeId, apart: Trap) -> Vec<Value> {
    w.wipe(holder);
    recover(w, holder).await;
    apart.release();
    w.wait(SEVERAL_COLLECTIONS).await;
    edits.edit(&w.replicas("")).await;
    let history = edits.get(holder).await.unwrap();
    assert_eq!(history.len(), 2);
    history
}

#[test]
fn a_slow_reader_does_not_take_a_lost_edit_for_the_one_that_got_its_stamp() {
    needs_rule("edit_is_read_from_a_holder", || {
        with_old_object(async |w, edits, [a, _, c], [_, y]| {
            let apart = edit_one_replica(w, edits, a).await;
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
        with_old_object(async |w, edits, [a, ..], _| {
            let apart = edit_one_replica(w, edits, a).await;
            let old_disk = w.disk(a).image();
            lose_it_and_edit_again(w, edits, a, apart).await;
            w.restore(a, old_disk);
            recover(w, a).await;
            w.converge().await;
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

#[test]
fn a_marker_is_not_converted_while_its_proposal_is_held() {
    needs_rule("burial_waits_for_its_proposal", || {
        let (marker, closed) = (Stamp { time: 2, writer: Stamp::writer(1) }.edited(), Watermark::at(20));
        let watermarks = Watermarks { closed, resolved: closed, ..Watermarks::default() };
        assert_eq!(tombstone_for_expiry(marker, &watermarks, true), None);
    });
}
