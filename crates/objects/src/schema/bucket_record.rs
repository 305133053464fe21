//! How a bucket's record is stored. A bucket that uses nothing new keeps the first form, which every release reads.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Result, Standing, VersionRule, Versioning, record::Registered, schema::versioning::Fence};

#[derive(Serialize, Deserialize)]
enum Stored {
    V1(Bucket),
    V2(Bucket, Additions),
}

/// The fields that [`Bucket`] leaves out of its own bytes.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Additions {
    versioning: Option<Versioning>,
    version_rules: Vec<VersionRule>,
    standing: Standing,
    fence: Option<Fence>,
    unasked: BTreeSet<String>,
}

impl Additions {
    fn exchange_with(&mut self, bucket: &mut Bucket) {
        let Self { versioning, version_rules, standing, fence, unasked } = self;
        std::mem::swap(unasked, &mut bucket.settings.unasked);
        std::mem::swap(fence, &mut bucket.fence);
        std::mem::swap(versioning, &mut bucket.settings.versioning);
        std::mem::swap(version_rules, &mut bucket.settings.version_rules);
        std::mem::swap(standing, &mut bucket.standing);
    }
}

cobble_model::record!(const BUCKET: enum Stored = "bucket");

impl Registered for Bucket {
    const PREFIX: &str = "bucket/";

    fn encode(&self) -> Bytes {
        let (mut bucket, mut additions) = (self.clone(), Additions::default());
        additions.exchange_with(&mut bucket);
        BUCKET.encode(&if additions == Additions::default() {
            Stored::V1(bucket)
        } else {
            Stored::V2(bucket, additions)
        })
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(match BUCKET.decode(bytes)? {
            Stored::V1(bucket) => bucket,
            Stored::V2(mut bucket, mut additions) => {
                additions.exchange_with(&mut bucket);
                bucket
            }
        })
    }

    fn is_tombstone(&self) -> bool {
        !self.exists()
    }
}

#[test]
fn a_bucket_takes_the_second_form_only_if_it_needs_it() {
    let mut bucket = Bucket::example([1; 8]);
    assert_eq!(bucket.encode()[0], 0);
    bucket.settings.versioning = Some(Versioning::Suspended);
    assert_eq!(Bucket::decode(&bucket.encode()).unwrap().settings, bucket.settings);
}
