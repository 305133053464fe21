//! What photos that start and stop do to the small requests of their own sites.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Run, side_by_side, stories};
use crate::bench::Figure;
use crate::bench::blocks::new_body;
use crate::load::Answer;

pub const ROW: &str = "small requests beside photos";
const EVERY: Duration = Duration::from_millis(40);
const SMALL_BYTES: u64 = 1_000;
const PHASE: Duration = Duration::from_secs(12);
/// The longest pause between two requests for photos, in each site.
const PAUSE: Duration = Duration::from_millis(600);
/// What is left of the lines in the last phase, after the nodes have seen their whole rates.
const CHOKED_SHARE: f64 = 0.25;

impl Run<'_> {
    pub(super) fn beside(&self) -> Result<Vec<Figure>> {
        let idle = self.small_p99(|_| {
            sleep(PHASE);
            Ok(())
        })?;
        let beside = self.small_p99(|site| self.move_photos(site))?;
        for (wan, site) in self.probe.cluster.rig.wan.iter().flat_map(|wan| (0..self.sites).map(move |it| (wan, it))) {
            wan.change_line(site, |line| line.mbit = line.mbit.map(|mbit| mbit * CHOKED_SHARE));
        }
        let choked = self.small_p99(|site| self.move_photos(site))?;
        let name = |what| format!("{}: p99 of {what}", self.lines);
        Ok(vec![
            Figure::new(name("small requests alone".into()), idle * 1e3, "ms"),
            Figure::new(name(ROW.into()), beside / idle, "x").at_most(1.25),
            Figure::new(name(format!("{ROW}, lines just cut to a quarter")), choked / idle, "x"),
        ])
    }

    fn move_photos(&self, site: usize) -> Result<()> {
        let start = Instant::now();
        for story in [stories::photo, stories::large].into_iter().cycle().take_while(|_| start.elapsed() < PHASE) {
            let mut lane = self.lane(story, site);
            for step in (0..lane.steps.len()).take_while(|_| start.elapsed() < PHASE) {
                self.send(&mut lane, step)?;
                sleep(PAUSE.mul_f64(rand::random()));
            }
        }
        Ok(())
    }

    /// In seconds, of PUTs and GETs that are sent for as long as `work` runs in their site.
    fn small_p99(&self, work: impl Fn(usize) -> Result<()> + Sync) -> Result<f64> {
        let in_site = |site| {
            let is_over = AtomicBool::new(false);
            let part = |is_small| match is_small {
                true => self.small_waits(site, &is_over),
                false => (work(site), is_over.store(true, Relaxed)).0.map(|()| Vec::new()),
            };
            Ok(side_by_side([true, false], part)?.concat())
        };
        let mut waits = side_by_side(0..self.sites, in_site)?.concat();
        waits.sort();
        Ok(waits[waits.len() * 99 / 100].as_secs_f64())
    }

    fn small_waits(&self, site: usize, is_over: &AtomicBool) -> Result<Vec<Duration>> {
        let mut waits = Vec::new();
        self.probe.time(site, self.node_in(site), async |client| {
            let (start, bucket) = (Instant::now(), self.probe.plan.bucket(0));
            let write_and_read = async |due: Instant| {
                let body = new_body(SMALL_BYTES);
                let path = format!("/{bucket}/{}", body.version);
                client.put(&path, body.whole()).await?;
                let written = Instant::now();
                ensure!(client.get(&path).await? == Answer::Found { version: body.version }, "{path} was read wrongly");
                Ok(vec![written - due, written.elapsed()])
            };
            let times = (0..).map(|number| start + EVERY * number).take_while(|_| !is_over.load(Relaxed));
            let times = stream::iter(times).then(async |due| (tokio::time::sleep_until(due.into()).await, due).1);
            waits = times.map(write_and_read).buffer_unordered(usize::MAX).try_concat().await?;
            Ok(())
        })?;
        Ok(waits)
    }
}
