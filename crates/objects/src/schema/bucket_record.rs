//! How a bucket's record is stored. A bucket that uses nothing new keeps the first form, which is shorter.

use std::collections::BTreeSet;

use bytes::Bytes;
use cobble_model::{Date, lock::BucketLock, shard_move::LeftSet};
use serde::{Deserialize, Serialize};

use crate::{
    Bucket, Import, Result, Standing, VersionRule, Versioning,
    record::Registered,
    schema::{bucket::KnownPast, versioning::Fence},
};

#[derive(Serialize, Deserialize)]
enum Stored {
    V1(Bucket),
    V2(Bucket, Additions),
    /// Since [`Format::RELEASE_0_4`](cobble_model::Format::RELEASE_0_4).
    V3(Bucket, Additions, BucketLock),
    /// The first bucket of its name, since [`Format::RELEASE_0_5`](cobble_model::Format::RELEASE_0_5).
    V4(Bucket, Additions, Option<BucketLock>),
    /// With the date from which its shards know the past, since [`Format::RELEASE_0_6`](cobble_model::Format::RELEASE_0_6).
    V5(Bucket, Additions, Option<BucketLock>, Date),
    /// One that has moved, since the same format.
    V6(Bucket, Additions, Option<BucketLock>, Option<Date>, Vec<LeftSet>),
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
cobble_model::record!(
/// It follows the record of a bucket that has one.
const IMPORT: Import = "import after a bucket");

impl Registered for Bucket {
    const PREFIX: &str = "bucket/";

    fn encode(&self) -> Bytes {
        let (mut bucket, mut additions) = (self.clone(), Additions::default());
        additions.exchange_with(&mut bucket);
        let stored = match (self.past, self.settings.lock) {
            (past, lock) if !self.left_sets.is_empty() => {
                let date = if let KnownPast::Since(date) = past { Some(date) } else { None };
                Stored::V6(bucket, additions, lock, date, self.left_sets.clone())
            }
            (KnownPast::Since(date), lock) => Stored::V5(bucket, additions, lock, date),
            (KnownPast::Whole, lock) => Stored::V4(bucket, additions, lock),
            (_, Some(lock)) => Stored::V3(bucket, additions, lock),
            _ if additions == Additions::default() => Stored::V1(bucket),
            _ => Stored::V2(bucket, additions),
        };
        BUCKET.encode_with_tail(&stored, &self.import.as_ref().map(|it| IMPORT.encode(it)).unwrap_or_default())
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let (stored, tail) =
            BUCKET.decode_with_tail(bytes).or_else(|_| BUCKET.decode_or_pad(bytes).map(|it| (it, &[][..])))?;
        let import = if tail.is_empty() { None } else { Some(IMPORT.decode(tail)?) };
        let (mut bucket, mut additions, lock) = match stored {
            Stored::V1(bucket) => return Ok(Bucket { import, ..bucket }),
            Stored::V2(bucket, additions) => (bucket, additions, None),
            Stored::V3(bucket, additions, lock) => (bucket, additions, Some(lock)),
            Stored::V4(bucket, additions, lock) => (Bucket { past: KnownPast::Whole, ..bucket }, additions, lock),
            Stored::V5(bucket, additions, lock, date) => {
                (Bucket { past: KnownPast::Since(date), ..bucket }, additions, lock)
            }
            Stored::V6(bucket, additions, lock, date, left_sets) => {
                let past = date.map_or(KnownPast::Unsaid, KnownPast::Since);
                (Bucket { past, left_sets, ..bucket }, additions, lock)
            }
        };
        additions.exchange_with(&mut bucket);
        (bucket.settings.lock, bucket.import) = (lock, import);
        Ok(bucket)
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

#[test]
fn a_bucket_is_read_as_commit_6f2fd36_stored_it() {
    let stored = "01023233610a564f270e063c023433290102323661383e6234432f190146010100285f2214252c3b1201514506152f5f0551232a\
        470a5f0b634804112c3a255a421815232a0741243b49052530002643031d5c0f64303f00010238330101000121011a0102343202333401\
        0134023432013c01580100450115010001030100010239340239390101370133011901460100470137014e600000013a4e1b1e0638083238";
    let stored = data_encoding::HEXLOWER.decode(stored.as_bytes()).unwrap();
    let bucket = Bucket::decode(&stored).unwrap();
    assert_eq!(bucket.settings.versioning, Some(Versioning::Enabled));
    assert!(bucket.fence.is_some() && bucket.settings.unasked.is_empty());
    assert!(Bucket::decode(&stored[..stored.len() - 1]).is_err());
}
