//! Taking a bucket out of service, and putting it back.
//!
//! A bucket's standing is part of its record. So a request pays no trip for it, and no node can know of the bucket
//! without knowing its standing at that time.

use std::sync::Arc;

use cobble_model::Format;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Error, Objects, Result};

/// What operators have decided about a bucket. Its owner cannot change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    InService,
    Suspended,
    /// It is being [deleted by force](crate::forced_deletion), and has lost objects or is about to. This is final.
    Condemned,
}

impl Objects {
    pub async fn set_suspended(&self, bucket: &Bucket, is_suspended: bool) -> Result<Arc<Bucket>> {
        self.require_format(Format::ACCOUNTS_AND_VERSIONS)?;
        let set = |held: &mut Bucket| {
            if held.standing != Standing::Condemned {
                held.standing = if is_suspended { Standing::Suspended } else { Standing::InService };
            }
        };
        match self.change_bucket(bucket, set).await? {
            changed if !changed.exists() => Err(Error::NoSuchBucket),
            Bucket { standing: Standing::Condemned, .. } => Err(Error::BeingDeleted),
            changed => Ok(Arc::new(changed)),
        }
    }
}
