//! Ways to make replicas differ, and to choose which of them a request hears.

use std::time::Duration;

use bytes::Bytes;
use cobble_cluster::{Staged, Tuning};
use cobble_judge::Value;
use cobble_model::{Content, Format, Key, Kind, NodeId, PartitionId, format::FormatState, mutation};
use cobble_sim::{Calls, Setup, Started, World, fake::Trap, needs_rule};
use futures::{StreamExt, TryStreamExt};

/// The bytes with which a request for this call begins.
pub fn start_of_request(id: u8) -> Vec<u8> {
    vec![id, FormatState::confirmed(Format::OLDEST).to_byte(), Format::NEWEST.0]
}

/// These replicas miss every write and write-back until the trap is released.
pub fn missing_writes(w: &World, replicas: &[NodeId]) -> Trap {
    w.net().lose(replicas.iter().fold(Calls::named("Store"), |calls, &replica| calls.to(replica)))
}

/// Writes "k" while the syncs of `replica` stall from the arrival of `call`, then brings `replica` back with only what
/// it had synced. Returns the value if the write was acknowledged.
pub async fn put_and_drop_what_is_unsynced(
    w: &World,
    gateway: NodeId,
    replica: NodeId,
    call: &'static str,
) -> Option<Value> {
    let on_its_way = w.net().hold(Calls::named(call).to(replica));
    let put = w.put(gateway, "k");
    on_its_way.catches(1).await;

    let synced = w.disk(replica).image();
    w.disk(replica).stall_syncs();
    on_its_way.release();
    let acknowledged = put.await.ok();

    w.restore(replica, synced);
    w.heal().await;
    w.until("the replica is back", async || w.is_ready(replica)).await;
    w.wait(10).await;
    acknowledged
}

/// Runs a request during which nobody else can reach `replica`.
pub async fn without<T>(w: &World, replica: NodeId, request: impl AsyncFnOnce() -> T) -> T {
    let _deaf = w.net().lose(Calls::any().to(replica));
    request().await
}

/// Each replica's first fill after the start needs no comparison, and would pull a write that it is meant to miss.
async fn first_fills_end(w: &World) {
    if let Some(left) = Duration::from_secs(6).checked_sub(w.elapsed()) {
        tokio::time::sleep(left).await;
    }
}

/// Runs writes that reach every replica but this one.
pub async fn unknown_to(w: &World, replica: NodeId, writes: impl AsyncFnOnce()) {
    first_fills_end(w).await;
    let _missing = missing_writes(w, &[replica]);
    writes().await;
    w.wait(1).await;
}

/// Writes the key "k" through `gateway` to every replica but one.
pub async fn put_unknown_to(w: &World, replica: NodeId, gateway: NodeId) {
    let put = async || assert!(w.put(gateway, "k").await.is_ok());
    unknown_to(w, replica, put).await;
}

/// Leaves a version on this replica alone, as a gateway that died in mid-write would.
pub async fn write_only_to(w: &World, replica: NodeId, key: &str) {
    first_fills_end(w).await;
    let others: Vec<NodeId> = w.replicas(key).into_iter().filter(|&node| node != replica).collect();
    let _missing = missing_writes(w, &others);
    w.put(replica, key).await.expect_err("one copy is no quorum");
    w.wait(1).await;
}

/// Bytes of a bulk entry's body. With its name and stamp it weighs about what an empty object's entry does.
const BULK_BODY: usize = 110;
/// A bulk entry's name, stamp and body.
pub const BULK_ENTRY_BYTES: u64 = 19 + 16 + BULK_BODY as u64;

/// Writes or deletes many keys quickly. They are in a bucket of their own, and are not recorded.
pub async fn write_in_bulk(w: &World, node: NodeId, numbers: impl IntoIterator<Item = u64>, live: bool) {
    let write = |number: u64| {
        let name = format!("{number:010}");
        let partition = PartitionId::of(name.as_bytes(), w.setup().partitions);
        let key = Key::new(partition, Kind::OBJECT, &[b"the bulk", name.as_bytes()]);
        let body = (0..BULK_BODY).map(|_| w.dice().within(0..=u8::MAX)).collect();
        let content = live.then(|| Content { body, ..Content::default() });
        w.on(node, |cluster| async move { cluster.write(&key, content).await })
    };
    let writes = futures::stream::iter(numbers).map(write).buffer_unordered(200);
    writes.try_for_each(async |_| Ok(())).await.expect("a bulk write");
}

/// Three replicas of one partition that forget their tombstones within seconds, and a fourth node that holds nothing.
pub fn collecting() -> Setup {
    let tuning = Tuning { collection_delay: Duration::from_secs(4), ..Tuning::default() };
    Setup { sites: 4, partitions: 1, tuning, ..Setup::default() }
}

/// In a world that is [`collecting`], this many seconds let every watermark pass the present, if nothing holds it back.
pub const SEVERAL_COLLECTIONS: u64 = 25;

