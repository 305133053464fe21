//! Nodes behind real NAT: the kernel's, between network namespaces. It needs root, `ip` and `nft`.

use std::{
    fs::File,
    os::fd::AsFd,
    process::Command,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::{Class, Service, Transport};
use cobble_model::NodeId;
use cobble_net::{Network, NodeKey, Settings};
use futures::{FutureExt, future::BoxFuture};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::runtime::Handle;

/// Only a hang should run into this.
const PATIENCE: Duration = Duration::from_secs(120);

/// A bridge, and the namespaces of the sites on it. Site `n` is 10.99.0.`n`.
struct Internet {
    name: String,
    namespaces: Vec<String>,
}

enum Router {
    /// Keeps a node's port the same toward every peer, as most do.
    Ordinary,
    /// Picks a new port for every peer, so that no hole can be punched.
    Symmetric,
}

impl Internet {
    fn new() -> Option<Self> {
        let name = format!("cobble-{:08x}", rand::random::<u32>());
        if !shell(&format!("nft --version && ip netns add {name}")) {
            eprintln!("skipped: network namespaces need root, ip and nft");
            return None;
        }
        let internet = Self { namespaces: vec![name.clone()], name };
        internet.run(&internet.name, "ip link add name net type bridge; ip link set net up");
        Some(internet)
    }

    fn run(&self, namespace: &str, script: &str) {
        assert!(shell(&format!("ip netns exec {namespace} sh -e <<'END'\n{script}\nEND")), "{script}");
    }

    fn namespace(&mut self, role: &str, site: u8) -> String {
        let name = format!("{}-{role}{site}", self.name);
        assert!(shell(&format!("ip netns add {name} && ip -n {name} link set lo up")));
        self.namespaces.push(name.clone());
        name
    }

    /// A machine with an address of its own, and no default route.
    fn open_site(&mut self, site: u8) -> String {
        let name = self.namespace("site", site);
        let plug = format!("ip link add s{site} master net up type veth peer name wan netns {name}");
        self.run(&self.name, &plug);
        self.run(&name, &format!("ip address add 10.99.0.{site}/24 dev wan; ip link set wan up"));
        name
    }

    /// A machine behind a router with no forwarded port. Every home's LAN has the same addresses.
    fn home(&mut self, site: u8, kind: Router) -> String {
        let (router, machine) = (self.open_site(site), self.namespace("home", site));
        let ports = match kind {
            Router::Ordinary => "",
            Router::Symmetric => "fully-random",
        };
        let script = format!(
            "ip link add lan up type veth peer name lan netns {machine}
             ip address add 192.168.1.1/24 dev lan
             echo 1 > /proc/sys/net/ipv4/ip_forward
             nft add table router
             nft 'add chain router out {{ type nat hook postrouting priority 100; oifname wan masquerade {ports}; }}'
             nft 'add chain router in {{ type filter hook input priority 0; policy drop; }}'"
        );
        self.run(&router, &script);
        let script = "ip address add 192.168.1.2/24 dev lan; ip link set lan up; ip route add default via 192.168.1.1";
        self.run(&machine, script);
        machine
    }

    fn at_site(&self, site: u8, script: &str) {
        self.run(&format!("{}-site{site}", self.name), script);
    }
}

impl Drop for Internet {
    fn drop(&mut self) {
        for name in &self.namespaces {
            shell(&format!("ip netns delete {name}"));
        }
    }
}

fn shell(script: &str) -> bool {
    Command::new("sh").args(["-c", script]).status().is_ok_and(|status| status.success())
}

/// Takes everybody for a member, but for one.
struct Echo(Option<NodeId>);

impl Service for Echo {
    fn knows(&self, peer: NodeId) -> bool {
        self.0 != Some(peer)
    }

    fn answer(self: Arc<Self>, _: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        async { Some(request) }.boxed()
    }
}

struct Node {
    id: NodeId,
    network: Arc<Network>,
}

impl Node {
    fn start(namespace: &str, listen: &str) -> Self {
        Self::start_as(namespace, listen, NodeKey::generate(), Echo(None))
    }

    fn start_as(namespace: &str, listen: &str, key: NodeKey, service: Echo) -> Self {
        let (runtime, namespace) = (Handle::current(), File::open(format!("/run/netns/{namespace}")).unwrap());
        let (id, settings) = (key.id(), Settings::new(listen.parse().unwrap()));
        // A socket stays in the namespace of the thread that made it.
        let binding = std::thread::spawn(move || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
            runtime.block_on(Network::bind(&key, settings)).unwrap()
        });
        let network = binding.join().unwrap();
        network.serve(Arc::new(service));
        Self { id, network }
    }

    async fn reaches(&self, peer: &Node, len: usize) -> bool {
        let request: Bytes = (0..len).map(|index| index as u8).collect();
        self.network.call(peer.id, Class::Bulk, request.clone()).await.is_ok_and(|reply| reply == request)
    }

    fn is_relayed_to(&self, peer: &Node) -> bool {
        self.network.relay_to(peer.id).is_some()
    }
}

