//! What `--set` does to a scenario: it changes any value, and in the table `[run]` it picks phases and variants.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

use crate::scenario::Phase;

/// A scenario's `[run]`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// Only these, such as `healthy,cut`, after the preparation. With `healthy:600` that phase lasts 600 seconds.
    pub phases: Option<String>,
    /// Multiplies the rates of small requests in every phase. The keys stay as they are.
    pub peak: Option<f64>,
    /// `caches = "warm"` lays the file's table `[variants.caches.warm]` over the rest of it.
    #[serde(flatten)]
    pub variants: BTreeMap<String, String>,
}

/// The scenario's file with its chosen variants, and then with the changes, which so have the last word.
pub fn resolve(mut file: Table, changes: &[String]) -> Result<Table> {
    let changes = changes.iter().map(|change| parse(change)).collect::<Result<Vec<_>>>()?;
    let change = |file: &mut Table| changes.iter().for_each(|change| overlay(file, change.clone()));
    change(&mut file);
    let offered: BTreeMap<String, BTreeMap<String, Table>> =
        file.remove("variants").map(Value::try_into).transpose()?.unwrap_or_default();
    let run: Run = file.get("run").cloned().map(Value::try_into).transpose().context("in [run]")?.unwrap_or_default();
    for (key, name) in &run.variants {
        let variants = offered.get(key).with_context(|| format!("this scenario has no run.{key}"))?;
        let names = Vec::from_iter(variants.keys().map(String::as_str)).join(", ");
        overlay(&mut file, variants.get(name).with_context(|| format!("run.{key} is one of: {names}"))?.clone());
    }
    change(&mut file);
    Ok(file)
}

/// A value that is not TOML is a string.
fn parse(change: &str) -> Result<Table> {
    let (key, value) = change.split_once('=').with_context(|| format!("--set {change} is not TABLE.KEY=VALUE"))?;
    let quoted = |_| format!("{key}={}", Value::from(value)).parse();
    change.parse().or_else(quoted).with_context(|| format!("--set {change} is not TOML"))
}

fn overlay(table: &mut Table, changes: Table) {
    for (key, change) in changes {
        match (table.get_mut(&key), change) {
            (Some(Value::Table(inner)), Value::Table(changes)) => overlay(inner, changes),
            (_, change) => drop(table.insert(key, change)),
        }
    }
}

impl Run {
    /// Leaves the phases that are to be run, in the file's order.
    pub fn select(&self, phases: &mut Vec<Phase>) -> Result<()> {
        let group_of = |phase: &Phase| phase.part_of.clone().unwrap_or_else(|| phase.name.clone());
        let mut wanted = Vec::new();
        for named in self.phases.iter().flat_map(|list| list.split(',')) {
            let (name, seconds) = named.split_once(':').map_or((named, None), |(name, seconds)| (name, Some(seconds)));
            let names = Vec::from_iter(phases.iter().map(|phase| &*phase.name)).join(", ");
            let phase = phases.iter_mut().find(|phase| phase.name == name);
            let phase = phase.with_context(|| format!("there is no phase {name}: choose from {names}"))?;
            let seconds =
                seconds.map(str::parse).transpose().with_context(|| format!("{named} is not PHASE:SECONDS"))?;
            phase.seconds = seconds.unwrap_or(phase.seconds);
            wanted.push(group_of(phase));
        }
        phases.retain(|phase| match self.phases {
            Some(_) => wanted.contains(&group_of(phase)) || phase.preparation && phase.part_of.is_none(),
            None => !phase.optional,
        });
        if let Some(peak) = self.peak {
            ensure!(peak > 0.0, "run.peak is above zero");
            phases.iter_mut().for_each(|phase| *phase.load.get_or_insert(1.0) *= peak);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use crate::desktop::Drive;
    use crate::scenario::{Choice, Scenario};

    fn cobblenet(changes: &str) -> Result<Scenario, String> {
        let set = changes.split_whitespace().map(String::from).collect();
        Choice { scenario: "cobblenet".into(), set, ..Choice::default() }.scenario().map_err(|error| error.to_string())
    }

    #[test]
    fn a_named_phase_brings_the_preparation_and_the_phases_that_belong_to_it() {
        let phases = |changes| {
            let phases = cobblenet(changes).unwrap().phases.into_iter();
            Vec::from_iter(phases.map(|phase| format!("{}:{}", phase.name, phase.seconds))).join(" ")
        };
        assert_eq!(phases("run.phases=growing:7,cut"), "half:10 warm-up:10 cut:20 healed:20 joining:20 growing:7");
        assert_eq!(phases("run.phases=ebb:900"), "half:10 warm-up:10 ebb:900");
        assert!(!phases("").contains("ebb"));
    }

    #[test]
    fn a_variant_changes_the_file_and_a_plain_change_overrides_the_variant() {
        let cache = |changes| cobblenet(changes).unwrap().tuning["value_cache"].to_string();
        assert_eq!(["", "run.caches=warm"].map(cache), [r#""3MiB""#, r#""8MiB""#]);
        assert_eq!(cache("tuning.value_cache=9MiB run.caches=warm"), r#""9MiB""#);
        assert_eq!(cobblenet("run.disks=7200rpm").unwrap().desktops.unwrap().drive, Drive::Rotating);
    }

    #[test]
    fn a_multiple_of_the_peak_changes_the_rates_and_not_the_keys() {
        let scenario = cobblenet("run.peak=2 run.phases=healthy links.map=continent").unwrap();
        assert_eq!(Vec::from_iter(scenario.phases.iter().flat_map(|phase| phase.load)), [1.0, 2.0, 2.0]);
        assert_eq!(scenario.load.shared_keys, 120_000);
    }

    #[test]
    fn a_mistaken_choice_is_refused_with_the_right_ones() {
        let complaint = |changes| cobblenet(changes).unwrap_err();
        assert_eq!(complaint("run.caches=hot"), "run.caches is one of: cold, cool, warm");
        assert_eq!(complaint("run.cache=warm"), "this scenario has no run.cache");
        assert!(complaint("run.phases=cat").starts_with("there is no phase cat: choose from half,"));
        assert_eq!(complaint("run.phases=cut:soon"), "cut:soon is not PHASE:SECONDS");
    }
}
