//! Settings that S3 has and Cobble does not. Tools read them all when they look at a bucket, so each gets the answer
//! that S3 gives for a bucket where it was never set. Setting one is refused.

use hyper::StatusCode;
use s3s::dto::*;

use super::{Reply, reply};
use crate::{access::Action, call::Call, error::Refusal};

/// Each line is an operation, the action that it needs in a policy, and its answer.
macro_rules! answers {
    ($($name:ident($input:ty) -> $output:ty, $action:literal => $answer:expr;)+) => {
        $(pub(crate) async fn $name(call: &Call<'_>, input: $input) -> Reply<$output> {
            call.current_bucket(&input.bucket, Action::administer($action)).await?;
            $answer
        })+
    };
}

answers! {
    get_bucket_encryption(GetBucketEncryptionInput) -> GetBucketEncryptionOutput,
        "s3:GetEncryptionConfiguration" => Err(not_found("ServerSideEncryptionConfigurationNotFoundError"));
    get_bucket_replication(GetBucketReplicationInput) -> GetBucketReplicationOutput,
        "s3:GetReplicationConfiguration" => Err(not_found("ReplicationConfigurationNotFoundError"));
    get_bucket_ownership_controls(GetBucketOwnershipControlsInput) -> GetBucketOwnershipControlsOutput,
        "s3:GetBucketOwnershipControls" => Err(not_found("OwnershipControlsNotFoundError"));
    get_bucket_logging(GetBucketLoggingInput) -> GetBucketLoggingOutput,
        "s3:GetBucketLogging" => reply(Default::default());
    get_bucket_notification_configuration(GetBucketNotificationConfigurationInput)
        -> GetBucketNotificationConfigurationOutput,
        "s3:GetBucketNotification" => reply(Default::default());
    get_bucket_accelerate_configuration(GetBucketAccelerateConfigurationInput) -> GetBucketAccelerateConfigurationOutput,
        "s3:GetAccelerateConfiguration" => reply(Default::default());
}

fn not_found(code: &'static str) -> Refusal {
    Refusal::custom(StatusCode::NOT_FOUND, code, "This bucket has no such configuration.".into())
}
