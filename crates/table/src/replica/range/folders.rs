//! The common prefixes that a listing has found already, in which no shard need look again.
//!
//! One live name in any shard proves its folder. So a gateway tells each node once what it has, and all that node's shards
//! then answer only for the names in between. A replica that has not been told answers for all, which is as right.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{NodeId, format::Record, mutation::Limit, record};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::timeout};

use crate::{
    Table,
    compressed::{Compressed, Packable},
    replica::Replica,
};

/// A thousand folders of 256 bytes, besides the listing's prefix.
pub(crate) const MAX_BYTES: Limit = Limit::new(288 << 10, 200);
/// Each is of use for one trip.
const MAX_REMEMBERED: Limit = Limit::new(32, 2);
/// They are sent just before the calls that name them, and may lose a packet.
const LONGEST_WAIT: Duration = Duration::from_millis(600);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Folders {
    /// In order, and without the listing's prefix.
    pub names: Vec<Bytes>,
    /// The name from which on the listing needs nothing, if it has a whole page.
    pub until: Option<Bytes>,
}

record!(const FOLDERS: Folders = "packed folders");

impl Packable for Folders {
    const RECORD: Record<Self> = FOLDERS;
}

impl Folders {
    pub(crate) fn size_of(name: &[u8]) -> usize {
        size_of::<Bytes>() + name.len()
    }

    pub(crate) fn contains(&self, name: &[u8]) -> bool {
        self.names.binary_search_by(|it| it[..].cmp(name)).is_ok()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FoundFolders {
    pub id: [u8; 8],
    pub folders: Compressed<Folders>,
}

impl Call for FoundFolders {
    const ID: u8 = 161;
    type Reply = ();
}

/// The latest that have arrived, by gateway and id, the newest first.
pub(crate) type Told = watch::Sender<VecDeque<((NodeId, [u8; 8]), Arc<Folders>)>>;

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, gateway, FoundFolders { id, folders }| async move {
        let fits = |it: &Folders| it.names.iter().map(|name| Folders::size_of(name)).sum::<usize>() <= MAX_BYTES.get();
        let folders = folders.unpack().filter(fits).ok_or(Refusal::Denied("the folders are malformed".into()))?;
        table.replica.folders.send_modify(|told| {
            told.truncate(MAX_REMEMBERED.get() - 1);
            told.push_front(((gateway, id), Arc::new(folders)));
        });
        Ok(())
    });
}

pub(super) async fn told(replica: &Replica, id: (NodeId, [u8; 8])) -> Option<Arc<Folders>> {
    let mut told = replica.folders.subscribe();
    let find = |told: &VecDeque<(_, Arc<Folders>)>| told.iter().find(|it| it.0 == id).map(|it| it.1.clone());
    let arrival = async { find(&*told.wait_for(|told| find(told).is_some()).await.ok()?) };
    timeout(LONGEST_WAIT, arrival).await.ok()?
}
