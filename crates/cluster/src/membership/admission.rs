//! How a node joins the cluster: any node hands out a token, and admits whoever shows it.

use std::{collections::BTreeSet, fmt, pin::pin, str::FromStr, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Date, NodeId, mutation::rule};
use cobble_peers::rpc::{Call, Failure, Refusal, Router};
use cobble_table::replica::rows::{self, Keyspace};
use data_encoding::BASE32_NOPAD;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Cluster, Contact, Error, Generation, NodeRecord, Result,
    gossip::{
        self,
        names::{ADMITTED, name_of},
    },
};

const TOKEN_PREFIX: &str = "cobble1";
/// How often a node tries again to get in, and afterwards checks that its record is true.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long one try at one node may take before the next is tried.
pub(super) const TRY_LIMIT: Duration = Duration::from_secs(10);
/// Ten of the longest round trips. After this much silence the operator is told, while the try goes on.
const SILENCE_REPORTED_AFTER: Duration = Duration::from_secs(3);
const NEW_TOKEN: &str = "give this node a new one with `cobble join TOKEN`";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub cluster: u64,
    pub partitions: u16,
    pub generation: Generation,
    pub(crate) founder: NodeId,
    pub(super) inviter: Contact,
    secret: [u8; 16],
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{TOKEN_PREFIX}{}", BASE32_NOPAD.encode(&TOKEN.encode(self)).to_lowercase())
    }
}

