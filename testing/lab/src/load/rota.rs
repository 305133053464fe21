//! A load balancer's part in a rolling restart: the node whose turn it is gets no new request.
//!
//! Its requests go to the other nodes of its site. A site of the full target has at least three, but a shrunk one may have
//! no other. Its clients are then spread over the other sites, and enter there, since its line cannot carry all they read.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::schedule::index_at;
use super::{Client, Plan};
use crate::sandbox::Network;

/// How often the load looks which node is resting.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A node stops this long after its clients were told.
const NOTICE: Duration = Duration::from_millis(250);

/// What the lab and its load share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rota {
    /// A file with the endpoint of the node that is resting, if one is.
    pub resting: PathBuf,
    /// Each site's network namespace and endpoints.
    pub sites: Vec<(Option<PathBuf>, Vec<SocketAddr>)>,
}

impl Rota {
    /// Keeps new requests from `endpoint` during `work`.
    pub fn without(&self, endpoint: SocketAddr, work: impl FnOnce() -> Result<()>) -> Result<()> {
        fs::write(&self.resting, endpoint.to_string())?;
        std::thread::sleep(NOTICE);
        work()?;
        Ok(fs::remove_file(&self.resting)?)
    }
}

/// The nodes to which one site's members can send.
pub struct Balancer {
    /// By node, then by owner. The site's own nodes come first.
    clients: Vec<Vec<Client>>,
    own: usize,
    /// Each further node's share of the requests that leave the site.
    shares: Vec<f64>,
    resting: Mutex<Option<SocketAddr>>,
}

impl Balancer {
    pub fn new(plan: &Plan, site: usize, endpoints: &[SocketAddr]) -> Result<Self> {
        let clients_of = |endpoint, network| {
            let client = Client::new(endpoint, plan.credentials.clone()).entering(network);
            let owners = 0..plan.owners.len().max(1) as u32;
            owners.map(|bucket| client.signing_as(plan.owner_of(bucket).clone())).collect()
        };
        let mut clients: Vec<_> = endpoints.iter().map(|&endpoint| clients_of(endpoint, None)).collect();
        let (mut shares, of_sites) = (Vec::new(), &plan.topology.clients);
        let sites = plan.rota.iter().filter(|_| endpoints.len() == 1).flat_map(|rota| rota.sites.iter().enumerate());
        for (other, (network, endpoints)) in sites.filter(|(other, _)| *other != site) {
            let network = network.as_deref().map(Network::open).transpose()?.map(Arc::new);
            clients.extend(endpoints.iter().map(|&endpoint| clients_of(endpoint, network.clone())));
            shares.extend(endpoints.iter().map(|_| of_sites[other] / (1.0 - of_sites[site]) / endpoints.len() as f64));
        }
        Ok(Self { clients, own: endpoints.len(), shares, resting: Mutex::default() })
    }

    /// It never ends.
    pub async fn follow(&self, rota: &Rota) {
        loop {
            *self.resting.lock() = fs::read_to_string(&rota.resting).ok().and_then(|text| text.parse().ok());
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// How many nodes the site has.
    pub fn own(&self) -> usize {
        self.own
    }

    /// The node for a new request.
    pub fn pick(&self) -> usize {
        let resting = *self.resting.lock();
        let working = (0..self.own).filter(|&node| Some(self.clients[node][0].endpoint()) != resting);
        let elsewhere = || (self.own + index_at(self.shares.iter().copied(), rand::random())) % self.clients.len();
        working.choose(&mut rand::rng()).unwrap_or_else(elsewhere)
    }

    pub fn client(&self, node: usize, bucket: u32) -> &Client {
        self.clients[node].get(bucket as usize).unwrap_or(&self.clients[node][0])
    }
}

#[test]
fn a_resting_node_gets_no_request_and_only_a_site_with_no_other_sends_elsewhere() {
    let credentials = super::Credentials { access_key_id: String::new(), secret_access_key: String::new() };
    let mut plan = Plan::new(crate::scenario::Scenario::named("cobblenet").unwrap(), credentials).unwrap();
    let at = |port: u16| SocketAddr::from(([127, 0, 0, 1], port));
    let sites = [vec![at(1), at(2)], vec![at(3)], vec![at(4)]];
    plan.rota = Some(Rota { resting: PathBuf::new(), sites: sites.iter().map(|site| (None, site.clone())).collect() });
    let ports = |site: usize, resting: u16| {
        let balancer = Balancer::new(&plan, site, &sites[site]).unwrap();
        *balancer.resting.lock() = Some(at(resting));
        let ports = (0..2000).map(|_| balancer.client(balancer.pick(), 0).endpoint().port());
        Vec::from_iter(std::collections::BTreeSet::from_iter(ports))
    };
    assert_eq!([ports(0, 3), ports(0, 1), ports(1, 1), ports(1, 3)], [&[1, 2][..], &[2], &[3], &[1, 2, 4]]);
}
