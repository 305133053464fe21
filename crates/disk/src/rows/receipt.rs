//! A **receipt** names a commit that has been synced. It is synced itself before anybody sees that commit.
//!
//! The log alone cannot tell a write that a power cut has torn from one that was damaged after its acknowledgement.
//! Receipts go into the two [marks](super::marks) in turn, so a power cut can spoil only the one under way.
//!
//! Invariant: while both receipts are sound, nobody has seen a change from a commit beyond the later one.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    thread,
    time::Duration,
};

use super::{
    files::{Address, PAGE, checksum},
    record::Checkpoint,
};

/// Release 0.2 keeps one receipt in this file, and never syncs it. While it is there, ours may be out of date.
pub const UNSYNCED: &str = "receipt";

/// A read error must last two seconds to count as damage.
const TRIES: usize = 20;
const PAUSE: Duration = Duration::from_millis(100);

/// What a start learns from the receipts.
#[derive(Clone, Copy)]
pub struct Receipts {
    /// Commits up to this one were written whole.
    pub synced: Address,
    /// Whether it is also certain that no later one was acknowledged.
    pub is_exact: bool,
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

/// Tries again for a while, unless the file is missing or short.
pub fn patiently<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 1..TRIES {
        match read() {
            Err(error) if ![ErrorKind::NotFound, ErrorKind::UnexpectedEof].contains(&error.kind()) => {
                thread::sleep(PAUSE)
            }
            outcome => return outcome,
        }
    }
    read()
}

pub fn read(file: &Path, salt: u64) -> Option<Address> {
    let mut found = [[0; 4]; 3];
    patiently(|| File::open(file)?.read_exact_at(found.as_flattened_mut(), 0)).ok()?;
    let address = (u32::from_be_bytes(found[0]), u32::from_be_bytes(found[1]));
    (encode(salt, address) == found.as_flattened()).then_some(address)
}
