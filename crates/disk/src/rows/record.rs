//! How a commit lies in a log, and how the commits are found again after a crash.
//!
//! A record is a header, the values of the commit's large rows, its changes to the index, and those of the commit
//! before it once more. It is padded to whole pages, so that a torn write cannot touch an earlier record. Damage to a
//! value costs that row, and damage to the rest is made good by the next record.
//!
//! Invariant: replay gives the commits that succeeded, in order, and says so if it has found a gap. It may add one that
//! failed or was under way, but only as the last. Damage goes unnoticed only at the end, beyond what the
//! [receipt](super::receipt) names, since a torn write looks the same; the node's position then shows its disk to be old.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use cobble_host::Batch;
use serde::{Deserialize, Serialize};

use super::{
    files::{Address, FileSet, Kind, Place, ValueFile, checksum, drop_from_page_cache},
    is_large,
};
use crate::scheduler::CHUNK;

const PAGE: usize = 4096;
/// The lengths of the values and of the changes, the checksum of the changes, and the checksum of the header.
const HEADER: usize = 4 * size_of::<u32>();

/// The last commit that the index holds. It is a row of the index, and changes with every commit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Checkpoint {
    /// A secret that goes into every header's checksum, so that no member's upload can pass for a record.
    pub salt: u64,
    pub last: Address,
}

/// A batch in which each large row has its [`Place`] for a value.
#[derive(Serialize, Deserialize)]
pub struct Commit {
    pub at: Address,
    /// The last commit that had succeeded. Any between that and this one failed.
    previous: Address,
    pub erase: Vec<(Bytes, Bytes)>,
    pub rows: Vec<(Bytes, Option<Bytes>)>,
}

impl Commit {
    fn places(&self) -> impl Iterator<Item = (&Bytes, Place)> {
        let large = self.rows.iter().filter(|(key, _)| is_large(key));
        large.filter_map(|(key, place)| Some((key, Place::decode(place.as_ref()?).ok()?)))
    }
}

pub struct Record {
    pub bytes: Vec<u8>,
    pub commit: Commit,
    /// The commit as the next record repeats it.
    pub encoded: Bytes,
    /// The large rows' keys and values.
    pub values: Vec<(Bytes, Place, Bytes)>,
}

impl Record {
    pub fn new(batch: Batch, at: Address, after: Checkpoint, repeated: &Bytes) -> io::Result<Self> {
        let Batch { erase, mut rows } = batch;
        let (mut bytes, mut values) = (vec![0; HEADER], Vec::new());
        for (key, value) in rows.iter_mut().filter(|(key, _)| is_large(key)) {
            let Some(value) = value else { continue };
            let place = Place::of(key, value, (at.0, at.1 + bytes.len() as u32));
            bytes.extend_from_slice(value);
            values.push((key.clone(), place, std::mem::replace(value, place.encode())));
        }
        let commit = Commit { at, previous: after.last, erase, rows };
        let encoded = Bytes::from(postcard::to_stdvec(&commit).map_err(io::Error::other)?);
        let changes = postcard::to_stdvec(&[&repeated[..], &encoded[..]]).map_err(io::Error::other)?;
        let fields = [(bytes.len() - HEADER) as u32, changes.len() as u32, checksum(&[&changes])];
        bytes[..HEADER].copy_from_slice(&header(after.salt, at, fields));
        bytes.extend(changes);
        bytes.resize(bytes.len().next_multiple_of(PAGE), 0);
        Ok(Self { bytes, commit, encoded, values })
    }
}

fn header(salt: u64, (file, offset): Address, fields: [u32; 3]) -> Vec<u8> {
    let mut header = fields.map(u32::to_be_bytes).concat();
    header.extend(checksum(&[&salt.to_be_bytes(), &file.to_be_bytes(), &offset.to_be_bytes(), &header]).to_be_bytes());
    header
}

