//! Large buckets: what their listings cost at three sizes, and how fast they are moved, expired and deleted.
//!
//! Six sites of one node. All buckets have the first site as their home, and their objects are written straight into the
//! stores. Every page is compared with what was stored.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cobble_model::{Entry, Stamp};
use serde_json::Value;

use super::blocks::{Probe, scenario};
use super::{Bench, Figure, import};
use crate::cluster::wait_for;
use crate::fault::LinkFault;
use crate::load::body::{Body, scramble};
use crate::load::{Answer, Client};
use crate::report::percentile;

const SITES: usize = 6;
/// In the largest bucket.
const OBJECTS: u64 = 10_000_000;
const DELETED: u64 = 1_000_000;
const LEFT: u64 = 10;
/// In each bucket that is moved, expired or deleted.
const WORKED_OFF: u64 = 200_000;
const BODY_BYTES: u64 = 16;
const PAGE: usize = 1000;
const TIMES: usize = 5;
/// For other sites to notice a cut, and for hedges to end.
const NOTICE: Duration = Duration::from_secs(8);
const STRAGGLING: Duration = Duration::from_millis(250);
/// A job is watched for no longer than this, with a GET and a PUT of its bucket this often.
const WATCH: Duration = Duration::from_secs(20);
const PROBE_EVERY: Duration = Duration::from_millis(20);

/// A bucket, whose `n`th of `objects` keys is `key(n, objects)`.
#[derive(Clone, Copy)]
struct Shape {
    name: &'static str,
    shards: u16,
    objects: u64,
    key: fn(u64, u64) -> String,
    /// Where it has many folders.
    prefix: &'static str,
    /// One key in this many is not deleted.
    live: u64,
}

/// A folder for each of 1,100 days.
fn dated(n: u64, objects: u64) -> String {
    let day = n * 1100 / objects;
    format!("photos/{}-{:02}-{:02}/IMG_{n:08}.jpg", 2024 + day / 360, 1 + day / 30 % 12, 1 + day % 30)
}

/// As backup programs name their chunks.
fn hashed(n: u64, _: u64) -> String {
    format!("data/{:03x}/{:016x}{:016x}", scramble(n) >> 52, scramble(n), scramble(!n))
}

/// As Mastodon names its attachments.
fn nested(n: u64, objects: u64) -> String {
    let id = scramble(n);
    format!("media/files/{:03}/{:03}/{:03}/original/{id:016x}.png", n * 1000 / objects, id % 1000, id / 1000 % 1000)
}

fn shapes(most: u64) -> Vec<Shape> {
    let wide = Shape { name: "", shards: 256, objects: most / 10, key: dated, prefix: "photos/", live: 1 };
    let (narrow, deleted) = (Shape { shards: 16, objects: WORKED_OFF.min(most), ..wide }, DELETED.min(most));
    vec![
        Shape { name: "dated-small", objects: most / 100, ..wide },
        Shape { name: "dated", ..wide },
        Shape { name: "dated-large", objects: most, ..wide },
        Shape { name: "hashed", key: hashed, prefix: "data/", ..wide },
        Shape { name: "nested", key: nested, prefix: "media/files/", ..wide },
        Shape { name: "emptied", objects: deleted, live: deleted / LEFT, ..wide },
        Shape { name: "moved", ..narrow },
        Shape { name: "expired", ..narrow },
        Shape { name: "deleted", ..narrow },
    ]
}

impl Shape {
    /// The first page of keys, or of folders.
    fn first_page(self, of_folders: bool) -> Vec<String> {
        let mut page = BTreeSet::new();
        for mut key in (0..self.objects).step_by(self.live as usize).map(|n| (self.key)(n, self.objects)) {
            let end = key[self.prefix.len()..].find('/').filter(|_| of_folders);
            key.truncate(end.map_or(key.len(), |at| self.prefix.len() + at + 1));
            if page.insert(key) && page.len() > PAGE {
                page.pop_last();
            }
        }
        page.into_iter().collect()
    }
}

struct Trial<'a>(Probe<'a>);

