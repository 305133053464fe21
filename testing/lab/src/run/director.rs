//! Keeps a scenario's timetable while the load runs: it inflicts the faults, and takes a sample every second.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use indicatif::ProgressBar;
use parking_lot::Mutex;

use crate::attack::Attackers;
use crate::cluster::{Cluster, Node, Usage};
use crate::fault::{Fault, NodeFault};
use crate::load::{Micros, Plan, Record, SECOND};
use crate::report::{Restarts, Sample, millis, percentile};
use crate::scenario::{Absence, Event};

/// Without a terminal, progress is a line this often.
const PROGRESS_SECONDS: u64 = 10;

/// What it saw.
#[derive(Default)]
pub struct Seen {
    pub samples: Vec<Sample>,
    pub absences: Vec<Absence>,
    pub restarts: Option<Restarts>,
}

pub struct Director<'a> {
    pub(super) cluster: &'a Cluster<'a>,
    pub(super) plan: &'a Plan,
    start: Instant,
    pub(super) traces: bool,
    over: AtomicBool,
    moving_partitions: Mutex<Option<f64>>,
    handovers: Mutex<Option<[f64; 2]>>,
    restarts: Mutex<Option<Restarts>>,
}

impl<'a> Director<'a> {
    pub fn new(cluster: &'a Cluster<'a>, plan: &'a Plan, traces: bool) -> Self {
        let (over, moving_partitions, handovers, restarts) = Default::default();
        Self { cluster, plan, start: plan.start_instant(), traces, over, moving_partitions, handovers, restarts }
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// Returns false if the run has been given up meanwhile.
    pub(super) fn sleep_until(&self, time: Micros) -> bool {
        let deadline = self.start + Duration::from_micros(time);
        while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|_| !self.over.load(Relaxed)) {
            std::thread::sleep(left.min(Duration::from_millis(200)));
        }
        !self.over.load(Relaxed)
    }

    /// Faults of nodes take time, so they have a thread to themselves, and delay neither a cut nor a sample.
    pub fn direct(&self, records: &Mutex<Vec<Record>>, clients: &[u32], attackers: Option<&Attackers>) -> Result<Seen> {
        let (events, absences) = (self.plan.scenario.events()?, Mutex::new(Vec::new()));
        let give_up = |_: &anyhow::Error| self.over.store(true, Relaxed);
        let samples = std::thread::scope(|scope| {
            let sampler = scope.spawn(|| self.sample_every_second(records, clients).inspect_err(give_up));
            let counter = scope.spawn(|| self.count_calls());
            let files = scope.spawn(|| self.count_by_file());
            let links = scope.spawn(|| self.strike_links(&events).inspect_err(give_up));
            let attacks = scope.spawn(|| attackers.map_or(Ok(()), |them| self.attack(them)).inspect_err(give_up));
            let starts_moves = |event: &&Event| match event.fault {
                Fault::Node(NodeFault::Kill { .. }) => self.plan.scenario.sample.is_some(),
                _ => matches!(event.fault, Fault::Node(NodeFault::Apply)),
            };
            if let Some(first) = events.iter().find(starts_moves) {
                scope.spawn(|| self.sleep_until(first.at).then(|| self.watch_moves()));
            }
            let nodes = self.strike_nodes(&events, &absences, scope).inspect_err(give_up);
            let mut samples = sampler.join().map_err(|_| anyhow!("the sampler panicked"))??;
            let mut counts = counter.join().map_err(|_| anyhow!("the count of calls panicked"))?;
            for (second, sample) in (0..).zip(&mut samples) {
                sample.calls = counts.remove(&(second * SECOND)).unwrap_or_default();
            }
            let files = files.join().map_err(|_| anyhow!("the count of files' operations panicked"))?;
            samples.iter_mut().zip(files).for_each(|(sample, files)| sample.files = files);
            links.join().map_err(|_| anyhow!("a fault panicked"))?.and(nodes)?;
            attacks.join().map_err(|_| anyhow!("an attack panicked"))??;
            self.cluster.mend().inspect_err(give_up)?;
            self.over.store(true, Relaxed);
            anyhow::Ok(samples)
        })?;
        let mut absences = absences.into_inner();
        absences.iter_mut().for_each(|absence| absence.time.end = absence.time.end.min(self.now()));
        Ok(Seen { samples, absences, restarts: self.restarts.lock().take() })
    }

