//! How members find a live site by one name.
//!
//! | Module | What it decides |
//! |---|---|
//! | `settings` | What operators have set for the whole cluster |
//! | `sites` | Which sites can serve, at which addresses, and which of them go into an answer |
//! | `dns` | What the cluster's DNS zone holds, and whether its parent leads here |
//! | `ports` | Which of the public ports are open |
//! | `balance` | Which node of a site gets a member's connection |
//!
//! All of it only steers. A wrong choice costs a member time, and the node that it leads to still answers by quorum or
//! not at all. Until an operator sets a domain, nothing here opens a port or sends a packet.

mod balance;
mod calls;
mod dns;
mod ports;
mod register;
mod settings;
mod sites;
mod tcp;

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cobble_cluster::{Cluster, delays};
use cobble_model::{NodeId, record};
use cobble_objects::Objects;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use self::{calls::NameCall, ports::Listeners, settings::is_within, sites::Sites};

#[cfg(any(test, feature = "fuzz"))]
pub use self::dns::fuzz;
pub use self::{
    balance::{Balancer, Carrier, FRESH_FOR, Share, is_handover},
    dns::delegation::Delegate,
    ports::{Arrivals, PublicPorts, listen},
    register::Register,
    settings::{InvalidSetting, MailSettings, PageUrl, ProviderSettings, Settings, SiteSettings, Stored, host},
    sites::{Condition, Endpoint, HEALTH_PATH, healthy_body},
    tcp::{TcpInfo, has_hung_up},
};

/// After running out of file descriptors, for instance.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

record!(const TEXTS: Vec<(String, String)> = "TXT records");

/// How often the node looks at its copy of the settings, and at what its checks have shown.
const TICK: Duration = Duration::from_millis(500);
/// A node that has had a quorum for this long has been told what it missed.
const GOSSIP_TAKES: Duration = Duration::from_secs(10);
/// A look at the parent zone is about 2 kB.
const DELEGATION_CHECKED_EVERY: Duration = Duration::from_secs(600);

/// Where a node's packets come from.
pub type Locator = Arc<dyn Fn(NodeId) -> Option<IpAddr> + Send + Sync>;

/// What this node's own file says.
pub struct Local {
    pub settings: Settings,
    /// The public ports are opened on the same IP address.
    pub s3: SocketAddr,
    pub ports: PublicPorts,
}

