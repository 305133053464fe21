//! A node's folder. Its files say who the node is and where its cluster is; its two folders hold what the cluster can
//! refill. So deleting `meta/` and `blocks/` is an empty disk, and nothing worse.

use std::{
    fs::{self, File},
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use cobble_admin::Client;
use cobble_cluster::{Contact, Generation, TrustList};
use cobble_model::Format;
use cobble_net::NodeKey;
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};

use crate::{
    files::{read_if_present, retrying, write_private},
    former,
    settings::Settings,
    spare_files, trust_list,
};

/// The folder that the package makes and its service runs from.
pub const SERVICE_FOLDER: &str = "/var/lib/cobble";
/// What `init` makes. Each holds secrets or members' data.
pub const PRIVATE: [&str; 5] = ["cobble.toml", "node.key", "admin.token", "meta", "blocks"];
/// What a new label has. It says nothing, so the store decides whether the folder is too old.
const FIRST_LABEL: Format = Format(7);
const ROOT: u32 = 0;
/// All that a new file system holds.
const MADE_BY_MKFS: &str = "lost+found";

#[derive(Clone, clap::Args)]
pub struct Folder {
    /// The node's folder
    #[arg(long = "dir", value_name = "DIR", env = "COBBLE_DIR", default_value = SERVICE_FOLDER, global = true)]
    path: PathBuf,
}

/// What `meta/label.toml` says about the data beside it. Later formats may add fields, but keep these.
///
/// It is read before anything else, so the other files under `meta/` and `blocks/` may take a new form only once it
/// names the format that brought that form.
#[derive(Clone, Serialize, Deserialize)]
struct Label {
    format: u32,
    node: String,
    /// The same again, so that a flipped bit does not pass for another format or another node.
    copy: Option<Box<Label>>,
}

#[derive(Serialize, Deserialize)]
struct Peer {
    id: String,
    addresses: Vec<String>,
    /// Where its packets last came from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seen: Option<SocketAddr>,
}

