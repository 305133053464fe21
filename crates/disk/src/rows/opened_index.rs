//! The index as a start finds it, and what mends it first if it is damaged.

use std::{fs, path::Path};

use cobble_host::DiskError;
use rust_rocksdb::{Cache, DB};

use super::{
    engine_error, file_error,
    index::{Start, room_to_rewrite, tables},
    options,
    pacing::Pacing,
    parity::{self, Outcome},
    salvage,
};
use crate::Reserve;

pub struct OpenedIndex {
    pub db: DB,
    pub start: Start,
}

impl OpenedIndex {
    /// If it is damaged, repairs it from its parity first, or else salvages it. Also returns whether that has failed.
    pub fn open(folder: &Path, cache: &Cache, pacing: &Pacing) -> Result<(Self, bool), DiskError> {
        salvage::tidy(folder).and_then(|()| fs::create_dir_all(folder)).map_err(file_error)?;
        parity::tidy(folder).map_err(file_error)?;
        let manifest = parity::repair_manifest(folder).unwrap_or(Outcome::BeyondRepair);
        let read_unless_damaged = || match Self::read(folder, cache, pacing) {
            Err(error @ DiskError::Corrupt(_)) => {
                tracing::error!("{}: {error}", folder.display());
                Ok(None)
            }
            other => other.map(Some),
        };
        if !salvage::request(folder).exists()
            && let Some(index) = read_unless_damaged()?
        {
            return Ok((index, false));
        }
        let repair = parity::repair_tables(folder).max(manifest);
        let (size, room) = (salvage::size_of_tables(folder).map_err(file_error)?, Reserve::open(folder).available());
        // A salvage also moves the rows off weak sectors. Without room for one, an error that has passed is forgotten.
        let has_passed = || repair == Outcome::Sound && room < room_to_rewrite(size) && salvage::finds_no_flaw(folder);
        if (repair == Outcome::Repaired || has_passed())
            && let Some(index) = read_unless_damaged()?
        {
            let _ = fs::remove_file(salvage::request(folder));
            return Ok((index, false));
        }
        // The copy leaves out dead rows, and so may fit into less than the original takes.
        let failure = if room < size / 2 { Some(DiskError::Full) } else { salvage::salvage(folder).err() };
        failure.iter().for_each(|error| tracing::error!("cannot salvage {} for now: {error}", folder.display()));
        Ok((Self::read(folder, cache, pacing)?, failure.is_some()))
    }

    fn read(folder: &Path, cache: &Cache, pacing: &Pacing) -> Result<Self, DiskError> {
        salvage::check_manifest(folder)?;
        let is_new = tables(folder).map_err(file_error)?.is_empty();
        let db = DB::open(&options::rows(cache, pacing, is_new), folder).map_err(engine_error)?;
        let start = Start::read(|key| db.get(key).map_err(engine_error))?;
        Ok(Self { db, start })
    }
}
