//! What can go wrong, in words for the person who asked.

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no such bucket")]
    NoSuchBucket,
    #[error("there is no such object")]
    NoSuchKey,
    #[error("there is no such access key")]
    NoSuchAccessKey,
    #[error("there is no such upload; it may have been completed or aborted")]
    NoSuchUpload,
    #[error("another key owns a bucket of this name; choose another name")]
    BucketTaken,
    #[error("the bucket still holds objects; delete them first")]
    BucketNotEmpty,
    #[error("the bucket was deleted and made again during this request; send it again")]
    BucketReplaced,
    #[error("others are changing this object too, and this change may not have been made; try again")]
    Contended,
    #[error("a key may own {0} buckets; delete one first")]
    TooManyBuckets(usize),
    #[error("this would exceed the quota of the {0}; delete something, or ask an operator for more")]
    QuotaExceeded(&'static str),
    #[error("a stored record is unreadable; a newer version of Cobble may have written it")]
    Unreadable,
    #[error(transparent)]
    Cluster(#[from] cobble_cluster::Error),
}
