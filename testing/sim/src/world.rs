//! The machines of a simulated cluster, and what can happen to them.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use cobble_cluster::{Cluster, Contact, Origin, Settings, Token, TrustList, Tuning};
use cobble_host::{Class, Host, priority::Urgency};
use cobble_model::{Format, NodeId, Site};
use cobble_objects::Objects;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tracing::info;

use crate::{
    Failure, Setup,
    custody::Custody,
    fake::{Calls, Clock, Dice, Disk, Image, Network, Process, Trap},
    record::Record,
    trail::Trail,
};

const CAPACITY: u64 = 1 << 40;
/// How long [`World::until`] waits, and how often it looks.
pub(crate) const PATIENCE: Duration = Duration::from_secs(600);
const GLANCE: Duration = Duration::from_millis(200);

struct Machine {
    site: Site,
    capacity: u64,
    origin: Origin,
    trust_list: Option<TrustList>,
    /// What the node keeps beside its data folders, so that an empty disk finds its cluster.
    known: Vec<Contact>,
    lineage: u64,
    /// The formats that its release reads.
    formats: RangeInclusive<Format>,
    /// Each of its processes forks it.
    dice: Dice,
    disk: Arc<Disk>,
    clock: Arc<Clock>,
    process: Option<Arc<Process>>,
    /// Set once the process has started up.
    cluster: Option<Arc<Cluster>>,
    objects: Option<Arc<Objects>>,
    is_set_aside: bool,
}

/// A handle on one run. Nodes are numbered in the order of their making, and an id's debug form shows that number.
#[derive(Clone)]
pub struct World {
    setup: Arc<Setup>,
    dice: Dice,
    began: Instant,
    net: Arc<Network>,
    machines: Arc<Mutex<BTreeMap<NodeId, Machine>>>,
    pub(crate) record: Arc<Mutex<Record>>,
    pub(crate) custody: Arc<Mutex<Custody>>,
    /// That of the request which is just being started, if anybody follows it.
    trail: Arc<Mutex<Option<Trail>>>,
    /// Who makes the requests that go through this handle.
    member: u64,
}

impl World {
    pub(crate) fn new(setup: Setup) -> Self {
        let dice = Dice::new(setup.seed);
        let net = Network::new(dice.of("network"), cobble_cluster::message_name);
        let began = Instant::now();
        let record = Record::new(began, setup.sites);
        Self {
            setup: setup.into(),
            dice,
            began,
            net,
            machines: Arc::default(),
            record,
            custody: Arc::default(),
            trail: Arc::default(),
            member: 0,
        }
    }

    /// What an operator does on the first day.
    pub(crate) async fn found(&self) {
        let dice = self.dice.of("founding");
        let origin = Origin { cluster: dice.within(0..=u64::MAX), partitions: self.setup.partitions, token: None };
        let founder = self.install(0, origin);
        self.restart(founder).await;
        let sites = (0..self.setup.sites).flat_map(|site| vec![site; self.setup.nodes_per_site]);
        futures::future::join_all(sites.skip(1).map(|site| self.add_node(site))).await;
        let all_met = async || self.nodes().iter().all(|&node| self.cluster(node).nodes().len() == self.nodes().len());
        self.until("all nodes know each other", all_met).await;
        if !self.setup.has_layout {
            return;
        }
        self.apply_layout(dice.pick(&self.nodes())).await.expect("a first layout");
        self.until("every node is ready", async || self.nodes().into_iter().all(|node| self.is_ready(node))).await;
        // The cluster chooses its first format meanwhile.
        self.wait(1).await;
        let awaits = |node| (0..self.setup.sites).any(|site| self.cluster(node).awaits_witness(&self.site_name(site)));
        self.until("every stamp clock has its witnesses", async || !self.nodes().into_iter().any(awaits)).await;
    }

    fn install(&self, site: usize, origin: Origin) -> NodeId {
        let mut machines = self.machines.lock();
        let dice = self.dice.of(format_args!("machine {}", machines.len()));
        let mut id = NodeId(std::array::from_fn(|_| dice.within(0..=u8::MAX)));
        id.0[..4].copy_from_slice(&(machines.len() as u32).to_be_bytes());
        let (disk, clock) = (Disk::new(dice.of("disk")), Arc::new(Clock::new(self.began)));
        Custody::watch(&self.custody, id, &disk);
        let site_name = self.site_name(site);
        machines.insert(
            id,
            Machine {
                site: site_name,
                capacity: CAPACITY,
                origin,
                trust_list: None,
                known: Vec::new(),
                lineage: 0,
                formats: Format::OLDEST..=self.setup.tuning.newest_format,
                dice,
                disk,
                clock,
                process: None,
                cluster: None,
                objects: None,
                is_set_aside: false,
            },
        );
        id
    }

