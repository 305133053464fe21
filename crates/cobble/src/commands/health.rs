//! How the cluster is: `status`, `doctor` and `wait`.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use cobble_admin::{
    Client,
    api::{self, Advice, Behind, Finding, NodeStatus, Overview, Partitions, Safety, Severity, SiteStatus, Work},
    words::{about, counted, listed, short, size},
};
use console::style;
use indicatif::{MultiProgress, ProgressBar, ProgressFinish, ProgressStyle};

use super::{Consent, Output, say, spinner, table};
use crate::folder::{Folder, PRIVATE};

/// In a larger cluster, `status` lists only the nodes that are not simply up, in the layout and up to date.
const NODES_SHOWN: usize = 24;
const MOVES_SHOWN: usize = 8;
const WAIT_POLL: Duration = Duration::from_secs(1);
/// `wait` gives nodes that are out of reach this long, in case they are only restarting.
const ABSENCE_AWAITED: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Status {
    /// List every node, however many there are
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    output: Output,
}

impl Status {
    pub fn run(self, client: &Client) -> Result<()> {
        self.output.print(&client.status()?, |status| self.describe(status))
    }

    fn describe(&self, status: &api::Status) -> String {
        let summary = style(&status.summary).bold();
        let summary = match status.safety {
            Safety::Safe => summary.green(),
            Safety::NoLayout | Safety::Exposed | Safety::Degraded => summary.yellow(),
            Safety::Endangered | Safety::Unavailable | Safety::CutOff => summary.red(),
        };
        let mut here = format!("This is node {} in {}.", short(&status.node_id), status.site);
        if let Some(why) = &status.join_problem {
            return format!("{}\n\n{here} It keeps trying, but {why}.", summary.red());
        }
        if status.layout_version > 0 {
            here += &format!(" Layout version {} is in force.", status.layout_version);
        }
        for (number, what) in
            [(status.moving_partitions, "moving"), (status.recovering_partitions, "recovering on this node")]
        {
            if number > 0 {
                here += &format!("\n{} {what}. Follow it with `cobble wait`.", counted(number, "partition"));
            }
        }
        for (name, moving) in status.moving_buckets.iter().take(MOVES_SHOWN) {
            here += &format!("\n{}", moving.sentence(&format!("The bucket {name}")));
        }
        if let more @ 1.. = status.moving_buckets.len().saturating_sub(MOVES_SHOWN) {
            here += &format!("\n`--json` lists {}.", counted(more, "more move"));
        }
        for node in &status.nodes {
            for api::Disk { path, problem, .. } in &node.failed_disks {
                let (id, problem) = (short(&node.id), problem.as_deref().unwrap_or_default());
                here += &format!(
                    "\n{}",
                    style(format!("The disk {path} of {id} in {} is set aside: {problem}.", node.site)).red()
                );
            }
        }
        if let Some(late) = status.late_copies {
            here += &format!("\n{}", style(late.sentence()).yellow());
        }
        if status.uncollected_bytes > 0 {
            let room = size(status.uncollected_bytes);
            here += &format!(
                "\nDeleted objects keep about {room} of the disks until absent nodes return, or others stand in."
            );
        }
        here += &format!("\n{}", describe_releases(status));
        if let Some(advice) = &status.format_mismatch {
            here += &format!("\n{}", style(advice).red());
        }
        if let Some(jump) = status.clock_jump() {
            here += &format!("\n{} `cobble doctor` says what to do.", style(jump).yellow());
        }
        let sites = table(
            ["SITE", "NODES UP", "ROUND TRIP", "SAFE WITHOUT IT"],
            status.sites.iter().map(|site| site_row(site, status)),
        );
        let mut paragraphs = vec![summary.to_string(), here, sites];

        let all = self.all || status.nodes.len() <= NODES_SHOWN;
        let is_well =
            |it: &NodeStatus| it.up && it.in_layout && it.behind.is_none() && it.partitions_with_stand_ins == 0;
        let shown: Vec<_> = status.nodes.iter().filter(|node| all || !is_well(node)).collect();
        if !shown.is_empty() {
            let rows = shown.iter().map(|node| node_row(node, status));
            paragraphs.push(table(["NODE", "HOST", "SITE", "RELEASE", "CAPACITY", "PARTITIONS", "STATE"], rows));
        }
        if shown.len() < status.nodes.len() {
            paragraphs.push(format!(
                "{} nodes are up and in the layout. --all lists them.",
                status.nodes.len() - shown.len()
            ));
        }
        paragraphs.join("\n\n")
    }
}

