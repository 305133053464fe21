//! What can go wrong, in words for the person who asked.

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no such bucket")]
    NoSuchBucket,
    #[error("there is no such object")]
    NoSuchKey,
    #[error("the object has no version with this id")]
    NoSuchVersion,
    #[error("this is not the id of a version")]
    NotAVersionId,
    #[error("there is no such access key")]
    NoSuchAccessKey,
    #[error("there is no such account")]
    NoSuchAccount,
    #[error("the name {0} belongs to another account; choose another name")]
    NameTaken(String),
    #[error("several accounts are called {0}: {ids}; give one's id, or `cobble account rename` it", ids = .1.join(", "))]
    NameShared(String, Vec<String>),
    #[error("{0}")]
    BadKey(&'static str),
    #[error("an account may have {0} keys; delete one first")]
    TooManyKeys(usize),
    #[error("only a key that may do everything, and is not being replaced, can change the account's keys")]
    MayNotManageKeys,
    #[error("{0}")]
    NotSignedIn(&'static str),
    #[error("this needs a sign-in of the last ten minutes; sign in again")]
    SignInAgain,
    #[error("versioning is suspended, so this would replace an old version, which this access key may not")]
    WouldLoseVersion,
    #[error("the bucket does not keep older versions, so this could not be undone; turn versioning on first")]
    NeedsVersioning,
    #[error("object lock protects this version")]
    Locked(cobble_model::lock::Locked),
    #[error("the bucket is missing its Object Lock Configuration; enable versioning and object lock first")]
    NoObjectLock,
    #[error("object lock needs versioning to be enabled, and to stay so")]
    LockNeedsVersioning,
    #[error("there is no such upload; it may have been completed or aborted")]
    NoSuchUpload,
    #[error(
        "an earlier request to complete this upload was interrupted, and the object has been changed since, so it may \
         or may not have taken effect; abort the upload, and upload the file again if it is still wanted"
    )]
    UploadInDoubt,
    #[error("another account owns a bucket of this name; choose another name")]
    BucketTaken,
    #[error("the bucket still holds objects; delete them first")]
    BucketNotEmpty,
    #[error("the bucket was deleted and made again during this request; send it again")]
    BucketReplaced,
    #[error("the bucket is still moving, or being deleted; `cobble bucket show` says how far that has come")]
    StillMoving,
    #[error("it is being deleted, which cannot be undone")]
    BeingDeleted,
    #[error(
        "to be given versioning for the first time, a bucket needs all its replicas, and one is away, moving or \
         catching up; try again later"
    )]
    VersioningNeedsAllReplicas,
    #[error("a replica of the bucket's shards is away, moving or catching up")]
    ReplicaAway,
    #[error(
        "there is no site {0}; `cobble status` lists the sites, and `none` is for a bucket that is used everywhere"
    )]
    NoSuchSite(String),
    #[error("others are changing this object too, and this change may not have been made; try again")]
    Contended,
    #[error("a condition of the request does not hold; nothing was changed")]
    PreconditionFailed,
    #[error("too many other requests are changing this object; nothing was changed, so try again")]
    Conflict,
    #[error("an account may own {0} buckets; delete one first")]
    TooManyBuckets(usize),
    #[error(
        "the buckets of one account, with their documents, may take {0} bytes; delete a bucket, which gives back its \
         documents' room at once, and its own within hours"
    )]
    RecordsTooLarge(u64),
    #[error("this account's buckets or keys are being changed too often; try again in a moment")]
    ChangedTooOften,
    #[error("this would exceed the quota of the {0}; delete something, or ask an operator for more")]
    QuotaExceeded(&'static str),
    #[error(
        "while this bucket is open to imports, its quota also limits how many new keys are written or deleted; ask an \
         operator to finish the import, or for more"
    )]
    TooManyTraces,
    #[error(
        "this needs a newer release on every node; an operator can see with `cobble status` how far the upgrade is"
    )]
    NeedsUpgrade,
    #[error("its import has been finished, so nothing more can be imported into it; restore with --replace or --as")]
    ImportFinished,
    #[error("no such version is here, but an import may yet bring it; delete it in the old store, or after the import")]
    MayYetBeImported,
    #[error("it was imported before, and has been deleted here since; to import it anew, name it with --again")]
    ImportWasDeleted,
    #[error("a stored record is unreadable; a newer version of Cobble may have written it")]
    Unreadable,
    #[error("{}", .0.cause)]
    KeysInDoubt(Box<Doubt>),
    #[error(transparent)]
    Cluster(#[from] cobble_cluster::Error),
}

/// Keys that were proposed in a change that failed. It may have taken effect, or may yet, so the secrets must not be lost.
pub struct Doubt {
    pub cause: cobble_cluster::Error,
    /// Its name.
    pub account: String,
    pub keys: Vec<ProposedKey>,
}

pub struct ProposedKey {
    pub id: String,
    pub secret: String,
    pub name: String,
    /// The id of the key that it replaces. Empty if there is none.
    pub replaces: String,
}

impl std::fmt::Debug for Doubt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.cause.fmt(f)
    }
}

impl From<cobble_model::format::Undecodable> for Error {
    fn from(_: cobble_model::format::Undecodable) -> Self {
        Self::Unreadable
    }
}
