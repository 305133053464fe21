//! A look at RocksDB's manifest and logs before it opens them.
//!
//! Its reader (as of 11.12) never returns from a record whose type says "recycled" in a file that is not. We recycle no
//! file, and one flipped bit makes such a type.

use std::{fs, io, path::Path};

use super::files::checksum;

const BLOCK: usize = 32 << 10;
const RECYCLED_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

/// Fails if opening the database in `folder` might hang.
pub fn precheck(folder: &Path) -> io::Result<()> {
    let current = match fs::read(folder.join("CURRENT")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        current => current?,
    };
    for file in fs::read_dir(folder)? {
        let file = file?;
        let name = file.file_name().into_encoded_bytes();
        let has_records = name == current.trim_ascii_end() || name.ends_with(b".log");
        if has_records && fs::read(file.path())?.chunks(BLOCK).any(has_recycled_record) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("{} is damaged", file.path().display())));
        }
    }
    Ok(())
}

/// A record is its masked checksum, its length, its type and its payload. The reader leaves a block at a bad checksum.
fn has_recycled_record(mut block: &[u8]) -> bool {
    while let Some((&[a, b, c, d, low, high, kind], rest)) = block.split_first_chunk() {
        if RECYCLED_TYPES.contains(&kind) {
            return true;
        }
        let Some((payload, rest)) = rest.split_at_checked(u16::from_le_bytes([low, high]).into()) else { break };
        if checksum(&[&[kind], payload]).rotate_right(15).wrapping_add(0xa282_ead8) != u32::from_le_bytes([a, b, c, d])
        {
            break;
        }
        block = rest;
    }
    false
}
