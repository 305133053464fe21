//! The [index](super::index) of a disk's blocks in RocksDB.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use cobble_host::DiskError;
use rust_rocksdb::{DB, ErrorKind, WriteBatch, WriteOptions};

use super::index::{Batch, Index, Rows};
use crate::{
    rows::{engine_error, options, precheck::precheck},
    vfs::REAL,
};

struct RocksRows {
    db: DB,
    path: PathBuf,
    /// Open, so that no other folder can get its inode.
    folder: File,
}

pub fn open(path: &Path) -> io::Result<Index> {
    precheck(path)?;
    Index::new(rows(DB::open(&options::block_index(), path), path)?, false)
}

pub fn open_read_only(path: &Path) -> io::Result<Index> {
    precheck(path)?;
    Index::new(rows(DB::open_for_read_only(&options::block_index(), path, false), path)?, true)
}

fn rows(db: Result<DB, rust_rocksdb::Error>, path: &Path) -> io::Result<Box<dyn Rows>> {
    Ok(Box::new(RocksRows { db: db.map_err(io_error)?, path: path.into(), folder: File::open(path)? }))
}

impl Rows for RocksRows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.db.get(key).map_err(io_error)
    }

    fn visit(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        let mut rows = self.db.raw_iterator();
        rows.seek(from);
        while rows.item().is_some_and(|(key, value)| visit(key, value)) {
            rows.next();
        }
        rows.status().map_err(io_error)
    }

    fn write(&self, changes: Batch, sync: bool) -> io::Result<()> {
        let (mut batch, mut options) = (WriteBatch::default(), WriteOptions::default());
        for (key, value) in changes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        options.set_sync(sync);
        self.db.write_opt(&batch, &options).map_err(io_error)
    }

    fn resume(&self) {
        let _ = self.db.resume();
    }

    fn are_in_place(&self) -> io::Result<bool> {
        REAL.is_in_place(&self.folder, &self.path)
    }
}

fn io_error(error: rust_rocksdb::Error) -> io::Error {
    let kind = match error.kind() {
        _ if matches!(engine_error(error.clone()), DiskError::Full) => io::ErrorKind::StorageFull,
        ErrorKind::Corruption | ErrorKind::InvalidArgument | ErrorKind::NotSupported => io::ErrorKind::InvalidData,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, error)
}
