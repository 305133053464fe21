//! `cobble export`. The node writes a run. Listing, checking and deleting runs need no node.

use std::{
    collections::BTreeSet,
    os::unix::fs::{MetadataExt, lchown},
};

use anyhow::{Context, Result, ensure};
use cobble_admin::{
    api::{ExportRun, import::Summary},
    words::{counted, date, size},
};
use cobble_export::{Export as Files, Manifest};

use super::{
    Consent,
    import::{
        events::{Undone, follow, line_about},
        place::{Passphrase, Place},
        progress::Meter,
    },
    say, spinner, table,
};
use crate::{
    files::{read_checked, write_checked},
    folder::Folder,
};

/// In the node's folder: the paths to which it has exported.
const PLACES: &str = "exports";
const OF_A_RUN: [&str; 7] = ["buckets", "no_accounts", "new_passphrase", "full", "adopt", "keep_runs", "json"];

#[derive(clap::Args)]
pub struct Export {
    /// A folder, or a bucket of another S3 store, as in `https://s3.example.org/backups`. That store's key comes from
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from a profile of the AWS CLI
    #[arg(long, value_name = "FOLDER_OR_URL")]
    to: String,
    /// The profile that has the key [default: AWS_PROFILE, or `default`]
    #[arg(long)]
    profile: Option<String>,
    #[command(flatten)]
    passphrase: Passphrase,
    /// Use another passphrase from this run on. Earlier runs keep theirs
    #[arg(long)]
    new_passphrase: bool,
    /// Leave out accounts and settings, and so need no passphrase
    #[arg(long, conflicts_with_all = ["new_passphrase", "passphrase_file"])]
    no_accounts: bool,
    /// Write these buckets anew, as after --verify has found damage
    #[arg(long)]
    full: bool,
    /// Go on with an export after a restore, an accepted loss or an unsigned run, or begin one anew where there was one. With buckets named,
    /// give up what this cluster lacks of them
    #[arg(long)]
    adopt: bool,
    /// Afterwards delete all but this many runs, and what only the others have [default: keep all]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    keep_runs: Option<u32>,
    /// Only show the export's runs
    #[arg(long, conflicts_with_all = OF_A_RUN, conflicts_with = "verify")]
    list: bool,
    /// Only read all of the last run, or of this one, and name what is damaged
    #[arg(long, value_name = "RUN", conflicts_with_all = OF_A_RUN)]
    verify: Option<Option<u32>>,
    /// Print a line of JSON for each event, and nothing else
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    consent: Consent,
    /// [default: all]
    #[arg(value_name = "BUCKET")]
    buckets: Vec<String>,
}

fn line_of(Summary { bucket, is_new, counts, .. }: &Summary) -> Option<String> {
    let parts = [
        is_new.then(|| "new".to_owned()),
        (counts.copied > 0).then(|| format!("wrote {} ({})", counts.copied, size(counts.bytes))),
        (counts.updated > 0).then(|| format!("updated the tags, ACLs or locks of {}", counts.updated)),
        (counts.deleted > 0).then(|| format!("{} gone, and left to earlier runs", counts.deleted)),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten());
    (!parts.is_empty()).then(|| format!("{bucket}: {}", parts.join("; ")))
}

fn extent(it: &Manifest) -> String {
    let lacking = if it.lacking > 0 { format!(", and lacks {}", counted(it.lacking, "thing")) } else { String::new() };
    format!("{} with {} ({}){lacking}", counted(it.buckets, "bucket"), counted(it.versions, "version"), size(it.bytes))
}

async fn list(export: &Files) -> Result<()> {
    let (runs, mut rows) = (export.runs().await?, Vec::new());
    let row = |it: &Manifest, has| [it.run.to_string(), it.began.map(date).unwrap_or_default(), has];
    for &run in &runs {
        let manifest = export.manifest(Some(run)).await;
        rows.push(
            manifest
                .map_or_else(|fault| [run.to_string(), String::new(), fault.to_string()], |it| row(&it, extent(&it))),
        );
    }
    let unfinished = export.checkpoint(runs.last().copied()).await?;
    rows.extend(unfinished.map(|it| row(&it, "it has not ended, so it cannot be restored".into())));
    say(table(["RUN", "BEGAN", "HAS"], rows))
}

impl Export {
    pub fn run(self, folder: &Folder) -> Result<()> {
        let place = Place::new(&self.to, self.profile.as_deref())?;
        match self.verify {
            Some(run) => place.runtime.block_on(self.check(&place.open()?, run)),
            None if self.list => place.runtime.block_on(list(&place.open()?)),
            None => self.write(folder, &place),
        }
    }

