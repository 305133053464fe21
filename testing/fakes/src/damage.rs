//! Damage to rows, in the ways that `cobble_host::disk` allows.

use std::ops::Range;

use bytes::Bytes;
use cobble_host::{DiskError, disk::LOST_TABLE};
use cobble_model::ranges::Ranges;
use imbl::OrdSet;

use super::Image;

#[derive(Clone, Default)]
pub struct Damage {
    /// The large rows whose values fail, until they are written or deleted.
    pub bad_values: OrdSet<Bytes>,
    /// Reads fail here until a [salvage](Image::salvage).
    pub unreadable: Ranges,
}

impl Damage {
    pub fn is_empty(&self) -> bool {
        self.bad_values.is_empty() && self.unreadable.is_empty()
    }

    /// How a read of these keys ends.
    pub(super) fn check(&self, keys: Range<Bytes>) -> Result<(), DiskError> {
        if keys.is_empty() || self.is_empty() {
            return Ok(());
        }
        if self.unreadable.overlaps(keys.clone()) {
            return Err(DiskError::Corrupt("a block fails its checksum".into()));
        }
        self.bad_values.range(keys).next().map_or(Ok(()), |key| Err(DiskError::BadValue(key.clone())))
    }
}

impl Image {
    /// What could not be read is listed as lost, and is now as it was in `earlier`.
    pub fn salvage(&mut self, earlier: &Image) {
        let unreadable = std::mem::take(&mut self.damage.unreadable);
        let tables = (0..u8::MAX).map(|table| Bytes::from(vec![table])..vec![table + 1].into());
        for lost in tables.flat_map(|table| unreadable.within(table)) {
            let gone: Vec<Bytes> = self.rows.range(lost.clone()).map(|(key, _)| key.clone()).collect();
            gone.into_iter().for_each(|key| self.set_row(key, None));
            earlier.rows.range(lost.clone()).for_each(|(key, value)| self.set_row(key.clone(), Some(value.clone())));
            let record = Bytes::from([&[LOST_TABLE], &lost.start[..]].concat());
            let end = self.rows.get(&record).cloned().max(Some(lost.end));
            self.set_row(record, end);
        }
    }
}
