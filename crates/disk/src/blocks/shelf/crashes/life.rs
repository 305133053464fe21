//! One life of the process: an opening, some work, and a crash at every step of both.

use std::{
    io,
    path::Path,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use cobble_model::{BlockHash, PartitionId, mutation::reached};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, seq::IndexedRandom};

use super::{
    Faults,
    rows::{FakeRows, Map},
};
use crate::{
    blocks::{
        self,
        index::Index,
        pack,
        shelf::{Parts, Shelf},
    },
    vfs::{
        FileSystem,
        fake::{Dice, FakeFs, Image},
    },
};

/// Every verdict begins with this.
pub const VIOLATION: &str = "violation";
const FOLDER: &str = "/blocks";
const BLOCKS: usize = 8;
/// By the number of crashes aside from the main line: how many actions follow, and the share of their steps at which there is
/// another crash. The main line itself also goes on from one step in [`MAIN_CRASHES`].
const DEPTHS: [(u32, f64); 3] = [(30, 1.0), (2, 0.05), (0, 0.0)];
const MAIN_CRASHES: f64 = 40.0;

/// One fills its pages exactly, and one is all zeros, as a hole is.
fn block(number: usize) -> (PartitionId, BlockHash, Bytes) {
    let len = [1, 300, 4054, 4055, 5000, 9000, 12_000, 6000][number];
    let bytes = Bytes::from(vec![(BLOCKS - 1 - number) as u8; len]);
    (PartitionId(number as u16 % 2), BlockHash([number as u8; 32]), bytes)
}

/// All that outlasts a process.
#[derive(Clone)]
pub struct World {
    faults: Faults,
    seed: u64,
    image: Image,
    rows: Map,
    /// Whether each block was acknowledged, and nobody has begun to remove it since.
    is_saved: [bool; BLOCKS],
    /// The index has lost synced writes, and so may name a record that was freed. Reading that block shows it.
    has_gone_back: bool,
    /// For the next life.
    dice: u64,
}

impl World {
    pub fn new(seed: u64, faults: Faults) -> Self {
        let (image, (rows, is_saved, has_gone_back)) = (Image::with_folder(Path::new(FOLDER)), Default::default());
        Self { faults, seed, image, rows, is_saved, has_gone_back, dice: seed }
    }

    /// Panics at the first violation. Returns the story of the main line.
    pub fn run(mut self, depth: usize) -> Vec<Arc<str>> {
        let mut actions = DEPTHS[depth].0;
        loop {
            let life = Life::new(self, depth);
            let shelf = life.open();
            while let Some(shelf) = shelf.as_ref().filter(|_| actions > 0 && life.next.lock().is_none()) {
                actions -= 1;
                life.act(shelf);
            }
            match life.next.lock().take() {
                Some(next) if actions > 0 => (self, actions) = (next, actions - 1),
                _ => return std::mem::take(&mut life.fs.state().image.story),
            }
        }
    }
}

struct Life {
    /// Its disk and its rows are those of the opening.
    world: Mutex<World>,
    depth: usize,
    dice: Mutex<Dice>,
    fs: FakeFs,
    rows: FakeRows,
    /// Where the line goes on, once this life has crashed.
    next: Mutex<Option<World>>,
}

impl Life {
    fn new(world: World, depth: usize) -> Arc<Self> {
        let mut dice = Dice::seed_from_u64(world.dice);
        let fs = FakeFs::new(world.image.clone(), world.faults.weather(&mut dice), dice.random());
        let rows = FakeRows::new(fs.clone(), world.rows.clone(), dice.random());
        Arc::new_cyclic(|life: &Weak<Self>| {
            let life = life.clone();
            fs.before_each_change(move || life.upgrade().into_iter().for_each(|life| life.crash()));
            Self { world: world.into(), depth, dice: dice.into(), fs, rows, next: None.into() }
        })
    }

    fn tell(&self, event: impl Into<Arc<str>>) {
        self.fs.state().image.tell(event);
    }

    fn chance(&self, chance: f64) -> bool {
        self.dice.lock().random_bool(chance)
    }

    fn fail(&self, why: &str) -> ! {
        let (World { seed, faults, .. }, story) = (self.world.lock().clone(), self.fs.state().image.story.join("\n"));
        panic!("{VIOLATION} with seed {seed} and {faults:?}: {why}\n{story}");
    }

    fn expect_failure(&self, error: &io::Error) {
        self.tell(format!("it fails: {error}"));
        let has_failed = self.fs.state().has_failed;
        if !has_failed {
            self.fail("a call fails although the disk has refused nothing");
        }
    }

    fn open(&self) -> Option<Shelf> {
        reached("openings");
        self.tell("an opening");
        let (root, first_anchor) = (Path::new(FOLDER), self.dice.lock().random());
        let (fs, faults) = (Arc::new(self.fs.clone()), Arc::new(blocks::faults::Faults::new(root)));
        let index = Index::new(Box::new(self.rows.clone()), false).unwrap();
        let opened =
            Shelf::open(root, Parts { fs, index, first_anchor, used: Arc::default(), faults }, || self.chance(0.8));
        match &opened {
            Ok(shelf) => self.judge(shelf),
            Err(error) => {
                self.expect_failure(error);
                let next = self.crashed();
                self.next.lock().get_or_insert(next);
            }
        }
        opened.ok()
    }

