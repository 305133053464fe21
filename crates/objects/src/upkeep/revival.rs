//! Claiming the blocks of the versions that an accepted loss has brought back.
//!
//! Such a version may have been replaced before, and its references released. With new ones, the blocks that are left stay,
//! and operators are told of the objects that lack some.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Entry, Key, Kind, mutation::rule};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::{
    Error, Objects, Result,
    schema::names::{ARCHIVED, PART},
};

const AT_ONCE: usize = 32;
/// The pause between two tries. The other replicas, and those of the blocks, may still be recovering.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

pub(crate) async fn run(objects: Arc<Objects>) {
    let (objects, mut left) = (&*objects, BTreeSet::new());
    let fails =
        |key: Key| async move { matches!(objects.claim_again(&key).await, Err(Error::Cluster(_))).then_some(key) };
    loop {
        tokio::select! {
            biased;
            revived = objects.cluster.revived() => left.extend(revived),
            () = sleep(RETRY_PAUSE), if !left.is_empty() => {}
        }
        left.retain(|_| rule("revived_version_is_claimed"));
        left = stream::iter(left).map(fails).buffer_unordered(AT_ONCE).flat_map(stream::iter).collect().await;
    }
}

impl Objects {
    async fn claim_again(&self, key: &Key) -> Result<()> {
        let Some(Entry { stamp, content: Some(content) }) = self.cluster.read_final(key).await?.entry else {
            return Ok(());
        };
        let blocks = match key.kind() {
            Kind::OBJECT | ARCHIVED => self.blocks_of_object(&content.body).await?,
            PART => self.blocks_of_part(&content.body).await?,
            _ => Vec::new(),
        };
        Ok(self.cluster.claim_for(key, stamp, &blocks).await?)
    }
}
