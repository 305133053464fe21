//! Every S3 operation by itself on a quiet cluster: its wait in round trips, its WAN bytes and its CPU.

mod beside;
mod meter;
mod step;
mod stories;

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};

use self::meter::{Cost, Meter};
use self::step::{Ids, Row, Step};
use self::stories::{HEAVY, LIGHT, OF_OLD_KEYS, Story};
use super::blocks::{MIB, Probe, new_body, scenario};
use super::{Bench, Figure};
use crate::report::table;

const NODES: usize = 12;
const LIGHT_AT_ONCE: usize = 24;
/// Between the requests of those, so that they do not queue behind each other.
const STAGGER: Duration = Duration::from_millis(5);
/// Each site first uploads what its line carries in this many seconds, and the next site reads it.
const WARM_UP_SECONDS: f64 = 0.7;
const MOST_WARM_UP: u64 = 16 * MIB;
/// A key is old after half of this collection delay, and a late step waits that out.
const AGING: (&str, Duration) = ("tuning.collection_delay='20s'", Duration::from_secs(11));
/// On home lines, a bar allows this many times the bytes' own time besides its trips.
const BYTES_ALLOWANCE: f64 = 1.2;

#[derive(Clone, Debug, clap::Args)]
pub struct Selection {
    /// For `operations`: only the rows whose names contain this. May be repeated.
    #[arg(long, value_name = "TEXT")]
    only: Vec<String>,
    /// For `operations`: the lines.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "wide,home")]
    on: Vec<Lines>,
    /// For `operations`: the sites that each time a request with blocks once.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(2..=12))]
    client_sites: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Lines {
    /// 1 Gbit/s without loss, 100 ms apart.
    Wide,
    /// 20 to 200 Mbit/s, of which one loses 1%, 100 ms apart.
    Home,
    /// The same, 40 to 300 ms apart. A trip is the median one from the client's site.
    World,
}

impl fmt::Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

struct Run<'a> {
    probe: &'a Probe<'a>,
    meter: Meter<'a>,
    selection: &'a Selection,
    lines: Lines,
    /// Those from which blocks are written and read.
    sites: usize,
}

/// One story as it is played.
struct Lane {
    steps: Vec<Step>,
    ids: Ids,
    /// Where it writes, and elsewhere: the site and its node.
    through: [(usize, SocketAddr); 2],
}

struct Sample {
    row: Row,
    /// In seconds, as are the next two.
    wait: f64,
    trip: f64,
    on_the_line: f64,
    cost: Cost,
    /// A read that was meant to be cold, in a site that happens to hold the bytes.
    was_lucky: bool,
}

pub fn operations(bench: &Bench) -> Result<Vec<Figure>> {
    let selection = &bench.operations;
    let wanted = |stories: &[Story]| -> Vec<Story> {
        let is_wanted = |story: &Story| story("", "").iter().any(|step| selection.row_of(step).is_some());
        stories.iter().copied().filter(is_wanted).collect()
    };
    let mut clusters = vec![
        ("", None, wanted(&LIGHT), wanted(&HEAVY), selection.has(beside::ROW)),
        ("-old-keys", Some(AGING.0), wanted(&OF_OLD_KEYS[0]), wanted(&OF_OLD_KEYS[1]), false),
    ];
    clusters.retain(|(_, _, light, heavy, beside)| *beside || light.len() + heavy.len() > 0);
    ensure!(!clusters.is_empty(), "no row's name contains that: try --only 'PutObject 450 kB'");
    let mut figures = Vec::new();
    for (lines, (suffix, tuning, light, heavy, beside)) in
        selection.on.iter().flat_map(|&lines| clusters.iter().map(move |cluster| (lines, cluster.clone())))
    {
        let links: &[&str] = match lines {
            Lines::Wide => &["links.round_trip_ms=100", "links.mbit=1000", "links.loss_percent=0"],
            Lines::Home => &["links.round_trip_ms=100"],
            Lines::World => &[],
        };
        let links = [links, &["links.limit='lines'"], tuning.as_slice()].concat();
        let scenario = scenario(&format!("operations-{lines}{suffix}"), bench.asked_nodes.unwrap_or(NODES), &links)?;
        bench.lab.with_cluster(&scenario, |cluster, plan| {
            let probe = &Probe { cluster, plan };
            if beside || !heavy.is_empty() {
                eprintln!("{}: showing each site its line", scenario.name);
                probe.warm_up()?;
            }
            eprintln!("{}: timing", scenario.name);
            let run =
                Run { probe, meter: Meter::new(cluster)?, selection, lines, sites: selection.client_sites.into() };
            let (before, mut samples) = (cluster.rig.counts()?.health, Vec::new());
            for &story in &light {
                samples
                    .extend(run.play((0..LIGHT_AT_ONCE).map(|lane| run.lane(story, lane % scenario.sites)).collect())?);
            }
            for (&story, site) in heavy.iter().flat_map(|story| (0..run.sites).map(move |site| (story, site))) {
                samples.extend(run.play(vec![run.lane(story, site)])?);
            }
            let mut text = run.tabulate(samples, &mut figures);
            figures.extend(if beside { run.beside()? } else { Vec::new() });
            text.extend(
                cluster.rig.counts()?.health.complaint_since(before).map(|it| format!("Waits are too long: {it}\n")),
            );
            println!("{text}");
            Ok(std::fs::write(bench.lab.folder(&scenario).with_extension("txt"), text)?)
        })?;
    }
    Ok(figures)
}

impl Selection {
    fn has(&self, name: &str) -> bool {
        self.only.is_empty() || self.only.iter().any(|part| name.to_lowercase().contains(&part.to_lowercase()))
    }

