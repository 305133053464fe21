//! The report in words and tables, which the terminal and the page share.

use std::collections::BTreeMap;
use std::fmt;

use comfy_table::{CellAlignment, Table};

use super::calls::KINDS;
use super::{AllLines, Class, LateCopies, Moves, Report};

const FULLEST: usize = 4;
const LEAST_CALL_PERCENT: f64 = 0.2;

/// A header, then rows.
pub type Rows = Vec<Vec<String>>;

/// A wait, where infinite stands for failure.
pub fn millis(wait: f64) -> String {
    if wait.is_infinite() { "failed".into() } else { number(wait, 0) }
}

pub(super) fn number(value: f64, decimals: usize) -> String {
    if value.is_finite() { format!("{value:.decimals$}") } else { "-".into() }
}

/// The first `labels` columns are aligned to the left.
pub fn table(rows: &Rows, labels: usize) -> Table {
    let mut table = Table::new();
    table.load_preset(comfy_table::presets::NOTHING).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2)).set_cell_alignment(if index < labels {
            CellAlignment::Left
        } else {
            CellAlignment::Right
        });
    }
    table
}

pub(super) fn header(titles: &str) -> Vec<String> {
    titles.split('|').map(String::from).collect()
}

/// A column's title, and for each row a weight and a text.
type Column<'a> = (&'a str, BTreeMap<&'a str, (f64, String)>);

/// The rows that weigh `least` in some column, heaviest first.
pub(super) fn columns(title: &str, columns: Vec<Column>, least: f64) -> Rows {
    let mut weights = BTreeMap::<&str, f64>::new();
    for (name, (weight, _)) in columns.iter().flat_map(|(_, cells)| cells).filter(|(_, cell)| cell.0 >= least) {
        *weights.entry(name).or_default() += weight;
    }
    let mut names = Vec::from_iter(weights.keys().copied());
    names.sort_by(|a, b| weights[b].total_cmp(&weights[a]));
    let titles = [title].into_iter().chain(columns.iter().map(|column| column.0)).map(String::from).collect();
    let row = |name: &str| {
        let cells = columns.iter().map(|(_, cells)| cells.get(name).map_or("-".into(), |cell| cell.1.clone()));
        [name.to_owned()].into_iter().chain(cells).collect()
    };
    [titles].into_iter().chain(names.into_iter().map(row)).collect()
}

impl Report {
    pub(super) fn setting(&self) -> String {
        let (scenario, load) = (&self.scenario, &self.scenario.load);
        let rates = format!("{:.0} PUT/s and {:.0} GET/s", load.puts_per_s, load.gets_per_s);
        let peak = scenario.run.peak.map(|peak| format!(" times {peak}")).unwrap_or_default();
        let variants = String::from_iter(scenario.run.variants.iter().map(|(key, name)| format!(", {name} {key}")));
        format!("{} nodes in {} sites, {rates}{peak}{variants}, on {}", scenario.nodes, scenario.sites, self.machine)
    }

    pub(super) fn wait_rows(&self) -> Rows {
        let mut rows =
            vec![header("phase|request|count|failed|after, p99|p50|p99|p99.9|worst 5 s|worst site|trip|p99 in trips")];
        for phase in &self.phases {
            rows.extend(phase.waits.iter().map(|(class, waits)| {
                let mut row = vec![
                    phase.name.clone(),
                    class.label().into(),
                    waits.requests.to_string(),
                    waits.failed.to_string(),
                    millis(waits.failed_after),
                ];
                row.extend([waits.p50, waits.p99, waits.p999, waits.worst_5s_p99].map(millis));
                row.push(format!("{} {}", waits.worst_site, millis(waits.worst_site_p99)));
                row.extend([millis(waits.trip), number(waits.p99 / waits.trip, 2)]);
                row
            }));
        }
        rows
    }

    pub(super) fn rewritten_rows(&self) -> Rows {
        let mut rows = vec![header("phase|request|of keys being rewritten, %|their p99|p99 of the others")];
        for phase in &self.phases {
            let small = phase.waits.range(..=Class::SmallPut).filter(|(_, waits)| waits.rewritten > 0);
            rows.extend(small.map(|(class, waits)| {
                let mut row = vec![phase.name.clone(), class.label().into()];
                row.push(number(100.0 * waits.rewritten as f64 / waits.requests as f64, 1));
                row.extend([waits.rewritten_p99, waits.quiet_p99].map(|p99| number(p99 / waits.trip, 2)));
                row
            }));
        }
        rows
    }

