//! Where an export lies, and its passphrase.

use std::{
    env, fs,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use cobble_admin::{api::Store, words::date};
use cobble_export::{Export, Manifest, Shelf};
use cobble_remote::{Folder, split_url};
use tokio::runtime::Runtime;

use super::profile::credentials;

/// For an address that names no bucket.
const DEFAULT_BUCKET: &str = "cobble-export";

/// A folder is lent to the node for as long as this lives.
pub struct Place {
    /// As people know it.
    pub name: String,
    /// As the node reaches it.
    pub store: Store,
    pub shelf: Arc<dyn Shelf>,
    pub runtime: Runtime,
}

/// Whether it is the address of a whole store, and not of an export.
pub fn is_a_store(text: &str) -> bool {
    text.contains("://") && split_url(text).1.is_empty()
}

impl Place {
    pub fn new(text: &str, profile: Option<&str>) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        if text.contains("://") {
            let (url, path) = split_url(text);
            ensure!(
                !url.contains('@'),
                "an address takes no user or password: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            );
            ensure!(url.starts_with("http"), "give the address as https://HOST/BUCKET, with the store's host");
            let name = format!("{url}/{}", if path.is_empty() { DEFAULT_BUCKET } else { path });
            let store = Store { url: name.clone(), ..credentials(profile)? };
            let shelf = cobble_remote::shelf(store.clone().into()).map_err(anyhow::Error::msg)?;
            return Ok(Self { name, store, shelf, runtime });
        }
        let path = std::path::absolute(text).context("name a folder, or an address such as https://HOST/BUCKET")?;
        let shelf = Arc::new(Folder::new(&path));
        let lent = runtime.block_on(cobble_remote::lend(shelf.clone())).context("cannot listen on the loopback")?;
        let store = Store {
            url: lent.url,
            access_key_id: lent.access_key_id,
            secret_access_key: lent.secret_access_key,
            session_token: lent.session_token,
            ..Store::default()
        };
        Ok(Self { name: path.display().to_string(), store, shelf, runtime })
    }

    pub fn open(&self) -> Result<Export> {
        let advice = "for a live store give its address, as in https://HOST, with no bucket";
        let found = self.runtime.block_on(Export::open(self.shelf.clone()))?;
        found.with_context(|| format!("there is no export at {}; {advice}", self.name))
    }

    /// The run to restore, which it names on standard error.
    pub fn choose(&self, run: Option<u32>) -> Result<Manifest> {
        let manifest = self.runtime.block_on(self.open()?.manifest(run))?;
        eprintln!("From run {}, which began at {}.", manifest.run, manifest.began.map(date).unwrap_or_default());
        Ok(manifest)
    }
}

#[derive(clap::Args)]
pub struct Passphrase {
    /// A file of one line, with the export's passphrase [default: COBBLE_PASSPHRASE, or else it asks]
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

/// The same words give the same passphrase, whichever editor has saved them.
fn in_file(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    let is_plain = !is_malformed && !text.trim().is_empty() && !text.trim().contains(char::is_control);
    ensure!(is_plain, "{} must have one line in UTF-8, which is the passphrase", path.display());
    Ok(text.into())
}

impl Passphrase {
    /// Spaces at its ends do not count. `None` if it was not given.
    pub fn given(&self) -> Result<Option<String>> {
        let text = match &self.passphrase_file {
            Some(path) => Some(in_file(path)?),
            None => env::var("COBBLE_PASSPHRASE").ok().filter(|it| !it.is_empty()),
        };
        Ok(text.map(|it| it.trim().to_owned()))
    }

    /// A new one is asked for twice.
    pub fn get(&self, is_new: bool) -> Result<String> {
        if let Some(given) = self.given()? {
            return Ok(given);
        } else if !io::stdin().is_terminal() || !io::stderr().is_terminal() {
            bail!("the accounts' secrets need a passphrase: give --passphrase-file, or set COBBLE_PASSPHRASE");
        }
        let ask = |question: &str| {
            eprint!("{question}: ");
            console::Term::stderr().read_secure_line().map(|it| it.trim().to_owned())
        };
        let typed = ask("The export's passphrase")?;
        ensure!(!is_new || ask("Once more")? == typed, "the two differ, so nothing was done");
        Ok(typed)
    }
}

/// Buckets need no passphrase, but one that is given shows whether their run is genuine.
#[derive(clap::Args)]
pub struct Signature {
    /// Refuse a run of an export that was not signed with the passphrase in this file [default: COBBLE_PASSPHRASE, if it is set]
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Take such a run all the same, as after an export with --no-accounts
    #[arg(long)]
    unsigned: bool,
}

impl Signature {
    /// The run has no say in this, since it may be forged.
    pub fn passphrase(&self) -> Result<Option<String>> {
        Ok(Passphrase { passphrase_file: self.passphrase_file.clone() }.given()?.filter(|_| !self.unsigned))
    }
}
