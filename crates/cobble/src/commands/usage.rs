//! Every account's usage and traffic.

use anyhow::{Result, ensure};
use cobble_admin::{
    Client,
    api::{AccountUsage, Amount, UsageReport},
    escaped,
    words::{counted, size},
};

use super::{
    accounts::amounts,
    changes::tell_of_silence,
    list, spinner, table,
    text::{ListOutput, printable},
};

const COLUMNS: [&str; 14] = [
    "account",
    "id",
    "state",
    "buckets",
    "bytes",
    "objects",
    "count",
    "quota_bytes",
    "quota_objects",
    "month",
    "uploads",
    "uploaded_bytes",
    "downloads",
    "downloaded_bytes",
];

#[derive(clap::Args)]
pub struct Usage {
    /// Of the traffic, such as 2027-01 [default: the present one]
    #[arg(long)]
    month: Option<String>,
    #[command(flatten)]
    output: ListOutput,
}

impl Usage {
    pub fn run(self, client: &Client) -> Result<()> {
        let progress = spinner("Counting every account's objects");
        let query = self.month.map(|month| format!("?month={}", escaped(&month))).unwrap_or_default();
        let report: UsageReport = list(&client.without_time_limit(), &format!("usage{query}"))?;
        drop(progress);
        let UsageReport { month, items, silent_nodes } = &report;
        self.output.print(&report, (COLUMNS, items.iter().map(|it| cells(it, month))), || {
            let [up, down] = ["UPLOADED", "DOWNLOADED"].map(|what| format!("{what} IN {month}"));
            table(["ACCOUNT", "STATE", "HOLDS", "MAY HOLD", &up, &down], items.iter().map(row))
        })?;
        tell_of_silence("The uploads and downloads of", silent_nodes);
        let uncounted = items.iter().filter(|it| it.bytes.is_none()).count();
        ensure!(uncounted == 0, "{} could not be counted: see `cobble doctor`", counted(uncounted, "account"));
        Ok(())
    }
}

fn cells(it: &AccountUsage, month: &str) -> [String; 14] {
    let number = |value: Option<u64>| value.map(|value| value.to_string()).unwrap_or_default();
    let count = match it.doubt.words().trim() {
        _ if it.bytes.is_none() => "not counted",
        "" => "exact",
        doubt => doubt,
    };
    [
        it.account.clone(),
        it.id.clone(),
        it.state.clone(),
        it.buckets.to_string(),
        number(it.bytes),
        number(it.objects),
        count.into(),
        number(it.quota.bytes),
        number(it.quota.objects),
        month.into(),
        it.uploads.to_string(),
        it.uploaded_bytes.to_string(),
        it.downloads.to_string(),
        it.downloaded_bytes.to_string(),
    ]
}

fn row(it: &AccountUsage) -> [String; 6] {
    let holds = match it.bytes {
        Some(_) => it.doubt.words().to_owned() + &amounts(Amount { bytes: it.bytes, objects: it.objects }),
        None => "not counted".into(),
    };
    let [up, down] = [(it.uploaded_bytes, it.uploads), (it.downloaded_bytes, it.downloads)]
        .map(|(bytes, requests)| format!("{} in {}", size(bytes), counted(requests, "request")));
    [printable(&it.account), it.state.clone(), holds, amounts(it.quota), up, down]
}
