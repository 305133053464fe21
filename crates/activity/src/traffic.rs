//! What each account's buckets have taken in and sent out through this gateway, by the month.
//!
//! Requests count in memory. Every ten minutes those counts are added to the month's file, which a crash thus leaves a
//! little short.

use std::{
    collections::BTreeMap,
    fmt,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    ops::AddAssign,
    path::{Path, PathBuf},
    str::FromStr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use cobble_model::Date;
use foldhash::HashMap;
use jiff::{Timestamp, civil, tz::TimeZone};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Folder, compress, excusing, remove};

const SAVE_EVERY: Duration = Duration::from_mins(10);
/// A whole year, and the month that is running.
const MONTHS_KEPT: usize = 13;
const FILE_PREFIX: &str = "traffic-";

/// In UTC. It is written as in `2027-01`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Month {
    year: u16,
    month: u8,
}

impl Month {
    pub fn of(date: Date) -> Self {
        let time = Timestamp::from_second(date.seconds().cast_signed()).unwrap_or(Timestamp::MAX);
        TimeZone::UTC.to_datetime(time).date().into()
    }
}

impl From<civil::Date> for Month {
    fn from(day: civil::Date) -> Self {
        Self { year: day.year().unsigned_abs(), month: day.month().unsigned_abs() }
    }
}

impl FromStr for Month {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        format!("{text}-01").parse::<civil::Date>().map(Self::from).map_err(|_| "write the month as in 2027-01")
    }
}

impl fmt::Display for Month {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{:02}", self.year, self.month)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub uploads: u64,
    pub uploaded_bytes: u64,
    pub downloads: u64,
    pub downloaded_bytes: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        self.uploads = self.uploads.saturating_add(more.uploads);
        self.uploaded_bytes = self.uploaded_bytes.saturating_add(more.uploaded_bytes);
        self.downloads = self.downloads.saturating_add(more.downloads);
        self.downloaded_bytes = self.downloaded_bytes.saturating_add(more.downloaded_bytes);
    }
}

/// One account's counts, in the order of [`Traffic`].
#[derive(Default)]
pub struct Meter([AtomicU64; 4]);

impl Meter {
    pub fn note_upload(&self, bytes: u64) {
        self.0[0].fetch_add(1, Relaxed);
        self.0[1].fetch_add(bytes, Relaxed);
    }

    pub fn note_download(&self) {
        self.0[2].fetch_add(1, Relaxed);
    }

    /// Downloads are often broken off, so their bytes count as they leave.
    pub fn note_sent(&self, bytes: usize) {
        self.0[3].fetch_add(bytes as u64, Relaxed);
    }

    fn take(&self) -> Traffic {
        let [uploads, uploaded_bytes, downloads, downloaded_bytes] = self.0.each_ref().map(|it| it.swap(0, Relaxed));
        Traffic { uploads, uploaded_bytes, downloads, downloaded_bytes }
    }
}

/// By the id of the account.
type Table = BTreeMap<String, Traffic>;

struct Unsaved {
    months: BTreeMap<Month, Table>,
    last_try: Instant,
}

pub struct Meters {
    folder: Folder,
    /// Only accounts that own a bucket get one, which bounds them.
    running: Mutex<HashMap<String, Arc<Meter>>>,
    /// Held while the disk is used, and taken before `running`.
    unsaved: Mutex<Unsaved>,
}

impl Meters {
    pub(crate) fn new(folder: &Path) -> Self {
        let unsaved = Unsaved { months: BTreeMap::new(), last_try: Instant::now() }.into();
        Self { folder: Folder::new(folder), running: Mutex::default(), unsaved }
    }

    pub fn of(&self, account: &str) -> Arc<Meter> {
        let mut running = self.running.lock();
        running.get(account).cloned().unwrap_or_else(|| running.entry(account.into()).or_default().clone())
    }