    /// On a thread of its own, since the node that it asks may be paused.
    fn watch_moves(&self) {
        let (first, end) = (&self.cluster.nodes()[0], self.plan.scenario.end());
        while self.now() < end && self.sleep_until(self.now() + SECOND) {
            let names = ["cobble_moving_partitions", "cobble_planned_moves", "cobble_partitions_changing_hands"];
            let [moving, planned, both] = first.gauges(self.cluster.rig, names).unwrap_or_default();
            *self.moving_partitions.lock() = moving;
            *self.handovers.lock() = planned.zip(both).map(Into::into);
        }
    }

    fn attack(&self, attackers: &Attackers) -> Result<()> {
        for (phase, _) in self.plan.scenario.spans().take_while(|(_, span)| self.sleep_until(span.start)) {
            let nodes =
                phase.attacked.iter().map(|name| self.cluster.named(name)).collect::<Result<Vec<_>>>()?.concat();
            std::thread::scope(|scope| {
                let attack = |node| {
                    scope.spawn(move || attackers.attack(self.cluster, node, Duration::from_secs(phase.seconds)))
                };
                let attacks: Vec<_> = nodes.iter().map(|node| attack(&**node)).collect();
                attacks.into_iter().try_for_each(|attack| attack.join().map_err(|_| anyhow!("an attack panicked"))?)
            })?;
        }
        Ok(())
    }

    fn strike_links(&self, events: &[Event]) -> Result<()> {
        for Event { at, fault, .. } in events {
            if let Fault::Link(fault) = fault
                && self.sleep_until(*at)
            {
                self.cluster.rig.inflict(fault)?;
            }
        }
        Ok(())
    }

