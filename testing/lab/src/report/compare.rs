//! Plots that set the saved reports of several runs side by side.

use std::path::PathBuf;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;
use serde_json::Value;

use super::page::{BLUE, FONT, GREY, ORANGE, RED};
use crate::bench::Point;

const GREEN: RGBColor = RGBColor(0x1f, 0x8a, 0x5b);
const COLOURS: [RGBColor; 4] = [BLUE, ORANGE, GREY, GREEN];
const TITLE: (&str, u32) = ("sans-serif", 18);
/// The span of the axis of waits. A failure is drawn at its top.
const WAIT_MS: (f64, f64) = (100.0, 30_000.0);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Plot {
    /// The small p99 in each second of several runs of one scenario. Runs with the same label share a colour.
    Waits {
        #[arg(required = true, value_name = "LABEL=REPORT.json")]
        runs: Vec<String>,
    },
    /// Wait, CPU, memory, connections and idle traffic in runs of `idle` with different numbers of nodes.
    Sizes {
        #[arg(required = true, value_name = "REPORT.json")]
        reports: Vec<PathBuf>,
    },
    /// Time and WAN bytes against changes missed, from `bench catch-up`.
    CatchUp {
        #[arg(value_name = "POINTS.json")]
        points: PathBuf,
    },
}

