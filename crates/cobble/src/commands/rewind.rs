//! `cobble rewind`, a member's command. It speaks S3 with the member's key, and needs no node's folder.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use cobble_admin::{
    api::Store,
    words::{counted, date, size},
};
use cobble_import::Fault;
use cobble_objects::{Acl, Date};
use cobble_remote::{Change, Rewind as Bucket};
use futures::{StreamExt, stream};
use jiff::{Span, Timestamp, Zoned, civil::DateTime};

use super::{Consent, import::profile::credentials, say, spinner};

const AT_ONCE: usize = 16;
/// Listings show whole seconds, and nodes' clocks differ a little. The changes must be dated after all that they hide.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Rewind {
    /// A bucket, or a folder in one, as in `ada-photos/2027`
    #[arg(value_name = "BUCKET[/FOLDER]")]
    place: String,
    /// Such as `2 hours ago`, `2027-01-31 18:00` in this machine's time zone, or `2027-01-31T17:00:00Z`
    #[arg(long, value_name = "TIME")]
    to: String,
    /// Leave the files that did not exist then
    #[arg(long)]
    keep_new: bool,
    /// Let files be as public as their old versions are [default: none gets more public than it is now]
    #[arg(long)]
    public: bool,
    /// The cluster's address. Your key comes from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from a profile of the AWS CLI
    #[arg(long, value_name = "URL", env = "AWS_ENDPOINT_URL")]
    endpoint_url: String,
    /// The profile that has the key [default: AWS_PROFILE, or `default`]
    #[arg(long)]
    profile: Option<String>,
    /// Only show what would be done
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
}

pub(super) fn parse_time(text: &str, now: &Zoned) -> Result<Date> {
    // A date of this kind would pass over a zone in brackets.
    let local = || match text.contains('[') {
        true => text.parse::<Zoned>().ok(),
        false => text.parse::<DateTime>().ok()?.to_zoned(now.time_zone().clone()).ok(),
    };
    let past = || now.checked_add(text.parse::<Span>().ok().filter(|span| span.is_negative())?).ok();
    let time = text.parse::<Timestamp>().ok().or_else(|| Some(local().or_else(past)?.timestamp()));
    let time =
        time.with_context(|| format!("{text:?} is no time: write it as in `2 hours ago` or `2027-01-31 18:00`"))?;
    ensure!(time <= now.timestamp(), "{time} has not come yet");
    Ok(Date::from_seconds(time.as_second().try_into().unwrap_or(0)))
}

fn describe(Change { key, now, then, acl }: &Change) -> String {
    let open = match acl {
        Acl::Private => "",
        Acl::AuthenticatedRead => ", open to all members",
        Acl::PublicRead | Acl::PublicReadWrite => ", public",
    };
    match (now, then) {
        (_, None) => format!("delete {key:?}, which did not exist then"),
        (None, Some(then)) => format!("bring back {key:?} of {}{open}", date(then.modified)),
        (Some(_), Some(then)) => format!("replace {key:?} by its version of {}{open}", date(then.modified)),
    }
}

impl Rewind {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.rewind())
    }

    async fn rewind(&self) -> Result<()> {
        let (time, place) = (parse_time(self.to.trim(), &Zoned::now())?, self.place.trim_start_matches("s3://"));
        let (name, folder) = place.split_once('/').unwrap_or((place, ""));
        let prefix = if folder.is_empty() || folder.ends_with('/') { folder.into() } else { format!("{folder}/") };
        let store = Store { url: self.endpoint_url.clone(), ..credentials(self.profile.as_deref())? };
        let bucket = Bucket::new(store.into(), name, self.public).map_err(anyhow::Error::msg)?;
        bucket.check_versioning().await?;
        let progress = spinner("Listing");
        let mut plan = bucket.plan(&prefix, time).await?;
        drop(progress);
        let latest = plan
            .latest
            .with_context(|| format!("{name}/{prefix} has no file, and no older version; check its name"))?;
        plan.changes.retain(|it| it.then.is_some() || !self.keep_new);
        for key in &plan.narrower {
            let _ = say(format!("keep {key:?} closed, though its old version is open to others; --public opens it"));
        }
        if plan.changes.is_empty() {
            let nothing = if plan.narrower.is_empty() { "Nothing" } else { "Nothing else" };
            return say(format!("{nothing} differs from {}.", date(time)));
        }
        let shown = plan.changes.iter().try_for_each(|it| say(describe(it)));
        ensure!(shown.is_ok() || self.dry_run, "nothing was changed, since nothing reads this command's output");
        let copies = Vec::from_iter(plan.changes.iter().filter_map(|it| Some(it.then.as_ref()?.size)));
        let (room, deleted) = (size(copies.iter().sum()), plan.changes.len() - copies.len());
        let open = plan.changes.iter().filter(|it| it.acl != Acl::Private).count();
        let open = if open > 0 { format!(" ({open} open to others)") } else { String::new() };
        let extent = format!(
            "restores {}{open}, which takes {room} of the quota, and deletes {deleted}",
            counted(copies.len(), "file")
        );
        if self.dry_run {
            return say(format!("Going back to {} {extent}.", date(time)));
        }
        self.consent.ask(&format!("Going back to {} {extent}. Go ahead?", date(time)))?;
        let _ = say(format!("To undo this, run it with --to {} --public", date(latest)));
        tokio::time::sleep(PAUSE).await;
        bucket.check_versioning().await?;

        let (progress, mut left) = (spinner(""), 0);
        let make = async |change: &Change| (change.key.clone(), bucket.make(change).await.map(|it| it == change.acl));
        let mut outcomes = stream::iter(&plan.changes).map(make).buffer_unordered(AT_ONCE).enumerate();
        while let Some((done, (key, outcome))) = outcomes.next().await {
            progress.set_message(format!("{} of {}", done + 1, plan.changes.len()));
            if let Err(Fault::Unfit(cause)) = outcome {
                left += 1;
                progress.suspend(|| eprintln!("left {key:?}: {}", cause.replace(char::is_control, " ")));
            } else if !outcome.map_err(|fault| anyhow!("it stopped at {key:?}, and can be run again: {fault}"))? {
                progress
                    .suspend(|| eprintln!("{key:?} is back without its ACL, which was refused or has been narrowed"));
            }
        }
        drop(progress);
        ensure!(left == 0, "{left} of {} could not be changed, as listed", counted(plan.changes.len(), "file"));
        say(format!("Changed {}.", counted(plan.changes.len(), "file")))
    }
}

#[test]
fn a_time_is_read_in_the_local_zone_unless_it_names_another() {
    let now = "2027-01-31T18:00:00+01:00[+01:00]".parse().unwrap();
    for text in [
        "2 hours ago",
        "2h ago",
        "2027-01-31 16:00",
        "2027-01-31T15:00:00Z",
        "2027-01-31T10:00-05:00",
        "2027-01-31 15:00[UTC]",
    ] {
        assert_eq!(date(parse_time(text, &now).unwrap()), "2027-01-31T15:00:00Z", "{text}");
    }
    assert_eq!(date(parse_time("2027-01-31", &now).unwrap()), "2027-01-30T23:00:00Z");
    for text in ["", "2 hours", "01/02/2027", "2027-01-31 18:01", "yesterday", "2027-01-31 10:00[No/Where]"] {
        assert!(parse_time(text, &now).is_err(), "{text}");
    }
}
