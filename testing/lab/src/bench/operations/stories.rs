//! The requests. Each write is read back, and each size is drawn within a tenth of the one that its row names.

use bytes::Bytes;
use http::Method;

use super::step::{Expected, Step, UPLOAD, VERSION};
use crate::bench::blocks::{MIB, new_body};
use crate::load::body::whole_etag;

const SMALL: u64 = 5_000;
const PHOTO: u64 = 450_000;
const LARGE: u64 = 4_000_000;
const LISTED: usize = 10;
const TAGS: &str = "<Tagging><TagSet><Tag><Key>k</Key><Value>marked</Value></Tag></TagSet></Tagging>";
const VERSIONING: &str = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

/// Takes a bucket's path, and a name that nothing has yet.
pub type Story = fn(&str, &str) -> Vec<Step>;

/// Many of these run side by side, so that their bytes and CPU stand out from an idle cluster's.
pub const LIGHT: [Story; 8] = [small, conditions, listings, versions, only_version, uploads, buckets, settings];
/// These have the cluster to themselves.
pub const HEAVY: [Story; 6] = [thumbnail, photo, large, ranges, versioned_photo, parts];
/// The same two kinds, for a cluster in which keys grow old within seconds. By default that takes half an hour.
pub const OF_OLD_KEYS: [[Story; 1]; 2] = [[old_versions], [old_photo]];

fn about(size: u64) -> Bytes {
    new_body(rand::random_range(size - size / 10..=size + size / 10)).whole()
}

fn put(target: &str, body: &Bytes) -> Step {
    Step::new(Method::PUT, target).body(body.clone()).expect(Expected::Etag(whole_etag(body)))
}

fn get(target: &str) -> Step {
    Step::new(Method::GET, target).elsewhere()
}

fn read(target: &str, body: &Bytes) -> Step {
    get(target).expect(Expected::Body(body.clone()))
}

fn absent(target: &str) -> Step {
    get(target).expect(Expected::Refusal("NoSuchKey"))
}

fn delete(target: &str) -> Step {
    Step::new(Method::DELETE, target)
}

fn copy(from: &str, to: &str) -> Step {
    Step::new(Method::PUT, to).header("x-amz-copy-source", from)
}

fn set(target: &str, document: impl Into<Bytes>) -> Step {
    Step::new(Method::PUT, target).body(document)
}

fn small(bucket: &str, name: &str) -> Vec<Step> {
    let (key, [first, body]) = (&format!("{bucket}/{name}"), [SMALL; 2].map(about));
    let [other, tags, acl, attributes] = &["-copy", "?tagging=", "?acl=", "?attributes="].map(|it| key.clone() + it);
    let size = format!("<ObjectSize>{}<", body.len());
    vec![
        absent(key).row("GetObject, absent", 1),
        put(key, &first).row("PutObject 5 kB", 1),
        put(key, &body).row("PutObject 5 kB, again at once", 1),
        read(key, &body).row("GetObject 5 kB, cold", 1),
        read(key, &body).row("GetObject 5 kB, warm", 1),
        Step::new(Method::HEAD, key).elsewhere().expect(Expected::Etag(whole_etag(&body))).row("HeadObject", 1),
        get(attributes).header("x-amz-object-attributes", "ObjectSize").shows(size, 1).row("GetObjectAttributes", 1),
        copy(key, other).row("CopyObject 5 kB", 2).bar(2.3),
        read(other, &body),
        set(tags, TAGS).row("PutObjectTagging", 2),
        get(tags).shows("marked", 1).row("GetObjectTagging", 1),
        delete(tags).row("DeleteObjectTagging", 2),
        get(tags).shows("marked", 0),
        set(acl, "").header("x-amz-acl", "public-read").row("PutObjectAcl", 2),
        get(acl).shows("AllUsers", 1).row("GetObjectAcl", 1),
        delete(other).row("DeleteObject", 1),
        absent(other),
    ]
}

