//! A list of members, as spreadsheets save it: with any usual delimiter, and perhaps under a title.
//!
//! Invariant: the whole file is judged before any of it is used, and a row that could mean two things is refused.
//!
//! The headings are the first row that has a column for names. Their line must hold only one kind of delimiter, and every
//! row above them must be narrower, since a member's row is never wider than the true headings.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use cobble_objects::visible_name;
use encoding_rs::Encoding;
use icu_normalizer::ComposingNormalizer;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// In order of preference, as [`plain`] leaves them.
pub(crate) const HEADINGS: [&str; 6] = ["account", "accountname", "username", "name", "email", "emailaddress"];

pub struct Roster {
    pub delimiter: u8,
    /// That of the headings.
    pub line: u64,
    pub headings: Vec<String>,
    /// The one that has the accounts' names.
    pub column: usize,
    /// Each is as long as the headings.
    pub rows: Vec<Vec<String>>,
    /// That of each row.
    pub lines: Vec<u64>,
}

/// What the operator has said about the file.
#[derive(Clone, Copy)]
pub struct Form<'a> {
    pub encoding: &'static Encoding,
    pub delimiter: Option<u8>,
    /// Of the column that has the accounts' names.
    pub heading: Option<&'a str>,
}

/// A row that is not empty.
struct Row<'a> {
    line: u64,
    text: &'a str,
    /// Without the empty ones at its end.
    cells: Vec<String>,
}

impl Row<'_> {
    /// Those outside quotes.
    fn delimiters(&self) -> Vec<u8> {
        let is_used = |&it: &u8| self.text.split('"').step_by(2).any(|part| part.contains(char::from(it)));
        DELIMITERS.into_iter().filter(is_used).collect()
    }
}

pub fn encoding_named(name: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes()).context("try windows-1252, windows-1250, macintosh or utf-16")
}

pub fn delimiter_named(name: &str) -> Result<u8> {
    let is_named = |&it: &u8| name.as_bytes() == [it] || (it == b'\t' && name == "tab");
    DELIMITERS.into_iter().find(is_named).context("give ',', ';', '|' or tab")
}

pub(crate) fn plain(heading: &str) -> String {
    heading.to_lowercase().chars().filter(|letter| letter.is_alphanumeric()).collect()
}

pub(crate) fn as_name(cell: &str) -> String {
    ComposingNormalizer::new_nfc().normalize(&visible_name(cell)).into()
}

