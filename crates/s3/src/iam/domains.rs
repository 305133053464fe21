//! Members' own domains for their websites.
//!
//! Invariant: a member gets a host only while its DNS names their account in a TXT record. A CNAME would not do, since one
//! that is left pointing here says nothing about who may use it.

use std::sync::Arc;

use cobble_objects::{Bucket, Error};

use super::{Call, elements, invalid, members};
use crate::{admission::COST_OF_LOOKUP, error::Result};

/// It holds a member to 8 a second, of questions to the resolver or of passes over all domains.
const COST_OF_SEARCH: u64 = 64 * COST_OF_LOOKUP;

impl Call<'_> {
    async fn own_bucket(&self) -> Result<Arc<Bucket>> {
        self.manager()?;
        self.context.admission.charge(self.payer, COST_OF_SEARCH).await?;
        let name = self.get("Bucket")?;
        require!(s3s::path::check_bucket_name(name), InvalidBucketName);
        let bucket = self.context.current_bucket(self.payer, name).await?;
        require!(bucket.owner == self.account.id, AccessDenied, "Only a bucket's owner sees to its domains.");
        Ok(bucket)
    }

    fn proof(&self) -> String {
        format!("cobble-account={}", self.account.id)
    }

    pub(super) async fn domains(&self) -> Result<String> {
        let hosts = self.context.objects.domains_of(&*self.own_bucket().await?).await?;
        Ok(elements([("Proof", &self.proof())]) + &members(hosts.iter().map(|host| elements([("Host", host)]))))
    }

    pub(super) async fn add_domain(&self) -> Result<String> {
        let (objects, names, bucket) = (&self.context.objects, &self.context.names, self.own_bucket().await?);
        let host = cobble_names::host(self.get("Host")?).map_err(invalid)?;
        if names.is_own_host(&host) {
            return Err(invalid(format!("{host} is one of the cluster's own names; choose another.")));
        }
        let (name, proof) = (format!("_cobble.{host}"), self.proof());
        let texts = names.resolve_texts(&name).await;
        let texts = texts.ok_or_else(|| invalid(format!("DNS gave no answer for {name}. Try again later.")))?;
        if !texts.contains(&proof) {
            return Err(invalid(format!("{name} has no TXT record {proof} yet. A new one can take an hour to show.")));
        }
        let add = async {
            objects.count_domain(&self.signer.id, &host).await?;
            let taken = Error::BadKey("another bucket has this domain; remove it there, or ask an operator to");
            objects.add_domain(&host, &bucket).await?.map_or(Ok(()), |_| Err(taken))
        };
        self.record("add domain", &format!("{host} for {}", bucket.name), add).await
    }

    pub(super) async fn remove_domain(&self) -> Result<String> {
        let (objects, bucket, given) = (&self.context.objects, self.own_bucket().await?, self.get("Host")?);
        let host = &cobble_names::host(given).unwrap_or_else(|_| given.into());
        if !objects.may_serve(host, &bucket).await? {
            return Ok(String::new());
        }
        let remove = async { objects.remove_domain(host, &bucket).await.map(drop) };
        self.record("remove domain", &format!("{host} of {}", bucket.name), remove).await
    }
}
