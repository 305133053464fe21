//! Checking that a node which is remembered only outside the store belongs to this node's cluster.
//!
//! Such a contact lets an empty or an old disk find its cluster. But the folder may have served another cluster before,
//! under the same key. If the node trusted that cluster's nodes, gossip would merge the two, and the nodes of one would
//! take the other's layout and erase their entries.
//!
//! Invariant: a contact that the store does not know gets no answer, and gives no gossip or layout, until it is vetted.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::NodeId;
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::admission::{TRY_LIMIT, Token, silence_of};
use crate::{
    Cluster, Contact, Error,
    gossip::{self, names::ADMITTED},
};

/// The pause before a contact is asked again.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// The contacts that have yet to be vetted.
pub(crate) type Unvetted = parking_lot::Mutex<BTreeMap<NodeId, Contact>>;

#[derive(Serialize, Deserialize)]
struct AskCluster;

#[derive(Serialize, Deserialize)]
struct Belonging {
    cluster: u64,
    has_layout: bool,
}

impl Call for AskCluster {
    const ID: u8 = 6;
    /// Two empty disks ask each other.
    const OPEN: bool = true;
    type Reply = Belonging;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, from, AskCluster| async move {
        if !cluster.is_unvetted(from) && !cluster.peers.knows(from) {
            return Err(Refusal::Denied("it does not know this node".into()));
        }
        Ok(Belonging { cluster: cluster.settings.origin.cluster, has_layout: cluster.layout().is_some() })
    });
}

/// Trusts the contacts that the store knows, and vets the others in the background.
pub(super) fn start(cluster: &Arc<Cluster>) {
    let in_store = cluster.known_nodes();
    for contact in cluster.settings.known.iter().filter(|contact| contact.id != cluster.id()) {
        if in_store.iter().any(|node| node.id == contact.id) {
            cluster.peers.trust(contact);
        } else {
            cluster.host.net.introduce(contact.id, &contact.addresses);
            cluster.unvetted.lock().insert(contact.id, contact.clone());
            cluster.spawn(vet(cluster.clone(), contact.clone()));
        }
    }
}

/// Ends once the contact is trusted or forgotten, or gossip has told of it.
async fn vet(cluster: Arc<Cluster>, contact: Contact) {
    let (id, mut is_foreign) = (contact.id, false);
    let is_settled = || cluster.peers.knows(id) || cluster.is_expelled(id);
    while !is_settled() {
        match cluster.shares_cluster_with(id).await {
            _ if is_settled() => break,
            Ok(true) => {
                cluster.peers.trust(&contact);
                gossip::start_pull(&cluster, id);
                break;
            }
            // Any sooner it may be this node's own number that is wrong, and its contacts are its only way back.
            Ok(false) if cluster.layout().is_some() && cluster.is_caught_up() => {
                tracing::warn!("node {id:?}, which this folder has known, is of another cluster, and is forgotten");
                cluster.host.net.introduce(id, &[]);
                break;
            }
            Ok(false) if !std::mem::replace(&mut is_foreign, true) && cluster.node_count() <= 1 => {
                cluster.note_join_problem(FOREIGN_CONTACTS.into());
            }
            Ok(false) | Err(_) => {}
        }
        sleep(ASK_EVERY).await;
    }
    cluster.unvetted.lock().remove(&id);
}

const FOREIGN_TOKEN: &str = "the token is of another: for a new node, choose another --dir";
const FOREIGN_CONTACTS: &str = "the nodes in its file `peers` are of another cluster than its cobble.toml names. To \
    return to them, copy `cluster` from their cobble.toml. To leave them, empty the folder and run `cobble init` again";

impl Cluster {
    /// What to remember outside the store, so that a node with an empty disk finds its cluster again.
    pub fn contacts(&self) -> Vec<Contact> {
        // A contact is trusted before it leaves the unvetted ones, so in this order none is missed.
        let mut contacts = self.unvetted.lock().clone();
        contacts.extend(self.peers.contacts().into_iter().map(|contact| (contact.id, contact)));
        contacts.into_values().collect()
    }

    /// Leads a node that reaches none of the nodes it knows back to its cluster, through the maker of a token.
    ///
    /// The token only says who and where that is. Its maker must know this node already, so nobody is admitted.
    pub async fn find_again(self: &Arc<Self>, token: &Token) -> Result<(), Error> {
        let refuse = |why: &str| Err(Error::Refused(format!("this node is in a cluster, and {why}")));
        let contact = &token.inviter;
        if token.cluster != self.settings.origin.cluster {
            return refuse(FOREIGN_TOKEN);
        }
        if token.generation != self.peers.generation {
            return refuse("it has another trust list than the token: both nodes need the latest, and a new token");
        }
        if self.is_expelled(self.id()) {
            return refuse("it has been expelled: empty its folder, and run `cobble init --join TOKEN`");
        }
        if contact.id == self.id() || self.is_expelled(contact.id) {
            return refuse("the token is its own, or an expelled node's: run `cobble invite` on another");
        }
        self.host.net.introduce(contact.id, &contact.addresses);
        let outcome = match timeout(TRY_LIMIT, self.until_judged(contact.id)).await {
            Ok(true) => {
                self.peers.trust(contact);
                gossip::start_pull(self, contact.id);
                return Ok(());
            }
            Ok(false) => refuse(FOREIGN_TOKEN),
            Err(_) => Err(Error::Refused(format!("{}. Nor is an expelled node answered", silence_of(contact)))),
        };
        let known = self.contacts().into_iter().find(|known| known.id == contact.id);
        self.host.net.introduce(contact.id, &known.map(|known| known.addresses).unwrap_or_default());
        outcome
    }

    async fn until_judged(self: &Arc<Self>, node: NodeId) -> bool {
        loop {
            match self.shares_cluster_with(node).await {
                Ok(is_shared) => return is_shared,
                Err(_) => sleep(ASK_EVERY).await,
            }
        }
    }

    fn is_unvetted(&self, node: NodeId) -> bool {
        self.unvetted.lock().contains_key(&node)
    }

    async fn shares_cluster_with(self: &Arc<Self>, node: NodeId) -> Result<bool, Failure> {
        let theirs = gossip::ask(self, node, &AskCluster).await?;
        if theirs.cluster != self.settings.origin.cluster {
            return Ok(false);
        }
        // It has answered, and so has the same trust list. That list has replaced all records of admissions.
        if self.peers.generation.number > 0 || !theirs.has_layout || self.layout().is_none() {
            return Ok(true);
        }
        // A founder whose disk was emptied can found a second cluster under the same number. The record of an admission
        // has its date, so no two clusters hold the same one.
        gossip::shares_a_record(self, node, ADMITTED).await
    }
}