/// In a world that is [`collecting`], these replicas announce one more closed watermark and never enforce it. So the
/// others' closed watermarks pass a write that begins now, and theirs do not.
pub async fn lagging_closed_watermarks(w: &World, replicas: &[NodeId]) -> Trap {
    let delay = w.setup().tuning.collection_delay.as_micros() as u64;
    let until_next_round = delay - w.cluster(replicas[0]).stamp_time().micros() % delay;
    tokio::time::sleep(Duration::from_micros(until_next_round + delay * 5 / 2)).await;
    w.net().lose(replicas.iter().fold(Calls::named("AskStatus"), |calls, &replica| calls.from(replica)))
}

/// A node that is no replica of this key.
pub fn outsider(w: &World, key: &str) -> NodeId {
    w.nodes_except(&w.replicas(key))[0]
}

/// Adds a node to the site of `leaver`. Once that is removed, no other can take its place among the replicas of "k".
pub async fn add_successor(w: &World, leaver: NodeId) -> NodeId {
    for idle in w.nodes_except(&w.replicas("k")) {
        w.stage(leaver, idle, Staged::Remove).await.unwrap();
    }
    w.add_node((0..w.setup().sites).find(|&site| w.site(site) == [leaver]).unwrap()).await
}

/// Keeps replicas from comparing, but lets them join.
pub fn stop_anti_entropy(w: &World) -> Trap {
    w.net().lose(Calls::named("Compare"))
}

/// Starts a node, and waits until it counts in all its partitions.
pub async fn recover(w: &World, node: NodeId) {
    w.restart(node).await;
    w.until("it has recovered", async || w.is_ready(node) && w.cluster(node).recovering_partitions() == 0).await;
}

pub async fn until_purged(w: &World, key: &str) {
    for replica in w.replicas(key) {
        w.until("the tombstone is purged", async || w.held(replica, key).await.is_none()).await;
    }
}

pub async fn assert_held_nowhere(w: &World, key: &str) {
    w.wait(2).await;
    for replica in w.replicas(key) {
        assert_eq!(w.held(replica, key).await, None);
        assert_eq!(w.get(replica, key).await.unwrap(), None);
    }
}

pub fn stop_pulls(w: &World, puller: NodeId, source: NodeId) -> Trap {
    w.net().lose(Calls::named("Compare").from(puller).to(source))
}

pub fn set_round_trip(w: &World, one: NodeId, other: NodeId, millis: u64) {
    w.net().set_round_trip(&w.site_of(one), &w.site_of(other), Duration::from_millis(millis));
}

/// Makes `near` answer `node` before `far` does.
pub fn place(w: &World, node: NodeId, near: NodeId, far: NodeId) {
    set_round_trip(w, node, near, 40);
    set_round_trip(w, node, far, 200);
}

/// Overwrites or removes all rows of these tables: small rows, large rows, or the index.
pub fn damage(w: &World, node: NodeId, tables: &[u8], to: Option<&'static [u8]>) {
    w.disk(node).tamper(|image| {
        let hit: Vec<Bytes> = image.rows.keys().filter(|key| tables.contains(&key[0])).cloned().collect();
        assert!(!hit.is_empty());
        for key in hit {
            match to {
                Some(garbage) => image.rows.insert(key, Bytes::from_static(garbage)),
                None => image.rows.remove(&key),
            };
        }
    });
}

pub const YEAR: i64 = 365 * 24 * 3600;

/// Makes these clocks wrong by `error` seconds, and waits until every node has read them.
pub async fn set_clocks(w: &World, nodes: &[NodeId], error: i64) {
    nodes.iter().for_each(|&node| w.clock(node).set_error(error));
    w.wait(10).await;
}

/// Stamps follow the clocks back, and so leave entries and watermarks in the future, as they do in release 0.3.
pub fn unaware_of_setbacks() -> impl Sized {
    mutation::without("stamp_clock_never_goes_back")
}

/// The scenario must pass as the code stands, and shows the need for `rule` with stamps that follow the clocks back.
pub fn needs_rule_if_unaware(rule: &str, scenario: impl Fn()) {
    scenario();
    let _fast_writing = unaware_of_setbacks();
    needs_rule(rule, scenario);
}

pub fn accept_loss(w: &World, through: NodeId, confirm: bool) -> impl Started<Vec<PartitionId>> + use<> {
    w.on(through, move |cluster| async move {
        let survey = cluster.survey_loss().await?;
        if confirm { cluster.accept_loss(&survey).await } else { Ok(()) }.map(|()| survey.partitions())
    })
}

/// For a rule that has a `second` guard behind it. The scenario passes as the code stands, and needs the rule without that.
pub fn needs_rule_without(second: &str, rule: &str, scenario: impl Fn()) {
    scenario();
    let _unguarded = cobble_model::mutation::without(second);
    cobble_sim::needs_rule(rule, scenario);
}