    fn act(&self, shelf: &Shelf) {
        if self.chance(0.3) {
            let faults = self.world.lock().faults;
            let weather = faults.weather(&mut self.dice.lock());
            self.fs.state().weather = weather;
        }
        let numbers = Vec::from_iter(0..BLOCKS);
        let numbers = Vec::from_iter(numbers.choose_multiple(&mut self.dice.lock(), 3).copied());
        let (choice, (partition, hash, bytes)) = (self.dice.lock().random_range(0..10), block(numbers[0]));
        let size_when_halted = self.rows.is_halted_for_good().then(|| self.size_of_packs());
        let outcome = match choice {
            0..4 => self.store(&numbers[..1], || shelf.put(partition, hash, bytes)),
            4 => self.store(&numbers, || shelf.put_all(numbers.iter().copied().map(block))),
            5..8 => {
                self.tell(format!("block {} is removed", numbers[0]));
                self.world.lock().is_saved[numbers[0]] = false;
                shelf.remove(partition, hash)
            }
            8 => shelf.renew_anchor(),
            _ => shelf.read_unread_packs(|| self.chance(0.8)),
        };
        outcome.unwrap_or_else(|error| self.expect_failure(&error));
        if size_when_halted.is_some_and(|before| self.size_of_packs() > before) {
            self.fail("the packs grow beside an index that takes no writes");
        }
        self.judge(shelf);
        self.crash();
    }

    fn store(&self, numbers: &[usize], put: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.tell(format!("blocks {numbers:?} are stored"));
        put()?;
        reached("puts");
        self.tell("that is acknowledged");
        numbers.iter().for_each(|&number| self.world.lock().is_saved[number] = true);
        Ok(())
    }

    fn in_calm<T>(&self, look: impl FnOnce() -> T) -> T {
        let weather = std::mem::take(&mut self.fs.state().weather);
        let found = look();
        self.fs.state().weather = weather;
        found
    }

    fn size_of_packs(&self) -> u64 {
        let packs = || self.fs.list(Path::new(FOLDER)).unwrap().into_iter().filter(|file| pack::number(file).is_some());
        self.in_calm(|| packs().map(|pack| self.fs.stat(&pack).unwrap().len).sum())
    }

    /// No saved block is ever said to be absent, and each is served and listed once no pack is unread.
    fn judge(&self, shelf: &Shelf) {
        self.in_calm(|| {
            if shelf.has_unread_packs() && self.chance(0.5) {
                self.tell("the unread packs are read");
                (0..3).for_each(|_| _ = shelf.read_unread_packs(|| true));
            }
            let World { is_saved, has_gone_back, .. } = *self.world.lock();
            for (number, is_saved) in is_saved.into_iter().enumerate() {
                let (partition, hash, bytes) = block(number);
                let has = shelf.has(partition, hash).unwrap();
                let is_served = shelf.get(partition, hash).is_ok_and(|found| found == Some(bytes));
                let is_listed = || shelf.list(partition).map_or(shelf.index().is_halted(), |list| list.contains(&hash));
                if has == Some(true) && !is_served && !has_gone_back {
                    self.fail(&format!("block {number} is said to be there, and has wrong bytes"));
                }
                if is_saved && !shelf.has_unread_packs() {
                    reached("saved blocks");
                    if has != Some(true) || !is_served || !is_listed() {
                        self.fail(&format!("block {number} is lost"));
                    }
                }
            }
        });
    }

    /// Tries what a crash would now leave, and goes on as if there had been none.
    fn crash(&self) {
        if self.next.lock().is_some() {
            return;
        }
        if self.chance(DEPTHS[self.depth].1) {
            self.crashed().run(self.depth + 1);
        }
        if self.depth == 0 && self.chance(1.0 / MAIN_CRASHES) {
            let next = self.crashed();
            *self.next.lock() = Some(next);
        }
    }

    fn crashed(&self) -> World {
        let (mut world, dice) = (self.world.lock().clone(), &mut *self.dice.lock());
        let (loses_power, spoils) = (dice.random_bool(0.7), dice.random_bool(0.3));
        let spoils_the_index = loses_power && spoils && world.faults.harms_the_index && dice.random();
        (world.image, world.rows) =
            (self.fs.state().image.clone(), self.rows.after_a_crash(loses_power, spoils_the_index, dice));
        if loses_power {
            world.image.cut_power(spoils && !spoils_the_index, dice);
        } else {
            world.image.tell("the process is killed");
        }
        if spoils_the_index {
            world.image.tell("the index goes back beyond its last sync");
            world.has_gone_back = true;
        }
        if world.faults.harms_the_index && dice.random_bool(0.1) {
            world.image.tell("the index is lost");
            world.rows = Map::default();
        }
        world.dice = dice.random();
        world
    }
}