/// How far an upgrade has come.
fn describe_releases(status: &api::Status) -> String {
    let mut releases = BTreeMap::<&str, usize>::new();
    status.nodes.iter().filter_map(|node| node.release.as_deref()).for_each(|it| *releases.entry(it).or_default() += 1);
    let releases =
        listed(releases.into_iter().map(|(release, nodes)| format!("{release} on {}", counted(nodes, "node"))));
    let mut text = format!("Release {releases}. Format {} is in force.", status.format);
    let newest = status.nodes.iter().filter_map(|node| node.newest_format).max().filter(|&it| it > status.format);
    if let Some(newest) = newest {
        let ready = status.nodes.iter().filter(|node| node.newest_format == Some(newest)).count();
        text += &format!(
            " {ready} of {} can read format {newest}. Until it is in force, any node can go back.",
            counted(status.nodes.len(), "node")
        );
    }
    text
}

fn site_row(site: &SiteStatus, status: &api::Status) -> [String; 4] {
    let trip = if site.site == status.site {
        "here".into()
    } else {
        site.round_trip_ms.map_or("-".into(), |ms| format!("{ms:.0} ms"))
    };
    let spare = match (site.nodes_up, site.can_be_lost) {
        (0, _) => style("is away").red(),
        _ if status.safety == Safety::NoLayout => style("-"),
        (_, true) => style("yes"),
        (_, false) => style("no").yellow(),
    };
    [site.site.clone(), format!("{} of {}", site.nodes_up, site.nodes), trip, spare.to_string()]
}

fn describe_lag(Behind { entries, blocks, seconds_left }: Behind) -> String {
    let lacking = [(entries, "change"), (blocks, "block")].into_iter().filter(|&(count, _)| count > 0);
    let left = seconds_left.map(|seconds| format!(", {} left", about(seconds))).unwrap_or_default();
    format!("{} behind{left}", listed(lacking.map(|(count, what)| counted(count, what))))
}

fn node_row(node: &NodeStatus, status: &api::Status) -> [String; 7] {
    let behind = node.behind.map(describe_lag).unwrap_or_default();
    let seen = node.last_seen.as_ref().map(|time| format!(", last seen {time}")).unwrap_or_default();
    let relief = if node.partitions_with_stand_ins > 0 { "; others stand in" } else { "" };
    let absent = format!("out of reach{seen}{relief}");
    let state = match node {
        _ if node.is_absent_leaver() => style("removed and out of reach: keep its disks").red(),
        NodeStatus { up: false, .. } if status.must_be_upgraded(node) => style("shut out until it is upgraded").red(),
        NodeStatus { up: false, .. } => style(&*absent).red(),
        NodeStatus { safe_to_stop: true, .. } => style("removed, and safe to stop").green(),
        NodeStatus { in_layout: false, .. } => style("up, not in the layout: keep it running").yellow(),
        NodeStatus { partitions_with_stand_ins: 1.., .. } => style("up; others still stand in").yellow(),
        NodeStatus { behind: Some(_), .. } => style(&*behind).yellow(),
        _ => style("up"),
    };
    let release = node.release.clone().unwrap_or("-".into());
    [
        short(&node.id).into(),
        node.host_name.clone().unwrap_or("-".into()),
        node.site.clone(),
        release,
        size(node.capacity),
        node.partitions.to_string(),
        state.to_string(),
    ]
}

#[derive(clap::Args)]
pub struct Doctor {
    #[command(flatten)]
    output: Output,
}

