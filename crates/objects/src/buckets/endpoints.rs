//! The host names under which members change objects by path, although no setting lists them.
//!
//! A bucket called `store` would make `store.example.net` ambiguous, and so stop every backup that uses that name. So the
//! first change that succeeds under such a name notes it here, and members can then make no bucket that would stand at its front.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bucket, MAX_HOST, Objects, Result, record::Registered};

/// Each name keeps others from a bucket's name, and every node holds them all.
const MOST_OF_AN_ACCOUNT: usize = 2;
const MOST: usize = 128;

#[derive(Default, Serialize, Deserialize)]
struct Endpoints(Vec<Endpoint>);

#[derive(Serialize, Deserialize)]
struct Endpoint {
    host: String,
    /// The id of the account that used it first.
    account: String,
}

cobble_model::record!(const ENDPOINTS: Endpoints = "unlisted endpoints");

impl Registered for Endpoints {
    const PREFIX: &str = "unlisted endpoints";

    fn encode(&self) -> Bytes {
        ENDPOINTS.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(ENDPOINTS.decode(bytes)?)
    }
}

/// What is known of a name that stands at the front of a host.
#[derive(Debug, PartialEq, Eq)]
pub enum Front {
    Unused,
    Bucket,
    /// With the id of its last owner.
    DeletedBucket(String),
}

impl From<Option<Bucket>> for Front {
    fn from(record: Option<Bucket>) -> Self {
        match record {
            None => Self::Unused,
            Some(bucket) if bucket.exists() => Self::Bucket,
            Some(deleted) => Self::DeletedBucket(deleted.owner),
        }
    }
}

impl Endpoints {
    /// `None` if it has the host already, or has no room for it.
    fn with(mut self, host: &str, account: &str, is_listed: impl Fn(&str) -> bool) -> Option<Self> {
        self.0.retain(|it| !is_listed(&it.host));
        let has_room =
            self.0.len() < MOST && self.0.iter().filter(|it| it.account == account).count() < MOST_OF_AN_ACCOUNT;
        let is_new = host.len() <= MAX_HOST && self.0.iter().all(|it| it.host != host);
        self.0.push(Endpoint { host: host.into(), account: account.into() });
        (has_room && is_new).then_some(self)
    }
}

impl Objects {
    /// As this node has heard of them. It takes no trip.
    pub fn unlisted_endpoints(&self) -> impl Iterator<Item = String> + use<> {
        self.cached::<Endpoints>("").unwrap_or_default().0.into_iter().map(|it| it.host)
    }

    /// Notes a host in lower case, if there is room. Hosts that a setting lists by now make room.
    pub async fn note_endpoint(
        &self,
        host: &str,
        account: &str,
        is_listed: impl Fn(&str) -> bool + Sync,
    ) -> Result<()> {
        let add = |held: Option<Endpoints>| held.unwrap_or_default().with(host, account, &is_listed);
        // A tool's first uploads come all at once, and one ballot serves them all.
        let Ok(_turn) = self.noting_an_endpoint.try_lock() else { return Ok(()) };
        if add(self.cached("")).is_some() {
            self.change("", add).await?;
        }
        Ok(())
    }

    /// By this node's copy, which forgets a deleted bucket after an hour or two.
    pub fn known_front(&self, name: &str) -> Front {
        self.cached(name).into()
    }

    pub async fn look_up_front(&self, name: &str) -> Result<Front> {
        Ok(self.admit(self.lookup(name)).await?.into())
    }
}

#[test]
fn no_account_takes_more_than_its_share_and_listed_names_make_room() {
    let add = |held: Endpoints, host, account| held.with(host, account, |it| it == "listed.test");
    let two = || ["a.test", "b.test"].into_iter().try_fold(Endpoints::default(), |held, host| add(held, host, "ada"));
    assert!(add(two().unwrap(), "c.test", "ada").is_none() && add(two().unwrap(), "a.test", "bo").is_none());
    assert!(add(two().unwrap(), "c.test", "bo").is_some());
    assert!(two().unwrap().with("c.test", "ada", |it| it == "a.test").is_some());
}
