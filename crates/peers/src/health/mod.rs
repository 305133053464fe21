//! Whether each node answers, and how soon, as seen from here. [`Status`] sums it up.
//!
//! A gateway cannot know in advance that a link has gone silent. So a node that is late once becomes a suspect, and is
//! not relied on until it answers again; a site from which nothing has come since makes all its nodes suspects, here
//! and on this node's neighbours. An answer is expected after the [link](crate::links)'s round trip, plus the node's
//! own [`delay`], plus that of its [`disks`]. From these follows when to [`hedge`]. A refusal makes no suspect, and
//! tells only of the node's [`load`].

mod delay;
mod disks;
mod hedge;
mod load;
mod pause;
mod restarts;
mod touch;

use std::{collections::BTreeSet, time::Duration};

use cobble_model::{NodeId, Site, mutation::rule};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::{
    delay::Delay,
    load::{Budget, Refusals},
};
use crate::links::{LinkEstimate, SLACK, UNKNOWN_ROUND_TRIP};

pub use self::disks::{CHEAP_SEEK, DiskReport, DiskWork};
pub use self::pause::TICK;
pub use self::touch::OUT_OF_TOUCH_AFTER;

/// A node's own delay is trusted for this long. After that its site's stands in, so that a bad spell is forgotten.
const DELAY_LIFE: Duration = Duration::from_secs(5);
/// An answer is late after this whatever the estimates. When a cut ends, everything that it held up arrives at once and
/// looks like a delay of many seconds, which must not be waited out if the link goes silent again.
const ALWAYS_LATE: Duration = Duration::from_secs(1);
/// A disk that takes this many times its mean is merely in a burst. A hedge would add a seek where all disks are busy.
const DISK_TAIL: u32 = 6;
/// A site or node is away once it has left calls unanswered for this long. It keeps a refusal within five seconds.
const AWAY_AFTER: Duration = Duration::from_secs(4);
/// When all other sites are silent at once, new requests are refused after this. Each that waits holds a connection.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);
/// How long a silent node is waited for when its site answers, and the longest wait even for one that answers others.
const NODE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a suspect is asked although it is not needed.
const SECOND_CHANCE: Duration = Duration::from_secs(1);

/// How a site looks from this node.
#[derive(Clone, Debug)]
pub struct Link {
    pub site: Site,
    pub up: bool,
    pub round_trip: Option<Duration>,
}

/// How far a node can be relied on, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    Up,
    /// Its link is queued or often late. It is relied on only with a hedged request.
    Degraded,
    /// Its site's line cannot even carry that site's own members. It is asked only if no other node will do.
    Saturated,
    /// Its last answer was late, or its whole site's, or its disk has just held up a block. It is asked if need be, but
    /// never relied on.
    Suspect,
    /// Its site has not answered since this node started.
    Unheard,
    /// It has been silent for so long that nothing optional is sent to it.
    Away,
}

impl Status {
    pub fn is_suspect(self) -> bool {
        self >= Self::Suspect
    }

    /// Among nodes of one tier, the nearest is asked first.
    pub fn tier(self) -> Self {
        self.clamp(Self::Degraded, Self::Suspect)
    }

    /// What operators are shown, and background work goes by.
    pub fn is_up(self) -> bool {
        self <= Self::Suspect
    }
}

/// The record of calls to one node, or to any node of one site.
#[derive(Default)]
struct Track {
    delay: Option<Delay>,
    /// For each kind of [`DiskWork`].
    disk: [Option<Delay>; 2],
    heard: Option<Instant>,
    /// When the first call since the last answer left.
    unanswered_since: Option<Instant>,
    /// Until then its silence is that of a planned restart.
    excused_until: Option<Instant>,
    suspect: bool,
    /// Until then it is a suspect whatever it answers, since small calls show nothing of its disk.
    slow_disk_until: Option<Instant>,
    /// Until then it is a suspect too, and gets no call that can be spared, since it has said that it stops or starts.
    resting_until: Option<Instant>,
    second_chance: Option<Instant>,
    refusals: Refusals,
}

impl Track {
    fn answered(&mut self, now: Instant) {
        (self.heard, self.unanswered_since, self.suspect) = (Some(now), None, false);
    }

    fn take_second_chance(&mut self, now: Instant) -> bool {
        let due = self.second_chance.is_none_or(|last| now - last >= SECOND_CHANCE);
        if due {
            self.second_chance = Some(now);
        }
        due
    }

