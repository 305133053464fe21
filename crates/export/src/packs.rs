//! Bodies. A **pack** is a series of bytes that is cut into numbered files. Small bodies of one bucket share one, so that a
//! million of them are not a million files or requests. A large one has its own.

use std::{mem::take, sync::Arc};

use bytes::Bytes;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::sync::{Mutex, MutexGuard};

use crate::{
    Export, Result, begun,
    files::{Namer, damaged},
    format::{FileId, Stored, hash},
};

/// The format fixes it.
pub(crate) const FILE: u64 = 8 << 20;
/// The most that a body may have to share a pack. A shared pack is one file.
pub(crate) const SMALL: u64 = 2 << 20;

/// The shared packs of one bucket. One is filled while the last is written.
pub(crate) struct Packer {
    export: Export,
    namer: Arc<Namer>,
    open: Mutex<(FileId, Vec<u8>)>,
    /// It stays here until it has been written, whatever becomes of the one who tries.
    closed: Mutex<Option<(FileId, Bytes)>>,
}

impl Packer {
    pub(crate) fn new(export: &Export, namer: &Arc<Namer>) -> Self {
        let open = (namer.next(), Vec::new()).into();
        Self { export: export.clone(), namer: namer.clone(), open, closed: None.into() }
    }

    /// The body is durable only after the next [`Self::flush`].
    pub(crate) async fn add(&self, body: &[u8]) -> Result<Stored> {
        let (blake3, mut open) = (hash(body), self.open.lock().await);
        while (open.1.len() + body.len()) as u64 > FILE {
            self.close(open).await?;
            open = self.open.lock().await;
        }
        let stored = Stored { pack: open.0, offset: open.1.len() as u64, size: body.len() as u64, blake3 };
        open.1.extend_from_slice(body);
        Ok(stored)
    }

    pub(crate) async fn flush(&self) -> Result<()> {
        self.close(self.open.lock().await).await
    }

    async fn close(&self, mut open: MutexGuard<'_, (FileId, Vec<u8>)>) -> Result<()> {
        let mut closed = self.closed.lock().await;
        self.write(&mut closed).await?;
        let (id, bytes) = std::mem::replace(&mut *open, (self.namer.next(), Vec::new()));
        *closed = (!bytes.is_empty()).then(|| (id, bytes.into()));
        drop(open);
        self.write(&mut closed).await
    }

    async fn write(&self, pack: &mut Option<(FileId, Bytes)>) -> Result<()> {
        if let Some((id, bytes)) = pack {
            self.export.shelf.put(&id.path(0), bytes.clone(), false).await?;
        }
        *pack = None;
        Ok(())
    }
}

impl Export {
    /// Gives a body a pack of its own.
    pub(crate) async fn write_pack<E: From<cobble_import::Fault>>(
        &self,
        pack: FileId,
        mut pieces: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<Stored, E> {
        let (mut file, mut size, mut hasher) = (Vec::new(), 0, Box::new(blake3::Hasher::new()));
        while let Some(mut piece) = pieces.try_next().await? {
            hasher.update(&piece);
            while !piece.is_empty() {
                let fits = piece.split_to(piece.len().min(FILE as usize - file.len()));
                file.extend_from_slice(&fits);
                size += fits.len() as u64;
                if file.len() as u64 == FILE {
                    self.shelf.put(&pack.path(size / FILE - 1), take(&mut file).into(), false).await?;
                }
            }
        }
        if !file.is_empty() {
            self.shelf.put(&pack.path(size / FILE), file.into(), false).await?;
        }
        Ok(Stored { pack, offset: 0, size, blake3: hasher.finalize().to_string() })
    }

    /// It ends with an error unless every byte is right.
    pub(crate) fn read(&self, stored: &Stored) -> BoxStream<'static, Result<Bytes>> {
        let (export, Stored { pack, offset, size, blake3 }) = (self.clone(), stored.clone());
        let end = offset.saturating_add(size);
        let files = offset / FILE..end.div_ceil(FILE);
        let named = match files.end.saturating_sub(files.start) {
            0 | 1 => pack.path(files.start),
            _ => format!("{}, or another of that name,", pack.path(files.start)),
        };
        let fetch = move |file: u64| {
            let (export, start) = (export.clone(), file * FILE);
            let range = offset.saturating_sub(start)..FILE.min(end - start);
            begun(async move {
                let bytes = Some(export.get(&pack.path(file), Some(range.clone())).await?);
                let is_whole = |bytes: &Bytes| bytes.len() as u64 == range.end - range.start;
                bytes.filter(is_whole).ok_or_else(|| damaged(&pack.path(file), "is cut short"))
            })
        };
        let start =
            (stream::iter(files).map(fetch).buffered(2).boxed(), Box::new(blake3::Hasher::new()), blake3, named);
        let check = |(mut pieces, mut hasher, blake3, named): (
            BoxStream<'static, Result<Bytes>>,
            Box<blake3::Hasher>,
            String,
            String,
        )| async move {
            match pieces.try_next().await? {
                Some(piece) => {
                    hasher.update(&piece);
                    Ok(Some((piece, (pieces, hasher, blake3, named))))
                }
                None if hasher.finalize().to_hex().as_str() == blake3 => Ok(None),
                None => Err(damaged(&named, "is damaged")),
            }
        };
        stream::try_unfold(start, check).boxed()
    }
}
