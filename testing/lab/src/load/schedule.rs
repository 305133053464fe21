//! Every request of a run, with the moment it is due and the site that sends it.
//!
//! The schedule follows from the plan alone, never from an answer, which is what makes the load open-loop. Each site's
//! process walks the whole of it and sends its own part, so sites read each other's new keys without ever talking.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use super::Plan;
use super::body::{Body, scramble};
use super::record::{Micros, SECOND};
use super::workload::{Family, Key, PHOTO_MEAN_BYTES, Ranks, log_normal};
use crate::wan::PAYLOAD_SHARE;

pub const PART_BYTES: u64 = 5 << 20;
/// A backup is 160 MB on average and gigabytes at times, but it ends with the run.
const MEAN_BACKUP_PARTS: f64 = 30.0;
/// How old a new key or a photo can be when it is read.
const NEW_SECONDS: f64 = 10.0;
/// How photo uploads, backups and photo downloads share what a line carries.
const LINE_SHARES: [f64; 3] = [0.5, 0.3, 0.2];
/// A share may lose its last bit on its way to another process. A number of keys that is whole but for that stays whole.
const ROUNDING: f64 = 1e-6;

/// A kind of traffic, which a phase can go without.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stream {
    /// The first version of each shared key, in the first phase.
    Fill,
    Puts,
    Gets,
    Deletes,
    Lists,
    Photos,
    Downloads,
    Backups,
    Swaps,
}

