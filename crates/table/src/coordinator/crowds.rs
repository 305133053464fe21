//! What the callers on this node who are busy with one register have in common.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

/// For each register, the number of its callers and what they share.
#[derive(Default)]
pub(super) struct Crowds<T>(Mutex<BTreeMap<Bytes, (usize, Arc<T>)>>);

/// One caller's place in a crowd, which goes when its last caller does.
pub(super) struct Place<'a, T> {
    crowds: &'a Crowds<T>,
    name: &'a Bytes,
    shared: Arc<T>,
}

impl<T: Default> Crowds<T> {
    pub(super) fn enter<'a>(&'a self, name: &'a Bytes) -> Place<'a, T> {
        let mut crowds = self.0.lock();
        let (callers, shared) = crowds.entry(name.clone()).or_default();
        *callers += 1;
        Place { crowds: self, name, shared: shared.clone() }
    }
}

impl<T> Deref for Place<'_, T> {
    type Target = Arc<T>;

    fn deref(&self) -> &Arc<T> {
        &self.shared
    }
}

impl<T> Drop for Place<'_, T> {
    fn drop(&mut self) {
        let mut crowds = self.crowds.0.lock();
        match crowds.get_mut(self.name) {
            Some((callers, _)) if *callers > 1 => *callers -= 1,
            _ => drop(crowds.remove(self.name)),
        }
    }
}
