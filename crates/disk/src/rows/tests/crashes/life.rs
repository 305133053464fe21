//! One life of the process: a start, some work, and a crash at every step of both.

use std::{
    path::Path,
    sync::{Arc, LazyLock, OnceLock, Weak, atomic::Ordering::Relaxed, mpsc::Receiver},
    time::Duration,
};

use cobble_host::{DiskError, disk::LOST_TABLE};
use cobble_model::mutation::reached;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, seq::IndexedRandom};

use super::{
    Faults,
    index::FakeIndex,
    model::{Map, Model, Shown, Sight, TABLES},
    witness::{FakeWitness, Notes},
};
use crate::{
    rows::{
        compaction::{compact, survey},
        engine::Engine,
        file_error,
        files::Place,
        frame::is_filler,
        home::Home,
        index::{Index, Start},
        is_large,
        page_cache::PAGE,
        recovery::Parts,
        tasks::{self, Job, Task},
        waiver,
    },
    scheduler::Scheduler,
    vfs::fake::{Dice, FakeFs, Image, Weather},
    watchdog::Watchdog,
};

/// Every verdict of the model begins with this.
pub const VIOLATION: &str = "violation";
const FOLDER: &str = "/rows";

/// By the number of crashes aside from the main line: how many actions follow, and the share of their steps at which
/// there is another crash. The main line itself also goes on from one step in [`MAIN_CRASHES`].
const DEPTHS: [(u32, f64); 3] = [(40, 1.0), (2, 0.1), (0, 0.0)];
const MAIN_CRASHES: u32 = 30;
/// The third commit of a life is the first that can be framed, so lives under strain last this many times as long.
const LONGER_UNDER_STRAIN: u32 = 3;

/// All that outlasts a process.
#[derive(Clone)]
pub struct World {
    faults: Faults,
    seed: u64,
    image: Image,
    index: Arc<Map>,
    model: Model,
    backup: Option<Arc<(Image, Arc<Map>)>>,
    /// The node has started since the backup, with a count that may not expose it. Its record of starts does.
    is_backup_outdated: bool,
    notes: Notes,
    /// For the next life.
    dice: u64,
}

impl World {
    pub fn new(seed: u64, faults: Faults, minds_alarms: bool) -> Self {
        let mut model = Model::default();
        model.is_harmed = !minds_alarms;
        let image = Image::with_folder(Path::new(FOLDER));
        let (index, backup, is_backup_outdated, notes) = Default::default();
        Self { faults, seed, image, index, model, backup, is_backup_outdated, notes, dice: seed }
    }

    /// A revocation on a failing disk, one more commit, and many crashes. Random runs hardly ever get there.
    pub fn run_a_failing_revocation(self) {
        let depth = DEPTHS.len() - 1;
        let life = Life::new(self, depth);
        life.start();
        let engine = &life.engine.get().unwrap().0;
        life.busy.lock().extend([Thread::Upkeep, Thread::Marks]);
        life.prepare_log(engine, 9).unwrap();
        (0..3).for_each(|_| life.work(Thread::Writer));
        life.fs.state().weather.failing_writes = 0.5;
        let _ = engine.revoke_waiver(&mut engine.log.lock());
        life.fs.state().weather.failing_writes = 0.0;
        life.work(Thread::Writer);
        (0..50).for_each(|_| drop(life.crashed().run(depth)));
    }