impl Doctor {
    /// Fails if it finds anything but advice, so that a script can run it.
    pub fn run(self, folder: &Folder) -> Result<()> {
        let client = folder.client()?;
        let progress = spinner("Asking every node");
        // The overview shows what this check finds.
        client.get::<api::Name>("name")?;
        let Overview { status, vitals, mut findings, .. } = client.get("overview")?;
        // A node that has yet to restart into this release gives none.
        let advice: Vec<Advice> = (!self.output.json).then(|| client.get("advice").ok()).flatten().unwrap_or_default();
        drop(progress);
        findings.extend(exposed_secrets(folder));
        self.output.print(&findings, |findings| {
            let mut paragraphs = vec![style(&status.summary).bold().to_string()];
            paragraphs.extend(findings.iter().map(|Finding { severity, problem, advice, .. }| {
                let label =
                    if *severity == Severity::Critical { style("Critical:").red() } else { style("Warning:").yellow() };
                format!("{label} {problem}\n  {advice}")
            }));
            if findings.is_empty() {
                paragraphs.push(format!(
                    "Nothing is wrong with the links, clocks, disks or copies of {}.",
                    counted(vitals.len(), "node")
                ));
            }
            let label = style("Advice:").cyan();
            paragraphs.extend(advice.iter().map(|it| format!("{label} {}\n  {}", it.problem, it.advice)));
            paragraphs.join("\n\n")
        })?;
        ensure!(findings.is_empty(), "found {}, listed above with what to do", counted(findings.len(), "problem"));
        Ok(())
    }
}

fn exposed_secrets(folder: &Folder) -> impl Iterator<Item = Finding> {
    const OTHERS_MAY_READ: u32 = 0o044;
    PRIVATE.into_iter().filter_map(|name| {
        let path = folder.path().join(name);
        (fs::metadata(&path).ok()?.permissions().mode() & OTHERS_MAY_READ != 0).then(|| Finding {
            name: format!("secret_exposed:{name}"),
            severity: Severity::Warning,
            problem: format!("Other users of this machine can read {}.", path.display()),
            advice: format!("Run `chmod go= {}`.", path.display()),
        })
    })
}

#[derive(clap::Args)]
pub struct Wait {
    /// Give up after this long, such as 10m
    #[arg(long, value_parser = cobble_cluster::delays::parse)]
    timeout: Option<Duration>,
    /// Succeed although nodes are out of reach, once all the others have caught up
    #[arg(long)]
    allow_absent: bool,
}

impl Wait {
    pub fn run(self, client: &Client) -> Result<()> {
        const STEPS: f64 = 1000.0;
        let (start, screen) = (Instant::now(), MultiProgress::new());
        let waiting = screen.add(spinner("Waiting for the node"));
        let look = ProgressStyle::with_template("{prefix}\n{bar:40.blue} {percent}%  {msg}")?;
        let mut bars = BTreeMap::<String, ProgressBar>::new();
        let mut last_other_reason = start;
        let mut backlogs = Backlogs::new(start);
        loop {
            let mut overview = client.get::<Overview>("overview");
            if let Ok(Overview { work, .. }) = &mut overview
                && backlogs.are_only_brief(work.iter().map(|work| &work.title), Instant::now())
            {
                work.retain(|work| work.title == Work::RESTARTS);
            }
            if let Some(why) = overview.as_ref().ok().and_then(|overview| overview.status.join_problem.as_ref()) {
                ensure!(start.elapsed() < ABSENCE_AWAITED, "this node cannot join its cluster: {why}");
            }
            match overview.as_ref().ok().and_then(only_absences_are_left) {
                Some(news) if self.allow_absent => {
                    drop((bars, waiting));
                    return say(news);
                }
                Some(news) => {
                    ensure!(last_other_reason.elapsed() < ABSENCE_AWAITED, "{news} --allow-absent accepts that.")
                }
                None => last_other_reason = Instant::now(),
            }
            let (state, work) = match overview {
                Ok(Overview { status, work, .. }) if status.safety == Safety::Safe && work.is_empty() => {
                    drop((bars, waiting));
                    return say(status.summary);
                }
                Ok(Overview { status, work, .. }) => (status.summary, work),
                // The node may be starting, or restarting.
                Err(error @ cobble_admin::ClientError::Unreachable { .. }) => (error.to_string(), Vec::new()),
                Err(error) => return Err(error.into()),
            };
            ensure!(
                self.timeout.is_none_or(|timeout| start.elapsed() < timeout),
                "gave up waiting; see `cobble doctor`. {state}"
            );
            waiting.set_message(state);
            bars.retain(|title, _| work.iter().any(|work| work.title == *title));
            for Work { title, left, done, seconds_left } in work {
                let bar = bars.entry(title.clone()).or_insert_with(|| {
                    screen.add(
                        ProgressBar::new(STEPS as u64)
                            .with_style(look.clone())
                            .with_prefix(title)
                            .with_finish(ProgressFinish::AndClear),
                    )
                });
                bar.set_position((done * STEPS) as u64);
                bar.set_message(format!(
                    "{left} left{}",
                    seconds_left.map(|seconds| format!(", {}", about(seconds))).unwrap_or_default()
                ));
            }
            thread::sleep(WAIT_POLL);
        }
    }
}

