//! The real network and disks of a node.

use std::{fs, iter, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use cobble_admin::{
    AilingDisk, History, Machine, UnloggedAct,
    api::{BlockDisk, Disk, Drain, NewDisk},
};
use cobble_cluster::{Cluster, Contact};
use cobble_disk::{BlockDisks, Owner, Probe, Reserve, RocksStore, Sizes, StagedBlocks, is_unlabelled};
use cobble_host::{
    Batch, Host, RealRuntime, Rows, Scan, Store,
    disk::{LARGE_TABLE, LOST_TABLE},
    uplink::Uplink,
};
use cobble_model::NodeId;
use cobble_net::{Cap, Network, NodeKey};
use tokio::sync::watch;

use crate::{
    disks::Disks,
    files::{read_dispensable, retrying, write_checked},
    folder::Folder,
    lineage, memory, rot,
    serve::port_advice,
    settings::Settings,
    spare_layout,
    timed_store::TimedStore,
};

const HOST_NAME_FILE: &str = "/proc/sys/kernel/hostname";
const SMART_REPORTS: &str = "/run/cobble-smart";
const SMART_READ_EVERY: Duration = Duration::from_secs(5);
/// In `meta/`, with the number of the act.
const UNLOGGED_ACT: &str = "unlogged-act-";
/// In `meta/`.
const HISTORY_FILE: &str = "history";
const NEIGHBOURS_CHECKED_EVERY: Duration = Duration::from_secs(2);
const MEMORY_CHECKED_EVERY: Duration = Duration::from_secs(2);
const LAST_MOVE_TIME: Duration = Duration::from_secs(1);
const RESERVE_TENDED_EVERY: Duration = Duration::from_secs(1);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// The rows' ballast is what a start may have to write: all of a young store, and at most its write buffers.
const MIN_BALLAST: u64 = 4 << 20;
const MAX_BALLAST: u64 = 64 << 20;
/// A copied folder must note in every partition that it is one, before the node may serve.
const ROOM_FOR_A_COPY: u64 = 8 << 20;

#[derive(Clone)]
pub struct RealMachine {
    folder: Folder,
    host_name: String,
    network: Arc<Network>,
    store: Arc<TimedStore>,
    pub disks: Arc<Disks>,
    staged: StagedBlocks,
    reserve: Arc<Reserve>,
    ailing_disks: watch::Receiver<Vec<AilingDisk>>,
}

impl RealMachine {
    pub async fn open(
        folder: &Folder,
        settings: &Settings,
        key: &NodeKey,
        peers: &[(Contact, Option<SocketAddr>)],
    ) -> Result<Self> {
        let network = cobble_net::Settings {
            advertise: settings.advertise.clone(),
            ..cobble_net::Settings::new(settings.listen)
        };
        let network = Network::bind(key, network).await.with_context(|| port_advice(settings.listen, "listen"))?;
        for (peer, seen) in peers {
            seen.inspect(|&address| network.recall(peer.id, address));
        }
        let reserve = Arc::new(Reserve::keeping_back(&folder.meta(), ROOM_FOR_A_COPY));
        // An index that has met a full disk while it was opened takes no commit in this run, even once there is room.
        if settings.doubt_every_start || !matches!(lineage::recorded(&folder.meta()), Ok(Some(_))) {
            reserve.release_all();
        }
        let sizes = Sizes {
            caches: memory::for_caches(memory::limit()),
            value_cache: settings.tuning.value_cache.map(|size| size.0),
            least_file: settings.tuning.least_file_size.0,
            always_place_table: settings.tuning.always_place_table,
        };
        let store = RocksStore::open_with(&folder.rows(), sizes).with_context(|| {
            format!("cannot open {}: check its disk, and that it has room", folder.rows().display())
        })?;
        if store.was_put_back() {
            lineage::end(&folder.meta()).with_context(|| format!("cannot write to {}", folder.meta().display()))?;
        }
        let disks: Vec<_> = iter::once(folder.blocks())
            .chain(settings.data_disks.iter().map(|disk| folder.path().join(disk)))
            .collect();
        // Only a node that has served under an older release has blocks of its own without a label.
        // A new disk has no label either. In doubt they are not taken for this node's.
        let is_used = || retrying(|| folder.blocks().join("index").try_exists()).unwrap_or(false);
        let has_unlabelled_blocks = !peers.is_empty() && is_unlabelled(&folder.blocks()) && is_used();
        let owner = Owner {
            cluster: settings.origin()?.cluster,
            node: key.id().to_string(),
            node_folder: folder.path().into(),
            has_unlabelled_blocks,
        };
        let blocks = BlockDisks::open_as(&disks, Some(owner))
            .with_context(|| format!("cannot open {}: check its disk", folder.blocks().display()))?;
        let (store, blocks) = (Arc::new(store), Arc::new(blocks));
        let disks = Disks::start(folder, settings, blocks.clone(), store.clone());
        let staged = StagedBlocks::open(store.clone(), blocks).await;
        let staged = staged.map_err(|error| rot::diagnose(error, store.has_asked_for_salvage()))?;
        let restored = spare_layout::restore_if_lost(folder, &*store).await;
        restored.map_err(|error| rot::diagnose(error, store.has_asked_for_salvage()))?;
        tokio::spawn(staged.clone().keep_moving());
        tokio::spawn(size_caches(store.clone()));
        let store = Arc::new(TimedStore::new(store, reserve.clone()));
        tokio::spawn(tend(reserve.clone(), store.clone()));
        tokio::spawn(watch_for_death(Probe::new(&folder.rows().join("index")), store.clone(), reserve.clone()));
        let of_kernel = || fs::read_to_string(HOST_NAME_FILE).unwrap_or_default().trim().to_owned();
        let host_name = settings.host_name.clone().unwrap_or_else(of_kernel);
        let (tell, ailing_disks) = watch::channel(Vec::new());
        tokio::spawn(follow_smart_reports(settings.smart_reports.clone().unwrap_or(SMART_REPORTS.into()), tell));
        Ok(Self { folder: folder.clone(), host_name, network, store, disks, staged, reserve, ailing_disks })
    }

    pub fn rows(&self) -> &RocksStore {
        self.store.inner()
    }

    /// Has the replica read every value before it calls a partition whole. A backup of a running node takes the index and
    /// the values at different moments, so a copy may lack any of them. The same goes for blocks.
    pub async fn doubt_contents(&self) -> Result<()> {
        let reserve = self.reserve.clone();
        tokio::task::spawn_blocking(move || reserve.release_all()).await?;
        self.disks.blocks.doubt().await;
        let (from, until) = (Bytes::from_static(&[LARGE_TABLE]), Bytes::from_static(&[LARGE_TABLE + 1]));
        let first = self.rows().scan(Scan { from, until: until.clone(), max_rows: 1, max_bytes: 1 }).await;
        if first.is_ok_and(|rows| rows.is_empty()) {
            return Ok(());
        }
        let rows = vec![(Bytes::from_static(&[LOST_TABLE, LARGE_TABLE]), Some(until))];
        let listed = self.rows().commit(Batch { erase: Vec::new(), rows }).await;
        listed.map_err(|error| rot::diagnose(error, self.rows().has_asked_for_salvage()))
    }

    pub fn host(&self) -> Host {
        Host {
            runtime: Arc::new(RealRuntime),
            was_full: self.reserve.was_spent(),
            net: self.network.clone(),
            store: self.store.clone(),
            blocks: Arc::new(self.staged.clone()),
        }
    }

    pub fn uplink(&self) -> Arc<dyn Uplink> {
        self.network.clone()
    }

    pub fn locator(&self) -> cobble_names::Locator {
        let network = self.network.clone();
        Arc::new(move |node| Some(network.address_of(node)?.ip()))
    }

    pub fn address_of(&self, node: NodeId) -> Option<SocketAddr> {
        self.network.address_of(node)
    }

    /// Keeps telling the network which nodes share a line, and so a cap.
    pub async fn follow_sites(self, mut cap: watch::Receiver<Cap>, cluster: Arc<Cluster>) {
        loop {
            self.network.set_cap(*cap.borrow(), cluster.site_mates());
            self.network.set_sites(cluster.site(), cluster.nodes().into_iter().map(|it| (it.id, it.site)).collect());
            tokio::select! {
                Ok(()) = cap.changed() => {}
                () = tokio::time::sleep(NEIGHBOURS_CHECKED_EVERY) => {}
            }
        }
    }

    pub async fn close(&self) {
        self.network.close().await;
        // Nothing depends on this, but blocks/ is then complete for whoever copies or inspects it.
        let _ = tokio::time::timeout(LAST_MOVE_TIME, self.staged.move_into_packs()).await;
    }
}

async fn follow_smart_reports(folder: PathBuf, tell: watch::Sender<Vec<AilingDisk>>) {
    let read = move || {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten().map(|file| file.path());
        let reports = files.filter(|path| path.extension().is_some_and(|it| it == "json")).flat_map(fs::read);
        reports.filter_map(|report| AilingDisk::from_report(&report)).collect()
    };
    while let Ok(found) = tokio::task::spawn_blocking(read.clone()).await {
        tell.send_replace(found);
        tokio::time::sleep(SMART_READ_EVERY).await;
    }
}

async fn size_caches(store: Arc<RocksStore>) {
    let mut size = memory::limit();
    loop {
        let store = store.clone();
        let resize = move || {
            let size = memory::for_caches(size);
            store.set_memory(size, memory::for_page_cache(size));
            size
        };
        size = tokio::task::spawn_blocking(resize).await.unwrap_or(size);
        tokio::time::sleep(MEMORY_CHECKED_EVERY).await;
    }
}

async fn tend(reserve: Arc<Reserve>, store: Arc<TimedStore>) {
    loop {
        store.sample_read_time();
        let (reserve, store) = (reserve.clone(), store.clone());
        let tend = move || {
            reserve.tend(MAX_BALLAST.min(MIN_BALLAST + store.inner().size_on_disk()));
            store.inner().share_quota_of(&reserve);
        };
        let _ = tokio::task::spawn_blocking(tend).await;
        tokio::time::sleep(RESERVE_TENDED_EVERY).await;
    }
}

async fn watch_for_death(mut probe: Probe, store: Arc<TimedStore>, reserve: Arc<Reserve>) {
    loop {
        let (store, reserve) = (store.clone(), reserve.clone());
        let look = move || {
            store.note_probe(store.inner().probe(&mut probe, &reserve));
            probe
        };
        let Ok(back) = tokio::task::spawn_blocking(look).await else { return };
        probe = back;
        tokio::time::sleep(PROBE_EVERY).await;
    }
}

fn in_words(outcome: Result<PathBuf>) -> Result<String, String> {
    outcome.map(|path| path.display().to_string()).map_err(|error| format!("{error:#}"))
}

impl Machine for RealMachine {
    fn host_name(&self) -> &str {
        &self.host_name
    }

    fn connect(&self, address: cobble_import::Address) -> Result<Arc<dyn cobble_import::Source>, String> {
        cobble_remote::connect(address)
    }

    fn shelf(&self, address: cobble_import::Address) -> Result<Arc<dyn cobble_export::Shelf>, String> {
        cobble_remote::shelf(address)
    }

    fn check_bucket_name(&self, name: &str) -> Result<(), String> {
        cobble_s3::foreign::check_bucket_name(name)
    }

    fn release(&self) -> &str {
        crate::program::release()
    }

    fn installed_program(&self) -> futures::future::BoxFuture<'static, Option<cobble_cluster::Program>> {
        Box::pin(crate::program::installed())
    }

    fn load_history(&self) -> Option<History> {
        read_dispensable(&self.folder.meta().join(HISTORY_FILE), "the dashboard's history begins anew")
    }

    fn save_history(&self, history: &History) {
        if let Err(error) = write_checked(&self.folder.meta().join(HISTORY_FILE), history) {
            tracing::debug!("the dashboard's history was not saved: {error:#}");
        }
    }

    fn load_unlogged(&self) -> Vec<(u64, UnloggedAct)> {
        let load = |file: std::fs::DirEntry| {
            let number = file.file_name().to_str()?.strip_prefix(UNLOGGED_ACT)?.parse().ok()?;
            Some((number, read_dispensable(&file.path(), "an act is missing from the audit log")?))
        };
        let files = retrying(|| fs::read_dir(self.folder.meta())?.collect::<Result<Vec<_>, _>>());
        let files =
            files.inspect_err(|error| tracing::warn!("acts reach the audit log only at the next start: {error}"));
        files.into_iter().flatten().filter_map(load).collect()
    }

    fn save_unlogged(&self, number: u64, act: Option<&UnloggedAct>) {
        let file = self.folder.meta().join(format!("{UNLOGGED_ACT}{number}"));
        match act.map(|act| write_checked(&file, act)) {
            Some(Err(error)) => tracing::warn!("an act will miss the audit log if this node stops first: {error:#}"),
            Some(Ok(())) => {}
            None => drop(std::fs::remove_file(file)),
        }
    }

    fn disks(&self) -> Vec<Disk> {
        let (path, used, free) = (self.folder.meta().display().to_string(), self.store.size(), self.store.free());
        let meta = Disk { path, used, free, problem: self.store.problem(), ..Disk::default() };
        iter::once(meta).chain(self.disks.list().into_iter().map(|it| it.disk)).collect()
    }

    fn block_disks(&self) -> Vec<BlockDisk> {
        self.disks.list()
    }

    fn add_disk(&self, disk: NewDisk) -> Result<String, String> {
        in_words(self.disks.add(disk))
    }

    fn drain_disk(&self, drain: Drain) -> Result<String, String> {
        in_words(self.disks.drain(drain))
    }

    fn encryption(&self) -> Vec<(String, Option<bool>)> {
        let working = self.disks().into_iter().filter(|disk| disk.problem.is_none());
        working.map(|Disk { path, .. }| (path.clone(), crate::encryption::is_encrypted(path.as_ref()))).collect()
    }

    fn ailing_disks(&self) -> Vec<AilingDisk> {
        self.ailing_disks.borrow().clone()
    }

    fn bytes_sent_to(&self, peer: NodeId) -> u64 {
        self.network.traffic(peer).sent
    }

    fn is_relayed_to(&self, peer: NodeId) -> bool {
        self.network.relay_to(peer).is_some()
    }

    fn on_link(&self, peers: Vec<NodeId>) -> Vec<NodeId> {
        self.network.on_link(peers)
    }

    fn sync_time(&self) -> Duration {
        self.store.sync_time().max(self.disks.blocks.sync_time())
    }

    fn read_time(&self) -> Duration {
        self.store.read_time()
    }

    fn cache_misses(&self) -> u64 {
        self.rows().cache_misses()
    }

    fn places_in_memory(&self) -> u64 {
        self.rows().places_in_memory()
    }
}