    pub(super) fn move_rows(&self) -> Rows {
        let rows = self.phases.iter().filter_map(|phase| {
            let &Moves { most, seconds, moved, left_at_the_end, .. } = phase.moves.as_ref()?;
            let figures = [most, seconds as f64, moved, left_at_the_end].map(|it| number(it, 0));
            Some([phase.name.clone()].into_iter().chain(figures).collect())
        });
        [header("phase|most at once|for seconds|moved|left at its end")].into_iter().chain(rows).collect()
    }

    pub(super) fn late_rows(&self) -> Rows {
        let has_any = self.phases.iter().any(|phase| phase.late_copies.seconds > 0.0);
        let rows = self.phases.iter().filter(|_| has_any).map(|phase| {
            let LateCopies { entries, blocks, seconds, .. } = phase.late_copies;
            [phase.name.clone()].into_iter().chain([entries, blocks, seconds].map(|it| number(it, 0))).collect()
        });
        [header("phase|entries|blocks|the oldest, s")].into_iter().chain(rows).collect()
    }

    pub(super) fn cost_rows(&self) -> Rows {
        let titles = "phase|requests/s|CPU µs/req|cores: nodes|load|lab|MiB: mean|most|conns/node|WAN Mbit/s|B/req|\
                      packets/req|B/s/node|fullest link %|overflow %";
        let rows = self.phases.iter().filter_map(|phase| {
            let costs = phase.costs.as_ref()?;
            let figures = [
                (costs.requests_per_s, 0),
                (costs.cpu_us_per_request, 0),
                (costs.nodes_cores, 1),
                (costs.clients_cores, 1),
                (costs.lab_cores, 1),
                (costs.mean_resident_mib, 0),
                (costs.most_resident_mib, 0),
                (costs.connections_per_node, 0),
                (costs.wan_mbit, 1),
                (costs.wan_bytes_per_request, 0),
                (costs.wan_packets_per_request, 1),
                (costs.wan_bytes_per_node_s, 0),
                (costs.fullest_link_percent, 0),
                (costs.overflow_percent, 2),
            ];
            Some(
                [phase.name.clone()]
                    .into_iter()
                    .chain(figures.map(|(value, decimals)| number(value, decimals)))
                    .collect(),
            )
        });
        [header(titles)].into_iter().chain(rows).collect()
    }

    pub(super) fn all_line_rows(&self) -> Rows {
        let kinds = KINDS.map(|(kind, _)| kind).join("|");
        let rows = self.phases.iter().filter_map(|phase| {
            let lines @ AllLines { used, .. } = phase.lines.as_ref()?;
            let mbits = used.kinds.into_iter().chain([used.rest, used.awaited(), used.total()]);
            Some([phase.name.clone()].into_iter().chain(mbits.map(|mbit| number(lines.percent(mbit), 1))).collect())
        });
        [header(&format!("phase|{kinds}|rest|awaited|all"))].into_iter().chain(rows).collect()
    }

    /// A column for each phase.
    pub(super) fn call_rows(&self) -> Rows {
        let by_phase = self.phases.iter().filter_map(|phase| {
            let lines = phase.lines.as_ref()?;
            let cell = |mbit| (lines.percent(mbit), number(lines.percent(mbit), 1));
            Some((&*phase.name, lines.calls.iter().map(|(call, mbit)| (&**call, cell(*mbit))).collect()))
        });
        columns("call", by_phase.collect(), LEAST_CALL_PERCENT)
    }

    pub(super) fn apart_rows(&self) -> Rows {
        let rows = self.phases.iter().filter_map(|phase| {
            let apart = phase.apart.as_ref()?;
            let (requests, failed) = (apart.requests.to_string(), apart.failed.to_string());
            Some(vec![phase.name.clone(), requests, failed, millis(apart.longest_ms), millis(apart.later_p99_ms)])
        });
        [header("phase|count|failed|longest to any answer|p99 after 5 s")].into_iter().chain(rows).collect()
    }

    /// The fullest lines, and every site that saw errors.
    pub(super) fn site_rows(&self) -> Rows {
        let titles = "phase|site|Mbit/s: up|down|full %|answered/s|failed/s|small p50|p99|refusal p99";
        let mut rows = vec![header(titles)];
        for phase in &self.phases {
            let mut sites: Vec<_> = phase.sites.iter().collect();
            sites.sort_by(|a, b| b.full_percent.total_cmp(&a.full_percent));
            let shown = sites.iter().enumerate().filter(|(rank, site)| *rank < FULLEST || site.failed_per_s > 0.0);
            rows.extend(shown.map(|(_, site)| {
                let mut row = vec![phase.name.clone(), site.name.clone()];
                row.extend([site.up_mbit, site.down_mbit].map(|mbit| number(mbit, 1)));
                row.extend([site.full_percent, site.answered_per_s, site.failed_per_s].map(|value| number(value, 0)));
                row.extend([site.small_p50_ms, site.small_p99_ms, site.refusal_p99_ms].map(millis));
                row
            }));
        }
        rows
    }

