//! How a commit lies in a log, and how the commits are found again after a crash.
//!
//! A record is a header, the values of the commit's large rows, its changes to the index, and those of the commit
//! before it once more. It is padded to whole pages, so that a torn write cannot touch an earlier record. Damage to a
//! value costs that row, and damage to the rest is made good by the next record.
//!
//! Invariant: replay gives the commits that succeeded, in order, and says so if it has found a gap. It may add one that
//! failed or was under way, but only as the last.
//!
//! The [receipts](super::receipt) say which commits were acknowledged. A flaw in one of those is damage, and a flaw
//! beyond them is none, whatever a power cut has left there. Only if its receipt would be in a damaged mark does replay go by looks: a
//! torn write leaves zeros in the sectors that it did not reach, so a flaw without such a sector is damage. A commit
//! whose receipt was [waived](super::waiver) and that this replay drops is judged afterwards, by its frame.

use std::{io, ops::Range};

use bytes::Bytes;
use cobble_host::Batch;
use cobble_model::mutation::rule;
use serde::{Deserialize, Serialize};

use super::{
    files::{Address, Files, Kind, Place, ValueFile, checksum},
    frame::is_filler,
    is_large,
    marks::Claim,
    page_cache::{PAGE, read_past_the_cache},
    receipt::Receipts,
};
use crate::vfs::ERRORS_PASS_WITHIN;

/// A disk writes this much whole or not at all.
pub const SECTOR: usize = 512;
/// Ends every record, so that one whose write was cut short ends in a zero.
const END_MARK: u8 = 0xff;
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
    pub previous: Address,
    pub erase: Vec<(Bytes, Bytes)>,
    pub rows: Vec<(Bytes, Option<Bytes>)>,
}

cobble_model::fixture!("checkpoint of the log", type Checkpoint);
cobble_model::fixture!("commit in the log", type Commit);
cobble_model::fixture!("header in the log", bytes header(1, (2, 3), [4, 5, 6]));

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
    /// Whether its frame shows that it was written whole.
    pub is_own_receipt: bool,
}

impl Record {
    pub fn size_of_values(&self) -> u64 {
        self.values.iter().map(|(.., value)| value.len() as u64).sum()
    }

    pub fn new(batch: Batch, at: Address, after: Checkpoint, repeated: &Bytes) -> io::Result<Self> {
        let (mut bytes, mut values) = (Vec::with_capacity(longest_for(&batch, repeated.len())), Vec::new());
        bytes.resize(HEADER, 0);
        let Batch { erase, mut rows } = batch;
        for (key, value) in rows.iter_mut().filter(|(key, _)| is_large(key)) {
            let Some(value) = value else { continue };
            let place = Place::of(key, value, (at.0, at.1 + bytes.len() as u32));
            bytes.extend_from_slice(value);
            values.push((key.clone(), place, std::mem::replace(value, place.encode())));
        }
        let commit = Commit { at, previous: after.last, erase, rows };
        let encoded = postcard::to_extend(&commit, Vec::with_capacity(repeated.len().min(PAGE) * 2));
        let (encoded, start) = (Bytes::from(encoded.map_err(io::Error::other)?), bytes.len());
        let mut bytes = postcard::to_extend(&([repeated, &encoded], END_MARK), bytes).map_err(io::Error::other)?;
        let fields = [(start - HEADER) as u32, (bytes.len() - start) as u32, checksum(&[&bytes[start..]])];
        bytes[..HEADER].copy_from_slice(&header(after.salt, at, fields));
        bytes.resize(bytes.len().next_multiple_of(PAGE), 0);
        Ok(Self { bytes, commit, encoded, values, is_own_receipt: false })
    }
}