/// The commits of the record that `bytes` begin with, the repeated one first, and its length.
fn parse(bytes: &[u8], salt: u64, at: Address) -> Option<(Vec<Commit>, usize)> {
    let (found, rest) = bytes.split_first_chunk::<HEADER>()?;
    let fields = [0, 1, 2].map(|index| u32::from_be_bytes(found.as_chunks().0[index]));
    if header(salt, at, fields) != found {
        return None;
    }
    let (values, changes) = (fields[0] as usize, fields[1] as usize);
    let encoded = rest.get(values..values + changes).filter(|encoded| checksum(&[encoded]) == fields[2])?;
    let commits: [&[u8]; 2] = postcard::from_bytes(encoded).ok()?;
    let commits = commits.into_iter().filter_map(|commit| postcard::from_bytes(commit).ok()).collect();
    Some((commits, (HEADER + values + changes).next_multiple_of(PAGE)))
}

#[derive(Default)]
pub struct Replay {
    /// Oldest first.
    pub commits: Vec<Commit>,
    /// Whether others may be missing among or after them.
    pub has_gap: bool,
}

/// The commits after the checkpoint. Those up to `synced` are known to have been written whole.
pub fn replay(files: &FileSet, checkpoint: Checkpoint, synced: Address) -> Replay {
    let (mut chain, mut has_gap, mut end_is_unreadable) = (Vec::<Commit>::new(), false, false);
    for log in files.range(checkpoint.last.0..).map(|(_, file)| file).filter(|file| file.kind == Kind::Log) {
        let start = if log.number == checkpoint.last.0 { checkpoint.last.1 as usize } else { 0 };
        let ((bytes, unreadable), mut offset, mut is_past_end) = (read_what_is_readable(log, start), 0, false);
        while offset < bytes.len() {
            let at = (log.number, (start + offset) as u32);
            let found = parse(&bytes[offset..], checkpoint.salt, at);
            if unreadable.contains(&(start + offset)) {
                end_is_unreadable |= !is_past_end && at != checkpoint.last;
            } else if found.is_some() {
                (is_past_end, end_is_unreadable) = (false, false);
            } else {
                is_past_end |= bytes[offset..].iter().take(PAGE).all(|&byte| byte == 0);
            }
            let (commits, len) = found.unwrap_or((Vec::new(), PAGE));
            offset += len;
            for commit in commits {
                let position_of = |at| chain.binary_search_by_key(&at, |kept| kept.at).ok();
                if commit.at <= checkpoint.last || position_of(commit.at).is_some() {
                    continue;
                }
                match position_of(commit.previous) {
                    Some(position) => chain.truncate(position + 1),
                    None if commit.previous == checkpoint.last => chain.clear(),
                    None => has_gap = true,
                }
                chain.push(commit);
            }
        }
    }
    // Only the last commit can have been torn, since each is synced before the next is written.
    let is_torn = |(key, place): (&Bytes, Place)| {
        let value = files.get(&place.file).map(|log| log.read(place.offset.into(), place.len as usize));
        matches!(value, Some(Ok(value)) if !place.holds(key, &value))
    };
    chain.pop_if(|last| last.at > synced && last.places().any(is_torn));
    let ends_early = chain.last().map_or(checkpoint.last, |last| last.at) < synced;
    Replay { commits: chain, has_gap: has_gap || end_is_unreadable || ends_early }
}

/// The log from `start` on, as the disk holds it, and the offsets of the pages that cannot be read. Those are zeros.
fn read_what_is_readable(log: &ValueFile, start: usize) -> (Vec<u8>, BTreeSet<usize>) {
    // The process may have died before a sync, or after one that failed and left its pages in the cache.
    let _ = log.file.sync_data();
    drop_from_page_cache(&log.file);
    let mut bytes = vec![0; (log.size() as usize).saturating_sub(start)];
    let read = |into: &mut [u8], offset: usize| {
        std::os::unix::fs::FileExt::read_exact_at(&log.file, into, offset as u64).inspect_err(|_| into.fill(0)).is_ok()
    };
    let mut unreadable = BTreeSet::new();
    for (chunk, offset) in bytes.chunks_mut(CHUNK).zip((start..).step_by(CHUNK)) {
        if !read(chunk, offset) {
            let pages = chunk.chunks_mut(PAGE).zip((offset..).step_by(PAGE));
            unreadable.extend(pages.filter_map(|(page, offset)| (!read(page, offset)).then_some(offset)));
        }
    }
    (bytes, unreadable)
}
