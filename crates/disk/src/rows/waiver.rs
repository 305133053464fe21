//! Commits of one sync, for a strained disk. A commit's **waiver** lets the next one go without a [receipt](super::receipt).
//!
//! The waiver says where that commit will lie, and by when it will be written. A start then judges that place by its
//! [frame], which tells a torn write from damage. And it judges the log by its time of change, which no program can set: a
//! tool that has put an older log back has done so too late. Times are the file system's, so the node's clock plays no part.
//!
//! Invariant: while the last commit's waiver stands, its log is kept, and nothing is written to it but the next frame, in
//! time. Whoever wants anything else **revokes** the waiver first, by a synced note in a file of its own.

use std::{io, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use cobble_host::{Batch, DiskError};
use cobble_model::mutation::{reached, rule};

use super::{
    engine::Engine,
    file_error,
    files::{Files, Kind, Place},
    frame::{self, Found},
    index::Index,
    is_large,
    log::{Log, Terms},
    marks::{Claim, Marks, Waiver},
    page_cache::PAGE,
    record::{self, Checkpoint, Commit, Replay},
};

/// In nanoseconds. No backup is taken and put back within this time of its last commit.
pub const LASTS: i64 = 1_000_000_000;
/// A waiver with less time left is not used, since the write comes a little after the look at the time.
const MARGIN: i64 = LASTS / 2;

impl<I: Index> Engine<I> {
    /// Decides whether this batch is framed, and whether it waives the next one's receipt. Its claim must follow.
    pub fn terms_for(&self, log: &mut Log, batch: &Batch) -> Result<Terms, DiskError> {
        let is_wanted = self.spare.uses_filler.load(Relaxed) && self.disk.is_strained();
        // The failed commit's claim is about the mark that tells the time.
        let may_ask = (is_wanted || log.waiver.is_some()) && (!log.ends_in_a_failure || !rule("failure_ends_waivers"));
        let early = (may_ask && !rule("time_is_read_after_the_syncs")).then(|| self.marks.now());
        // Finding the room and revoking may each sync, for longer than a waiver lasts.
        let read_time = || early.unwrap_or_else(|| self.marks.now());
        let room = may_ask.then(|| log.room(&self.files, &self.marks)).flatten();
        let Some((room, now)) = room.and_then(|room| Some((room, read_time()?))) else {
            return self.revoke_waiver(log).map(|()| Terms::default());
        };
        let len = record::longest_for(batch, log.repeated_len());
        let fits = |bytes: usize| len <= frame::LONGEST_RECORD && bytes <= room.len();
        let is_in_time = |waiver: Waiver| waiver.covers(now) && waiver.covers(now + MARGIN) || !rule("waiver_runs_out");
        let is_framed = log.waiver.is_some_and(is_in_time) && fits(frame::OVERHEAD + len);
        let must_revoke = !is_framed && log.waiver.is_some();
        let now = if must_revoke { self.revoke_waiver(log).map(|()| read_time())? } else { Some(now) };
        let Some((now, since)) = now.and_then(|now| Some((now, log.earliest_time(now)?))) else {
            return self.revoke_waiver(log).map(|()| Terms::default());
        };
        let span = len + if is_framed { frame::OVERHEAD } else { 0 };
        // Near the log's end the next commit may not fit, and would have to revoke it.
        let waiver = (is_wanted && fits(span + frame::OVERHEAD + len.max(PAGE))).then(|| Waiver {
            next: (log.active().unwrap_or_default(), (room.start + span) as u32),
            since,
            until: now + LASTS,
        });
        Ok(if is_framed || waiver.is_some() { Terms { is_framed, len, waiver } } else { Terms::default() })
    }

    /// Call it before a commit is answered. A pause before its write may have let it break its own waiver.
    pub fn revoke_waiver_if_late(&self, log: &mut Log) {
        let Some(waiver) = log.waiver.filter(|_| rule("late_waiver_is_revoked")) else { return };
        let files = self.files.current();
        let time = files.get(&waiver.next.0).and_then(|log| log.file.stat().ok());
        if !time.is_some_and(|time| waiver.covers(time.ctime)) {
            // The commit can no longer fail. The next one tries again.
            let _ = self.revoke_waiver(log);
        }
    }

    /// After a failure the waiver stands instead, since the log has been sealed and takes no more writes.
    pub fn revoke_waiver(&self, log: &mut Log) -> Result<(), DiskError> {
        let salt = log.salt();
        let Some(waiver) = log.waiver.as_mut().filter(|_| !log.ends_in_a_failure) else { return Ok(()) };
        // A note that fails may be saved all the same.
        if rule("waiver_ends_before_its_revocation") {
            waiver.until = i64::MIN;
        }
        if rule("waiver_is_revoked") {
            self.marks.revoke(*waiver, salt, &self.disk).map_err(file_error)?;
        }
        log.waiver = None;
        self.files.set_unsettled_log(0, log.active());
        Ok(())
    }
}

/// What a start learns from the waivers.
#[derive(Default)]
pub struct Waived {
    pub standing: Option<Waiver>,
    /// Whether something has changed its log at a time that it does not allow.
    pub is_broken: bool,
    /// Whether a commit is whole only thanks to its parity. No later start mends it, so the index must be flushed.
    pub has_mended: bool,
}

/// Adds to the replay what the last commit's waiver has let follow it, and moves `claim` on with that.
pub fn follow(
    (files, marks): (&Files, &Marks),
    checkpoint: Checkpoint,
    replay: &mut Replay,
    claim: &mut Option<Claim>,
) -> io::Result<Waived> {
    let (fs, mut waived) = (files.fs(), Waived::default());
    let standing = |claim: &Option<Claim>| (*claim)?.waiver.filter(|&it| !marks.has_revoked(it, checkpoint.salt));
    while let Some(waiver @ Waiver { next: (number, offset), .. }) = standing(claim) {
        waived.standing = Some(waiver);
        let Some(log) = files.current().get(&number).cloned() else {
            replay.has_gap = true;
            return Ok(waived);
        };
        let time = fs.patiently(|| log.file.stat())?.ctime;
        waived.is_broken = !waiver.covers(time) && rule("time_of_a_waived_log_is_checked");
        let (bytes, is_mended) = match frame::examine(fs, &log, checkpoint.salt, offset) {
            Found::Written(bytes) if rule("written_frame_counts_as_a_receipt") => (bytes, false),
            Found::Mended(bytes) => (bytes, true),
            _ => return Ok(waived),
        };
        let at = (number, offset + frame::OVERHEAD as u32);
        let last = replay.commits.last().map_or(checkpoint.last, |commit| commit.at);
        let Some(mut commit) = record::commit_in(&bytes, checkpoint.salt, at).filter(|it| it.previous == last) else {
            replay.has_gap = true;
            return Ok(waived);
        };
        if is_mended {
            reached("mended frames");
            save_values(files, &mut commit, &bytes)?;
        }
        *claim = Claim::of(&commit);
        replay.commits.push(commit);
        waived = Waived { has_mended: waived.has_mended || is_mended, ..Waived::default() };
    }
    Ok(waived)
}

/// Moves the values of a mended record into a new file. The log must stay as it is, and its page may take no write.
fn save_values(files: &Files, commit: &mut Commit, record: &[u8]) -> io::Result<()> {
    let large = commit.rows.iter_mut().filter(|(key, _)| is_large(key));
    let mut places = large.filter_map(|(_, place)| place.as_mut()).peekable();
    if places.peek().is_none() {
        return Ok(());
    }
    let file = files.add(Kind::Sorted, None)?;
    file.file.write(record, 0)?;
    if rule("mended_values_are_synced") {
        file.file.sync_data()?;
    }
    file.note_length(record.len() as u64);
    places.try_for_each(|encoded: &mut Bytes| {
        let place = Place::decode(encoded).map_err(io::Error::other)?;
        *encoded = Place { file: file.number, offset: place.offset - commit.at.1, ..place }.encode();
        Ok(())
    })
}
