//! The joint with `s3s`: its limits, where it finds bucket names, what every request must pass, and which function
//! serves each operation. An operation that is not listed here gets 501 from `s3s`.

use std::sync::Arc;

use futures::future::BoxFuture;

use s3s::{
    S3, S3Request, S3Response, S3Result,
    config::{S3Config, StaticConfigProvider},
    dto::*,
    host::{S3Host, VirtualHost},
    service::{S3Service, S3ServiceBuilder},
};

use crate::{
    call::{Call, Context, Sender},
    error::Result,
    http::{Exchange, names::addressed_by_host},
    intake::MAX_BODY,
    ops::{absent, acl, bucket, copy, delete, documents, list, lock, multipart, object, tags},
};

#[derive(Clone)]
struct Api(Arc<Context>);

pub(crate) fn service(context: Arc<Context>) -> S3Service {
    let mut config = S3Config::default();

    config.put_object_max_size = Some(MAX_BODY);
    // Signatures and their dates have been checked by now.
    config.allow_presigned_url = false;
    // Forms are served before `s3s`, which would hold one in memory.
    (config.form_max_parts, config.post_object_max_file_size) = (0, 0);
    config.presigned_url_max_skew_time_secs = u32::MAX;
    // The old signature does not cover `x-id`, so routing by it would let a presigned URL name any operation.
    config.operation_id_routing = false;

    let api = Api(context);
    let mut builder = S3ServiceBuilder::new(api.clone());
    builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    builder.set_host(api);
    builder.build()
}

impl S3Host for Api {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        let bucket = addressed_by_host(host, &self.0.names.settings());
        Ok(bucket.into_iter().fold(VirtualHost::new(host), VirtualHost::with_bucket))
    }
}

impl Api {
    fn call<T>(&self, operation: &'static str, request: S3Request<T>) -> Result<(Call<'_>, T)> {
        let S3Request { input, method, mut headers, mut extensions, .. } = request;
        Exchange::of(&mut extensions)?.name(operation);
        let Sender { payer, key, source, query, withheld, change, trailer, stream } =
            extensions.remove().ok_or_else(|| refusal!(InternalError))?;
        require!(method.is_safe() || change == Some(operation), NotImplemented, "The request can be read in two ways.");
        headers.extend(withheld);
        Ok((Call { context: &self.0, payer, key, source, headers, query, trailer, stream }, input))
    }
}

/// Implements each method of [`S3`] by the function of the same name in the module before it.
macro_rules! operations {
    ($($module:ident { $($name:ident($input:ident) -> $output:ident;)+ })+) => {
        impl S3 for Api {
            $($(fn $name<'a: 'call, 'call>(
                &'a self,
                request: S3Request<$input>,
            ) -> BoxFuture<'call, S3Result<S3Response<$output>>> {
                let call = self.call(stringify!($input).strip_suffix("Input").unwrap_or_default(), request);
                Box::pin(async move {
                    let (call, input) = call?;
                    Ok($module::$name(&call, input).await?)
                })
            })+)+
        }
    };
}

