//! Telling a disk that is not mounted from a new, empty one.
//!
//! Both show an empty folder. So for each folder of data that lies on a file system of its own, a **note** in the node's
//! folder names the mount point. A new disk is mounted there too, and an absent one is not.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Write},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{self, Path, PathBuf},
};

use cobble_model::id::short_hash;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// The kind of the error for an absent disk, which is no fault of that disk.
pub(crate) const NOT_MOUNTED: io::ErrorKind = io::ErrorKind::AddrNotAvailable;

/// Where one folder's disk was last mounted.
pub struct MountNote {
    file: PathBuf,
    node_folder: PathBuf,
    folder: PathBuf,
}

impl MountNote {
    pub fn of(folder: &Path, node_folder: &Path) -> Self {
        let (folder, node_folder) = (resolved(folder), resolved(node_folder));
        let file = node_folder.join(format!("mount-{:016x}", short_hash(&[folder.as_os_str().as_bytes()])));
        Self { file, node_folder, folder }
    }

    fn noted(&self) -> io::Result<Option<PathBuf>> {
        match fs::read(&self.file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => Ok(Some(OsString::from_vec(read?).into())),
        }
    }

    /// That of the file system on which the folder lies now, or would be made.
    fn mount_point(&self) -> &Path {
        let is_one = |path: &&Path| {
            statx(CWD, *path, AtFlags::empty(), StatxFlags::empty())
                .is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        };
        self.folder.ancestors().find(is_one).unwrap_or(Path::new("/"))
    }

    /// Fails if nothing is mounted where the folder's disk was.
    pub fn check(&self) -> io::Result<()> {
        let now = self.mount_point();
        match self.noted()?.filter(|noted| self.folder.starts_with(noted) && !now.starts_with(noted)) {
            None => Ok(()),
            Some(noted) => Err(io::Error::new(
                NOT_MOUNTED,
                format!(
                    "its disk is not mounted at {}; mount it or a new one there, or delete {} to use the bare folder",
                    noted.display(),
                    self.file.display()
                ),
            )),
        }
    }

    /// Call it whenever the folder is taken into use. A full disk must not prevent that, so a failure is only logged.
    pub fn renew(&self) {
        let now = self.mount_point();
        if self.node_folder.starts_with(now) {
            self.forget();
        } else if self.noted().ok().flatten().as_deref() != Some(now)
            && let Err(error) = self.write(now)
        {
            tracing::warn!("cannot write {}: {error}", self.file.display());
        }
    }

    fn write(&self, mount_point: &Path) -> io::Result<()> {
        let mut file = File::create(&self.file)?;
        file.write_all(mount_point.as_os_str().as_bytes())?;
        file.sync_all()?;
        File::open(&self.node_folder)?.sync_all()
    }

    pub fn forget(&self) {
        let _ = fs::remove_file(&self.file);
    }
}

/// The path without links, as far as it exists.
fn resolved(path: &Path) -> PathBuf {
    let path = path::absolute(path).unwrap_or(path.into());
    let from =
        |start: &Path| Some(fs::canonicalize(start).ok()?.iter().chain(path.strip_prefix(start).ok()?).collect());
    path.ancestors().find_map(from).unwrap_or(path)
}
