//! Drawing faults. Each is an episode: it strikes, lasts a while, and ends.
//!
//! Two limits keep to what the design promises. Only one site loses disks until it has refilled them. And an old disk
//! is one from before a calm time, so that every other site has seen its node go further: a disk that went back by
//! less than any reachable peer remembers cannot be told from an intact one.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use cobble_model::{NodeId, Site};
use futures::future::join_all;
use tokio::time::sleep;
use tracing::info;

use super::{Mix, damage::Reach, deaths};
use crate::{
    Calls, World,
    fake::{Dice, Image},
};

const YEAR: i64 = 365 * 24 * 3600;

/// How long after a site has recovered its own clients are owed answers again, and the next site may be struck.
pub const GRACE_SECONDS: u64 = 10;

/// In a mix that is aimed: how long clients are about, how often they and the faults look for their moment, and how
/// long a fault waits for a move.
const RUSH: Duration = Duration::from_secs(1);
const GLANCE: Duration = Duration::from_millis(100);
const LONGEST_LURK: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    CutSite,
    CutPair,
    CutOneWay,
    Flap,
    Choke,
    Crash,
    CrashSite,
    Pause,
    SlowCpu,
    SlowDisk,
    HungDisk,
    StalledSyncs,
    FullDisk,
    ClockJump,
    EmptyDisk,
    OldDisk,
    RottenBlocks,
    BadValues,
    /// Reads fail for a while, and then the store is salvaged.
    LostRows,
    /// One kind of call, to or from one node, is lost or held up while all else goes through.
    OneKindOfCall,
    /// This and those below concern more than one site.
    BrokenConnections,
    Blackout,
    AllClocksJump,
    Stragglers,
    NoRepair,
}

pub const WITHIN_ONE_SITE: &[Fault] = &[
    Fault::CutSite,
    Fault::CutPair,
    Fault::CutOneWay,
    Fault::Flap,
    Fault::Choke,
    Fault::Crash,
    Fault::CrashSite,
    Fault::Pause,
    Fault::SlowDisk,
    Fault::HungDisk,
    Fault::StalledSyncs,
    Fault::FullDisk,
    Fault::ClockJump,
    Fault::EmptyDisk,
    Fault::OldDisk,
    Fault::RottenBlocks,
    Fault::OneKindOfCall,
];
/// Those that leave calls without any answer, from one moment to the next.
pub const SUDDEN: &[Fault] = &[
    Fault::CutSite,
    Fault::CutPair,
    Fault::CutOneWay,
    Fault::Crash,
    Fault::CrashSite,
    Fault::Pause,
    Fault::HungDisk,
    Fault::StalledSyncs,
    Fault::EmptyDisk,
];
const EVERYWHERE: &[Fault] =
    &[Fault::BrokenConnections, Fault::Blackout, Fault::AllClocksJump, Fault::Stragglers, Fault::NoRepair];

impl Fault {
    fn loses_data(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::RottenBlocks | Self::BadValues | Self::LostRows)
    }
}

pub struct Weather<'a> {
    world: &'a World,
    pub mix: &'a Mix,
    is_storm: bool,
    /// Whether all sites have damaged rows at once. No site then loses anything else.
    damages_all: bool,
    /// The faults of this run. Leaving many out lets the rest meet more often.
    kinds: Vec<Fault>,
    /// When each site's trouble ended, or `MAX` while it lasts.
    troubled_until: RefCell<BTreeMap<Site, Duration>>,
    /// Copies of the disks, from before calm times.
    backups: RefCell<BTreeMap<NodeId, Vec<Image>>>,
    rush_ends: Cell<Duration>,
    is_over: Cell<bool>,
    /// The node that is dead from the start.
    pub absent: Cell<Option<NodeId>>,
    counts: RefCell<BTreeMap<String, u64>>,
}

impl<'a> Weather<'a> {
    pub fn new(world: &'a World, mix: &'a Mix, is_storm: bool) -> Self {
        let possible = [mix.faults, if is_storm { EVERYWHERE } else { &[] }].concat();
        let dice = world.dice().of("kinds of fault");
        let mut kinds: Vec<Fault> = (0..dice.within(2..=12)).map(|_| dice.pick(&possible)).collect();
        // Beyond their cap, damaged ranges are merged. Those of two sites then overlap, which needs an operator.
        let damages_all = mix.damages_rows && is_storm && !mix.has_small_limits && dice.chance(0.6);
        kinds.retain(|fault| !(damages_all && fault.loses_data()));
        if mix.damages_rows {
            kinds.extend([Fault::BadValues, Fault::LostRows].repeat(kinds.len() / 2 + 1));
        }
        kinds.extend((!mix.is_aimed && dice.of("cpu").chance(0.25)).then_some(Fault::SlowCpu));
        Self {
            world,
            mix,
            is_storm,
            damages_all,
            kinds,
            troubled_until: <_>::default(),
            backups: <_>::default(),
            rush_ends: <_>::default(),
            is_over: <_>::default(),
            absent: <_>::default(),
            counts: <_>::default(),
        }
    }