operations! {
    bucket {
        create_bucket(CreateBucketInput) -> CreateBucketOutput;
        delete_bucket(DeleteBucketInput) -> DeleteBucketOutput;
        head_bucket(HeadBucketInput) -> HeadBucketOutput;
        list_buckets(ListBucketsInput) -> ListBucketsOutput;
        get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput;
        get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput;
        put_bucket_versioning(PutBucketVersioningInput) -> PutBucketVersioningOutput;
        get_bucket_request_payment(GetBucketRequestPaymentInput) -> GetBucketRequestPaymentOutput;
    }
    object {
        put_object(PutObjectInput) -> PutObjectOutput;
        get_object(GetObjectInput) -> GetObjectOutput;
        head_object(HeadObjectInput) -> HeadObjectOutput;
        get_object_attributes(GetObjectAttributesInput) -> GetObjectAttributesOutput;
    }
    delete {
        delete_object(DeleteObjectInput) -> DeleteObjectOutput;
        delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput;
    }
    copy {
        copy_object(CopyObjectInput) -> CopyObjectOutput;
        upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput;
    }
    list {
        list_objects(ListObjectsInput) -> ListObjectsOutput;
        list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output;
        list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput;
        list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput;
    }
    multipart {
        create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput;
        upload_part(UploadPartInput) -> UploadPartOutput;
        list_parts(ListPartsInput) -> ListPartsOutput;
        complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput;
        abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput;
    }
    acl {
        get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput;
        put_bucket_acl(PutBucketAclInput) -> PutBucketAclOutput;
        get_object_acl(GetObjectAclInput) -> GetObjectAclOutput;
        put_object_acl(PutObjectAclInput) -> PutObjectAclOutput;
    }
    tags {
        get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput;
        put_object_tagging(PutObjectTaggingInput) -> PutObjectTaggingOutput;
        delete_object_tagging(DeleteObjectTaggingInput) -> DeleteObjectTaggingOutput;
    }
    lock {
        get_object_lock_configuration(GetObjectLockConfigurationInput) -> GetObjectLockConfigurationOutput;
        put_object_lock_configuration(PutObjectLockConfigurationInput) -> PutObjectLockConfigurationOutput;
        get_object_retention(GetObjectRetentionInput) -> GetObjectRetentionOutput;
        put_object_retention(PutObjectRetentionInput) -> PutObjectRetentionOutput;
        get_object_legal_hold(GetObjectLegalHoldInput) -> GetObjectLegalHoldOutput;
        put_object_legal_hold(PutObjectLegalHoldInput) -> PutObjectLegalHoldOutput;
    }
    absent {
        get_bucket_encryption(GetBucketEncryptionInput) -> GetBucketEncryptionOutput;
        get_bucket_replication(GetBucketReplicationInput) -> GetBucketReplicationOutput;
        get_bucket_ownership_controls(GetBucketOwnershipControlsInput) -> GetBucketOwnershipControlsOutput;
        get_bucket_logging(GetBucketLoggingInput) -> GetBucketLoggingOutput;
        get_bucket_notification_configuration(GetBucketNotificationConfigurationInput)
            -> GetBucketNotificationConfigurationOutput;
        get_bucket_accelerate_configuration(GetBucketAccelerateConfigurationInput)
            -> GetBucketAccelerateConfigurationOutput;
    }
    documents {
        get_bucket_cors(GetBucketCorsInput) -> GetBucketCorsOutput;
        put_bucket_cors(PutBucketCorsInput) -> PutBucketCorsOutput;
        delete_bucket_cors(DeleteBucketCorsInput) -> DeleteBucketCorsOutput;
        get_bucket_lifecycle_configuration(GetBucketLifecycleConfigurationInput)
            -> GetBucketLifecycleConfigurationOutput;
        put_bucket_lifecycle_configuration(PutBucketLifecycleConfigurationInput)
            -> PutBucketLifecycleConfigurationOutput;
        delete_bucket_lifecycle(DeleteBucketLifecycleInput) -> DeleteBucketLifecycleOutput;
        get_bucket_policy(GetBucketPolicyInput) -> GetBucketPolicyOutput;
        put_bucket_policy(PutBucketPolicyInput) -> PutBucketPolicyOutput;
        delete_bucket_policy(DeleteBucketPolicyInput) -> DeleteBucketPolicyOutput;
        get_bucket_policy_status(GetBucketPolicyStatusInput) -> GetBucketPolicyStatusOutput;
        get_public_access_block(GetPublicAccessBlockInput) -> GetPublicAccessBlockOutput;
        put_public_access_block(PutPublicAccessBlockInput) -> PutPublicAccessBlockOutput;
        delete_public_access_block(DeletePublicAccessBlockInput) -> DeletePublicAccessBlockOutput;
        get_bucket_tagging(GetBucketTaggingInput) -> GetBucketTaggingOutput;
        put_bucket_tagging(PutBucketTaggingInput) -> PutBucketTaggingOutput;
        delete_bucket_tagging(DeleteBucketTaggingInput) -> DeleteBucketTaggingOutput;
        get_bucket_website(GetBucketWebsiteInput) -> GetBucketWebsiteOutput;
        put_bucket_website(PutBucketWebsiteInput) -> PutBucketWebsiteOutput;
        delete_bucket_website(DeleteBucketWebsiteInput) -> DeleteBucketWebsiteOutput;
    }
}
