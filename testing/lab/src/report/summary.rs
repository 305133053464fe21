//! The last lines of a run on desktops: each phase in a row, and then single figures for a script to pick out.

use super::text::{header, millis, number, table};
use super::{Class, DiskCosts, PhaseReport, Report};
use crate::load::PATIENCE;

impl PhaseReport {
    fn failed(&self) -> usize {
        self.waits.values().map(|waits| waits.failed).sum()
    }

    fn p99(&self, class: Class) -> f64 {
        self.waits.get(&class).map_or(f64::NAN, |waits| waits.p99)
    }

    /// The mean disk's operations, the busiest one's, cache misses, the awaited share of the lines, and CPU.
    fn costs(&self) -> [f64; 5] {
        let of_disks = |figure: fn(&DiskCosts) -> f64| self.disks.as_ref().map_or(f64::NAN, figure);
        [
            of_disks(|disks| disks.mean.operations()),
            of_disks(|disks| disks.busiest().rates.operations()),
            of_disks(DiskCosts::cache_misses),
            self.lines.as_ref().map_or(f64::NAN, |lines| lines.percent(lines.used.awaited())),
            self.costs.as_ref().map_or(f64::NAN, |costs| costs.cpu_us_per_request),
        ]
    }
}

impl Report {
    /// With the verdict that follows it, it is shorter than 2,000 characters.
    pub(super) fn summary(&self) -> Option<String> {
        let first = self.phases.first().filter(|_| self.scenario.desktops.is_some())?;
        let titles = "phase|failed|%|GET p99|PUT p99|disk ops|busiest|misses|awaited %|CPU us|late copies|void";
        let mut rows = vec![header(titles)];
        for phase in &self.phases {
            let requests: usize = phase.waits.values().map(|waits| waits.requests).sum();
            let mut row = vec![phase.name.clone(), phase.failed().to_string()];
            row.push(number(100.0 * phase.failed() as f64 / requests as f64, 2));
            row.extend([Class::SmallGet, Class::SmallPut].map(|class| millis(phase.p99(class))));
            row.extend(phase.costs().map(|figure| number(figure, 0)));
            row.push(number(phase.late_copies.entries + phase.late_copies.blocks, 0));
            let is_void = self.void.iter().any(|reason| reason.starts_with(&format!("{}: ", phase.name)));
            row.push(if is_void { "VOID" } else { "" }.into());
            rows.push(row);
        }
        let mut lines = vec![table(&rows, 1).trim_fmt()];
        for phase in &self.phases {
            lines.extend(phase.moves.as_ref().map(|moves| {
                let (name, most, moved, left) = (&phase.name, moves.most, moves.moved, moves.left_at_the_end);
                format!("{name}: at most {most} partitions moving at once, {moved} moved, {left} still moving")
            }));
            lines.extend(phase.moves.as_ref().and_then(|moves| {
                let most = moves.handovers.iter().map(|[_, both]| *both).reduce(f64::max)?;
                let first = moves.handovers.iter().position(|it| *it != [0.0; 2])?;
                let last = moves.handovers.iter().rposition(|it| *it != [0.0; 2])? - first;
                let ([planned, both], name) = (moves.handovers.last()?, &phase.name);
                Some(format!(
                    "{name}: at most {most} needed both quorums; entries moved for {last} s, {} left",
                    planned + both
                ))
            }));
            let made = |seconds| format!("{}: 99% of the late copies were made after {seconds} s", phase.name);
            lines.extend(phase.late_copies.made_after.map(made));
        }
        let in_trouble = self.phases.iter().filter(|phase| ["cut", "choked"].contains(&&*phase.name));
        let worst = |phase: &PhaseReport| phase.p99(Class::SmallGet).max(phase.p99(Class::SmallPut));
        let p99 = in_trouble.map(worst).reduce(f64::max).unwrap_or(worst(first));
        let [mean, busiest, misses, awaited, cpu] = first.costs();
        lines.push(format!(
            "failed={} small_p99_ms={:.0} disk_ops={mean:.1} busiest_ops={busiest:.1} cache_misses={misses:.1} \
             awaited_percent={awaited:.1} cpu_us={cpu:.0}",
            self.failures.values().sum::<usize>(),
            // A script needs a number, so an infinite wait is the time after which a request is given up.
            if p99.is_infinite() { PATIENCE.as_secs_f64() * 1e3 } else { p99 },
        ));
        Some(lines.join("\n"))
    }
}
