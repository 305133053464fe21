//! Where each record lives.
//!
//! | Record | Partition | Name, after the kind |
//! |---|---|---|
//! | object | the key's shard | the set's prefix, key |
//! | old version | the key's shard | the set's prefix, key, 0, number |
//! | multipart upload | the key's shard | the set's prefix, key, 0, upload id |
//! | part | the upload's shard | the set's prefix, upload id, number |
//! | receipt of an upload | by the upload | a hash of the bucket's id and the key, upload id |
//! | notice of deletions | by the bucket | bucket id, 0, a random number |
//! | sighting | by the permit | bucket id, 1, the permit's id |
//! | trace | by the key | bucket id, 2, a hash of the key, and for one version its fingerprint |
//! | holding | by the owner | account id, 0, bucket name, 0, bucket id, and for all but the first a random number |
//! | operator's act | one for all | its [place in the log](crate::ActId) |

use bytes::Bytes;
use cobble_model::{
    Key, Kind, PartitionId, UploadId,
    id::short_hash,
    versions::{self, Number},
};

use crate::{Bucket, Error, MultipartId, Origin, Result};

/// A hint that an account may own a bucket, so that listing one member's buckets does not read everybody's.
/// It also [charges](crate::buckets::holdings) the bucket's record to that account.
pub(crate) const HOLDING: Kind = Kind(12);
pub(crate) const AUDIT: Kind = Kind(14);
pub(crate) const MULTIPART: Kind = Kind::MULTIPART;
pub(crate) const PART: Kind = Kind::PART;
/// An entry of a key's [archive](crate::versions::archive).
pub(crate) const ARCHIVED: Kind = Kind::ARCHIVED;
/// The [intent](crate::entries::intent) to write an object. It is never live.
pub(crate) const INTENT: Kind = Kind(21);

/// Of the entries that any bucket's shards hold.
const COMMON_KINDS: [Kind; 3] = [Kind::OBJECT, MULTIPART, PART];
/// Of all the entries that shards hold.
pub(crate) const KINDS: [Kind; 4] = [Kind::OBJECT, MULTIPART, PART, ARCHIVED];
/// Replicas count three kinds in one call, and no entry has this one.
const NO_KIND: Kind = Kind(u8::MAX);

/// The kind and the prefix of the shards' set.
pub(crate) const BUCKET_PREFIX: usize = 1 + 8;

/// No UTF-8 text holds this byte, so it sorts after everything that a key can continue with.
pub(crate) const AFTER_ALL_TEXT: u8 = 0xff;

/// Whether an object can have this key.
pub fn is_fit(key: &str) -> bool {
    let is_unfit =
        |char| (char < ' ' && !matches!(char, '\t' | '\n' | '\r')) || matches!(char, '\u{fffe}' | '\u{ffff}');
    (1..=1024).contains(&key.len()) && !key.contains(is_unfit)
}

/// The part of a name that picks its shard.
pub(crate) fn shard_key(name: &[u8]) -> &[u8] {
    let rest = name.get(BUCKET_PREFIX..).unwrap_or_default();
    match name.first().copied().map(Kind) {
        Some(MULTIPART) => &rest[..rest.len().saturating_sub(1 + size_of::<MultipartId>())],
        Some(ARCHIVED) => rest.split(|&byte| byte == 0).next().unwrap_or_default(),
        Some(PART) => &rest[..rest.len().min(size_of::<MultipartId>())],
        _ => rest,
    }
}

/// Whether all names that begin like this have the same shard.
pub(crate) fn is_in_one_shard(start: &[u8]) -> bool {
    match start.first().copied().map(Kind) {
        Some(PART) => start.len() >= BUCKET_PREFIX + size_of::<MultipartId>(),
        Some(ARCHIVED) => start.len() > BUCKET_PREFIX && start.ends_with(&[0]),
        _ => false,
    }
}

impl Bucket {
    /// The start of the names of this kind in this bucket that go on with `rest`.
    pub(crate) fn prefix(&self, kind: Kind, rest: &[u8]) -> Vec<u8> {
        [&[kind.0][..], &self.shards.prefix.0, rest].concat()
    }

