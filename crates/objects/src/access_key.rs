//! Access keys. One key is one member: it owns the buckets that it creates.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::Date;
use data_encoding::{BASE32_NOPAD, HEXLOWER};
use serde::{Deserialize, Serialize};

use crate::{Error, Objects, Quota, Result, record::Registered};

const ID_PREFIX: &str = "CK";
const ID_LENGTH: usize = 20;
/// How many unknown keys are looked up at a time. Anybody can make up an id, and each costs a quorum read. The others
/// wait.
pub(crate) const MAX_LOOKUPS: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct AccessKey {
    pub id: String,
    pub secret: String,
    /// For people. It need not be unique.
    pub name: String,
    pub created: Date,
    pub expires: Option<Date>,
    pub revoked: bool,
    /// For all the buckets that it owns together.
    pub quota: Quota,
}

cobble_model::record!(const ACCESS_KEY: AccessKey = "access key");

impl Registered for AccessKey {
    const PREFIX: &str = "key/";

    fn encode(&self) -> Bytes {
        ACCESS_KEY.encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(ACCESS_KEY.decode(bytes)?)
    }
}

impl AccessKey {
    pub fn works_at(&self, now: Date) -> bool {
        !self.revoked && self.expires.is_none_or(|expires| now < expires)
    }
}

impl Objects {
    pub async fn create_key(&self, name: &str) -> Result<Arc<AccessKey>> {
        let mut id = format!("{ID_PREFIX}{}", BASE32_NOPAD.encode(&self.random::<16>()));
        id.truncate(ID_LENGTH);
        let key = AccessKey {
            id,
            secret: HEXLOWER.encode(&self.random::<20>()),
            name: name.to_owned(),
            created: self.now(),
            expires: None,
            revoked: false,
            quota: Quota::default(),
        };
        let created = self.change(&key.id, |held| held.is_none().then(|| key.clone())).await?;
        created.map(Arc::new).ok_or(Error::NoSuchAccessKey)
    }

    /// Takes a trip only if this node has not heard of the key, and the id could be one of ours.
    pub async fn key(&self, id: &str) -> Result<Arc<AccessKey>> {
        let key = match self.cached(id) {
            None if id.len() == ID_LENGTH && id.starts_with(ID_PREFIX) => Box::pin(self.look_up_key(id)).await?,
            cached => cached,
        };
        key.map(Arc::new).ok_or(Error::NoSuchAccessKey)
    }

    /// This node's copy. It never takes a trip.
    pub fn known_key(&self, id: &str) -> Option<Arc<AccessKey>> {
        self.cached(id).map(Arc::new)
    }

    async fn look_up_key(&self, id: &str) -> Result<Option<AccessKey>> {
        let _turn = self.key_lookups.acquire().await;
        match self.cached(id) {
            None => self.lookup(id).await,
            heard_meanwhile => Ok(heard_meanwhile),
        }
    }

    /// Every key that this node has heard of, revoked ones included.
    pub fn keys(&self) -> Vec<Arc<AccessKey>> {
        self.all_cached().map(Arc::new).collect()
    }

    /// Ends the key for good. Its buckets stay, and an operator can grant them to another key.
    pub async fn revoke_key(&self, id: &str) -> Result<Arc<AccessKey>> {
        self.edit_key(id, |key| key.revoked = true).await
    }

    /// Sets the time at which the key stops working, or with `None` lets it work for ever.
    pub async fn expire_key(&self, id: &str, expires: Option<Date>) -> Result<Arc<AccessKey>> {
        self.edit_key(id, |key| key.expires = expires).await
    }

    pub(crate) async fn edit_key(
        &self,
        id: &str,
        edit: impl Fn(&mut AccessKey) + Send + Sync,
    ) -> Result<Arc<AccessKey>> {
        let edited = self.change(id, |held| {
            let mut key = held?;
            edit(&mut key);
            Some(key)
        });
        edited.await?.map(Arc::new).ok_or(Error::NoSuchAccessKey)
    }
}