fn conditions(bucket: &str, name: &str) -> Vec<Step> {
    let (key, [first, second]) = (&format!("{bucket}/{name}"), [SMALL; 2].map(about));
    let refused = set(key, about(SMALL)).header("if-none-match", "*").expect(Expected::Refusal("PreconditionFailed"));
    vec![
        put(key, &first).header("if-none-match", "*").row("PutObject 5 kB, If-None-Match", 2),
        put(key, &second).header("if-match", whole_etag(&first)).row("PutObject 5 kB, If-Match", 2),
        refused.row("PutObject 5 kB, condition fails", 1),
        read(key, &second),
    ]
}

fn listings(bucket: &str, name: &str) -> Vec<Step> {
    let keys = || (0..LISTED).map(|number| format!("{name}-{number}"));
    let objects: String = keys().map(|key| format!("<Object><Key>{key}</Key></Object>")).collect();
    let list = |query: &str, keys| get(&format!("{bucket}?{}", query.replace('*', name))).shows("<Key>", keys);
    let deletion = Step::new(Method::POST, &format!("{bucket}?delete=")).body(format!("<Delete>{objects}</Delete>"));
    let steps = [
        list("prefix=*", LISTED).row("ListObjects", 1),
        list("list-type=2&prefix=*", LISTED).row("ListObjectsV2", 1),
        deletion.row(format!("DeleteObjects, {LISTED} keys"), 1),
        list("prefix=*", 0),
    ];
    keys().map(|key| put(&format!("{bucket}/{key}"), &about(100))).chain(steps).collect()
}

fn versioned_bucket(name: &str) -> [Step; 2] {
    [set(&format!("/{name}"), ""), set(&format!("/{name}?versioning="), VERSIONING)]
}

fn versions(_: &str, name: &str) -> Vec<Step> {
    let (key, [first, second]) = (&format!("/{name}/key"), [SMALL; 2].map(about));
    let ([create, enable], old) = (versioned_bucket(name), &format!("{key}?versionId={VERSION}"));
    let list = |versions| get(&format!("/{name}?versions=")).shows("<Version>", versions);
    vec![
        create,
        enable.row("PutBucketVersioning, first", 3),
        get(&format!("/{name}?versioning=")).shows("Enabled", 1).row("GetBucketVersioning", 1),
        put(key, &first).row("PutObject 5 kB, first version", 2).bar(2.2),
        put(key, &second).row("PutObject 5 kB, second version", 2).bar(3.0),
        read(old, &first).row("GetObject 5 kB, old version", 1),
        list(2).row("ListObjectVersions", 1),
        delete(key).row("DeleteObject, leaving a marker", 2),
        absent(key),
        delete(old).row("DeleteObject, old version", 2).bar(3.0),
        list(1),
    ]
}

fn only_version(_: &str, name: &str) -> Vec<Step> {
    let key = &format!("/{name}/key");
    let steps = [
        put(key, &about(SMALL)),
        delete(&format!("{key}?versionId={VERSION}")).row("DeleteObject, only version", 2).bar(4.0),
        get(&format!("/{name}?versions=")).shows("<Version>", 0),
    ];
    versioned_bucket(name).into_iter().chain(steps).collect()
}

fn overwrite_old_key(name: &str, (label, size): (&str, u64), bar: f64) -> Vec<Step> {
    let (key, [first, second]) = (&format!("/{name}/key"), [size; 2].map(about));
    let steps = [
        put(key, &first),
        put(key, &second).late().row(format!("PutObject {label}, version of an old key"), 2).bar(bar),
        read(key, &second),
        read(&format!("{key}?versionId={VERSION}"), &first),
    ];
    versioned_bucket(name).into_iter().chain(steps).collect()
}

fn old_versions(_: &str, name: &str) -> Vec<Step> {
    let mut steps = overwrite_old_key(name, ("5 kB", SMALL), 3.0);
    let key = &format!("/{name}/key");
    steps.extend([delete(key).late().row("DeleteObject, marker version on an old key", 2).bar(3.0), absent(key)]);
    steps
}

fn old_photo(_: &str, name: &str) -> Vec<Step> {
    overwrite_old_key(name, ("450 kB", PHOTO), 4.0)
}

fn begin(key: &str) -> Step {
    Step::new(Method::POST, &format!("{key}?uploads=")).shows("<UploadId>", 1)
}

