//! Finding values again that compaction has moved, when the rows that said so are lost.
//!
//! A salvage then leaves the older rows, which name a file that is gone. The values lie in a newer file, with no keys. But each is
//! a record that tells its own length, and the old row still has its length and a checksum that covers its key.
//!
//! Invariant: a row gets a value only if that also has the head which the entry's small row shows. Among millions of values,
//! 32 bits alone would match some wrong one.

use std::collections::BTreeMap;

use bytes::Bytes;
use cobble_host::{DiskError, disk::small_row_of};
use cobble_model::format::Versions;

use super::{
    compaction::visit_places,
    engine::Engine,
    files::{Kind, Place, checksum},
    index::{Changes, Index},
    page_cache::read_what_is_readable,
};

/// A shorter head has no room for a digest, and so says too little about the body.
const TELLING_HEAD: usize = 16;

/// The keys of rows whose file is gone, by the length and the checksum of the value alone.
type Wanted = BTreeMap<(u32, u32), Vec<(Bytes, Place)>>;

/// Points such rows at their values. Call it before any compaction, which deletes the values that no row names.
pub fn find_again<I: Index>(engine: &Engine<I>) -> Result<(), DiskError> {
    let (files, mut wanted, mut oldest) = (engine.files.current(), Wanted::new(), u32::MAX);
    visit_places(engine, &|| Ok(()), |key, place| {
        if !files.contains_key(&place.file) {
            // A CRC is linear, so the key's share can be taken out of it.
            let zeros = vec![0; place.len as usize];
            let of_value = place.checksum ^ checksum(&[key, &zeros]) ^ checksum(&[&zeros]);
            wanted.entry((place.len, of_value)).or_default().push((Bytes::copy_from_slice(key), place));
            oldest = oldest.min(place.file);
        }
    })?;
    for file in files.values().filter(|file| file.kind == Kind::Sorted && file.number > oldest) {
        let (bytes, mut found) = (read_what_is_readable(&*file.file, 0).0, I::Changes::default());
        let (mut offset, mut count) = (0, 0);
        while let Ok((Versions::V1(content), rest)) = postcard::take_from_bytes(&bytes[offset..]) {
            let value = &bytes[offset..bytes.len() - rest.len()];
            for (key, place) in wanted.get(&(value.len() as u32, checksum(&[value]))).into_iter().flatten() {
                if file.number > place.file && has_its_head(engine, key, content)? {
                    found.put(key, &Place { file: file.number, offset: offset as u32, ..*place }.encode());
                    count += 1;
                }
            }
            offset += value.len();
        }
        if count > 0 {
            tracing::warn!("found {count} values again in file {}", file.number);
            engine.index.write(found)?;
        }
    }
    Ok(())
}

/// `content` is an entry's head and body. A tombstone has none, and is made again from its small row.
fn has_its_head(engine: &Engine<impl Index>, key: &[u8], content: Option<(&[u8], &[u8])>) -> Result<bool, DiskError> {
    let Some(((head, body), small_key)) = content.zip(small_row_of(key)) else { return Ok(false) };
    let small_row = engine.index.get(&small_key)?.unwrap_or_default();
    let is_shown = (0..small_row.len()).any(|start| small_row[start..].starts_with(head));
    Ok(is_shown && (head.len() >= TELLING_HEAD || body.is_empty()))
}
