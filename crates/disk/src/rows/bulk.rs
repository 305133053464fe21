//! Filling a store that no node has open, for benchmarks that need more rows than commits could bring.

use std::path::Path;

use cobble_host::{DiskError, Row};
use rust_rocksdb::{IngestExternalFileOptions, SstFileWriter};

use super::{
    RocksStore,
    engine::Engine,
    engine_error, file_error,
    files::{Kind, Place},
    index::Index,
    is_large, options, tasks,
};

impl RocksStore {
    /// Each group's rows must be in order, and its values must fit in one file. They pass no log, and replace nothing.
    pub fn import(dir: &Path, groups: impl Iterator<Item = Vec<Row>>) -> Result<(), DiskError> {
        let (engine, table) = (Engine::open(dir, tasks::channel().0)?, dir.join("imported.sst"));
        let (options, mut moving) = (options::salvage(true), IngestExternalFileOptions::default());
        moving.set_move_files(true);
        for mut rows in groups {
            let (sorted, mut values) = (engine.files.add(Kind::Sorted, None).map_err(file_error)?, Vec::new());
            for (key, value) in rows.iter_mut().filter(|(key, _)| is_large(key)) {
                let place = Place::of(key, value, (sorted.number, values.len() as u32));
                values.extend_from_slice(&std::mem::replace(value, place.encode()));
            }
            sorted.file.write(&values, 0).and_then(|()| sorted.file.sync_data()).map_err(file_error)?;
            for rows in rows.chunk_by(|(a, _), (b, _)| a.first() == b.first()) {
                let mut writer = SstFileWriter::create(&options);
                writer.open(&table).map_err(engine_error)?;
                rows.iter().try_for_each(|(key, value)| writer.put(key, value)).map_err(engine_error)?;
                writer.finish().map_err(engine_error)?;
                engine.index.db.ingest_external_file_opts(&moving, vec![&table]).map_err(engine_error)?;
            }
        }
        engine.index.db.compact_range(None::<&[u8]>, None::<&[u8]>);
        engine.index.update_parity()
    }
}
