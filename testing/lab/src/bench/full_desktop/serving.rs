//! The desktop's share of the peak, with and without upkeep beside it.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::meter::{Spell, watch};
use super::objects::{DRAWS, place, size_of};
use super::{DESKTOP, PEER, Trial};
use crate::bench::{Figure, import::block_on};
use crate::load::body::{Body, scramble};
use crate::load::{Answer, Client};
use crate::report::percentile;

/// One upload in this many replaces an object.
const OVERWRITES: u64 = 10;
const PHOTO_BYTES: u64 = 450_000;
/// A spell of so many seconds has upkeep in it if that has moved a megabyte in each.
const SPELL: usize = 5;
const AT_ONCE: usize = 32;
const UNDER_WAY: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
enum Request {
    /// A GET whose body the desktop sends.
    Body,
    /// A GET on which it only votes.
    Vote,
    Put,
    Photo,
    List,
}

/// With the site that they go through, and how many come in a second.
const LOAD: [(Request, usize, f64); 6] = [
    (Request::Body, DESKTOP, 200.0),
    (Request::Vote, PEER, 300.0),
    (Request::Put, DESKTOP, 100.0),
    (Request::Put, PEER, 100.0),
    (Request::Photo, DESKTOP, 0.5),
    (Request::List, DESKTOP, 0.5),
];

/// With the second in which it was due, and its wait in ms. A failure is infinite.
type Waits = Vec<(Request, usize, f64)>;

fn waits_of(waits: &Waits, request: Request, is_wanted: impl Fn(usize) -> bool) -> Vec<f64> {
    waits.iter().filter(|it| it.0 == request && is_wanted(it.1)).map(|it| it.2).collect()
}

fn has_upkeep(spell: &Spell) -> bool {
    let [index, spare, sorted] = ["rows/index", "spare", ".values"].map(|kind| spell.counts(kind));
    (index.read_bytes + index.written_bytes + spare.written_bytes + sorted.written_bytes) as f64 > spell.seconds * 1e6
}

impl Trial<'_> {
    /// The outer error is a wrong answer.
    async fn make(&self, client: &Client, request: Request, draw: u64) -> Result<Result<()>> {
        let (objects, new) = (&self.objects, rand::random::<u64>() | 1 << 63);
        let old = Some(new % objects.count).filter(|&old| objects.is_rewritten(old));
        let put = async |object, body: Body| client.put(&self.path(object), body.whole()).await;
        Ok(match request {
            Request::Body | Request::Vote => {
                let object = objects.drawn(if request == Request::Body { 0 } else { 1 + draw % 2 }, draw % DRAWS);
                let answer = client.get(&self.path(object)).await;
                let is_right = |answer: &Answer| *answer == self.expected(object);
                ensure!(answer.as_ref().ok().is_none_or(is_right), "a GET was answered wrongly: {answer:?}");
                answer.map(drop)
            }
            // One object in eight may be rewritten.
            Request::Put => match old.filter(|_| draw % OVERWRITES < 8) {
                Some(old) => put(old, Body { size: size_of(old), ..objects.body(old) }).await,
                None => put(new, Body { version: new, size: size_of(new) }).await,
            },
            Request::Photo => put(new, Body { version: new, size: PHOTO_BYTES }).await,
            Request::List => {
                let (bucket, key) = place(new % objects.count);
                client.list(&self.plan.bucket(bucket), key.rsplit_once('/').unwrap_or_default().0).await.map(drop)
            }
        })
    }

    /// Fills the cache as the peak would have.
    pub(super) fn warm(&self) -> Result<()> {
        let client = self.client(DESKTOP);
        let read = async |object| client.get(&self.path(object)).await.map(drop);
        let reads = stream::iter(self.objects.read_earlier()).map(read).buffer_unordered(AT_ONCE);
        self.cluster.rig.enter(DESKTOP, || block_on(reads.try_collect()))
    }

    /// Offers the load for `seconds`, from its `first` second on. Each request is made when it is due.
    pub(super) fn serve(&self, first: u64, seconds: u64) -> Result<Vec<Figure>> {
        let (waits, began) = (&Mutex::new(Waits::new()), Instant::now());
        let offer = |(request, site, rate): (Request, usize, f64)| {
            let (client, draws) = (self.client(site), (rate * seconds as f64) as u64);
            let mut times: Vec<u64> = (0..draws).map(|_| scramble(rand::random()) % (seconds * 1_000_000)).collect();
            times.sort_unstable();
            let due = stream::iter(times.into_iter().map(Duration::from_micros).zip((first as f64 * rate) as u64..));
            let due = due.then(async |(after, draw)| {
                sleep_until(began + after).await;
                (after, draw)
            });
            let make = async |(after, draw): (Duration, u64)| {
                let made = self.make(&client, request, draw).await?;
                let wait = made.map_or(f64::INFINITY, |()| (began + after).elapsed().as_secs_f64() * 1e3);
                waits.lock().push((request, after.as_secs() as usize, wait));
                Ok(())
            };
            block_on(due.map(make).buffer_unordered(UNDER_WAY).try_collect::<()>())
        };
        let load = || {
            std::thread::scope(|scope| {
                let streams = LOAD.map(|it| scope.spawn(move || self.cluster.rig.enter(it.1, || offer(it))));
                streams.into_iter().try_for_each(|it| it.join().map_err(|_| anyhow!("a client panicked"))?)
            })
        };
        let misses = || self.gauge(DESKTOP, "cobble_cache_misses");
        let (first_misses, mut told) = (misses()?, 0);
        let progress = || {
            let new = waits.lock()[told..].to_vec();
            told += new.len();
            let [body, vote, put] = [Request::Body, Request::Vote, Request::Put]
                .map(|request| percentile(&mut waits_of(&new, request, |_| true), 99.0));
            let failed = new.iter().filter(|it| it.2.is_infinite()).count();
            let misses = misses().unwrap_or(f64::NAN) - first_misses;
            format!("p99 of bodies {body:.0}, votes {vote:.0}, PUTs {put:.0} ms, {failed} failed, {misses} misses")
        };
        let ((), spells) = watch(self.desktop()?, progress, load)?;

        let (waits, all) = (&*waits.lock(), Spell::sum(&spells));
        let spells: Vec<Spell> = spells.chunks(SPELL).map(Spell::sum).collect();
        let failed = waits.iter().filter(|it| it.2.is_infinite()).count();
        let mut figures = vec![
            Figure::new("at its share: failed requests", failed as f64, "").at_most(0.0),
            Figure::new("  bodies that missed the cache", (misses()? - first_misses) / all.seconds, "a second"),
            Figure::new("  reads of the index", all.counts("rows/index").reads as f64 / all.seconds, "a second"),
        ];
        for (name, is_upkeep) in [("at rest", false), ("during upkeep", true)] {
            let is_wanted = |spell: &&Spell| has_upkeep(spell) == is_upkeep;
            let sum = Spell::sum(spells.iter().filter(is_wanted));
            figures.push(Figure::new(format!("  {name}"), sum.seconds, "s"));
            figures.push(Figure::new("    the disk was busy", sum.busy_percent(), "%"));
            for (what, request) in [("bodies", Request::Body), ("votes", Request::Vote), ("PUTs", Request::Put)] {
                let mut waits =
                    waits_of(waits, request, |second| spells.get(second / SPELL).filter(is_wanted).is_some());
                let figure = |rank| Figure::new(format!("    {what}, p{rank}"), percentile(&mut waits, rank), "ms");
                figures.extend([50.0, 99.0].map(figure));
            }
        }
        figures.extend(super::of_the_rig(&all));
        Ok(figures)
    }
}
