//! Checking compare-and-set, which the judge's plain registers cannot express.
//!
//! Each change appends a number of its own to one register. If the register is linearizable, then of any two values
//! that it ever returned one begins the other, and a change returns nothing shorter than what was known when it began.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use cobble_model::NodeId;

use crate::{Failure, World};

const NAME: &[u8] = b"simulated ledger";

#[derive(Default)]
pub struct Ledger {
    begun: Cell<u16>,
    longest: RefCell<Bytes>,
}

impl Ledger {
    /// Appends, or now and then only looks.
    pub async fn append(&self, world: &World, node: NodeId) -> Result<(), Failure> {
        let known = self.longest.borrow().len();
        let line = self.begun.replace(self.begun.get() + 1).to_be_bytes();
        let only_looks = world.dice().chance(0.3);
        let has_line = move |value: &[u8]| value.chunks(line.len()).any(|other| other == line);
        let change = move |value: Option<&Bytes>| {
            let value = value.map_or(&[][..], |value| value);
            (!has_line(value)).then(|| [value, &line].concat().into())
        };
        let value = world.on(node, move |cluster| async move {
            if only_looks { cluster.lookup(NAME).await } else { cluster.change(NAME, change).await }
        });
        let value = value.await?.unwrap_or_default();

        let mut longest = self.longest.borrow_mut();
        assert!(only_looks || has_line(&value), "compare-and-set: a change is missing from its own result");
        assert!(value.len() >= known, "compare-and-set: {node:?} returned the stale {value:x}, after {:x}", *longest);
        let is_one_history = value.starts_with(&longest) || longest.starts_with(&value);
        assert!(is_one_history, "compare-and-set: the register forked into {value:x} and {:x}", *longest);
        if value.len() > longest.len() {
            *longest = value;
        }
        Ok(())
    }
}
