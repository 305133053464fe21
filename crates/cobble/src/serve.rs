//! `cobble serve`: wires the real disk, network and clock to the cluster, and puts S3 and the admin port in front.

use std::{net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use cobble_activity::Activity;
use cobble_admin::{Admin, Front, Webhook};
use cobble_certificates::Certificates;
use cobble_cluster::{Cluster, Contact, TrustList};
use cobble_model::Format;
use cobble_names::{Local, Names};
use cobble_objects::Objects;
use futures::{FutureExt, future::select};
use prometheus_client::{metrics::gauge::ConstGauge, registry::Registry};
use tokio::{
    net::TcpListener,
    signal::unix::{SignalKind, signal},
};

use crate::{
    folder::Folder,
    generation::Generation,
    last_run::LastRun,
    lineage::{self, Start},
    machine::RealMachine,
    memory, meta_disk, panics, rot,
    runtime::{self, Nap},
    settings::{Settings, WayIn},
};

/// How long requests in flight get to finish after SIGTERM. Nothing acknowledged depends on a clean stop.
const DRAIN_TIME: Duration = Duration::from_secs(5);
/// The `peers` file is checked after this long for each line in it: at once when new, and seldom when large.
const PEERS_PAUSE: Duration = Duration::from_millis(25);
const LABEL_CHECK_EVERY: Duration = Duration::from_secs(1);
const FOLDER_CHECK_EVERY: Duration = Duration::from_secs(1);
const COPY_CHECK_EVERY: Duration = Duration::from_millis(200);

/// What takes effect only at a start, so that nothing from before it is under way.
#[derive(Debug, thiserror::Error)]
enum Restart {
    #[error("this node has accepted a trust list")]
    TrustList,
    #[error("this node has new settings for joining")]
    Join,
    #[error("this node finds another folder or none in the place of its meta/")]
    Displaced,
    #[error("release {0} is installed, and it is this node's turn")]
    Upgrade(String),
}

impl Restart {
    /// Replaces this process with a new one, and so returns only an error.
    fn carry_out(&self) -> Result<()> {
        tracing::warn!("{self}, and starts again");
        Err(crate::program::start_again()).context("cannot start again")
    }
}

#[derive(clap::Args)]
pub struct Serve {
    /// The most threads that serve requests, instead of the number in cobble.toml
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Also stop when standard input closes, so that the node cannot outlive the program that started it
    // It leaves no node behind when its parent is killed outright, a gain that was not measured. It is off since a service's
    // input is closed from the start. Turn it on in a program that starts nodes. See `journal/decisions/operating.md`.
    #[arg(long)]
    supervised: bool,
}

impl Serve {
    pub fn run(self, folder: &Folder) -> Result<()> {
        memory::keep_lean();
        let settings = folder.settings()?;
        crate::logging::start();
        panics::on_fatal(|| std::process::abort());
        // Every client connection and block is a file, and the usual soft limit is 1,024.
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")?;

        let nap = Nap::default();
        let threads = self.threads.or(settings.threads);
        let outcome = runtime::run(threads, nap.clone(), self.serve(folder, settings, nap))?;
        if let Some(reason) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<Restart>()) {
            return reason.carry_out();
        }
        outcome.or_else(rot::start_again_after)
    }

    async fn serve(&self, folder: &Folder, settings: Settings, nap: Nap) -> Result<()> {
        let stop = stop_requested(self.supervised)?.shared();
        crate::program::note_stops()?;
        let (key, way_in) = (folder.key()?, settings.way_in());
        meta_disk::require(folder)?;
        let (_claim, labelled_format) = folder.claim(&key, settings.tuning.newest_format())?;
        let meta = folder.meta();
        let generation = Generation::new(meta.clone(), settings.generation_file.clone())?;
        let mut last_run = tokio::select! {
            biased;
            found = LastRun::find(folder, key.id(), generation.digest()) => found?,
            () = stop.clone() => return Ok(()),
        };
        let s3_port = listen(settings.s3_listen, "s3_listen")?;
        let admin_port = listen(settings.admin_listen, "admin_listen")?;

        let peers = folder.peers().unwrap_or_else(|error| {
            tracing::warn!("{error:#}, so this node calls only those that its store names; check this disk");
            Vec::new()
        });
        let machine = RealMachine::open(folder, &settings, &key, &peers).await?;
        let trust_list = folder.trust_list()?;
        if settings.doubt_every_start {
            lineage::end(&meta).with_context(|| format!("cannot write to {}", meta.display()))?;
        }
        last_run.check(machine.rows())?;
        let is_vouched_for = last_run.vouches_for(machine.rows());
        let Start { lineage, may_be_backup, record } = tokio::select! {
            biased;
            start = lineage::at_start(&meta, generation.digest(), is_vouched_for, machine.doubt_contents()) => start?,
            () = stop.clone() => return Ok(()),
        };
        meta_disk::note(folder);
        let run = last_run.note_start(lineage, record, machine.rows())?;
        if let Err(error) = generation.clone().watch() {
            tracing::debug!("cannot hear of snapshots: {error}");
        }
        let identity = cobble_cluster::Settings {
            id: key.id(),
            site: settings.site.as_str().into(),
            capacity: settings.capacity.0,
            origin: settings.origin()?,
            known: peers.iter().map(|(contact, _)| contact.clone()).collect(),
            trust_list: trust_list.clone(),
            lineage,
            labelled_format,
            tuning: settings.tuning.clone(),
        };
        let mut host = machine.host();
        host.net = generation.guard(host.net);
        let cluster = Cluster::start(host, identity, cobble_objects::SCHEMA)
            .await
            .map_err(|error| rot::diagnose(error, machine.rows().has_asked_for_salvage()))
            .with_context(|| format!("cannot start from {}", meta.display()))?;
        tokio::spawn(crate::spare_layout::keep_saved(folder.clone(), machine.host().store, cluster.clone()));
        tokio::spawn(rot::release_orphans(machine.clone(), cluster.clone()));
        if !may_be_backup {
            cluster.vouch_for_folder(settings.doubt_every_start);
        }
        tokio::spawn(clear_suspicion(cluster.clone(), folder.clone()));
        tokio::spawn(keep_label(cluster.clone(), machine.clone(), folder.clone(), labelled_format));
        tokio::spawn(crate::share::follow_disks(cluster.clone(), machine.disks.clone(), folder.clone()));
        tokio::spawn(nap.follow_round_trips(cluster.clone()));
        tokio::spawn(remember_peers(cluster.clone(), machine.clone(), folder.clone(), trust_list.clone(), peers));
        tokio::spawn(machine.clone().follow_sites(crate::cap::follow(folder.clone(), &settings), cluster.clone()));

        let mut registry = Registry::with_prefix("cobble");
        let memory_limit = ConstGauge::new(memory::limit());
        registry.register("memory_limit_bytes", "All the memory that this node may use", memory_limit);
        let objects = Objects::new(cluster.clone());
        let local = Local { settings: settings.s3.alone(), s3: settings.s3_listen, ports: settings.s3.public_ports };
        let (names, arrivals) = Names::start(cluster.clone(), objects.clone(), local, machine.locator());
        let certificates =
            Certificates::start(cluster.clone(), objects.clone(), names.clone(), settings.s3.certificates);
        let activity = Arc::new(Activity::new(&meta.join("activity")));
        let s3 = cobble_s3::Server::new(
            objects.clone(),
            names.clone(),
            certificates.clone(),
            machine.uplink(),
            activity.clone(),
            memory::limit(),
            &mut registry,
        );
        let front = Front { names, certificates };
        let admin = Admin::new(cluster.clone(), objects, front, activity, machine.clone(), registry);
        admin.start_alerts(settings.webhook.map(|url| Webhook::new(url, settings.webhook_delay)));
        tokio::spawn(admin.clone().serve(admin_port, folder.ensure_admin_token()?));

        let (release, site) = (env!("CARGO_PKG_VERSION"), settings.site);
        tracing::info!(release, node = ?key.id(), site, s3 = %settings.s3_listen, "serving");
        machine.rows().keep_warm();
        let (starting, warming) = (cluster.clone(), machine.clone());
        tokio::spawn(async move { starting.rest_after_start(|| warming.rows().is_warm()).await });
        let (turns, judge) = (cluster.clone(), admin.clone());
        let turn = async move { turns.until_turn_to_restart(&*judge).await }.boxed().shared();
        let (told_to_stop, stop) = (stop.clone(), select(stop, turn.clone()).map(drop).shared());
        let mut outcome = Ok(());
        tokio::select! {
            () = until_another_trust_list(folder, trust_list) => outcome = Err(Restart::TrustList.into()),
            () = until_another_way_in(folder, way_in, &cluster) => outcome = Err(Restart::Join.into()),
            wrong = cluster.until_wrong_partitions() => outcome = Err(wrong.into()),
            // Closing the store would write its index into the other folder.
            () = meta_disk::until_displaced(machine.rows()) => return Restart::Displaced.carry_out(),
            never = run.clone().follow_anchor() => match never {},
            error = rot::watch(&machine) => outcome = Err(error),
            () = s3.serve(s3_port, arrivals, stop.clone()) => {}
            () = stop.then(|()| tokio::time::sleep(DRAIN_TIME)) => {
                tracing::warn!("breaking off the requests still in flight");
            }
        }
        futures::join!(cluster.announce_stop(), admin.save_all());
        machine.close().await;
        if !cluster.may_wait_as_copy() {
            lineage::clear_suspicion(&meta);
        }
        run.stop();
        tracing::info!("stopped");
        match turn.peek().filter(|_| told_to_stop.now_or_never().is_none()) {
            Some(program) => outcome.and(Err(Restart::Upgrade(program.release.clone()).into())),
            None => outcome,
        }
    }
}

