//! Every failure, as the S3 error that a client gets.

use cobble_cluster::{Error as ClusterError, requester::Withdrawn};
use cobble_objects::Error;
use hyper::{
    HeaderMap, StatusCode,
    header::{CONTENT_TYPE, HeaderValue},
};
use s3s::{S3Error, S3ErrorCode};

use crate::xml_text;

pub(crate) type Result<T, E = Refusal> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct Refusal(#[from] pub S3Error);

/// A [`Refusal`] from the name of an S3 error code and, optionally, a message to format.
macro_rules! refusal {
    ($($arguments:tt)+) => { $crate::error::Refusal(s3s::s3_error!($($arguments)+)) };
}

/// Returns a [`refusal`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $($arguments:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(refusal!($($arguments)+));
        }
    };
}

impl Refusal {
    /// For the codes that `s3s` does not know.
    pub(crate) fn custom(status: StatusCode, code: &'static str, message: String) -> Self {
        let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
        error.set_status_code(status);
        Self(error)
    }

    /// `s3s` sends these in place of its own, and some clients read an error's body only if it is said to be XML.
    pub(crate) fn with_headers(mut self, mut headers: HeaderMap) -> Self {
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        self.0.set_headers(headers);
        self
    }

    /// The same again, for another item of a batch.
    pub(crate) fn repeated(&self) -> Self {
        let mut error = S3Error::with_message(self.0.code().clone(), self.0.message().unwrap_or_default().to_owned());
        error.set_status_code(self.status());
        Self(error)
    }

    pub(crate) fn status(&self) -> StatusCode {
        self.0.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR)
    }
}

impl From<Refusal> for S3Error {
    /// A message may quote the request, and must still be fit for XML.
    fn from(Refusal(mut error): Refusal) -> Self {
        if let Some(message) = error.message().filter(|message| !xml_text::can_carry(message)) {
            error.set_message(message.replace(|char| !xml_text::can_write(char), "\u{fffd}"));
        }
        error
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        let code = match error {
            Error::NoSuchBucket => S3ErrorCode::NoSuchBucket,
            Error::NoSuchKey => S3ErrorCode::NoSuchKey,
            Error::NoSuchVersion => S3ErrorCode::NoSuchVersion,
            Error::NoSuchAccessKey => S3ErrorCode::InvalidAccessKeyId,
            Error::NoSuchAccount | Error::NameTaken(_) | Error::NameShared(..) | Error::BadKey(_) => {
                S3ErrorCode::InvalidArgument
            }
            Error::TooManyKeys(_) => return Self::custom(StatusCode::CONFLICT, "LimitExceeded", message),
            Error::SignInAgain => return Self::custom(StatusCode::FORBIDDEN, "SignInAgain", message),
            Error::NotSignedIn(_) | Error::MayNotManageKeys | Error::WouldLoseVersion => S3ErrorCode::AccessDenied,
            Error::Locked(locked) => return locked.into(),
            Error::NoObjectLock => S3ErrorCode::InvalidRequest,
            Error::LockNeedsVersioning | Error::NeedsVersioning => S3ErrorCode::InvalidBucketState,
            Error::PreconditionFailed => S3ErrorCode::PreconditionFailed,
            Error::Conflict => return Self::custom(StatusCode::CONFLICT, "ConditionalRequestConflict", message),
            Error::NoSuchUpload => S3ErrorCode::NoSuchUpload,
            Error::BucketTaken => S3ErrorCode::BucketAlreadyExists,
            Error::BucketNotEmpty => S3ErrorCode::BucketNotEmpty,
            Error::TooManyBuckets(_) | Error::RecordsTooLarge(_) => S3ErrorCode::TooManyBuckets,
            Error::QuotaExceeded(_) | Error::TooManyTraces => {
                return Self::custom(StatusCode::FORBIDDEN, "QuotaExceeded", message);
            }
            Error::BeingDeleted | Error::Cluster(ClusterError::Withdrawn(Withdrawn::Forbidden)) => {
                S3ErrorCode::AccessDenied
            }
            Error::NeedsUpgrade => S3ErrorCode::NotImplemented,
            Error::Unreadable => S3ErrorCode::InternalError,
            Error::Cluster(ClusterError::DiskFull) => {
                return Self::custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message);
            }
            Error::Contended | Error::ChangedTooOften | Error::Cluster(ClusterError::Overloaded) => {
                S3ErrorCode::SlowDown
            }
            Error::MayYetBeImported => S3ErrorCode::OperationAborted,
            Error::UploadInDoubt => S3ErrorCode::ServiceUnavailable,
            Error::NoSuchSite(_) | Error::NotAVersionId | Error::ImportFinished | Error::ImportWasDeleted => {
                S3ErrorCode::InvalidArgument
            }
            Error::BucketReplaced
            | Error::StillMoving
            | Error::ReplicaAway
            | Error::VersioningNeedsAllReplicas
            | Error::KeysInDoubt(_)
            | Error::Cluster(_) => S3ErrorCode::ServiceUnavailable,
        };
        Self(S3Error::with_message(code, message))
    }
}
