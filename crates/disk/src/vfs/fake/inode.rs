//! One file of the fake: what the disk holds, and what only the page cache does.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{Rng, seq::IndexedRandom};

use super::{Dice, Survival};

pub const PAGE: usize = 4096;
const SECTOR: usize = 512;

/// Shared between images, so that a copy of the whole disk is cheap.
type Page = Arc<[u8; PAGE]>;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlippedBit,
    ZeroedSector,
    GarbledSector,
    UnreadablePage,
    ZerosToTheEnd,
}

#[derive(Clone)]
pub struct Inode {
    /// By number. A missing page is a hole.
    saved: BTreeMap<usize, Page>,
    unreadable: BTreeSet<usize>,
    /// Each content that a page has had since the last sync, the oldest first.
    unsynced: BTreeMap<usize, Vec<Page>>,
    /// Pages that a failed sync has left in the cache as if they were saved, which is what Linux does.
    stale: BTreeMap<usize, Page>,
    /// The saved one, and each later one.
    lengths: Vec<u64>,
    ctimes: Vec<i64>,
    /// Each descriptor that is open at such a failure reports it once.
    pub failed_syncs: u32,
}

impl Inode {
    pub fn new(now: i64) -> Self {
        let (saved, unreadable, unsynced, stale) = Default::default();
        Self { saved, unreadable, unsynced, stale, lengths: vec![0], ctimes: vec![now], failed_syncs: 0 }
    }

    pub fn len(&self) -> u64 {
        self.lengths[self.lengths.len() - 1]
    }

    pub fn ctime(&self) -> i64 {
        self.ctimes[self.ctimes.len() - 1]
    }

    fn cached(&self, number: usize) -> Option<&Page> {
        self.unsynced.get(&number).and_then(|contents| contents.last()).or(self.stale.get(&number))
    }

    fn page(&self, number: usize) -> [u8; PAGE] {
        self.cached(number).or(self.saved.get(&number)).map_or([0; PAGE], |page| **page)
    }

    pub fn has_page(&self, number: usize) -> bool {
        self.cached(number).is_some() || self.saved.contains_key(&number)
    }

    /// `None` if a page cannot be read.
    pub fn read(&self, into: &mut [u8], offset: usize) -> Option<usize> {
        let (len, mut done) = (into.len().min((self.len() as usize).saturating_sub(offset)), 0);
        while done < len {
            let (number, start) = ((offset + done) / PAGE, (offset + done) % PAGE);
            if self.unreadable.contains(&number) && self.cached(number).is_none() {
                return None;
            }
            let part = (PAGE - start).min(len - done);
            into[done..done + part].copy_from_slice(&self.page(number)[start..start + part]);
            done += part;
        }
        Some(len)
    }

    pub fn write(&mut self, mut bytes: &[u8], mut offset: usize, now: i64) {
        // To extend a file, ext4 and XFS zero the rest of its last page, and write that again.
        let (last, used) = (self.len() as usize / PAGE, self.len() as usize % PAGE);
        if used > 0 && offset / PAGE > last && !bytes.is_empty() {
            let page = self.page(last);
            self.unsynced.entry(last).or_default().push(page.into());
        }
        while !bytes.is_empty() {
            let (number, start) = (offset / PAGE, offset % PAGE);
            let (mut page, part) = (self.page(number), (PAGE - start).min(bytes.len()));
            page[start..start + part].copy_from_slice(&bytes[..part]);
            self.unsynced.entry(number).or_default().push(page.into());
            (bytes, offset) = (&bytes[part..], offset + part);
            if offset as u64 > self.len() {
                self.lengths.push(offset as u64);
            }
        }
        self.touch(now);
    }

    pub fn set_len(&mut self, len: u64, now: i64) {
        self.write(&vec![0; self.len().saturating_sub(len) as usize], len as usize, now);
        self.lengths.push(len);
    }

    pub fn touch(&mut self, now: i64) {
        self.ctimes.push(now);
    }

    pub fn sync(&mut self, with_time: bool) {
        for (number, mut contents) in std::mem::take(&mut self.unsynced) {
            self.saved.extend(contents.pop().map(|page| (number, page)));
            self.stale.remove(&number);
            self.unreadable.remove(&number);
        }
        self.lengths = vec![self.len()];
        if with_time {
            self.ctimes = vec![self.ctime()];
        }
    }

