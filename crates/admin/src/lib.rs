//! What operators see of a node: the admin API, metrics, alerts and the dashboard.
//!
//! The command line and the dashboard are both clients of the one API, and judge nothing themselves. Every verdict is
//! reached in `health`, by pure functions of what the nodes report.

mod activity;
mod alerts;
pub mod api;
mod client;
mod front;
mod health;
mod inquiry;
mod metrics;
mod own_acts;
mod routes;
mod unlogged;
pub mod words;

use std::{sync::Arc, time::Duration};

use cobble_activity::Activity;
use cobble_cluster::{Cluster, Program};
use cobble_model::NodeId;
use cobble_objects::Objects;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use prometheus_client::{encoding::text, registry::Registry};
use tokio::net::TcpListener;

use crate::{
    health::{Progress, Sampled, Verdict},
    unlogged::Unlogged,
};

pub use alerts::webhook::Webhook;
pub use client::{Client, ClientError, escaped};
pub use front::Front;
pub use health::{AilingDisk, History};
pub use unlogged::UnloggedAct;

/// What only the real node can tell: the cluster knows its disks and network through narrower interfaces.
pub trait Machine: Send + Sync + 'static {
    fn host_name(&self) -> &str;

    /// The release of the running program.
    fn release(&self) -> &str;

    /// The program in the place of the running one, if it is of another release.
    fn installed_program(&self) -> BoxFuture<'static, Option<Program>>;

    /// What was last saved, unless it is lost. This and the next block their thread.
    fn load_history(&self) -> Option<History>;

    fn save_history(&self, history: &History);

    /// This and the next block their thread.
    fn load_unlogged(&self) -> Vec<(u64, UnloggedAct)>;

    /// `None` removes the act with this number.
    fn save_unlogged(&self, number: u64, act: Option<&UnloggedAct>);

    fn disks(&self) -> Vec<api::Disk>;

    fn block_disks(&self) -> Vec<api::BlockDisk>;

    /// This and the next block their thread. They return the disk's path as it is listed, or what is wrong.
    fn add_disk(&self, disk: api::NewDisk) -> Result<String, String>;

    fn drain_disk(&self, drain: api::Drain) -> Result<String, String>;

    /// Each disk's path, and whether it is encrypted, if that can be told. It blocks its thread.
    fn encryption(&self) -> Vec<(String, Option<bool>)>;

    /// By their latest SMART values.
    fn ailing_disks(&self) -> Vec<AilingDisk>;

    /// Since this node started, headers included.
    fn bytes_sent_to(&self, peer: NodeId) -> u64;

    /// Whether calls to this peer go by way of another node.
    fn is_relayed_to(&self, peer: NodeId) -> bool;

    /// Those of the peers that answer at an address on one of this machine's own networks, loopback aside.
    fn on_link(&self, peers: Vec<NodeId>) -> Vec<NodeId>;

    /// How long a synced write of entries has lately taken.
    fn sync_time(&self) -> Duration;

    /// How long a read of a small object that is not in memory has lately taken, with its time in the disk's queue.
    fn read_time(&self) -> Duration;

    /// Another S3 store, or what is wrong with its address.
    fn connect(&self, address: cobble_import::Address) -> Result<Arc<dyn cobble_import::Source>, String>;

    /// The same for the place of an export.
    fn shelf(&self, address: cobble_import::Address) -> Result<Arc<dyn cobble_export::Shelf>, String>;

    /// Why S3 would make no bucket of this name, if so.
    fn check_bucket_name(&self, name: &str) -> Result<(), String>;

    /// How many reads of small objects have missed the cache since the start.
    fn cache_misses(&self) -> u64;

    /// How many bodies the row store can find without its index.
    fn places_in_memory(&self) -> u64;
}

pub struct Admin {
    cluster: Arc<Cluster>,
    objects: Arc<Objects>,
    front: Front,
    activity: Arc<Activity>,
    machine: Box<dyn Machine>,
    registry: Registry,
    progress: Mutex<Progress>,
    sampled: Mutex<Sampled>,
    history: Mutex<History>,
    unlogged: Unlogged,
    shared_verdict: Shared<Verdict>,
    shared_trends: Shared<api::Trends>,
    shared_metrics: Shared<bytes::Bytes>,
    /// Each of the cluster's own acts holds it for reading until it is in the audit log or on the disk.
    unsaved_acts: Arc<tokio::sync::RwLock<()>>,
}