fn read(path: impl Into<PathBuf>) -> Result<Value> {
    let path = path.into();
    Ok(serde_json::from_slice(&std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?)?)
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

impl Plot {
    pub fn svg(&self) -> Result<String> {
        let mut svg = String::new();
        let area = SVGBackend::with_string(&mut svg, (1000, 420)).into_drawing_area();
        area.fill(&WHITE)?;
        match self {
            Self::Waits { runs } => {
                let runs = runs.iter().map(|run| {
                    let (label, path) =
                        run.split_once('=').with_context(|| format!("{run} is not LABEL=REPORT.json"))?;
                    Ok((label, read(path)?))
                });
                let runs = runs.collect::<Result<Vec<_>>>()?;
                let (left, right) = area.split_horizontally(500);
                waits(&left, "Small GET, p99 in each second", "small_get_p99", &runs)?;
                waits(&right, "Small PUT, p99 in each second", "small_put_p99", &runs)?;
            }
            Self::CatchUp { points } => {
                let mut points: Vec<Point> = serde_json::from_value(read(points)?)?;
                let widest = points.iter().map(|point| point.partitions).max();
                points.retain(|point| Some(point.partitions) == widest);
                let (left, right) = area.split_horizontally(500);
                // The least that a line of 200 Mbit/s allows.
                catch_up(&left, "Seconds to catch up", &points, |point| {
                    (point.seconds, point.missed_bytes as f64 / 25e6)
                })?;
                catch_up(&right, "WAN megabytes", &points, |point| {
                    (point.wan_bytes / 1e6, point.missed_bytes as f64 / 1e6)
                })?;
            }
            Self::Sizes { reports } => sizes(&area, &reports.iter().map(read).collect::<Result<Vec<_>>>()?)?,
        }
        drop(area);
        Ok(svg)
    }
}

fn waits(area: &Area, title: &str, field: &str, runs: &[(&str, Value)]) -> Result<()> {
    let (mut starts, mut end) = (Vec::new(), 0.0);
    for phase in items(&runs[0].1["scenario"]["phase"]) {
        starts.extend((phase["preparation"] == false).then(|| (end, phase["name"].as_str().unwrap_or_default())));
        end += phase["seconds"].as_f64().unwrap_or_default();
    }
    let (first, (low, high)) = (starts.first().context("the report has no phases")?.0, WAIT_MS);
    let mut chart = ChartBuilder::on(area);
    let chart = chart.caption(title, TITLE).margin(14).x_label_area_size(24).y_label_area_size(48);
    let marks = vec![100.0, 300.0, 1e3, 3e3, 1e4, 3e4];
    let mut chart = chart.build_cartesian_2d(0.0..end - first, (low..high * 1.8).log_scale().with_key_points(marks))?;
    let mut mesh = chart.configure_mesh();
    mesh.disable_x_mesh().max_light_lines(0).bold_line_style(GREY.mix(0.15)).axis_style(GREY.mix(0.5));
    mesh.label_style(FONT.into_font().color(&GREY)).x_labels(5).x_label_formatter(&|second| format!("{second} s"));
    mesh.y_label_formatter(&|wait| format!("{} s", wait / 1e3)).draw()?;
    for (start, name) in starts {
        chart.draw_series([PathElement::new([(start - first, low), (start - first, high * 1.8)], RED.mix(0.3))])?;
        let label = Text::new(name.to_owned(), (5, 2), FONT.into_font().color(&RED));
        chart.draw_series([EmptyElement::at((start - first, high * 1.8)) + label])?;
    }
    let mut labels = Vec::new();
    for (label, report) in runs {
        let known = labels.iter().position(|known| known == label);
        let colour = COLOURS[known.unwrap_or(labels.len()) % COLOURS.len()];
        let seconds = (0..).zip(items(&report["seconds"]).skip(first as usize));
        let points =
            seconds.map(|(second, at)| (f64::from(second) + 0.5, at[field].as_f64().unwrap_or(high).clamp(low, high)));
        chart.draw_series(LineSeries::new(points, colour.mix(0.8).stroke_width(2)))?;
        if known.is_none() {
            let name =
                Text::new(format!("━ {label}"), (8, 26 + 17 * labels.len() as i32), FONT.into_font().color(&colour));
            chart.draw_series([EmptyElement::at((0.0, high * 1.8)) + name])?;
            labels.push(*label);
        }
    }
    Ok(())
}

/// `figure` gives what was measured, and what the missed entries alone would take. The last point is in the full store.
fn catch_up(area: &Area, title: &str, points: &[Point], figure: fn(&Point) -> (f64, f64)) -> Result<()> {
    let (last, series) = points.split_last().context("there are no points")?;
    let measured = |point: &Point| (point.missed as f64, figure(point).0);
    let (most, top) =
        series.iter().map(measured).fold((1.0, 1.0), |(x, y), (missed, cost)| (missed.max(x), cost.max(y)));
    let mut chart = ChartBuilder::on(area);
    let chart = chart.caption(title, TITLE).margin(14).x_label_area_size(40).y_label_area_size(48);
    let mut chart = chart.build_cartesian_2d((500.0..most * 2.0).log_scale(), (0.1..top * 2.0).log_scale())?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(GREY.mix(0.15)).axis_style(GREY.mix(0.5)).x_desc("changes missed");
    mesh.label_style(FONT.into_font().color(&GREY)).x_label_formatter(&|missed| format!("{missed:.0}"));
    mesh.y_label_formatter(&|cost| format!("{cost}")).draw()?;
    let least = series.iter().map(|point| (point.missed as f64, figure(point).1)).filter(|&(_, least)| least >= 0.1);
    chart.draw_series(LineSeries::new(least, GREY.stroke_width(1)))?;
    chart.draw_series(LineSeries::new(series.iter().map(measured), BLUE.stroke_width(2)).point_size(3))?;
    chart.draw_series([Circle::new(measured(last), 4, ORANGE.filled())])?;
    let full = format!("● with {} entries stored", last.stored);
    for (line, (label, colour)) in (0..).zip([("━ measured", BLUE), ("━ the entries alone", GREY), (&full, ORANGE)])
    {
        let label = Text::new(label.to_owned(), (8, 6 + 17 * line), FONT.into_font().color(&colour));
        chart.draw_series([EmptyElement::at((500.0, top * 2.0)) + label])?;
    }
    Ok(())
}

fn sizes(area: &Area, reports: &[Value]) -> Result<()> {
    let panels = [
        ("Small GET p99, ms", "light-load", "/waits/small_get/p99"),
        ("Small PUT p99, ms", "light-load", "/waits/small_put/p99"),
        ("CPU per request, µs", "light-load", "/costs/cpu_us_per_request"),
        ("Memory of a node, MiB", "light-load", "/costs/mean_resident_mib"),
        ("Connections in use, per node", "light-load", "/costs/connections_per_node"),
        ("Idle WAN traffic of a node, B/s", "idle", "/costs/wan_bytes_per_node_s"),
    ];
    for (area, (title, phase, figure)) in area.split_evenly((2, 3)).iter().zip(panels) {
        let value =
            |report: &Value| items(&report["phases"]).find(|found| found["name"] == phase)?.pointer(figure)?.as_f64();
        let values = reports
            .iter()
            .map(value)
            .collect::<Option<Vec<_>>>()
            .with_context(|| format!("a report lacks: {title}"))?;
        let top = values.iter().copied().fold(1.0, f64::max);
        let mut chart = ChartBuilder::on(area);
        let mut chart = chart
            .caption(title, TITLE)
            .margin(12)
            .build_cartesian_2d(0.0..values.len() as f64, -0.2 * top..1.2 * top)?;
        for ((left, value), report) in (0..).map(f64::from).zip(values).zip(reports) {
            let text = |text: String, at: f64, down| {
                EmptyElement::at((left + 0.15, at)) + Text::new(text, (0, down), FONT.into_font())
            };
            chart.draw_series([Rectangle::new([(left + 0.15, 0.0), (left + 0.85, value)], BLUE.filled())])?;
            chart.draw_series([
                text(format!("{value:.0}"), value, -15),
                text(format!("{} nodes", report["scenario"]["nodes"]), 0.0, 6),
            ])?;
        }
    }
    Ok(())
}