/// At most how long the record of this batch is, in whole pages, once it has its claim.
pub fn longest_for(batch: &Batch, repeated: usize) -> usize {
    /// Two lengths and a tag.
    const OF_A_ROW: usize = 11;
    /// Both rows of a claim, and the commit's own numbers.
    const OF_A_COMMIT: usize = 256;
    let place = |key: &Bytes| if is_large(key) { size_of::<Place>() } else { 0 };
    let rows = batch.rows.iter().map(|(key, value)| key.len() + place(key) + value.as_ref().map_or(0, Bytes::len));
    let erased = batch.erase.iter().map(|(from, until)| from.len() + until.len());
    (HEADER + OF_A_COMMIT + repeated + rows.chain(erased).map(|len| len + OF_A_ROW).sum::<usize>())
        .next_multiple_of(PAGE)
}

fn fields_in(bytes: &[u8], salt: u64, at: Address) -> Option<[u32; 3]> {
    let found = bytes.first_chunk::<HEADER>()?;
    let fields = [0, 1, 2].map(|index| u32::from_be_bytes(found.as_chunks().0[index]));
    (header(salt, at, fields) == found).then_some(fields)
}

/// Of the record that begins with these bytes, in whole pages, if its header is sound.
pub fn length_of(bytes: &[u8], salt: u64, at: Address) -> Option<usize> {
    fields_in(bytes, salt, at)
        .map(|[values, changes, _]| (HEADER + values as usize + changes as usize).next_multiple_of(PAGE))
}

/// A record's own commit, unless its header or its changes are flawed.
pub fn commit_in(record: &[u8], salt: u64, at: Address) -> Option<Commit> {
    if let PageStart::Record(mut commits, _) = parse(record, salt, at) { commits.pop() } else { None }
}

fn header(salt: u64, (file, offset): Address, fields: [u32; 3]) -> Vec<u8> {
    let mut header = fields.map(u32::to_be_bytes).concat();
    header.extend(checksum(&[&salt.to_be_bytes(), &file.to_be_bytes(), &offset.to_be_bytes(), &header]).to_be_bytes());
    header
}

/// What lies at the start of a page.
enum PageStart {
    /// With its commits, the repeated one first, and its length.
    Record(Vec<Commit>, usize),
    /// A record whose write did not finish, or nothing.
    Torn,
    /// Either damage, or the middle of a record.
    Garbage,
}

/// Whether a whole sector that overlaps `range` is zeros, filler or missing.
fn has_unwritten_sector(bytes: &[u8], range: Range<usize>) -> bool {
    let mut sectors = (range.start - range.start % SECTOR..range.end).step_by(SECTOR);
    sectors.any(|start| bytes.get(start..start + SECTOR).is_none_or(is_blank))
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0) || is_filler(bytes)
}

fn parse(bytes: &[u8], salt: u64, at: Address) -> PageStart {
    let Some(rest) = bytes.get(HEADER..) else { return PageStart::Torn };
    let Some(fields) = fields_in(bytes, salt, at) else {
        return if is_blank(&rest[..rest.len().min(SECTOR - HEADER)]) { PageStart::Torn } else { PageStart::Garbage };
    };
    let start = HEADER + fields[0] as usize;
    let end = start + fields[1] as usize;
    let changes =
        bytes.get(start..end).filter(|changes| checksum(&[changes]) == fields[2] || !rule("record_is_checked"));
    match changes.and_then(|changes| postcard::from_bytes::<[&[u8]; 2]>(changes).ok()) {
        Some(commits) => {
            let commits = commits.into_iter().filter_map(|commit| postcard::from_bytes(commit).ok());
            PageStart::Record(commits.collect(), end.next_multiple_of(PAGE))
        }
        None if has_unwritten_sector(bytes, start..end) || bytes[end - 1] == 0 => PageStart::Torn,
        None => PageStart::Garbage,
    }
}

#[derive(Default)]
pub struct Replay {
    /// Oldest first.
    pub commits: Vec<Commit>,
    /// Whether others may be missing among or after them.
    pub has_gap: bool,
    /// Whether what follows the last one looks more like damage than like a torn write.
    pub end_is_damaged: bool,
}

