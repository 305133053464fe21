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
/// Of 12 sites, the busiest sends 22% of the small requests, and the quietest 4%.
const SITE_SKEW: f64 = 0.7;
/// How old a new key or a photo can be when it is read.
const NEW_SECONDS: f64 = 10.0;
/// How photo uploads, backups and photo downloads share what a line carries.
const LINE_SHARES: [f64; 3] = [0.5, 0.3, 0.2];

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
}

#[derive(Clone, Copy, Debug)]
pub enum Task {
    Put(Body),
    Get,
    Delete,
    List,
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
    /// Backups have a source for each site.
    site: usize,
}

pub struct Schedule<'a> {
    plan: &'a Plan,
    random: SmallRng,
    sources: Vec<Source>,
    /// How many keys of each family have been written.
    written: [u32; 4],
    versions: u64,
    photos_per_s: f64,
    busy_sites: Ranks,
    popular_keys: Ranks,
}

/// The share of the small requests that `site` sends.
pub fn share_of(site: usize, sites: usize) -> f64 {
    let weight = |site: usize| (site as f64 + 1.0).powf(-SITE_SKEW);
    weight(site) / (0..sites).map(weight).sum::<f64>()
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let (load, sites) = (&plan.scenario.load, plan.topology.sites());
        let thinnest = plan.topology.lines.iter().filter_map(|line| line.mbit).reduce(f64::min).unwrap_or(0.0);
        let [photos, backups, downloads] =
            LINE_SHARES.map(|share| share * load.line_share * PAYLOAD_SHARE * thinnest * 1e6 / 8.0);
        // An upload crosses the WAN twice, and a download once unless its site holds one of the three copies.
        let photos_per_s = photos / 2.0 / PHOTO_MEAN_BYTES * sites as f64;
        let downloads_per_s = downloads / (1.0 - 3.0 / sites as f64).max(0.25) / PHOTO_MEAN_BYTES * sites as f64;
        let parts_per_s = backups / 2.0 / PART_BYTES as f64;
        let rates = [
            (Stream::Fill, f64::from(load.shared_keys) / plan.scenario.phases[0].seconds as f64),
            (Stream::Puts, load.puts_per_s),
            (Stream::Gets, load.gets_per_s),
            (Stream::Deletes, load.deletes_per_s),
            (Stream::Lists, load.lists_per_s),
            (Stream::Photos, photos_per_s),
            (Stream::Downloads, downloads_per_s),
        ];
        let backups = (0..sites).map(|site| Source {
            stream: Stream::Backups,
            per_s: parts_per_s,
            next: site as f64 / sites as f64 / parts_per_s,
            site,
        });
        let sources = rates.into_iter().map(|(stream, per_s)| Source { stream, per_s, next: 0.0, site: 0 });
        let sources = sources.chain(backups).filter(|source| source.per_s > 0.0).collect();
        Self {
            plan,
            random: SmallRng::seed_from_u64(plan.seed),
            sources,
            written: [0; 4],
            versions: 0,
            photos_per_s,
            busy_sites: Ranks::new(sites as u32, SITE_SKEW),
            popular_keys: Ranks::new(load.shared_keys, load.key_skew),
        }
    }

    fn first_version_of(&mut self, family: Family) -> Key {
        self.written[family as usize] += 1;
        Key { family, number: self.written[family as usize] - 1 }
    }

    fn body(&mut self, size: u64) -> Body {
        self.versions += 1;
        Body { version: scramble(self.plan.seed.wrapping_add(self.versions)), size }
    }

    fn put(&mut self, key: Key) -> (Key, Task) {
        (key, Task::Put(self.body(self.plan.scenario.load.size_of(key))))
    }

    /// Ranks are scattered over the folders by a prime.
    fn shared_key(&self, rank: u32) -> Key {
        let number = u64::from(rank) * 1_000_003 % u64::from(self.plan.scenario.load.shared_keys);
        Key { family: Family::Shared, number: number as u32 }
    }

    fn popular_key(&mut self) -> Key {
        let rank = self.popular_keys.draw(&mut self.random);
        self.shared_key(rank)
    }

    fn recent_key(&mut self, family: Family, per_s: f64) -> Option<Key> {
        let last = self.written[family as usize].checked_sub(1)?;
        Some(Key { family, number: self.random.random_range(last.saturating_sub((per_s * NEW_SECONDS) as u32)..=last) })
    }

    fn key_to_read(&mut self) -> Key {
        let load = &self.plan.scenario.load;
        if self.random.random_bool(load.top_key_share) {
            return self.shared_key(0);
        }
        let new = self.random.random_bool(load.new_read_share).then(|| self.recent_key(Family::New, load.puts_per_s));
        new.flatten().unwrap_or_else(|| self.popular_key())
    }

    /// `None` for a write that leaves the shared keys alone.
    fn shared_key_to_write(&mut self) -> Option<Key> {
        let load = &self.plan.scenario.load;
        self.random.random_bool(load.shared_write_share).then(|| match self.random.random_bool(load.hot_write_share) {
            true => self.popular_key(),
            false => Key { family: Family::Shared, number: self.random.random_range(0..load.shared_keys) },
        })
    }

    fn task(&mut self, source: usize, at: Micros) -> Option<(Key, Task)> {
        let load = &self.plan.scenario.load;
        match self.sources[source].stream {
            Stream::Fill => {
                let key = self.first_version_of(Family::Shared);
                (key.number < load.shared_keys).then(|| self.put(key))
            }
            Stream::Puts => {
                let key = self.shared_key_to_write().unwrap_or_else(|| self.first_version_of(Family::New));
                Some(self.put(key))
            }
            Stream::Gets => Some((self.key_to_read(), Task::Get)),
            Stream::Deletes => {
                let key = self.shared_key_to_write().or_else(|| self.recent_key(Family::New, load.puts_per_s))?;
                Some((key, Task::Delete))
            }
            Stream::Lists => Some((self.key_to_read(), Task::List)),
            Stream::Photos => {
                let key = self.first_version_of(Family::Photo);
                Some(self.put(key))
            }
            Stream::Downloads => Some((self.recent_key(Family::Photo, self.photos_per_s * 6.0)?, Task::Get)),
            Stream::Backups => {
                let gap = (SECOND as f64 / self.sources[source].per_s) as Micros;
                let wanted = log_normal(MEAN_BACKUP_PARTS, 1.5, &mut self.random).ceil() as u64;
                let parts = wanted.min((self.plan.scenario.end() - at).div_ceil(gap));
                self.sources[source].next += ((parts - 1) * gap) as f64 / 1e6;
                let body = self.body(parts * PART_BYTES);
                Some((self.first_version_of(Family::Backup), Task::Backup { body, gap }))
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
            source.next += if steady { 1.0 } else { self.random.sample::<f64, _>(Exp1) } / source.per_s;
            let sites = self.plan.topology.sites();
            let site = match stream {
                Stream::Backups => source.site,
                Stream::Fill | Stream::Photos | Stream::Downloads => self.random.random_range(0..sites),
                _ => self.busy_sites.draw(&mut self.random) as usize,
            };
            if (phase == 0) == (stream == Stream::Fill)
                && !self.plan.scenario.phases[phase].without.contains(&stream)
                && let Some((key, task)) = self.task(index, at)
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