/// Resolves at SIGTERM or Ctrl-C, or, if `supervised`, when standard input closes.
pub fn stop_requested(supervised: bool) -> Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (closed, input_closed) = tokio::sync::oneshot::channel();
    if supervised {
        std::thread::spawn(move || closed.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink())));
    }
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            Ok(_) = input_closed => {}
        }
    })
}

fn listen(address: SocketAddr, setting: &str) -> Result<TcpListener> {
    cobble_names::listen(address).with_context(|| port_advice(address, setting))
}

pub fn port_advice(address: SocketAddr, setting: &str) -> String {
    format!("cannot listen on {address}: stop what uses it, or change `{setting}` in cobble.toml")
}

async fn until_another_trust_list(folder: &Folder, held: Option<TrustList>) {
    loop {
        tokio::time::sleep(FOLDER_CHECK_EVERY).await;
        let folder = folder.clone();
        if let Ok(Ok(Some(found))) = tokio::task::spawn_blocking(move || folder.trust_list()).await
            && held.as_ref().is_none_or(|held| found.number > held.number)
        {
            return;
        }
    }
}

/// Never resolves once the node has met another.
async fn until_another_way_in(folder: &Folder, held: WayIn, cluster: &Cluster) {
    while cluster.contacts().is_empty() {
        let folder = folder.clone();
        if let Ok(Ok(found)) = tokio::task::spawn_blocking(move || folder.settings()).await
            && found.way_in() != held
        {
            return;
        }
        tokio::time::sleep(FOLDER_CHECK_EVERY).await;
    }
    std::future::pending().await
}