/// An answer for which every site was asked, and when. Those who want it meanwhile wait for the same one.
type Shared<T> = tokio::sync::Mutex<Option<(tokio::time::Instant, T)>>;

impl Admin {
    /// `registry` holds the metrics of the other crates.
    pub fn new(
        cluster: Arc<Cluster>,
        objects: Arc<Objects>,
        front: Front,
        activity: Arc<Activity>,
        machine: impl Machine,
        registry: Registry,
    ) -> Arc<Self> {
        let (machine, (unlogged, changes)) = (Box::new(machine), Unlogged::new());
        let admin = Arc::new(Self {
            cluster,
            objects,
            front,
            activity,
            history: Mutex::new(machine.load_history().unwrap_or_default()),
            unlogged,
            machine,
            registry,
            progress: Mutex::default(),
            sampled: Mutex::default(),
            shared_verdict: Default::default(),
            shared_trends: Default::default(),
            shared_metrics: Default::default(),
            unsaved_acts: Default::default(),
        });
        let whole_at = admin.history.lock().whole_at;
        whole_at.inspect(|&at| admin.cluster.inherit_lateness(admin.cluster.now().since(at)));
        let reporter = Arc::downgrade(&admin);
        admin.cluster.report_with(move |depth| reporter.upgrade()?.report(depth));
        let answerer = Arc::downgrade(&admin);
        admin.cluster.serve_admin_with(move |question| {
            let admin = answerer.upgrade();
            async { admin?.answer_about_trends(question).await }.boxed()
        });
        let answerer = Arc::downgrade(&admin);
        admin.cluster.answer_inquiries_with(move |question| {
            let admin = answerer.upgrade();
            async { admin?.answer_inquiry(question).await }.boxed()
        });
        let recorder = Arc::downgrade(&admin);
        admin.cluster.record_acts_with(move |action, subject, reason| {
            if let Some(admin) = recorder.upgrade() {
                admin.record_own_act(action, subject, reason);
            }
        });
        let recorder = Arc::downgrade(&admin);
        admin.objects.record_changes_with(move |change| {
            recorder.upgrade().inspect(|it| it.note_own_change(change));
        });
        let judge = Arc::downgrade(&admin);
        admin.front.names.judge_quorum_with(move || judge.upgrade().is_some_and(|admin| admin.can_serve()));
        admin.cluster.spawn(activity::keep_written(admin.clone()));
        admin.cluster.spawn(health::keep_sampling(admin.clone()));
        admin.cluster.spawn(unlogged::keep_files(admin.clone(), changes));
        admin
    }

    /// Has operators and sites' contacts told of what lasts. This node calls `own`, and the cluster's webhook in its turn.
    pub fn start_alerts(self: &Arc<Self>, own: Option<Webhook>) {
        self.cluster.spawn(alerts::webhook::run_for_cluster(self.clone()));
        self.cluster.spawn(alerts::contacts::run(self.clone()));
        if let Some(webhook) = own {
            self.cluster.spawn(alerts::webhook::run(self.clone(), webhook));
        }
    }

    /// For a stop. A stalled disk may cost it the end of the log of changes.
    pub async fn save_all(self: &Arc<Self>) {
        const PATIENCE: Duration = Duration::from_secs(2);
        let rest = futures::future::join(self.write_activity(true), self.unsaved_acts.write());
        let _ = futures::join!(self.save_history(), tokio::time::timeout(PATIENCE, rest));
    }

    pub(crate) async fn save_history(self: &Arc<Self>) {
        self.note_lateness(self.verdict_alone().safety);
        let (admin, history) = (self.clone(), self.history.lock().clone());
        let _ = tokio::task::spawn_blocking(move || admin.machine.save_history(&history)).await;
    }

    /// Serves the admin port for as long as the node runs.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, token: String) -> std::io::Result<()> {
        // As a service, the routes are built once. A bare router builds them again for each connection.
        axum::serve(listener, routes::router(self, &token).into_make_service()).await
    }

    /// What the other crates have registered, in Prometheus's text format.
    fn registered_metrics(&self) -> String {
        let mut metrics = String::new();
        text::encode_registry(&mut metrics, &self.registry).expect("a string takes any text");
        metrics
    }
}
