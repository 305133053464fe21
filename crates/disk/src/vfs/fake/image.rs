//! The whole state of the fake, and what befalls it between two lives of the process.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use rand::{Rng, seq::IndexedRandom};

use super::{
    Dice, Survival,
    inode::{Damage, Inode},
};

type Names = BTreeMap<Arc<Path>, u64>;
/// Changes to one folder that reach the disk together. `None` removes the name.
type Renaming = Vec<(Arc<Path>, Option<u64>)>;

#[derive(Clone, Default)]
pub struct Image {
    pub(super) inodes: BTreeMap<u64, Arc<Inode>>,
    pub(super) names: Names,
    saved_names: Names,
    unsynced_names: Vec<Renaming>,
    /// It ticks at every change, and so also numbers the inodes.
    clock: i64,
    /// What has happened so far, for the report of a failure.
    pub story: Vec<Arc<str>>,
}

fn apply(names: &mut Names, renaming: &Renaming) {
    for (name, inode) in renaming.iter().cloned() {
        match inode {
            Some(inode) => names.insert(name, inode),
            None => names.remove(&name),
        };
    }
}

impl Image {
    /// A disk with one empty folder.
    pub fn with_folder(folder: &Path) -> Self {
        let mut image = Self::default();
        image.create(folder);
        image.sync_folder(folder.parent().unwrap());
        image
    }

    pub fn tell(&mut self, event: impl Into<Arc<str>>) {
        self.story.push(event.into());
    }

    pub(super) fn tick(&mut self) -> i64 {
        self.clock += 1;
        self.clock
    }

    pub fn wait(&mut self, nanoseconds: i64) {
        self.clock += nanoseconds;
    }

    pub(super) fn inode(&mut self, number: u64) -> &mut Inode {
        Arc::make_mut(self.inodes.get_mut(&number).unwrap())
    }

    pub(super) fn create(&mut self, path: &Path) -> u64 {
        let now = self.tick();
        self.inodes.insert(now as u64, Inode::new(now).into());
        self.rename(&[(path, Some(now as u64))]);
        now as u64
    }

    pub(super) fn rename(&mut self, changes: &[(&Path, Option<u64>)]) {
        let renaming = changes.iter().map(|&(path, inode)| (path.into(), inode)).collect();
        apply(&mut self.names, &renaming);
        self.unsynced_names.push(renaming);
    }

    pub(super) fn sync_folder(&mut self, folder: &Path) {
        for renaming in self.unsynced_names.extract_if(.., |renaming| renaming[0].0.parent() == Some(folder)) {
            apply(&mut self.saved_names, &renaming);
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.names.keys().map(|path| path.to_path_buf())
    }

    /// Each unsynced name, sector, length and time stays or goes by itself. With `spoils`, so may one sector that was
    /// being written, with its old bytes.
    pub fn cut_power(&mut self, mut spoils: bool, dice: &mut Dice) {
        let (of_names, of_bytes) = (Survival::draw(dice), Survival::draw(dice));
        self.tell(format!("the power is cut: names {of_names:?}, bytes {of_bytes:?}, spoils {spoils}"));
        for renaming in std::mem::take(&mut self.unsynced_names) {
            if *of_names.pick(&[false, true], dice) {
                apply(&mut self.saved_names, &renaming);
            }
        }
        let found = self.saved_names.clone();
        let is_root = |folder: &Path| folder.parent().is_none();
        self.saved_names.retain(|path, _| path.parent().is_some_and(|it| is_root(it) || found.contains_key(it)));
        self.names = self.saved_names.clone();
        self.inodes.retain(|number, _| self.names.values().any(|named| named == number));
        for inode in self.inodes.values_mut().filter(|inode| inode.is_dirty()) {
            spoils &= !Arc::make_mut(inode).cut_power(of_bytes, spoils, dice);
        }
    }

    /// Damages a file that `is_wanted`, and mostly near its end, where the newest bytes lie.
    pub fn damage(&mut self, is_wanted: impl Fn(&Path) -> bool, is_unused: fn(&[u8]) -> bool, dice: &mut Dice) {
        use Damage::*;
        let files = Vec::from_iter(self.names.iter().filter(|(path, _)| is_wanted(path)));
        let file = if dice.random() { files.last() } else { files.choose(dice) };
        let Some((path, number)) = file.map(|&(path, &number)| (path.clone(), number)) else { return };
        let sectors = self.inodes[&number].used_sectors(is_unused);
        let first = if dice.random() { sectors.len().saturating_sub(dice.random_range(1..12)) } else { 0 };
        let Some(&offset) = sectors[first..].choose(dice) else { return };
        let kind = *[FlippedBit, ZeroedSector, GarbledSector, UnreadablePage, ZerosToTheEnd].choose(dice).unwrap();
        self.inode(number).damage(kind, offset, dice);
        self.tell(format!("{kind:?} at byte {offset} of {}", path.display()));
    }

    /// Goes back to a snapshot below the file system, with its inodes and its times.
    pub fn roll_back(&mut self, snapshot: &Self, dice: &mut Dice) {
        *self = Self { clock: self.clock, story: std::mem::take(&mut self.story), ..snapshot.clone() };
        self.tell("the disk is rolled back");
        self.cut_power(false, dice);
    }

    /// Puts a backup's files back, as `rsync --delete` does. A file that has the backup's bytes, or its length and its
    /// time, may be skipped.
    pub fn restore(&mut self, backup: &Self, dice: &mut Dice) {
        let (by_bytes, by_time) = (dice.random::<bool>(), dice.random::<bool>());
        self.tell(format!("a backup is restored, which skips by bytes {by_bytes}, by time {by_time}"));
        self.names.retain(|path, _| backup.names.contains_key(path));
        for (path, old) in backup.names.iter().map(|(path, number)| (path, &backup.inodes[number])) {
            let is_skipped = self.names.get(path).map(|number| &self.inodes[number]).is_some_and(|new| {
                by_bytes && new.content() == old.content()
                    || by_time && (new.len(), new.ctime()) == (old.len(), old.ctime())
            });
            if !is_skipped {
                let (number, now) = (self.create(path), self.tick());
                self.inode(number).write(&old.content(), 0, now);
                self.inode(number).sync(true);
            }
        }
        self.saved_names = self.names.clone();
        self.unsynced_names.clear();
    }
}
