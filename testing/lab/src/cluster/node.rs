//! One node: its folder, its ports and its process.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use parking_lot::Mutex;

use super::wait_for;
use crate::desktop::Desktop;
use crate::rig::Rig;
use crate::sandbox::pid_of;

/// Below the ports that the kernel hands to clients.
const FIRST_PORT: u16 = 7000;
const PORTS_PER_NODE: u16 = 4;
const LOG_LINES_SHOWN: usize = 8;

pub struct Node {
    pub site: usize,
    /// Within its site.
    pub number: usize,
    /// Such as `lyon/0`.
    pub name: String,
    /// The folder that stands for its disk.
    pub disk: PathBuf,
    pub listen: SocketAddr,
    pub desktop: Option<Desktop>,
    process: Mutex<Process>,
}

#[derive(Default)]
struct Process {
    child: Option<Child>,
    /// Of the processes that it had before.
    past_cpu: Duration,
}

/// What a process has used.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub resident_bytes: u64,
}

impl Usage {
    /// Nothing, if the process has gone.
    pub fn of(pid: u32) -> Self {
        use nix::unistd::{SysconfVar, sysconf};
        let read = || {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            // Numbered as in proc(5), where the third field is the first one after the name.
            let field = |number: usize| stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse::<u64>().ok();
            let constant = |name| u32::try_from(sysconf(name).ok()??).ok();
            Some(Self {
                cpu: Duration::from_secs(field(14)? + field(15)?) / constant(SysconfVar::CLK_TCK)?,
                resident_bytes: field(24)? * u64::from(constant(SysconfVar::PAGE_SIZE)?),
            })
        };
        read().unwrap_or_default()
    }
}

/// The status line, headers and body with which an admin port answers.
pub fn ask(mut connection: TcpStream, path: &str, patience: Duration) -> Result<String> {
    connection.set_read_timeout(Some(patience))?;
    connection.write_all(format!("GET {path} HTTP/1.0\r\nHost: {}\r\n\r\n", connection.peer_addr()?).as_bytes())?;
    let mut reply = String::new();
    connection.read_to_string(&mut reply).context("the admin port did not answer")?;
    Ok(reply)
}

impl Node {
    pub(super) fn new(rig: &Rig, site: usize, number: usize) -> Self {
        let site_name = &rig.topology.names[site];
        Self {
            site,
            number,
            name: format!("{site_name}/{number}"),
            disk: rig.sandbox.scratch().join(format!("{site_name}-{number}")),
            listen: (rig.address(site), FIRST_PORT + PORTS_PER_NODE * number as u16).into(),
            desktop: None,
            process: Mutex::default(),
        }
    }

    /// What the store's commands take as `--dir`.
    pub fn dir(&self) -> PathBuf {
        self.disk.join("node")
    }

    pub fn log(&self) -> PathBuf {
        self.disk.with_extension("log")
    }

    pub fn s3(&self) -> SocketAddr {
        (self.listen.ip(), self.listen.port() + 1).into()
    }

    pub fn admin(&self) -> SocketAddr {
        (self.listen.ip(), self.listen.port() + 2).into()
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.lock().child.as_ref().map(Child::id)
    }

    pub(super) fn start(&self, rig: &Rig, mut serve: Command) -> Result<()> {
        let mut process = self.process.lock();
        if process.child.is_none() {
            let log = File::options().create(true).append(true).open(self.log())?;
            serve.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            process.child = Some(rig.spawn(self.site, &mut serve)?);
        }
        Ok(())
    }

    pub(super) fn signal(&self, signal: Signal) -> Result<()> {
        match &mut self.process.lock().child {
            Some(child) => Ok(child.try_wait()?.map_or_else(|| kill(pid_of(child), signal), |_| Ok(()))?),
            None => Ok(()),
        }
    }

    /// Sends `signal`, and waits for the process to end.
    pub fn stop(&self, signal: Signal) -> Result<()> {
        self.ensure_alive()?;
        let cpu = self.usage().cpu;
        self.signal(signal)?;
        self.signal(Signal::SIGCONT)?;
        let Some(mut child) =
            std::mem::replace(&mut *self.process.lock(), Process { child: None, past_cpu: cpu }).child
        else {
            return Ok(());
        };
        wait_for(&format!("{} to stop", self.name), || Ok(child.try_wait()?.map(drop)))
    }

    /// Fails if the process has ended without being told to.
    pub fn ensure_alive(&self) -> Result<()> {
        if let Some(status) = self.process.lock().child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            let log = fs::read_to_string(self.log()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
            bail!("node {} ended by itself ({status}):\n{last}", self.name);
        }
        Ok(())
    }

    pub fn usage(&self) -> Usage {
        let process = self.process.lock();
        let now = process.child.as_ref().map(|child| Usage::of(child.id())).unwrap_or_default();
        Usage { cpu: now.cpu + process.past_cpu, ..now }
    }

    /// The status line, headers and body with which the admin port answers.
    pub fn ask_admin(&self, rig: &Rig, path: &str) -> Result<String> {
        ask(rig.enter(self.site, || Ok(TcpStream::connect(self.admin())?))?, path, Duration::from_secs(5))
    }

    pub fn gauge(&self, rig: &Rig, metric: &str) -> Result<f64> {
        let [value] = self.gauges(rig, [metric])?;
        value.with_context(|| format!("there is no metric {metric}"))
    }

    /// With one request.
    pub fn gauges<const N: usize>(&self, rig: &Rig, names: [&str; N]) -> Result<[Option<f64>; N]> {
        let metrics = self.ask_admin(rig, "/metrics")?;
        Ok(names.map(|name| metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())))
    }

    pub fn is_healthy(&self, rig: &Rig) -> bool {
        self.ask_admin(rig, "/health").is_ok_and(|reply| reply.split(' ').nth(1) == Some("200"))
    }
}
