//! What members do: which keys there are, how large they are, and how often each is touched.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, LogNormal, Zipf};
use serde::{Deserialize, Serialize};

use super::body::{HEADER, scramble};

/// Keys in a folder, which is what one LIST returns.
const FOLDER: u32 = 50;
pub const PHOTO_MEAN_BYTES: f64 = 450_000.0;

/// Rates are for the whole cluster. The defaults are the peak.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub puts_per_s: f64,
    pub gets_per_s: f64,
    pub deletes_per_s: f64,
    pub lists_per_s: f64,
    /// Each reads a shared key, picked by its popularity, and replaces it on the condition that it has not changed.
    pub swaps_per_s: f64,
    /// Keys that are written before the first phase, and take most of the reads.
    pub shared_keys: u32,
    /// They are written before the timetable starts, as fast as the store takes them, and then read until it is warm.
    pub prefilled: bool,
    /// Holds that to so many small objects a second, for a store that a flood would leave with gaps to repair.
    pub fill_per_s: Option<f64>,
    /// The last reads of the run cover all of those keys, and not only the ones that have been written again.
    pub sweeps_prefilled: bool,
    /// Further keys that are prefilled, and that no request of the timetable touches.
    pub idle_keys: u32,
    pub mean_bytes: f64,
    /// Sizes are log-normal with this sigma. At 1.2, half are under 2.5 kB, 6% over 16 kB, 1 in 10,000 over 200 kB.
    pub size_spread: f64,
    /// The Zipf exponent of the shared keys' popularity. At 0.9, the busiest of 40,000 takes 5% of their reads.
    pub key_skew: f64,
    /// GETs that go to the busiest key on top of that.
    pub top_key_share: f64,
    /// GETs of keys that were new in the last ten seconds.
    pub new_read_share: f64,
    /// PUTs and DELETEs that change a shared key. Other PUTs make a new key, and other DELETEs remove one.
    pub shared_write_share: f64,
    /// Of those, the ones that pick their key by its popularity, and so race with many reads. The rest pick any.
    pub hot_write_share: f64,
    /// The busiest of 16 takes 30% of the folders.
    pub buckets: u32,
    /// The number of the one site through which all buckets are made. Otherwise the sites take turns.
    pub made_through: Option<usize>,
    /// Above zero, every bucket is filled through the site that made it, and this share of a site's small requests go
    /// to its own buckets.
    pub home_share: f64,
    /// Gives each bucket a member of its own, with a quota such as "1TB".
    pub quota: Option<String>,
    /// Photos and backups fill each direction of the thinnest line to this share, if an upload crosses the WAN
    /// twice and copies are spread evenly. Every site sends as much as that site. The scale does not change it.
    pub line_share: f64,
    /// Keys in one more bucket, which has versioning, and the requests that make, read, list and delete their versions.
    pub versioned_keys: u32,
    pub versioned_per_s: f64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            puts_per_s: 8_000.0,
            gets_per_s: 30_000.0,
            deletes_per_s: 400.0,
            lists_per_s: 30.0,
            swaps_per_s: 0.0,
            shared_keys: 40_000,
            prefilled: false,
            fill_per_s: None,
            sweeps_prefilled: false,
            idle_keys: 0,
            mean_bytes: 5_000.0,
            size_spread: 1.2,
            key_skew: 0.9,
            top_key_share: 0.0,
            new_read_share: 0.2,
            shared_write_share: 0.1,
            hot_write_share: 0.05,
            buckets: 16,
            made_through: None,
            home_share: 0.0,
            quota: None,
            line_share: 0.0,
            versioned_keys: 0,
            versioned_per_s: 0.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Family {
    Shared,
    New,
    Photo,
    Backup,
    Idle,
    Versioned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key {
    pub family: Family,
    pub number: u32,
}

impl Key {
    /// The `nth` key of one of `homes` sites. They take the folders in turn.
    pub fn at_home(family: Family, nth: u32, home: usize, homes: usize) -> Self {
        Self { family, number: (nth / FOLDER * homes as u32 + home as u32) * FOLDER + nth % FOLDER }
    }

    pub fn folder(self) -> String {
        let family = match self.family {
            Family::Shared => "sites",
            Family::New => "inbox",
            Family::Photo => "photos",
            Family::Backup => "backups",
            Family::Idle => "archive",
            Family::Versioned => "versioned",
        };
        format!("{family}/{:06}/", self.number / FOLDER)
    }

    /// The keys that a listing of its folder may show.
    pub fn neighbours(self) -> impl Iterator<Item = Self> {
        (self.number / FOLDER * FOLDER..).take(FOLDER as usize).map(move |number| Self { number, ..self })
    }

    pub fn name(self) -> String {
        format!("{}{:09}.dat", self.folder(), self.number)
    }

    /// Whether listings cover it.
    pub fn is_listed(self) -> bool {
        matches!(self.family, Family::Shared | Family::New)
    }

    /// A key's size and bucket are the same in every run. Otherwise the size that the few busiest keys happened to
    /// draw would decide a run's traffic.
    fn dice(self, number: u32) -> SmallRng {
        SmallRng::seed_from_u64(scramble((self.family as u64) << 32 | u64::from(number)))
    }
}

impl Workload {
    pub fn scale(&mut self, factor: f64) {
        for rate in [&mut self.puts_per_s, &mut self.gets_per_s, &mut self.deletes_per_s, &mut self.lists_per_s] {
            *rate *= factor;
        }
        self.swaps_per_s *= factor;
        self.shared_keys = (f64::from(self.shared_keys) * factor).ceil() as u32;
    }

    /// How many of `sites` have keys of their own. Without homes, all keys are in one pool.
    pub fn homes(&self, sites: usize) -> usize {
        if self.home_share > 0.0 { sites } else { 1 }
    }

    /// Bucket `n` belongs to site `n % sites`.
    pub fn bucket_of(&self, key: Key, sites: usize) -> u32 {
        if key.family == Family::Versioned {
            return self.buckets;
        }
        let (folder, homes) = (key.number / FOLDER, self.homes(sites) as u32);
        Ranks::new(self.buckets / homes, 1.0).draw(&mut key.dice(folder)) * homes + folder % homes
    }

    /// Of every version of a key. A backup's size is set by the time that it has.
    pub fn size_of(&self, key: Key) -> u64 {
        let (mean, spread) = match key.family {
            Family::Shared | Family::New | Family::Idle | Family::Versioned => (self.mean_bytes, self.size_spread),
            Family::Photo | Family::Backup => (PHOTO_MEAN_BYTES, 1.0),
        };
        (log_normal(mean, spread, &mut key.dice(key.number)) as u64).max(HEADER as u64)
    }
}

/// Ranks from 0, of which the low ones are drawn far more often.
pub struct Ranks(Option<Zipf<f64>>);

impl Ranks {
    pub fn new(ranks: u32, skew: f64) -> Self {
        Self(Zipf::new(f64::from(ranks), skew).ok())
    }

    pub fn draw(&self, random: &mut SmallRng) -> u32 {
        self.0.as_ref().map_or(0, |zipf| zipf.sample(random) as u32 - 1)
    }
}

pub fn log_normal(mean: f64, spread: f64, random: &mut SmallRng) -> f64 {
    LogNormal::new(mean.ln() - spread * spread / 2.0, spread).map_or(mean, |sizes| sizes.sample(random))
}