#[derive(Clone, Copy, Debug)]
pub enum Task {
    Put(Body),
    Get,
    Delete,
    List,
    Swap(Body),
    /// A multipart upload, with a part due every `gap`.
    Backup {
        body: Body,
        gap: Micros,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Due {
    pub at: Micros,
    pub site: usize,
    pub key: Key,
    pub task: Task,
}

struct Source {
    stream: Stream,
    per_s: f64,
    /// When it is next due, in seconds.
    next: f64,
    /// Backups have a source for each site, and a surge has its own.
    site: Option<usize>,
    /// The only phase in which it sends.
    phase: Option<usize>,
}

/// The keys that belong to one site, or all keys where buckets have no homes.
struct Pool {
    /// Of all keys and requests.
    share: f64,
    shared_keys: u32,
    popular_keys: Ranks,
    /// How many keys of each family have been written.
    written: [u32; 4],
}

pub struct Schedule<'a> {
    plan: &'a Plan,
    random: SmallRng,
    sources: Vec<Source>,
    pools: Vec<Pool>,
    versions: u64,
    photos_per_s: f64,
}

/// The index at which the running sum of `shares` passes `point`.
pub(super) fn index_at(shares: impl Iterator<Item = f64>, mut point: f64) -> usize {
    let mut last = 0;
    for (index, share) in shares.enumerate().filter(|(_, share)| *share > 0.0) {
        (last, point) = (index, point - share);
        if point < 0.0 {
            break;
        }
    }
    last
}

/// The photo uploads, parts of backups and photo downloads a second with which one site takes `mbit` of its line.
fn large_per_s(mbit: f64, sites: usize) -> [f64; 3] {
    let [photos, backups, downloads] = LINE_SHARES.map(|share| share * mbit * PAYLOAD_SHARE * 1e6 / 8.0);
    // An upload crosses the WAN twice, and a download once unless its site holds one of the three copies.
    let crossing = (1.0 - 3.0 / sites as f64).max(0.25);
    [photos / 2.0 / PHOTO_MEAN_BYTES, backups / 2.0 / PART_BYTES as f64, downloads / crossing / PHOTO_MEAN_BYTES]
}

/// Each site's photos and backups in the phases that have a share of the lines of their own.
fn large_in_phases(plan: &Plan) -> Vec<Source> {
    let (sites, mut sources) = (plan.topology.sites(), Vec::new());
    for (index, (phase, span)) in plan.scenario.spans().enumerate() {
        for (site, line) in plan.topology.lines.iter().enumerate() {
            let rates = large_per_s(phase.line_share.unwrap_or(0.0) * line.mbit.unwrap_or(0.0), sites);
            for (stream, per_s) in [Stream::Photos, Stream::Backups, Stream::Downloads].into_iter().zip(rates) {
                let next = span.start as f64 / 1e6 + site as f64 / sites as f64 / per_s;
                sources.push(Source { stream, per_s, next, site: Some(site), phase: Some(index) });
            }
        }
    }
    sources
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let (load, sites) = (&plan.scenario.load, plan.topology.sites());
        let thinnest = plan.topology.lines.iter().filter_map(|line| line.mbit).reduce(f64::min).unwrap_or(0.0);
        let [photos, parts_per_s, downloads] = large_per_s(load.line_share * thinnest, sites);
        let (photos_per_s, downloads_per_s) = (photos * sites as f64, downloads * sites as f64);
        let pool = |&share: &f64| {
            let shared_keys = (f64::from(load.shared_keys) * share - ROUNDING).ceil() as u32;
            Pool { share, shared_keys, popular_keys: Ranks::new(shared_keys, load.key_skew), written: [0; 4] }
        };
        let pools: Vec<_> =
            if load.homes(sites) > 1 { &plan.topology.clients[..] } else { &[1.0] }.iter().map(pool).collect();
        let shared_keys: u32 = pools.iter().map(|pool| pool.shared_keys).sum();
        let rates = [
            (
                Stream::Fill,
                f64::from(if load.prefilled { 0 } else { shared_keys }) / plan.scenario.phases[0].seconds as f64,
            ),
            (Stream::Puts, load.puts_per_s),
            (Stream::Gets, load.gets_per_s),
            (Stream::Deletes, load.deletes_per_s),
            (Stream::Lists, load.lists_per_s),
            (Stream::Swaps, load.swaps_per_s),
            (Stream::Photos, photos_per_s),
            (Stream::Downloads, downloads_per_s),
        ];
        let backups = (0..sites).map(|site| Source {
            stream: Stream::Backups,
            per_s: parts_per_s,
            next: site as f64 / sites as f64 / parts_per_s,
            site: Some(site),
            phase: None,
        });
        let surges = plan.scenario.phases.iter().enumerate().filter_map(|(index, phase)| {
            let surge = phase.surge.as_ref()?;
            let site = plan.topology.site(&surge.site).ok()?;
            let more = (surge.times - 1.0) * plan.topology.clients[site];
            Some([(Stream::Puts, load.puts_per_s), (Stream::Gets, load.gets_per_s)].map(|(stream, per_s)| Source {
                stream,
                per_s: per_s * more,
                next: 0.0,
                site: Some(site),
                phase: Some(index),
            }))
        });
        let sources =
            rates.into_iter().map(|(stream, per_s)| Source { stream, per_s, next: 0.0, site: None, phase: None });
        let sources = sources.chain(backups).chain(surges.flatten()).chain(large_in_phases(plan));
        let sources: Vec<_> = sources.filter(|source| source.per_s > 0.0).collect();
        let photos_per_s = sources.iter().filter(|it| it.stream == Stream::Photos).map(|it| it.per_s).sum();
        Self { plan, random: SmallRng::seed_from_u64(plan.seed), sources, pools, versions: 0, photos_per_s }
    }

    pub(super) fn shared_keys(&self) -> impl Iterator<Item = Key> {
        let of_pool =
            move |pool: usize| (0..self.pools[pool].shared_keys).map(move |nth| self.key(pool, Family::Shared, nth));
        (0..self.pools.len()).flat_map(of_pool)
    }

    /// Shared keys as `site` reads them, drawn afresh each time.
    pub(super) fn popular_keys(mut self, site: usize) -> impl Iterator<Item = Key> {
        self.random = SmallRng::from_os_rng();
        std::iter::repeat_with(move || {
            let pool = self.pool_for(site);
            self.popular_key(pool)
        })
    }

    /// The pool that a request from `site` goes to.
    fn pool_for(&mut self, site: usize) -> usize {
        if self.pools.len() == 1 {
            return 0;
        }
        if self.random.random_bool(self.plan.scenario.load.home_share) {
            return site;
        }
        let others = self.pools.iter().enumerate().map(|(home, pool)| if home == site { 0.0 } else { pool.share });
        index_at(others, self.random.random::<f64>() * (1.0 - self.pools[site].share))
    }