    async fn check(&self, export: &Files, run: Option<u32>) -> Result<()> {
        let (manifest, progress, mut undone, mut read) =
            (export.manifest(run).await?, spinner("Reading"), Undone::default(), 0);
        let tell = |subject| {
            undone.note(&subject);
            let _ = progress.suspend(|| say(line_about(&subject)));
        };
        let note = |bytes| {
            read += bytes;
            progress.set_message(format!("Read {} of {}", size(read), size(manifest.bytes)));
        };
        export.verify(&manifest, tell, note).await?;
        drop(progress);
        undone.judge("cannot be restored; export the buckets that are listed with --full")?;
        if let Some(passphrase) = self.passphrase.given()? {
            say(format!(
                "The passphrase opens {}.",
                counted(export.members(&manifest, &passphrase).await?.count(), "account")
            ))?;
            export.require_signature(&manifest, &passphrase).await?;
        }
        say(format!("Run {} is intact. It has {}.", manifest.run, extent(&manifest)))
    }

    fn write(&self, folder: &Folder, place: &Place) -> Result<()> {
        let (client, runtime) = (folder.client()?.without_time_limit(), &place.runtime);
        let is_empty = runtime.block_on(Files::open(place.shelf.clone()))?.is_none();
        ensure!(
            !is_empty || self.adopt || !places(folder).contains(&place.name),
            "{} had an export, and has none now: mount its disk, or add --adopt to begin a new one there",
            place.name
        );
        let is_new = self.new_passphrase || is_empty;
        let request = ExportRun {
            secret_store: place.store.clone(),
            to: Some(place.name.clone()),
            buckets: self.buckets.clone(),
            passphrase: (!self.no_accounts).then(|| self.passphrase.get(is_new)).transpose()?,
            rekey: self.new_passphrase,
            full: self.full,
            adopt: self.adopt,
        };
        if let Some(count) = self.keep_runs {
            self.consent
                .ask(&format!("This deletes all but the last {} for good. Go ahead?", counted(count, "run")))?;
        }
        let export = runtime
            .block_on(Files::open_or_begin(place.shelf.clone()))
            .with_context(|| format!("cannot export to {}", place.name))?;
        if let Err(error) = remember(folder, place) {
            eprintln!("This node will not notice if that disk is missing: {error:#}");
        }
        let tell = |line| if self.json { Ok(()) } else { say(line) };
        let deleted = |(runs, files)| format!("Deleted {} and {}", counted(runs, "old run"), counted(files, "file"));
        let attempt =
            || follow(client.follow("exports", &request)?, ("export", Meter::without_total(), self.json), line_of);
        let undone = match (attempt(), self.keep_runs) {
            // Only now, or old runs would go on the very night that the new one fails.
            (Err(error), Some(count)) if cobble_remote::tells_of_a_full_store(&error.to_string()) => {
                let freed = runtime.block_on(export.keep_last(count as usize));
                let Some(freed) = freed.ok().filter(|&(_, files)| files > 0) else { return Err(error) };
                tell(format!("{} to make room.", deleted(freed)))?;
                attempt()?
            }
            (outcome, _) => outcome?,
        };
        let manifest = runtime.block_on(export.manifest(None))?;
        let told = tell(format!("Run {} at {} has {}.", manifest.run, place.name, extent(&manifest)));
        if let Some(passphrase) = &request.passphrase
            && let Err(fault) = runtime.block_on(export.require_signature(&manifest, passphrase))
        {
            eprintln!("warning: {fault}");
        }
        undone.judge("had to be skipped or written again; run it again once the cause is mended")?;
        let Some(count) = self.keep_runs else { return told };
        let freed = runtime.block_on(export.keep_last(count as usize)).context("old runs may still be there")?;
        tell(format!("{}.", deleted(freed)))
    }
}

fn places(folder: &Folder) -> BTreeSet<String> {
    read_checked(&folder.path().join(PLACES)).ok().flatten().unwrap_or_default()
}

/// A disk that is not mounted leaves an empty folder, which nothing else tells from a place for a first export.
fn remember(folder: &Folder, place: &Place) -> Result<()> {
    let (mut places, file) = (places(folder), folder.path().join(PLACES));
    if place.name != place.store.url && places.insert(place.name.clone()) {
        write_checked(&file, &places)?;
        lchown(&file, Some(folder.path().metadata()?.uid()), None)?;
    }
    Ok(())
}
