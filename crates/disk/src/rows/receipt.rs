//! The **receipt**: a small file that names the last commit to have been synced.
//!
//! Without it, damage to the end of the log would pass for a write that a crash has torn, and the node would forget a
//! write that it has acknowledged. It is not synced itself, so after a power cut it may name an earlier commit, or
//! none.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use super::{
    files::{Address, checksum},
    record::Checkpoint,
};

pub struct Receipt(Option<File>);

fn encode(salt: u64, (file, offset): Address) -> Vec<u8> {
    let address = [file, offset].map(u32::to_be_bytes).concat();
    [&address[..], &checksum(&[&salt.to_be_bytes(), &address]).to_be_bytes()].concat()
}

impl Receipt {
    /// The store also works without one, as it must on a full disk.
    pub fn open(folder: &Path) -> Self {
        Self(File::options().read(true).write(true).create(true).truncate(false).open(folder.join("receipt")).ok())
    }

    pub fn read(&self, salt: u64) -> Option<Address> {
        let mut found = [[0; 4]; 3];
        self.0.as_ref()?.read_exact_at(found.as_flattened_mut(), 0).ok()?;
        let address = (u32::from_be_bytes(found[0]), u32::from_be_bytes(found[1]));
        (encode(salt, address) == found.as_flattened()).then_some(address)
    }

    pub fn write(&self, synced: Checkpoint) {
        let _ = self.0.as_ref().map(|file| file.write_all_at(&encode(synced.salt, synced.last), 0));
    }
}
