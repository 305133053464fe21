//! Counting the bytes that each kind of call puts on this site's line.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use cobble_model::NodeId;

use super::{Direction, Lines};

/// What a packet carries of a message, and about what it adds, IP headers included.
const PACKET_BYTES: usize = 1342;
const HEADER_BYTES: usize = 65;

/// By the call's id, and then by [`Direction`].
pub(super) struct Meter([[AtomicU64; 2]; 256]);

impl Default for Meter {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Default::default()))
    }
}

/// Counts the request and the reply of one call, unless it stays within the site.
pub(crate) struct CallMeter(Option<Arc<Meter>>, u8);

impl CallMeter {
    pub(crate) fn count(&self, direction: Direction, len: usize) {
        if let Self(Some(meter), id) = self {
            let bytes = len + len.div_ceil(PACKET_BYTES) * HEADER_BYTES;
            meter.0[usize::from(*id)][direction as usize].fetch_add(bytes as u64, Relaxed);
        }
    }
}

impl Lines {
    pub(crate) fn meter(&self, peer: NodeId, call: u8) -> CallMeter {
        CallMeter((!self.is_in_site(peer)).then(|| self.meter.clone()), call)
    }

    /// For each call's id, the bytes that this node has exchanged with other sites since its start. Acknowledgements,
    /// parity and packets that were sent again are left out.
    pub fn bytes_by_call(&self, direction: Direction) -> impl Iterator<Item = (u8, u64)> {
        let counts = self.meter.0.iter().map(move |counts| counts[direction as usize].load(Relaxed));
        (0..=u8::MAX).zip(counts).filter(|&(_, bytes)| bytes > 0)
    }
}