    fn is_excused(&self, now: Instant) -> bool {
        self.excused_until.is_some_and(|until| now < until)
    }

    fn is_silent_for(&self, time: Duration, now: Instant) -> bool {
        self.suspect && !self.is_excused(now) && self.unanswered_since.is_some_and(|since| since + time <= now)
    }

    fn is_away(&self, now: Instant) -> bool {
        self.is_silent_for(AWAY_AFTER, now)
    }
}

struct SiteHealth {
    name: Site,
    track: Track,
    link: LinkEstimate,
    /// The share of its latest calls that were late.
    lateness: f32,
    /// The nodes that a node of that site last said were away.
    reported_away: BTreeSet<NodeId>,
}

struct Tracks {
    /// This node's own site comes first.
    sites: Vec<SiteHealth>,
    /// With the index of the node's site.
    nodes: HashMap<NodeId, (Track, usize)>,
    /// When a request last found this node cut off.
    last_refusal: Option<Instant>,
    budget: Budget,
    is_line_full: bool,
    pauses: pause::Pauses,
    touch: touch::Touch,
}

const OWN_SITE: usize = 0;

/// One node's record, beside its site's.
struct PeerTrack<'a> {
    id: NodeId,
    node: &'a mut Track,
    site: &'a mut SiteHealth,
    is_remote: bool,
    now: Instant,
}

impl PeerTrack<'_> {
    fn link_round_trip(&self) -> Duration {
        self.site.link.round_trip().unwrap_or(if self.is_remote { UNKNOWN_ROUND_TRIP } else { Duration::ZERO })
    }

    fn delay(&self) -> Delay {
        let own = self.node.delay.filter(|delay| self.now - delay.at < DELAY_LIFE);
        own.or(self.site.track.delay).unwrap_or(Delay::none(self.link_round_trip(), self.now))
    }

    fn usual(&self) -> Duration {
        self.link_round_trip() + self.delay().smooth
    }

    fn likely(&self) -> Duration {
        self.link_round_trip() + self.delay().likely()
    }

    /// A disk's times have a far longer tail than a link's.
    fn late_after(&self, work: Option<DiskWork>) -> Duration {
        let disk = self.disk(work);
        (self.usual() + disk.smooth * DISK_TAIL + (self.delay().spread + disk.spread) * 4 + SLACK).min(ALWAYS_LATE)
    }

    fn status(&self) -> Status {
        let (site, now) = (&self.site, self.now);
        if self.node.is_away(now) || site.track.is_away(now) || self.is_reported_away() {
            Status::Away
        } else if self.is_remote && site.track.heard.is_none() {
            Status::Unheard
        } else if self.node.suspect || site.track.suspect || self.has_a_slow_disk() || self.is_resting() {
            Status::Suspect
        } else if self.is_saturated() {
            Status::Saturated
        } else if self.is_remote && (site.is_often_late() || site.link.is_queued()) {
            Status::Degraded
        } else {
            Status::Up
        }
    }

    fn is_saturated(&self) -> bool {
        self.is_remote && self.site.link.congestion(self.now).is_saturated && rule("saturated_site_is_spared")
    }

    fn is_reported_away(&self) -> bool {
        self.site.reported_away.contains(&self.id) && self.node.heard.is_none_or(|heard| self.now - heard > AWAY_AFTER)
    }
}

