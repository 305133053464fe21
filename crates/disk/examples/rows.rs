//! One node's row store under its share of the peak. `rows.sh` runs it on an old desktop.
//!
//! ```text
//! rows DIR OBJECTS fill
//! rows DIR OBJECTS warm  CACHE_MIB FIRST_SECOND SECONDS    only reads of bodies and overwrites, at 60 times the pace
//! rows DIR OBJECTS serve CACHE_MIB FIRST_SECOND SECONDS    prints a line every 10 s
//! ```
//!
//! Each ends as `kill -9` would. Rows have the keys and sizes that a replica gives them, and every answer is checked. The
//! load is one fixed sequence, of which each run takes a part. Bodies that it never reads are left out, to save room.

use std::{
    env,
    error::Error,
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use cobble_disk::{RocksStore, Sizes};
use cobble_host::{
    Batch, DiskError, Rows, Scan, Store,
    disk::{LARGE_TABLE, SMALL_TABLE},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const PARTITIONS: u64 = 102;
const BUCKETS_IN_A_PARTITION: u64 = 64;
const ITEMS_TABLE: u8 = b'x';
const FILL_BATCH: u64 = 2000;
/// The length of the load.
const ALL_SECONDS: u64 = 12_000;
const WARMING_PACE: u32 = 60;
const WINDOW: u64 = 10;

/// A second. The node sends the bodies of a third of its objects, and only votes on the others.
const BODIES: u64 = 200;
const VOTES: u64 = 300;
const WRITES: u64 = 200;
const LISTINGS: u64 = 8;
/// One write in this many replaces an object.
const OVERWRITES: u64 = 10;
/// Zipf's law holds over the objects of a whole site.
const SKEW: f64 = 0.9;
const NODES_IN_A_SITE: u64 = 10;

/// SplitMix64, of the `number`th of one kind of thing.
fn random(kind: u64, number: u64) -> u64 {
    let mixed = (number ^ kind << 56).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

fn fraction(kind: u64, number: u64) -> f64 {
    (random(kind, number) >> 11) as f64 / (1u64 << 53) as f64
}

/// The object of a draw from one third of them. The most popular lie scattered.
fn popular(objects: u64, third: u64, draw: u64) -> u64 {
    let [low, high] = [0, objects / 3 * NODES_IN_A_SITE].map(|rank| (rank as f64 + 0.5).powf(1.0 - SKEW));
    let rank = (low + fraction(third, draw) * (high - low)).powf(1.0 / (1.0 - SKEW)) - 0.5;
    rank as u64 / NODES_IN_A_SITE * 2_654_435_761 % (objects / 3) * 3 + third
}

/// Log-normal, with a mean of 5 kB. A body over 16 kB lies in a block, which its entry only names.
fn body_size(object: u64) -> usize {
    let normal = (-2.0 * (1.0 - fraction(3, object)).ln()).sqrt() * (std::f64::consts::TAU * fraction(4, object)).cos();
    Some((5000f64.ln() - 0.72 + 1.2 * normal).exp() as usize).filter(|&size| size <= 16 << 10).unwrap_or(100)
}

fn key(table: u8, object: u64, stamp: &[u8]) -> Bytes {
    let bucket = random(5, object) % (PARTITIONS * BUCKETS_IN_A_PARTITION);
    let start = [&[table, 0, (bucket % PARTITIONS) as u8], stamp].concat();
    if table == ITEMS_TABLE {
        return [&start[..11], &random(6, object).to_be_bytes()].concat().into();
    }
    let name = format!("photos/{:06}/{:016x}.jpg", object / 1_000_000, random(7, object));
    [&start[..], &[1], &random(8, bucket).to_be_bytes(), name.as_bytes()].concat().into()
}

/// A head with its ETag, and then a body.
fn content(stamp: &[u8], size: usize) -> Vec<u8> {
    let seed = stamp.iter().fold(0, |seed, &byte| random(9, seed + u64::from(byte)) >> 8);
    let noise = (0..).flat_map(|at| random(10, seed + at).to_be_bytes());
    [0, 23, 0, 5].into_iter().chain(noise.take(18 + size)).collect()
}

fn put(batch: &mut Batch, object: u64, time: u64, size: usize) {
    let stamp = [time, random(11, time ^ object)].map(u64::to_be_bytes).concat();
    let content = content(&stamp, size);
    let head = [&[0], &stamp[..], &[1], &content[..22], &[0; 5]].concat();
    let rows = [(SMALL_TABLE, &[][..], head), (LARGE_TABLE, &stamp, content), (ITEMS_TABLE, &stamp, Vec::new())];
    batch.rows.extend(rows.map(|(table, stamp, value)| (key(table, object, stamp), Some(value.into()))));
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |age| age.as_micros() as u64)
}

fn stamp_in(head: &[u8]) -> &[u8] {
    &head[1..17]
}

async fn fill(store: &RocksStore, dir: &Path, objects: u64) -> Result<(), DiskError> {
    let mut is_read = vec![false; objects as usize];
    (0..ALL_SECONDS * BODIES).for_each(|draw| is_read[popular(objects, 0, draw) as usize] = true);
    let began = now() - objects * 1_000_000;
    for first in (0..objects).step_by(FILL_BATCH as usize) {
        let mut batch = Batch::default();
        for object in first..objects.min(first + FILL_BATCH) {
            let time = began + object * 1_000_000 + random(12, object) % 1_000_000;
            put(&mut batch, object, time, if is_read[object as usize] { body_size(object) } else { 0 });
        }
        store.commit(batch).await?;
    }
    let is_log = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "log");
    let values = dir.join("values");
    while fs::read_dir(&values).into_iter().flatten().flatten().map(is_log).filter(|&it| it).count() > 1 {
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

async fn head(store: &RocksStore, object: u64) -> Result<Bytes, DiskError> {
    Ok(store.get(vec![key(SMALL_TABLE, object, &[])]).await?.remove(0).expect("an object is missing"))
}

async fn read_body(store: &RocksStore, object: u64) -> Result<(), DiskError> {
    let before = head(store, object).await?;
    match store.get(vec![key(LARGE_TABLE, object, stamp_in(&before))]).await?.remove(0) {
        Some(found) => assert!(found == content(stamp_in(&before), body_size(object)), "a body is wrong"),
        None => assert!(head(store, object).await? != before, "a body is missing"),
    }
    Ok(())
}

async fn list(store: &RocksStore, object: u64) -> Result<(), DiskError> {
    let (from, until) = (key(SMALL_TABLE, object, &[]), vec![SMALL_TABLE + 1].into());
    let found = store.scan(Scan { from: from.clone(), until, max_rows: 64, max_bytes: usize::MAX }).await?;
    assert!(found[0].0 == from, "a listing is wrong");
    Ok(())
}

/// As a replica's writer does.
async fn write(store: &RocksStore, mut objects: Vec<u64>) -> Result<(), DiskError> {
    objects.sort_unstable();
    objects.dedup();
    let heads = store.get(objects.iter().map(|&object| key(SMALL_TABLE, object, &[])).collect()).await?;
    let mut batch = Batch::default();
    for (object, old) in objects.into_iter().zip(heads) {
        let old = old.iter().flat_map(|old| [LARGE_TABLE, ITEMS_TABLE].map(|table| key(table, object, stamp_in(old))));
        batch.rows.extend(old.map(|key| (key, None)));
        put(&mut batch, object, now(), body_size(object));
    }
    store.commit(batch).await
}

fn written(objects: u64, draw: u64) -> u64 {
    if draw.is_multiple_of(OVERWRITES) { random(13, draw) % objects } else { objects + draw }
}

async fn warm(store: &RocksStore, objects: u64, first: u64, seconds: u64) -> Result<(), DiskError> {
    let began = Instant::now();
    for second in first..first + seconds {
        sleep_until(began + Duration::from_secs(second - first) / WARMING_PACE).await;
        let reads = (second * BODIES..(second + 1) * BODIES).map(|draw| read_body(store, popular(objects, 0, draw)));
        futures::future::join_all(reads).await;
        let draws = (second * WRITES..(second + 1) * WRITES).step_by(OVERWRITES as usize);
        write(store, draws.map(|draw| written(objects, draw)).collect()).await?;
    }
    Ok(())
}

/// In milliseconds, for votes, bodies, listings and writes. A failure is infinite.
type Waits = Arc<Mutex<[Vec<f64>; 4]>>;

fn note(waits: &Waits, kind: usize, due: Instant, succeeded: bool) {
    waits.lock()[kind].push(if succeeded { due.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY });
}

/// Starts `request` for each draw when it is due, whatever became of the earlier ones.
async fn offer<F: Future<Output = ()> + Send + 'static>(first: u64, rate: u64, request: impl Fn(u64, Instant) -> F) {
    let mut due = Instant::now();
    for draw in first * rate..ALL_SECONDS * rate {
        due += Duration::from_secs_f64(-(1.0 - fraction(14, draw ^ rate << 40)).ln() / rate as f64);
        sleep_until(due).await;
        tokio::spawn(request(draw, due));
    }
}

fn start_load(store: &Arc<RocksStore>, objects: u64, first: u64) -> Waits {
    let (waits, (send, mut queue)) = (Waits::default(), tokio::sync::mpsc::unbounded_channel());
    for (kind, rate) in [VOTES, BODIES, LISTINGS, WRITES].into_iter().enumerate() {
        let shared = (store.clone(), waits.clone(), send.clone());
        tokio::spawn(offer(first, rate, move |draw, due| {
            let (store, waits, send) = shared.clone();
            async move {
                let outcome = match kind {
                    0 => head(&store, popular(objects, 1 + draw % 2, draw)).await.map(drop),
                    1 => read_body(&store, popular(objects, 0, draw)).await,
                    2 => list(&store, random(15, draw) % objects).await,
                    _ => match store.preload(vec![key(SMALL_TABLE, written(objects, draw), &[])]).await {
                        Ok(()) => return send.send((written(objects, draw), due)).unwrap_or(()),
                        refused => refused,
                    },
                };
                note(&waits, kind, due, outcome.is_ok());
            }
        }));
    }
    let (writer, noted) = (store.clone(), waits.clone());
    tokio::spawn(async move {
        while let Some(first) = queue.recv().await {
            futures::future::OptionFuture::from(writer.rest_before_sync(false)).await;
            let all = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()));
            let (objects, dues): (Vec<u64>, Vec<Instant>) = all.unzip();
            let outcome = write(&writer, objects).await;
            dues.into_iter().for_each(|due| note(&noted, 3, due, outcome.is_ok()));
        }
    });
    // After a start, a replica builds its Merkle trees from the items.
    let (rows, mut from) = (store.snapshot().background(), Bytes::from_static(&[ITEMS_TABLE]));
    tokio::spawn(async move {
        let scan = |from| Scan { from, until: vec![ITEMS_TABLE + 1].into(), max_rows: 4096, max_bytes: usize::MAX };
        while let Some((last, _)) = rows.scan(scan(from)).await.ok().and_then(|mut page| page.pop()) {
            from = [&last[..], &[0]].concat().into();
        }
    });
    waits
}

