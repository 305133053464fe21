//! The sites of a run, and a way to do things in them.

use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Result, ensure};

use crate::fault::LinkFault;
use crate::sandbox::{NotAllowed, Sandbox};
use crate::wan::{self, Counts, Topology, Wan};

pub struct Rig {
    pub sandbox: Sandbox,
    /// `None` where the machine does not allow one. The sites are then addresses of the loopback.
    pub wan: Option<Wan>,
    pub topology: Topology,
    /// Keeps runs without a WAN from sharing addresses.
    loopback: [u8; 2],
}

impl Rig {
    /// `isolated` is what [`crate::sandbox::isolate`] returned.
    pub fn start(topology: Topology, scratch: &Path, isolated: &Result<(), NotAllowed>) -> Result<Self> {
        let started = isolated.clone().map_err(anyhow::Error::from).and_then(|()| {
            let sandbox = Sandbox::new(scratch, true)?;
            Ok((sandbox, Some(Wan::start(topology.clone())?)))
        });
        let (sandbox, wan) = match started {
            Err(error) if error.is::<NotAllowed>() => {
                eprintln!("NO WAN: {error}.\nGoing on over the loopback: no delays, and faults of links are skipped.");
                (Sandbox::new(scratch, false)?, None)
            }
            started => started?,
        };
        Ok(Self { sandbox, wan, topology, loopback: rand::random() })
    }

    pub fn address(&self, site: usize) -> Ipv4Addr {
        match self.wan {
            Some(_) => wan::address_of(site),
            None => Ipv4Addr::new(127, self.loopback[0], self.loopback[1], site as u8 + 1),
        }
    }

    /// Starts a command made by [`Sandbox::command`].
    pub fn spawn(&self, site: usize, command: &mut Command) -> Result<Child> {
        self.sandbox.spawn(self.wan.as_ref().map(|wan| wan.network(site)), command)
    }

    /// Runs such a command to its end, and returns what it printed.
    pub fn output(&self, site: usize, command: &mut Command) -> Result<String> {
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let output = self.spawn(site, command)?.wait_with_output()?;
        ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Runs `work` with its sockets in `site`.
    pub fn enter<T: Send>(&self, site: usize, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        match &self.wan {
            Some(wan) => wan.network(site).enter(work),
            None => work(),
        }
    }

    pub fn inflict(&self, fault: &LinkFault) -> Result<()> {
        self.wan.as_ref().map_or(Ok(()), |wan| fault.inflict(wan))
    }

    pub fn counts(&self) -> Result<Counts> {
        self.wan.as_ref().map_or_else(|| Ok(Counts::default()), Wan::counts)
    }
}
