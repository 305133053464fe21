//! Admission: whatever a client can make this node hold or send has a bound, which is checked before the work is done.
//!
//! Each cost is charged to a **payer**: the member who signed the request, or else the address that it came from.
//! Nothing that a client can make up, such as a bucket's name, makes a new payer. Members and strangers have separate
//! shares of everything, so no number of strangers takes a member's room.
//!
//! | What is bounded | By | Members' share of the memory | Strangers' |
//! |---|---|---|---|
//! | Open connections | `connections` | 1/2 | 1/8 |
//! | Requests in progress | `fairness` | 1/4 | 1/8 |
//! | Requests in progress by links, which have a further 1/8 | `fairness` | | |
//! | Transfers that strangers and holders of links stall | `visitors` | | |
//! | Calls to other sites that a short request can cause | `rate` | | |
//! | Streams of HTTP/2 | `streams` | | |
//! | Large uploads on the site's line at once | `uploads` | | |
//! | Deletions of batches under way | `batches` | | |
//! | Text that is compressed | `rate`, for all visitors together | | |
//! | Time on processors and disks, here and on the replicas | the priority that [`Cpu::enter`] gives | | |

mod batches;
mod connections;
mod fairness;
mod rate;
mod streams;
mod uploads;
mod visitors;

use std::{
    hash::{BuildHasher, RandomState},
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};

use cobble_cluster::Cpu;
use cobble_host::priority::{Priority, Urgency};
use tokio::time::{Instant, sleep, sleep_until};

use self::{connections::Connections, fairness::Fairness, rate::RateLimit, uploads::UploadQueue};
pub(crate) use self::{
    connections::Slot,
    fairness::{BYTES_PER_WEIGHT, Permit},
    streams::{SpareStreams, StreamTurn},
    uploads::UploadTurn,
    visitors::BodyWait,
};
use crate::error::{Refusal, Result};

/// Clients may tie up a quarter of the node's memory, within these limits. The greater one allows a member 4,096
/// small requests, which is 13,000 a second at 300 ms, or about 120 large transfers in 256 MiB.
const LEAST_MEMORY: u64 = 128 << 20;
const MOST_MEMORY: u64 = 2 << 30;

/// One full buffer for reading and one for writing.
const BYTES_PER_CONNECTION: u64 = 128 << 10;

/// Bytes a second. One member can list a bucket of 16 shards a hundred times a second, and one address can send a
/// thousand unsigned requests, which is more than the busiest node gets from everybody.
const RATE_OF_A_MEMBER: u64 = 512_000;
const RATE_OF_A_STRANGER: u64 = 256_000;

/// Bytes of text a second. Gzip takes about a tenth of an old core for them.
const RATE_OF_COMPRESSION: u64 = 2 << 20;

/// More payers of one kind than this share what so many would get.
const PAYERS_AT_FULL_RATE: usize = 4;

/// What is charged for a request that nobody signed, and for asking three replicas about a bucket or an access key.
pub(crate) const COST_OF_UNSIGNED: u64 = 256;
pub(crate) const COST_OF_LOOKUP: u64 = 1024;
/// And for each entry that a count has to list.
pub(crate) const COST_OF_ENTRY: u64 = 100;

/// A flood that is refused at once comes back at once, and the refusals then take the processor from everybody else.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// By then the requests of a connection that was closed have ended.
const GIVING_WAY_TAKES: Duration = Duration::from_millis(500);
/// Members are refused as fast as a tenth of the processor allows: three times for every five pieces of work that begin,
/// or 1,000 times a second on a node with time to spare. Beyond that the refusals of each wait in line, for up to this.
const STARTS_PER_REFUSAL: f64 = 5.0 / 3.0;
const BETWEEN_REFUSALS: Duration = Duration::from_millis(1);
const LONGEST_REFUSAL: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Payer {
    /// By the id of their account, so that more keys bring no greater share.
    Member(String),
    /// The keys of this account that cannot end its keys, so that a stolen one cannot hinder those that can. And the URLs
    /// that its members' page has presigned for itself.
    Limited(String),
    /// Whoever has a shared link of this account. They act as the member, but pay apart from her.
    Links(String),
    /// Likewise, whoever has another presigned URL or a signed form of this account. That is often the member herself.
    Presigned(String),
    Stranger(IpAddr),
}

impl Payer {
    /// A home gets 256 networks of IPv6, so they count as one address.
    pub(crate) fn at(address: IpAddr) -> Self {
        Self::Stranger(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << (128 - 56))).into(),
            address => address,
        })
    }

    pub(crate) fn member(&self) -> Option<&str> {
        match self {
            Self::Member(id) | Self::Limited(id) | Self::Links(id) | Self::Presigned(id) => Some(id),
            Self::Stranger(_) => None,
        }
    }

    /// Whether it can be anybody: a stranger, or the holder of a link or a URL.
    fn is_visitor(&self) -> bool {
        matches!(self, Self::Links(_) | Self::Presigned(_) | Self::Stranger(_))
    }
}

/// What all members together may use, or all strangers.
struct Share {
    connections: Arc<Connections>,
    requests: Arc<Fairness>,
    traffic: RateLimit,
}