impl Folder {
    pub fn new(path: PathBuf) -> Self {
        Self { path }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn meta(&self) -> PathBuf {
        self.path.join("meta")
    }

    pub fn rows(&self) -> PathBuf {
        self.meta().join("rows")
    }

    pub fn blocks(&self) -> PathBuf {
        self.path.join("blocks")
    }

    fn settings_file(&self) -> PathBuf {
        self.path.join("cobble.toml")
    }

    pub fn exists(&self) -> Result<bool> {
        match self.settings_file().try_exists() {
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(false),
            found => found.with_context(|| format!("cannot read {}", self.path.display())),
        }
    }

    /// Makes a new node. The settings are written last, so an interrupted `init` can be run again. One that `joins` may
    /// find a dead node's blocks in `blocks/`.
    pub fn create(&self, settings: &str, joins: bool) -> Result<()> {
        ensure!(
            !self.exists()?,
            "{} already holds a node: choose another --dir, or run `cobble join`",
            self.path.display()
        );
        for folder in [self.meta(), self.blocks()] {
            create_private(&folder)?;
            let mut files = fs::read_dir(&folder).with_context(|| format!("cannot read {}", folder.display()))?;
            ensure!(
                joins && folder == self.blocks()
                    || files.all(|file| file.is_ok_and(|file| file.file_name() == MADE_BY_MKFS)),
                "{} holds data: if the node has lost its cobble.toml, copy another node's and correct the zone, the \
                 capacity and the addresses; for a new node, choose another --dir, or empty this one, but keep blocks/ if it joins the same cluster",
                folder.display()
            );
        }
        let _alone = self.lock()?;
        let aside = former::set_aside(&self.path);
        if let Some(aside) = aside.with_context(|| format!("cannot write to {}", self.path.display()))? {
            eprintln!(
                "The key and the contacts of this folder's former node are now in {}. Delete that, unless its meta/ may yet be needed.",
                aside.display()
            );
        }
        let key_file = self.path.join("node.key");
        NodeKey::generate().save(&key_file).with_context(|| format!("cannot write {}", key_file.display()))?;
        self.ensure_admin_token()?;
        write_private(&self.settings_file(), settings)?;
        self.hand_to_owner()
    }

    /// After `sudo cobble init` in the folder that the package made, the files must belong to the service's user.
    fn hand_to_owner(&self) -> Result<()> {
        let owner = fs::metadata(&self.path)?;
        for path in PRIVATE.map(|name| self.path.join(name)) {
            if fs::symlink_metadata(&path).is_ok_and(|file| file.uid() == ROOT) && owner.uid() != ROOT {
                std::os::unix::fs::lchown(&path, Some(owner.uid()), Some(owner.gid()))
                    .with_context(|| format!("cannot give {} to its folder's owner", path.display()))?;
            }
        }
        Ok(())
    }

    pub fn settings(&self) -> Result<Settings> {
        let file = self.settings_file();
        let bytes = match fs::read(&file) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                bail!(
                    "{} holds no node: name its folder with --dir, or make one with `cobble init`",
                    self.path.display()
                )
            }
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                bail!("cannot read {} ({error}): run this as the folder's owner, or with sudo", file.display())
            }
            Err(error) => bail!("cannot read {} ({error}): check the file and its disk", file.display()),
        };
        let text = str::from_utf8(&bytes).map_err(|error| {
            let line = bytes[..error.valid_up_to()].split(|&byte| byte == b'\n').count();
            anyhow::anyhow!("line {line} is not in UTF-8: save the file in that encoding")
        });
        text.and_then(Settings::parse).with_context(|| format!("correct {}", file.display()))
    }

    /// Replaces the settings by what `edit` makes of their text, if that is valid.
    pub fn edit_settings(&self, edit: impl FnOnce(&str) -> String) -> Result<()> {
        spare_files::replace(&self.settings_file(), &self.try_settings(edit)?)?;
        self.hand_to_owner()
    }

    /// The same, but it only returns the text.
    pub fn try_settings(&self, edit: impl FnOnce(&str) -> String) -> Result<String> {
        let file = self.settings_file();
        let text = edit(&fs::read_to_string(&file)?);
        Settings::parse(&text).with_context(|| format!("cannot change {}: edit it by hand", file.display()))?;
        Ok(text)
    }

    pub fn key(&self) -> Result<NodeKey> {
        let file = self.path.join("node.key");
        NodeKey::load(&file)
            .with_context(|| format!("restore {}, or join a new node with `cobble init`", file.display()))
    }

    /// Deleting the file and restarting the node makes a new token.
    pub fn ensure_admin_token(&self) -> Result<String> {
        let file = self.path.join("admin.token");
        if !file.try_exists().with_context(|| format!("cannot read {}", file.display()))? {
            write_private(&file, &format!("{}\n", HEXLOWER.encode(&rand::random::<[u8; 24]>())))?;
        }
        self.admin_token()
    }

    fn admin_token(&self) -> Result<String> {
        let file = self.path.join("admin.token");
        let advice = || format!("delete {} and restart the node to get a new admin token", file.display());
        let token = fs::read_to_string(&file).with_context(advice)?.trim().to_owned();
        ensure!(token.len() >= 16, "the admin token is too short: {}", advice());
        Ok(token)
    }

    /// A client of the node that runs from this folder.
    pub fn client(&self) -> Result<Client> {
        let operator = ["COBBLE_OPERATOR", "SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
        Ok(Client::new(reachable(self.settings()?.admin_listen), self.admin_token()?, &operator.unwrap_or_default()))
    }

    fn lock(&self) -> Result<File> {
        let lock = File::open(&self.path)?;
        ensure!(lock.try_lock().is_ok(), "a node already runs from {}: stop it first", self.path.display());
        Ok(lock)
    }

    /// Readies the folder for serving, and keeps other processes out for as long as the returned file is open.
    /// Also returns the format on its label.
    pub fn claim(&self, key: &NodeKey, newest: Format) -> Result<(File, Format)> {
        let lock = self.lock()?;
        for folder in [self.meta(), self.blocks()] {
            create_private(&folder)?;
        }
        spare_files::keep_beside(&self.settings_file());
        let (file, node) = (self.label_file(), key.id().to_string());
        let label = match retrying(|| read_if_present(&file)) {
            Ok(bytes) => bytes.and_then(|bytes| toml::from_slice::<Label>(&bytes).ok()),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => bail!(error),
            Err(error) => {
                tracing::warn!("{error}, and writes it anew; check this disk");
                None
            }
        };
        // A damaged label is no reason to give up the data beside it. The store knows its format too.
        let format_of = |label: &Label| u8::try_from(label.format).map(Format).ok();
        let is_own = |label: &Label| {
            format_of(label).is_some_and(|it| (FIRST_LABEL..=Format::NEWEST).contains(&it)) && label.node == node
        };
        let is_damaged = |label: &Label| {
            let differs = |copy: &&Label| (copy.format, &copy.node) != (label.format, &label.node);
            label.copy.as_deref().filter(differs).is_some_and(|copy| is_own(copy) || is_own(label))
        };
        let Some(label) = label.filter(|label| !is_damaged(label)) else {
            return self.write_label(node, FIRST_LABEL).map(|()| (lock, FIRST_LABEL));
        };
        let start_empty = "delete meta/ and keep blocks/, and the node refills from the cluster";
        let Some(format) = format_of(&label).filter(|format| (FIRST_LABEL..=newest).contains(format)) else {
            let advice = match label.format < u32::from(Format::OLDEST.0) {
                true => {
                    "install the releases one at a time, and let the cluster switch its format after each. If the cluster \
                     has switched without this node, move meta/ away and keep blocks/, and the node refills from the cluster"
                }
                false => "the cluster has switched to it, so install the newer release again",
            };
            bail!(
                "the data in {} has disk format {}, and this release reads only formats {} to {newest}: {advice}",
                self.path.display(),
                label.format,
                Format::OLDEST
            );
        };
        ensure!(
            label.node == node,
            "{} belongs to node {}: restore its node.key, or {start_empty}",
            self.meta().display(),
            label.node
        );
        Ok((lock, format))
    }

    fn label_file(&self) -> PathBuf {
        self.meta().join("label.toml")
    }

    pub fn write_label(&self, node: String, format: Format) -> Result<()> {
        let label = Label { format: format.0.into(), node, copy: None };
        write_private(&self.label_file(), &toml::to_string(&Label { copy: Some(label.clone().into()), ..label })?)
    }

    fn trust_list_file(&self) -> PathBuf {
        self.path.join("trust-list.toml")
    }

    pub fn trust_list(&self) -> Result<Option<TrustList>> {
        let file = self.trust_list_file();
        let read = || read_if_present(&file)?.map(|bytes| trust_list::parse(str::from_utf8(&bytes)?)).transpose();
        read().with_context(|| format!("copy {} from another node", file.display()))
    }

    pub fn save_trust_list(&self, text: &str) -> Result<()> {
        let (file, owner) = (self.trust_list_file(), fs::metadata(&self.path)?);
        write_private(&file, text)?;
        Ok(std::os::unix::fs::lchown(file, Some(owner.uid()), None)?)
    }

    pub fn generation(&self) -> Result<Generation> {
        Ok(self.settings()?.origin()?.generation(self.trust_list()?.as_ref()))
    }

    /// Each trust list starts a new file, so that no node which it leaves out is ever a contact again.
    fn peers_file(&self, trust_list: Option<&TrustList>) -> PathBuf {
        self.path.join(trust_list.map_or("peers".into(), |trust_list| format!("peers-{}", trust_list.number)))
    }

    /// The other nodes, and where each was last seen. They are only hints, so a damaged line is skipped.
    pub fn peers(&self) -> Result<Vec<(Contact, Option<SocketAddr>)>> {
        let trust_list = self.trust_list()?;
        let contact = |line| {
            let peer: Peer = serde_json::from_slice(line).ok()?;
            Some((Contact { id: peer.id.parse().ok()?, addresses: peer.addresses }, peer.seen))
        };
        Ok(match retrying(|| read_if_present(&self.peers_file(trust_list.as_ref())))? {
            Some(bytes) => bytes.split(|&byte| byte == b'\n').filter_map(contact).collect(),
            None => trust_list.iter().flat_map(|list| &list.nodes).map(|node| (node.into(), None)).collect(),
        })
    }

    pub fn save_peers(&self, trust_list: Option<&TrustList>, peers: &[(Contact, Option<SocketAddr>)]) -> Result<()> {
        let line = |(peer, seen): &(Contact, _)| {
            serde_json::to_string(&Peer { id: peer.id.to_string(), addresses: peer.addresses.clone(), seen: *seen })
        };
        let lines = peers.iter().map(|peer| Ok(line(peer)? + "\n")).collect::<Result<String>>()?;
        write_private(&self.peers_file(trust_list), &lines)
    }
}

fn create_private(folder: &Path) -> Result<()> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
        .with_context(|| format!("cannot create {}", folder.display()))
}

/// Where this machine reaches a port that listens on `address`.
fn reachable(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}