    /// Every direction of every line, by kind of call. It is too long for the terminal.
    pub(super) fn line_rows(&self) -> Rows {
        let kinds = KINDS.map(|(kind, _)| kind).join("|");
        let mut rows = vec![header(&format!("phase|site|way|Mbit/s|% of it: {kinds}|rest|awaited|all"))];
        for (phase, site) in self.phases.iter().flat_map(|phase| phase.sites.iter().map(move |site| (phase, site))) {
            rows.extend(site.line.iter().map(|used| {
                let labels = [phase.name.clone(), site.name.clone(), used.direction.into(), number(used.rate, 0)];
                let mbits = used.kinds.into_iter().chain([used.rest, used.awaited(), used.total()]);
                labels.into_iter().chain(mbits.map(|mbit| number(100.0 * mbit.abs() / used.rate, 0))).collect()
            }));
        }
        rows
    }

    /// Each gate: whether it holds, and what was found.
    pub(super) fn gates(&self) -> Vec<(bool, String)> {
        let (wrong, failed) = (self.wrong_answers, self.failures.values().sum::<usize>());
        let mut gates = vec![
            (wrong == 0, format!("{wrong} wrong answers in {} requests for {} keys", self.requests, self.keys)),
            (failed == 0, format!("{failed} failed requests at connected sites")),
        ];
        gates.extend(self.convergence.as_ref().map(|found| {
            (
                found.unsettled == 0,
                format!("{} keys whose replicas differ, {:.0} s after the load", found.unsettled, found.seconds),
            )
        }));
        gates.extend(self.restarts.as_ref().map(|restarts| {
            let (done, nodes) = (restarts.seconds.len(), restarts.nodes);
            let longest = restarts.seconds.iter().copied().fold(0.0, f64::max);
            let mean = restarts.seconds.iter().sum::<f64>() / done as f64;
            (
                done == nodes,
                format!("{done} of {nodes} nodes restarted, in {mean:.1} s each and {longest:.1} s at most"),
            )
        }));
        gates
    }

    /// What went wrong, in detail.
    pub(super) fn findings(&self) -> Vec<String> {
        let failures = self.failures.iter().map(|(cause, count)| format!("{count} x {cause}"));
        let unsettled = self.convergence.iter().filter_map(|convergence| convergence.example.clone());
        let void = self.void.iter().map(|reason| format!("VOID, {reason}"));
        self.violations.iter().cloned().chain(failures).chain(unsettled).chain(void).collect()
    }

    pub fn verdict(&self) -> &'static str {
        match (self.passed(), self.void.is_empty()) {
            (false, _) => "FAILED",
            (true, false) => "passed, but its waits are VOID",
            (true, true) => "passed",
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {}", self.scenario.name, self.setting())?;
        let tables = [
            ("Waits at connected sites, ms", self.wait_rows(), 2),
            ("What answered small requests waited for, ms", self.cause_rows(), 3),
            ("How busy the machines were, in %: the median one, 90% of them, and the busiest", self.busy_rows(), 5),
            ("Work that has an end: seconds until half, 90% and all of its nodes had finished", self.ending_rows(), 2),
            ("Keys that were being rewritten, in trips", self.rewritten_rows(), 2),
            ("Clients of a site or node that was away, ms", self.apart_rows(), 1),
            ("The fullest lines, and their sites' clients", self.site_rows(), 2),
            ("Partitions that were moving", self.move_rows(), 1),
            ("With only two copies, at the end of each phase", self.late_rows(), 1),
            ("All lines together, upwards, in % of their rates", self.all_line_rows(), 1),
            ("The same by call", self.call_rows(), 1),
            ("Costs", self.cost_rows(), 1),
            ("Disks", self.disk_rows(), 1),
            ("The mean disk's reads/writes/flushes a second, by file", self.file_rows(), 1),
        ];
        for (title, rows, labels) in tables.iter().filter(|(_, rows, _)| rows.len() > 1) {
            writeln!(f, "\n{title}\n{}", table(rows, *labels).trim_fmt())?;
        }
        writeln!(f)?;
        self.findings().iter().try_for_each(|finding| writeln!(f, "{finding}"))?;
        self.summary().iter().try_for_each(|summary| writeln!(f, "\n{summary}"))?;
        let gates: Vec<_> = self.gates().into_iter().map(|(_, found)| found).collect();
        writeln!(f, "{} {}: {}", self.scenario.name, self.verdict(), gates.join("; "))
    }
}
