//! The format switches from 7 to 8 while uploads are half completed.

use cobble_sim::Calls;
use tokio::time::sleep;

use super::*;

/// All nodes read format 8, and have not switched yet.
fn before_the_switch(mode: Option<Versioning>, scenario: impl AsyncFnOnce(Scene)) {
    scene(in_format_7(calm()), mode, async |s| {
        for node in s.w.nodes() {
            s.w.install_release(node, Format::RELEASE_0_3..=Format::RELEASE_0_4).await;
            s.w.until("it serves", async || s.w.is_ready(node)).await;
        }
        s.w.wait(10).await;
        scenario(s).await;
    });
}

impl Scene<'_> {
    async fn switch(&self) {
        self.w.on(self.near, |cluster| async move { cluster.finish_upgrade(false).await }).await.unwrap();
        assert!(self.w.cluster(self.near).has_format(Format::RELEASE_0_4));
    }
}

#[test]
fn what_a_gateway_left_half_done_in_format_7_is_repeated_or_aborted_in_format_8() {
    for (mode, next) in MODES.into_iter().flat_map(|mode| ["repeats", "overwrites", "aborts"].map(|it| (mode, it))) {
        before_the_switch(mode, async |s| {
            let interrupted = s.interrupted(false, &Condition::default()).await;
            s.switch().await;
            for (upload, made) in interrupted {
                let mut expected = "uploaded";
                if next == "overwrites" {
                    s.put(&upload, "later").await;
                    expected = made.map_or(expected, |_| "later");
                } else if next == "aborts" {
                    assert_eq!(s.abort(s.near, &upload).await.is_ok(), made.is_none());
                    expected = made.map_or("", |_| expected);
                }
                match expected {
                    "" => assert!(is_gone(&s.complete(s.near, &upload).await)),
                    _ => s.repeat(&upload, made, &Condition::default()).await,
                }
                assert_eq!(s.held(&upload).await, expected, "{upload:?}");
            }
        });
    }
}

#[test]
fn a_completion_that_stands_still_across_the_switch_follows_neither_an_abort_nor_a_deletion() {
    for (mode, aborts) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        before_the_switch(mode, async |s| {
            let (uploads, mut slow) = (s.uploads("k", 40).await, Vec::new());
            for upload in &uploads {
                slow.push(s.complete(s.far, upload));
                sleep(ROUND_TRIP / 2).await;
            }
            let calls = ["Read", "PrepareEdit", "Propose", "CommitEdit", "PrepareSwap", "AcceptSwap", "Store"];
            let delays = calls.map(|call| s.w.net().hold(Calls::named(call).from(s.far)));
            s.switch().await;
            let overtake = async |upload| {
                let is_aborted = aborts && s.abort(s.near, upload).await.is_ok();
                if !is_aborted {
                    s.complete(s.near, upload).await.unwrap();
                    s.delete(upload).await;
                }
                is_aborted
            };
            let aborted = join_all(uploads.iter().map(overtake)).await;
            assert!(aborted.contains(&false) && aborted.contains(&aborts));
            drop(delays);
            for ((upload, slow), is_aborted) in uploads.iter().zip(join_all(slow).await).zip(aborted) {
                assert!(if is_aborted { is_gone(&slow) } else { slow.is_ok() }, "{upload:?}: {slow:?}");
                assert_eq!(s.held(upload).await, "");
            }
        });
    }
}

impl Scene<'_> {
    /// Uploads whose objects are there, with no other trace of their completion.
    async fn left_open_by_an_earlier_program(&self) -> Vec<Upload> {
        let (w, uploads) = (self.w, self.uploads("k", 3).await);
        let open = w.entries(self.near, PartitionId(0)).await;
        for upload in &uploads {
            self.complete(self.near, upload).await.unwrap();
        }
        w.wait(3).await;
        for (key, now) in w.entries(self.near, PartitionId(0)).await {
            if key.kind() == Kind::RECEIPT || now.content.is_none() {
                let before = open.iter().find(|it| *it.0.name == *key.name).and_then(|it| it.1.content.clone());
                w.on(self.near, |cluster| async move { cluster.write(&key, before).await }).await.unwrap();
            }
        }
        uploads
    }

    async fn replace_and_repeat(&self, uploads: &[Upload]) {
        for (upload, later) in uploads.iter().zip(["", "later", "block".repeat(20_000).leak()]) {
            match later {
                "" => self.delete(upload).await,
                _ => self.put(upload, later).await,
            }
            self.complete(self.near, upload).await.unwrap();
            assert!(self.held(upload).await == later, "{upload:?} was made again");
        }
    }
}

#[test]
fn an_upload_that_an_earlier_program_left_open_is_not_made_again_before_the_switch() {
    needs_rule("write_ends_an_inherited_upload", || {
        before_the_switch(None, async |s| s.replace_and_repeat(&s.left_open_by_an_earlier_program().await).await);
    });
}

#[test]
fn an_upload_that_an_earlier_program_left_open_is_not_made_again_after_the_switch() {
    needs_rule("switch_waits_for_inherited_uploads", || {
        before_the_switch(None, async |s| {
            let uploads = s.left_open_by_an_earlier_program().await;
            s.w.nodes().into_iter().for_each(|node| s.w.crash(node));
            // The partition's housekeeper comes first, and finds no quorum.
            for node in [s.near].into_iter().chain(s.w.nodes_except(&[s.near])) {
                s.w.restart(node).await;
                s.w.wait(25).await;
            }
            s.switch().await;
            s.replace_and_repeat(&uploads).await;
        });
    });
}

#[test]
fn not_even_force_switches_while_a_node_in_reach_is_ending_such_uploads() {
    needs_rule("force_passes_over_no_held_switch", || {
        before_the_switch(None, async |s| {
            let uploads = s.left_open_by_an_earlier_program().await;
            s.w.crash(s.near);
            let delay = s.w.net().hold(Calls::named("Read").from(s.near));
            s.w.restart(s.near).await;
            s.w.wait(25).await;
            let forced = s.w.on(s.far, |cluster| async move { cluster.finish_upgrade(true).await }).await;
            assert!(forced.unwrap_err().to_string().contains("still being checked"));
            drop(delay);
            s.w.wait(25).await;
            s.switch().await;
            s.replace_and_repeat(&uploads).await;
        });
    });
}