    /// Whether a request through `node` that began at `start` and ends now was owed a prompt success.
    pub fn is_promised(&self, node: NodeId, start: Duration) -> bool {
        let was_troubled = self.troubled_until.borrow().get(&self.world.site_of(node)).is_some_and(|&end| end >= start);
        !self.is_storm && !was_troubled && self.absent.get() != Some(node)
    }

    pub fn is_over(&self) -> bool {
        self.is_over.get()
    }

    pub fn start_a_rush(&self) {
        self.rush_ends.set(self.world.elapsed() + RUSH);
    }

    /// Waits until it is time for requests.
    pub async fn rush(&self) {
        while self.mix.is_aimed && self.world.elapsed() > self.rush_ends.get() && !self.is_over() {
            sleep(GLANCE).await;
        }
    }

    pub fn faults(&self) -> BTreeMap<String, u64> {
        self.counts.take()
    }

    /// Ends with everything healed.
    pub async fn run(&self) {
        let (world, dice) = (self.world, &self.world.dice().of("weather"));
        world.net().set_packet_loss(dice.pick(&[0.0, 0.01, if self.is_storm { 0.3 } else { 0.02 }]));
        self.recover().await;
        for _ in 0..dice.within(1..=3) {
            let victim = self.any_site(dice);
            let site = (!self.is_storm).then_some(victim);
            let dead = self.mix.has_deaths.then(|| (self.any_site(dice), dice.fork()));
            let bereft = dead.as_ref().filter(|_| !self.is_storm).map(|&(site, _)| site);
            self.note_trouble(bereft, Duration::MAX);
            let bout = async {
                self.note_trouble(site, Duration::MAX);
                let at_once = dice.within(self.mix.faults_at_once.clone());
                join_all((0..at_once).map(|_| self.episodes(victim, dice.fork()))).await;
            };
            match dead {
                Some((site, dice)) => deaths::overlap(world, site, self.is_storm, &dice, bout).await,
                None => bout.await,
            }
            self.recover().await;
            [site, bereft].into_iter().for_each(|site| self.note_trouble(site, world.elapsed()));
        }
        self.is_over.set(true);
    }

    fn note_trouble(&self, site: Option<usize>, until: Duration) {
        self.troubled_until.borrow_mut().extend(site.map(|site| (self.world.site_name(site), until)));
    }

    /// A node that was dead in all calm times has none.
    fn backup_of(&self, node: NodeId, dice: &Dice) -> Image {
        self.backups.borrow().get(&node).map(|backups| dice.pick(backups)).unwrap_or_default()
    }

    fn any_site(&self, dice: &Dice) -> usize {
        let sites = Vec::from_iter((0..self.world.setup().sites).filter(|&site| !self.world.site(site).is_empty()));
        sites[dice.within(0..=sites.len() - 1)]
    }

    async fn recover(&self) {
        let world = self.world;
        world.heal().await;
        if !self.is_storm {
            world.nodes().into_iter().for_each(|node| world.clock(node).set_error(0));
        }
        world.recover_while(self.mix.moves_buckets).await;
        for node in world.nodes() {
            self.backups.borrow_mut().entry(node).or_default().push(world.disk(node).image());
        }
        world.wait(GRACE_SECONDS).await;
    }

    /// A few faults in a row, in the victim's site or, in a storm, anywhere.
    async fn episodes(&self, victim: usize, dice: Dice) {
        let dice = &dice;
        for _ in 0..dice.within(self.mix.faults_in_a_row.clone()) {
            sleep(dice.millis(0..=3_000)).await;
            if self.mix.is_aimed {
                self.lurk(dice).await;
            }
            let fault = dice.pick(&self.kinds);
            let site =
                if self.damages_all || (self.is_storm && !fault.loses_data()) { self.any_site(dice) } else { victim };
            *self.counts.borrow_mut().entry(format!("{fault:?}")).or_default() += 1;
            self.episode(fault, site, &dice.fork()).await;
        }
    }

    /// Waits for the start of a move or for some later moment, and then until requests are under way.
    async fn lurk(&self, dice: &Dice) {
        let world = self.world;
        let moves = || {
            let running = world.nodes().into_iter().filter(|&node| world.is_running(node));
            let mut layouts = running.filter_map(|node| world.cluster(node).layout());
            layouts.any(|layout| layout.placements.iter().any(|placement| placement.old.is_some()))
        };
        let give_up_at = world.elapsed() + LONGEST_LURK;
        while !moves() && world.elapsed() < give_up_at {
            sleep(GLANCE).await;
        }
        sleep(dice.millis(0..=dice.pick(&[0, 2_000, 6_000]))).await;
        self.start_a_rush();
        sleep(dice.millis(0..=700)).await;
    }

