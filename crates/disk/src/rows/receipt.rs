//! A **receipt** names a commit that has been synced. It is synced itself before anybody sees that commit.
//!
//! The log alone cannot tell a write that a power cut has torn from one that was damaged after its acknowledgement.
//! Receipts go into the two [marks](super::marks) in turn, so a power cut can spoil only the one under way.
//!
//! Invariant: no commit beyond the later receipt was acknowledged, unless the mark for its own receipt is damaged, or
//! that receipt was [waived](super::waiver).

use std::path::Path;

use super::{
    files::{Address, checksum},
    page_cache::PAGE,
    record::Checkpoint,
};
use crate::vfs::{Fs, Mode};

/// Release 0.2 keeps one receipt in this file, and never syncs it. While it is there, ours may be out of date.
pub const UNSYNCED: &str = "receipt";

/// What a start learns from the receipts.
#[derive(Clone, Copy)]
pub struct Receipts {
    /// Commits up to this one were written whole.
    pub synced: Address,
    /// By mark: whether its receipt is sound.
    pub are_sound: [bool; 2],
    /// Whether the file [`UNSYNCED`] may be there.
    pub may_be_outdated: bool,
}

impl Receipts {
    /// Whether it is certain that the commit whose claim has this number would show here, had it been acknowledged.
    pub fn would_show(self, number: u64) -> bool {
        self.are_sound[mark_of(number)] && !self.may_be_outdated
    }
}

/// The mark that gets the receipt of the commit with this number. Its claim is about the other one.
pub fn mark_of(number: u64) -> usize {
    (number as usize + 1) % 2
}

fn encode(salt: u64, (file, offset): Address) -> Vec<u8> {
    let address = [file, offset].map(u32::to_be_bytes).concat();
    [&address[..], &checksum(&[&salt.to_be_bytes(), &address]).to_be_bytes()].concat()
}

/// A whole page, so that writing it needs no read.
pub fn page(synced: Checkpoint) -> Vec<u8> {
    let mut page = encode(synced.salt, synced.last);
    page.resize(PAGE, 0);
    page
}

pub fn read(fs: Fs, file: &Path, salt: u64) -> Option<Address> {
    let mut found = [[0; 4]; 3];
    fs.patiently(|| fs.open(file, Mode::Read)?.read_exact(found.as_flattened_mut(), 0)).ok()?;
    let address = (u32::from_be_bytes(found[0]), u32::from_be_bytes(found[1]));
    (encode(salt, address) == found.as_flattened()).then_some(address)
}
