//! Whether the parent zone leads to this cluster. The cluster cannot change that zone, only notice that it is wrong.
//!
//! The parent's own servers are asked, since a resolver would show what this cluster says about itself.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use futures::future::join_all;
use hickory_proto::{
    op::{Edns, Message, Query, ResponseCode},
    rr::{Name, RData, Record, RecordType},
};
use tokio::{net::UdpSocket, time::timeout};

use super::zone::{MAX_DATAGRAM, absolute, plain, serial};

const PORT: u16 = 53;
const TRIES: usize = 2;
const TIMEOUT: Duration = Duration::from_millis(1500);
const PARENT_SERVERS_TRIED: usize = 3;

/// A name server that the parent zone names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delegate {
    pub host: String,
    /// From the parent's glue records, or else from a resolver.
    pub addresses: Vec<Ipv4Addr>,
    /// Whether this cluster answers at one of them.
    pub answers: bool,
}

/// `None` if this machine has no resolver, or no server of the parent zone answers. Many routers do not let a node
/// reach its own site's public address, so those in `own` count as answering without a query.
pub(crate) async fn look_up(domain: &str, own: &[Ipv4Addr]) -> Option<Vec<Delegate>> {
    let resolver = own_resolver().await?;
    let apex = absolute(domain);
    let referral = referral(resolver, &apex).await?;
    let describe = async |host: Name| {
        let mut addresses = addresses_in(referral.additionals.iter().filter(|glue| glue.name == host));
        if addresses.is_empty() {
            addresses = resolve(resolver, &host).await;
        }
        let is_ours = async |address: &Ipv4Addr| own.contains(address) || answers_for(domain, *address).await;
        Delegate {
            host: plain(&host),
            answers: join_all(addresses.iter().map(is_ours)).await.contains(&true),
            addresses,
        }
    };
    Some(join_all(servers_in(&referral, &apex).into_iter().map(describe)).await)
}

async fn own_resolver() -> Option<IpAddr> {
    let configuration = tokio::fs::read_to_string("/etc/resolv.conf").await.ok()?;
    configuration.lines().find_map(|line| line.strip_prefix("nameserver")?.trim().parse().ok())
}

/// The TXT values of a name in any zone, from this resolver or else from the machine's own.
pub(crate) async fn texts(resolver: Option<SocketAddr>, name: &str) -> Option<Vec<String>> {
    let resolver = match resolver {
        Some(resolver) => resolver,
        None => (own_resolver().await?, PORT).into(),
    };
    let text = |record: &Record| match &record.data {
        RData::TXT(text) => String::from_utf8(text.txt_data.concat()).ok(),
        _ => None,
    };
    Some(ask_at(resolver, &absolute(name), RecordType::TXT, true).await?.answers.iter().filter_map(text).collect())
}

async fn referral(resolver: IpAddr, apex: &Name) -> Option<Message> {
    let mut parent = apex.clone();
    let servers = loop {
        parent = Some(parent).filter(|name| !name.is_root())?.base_name();
        let servers = servers_in(&ask(resolver, &parent, RecordType::NS, true).await?, &parent);
        if !servers.is_empty() {
            break servers;
        }
    };
    for server in servers.iter().take(PARENT_SERVERS_TRIED) {
        if let Some(&address) = resolve(resolver, server).await.first()
            && let Some(reply) = ask(address.into(), apex, RecordType::NS, false).await
        {
            return Some(reply);
        }
    }
    None
}

async fn answers_for(domain: &str, server: Ipv4Addr) -> bool {
    let reply = ask(server.into(), &absolute(domain), RecordType::SOA, false).await;
    let is_ours = |record: &Record| matches!(&record.data, RData::SOA(soa) if soa.serial == serial(domain));
    reply.is_some_and(|reply| reply.answers.iter().any(is_ours))
}

async fn resolve(resolver: IpAddr, host: &Name) -> Vec<Ipv4Addr> {
    addresses_in(ask(resolver, host, RecordType::A, true).await.iter().flat_map(|reply| &reply.answers))
}

fn addresses_in<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<Ipv4Addr> {
    records.filter_map(|record| if let RData::A(address) = &record.data { Some(address.0) } else { None }).collect()
}

fn servers_in(reply: &Message, zone: &Name) -> BTreeSet<Name> {
    let records = reply.answers.iter().chain(&reply.authorities).filter(|record| record.name == *zone);
    records
        .filter_map(|record| if let RData::NS(server) = &record.data { Some(server.0.clone()) } else { None })
        .collect()
}

async fn ask(server: IpAddr, name: &Name, kind: RecordType, recursive: bool) -> Option<Message> {
    ask_at((server, PORT).into(), name, kind, recursive).await
}

/// Only a whole reply that says yes or no counts.
async fn ask_at(server: SocketAddr, name: &Name, kind: RecordType, recursive: bool) -> Option<Message> {
    let mut query = Message::query();
    query.add_query(Query::query(name.clone(), kind)).metadata.recursion_desired = recursive;
    query.edns.insert(Edns::new()).set_max_payload(MAX_DATAGRAM);
    let socket = UdpSocket::bind(if server.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await.ok()?;
    socket.connect(server).await.ok()?;
    let mut packet = [0; MAX_DATAGRAM as usize];
    for _ in 0..TRIES {
        socket.send(&query.to_vec().ok()?).await.ok()?;
        if let Ok(length) = timeout(TIMEOUT, socket.recv(&mut packet)).await {
            let reply = Message::from_vec(&packet[..length.ok()?]).ok()?;
            let is_definite = matches!(reply.metadata.response_code, ResponseCode::NoError | ResponseCode::NXDomain);
            return (reply.metadata.id == query.metadata.id && is_definite && !reply.metadata.truncation)
                .then_some(reply);
        }
    }
    None
}
