//! Finding the sound blocks of the index's tables, with no help from their footers, their indexes or the manifest.
//!
//! RocksDB reads nothing of a table whose footer is bad, and cannot say where the next sound block begins. So a
//! [salvage](super::salvage) walks through the bytes itself. It takes from here only places to seek to, and rows for
//! the ranges that it lists as lost, which nobody trusts.
//!
//! Invariant: every row comes from a block that has passed its checksum.
//!
//! This reads version 7 of the format, as [`options`](super::options) has it written. A block is rows, the offsets of
//! those that share no prefix with the one before, and the count of these. It may be compressed with LZ4. After it come
//! a byte that says so, and a checksum that is mixed with the block's offset and with a random **base** for each table.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    fs::File,
    os::unix::fs::FileExt,
    path::PathBuf,
};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::ranges::{Ranges, only};
use xxhash_rust::xxh3::xxh3_64;

use super::{file_error, files::is_about_the_process, page_cache::read_what_is_readable};

pub type Put<'a> = &'a dyn Fn(&[u8], &[u8]) -> Result<(), DiskError>;

const PLAIN: u8 = 0;
const LZ4: u8 = 4;
const TRAILER: usize = 5;
/// The high bits of a block's count are flags.
const COUNT_MASK: u32 = (1 << 28) - 1;
/// How far the end of a block of unknown layout is looked for.
const LONGEST_STRANGE_BLOCK: usize = 16 << 10;

const DELETION: u8 = 0;
const VALUE: u8 = 1;
const ERASURE: u8 = 15;

struct Row {
    key: Bytes,
    /// Later changes have greater ones.
    sequence: u64,
    kind: u8,
    /// For an erasure, the end of its range.
    value: Bytes,
}

fn varint(bytes: &mut &[u8]) -> Option<usize> {
    let len = 1 + bytes.iter().take(5).position(|byte| byte & 0x80 == 0)?;
    Some(bytes.split_off(..len)?.iter().rfold(0, |number, &byte| number << 7 | usize::from(byte & 0x7f)))
}

fn number(bytes: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?))
}

/// Reads a plain block off the front of `bytes`.
fn read_plain(bytes: &mut &[u8]) -> Option<Vec<Row>> {
    let (whole, mut rows, mut key, mut unshared) = (bytes.len(), Vec::new(), Vec::new(), Vec::new());
    // The first offset is zero, and no row begins with that many zeros.
    while !bytes.starts_with(&[0; 4]) {
        let (offset, shared, own, len) = (whole - bytes.len(), varint(bytes)?, varint(bytes)?, varint(bytes)?);
        unshared.extend((shared == 0).then_some(offset));
        key = [key.get(..shared)?, bytes.split_off(..own)?].concat();
        let (name, tag) = key.split_last_chunk()?;
        let (key, value) = (Bytes::copy_from_slice(name), Bytes::copy_from_slice(bytes.split_off(..len)?));
        rows.push(Row { key, sequence: u64::from_le_bytes(*tag) >> 8, kind: tag[0], value });
    }
    for count in 0.. {
        match number(bytes)? {
            last if count > 0 && last & COUNT_MASK == count => break,
            offset => _ = unshared.binary_search(&(offset as usize)).ok()?,
        }
    }
    Some(rows)
}

/// Reads a compressed block off the front of `bytes`. The libraries need to be told where it ends.
fn read_compressed(bytes: &mut &[u8]) -> Option<Vec<Row>> {
    let length = |nibble: u8, bytes: &mut &[u8]| {
        let more = if nibble == 15 { 1 + bytes.iter().position(|&byte| byte != 255)? } else { 0 };
        Some(usize::from(nibble) + bytes.split_off(..more)?.iter().map(|&byte| usize::from(byte)).sum::<usize>())
    };
    let (size, mut plain) = (varint(bytes)?, Vec::new());
    loop {
        let token = *bytes.split_off_first()?;
        let literals = length(token >> 4, bytes)?;
        plain.extend_from_slice(bytes.split_off(..literals)?);
        // The first row shares nothing, which ends most false starts here.
        if plain.len() >= size || plain.first() != Some(&0) {
            break;
        }
        let distance = usize::from(u16::from_le_bytes(bytes.split_off(..2)?.try_into().ok()?));
        let from = plain.len().checked_sub(distance).filter(|_| distance > 0)?;
        (from..from + 4 + length(token & 15, bytes)?).for_each(|at| plain.push(plain[at]));
    }
    let mut rest = &plain[..];
    read_plain(&mut rest).filter(|_| rest.is_empty() && plain.len() == size)
}

/// The base with which a block of this length, at the front of `bytes` and at this offset, would pass its checksum.
fn base_of(bytes: &[u8], len: usize, offset: usize) -> Option<u32> {
    let (block, mut trailer) = bytes.split_at_checked(len)?;
    let method = *trailer.split_off_first().filter(|method| [PLAIN, LZ4].contains(method))?;
    let checksum = xxh3_64(block) as u32 ^ u32::from(method).wrapping_mul(0x6b90_83d9);
    Some(number(&mut trailer)?.wrapping_sub(checksum) ^ offset as u32)
}

struct Block {
    offset: usize,
    /// With the trailer.
    len: usize,
    base: u32,
    rows: Vec<Row>,
}