fn split(text: &str, delimiter: u8) -> Vec<Row<'_>> {
    let mut reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let (mut rows, mut record, mut start) = (Vec::new(), csv::StringRecord::new(), csv::Position::new());
    // Text in memory gives a flexible reader no errors.
    while let Ok(true) = reader.read_record(&mut record) {
        let read = &text[start.byte() as usize..reader.position().byte() as usize];
        let mut cells: Vec<_> = record.iter().map(|cell| cell.trim().replace('\u{a0}', " ")).collect();
        if let Some(last) = cells.iter().rposition(|cell| !visible_name(cell).is_empty()) {
            cells.truncate(last + 1);
            // A record takes in the empty lines before it.
            let text = read.trim_start_matches('\n');
            rows.push(Row { line: start.line() + (read.len() - text.len()) as u64, text, cells });
        }
        start = reader.position().clone();
    }
    rows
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
    pub fn read(bytes: &[u8], form: Form) -> Result<Self> {
        Self::read_by(bytes, form, (&HEADINGS, "account, username, name or email"))
    }

    /// For a list whose rows are told apart by another column. `usual` has its headings, and how to say them.
    pub(crate) fn read_by(bytes: &[u8], form: Form, usual: (&[&str], &str)) -> Result<Self> {
        let Form { encoding, delimiter, heading } = form;
        let is_workbook = bytes.starts_with(b"PK\x03\x04") || bytes.starts_with(b"\xd0\xcf\x11\xe0");
        ensure!(!is_workbook, "it is a spreadsheet's own file: save it as CSV");
        // A byte order mark overrules the encoding.
        let (text, encoding, _) = encoding.decode(bytes);
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        if let Some(line) = text.lines().position(|line| line.contains([char::REPLACEMENT_CHARACTER, '\0'])) {
            let advice = "save the file as \"CSV UTF-8\", or name its encoding, as in --encoding windows-1252";
            bail!("line {} is not in {}: {advice}", line + 1, encoding.name());
        }

        let wanted = heading.map_or(usual.0.iter().map(|&it| it.into()).collect(), |heading| vec![plain(heading)]);
        let column_in =
            |cells: &[String]| wanted.iter().find_map(|it| cells.iter().position(|cell| plain(cell) == *it));
        let reading = |delimiter: u8| {
            let rows = split(&text, delimiter);
            let (at, column) = rows.iter().enumerate().find_map(|(at, row)| Some((at, column_in(&row.cells)?)))?;
            Some((delimiter, rows, at, column))
        };
        let readings = DELIMITERS.into_iter().filter(|&it| delimiter.is_none_or(|named| named == it));
        let readings = readings.filter_map(reading);
        // Only a heading that stands alone is found by a delimiter that its line lacks.
        let first = readings.min_by_key(|(it, rows, at, _)| (rows[*at].line, !rows[*at].delimiters().contains(it)));
        let (used, mut above, at, column) = first.with_context(|| {
            let wanted = heading.unwrap_or(usual.1);
            format!("no column is headed {wanted}: add a row of headings, or name the column with --column")
        })?;
        let rows = above.split_off(at + 1);
        let headings = above.remove(at);
        let line = headings.line;
        if let ([one, other, ..], None) = (&headings.delimiters()[..], delimiter) {
            let (one, other) = (char::from(*one), char::from(*other));
            bail!("the headings on line {line} have both {one:?} and {other:?}: name the right one with --delimiter");
        }
        let advice = "name the column of names with --column, or add a row of headings";
        ensure!(!headings.text.contains('@'), "line {line} has an address, so it cannot be the headings: {advice}");
        if let Some(wide) = above.iter().find(|row| row.cells.len() >= headings.cells.len().max(2)) {
            bail!(
                "line {} is too wide for a title above the headings on line {line}: remove it, or if it is the \
                 headings, name its column of names with --column",
                wide.line
            );
        }
        check_quotes(&text, used)?;
        Self { delimiter: used, line, headings: headings.cells, column, rows: Vec::new(), lines: Vec::new() }
            .filled(rows)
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
        for row in rows.into_iter().filter(|row| all_plain(&row.cells) != headings) {
            let has_delimiter = row.delimiters().contains(&self.delimiter);
            let Row { line, mut cells, .. } = row;
            ensure!(
                has_delimiter || headings.len() == 1,
                "line {line} has only one cell: remove it, or if it is a member, give it the headings' delimiter {:?}",
                char::from(self.delimiter)
            );
            ensure!(
                cells.len() <= headings.len(),
                "line {line} has more cells than there are headings: add a heading, or put quotes around a cell"
            );
            let hides_rows = cells.iter().enumerate().any(|(column, cell)| self.reads_as_rows(column, cell));
            ensure!(!hides_rows, "line {line} has a quote that seems not to be closed");
            cells.resize(headings.len(), String::new());
            cells[self.column] = as_name(&cells[self.column]);
            let (name, words) = (&cells[self.column], all_plain(&cells));
            let is_heading =
                |word: &String| !word.is_empty() && (headings.contains(word) || HEADINGS.contains(&&**word));
            let own = &headings[self.column];
            let has_moved = words.contains(own) && words.iter().any(|word| word != own && is_heading(word));
            ensure!(
                !is_heading(&words[self.column]) && !has_moved,
                "line {line} looks like other headings: remove it, or the earlier ones"
            );
            ensure!(
                !is_a_remark(name) && cells[0].strip_prefix('#').is_none_or(|it| it.starts_with(char::is_numeric)),
                "line {line} looks like a remark or a total, and not like a member: remove it"
            );
            ensure!(!name.is_empty(), "line {line} has nothing under \"{heading}\": fill that in, or remove the row");
            ensure!(
                !name.contains(char::is_control),
                "the name on line {line} has a line break, a tab or another control character"
            );
            if let Some(earlier) = lines.insert(name.to_lowercase(), line) {
                bail!("lines {earlier} and {line} both have \"{name}\": change one, or choose another --column");
            }
            self.rows.push(cells);
            self.lines.push(line);
        }
        ensure!(!self.rows.is_empty(), "it has headings, but no members");
        Ok(self)
    }
}

