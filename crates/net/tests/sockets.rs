//! The transport on real sockets.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{Class, Service, Transport, net::MAX_MESSAGE, runtime::is_expendable};
use cobble_model::NodeId;
use cobble_net::{Network, NodeKey, Settings};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, try_join_all},
};
use tokio::sync::watch;

/// Replies with the caller's id and the request.
struct Echo;

impl Service for Echo {
    fn knows(&self, _: NodeId) -> bool {
        true
    }

    fn answer(self: Arc<Self>, from: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        async move {
            assert_ne!(request, "panic");
            Some([&from.0, &request[..]].concat().into())
        }
        .boxed()
    }
}

async fn node(listen: &str) -> (NodeId, Arc<Network>) {
    let key = NodeKey::generate();
    let network = Network::bind(&key, Settings::new(listen.parse().unwrap())).await.unwrap();
    network.serve(Arc::new(Echo));
    (key.id(), network)
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_of_every_size_reach_a_node_that_is_known_by_name() {
    let ((caller_id, caller), (callee_id, callee)) = (node("127.0.0.1:0").await, node("0.0.0.0:0").await);
    let port = callee.addresses()[0].rsplit(':').next().unwrap().to_owned();
    caller.introduce(callee_id, &[format!("localhost:{port}")]);
    let classes = [Class::Request, Class::Bulk, Class::Repair];
    let sizes = [0, 1, 5000, 100_000, MAX_MESSAGE - 32];
    let requests = sizes.map(|len| (0..len).map(|_| rand::random::<u8>()).collect::<Bytes>());
    for class in classes {
        let replies =
            try_join_all(requests.clone().map(|request| caller.call(callee_id, class, request))).await.unwrap();
        assert!(replies.iter().zip(&requests).all(|(reply, request)| *reply == [&caller_id.0, &request[..]].concat()));
    }
    assert!(caller.traffic(callee_id).sent > 3 * MAX_MESSAGE as u64);
    // The callee was never told where the caller is.
    callee.call(caller_id, Class::Request, Bytes::new()).await.unwrap();
}

#[tokio::test]
async fn a_node_cannot_answer_in_another_one_s_name() {
    let ((_, caller), (_, impostor)) = (node("127.0.0.1:0").await, node("127.0.0.1:0").await);
    let expected = NodeKey::generate().id();
    caller.introduce(expected, &impostor.addresses());
    assert!(caller.call(expected, Class::Request, Bytes::new()).await.is_err());
}

#[tokio::test]
async fn a_service_that_panics_or_closes_leaves_no_caller_waiting() {
    let ((caller_id, caller), (callee_id, callee)) = (node("127.0.0.1:0").await, node("127.0.0.1:0").await);
    caller.introduce(callee_id, &callee.addresses());
    assert!(caller.call(callee_id, Class::Request, "panic".into()).await.is_err());
    assert!(caller.call(callee_id, Class::Request, "hello".into()).await.is_ok());
    callee.close().await;
    assert!(caller.call(callee_id, Class::Request, "hello".into()).await.is_err());
    assert!(callee.call(caller_id, Class::Request, "hello".into()).await.is_err());
}

/// Never answers. Each request holds a receiver for as long as it is worked on.
struct Stuck {
    reads: watch::Sender<()>,
    writes: watch::Sender<()>,
}

impl Service for Stuck {
    fn knows(&self, _: NodeId) -> bool {
        true
    }

    fn answer(self: Arc<Self>, _: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        let held = if self.only_reads(&request) { &self.reads } else { &self.writes }.subscribe();
        std::future::pending().inspect(move |_| drop(held)).boxed()
    }

    fn only_reads(&self, request: &[u8]) -> bool {
        request == b"read"
    }
}

#[tokio::test]
async fn a_read_is_dropped_when_its_caller_gives_up_and_a_write_is_not() {
    let (key, stuck) = (NodeKey::generate(), Arc::new(Stuck { reads: <_>::default(), writes: <_>::default() }));
    let callee = Network::bind(&key, Settings::new("127.0.0.1:0".parse().unwrap())).await.unwrap();
    callee.serve(stuck.clone());
    let (_, caller) = node("127.0.0.1:0").await;
    caller.introduce(key.id(), &callee.addresses());
    for (request, at_work) in [("write", &stuck.writes), ("read", &stuck.reads)] {
        let call = tokio::spawn(caller.call(key.id(), Class::Request, request.into()));
        while at_work.is_closed() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        call.abort();
    }
    tokio::time::timeout(Duration::from_secs(60), stuck.reads.closed()).await.unwrap();
    assert!(!stuck.writes.is_closed());
}

/// Knows nobody. It says whether the node would survive its panic, or else never answers.
#[derive(Default)]
struct Doorman {
    waiting: AtomicUsize,
}

impl Service for Doorman {
    fn knows(&self, _: NodeId) -> bool {
        false
    }

    fn answer(self: Arc<Self>, _: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        if request == "wait" {
            self.waiting.fetch_add(1, SeqCst);
            return std::future::pending().boxed();
        }
        let while_decoding = is_expendable();
        async move { Some(vec![u8::from(while_decoding && is_expendable())].into()) }.boxed()
    }
}

#[tokio::test]
async fn strangers_requests_may_panic_and_few_are_served_at_once() {
    let (key, doorman) = (NodeKey::generate(), Arc::new(Doorman::default()));
    let door = Network::bind(&key, Settings::new("127.0.0.1:0".parse().unwrap())).await.unwrap();
    door.serve(doorman.clone());
    let (mut strangers, mut calls) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let (_, stranger) = node("127.0.0.1:0").await;
        stranger.introduce(key.id(), &door.addresses());
        assert_eq!(stranger.call(key.id(), Class::Request, "hello".into()).await.unwrap(), [1][..]);
        strangers.push(stranger);
    }
    for stranger in &strangers {
        calls.extend((0..5).map(|_| stranger.call(key.id(), Class::Request, "wait".into())));
    }
    let refused = futures::stream::FuturesUnordered::from_iter(calls).take(100 - 64).collect::<Vec<_>>();
    let refused = tokio::time::timeout(std::time::Duration::from_secs(60), refused).await.unwrap();
    assert!(refused.iter().all(Result::is_err) && doorman.waiting.load(SeqCst) <= 64);
}

#[test]
fn a_key_is_kept_private_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let (key, path) = (NodeKey::generate(), dir.path().join("node.key"));
    key.save(&path).unwrap();
    assert!(NodeKey::generate().save(&path).is_err());
    assert_eq!(NodeKey::load(&path).unwrap().id(), key.id());
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    fs::write(&path, "not a key").unwrap();
    assert!(NodeKey::load(&path).is_err());
}