    /// Starts a new node in an old or a new site, and waits until the node that invited it lists it. It holds nothing
    /// until a layout says so.
    pub async fn add_node(&self, site: usize) -> NodeId {
        let host = self.nodes().into_iter().find(|&node| self.is_running(node)).expect("a running node");
        self.add_node_through(host, site).await
    }

    pub async fn add_node_through(&self, host: NodeId, site: usize) -> NodeId {
        let invitation = self.on(host, |cluster| async move { cluster.invite(1, PATIENCE).await });
        let node = self.join(site, invitation.await.expect("an invitation")).await;
        let is_known_node = async || self.cluster(host).nodes().iter().any(|member| member.id == node);
        self.until("the new node is a member", is_known_node).await;
        node
    }

    /// Starts a new node, whether or not its token lets it in.
    pub async fn join(&self, site: usize, token: Token) -> NodeId {
        let node =
            self.install(site, Origin { cluster: token.cluster, partitions: token.partitions, token: Some(token) });
        self.restart(node).await;
        node
    }

    /// `cobble reclaim accept` on this node.
    pub async fn accept_trust_list(&self, node: NodeId, trust_list: &TrustList) {
        self.crash(node);
        let known = trust_list.nodes.iter().map(Contact::from).collect();
        self.machine(node, |machine| (machine.trust_list, machine.known) = (Some(trust_list.clone()), known));
        self.restart(node).await;
    }

    /// Edits the node's settings and restarts it.
    pub async fn set_capacity(&self, node: NodeId, capacity: u64) {
        self.machine(node, |machine| machine.capacity = capacity);
        self.restart(node).await;
    }

    /// Changes the node's `zone` and restarts it.
    pub async fn move_to_site(&self, node: NodeId, site: usize) {
        let site = self.site_name(site);
        self.machine(node, |machine| machine.site = site);
        self.restart(node).await;
    }

    /// Restarts the node with a release that reads these formats. It stays down if that refuses its disk.
    pub async fn install_release(&self, node: NodeId, formats: RangeInclusive<Format>) {
        self.machine(node, |machine| machine.formats = formats);
        self.restart(node).await;
    }

    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// The scenario's own stream, which no link, disk or node draws from.
    pub fn dice(&self) -> &Dice {
        &self.dice
    }

    pub fn net(&self) -> &Network {
        &self.net
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.machines.lock().iter().filter(|(_, machine)| !machine.is_set_aside).map(|(&node, _)| node).collect()
    }

    /// Crashes the node and leaves it out of [`Self::nodes`], so that nothing starts it or waits for it.
    pub(crate) fn set_aside(&self, node: NodeId) {
        self.crash(node);
        self.machine(node, |machine| machine.is_set_aside = true);
    }

    pub(crate) async fn bring_back(&self, node: NodeId) {
        if self.machine(node, |machine| std::mem::take(&mut machine.is_set_aside)) {
            self.restart(node).await;
        }
    }

