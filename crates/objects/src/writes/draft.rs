//! A body on its way in. It is cut into blocks as it arrives, and nothing is visible until it is committed: a draft
//! that is dropped leaves only references, which the cluster releases by itself.

use std::{mem, sync::Arc};

use bytes::Bytes;
use cobble_cluster::{Direction, Upload, outlasting_its_stamps, requester::note_progress};
use cobble_host::Buffer;
use cobble_model::{BLOCK_SIZE, BlockRef, Key, Kind, Site};
use parking_lot::Mutex;

use crate::{
    Attributes, Bucket, Condition, Error, Etag, MultipartId, Objects, Result, Segment, Summary, Usage,
    entries::change::Change,
    quota::Reservation,
    schema::{
        object::{Data, Head, INLINE_LIMIT, Manifest},
        table::{self, Table},
    },
    window::{WIDEST_ON_FULL_LINE, Window},
    writes::{condition::Replaced, outflow::Outflow},
};

/// A commit begins again each time that it finds blocks moved, which takes a new fault.
const MAX_COMMITS: usize = 4;

/// Has `commit` write the entry that names the `stored` blocks of a [movable](Upload::movable) upload, where they are now.
pub(crate) async fn following_moves<T, F: Future<Output = Result<T>>>(
    upload: &Upload,
    mut stored: Vec<BlockRef>,
    mut commit: impl FnMut(Vec<BlockRef>) -> F,
) -> Result<T> {
    let mut commits = 0;
    loop {
        commits += 1;
        match commit(stored.clone()).await {
            Err(_) if commits < MAX_COMMITS && upload.follow_moves(&mut stored) => {}
            committed => return committed,
        }
    }
}

pub struct Draft {
    pub(crate) objects: Arc<Objects>,
    pub(crate) bucket: Arc<Bucket>,
    pub(crate) key: Key,
    pub(crate) size: u64,
    pub(crate) room: Reservation,
    /// It is tested when the body is committed.
    pub condition: Condition,
    /// Those of an imported object that was uploaded in parts.
    pub(crate) parts: Vec<Segment>,
    /// The bytes since the last whole block.
    buffer: Buffer,
    /// The most that room was [reserved](Self::reserve) for.
    expected: u64,
    /// Begun as soon as the body fills a block.
    transfer: Option<Transfer>,
}

struct Transfer {
    upload: Arc<Upload>,
    window: Window<BlockRef>,
    stored: Vec<BlockRef>,
    outflow: Outflow,
    /// Until the first block.
    unadmitted: Option<Arc<Objects>>,
}

impl Transfer {
    async fn send(&mut self, block: Buffer) -> Result<()> {
        if let Some(objects) = self.unadmitted.take() {
            objects.cluster.admit_transfer(Direction::Out, block.len()).await?;
        }
        while self.window.is_full() || (self.window.in_flight() >= WIDEST_ON_FULL_LINE && self.outflow.room() == 0) {
            self.stored.extend(self.window.next().await?);
            note_progress();
        }
        let (upload, unsent) = (self.upload.clone(), self.outflow.add(block.len()));
        self.window.start(async move { Ok(upload.put(block.into()).await.inspect(|_| unsent.note_stored())?) });
        Ok(())
    }

    /// Sends the `rest` of the body, and waits until all of it is stored.
    async fn drain(&mut self, rest: Buffer) -> Result<()> {
        if !rest.is_empty() {
            self.send(rest).await?;
        }
        while let Some(block) = self.window.next().await? {
            self.stored.push(block);
            note_progress();
        }
        Ok(())
    }
}

impl Draft {
    pub(crate) fn new(objects: &Arc<Objects>, bucket: &Arc<Bucket>, key: Key) -> Self {
        objects.note_request(bucket);
        let (objects, bucket, room) = (objects.clone(), bucket.clone(), objects.reservation(bucket));
        Self {
            objects,
            bucket,
            key,
            size: 0,
            room,
            condition: Condition::default(),
            parts: Vec::new(),
            buffer: Buffer::default(),
            expected: 0,
            transfer: None,
        }
    }

