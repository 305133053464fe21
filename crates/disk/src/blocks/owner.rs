//! Whose the blocks in a folder are. The names of two empty files say so, since a name needs no room and cannot rot
//! apart from its folder.
//!
//! Invariant: a node opens no folder that another has open, or whose blocks are not known to be its cluster's. It would
//! find no reference to them, and free them.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use super::pack;
use crate::{
    MountNote,
    vfs::{Fs, REAL},
    watchdog::next_step,
};

const CLUSTER: &str = "cluster-";
const NODE: &str = "node-";

#[derive(Clone)]
pub struct Owner {
    pub cluster: u64,
    pub node: String,
    /// Where the notes of its mounts lie.
    pub node_folder: PathBuf,
    /// Whether blocks that name no cluster are this node's, as release 0.3 left them.
    pub has_unlabelled_blocks: bool,
}

/// The names of the files in the folder.
fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?
        .inspect(|_| next_step())
        .map(|file| Ok(file?.file_name().to_string_lossy().into_owned()))
        .collect()
}

/// What follows `kind` in the name of a file that is only a name. The folder may hold an operator's own files too.
pub(super) fn label<'a>(fs: Fs, folder: &Path, name: &'a str, kind: &str) -> io::Result<Option<&'a str>> {
    let rest = name.strip_prefix(kind).filter(|rest| rest.bytes().all(|it| it.is_ascii_hexdigit()));
    let Some(rest) = rest else { return Ok(None) };
    Ok(fs.is_empty_file(&folder.join(name))?.then_some(rest))
}

fn labels<'a>(folder: &Path, names: &'a [String], kind: &str) -> io::Result<Vec<&'a str>> {
    names.iter().filter_map(|name| label(REAL, folder, name, kind).transpose()).collect()
}

/// Whether the folder is known to name no cluster.
pub fn is_unlabelled(folder: &Path) -> bool {
    names_in(folder).is_ok_and(|names| labels(folder, &names, CLUSTER).is_ok_and(|found| found.is_empty()))
}

impl Owner {
    /// Labels the folder, and keeps other nodes out for as long as the returned file is open. The inner error says why
    /// the folder must be left alone.
    pub(super) fn claim(&self, folder: &Path) -> io::Result<Result<File, String>> {
        let mount = MountNote::of(folder, &self.node_folder);
        mount.check()?;
        fs::create_dir_all(folder)?;
        let (lock, path) = (File::open(folder)?, folder.display());
        if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(Err(format!("a running node is using {path}, or `data_disks` names it twice")));
        }
        let (names, own) =
            (names_in(folder)?, [format!("{CLUSTER}{:016x}", self.cluster), format!("{NODE}{}", self.node)]);
        let (clusters, nodes) = (labels(folder, &names, CLUSTER)?, labels(folder, &names, NODE)?);
        let packs: Vec<_> =
            names.iter().map(|name| folder.join(name)).filter(|it| pack::number(it).is_some()).collect();
        if !packs.is_empty() && !names.contains(&own[0]) {
            match clusters.first() {
                Some(other) => return Ok(Err(format!("{path} holds blocks of another cluster, {other}"))),
                None if self.has_unlabelled_blocks => {}
                None => {
                    let file = folder.join(&own[0]);
                    return Ok(Err(format!(
                        "{path} holds blocks and does not say whose; if they are this cluster's, run `touch {}`",
                        file.display()
                    )));
                }
            }
        }
        if let Some(other) = nodes.first().filter(|&&other| other != self.node && !packs.is_empty()) {
            tracing::warn!(
                "{path} holds blocks that node {other} left; this node takes up those that it turns out to need, and \
                 frees each of the others only once the cluster shows that it can do without"
            );
        }
        if !own.iter().all(|name| names.contains(name)) {
            let found = [(CLUSTER, &clusters), (NODE, &nodes)].into_iter();
            let found =
                Vec::from_iter(found.flat_map(|(kind, labels)| labels.iter().map(move |it| format!("{kind}{it}"))));
            let relabel = || {
                own.iter()
                    .try_for_each(|name| File::options().create(true).append(true).open(folder.join(name)).map(drop))?;
                found
                    .iter()
                    .filter(|name| !own.contains(name))
                    .try_for_each(|name| fs::remove_file(folder.join(name)))?;
                lock.sync_all()
            };
            // Blocks that are there can still be read, but none may be the first in a folder with the wrong label.
            relabel().or_else(|error| if packs.is_empty() { Err(error) } else { Ok(()) })?;
        }
        mount.renew();
        Ok(Ok(lock))
    }
}
