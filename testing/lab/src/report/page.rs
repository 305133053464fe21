//! The report as one HTML page that needs no other file.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::prelude::*;

use super::text::Rows;
use super::{Report, Second};
use crate::load::SECOND;

pub(super) const BLUE: RGBColor = RGBColor(0x25, 0x63, 0xb0);
pub(super) const ORANGE: RGBColor = RGBColor(0xd9, 0x77, 0x1e);
pub(super) const RED: RGBColor = RGBColor(0xb4, 0x23, 0x18);
pub(super) const GREY: RGBColor = RGBColor(0x61, 0x6e, 0x7c);
pub(super) const FONT: (&str, u32) = ("sans-serif", 15);

/// A name, a colour, and the figure to plot.
type Line = (&'static str, RGBColor, fn(&Second) -> f64);

pub fn render(report: &Report) -> Result<String> {
    let waits: [Line; 2] = [("small GET", BLUE, |at| at.small_get_p99), ("small PUT", ORANGE, |at| at.small_put_p99)];
    let answers: [Line; 3] = [
        ("answered", BLUE, |at| at.answered as f64),
        ("failed at a site or node that was away", GREY, |at| at.failed_apart as f64),
        ("failed at a connected site", RED, |at| at.failed as f64),
    ];
    let findings = report.findings();
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width";
            title { (report.scenario.name) " · Cobble lab" }
            style { (PreEscaped(include_str!("page.css"))) }
            h1 { (report.scenario.name) " " (report.verdict()) }
            p { (report.setting()) }
            .gates { @for (held, found) in report.gates() { div.held[held].missed[!held] { (found) } } }
            @if !findings.is_empty() { section { h2 { "Findings" } @for finding in findings { pre { (finding) } } } }
            section {
                h2 { "The slowest 1% in each second, ms" }
                p { "At connected sites, from the moment a request was due. The top edge stands for failure." }
                (plot(report, 360, &waits)?)
            }
            section { h2 { "Waits at connected sites, ms" } (table(&report.wait_rows())) }
            @if report.cause_rows().len() > 1 {
                section { h2 { "What answered small requests waited for, ms" } (table(&report.cause_rows())) }
            }
            section { h2 { "Keys that were being rewritten, in trips" } (table(&report.rewritten_rows())) }
            section { h2 { "Requests a second" } (plot(report, 240, &answers)?) }
            section { h2 { "Clients of a site or node that was away, ms" } (table(&report.apart_rows())) }
            @if !report.wan_bytes.is_empty() {
                section { h2 { "WAN traffic, Mbit/s" } (plot(report, 220, &[("all links", BLUE, |at| at.wan_mbit)])?) }
                section { h2 { "CPU, cores" } (plot(report, 220, &[("all nodes", BLUE, |at| at.nodes_cores)])?) }
                section { h2 { "Costs" } (table(&report.cost_rows())) }
                @if report.site_rows().len() > 1 {
                    section { h2 { "The fullest lines, and their sites' clients" } (table(&report.site_rows())) }
                }
                @if report.line_rows().len() > 1 {
                    section { h2 { "What each line carried" } (table(&report.line_rows())) }
                }
                @if report.move_rows().len() > 1 {
                    section { h2 { "Partitions that were moving" } (table(&report.move_rows())) }
                }
                @if report.disk_rows().len() > 1 {
                    section { h2 { "Disks" } (table(&report.disk_rows())) }
                }
                section { h2 { "MB sent on each link" } p { "From the row's site to the column's." } (links(report)) }
            }
        }
    };
    Ok(page.into_string())
}

fn table(rows: &Rows) -> Markup {
    html! { table {
        tr { @for title in &rows[0] { th { (title) } } }
        @for row in &rows[1..] { tr { @for cell in row { td { (cell) } } } }
    } }
}

fn links(report: &Report) -> Markup {
    let (names, most) =
        (&report.topology.names, report.wan_bytes.iter().flatten().fold(1, |most, &bytes| bytes.max(most)));
    html! { table {
        tr { th {} @for name in names { th { (name) } } }
        @for (from, row) in report.wan_bytes.iter().enumerate() {
            tr {
                th { (names[from]) }
                @for (to, &bytes) in row.iter().enumerate() {
                    td style=(format!("background: rgb(37 99 176 / {:.2})", 0.55 * bytes as f64 / most as f64))
                        title=(format!("round trip {} ms", report.topology.round_trip(from, to).as_millis())) {
                        @if from != to { (format!("{:.1}", bytes as f64 / 1e6)) }
                    }
                }
            }
        }
    } }
}

/// Lines over the seconds of the run, with preparation shaded and each fault marked.
fn plot(report: &Report, height: u32, lines: &[Line]) -> Result<Markup> {
    let values = lines.iter().flat_map(|(_, _, figure)| report.seconds.iter().map(figure));
    let top = values.filter(|value| value.is_finite()).fold(1e-3, f64::max) * 1.3;
    let seconds = |time: u64| time as f64 / SECOND as f64;
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (990, height)).into_drawing_area();
        let mut chart = ChartBuilder::on(&area);
        let chart = chart.margin(6).margin_right(20).x_label_area_size(24).y_label_area_size(52);
        let mut chart = chart.build_cartesian_2d(0.0..seconds(report.scenario.end()), 0.0..top)?;
        let mut mesh = chart.configure_mesh();
        mesh.disable_x_mesh().max_light_lines(0).bold_line_style(GREY.mix(0.15)).axis_style(GREY.mix(0.5)).y_labels(6);
        mesh.label_style(FONT.into_font().color(&GREY)).x_label_formatter(&|second| format!("{second} s"));
        mesh.y_label_formatter(&|value| format!("{}", (value * 1e3).round() / 1e3)).draw()?;
        let preparation = report.scenario.spans().filter(|(phase, _)| phase.preparation);
        let shade = GREY.mix(0.07).filled();
        chart.draw_series(
            preparation.map(|(_, span)| Rectangle::new([(seconds(span.start), 0.0), (seconds(span.end), top)], shade)),
        )?;
        for (row, event) in report.scenario.events()?.into_iter().enumerate() {
            let at = seconds(event.at);
            chart.draw_series([PathElement::new([(at, 0.0), (at, top)], RED.mix(0.35))])?;
            let label = Text::new(event.text, (4, row as i32 % 3 * 14), FONT.into_font().color(&RED));
            chart.draw_series([EmptyElement::at((at, top)) + label])?;
        }
        for (_, colour, figure) in lines {
            let points = (0..).zip(&report.seconds).map(|(second, at)| (f64::from(second) + 0.5, figure(at)));
            let points = points.filter(|(_, value)| !value.is_nan()).map(|(second, value)| (second, value.min(top)));
            chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
        }
    }
    Ok(html! {
        (PreEscaped(svg))
        p { @for (name, RGBColor(red, green, blue), _) in lines {
            span style=(format!("color: rgb({red} {green} {blue}); margin-right: 1.5em")) { "━ " (name) }
        } }
    })
}
