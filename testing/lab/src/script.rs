//! Runs somebody's own command beside a WAN or a cluster, for experiments that no scenario describes.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use nix::sys::stat::Mode;

use crate::cluster::Cluster;
use crate::fault::Fault;
use crate::load::Plan;
use crate::rig::Rig;
use crate::wan::Health;

/// What the command finds in its environment.
pub const HELP: &str = "\
The command gets:
  SITE0, SITE1...   `nsenter --net=$SITE0 PROGRAM` runs in the first site, whose address is 10.1.0.1
  FAULTS            a pipe that takes a fault a line: echo 'cut 1' > $FAULTS
  SCRATCH           a folder that is removed afterwards
and with a cluster:
  S3_0, S3_1...     the URLs of each site's nodes
  DIR_0, DIR_1...   their folders, for `cobble --dir`
  BUCKET, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY";

/// Tells the reader of the pipe that the command has ended.
const END: &str = "\0";

/// Returns whether the command succeeded.
pub fn run(rig: &Rig, cluster: Option<(&Cluster, &Plan)>, words: &[String]) -> Result<bool> {
    let wan = rig.wan.as_ref().context("this needs the emulated WAN")?;
    let pipe = rig.sandbox.scratch().join("faults");
    nix::unistd::mkfifo(&pipe, Mode::S_IRWXU)?;
    let faults = File::options().read(true).write(true).open(&pipe)?;

    let mut command = rig.sandbox.command(&words[0]);
    command.args(&words[1..]).env("FAULTS", pipe).env("SCRATCH", rig.sandbox.scratch());
    command.envs((0..rig.topology.sites()).map(|site| (format!("SITE{site}"), wan.network(site).path())));
    if let Some((cluster, plan)) = cluster {
        command.env("BUCKET", plan.bucket(0)).env("AWS_ACCESS_KEY_ID", &plan.owner_of(0).access_key_id);
        command
            .env("AWS_SECRET_ACCESS_KEY", &plan.owner_of(0).secret_access_key)
            .env("AWS_DEFAULT_REGION", "us-east-1");
        for site in 0..rig.topology.sites() {
            let nodes = cluster.named(&site.to_string())?;
            let urls: Vec<_> = nodes.iter().map(|node| format!("http://{}", node.s3())).collect();
            let folders: Vec<_> = nodes.iter().map(|node| node.dir().display().to_string()).collect();
            command.env(format!("S3_{site}"), urls.join(" ")).env(format!("DIR_{site}"), folders.join(" "));
        }
    }

    let (before, mut child) = (wan.counts()?, rig.sandbox.spawn(None, &mut command)?);
    let status = std::thread::scope(|scope| {
        scope.spawn(|| {
            for line in BufReader::new(&faults).lines().map_while(Result::ok).take_while(|line| line != END) {
                if let Err(error) = inflict(rig, cluster.map(|(cluster, _)| cluster), &line) {
                    eprintln!("cobble-lab: {error:#}");
                }
            }
        });
        let status = child.wait();
        writeln!(&faults, "{END}").and(status)
    })?;
    let after = wan.counts()?;
    eprintln!("WAN: {} packets, {} bytes", after.packets() - before.packets(), after.bytes() - before.bytes());
    if let Some(complaint) = after.health.complaint_since(Health::default()) {
        eprintln!("VOID: {complaint}");
    }
    Ok(status.success())
}

fn inflict(rig: &Rig, cluster: Option<&Cluster>, line: &str) -> Result<()> {
    let start = Instant::now();
    for (after, fault) in line.parse::<Fault>()?.steps() {
        std::thread::sleep(after.saturating_sub(start.elapsed()));
        match (fault, cluster) {
            (Fault::Link(fault), _) => rig.inflict(&fault)?,
            (Fault::Node(fault), Some(cluster)) => cluster.inflict(&fault)?,
            _ => bail!("`{line}` needs a cluster"),
        }
    }
    Ok(())
}