fn is_a_remark(cell: &str) -> bool {
    let words = plain(cell.split(':').next().unwrap_or(cell));
    cell.starts_with('#') || matches!(&*words, "total" | "totals" | "subtotal" | "grandtotal")
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNSAID: Form = Form { encoding: encoding_rs::UTF_8, delimiter: None, heading: None };

    fn names(bytes: &[u8]) -> Result<Vec<String>> {
        Roster::read(bytes, UNSAID).map(|roster| roster.rows.iter().map(|row| row[roster.column].clone()).collect())
    }

    #[test]
    fn one_list_is_read_alike_however_it_was_saved() {
        let utf16 = "\u{feff}Name\tE-mail\r\nZoé Müller\tz@example.org\r\nLee, Bo\t\r\n".encode_utf16();
        let files: [Vec<u8>; 7] = [
            "name,email\nZoé Müller,z@example.org\n\"Lee, Bo\",".into(),
            "name;\"Street, number\"\n\u{202a}Zoe\u{301} Mül\u{ad}ler\u{202c};\n\u{200b}\nLee, Bo \u{200d};".into(),
            "name|member|paid\nZoé Müller|member|paid\nLee, Bo|E-mail|".into(),
            "\u{feff}Members, 2027;;\r\n;;\r\nE-Mail; NAME ;\r\nz@example.org;Zoé\u{a0}Müller ;\r\n;;\r\n;Lee, Bo;\r\n"
                .into(),
            "sep=;\rName;Ort\rZoé Müller;\"Köln\r\"\"Süd\"\"\"\rNAME;Ort\rLee, Bo;\r".into(),
            "Members\nName\nZoé Müller\n\"Lee, Bo\"\n".into(),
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
        let form = Form { encoding: encoding_rs::WINDOWS_1252, ..UNSAID };
        assert_eq!(Roster::read(file, form).unwrap().rows, [["Gent"], ["Liège"]]);
    }

    #[test]
    fn a_named_delimiter_and_column_settle_a_doubt() {
        let form = Form { delimiter: Some(b';'), heading: Some("Name, first name"), ..UNSAID };
        let roster = Roster::read(b"Name, first name;Email\nNorth, Ada;a@example.org\n", form).unwrap();
        assert_eq!(roster.rows[0][roster.column], "North, Ada");
    }

    #[test]
    fn a_joiner_that_shapes_a_name_stays() {
        assert_eq!(names("name\nعلی\u{200c}رضا\n".as_bytes()).unwrap(), ["علی\u{200c}رضا"]);
    }

    #[test]
    fn a_doubtful_file_is_refused_with_its_line() {
        for (file, advice) in [
            ("ada,a@example.org\n", "no column is headed"),
            ("name,email\r\nada,a\r\nbob,b\r\nAda,c\r\n", "lines 2 and 4"),
            ("name,email\nada,a\n,b\n", "line 3 has nothing"),
            ("name,email\nLee, Bo,b\n", "line 2 has more cells"),
            ("name,email\nada,\"a\nbob,b\n", "line 2 has a quote"),
            ("name,email\nada,a\nTotal: 1\n", "line 3 has only one cell"),
            ("name,role,email\nada,\"x,a\nbo,,b\ncy,\"y\",c\n", "line 2 has a quote"),
            ("name,role,email\nada,\"x,a\ncy,y\",c\n", "line 2 has a quote"),
            ("name,email\nada,\"a\n\nbo\n", "line 2 has a quote"),
            ("email, name\na, \"ada\"\n", "line 2 has a space"),
            ("name,email,fee\nada,a,1\nTotal,,1\n", "line 3 looks like a remark"),
            ("email,name\na,ada\n#b,bo\n", "line 3 looks like a remark"),
            ("name,email\nada,a\nbo;b\n", "line 3 has only one cell"),
            ("name,email\n\nada,a\n\n\nPrinted in May\n", "line 6 has only one cell"),
            ("Full name,Contact by\nada,post\nbo,E-mail\ncy,phone\n", "line 1 is too wide"),
            ("ada,a@example.org,E-mail\nbo,b@example.org,phone\n", "line 1 has an address"),
            ("Name, first name;Email\nNorth, Ada;a\n", "line 1 have both ',' and ';'"),
            ("Name, first name\tTown\nNorth, Ada\tLyon\n", "line 1 have both"),
            ("name,email,fee\nada,a,1\ntown,name,email\n", "line 3 looks like other headings"),
            ("name\nada\n\u{200e}ada\n", "lines 2 and 3"),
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
