//! Telling a disk that is not mounted from a new, empty one.
//!
//! Both show an empty folder. So for each folder of data that lies on a file system of its own, a **note** in the node's
//! folder names the mount point. A new disk is mounted there too, and an absent one is not.
//!
//! The folder on the disk gets a **token**, a copy of the note. Data that is copied off the disk takes that along, and may be
//! used without the mount. What lay beneath the mount point from before has none, or another.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Write},
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        fs::MetadataExt,
    },
    path::{self, Path, PathBuf},
};

use cobble_model::id::short_hash;
use rustix::{
    fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx},
    io::Errno,
};

use crate::vfs::unless_missing;

/// The kind of the error for an absent disk, which is no fault of that disk.
pub(crate) const NOT_MOUNTED: io::ErrorKind = io::ErrorKind::AddrNotAvailable;

/// In a note, it goes before a mount point that has a device of its own. A bind mount of an absent disk's bare folder has not.
const OWN_DEVICE: &[u8] = b"device at ";

/// Where one folder's disk was last mounted.
pub struct MountNote {
    file: PathBuf,
    node_folder: PathBuf,
    folder: PathBuf,
    /// The error that kept a link from being followed. The note may then have another name.
    unresolved: Option<io::ErrorKind>,
}

impl MountNote {
    pub fn of(folder: &Path, node_folder: &Path) -> Self {
        let (paths, unresolved) = match resolved(folder).and_then(|folder| Ok((folder, resolved(node_folder)?))) {
            Ok(paths) => (paths, None),
            Err(error) => ((folder.into(), node_folder.into()), Some(error.kind())),
        };
        let (folder, node_folder) = paths;
        let file = node_folder.join(format!("mount-{:016x}", short_hash(&[folder.as_os_str().as_bytes()])));
        Self { file, node_folder, folder, unresolved }
    }

    fn token(&self) -> PathBuf {
        self.folder.join("was-mounted")
    }

    fn has_token(&self) -> bool {
        fs::read(self.token()).is_ok_and(|token| fs::read(&self.file).is_ok_and(|note| note == token))
    }

    /// The mount point, and whether it had a device of its own.
    fn noted(&self) -> io::Result<Option<(PathBuf, bool)>> {
        let Some(note) = unless_missing(fs::read(&self.file))? else { return Ok(None) };
        let rest = note.strip_prefix(OWN_DEVICE);
        Ok(Some((OsString::from_vec(rest.unwrap_or(&note).into()).into(), rest.is_some())))
    }

    fn has_own_device(&self, mount_point: &Path) -> io::Result<bool> {
        let device = |path: &Path| unless_missing(fs::metadata(path).map(|found| found.dev()));
        Ok(![device(&self.node_folder)?, device(Path::new("/"))?].contains(&device(mount_point)?))
    }

    /// That of the file system on which the folder lies now, or would be made.
    fn mount_point(&self) -> io::Result<&Path> {
        self.unresolved.map_or(Ok(()), Err)?;
        for path in self.folder.ancestors() {
            match statx(CWD, path, AtFlags::empty(), StatxFlags::empty()) {
                Ok(found) if found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) => return Ok(path),
                // A kernel without `statx` shows no mount at all.
                Ok(_) | Err(Errno::NOENT | Errno::NOSYS) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Path::new("/"))
    }

    /// Fails if no disk is mounted where the folder's was, unless its data has been copied from there.
    pub fn check(&self) -> io::Result<()> {
        let now = self.mount_point()?;
        let has_device = self.has_own_device(now)?;
        let is_absent = |(noted, had_device): &(PathBuf, bool)| {
            self.folder.starts_with(noted) && (!now.starts_with(noted) || *had_device && !has_device)
        };
        match self.noted()?.filter(|noted| is_absent(noted) && !self.has_token()) {
            None => Ok(()),
            Some((noted, _)) => Err(io::Error::new(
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
        if let Err(error) = self.write() {
            tracing::warn!("cannot note where {} is mounted: {error}", self.folder.display());
        }
    }

    fn write(&self) -> io::Result<()> {
        let mount_point = self.mount_point()?;
        if self.node_folder.starts_with(mount_point) {
            self.forget();
            let _ = fs::remove_file(self.token());
            return Ok(());
        }
        let has_device = self.has_own_device(mount_point)?;
        if self.noted().ok().flatten() != Some((mount_point.into(), has_device)) {
            let mut file = File::create(&self.file)?;
            file.write_all(&[if has_device { OWN_DEVICE } else { &[] }, mount_point.as_os_str().as_bytes()].concat())?;
            file.sync_all()?;
            File::open(&self.node_folder)?.sync_all()?;
        }
        if self.has_token() { Ok(()) } else { fs::write(self.token(), fs::read(&self.file)?) }
    }

    pub fn forget(&self) {
        let _ = fs::remove_file(&self.file);
    }
}

/// The path without links, as far as it exists.
fn resolved(path: &Path) -> io::Result<PathBuf> {
    let path = path::absolute(path)?;
    for start in path.ancestors() {
        if let Some((real, rest)) = unless_missing(fs::canonicalize(start))?.zip(path.strip_prefix(start).ok()) {
            return Ok(real.iter().chain(rest).collect());
        }
    }
    Ok(path)
}
