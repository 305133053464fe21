//! Links to a file or a folder. A link is a key, with which its holder's browser asks S3 as any client would.

use std::time::Duration;

use cobble_objects::{AccessKey, SharedLink};
use data_encoding::HEXLOWER;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use super::{Call, elements, invalid, members, refuse};
use crate::{access::MAX_KEY_BYTES, dates::iso_date, error::Result};

fn secret_of(key: &AccessKey) -> String {
    elements([("AccessKeyId", &key.id), ("SecretAccessKey", &key.secret)])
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
        Ok(secret_of(&self.context.objects.share(&self.signer.id, &bucket, path, lasts).await.map_err(refuse)?))
    }

    /// A link sees only itself, which tells its holder where it leads.
    pub(super) fn links(&self) -> String {
        let now = self.context.objects.known_times().later();
        let describe = |link: &SharedLink| {
            let key = self.account.link_key(link).filter(|key| !key.has_ended(now))?;
            let terms = elements([
                ("Id", &HEXLOWER.encode(&link.handle)),
                ("Bucket", &link.bucket),
                // XML cannot carry every key.
                ("Path", &utf8_percent_encode(&link.path, NON_ALPHANUMERIC).to_string()),
                ("Expiration", &iso_date(key.expires?)),
            ]);
            (self.signer.may_manage() || key.id == self.signer.id).then(|| terms + &secret_of(&key))
        };
        members(self.account.web.links.iter().filter_map(describe))
    }

    pub(super) async fn end_link(&self) -> Result<String> {
        self.manager()?;
        self.context.objects.end_link(&self.signer.id, self.handle()?).await.map_err(refuse)?;
        Ok(String::new())
    }
}