    /// The pool that is furthest from having all its shared keys.
    fn pool_to_fill(&self) -> usize {
        let filled = |pool: &Pool| f64::from(pool.written[Family::Shared as usize]) / f64::from(pool.shared_keys);
        (0..self.pools.len()).min_by(|&a, &b| filled(&self.pools[a]).total_cmp(&filled(&self.pools[b]))).unwrap_or(0)
    }

    fn key(&self, pool: usize, family: Family, nth: u32) -> Key {
        Key::at_home(family, nth, pool, self.pools.len())
    }

    fn first_version_of(&mut self, pool: usize, family: Family) -> Key {
        self.pools[pool].written[family as usize] += 1;
        self.key(pool, family, self.pools[pool].written[family as usize] - 1)
    }

    fn body(&mut self, size: u64) -> Body {
        self.versions += 1;
        Body { version: scramble(self.plan.seed.wrapping_add(self.versions)), size }
    }

    fn put(&mut self, key: Key) -> (Key, Task) {
        (key, Task::Put(self.body(self.plan.scenario.load.size_of(key))))
    }

    /// Ranks are scattered over the folders by a prime.
    fn shared_key(&self, pool: usize, rank: u32) -> Key {
        let nth = u64::from(rank) * 1_000_003 % u64::from(self.pools[pool].shared_keys);
        self.key(pool, Family::Shared, nth as u32)
    }

    fn popular_key(&mut self, pool: usize) -> Key {
        let rank = self.pools[pool].popular_keys.draw(&mut self.random);
        self.shared_key(pool, rank)
    }

    fn recent_key(&mut self, pool: usize, family: Family, per_s: f64) -> Option<Key> {
        let last = self.pools[pool].written[family as usize].checked_sub(1)?;
        let first = last.saturating_sub((per_s * self.pools[pool].share * NEW_SECONDS) as u32);
        let nth = self.random.random_range(first..=last);
        Some(self.key(pool, family, nth))
    }

    fn key_to_read(&mut self, pool: usize) -> Key {
        let load = &self.plan.scenario.load;
        if self.random.random_bool(load.top_key_share) {
            return self.shared_key(pool, 0);
        }
        let is_new = self.random.random_bool(load.new_read_share);
        let new = is_new.then(|| self.recent_key(pool, Family::New, load.puts_per_s));
        new.flatten().unwrap_or_else(|| self.popular_key(pool))
    }

    /// `None` for a write that leaves the shared keys alone.
    fn shared_key_to_write(&mut self, pool: usize) -> Option<Key> {
        let load = &self.plan.scenario.load;
        self.random.random_bool(load.shared_write_share).then(|| match self.random.random_bool(load.hot_write_share) {
            true => self.popular_key(pool),
            false => {
                let nth = self.random.random_range(0..self.pools[pool].shared_keys);
                self.key(pool, Family::Shared, nth)
            }
        })
    }

