//! What members open to others from their page: links that expire, and domains. Every node keeps both, so both are bounded.

use std::{sync::Arc, time::Duration};

use cobble_model::{Date, Format, format::encoded_len};

use super::{
    AccessKey, Account, Handle, SharedLink, WebAccess,
    origins::{LinkOrigin, suffix_of},
};
use crate::{Bucket, DAY, Error, InForce, Objects, Result};

const MAX_LINKS: usize = 100;
const MAX_BYTES_OF_LINKS: u64 = 12 << 10;
const LONGEST_LINK_DAYS: u32 = 366;
const MAX_DOMAINS: usize = 10;

impl Objects {
    /// Edits the account of the key `signer`, which is judged in the same compare-and-set. `edit` gets that key and the time.
    pub(super) async fn edit_web(
        &self,
        signer: &str,
        edit: impl Fn(&mut WebAccess, &AccessKey, Date) -> Result<()> + Send + Sync,
    ) -> Result<InForce<Arc<Account>>> {
        let id = Account::id_of(signer).ok_or(Error::NoSuchAccessKey)?;
        self.charge_for_change(&self.account(id).await?)?;
        let (now, seed, last) = (self.times().await?.later(), self.random(), parking_lot::Mutex::new(None));
        let edited = self.agree_on_account(id, |account| {
            // A session that ends itself must not be refused when it meets its own earlier result.
            let mut last = last.lock();
            if last.as_ref() != Some(&account.web) {
                let key = account.manager(signer, now)?;
                account.web.seed.get_or_insert(seed);
                account.keep_links(|key| !key.has_ended(now));
                edit(&mut account.web, &key, now)?;
                *last = Some(account.web.clone());
            }
            Ok(())
        });
        edited.await
    }

    /// Returns the link's key, which [ends with](super::origins) the access key behind `signer`.
    pub async fn share(&self, signer: &str, bucket: &Bucket, path: &str, lasts: Duration) -> Result<AccessKey> {
        if lasts.is_zero() || lasts > DAY * LONGEST_LINK_DAYS {
            return Err(Error::BadKey("let the link last between a second and a year"));
        }
        let (handle, created, name) = (self.random(), self.times().await?.earlier(), bucket.name.clone());
        let link = SharedLink { handle, bucket: name, path: path.into(), created, expires: created + lasts };
        let account = self.account(&self.key(signer).await?.account).await?;
        let origin = LinkOrigin { maker: account.maker_behind(signer)?, bucket: bucket.id };
        let shared = self.edit_web(signer, |WebAccess { links, origins, .. }, key, _| {
            if !links.contains(&link) {
                links.push(link.clone());
            }
            origins.links.insert(handle, origin.clone());
            if key.is_traded() && self.cluster.has_format(Format::RELEASE_0_6) {
                origins.link_sign_ins.insert(handle, suffix_of(signer).into());
            }
            if links.len() > MAX_LINKS || encoded_len(links) + encoded_len(&origins.links) > MAX_BYTES_OF_LINKS {
                return Err(Error::BadKey("an account may have 100 links, or fewer with long names; end one first"));
            }
            Ok(())
        });
        // A node that has not heard of the link looks it up.
        shared.await?.value.link_key(&link).ok_or(Error::Contended)
    }

    /// The bucket that this link was made for, unless that has been deleted. It takes a trip only if it seems so.
    pub async fn bucket_of_link(&self, account: &Account, link: &SharedLink) -> Result<Option<Arc<Bucket>>> {
        let origin = account.web.origins.links.get(&link.handle);
        let is_it = |bucket: &Arc<Bucket>| origin.is_none_or(|it| it.bucket == bucket.id);
        if let Some(known) = self.known_bucket(&link.bucket).filter(is_it) {
            return Ok(Some(known));
        }
        match self.current_bucket(&link.bucket).await {
            Err(Error::NoSuchBucket) => Ok(None),
            found => Ok(Some(found?).filter(is_it)),
        }
    }

    pub async fn end_link(&self, signer: &str, handle: Handle) -> Result<()> {
        let ended = self.edit_web(signer, |web, _, _| {
            web.links.retain(|link| link.handle != handle);
            Ok(())
        });
        ended.await?.everywhere().map(drop)
    }

    /// Call it before a member's own domain is assigned.
    pub async fn count_domain(&self, signer: &str, host: &str) -> Result<()> {
        let counted = self.edit_web(signer, |WebAccess { domains, .. }, _, _| {
            if !domains.iter().any(|other| other == host) {
                domains.push(host.into());
            }
            let too_many = Error::BadKey("you have added 10 domains; ask an operator to add any more");
            if domains.len() > MAX_DOMAINS { Err(too_many) } else { Ok(()) }
        });
        counted.await.map(drop)
    }
}
