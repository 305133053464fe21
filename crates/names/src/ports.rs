//! The ports that a router forwards: 80, 443 and 53. They are open on every node while the cluster's settings ask for
//! them, and on none before.
//!
//! A port that is taken is tried again every second. So of several nodes on one machine, one takes over from another.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::mpsc,
    task::JoinHandle,
    time::sleep,
};

use crate::{ACCEPT_PAUSE, Names, Settings, dns};

/// Room for a burst of new clients while the node is busy.
const BACKLOG: u32 = 4096;

/// Where this node takes what the router forwards from ports 80, 443 and 53. At 0 it does not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicPorts {
    pub http: u16,
    pub https: u16,
    pub dns: u16,
}

impl Default for PublicPorts {
    fn default() -> Self {
        Self { http: 80, https: 443, dns: 53 }
    }
}

/// Members' connections to the public ports.
pub type Arrivals = mpsc::Receiver<(TcpStream, SocketAddr)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Port {
    Web(SocketAddr),
    Dns(SocketAddr),
}

pub(crate) struct Listeners {
    ip: IpAddr,
    ports: PublicPorts,
    arrivals: mpsc::Sender<(TcpStream, SocketAddr)>,
    open: BTreeMap<Port, JoinHandle<io::Result<()>>>,
    reported: BTreeSet<Port>,
}

impl Listeners {
    pub(crate) fn new(ip: IpAddr, ports: PublicPorts) -> (Self, Arrivals) {
        let (arrivals, receiver) = mpsc::channel(1);
        (Self { ip, ports, arrivals, open: BTreeMap::new(), reported: BTreeSet::new() }, receiver)
    }

    pub(crate) async fn follow(&mut self, names: &Arc<Names>) {
        let wanted = self.wanted(&names.settings());
        let ended = self.open.extract_if(.., |port, task| task.is_finished() || !wanted.contains(port));
        for (port, task) in ended.collect::<Vec<_>>() {
            task.abort();
            let (Port::Web(address) | Port::Dns(address)) = port;
            if let Ok(Err(error)) = task.await
                && self.reported.insert(port)
            {
                tracing::warn!("cannot listen on {address}, and will keep trying: {error}");
            }
        }
        for port in wanted {
            self.open.entry(port).or_insert_with(|| match port {
                Port::Web(address) => tokio::spawn(accept(address, self.arrivals.clone())),
                Port::Dns(address) => tokio::spawn(dns::serve(names.clone(), address)),
            });
        }
    }

    fn wanted(&self, settings: &Settings) -> BTreeSet<Port> {
        let web = [self.ports.http, self.ports.https].into_iter().filter(|&port| port != 0 && settings.public_ports);
        let mut wanted: BTreeSet<_> = web.map(|port| Port::Web((self.ip, port).into())).collect();
        if settings.domain.is_some() && self.ports.dns != 0 {
            wanted.extend(self.each_address().into_iter().map(|ip| Port::Dns((ip, self.ports.dns).into())));
        }
        wanted
    }

    /// A reply must come from the address that the query went to, which may be the one that the site's nodes share.
    /// The loopback's port 53 is left to the machine's own resolver.
    fn each_address(&self) -> Vec<IpAddr> {
        if !self.ip.is_unspecified() {
            return vec![self.ip];
        }
        let addresses = if_addrs::get_if_addrs().unwrap_or_default().into_iter().map(|interface| interface.ip());
        addresses.filter(|ip| ip.is_ipv4() && !ip.is_loopback()).collect()
    }
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn accept(address: SocketAddr, arrivals: mpsc::Sender<(TcpStream, SocketAddr)>) -> io::Result<()> {
    // Once the node is stopping, the port must be free for another.
    if arrivals.is_closed() {
        return Ok(());
    }
    let listener = listen(address)?;
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok(arrival) => drop(arrivals.send(arrival).await),
                Err(_) => sleep(ACCEPT_PAUSE).await,
            },
            () = arrivals.closed() => return Ok(()),
        }
    }
}
