//! Whatever stamp or version a stolen node forges, a later change can pass it.

use bytes::Bytes;
use cobble_model::{Entry, Horizon, NodeId, Stamp};
use cobble_sim::{Setup, World, needs_rule};

use crate::returning::{new_key, revoke, works};

/// The greatest value, and about the greatest that a node takes now.
fn forged_times(w: &World, thief: NodeId) -> [u64; 2] {
    [u64::MAX, Horizon::at(w.cluster(thief).times().median).time() - 1_000_000]
}

#[test]
fn a_forged_stamp_freezes_no_key() {
    needs_rule("nothing_lies_beyond_the_horizon", || {
        for which in 0..2 {
            Setup::default().run(async |w| {
                let ([thief, honest, other], [first, second, third]) = (w.replicas("k"), ["k"; 3].map(|k| w.key(k)));
                let stamp = Stamp { time: forged_times(w, thief)[which], writer: u64::MAX };
                let forged = Entry { stamp, content: None };
                let stored = w
                    .on(thief, move |it| async move {
                        it.store_copy(&first, forged, &[], cobble_cluster::Rank::New).await?.done()
                    })
                    .await;
                assert!(stored.is_ok() || which == 0, "{stored:?}");
                w.wait(5).await;
                w.on(honest, |it| async move { it.write(&second, Some(Default::default())).await }).await.unwrap();
                let found = w.on(other, |cluster| async move { cluster.read(&third).await }).await.unwrap();
                assert!(found.entry.is_some_and(|entry| entry.content.is_some()), "the forged deletion stays");
            });
        }
    });
}

#[test]
fn a_forged_version_keeps_no_access_key_from_being_revoked() {
    let scenario = || {
        for which in 0..2 {
            Setup::default().run(async |w| {
                let [thief, honest, other] = [0, 1, 2].map(|site| w.site(site)[0]);
                let key = new_key(w, honest).await;
                let name = Bytes::from(format!("key/{key}"));
                let value = w.cluster(thief).gossip().get(&name).unwrap();
                w.cluster(thief).publish_soon(&name, forged_times(w, thief)[which], value);
                w.wait(10).await;
                w.crash(thief);
                revoke(w, honest, &key).await.unwrap();
                assert!(!works(w, other, &key).await.unwrap(), "a revoked key works");
            });
        }
    };
    needs_rule("nothing_lies_beyond_the_horizon", scenario);
    needs_rule("register_passes_any_copy", scenario);
}
