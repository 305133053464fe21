//! Noticing that a virtual machine has been put back to a snapshot.
//!
//! That restores the whole disk, inodes and times too. But a hypervisor can give the machine a **generation id**, which
//! it changes at each rollback. Linux 6.8 tells running programs that it has changed, and some hypervisors show it in a
//! file. Either way the folder then counts as a copy.
//!
//! Invariant: once the file shows another id, or Linux's word has been heard, the node takes in no message of another
//! node. Every answer to a member needs one.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use cobble_host::net::{
    Carried, Class, Congestion, Inflow, NetError, Pacing, Path as Measured, Service, Transport, Way,
};
use cobble_model::NodeId;
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use rustix::{
    io::Errno,
    net::{
        AddressFamily, RecvFlags, SocketFlags, SocketType, bind,
        netlink::{KOBJECT_UEVENT, SocketAddrNetlink},
        recv, socket_with,
    },
};

use crate::{lineage, program};

/// The group in which the kernel tells of devices. Only it and root can send there.
const KERNEL_EVENTS: u32 = 1;
const NEW_GENERATION: &[u8] = b"NEW_VMGENID=1";
/// Where QEMU shows the id. It may change at any boot, so unless `generation_file` names it, only a change within a run counts.
const QEMU_FILE: &str = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";
/// Each read leaves the virtual machine, which is too slow for every message.
const QEMU_READ_EVERY: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A digest of the file that `generation_file` names.
fn read(file: &Path) -> Result<String> {
    let advice = || format!("cannot read {}: correct `generation_file` in cobble.toml", file.display());
    Ok(blake3::hash(&fs::read(file).with_context(advice)?).to_string())
}

/// The generation in which this process began.
pub struct Generation {
    meta: PathBuf,
    /// The file that shows the id, and its digest then.
    shown: Option<(PathBuf, String)>,
    has_ended: AtomicBool,
}

impl Generation {
    pub fn new(meta: PathBuf, file: Option<PathBuf>) -> Result<Arc<Self>> {
        let shown = file.map(|file| read(&file).map(|digest| (file, digest))).transpose()?;
        Ok(Arc::new(Self { meta, shown, has_ended: false.into() }))
    }

    pub fn digest(&self) -> Option<String> {
        self.shown.as_ref().map(|(_, digest)| digest.clone())
    }

    /// The kernel answers for such a file from memory, so this may be called on any thread.
    fn lasts(&self) -> bool {
        let is_same = self.shown.as_ref().map_or(Ok(true), |(file, digest)| read(file).map(|now| now == *digest));
        if matches!(is_same, Ok(false)) {
            self.end();
        }
        is_same.is_ok() && !self.has_ended.load(Relaxed)
    }

    /// Starts the node again, as a copy. It does not wait for requests to finish, since they would be answered from the
    /// old rows.
    fn end(&self) {
        if self.has_ended.swap(true, Relaxed) {
            return;
        }
        let meta = self.meta.clone();
        thread::spawn(move || {
            tracing::warn!("this machine was resumed from a snapshot, and the node starts again");
            let start_again = || -> Result<()> {
                lineage::end(&meta)?;
                Err(program::start_again().into())
            };
            while let Err(error) = start_again() {
                tracing::error!("cannot start again: {error}; stop this node, and delete meta/lineage");
                thread::sleep(RETRY_PAUSE);
            }
        });
    }

    /// Watches for signs that the machine was resumed from a snapshot of its memory.
    pub fn watch(self: Arc<Self>) -> Result<()> {
        self.clone().watch_qemu().and(self.listen_to_linux())
    }

    fn watch_qemu(self: Arc<Self>) -> Result<()> {
        let Ok(first) = fs::read(QEMU_FILE) else { return Ok(()) };
        let watch = move || {
            while !fs::read(QEMU_FILE).is_ok_and(|now| now != first) {
                thread::sleep(QEMU_READ_EVERY);
            }
            self.end();
        };
        Ok(thread::Builder::new().name("generation-file".into()).spawn(watch).map(drop)?)
    }

    fn listen_to_linux(self: Arc<Self>) -> Result<()> {
        let events =
            socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, Some(KOBJECT_UEVENT))?;
        bind(&events, &SocketAddrNetlink::new(0, KERNEL_EVENTS))?;
        let listen = move || {
            let mut event = [0; 8192];
            loop {
                match recv(&events, &mut event, RecvFlags::empty()) {
                    Ok((len, _)) if event[..len].split(|&byte| byte == 0).any(|field| field == NEW_GENERATION) => break,
                    Ok(_) | Err(Errno::INTR | Errno::NOBUFS) => {}
                    Err(error) => return tracing::warn!("cannot hear of snapshots any more: {error}"),
                }
            }
            self.end();
        };
        Ok(thread::Builder::new().name("generation".into()).spawn(listen).map(drop)?)
    }

    /// The transport, for as long as this generation lasts.
    pub fn guard(self: Arc<Self>, inner: Arc<dyn Transport>) -> Arc<dyn Transport> {
        Arc::new(Guarded { generation: self, inner })
    }
}

struct Guarded<T: ?Sized> {
    generation: Arc<Generation>,
    inner: Arc<T>,
}

impl Transport for Guarded<dyn Transport> {
    fn call(&self, peer: NodeId, class: Class, request: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>> {
        let generation = self.generation.clone();
        let ended = || Err(NetError::Unreachable("this machine may have been resumed from a snapshot".into()));
        self.inner.call(peer, class, request).map(move |reply| if generation.lasts() { reply } else { ended() }).boxed()
    }

    fn tell(&self, peer: NodeId, request: Bytes) {
        self.inner.tell(peer, request);
    }

    fn expect(&self, peer: NodeId, bytes: u32) {
        self.inner.expect(peer, bytes);
    }

    fn rate_to(&self, peer: NodeId) -> Option<(f64, bool)> {
        self.inner.rate_to(peer)
    }

    fn serve(&self, inner: Arc<dyn Service>) {
        self.inner.serve(Arc::new(Guarded { generation: self.generation.clone(), inner }));
    }

    fn introduce(&self, peer: NodeId, addresses: &[String]) {
        self.inner.introduce(peer, addresses);
    }

    fn keep_warm(&self, peer: NodeId) {
        self.inner.keep_warm(peer);
    }

    fn measure(&self, own: Congestion) -> Vec<(NodeId, Measured)> {
        self.inner.measure(own)
    }

    fn carried(&self) -> Carried {
        self.inner.carried()
    }

    fn pace(&self, pacing: Option<Pacing>) {
        self.inner.pace(pacing);
    }

    fn limit_inflow(&self, inflow: Option<Inflow>) {
        self.inner.limit_inflow(inflow);
    }

    fn addresses(&self) -> Vec<String> {
        self.inner.addresses()
    }

    fn way_to(&self, peer: NodeId) -> Option<Way> {
        self.inner.way_to(peer)
    }

    fn has_twin(&self, peer: NodeId) -> bool {
        self.inner.has_twin(peer)
    }
}

impl Service for Guarded<dyn Service> {
    fn knows(&self, peer: NodeId) -> bool {
        self.inner.knows(peer)
    }

    fn answer(self: Arc<Self>, from: NodeId, request: Bytes) -> BoxFuture<'static, Option<Bytes>> {
        if self.generation.lasts() { self.inner.clone().answer(from, request) } else { ready(None).boxed() }
    }

    fn only_reads(&self, request: &[u8]) -> bool {
        self.inner.only_reads(request)
    }
}
