//! A folder on this machine as the place of an export.
//!
//! Invariant: a name leads to a file inside the folder, or is refused. Only the folder's owner can read what it writes.
//! The folder is opened once, so all files lie on one disk, whatever is mounted or unmounted meanwhile.

use std::{
    fs::{DirBuilder, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_export::Shelf;
use cobble_import::Fault;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, mkdirat, openat, renameat, unlinkat};
use tokio::task::spawn_blocking;

use crate::{Result, client::MAX_ANSWER};

pub struct Folder(Arc<Top>);

struct Top {
    path: PathBuf,
    /// From when it is first found.
    open: OnceLock<File>,
}

/// Whether an export could have a file or a folder of this name.
pub(crate) fn is_plain(name: &str) -> bool {
    let is_fit = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"-.".contains(&byte);
    name.split('/').all(|part| (1..=100).contains(&part.len()) && !part.starts_with('.') && part.bytes().all(is_fit))
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Its parent must exist.
fn make_folder(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => Ok(()),
        made => made.and_then(|()| File::open(path.join(".."))?.sync_all()),
    }
}

fn open_in(folder: &File, name: &str, flags: OFlags) -> io::Result<File> {
    let name = if name.is_empty() { "." } else { name };
    Ok(openat(folder, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

fn write(top: &File, path: &str, bytes: &[u8], must_be_new: bool) -> io::Result<bool> {
    let (mut folder, mut name) = (open_in(top, "", OFlags::RDONLY)?, path);
    while let Some((first, rest)) = name.split_once('/') {
        match mkdirat(&folder, first, Mode::RWXU) {
            Err(rustix::io::Errno::EXIST) => {}
            made => made.map_err(io::Error::from).and_then(|()| folder.sync_all())?,
        }
        (folder, name) = (open_in(&folder, first, OFlags::DIRECTORY)?, rest);
    }
    let is_in_the_way =
        || Ok::<_, io::Error>(must_be_new && if_present(open_in(&folder, name, OFlags::RDONLY))?.is_some());
    // This takes no room, so it also works on a full disk.
    if is_in_the_way()? {
        return folder.sync_all().map(|()| false);
    }
    let draft = format!("{name}.{:08x}.part", rand::random::<u32>());
    let finish = || {
        let mut file = open_in(&folder, &draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        // Not every file system has hard links, or locks on folders. One that has neither is left with a short race.
        let _ = must_be_new.then(|| folder.lock());
        let is_due = !is_in_the_way()?;
        if is_due {
            renameat(&folder, &draft, &folder, name)?;
        }
        folder.sync_all().map(|()| is_due)
    };
    let finished = finish();
    let _ = unlinkat(&folder, &draft, AtFlags::empty());
    finished
}

impl Top {
    fn get(&self) -> io::Result<&File> {
        if let Some(open) = self.open.get() {
            return Ok(open);
        }
        let opened = rustix::fs::open(&self.path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(self.open.get_or_init(|| opened.into()))
    }

    fn open(&self, name: &str, flags: OFlags) -> io::Result<Option<File>> {
        if_present(self.get().and_then(|top| open_in(top, name, flags)))
    }
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Self(Top { path: path.components().collect(), open: OnceLock::new() }.into())
    }

    async fn at<T: Send + 'static>(
        &self,
        (verb, name): (&'static str, &str),
        work: impl FnOnce(&Top, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        if !name.is_empty() && !is_plain(name) {
            return Err(Fault::Refused(format!("{name:?} is no name of an export's file")));
        }
        let (top, name) = (self.0.clone(), name.to_owned());
        let done = spawn_blocking(move || {
            work(&top, &name).map_err(|it| format!("cannot {verb} {} ({it})", top.path.join(&name).display()))
        });
        done.await.map_err(|error| Fault::Unreachable(error.to_string()))?.map_err(Fault::Refused)
    }
}

#[async_trait]
impl Shelf for Folder {
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let Range { start, end } = range.unwrap_or(0..MAX_ANSWER);
        let read = self.at(("read", name), move |top, name| {
            let Some(mut file) = top.open(name, OFlags::RDONLY)? else { return Ok(None) };
            let length = file.metadata()?.len().min(end).saturating_sub(start).min(MAX_ANSWER);
            let mut bytes = Vec::with_capacity(length as usize);
            file.seek(SeekFrom::Start(start))?;
            file.take(length).read_to_end(&mut bytes).map(|_| Some(bytes.into()))
        });
        // A bad sector costs one file, and not the rest of a restore.
        read.await.map_err(|fault| Fault::Unfit(fault.to_string()))
    }

    async fn put(&self, name: &str, bytes: Bytes, must_be_new: bool) -> Result<bool> {
        self.at(("write", name), move |top, name| write(top.get()?, name, &bytes, must_be_new)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.at(("list", folder), |top, name| {
            let Some(folder) = top.open(name, OFlags::DIRECTORY)? else { return Ok(Vec::new()) };
            let names = Dir::new(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
            names.filter(|name| !matches!(name.as_deref(), Ok("." | ".."))).collect()
        })
        .await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        let unlink = |top: &Top, name: &str| Ok(unlinkat(top.get()?, name, AtFlags::empty())?);
        self.at(("delete", name), move |top, name| if_present(unlink(top, name)).map(drop)).await
    }

    async fn make(&self) -> Result<()> {
        self.at(("make", ""), |top, _| make_folder(&top.path)).await
    }
}

#[test]
fn no_name_leads_out_of_the_folder() {
    assert!(is_plain("data/0f/000001-0f00000000000001.page"));
    for name in ["", "/etc/passwd", "..", "a/../b", "a//b", "a/", ".hidden", "A", "a\\b", "a\0", &"a".repeat(101)] {
        assert!(!is_plain(name), "{name:?}");
    }
}