impl Share {
    fn new(connection_bytes: u64, request_bytes: u64, rate: u64) -> Self {
        Self {
            connections: Connections::new((connection_bytes / BYTES_PER_CONNECTION) as usize),
            requests: Fairness::within(request_bytes),
            traffic: RateLimit::new(rate, PAYERS_AT_FULL_RATE),
        }
    }
}

pub(crate) struct Admission {
    members: Share,
    strangers: Share,
    /// The requests in progress of all [`Payer::Links`] and [`Payer::Presigned`], which would otherwise let anybody take members' room.
    by_links: Arc<Fairness>,
    /// It counts microseconds.
    refusals: RateLimit,
    compression: RateLimit,
    uploads: UploadQueue,
    batches: batches::Batches,
    cpu: Arc<Cpu>,
    payers: RandomState,
}

fn slow_down() -> Refusal {
    refusal!(SlowDown, "This node is crowded; send fewer requests at once.")
}

impl Admission {
    /// `memory` is all that the node may use.
    pub(crate) fn new(memory: u64, cpu: Arc<Cpu>) -> Self {
        let bytes = (memory / 4).clamp(LEAST_MEMORY, MOST_MEMORY);
        Self {
            members: Share::new(bytes / 2, bytes / 4, RATE_OF_A_MEMBER),
            strangers: Share::new(bytes / 8, bytes / 8, RATE_OF_A_STRANGER),
            by_links: Fairness::within(bytes / 8),
            refusals: RateLimit::new(1_000_000, 1),
            compression: RateLimit::new(RATE_OF_COMPRESSION, 1),
            uploads: UploadQueue::default(),
            batches: Default::default(),
            cpu,
            payers: RandomState::new(),
        }
    }

    fn share(&self, payer: &Payer) -> &Share {
        if payer.member().is_some() { &self.members } else { &self.strangers }
    }

    fn requests(&self, payer: &Payer) -> &Arc<Fairness> {
        if matches!(payer, Payer::Links(_) | Payer::Presigned(_)) {
            &self.by_links
        } else {
            &self.share(payer).requests
        }
    }

    /// A new connection is always let in. It is a stranger's until it has carried a signed request.
    pub(crate) fn connect(&self, address: IpAddr) -> Slot {
        self.strangers.connections.add(Payer::at(address))
    }

    pub(crate) fn note_signer(&self, connection: &Slot, signer: &Payer) {
        if signer.member().is_some() {
            connection.move_to(&self.members.connections, signer);
        }
    }

    /// As [`Admission::admit`], for a request that has just arrived, and first waits for its turn on the processor.
    pub(crate) async fn enter(&self, payer: &Payer, bytes: Option<u64>) -> Result<Permit> {
        if Urgency::current().priority == Priority::VITAL {
            self.take_turn(payer).await?.begin_request();
        }
        let (arrived, turn) = (Instant::now(), self.admit_patiently(payer, bytes).await);
        if turn.is_err() {
            self.delay_refusal(payer, arrived).await;
        }
        turn
    }

    /// The turn of a request whose signature is yet to be checked. `None` unless a member has used its connection.
    pub(crate) async fn enter_early(&self, connection: &Slot) -> Option<Result<Urgency>> {
        let payer = connection.payer();
        payer.member()?;
        Some(self.take_turn(&payer).await)
    }

    async fn take_turn(&self, payer: &Payer) -> Result<Urgency> {
        let count = |payer: Option<&Payer>| self.cpu.count_request(self.payers.hash_one(payer));
        let of_all_strangers = if payer.member().is_none() { count(None) } else { 0 };
        let (rate, arrived) = (count(Some(payer)).max(of_all_strangers / PAYERS_AT_FULL_RATE as u32), Instant::now());
        let turn = self.cpu.enter(rate).await;
        if turn.is_err() {
            self.delay_refusal(payer, arrived).await;
        }
        turn.map_err(|_| slow_down())
    }

    /// A flood waits for its refusals.
    async fn delay_refusal(&self, payer: &Payer, arrived: Instant) {
        if payer.member().is_none() {
            return Box::pin(sleep_until(arrived + REFUSAL_DELAY)).await;
        }
        let gap = if self.cpu.is_overloaded() { self.cpu.pace().mul_f64(STARTS_PER_REFUSAL) } else { BETWEEN_REFUSALS };
        let wait = self.refusals.reserve(payer, gap.as_micros() as u64, Instant::now()).unwrap_or(LONGEST_REFUSAL);
        if !wait.is_zero() {
            Box::pin(sleep(wait.min(LONGEST_REFUSAL))).await;
        }
    }

    /// For a request that moves a body. Its length is `None` if it is not known.
    pub(crate) fn admit(&self, payer: &Payer, bytes: Option<u64>) -> Result<Permit> {
        self.admit_many(payer, fairness::weight_of_transfer(bytes))
    }

    /// The same, but a visitor tries twice, since the first refusal may have made others give way.
    pub(crate) async fn admit_patiently(&self, payer: &Payer, bytes: Option<u64>) -> Result<Permit> {
        let first = self.admit(payer, bytes);
        if first.is_ok() || !payer.is_visitor() {
            return first;
        }
        Box::pin(sleep(GIVING_WAY_TAKES)).await;
        self.admit(payer, bytes)
    }

