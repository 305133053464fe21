//! What a cluster spends on something, beyond what it spends when idle.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;

use crate::cluster::Cluster;

const IDLE_FOR: Duration = Duration::from_secs(3);
/// The WAN is quiet once it has carried less than so many bytes for each node in this time.
const QUIET: (f64, Duration) = (4_000.0, Duration::from_millis(400));
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Default)]
pub struct Cost {
    /// On the WAN, IP headers included.
    pub bytes: f64,
    pub cpu_seconds: f64,
}

pub struct Meter<'a> {
    cluster: &'a Cluster<'a>,
    /// For each second.
    idle: Cost,
}

impl<'a> Meter<'a> {
    pub fn new(cluster: &'a Cluster<'a>) -> Result<Self> {
        let meter = Self { cluster, idle: Cost::default() };
        meter.settle()?;
        let start = Instant::now();
        let (_, Cost { bytes, cpu_seconds }) = meter.measure(|| sleep(IDLE_FOR))?;
        let seconds = start.elapsed().as_secs_f64();
        Ok(Self { cluster, idle: Cost { bytes: bytes / seconds, cpu_seconds: cpu_seconds / seconds } })
    }

    /// Counts until the WAN is quiet again, so that third copies are included.
    pub fn measure<T>(&self, work: impl FnOnce() -> T) -> Result<(T, Cost)> {
        let (before, start, outcome) = (self.total()?, Instant::now(), work());
        self.settle()?;
        let (after, seconds) = (self.total()?, start.elapsed().as_secs_f64());
        let spent = |of: fn(Cost) -> f64| (of(after) - of(before) - of(self.idle) * seconds).max(0.0);
        Ok((outcome, Cost { bytes: spent(|it| it.bytes), cpu_seconds: spent(|it| it.cpu_seconds) }))
    }

    pub fn settle(&self) -> Result<()> {
        let start = Instant::now();
        loop {
            let before = self.total()?.bytes;
            sleep(QUIET.1);
            if self.total()?.bytes - before < QUIET.0 * self.cluster.nodes().len() as f64 {
                return Ok(());
            }
            ensure!(start.elapsed() < PATIENCE, "the WAN does not become quiet");
        }
    }

    /// The processes' own clocks count in nanoseconds, where /proc counts in hundredths of a second.
    fn total(&self) -> Result<Cost> {
        let cpu = |pid: u32| anyhow::Ok(Duration::from(clock_getcpuclockid(Pid::from_raw(pid as i32))?.now()?));
        let cpu: Duration = self.cluster.nodes().iter().filter_map(|node| node.pid()).map(cpu).sum::<Result<_>>()?;
        Ok(Cost { bytes: self.cluster.rig.counts()?.bytes() as f64, cpu_seconds: cpu.as_secs_f64() })
    }
}
