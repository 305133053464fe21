//! A figure beside its bar, and the table of all of them.

use std::fmt;

use serde::Serialize;

use crate::report::{Report, table};

#[derive(Serialize)]
pub struct Figure {
    name: String,
    value: f64,
    unit: &'static str,
    bar: Option<Bar>,
    /// The harder bar, for when the first is met.
    beyond: Option<f64>,
    /// Why the value is no result.
    caveat: Option<Caveat>,
}

#[derive(Clone, Copy, Serialize)]
enum Bar {
    AtMost(f64),
    AtLeast(f64),
}

#[derive(Clone, Copy, PartialEq, Serialize)]
enum Caveat {
    MissedGate,
    Void,
    NotMeasured,
}

impl Figure {
    pub(super) fn new(name: impl Into<String>, value: f64, unit: &'static str) -> Self {
        Self { name: name.into(), value, unit, bar: None, beyond: None, caveat: None }
    }

    /// One that this run was too small for. The name says what it would take.
    pub(super) fn not_measured(name: impl Into<String>) -> Self {
        Self { caveat: Some(Caveat::NotMeasured), ..Self::new(name, f64::NAN, "") }
    }

    pub(super) fn at_most(self, bar: f64) -> Self {
        Self { bar: Some(Bar::AtMost(bar)), ..self }
    }

    pub(super) fn at_least(self, bar: f64) -> Self {
        Self { bar: Some(Bar::AtLeast(bar)), ..self }
    }

    pub(super) fn beyond(self, bar: f64) -> Self {
        Self { beyond: Some(bar), ..self }
    }

    /// A run that misses a gate has no number.
    pub(super) fn taken_from(self, report: &Report) -> Self {
        let void = (!report.void.is_empty()).then_some(Caveat::Void);
        Self { caveat: if report.passed() { void } else { Some(Caveat::MissedGate) }, ..self }
    }

    fn outcome(&self) -> &'static str {
        let (bar, meets): (f64, fn(&f64, &f64) -> bool) = match (self.caveat, self.bar) {
            (Some(Caveat::MissedGate), _) => return "RUN MISSED A GATE",
            (Some(Caveat::Void), _) => return "VOID RUN",
            (Some(Caveat::NotMeasured), _) => return "NOT MEASURED",
            (None, None) => return "",
            (None, Some(Bar::AtMost(bar))) => (bar, f64::le),
            (None, Some(Bar::AtLeast(bar))) => (bar, f64::ge),
        };
        match (meets(&self.value, &bar), self.beyond.is_some_and(|beyond| meets(&self.value, &beyond))) {
            (false, _) => "MISSED",
            (true, false) => "met",
            (true, true) => "met, and beyond",
        }
    }

    fn row(&self) -> Vec<String> {
        let value = match self.value {
            value if value.is_nan() => "-".into(),
            value if value.is_infinite() => "failed".into(),
            value => format!("{value:.*} {}", if value < 20.0 { 2 } else { 0 }, self.unit),
        };
        let bar = self.bar.map(|bar| match bar {
            Bar::AtMost(bar) => format!("<= {bar}"),
            Bar::AtLeast(bar) => format!(">= {bar}"),
        });
        let beyond = self.beyond.map(|beyond| beyond.to_string());
        vec![self.name.clone(), value, bar.unwrap_or_default(), beyond.unwrap_or_default(), self.outcome().into()]
    }
}

/// What one group of figures came to.
#[derive(Serialize)]
pub(super) struct Measured {
    pub group: String,
    pub seconds: f64,
    pub figures: Vec<Figure>,
    /// Why it has no figures.
    pub error: Option<String>,
}

#[derive(Serialize)]
pub struct Results {
    /// The machine, and the sizes that it was given.
    pub(super) setting: String,
    pub(super) groups: Vec<Measured>,
}

impl Results {
    fn figures(&self) -> impl Iterator<Item = &Figure> {
        self.groups.iter().flat_map(|group| &group.figures)
    }

    /// A missed bar is a result. A missed gate, or a group that could not be run, is a failure.
    pub fn passed(&self) -> bool {
        self.groups.iter().all(|group| group.error.is_none())
            && self.figures().all(|figure| figure.caveat != Some(Caveat::MissedGate))
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = ["figure", "measured", "bar", "beyond", ""].map(String::from).to_vec();
        let rows = [header].into_iter().chain(self.figures().map(Figure::row)).collect();
        writeln!(f, "{}\n\n{}\n", self.setting, table(&rows, 5).trim_fmt())?;
        for Measured { group, error, .. } in &self.groups {
            error.iter().try_for_each(|error| writeln!(f, "{group} FAILED: {error}"))?;
        }
        let times: Vec<_> = self.groups.iter().map(|it| format!("{} {:.0} s", it.group, it.seconds)).collect();
        writeln!(f, "Took: {}", times.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_or_missing_value_never_meets_a_bar() {
        let at_most = |value| Figure::new("", value, "").at_most(2.0).beyond(1.0).outcome();
        assert_eq!([1.0, 2.0, 2.1].map(at_most), ["met, and beyond", "met", "MISSED"]);
        assert_eq!([f64::INFINITY, f64::NAN].map(at_most), ["MISSED"; 2]);
        let at_least = |value| Figure::new("", value, "").at_least(70.0).beyond(90.0).outcome();
        assert_eq!([90.0, 70.0, 69.0, f64::NAN].map(at_least), ["met, and beyond", "met", "MISSED", "MISSED"]);
    }
}