    /// Panics at the first violation. Returns the story of the main line.
    pub fn run(mut self, depth: usize) -> Vec<Arc<str>> {
        let mut actions = DEPTHS[depth].0;
        loop {
            let life = Life::new(self, depth);
            life.start();
            while actions > 0 && life.next.lock().is_none() {
                actions -= 1;
                life.act();
            }
            match life.next.lock().take() {
                Some(next) if actions > 0 => (self, actions) = (next, actions - 1),
                _ => return std::mem::take(&mut life.fs.state().image.story),
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Thread {
    Writer,
    Upkeep,
    Marks,
}

struct Life {
    /// Its disk and its index are those of the start.
    world: Mutex<World>,
    depth: usize,
    dice: Mutex<Dice>,
    fs: FakeFs,
    index: FakeIndex,
    witness: Arc<FakeWitness>,
    engine: OnceLock<(Engine<FakeIndex>, Mutex<Receiver<Task>>)>,
    jobs: Mutex<Vec<Job>>,
    busy: Mutex<Vec<Thread>>,
    /// Where the line goes on, once this life has crashed.
    next: Mutex<Option<World>>,
}

impl Life {
    fn new(world: World, depth: usize) -> Arc<Self> {
        let mut dice = Dice::seed_from_u64(world.dice);
        let fs = FakeFs::new(world.image.clone(), world.faults.weather(&mut dice), dice.random());
        let index = FakeIndex::new(fs.clone(), world.index.clone());
        let witness = Arc::new(FakeWitness(world.notes.into()));
        Arc::new_cyclic(|life: &Weak<Self>| {
            let life = life.clone();
            fs.before_each_change(move || life.upgrade().into_iter().for_each(|life| life.step()));
            let (engine, jobs, busy, next) = Default::default();
            Self { world: world.into(), depth, dice: dice.into(), fs, index, witness, engine, jobs, busy, next }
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

    fn start(&self) {
        static WATCHDOG: LazyLock<Arc<Watchdog>> = LazyLock::new(|| Watchdog::start("a fake disk".into()));
        reached("starts");
        self.tell("a start");
        let ((upkeep, tasks), new_salt) = (tasks::channel(), self.dice.lock().random());
        let recover = || {
            let home = Home::open(Arc::new(self.fs.clone()), Path::new(FOLDER)).map_err(file_error)?.into();
            let (index, start) = (self.index.clone(), Start::read(|key| self.index.get(key))?);
            let (disk, reads, writes) = (Scheduler::without_a_clock().into(), WATCHDOG.clone(), WATCHDOG.clone());
            Engine::recover(Parts { home, index, start, new_salt, disk, reads, writes, upkeep })
        };
        match recover() {
            Ok(engine) => {
                self.check_folder(&engine);
                let is_strained = self.world.lock().faults.strain;
                engine.spare.uses_filler.store(is_strained && self.chance(0.9), Relaxed);
                engine.disk.pretend_strain(is_strained);
                self.engine.get_or_init(|| (engine, tasks.into()));
                self.judge(true);
                self.crash();
            }
            Err(error) => {
                self.expect_failure(&error);
                let next = self.crashed();
                self.next.lock().get_or_insert(next);
            }
        }
    }

    /// What the node does between opening the store and serving.
    fn check_folder(&self, engine: &Engine<FakeIndex>) {
        let mut world = self.world.lock();
        let lacks_commits = self.witness.0.lock().in_memory.is_some_and(|noted| engine.lacks(noted));
        if lacks_commits && !engine.was_put_back {
            reached("exposed by the witness alone");
        }
        world.model.is_disowned |= engine.was_put_back || lacks_commits;
        world.model.is_harmed |= engine.was_put_back && world.model.may_have_broken_waiver;
        if world.faults.witness {
            // A failed commit and the one that displaces it have the same count.
            let is_ambiguous = world.model.has_met_failure;
            world.is_backup_outdated |= world.model.is_disowned || engine.has_listed_all_as_lost || is_ambiguous;
            engine.set_witness(self.witness.clone());
        }
    }

    fn note_failures(&self) {
        let failures = std::mem::take(&mut self.fs.state().new_failures);
        self.world.lock().model.has_met_failure |= failures > 0;
    }

    fn expect_failure(&self, error: &DiskError) {
        let state = self.fs.state();
        let is_explained = state.has_failed || state.weather.room.is_some();
        drop(state);
        self.tell(format!("it fails: {error}"));
        if !is_explained {
            self.fail("a call fails although the disk has refused nothing");
        }
    }

    fn judge(&self, has_started: bool) {
        let (engine, index) = (&self.engine.get().unwrap().0, self.index.rows());
        let weather = std::mem::take(&mut self.fs.state().weather);
        let files = engine.files.current();
        let show = |key, value: &bytes::Bytes| match Place::decode(value) {
            Ok(place) if is_large(key) => {
                engine.files.read(&files, &key.to_vec().into(), place).map_or(Shown::Damaged(place), Shown::Value)
            }
            _ => Shown::Value(value.clone()),
        };
        let rows =
            index.iter().filter(|(key, _)| TABLES.contains(&key[0])).map(|(key, it)| (key.clone(), show(key, it)));
        let lists_losses = TABLES.iter().all(|&table| index.contains_key(&[LOST_TABLE, table][..]));
        let sight = Sight { rows: rows.collect(), lists_losses };
        self.fs.state().weather = weather;
        self.note_failures();
        let faults = self.world.lock().faults;
        let verdict = self.world.lock().model.judge(faults, &sight, has_started);
        verdict.unwrap_or_else(|why| self.fail(&why));
    }

    /// Comes before each change to the disk or the index.
    fn step(&self) {
        if self.world.lock().faults.pauses && self.chance(0.03) {
            self.tell("the process is paused");
            self.fs.state().image.wait(2 * waiver::LASTS);
            self.world.lock().model.may_have_broken_waiver = true;
        }
        self.crash();
        if let Some((engine, _)) = self.engine.get().filter(|_| self.chance(0.1)) {
            let thread = *[Thread::Writer, Thread::Upkeep, Thread::Marks].choose(&mut self.dice.lock()).unwrap();
            let would_wait = match thread {
                Thread::Writer => engine.log.is_locked() || engine.changing_index.is_locked(),
                Thread::Upkeep => engine.changing_index.is_locked(),
                Thread::Marks => false,
            };
            if !would_wait && !self.busy.lock().contains(&thread) {
                self.tell("meanwhile:");
                // The thread that this holds up is as good as paused.
                let stalls = self.fs.state().weather.sync_time > 0;
                self.world.lock().model.may_have_broken_waiver |= stalls;
                self.work(thread);
                self.tell("and on");
                self.crash();
            }
        }
    }

    /// Tries what a crash would now leave, and goes on as if there had been none.
    fn crash(&self) {
        if self.next.lock().is_some() {
            return;
        }
        if self.chance(DEPTHS[self.depth].1) {
            self.crashed().run(self.depth + 1);
        }
        let steps = MAIN_CRASHES * if self.world.lock().faults.strain { LONGER_UNDER_STRAIN } else { 1 };
        if self.depth == 0 && self.chance(1.0 / f64::from(steps)) {
            let next = self.crashed();
            *self.next.lock() = Some(next);
        }
    }

    fn crashed(&self) -> World {
        self.note_failures();
        let (mut world, dice) = (self.world.lock().clone(), &mut *self.dice.lock());
        let World { faults, image, index, model, backup, is_backup_outdated, notes, .. } = &mut world;
        *notes = *self.witness.0.lock();
        (*image, *index) = (self.fs.state().image.clone(), self.index.after_a_crash(dice));
        if dice.random_bool(0.7) {
            image.cut_power(dice.random_bool(0.3), dice);
            notes.cut_power();
        } else {
            image.tell("the process is killed");
        }
        let is_of_kind = |path: &Path, kind| path.to_string_lossy().contains(kind);
        if faults.damage && dice.random_bool(0.3) {
            for _ in 0..dice.random_range(1..=3) {
                let kind = *[".log", ".log", "mark-", ".values"].choose(dice).unwrap();
                let kind = if faults.strain && dice.random_bool(0.1) { "revoked" } else { kind };
                let spares_filler = !faults.strain || dice.random_bool(if faults.filler_in_bodies { 0.5 } else { 0.9 });
                image.damage(|path| is_of_kind(path, kind), if spares_filler { is_filler } else { |_| false }, dice);
            }
            // Without any file of values it would be a new disk, which the node notices by other means.
            if dice.random_bool(0.02) && image.paths().any(|path| is_of_kind(&path, ".log")) {
                image.tell("the index is lost");
                *index = Arc::default();
            }
            model.is_harmed = true;
        }
        if let Some(backup) = backup.as_ref().filter(|_| dice.random_bool(0.2)) {
            let is_witnessed = faults.witness && (!notes.lags || faults.dares_a_lagging_witness);
            if is_witnessed && !faults.dares_a_lagging_witness {
                // A power cut before the next start would be the same as one before the restore.
                notes.synced = notes.in_memory;
            }
            if is_witnessed && dice.random() {
                image.roll_back(&backup.0, dice);
            } else {
                image.wait(if is_witnessed { 0 } else { waiver::LASTS });
                image.restore(&backup.0, dice);
            }
            model.is_disowned |= *is_backup_outdated;
            (*index, model.is_harmed) = (backup.1.clone(), true);
        }
        world.dice = dice.random();
        world
    }

    fn act(&self) {
        let faults = self.world.lock().faults;
        if self.chance(0.15) {
            let weather: Weather = faults.weather(&mut self.dice.lock());
            self.fs.state().weather = weather;
        }
        if faults.strain {
            self.vary_the_load();
        }
        // A backup from before the first acknowledgement need hold no claim, so only a witness exposes it.
        let may_back_up = faults.witness || self.world.lock().model.has_acknowledged;
        if faults.restores && self.chance(0.2) && may_back_up {
            self.tell("a backup is made");
            let backup = (self.fs.state().image.clone(), self.index.after_a_crash(&mut self.dice.lock()));
            let world = &mut *self.world.lock();
            (world.backup, world.is_backup_outdated) = (Some(backup.into()), faults.witness && world.model.is_disowned);
        }
        let threads = [(Thread::Writer, if faults.strain { 15 } else { 5 }), (Thread::Upkeep, 5), (Thread::Marks, 1)];
        let thread = threads.choose_weighted(&mut self.dice.lock(), |it| it.1).unwrap().0;
        self.work(thread);
        self.judge(false);
        self.crash();
    }

    fn vary_the_load(&self) {
        let engine = &self.engine.get().unwrap().0;
        engine.disk.pretend_strain(self.chance(0.95));
        let tenths = *[0, 0, 0, 0, 0, 0, 1, 1, 4, 7, 20].choose(&mut self.dice.lock()).unwrap();
        if tenths > 0 {
            self.tell(format!("{tenths}00 ms pass"));
            self.fs.state().image.wait(waiver::LASTS / 10 * tenths);
        }
        // A log that had to grow takes no frames, and would be all that a short life sees.
        if !engine.spare.is_ready() && self.chance(0.5) {
            self.busy.lock().push(Thread::Upkeep);
            let outcome = self.prepare_log(engine, 9);
            self.busy.lock().pop();
            outcome.unwrap_or_else(|error| self.expect_failure(&error));
        }
    }

    fn prepare_log(&self, engine: &Engine<FakeIndex>, pages: u64) -> Result<(), DiskError> {
        self.tell("the next log is prepared");
        let pages = pages * if self.world.lock().faults.strain { 6 } else { 1 };
        engine.spare.prepare(pages * PAGE as u64, &engine.disk, || Ok(())).map_err(file_error)
    }

    fn work(&self, thread: Thread) {
        let engine = &self.engine.get().unwrap().0;
        self.busy.lock().push(thread);
        let outcome = match thread {
            Thread::Writer => self.commit(engine),
            Thread::Upkeep => self.keep_up(engine),
            Thread::Marks => {
                self.tell("the marks are synced");
                engine.marks.sync();
                self.witness.sync();
                Ok(())
            }
        };
        self.busy.lock().pop();
        outcome.unwrap_or_else(|error| self.expect_failure(&error));
    }

    fn commit(&self, engine: &Engine<FakeIndex>) -> Result<(), DiskError> {
        let mut world = self.world.lock();
        let mends = world.model.is_harmed && self.chance(0.3);
        self.tell(format!("commit {}{}", world.model.commits, if mends { ", which mends" } else { "" }));
        let faults = world.faults;
        let mut batch =
            if mends { world.model.mending_batch() } else { world.model.random_batch(faults, &mut self.dice.lock()) };
        world.model.begin(&mut batch);
        drop(world);
        engine.commit(batch)?;
        reached("commits");
        self.tell("it is acknowledged");
        // A commit succeeds although it has failed to revoke its waiver.
        let may_have_failed = self.fs.state().new_failures > 0 || self.world.lock().model.has_met_failure;
        self.world.lock().model.may_have_broken_waiver &= may_have_failed;
        self.world.lock().model.acknowledge();
        if mends {
            self.world.lock().model.is_disowned = false;
            engine.release_orphans()?;
        }
        Ok(())
    }

    /// One piece of what [`crate::rows::upkeep`] does, in any order.
    fn keep_up(&self, engine: &Engine<FakeIndex>) -> Result<(), DiskError> {
        let tasks = Vec::from_iter(self.engine.get().unwrap().1.lock().try_iter());
        let sealed = tasks.into_iter().filter_map(|task| if let Task::Compact(job) = task { Some(job) } else { None });
        self.jobs.lock().extend(sealed);
        let (choice, pages) = {
            let mut dice = self.dice.lock();
            (dice.random_range(0..8), dice.random_range(1..10))
        };
        match choice {
            0 | 1 if !engine.spare.is_ready() => self.prepare_log(engine, pages),
            2 => {
                self.tell("the last commit is repeated");
                engine.repeat_last_commit(Duration::ZERO)
            }
            3 if !engine.log.is_locked() => {
                self.tell("the log is sealed");
                engine.log.lock().seal(&engine.files);
                Ok(())
            }
            _ => {
                if self.jobs.lock().is_empty() && !engine.log.is_locked() {
                    self.tell("a survey");
                    let jobs = survey(engine, 3, &|| Ok(()))?.jobs;
                    self.jobs.lock().extend(jobs);
                }
                let Some(job) = self.jobs.lock().pop() else { return Ok(()) };
                self.tell(format!("a compaction of {:?}", Vec::from_iter(job.files.iter().map(|file| file.number))));
                compact(engine, job, &|| Ok(())).inspect(|()| reached("compactions"))
            }
        }
    }
}
