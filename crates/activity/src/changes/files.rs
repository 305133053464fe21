//! The files of one part of the log. Each is named after the times between which all its changes lie.
//!
//! Only the process that made a file writes to it, so a write that a crash has torn is always at a file's end.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use cobble_model::Date;

use super::Batch;
use crate::{Folder, compress, excusing, remove};

/// A file takes changes for this long at most, so none stays for more than this after its time is over.
const SPAN: Duration = Duration::from_secs(3600);
/// A part takes at most one in this many bytes of what its disk has free, so it gives way as that fills.
const SHARE_OF_FREE: u64 = 20;
/// It is cut into at least this many files, so that making room drops little at a time.
const LEAST_FILES: u64 = 16;

#[derive(Clone)]
pub(super) struct Segment {
    pub path: PathBuf,
    pub from: Date,
    pub until: Date,
    pub bytes: u64,
}

pub(super) struct Files {
    folder: Folder,
    name: &'static str,
    most_bytes: u64,
    /// The oldest first. The folder is read only once.
    listed: Option<Vec<Segment>>,
    /// Whether the last of them is this process's.
    is_open: bool,
    /// Changes up to this time may have been dropped to make room.
    pub dropped_until: Option<Date>,
    pub unwritten: Batch,
}

impl Files {
    pub fn new(folder: &Path, name: &'static str, most_bytes: u64) -> Self {
        let (listed, is_open, dropped_until, unwritten) = Default::default();
        Self { folder: Folder::new(folder), name, most_bytes, listed, is_open, dropped_until, unwritten }
    }

    fn note_of_drops(&self) -> PathBuf {
        self.folder.path.join(format!("{}.dropped", self.name))
    }

    pub fn segments(&mut self) -> io::Result<&mut Vec<Segment>> {
        if self.listed.is_none() {
            let mut listed = Vec::new();
            for name in self.folder.names(&format!("{}-", self.name))? {
                let mut times = name.split('-').skip(1).map(|seconds| seconds.parse().map(Date::from_seconds));
                if let (Some(Ok(from)), Some(Ok(until))) = (times.next(), times.next()) {
                    let path = self.folder.path.join(&name);
                    listed.push(Segment { bytes: fs::metadata(&path)?.len(), path, from, until });
                }
            }
            listed.sort_by_key(|segment| segment.from);
            let note = excusing(ErrorKind::NotFound, fs::read(self.note_of_drops()))?;
            self.dropped_until = serde_json::from_slice(&note).ok();
            self.listed = Some(listed);
        }
        Ok(self.listed.get_or_insert_default())
    }

    fn remove_segment(&mut self, index: usize) -> io::Result<Segment> {
        let segments = self.segments()?;
        remove(&segments[index].path)?;
        let (removed, was_last) = (segments.remove(index), index == segments.len());
        self.is_open &= !was_last;
        Ok(removed)
    }

    pub fn remove_before(&mut self, time: Date) -> io::Result<()> {
        while let Some(index) = self.segments()?.iter().position(|segment| segment.until <= time) {
            self.remove_segment(index)?;
        }
        Ok(())
    }

    /// Drops the oldest files until `more` bytes fit, and returns the room that this part has.
    fn make_room(&mut self, more: u64) -> io::Result<u64> {
        let mut held: u64 = self.segments()?.iter().map(|segment| segment.bytes).sum();
        if held + more == 0 {
            return Ok(0);
        }
        self.folder.ensure()?;
        let room = self.most_bytes.min((fs4::available_space(&self.folder.path)? + held) / SHARE_OF_FREE);
        if more > room {
            return Err(ErrorKind::StorageFull.into());
        }
        while held + more > room {
            let dropped = self.remove_segment(0)?;
            held -= dropped.bytes;
            // A file that filled early ended where the next began.
            let next = self.segments()?.first().map(|it| it.from).or(self.unwritten.times.map(|(first, _)| first));
            let end = next.map_or(dropped.until, |next| dropped.until.min(next + Duration::from_secs(1)));
            self.dropped_until = self.dropped_until.max(Some(end));
            fs::write(self.note_of_drops(), serde_json::to_vec(&self.dropped_until)?)?;
        }
        Ok(room)
    }

    /// Appends the unwritten batch, which stays if that fails. The next try then overwrites whatever this one has left.
    pub fn write(&mut self, keep_for: Duration) -> io::Result<()> {
        let Some((first, last)) = self.unwritten.times else { return self.make_room(0).map(drop) };
        let frame = compress(&self.unwritten.lines)?;
        let room = self.make_room(frame.len() as u64)?;
        let fits = |it: &Segment| it.from <= first && last < it.until && it.bytes < room / LEAST_FILES;
        if !(self.is_open && self.segments()?.last().is_some_and(fits)) {
            let [from, until] = [first.seconds(), last.max(first + keep_for.min(SPAN)).seconds() + 1];
            let path =
                self.folder.path.join(format!("{}-{from}-{until}-{:x}.jsonl.zst", self.name, rand::random::<u32>()));
            let [from, until] = [from, until].map(Date::from_seconds);
            self.segments()?.push(Segment { path, from, until, bytes: 0 });
            self.is_open = true;
        }
        if let Some(open) = self.segments()?.last_mut() {
            let file = File::options().write(true).create(true).truncate(false).open(&open.path)?;
            file.write_all_at(&frame, open.bytes)?;
            open.bytes += frame.len() as u64;
        }
        self.unwritten = Batch::default();
        Ok(())
    }
}