    fn key(&self, kind: Kind, rest: &[u8]) -> Key {
        self.place(&self.shards, &self.prefix(kind, rest).into())
    }

    pub(crate) fn object_key(&self, key: &str) -> Key {
        self.key(Kind::OBJECT, key.as_bytes())
    }

    pub(crate) fn archived_key(&self, key: &str, number: Number) -> Key {
        versions::archived_key(&self.object_key(key), number)
    }

    /// The kinds of entry that it may hold, as replicas count them.
    pub(crate) fn counted_kinds(&self) -> impl Iterator<Item = [Kind; 3]> + use<> {
        [COMMON_KINDS].into_iter().chain(self.versioning().map(|_| [ARCHIVED, NO_KIND, NO_KIND]))
    }

    pub(crate) fn multipart_key(&self, key: &str, id: MultipartId) -> Key {
        self.key(MULTIPART, &[key.as_bytes(), &[0], &id.0].concat())
    }

    pub(crate) fn part_key(&self, id: MultipartId, number: u16) -> Key {
        self.key(PART, &[&id.0[..], &number.to_be_bytes()].concat())
    }

    pub(crate) fn receipt_key(&self, key: &str, id: MultipartId, partitions: u16) -> Key {
        let object = short_hash(&[&self.id.0, key.as_bytes()]).to_be_bytes();
        Key::new(PartitionId::of(&id.0, partitions), Kind::RECEIPT, &[&object, &id.0])
    }

    /// The partition and the common start of its notices.
    pub(crate) fn notices(&self, partitions: u16) -> Key {
        Key::new(PartitionId::of(&self.id.0, partitions), Kind::NOTE, &[&self.id.0, &[0]])
    }

    pub(crate) fn notice_key(&self, random: u64, partitions: u16) -> Key {
        let start = self.notices(partitions);
        Key::new(start.partition, Kind::NOTE, &[start.rest(), &random.to_be_bytes()])
    }

    pub(crate) fn sighting_key(&self, permit: UploadId, partitions: u16) -> Key {
        let permit = permit.0.to_be_bytes();
        Key::new(PartitionId::of(&permit, partitions), Kind::NOTE, &[&self.id.0, &[1], &permit])
    }

    /// Of one imported version, or else of the whole key.
    pub(crate) fn trace_key(&self, key: &str, version: Option<Origin>, partitions: u16) -> Key {
        let hash = blake3::Hasher::new().update(&self.id.0).update(key.as_bytes()).finalize();
        let (hash, version) = (&hash.as_bytes()[..16], version.as_ref().map_or(&[][..], |it| &it.fingerprint));
        Key::new(PartitionId::of(hash, partitions), Kind::NOTE, &[&self.id.0, &[2], hash, version])
    }

    pub(crate) fn holding_key(&self, partitions: u16) -> Key {
        let Key { partition, name } = holdings(&self.owner, partitions);
        Key::new(partition, HOLDING, &[&name[1..], self.name.as_bytes(), &[0], &self.id.0])
    }
}

pub(crate) fn is_note_of(note: &Key, bucket: &Bucket) -> bool {
    note.rest().starts_with(&bucket.id.0)
}

/// The partition and the common start of one account's holdings.
pub(crate) fn holdings(owner: &str, partitions: u16) -> Key {
    Key::new(PartitionId::of(owner.as_bytes(), partitions), HOLDING, &[owner.as_bytes(), &[0]])
}

fn text(bytes: Option<&[u8]>) -> Result<String> {
    bytes.and_then(|bytes| str::from_utf8(bytes).ok()).map(str::to_owned).ok_or(Error::Unreadable)
}

/// The object's key in an entry's name, or in a common prefix of such names.
pub(crate) fn parse_object(name: &[u8]) -> Result<String> {
    text(name.get(BUCKET_PREFIX..))
}

pub(crate) fn parse_archived(name: &[u8]) -> Result<(String, Number)> {
    let (rest, number) = versions::split_archived(name).ok_or(Error::Unreadable)?;
    Ok((text(rest.get(BUCKET_PREFIX - 1..))?, number))
}