    /// For a request that holds as much as `count` small ones.
    pub(crate) fn admit_many(&self, payer: &Payer, count: usize) -> Result<Permit> {
        let permit = self.requests(payer).take(payer, count);
        // Addresses cost little, so a few of them could each hold half of what is left, until nothing is.
        if permit.is_none()
            && payer.member().is_none()
            && let Some(hoarder) = self.strangers.requests.hoarder(payer, count)
        {
            self.strangers.connections.thin_out(&hoarder);
        }
        permit.ok_or_else(slow_down)
    }

    /// For what a request builds in memory besides its body. Its own turn covers a little.
    pub(crate) fn admit_extra(&self, payer: &Payer, bytes: usize) -> Result<Option<Permit>> {
        let weight = bytes / BYTES_PER_WEIGHT as usize;
        (weight > 0).then(|| self.admit_many(payer, weight)).transpose()
    }

    /// Waits until the payer may cause this many bytes of traffic between sites.
    pub(crate) async fn charge(&self, payer: &Payer, bytes: u64) -> Result<()> {
        let wait = self.share(payer).traffic.reserve(payer, bytes, Instant::now());
        if wait != Some(Duration::ZERO) {
            Box::pin(sleep(wait.unwrap_or(REFUSAL_DELAY))).await;
        }
        wait.map(drop).ok_or_else(slow_down)
    }

    /// For traffic whose size is known only afterwards.
    pub(crate) fn owe(&self, payer: &Payer, bytes: u64) {
        self.share(payer).traffic.owe(payer, bytes, Instant::now());
    }

    /// Takes the time to compress so many bytes, if the node can spare it now. Addresses cost little, so all pay as one.
    pub(crate) fn may_compress(&self, bytes: u64) -> bool {
        let everybody = Payer::Stranger(Ipv6Addr::UNSPECIFIED.into());
        !self.cpu.is_overloaded() && self.compression.take_now(&everybody, bytes, Instant::now())
    }

    /// Of the requests in progress that share their room with this payer's.
    pub(crate) fn weight_beside(&self, payer: &Payer) -> usize {
        self.requests(payer).weight()
    }
}

#[cfg(test)]
mod tests {
    use super::{fairness::tests::MOST_PERMITS, *};

    pub(super) fn admission(memory: u64) -> Admission {
        Admission::new(memory, Cpu::start(Arc::new(cobble_host::RealRuntime)))
    }

    #[tokio::test]
    async fn no_number_of_strangers_takes_a_members_room() {
        let admission = admission(8 << 30);
        let flood = |payer: Payer| std::iter::from_fn(|| admission.admit(&payer, Some(0)).ok()).collect::<Vec<_>>();
        let strangers: Vec<_> = (0..9999u32).flat_map(|number| flood(Payer::at(number.to_be_bytes().into()))).collect();
        assert_eq!((strangers.len(), flood(Payer::Member("ada".into())).len()), (MOST_PERMITS, MOST_PERMITS));
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_is_refused_at_once_unless_it_floods_and_a_stranger_never_is() {
        let admission = admission(0);
        let (member, stranger) = (Payer::Member("ada".into()), Payer::at([192, 0, 2, 1].into()));
        let fill = |payer| std::iter::from_fn(|| admission.admit(payer, Some(0)).ok()).collect::<Vec<_>>();
        let _turns = [&member, &stranger].map(fill);
        let refusals_in_ten_seconds = async |payer, pause| {
            let (began, mut refusals) = (Instant::now(), 0);
            while began.elapsed() < Duration::from_secs(10) {
                assert!(admission.enter(payer, Some(0)).await.is_err());
                refusals += 1;
                tokio::time::advance(pause).await;
            }
            refusals
        };
        assert_eq!(refusals_in_ten_seconds(&member, Duration::from_millis(2)).await, 5000);
        assert!(refusals_in_ten_seconds(&member, Duration::ZERO).await < 13_000);
        assert_eq!(refusals_in_ten_seconds(&stranger, Duration::ZERO).await, 5);
    }

    #[tokio::test(start_paused = true)]
    async fn visitors_cannot_make_a_node_compress_faster_than_its_rate() {
        let (admission, mut megabytes) = (admission(0), 0);
        for _ in 0..10_000 {
            megabytes += u64::from(admission.may_compress(1 << 20));
            sleep(Duration::from_millis(10)).await;
        }
        assert!((200..=205).contains(&megabytes), "{megabytes}");
    }

    #[test]
    fn one_home_is_one_payer() {
        let at = |address: &str| Payer::at(address.parse().unwrap());
        assert_eq!(at("2001:db8:0:100::1"), at("2001:db8:0:1ff:5::9"));
        assert_ne!(at("2001:db8:0:100::1"), at("2001:db8:0:200::1"));
        assert_eq!(at("::ffff:192.0.2.1"), at("192.0.2.1"));
        assert_ne!(at("::ffff:192.0.2.1"), at("::ffff:192.0.2.2"));
    }
}
