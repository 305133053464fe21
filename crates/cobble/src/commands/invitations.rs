//! The links by which members join, or get a lost sign-in back: for one member, or for each row of a spreadsheet.

use std::{
    fs,
    io::{self, Write},
    path::PathBuf,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use cobble_admin::{
    Client, ClientError,
    api::{Lifetime, MemberLink, NewMember},
    words::counted,
};
use cobble_rosters::{Form, Roster, delimiter_named, encoding_named};
use encoding_rs::{Encoding, UTF_8};

use super::{Output, accounts, say};

/// Each takes several trips between sites.
const AT_ONCE: usize = 32;
const ADDED: [&str; 3] = ["link", "expires", "problem"];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("who").required(true))]
pub(super) struct Links {
    /// The account's name
    #[arg(group = "who")]
    name: Option<String>,
    /// A file with a row of headings, and a row for each member. It is printed again, with their links added
    #[arg(long, value_name = "FILE", group = "who", conflicts_with = "json")]
    csv: Option<PathBuf>,
    /// The heading of the column that has the accounts' names [default: account, username, name or email]
    #[arg(long, value_name = "HEADING", conflicts_with = "name")]
    column: Option<String>,
    /// The file's encoding, such as windows-1252, unless it has a byte order mark [default: UTF-8]
    #[arg(long, value_name = "NAME", conflicts_with = "name", value_parser = encoding_named)]
    encoding: Option<&'static Encoding>,
    /// What separates the cells: ',', ';', '|' or tab [default: the only one in the row of headings]
    #[arg(long, value_name = "CHARACTER", conflicts_with = "name", value_parser = delimiter_named)]
    delimiter: Option<u8>,
    /// Only print the names that the file has
    #[arg(long, conflicts_with = "name")]
    dry_run: bool,
    /// How long a link works, up to 90d
    #[arg(long, value_name = "TIME", default_value = "14d", value_parser = cobble_cluster::delays::parse)]
    expires_in: Duration,
    #[command(flatten)]
    output: Output,
}

impl Links {
    pub(super) fn invite(self, client: &Client) -> Result<()> {
        self.run(|name, expires_in_seconds| {
            client.post("member-invitations", &NewMember { name: name.into(), quota: None, expires_in_seconds })
        })
    }

    pub(super) fn renew(self, client: &Client) -> Result<()> {
        self.run(|name, expires_in_seconds| {
            client.post(&format!("{}/sign-in-link", accounts::path(name)), &Lifetime { expires_in_seconds })
        })
    }

    fn run(self, make: impl Fn(&str, u64) -> Result<MemberLink, ClientError> + Sync) -> Result<()> {
        let make = |name: &str| make(name, self.expires_in.as_secs());
        let Some(file) = &self.csv else {
            return self.output.print(&make(self.name.as_deref().unwrap_or_default())?, |made| {
                eprintln!("Send this to {} alone. It works once, until {}.", made.account, made.expires);
                made.link.clone()
            });
        };
        let (encoding, heading) = (self.encoding.unwrap_or(UTF_8), self.column.as_deref());
        let read = || Roster::read(&fs::read(file)?, Form { encoding, delimiter: self.delimiter, heading });
        let roster = read().with_context(|| format!("no link was made from {}", file.display()))?;
        let (column, names) = (&roster.headings[roster.column], counted(roster.rows.len(), "name"));
        eprintln!("The column \"{column}\", which begins on line {}, has {names}.", roster.line);
        if self.dry_run {
            return roster.rows.iter().try_for_each(|row| say(&row[roster.column]));
        }
        // Not an `io::Error`, of which a closed pipe counts as success.
        let lost =
            |error| anyhow!("links could not be written ({error}): `cobble account sign-in-link` makes new ones");
        let failed = print_with_links(&roster, make).map_err(lost)?;
        let advice = "see the column \"problem\". For an account that exists, use `cobble account sign-in-link`";
        ensure!(failed == 0, "{} got no link: {advice}", counted(failed, "row"));
        Ok(())
    }
}

/// Prints links soon after they exist, since they are shown only once. Returns how many rows got none.
fn print_with_links(
    roster: &Roster,
    make: impl Fn(&str) -> Result<MemberLink, ClientError> + Sync,
) -> csv::Result<usize> {
    // By this mark spreadsheets know UTF-8.
    write!(io::stdout(), "\u{feff}")?;
    let (mut out, mut failed) = (csv::WriterBuilder::new().delimiter(roster.delimiter).from_writer(io::stdout()), 0);
    // In a file that was printed here, the new links replace those that they end.
    let at = roster.headings.windows(2).position(|some| some == &ADDED[..2]).unwrap_or(roster.headings.len());
    let replaced = roster.headings[at..].iter().zip(ADDED).take_while(|(heading, added)| heading == added).count();
    let with = |row: &[String], added: [String; 3]| [&row[..at], &added, &row[at + replaced..]].concat();
    out.write_record(with(&roster.headings, ADDED.map(String::from)))?;
    out.flush()?;
    for rows in roster.rows.chunks(AT_ONCE) {
        thread::scope(|threads| {
            let making: Vec<_> = rows.iter().map(|row| threads.spawn(|| make(&row[roster.column]))).collect();
            for (row, making) in rows.iter().zip(making) {
                let made = making.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                failed += usize::from(made.is_err());
                let added = match made {
                    Ok(MemberLink { link, expires, .. }) => [link, expires, String::new()],
                    Err(problem) => [String::new(), String::new(), problem.to_string()],
                };
                out.write_record(with(row, added))?;
                out.flush()?;
            }
            csv::Result::Ok(())
        })?;
    }
    Ok(failed)
}
