//! Who holds what, by each node's own account: whether the replicas have converged, and where each key lives.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Cluster, Node, Store, waiting_threads};

const COPIES: usize = 3;
const TELL_EVERY: Duration = Duration::from_secs(20);

#[derive(Deserialize)]
struct Inspected {
    bucket: String,
    key: String,
    stamp: String,
    deleted: bool,
    blocks_missing: u64,
}

#[derive(Clone, Copy, Debug)]
struct Replica {
    site: usize,
    /// A hash of the stamp.
    version: u64,
    deleted: bool,
    whole: bool,
}

/// The replicas of each key, by `/bucket/key`.
#[derive(Default)]
pub struct Holdings(HashMap<String, Vec<Replica>>);

#[derive(Clone, Debug, Serialize)]
pub struct Convergence {
    pub keys: usize,
    /// Keys whose replicas differ, lack blocks, or are not three in three sites.
    pub unsettled: usize,
    pub example: Option<String>,
    /// Those of the unsettled keys.
    pub buckets: BTreeSet<String>,
    /// From the end of the load to the start of the last inspection.
    pub seconds: f64,
}

impl Holdings {
    /// Adds what `cobble inspect entries` printed on a node of `site`.
    pub fn add(&mut self, site: usize, lines: &str) -> Result<()> {
        for line in lines.lines() {
            let Inspected { bucket, key, stamp, deleted, blocks_missing } = serde_json::from_str(line)?;
            let version = BuildHasherDefault::<DefaultHasher>::new().hash_one(stamp);
            let replica = Replica { site, version, deleted, whole: blocks_missing == 0 };
            self.0.entry(format!("/{bucket}/{key}")).or_default().push(replica);
        }
        Ok(())
    }

    /// For an inspection that began `seconds` after the load.
    pub fn convergence(&self, seconds: f64) -> Convergence {
        let mut unsettled = self.0.iter().filter(|(_, replicas)| !is_settled(replicas)).peekable();
        let example = unsettled.peek().map(|(path, replicas)| format!("{path}: {replicas:x?}"));
        let buckets = unsettled.clone().filter_map(|(path, _)| path.split('/').nth(1)).map(String::from).collect();
        Convergence { keys: self.0.len(), unsettled: unsettled.count(), example, buckets, seconds }
    }

    /// The sites of a key's replicas, unless some are missing.
    pub fn sites_of(&self, path: &str) -> Option<[usize; COPIES]> {
        <&[Replica; COPIES]>::try_from(&self.0.get(path)?[..]).ok().map(|replicas| replicas.map(|replica| replica.site))
    }
}

fn is_settled(replicas: &[Replica]) -> bool {
    // Replicas purge a tombstone at different moments, and holding nothing then says the same.
    let purging = replicas.len() < COPIES && replicas.iter().all(|replica| replica.deleted);
    let in_three_sites = matches!(replicas, [a, b, c] if a.site != b.site && b.site != c.site && a.site != c.site);
    (purging || in_three_sites)
        && replicas.iter().all(|replica| replica.whole && replica.version == replicas[0].version)
}

impl Cluster<'_> {
    /// Inspects every node until all agree or `patience` has run out. Only Cobble can be inspected.
    pub fn converge(&self, patience: Duration) -> Result<Option<(Convergence, Holdings)>> {
        let Store::Cobble(_) = self.store else { return Ok(None) };
        let (start, mut told) = (Instant::now(), Duration::ZERO);
        loop {
            let (waited, holdings) = (start.elapsed(), self.inspect()?);
            let convergence = holdings.convergence(waited.as_secs_f64());
            if convergence.unsettled == 0 || start.elapsed() >= patience {
                return Ok(Some((convergence, holdings)));
            }
            if waited >= told + TELL_EVERY {
                eprintln!("after {} s, the replicas of {} keys differ", waited.as_secs(), convergence.unsettled);
                told = waited;
            }
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    fn inspect(&self) -> Result<Holdings> {
        let (holdings, nodes) = (Mutex::new(Holdings::default()), self.nodes());
        let inspect = |node: &Arc<Node>| {
            let lines = self.cobble(node, &["inspect", "entries"])?;
            holdings.lock().add(node.site, &lines)
        };
        waiting_threads(nodes.len())?.install(|| nodes.par_iter().with_max_len(1).try_for_each(inspect))?;
        Ok(holdings.into_inner())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_buckets_of_unsettled_keys_are_named() {
        let mut holdings = Holdings::default();
        for (site, bucket) in [(0, "whole"), (1, "whole"), (2, "whole"), (0, "short")] {
            let line = format!(r#"{{"bucket":"{bucket}","key":"a/b","stamp":"1","deleted":false,"blocks_missing":0}}"#);
            holdings.add(site, &line).unwrap();
        }
        assert_eq!(Vec::from_iter(holdings.convergence(0.0).buckets), ["short"]);
    }

    #[test]
    fn replicas_are_settled_only_when_three_sites_hold_the_same() {
        let [a, b, c] = [0, 1, 2].map(|site| Replica { site, version: 1, deleted: false, whole: true });
        assert!(is_settled(&[a, b, c]));
        assert!(is_settled(&[Replica { deleted: true, ..a }]));
        assert!(!is_settled(&[a, b]));
        assert!(!is_settled(&[a, b, b]));
        assert!(!is_settled(&[a, b, c, Replica { site: 3, ..c }]));
        assert!(!is_settled(&[a, b, Replica { version: 2, ..c }]));
        assert!(!is_settled(&[a, b, Replica { whole: false, ..c }]));
        assert!(!is_settled(&[a, Replica { version: 2, deleted: true, ..b }]));
    }
}