#[derive(Debug, thiserror::Error)]
pub enum ChangeError {
    #[error(transparent)]
    Invalid(#[from] InvalidSetting),
    #[error(transparent)]
    Cluster(#[from] cobble_cluster::Error),
}

pub struct Names {
    cluster: Arc<Cluster>,
    objects: Arc<Objects>,
    local: Settings,
    stored: Register<Stored>,
    /// With the version of `stored` that it was made from.
    settings: RwLock<(Option<u64>, Arc<Settings>)>,
    /// Host names and their TXT values.
    texts: Register<Vec<(String, String)>>,
    sites: Sites,
    balancer: Balancer,
    has_quorum: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    last_quorum_check: Mutex<Option<(Instant, bool)>>,
    last_served: Mutex<Option<Instant>>,
    serving_since: Mutex<Option<Instant>>,
    delegation: Mutex<Option<Vec<Delegate>>>,
    queries: AtomicU64,
}

impl Names {
    pub fn start(cluster: Arc<Cluster>, objects: Arc<Objects>, local: Local, locate: Locator) -> (Arc<Self>, Arrivals) {
        let names = Arc::new(Self {
            cluster: cluster.clone(),
            objects,
            local: local.settings,
            stored: Register::new(&cluster, delays::SETTINGS_NAME, delays::SETTINGS),
            settings: RwLock::default(),
            texts: Register::new(&cluster, "acme/challenges", TEXTS),
            sites: Sites::new(cluster.clone(), locate.clone()),
            balancer: Balancer::new(cluster.clone(), locate, local.s3),
            has_quorum: OnceLock::new(),
            last_quorum_check: Mutex::default(),
            last_served: Mutex::default(),
            serving_since: Mutex::default(),
            delegation: Mutex::default(),
            queries: AtomicU64::new(0),
        });
        names.reload();
        let (listeners, arrivals) = Listeners::new(local.s3.ip(), local.ports);
        let answering = names.clone();
        cluster.serve_with(move |call| answering.clone().answer(call).boxed());
        cluster.spawn(names.clone().run(listeners));
        (names, arrivals)
    }

    /// What is in force on this node.
    pub fn settings(&self) -> Arc<Settings> {
        self.settings.read().1.clone()
    }

    /// What operators have set for the cluster, as far as this node has heard.
    pub fn stored(&self) -> Stored {
        self.stored.cached()
    }

    /// Sets some keys, and unsets those that have no value, all at once.
    pub async fn change(&self, changes: &BTreeMap<String, Option<String>>) -> Result<Stored, ChangeError> {
        for (key, value) in changes {
            value.as_ref().map_or(Ok(()), |value| Settings::check(key, value))?;
        }
        if let Some(Some(domain)) = changes.get("domain") {
            self.check_nobody_advertises_within(domain)?;
        }
        let edit = |mut stored: Stored| {
            stored.retain(|key, _| !changes.contains_key(key));
            stored.extend(changes.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))));
            Some(stored)
        };
        let stored = self.stored.change(edit).await?;
        self.reload();
        Ok(stored)
    }

    /// Nodes would need the cluster's DNS to find each other, and it needs them to have done so.
    fn check_nobody_advertises_within(&self, domain: &str) -> Result<(), InvalidSetting> {
        let mut addresses = self.cluster.nodes().into_iter().flat_map(|node| node.addresses);
        let is_ours = |address: &String| address.rsplit_once(':').is_some_and(|(host, _)| is_within(host, domain));
        let Some(address) = addresses.find(is_ours) else { return Ok(()) };
        let reason = format!(
            "a node advertises {address}, and the cluster cannot answer for that name before its nodes have met. Give \
             the cluster a subdomain, or change `advertise` in that node's cobble.toml"
        );
        Err(InvalidSetting { key: "domain".into(), reason })
    }

    /// Replaces the DNS zone's TXT records. When it returns, every name server that answers serves them.
    pub async fn publish_texts(&self, texts: Vec<(String, String)>) -> cobble_cluster::Result<()> {
        self.texts.change(|_| Some(texts.clone())).await.map(drop)
    }

    /// The TXT values of a host name, or `None` if this node may have missed a change of them. An authority would
    /// believe old ones, and fail the order.
    fn texts_of(&self, host: &str) -> Option<Vec<String>> {
        let has_long_served = self.serving_since.lock().is_some_and(|since| since.elapsed() > GOSSIP_TAKES);
        let texts = (self.cluster.is_caught_up() || has_long_served).then(|| self.texts.cached())?;
        Some(texts.into_iter().filter(|(name, _)| name == host).map(|(_, text)| text).collect())
    }

    /// The TXT values that the world's DNS has for a name, or `None` if it gives no answer.
    pub async fn resolve_texts(&self, name: &str) -> Option<Vec<String>> {
        dns::delegation::texts(self.settings().resolver, name).await
    }

    /// Says how to tell whether this node has a quorum. Only the first call counts.
    pub fn judge_quorum_with(&self, has_quorum: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_quorum.get_or_init(|| Box::new(has_quorum));
    }

    /// Whether members should be sent here. It is cheap enough for strangers to ask.
    pub fn is_serving(&self) -> bool {
        let mut last = self.last_quorum_check.lock();
        last.take_if(|(at, _)| at.elapsed() >= TICK);
        last.get_or_insert_with(|| (Instant::now(), self.has_quorum.get().is_some_and(|has_quorum| has_quorum()))).1
    }

    /// Whether the name may have led here within this time.
    pub fn has_served_within(&self, time: Duration) -> bool {
        self.last_served.lock().is_some_and(|at| at.elapsed() < time)
    }

    /// This node's site, as it stands in host names.
    pub fn site(&self) -> String {
        self.sites.here()
    }

    /// Whether members, resolvers or other nodes reach the cluster itself by this host name, which is in lower case.
    pub fn is_own_host(&self, host: &str) -> bool {
        let is_it = |address: &String| address.rsplit_once(':').is_some_and(|(it, _)| it.eq_ignore_ascii_case(host));
        self.settings().is_own_host(host) || self.cluster.nodes().iter().any(|node| node.addresses.iter().any(is_it))
    }

    /// Any site's name, as it stands in host names.
    pub fn label(&self, site: &str) -> String {
        self.sites.label(site)
    }

    pub fn balancer(&self) -> &Balancer {
        &self.balancer
    }

    /// As of the last checks.
    pub fn endpoints(&self) -> Arc<[Endpoint]> {
        self.sites.endpoints()
    }

    /// As of the last check, if the parent zone could be asked.
    pub fn delegation(&self) -> Option<Vec<Delegate>> {
        self.delegation.lock().clone()
    }

    /// DNS queries that this node has answered since it started.
    pub fn queries(&self) -> u64 {
        self.queries.load(Relaxed)
    }

    /// Checks every site and the delegation afresh, which takes a few seconds if any is silent.
    pub async fn check_now(&self) {
        let settings = self.settings();
        if settings.domain.is_some() {
            self.sites.check_all(&settings).await;
        }
        self.check_delegation().await;
    }

    async fn check_delegation(&self) {
        let settings = self.settings();
        let Some(domain) = &settings.domain else { return };
        self.sites.refresh(&settings, self.is_serving());
        let (here, endpoints) = (self.site(), self.endpoints());
        let own: Vec<_> = endpoints.iter().filter(|it| it.site == here).map(|it| it.address).collect();
        *self.delegation.lock() = dns::delegation::look_up(domain, &own).await;
    }

    fn reload(&self) {
        let version = Some(self.stored.version());
        if self.settings.read().0 != version {
            *self.settings.write() = (version, Arc::new(self.local.clone().with(&self.stored())));
            *self.delegation.lock() = None;
        }
    }

    async fn answer(self: Arc<Self>, call: Bytes) -> Option<Bytes> {
        match calls::QUESTION.decode(&call).ok()? {
            NameCall::Check(site) if site == self.site() => None,
            NameCall::Check(site) => Some(sites::VERDICTS.encode(&self.sites.check(&site, &self.settings()).await)),
            NameCall::Handover => Some(balance::RECEIVER.encode(&self.balancer.own)),
            NameCall::Acknowledged(ticket) => {
                Some(balance::ACKNOWLEDGED.encode(&self.balancer.acknowledged(ticket).await))
            }
        }
    }

    async fn run(self: Arc<Self>, mut listeners: Listeners) {
        let (mut started, mut delegation_due) = (BTreeMap::new(), Instant::now() + DELEGATION_CHECKED_EVERY / 10);
        loop {
            self.reload();
            listeners.follow(&self).await;
            sleep(TICK).await;
            let settings = self.settings();
            if settings.domain.is_none() {
                continue;
            }
            let is_serving = self.is_serving();
            if is_serving {
                *self.last_served.lock() = Some(Instant::now());
                self.serving_since.lock().get_or_insert_with(Instant::now);
            } else {
                *self.serving_since.lock() = None;
            }
            self.sites.refresh(&settings, is_serving);
            for site in self.sites.take_due(&mut started) {
                let (names, settings) = (self.clone(), settings.clone());
                tokio::spawn(async move { names.sites.check(&site, &settings).await });
            }
            if delegation_due <= Instant::now() {
                delegation_due = Instant::now() + DELEGATION_CHECKED_EVERY;
                let names = self.clone();
                tokio::spawn(async move { names.check_delegation().await });
            }
        }
    }
}
