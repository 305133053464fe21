//! Making up objects with no cluster running, for benchmarks that need more of them than requests could bring.

use bytes::Bytes;
use cobble_cluster::{Gossip, import::Block};
use cobble_model::{
    BlockRef, Content, Entry, Key, Stamp, UploadId,
    id::short_hash,
    reference::{Claim, Reference},
};

use crate::{
    Attributes, Bucket, Etag, Multipart, Objects, Receipt, Result,
    record::Registered,
    schema::{
        object::{Data, Head, Manifest},
        table::Table,
        upload::{Attempt, Progress},
    },
};

/// What an upload of one block leaves behind.
pub struct Uploaded {
    /// The object, and the reference that keeps its block.
    pub entries: [(Key, Entry); 2],
    pub block: BlockRef,
    pub stored: Bytes,
}

fn content_of(data: &Data, len: usize, digest: [u8; 16]) -> Content {
    let attributes = Attributes::default();
    data.content(&Head::new(len as u64, Etag { digest, parts: 0 }, &attributes), &attributes)
}

impl Bucket {
    /// An object whose body lies in its entry.
    pub fn make_up_small(&self, key: &str, body: Bytes) -> (Key, Content) {
        let digest = [0, 1].map(|half| u128::from(short_hash(&[&[half], &body])));
        (
            self.object_key(key),
            content_of(&Data::Inline(body.clone()), body.len(), (digest[0] << 64 | digest[1]).to_be_bytes()),
        )
    }

    pub fn on_gossip(gossip: &Gossip, name: &str) -> Option<Self> {
        Self::from_value(&gossip.get(&Self::register(name))?).ok()
    }

    /// In a cluster of this many partitions.
    pub fn make_up(&self, key: &str, body: Bytes, stamp: Stamp, partitions: u16) -> Uploaded {
        let (object, len, Block { hash, stored }) = (self.object_key(key), body.len(), Block::new(&self.salt(), body));
        let block = BlockRef { hash, partition: hash.candidates(partitions)[0], len: len as u32 };
        let data = Data::Blocks(Manifest { blocks: Table::Rows(vec![block]), assembly: None }.into());
        let content = content_of(&data, len, hash.0.first_chunk().copied().unwrap_or_default());
        let claim = Claim { object: object.clone(), upload: stamp.upload(), deadline: stamp.time };
        let reference = Reference { block, claim };
        let entries = [(object, content), (reference.key(), reference.content())];
        Uploaded {
            entries: entries.map(|(key, content)| (key, Entry { stamp, content: Some(content) })),
            block,
            stored,
        }
    }
}

impl Objects {
    /// Lists an attempt as a gateway of format 7 did, for tests of what such a gateway has left behind.
    pub async fn make_up_attempt(&self, upload: &Multipart, base: Stamp, writer: UploadId, etag: Etag) -> Result<bool> {
        let receipt = Receipt::new(Head::new(0, etag, &upload.attributes).summary(base), None);
        let set = upload.place.bucket();
        let attempt =
            Attempt { writer, set, base, replaces: None, is_conditional: false, is_versioned: false, receipt };
        self.change_upload(upload, Some(Progress::Attempts(vec![attempt]))).await
    }
}