/// Waits until `check` holds, and meanwhile spreads the addresses of `nodes` among them, as the cluster does.
async fn eventually(nodes: &[&Node], what: &str, check: impl AsyncFn() -> bool) {
    let start = Instant::now();
    loop {
        for node in nodes {
            let addresses = node.network.addresses();
            for other in nodes.iter().filter(|other| other.id != node.id) {
                other.network.introduce(node.id, &addresses);
                other.network.keep_warm(node.id);
            }
        }
        if check().await {
            return;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn talk(a: &Node, b: &Node) -> bool {
    a.reaches(b, 1).await && b.reaches(a, 1).await && a.reaches(b, 1 << 20).await
}

async fn talk_directly(a: &Node, b: &Node) -> bool {
    talk(a, b).await && !a.is_relayed_to(b) && !b.is_relayed_to(a)
}

#[tokio::test(flavor = "multi_thread")]
async fn homes_with_no_forwarded_port_meet_and_then_need_no_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let (office, gent, porto) =
        (internet.open_site(1), internet.home(2, Router::Ordinary), internet.home(3, Router::Ordinary));
    let open = Node::start(&office, "10.99.0.1:7000");
    let [gent_0, gent_1, porto_0, porto_1] = [(&gent, 7000), (&gent, 7001), (&porto, 7000), (&porto, 7001)]
        .map(|(home, port)| Node::start(home, &format!("192.168.1.2:{port}")));
    let all = [&open, &gent_0, &gent_1, &porto_0, &porto_1];
    let pairs =
        [(&gent_0, &gent_1), (&gent_0, &porto_0), (&gent_0, &porto_1), (&gent_1, &porto_0), (&gent_1, &porto_1)];
    for (a, b) in pairs {
        eventually(&all, "two nodes talk directly", async || talk_directly(a, b).await).await;
    }

    open.network.close().await;
    for (a, b) in pairs {
        assert!(talk(a, b).await);
    }
    internet.at_site(2, "ip link set wan down");
    assert!(talk(&gent_0, &gent_1).await, "the nodes of one site talk over their LAN");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_whose_address_changes_is_found_again() {
    let Some(mut internet) = Internet::new() else { return };
    let open = Node::start(&internet.open_site(1), "10.99.0.1:7000");
    let [gent, porto] = [2, 3].map(|site| Node::start(&internet.home(site, Router::Ordinary), "192.168.1.2:7000"));
    let all = [&open, &gent, &porto];
    eventually(&all, "the homes talk directly", async || talk_directly(&gent, &porto).await).await;

    internet.at_site(2, "ip address flush dev wan; ip address add 10.99.0.102/24 dev wan");
    // The home itself makes no call that would give its new address away.
    eventually(&all, "it can be called again", async || porto.reaches(&gent, 1).await && open.reaches(&gent, 1).await)
        .await;
    eventually(&all, "the homes talk directly again", async || talk_directly(&gent, &porto).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn homes_whose_routers_allow_no_meeting_stay_relayed_and_outlive_any_one_relay() {
    let Some(mut internet) = Internet::new() else { return };
    let relays = [1, 2].map(|site| Node::start(&internet.open_site(site), &format!("10.99.0.{site}:7000")));
    let [gent, porto] = [3, 4].map(|site| Node::start(&internet.home(site, Router::Symmetric), "192.168.1.2:7000"));
    let all = [&relays[0], &relays[1], &gent, &porto];
    eventually(&all, "the homes talk", async || talk(&gent, &porto).await).await;

    let in_use = gent.network.relay_to(porto.id).expect("the calls are relayed");
    relays.iter().find(|relay| relay.id == in_use).unwrap().network.close().await;
    eventually(&all, "the homes talk through the other", async || talk(&gent, &porto).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_sites_that_cannot_reach_each_other_talk_through_a_third() {
    let Some(mut internet) = Internet::new() else { return };
    let [lyon, gent, porto] =
        [1, 2, 3].map(|site| Node::start(&internet.open_site(site), &format!("10.99.0.{site}:7000")));
    let all = [&lyon, &gent, &porto];
    eventually(&all, "two sites talk directly", async || talk_directly(&gent, &porto).await).await;

    internet.at_site(2, "ip route add blackhole 10.99.0.3");
    eventually(&all, "they talk again", async || talk(&gent, &porto).await).await;
    assert_eq!(gent.network.relay_to(porto.id), Some(lyon.id));

    internet.at_site(2, "ip route delete blackhole 10.99.0.3");
    eventually(&all, "they talk directly again", async || talk_directly(&gent, &porto).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_with_only_a_token_reaches_an_inviter_behind_a_router() {
    let Some(mut internet) = Internet::new() else { return };
    let key = NodeKey::generate();
    let node =
        |namespace: String, listen| Node::start_as(&namespace, listen, NodeKey::generate(), Echo(Some(key.id())));
    let open = node(internet.open_site(1), "10.99.0.1:7000");
    let inviter = node(internet.home(2, Router::Ordinary), "192.168.1.2:7000");
    eventually(&[&open, &inviter], "the inviter has a relay", async || inviter.network.addresses().len() > 1).await;

    let newcomer = Node::start_as(&internet.home(3, Router::Ordinary), "192.168.1.2:7000", key, Echo(None));
    newcomer.network.introduce(inviter.id, &inviter.network.addresses());
    eventually(&[], "the newcomer is heard", async || newcomer.reaches(&inviter, 100).await).await;
}
