//! Reading and writing past the kernel's page cache.

use std::{collections::BTreeSet, io};

use cobble_model::mutation::rule;

use crate::{
    scheduler::CHUNK,
    vfs::{Advice, OpenFile},
};

pub const PAGE: usize = 4096;

/// Shows `visit` each chunk with its offset, until it says no. It keeps several chunks in the disk's queue, behind which
/// everything else waits, so this is for what saves more seeks than it delays.
pub fn read_in_haste(file: &dyn OpenFile, at_once: usize, mut visit: impl FnMut(u64, &[u8]) -> bool) -> io::Result<()> {
    let (len, mut buffer) = (file.stat()?.len, vec![0; CHUNK]);
    // The kernel heeds this advice for one request at a time.
    let ask = |offset| file.advise(offset, CHUNK as u64, Advice::WillNeed);
    let (offsets, mut ahead) = ((0..len).step_by(CHUNK), (0..len).step_by(CHUNK));
    file.advise(0, 0, Advice::Random);
    ahead.by_ref().take(at_once - 1).for_each(ask);
    for offset in offsets {
        ahead.next().into_iter().for_each(ask);
        let chunk = &mut buffer[..(len - offset).min(CHUNK as u64) as usize];
        file.read_exact(chunk, offset)?;
        if !visit(offset, chunk) {
            break;
        }
    }
    Ok(())
}

/// Writes a chunk and sends it on its way to the disk, so that the file's sync does not come with all of them at once.
pub fn write_behind(file: &dyn OpenFile, chunk: &[u8], offset: u64) -> io::Result<()> {
    file.write(chunk, offset)?;
    // On pages that are dirty, this advice only starts their writing.
    file.advise(offset, chunk.len() as u64, Advice::DontNeed);
    Ok(())
}

pub fn drop_from_page_cache(file: &dyn OpenFile) {
    file.advise(0, 0, Advice::DontNeed);
}

/// Drops every page that these bytes touch.
pub fn drop_pages(file: &dyn OpenFile, offset: u64, len: usize) {
    let (start, end) = (offset - offset % PAGE as u64, (offset + len as u64).next_multiple_of(PAGE as u64));
    file.advise(start, end - start, Advice::DontNeed);
}

/// A file from `start` on, as the disk holds it, and the offsets of the pages that cannot be read. Those are zeros.
pub fn read_what_is_readable(file: &dyn OpenFile, start: usize) -> (Vec<u8>, BTreeSet<usize>) {
    // The process may have died before a sync, or after one that failed and left its pages in the cache.
    let _ = file.sync_data();
    read_past_the_cache(file, start)
}

/// As [`read_what_is_readable`], for a file that has been synced.
pub fn read_past_the_cache(file: &dyn OpenFile, start: usize) -> (Vec<u8>, BTreeSet<usize>) {
    if rule("replay_reads_past_the_cache") {
        drop_from_page_cache(file);
    }
    let Ok(found) = file.stat() else { return (vec![0; PAGE], [start].into()) };
    let mut bytes = vec![0; (found.len as usize).saturating_sub(start)];
    let read =
        |into: &mut [u8], offset: usize| file.read_exact(into, offset as u64).inspect_err(|_| into.fill(0)).is_ok();
    let mut unreadable = BTreeSet::new();
    for (chunk, offset) in bytes.chunks_mut(CHUNK).zip((start..).step_by(CHUNK)) {
        if !read(chunk, offset) {
            let pages = chunk.chunks_mut(PAGE).zip((offset..).step_by(PAGE));
            unreadable.extend(pages.filter_map(|(page, offset)| (!read(page, offset)).then_some(offset)));
        }
    }
    (bytes, unreadable)
}
