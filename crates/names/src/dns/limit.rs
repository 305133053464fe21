//! No amplification: whoever forges a victim's address gains nothing by sending queries here.
//!
//! What a reply adds to the size of its query is paid from a small allowance of the network that it goes to, and from
//! one for all networks. Without that, the reply is truncated to no more than the query, and a real resolver asks again
//! over TCP, which cannot be forged.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    time::Duration,
};

use hickory_proto::op::Message;
use tokio::time::Instant;

/// Bytes a second. An answer adds 16 to 40, so this is about 60 answers to one network, and 2,000 in all: 0.5 Mbit/s.
const PER_NETWORK: u32 = 2_000;
const IN_ALL: u32 = 64_000;
/// An allowance that is not used adds up for this long.
const BURST: Duration = Duration::from_secs(2);
/// Networks share these by a keyed hash, so forged addresses cost no memory.
const SLOTS: usize = 4096;

/// Each allowance is the time up to which it is spent.
pub(crate) struct Limiter {
    networks: Vec<Instant>,
    all: Instant,
    hasher: RandomState,
}

impl Limiter {
    pub(crate) fn new(now: Instant) -> Self {
        Self { networks: vec![now; SLOTS], all: now, hasher: RandomState::new() }
    }

    /// What to send to `client`, which takes `room` bytes and has sent `asked`.
    pub(crate) fn datagram(
        &mut self,
        (reply, room): (Message, usize),
        asked: usize,
        client: IpAddr,
        now: Instant,
    ) -> Option<Vec<u8>> {
        let whole = reply.to_vec().ok()?;
        if whole.len() <= room && self.allows(client, whole.len().saturating_sub(asked) as u32, now) {
            return Some(whole);
        }
        reply.truncate().to_vec().ok().filter(|truncated| truncated.len() <= asked)
    }

    fn allows(&mut self, client: IpAddr, bytes: u32, now: Instant) -> bool {
        let network = match client.to_canonical() {
            IpAddr::V4(address) => u128::from(address.to_bits() >> 8),
            IpAddr::V6(address) => address.to_bits() >> 72,
        };
        let own = &mut self.networks[self.hasher.hash_one(network) as usize % SLOTS];
        let after = |spent: Instant, rate| spent.max(now) + Duration::from_secs(bytes.into()) / rate;
        let spent = (after(*own, PER_NETWORK), after(self.all, IN_ALL));
        let is_allowed = spent.0.max(spent.1) <= now + BURST;
        if is_allowed {
            (*own, self.all) = spent;
        }
        is_allowed
    }
}