    /// Takes room under the quotas for a body of this size, so that one which will not fit is refused before it comes.
    pub async fn reserve(&mut self, size: u64) -> Result<()> {
        self.expected = self.expected.max(size);
        self.room.cover(Usage::of_entry(&self.key, size, 0)).await
    }

    fn near_home(&self, upload: Upload) -> Upload {
        match &self.bucket.home {
            Some(home) => upload.near(Site(home.as_str().into()), self.bucket.shards().iter().copied()),
            None => upload,
        }
    }

    fn begin_transfer(&self) -> Transfer {
        let upload = self.near_home(self.objects.cluster.begin_upload(self.key.clone(), self.bucket.salt()));
        Transfer {
            upload: Arc::new(upload.movable()),
            window: Window::new(self.objects.clone()),
            stored: Vec::new(),
            outflow: self.objects.outflow.clone(),
            unadmitted: Some(self.objects.clone()),
        }
    }

    /// Appends to the body. It waits while too many blocks are in flight.
    pub async fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.size += bytes.len() as u64;
        let is_expected = self.size <= self.expected;
        self.reserve(self.size).await?;
        if is_expected {
            self.buffer.grow_to(self.expected.min(BLOCK_SIZE as u64) as usize);
        }
        if self.transfer.is_none() && self.size >= BLOCK_SIZE as u64 {
            self.transfer = Some(self.begin_transfer());
        }
        while let Some(transfer) = &mut self.transfer
            && let Some((fits, rest)) = bytes.split_at_checked(BLOCK_SIZE - self.buffer.len())
        {
            self.buffer.grow_to(BLOCK_SIZE);
            self.buffer.extend_from_slice(fits);
            self.room.in_blocks += BLOCK_SIZE as u64;
            transfer.send(mem::take(&mut self.buffer)).await?;
            self.buffer.grow_to(BLOCK_SIZE);
            bytes = rest;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Ends the body, and waits until it is stored, if it has filled a block or is a part's. Unlike a commit, this may
    /// be given up. The draft must then be dropped.
    pub async fn drain(&mut self) -> Result<()> {
        if self.transfer.is_none() && self.key.kind() == Kind::PART {
            self.transfer = Some(self.begin_transfer());
        }
        let Some(transfer) = &mut self.transfer else { return Ok(()) };
        self.room.in_blocks = self.size;
        transfer.drain(mem::take(&mut self.buffer)).await
    }

    /// Waits until the whole body is in blocks that are synced in two sites, and has `commit` write their entry.
    pub(crate) async fn flush<T, F: Future<Output = Result<T>>>(
        &mut self,
        commit: impl Fn(Arc<Upload>, Table<BlockRef>) -> F + Sync,
    ) -> Result<T> {
        let mut transfer = self.transfer.take().unwrap_or_else(|| self.begin_transfer());
        self.room.in_blocks = self.size;
        transfer.drain(mem::take(&mut self.buffer)).await?;
        let Transfer { upload, window, stored, outflow, .. } = transfer;
        drop(window);
        let (upload, commit, last_named) = (&upload, &commit, &Mutex::new(Vec::new()));
        let commit = |stored| async move {
            last_named.lock().clone_from(&stored);
            commit(upload.clone(), table::store(upload, stored).await?).await
        };
        let committed = self.room.spend(following_moves(upload, stored, commit)).await;
        if let Err(Error::PreconditionFailed) = committed {
            let (window, stored) = (Window::new(self.objects.clone()), mem::take(&mut *last_named.lock()));
            self.transfer = Some(Transfer { upload: upload.clone(), window, stored, outflow, unadmitted: None });
        }
        committed
    }

    /// Makes the body the key's newest version.
    pub async fn commit(mut self, etag: Etag, attributes: &Attributes) -> Result<Summary> {
        self.try_to_commit(etag, attributes).await
    }

    /// The same. After [`Error::PreconditionFailed`] the draft still has its body, and may try again. After anything else
    /// it must be dropped.
    pub async fn try_to_commit(&mut self, etag: Etag, attributes: &Attributes) -> Result<Summary> {
        self.objects.allow_a_trace(&self.bucket, &self.key).await?;
        let head = self.objects.new_head(self.size, etag, attributes).await?;
        self.commit_head(head, attributes).await
    }

    pub(crate) async fn commit_head(&mut self, head: Head, attributes: &Attributes) -> Result<Summary> {
        assert!(self.transfer.is_some() || self.buffer.len() as u64 == self.size, "a draft has given up its body");
        self.room.cover(Usage::of_entry(&self.key, head.size, head.metadata)).await?;
        let replaced = if self.size <= INLINE_LIMIT as u64 && self.parts.is_empty() {
            let bytes = Bytes::from(mem::take(&mut self.buffer));
            let kept = self.keep(&bytes);
            let content = Data::Inline(bytes).content(&head, attributes);
            let write = self.objects.replace(&self.bucket, &self.key, Change::put(content), &self.condition);
            self.objects.admit(self.room.spend(write)).await.inspect_err(|_| self.buffer = Buffer::concat(&[&kept]))?
        } else if self.transfer.is_none() && self.parts.is_empty() {
            Box::pin(self.commit_one_block(&head, attributes)).await?
        } else {
            Box::pin(self.commit_blocks(&head, attributes)).await?
        };
        Ok(replaced.summary(&head))
    }

    /// What a commit has to put back if its condition does not hold.
    fn keep(&self, body: &Bytes) -> Bytes {
        if self.condition.is_none() { Bytes::new() } else { body.clone() }
    }

    async fn commit_one_block(&mut self, head: &Head, attributes: &Attributes) -> Result<Replaced> {
        let cluster = &self.objects.cluster;
        cluster.admit_transfer(Direction::Out, self.buffer.len()).await?;
        let upload = self.near_home(cluster.begin_short_upload(self.key.clone(), self.bucket.salt()));
        let content = |block| {
            Data::Blocks(Arc::new(Manifest { blocks: Table::Rows(vec![block]), assembly: None }))
                .content(head, attributes)
        };
        self.room.in_blocks = self.size;
        let unsent = self.objects.outflow.add(self.buffer.len());
        let bytes = Bytes::from(mem::take(&mut self.buffer));
        let kept = self.keep(&bytes);
        let commit = self.objects.replace_with_block(&self.bucket, upload.movable(), bytes, content, &self.condition);
        let committed = self.room.spend(outlasting_its_stamps(commit)).await;
        committed.inspect(|_| unsent.note_stored()).inspect_err(|_| self.buffer = Buffer::concat(&[&kept]))
    }

    async fn commit_blocks(&mut self, head: &Head, attributes: &Attributes) -> Result<Replaced> {
        let (objects, bucket, condition) = &(self.objects.clone(), self.bucket.clone(), self.condition.clone());
        let parts = &mem::take(&mut self.parts);
        let commit = |upload: Arc<Upload>, blocks| async move {
            let assembly = match parts.is_empty() {
                true => None,
                false => Some((MultipartId(objects.random()), table::store(&upload, parts.clone()).await?)),
            };
            let data = Data::Blocks(Arc::new(Manifest { blocks, assembly }));
            let content = data.content(head, attributes);
            objects.replace(bucket, upload.key(), Change::put(content).naming(&upload), condition).await
        };
        self.flush(commit).await
    }
}

impl Objects {
    pub fn draft(self: &Arc<Self>, bucket: &Arc<Bucket>, key: &str) -> Draft {
        Draft::new(self, bucket, bucket.object_key(key))
    }

    /// Stores a body that is already in memory, without attributes.
    pub async fn put(self: &Arc<Self>, bucket: &Arc<Bucket>, key: &str, body: Bytes) -> Result<Summary> {
        let mut etag = Etag::default();
        blake3::Hasher::new().update(&body).finalize_xof().fill(&mut etag.digest);
        let mut draft = self.draft(bucket, key);
        draft.write(&body).await?;
        draft.commit(etag, &Attributes::default()).await
    }
}
