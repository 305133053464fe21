//! Memory for blocks and long messages, which is used again and again.
//!
//! The allocator gives freed pages back to the kernel at once, which keeps a node small. A new megabyte then costs 256 page
//! faults, which take longer than hashing, encrypting and sending it. So a few long buffers are kept while they are in demand.
//!
//! Invariant: a buffer shows nothing that an earlier owner has written.

use std::{
    collections::VecDeque,
    fs::File,
    io, mem,
    ops::{Deref, DerefMut},
    os::unix::fs::FileExt,
    sync::{Mutex, MutexGuard, PoisonError},
};

use bytes::{Bytes, BytesMut};

/// Shorter buffers share their pages with others, so the allocator mostly keeps those.
const SHORTEST: usize = 64 << 10;
/// The blocks that one transfer has in flight, and half as many again.
const MOST_KEPT: usize = 32 << 20;
/// Room for what a message adds to a block, so that the same buffers serve both.
const SLACK: usize = 4 << 10;

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

struct Pool {
    /// The one that came back last is last.
    spare: VecDeque<Vec<u8>>,
    bytes: usize,
    /// So many of the first have not been used since [`release_unused`].
    unused: usize,
}

impl Pool {
    const fn new() -> Self {
        Self { spare: VecDeque::new(), bytes: 0, unused: 0 }
    }

    /// Caches count a block by its length, so its buffer must not be much longer.
    fn take(&mut self, len: usize) -> Option<Vec<u8>> {
        let fits = |spare: &Vec<u8>| (len..=len + len / 4).contains(&spare.capacity());
        self.remove(self.spare.iter().rposition(fits)?)
    }

    fn remove(&mut self, at: usize) -> Option<Vec<u8>> {
        self.unused -= usize::from(at < self.unused);
        self.spare.remove(at).inspect(|it| self.bytes -= it.capacity())
    }

    /// Returns the buffers that have made way for it, which are slow to free.
    fn keep(&mut self, buffer: Vec<u8>) -> Vec<Vec<u8>> {
        self.bytes += buffer.capacity();
        self.spare.push_back(buffer);
        std::iter::from_fn(|| (self.bytes > MOST_KEPT).then(|| self.remove(0))?).collect()
    }

    fn take_unused(&mut self) -> Vec<Vec<u8>> {
        let unused = (0..self.unused).filter_map(|_| self.remove(0)).collect();
        self.unused = self.spare.len();
        unused
    }
}

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Frees the buffers that nobody has wanted since the last call.
pub fn release_unused() {
    let unused = pool().take_unused();
    drop(unused);
}

/// Like a `Vec<u8>`, but a long one comes from the pool and returns there, also by way of [`Bytes`].
#[derive(Default)]
pub struct Buffer(Vec<u8>);

impl Buffer {
    pub fn with_capacity(len: usize) -> Self {
        if len < SHORTEST {
            return Self(Vec::with_capacity(len));
        }
        let spare = pool().take(len);
        let mut bytes = spare.unwrap_or_else(|| Vec::with_capacity(len + SLACK));
        bytes.clear();
        Self(bytes)
    }

    pub fn zeroed(len: usize) -> Self {
        Self::of_length(len, Vec::clear)
    }

    /// Reads exactly `len` bytes.
    pub fn read(file: &File, offset: u64, len: usize) -> io::Result<Self> {
        let mut buffer = Self::of_length(len, |_| {});
        file.read_exact_at(&mut buffer, offset).map(|()| buffer)
    }

    /// It has zeros after whatever `prepare` leaves of a used one.
    fn of_length(len: usize, prepare: fn(&mut Vec<u8>)) -> Self {
        if len < SHORTEST {
            return Self(vec![0; len]);
        }
        let spare = pool().take(len);
        let mut bytes = match spare {
            Some(mut used) => {
                prepare(&mut used);
                used
            }
            // The kernel's pages are zeroed already, and take no memory until they are written.
            None => vec![0; len + SLACK],
        };
        bytes.resize(len, 0);
        Self(bytes)
    }

    pub fn concat(pieces: &[&[u8]]) -> Self {
        let mut buffer = Self::with_capacity(pieces.iter().map(|piece| piece.len()).sum());
        pieces.iter().for_each(|piece| buffer.extend_from_slice(piece));
        buffer
    }

    /// Makes room for so many bytes in all.
    pub fn grow_to(&mut self, capacity: usize) {
        if capacity > self.0.capacity() {
            let old = mem::replace(self, Self::with_capacity(capacity));
            self.0.extend_from_slice(&old);
        }
    }

    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        /// A body in a message is followed by a few more fields.
        const TRAILER: usize = 64;
        let needed = self.0.len() + bytes.len();
        if needed > self.0.capacity() {
            self.grow_to((needed + TRAILER).max(2 * self.0.capacity()));
        }
        self.0.extend_from_slice(bytes);
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.0.capacity() >= SHORTEST {
            let displaced = pool().keep(mem::take(&mut self.0));
            drop(displaced);
        }
    }
}

impl From<Buffer> for Bytes {
    fn from(mut buffer: Buffer) -> Self {
        if buffer.0.capacity() < SHORTEST { mem::take(&mut buffer.0).into() } else { Self::from_owner(buffer) }
    }
}

impl io::Write for Buffer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

/// Copies many short pieces with few allocations. Each keeps its neighbours in memory, so this is for what is dropped soon.
#[derive(Default)]
pub struct Pieces(BytesMut);

impl Pieces {
    pub fn copy(&mut self, piece: &[u8]) -> Bytes {
        const CHUNK: usize = 4 << 10;
        if self.0.capacity() < piece.len() {
            self.0 = BytesMut::with_capacity(CHUNK.max(piece.len()));
        }
        self.0.extend_from_slice(piece);
        self.0.split().freeze()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn a_buffer_is_used_again_once_its_last_slice_has_gone_and_shows_nothing_of_before() {
        let bytes = Bytes::from(Buffer::concat(&[&[7; MIB], b"end"]));
        let (place, end) = (bytes.as_ptr(), bytes.slice(MIB..));
        drop(bytes);
        let other = Buffer::zeroed(MIB);
        assert_ne!(other.as_ptr(), place);
        assert_eq!(end, "end");
        drop(end);
        let again = Buffer::zeroed(MIB + 3);
        assert_eq!((again.as_ptr(), again.len()), (place, MIB + 3));
        assert!(again.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn a_buffer_keeps_its_bytes_as_it_grows() {
        let (mut buffer, mut expected) = (Buffer::default(), Vec::new());
        for piece in (0..100).map(|number| vec![number; usize::from(number) * 40]) {
            buffer.extend_from_slice(&piece);
            expected.extend(piece);
        }
        assert_eq!(Bytes::from(buffer), expected);
    }

    #[test]
    fn the_pool_is_bounded_and_keeps_only_what_is_in_demand() {
        let mut pool = Pool::new();
        let displaced: usize = (0..40).map(|_| pool.keep(Vec::with_capacity(MIB)).len()).sum();
        assert_eq!((displaced, pool.bytes), (8, MOST_KEPT));
        assert!(pool.take(MIB / 2).or(pool.take(MIB + 1)).is_none());
        assert!(pool.take_unused().is_empty());
        let used = pool.take(MIB).unwrap();
        pool.keep(used);
        assert_eq!([pool.take_unused().len(), pool.take_unused().len(), pool.bytes], [31, 1, 0]);
    }
}
