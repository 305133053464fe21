//! Links to a file or a folder. A link is a key, with which its holder's browser asks S3 as any client would.

use std::time::Duration;

use cobble_objects::{AccessKey, KeyState, SharedLink, Standing};
use data_encoding::HEXLOWER;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Call, elements, invalid, members, refuse};
use crate::{access::MAX_KEY_BYTES, admission::COST_OF_LOOKUP, call::Context, dates::iso_date, error::Result};

fn describe_key(key: &AccessKey) -> String {
    let end = key.expires.map(iso_date).unwrap_or_default();
    elements([("Expiration", &end), ("AccessKeyId", &key.id), ("SecretAccessKey", &key.secret)])
}

impl Call<'_> {
    /// It opens nothing that the account could not read at the time of each request.
    pub(super) async fn create_link(&self) -> Result<String> {
        self.manager()?;
        let (bucket, path) = (self.get("Bucket")?, self.get("Path")?);
        require!(s3s::path::check_bucket_name(bucket), InvalidBucketName);
        require!(path.len() <= MAX_KEY_BYTES, KeyTooLongError);
        let lasts = Duration::from_secs(self.get("Seconds")?.parse().map_err(|_| invalid("Seconds is a number."))?);
        let bucket = self.context.current_bucket(self.payer, bucket).await?;
        Ok(describe_key(&self.context.objects.share(&self.signer.id, &bucket, path, lasts).await.map_err(refuse)?))
    }

    /// A link sees only itself, which tells its holder where it leads.
    pub(super) async fn links(&self) -> Result<String> {
        let (now, mut described) = (self.context.objects.known_times().later(), Vec::new());
        for link in &self.account.web.links {
            let is_listed =
                |key: &AccessKey| !key.has_ended(now) && (self.signer.may_manage() || key.id == self.signer.id);
            let Some(key) = self.account.link_key(link).filter(is_listed) else { continue };
            // The holder of a link is not told of the member's keys.
            let sign_in = self.account.sign_in_behind(link.handle).filter(|_| self.signer.may_manage());
            let terms = elements([
                ("Id", &HEXLOWER.encode(&link.handle)),
                ("Bucket", &link.bucket),
                // XML cannot carry every key.
                ("Path", &utf8_percent_encode(&link.path, NON_ALPHANUMERIC).to_string()),
                ("Status", self.status_of(link, &key).await?),
                ("SignIn", sign_in.map_or("", |it| &it.id)),
            ]);
            described.push(terms + &describe_key(&key));
        }
        Ok(members(described.into_iter()))
    }

    async fn status_of(&self, link: &SharedLink, key: &AccessKey) -> Result<&'static str> {
        let Context { objects, admission, .. } = self.context;
        let Some(bucket) = objects.bucket_of_link(self.account, link).await? else {
            admission.owe(self.payer, COST_OF_LOOKUP);
            return Ok("BucketDeleted");
        };
        Ok(match (bucket.standing, key.state) {
            (Standing::InService, KeyState::Active) => "Active",
            (Standing::InService, _) => "Inactive",
            _ => "BucketSuspended",
        })
    }

    pub(super) async fn end_link(&self) -> Result<String> {
        self.manager()?;
        self.context.objects.end_link(&self.signer.id, self.handle()?).await.map_err(refuse)?;
        Ok(String::new())
    }
}