/// Leaves out the secret.
impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Token").field("inviter", &self.inviter).finish_non_exhaustive()
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes =
            text.strip_prefix(TOKEN_PREFIX).and_then(|text| BASE32_NOPAD.decode(text.to_uppercase().as_bytes()).ok());
        bytes.and_then(|bytes| TOKEN.decode(&bytes).ok()).ok_or_else(|| {
            Error::Refused("that is not a join token; copy the whole word that `cobble invite` printed".into())
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Invitation {
    uses: u32,
    expires: Date,
    admitted: BTreeSet<NodeId>,
}

cobble_model::record!(const TOKEN: Token = "join token");
cobble_model::record!(const INVITATION: Invitation = "invitation");

/// What a node knows of an invitation until it stops.
pub(crate) struct Invited {
    at: Instant,
    lifetime: Duration,
    key: Bytes,
    /// It outlasts its row, which a disk erases when it learns that it was old at this start.
    invitation: Invitation,
}

#[derive(Serialize, Deserialize)]
struct Admit {
    secret: [u8; 16],
    node: NodeRecord,
}

impl Call for Admit {
    const ID: u8 = 1;
    const OPEN: bool = true;
    type Reply = ();
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(admit);
}

impl Cluster {
    /// Why this node has yet to join its cluster, and what to do about it.
    pub fn join_problem(&self) -> Option<String> {
        self.join_problem.lock().clone().filter(|_| self.node_count() <= 1)
    }

    pub(super) fn note_join_problem(&self, problem: String) {
        if self.join_problem.lock().replace(problem.clone()).as_ref() != Some(&problem) {
            tracing::error!("cannot join the cluster: {problem}");
        }
    }

    /// It changes whenever an operator confirms the time. The date on which an invitation ends may be meaningless after that, so
    /// one that nothing else times is no longer found.
    fn invitation_key(&self, secret: &[u8; 16]) -> Bytes {
        let count = self.peers.clock.calendar().note().map_or(0, |note| note.confirmations());
        let count = (count > 0 && rule("confirmed_time_ends_untimed_invitations")).then(|| count.to_be_bytes());
        Keyspace::Invitations.key(&[blake3::hash(secret).as_bytes(), count.as_ref().map_or(&[], |count| count)])
    }

    /// Makes a join token, which works while this node runs.
    pub async fn invite(&self, uses: u32, valid_for: Duration) -> Result<Token> {
        let secret = (u128::from(self.random()) << 64 | u128::from(self.random())).to_le_bytes();
        // The calendar may be far ahead, and be taken back. So it judges only those whose age nothing else tells.
        let expires = self.times().by_the_clocks() + valid_for;
        let key = self.invitation_key(&secret);
        let invitation = Invitation { uses, expires, admitted: BTreeSet::new() };
        let invited =
            Invited { at: Instant::now(), lifetime: valid_for, key: key.clone(), invitation: invitation.clone() };
        self.admitting.lock().await.insert(secret, invited);
        self.save_invitation(key, invitation).await?;
        let inviter = Contact { id: self.id(), addresses: self.host.net.addresses() };
        Ok(Token {
            cluster: self.settings.origin.cluster,
            partitions: self.partitions(),
            generation: self.peers.generation,
            founder: self.founder(),
            inviter,
            secret,
        })
    }

    /// Whether it has yet to learn if its disk knows of every use of a token. The first site of a cluster has nobody to ask.
    fn may_have_an_old_disk(&self) -> bool {
        let has_witnesses = self.peers.membership.sites().len() > 1 || !self.peers.unmet_contacts().is_empty();
        self.table.is_unconfirmed() && (has_witnesses || self.table.is_an_unnoticed_copy())
    }

    async fn use_invitation(&self, secret: &[u8; 16], node: NodeId) -> Result<(), Refusal> {
        let denied = |why: &str| {
            Refusal::Denied(format!("{why}; run `cobble invite` on a node of the cluster, and {NEW_TOKEN}"))
        };
        let mut invited = self.admitting.lock().await;
        // Before the key, so that a time which was confirmed in between judges no earlier invitation.
        let (invited, times) = (invited.get_mut(secret), self.times());
        let key = invited.as_ref().map_or_else(|| self.invitation_key(secret), |invited| invited.key.clone());
        let invitation = match &invited {
            Some(invited) => Some(invited.invitation.clone()),
            None if self.may_have_an_old_disk() => {
                return Err(denied(
                    "the inviting node has restarted, and needs another site to tell whether this token is used up",
                ));
            }
            None => rows::get(&*self.host.store, key.clone(), INVITATION).await?,
        };
        let mut invitation = invitation.ok_or_else(|| denied("the inviting node does not know this token"))?;
        if !invitation.admitted.insert(node) {
            return Ok(());
        }
        let has_expired = match &invited {
            Some(Invited { at, lifetime, .. }) => {
                at.elapsed() > *lifetime || times.by_the_clocks() > invitation.expires
            }
            None => times.later() > invitation.expires,
        };
        let save = async |invitation: Invitation| {
            self.save_invitation(key, invitation.clone()).await?;
            invited.into_iter().for_each(|invited| invited.invitation = invitation.clone());
            Ok(())
        };
        if has_expired {
            // So that no clock has a say again.
            if std::mem::replace(&mut invitation.expires, Date::UNIX_EPOCH) > Date::UNIX_EPOCH {
                invitation.admitted.remove(&node);
                save(invitation).await?;
            }
            return Err(denied("the token has expired"));
        }
        if invitation.admitted.len() > invitation.uses as usize {
            return Err(denied("the token is used up"));
        }
        save(invitation).await
    }

    async fn save_invitation(&self, key: Bytes, invitation: Invitation) -> Result<(), Refusal> {
        self.table.replica.update(Vec::new(), move |txn| txn.set_row(key, Some(INVITATION.encode(&invitation)))).await
    }
}

async fn admit(cluster: Arc<Cluster>, from: NodeId, Admit { secret, node }: Admit) -> Result<(), Refusal> {
    if node.id != from || cluster.is_expelled(from) {
        return Err(Refusal::Denied("this node has been shut out of the cluster".into()));
    }
    if cluster.published_record(from).is_none() {
        let sites = cluster.peers.membership.sites();
        if let Some(site) = sites.iter().find(|site| site.is_respelling_of(&node.site))
            && !sites.contains(&node.site)
        {
            return Err(Refusal::Denied(format!(
                "there is a site {site}: write that as `zone` in cobble.toml, or a name that differs more, and restart"
            )));
        }
        cluster.use_invitation(&secret, from).await?;
        // Sites that cannot be reached now learn of the new node when they return.
        let admitted = name_of(ADMITTED, from);
        let _ = futures::join!(cluster.publish(&admitted, 1, cluster.audit_record()), cluster.publish_record(&node));
    }
    Ok(())
}

/// Gets this node into its cluster, and then keeps its gossiped record up to date.
pub(super) async fn stay_a_member(cluster: Arc<Cluster>) {
    for turn in 0usize.. {
        let own = cluster.own_record();
        find_the_others(&cluster, &own, turn).await;
        if cluster.node_count() > 1 && cluster.join_problem.lock().take().is_some() {
            tracing::info!("this node has joined the cluster");
        }
        let is_in = cluster.settings.origin.token.is_none() || cluster.node_count() > 1;
        if is_in && cluster.published_record(own.id).as_ref() != Some(&own) {
            let _ = cluster.publish_own_record().await;
        }
        cluster.record_expulsions();
        cluster.save_gossip();
        sleep(CHECK_EVERY).await;
    }
}

/// Makes contact with the cluster. A new node shows its token. One with an empty disk asks its contacts until it has
/// the records of them all, since the first that it meets may have an empty disk too.
async fn find_the_others(cluster: &Arc<Cluster>, own: &NodeRecord, turn: usize) {
    let (contacts, is_alone) = (cluster.peers.unmet_contacts(), cluster.node_count() <= 1);
    let token = cluster.settings.origin.token.as_ref().filter(|_| is_alone && cluster.contacts().is_empty());
    match (turn.checked_rem(contacts.len()), token) {
        (Some(index), _) => gossip::start_pull(cluster, contacts[index]),
        (None, Some(token)) => match show_token(cluster, own, token).await {
            Ok(()) => {
                cluster.peers.trust(&token.inviter);
                gossip::start_pull(cluster, token.inviter.id);
            }
            Err(Failure::Unreachable) => cluster.note_join_problem(silence_of(&token.inviter)),
            Err(Failure::Refused(why)) => cluster.note_join_problem(why.to_string()),
        },
        (None, None) => {}
    }
}

async fn show_token(cluster: &Cluster, own: &NodeRecord, Token { inviter, secret, .. }: &Token) -> Result<(), Failure> {
    cluster.host.net.introduce(inviter.id, &inviter.addresses);
    let admit = cluster.peers.call(inviter.id, &Admit { secret: *secret, node: own.clone() });
    let mut admit = pin!(timeout(TRY_LIMIT, admit));
    let answer = match timeout(SILENCE_REPORTED_AFTER, &mut admit).await {
        Ok(answer) => answer,
        Err(_) => {
            cluster.note_join_problem(silence_of(inviter));
            admit.await
        }
    };
    answer.map_err(|_| Failure::Unreachable)?
}

/// A node answers no stranger whom it cannot admit, so silence is all that a token from before a trust list meets.
pub(super) fn silence_of(Contact { id, addresses }: &Contact) -> String {
    format!(
        "node {id:?}, which made the token, does not answer at {}. Check that it runs, that its router forwards that \
         UDP port, and that `advertise` in its cobble.toml is its public address. If that changes the address, or if \
         the token is from before a theft, {NEW_TOKEN}",
        addresses.join(" or ")
    )
}
