//! Whether a bucket is served at all. This comes before its policy and its ACL, and holds for its owner too.

use std::sync::Arc;

use cobble_objects::{Account, AccountState, Bucket, Standing};
use hyper::StatusCode;

use crate::{
    admission::Payer,
    call::Context,
    error::{Refusal, Result},
};

/// It does not say why, which is between the operators and the owner.
fn disabled() -> Refusal {
    Refusal::custom(StatusCode::FORBIDDEN, "AllAccessDisabled", "All access to this bucket has been disabled.".into())
}

impl Context {
    /// The bucket, unless operators have taken it or its owner out of service. It takes a trip only if this node has not
    /// heard of the owner.
    pub(crate) async fn in_service(&self, payer: &Payer, bucket: Arc<Bucket>) -> Result<Arc<Bucket>> {
        // A signer's own account was judged together with the signature.
        let is_served = bucket.standing == Standing::InService
            && (payer.member() == Some(&bucket.owner) || self.serves_others(payer, &bucket).await?);
        if is_served { Ok(bucket) } else { Err(disabled()) }
    }

    /// The public is served only while somebody answers for the bucket: its owner, or one whom operators let act as the owner.
    async fn serves_others(&self, payer: &Payer, bucket: &Bucket) -> Result<bool> {
        let is_active = |account: &Account| account.state == AccountState::Active;
        let now = self.objects.known_times().later();
        let Some(owner) = self.account(payer, &bucket.owner).await?.filter(is_active) else { return Ok(false) };
        if payer.member().is_some() || owner.is_attended(now) {
            return Ok(true);
        }
        for id in bucket.settings.heirs() {
            if self.account(payer, id).await?.is_some_and(|heir| is_active(&heir) && heir.is_attended(now)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For after a read, which has brought this node the bucket's latest standing if it had missed that.
    pub(crate) fn check_still_in_service(&self, bucket: &Bucket) -> Result<()> {
        let is_closed = |now: Arc<Bucket>| now.id == bucket.id && now.standing != Standing::InService;
        if self.objects.known_bucket(&bucket.name).is_some_and(is_closed) { Err(disabled()) } else { Ok(()) }
    }

    /// For a request that needs no bucket of this name, and must be refused if there is one that is out of service.
    pub(crate) async fn check_name_is_in_service(&self, payer: &Payer, name: &str) -> Result<()> {
        if self.objects.known_bucket(name).is_none() {
            return Ok(());
        }
        match self.bucket(payer, name).await {
            Err(refusal) if refusal.status() != StatusCode::NOT_FOUND => Err(refusal),
            _ => Ok(()),
        }
    }
}