    fn row_of<'a>(&self, step: &'a Step) -> Option<&'a Row> {
        step.row.as_ref().filter(|row| self.has(&row.name))
    }
}

impl Probe<'_> {
    fn warm_up(&self) -> Result<()> {
        let sites = self.plan.topology.sites();
        for (site, next) in (0..sites).map(|site| (site, (site + 1) % sites)) {
            let rate = self.line_rate(site).min(self.line_rate(next) * 2.0);
            let body = new_body(((rate * WARM_UP_SECONDS) as u64).min(MOST_WARM_UP));
            self.put(site, body)?;
            self.get(next, self.cluster.endpoints(next)[0], body)?;
        }
        Ok(())
    }

    /// In bytes a second.
    fn line_rate(&self, site: usize) -> f64 {
        self.plan.topology.lines[site].mbit.unwrap_or(f64::INFINITY) * 1e6 / 8.0
    }
}

fn side_by_side<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().map_err(|_| anyhow!("the lab panicked"))?).collect()
    })
}

impl Run<'_> {
    fn node_in(&self, site: usize) -> SocketAddr {
        let nodes = self.probe.cluster.endpoints(site);
        nodes[rand::random_range(0..nodes.len())]
    }

    fn lane(&self, story: Story, site: usize) -> Lane {
        let steps = story(&format!("/{}", self.probe.plan.bucket(0)), &format!("n{:016x}", rand::random::<u64>()));
        Lane {
            steps,
            ids: Ids::default(),
            through: [site, (site + 1) % self.sites].map(|site| (site, self.node_in(site))),
        }
    }

    /// Returns the site in which the step was sent, and its wait.
    fn send(&self, Lane { steps, ids, through }: &mut Lane, step: usize) -> Result<(usize, Duration)> {
        let (site, node) = through[usize::from(steps[step].is_elsewhere)];
        Ok((site, self.probe.time(site, node, async |client| steps[step].send(client, ids).await)?))
    }

    /// Takes the lanes, which all tell one story, through it step by step.
    fn play(&self, mut lanes: Vec<Lane>) -> Result<Vec<Sample>> {
        let (rig, share, mut samples) = (self.probe.cluster.rig, 1.0 / lanes.len() as f64, Vec::new());
        let mut is_quiet = false;
        for step in 0..lanes[0].steps.len() {
            let is_timed = self.selection.row_of(&lanes[0].steps[step]).is_some();
            if is_timed && lanes[0].steps[step].is_late {
                std::thread::sleep(AGING.1);
            }
            let send = |(lane, number)| {
                std::thread::sleep(STAGGER * number);
                self.send(lane, step)
            };
            if !std::mem::replace(&mut is_quiet, is_timed) && is_timed {
                self.meter.settle()?;
            } else if !is_timed {
                side_by_side(lanes.iter_mut().zip(0..), send)?;
                continue;
            }
            let before = rig.counts()?;
            let (waits, cost) = self.meter.measure(|| side_by_side(lanes.iter_mut().zip(0..), send))?;
            let received = rig.counts()?.since(&before).received;
            for (step, (site, wait)) in lanes.iter().map(|lane| &lane.steps[step]).zip(waits?) {
                let trips = (0..rig.topology.sites()).map(|to| rig.topology.round_trip(site, to).as_secs_f64());
                samples.extend(step.row.clone().map(|row| Sample {
                    wait: wait.as_secs_f64(),
                    trip: median(trips),
                    on_the_line: row.crossing as f64 / self.probe.line_rate(site),
                    cost: Cost { bytes: cost.bytes * share, cpu_seconds: cost.cpu_seconds * share },
                    was_lucky: step.is_read() && received[site].bytes < row.crossing / 2,
                    row,
                }));
            }
        }
        Ok(samples)
    }

    /// The table of all rows. Those that have a bar are also added to `figures`.
    fn tabulate(&self, mut samples: Vec<Sample>, figures: &mut Vec<Figure>) -> String {
        let (allowance, note) = match self.lines {
            Lines::Wide => (0.0, String::new()),
            _ => {
                (BYTES_ALLOWANCE, format!(" Trips are what is left after {BYTES_ALLOWANCE} times the bytes' own time."))
            }
        };
        let mut rows =
            vec![["", "ms", "trips", "worst", "bar", "x physics", "WAN kB", "CPU ms"].map(String::from).to_vec()];
        while let Some(Row { name, least_trips, bar, .. }) = samples.first().map(|first| first.row.clone()) {
            let mut of_row: Vec<_> = samples.extract_if(.., |sample| sample.row.name == name).collect();
            of_row.retain(|sample| !sample.was_lucky);
            let middle = |of: &dyn Fn(&Sample) -> f64| median(of_row.iter().map(of));
            let trips = |it: &Sample| (it.wait - allowance * it.on_the_line) / it.trip;
            figures.extend(
                bar.map(|bar| Figure::new(format!("{}: {name}", self.lines), middle(&trips), "trips").at_most(bar)),
            );
            rows.push(vec![
                name,
                format!("{:.0}", middle(&|it| it.wait * 1e3)),
                format!("{:.1}", middle(&trips)),
                format!("{:.1}", of_row.iter().map(trips).fold(f64::NAN, f64::max)),
                bar.map(|bar| bar.to_string()).unwrap_or_default(),
                format!("{:.1}", middle(&|it| it.wait / (least_trips * it.trip + it.on_the_line))),
                format!("{:.1}", middle(&|it| it.cost.bytes / 1e3)),
                format!("{:.1}", middle(&|it| it.cost.cpu_seconds * 1e3)),
            ]);
        }
        format!("On {} lines, the median request.{note}\n\n{}\n", self.lines, table(&rows, 1).trim_fmt())
    }
}

/// Not a number if there are no values.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}