fn part(key: &str, number: usize) -> String {
    format!("{key}?partNumber={number}&uploadId={UPLOAD}")
}

fn complete(key: &str, parts: &[Bytes]) -> Step {
    let list = |(part, number): (&Bytes, u16)| {
        format!("<Part><ETag>{}</ETag><PartNumber>{number}</PartNumber></Part>", whole_etag(part))
    };
    let parts: String = parts.iter().zip(1..).map(list).collect();
    Step::new(Method::POST, &format!("{key}?uploadId={UPLOAD}"))
        .body(format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"))
}

fn uploads(bucket: &str, name: &str) -> Vec<Step> {
    let key = &format!("{bucket}/{name}");
    let upload = &format!("{key}?uploadId={UPLOAD}");
    vec![
        begin(key).row("CreateMultipartUpload", 1),
        put(&part(key, 1), &about(SMALL)).row("UploadPart 5 kB", 1).bar(2.0),
        put(&part(key, 1), &about(SMALL)).elsewhere().row("UploadPart 5 kB, first through its node", 1),
        get(upload).shows("<Part>", 1).row("ListParts", 1),
        get(&format!("{bucket}?prefix={name}&uploads=")).shows("<Upload>", 1).row("ListMultipartUploads", 1),
        delete(upload).row("AbortMultipartUpload", 2).bar(4.0),
        get(upload).expect(Expected::Refusal("NoSuchUpload")),
    ]
}

fn buckets(_: &str, name: &str) -> Vec<Step> {
    let (bucket, listed) = (&format!("/{name}"), &format!("<Name>{name}<"));
    vec![
        set(bucket, "").row("CreateBucket", 2),
        Step::new(Method::HEAD, bucket).elsewhere().row("HeadBucket", 1),
        get(&format!("{bucket}?location=")).shows("<LocationConstraint", 1).row("GetBucketLocation", 1),
        get(&format!("{bucket}?requestPayment=")).shows("BucketOwner", 1).row("GetBucketRequestPayment", 1),
        get("/").shows(listed, 1).row("ListBuckets", 1),
        set(&format!("{bucket}?acl="), "").header("x-amz-acl", "public-read").row("PutBucketAcl", 2),
        get(&format!("{bucket}?acl=")).shows("AllUsers", 1).row("GetBucketAcl", 1),
        delete(bucket).row("DeleteBucket", 3),
        get("/").shows(listed, 0),
    ]
}

fn settings(_: &str, name: &str) -> Vec<Step> {
    let statement = r#""Sid":"marked","Effect":"Allow","Principal":"*","Action":"s3:GetObject""#;
    let policy =
        format!(r#"{{"Version":"2012-10-17","Statement":[{{{statement},"Resource":"arn:aws:s3:::{name}/*"}}]}}"#);
    let wrap = |tag: &str, inner: &str| format!("<{tag}Configuration>{inner}</{tag}Configuration>");
    let cors = "<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>http://marked</AllowedOrigin></CORSRule>";
    let rule = "<Rule><ID>marked</ID><Filter/><Status>Enabled</Status><Expiration><Days>9</Days></Expiration></Rule>";
    let (index, block) =
        ("<IndexDocument><Suffix>marked</Suffix></IndexDocument>", "<BlockPublicAcls>true</BlockPublicAcls>");
    let settings = [
        ("BucketTagging", "tagging", TAGS.into(), "marked", "NoSuchTagSet"),
        ("BucketPolicy", "policy", policy, "marked", "NoSuchBucketPolicy"),
        ("BucketCors", "cors", wrap("CORS", cors), "marked", "NoSuchCORSConfiguration"),
        ("BucketWebsite", "website", wrap("Website", index), "marked", "NoSuchWebsiteConfiguration"),
        ("BucketLifecycle", "lifecycle", wrap("Lifecycle", rule), "marked", "NoSuchLifecycleConfiguration"),
        (
            "PublicAccessBlock",
            "publicAccessBlock",
            wrap("PublicAccessBlock", block),
            block,
            "NoSuchPublicAccessBlockConfiguration",
        ),
    ];
    let mut steps = vec![set(&format!("/{name}"), "")];
    for (setting, query, document, mark, refusal) in settings {
        let target = &format!("/{name}?{query}=");
        steps.push(set(target, document).row(format!("Put{setting}"), 2));
        steps.push(get(target).shows(mark, 1).row(format!("Get{setting}"), 1));
        if query == "policy" {
            steps.push(get(&format!("/{name}?policyStatus=")).shows("<IsPublic>", 1).row("GetBucketPolicyStatus", 1));
        }
        steps.push(delete(target).row(format!("Delete{setting}"), 2));
        steps.push(get(target).expect(Expected::Refusal(refusal)));
    }
    steps
}

/// A cold read takes one trip to learn of the blocks, and one to fetch them.
fn in_blocks(key: &str, (label, size): (&str, u64), bars: Option<(f64, f64)>) -> Vec<Step> {
    let ([first, body], other) = ([size; 2].map(about), &format!("{key}-copy"));
    let (put_bar, get_bar) = bars.unzip();
    vec![
        put(key, &first).row(format!("PutObject {label}"), 1).bar(put_bar),
        read(key, &first).row(format!("GetObject {label}, cold"), 2).fetching(first.len() as u64).bar(get_bar),
        read(key, &first).row(format!("GetObject {label}, warm"), 1),
        copy(key, other).row(format!("CopyObject {label}"), 2).bar(2.3),
        read(other, &first),
        put(key, &body).row(format!("PutObject {label}, replacing"), 1).bar(put_bar),
        Step::new(Method::GET, key).expect(Expected::Body(body)),
    ]
}

fn thumbnail(bucket: &str, name: &str) -> Vec<Step> {
    in_blocks(&format!("{bucket}/{name}"), ("64 kB", 64_000), None)
}

pub fn photo(bucket: &str, name: &str) -> Vec<Step> {
    in_blocks(&format!("{bucket}/{name}"), ("450 kB", PHOTO), Some((2.0, 2.3)))
}

pub fn large(bucket: &str, name: &str) -> Vec<Step> {
    in_blocks(&format!("{bucket}/{name}"), ("4 MB", LARGE), Some((3.0, 2.8)))
}

/// Each in a block of its own, so that both are cold.
fn ranges(bucket: &str, name: &str) -> Vec<Step> {
    let (key, body) = (&format!("{bucket}/{name}"), about(LARGE));
    let range = |label: &str, block: u64, size| {
        let len = about(size).len() as u64;
        let start = block * MIB + rand::random_range(0..MIB - len);
        read(key, &body.slice(start as usize..(start + len) as usize))
            .header("range", format!("bytes={start}-{}", start + len - 1))
            .row(format!("GetObject, cold range of {label}"), 2)
            .fetching(len)
    };
    vec![put(key, &body), range("4 kB", 2, 4_000).bar(2.2), range("300 kB", 0, 300_000)]
}

fn versioned_photo(_: &str, name: &str) -> Vec<Step> {
    let (key, [first, second]) = (&format!("/{name}/key"), [PHOTO; 2].map(about));
    let steps = [
        put(key, &first).row("PutObject 450 kB, first version", 2).bar(3.0),
        put(key, &second).row("PutObject 450 kB, second version", 2).bar(4.0),
        read(key, &second),
        read(&format!("{key}?versionId={VERSION}"), &first),
    ];
    versioned_bucket(name).into_iter().chain(steps).collect()
}

fn parts(bucket: &str, name: &str) -> Vec<Step> {
    let (key, other) = (&format!("{bucket}/{name}"), &format!("{bucket}/{name}-copy"));
    let parts = [new_body(5 * MIB + rand::random_range(0..MIB / 4)).whole(), about(64_000)];
    let whole = Bytes::from(parts.concat());
    vec![
        begin(key),
        put(&part(key, 1), &parts[0]).row("UploadPart 5 MiB", 1).bar(3.5),
        put(&part(key, 2), &parts[1]).row("UploadPart 64 kB", 1),
        complete(key, &parts).row("CompleteMultipartUpload", 2).bar(4.0),
        read(key, &whole),
        begin(other),
        copy(key, &part(other, 1)).row("UploadPartCopy 5 MiB", 2),
        complete(other, std::slice::from_ref(&whole)),
        read(other, &whole),
    ]
}
