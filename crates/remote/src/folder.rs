//! A folder on this machine as the place of an export.
//!
//! Invariant: a name leads to a file inside the folder, or is refused. Only the folder's owner can read what it writes.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_export::Shelf;
use cobble_import::Fault;
use tokio::task::spawn_blocking;

use crate::{Result, client::MAX_ANSWER};

pub struct Folder(Arc<Path>);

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

/// Its parent must exist, which it does not if a disk is not mounted.
fn make_folder(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => Ok(()),
        made => made.and_then(|()| File::open(path.join(".."))?.sync_all()),
    }
}

fn write(top: &Path, path: &Path, bytes: &[u8], must_be_new: bool) -> io::Result<()> {
    let folders = Vec::from_iter(path.ancestors().skip(1).take_while(|&it| it != top));
    folders.into_iter().rev().try_for_each(make_folder)?;
    let draft = path.with_added_extension(format!("{:08x}.part", rand::random::<u32>()));
    let finish = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        // Not every file system has hard links, or locks on folders. One that has neither is left with a short race.
        let folder = File::open(path.parent().unwrap_or(top))?;
        let _ = must_be_new.then(|| folder.lock());
        if !(must_be_new && path.try_exists()?) {
            fs::rename(&draft, path)?;
        }
        folder.sync_all()
    };
    let finished = finish();
    let _ = fs::remove_file(&draft);
    finished
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Self(path.components().collect::<PathBuf>().into())
    }

    async fn at<T: Send + 'static>(
        &self,
        (verb, name): (&'static str, &str),
        work: impl FnOnce(&Path, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        if !name.is_empty() && !is_plain(name) {
            return Err(Fault::Refused(format!("{name:?} is no name of an export's file")));
        }
        let (top, path) = (self.0.clone(), self.0.join(name));
        let done =
            spawn_blocking(move || work(&top, &path).map_err(|it| format!("cannot {verb} {} ({it})", path.display())));
        done.await.map_err(|error| Fault::Unreachable(error.to_string()))?.map_err(Fault::Refused)
    }
}

#[async_trait]
impl Shelf for Folder {
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let Range { start, end } = range.unwrap_or(0..MAX_ANSWER);
        let read = self.at(("read", name), move |_, path| {
            let Some(mut file) = if_present(File::open(path))? else { return Ok(None) };
            let length = file.metadata()?.len().min(end).saturating_sub(start).min(MAX_ANSWER);
            let mut bytes = Vec::with_capacity(length as usize);
            file.seek(SeekFrom::Start(start))?;
            file.take(length).read_to_end(&mut bytes).map(|_| Some(bytes.into()))
        });
        // A bad sector costs one file, and not the rest of a restore.
        read.await.map_err(|fault| Fault::Unfit(fault.to_string()))
    }

    async fn put(&self, name: &str, bytes: Bytes, must_be_new: bool) -> Result<()> {
        self.at(("write", name), move |top, path| write(top, path, &bytes, must_be_new)).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        self.at(("list", folder), move |_, path| {
            if_present(fs::read_dir(path))?.into_iter().flatten().map(name).collect()
        })
        .await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.at(("delete", name), |_, path| if_present(fs::remove_file(path)).map(drop)).await
    }

    async fn make(&self) -> Result<()> {
        self.at(("make", ""), |top, _| make_folder(top)).await
    }
}

#[test]
fn no_name_leads_out_of_the_folder() {
    assert!(is_plain("data/0f/000001-0f00000000000001.page"));
    for name in ["", "/etc/passwd", "..", "a/../b", "a//b", "a/", ".hidden", "A", "a\\b", "a\0", &"a".repeat(101)] {
        assert!(!is_plain(name), "{name:?}");
    }
}
