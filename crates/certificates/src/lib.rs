//! Certificates for HTTPS, from files or from an ACME authority, and the choice of one for a handshake.
//!
//! | What | Where it lies | Who has its private key |
//! |---|---|---|
//! | From files | where the node's settings say | that node |
//! | For the cluster's own names, and the ACME account | a register | every node |
//! | For a member's domain | an entry | its three replicas, and in memory whoever has served it |
//!
//! `renewal` says who orders, `schedule` when, and `authority` how. Until an operator sets `acme_email`, nothing here
//! sends a packet.

mod authority;
mod client;
mod files;
mod pem;
mod renewal;
mod schedule;
mod store;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use cobble_cluster::{Cluster, Result};
use cobble_model::record;
use cobble_names::{Names, Register};
use cobble_objects::Objects;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustls::sign::CertifiedKey;

use self::{
    authority::SavedAccount,
    files::Files,
    pem::{Loaded, Pem},
    renewal::Progress,
    store::Store,
};
pub use self::{
    client::{https_agent, tls_trusting},
    files::{FilePair, FileStatus},
    pem::{Validity, provider},
    renewal::Summary,
    schedule::Status,
};

/// What an authority asks a member's domain for. A token follows.
pub const CHALLENGE_PATH: &str = "/.well-known/acme-challenge/";
/// Members' certificates that a node keeps in memory, at about 4 kB each.
const CACHED: usize = 4096;

record!(const PROGRESS: Progress = "progress of certificate orders");
record!(const ACCOUNT: Option<SavedAccount> = "ACME account");
record!(const STATUS: Status = "certificate status");
record!(const PEM: Option<Pem> = "certificate");

/// What the store held for a member's domain.
struct Fetched {
    loaded: Option<Loaded>,
    /// Of the [`Progress`] register, which changes after every order.
    version: AtomicU64,
}

pub struct Certificates {
    cluster: Arc<Cluster>,
    objects: Arc<Objects>,
    names: Arc<Names>,
    files: Arc<Files>,
    store: Store,
    progress: Register<Progress>,
    account: Register<Option<SavedAccount>>,
    wildcard: Register<Option<Pem>>,
    /// With the version of `wildcard` that it was made from.
    loaded_wildcard: Mutex<(u64, Option<Loaded>)>,
    fetched: Cache<String, Arc<Fetched>>,
}

impl Certificates {
    pub fn start(cluster: Arc<Cluster>, objects: Arc<Objects>, names: Arc<Names>, files: Vec<FilePair>) -> Arc<Self> {
        let certificates = Arc::new(Self {
            files: Files::watch(files),
            store: Store(cluster.clone()),
            progress: Register::new(&cluster, "acme/progress", PROGRESS),
            account: Register::new(&cluster, "acme/account", ACCOUNT),
            wildcard: Register::new(&cluster, "acme/wildcard", PEM),
            loaded_wildcard: Mutex::default(),
            fetched: Cache::new(CACHED),
            cluster,
            objects,
            names,
        });
        certificates.cluster.spawn(renewal::run(certificates.clone()));
        certificates
    }

    /// The cluster's time, in seconds since 1970.
    pub fn now(&self) -> u64 {
        self.cluster.now().seconds()
    }

    /// For a client that asks for `host`, in lower case: the first that covers it and has not expired, with files
    /// first. Failing that any, so that the client can say what is wrong.
    pub async fn choose(self: &Arc<Self>, host: &str) -> Option<Arc<CertifiedKey>> {
        let (mut candidates, now): (Vec<_>, _) = (self.files.loaded().chain(self.wildcard()).collect(), self.now());
        let flaws = |it: &Loaded| (!it.covers(host), it.validity.until < now);
        if let Some(fit) = candidates.iter().find(|it| flaws(it) == (false, false)) {
            return Some(fit.key.clone());
        }
        if self.objects.known_bucket_at(host).is_some() {
            candidates.extend(self.of_member(host).await);
        }
        candidates.into_iter().min_by_key(flaws).map(|it| it.key)
    }

    fn wildcard(&self) -> Option<Loaded> {
        let (mut loaded, version) = (self.loaded_wildcard.lock(), self.wildcard.version());
        if loaded.0 != version {
            *loaded = (version, self.wildcard.cached().and_then(|pem| pem.load().ok()));
        }
        loaded.1.clone()
    }

    /// A node's first handshake for a name waits for one quorum read. After that it is read again in the background.
    async fn of_member(self: &Arc<Self>, host: &str) -> Option<Loaded> {
        let version = self.progress.version();
        let is_useless = |held: &Arc<Fetched>| {
            held.version.load(Relaxed) != version
                && held.loaded.as_ref().is_none_or(|it| it.validity.until < self.now())
        };
        self.fetched.remove_if(host, is_useless);
        let held = self.fetched.get_or_insert_async(host, self.fetch(host)).await.ok()?;
        if held.version.swap(version, Relaxed) != version {
            let (certificates, host, held) = (self.clone(), host.to_owned(), held.clone());
            self.cluster.spawn(async move {
                match certificates.fetch(&host).await {
                    Ok(fresh) => certificates.fetched.insert(host, fresh),
                    Err(_) => held.version.store(0, Relaxed),
                }
            });
        }
        held.loaded.clone()
    }

    async fn fetch(&self, host: &str) -> Result<Arc<Fetched>> {
        let version = self.progress.version().into();
        Ok(Arc::new(Fetched { loaded: self.store.get(host).await?.1.and_then(|pem| pem.load().ok()), version }))
    }

    /// The answer to a request under [`CHALLENGE_PATH`], if the cluster orders certificates for that host.
    pub fn answer_challenge(&self, host: &str, token: &str) -> Option<String> {
        let is_token = !token.is_empty() && token.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it));
        let is_ours = self.names.settings().acme_email.is_some() && self.objects.known_bucket_at(host).is_some();
        self.account.cached().filter(|_| is_token && is_ours).map(|account| format!("{token}.{}", account.thumbprint))
    }

    fn wanted(&self) -> Vec<String> {
        let own = self.names.settings().domain.as_ref().map(|domain| format!("*.{domain}"));
        own.into_iter().chain(self.objects.domains()).collect()
    }

    /// This node's own.
    pub fn files(&self) -> Vec<FileStatus> {
        self.files.statuses()
    }

    /// Of those that the cluster has ordered. It takes no trip.
    pub fn summary(&self) -> Summary {
        self.progress.cached().summary
    }

    /// All that the cluster has ordered, by quorum.
    pub async fn list(&self) -> Result<Vec<Status>> {
        self.store.list().await
    }

    /// Has a certificate ordered now, whatever its age and its failures. Returns false if the cluster wants none of
    /// that name.
    pub async fn renew(&self, name: &str) -> Result<bool> {
        if !self.wanted().iter().any(|wanted| wanted == name) {
            return Ok(false);
        }
        let (mut status, pem) = self.store.get(name).await?;
        status.make_due();
        self.store.put(&status, &pem).await?;
        self.request(|_| {}).await.map(|()| true)
    }

    /// Has the account closed, and it and every certificate replaced, with new keys.
    pub async fn replace_all(&self) -> Result<()> {
        let generation = rand::random();
        self.request(|progress| progress.generation = generation).await
    }

    async fn request(&self, change: impl Fn(&mut Progress) + Send + Sync) -> Result<()> {
        let edit = |mut progress: Progress| {
            progress.requests += 1;
            change(&mut progress);
            Some(progress)
        };
        self.progress.change(edit).await.map(drop)
    }
}
