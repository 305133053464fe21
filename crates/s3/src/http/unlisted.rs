//! Host names that no setting lists. `store.example.net` may be an endpoint, or the bucket `store` before one.
//!
//! Invariant: a request is addressed by its path only if no **front** of its host is a bucket. Whichever came first keeps
//! the name: a bucket blocks the endpoint, and an endpoint that has taken a change blocks members' new buckets.

use cobble_names::Settings;
use cobble_objects::Front;
use futures::future::try_join_all;
use hyper::{header::HOST, http::request::Parts};

use super::names::{addressed_by_host, bucket_in_host, is_listed, site_host};
use crate::{
    admission::{COST_OF_LOOKUP, Payer},
    call::{Context, Query},
    error::Result,
    headers::text,
};

/// Those of a listing of objects that a listing of buckets does not have.
const OF_A_LISTING: [&str; 8] =
    ["delimiter", "encoding-type", "list-type", "marker", "max-keys", "start-after", "uploads", "versions"];

/// The names of all buckets that could stand at the front of `host`.
fn fronts(host: &str) -> impl Iterator<Item = &str> {
    host.match_indices('.').map(|(end, _)| &host[..end]).filter(|front| s3s::path::check_bucket_name(front))
}

/// Whether a setting says what this host means.
fn is_explained(host: &str, settings: &Settings) -> bool {
    is_listed(host, settings) || addressed_by_host(host, settings).is_some()
}

/// A host that is to be noted if its request succeeds, and the id of the account that uses it.
pub(super) struct NewEndpoint(String, String);

impl NewEndpoint {
    pub(super) async fn note(self, context: &Context) {
        let settings = context.names.settings();
        // The next change tries again.
        if let Err(error) = context.objects.note_endpoint(&self.0, &self.1, |it| is_explained(it, &settings)).await {
            tracing::debug!(%error, "could not note an unlisted endpoint");
        }
    }
}

/// Refuses a request that would be addressed by its path, although its host seems to name a bucket.
pub(super) async fn check_is_understood(
    context: &Context,
    payer: &Payer,
    request: &Parts,
    query: &Query,
) -> Result<Option<NewEndpoint>> {
    let (sent, settings) = (text(&request.headers, HOST).unwrap_or_default(), context.names.settings());
    let Some(host) = site_host(sent).filter(|_| !is_explained(sent, &settings)) else { return Ok(None) };
    if let Some(front) = bucket_in_host(&host, settings.domain.as_slice()) {
        return check(matches!(front.split_once('.'), Some((_, "site" | "ns")))).map(|()| None);
    }
    check(request.uri.path() != "/" || !OF_A_LISTING.iter().any(|name| query.has(name)))?;
    let is_new = fronts(&host).next().is_some() && context.objects.unlisted_endpoints().all(|it| it != host);
    let is_first_change = is_new && !request.method.is_safe();
    Box::pin(check_fronts(context, payer, &host, (is_new, is_first_change))).await?;
    Ok(match payer {
        Payer::Member(account) | Payer::Limited(account) if is_first_change => Some(NewEndpoint(host, account.clone())),
        _ => None,
    })
}

fn check(is_endpoint: bool) -> Result<()> {
    require!(
        is_endpoint,
        InvalidRequest,
        "Buckets cannot be addressed under this host name. Put the bucket first in the path (path style), or have an \
         operator add your endpoint's name to s3_domains."
    );
    Ok(())
}

async fn check_fronts(
    context: &Context,
    payer: &Payer,
    host: &str,
    (is_new, is_first_change): (bool, bool),
) -> Result<()> {
    let objects = &context.objects;
    // Another member's deleted bucket does not count, or it would block the name for good.
    let may_be_meant = |front: Front| match front {
        Front::Unused => false,
        Front::Bucket => true,
        Front::DeletedBucket(owner) => is_new && payer.member() == Some(&owner),
    };
    // Before the copies are read: with a lease, this node has heard of every bucket whose creation was answered.
    let has_lease = objects.judges_by_gossip();
    check(!fronts(host).any(|front| may_be_meant(objects.known_front(front))))?;
    if has_lease && !is_first_change {
        return Ok(());
    }
    context.admission.charge(payer, COST_OF_LOOKUP * fronts(host).count() as u64).await?;
    check(!try_join_all(fronts(host).map(|front| objects.look_up_front(front))).await?.into_iter().any(may_be_meant))
}

/// Refuses a member's new bucket that would block an endpoint which is in use.
pub(super) fn check_blocks_no_endpoint(context: &Context, bucket: &str) -> Result<()> {
    let (objects, settings) = (&context.objects, context.names.settings());
    let is_blocked = |host: &String| !is_explained(host, &settings) && fronts(host).any(|front| front == bucket);
    match objects.unlisted_endpoints().find(is_blocked).filter(|_| objects.known_bucket(bucket).is_none()) {
        None => Ok(()),
        Some(host) => Err(refusal!(
            BucketAlreadyExists,
            "Members reach this store at {host}, which a bucket of this name would block. Choose another name, or have an \
             operator add that host to s3_domains."
        )),
    }
}
