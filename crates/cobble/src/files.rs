//! Small files that are replaced whole.
//!
//! Invariant: a read gives `None` only if the file system says that there is no such file. Damage is an error like any other,
//! so each caller has to say what it does without the file.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use cobble_model::id::short_hash;
use serde::{Serialize, de::DeserializeOwned};

pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
const TRIES: usize = 20;

/// Replaces a file whole and durably. Only its owner can read it.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let draft = path.with_extension("new");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the value as JSON, and then its checksum on a line of its own.
pub fn write_checked(path: &Path, value: &impl Serialize) -> Result<()> {
    let json = serde_json::to_string(value)?;
    write_private(path, &format!("{json}\n{}", short_hash(&[json.as_bytes()])))
}

/// An error names the file.
pub fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {} ({error})", path.display()))),
    }
}

/// Reads what [`write_checked`] wrote.
pub fn read_checked<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let parse = |bytes: Vec<u8>| {
        let (json, checksum) = str::from_utf8(&bytes).ok()?.split_once('\n')?;
        serde_json::from_str(json).ok().filter(|_| checksum.parse() == Ok(short_hash(&[json.as_bytes()])))
    };
    let damaged = || io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", path.display()));
    read_if_present(path)?.map(|bytes| parse(bytes).ok_or_else(damaged)).transpose()
}

/// Whether the file was read, and holds the wrong bytes. Any other error may pass.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

/// Blocks for up to 2 s while `read` fails with an error that may pass.
pub fn retrying<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 1..TRIES {
        match read() {
            Err(error) if !is_damage(&error) => thread::sleep(RETRY_PAUSE),
            outcome => return outcome,
        }
    }
    read()
}

/// For a file on which no data depends. If it cannot be read, the log says what that costs.
pub fn read_dispensable<T: DeserializeOwned>(path: &Path, cost: &str) -> Option<T> {
    retrying(|| read_checked(path)).unwrap_or_else(|error| {
        tracing::warn!("{error}, so {cost}; check this disk");
        None
    })
}

#[test]
fn only_a_missing_file_reads_as_none() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("file");
    assert_eq!(read_checked::<u8>(&file).unwrap(), None);
    write_checked(&file, &7).unwrap();
    assert_eq!(read_checked::<u8>(&file).unwrap(), Some(7));
    fs::write(&file, fs::read_to_string(&file).unwrap().replacen('7', "8", 1)).unwrap();
    assert!(is_damage(&read_checked::<u8>(&file).unwrap_err()));
    assert!(!is_damage(&read_checked::<u8>(folder.path()).unwrap_err()));
}
