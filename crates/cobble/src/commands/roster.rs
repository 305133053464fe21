//! A list of members, as spreadsheets save it: in any encoding, with any usual delimiter, and perhaps under a title.
//!
//! Invariant: the whole file is judged before any of it is used, and a row that could mean two things is refused.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// In order of preference, as [`plain`] leaves them.
const HEADINGS: [&str; 6] = ["account", "accountname", "username", "name", "email", "emailaddress"];

pub(super) struct Roster {
    pub delimiter: u8,
    pub headings: Vec<String>,
    /// The one that has the accounts' names.
    pub column: usize,
    /// Each is as long as the headings.
    pub rows: Vec<Vec<String>>,
}

/// A row that is not empty, with its line.
type Row = (u64, Vec<String>);

fn plain(heading: &str) -> String {
    heading.to_lowercase().chars().filter(|letter| letter.is_alphanumeric()).collect()
}

/// Without the empty cells at each row's end.
fn split(text: &str, delimiter: u8) -> Vec<Row> {
    let reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    // Text in memory gives a flexible reader no errors.
    let rows = reader.into_records().flatten().filter_map(|record| {
        let mut cells: Vec<_> = record.iter().map(|cell| cell.trim().replace('\u{a0}', " ")).collect();
        cells.truncate(cells.iter().rposition(|cell| !cell.is_empty())? + 1);
        Some((record.position()?.line(), cells))
    });
    rows.collect()
}

impl Roster {
    pub(super) fn read(bytes: &[u8], heading: Option<&str>) -> Result<Self> {
        let is_workbook = bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0");
        ensure!(!is_workbook, "it is a spreadsheet's own file: save it as CSV");
        let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
        detector.feed(bytes, true);
        // A byte order mark overrules the guess.
        let (text, _, is_garbled) = detector.guess(None, Utf8Detection::Allow).decode(bytes);
        ensure!(!is_garbled && !text.contains('\0'), "its text cannot be read: save it as \"CSV UTF-8\"");
        let text = text.replace("\r\n", "\n").replace('\r', "\n");

        let wanted = heading.map_or(HEADINGS.map(String::from).into(), |heading| vec![plain(heading)]);
        let column_in =
            |cells: &[String]| wanted.iter().find_map(|it| cells.iter().position(|cell| plain(cell) == *it));
        let reading = |delimiter: u8| {
            let mut rows = split(&text, delimiter);
            let (start, column) = rows.iter().enumerate().find_map(|(at, row)| Some((at, column_in(&row.1)?)))?;
            let (rest, (line, headings)) = (rows.split_off(start + 1), rows.pop()?);
            Some((line, Self { delimiter, headings, column, rows: Vec::new() }, rest))
        };
        let readings = DELIMITERS.into_iter().filter_map(reading);
        let best = readings.min_by_key(|(line, roster, _)| (*line, usize::MAX - roster.headings.len()));
        let (_, roster, rows) = best.with_context(|| {
            let wanted = heading.unwrap_or("account, username, name or email");
            format!("no column is headed {wanted}: add a row of headings, or name the column with --column")
        })?;
        roster.filled(rows)
    }

    fn filled(mut self, rows: Vec<Row>) -> Result<Self> {
        let (heading, mut lines) = (&self.headings[self.column], HashMap::new());
        let alike = self.headings.iter().filter(|other| plain(other) == plain(heading)).count();
        ensure!(alike == 1, "{alike} columns are headed \"{heading}\": rename all but one");
        for (line, mut cells) in rows.into_iter().filter(|(_, cells)| *cells != self.headings) {
            ensure!(
                cells.len() <= self.headings.len(),
                "line {line} has more cells than there are headings: add a heading, or put quotes around a cell"
            );
            // A quote that is never closed would swallow the rows after it.
            let delimiters = |line: &str| line.bytes().filter(|&byte| byte == self.delimiter).count();
            let is_a_row = |line: &str| delimiters(line) + 1 >= self.headings.len();
            let hides_rows = cells.last().is_some_and(|cell| cell.contains('\n') && cell.lines().skip(1).all(is_a_row));
            ensure!(!hides_rows, "line {line} has a quote that seems not to be closed");
            ensure!(
                cells.len() > 1 || self.headings.len() == 1 || !is_a_remark(&cells[0]),
                "line {line} looks like a remark or a total, and not like a member: remove it"
            );
            cells.resize(self.headings.len(), String::new());
            let name = &cells[self.column];
            ensure!(!name.is_empty(), "line {line} has nothing under \"{heading}\": fill that in, or remove the row");
            ensure!(
                !name.contains(char::is_control),
                "the name on line {line} has a line break, a tab or another control character"
            );
            if let Some(earlier) = lines.insert(name.to_lowercase(), line) {
                bail!("lines {earlier} and {line} both have \"{name}\": change one, or choose another --column");
            }
            self.rows.push(cells);
        }
        ensure!(!self.rows.is_empty(), "it has headings, but no members");
        Ok(self)
    }
}

fn is_a_remark(cell: &str) -> bool {
    cell.starts_with('#') || cell.contains(':') || matches!(&*plain(cell), "total" | "")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(bytes: &[u8]) -> Result<Vec<String>> {
        Roster::read(bytes, None).map(|roster| roster.rows.iter().map(|row| row[roster.column].clone()).collect())
    }

    #[test]
    fn one_list_is_read_alike_however_it_was_saved() {
        let utf16 = "\u{feff}Name\tE-mail\r\nZoé Müller\tz@example.org\r\nLee, Bo\t\r\n".encode_utf16();
        let files: [Vec<u8>; 5] = [
            "name,email\nZoé Müller,z@example.org\n\"Lee, Bo\"".into(),
            "\u{feff}Members, 2027;;\r\n;;\r\nE-Mail; NAME ;\r\nz@example.org;Zoé\u{a0}Müller ;\r\n;;\r\n;Lee, Bo;\r\n"
                .into(),
            b"sep=;\rName;Ort\rZo\xe9 M\xfcller;\"K\xf6ln\rS\xfcd\"\rName;Ort\rLee, Bo;Gen\xe8ve\r".into(),
            "Name\nZoé Müller\n\"Lee, Bo\"\n".into(),
            utf16.flat_map(u16::to_le_bytes).collect(),
        ];
        for file in files {
            assert_eq!(names(&file).unwrap(), ["Zoé Müller", "Lee, Bo"], "{}", String::from_utf8_lossy(&file));
        }
    }

    #[test]
    fn a_doubtful_file_is_refused_with_its_line() {
        for (file, advice) in [
            ("ada,a@example.org\n", "no column is headed"),
            ("name,email\r\nada,a\r\nbob,b\r\nAda,c\r\n", "lines 2 and 4"),
            ("name,email\nada,a\n,b\n", "line 3 has nothing"),
            ("name,email\nLee, Bo,b\n", "line 2 has more cells"),
            ("name,email\nada,\"a\nbob,b\n", "line 2 has a quote"),
            ("name,email\nada,a\nTotal: 1\n", "line 3 looks like"),
            ("name,Name\nada,bob\n", "2 columns"),
            ("name,email\n", "no members"),
            ("PK\x03\x04", "save it as CSV"),
        ] {
            let refusal = names(file.as_bytes()).unwrap_err().to_string();
            assert!(refusal.contains(advice), "{file}: {refusal}");
        }
    }
}