/// The reads, and the writes and flushes, of the disk on which `dir` lies.
fn operations(dir: &Path) -> [u64; 2] {
    let device = fs::metadata(dir).map_or(0, |found| found.dev());
    let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    let counts: Vec<u64> =
        fs::read_to_string(path).unwrap_or_default().split_whitespace().flat_map(str::parse).collect();
    [0, 4].map(|field| counts.get(field).copied().unwrap_or(0))
}

async fn serve(store: Arc<RocksStore>, dir: &Path, objects: u64, first: u64, seconds: u64) {
    let (waits, began) = (start_load(&store, objects, first), Instant::now());
    let counts = || [[store.cache_misses()].as_slice(), &operations(dir)].concat();
    let mut before = counts();
    println!("second\tmisses\treads\twrites\tfailed\tvote\tbody\tlisting\twrite\tMiB\t(a second; p99 in ms)");
    for second in (WINDOW..=seconds).step_by(WINDOW as usize) {
        sleep_until(began + Duration::from_secs(second)).await;
        let (after, waits) = (counts(), std::mem::take(&mut *waits.lock()));
        let failed = waits.iter().flatten().filter(|wait| wait.is_infinite()).count() as u64;
        let counted = after.iter().zip(&before).map(|(after, before)| after - before).chain([failed]);
        let p99 = waits.map(|mut waits| {
            waits.sort_by(f64::total_cmp);
            waits.get(waits.len() * 99 / 100).copied().unwrap_or(f64::INFINITY)
        });
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let held =
            status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim_end_matches("kB").trim().parse().ok());
        let figures =
            counted.map(|count| count as f64 / WINDOW as f64).chain(p99).chain([held.unwrap_or(0.0) / 1024.0]);
        println!("{second}{}", String::from_iter(figures.map(|figure| format!("\t{figure:.1}"))));
        before = after;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    const USAGE: &str = "usage: rows DIR OBJECTS fill, or rows DIR OBJECTS warm|serve CACHE_MIB FIRST_SECOND SECONDS";
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [dir, objects, mode, numbers @ ..] = &arguments[..] else { return Err(USAGE.into()) };
    let (dir, objects, began) = (Path::new(dir), objects.parse()?, Instant::now());
    let numbers = numbers.iter().map(|number| number.parse()).collect::<Result<Vec<u64>, _>>()?;
    let caches = numbers.first().map_or(1 << 30, |mebibytes| mebibytes << 20);
    let store = Arc::new(RocksStore::open_with(dir, Sizes { caches, ..Sizes::default() })?);
    println!("opened in {:.1?}", began.elapsed());
    store.allow_waivers();
    store.keep_warm();
    match (mode.as_str(), &numbers[..]) {
        ("fill", []) => fill(&store, dir, objects).await?,
        (_, [_, first, seconds]) if first + seconds > ALL_SECONDS => return Err("the load is not that long".into()),
        ("warm", &[_, first, seconds]) => warm(&store, objects, first, seconds).await?,
        ("serve", &[_, first, seconds]) => serve(store.clone(), dir, objects, first, seconds).await,
        _ => return Err(USAGE.into()),
    }
    println!("ended after {:.1?} and {} misses", began.elapsed(), store.cache_misses());
    std::process::exit(0)
}