    async fn episode(&self, fault: Fault, site: usize, dice: &Dice) {
        let (world, net) = (self.world, self.world.net());
        let inside = world.site(site);
        let outside = world.nodes_except(&inside);
        let node = dice.pick(&inside);
        let longest = dice.pick(self.mix.longest_fault);
        let a_while = async || sleep(dice.millis(1..=longest)).await;
        let reach =
            if self.damages_all { Reach::OwnNames { site, sites: world.setup().sites } } else { Reach::Anything };
        info!("{fault:?} strikes site{site}, at {node:?}");
        match fault {
            Fault::CutSite | Fault::CutPair | Fault::CutOneWay => {
                match fault {
                    Fault::CutPair => net.cut(&inside, &[dice.pick(&outside)]),
                    Fault::CutOneWay if dice.chance(0.5) => net.cut_one_way(&inside, &outside),
                    Fault::CutOneWay => net.cut_one_way(&outside, &inside),
                    _ => net.cut(&inside, &outside),
                }
                a_while().await;
                net.join(&inside, &outside);
            }
            Fault::Flap => {
                for _ in 0..dice.within(2..=8) {
                    net.cut(&inside, &outside);
                    sleep(dice.millis(50..=1_500)).await;
                    net.join(&inside, &outside);
                    sleep(dice.millis(50..=1_500)).await;
                }
            }
            Fault::Choke => {
                net.choke(&world.site_name(site), Some(dice.within(2_000..=50_000)));
                a_while().await;
                net.choke(&world.site_name(site), None);
            }
            Fault::Crash | Fault::CrashSite | Fault::Blackout => {
                let nodes = match fault {
                    Fault::Blackout => world.nodes(),
                    Fault::CrashSite => inside,
                    _ => vec![node],
                };
                nodes.iter().for_each(|&node| world.crash(node));
                let come_back = async |node| {
                    a_while().await;
                    world.restart(node).await;
                };
                join_all(nodes.into_iter().map(come_back)).await;
            }
            Fault::EmptyDisk | Fault::OldDisk => {
                let backup = self.backup_of(node, dice);
                world.restore(node, if matches!(fault, Fault::OldDisk) { backup } else { Image::default() });
                a_while().await;
                world.restart(node).await;
            }
            Fault::RottenBlocks => {
                let disk = world.disk(node);
                let blocks = disk.image().blocks.into_iter().filter(|_| dice.chance(0.5));
                blocks.for_each(|((partition, hash), _)| disk.rot(partition, hash));
            }
            Fault::BadValues => world.disk(node).tamper(|image| reach.spoil_values(dice, image)),
            Fault::LostRows => {
                let earlier = if dice.chance(0.7) { self.backup_of(node, dice) } else { Image::default() };
                world.disk(node).tamper(|image| reach.spoil_ranges(dice, image, &earlier));
                a_while().await;
                world.salvage(node, &earlier).await;
            }
            Fault::Pause => {
                world.pause(node);
                a_while().await;
                world.resume(node);
            }
            Fault::SlowCpu => {
                world.set_cpu_cost(node, dice.millis(1..=dice.pick(&[5, 50])));
                a_while().await;
                world.set_cpu_cost(node, Duration::ZERO);
            }
            Fault::SlowDisk | Fault::HungDisk | Fault::StalledSyncs | Fault::FullDisk => {
                let disk = world.disk(node);
                match fault {
                    Fault::SlowDisk => disk.slow_down(100),
                    Fault::HungDisk => disk.hang(),
                    Fault::StalledSyncs => disk.stall_syncs(),
                    _ => disk.fill(),
                }
                a_while().await;
                disk.mend();
            }
            Fault::ClockJump | Fault::AllClocksJump => {
                let most = dice.pick(&[2, 60, 3600, 50 * YEAR]);
                let nodes = if matches!(fault, Fault::ClockJump) { vec![node] } else { world.nodes() };
                nodes.into_iter().for_each(|node| world.clock(node).set_error(dice.within(-most..=most)));
                a_while().await;
            }
            Fault::OneKindOfCall => {
                // A write that reaches only some replicas is where most of the danger lies.
                let calls = Calls::named(if dice.chance(0.4) { "Store" } else { dice.pick(&net.names()) });
                let calls = if dice.chance(0.5) { calls.to(node) } else { calls.from(node) };
                let calls = if dice.chance(0.5) { calls.replies() } else { calls };
                let _trap = if dice.chance(0.5) { net.hold(calls) } else { net.lose(calls) };
                a_while().await;
            }
            Fault::NoRepair => {
                let _trap = world.stop_repair();
                a_while().await;
            }
            Fault::Stragglers => {
                net.set_straggling(dice.pick(&[0.1, 0.4]));
                a_while().await;
                net.set_straggling(0.0);
            }
            Fault::BrokenConnections => {
                net.set_breakage(dice.pick(&[0.02, 0.1, 0.3]));
                a_while().await;
                net.set_breakage(0.0);
            }
        }
        info!("{fault:?} leaves site{site}");
    }
}