    /// A node's own clients are excused from the moment it is stopped until it says that it is healthy again.
    fn strike_nodes<'scope>(
        &'scope self,
        events: &[Event],
        absences: &'scope Mutex<Vec<Absence>>,
        scope: &'scope std::thread::Scope<'scope, '_>,
    ) -> Result<()> {
        use NodeFault::{Kill, Pause, Resize, Restart, Restore, Resume, Start, Wipe};
        for Event { at, text, fault } in events {
            let Fault::Node(fault) = fault else { continue };
            if !self.sleep_until(*at) {
                break;
            }
            if let NodeFault::RestartInTurn = fault {
                self.restart_in_turn(*at)?;
                continue;
            }
            if let Kill { nodes }
            | Pause { nodes }
            | Restart { nodes }
            | Wipe { nodes }
            | Restore { nodes }
            | Resize { nodes, .. } = fault
            {
                let absent =
                    |node: &Node| Absence { site: node.site, node: Some(node.number), time: self.now()..Micros::MAX };
                absences.lock().extend(self.cluster.named(nodes)?.iter().map(|node| absent(node)));
            }
            self.cluster.inflict(fault).with_context(|| format!("the fault `{text}` failed"))?;
            if let Start { nodes }
            | Resume { nodes }
            | Restart { nodes }
            | Wipe { nodes }
            | Restore { nodes }
            | Resize { nodes, .. } = fault
            {
                for node in self.cluster.named(nodes)? {
                    scope.spawn(move || self.note_return(&node, absences));
                }
            }
        }
        Ok(())
    }

    /// Each node has an equal part of what is left of the phase. One that needs more delays the next, and the end of the
    /// phase ends the round.
    fn restart_in_turn(&self, from: Micros) -> Result<()> {
        let end = self.plan.scenario.spans().map(|(_, span)| span.end).find(|&end| end > from).unwrap_or(from);
        let (nodes, mut seconds) = (self.cluster.nodes(), Vec::new());
        for (turn, node) in (0..).zip(&nodes) {
            if !self.sleep_until(from + (end - from) * turn / nodes.len() as u64) || self.now() >= end {
                break;
            }
            let began = Instant::now();
            self.cluster.restart_gently(node).with_context(|| format!("the restart of {} failed", node.name))?;
            seconds.push(began.elapsed().as_secs_f64());
        }
        *self.restarts.lock() = Some(Restarts { nodes: nodes.len(), seconds });
        Ok(())
    }

    fn note_return(&self, node: &Node, absences: &Mutex<Vec<Absence>>) {
        let earlier = absences.lock().len();
        while !node.is_healthy(self.cluster.rig) && self.sleep_until(self.now() + SECOND / 20) {}
        for absence in &mut absences.lock()[..earlier] {
            if (absence.site, absence.node) == (node.site, Some(node.number)) {
                absence.time.end = absence.time.end.min(self.now());
            }
        }
    }

    fn sample_every_second(&self, records: &Mutex<Vec<Record>>, clients: &[u32]) -> Result<Vec<Sample>> {
        let (scenario, progress) = (&self.plan.scenario, ProgressBar::new_spinner());
        let (mut samples, mut seen, mut failed) = (Vec::<Sample>::new(), 0, 0);
        for second in (0..=scenario.end() / SECOND).take_while(|second| self.sleep_until(second * SECOND)) {
            let ends_a_phase = scenario.spans().any(|(_, span)| span.end == second * SECOND);
            let sample = self.sample(clients, ends_a_phase)?;
            let mut waits: Vec<f64> = records.lock()[seen..].iter().map(Record::wait_ms).collect();
            seen += waits.len();
            failed += waits.extract_if(.., |wait| wait.is_infinite()).count();
            if let (Some(last), Some(phase)) = (samples.last(), scenario.phase_at((second * SECOND).saturating_sub(1)))
            {
                let line = format!(
                    "{}: {second:3} s  {:10} {:6} answers/s  p99 {:>5} ms  {failed} failed so far  \
                     WAN {:4.0} Mbit/s  nodes {:4.1} cores",
                    scenario.name,
                    scenario.phases[phase].name,
                    waits.len(),
                    millis(percentile(&mut waits, 99.0)),
                    (sample.wan.bytes() - last.wan.bytes()) as f64 * 8e-6,
                    sample.nodes_cpu_s - last.nodes_cpu_s,
                );
                if progress.is_hidden() && second.is_multiple_of(PROGRESS_SECONDS) {
                    eprintln!("{line}");
                }
                progress.set_message(line);
            }
            samples.push(sample);
        }
        progress.finish_and_clear();
        Ok(samples)
    }

    fn sample(&self, clients: &[u32], ends_a_phase: bool) -> Result<Sample> {
        let (rig, nodes) = (self.cluster.rig, self.cluster.nodes());
        nodes.iter().try_for_each(|node| node.ensure_alive())?;
        let usage: Vec<Usage> = nodes.iter().map(|node| node.usage()).collect();
        Ok(Sample {
            wan: rig.counts()?,
            flows: rig.wan.as_ref().filter(|_| ends_a_phase).map_or(0, |wan| wan.take_flows()),
            calls: Default::default(),
            files: Vec::new(),
            nodes: nodes.len(),
            nodes_cpu_s: usage.iter().map(|usage| usage.cpu.as_secs_f64()).sum(),
            clients_cpu_s: clients.iter().map(|&pid| Usage::of(pid).cpu.as_secs_f64()).sum(),
            lab_cpu_s: Usage::of(std::process::id()).cpu.as_secs_f64(),
            resident_bytes: usage.iter().map(|usage| usage.resident_bytes).sum(),
            most_resident_bytes: usage.iter().map(|usage| usage.resident_bytes).max().unwrap_or(0),
            disks: self.cluster.read_disks(),
            moving_partitions: *self.moving_partitions.lock(),
            handovers: *self.handovers.lock(),
        })
    }
}