/// The commits after the checkpoint.
pub fn replay(files: &Files, checkpoint: Checkpoint, receipts: Receipts) -> Replay {
    let synced = receipts.synced;
    let (fs, files) = (files.fs(), files.current());
    let read = |log: &ValueFile, start| {
        // A commit that this start shows must outlast a power cut, and so must the length of its log.
        if rule("replay_syncs_first") {
            let _ = fs.patiently(|| log.file.sync_data());
        }
        match read_past_the_cache(&*log.file, start) {
            (_, unreadable) if !unreadable.is_empty() && rule("start_waits_for_an_error_to_pass") => {
                fs.pause(ERRORS_PASS_WITHIN);
                read_past_the_cache(&*log.file, start)
            }
            found => found,
        }
    };
    // The failed commits whose place the last one has taken.
    let mut displaced = Vec::new();
    let (mut chain, mut has_gap, mut end_is_damaged) = (Vec::<Commit>::new(), false, false);
    for log in files.range(checkpoint.last.0..).map(|(_, file)| file).filter(|file| file.kind == Kind::Log) {
        let start = if log.number == checkpoint.last.0 { checkpoint.last.1 as usize } else { 0 };
        let ((bytes, unreadable), mut offset, mut is_past_end) = (read(log, start), 0, false);
        while offset < bytes.len() {
            let at = (log.number, (start + offset) as u32);
            let (commits, len) = match parse(&bytes[offset..], checkpoint.salt, at) {
                PageStart::Record(commits, len) => {
                    (is_past_end, end_is_damaged) = (false, false);
                    (commits, len)
                }
                page => {
                    let is_damaged = matches!(page, PageStart::Garbage) || unreadable.contains(&(start + offset));
                    // The index already holds the checkpoint's own record.
                    if at != checkpoint.last {
                        is_past_end |= !is_damaged;
                        end_is_damaged |= !is_past_end;
                    }
                    (Vec::new(), PAGE)
                }
            };
            offset += len;
            for commit in commits {
                let position_of = |at| chain.binary_search_by_key(&at, |kept| kept.at).ok();
                if commit.at <= checkpoint.last || position_of(commit.at).is_some() {
                    continue;
                }
                let follows = position_of(commit.previous).map(|position| position + 1);
                let follows = follows.or((commit.previous == checkpoint.last).then_some(0));
                has_gap |= follows.is_none() && rule("missing_commit_is_a_gap");
                let kept = follows.filter(|_| rule("failed_commit_is_displaced"));
                displaced = chain.split_off(kept.unwrap_or(chain.len()));
                chain.push(commit);
            }
        }
    }
    // Only the last commit can have been torn, since each is synced before the next is written.
    let is_torn = |(key, place): (&Bytes, Place), is_exact: bool| {
        let start = place.offset as usize % SECTOR;
        let (value, first_sector) = (start..start + place.len as usize, u64::from(place.offset) - start as u64);
        let sectors = files
            .get(&place.file)
            .map(|log| fs.patiently(|| log.read(first_sector, value.end.next_multiple_of(SECTOR))));
        let Some(Ok(sectors)) = sectors else { return is_exact };
        !place.holds(key, &sectors[value.clone()]) && (is_exact || has_unwritten_sector(&sectors, value))
    };
    let is_dropped = |commit: &Commit| {
        let is_exact = match Claim::of(commit) {
            Some(claim) => receipts.would_show(claim.number),
            None => receipts.would_show(0) && receipts.would_show(1),
        };
        commit.at > synced && commit.places().any(|value| is_torn(value, is_exact)) && rule("torn_commit_is_dropped")
    };
    if chain.pop_if(|last| is_dropped(last)).is_some() {
        chain.extend(displaced.into_iter().filter(|failed| !is_dropped(failed)));
    }
    let ends_early = chain.last().map_or(checkpoint.last, |last| last.at) < synced && rule("log_reaches_its_receipt");
    Replay { commits: chain, has_gap: has_gap || ends_early, end_is_damaged }
}
