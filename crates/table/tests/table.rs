//! `Table` with nothing above it: no blocks, no gossip, and nobody who decides layouts.

mod rig;

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{Content, Entry, Key, Kind, PartitionId};
use cobble_peers::Error;
use cobble_table::{
    Table,
    coordinator::{ListQuery, Write},
    replica::Observer,
};
use futures::future::join_all;
use rig::{FixedLayout, NODES, Rig, until};

struct Nobody;

impl Observer for Nobody {
    fn watches(&self, _: &Key) -> bool {
        false
    }

    fn entry_changed(&self, _: &Key, _: Option<&Entry>) {}

    fn partition_refilled(&self, _: PartitionId) {}
}

async fn start(rig: &Rig) -> Vec<Arc<Table>> {
    let mut tables = Vec::new();
    for id in NODES {
        let (host, table) = rig::open_table(rig, id, Arc::new(Nobody)).await;
        rig::serve(&host, &table.peers, table.clone(), cobble_table::routes);
        table.start(Arc::new(FixedLayout));
        tables.push(table);
    }
    until("all vote", async || tables.iter().all(|table| table.not_counting().is_empty())).await;
    tables
}

fn key(name: &str) -> Key {
    Key::new(PartitionId(1), Kind::OBJECT, &[name.as_bytes()])
}

fn value(text: &'static str) -> Option<Content> {
    Some(Content { head: text.into(), body: text.into() })
}

async fn get(table: &Arc<Table>, name: &str) -> Option<Content> {
    table.read(&key(name)).await.unwrap().entry?.content
}

async fn held(table: &Table) -> Vec<Option<Content>> {
    let entries = table.local_entries(PartitionId(1), Bytes::new(), 10).await.unwrap();
    entries.into_iter().map(|(_, entry)| entry.content).collect()
}

#[tokio::test(start_paused = true)]
async fn what_one_node_writes_or_deletes_the_others_read_and_list() {
    let tables = start(&Rig::new()).await;
    for (name, content) in [("a", value("old")), ("b", value("gone")), ("a", value("new")), ("b", None)] {
        tables[0].write(&key(name), Write::new(content)).await.unwrap().done().unwrap();
    }
    assert_eq!([get(&tables[1], "a").await, get(&tables[2], "b").await], [value("new"), None]);
    let all = key("").name;
    let partitions = vec![PartitionId(1)];
    let query =
        ListQuery { partitions, prefix: all.clone(), from: all, delimiter: None, limit: 9, ..ListQuery::default() };
    assert_eq!(tables[2].list(query).await.unwrap().items.len(), 1);
    until("the tombstone is purged", async || held(&tables[1]).await == [value("new")]).await;
}

#[tokio::test(start_paused = true)]
async fn two_replicas_go_on_alone_and_the_third_refuses_and_then_catches_up() {
    let rig = Rig::new();
    let tables = start(&rig).await;
    rig.net.cut(&NODES[2..], &NODES);
    tables[0].write(&key("a"), Write::new(value("meanwhile"))).await.unwrap().done().unwrap();
    assert_eq!(get(&tables[1], "a").await, value("meanwhile"));
    assert!(matches!(tables[2].read(&key("a")).await, Err(Error::NoQuorum { .. })));
    assert_eq!(held(&tables[2]).await, []);
    rig.net.heal();
    until("the third has it", async || held(&tables[2]).await == [value("meanwhile")]).await;
}

#[tokio::test(start_paused = true)]
async fn three_nodes_that_claim_one_register_all_learn_the_same_winner() {
    let tables = start(&Rig::new()).await;
    let claim = async |table: &Arc<Table>| {
        let own = Bytes::copy_from_slice(&table.peers.id().0);
        table.agree_on(b"name", |held| held.is_none().then(|| own.clone())).await.unwrap().unwrap().value
    };
    let winners = join_all(tables.iter().map(claim)).await;
    let read = tables[1].read_register(b"name", |_| false).await.unwrap().unwrap();
    assert_eq!(winners, vec![read.value; 3]);
}

#[tokio::test(start_paused = true)]
async fn no_watermark_passes_the_horizon() {
    let tables = start(&Rig::new()).await;
    let forged = cobble_model::Watermark::at(u64::MAX);
    let raise = move |txn: &mut cobble_table::replica::Txn| {
        txn.change_partition(PartitionId(1), |state| state.watermarks.raise_closed_watermark(forged, forged));
    };
    for table in &tables {
        assert!(table.replica.update(Vec::new(), raise).await.is_err());
    }
    tables[0].write(&key("a"), Write::new(value("later"))).await.unwrap().done().unwrap();
    assert_eq!(get(&tables[1], "a").await, value("later"));
}