impl Trial<'_> {
    fn cobble(&self, arguments: &[&str]) -> Result<String> {
        self.0.cluster.cobble(&self.0.cluster.nodes()[0], arguments)
    }

    fn show(&self, bucket: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.cobble(&["bucket", "show", bucket, "--json"])?)?)
    }

    fn through(&self, site: usize, request: impl AsyncFnOnce(&Client) -> Result<()> + Send) -> Result<Duration> {
        self.0.time(site, self.0.cluster.endpoints(site)[0], request)
    }

    fn wan_bytes(&self) -> Result<f64> {
        Ok(self.0.cluster.rig.counts()?.bytes() as f64)
    }

    fn fill(&self, shapes: &[Shape]) -> Result<()> {
        for Shape { name, shards, .. } in shapes {
            self.through(0, async |client| client.put(&format!("/{name}"), Bytes::new()).await)?;
            self.cobble(&["bucket", "move", name, "--shards", &shards.to_string()])?;
        }
        for shape in shapes {
            wait_for("a move", || Ok(self.show(shape.name)?["shards"]["moving"].is_null().then_some(())))?;
        }
        let stopped = import::Stopped::new(self.0.cluster)?;
        let buckets = stopped.buckets(shapes.iter().map(|shape| shape.name.to_owned()))?;
        let began = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() * 1_000_000 - 600_000_000;
        stopped.import(|| {
            shapes.iter().zip(&buckets).flat_map(move |(&Shape { objects, key, live, .. }, bucket)| {
                (0..objects).map(move |n| {
                    let stamp = Stamp {
                        time: began + 2 * n,
                        writer: Stamp::writer(scramble(n ^ u64::from_le_bytes(bucket.id.0))),
                    };
                    let (key, content) =
                        bucket.make_up_small(&key(n, objects), Body { version: n, size: BODY_BYTES }.whole());
                    (key, Entry { stamp, content: (n % live == 0).then_some(content) })
                })
            })
        })?;
        self.0.cluster.mend()?;
        std::thread::sleep(NOTICE);
        Ok(())
    }

    /// The median wait in ms, and the median of the WAN's kilobytes.
    fn list(&self, site: usize, shape: Shape, of_folders: bool) -> Result<(f64, f64)> {
        let (expected, mut waits, mut bytes) = (shape.first_page(of_folders), Vec::new(), Vec::new());
        for _ in 0..TIMES {
            let before = self.wan_bytes()?;
            let wait = self.through(site, async |client| {
                let listed = client.first_names(shape.name, shape.prefix, of_folders, PAGE).await?;
                ensure!(listed == expected, "a listing of {} is wrong", shape.name);
                Ok(())
            })?;
            std::thread::sleep(STRAGGLING);
            waits.push(wait.as_secs_f64() * 1e3);
            bytes.push((self.wan_bytes()? - before) / 1e3);
        }
        Ok((percentile(&mut waits, 50.0), percentile(&mut bytes, 50.0)))
    }

    fn pages(&self, site: usize, shape: Shape) -> Result<Vec<Figure>> {
        // A listing that finds nothing is one trip to every shard.
        let (mut figures, (trip, _)) =
            (Vec::new(), self.list(site, Shape { objects: 0, prefix: "none/", ..shape }, false)?);
        for (what, of_folders, most_kb, most_trips) in [("keys", false, 150.0, 1.5), ("folders", true, 300.0, 3.0)] {
            let (ms, kb) = self.list(site, shape, of_folders)?;
            let place = if site == 0 { "" } else { ", far from home" };
            let name = format!("{}, {} objects{place}: a page of {what}", shape.name, shape.objects);
            figures.extend([Figure::new(&name, kb, "kB").at_most(most_kb), Figure::new(&name, ms, "ms")]);
            figures.push(Figure::new(name, ms / trip, "trips").at_most(most_trips));
        }
        Ok(figures)
    }

    fn after_deletions(&self, shape: Shape, nearest: usize) -> Result<Vec<Figure>> {
        let (rig, healthy) = (self.0.cluster.rig, self.list(0, shape, false)?);
        let site = rig.topology.names[nearest].clone();
        rig.inflict(&LinkFault::Cut { site: site.clone() })?;
        std::thread::sleep(NOTICE);
        let cut = self.list(0, shape, false)?;
        rig.inflict(&LinkFault::Heal { site })?;
        std::thread::sleep(NOTICE);
        let figures = [("", healthy), (", a site cut", cut)].map(|(phase, (ms, kb))| {
            let name = format!("the last {LEFT} keys of {}{phase}", shape.objects);
            [Figure::new(&name, kb, "kB").at_most(1000.0), Figure::new(name, ms, "ms").at_most(2000.0)]
        });
        Ok(figures.into_iter().flatten().collect())
    }

    /// The p99, in ms, of GETs and PUTs of the bucket's objects that are made for as long as `goes_on`. None may fail.
    fn probe(&self, shape: Shape, goes_on: impl Fn() -> bool + Sync) -> Result<f64> {
        use futures::{StreamExt, TryStreamExt, stream};

        let mut waits = Vec::new();
        self.through(0, async |client| {
            let request = async |count: u64| {
                let (version, began) = (rand::random_range(0..shape.objects), Instant::now());
                let path = format!("/{}/{}", shape.name, (shape.key)(version, shape.objects));
                match count % 2 {
                    0 => client.put(&path, Body { version, size: BODY_BYTES }.whole()).await?,
                    _ => ensure!(client.get(&path).await? == Answer::Found { version }, "a GET was answered wrongly"),
                }
                Ok(began.elapsed().as_secs_f64() * 1e3)
            };
            let due = stream::iter((0..).take_while(|_| goes_on())).then(async |count| {
                tokio::time::sleep(PROBE_EVERY).await;
                count
            });
            waits = due.map(request).buffer_unordered(PAGE).try_collect().await?;
            Ok(())
        })?;
        Ok(percentile(&mut waits, 99.0))
    }

    /// Watches a job from its first progress until it has `done` its objects, with members' requests to `beside`.
    fn watch(&self, job: &str, beside: Shape, done: impl Fn() -> Result<u64> + Sync) -> Result<Vec<Figure>> {
        let follow = || {
            let first = wait_for(job, || Ok(Some(done()?).filter(|&done| done > 0)))?;
            let (began, before) = (Instant::now(), self.wan_bytes()?);
            let last =
                wait_for(job, || Ok(Some(done()?).filter(|&done| done >= beside.objects || began.elapsed() > WATCH)))?;
            let count = (last - first) as f64;
            anyhow::Ok((count / began.elapsed().as_secs_f64(), (self.wan_bytes()? - before) / count))
        };
        let (followed, p99) = std::thread::scope(|scope| {
            let following = scope.spawn(follow);
            let p99 = self.probe(beside, || !following.is_finished());
            (following.join(), p99)
        });
        let (rate, bytes) = followed.ok().context("a measurement panicked")??;
        Ok(vec![
            Figure::new(job, rate, "a second").at_least(if job == "a split" { 10_000.0 } else { 5_000.0 }),
            Figure::new(format!("{job}: WAN for each object"), bytes, "B"),
            Figure::new(format!("{job}: p99 of requests meanwhile"), p99?, "ms"),
        ])
    }

    fn jobs(&self, [moved, expired, deleted]: [Shape; 3], mut note: impl FnMut(Vec<Figure>)) -> Result<()> {
        let began = Instant::now();
        note(vec![Figure::new("p99 of requests at rest", self.probe(moved, || began.elapsed() < NOTICE)?, "ms")]);
        let gone = |shape: Shape| match self.show(shape.name) {
            Err(_) if !self.cobble(&["bucket", "list"])?.contains(shape.name) => Ok(shape.objects),
            shown => Ok(shape.objects - shown?["usage"]["objects"].as_u64().context("a bucket has no count")?),
        };
        let rule = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>\
            <Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>";
        self.through(0, async |client| client.configure(expired.name, "lifecycle=", rule).await)?;
        note(self.watch("expiry", moved, || gone(expired))?);
        self.cobble(&["bucket", "delete", deleted.name, "--yes", "--no-wait"])?;
        note(self.watch("deletion by force", moved, || gone(deleted))?);
        self.cobble(&["bucket", "move", moved.name, "--shards", "64"])?;
        let copied = || {
            let moving = &self.show(moved.name)?["shards"]["moving"];
            let is_over = moving.is_null() || moving["stage"] == "clearing";
            Ok(if is_over { moved.objects } else { moving["progress"]["done"].as_u64().unwrap_or(0) })
        };
        note(self.watch("a split", moved, copied)?);
        ensure!(gone(moved)? == 0, "the split has lost objects");
        Ok(())
    }
}

pub fn large_bucket(bench: &Bench) -> Result<Vec<Figure>> {
    let shapes = shapes(bench.asked_objects.unwrap_or(OBJECTS).max(100 * LEFT));
    bench.lab.with_cluster(&scenario("large-bucket", SITES, &[&format!("sites={SITES}")])?, |cluster, plan| {
        let trial = Trial(Probe { cluster, plan });
        let &[ref listed @ .., emptied, moved, expired, deleted] = &shapes[..] else { unreachable!("see `shapes`") };
        let mut sites = Vec::from_iter(1..SITES);
        sites.sort_by_key(|&site| cluster.rig.topology.round_trip(0, site));
        let mut figures = Vec::new();
        let mut note = |more: Vec<Figure>| {
            eprintln!("large-bucket: {}", serde_json::to_string(&more).unwrap_or_default());
            figures.extend(more);
        };
        trial.fill(&shapes)?;
        for &shape in listed {
            note(trial.pages(0, shape)?);
        }
        note(trial.pages(sites[SITES - 2], listed[1])?);
        note(trial.after_deletions(emptied, sites[0])?);
        trial.jobs([moved, expired, deleted], note)?;
        Ok(figures)
    })
}
