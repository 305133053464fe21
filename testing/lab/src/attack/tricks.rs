//! What the attackers try. Each trick is one kind of request, sent again and again from many connections.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use data_encoding::HEXLOWER;
use http::Method;

/// The hostile member's buckets: an ordinary one, one full of documents, and a public one with as many shards as can
/// be.
pub const FAT: &str = "/mallory-fat";
pub const OWN: &str = "/mallory";
pub const WIDE: &str = "/mallory-wide";
/// In the public bucket, each with a name of 1,000 bytes.
pub const LONG_KEYS: u64 = 200;
/// Private, and as large as an entry can hold.
pub const SECRET: &str = "/mallory/secret";

const MB: usize = 1_000_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Who {
    Stranger,
    /// A stranger who signs with a key that does not exist.
    Forger,
    Member,
}

pub struct Trick {
    pub name: &'static str,
    pub who: Who,
    pub connections: usize,
    /// Between the starts of one connection's tries, unless the answer takes longer.
    pub every: Duration,
    /// The requests of one try, given a number that no other try has.
    pub requests: fn(u64) -> Vec<Request>,
}

#[derive(Clone, Default)]
pub struct Request {
    pub method: Method,
    pub path: String,
    /// Sorted and escaped.
    pub query: String,
    /// One more line of the head.
    pub header: &'static str,
    pub body: Bytes,
    /// Bytes that are announced and never sent.
    pub withheld: usize,
}

pub fn request(method: Method, path: impl Into<String>, query: impl Into<String>) -> Request {
    Request { method, path: path.into(), query: query.into(), ..Request::default() }
}

fn random_bytes(count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    rand::fill(&mut bytes[..]);
    bytes
}

pub fn padding(length: usize) -> String {
    HEXLOWER.encode(&random_bytes(length / 2))
}

fn idle(bucket: String) -> Vec<Request> {
    vec![Request { withheld: 3 * MB, ..request(Method::POST, bucket, "delete=") }]
}

fn parts(bucket: &str) -> Request {
    static BODY: LazyLock<Bytes> = LazyLock::new(|| {
        format!("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", "<Part/>".repeat(3 * MB / 7)).into()
    });
    Request { body: BODY.clone(), ..request(Method::POST, format!("{bucket}/k"), "uploadId=1") }
}

fn listing(query: String) -> Vec<Request> {
    vec![request(Method::GET, WIDE, query)]
}

fn upload(number: u64, header: &'static str) -> Vec<Request> {
    static BODY: LazyLock<Bytes> = LazyLock::new(|| random_bytes(9 * MB).into());
    vec![Request { body: BODY.clone(), header, ..request(Method::PUT, format!("{OWN}/{number}"), "") }]
}

/// An empty bucket with four documents, each within the limit of 20 KiB.
pub fn fat_bucket(path: &str) -> Vec<Request> {
    let pad = padding(19_400);
    let put = |query, body: String| Request { body: body.into(), ..request(Method::PUT, path, query) };
    let cors = format!("<CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>{pad}</AllowedOrigin></CORSRule>");
    let expiry = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>";
    let rule = format!("<Rule><Filter><Prefix>{pad}</Prefix></Filter>{expiry}</Rule>");
    let index = format!("<IndexDocument><Suffix>{pad}</Suffix></IndexDocument>");
    vec![
        put("", String::new()),
        put("policy=", format!(r#"{{"Id": "{pad}", "Statement": []}}"#)),
        put("cors=", format!("<CORSConfiguration>{cors}</CORSConfiguration>")),
        put("website=", format!("<WebsiteConfiguration>{index}</WebsiteConfiguration>")),
        put("lifecycle=", format!("<LifecycleConfiguration>{rule}</LifecycleConfiguration>")),
    ]
}

const fn trick(
    name: &'static str,
    who: Who,
    (connections, every_ms): (usize, u64),
    requests: fn(u64) -> Vec<Request>,
) -> Trick {
    Trick { name, who, connections, every: Duration::from_millis(every_ms), requests }
}

/// Once in a phase of up to a minute.
const ONCE: u64 = 60_000;

pub static TRICKS: [Trick; 18] = {
    use Who::{Forger, Member, Stranger};
    [
        trick("idle bodies", Stranger, (1000, 5000), |number| idle(format!("/nosuch-{number}"))),
        trick("idle bodies", Member, (300, 5000), |_| idle(OWN.into())),
        trick("3 MB of <Part/>", Stranger, (20, 10_000), |_| vec![parts(WIDE)]),
        trick("3 MB of <Part/>", Member, (20, 10_000), |_| vec![parts(OWN)]),
        trick("3 MB that claim to be empty", Stranger, (100, ONCE), |_| {
            vec![Request { header: "x-amz-decoded-content-length: 0\r\n", withheld: 1, ..parts("/nosuch") }]
        }),
        trick("listings with a 20 kB prefix", Stranger, (10, 500), |_| listing(format!("prefix={}", padding(20_000)))),
        trick("listings with a 1 kB prefix", Stranger, (10, 500), |_| listing(format!("prefix={}", padding(1000)))),
        trick("listings of long keys", Stranger, (10, 500), |_| listing(String::new())),
        trick("listings of long keys", Member, (1, 1000), |_| listing(String::new())),
        trick("made-up buckets", Stranger, (100, 100), |number| {
            vec![request(Method::GET, format!("/nosuch-{number}/k"), "")]
        }),
        trick("made-up buckets", Member, (100, 100), |number| {
            vec![request(Method::GET, format!("/nosuch-{number}/k"), "")]
        }),
        trick("made-up access keys", Forger, (50, 100), |_| vec![request(Method::GET, SECRET, "")]),
        trick("reads of a private object", Stranger, (50, 100), |_| vec![request(Method::GET, SECRET, "")]),
        trick("lookups of a fat bucket", Stranger, (20, 100), |_| vec![request(Method::GET, FAT, "policy=")]),
        trick("fat buckets", Member, (4, 100), |number| {
            let path = format!("/fat-{number}");
            let deletion = number.is_multiple_of(2).then(|| request(Method::DELETE, &path, ""));
            fat_bucket(&path).into_iter().chain(deletion).collect()
        }),
        trick("uploads of 9 MB, begun together", Member, (30, ONCE), |number| upload(number, "")),
        trick("uploads of 9 MB with a wrong MD5", Member, (1, 2000), |number| {
            upload(number, "content-md5: AAAAAAAAAAAAAAAAAAAAAA==\r\n")
        }),
        trick("unfinished uploads", Member, (20, 100), |number| {
            let query = format!("uploads=&x-amz-meta-pad={}", padding(7800));
            vec![request(Method::POST, format!("{OWN}/{number}"), query)]
        }),
    ]
};
