//! A pack: a file of records, each a block with its name.
//!
//! Records start on a page, so that a hole punched over one gives its pages back without copying its neighbours. Each
//! carries a checksum, so that the packs alone are enough to make a new index.
//!
//! Invariant: no page of a synced record is written again, since a power cut may spoil any sector under way.

use std::{
    io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use cobble_model::{BlockHash, PartitionId, mutation::rule};
use crc_fast::{CrcAlgorithm, Digest};

use crate::{
    vfs::{Advice, File},
    watchdog::next_step,
};

const PAGE: u32 = 4096;
/// A record is the block's name, its length, a checksum of all the rest, and its bytes.
const HEADER: usize = size_of::<Name>() + 2 * size_of::<u32>();
/// Far above any block. It bounds what a damaged length can make us allocate.
pub const MAX_LEN: u32 = 8 << 20;
const EXTENSION: &str = "pack";

/// The partition, then the hash, so that names sort by partition.
pub type Name = [u8; 34];

pub fn name(partition: PartitionId, hash: BlockHash) -> Name {
    let mut name = [0; size_of::<Name>()];
    name[..2].copy_from_slice(&partition.0.to_be_bytes());
    name[2..].copy_from_slice(&hash.0);
    name
}

/// Where a record lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    pub pack: u32,
    pub offset: u32,
    /// Of the block.
    pub len: u32,
}

impl Place {
    pub fn start_of(pack: u32) -> Self {
        Self { pack, offset: 0, len: 0 }
    }

    /// The bytes of disk that the record takes.
    pub fn span(self) -> u32 {
        (HEADER as u32 + self.len).next_multiple_of(PAGE)
    }

    pub fn next(self) -> Self {
        Self { pack: self.pack, offset: self.offset.saturating_add(self.span()), len: 0 }
    }

    /// Where the block ends. A pack of an older release may end here too, without the padding.
    pub fn end(self) -> u64 {
        self.body() + u64::from(self.len)
    }

    fn body(self) -> u64 {
        u64::from(self.offset) + HEADER as u64
    }
}

pub fn path(root: &Path, pack: u32) -> PathBuf {
    root.join(format!("{pack:08}.{EXTENSION}"))
}

/// The number of the pack at this path, if it is one.
pub fn number(path: &Path) -> Option<u32> {
    path.extension().filter(|extension| *extension == EXTENSION).and(path.file_stem()?.to_str()?.parse().ok())
}

fn header(name: &Name, bytes: &[u8]) -> Vec<u8> {
    let mut header = [&name[..], &(bytes.len() as u32).to_be_bytes()].concat();
    let mut checksum = Digest::new(CrcAlgorithm::Crc32Iscsi);
    checksum.update(&header);
    checksum.update(bytes);
    header.extend((checksum.finalize() as u32).to_be_bytes());
    header
}

cobble_model::fixture!("header in a pack", bytes header(&name(PartitionId(258), BlockHash([3; 32])), b"block"));

/// Pads the record to a whole page. If a file ends within a page, ext4 and XFS write that page again when it grows.
pub fn write(file: &File, place: Place, name: &Name, bytes: &[u8]) -> io::Result<()> {
    next_step();
    file.write(&header(name, bytes), place.offset.into())?;
    file.write(bytes, place.body())?;
    let padding = if rule("record_fills_its_last_page") { place.span() as usize - HEADER - bytes.len() } else { 0 };
    file.write(&[0; PAGE as usize][..padding], place.end())
}

/// btrfs gives back no part of an extent while another is in use, and puts all that one sync writes into one extent.
pub fn frees_only_whole_extents(file: &File) -> bool {
    file.is_on_btrfs()
}

/// Gives the record that was just written an extent of its own. On pages that are dirty, this advice starts their writing.
pub fn end_extent(file: &File, place: Place) {
    file.advise(place.offset.into(), place.span().into(), Advice::DontNeed);
}

pub fn read(file: &File, place: Place) -> io::Result<Bytes> {
    file.read_bytes(place.body(), place.len as usize)
}

/// Whether the record is there. In a backup of a running node, a pack may end before it or have a hole in its place.
/// Under a damaged header the block may be sound, and the last copy. Only its hash can tell, when it is read.
pub fn holds(file: &File, place: Place, name: &Name) -> io::Result<bool> {
    if file.stat()?.len < place.end() {
        return Ok(false);
    }
    let mut found = [0; size_of::<Name>()];
    file.read_exact(&mut found, place.offset.into())?;
    Ok(found == *name || read(file, place)?.iter().any(|&byte| byte != 0))
}

/// On a file system that cannot make holes, only the header is wiped, and the space comes back with the whole pack.
pub fn punch(file: &File, place: Place) -> io::Result<()> {
    file.punch(place.offset.into(), place.span().into()).or_else(|_| file.write(&[0; HEADER], place.offset.into()))
}

/// Makes sure that what is read from now on is on the disk. After a sync that failed, Linux keeps the pages that it
/// could not write, and the next sync succeeds.
pub fn settle(file: &File) -> io::Result<()> {
    if rule("unread_pack_is_synced") {
        file.sync_data()?;
    }
    if rule("unread_pack_is_read_past_the_cache") {
        file.advise(0, 0, Advice::DontNeed);
    }
    Ok(())
}

/// The whole records from some place on. It passes over holes, and over whatever is torn, damaged or unreadable.
pub struct Records<'a> {
    file: &'a File,
    at: Place,
    /// How far the next error makes it jump. It doubles, so that a dead stretch costs few of the disk's slow retries.
    jump: u32,
    /// If there was one, records may have been missed.
    pub error: Option<io::Error>,
    /// Whether it met bytes that are no record.
    pub met_garbage: bool,
}

impl<'a> Records<'a> {
    pub fn new(file: &'a File, from: Place) -> Self {
        Self { file, at: from, jump: PAGE, error: None, met_garbage: false }
    }

    fn record_here(&mut self) -> io::Result<Option<(Name, Place)>> {
        let (mut name, mut len, mut found) = ([0; size_of::<Name>()], [0; size_of::<u32>()], [0; HEADER]);
        self.file.read_exact(&mut found, self.at.offset.into())?;
        self.jump = PAGE;
        name.copy_from_slice(&found[..size_of::<Name>()]);
        len.copy_from_slice(&found[size_of::<Name>()..][..size_of::<u32>()]);
        let place = Place { len: u32::from_be_bytes(len), ..self.at };
        let is_whole = place.len <= MAX_LEN
            && (header(&name, &read(self.file, place)?) == found
                || place.len > 0 && !rule("record_in_a_pack_is_checked"));
        self.met_garbage |= !is_whole && found != [0; HEADER];
        Ok(is_whole.then_some((name, place)))
    }
}

impl Iterator for Records<'_> {
    type Item = (Name, Place);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            next_step();
            let data = match self.file.next_data(self.at.offset.into()) {
                Ok(data) => u32::try_from(data?).ok()?,
                Err(error) => {
                    self.error = Some(error);
                    return None;
                }
            };
            self.at.offset = data - data % PAGE;
            let mut step = PAGE;
            match self.record_here() {
                Ok(Some((name, place))) => {
                    self.at = place.next();
                    return Some((name, place));
                }
                Ok(None) => {}
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => self.met_garbage = true,
                Err(error) => (self.error, step, self.jump) = (Some(error), self.jump, self.jump.saturating_mul(2)),
            }
            self.at.offset = self.at.offset.checked_add(step)?;
        }
    }
}