    /// Some sectors reach the disk. A later sync succeeds without writing the others.
    pub fn fail_to_sync(&mut self, dice: &mut Dice) {
        self.stale
            .extend(self.unsynced.iter().filter_map(|(&number, contents)| Some((number, contents.last()?.clone()))));
        self.save_some(Survival::draw(dice), dice);
        self.failed_syncs += 1;
    }

    /// The kernel evicts these pages, unless they are dirty.
    pub fn evict(&mut self, pages: impl Fn(usize) -> bool) {
        self.stale.retain(|&number, _| !pages(number));
    }

    fn save_some(&mut self, survival: Survival, dice: &mut Dice) {
        for (number, contents) in std::mem::take(&mut self.unsynced) {
            let old = self.saved.get(&number).cloned().unwrap_or_else(|| [0; PAGE].into());
            let contents = [&[old][..], &contents].concat();
            let mut page = **survival.pick(&contents, dice);
            if survival == Survival::BySector {
                for start in (0..PAGE).step_by(SECTOR) {
                    // Most sectors agree, or hardly a record would be nearly whole.
                    if dice.random_bool(0.2) {
                        page[start..][..SECTOR].copy_from_slice(&survival.pick(&contents, dice)[start..][..SECTOR]);
                    }
                }
            }
            self.saved.insert(number, page.into());
        }
    }

    pub fn is_dirty(&self) -> bool {
        !self.unsynced.is_empty() || !self.stale.is_empty() || self.lengths.len() > 1 || self.ctimes.len() > 1
    }

    /// With `spoils`, one sector that was being written holds neither its old bytes nor its new ones. Returns whether
    /// there was any.
    pub fn cut_power(&mut self, survival: Survival, spoils: bool, dice: &mut Dice) -> bool {
        let under_way = Vec::from_iter(self.unsynced.keys().copied());
        self.save_some(survival, dice);
        if let Some(&number) = under_way.choose(dice).filter(|_| spoils) {
            let sector = if dice.random() { 0 } else { dice.random_range(0..PAGE / SECTOR) };
            let kind = if dice.random() { Damage::GarbledSector } else { Damage::ZeroedSector };
            self.damage(kind, number * PAGE + sector * SECTOR, dice);
        }
        self.stale.clear();
        self.lengths = vec![*survival.pick(&self.lengths, dice)];
        self.ctimes = vec![*Survival::draw(dice).pick(&self.ctimes, dice)];
        let pages = (self.len() as usize).div_ceil(PAGE);
        self.saved.retain(|&number, _| number < pages);
        !under_way.is_empty()
    }

    /// The offsets of the saved sectors that are neither all zeros nor unused otherwise.
    pub fn used_sectors(&self, is_unused: fn(&[u8]) -> bool) -> Vec<usize> {
        let of_page = |(number, page): (&usize, &Page)| {
            let used =
                page.chunks(SECTOR).enumerate().filter(|(_, sector)| *sector != [0; SECTOR] && !is_unused(sector));
            Vec::from_iter(used.map(|(sector, _)| number * PAGE + sector * SECTOR))
        };
        self.saved.iter().flat_map(of_page).collect()
    }

    /// Damages the saved sector at this offset. No time changes.
    pub fn damage(&mut self, kind: Damage, offset: usize, dice: &mut Dice) {
        let (number, start) = (offset / PAGE, offset % PAGE);
        let Some(page) = self.saved.get_mut(&number).map(Arc::make_mut) else { return };
        match kind {
            // Half of them hit the first bytes, where headers and receipts lie.
            Damage::FlippedBit => {
                page[start + dice.random_range(0..SECTOR) % [16, SECTOR][dice.random_range(0..2)]] ^= 1
            }
            Damage::ZeroedSector => page[start..][..SECTOR].fill(0),
            Damage::GarbledSector => dice.fill(&mut page[start..][..SECTOR]),
            Damage::UnreadablePage => _ = self.unreadable.insert(number),
            Damage::ZerosToTheEnd => {
                page[start..].fill(0);
                self.saved.retain(|&other, _| other <= number);
            }
        }
    }

    /// What a backup program reads. It takes zeros for what it cannot.
    pub fn content(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len() as usize];
        bytes.chunks_mut(PAGE).enumerate().for_each(|(number, page)| _ = self.read(page, number * PAGE));
        bytes
    }
}
