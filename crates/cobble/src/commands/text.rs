//! Printing what members have written, so that neither a terminal nor a spreadsheet acts on it.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;

use super::say;

/// It has each control character, each invisible one and each backslash as an escape, such as `\n` or `\u{202e}`.
pub fn printable(text: &str) -> String {
    text.escape_debug().to_string().replace("\\\"", "\"").replace("\\'", "'")
}

/// What a spreadsheet could take for a formula gets an apostrophe before it. In many countries it splits cells at semicolons.
fn cell(text: &str) -> String {
    let guard = |part: &str| {
        let is_formula = part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']);
        format!("{}{part}", if is_formula { "'" } else { "" })
    };
    printable(text).split(';').map(guard).collect::<Vec<_>>().join(";")
}

/// Serde leaves these in strings as they are, and terminals obey them.
pub fn json(value: &impl Serialize) -> Result<String> {
    let is_obeyed = |it| matches!(it, '\u{7f}'..='\u{9f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let mut text = String::new();
    for letter in serde_json::to_string_pretty(value)?.chars() {
        if is_obeyed(letter) { text += &format!("\\u{:04x}", u32::from(letter)) } else { text.push(letter) }
    }
    Ok(text)
}

/// For a list that may also go into a spreadsheet.
#[derive(clap::Args)]
pub struct ListOutput {
    /// Print JSON, and nothing else
    #[arg(long)]
    json: bool,
    /// Print CSV, in which nothing is a formula
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl ListOutput {
    pub(super) fn print<const N: usize>(
        &self,
        answer: &impl Serialize,
        (headings, rows): ([&str; N], impl Iterator<Item = [String; N]>),
        in_words: impl FnOnce() -> String,
    ) -> Result<()> {
        if !self.csv {
            return say(if self.json { json(answer)? } else { in_words() });
        }
        // By this mark spreadsheets know UTF-8.
        let mut out = csv::Writer::from_writer(Vec::from("\u{feff}"));
        out.write_record(headings)?;
        rows.into_iter().try_for_each(|row| out.write_record(row.map(|text| cell(&text))))?;
        Ok(io::stdout().write_all(&out.into_inner()?)?)
    }
}

#[test]
fn members_text_stays_text() {
    assert_eq!(printable("it's \"é\" हिंदी\n\u{9b}2J\u{202e}\\'"), r#"it's "é" हिंदी\n\u{9b}2J\u{202e}\\'"#);
    assert_eq!(
        ["=1+1", " @x", "\t=1", "a;=1;b", "a;\"-1", "a-b=c", "12"].map(cell),
        ["'=1+1", "' @x", "\\t=1", "a;'=1;b", "a;'\"-1", "a-b=c", "12"]
    );
    assert_eq!(json(&"é\u{9b}\u{202e}").unwrap(), r#""é\u009b\u202e""#);
}