pub(crate) fn parse_multipart(name: &[u8]) -> Result<(String, MultipartId)> {
    let (rest, id) = name.split_last_chunk().ok_or(Error::Unreadable)?;
    Ok((text(rest.strip_suffix(&[0]).and_then(|rest| rest.get(BUCKET_PREFIX..)))?, MultipartId(*id)))
}

/// The name of the object that the upload with this name would make.
pub(crate) fn object_of_multipart(name: &[u8]) -> Bytes {
    [&[Kind::OBJECT.0], name.get(1..BUCKET_PREFIX).unwrap_or_default(), shard_key(name)].concat().into()
}

pub(crate) fn parse_part(name: &[u8]) -> Result<(MultipartId, u16)> {
    let (rest, number) = name.split_last_chunk().ok_or(Error::Unreadable)?;
    Ok((MultipartId(*rest.last_chunk().ok_or(Error::Unreadable)?), u16::from_be_bytes(*number)))
}

/// The name of the bucket that a holding points to.
pub(crate) fn parse_holding(name: &[u8]) -> Result<String> {
    text(name.split(|&byte| byte == 0).nth(1))
}

/// The key of a further holding beside a bucket's `first`, for the bytes of its record from `offset` on.
pub(crate) fn further_holding(first: Key, offset: u64, random: [u8; 8]) -> Key {
    Key { name: [&first.name[..], &offset.to_be_bytes(), &random].concat().into(), ..first }
}

/// The name of the first holding, and the offset, if this name has one.
pub(crate) fn parse_further_holding(name: &[u8]) -> Option<(&[u8], u64)> {
    let (first, offset) = name.split_last_chunk::<8>()?.0.split_last_chunk()?;
    let id = first.splitn(3, |&byte| byte == 0).nth(2)?;
    (id.len() == size_of::<cobble_model::BucketId>()).then(|| (first, u64::from_be_bytes(*offset)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn names_give_back_what_went_in(key in any::<String>(), bucket_id: [u8; 8], id: [u8; 16], number: u16) {
            let (bucket, id) = (Bucket::example(bucket_id), MultipartId(id));
            prop_assert_eq!(&parse_object(&bucket.object_key(&key).name).unwrap(), &key);
            prop_assert_eq!(parse_multipart(&bucket.multipart_key(&key, id).name).unwrap(), (key.clone(), id));
            prop_assert_eq!(parse_part(&bucket.part_key(id, number).name).unwrap(), (id, number));
            prop_assert_eq!(parse_holding(&bucket.holding_key(64).name).unwrap(), bucket.name.clone());
            let first = bucket.holding_key(64);
            let further = further_holding(first.clone(), number.into(), bucket_id).name;
            prop_assert_eq!(parse_further_holding(&further), Some((&first.name[..], number.into())));
            for without_offset in [&first.name[..], &further[..further.len() - 8]] {
                prop_assert_eq!(parse_further_holding(without_offset), None);
            }
        }

        #[test]
        fn old_versions_lie_with_their_key_and_sort_by_key_and_then_newest_first(
            keys in ["[a/é]{1,3}", "[a/é]{1,3}"], numbers: [[u8; 16]; 2],
        ) {
            let (bucket, numbers) = (Bucket::example([1; 8]), numbers.map(Number::from));
            let [a, b] = [0, 1].map(|at| bucket.archived_key(&keys[at], numbers[at]));
            prop_assert_eq!(a.partition, bucket.object_key(&keys[0]).partition);
            prop_assert_eq!(parse_archived(&a.name).unwrap(), (keys[0].clone(), numbers[0]));
            prop_assert_eq!(a.name.cmp(&b.name), keys[0].cmp(&keys[1]).then(numbers[1].cmp(&numbers[0])));
        }

        #[test]
        fn arbitrary_names_never_panic(name: Vec<u8>) {
            let _ = parse_archived(&name);
            let _ = (parse_object(&name), parse_multipart(&name), parse_part(&name), parse_holding(&name));
        }
    }
}
