//! A message cut into fragments, and put together again.

use bytes::Bytes;
use cobble_host::{Buffer, Class};
use smallvec::{SmallVec, smallvec};

use crate::wire::{CallId, FRAGMENT, Fragment, Frame};

/// The most fragments of a short message of [`Class::Request`]: an entry with the largest body that it can hold.
const MAX_SHORT_FRAGMENTS: u32 = u16::BITS;

fn fragments(len: usize) -> u32 {
    len.div_ceil(FRAGMENT).max(1) as u32
}

/// A short message leaves at once and is never acknowledged. A long one waits for its class's window.
pub fn is_short(class: Class, len: usize) -> bool {
    fragments(len) <= if class == Class::Request { MAX_SHORT_FRAGMENTS } else { 1 }
}

pub fn is_parity(fragment: Fragment) -> bool {
    fragment.index == fragments(fragment.len as usize)
}

/// All the fragments of `bytes` XORed onto `sum`.
fn xor_fragments(bytes: &[u8], mut sum: Vec<u8>) -> Vec<u8> {
    for fragment in bytes.chunks(FRAGMENT) {
        sum.iter_mut().zip(fragment).for_each(|(sum, byte)| *sum ^= byte);
    }
    sum
}

/// Names a message that this end sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MessageId {
    Request(CallId),
    Reply(CallId),
}

#[derive(Clone)]
pub struct Message {
    pub id: MessageId,
    pub class: Class,
    pub bytes: Bytes,
}

impl Message {
    pub fn fragments(&self) -> u32 {
        fragments(self.bytes.len())
    }

    pub fn is_short(&self) -> bool {
        is_short(self.class, self.bytes.len())
    }

    pub fn fragment(&self, index: u32) -> &[u8] {
        let start = index as usize * FRAGMENT;
        &self.bytes[start..self.bytes.len().min(start + FRAGMENT)]
    }

    pub fn parity(&self) -> Vec<u8> {
        xor_fragments(&self.bytes, vec![0; self.bytes.len().min(FRAGMENT)])
    }

    /// `floor` is the oldest call of the class that this end still waits for.
    pub fn frame(&self, index: u32, floor: CallId) -> Frame {
        let fragment = |call| Fragment { call, len: self.bytes.len() as u32, index };
        match self.id {
            MessageId::Request(call) => Frame::Request { fragment: fragment(call), behind: call.saturating_sub(floor) },
            MessageId::Reply(call) => Frame::Reply(fragment(call)),
        }
    }
}

pub struct Assembly {
    bytes: Buffer,
    arrived: SmallVec<[bool; MAX_SHORT_FRAGMENTS as usize]>,
    lacking: u32,
}

impl Assembly {
    /// The caller has checked that the sender may make it allocate `len` bytes.
    pub fn new(len: usize) -> Self {
        let lacking = fragments(len);
        Self { bytes: Buffer::zeroed(len), arrived: smallvec![false; lacking as usize], lacking }
    }

    /// Returns the message when this fragment completes it. A fragment that does not fit is ignored.
    pub fn add(&mut self, fragment: Fragment, payload: &[u8]) -> Option<Bytes> {
        if is_parity(fragment) {
            return self.rebuild(fragment, payload);
        }
        let arrived = self.arrived.get_mut(fragment.index as usize).filter(|arrived| !**arrived)?;
        let (start, len) = (fragment.index as usize * FRAGMENT, self.bytes.len());
        let place = &mut self.bytes[start..len.min(start + FRAGMENT)];
        if fragment.len as usize != len || place.len() != payload.len() {
            return None;
        }
        place.copy_from_slice(payload);
        *arrived = true;
        self.lacking -= 1;
        (self.lacking == 0).then(|| std::mem::take(&mut self.bytes).into())
    }

    /// The parity is sent last, so it is of use when it arrives or never.
    fn rebuild(&mut self, parity: Fragment, payload: &[u8]) -> Option<Bytes> {
        let len = self.bytes.len();
        if self.lacking != 1 || parity.len as usize != len {
            return None;
        }
        let index = self.arrived.iter().position(|arrived| !arrived)?;
        // The place of the lost fragment still holds zeros.
        let rebuilt = xor_fragments(&self.bytes, payload.to_vec());
        self.add(Fragment { index: index as u32, ..parity }, rebuilt.get(..FRAGMENT.min(len - index * FRAGMENT))?)
    }

    /// One bit for each fragment of a short message that has not arrived.
    pub fn lacks(&self) -> u16 {
        (0..MAX_SHORT_FRAGMENTS).zip(&self.arrived).map(|(index, arrived)| u16::from(!arrived) << index).sum()
    }
}
