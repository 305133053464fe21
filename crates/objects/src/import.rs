//! Making up objects with no cluster running, for benchmarks that need more of them than requests could bring.

use bytes::Bytes;
use cobble_cluster::{Gossip, import::Block};
use cobble_model::{
    BlockRef, Entry, Key, Stamp,
    reference::{Claim, Reference},
};

use crate::{
    Attributes, Bucket, Etag,
    record::Registered,
    schema::{
        object::{Data, Head, Manifest},
        table::Table,
    },
};

/// What an upload of one block leaves behind.
pub struct Uploaded {
    /// The object, and the reference that keeps its block.
    pub entries: [(Key, Entry); 2],
    pub block: BlockRef,
    pub stored: Bytes,
}

impl Bucket {
    pub fn on_gossip(gossip: &Gossip, name: &str) -> Option<Self> {
        Self::from_value(&gossip.get(&Self::register(name))?).ok()
    }

    /// In a cluster of this many partitions.
    pub fn make_up(&self, key: &str, body: Bytes, stamp: Stamp, partitions: u16) -> Uploaded {
        let (object, len, Block { hash, stored }) = (self.object_key(key), body.len(), Block::new(&self.salt(), body));
        let block = BlockRef { hash, partition: hash.candidates(partitions)[0], len: len as u32 };
        let etag = Etag { digest: hash.0.first_chunk().copied().unwrap_or_default(), parts: 0 };
        let data = Data::Blocks(Manifest { blocks: Table::Rows(vec![block]), assembly: None }.into());
        let content = data.content(
            &Head::new(len as u64, etag, &Attributes::default()),
            &Attributes::default(),
            cobble_model::Format::OLDEST,
        );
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
