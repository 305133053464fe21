//! Setting aside what a folder's former node has left, so that `init` always makes a new node.
//!
//! With the old key and the old contacts, the new node would still belong to the former one's cluster. The files are
//! moved and not deleted, since a `meta/` on a disk that is only unmounted is of no use without its key.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

/// Whether a file of this name says who a node is, whom it trusts, or what share it asks for.
fn is_identity(name: &str) -> bool {
    let is_of_a_trust_list = name.strip_prefix("peers-").is_some_and(|number| number.parse::<u8>().is_ok());
    is_of_a_trust_list || ["node.key", "admin.token", "peers", "trust-list.toml", crate::share::FILE].contains(&name)
}

/// Moves those files into a new folder inside `folder`, which it returns. `None` if there are none.
pub fn set_aside(folder: &Path) -> io::Result<Option<PathBuf>> {
    let mut names = fs::read_dir(folder)?.map(|file| Ok(file?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| name.to_str().is_some_and(is_identity));
    if names.is_empty() {
        return Ok(None);
    }
    let aside = folder.join(format!("former-node-{:08x}", rand::random::<u32>()));
    fs::DirBuilder::new().mode(0o700).create(&aside)?;
    names.iter().try_for_each(|name| fs::rename(folder.join(name), aside.join(name)))?;
    File::open(&aside)?.sync_all()?;
    File::open(folder)?.sync_all()?;
    Ok(Some(aside))
}