    fn read_meters(&self, unsaved: &mut Unsaved, now: Month) {
        let meters = {
            let mut running = self.running.lock();
            let all = std::mem::take(&mut *running);
            // A download that is under way goes on counting in its meter.
            running.extend(
                all.iter().filter(|(_, it)| Arc::strong_count(it) > 1).map(|(id, it)| (id.clone(), it.clone())),
            );
            all
        };
        for (account, traffic) in meters.into_iter().map(|(account, meter)| (account, meter.take())) {
            if traffic != Traffic::default() {
                *unsaved.months.entry(now).or_default().entry(account).or_default() += traffic;
            }
        }
    }

    fn file(&self, month: Month) -> PathBuf {
        self.folder.path.join(format!("{FILE_PREFIX}{month}.json.zst"))
    }

    /// A file that is damaged counts as empty, or the month could never be saved again.
    fn total(&self, month: Month, unsaved: &Unsaved) -> io::Result<Table> {
        let file = excusing(ErrorKind::NotFound, fs::read(self.file(month)))?;
        let saved = zstd::decode_all(&file[..]).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let mut table: Table = saved.unwrap_or_default();
        for (account, &traffic) in unsaved.months.get(&month).into_iter().flatten() {
            *table.entry(account.clone()).or_default() += traffic;
        }
        Ok(table)
    }

    /// It blocks its thread.
    pub fn in_month(&self, month: Month, now: Month) -> io::Result<BTreeMap<String, Traffic>> {
        let mut unsaved = self.unsaved.lock();
        self.read_meters(&mut unsaved, now);
        self.total(month, &unsaved)
    }

    pub(crate) fn tend(&self, now: Month, is_stopping: bool) -> io::Result<()> {
        let mut unsaved = self.unsaved.lock();
        self.read_meters(&mut unsaved, now);
        if unsaved.months.is_empty() || unsaved.last_try.elapsed() < SAVE_EVERY && !is_stopping {
            return Ok(());
        }
        unsaved.last_try = Instant::now();
        self.folder.ensure()?;
        while let Some(&month) = unsaved.months.keys().next() {
            let packed = compress(&serde_json::to_vec(&self.total(month, &unsaved)?)?)?;
            let draft = self.folder.path.join("traffic.new");
            let mut file = File::create(&draft)?;
            file.write_all(&packed)?;
            file.sync_data()?;
            fs::rename(draft, self.file(month))?;
            unsaved.months.remove(&month);
        }
        let mut names = self.folder.names(FILE_PREFIX)?;
        names.sort();
        names.iter().rev().skip(MONTHS_KEPT).try_for_each(|name| remove(&self.folder.path.join(name)))
    }
}

#[test]
fn traffic_counts_once_in_its_month_across_saves_and_restarts() {
    let folder = tempfile::tempdir().unwrap();
    let [january, february] = ["2027-01", "2027-02"].map(|text| text.parse::<Month>().unwrap());
    assert_eq!([1_801_439_999, 1_801_440_000].map(|it| Month::of(Date::from_seconds(it))), [january, february]);
    assert!(["2027-13", "2027", "../x", "2027-01-05"].iter().all(|text| text.parse::<Month>().is_err()));

    let meters = Meters::new(folder.path());
    meters.of("ada").note_upload(10);
    let download = meters.of("ada");
    download.note_download();
    meters.tend(january, true).unwrap();
    download.note_sent(5);
    meters.tend(january, false).unwrap();
    download.note_sent(7);
    let both = |meters: &Meters| [january, february].map(|month| meters.in_month(month, february).unwrap()["ada"]);
    let expected = [
        Traffic { uploads: 1, uploaded_bytes: 10, downloads: 1, downloaded_bytes: 5 },
        Traffic { downloaded_bytes: 7, ..Traffic::default() },
    ];
    assert_eq!(both(&meters), expected);
    meters.tend(february, true).unwrap();
    assert_eq!([both(&meters), both(&Meters::new(folder.path()))], [expected; 2]);
}
