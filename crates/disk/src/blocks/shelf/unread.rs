//! Reading the packs that may hold more than the index knows. With a new index those are all, which takes hours.
//!
//! So a **round** through them goes in steps, while the shelf serves. Invariant: a pack stays unread until one round has read all of it
//! without an error.

use std::{io, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use cobble_model::mutation::rule;

use super::{
    Shelf,
    pack::{self, Name, Place, Records},
};
use crate::vfs::File;

#[derive(Default)]
pub struct Round {
    /// The place from which each pack has yet to be read, the next one last.
    left: Vec<Place>,
    begun: Option<Begun>,
    has_found_blocks: bool,
}

/// A pack that is being read.
struct Begun {
    file: File,
    at: Place,
    was_live: bool,
    error: Option<io::Error>,
}

impl Shelf {
    pub fn has_unread_packs(&self) -> bool {
        !self.unread.lock().is_empty()
    }

    /// Until that ends, a listing may lack any number of blocks that are there.
    pub fn is_in_first_round(&self) -> bool {
        self.is_in_first_round.load(Relaxed)
    }

    pub fn is_amid_a_round(&self) -> bool {
        let round = self.round.lock();
        round.begun.is_some() || !round.left.is_empty()
    }

    /// Goes on with the round, or begins one, for as long as `goes_on` says so. It fails only if the index does, which ends the round.
    pub fn read_unread_packs(&self, goes_on: impl Fn() -> bool) -> io::Result<()> {
        let mut round = self.round.lock();
        if round.begun.is_none() && round.left.is_empty() && !self.index.is_read_only() {
            round.left = self.unread.lock().values().rev().copied().collect();
        }
        let has_ended = self.go_on_with(&mut round, goes_on);
        if !matches!(has_ended, Ok(false)) {
            self.is_in_first_round.store(false, Relaxed);
            if std::mem::take(&mut *round).has_found_blocks {
                self.faults.note_surprise();
            }
        }
        has_ended.map(drop)
    }

    /// Returns whether the round has ended.
    fn go_on_with(&self, round: &mut Round, goes_on: impl Fn() -> bool) -> io::Result<bool> {
        loop {
            if let Some(begun) = &mut round.begun {
                if !self.index_records(begun, &mut round.has_found_blocks, &goes_on)? {
                    return Ok(false);
                }
                self.finish(begun.at.pack, begun.error.take())?;
                round.begun = None;
            }
            let Some(at) = round.left.pop() else { return Ok(true) };
            // Whoever wrote the pack may have synced neither it nor its name, and its records replace others that are saved.
            let save_name =
                || if rule("name_of_an_unread_pack_is_synced") { self.fs.sync_folder(&self.root) } else { Ok(()) };
            let settle = |file: File| pack::settle(&file).and_then(|()| save_name()).map(|()| file);
            match self.open_pack(at.pack).and_then(|file| file.map(settle).transpose()) {
                Ok(Some(file)) => {
                    round.begun =
                        Some(Begun { file, at, was_live: self.live.lock().contains_key(&at.pack), error: None });
                }
                other => self.finish(at.pack, other.err())?,
            }
        }
    }

    /// Returns whether it has reached the pack's end.
    fn index_records(&self, begun: &mut Begun, found_any: &mut bool, goes_on: impl Fn() -> bool) -> io::Result<bool> {
        let mut records = Records::new(&begun.file, begun.at);
        let has_ended = loop {
            if !goes_on() {
                break false;
            }
            // Nothing may punch a record out between its being read and indexed.
            let end = self.lock_end();
            let Some((name, place)) = records.next() else { break true };
            let indexed = self.index.place(&name)?;
            let other = indexed.filter(|&indexed| indexed != place && rule("sound_record_stays_in_its_place"));
            if other.is_some_and(|other| self.has_same_record(&name, other, pack::read(&begun.file, place))) {
                // A write that has failed may name this record.
                self.index.resume()?;
                self.punch(place);
            } else if !begun.was_live || indexed != Some(place) {
                self.record([(name, Some(place))].into(), *end)?;
                *found_any = true;
            }
            begun.at = place.next();
        };
        if records.met_garbage {
            tracing::warn!("pack {} in {} has a record that is torn or damaged", begun.at.pack, self.root.display());
        }
        begun.error = records.error.or(begun.error.take());
        Ok(has_ended)
    }

    /// Whether the record at this place is whole, and has these bytes. The index may lose a move away from it, if a power cut spoils
    /// the end of its log.
    fn has_same_record(&self, name: &Name, place: Place, bytes: io::Result<Bytes>) -> bool {
        let Ok(Some(file)) = self.open_pack(place.pack) else { return false };
        pack::read(&file, place).is_ok_and(|held| bytes.is_ok_and(|bytes| bytes == held))
            && Records::new(&file, place).next() == Some((*name, place))
    }

    fn finish(&self, pack: u32, error: Option<io::Error>) -> io::Result<()> {
        if let Some(error) = error {
            self.faults.note(format_args!("cannot read all of pack {pack}, which is kept: {error}"));
            return Ok(());
        }
        let end = self.lock_end();
        self.mark(pack, false, *end)?;
        self.unread.lock().remove(&pack);
        self.delete_if_empty(pack, *end);
        Ok(())
    }
}
