//! Searching every node's log of changes.

use std::{net::IpAddr, time::Duration};

use anyhow::{Result, ensure};
use cobble_admin::{
    Client,
    api::{self, ObjectChange, SilentNode},
    escaped,
    words::{exact_date, listed, short},
};
use jiff::Zoned;

use super::{
    rewind::parse_time,
    spinner, table,
    text::{ListOutput, printable},
};

const COLUMNS: [&str; 14] = [
    "time",
    "bucket",
    "key",
    "version",
    "action",
    "outcome",
    "via",
    "account",
    "account_id",
    "access_key_id",
    "address",
    "forwarded_for",
    "node",
    "zone",
];

#[derive(clap::Args)]
pub struct Changes {
    /// BUCKET, or BUCKET/KEY. The start of a key will do
    place: Option<String>,
    /// Only what this account or this access key has signed
    #[arg(long)]
    account: Option<String>,
    /// Only what came from this IP address
    #[arg(long)]
    address: Option<IpAddr>,
    /// Such as "2 hours ago" or "2027-01-31 18:00"
    #[arg(long)]
    since: Option<String>,
    /// The same for the end
    #[arg(long)]
    until: Option<String>,
    /// How many to show, the latest first
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    output: ListOutput,
}

impl Changes {
    pub fn run(self, client: &Client) -> Result<()> {
        let progress = spinner("Searching every node's log");
        let found = self.search(client)?;
        drop(progress);
        ensure!(
            found.kept_seconds > 0,
            "the log of changes is off: `cobble settings unset keep_changes_for` starts it"
        );
        self.output.print(&found, (COLUMNS, found.items.iter().map(cells)), || {
            if found.items.is_empty() {
                let kept = humantime::format_duration(Duration::from_secs(found.kept_seconds));
                return format!("No such change was found. The logs go back {kept} at most.");
            }
            table(["WHEN", "ACT", "OBJECT", "WHO", "FROM", "AT NODE"], found.items.iter().map(row))
        })?;
        found.gaps.iter().for_each(|gap| eprintln!("{gap}"));
        tell_of_silence("Changes that were made through", &found.silent_nodes);
        if found.next.is_some() {
            eprintln!("There are earlier ones. Narrow the search, or raise --limit.");
        }
        Ok(())
    }

    fn search(&self, client: &Client) -> Result<api::Changes> {
        let time = |text: &Option<String>| text.as_ref().map(|it| parse_time(it.trim(), &Zoned::now())).transpose();
        let (since, until) = (time(&self.since)?, time(&self.until)?);
        ensure!(since.zip(until).is_none_or(|(since, until)| since < until), "--since must be earlier than --until");
        let place = self.place.as_deref().unwrap_or_default().trim_start_matches("s3://");
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let page = |until: Option<String>, limit: usize| {
            let parameters = [
                ("bucket", Some(bucket.into())),
                ("prefix", Some(prefix.into())),
                ("account", self.account.clone()),
                ("address", self.address.map(|address| address.to_string())),
                ("since", since.map(exact_date)),
                ("until", until),
            ];
            let query =
                parameters.into_iter().filter_map(|(name, value)| Some(format!("&{name}={}", escaped(&value?))));
            client.get::<api::Changes>(&format!("changes?limit={limit}{}", String::from_iter(query)))
        };
        let mut found = page(until.map(exact_date), self.limit as usize)?;
        while let (Some(next), room @ 1..) =
            (found.next.clone(), (self.limit as usize).saturating_sub(found.items.len()))
        {
            let more = page(Some(next), room)?;
            found.items.extend(more.items);
            found.silent_nodes.extend(more.silent_nodes);
            found.gaps.extend(more.gaps);
            found.next = more.next;
        }
        found.silent_nodes.sort();
        found.silent_nodes.dedup();
        found.gaps.sort();
        found.gaps.dedup();
        Ok(found)
    }
}

/// `what` is the start of a sentence that goes on with nodes.
pub(super) fn tell_of_silence(what: &str, nodes: &[SilentNode]) {
    for (is_too_old, why) in [(false, "did not answer"), (true, "run a release that keeps no record")] {
        let mut sites = std::collections::BTreeMap::<&str, Vec<&str>>::new();
        for node in nodes.iter().filter(|node| node.is_too_old == is_too_old) {
            sites.entry(&node.site).or_default().push(short(&node.id));
        }
        if !sites.is_empty() {
            let names = Vec::from_iter(sites.into_iter().map(|(site, ids)| format!("{} in {site}", listed(ids))));
            eprintln!("{what} these nodes are missing, since they {why}: {}.", names.join("; "));
        }
    }
}

fn cells(change: &ObjectChange) -> [String; 14] {
    let ObjectChange { time, bucket, key, version, action, outcome, via, account, account_id, access_key_id, .. } =
        change;
    let ObjectChange { address, forwarded_for, node, site, .. } = change;
    [
        time,
        bucket,
        key,
        version,
        action,
        outcome,
        via,
        account,
        account_id,
        access_key_id,
        address,
        forwarded_for,
        node,
        site,
    ]
    .map(String::clone)
}

fn row(change: &ObjectChange) -> [String; 6] {
    let ObjectChange { time, bucket, key, action, outcome, via, account, account_id, address, forwarded_for, .. } =
        change;
    let when = time.split_once('.').map_or(time.clone(), |(seconds, _)| format!("{seconds}Z"));
    let act = if outcome == "done" { action.clone() } else { format!("{action} (may have failed)") };
    let who = match [account, account_id].into_iter().find(|name| !name.is_empty()) {
        Some(name) => format!("{name} ({via})"),
        None => format!("({via})"),
    };
    let from = if forwarded_for.is_empty() { address.clone() } else { format!("{address}, says for {forwarded_for}") };
    let node = format!("{} in {}", short(&change.node), change.site);
    [when, act, format!("{bucket}/{key}"), who, from, node].map(|text| printable(&text))
}