    fn task(&mut self, source: usize, pool: usize, at: Micros) -> Option<(Key, Task)> {
        let load = &self.plan.scenario.load;
        match self.sources[source].stream {
            Stream::Fill => {
                let key = self.first_version_of(pool, Family::Shared);
                let Pool { written, shared_keys, .. } = self.pools[pool];
                (written[Family::Shared as usize] <= shared_keys).then(|| self.put(key))
            }
            Stream::Puts => {
                let key = self.shared_key_to_write(pool).unwrap_or_else(|| self.first_version_of(pool, Family::New));
                Some(self.put(key))
            }
            Stream::Gets => Some((self.key_to_read(pool), Task::Get)),
            Stream::Deletes => {
                let shared = self.shared_key_to_write(pool);
                Some((shared.or_else(|| self.recent_key(pool, Family::New, load.puts_per_s))?, Task::Delete))
            }
            Stream::Lists => Some((self.key_to_read(pool), Task::List)),
            Stream::Swaps => {
                let key = self.popular_key(pool);
                Some((key, Task::Swap(self.body(load.size_of(key)))))
            }
            Stream::Photos => {
                let key = self.first_version_of(pool, Family::Photo);
                Some(self.put(key))
            }
            Stream::Downloads => Some((self.recent_key(pool, Family::Photo, self.photos_per_s * 6.0)?, Task::Get)),
            Stream::Backups => {
                let gap = (SECOND as f64 / self.sources[source].per_s) as Micros;
                let wanted = log_normal(MEAN_BACKUP_PARTS, 1.5, &mut self.random).ceil() as u64;
                let own_phase = self.sources[source].phase.and_then(|phase| self.plan.scenario.spans().nth(phase));
                let end = own_phase.map_or(self.plan.scenario.end(), |(_, span)| span.end);
                let parts = wanted.min((end - at).div_ceil(gap));
                self.sources[source].next += ((parts - 1) * gap) as f64 / 1e6;
                let body = self.body(parts * PART_BYTES);
                Some((self.first_version_of(pool, Family::Backup), Task::Backup { body, gap }))
            }
        }
    }
}

