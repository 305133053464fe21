//! Alone in its program, since it uses up all that program's file descriptors.

use std::{fs::File, iter, process::Command, time::Duration};

use bytes::Bytes;
use cobble_disk::RocksStore;
use cobble_host::{Batch, Rows, Store};

#[tokio::test]
async fn a_store_that_once_ran_out_of_descriptors_asks_to_be_opened_again() {
    let dir = tempfile::tempdir().unwrap();
    let put = |key: &'static str| Batch { erase: Vec::new(), rows: vec![(key.into(), Some(Bytes::new()))] };
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put("a")).await.unwrap();

    let limit = ["--pid", &std::process::id().to_string(), "--nofile=256:"];
    assert!(Command::new("prlimit").args(limit).status().unwrap().success());
    while store.commit(put("a")).await.is_ok() {
        let _all: Vec<_> = iter::from_fn(|| File::open("/dev/null").ok()).collect();
        let _ = store.reclaim().await;
    }

    for _ in (0..1200).take_while(|_| !store.is_stuck()) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(store.is_stuck() && !store.is_rotten());
    drop(store);
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(put("b")).await.unwrap();
    assert_eq!(store.get(vec!["a".into(), "b".into()]).await.unwrap(), [Some(Bytes::new()), Some(Bytes::new())]);
}
