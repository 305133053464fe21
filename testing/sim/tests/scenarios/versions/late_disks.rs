//! An object survives an accepted loss, its references do not, and its blocks are on a disk that comes back only later.

use bytes::Bytes;
use cobble_model::{BLOCK_SIZE, BlockRef, NodeId, PartitionId, reference::Reference};
use cobble_sim::fake::Image;

use super::*;
use crate::staging::{accept_loss, needs_rule_without};

/// One replica holds the object's entry and none of its references. The other two lose their rows, and their data disks
/// are unmounted while the loss is accepted. The scenario is given one of those disks. Its answers are not judged.
fn after_a_loss(size: usize, scenario: impl AsyncFnOnce(&Scene, Image)) {
    // With small limits, a body of two blocks has its list in a third.
    let setup = Setup { partitions: 1, small_limits: size > BLOCK_SIZE, ..collecting() };
    unversioned(setup, async |s| {
        let (w, bucket) = (s.w, s.bucket.clone());
        let lost: Vec<_> = w.replicas("").into_iter().filter(|&node| node != s.near).collect();
        let no_repair = w.stop_repair();
        w.crash(s.near);
        let put =
            w.as_member(lost[0], move |it| async move { it.put(&bucket, "photo", Bytes::from(vec![1; size])).await });
        put.await.unwrap();
        w.wait(SEVERAL_COLLECTIONS).await;
        w.restart(s.near).await;
        w.until("the third is back", async || w.is_ready(s.near)).await;
        w.crash(lost[1]);
        let writes_back = async || {
            let bucket = s.bucket.clone();
            w.as_member(s.near, |it| async move { it.get(&bucket, "photo").await }).await.is_ok()
        };
        w.until("it has the entry", writes_back).await;
        w.crash(lost[0]);
        let disk = w.disk(lost[0]).image();
        assert!(w.disk(s.near).image().blocks.is_empty() && !disk.blocks.is_empty());
        lost.iter().for_each(|&node| w.wipe(node));
        no_repair.release();
        w.heal().await;
        w.wait(30).await;
        accept_loss(w, s.near, true).await.unwrap();
        w.wait(4 * SEVERAL_COLLECTIONS).await;
        scenario(&s, disk).await;
    })
}

impl Scene<'_> {
    async fn mount(&self, node: NodeId, disk: &Image) {
        self.w.crash(node);
        self.w.disk(node).tamper(|image| image.blocks.extend(disk.blocks.clone()));
        self.w.restart(node).await;
        self.w.wait(4 * SEVERAL_COLLECTIONS).await;
    }

    fn outsider(&self) -> NodeId {
        self.w.nodes_except(&self.w.replicas(""))[0]
    }

    fn other_replica(&self) -> NodeId {
        self.w.replicas("").into_iter().find(|&node| node != self.near).unwrap()
    }

    async fn move_away_from(&self, node: NodeId) {
        self.w.remove(self.near, &[node]).await.unwrap();
        self.w.settle().await;
        self.w.wait(4 * SEVERAL_COLLECTIONS).await;
    }

    /// Nothing is kept for ever either.
    async fn is_whole_until_deleted(&self) {
        assert_eq!(self.is_readable("photo").await, Some(true));
        self.w.until("it is no longer named", async || self.w.cluster(self.near).lost_objects().is_empty()).await;
        let bucket = self.bucket.clone();
        self.w.as_member(self.near, |it| async move { it.delete(&bucket, "photo").await }).await.unwrap();
        self.until_blocks_are(0).await;
    }
}

#[test]
fn an_object_whose_disk_is_away_is_named() {
    needs_rule_without("revived_version_is_claimed", "lost_references_are_rebuilt", || {
        after_a_loss(20_000, async |s, disk| {
            assert_eq!(s.w.cluster(s.near).lost_objects().len(), 1);
            s.mount(s.near, &disk).await;
        })
    });
}

#[test]
fn a_late_disk_keeps_its_blocks_in_a_replica_in_another_node_and_after_a_move() {
    for (is_replica, moves) in [(true, false), (false, false), (true, true), (false, true)] {
        needs_rule_without("revived_version_is_claimed", "lost_references_are_rebuilt", || {
            after_a_loss(20_000, async |s, disk| {
                let node = if is_replica { s.other_replica() } else { s.outsider() };
                if moves {
                    s.move_away_from(s.other_replica()).await;
                }
                s.mount(node, &disk).await;
                s.is_whole_until_deleted().await;
            })
        });
    }
}

/// The scenario is given a disk with the object's bytes, which nobody can know to be needed. The disk with the
/// list of its blocks comes afterwards.
fn before_the_list_is_back(scenario: impl AsyncFnOnce(&Scene, Image)) {
    after_a_loss(BLOCK_SIZE + 1, async |s, mut rest| {
        let entries = s.w.entries(s.near, PartitionId(0)).await;
        let list = entries.iter().find_map(|(key, _)| Reference::hash_of(key)).unwrap();
        let mut first = rest.clone();
        (rest.blocks, first.blocks) = rest.blocks.into_iter().partition(|((_, hash), _)| *hash == list);
        assert_eq!((first.blocks.len(), s.w.cluster(s.near).lost_objects().len()), (2, 1));
        scenario(s, first).await;
        s.mount(s.near, &rest).await;
        s.is_whole_until_deleted().await;
    })
}

#[test]
fn a_replica_frees_nothing_until_the_references_are_rebuilt() {
    needs_rule("open_mark_keeps_blocks", || {
        before_the_list_is_back(async |s, disk| s.mount(s.other_replica(), &disk).await)
    });
}

#[test]
fn nor_does_another_node() {
    needs_rule("open_mark_keeps_strays", || {
        before_the_list_is_back(async |s, disk| s.mount(s.outsider(), &disk).await)
    });
}

#[test]
fn nor_a_replica_that_got_the_partition_after_the_loss() {
    needs_rule("open_mark_keeps_blocks", || {
        before_the_list_is_back(async |s, disk| {
            let heir = s.outsider();
            s.move_away_from(s.other_replica()).await;
            s.mount(heir, &disk).await;
        })
    });
}

#[test]
fn nor_one_that_has_handed_the_partition_over() {
    needs_rule("strays_go_only_on_proof", || {
        before_the_list_is_back(async |s, disk| {
            s.mount(s.other_replica(), &disk).await;
            s.move_away_from(s.other_replica()).await;
        })
    });
}

#[test]
fn blocks_are_freed_again_once_an_object_whose_list_is_lost_has_been_deleted() {
    after_a_loss(BLOCK_SIZE + 1, async |s, disk| {
        let bucket = s.bucket.clone();
        s.w.as_member(s.near, |it| async move { it.delete(&bucket, "photo").await }).await.unwrap();
        s.mount(s.other_replica(), &disk).await;
        s.until_blocks_are(0).await;
    })
}

#[test]
fn a_block_without_a_reference_does_not_count_as_freed_meanwhile() {
    needs_rule("lost_reference_is_no_release", || {
        before_the_list_is_back(async |s, disk| {
            let &(partition, hash) = disk.blocks.keys().next().unwrap();
            let block = BlockRef { partition, hash, len: 1 };
            assert!(!s.w.on(s.near, move |cluster| async move { cluster.was_freed(block).await }).await.unwrap());
            s.mount(s.near, &disk).await;
        })
    });
}