/// The block at the front of `bytes`, if they look like one.
fn block(bytes: &[u8], offset: usize) -> Option<Block> {
    [PLAIN, LZ4].into_iter().find_map(|method| {
        let mut rest = bytes;
        let rows = if method == PLAIN { read_plain(&mut rest) } else { read_compressed(&mut rest) }?;
        let len = bytes.len() - rest.len();
        let base = base_of(bytes, len, offset).filter(|_| rest[0] == method)?;
        Some(Block { offset, len: len + TRAILER, base, rows })
    })
}

/// The blocks of a table that have this base, or any.
fn blocks(table: &[u8], base: Option<u32>) -> impl Iterator<Item = Block> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let at = |offset| block(&table[offset..], offset).filter(|block| base.is_none_or(|base| base == block.base));
        (next..table.len()).find_map(at).inspect(|block| next = block.offset + block.len)
    })
}

/// A damaged block fits some base too. The true one fits at least two, of which the second may have any layout.
fn find_base(table: &[u8]) -> Option<u32> {
    let mut found = BTreeMap::<u32, (usize, Vec<usize>)>::new();
    for block in blocks(table, None) {
        let (bytes, ends) = found.entry(block.base).or_default();
        *bytes += block.len;
        ends.push(block.offset + block.len);
    }
    let mut found = Vec::from_iter(found);
    found.sort_by_key(|(_, (bytes, _))| Reverse(*bytes));
    let fits = |base, at: usize| (1..LONGEST_STRANGE_BLOCK).any(|len| base_of(&table[at..], len, at) == Some(base));
    found.into_iter().find(|(base, (_, ends))| ends.len() > 1 || fits(*base, ends[0])).map(|(base, _)| base)
}

struct Table {
    file: File,
    base: u32,
    /// The offset and the length of each sound block of rows, in the order of their keys.
    blocks: Vec<(u32, u32)>,
}

impl Table {
    fn rows(&self) -> impl Iterator<Item = Result<Row, DiskError>> {
        self.blocks.iter().flat_map(|&(offset, len)| {
            let mut bytes = vec![0; len as usize];
            let read = self.file.read_exact_at(&mut bytes, offset.into()).ok();
            match read.and_then(|()| block(&bytes, offset as usize)).filter(|block| block.base == self.base) {
                Some(block) => block.rows.into_iter().map(Ok).collect(),
                None => vec![Err(DiskError::Io("its read errors come and go".into()))],
            }
        })
    }
}

#[derive(Default)]
pub struct SoundBlocks {
    tables: Vec<Table>,
    erasures: Vec<Row>,
    /// The first key of each sound block that follows a bad one.
    pub after_damage: BTreeSet<Bytes>,
}

impl SoundBlocks {
    /// Finds those that have rows in `wanted`.
    pub fn find(tables: &[PathBuf], wanted: &Ranges) -> Result<Self, DiskError> {
        let mut found = Self::default();
        for path in tables {
            match File::open(path).or_else(|_| File::open(path)) {
                Ok(file) => found.add(file, wanted),
                Err(error) if is_about_the_process(&error) => return Err(file_error(error)),
                Err(error) => tracing::error!("cannot open {}: {error}", path.display()),
            }
        }
        found.erasures.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(found)
    }

    fn add(&mut self, file: File, wanted: &Ranges) {
        let (bytes, _) = read_what_is_readable(&file, 0);
        let Some(base) = find_base(&bytes) else { return };
        let (mut table, mut end) = (Table { file, base, blocks: Vec::new() }, 0);
        for Block { offset, len, rows, .. } in blocks(&bytes, Some(base)) {
            let follows_damage = std::mem::replace(&mut end, offset + len) != offset;
            let (Some(first), Some(last)) = (rows.first(), rows.last()) else { continue };
            // The blocks that describe the table have letters in place of these kinds.
            if rows.iter().all(|row| row.kind == ERASURE) {
                self.erasures.extend(rows);
            } else if rows.iter().all(|row| [VALUE, DELETION].contains(&row.kind))
                && wanted.overlaps(first.key.clone()..only(&last.key).end)
            {
                table.blocks.push((offset as u32, len as u32));
                self.after_damage.extend(follows_damage.then(|| first.key.clone()));
            }
        }
        self.tables.push(table);
    }

    /// Copies the newest value that is left of each key in `ranges`, unless a deletion that is left is newer.
    pub fn copy(&self, ranges: &Ranges, put: Put) -> Result<(), DiskError> {
        let mut tables: Vec<_> = self.tables.iter().map(Table::rows).collect();
        let mut next_of = |table: usize| {
            let row = tables[table].next().transpose()?;
            Ok::<_, DiskError>(row.map(|row| Reverse((row.key, Reverse(row.sequence), row.kind, row.value, table))))
        };
        let mut heads = BinaryHeap::new();
        for table in 0..self.tables.len() {
            heads.extend(next_of(table)?);
        }
        let (mut last, mut ahead, mut around) = (None, self.erasures.iter().peekable(), Vec::new());
        while let Some(Reverse((key, Reverse(sequence), kind, value, table))) = heads.pop() {
            heads.extend(next_of(table)?);
            if last.replace(key.clone()).is_some_and(|last| last == key) || kind != VALUE || !ranges.contains(&key) {
                continue;
            }
            around.extend(std::iter::from_fn(|| ahead.next_if(|erasure| erasure.key <= key)));
            around.retain(|erasure| key < erasure.value);
            if around.iter().all(|erasure| erasure.sequence < sequence) {
                put(&key, &value)?;
            }
        }
        Ok(())
    }
}
