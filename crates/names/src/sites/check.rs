//! Checking a site as a member would meet it: a new connection to port 443 of its public address, and one request.

use std::{io, net::Ipv4Addr, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, timeout},
};

use super::Condition;

/// No bucket's name starts with an underscore.
pub const HEALTH_PATH: &str = "/_cobble/health";
/// The port takes plain HTTP too, which saves a round trip and works before there is a certificate.
const PORT: u16 = 443;
/// Two of the longest round trips, and one lost packet.
pub(super) const TIME_LIMIT: Duration = Duration::from_secs(2);
const MAX_REPLY: u64 = 1024;

/// A check takes two round trips, so this is a queue of 75 ms: three times what the cluster's own transfers aim at.
const SLOW: Duration = Duration::from_millis(150);
/// A line is congested when this many of the last four checks were slow. Loss alone slows single ones.
const SLOW_OF_FOUR: u32 = 3;
/// A congested site looks well as soon as its members have left, so it stays out for this long, and for twice as long
/// each time that it fills up again soon after its return.
const FIRST_ABSENCE: Duration = Duration::from_secs(30);
const LONGEST_ABSENCE: Duration = Duration::from_secs(16 * 60);
/// What each check adds to the least time, so that a route which has become longer is believed after some hours.
const DRIFT: Duration = Duration::from_micros(50);

/// What a node that has a quorum answers. It names the site, since a home's old address may by now be another's.
pub fn healthy_body(site: &str) -> String {
    format!("serving in {site}\n")
}

#[derive(Clone, Copy)]
pub(super) enum Outcome {
    Served(Duration),
    Refused,
    TimedOut,
}

pub(super) async fn check(site: &str, address: Ipv4Addr) -> Outcome {
    let start = Instant::now();
    let exchange = async {
        let (mut stream, mut reply) = (TcpStream::connect((address, PORT)).await?, String::new());
        stream.write_all(format!("GET {HEALTH_PATH} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        stream.take(MAX_REPLY).read_to_string(&mut reply).await?;
        io::Result::Ok(reply)
    };
    match timeout(TIME_LIMIT, exchange).await {
        Ok(Ok(reply)) if reply.ends_with(&healthy_body(site)) => Outcome::Served(start.elapsed()),
        Ok(_) => Outcome::Refused,
        Err(_) => Outcome::TimedOut,
    }
}

/// What the checks of one address have shown.
#[derive(Default)]
pub(super) struct History {
    least: Option<Duration>,
    /// A bit for each of the latest checks.
    slow: u8,
    congested_until: Option<Instant>,
    absence: Duration,
}

impl History {
    pub(super) fn note(&mut self, outcome: Outcome, now: Instant) -> Condition {
        let is_slow = match outcome {
            Outcome::Served(time) => {
                let least = self.least.map_or(time, |least| time.min(least + DRIFT));
                self.least = Some(least);
                time > least + SLOW
            }
            Outcome::Refused => false,
            // Before its first answer, a site's ports are just not forwarded yet.
            Outcome::TimedOut => self.least.is_some(),
        };
        self.slow = (self.slow << 1 | u8::from(is_slow)) & 0b1111;
        if self.slow.count_ones() >= SLOW_OF_FOUR {
            self.absence = match self.congested_until {
                Some(until) if now < until => self.absence,
                Some(until) if now < until + self.absence * 2 => LONGEST_ABSENCE.min(self.absence * 2),
                _ => FIRST_ABSENCE,
            };
            self.congested_until = Some(now + self.absence);
        }
        match outcome {
            Outcome::Served(_) if self.congested_until.is_some_and(|until| now < until) => Condition::Congested,
            Outcome::Served(_) => Condition::Good,
            Outcome::Refused | Outcome::TimedOut => Condition::Down,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Condition::*, *};

    /// After checks two seconds apart that took these milliseconds, or at 0 timed out.
    fn after(times: &[u64]) -> Condition {
        let (mut history, start) = (History::default(), Instant::now());
        let outcome = |ms| if ms == 0 { Outcome::TimedOut } else { Outcome::Served(Duration::from_millis(ms)) };
        let conditions = (0..).zip(times).map(|(n, &ms)| history.note(outcome(ms), start + TIME_LIMIT * n));
        conditions.fold(Unchecked, |_, latest| latest)
    }

    #[test]
    fn distance_and_lost_packets_are_no_congestion() {
        assert_eq!(after(&[600, 600, 1600, 600, 600, 1600, 900]), Good);
        assert_eq!([after(&[600, 0]), after(&[600, 0, 600]), after(&[0, 0, 0, 600])], [Down, Good, Good]);
    }

    #[test]
    fn a_standing_queue_keeps_a_site_out_for_a_while() {
        let queued = [80, 400, 0, 400];
        assert_eq!(after(&queued), Congested);
        assert_eq!(after(&[&queued[..], &[80; 10]].concat()), Congested);
        assert_eq!(after(&[&queued[..], &[80; 20]].concat()), Good);
    }

    #[test]
    fn a_line_that_fills_again_at_once_stays_out_for_longer() {
        let after_a_relapse =
            |quiet: usize| after(&[&[80, 400, 400, 400][..], &vec![80; quiet], &[400; 3], &[80; 20]].concat());
        assert_eq!([after_a_relapse(20), after_a_relapse(60)], [Congested, Good]);
    }
}
