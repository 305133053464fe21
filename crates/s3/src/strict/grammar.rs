//! Every element that the XML of a request may hold, and how often.

use cobble_objects::MAX_PARTS;

pub(crate) const MAX_BATCH: usize = 1000;

pub(crate) struct Element {
    pub name: &'static str,
    /// How many its parent may hold.
    pub most: usize,
    pub content: Content,
}

impl Element {
    /// Some SDKs call a document by the name of its type.
    pub(super) fn is_called(&self, name: &str) -> bool {
        const TYPES: [(&str, &str); 4] = [
            ("CompleteMultipartUpload", "CompletedMultipartUpload"),
            ("LegalHold", "ObjectLockLegalHold"),
            ("LifecycleConfiguration", "BucketLifecycleConfiguration"),
            ("Retention", "ObjectLockRetention"),
        ];
        name == self.name || TYPES.contains(&(self.name, name))
    }
}

pub(crate) enum Content {
    Text,
    Integer,
    /// In any order, with nothing but white space and comments between them.
    Children(&'static [Element]),
    /// S3 has this feature and Cobble does not.
    Unsupported(&'static str),
}

const fn text(name: &'static str) -> Element {
    Element { name, most: 1, content: Content::Text }
}

const fn integer(name: &'static str) -> Element {
    Element { name, most: 1, content: Content::Integer }
}

const fn group(name: &'static str, children: &'static [Element]) -> Element {
    Element { name, most: 1, content: Content::Children(children) }
}

const fn unsupported(name: &'static str, feature: &'static str) -> Element {
    Element { name, most: 1, content: Content::Unsupported(feature) }
}

/// An operation may allow fewer, and then refuses them with the code that S3 has for that.
const fn many(element: Element) -> Element {
    Element { most: 1000, ..element }
}

const TAG: Element = group("Tag", &[text("Key"), text("Value")]);

pub(crate) static TAGGING: Element = group("Tagging", &[group("TagSet", &[many(TAG)])]);

pub(crate) static DELETE: Element = group("Delete", &[Element { most: MAX_BATCH, ..OBJECT }, text("Quiet")]);

const OBJECT: Element =
    group("Object", &[text("Key"), text("VersionId"), text("ETag"), text("LastModifiedTime"), integer("Size")]);

pub(crate) static COMPLETION: Element =
    group("CompleteMultipartUpload", &[Element { most: MAX_PARTS as usize, ..PART }]);

const PART: Element = group(
    "Part",
    &[
        integer("PartNumber"),
        text("ETag"),
        text("ChecksumCRC32"),
        text("ChecksumCRC32C"),
        text("ChecksumCRC64NVME"),
        text("ChecksumMD5"),
        text("ChecksumSHA1"),
        text("ChecksumSHA256"),
        text("ChecksumSHA512"),
        text("ChecksumXXHASH3"),
        text("ChecksumXXHASH64"),
        text("ChecksumXXHASH128"),
    ],
);

pub(crate) static NEW_BUCKET: Element = group(
    "CreateBucketConfiguration",
    &[
        text("LocationConstraint"),
        unsupported("Bucket", "Directory buckets"),
        unsupported("Location", "Directory buckets"),
        group("Tags", &[many(TAG)]),
    ],
);

pub(crate) static ACL: Element = group(
    "AccessControlPolicy",
    &[
        group("Owner", &[text("ID"), text("DisplayName")]),
        group("AccessControlList", &[many(group("Grant", &[GRANTEE, text("Permission")]))]),
    ],
);

/// The only element that has an attribute, `xsi:type`.
pub(super) const GRANTEE: Element = group(
    "Grantee",
    &[text("ID"), text("URI"), text("DisplayName"), unsupported("EmailAddress", "Grantees by e-mail address")],
);

pub(crate) static PUBLIC_ACCESS_BLOCK: Element = group(
    "PublicAccessBlockConfiguration",
    &[text("BlockPublicAcls"), text("IgnorePublicAcls"), text("BlockPublicPolicy"), text("RestrictPublicBuckets")],
);

pub(crate) static VERSIONING: Element = group("VersioningConfiguration", &[text("Status"), text("MfaDelete")]);

pub(crate) static OBJECT_LOCK: Element =
    group("ObjectLockConfiguration", &[text("ObjectLockEnabled"), group("Rule", &[DEFAULT_RETENTION])]);

const DEFAULT_RETENTION: Element = group("DefaultRetention", &[text("Mode"), integer("Days"), integer("Years")]);

pub(crate) static RETENTION: Element = group("Retention", &[text("Mode"), text("RetainUntilDate")]);

pub(crate) static LEGAL_HOLD: Element = group("LegalHold", &[text("Status")]);

pub(crate) static CORS: Element = group("CORSConfiguration", &[many(CORS_RULE)]);

const CORS_RULE: Element = group(
    "CORSRule",
    &[
        text("ID"),
        many(text("AllowedHeader")),
        many(text("AllowedMethod")),
        many(text("AllowedOrigin")),
        many(text("ExposeHeader")),
        integer("MaxAgeSeconds"),
    ],
);

pub(crate) static LIFECYCLE: Element = group("LifecycleConfiguration", &[many(LIFECYCLE_RULE)]);

const LARGER: Element = integer("ObjectSizeGreaterThan");
const SMALLER: Element = integer("ObjectSizeLessThan");
const ALL_OF: Element = group("And", &[text("Prefix"), many(TAG), LARGER, SMALLER]);

const LIFECYCLE_RULE: Element = group(
    "Rule",
    &[
        text("ID"),
        text("Status"),
        text("Prefix"),
        group("Filter", &[text("Prefix"), TAG, LARGER, SMALLER, ALL_OF]),
        group("Expiration", &[integer("Days"), text("Date"), text("ExpiredObjectDeleteMarker")]),
        group("AbortIncompleteMultipartUpload", &[integer("DaysAfterInitiation")]),
        unsupported("Transition", "Transitions between storage classes"),
        unsupported("NoncurrentVersionTransition", "Transitions between storage classes"),
        group("NoncurrentVersionExpiration", &[integer("NoncurrentDays"), integer("NewerNoncurrentVersions")]),
    ],
);

pub(crate) static WEBSITE: Element = group(
    "WebsiteConfiguration",
    &[
        group("IndexDocument", &[text("Suffix")]),
        group("ErrorDocument", &[text("Key")]),
        group("RedirectAllRequestsTo", &[text("HostName"), text("Protocol")]),
        group("RoutingRules", &[many(group("RoutingRule", &[CONDITION, REDIRECT]))]),
    ],
);

const CONDITION: Element = group("Condition", &[text("HttpErrorCodeReturnedEquals"), text("KeyPrefixEquals")]);

const REDIRECT: Element = group(
    "Redirect",
    &[
        text("HostName"),
        text("HttpRedirectCode"),
        text("Protocol"),
        text("ReplaceKeyPrefixWith"),
        text("ReplaceKeyWith"),
    ],
);
