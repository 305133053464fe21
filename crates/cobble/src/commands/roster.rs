//! A list of members, as spreadsheets save it: with any usual delimiter, and perhaps under a title.
//!
//! Invariant: the whole file is judged before any of it is used, and a row that could mean two things is refused.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::Encoding;
use icu_normalizer::ComposingNormalizer;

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

/// The reader takes any text. A stray quote would have it join rows, and so give one member the address of another.
fn check_quotes(text: &str, delimiter: u8) -> Result<()> {
    let (ends, mut rest) = ([char::from(delimiter), '\n'], text);
    while !rest.is_empty() {
        let start = text.len() - rest.len();
        let line = || text[..start].matches('\n').count() + 1;
        if rest.starts_with('"') {
            // Within a cell, two quotes stand for one.
            while let Some((_, after)) = rest.strip_prefix('"').and_then(|quoted| quoted.split_once('"')) {
                rest = after;
            }
            let inside = &text[start + 1..(text.len() - rest.len()).max(start + 1)];
            let is_ditto_mark = inside.starts_with(ends) && inside.contains('\n') && inside.contains(ends[0]);
            let is_closed =
                !is_ditto_mark && rest.trim_start_matches(' ').chars().next().is_none_or(|next| ends.contains(&next));
            ensure!(is_closed, "line {} has a quote that is not closed at the end of its cell", line());
        }
        ensure!(
            !rest.trim_start_matches(' ').starts_with('"'),
            "line {} has a space before a quote: remove it",
            line()
        );
        rest = rest.split_once(ends).map_or("", |(_, rest)| rest);
    }
    Ok(())
}

impl Roster {
    pub(super) fn read(bytes: &[u8], encoding: &'static Encoding, heading: Option<&str>) -> Result<Self> {
        let is_workbook = bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0");
        ensure!(!is_workbook, "it is a spreadsheet's own file: save it as CSV");
        // A byte order mark overrules the encoding.
        let (text, encoding, _) = encoding.decode(bytes);
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        if let Some(line) = text.lines().position(|line| line.contains([char::REPLACEMENT_CHARACTER, '\0'])) {
            let advice = "save the file as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252";
            bail!("line {} is not in {}: {advice}", line + 1, encoding.name());
        }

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
        check_quotes(&text, roster.delimiter)?;
        roster.filled(rows)
    }

    /// Whether a cell of several lines would be whole rows without its quotes, as between two that have strayed. A space after a
    /// delimiter shows prose.
    fn reads_as_rows(&self, column: usize, cell: &str) -> bool {
        let counts: Vec<_> = cell
            .lines()
            .filter(|line| !line.is_empty())
            .map(|line| line.split(char::from(self.delimiter)).filter(|part| !part.starts_with(' ')).count())
            .collect();
        let [first, ref between @ .., last] = counts[..] else { return false };
        let is_whole = |&count: &usize| count >= self.headings.len();
        last > column && (is_whole(&(column + first)) || is_whole(&last) || between.iter().any(is_whole))
    }

    fn filled(mut self, rows: Vec<Row>) -> Result<Self> {
        let (heading, mut lines) = (&self.headings[self.column], HashMap::new());
        let alike = self.headings.iter().filter(|other| plain(other) == plain(heading)).count();
        ensure!(alike == 1, "{alike} columns are headed \"{heading}\": rename all but one");
        let all_plain = |cells: &[String]| cells.iter().map(|cell| plain(cell)).collect::<Vec<_>>();
        let headings = all_plain(&self.headings);
        for (line, mut cells) in rows.into_iter().filter(|(_, cells)| all_plain(cells) != headings) {
            let words: HashSet<_> = all_plain(&cells).into_iter().filter(|cell| !cell.is_empty()).collect();
            let repeated = words.iter().filter(|word| headings.contains(word)).count();
            let known = words.iter().filter(|word| HEADINGS.contains(&word.as_str())).count();
            ensure!(repeated.max(known) < 2, "line {line} looks like other headings: remove it, or the earlier ones");
            ensure!(
                cells.len() <= self.headings.len(),
                "line {line} has more cells than there are headings: add a heading, or put quotes around a cell"
            );
            let hides_rows = cells.iter().enumerate().any(|(column, cell)| self.reads_as_rows(column, cell));
            ensure!(!hides_rows, "line {line} has a quote that seems not to be closed");
            let is_lone = cells.len() == 1 && self.headings.len() > 1;
            let splits = |&other: &u8| {
                other != self.delimiter && cells[0].split(char::from(other)).count() == self.headings.len()
            };
            ensure!(
                !is_lone || !DELIMITERS.iter().any(splits) || is_a_name_with_a_comma(&cells[0]),
                "line {line} has another delimiter than the headings: change it"
            );
            let is_remark = match is_lone {
                true => is_a_remark(&cells[0]) || cells[0].contains(':') || plain(&cells[0]).is_empty(),
                false => {
                    cells[0].strip_prefix('#').is_some_and(|rest| !rest.starts_with(char::is_numeric))
                        || cells.get(self.column).is_some_and(|name| is_a_remark(name))
                }
            };
            ensure!(!is_remark, "line {line} looks like a remark or a total, and not like a member: remove it");
            cells.resize(self.headings.len(), String::new());
            let name = &cells[self.column];
            ensure!(!name.is_empty(), "line {line} has nothing under \"{heading}\": fill that in, or remove the row");
            ensure!(
                !name.contains(char::is_control),
                "the name on line {line} has a line break, a tab or another control character"
            );
            if let Some(earlier) = lines.insert(ComposingNormalizer::new_nfc().normalize(name).to_lowercase(), line) {
                bail!("lines {earlier} and {line} both have \"{name}\": change one, or choose another --column");
            }
            self.rows.push(cells);
        }
        ensure!(!self.rows.is_empty(), "it has headings, but no members");
        Ok(self)
    }
}

