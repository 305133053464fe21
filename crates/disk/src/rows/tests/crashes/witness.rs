//! What the node notes outside its folder, in the runs that have a witness.

use parking_lot::Mutex;

use crate::rows::{Outlasts, Progress, Witness};

#[derive(Clone, Copy, Default)]
pub struct Notes {
    pub in_memory: Option<Progress>,
    pub synced: Option<Progress>,
    /// A power cut has taken the newest note, and no start has made up for it.
    pub lags: bool,
}

impl Notes {
    pub fn cut_power(&mut self) {
        self.lags |= self.in_memory != self.synced;
        self.in_memory = self.synced;
    }
}

pub struct FakeWitness(pub Mutex<Notes>);

impl FakeWitness {
    /// What the node does in the background.
    pub fn sync(&self) {
        let mut notes = self.0.lock();
        notes.synced = notes.in_memory;
    }
}

impl Witness for FakeWitness {
    fn note(&self, progress: Progress, outlasts: Outlasts) {
        self.0.lock().in_memory = Some(progress);
        if outlasts == Outlasts::PowerCut {
            self.sync();
            self.0.lock().lags = false;
        }
    }
}