async fn clear_suspicion(cluster: Arc<Cluster>, folder: Folder) {
    while cluster.may_wait_as_copy() {
        tokio::time::sleep(COPY_CHECK_EVERY).await;
    }
    let _ = tokio::task::spawn_blocking(move || lineage::clear_suspicion(&folder.meta())).await;
}

/// Raises the folder's label to the format of its store.
async fn keep_label(cluster: Arc<Cluster>, machine: RealMachine, folder: Folder, mut labelled: Format) {
    loop {
        if labelled >= Format::RELEASE_0_6 {
            machine.rows().allow_waivers();
        }
        if labelled >= cluster.newest_format() {
            return;
        }
        tokio::time::sleep(LABEL_CHECK_EVERY).await;
        let Some(format) = cluster.saved_format().filter(|&saved| saved > labelled) else { continue };
        let (folder, node) = (folder.clone(), cluster.id().to_string());
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || folder.write_label(node, format)).await {
            labelled = format;
        }
    }
}

/// Keeps the `peers` file current, so that the node finds its cluster even after losing `meta/`, or without DNS.
async fn remember_peers(
    cluster: Arc<Cluster>,
    machine: RealMachine,
    folder: Folder,
    trust_list: Option<TrustList>,
    mut saved: Vec<(Contact, Option<SocketAddr>)>,
) {
    loop {
        let seen = |peer: Contact| (peer.clone(), machine.address_of(peer.id));
        let peers: Vec<_> = cluster.contacts().into_iter().map(seen).collect();
        // A node that is starting on an empty disk knows nobody yet, and must not forget whom to ask.
        if peers != saved && !peers.is_empty() {
            let (folder, trust_list, copy) = (folder.clone(), trust_list.clone(), peers.clone());
            if let Ok(Ok(())) = tokio::task::spawn_blocking(move || folder.save_peers(trust_list.as_ref(), &copy)).await
            {
                saved = peers;
            }
        }
        tokio::time::sleep(PEERS_PAUSE * (saved.len() as u32 + 1)).await;
    }
}