impl Tracks {
    fn peer(&mut self, id: NodeId, now: Instant) -> Option<PeerTrack<'_>> {
        let (node, site) = self.nodes.get_mut(&id)?;
        Some(PeerTrack { id, node, site: &mut self.sites[*site], is_remote: *site != OWN_SITE, now })
    }

    /// Whether this site's own line works but is full, which would explain any one site's silence.
    fn is_saturated(&self, now: Instant) -> bool {
        let answers = |site: &SiteHealth| site.track.heard.is_some_and(|heard| now - heard < SECOND_CHANCE);
        self.is_line_full && self.sites[OWN_SITE + 1..].iter().any(answers)
    }

    fn hears_no_site_for(&self, time: Duration, now: Instant) -> bool {
        let others = &self.sites[OWN_SITE + 1..];
        !others.is_empty() && others.iter().all(|site| site.track.is_silent_for(time, now))
    }

    /// Notes that a site answers again. Its nodes stay suspects, but are no longer away, since the site's absence
    /// explains their silence. Otherwise, in a large site, nothing might be sent to them for a quarter of an hour.
    fn note_return_of_site(&mut self, answered: NodeId, now: Instant) {
        let Some(&(_, index)) = self.nodes.get(&answered) else { return };
        let site = &self.sites[index].track;
        if site.is_silent_for(CUT_OFF_AFTER, now) && rule("return_of_a_site_excuses_its_nodes") {
            for (node, _) in self.nodes.values_mut().filter(|(_, site)| *site == index) {
                node.unanswered_since.take_if(|since| site.heard.is_none_or(|heard| *since + SECOND_CHANCE >= heard));
            }
        }
    }

    fn site_index(&mut self, name: &Site) -> usize {
        self.sites.iter().position(|site| site.name == *name).unwrap_or_else(|| {
            self.sites.push(SiteHealth {
                name: name.clone(),
                track: Track::default(),
                link: LinkEstimate::default(),
                lateness: 0.0,
                reported_away: BTreeSet::new(),
            });
            self.sites.len() - 1
        })
    }
}

pub struct Health(Mutex<Tracks>);

impl Health {
    pub(crate) fn new(own_site: Site) -> Self {
        let mut tracks = Tracks {
            sites: Vec::new(),
            nodes: HashMap::default(),
            last_refusal: None,
            budget: Budget::FULL,
            is_line_full: false,
            pauses: Default::default(),
            touch: Default::default(),
        };
        tracks.site_index(&own_site);
        Self(Mutex::new(tracks))
    }

    pub(super) fn place(&self, node: NodeId, site: &Site) {
        let mut tracks = self.0.lock();
        let index = tracks.site_index(site);
        tracks.nodes.entry(node).or_default().1 = index;
    }

    fn with<R>(&self, node: NodeId, look: impl FnOnce(PeerTrack<'_>) -> R) -> Option<R> {
        let (mut tracks, now) = self.tracks();
        tracks.peer(node, now).map(look)
    }

    /// Takes the latest estimates of the links, and whether this site's own line is full.
    pub(crate) fn follow<'a>(&self, links: impl Iterator<Item = (&'a Site, &'a LinkEstimate)>, is_line_full: bool) {
        let mut tracks = self.0.lock();
        tracks.is_line_full = is_line_full;
        for (site, link) in links {
            let index = tracks.site_index(site);
            tracks.sites[index].link = *link;
        }
    }

    pub fn status(&self, node: NodeId) -> Status {
        self.with(node, |peer| peer.status()).unwrap_or(Status::Unheard)
    }

    /// Whether it is up by its own answers. A dead node is up too for some seconds after its site has returned.
    pub fn shows_life(&self, node: NodeId) -> bool {
        let has_answered = |peer: &PeerTrack<'_>| peer.node.heard.is_some_and(|heard| peer.now - heard < AWAY_AFTER);
        let is_alive =
            |peer: PeerTrack<'_>| peer.status().is_up() && (!peer.status().is_suspect() || has_answered(&peer));
        self.with(node, is_alive).unwrap_or(false)
    }

    /// The nodes, those to ask first coming first. That is by how soon they should answer, unless they are saturated or
    /// worse.
    pub fn rank(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<(NodeId, Status)> {
        self.rank_for(nodes, None)
    }

    /// The same for a call that waits for their disks.
    pub fn rank_for(&self, nodes: impl Iterator<Item = NodeId>, work: Option<DiskWork>) -> Vec<(NodeId, Status)> {
        let (mut tracks, now) = self.tracks();
        let standing = |peer: PeerTrack<'_>| (peer.status(), peer.likely() + peer.disk(work).likely());
        let mut ranked: Vec<_> = nodes
            .map(|node| (tracks.peer(node, now).map_or((Status::Unheard, Duration::MAX), standing), node))
            .collect();
        drop(tracks);
        ranked.sort_unstable_by_key(|&((status, time), node)| (status.tier(), time, node));
        ranked.into_iter().map(|((status, _), node)| (node, status)).collect()
    }

    /// What a call usually takes, if it waits for no disk.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.with(node, |peer| peer.usual()).unwrap_or(UNKNOWN_ROUND_TRIP)
    }

    /// The round trip to the node's site when nothing is queued.
    pub fn distance(&self, node: NodeId) -> Duration {
        self.with(node, |peer| peer.link_round_trip().saturating_sub(peer.site.link.queue())).unwrap_or_default()
    }

