//! A **frame** lets a record show by itself whether its write was finished, which otherwise takes a [receipt](super::receipt).
//!
//! It is written over [`FILLER`], which no damage produces, so filler within it means a write that was never finished.
//! Without filler a flaw is damage, or the one sector that a power cut may spoil. The record is therefore preceded by a
//! guard page with the checksums of its pages, and by a page of parity that mends any one of them.
//!
//! Invariant: a frame that was synced is never taken for unwritten, and one that a power cut has torn never for damaged.

use cobble_model::mutation::rule;

use super::{
    files::{Address, ValueFile, checksum},
    page_cache::PAGE,
    record::{self, SECTOR},
};
use crate::vfs::Fs;

/// It is repeated all through a log that has yet to be used.
pub const FILLER: [u8; 16] = *b"(not yet used) \n";
/// The guard and the parity.
pub const OVERHEAD: usize = 2 * PAGE;
/// The guard has a word for each page of the record, one for the parity, one for their number and one for itself.
pub const LONGEST_RECORD: usize = (PAGE / WORD - 3) * PAGE;
const WORD: usize = size_of::<u32>();

cobble_model::fixture!("filler in a log", bytes FILLER.to_vec());
cobble_model::fixture!("guard of a frame", bytes guard(1, (2, 3), &[4, 5]));

pub fn is_filler(bytes: &[u8]) -> bool {
    bytes.chunks(FILLER.len()).all(|piece| FILLER.starts_with(piece))
}

/// Whether a member's body has put some of the text into this frame. A flaw beside it could then pass for a tear, and a
/// flipped bit could complete a sector of it. So such a frame gets a receipt.
pub fn resembles_filler(frame: &[u8]) -> bool {
    frame.as_chunks().0.contains(&FILLER) && rule("frame_that_resembles_filler_gets_a_receipt")
}

/// Whether any whole sector is filler.
fn has_filler(bytes: &[u8]) -> bool {
    bytes.chunks(SECTOR).any(is_filler)
}

fn guard(salt: u64, (file, offset): Address, sums: &[u32]) -> Vec<u8> {
    let mut guard = Vec::from_iter([sums.len() as u32].iter().chain(sums).flat_map(|word| word.to_be_bytes()));
    guard.extend(checksum(&[&salt.to_be_bytes(), &file.to_be_bytes(), &offset.to_be_bytes(), &guard]).to_be_bytes());
    guard
}

fn sums_in(page: &[u8], salt: u64, at: Address) -> Option<Vec<u32>> {
    let mut words = page.as_chunks().0.iter().copied().map(u32::from_be_bytes);
    let count = words.next()? as usize;
    let sums = Vec::from_iter(words.take(count));
    page.starts_with(&guard(salt, at, &sums)).then_some(sums)
}

fn parity<'a>(pages: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut parity = vec![0; PAGE];
    pages.for_each(|page| parity.iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte));
    parity
}

/// The frame that begins at this address, for a record of whole pages.
pub fn around(record: &[u8], salt: u64, at: Address) -> Vec<u8> {
    let parity = parity(record.chunks(PAGE));
    let sums = Vec::from_iter(parity.chunks(PAGE).chain(record.chunks(PAGE)).map(|page| checksum(&[page])));
    let mut frame = guard(salt, at, &sums);
    frame.resize(PAGE, 0);
    frame.extend_from_slice(&parity);
    frame.extend_from_slice(record);
    frame
}

/// What lies where a frame may have been written.
pub enum Found {
    /// Nothing that anybody was told of.
    Unwritten,
    /// A record that was written whole, with one page that the parity has given back.
    Mended(Vec<u8>),
    /// A record that may have been acknowledged, or what damage has left of it.
    Written(Vec<u8>),
}

/// The log must have been synced, and its pages dropped from the page cache since.
pub fn examine(fs: Fs, log: &ValueFile, salt: u64, offset: u32) -> Found {
    // Each page that cannot be read takes seconds, and a second one means damage.
    let mut unreadable = 0;
    let mut page = |index: usize| {
        let read = || log.read(u64::from(offset) + (index * PAGE) as u64, PAGE);
        let found = (unreadable < 2).then(|| fs.patiently(read).ok()).flatten();
        unreadable += usize::from(found.is_none());
        found.map_or(vec![0; PAGE], Vec::from)
    };
    let guard = page(0);
    let Some(sums) = sums_in(&guard, salt, (log.number, offset)) else {
        if has_filler(&guard) {
            return Found::Unwritten;
        }
        // If the guard is what the power cut has spoilt, the record's own header is sound or was never written.
        let mut record = page(2);
        let len = record::length_of(&record, salt, (log.number, offset + OVERHEAD as u32));
        let len = len.filter(|_| rule("header_stands_in_for_a_spoilt_guard")).unwrap_or(PAGE).min(LONGEST_RECORD);
        record.extend((1..len / PAGE).flat_map(|index| page(2 + index)));
        return if has_filler(&record) { Found::Unwritten } else { Found::Written(record) };
    };
    let mut pages = Vec::from_iter((1..=sums.len()).map(page));
    let flawed = Vec::from_iter((0..pages.len()).filter(|&index| checksum(&[&pages[index]]) != sums[index]));
    if flawed.iter().any(|&index| has_filler(&pages[index])) && rule("frame_with_filler_is_torn") {
        return Found::Unwritten;
    }
    match flawed[..] {
        [index] if index > 0 && rule("parity_mends_a_spoilt_page") => {
            pages[index].fill(0);
            pages[index] = parity(pages.iter().map(Vec::as_slice));
            Found::Mended(pages[1..].concat())
        }
        _ => Found::Written(pages.into_iter().skip(1).flatten().collect()),
    }
}