    pub fn nodes_except(&self, excepted: &[NodeId]) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|node| !excepted.contains(node)).collect()
    }

    pub fn site_name(&self, site: usize) -> Site {
        Site::from(format!("site{site}").as_str())
    }

    pub fn site_of(&self, node: NodeId) -> Site {
        self.machine(node, |machine| machine.site.clone())
    }

    /// The nodes of one site.
    pub fn site(&self, site: usize) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.site_of(node) == self.site_name(site)).collect()
    }

    fn machine<T>(&self, node: NodeId, look: impl FnOnce(&mut Machine) -> T) -> T {
        look(self.machines.lock().get_mut(&node).expect("a node of this world"))
    }

    pub fn disk(&self, node: NodeId) -> Arc<Disk> {
        self.machine(node, |machine| machine.disk.clone())
    }

    pub fn clock(&self, node: NodeId) -> Arc<Clock> {
        self.machine(node, |machine| machine.clock.clone())
    }

    /// Whether the node has started up and not crashed since. It may be paused.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.machine(node, |machine| machine.cluster.is_some())
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        self.is_running(node) && self.cluster(node).is_ready()
    }

    /// For looking at a running node. Anything that waits belongs in [`World::on`], where faults reach it.
    pub fn cluster(&self, node: NodeId) -> Arc<Cluster> {
        self.machine(node, |machine| machine.cluster.clone()).unwrap_or_else(|| panic!("{node:?} is not running"))
    }

    pub fn objects(&self, node: NodeId) -> Arc<Objects> {
        self.machine(node, |machine| machine.objects.clone()).unwrap_or_else(|| panic!("{node:?} is not running"))
    }

    /// Starts `work` inside a node at once. It freezes and dies with the node, and need not be awaited.
    pub fn on<T, E, F, W>(&self, node: NodeId, work: W) -> impl Future<Output = Result<T, Failure>> + use<T, E, F, W>
    where
        W: FnOnce(Arc<Cluster>) -> F,
        F: Future<Output = Result<T, E>> + Send + 'static,
        T: Send + 'static,
        E: Into<Failure> + Send + 'static,
    {
        let running = self.machine(node, |machine| machine.process.clone().zip(machine.cluster.clone()));
        let trail = self.trail.lock().take().unwrap_or_else(|| Trail::new(&[]));
        let started = running.map(|(process, cluster)| process.run(trail.follow(Box::pin(work(cluster)))));
        async { started.ok_or(Failure::Down)?.await.ok_or(Failure::Down)?.map_err(Into::into) }
    }

    /// The same, for a member's request, which takes its turn at the node's door and gets a priority there.
    pub(crate) fn through_the_door<T, E, F, W>(
        &self,
        node: NodeId,
        work: W,
    ) -> impl Future<Output = Result<T, Failure>> + use<T, E, F, W>
    where
        W: FnOnce(Arc<Cluster>) -> F,
        F: Future<Output = Result<T, E>> + Send + 'static,
        T: Send + 'static,
        E: Into<Failure> + From<cobble_cluster::Error> + Send + 'static,
    {
        let member = self.member;
        self.on(node, move |cluster| {
            let (cpu, request) = (cluster.cpu().clone(), Box::pin(work(cluster)));
            async move { Urgency::request(Some(cpu.enter(cpu.count_request(member)).await?), request).await }
        })
    }

    /// A handle whose requests count as another member's where nodes share out their time.
    #[must_use]
    pub fn for_member(&self, member: u64) -> Self {
        Self { member, ..self.clone() }
    }

    /// Has the one request that `start` starts leave its branches in `trail`.
    pub(crate) fn following<T>(&self, trail: &Trail, start: impl FnOnce() -> T) -> T {
        *self.trail.lock() = Some(trail.clone());
        start()
    }

    /// Cuts the node's power, if it is on.
    pub fn crash(&self, node: NodeId) {
        let (process, cluster) = self.machine(node, |machine| (machine.process.take(), machine.cluster.take()));
        let Some(process) = process else { return };
        info!("{node:?} loses power");
        process.kill();
        self.custody.lock().running.remove(&node);
        self.machine(node, |machine| machine.objects = None);
        self.net.detach(node);
        self.disk(node).lose_power();
        if let Some(contacts) = cluster.map(|cluster| cluster.contacts()).filter(|contacts| contacts.len() > 1) {
            self.machine(node, |machine| machine.known = contacts);
        }
    }

    /// Crashes the node if it is on, and starts it. It stays down if it cannot start, as on a full disk.
    pub async fn restart(&self, node: NodeId) {
        self.crash(node);
        info!("{node:?} starts");
        let (process, host, settings) = self.machine(node, |machine| {
            let span = tracing::error_span!(parent: None, "node", id = ?node);
            let process = Process::new(machine.dice.fork(), machine.clock.clone(), span);
            machine.process = Some(process.clone());
            let net = self.net.attach(node, machine.site.clone(), process.clone());
            let disk = machine.disk.mount(process.clone());
            let host = Host {
                runtime: process.clone(),
                net,
                was_full: machine.disk.was_full(),
                store: disk.clone(),
                blocks: disk,
            };
            let settings = Settings {
                id: node,
                site: machine.site.clone(),
                capacity: machine.capacity,
                origin: machine.origin.clone(),
                trust_list: machine.trust_list.clone(),
                known: machine.known.clone(),
                lineage: machine.lineage,
                labelled_format: *machine.formats.start(),
                tuning: Tuning { newest_format: *machine.formats.end(), ..self.setup.tuning.clone() },
            };
            (process, host, settings)
        });
        match process.run(Cluster::start(host, settings, cobble_objects::SCHEMA)).await {
            _ if process.is_dead() => {}
            Some(Ok(cluster)) => {
                self.custody.lock().running.insert(node, Arc::downgrade(&cluster));
                let objects = Objects::new(cluster.clone());
                self.machine(node, |machine| (machine.objects, machine.cluster) = (Some(objects), Some(cluster)));
            }
            Some(Err(_)) | None => self.crash(node),
        }
    }

    /// Crashes the node and empties its disk.
    pub fn wipe(&self, node: NodeId) {
        self.restore(node, Image::default());
    }

    /// Crashes the node and puts an earlier [`Disk::image`] in place of its disk.
    pub fn restore(&self, node: NodeId, image: Image) {
        self.crash(node);
        info!("{node:?} gets another disk, with {} rows", image.rows.len());
        self.custody.lock().rolled_back.extend((!image.rows.is_empty()).then_some(node));
        self.disk(node).tamper(|current| *current = image);
    }

    /// Restarts the node with what its store can still read. The rest is as it was in an `earlier` image.
    pub async fn salvage(&self, node: NodeId, earlier: &Image) {
        self.crash(node);
        self.disk(node).tamper(|image| image.salvage(earlier));
        self.restart(node).await;
    }

    /// As [`World::restore`], but file by file, so that the node can tell that it runs from a copy.
    pub fn restore_files(&self, node: NodeId, image: Image) {
        self.restore(node, image);
        self.machine(node, |machine| machine.lineage += 1);
    }

    /// Crashes the node and copies its folder as it is.
    pub fn move_folder(&self, node: NodeId) {
        self.crash(node);
        self.restore_files(node, self.disk(node).image());
    }

    pub fn pause(&self, node: NodeId) {
        info!("{node:?} freezes");
        self.machine(node, |machine| machine.process.clone()).inspect(|process| process.pause());
    }

    /// Until the node restarts or [heals](Self::heal), each step of one of its tasks takes its one core for this long.
    pub fn set_cpu_cost(&self, node: NodeId, step: Duration) {
        self.machine(node, |machine| machine.process.clone()).inspect(|process| process.set_cpu_cost(step));
    }

    /// How many such steps the node has taken since it started.
    pub fn steps(&self, node: NodeId) -> u64 {
        self.machine(node, |machine| machine.process.clone()).map_or(0, |process| process.steps())
    }

    pub fn resume(&self, node: NodeId) {
        info!("{node:?} thaws");
        self.machine(node, |machine| machine.process.clone()).inspect(|process| process.resume());
    }

    /// Silently cuts these nodes off from all others.
    pub fn isolate(&self, nodes: &[NodeId]) {
        info!("{nodes:?} are cut off");
        self.net.cut(nodes, &self.nodes_except(nodes));
    }

    /// Keeps replicas from mending each other until the trap is released, so that a scenario can make them differ.
    pub fn stop_repair(&self) -> Trap {
        self.net.hold(Calls::of_class(Class::Repair))
    }

    /// Ends every cut, choke, pause and disk fault, and starts every node that is off. Clocks and traps stay.
    pub async fn heal(&self) {
        info!("everything heals");
        self.net.heal();
        for node in self.nodes() {
            self.disk(node).mend();
            self.set_cpu_cost(node, Duration::ZERO);
            self.resume(node);
        }
        let stopped = self.nodes().into_iter().filter(|&node| !self.is_running(node));
        futures::future::join_all(stopped.map(|node| self.restart(node))).await;
    }

    /// Simulated time since the world was made.
    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub async fn wait(&self, seconds: u64) {
        sleep(Duration::from_secs(seconds)).await;
    }

    /// Waits for something that must happen within ten minutes.
    pub async fn until(&self, what: &str, mut is_so: impl AsyncFnMut() -> bool) {
        self.until_ok(async || if is_so().await { Ok(()) } else { Err(format!("still waiting until {what}")) }).await;
    }

    /// As [`World::until`], for a condition that can say what is still wrong.
    pub async fn until_ok<T>(&self, mut attempt: impl AsyncFnMut() -> Result<T, String>) -> T {
        let began = Instant::now();
        loop {
            match attempt().await {
                Ok(outcome) => return outcome,
                Err(wrong) => assert!(began.elapsed() < PATIENCE, "after {PATIENCE:?}: {wrong}"),
            }
            sleep(GLANCE.max(began.elapsed() / 10)).await;
        }
    }
}