/// Tells a catch-up from the backlogs that come and go under any load. In a large, busy cluster some node always has one
/// of those, so there is no moment with none.
struct Backlogs {
    since: BTreeMap<String, Instant>,
    last_lasting: Instant,
}

impl Backlogs {
    /// Longer than repair takes to deliver a third copy that was dropped.
    const BRIEF: Duration = Duration::from_secs(15);

    fn new(now: Instant) -> Self {
        Self { since: BTreeMap::new(), last_lasting: now }
    }

    /// A backlog that follows from a lasting one, as blocks do from entries, gets the time to show that it lasts too.
    fn are_only_brief<'a>(&mut self, titles: impl Iterator<Item = &'a String>, now: Instant) -> bool {
        self.since = titles.map(|title| (title.clone(), self.since.get(title).copied().unwrap_or(now))).collect();
        if self.since.values().any(|&since| now - since >= Self::BRIEF) {
            self.last_lasting = now;
        }
        now - self.last_lasting >= 2 * Self::BRIEF
    }
}

#[test]
fn waiting_ends_amid_brief_backlogs_and_not_during_a_lasting_one() {
    let ends_at = |title: fn(u64) -> String| {
        let start = Instant::now();
        let mut backlogs = Backlogs::new(start);
        (0..500).find(|&second| backlogs.are_only_brief([title(second)].iter(), start + Duration::from_secs(second)))
    };
    assert_eq!(ends_at(|second| (second / 5).to_string()), Some(30));
    assert_eq!(ends_at(|second| if second < 100 { "entries" } else { "blocks" }.into()), None);
}

/// What a restart would cost, if more waiting cannot help unless absent nodes return.
fn only_absences_are_left(Overview { status, vitals, work, .. }: &Overview) -> Option<String> {
    let is_any_absent = status.nodes.iter().any(|node| node.in_layout && !node.up);
    let have_all_answered = status.nodes.iter().all(|node| !node.up || vitals.contains_key(&node.id));
    let most = status.nodes.iter().map(|node| node.quorums_needing_it).max()?;
    let Partitions { whole, exposed, .. } = status.partitions;
    (status.safety == Safety::Exposed && is_any_absent && have_all_answered && work.is_empty()).then(|| {
        format!(
            "{} All nodes in reach have caught up. {exposed} of {} partitions have no replica to spare, \
             so a restart takes the quorum of up to {most} until the node is back.",
            status.summary,
            whole + exposed
        )
    })
}

#[derive(clap::Args)]
pub struct ConfirmTime {
    #[command(flatten)]
    consent: Consent,
}

impl ConfirmTime {
    pub fn run(self, client: &Client) -> Result<()> {
        const JUMP: Duration = Duration::from_secs(60);
        let (shown, asked) = (client.get::<String>("time/confirm")?, Instant::now());
        self.consent.ask(&format!(
            "The clocks say {shown}. If that is ahead, retentions end and lifecycle rules delete early. Is it right?"
        ))?;
        let now = humantime::parse_rfc3339(&client.get::<String>("time/confirm")?)?;
        let latest = humantime::parse_rfc3339(&shown)? + asked.elapsed() + JUMP;
        ensure!(now < latest, "nothing was changed, since the clocks have jumped meanwhile");
        say(format!("The cluster now goes by {}.", client.post::<String>("time/confirm", &())?))
    }
}