    /// Notes that a call is leaving, and returns the wait after which its answer is late.
    pub fn asking(&self, node: NodeId, now: Instant) -> Duration {
        self.asking_for(node, None, now)
    }

    /// `took` is given if the call should have taken the node next to no time.
    pub fn answered(&self, node: NodeId, took: Option<Duration>) {
        let (mut tracks, now) = self.tracks();
        tracks.note_return_of_site(node, now);
        if let Some(peer) = tracks.peer(node, now) {
            if let Some((took, base)) = took.zip(peer.site.link.round_trip()) {
                let (sample, known) = (took.saturating_sub(base), peer.site.track.delay.map(|_| peer.delay()));
                peer.node.delay = Some(Delay::after(known, base, sample, peer.now));
                peer.site.track.delay = Some(Delay::after(peer.site.track.delay, base, sample, peer.now));
            }
            peer.site.note_answered_call();
            peer.node.answered(peer.now);
            peer.site.track.answered(peer.now);
            if peer.is_remote {
                tracks.touch.note_answer(now);
            }
        }
    }

    /// Notes that a call is late or has failed, and returns whether that has made another site a suspect.
    pub(super) fn missed(&self, node: NodeId) -> bool {
        let note = |peer: PeerTrack<'_>| {
            // A node that stays down says nothing about its site's line.
            if !std::mem::replace(&mut peer.node.suspect, true) {
                peer.site.note_late_call();
            }
            let silence = peer.site.track.unanswered_since.map(|since| peer.now - since);
            let site_is_late = silence.is_some_and(|silence| silence >= peer.usual());
            peer.is_remote && site_is_late && !std::mem::replace(&mut peer.site.track.suspect, true)
        };
        self.with(node, note).unwrap_or(false)
    }

    /// Acts on a neighbour's warning that the site of `node` has fallen silent, unless this node knows better.
    pub(super) fn warned_of(&self, node: NodeId) {
        self.with(node, |peer| {
            if peer.is_remote && peer.site.track.heard.is_none_or(|heard| peer.now - heard > peer.usual()) {
                peer.site.note_late_call();
                peer.site.track.suspect = true;
            }
        });
    }

    /// Notes that nobody waits any more for a call that is not yet late, so that its silence means nothing.
    pub fn abandoned(&self, node: NodeId) {
        self.with(node, |peer| {
            for track in [peer.node, &mut peer.site.track].into_iter().filter(|track| !track.suspect) {
                track.unanswered_since = None;
            }
        });
    }

    /// Until when an answer to a call made at `asked` is worth waiting for. A site that is already away gets only two
    /// round trips, in case it has just returned, unless this site's own line may be to blame.
    pub fn timeout(&self, node: NodeId, asked: Instant) -> Instant {
        let asked = self.running_since(asked);
        let is_saturated = self.0.lock().is_saturated(Instant::now());
        let timeout = |peer: PeerTrack<'_>| {
            let for_node =
                (peer.node.heard.map_or(asked, |heard| heard.max(asked)) + NODE_TIMEOUT).min(asked + MAX_TIMEOUT);
            let two_trips = peer.late_after(None).min(UNKNOWN_ROUND_TRIP) * 2 + SLACK * 8;
            let last_chance = asked + if is_saturated { AWAY_AFTER } else { two_trips };
            let silent_since = peer.site.track.unanswered_since.filter(|_| peer.is_remote);
            let until = silent_since.map_or(for_node, |since| for_node.min(last_chance.max(since + AWAY_AFTER)));
            until.max(peer.node.excused_until.unwrap_or(until))
        };
        self.with(node, timeout).unwrap_or(asked + AWAY_AFTER)
    }

    /// Whether to refuse a request without even asking, because every other site is silent. The first request after a
    /// lull asks all the same, in case the link has just returned.
    pub fn refuses_at_once(&self) -> bool {
        let (mut tracks, now) = self.tracks();
        tracks.hears_no_site_for(CUT_OFF_AFTER, now)
            && tracks.last_refusal.replace(now).is_some_and(|last| now - last < AWAY_AFTER)
    }

    /// Whether to give up a transfer because every other site is silent. One that is under way waits for longer.
    pub fn is_cut_off(&self, is_under_way: bool) -> bool {
        let (tracks, now) = self.tracks();
        tracks.hears_no_site_for(if is_under_way { AWAY_AFTER } else { CUT_OFF_AFTER }, now)
    }

    /// Notes a call from `node`, which shows that the link works one way. Returns whether to check that it works both
    /// ways.
    pub(super) fn called_by(&self, node: NodeId) -> bool {
        let (mut tracks, now) = self.tracks();
        let Some(peer) = tracks.peer(node, now).filter(|peer| peer.is_remote) else { return false };
        let is_worth_a_probe = peer.status() == Status::Away && peer.site.track.take_second_chance(now);
        tracks.last_refusal = None;
        is_worth_a_probe
    }

    /// Whether a site is a suspect, or has never answered.
    pub fn is_in_doubt(&self, site: &Site) -> bool {
        let mut tracks = self.0.lock();
        let index = tracks.site_index(site);
        tracks.sites[index].track.suspect || tracks.sites[index].track.heard.is_none()
    }

    pub(super) fn link(&self, site: Site) -> Link {
        let (mut tracks, now) = self.tracks();
        let index = tracks.site_index(&site);
        let track = &tracks.sites[index].track;
        let up = index == OWN_SITE || (track.heard.is_some() && !track.is_away(now));
        Link { site, up, round_trip: tracks.sites[index].link.round_trip() }
    }

    /// Moves the nodes that have left calls unanswered to the end, and otherwise keeps the order.
    pub(super) fn sort_by_silence(&self, nodes: &mut [NodeId]) {
        nodes.sort_by_cached_key(|&node| self.with(node, |peer| peer.node.suspect || peer.is_reported_away()));
    }

    /// Notes which nodes of its own site `reporter` says are away.
    pub fn report(&self, reporter: NodeId, away: BTreeSet<NodeId>) {
        let mut tracks = self.0.lock();
        let Some(&(_, index)) = tracks.nodes.get(&reporter).filter(|(_, index)| *index != OWN_SITE) else { return };
        let back = std::mem::replace(&mut tracks.sites[index].reported_away, away.clone());
        for node in back.difference(&away) {
            if let Some((track, _)) = tracks.nodes.get_mut(node) {
                (track.unanswered_since, track.suspect) = (None, false);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_that_is_away_gets_two_trips_unless_the_own_line_is_full() {
    let (health, trip) = (Health::new(Site("own".into())), Duration::from_millis(50));
    let nodes @ [silent, ..] = [1, 2, 3].map(|number| NodeId([number; 32]));
    for node in nodes {
        health.place(node, &Site(node.to_string().into()));
        health.answered(node, Some(trip));
    }
    health.asking(silent, Instant::now());
    tokio::time::advance(AWAY_AFTER * 2).await;
    let timeout_after = |is_line_full| {
        nodes[1..].iter().cycle().take(4).for_each(|&node| health.answered(node, Some(trip)));
        health.follow(std::iter::empty(), is_line_full);
        health.timeout(silent, Instant::now()) - Instant::now()
    };
    assert!(timeout_after(false) < SECOND_CHANCE);
    assert_eq!(timeout_after(true), AWAY_AFTER);
}

#[tokio::test(start_paused = true)]
async fn a_saturated_site_is_asked_last_however_near_and_gets_no_hedged_request() {
    use cobble_host::net::{Congestion, Path};
    let health = Health::new(Site("own".into()));
    let nodes @ [near, second, far] = [1, 2, 3].map(|number| NodeId([number; 32]));
    let order_with = |is_saturated: bool| {
        for (node, millis) in nodes.into_iter().zip([40, 100, 200]) {
            let congestion = Congestion { is_saturated: is_saturated && node == near, ..Congestion::default() };
            let path = Path { round_trip: Some(Duration::from_millis(millis)), congestion, ..Path::default() };
            let (site, mut link) = (Site(node.to_string().into()), LinkEstimate::default());
            link.note(&[&path], Instant::now());
            health.place(node, &site);
            health.follow([(&site, &link)].into_iter(), false);
            health.answered(node, None);
        }
        health.rank(nodes.into_iter()).into_iter().map(|(node, _)| node).collect::<Vec<_>>()
    };
    assert_eq!(order_with(false), [near, second, far]);
    assert_eq!(order_with(true), [second, far, near]);
    assert!(!health.is_worth_asking(near, [second, far].into_iter()));
}
