//! Rate limits on the work that packets can cause before their sender is known to belong to the cluster.

use std::{
    collections::HashSet,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use crate::{outbox::Route, wire::Cookie};

/// Welcoming a hello takes a quarter of a millisecond. At one in each, a flood takes a quarter of a core at most.
const WELCOME_SPACING: Duration = Duration::from_millis(1);
/// Word that a session is unknown costs a search of them all.
const SEARCH_SPACING: Duration = Duration::from_micros(200);
/// A home line sends less than it receives, so answers must not keep pace with a flood. This many take 1.3 Mbit/s as
/// word of unknown sessions, and are enough for a node that has restarted to tell all its peers at once.
const ANSWER_SPACING: Duration = Duration::from_micros(200);
/// A stranger's sealed packet gets about one short one back: 1 Mbit/s for all of them.
const STRANGER_PACKET_SPACING: Duration = Duration::from_millis(1);
/// Asking to join takes a dozen packets. At one in each of these, strangers take 1.2 Mbit/s of a relay's line at most.
const STRANGER_RELAY_SPACING: Duration = Duration::from_millis(10);
/// A cookie that was overheard is of no use after this.
const COOKIE_LIFE: Duration = Duration::from_secs(120);
const BURST: Duration = Duration::from_millis(500);

/// Room for eight addresses of each of a thousand peers, twice over. Beyond that they are learned afresh.
const MAX_FAMILIAR: usize = 16_000;

/// Until when an allowance is used up.
#[derive(Default)]
struct Allowance(Option<Instant>);

impl Allowance {
    fn take(&mut self, now: Instant, spacing: Duration) -> bool {
        let from = self.0.map_or(now, |until| until.max(now));
        let is_left = from <= now + BURST;
        self.0 = Some(if is_left { from + spacing } else { from });
        is_left
    }
}

#[derive(Default)]
pub struct RateLimits {
    welcomes: Allowance,
    /// Only for hellos from a known peer's address, so that a flood from elsewhere keeps no node out.
    familiar_welcomes: Allowance,
    familiar: HashSet<IpAddr>,
    /// Only for those that repeat a cookie, so that forging such an address keeps no node out either.
    proven_welcomes: Allowance,
    cookie_key: Option<(Instant, [u8; 32])>,
    searches: Allowance,
    answers: Allowance,
    stranger_packets: Allowance,
    stranger_relays: Allowance,
}

impl RateLimits {
    /// Notes where this node looks for a peer.
    pub fn expect_hellos(&mut self, routes: &[Route]) {
        if self.familiar.len() > MAX_FAMILIAR {
            self.familiar.clear();
        }
        self.familiar.extend(routes.iter().filter_map(Route::remote).map(|remote| remote.ip()));
    }

    pub fn is_familiar(&self, address: IpAddr) -> bool {
        self.familiar.contains(&address)
    }

    pub fn may_welcome(&mut self, now: Instant, is_familiar: bool) -> bool {
        self.welcomes.take(now, WELCOME_SPACING) || (is_familiar && self.familiar_welcomes.take(now, WELCOME_SPACING))
    }

    /// What only somebody who receives at this address can know.
    pub fn cookie(&mut self, now: Instant, address: SocketAddr) -> Cookie {
        self.cookie_key.take_if(|(drawn, _)| now - *drawn > COOKIE_LIFE);
        let (_, key) = self.cookie_key.get_or_insert_with(|| (now, rand::random()));
        let hash = blake3::keyed_hash(key, address.to_string().as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    pub fn may_welcome_proven(&mut self, now: Instant) -> bool {
        self.proven_welcomes.take(now, WELCOME_SPACING)
    }

    /// For an answer to a packet that nothing authenticates.
    pub fn may_answer(&mut self, now: Instant) -> bool {
        self.answers.take(now, ANSWER_SPACING)
    }

    pub fn may_hear_a_stranger(&mut self, now: Instant) -> bool {
        self.stranger_packets.take(now, STRANGER_PACKET_SPACING)
    }

    pub fn may_relay_for_a_stranger(&mut self, now: Instant) -> bool {
        self.stranger_relays.take(now, STRANGER_RELAY_SPACING)
    }

    pub fn may_search(&mut self, now: Instant) -> bool {
        self.searches.take(now, SEARCH_SPACING)
    }
}