impl Iterator for Schedule<'_> {
    type Item = Due;

    fn next(&mut self) -> Option<Due> {
        loop {
            let (index, source) = self.sources.iter_mut().enumerate().min_by(|a, b| a.1.next.total_cmp(&b.1.next))?;
            let (at, stream) = ((source.next * 1e6) as Micros, source.stream);
            let phase = self.plan.scenario.phase_at(at)?;
            let steady = matches!(stream, Stream::Fill | Stream::Backups);
            let small = matches!(stream, Stream::Puts | Stream::Gets | Stream::Deletes | Stream::Lists);
            let per_s = source.per_s * self.plan.scenario.phases[phase].load.filter(|_| small).unwrap_or(1.0);
            source.next += if steady { 1.0 } else { self.random.sample::<f64, _>(Exp1) } / per_s;
            if source.phase.is_some_and(|only| only != phase) {
                continue;
            }
            let topology = &self.plan.topology;
            let mut site = source.site.unwrap_or_else(|| match stream {
                Stream::Photos | Stream::Downloads => self.random.random_range(0..topology.sites()),
                Stream::Fill => index_at(topology.sizes.iter().copied(), self.random.random()),
                _ => index_at(topology.clients.iter().copied(), self.random.random()),
            });
            let pool = if stream == Stream::Fill { self.pool_to_fill() } else { self.pool_for(site) };
            if stream == Stream::Fill && self.pools.len() > 1 {
                site = pool;
            }
            if (phase == 0 && !self.plan.scenario.load.prefilled) == (stream == Stream::Fill)
                && !self.plan.scenario.phases[phase].without.contains(&stream)
                && let Some((key, task)) = self.task(index, pool, at)
            {
                return Some(Due { at, site, key, task });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Credentials;
    use crate::scenario::Scenario;

    /// The plan of a built-in scenario, and the requests of its healthy phase.
    fn healthy(name: &str, seconds: u64) -> (Plan, Vec<Due>) {
        let mut scenario = Scenario::named(name).unwrap();
        let healthy = scenario.phases.iter().position(|phase| phase.name == "healthy").unwrap();
        scenario.phases[healthy].seconds = seconds;
        let credentials = Credentials { access_key_id: String::new(), secret_access_key: String::new() };
        let plan = Plan { seed: 1, ..Plan::new(scenario, credentials).unwrap() };
        let requests = Schedule::new(&plan).filter(|due| plan.scenario.phase_at(due.at) == Some(healthy)).collect();
        (plan, requests)
    }

    fn assert_near(what: &str, found: f64, wanted: f64) {
        assert!((found / wanted - 1.0).abs() < 0.1, "{what}: {found} instead of {wanted}");
    }

    #[test]
    fn peak_has_the_rates_and_sizes_that_it_claims() {
        let (plan, requests) = healthy("peak", 10);
        let sizes = |kind: fn(&Task) -> bool| -> Vec<f64> {
            requests
                .iter()
                .filter(|due| kind(&due.task))
                .map(|due| plan.scenario.load.size_of(due.key) as f64)
                .collect()
        };
        let (puts, gets) = (sizes(|task| matches!(task, Task::Put(_))), sizes(|task| matches!(task, Task::Get)));
        for (what, sizes, per_s) in [("PUT", puts, 8_000.0), ("GET", gets, 30_000.0)] {
            assert_near(what, sizes.len() as f64 / 10.0, per_s);
            assert_near(what, sizes.iter().sum::<f64>() / sizes.len() as f64, 5_000.0);
        }
    }

    #[test]
    fn in_homes_a_site_sends_its_share_and_mostly_to_the_buckets_that_it_made_and_filled() {
        let (plan, requests) = healthy("homes", 10);
        let is_at_home = |due: &Due| plan.scenario.load.bucket_of(due.key, 12) as usize % 12 == due.site;
        for (site, share) in [("porto", 0.025), ("lyon", 0.117)] {
            let sent: Vec<_> = requests.iter().filter(|due| plan.topology.names[due.site] == site).collect();
            assert_near(site, sent.len() as f64 / requests.len() as f64, share);
            let away = sent.iter().filter(|due| !is_at_home(due)).count();
            assert_near(site, away as f64 / sent.len() as f64, 0.15);
        }
        let fill: Vec<_> = Schedule::new(&plan).take_while(|due| plan.scenario.phase_at(due.at) == Some(0)).collect();
        assert!(fill.len() >= 40_000 && fill.iter().all(is_at_home));
    }

    #[test]
    fn the_judge_and_the_load_agree_on_the_shared_keys_although_the_plan_travels_as_text() {
        let (mut plan, _) = healthy("cobblenet", 1);
        for keys in (1..=10).map(|step| step * 12_000) {
            plan.scenario.load.shared_keys = keys;
            let sent: Plan = serde_json::from_slice(&serde_json::to_vec(&plan).unwrap()).unwrap();
            assert_eq!([&plan, &sent].map(|plan| plan.shared_keys().len()), [keys as usize; 2]);
        }
    }

    #[test]
    fn in_cobblenet_each_node_has_its_share_of_the_peak_and_one_phase_adds_photos_and_backups() {
        let (plan, requests) = healthy("cobblenet", 10);
        assert_near("requests a node", requests.len() as f64 / 10.0 / plan.scenario.nodes as f64, 320.0);
        let large = Schedule::new(&plan).filter(|due| matches!(due.key.family, Family::Photo | Family::Backup));
        let large: Vec<_> = large.collect();
        let phase_at = |time| &*plan.scenario.phases[plan.scenario.phase_at(time).unwrap()].name;
        let last_due = |due: &Due| match due.task {
            Task::Backup { body, gap } => due.at + (body.size / PART_BYTES - 1) * gap,
            _ => due.at,
        };
        assert!(large.iter().all(|due| [due.at, last_due(due)].map(phase_at) == ["photos"; 2]));
        let count = |kind: fn(&Task) -> bool| large.iter().filter(|due| kind(&due.task)).count();
        assert!(count(|task| matches!(task, Task::Put(_))) > 50 && count(|task| matches!(task, Task::Get)) > 50);
        assert!(count(|task| matches!(task, Task::Backup { .. })) >= 4);
    }

    #[test]
    fn photos_fill_the_thinnest_line_to_seventy_percent() {
        let (plan, requests) = healthy("photos", 2_000);
        let wan_bytes = requests.iter().map(|due| match (due.key.family, due.task) {
            (Family::Photo, Task::Get) => 0.75 * plan.scenario.load.size_of(due.key) as f64,
            (Family::Photo | Family::Backup, Task::Put(body) | Task::Backup { body, .. }) => 2.0 * body.size as f64,
            _ => 0.0,
        });
        assert_near("Mbit/s a site", wan_bytes.sum::<f64>() * 8e-6 / PAYLOAD_SHARE / 2_000.0 / 12.0, 0.7 * 20.0);
    }
}
