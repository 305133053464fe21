//! Host names that no setting lists. `store.example.net` may be an endpoint, or the bucket `store` before one.
//!
//! Invariant: a request is addressed by its path only if no **front** of its host is a bucket. Whichever came first keeps
//! the name: a bucket blocks the endpoint, and an endpoint that has taken a change blocks members' new buckets.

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

/// Refuses a request that would be addressed by its path, although its host seems to name a bucket.
pub(super) async fn check_is_understood(
    context: &Context,
    payer: &Payer,
    request: &Parts,
    query: &Query,
) -> Result<()> {
    let (sent, settings) = (text(&request.headers, HOST).unwrap_or_default(), context.names.settings());
    let is_known = |_: &String| addressed_by_host(sent, &settings).is_some() || is_listed(sent, &settings);
    let Some(host) = site_host(sent).filter(|host| !is_known(host)) else { return Ok(()) };
    let lists_objects = request.uri.path() == "/" && OF_A_LISTING.iter().any(|name| query.has(name));
    let is_endpoint = match bucket_in_host(&host, settings.domain.as_slice()) {
        Some(front) => matches!(front.split_once('.'), Some((_, "site" | "ns"))),
        None => !lists_objects && Box::pin(is_endpoint(context, payer, &host, !request.method.is_safe())).await?,
    };
    require!(
        is_endpoint,
        InvalidRequest,
        "Buckets cannot be addressed under this host name. Put the bucket first in the path (path style), or have an \
         operator add your endpoint's name to s3_domains."
    );
    Ok(())
}

async fn is_endpoint(context: &Context, payer: &Payer, host: &str, is_change: bool) -> Result<bool> {
    let objects = &context.objects;
    // Before the copies are read: with a lease, this node has heard of every bucket whose creation was answered.
    let has_lease = objects.judges_by_gossip();
    if fronts(host).any(|front| objects.known_bucket(front).is_some()) {
        return Ok(false);
    }
    let is_first_change =
        is_change && fronts(host).next().is_some() && objects.unlisted_endpoints().all(|it| it != host);
    if has_lease && !is_first_change {
        return Ok(true);
    }
    context.admission.charge(payer, COST_OF_LOOKUP * fronts(host).count() as u64).await?;
    let found = try_join_all(fronts(host).map(|front| objects.look_up_front(front))).await?;
    // Another member's deleted bucket does not count, or it would block the name for good.
    let may_be_meant = |front: &Front| match front {
        Front::Unused => false,
        Front::Bucket => true,
        Front::DeletedBucket(owner) => is_first_change && payer.member() == Some(owner),
    };
    if found.iter().any(may_be_meant) {
        return Ok(false);
    }
    if let Payer::Member(account) | Payer::Limited(account) = payer
        && is_first_change
    {
        let settings = context.names.settings();
        // The change is safe without it, and the next one tries again.
        if let Err(error) = objects.note_endpoint(host, account, |it| is_listed(it, &settings)).await {
            tracing::debug!(%error, "could not note an unlisted endpoint");
        }
    }
    Ok(true)
}

/// Refuses a member's new bucket that would block an endpoint which is in use.
pub(super) fn check_blocks_no_endpoint(context: &Context, bucket: &str) -> Result<()> {
    let (objects, settings) = (&context.objects, context.names.settings());
    let is_blocked = |host: &String| !is_listed(host, &settings) && fronts(host).any(|front| front == bucket);
    match objects.unlisted_endpoints().find(is_blocked).filter(|_| objects.known_bucket(bucket).is_none()) {
        None => Ok(()),
        Some(host) => Err(refusal!(
            BucketAlreadyExists,
            "Members reach this store at {host}, which a bucket of this name would block. Choose another name, or have an \
             operator add that host to s3_domains."
        )),
    }
}