fn is_a_remark(cell: &str) -> bool {
    let words = plain(cell.split(':').next().unwrap_or(cell));
    cell.starts_with('#') || matches!(&*words, "total" | "totals" | "subtotal" | "grandtotal")
}

/// Such as `Lee, Bo`.
fn is_a_name_with_a_comma(cell: &str) -> bool {
    cell.contains(", ") && !cell.contains(['@', ';', '|', '\t'])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(bytes: &[u8]) -> Result<Vec<String>> {
        Roster::read(bytes, encoding_rs::UTF_8, None)
            .map(|roster| roster.rows.iter().map(|row| row[roster.column].clone()).collect())
    }

    #[test]
    fn one_list_is_read_alike_however_it_was_saved() {
        let utf16 = "\u{feff}Name\tE-mail\r\nZoé Müller\tz@example.org\r\nLee, Bo\t\r\n".encode_utf16();
        let files: [Vec<u8>; 5] = [
            "name,email\nZoé Müller,z@example.org\n\"Lee, Bo\"".into(),
            "\u{feff}Members, 2027;;\r\n;;\r\nE-Mail; NAME ;\r\nz@example.org;Zoé\u{a0}Müller ;\r\n;;\r\n;Lee, Bo;\r\n"
                .into(),
            "sep=;\rName;Ort\rZoé Müller;\"Köln\r\"\"Süd\"\"\"\rNAME;Ort\rLee, Bo\r".into(),
            "Name\nZoé Müller\n\"Lee, Bo\"\n".into(),
            utf16.flat_map(u16::to_le_bytes).collect(),
        ];
        for file in files {
            assert_eq!(names(&file).unwrap(), ["Zoé Müller", "Lee, Bo"], "{}", String::from_utf8_lossy(&file));
        }
    }

    #[test]
    fn another_encoding_must_be_named() {
        let file = b"name\nGent\nLi\xe8ge\n";
        assert!(names(file).unwrap_err().to_string().contains("line 3 is not in UTF-8"));
        assert_eq!(Roster::read(file, encoding_rs::WINDOWS_1252, None).unwrap().rows, [["Gent"], ["Liège"]]);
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
            ("name,role,email\nada,\"x,a\nbo,,b\ncy,\"y\",c\n", "line 2 has a quote"),
            ("name,role,email\nada,\"x,a\ncy,y\",c\n", "line 2 has a quote"),
            ("name,email\nada,\"a\n\nbo\n", "line 2 has a quote"),
            ("email, name\na, \"ada\"\n", "line 2 has a space"),
            ("name,email,fee\nada,a,1\nTotal,,1\n", "line 3 looks like a remark"),
            ("email,name\na,ada\n#b,bo\n", "line 3 looks like a remark"),
            ("name,email\nada,a\nbo;b\n", "line 3 has another delimiter"),
            ("name,email\nada,a\nemail,name\nb,bo\n", "line 3 looks like other headings"),
            ("Account,Cobblenet\nname,email\nada,a\n", "line 2 looks like other headings"),
            ("name\nZo\u{e9}\nZoe\u{301}\n", "lines 2 and 3"),
            ("name,Name\nada,bob\n", "2 columns"),
            ("name,email\n", "no members"),
            ("PK\x03\x04", "save it as CSV"),
        ] {
            let refusal = names(file.as_bytes()).unwrap_err().to_string();
            assert!(refusal.contains(advice), "{file}: {refusal}");
        }
    }
}
