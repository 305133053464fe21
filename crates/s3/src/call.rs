//! One request, once it is known who sent it.

use std::sync::Arc;

use cobble_activity::Activity;
use cobble_names::Names;
use cobble_objects::{AccessKey, Account, Bucket, Error, Objects, Scope, Signer, Spender};
use hyper::{
    HeaderMap,
    header::{CONTENT_TYPE, HeaderName, HeaderValue},
};

use crate::{
    admission::{Admission, COST_OF_LOOKUP, Payer, Permit, StreamTurn},
    chunks::Trailer,
    compression,
    error::Result,
    headers::{header_name, header_value, text},
    rules::{Rules, policy_conditions::Source},
};

/// What all of a node's requests share.
pub(crate) struct Context {
    pub objects: Arc<Objects>,
    pub names: Arc<Names>,
    pub activity: Arc<Activity>,
    pub rules: Rules,
    pub admission: Admission,
    pub compressed: compression::Results,
    pub provider: cobble_identity::Provider,
}

/// Anybody can make up the name of a bucket or a key, so whoever makes this node ask others about one pays for that.
/// A node that has not caught up with the others asks them even about those that it knows.
impl Context {
    /// This node's copy, if it has one. Here and below, the bucket is [in service](crate::standing).
    pub(crate) async fn bucket(&self, payer: &Payer, name: &str) -> Result<Arc<Bucket>> {
        self.owe_for_lookup(payer, self.objects.refresh_bucket(name).await?);
        if let Some(bucket) = self.objects.known_bucket(name) {
            let served = self.in_service(payer, bucket).await;
            // A member is not refused on a copy that may be behind.
            if served.is_ok() || payer.member().is_none() {
                return served;
            }
        }
        Box::pin(self.current_bucket(payer, name)).await
    }

    /// The bucket as it is now, by quorum.
    pub(crate) async fn current_bucket(&self, payer: &Payer, name: &str) -> Result<Arc<Bucket>> {
        self.admission.charge(payer, COST_OF_LOOKUP).await?;
        let bucket = self.objects.current_bucket(name).await?;
        self.admission.owe(payer, cost_of_documents(&bucket));
        self.in_service(payer, bucket).await
    }

    /// The key that a signature names, perhaps by its alias.
    pub(crate) async fn key_called(&self, payer: &Payer, id: &str) -> Result<Signer> {
        if self.objects.must_look_up_alias(id) {
            self.admission.charge(payer, COST_OF_LOOKUP).await?;
        }
        let own = self.objects.unalias(id).await?;
        self.key(payer, own.as_deref().unwrap_or(id)).await
    }

    pub(crate) async fn key(&self, payer: &Payer, id: &str) -> Result<Signer> {
        if let Some(account) = Account::id_of(id) {
            self.owe_for_lookup(payer, self.objects.refresh_account(account).await?);
        }
        if let Some(key) = self.objects.known_key(id) {
            return Ok(key);
        }
        self.charge_for_account(payer, id).await?;
        Ok(Box::pin(self.objects.key(id)).await?)
    }

    pub(crate) async fn account(&self, payer: &Payer, id: &str) -> Result<Option<Account>> {
        self.owe_for_lookup(payer, self.objects.refresh_account(id).await?);
        if let Some(account) = self.objects.known_account(id) {
            return Ok(Some(account));
        }
        self.charge_for_account(payer, id).await?;
        match Box::pin(self.objects.account(id)).await {
            Err(Error::NoSuchAccount) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// For a record of this size, if one was looked up.
    fn owe_for_lookup(&self, payer: &Payer, bytes: Option<usize>) {
        bytes.inspect(|&bytes| self.admission.owe(payer, COST_OF_LOOKUP + 3 * bytes as u64));
    }

    /// For a lookup of the account of this key. Each of three replicas sends the whole record.
    pub(crate) async fn charge_for_account(&self, payer: &Payer, key: &str) -> Result<()> {
        let known = Account::id_of(key).and_then(|id| self.objects.known_account(id));
        self.admission.charge(payer, COST_OF_LOOKUP + known.map_or(0, |account| 3 * account.record_bytes())).await
    }
}

/// What a lookup of this bucket costs besides that of a bare one. Each of three replicas sends the whole record.
pub(crate) fn cost_of_documents(bucket: &Bucket) -> u64 {
    bucket.settings.documents.values().map(|text| 3 * text.len() as u64).sum()
}

/// The key that signed a request, if one did.
pub(crate) type SigningKey = Option<Arc<AccessKey>>;

/// What is known of a request before `s3s` parses it. It travels among the request's extensions.
#[derive(Clone)]
pub(crate) struct Sender {
    pub payer: Payer,
    pub key: SigningKey,
    pub source: Source,
    pub query: Query,
    /// Headers that `s3s` is not to parse.
    pub withheld: Vec<(HeaderName, HeaderValue)>,
    /// The operation that `strict` took it for, if it changes anything.
    pub change: Option<&'static str>,
    /// Of a body in chunks.
    pub trailer: Option<Trailer>,
    /// Only in HTTP/2.
    pub stream: Option<Arc<StreamTurn>>,
}

pub(crate) struct Call<'a> {
    pub context: &'a Context,
    pub payer: Payer,
    pub key: SigningKey,
    pub source: Source,
    /// With whatever a presigned URL or a form carried in place of headers.
    pub headers: HeaderMap,
    pub query: Query,
    pub trailer: Option<Trailer>,
    /// Only in HTTP/2.
    pub stream: Option<Arc<StreamTurn>>,
}

impl<'a> Call<'a> {
    /// A request that did not come through `s3s`.
    pub(crate) fn plain(
        context: &'a Context,
        payer: Payer,
        key: SigningKey,
        source: Source,
        headers: HeaderMap,
    ) -> Self {
        Self { context, payer, key, source, headers, query: Query::default(), trailer: None, stream: None }
    }

    pub(crate) fn objects(&self) -> &'a Arc<Objects> {
        &self.context.objects
    }

    /// Charges the request for a transfer or a list of this many bytes, until the turn is dropped.
    pub(crate) fn hold(&self, bytes: u64) -> Result<Permit> {
        self.context.admission.admit(&self.payer, Some(bytes))
    }

    pub(crate) fn header(&self, name: impl AsRef<str>) -> Option<&str> {
        text(&self.headers, name)
    }

    /// The id of the account whose key signed the request, if one did.
    pub(crate) fn caller(&self) -> Option<&str> {
        self.payer.member()
    }

    /// The key that signed the request, if it is that of a shared link.
    pub(crate) fn shared_link(&self) -> Option<&AccessKey> {
        self.key.as_deref().filter(|key| key.is_link())
    }

    /// Who is charged if the request changes a bucket.
    pub(crate) fn spender(&self) -> Spender {
        match self.caller().zip(self.key.as_ref()) {
            Some((account, key)) if key.may_manage() => Spender::Member(account.into()),
            Some((account, _)) => Spender::LimitedKeys(account.into()),
            None => Spender::Strangers,
        }
    }

    pub(crate) fn scope(&self) -> &Scope {
        static UNLIMITED: Scope = Scope { only: Vec::new(), access: cobble_objects::Access::Full };
        self.key.as_ref().map_or(&UNLIMITED, |key| &key.scope)
    }

    pub(crate) fn signer(&self) -> Result<&str> {
        self.caller().ok_or_else(|| refusal!(AccessDenied, "This request must be signed."))
    }
}

/// A query string, decoded, and sorted by name as the signature functions of `s3s` need it.
#[derive(Clone, Default)]
pub(crate) struct Query(Vec<(String, String)>);

impl Query {
    pub(crate) fn parse(query: Option<&str>) -> Self {
        let mut pairs: Vec<_> = form_urlencoded::parse(query.unwrap_or_default().as_bytes()).into_owned().collect();
        pairs.sort_by(|(a, _), (b, _)| a.cmp(b));
        Self(pairs)
    }

    pub(crate) fn as_slice(&self) -> &[(String, String)] {
        &self.0
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }

    pub(crate) fn get(&self, name: &str) -> Option<&str> {
        self.pairs().find_map(|(other, value)| (other == name).then_some(value))
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.get(name).is_some()
    }

    /// Adds the parameters that stand for headers to the headers, which is how presigned URLs carry them.
    pub(crate) fn hoist(&self, headers: &mut HeaderMap) -> Result<()> {
        // The JavaScript SDK adds the CRC of an empty body to every URL that it signs for a PUT, and S3 passes over it.
        let pairs = self.pairs().filter(|&pair| pair != ("x-amz-checksum-crc32", "AAAAAA=="));
        for (name, value) in pairs.filter(|(name, _)| stands_for_header(name)) {
            let (name, value) = (header_name(name)?, header_value(value)?);
            // Browsers send a content type whether or not they are asked to.
            let agrees = *headers.entry(&name).or_insert(value.clone()) == value || name == CONTENT_TYPE;
            require!(agrees, InvalidArgument, "The request gives {name} two values.");
        }
        Ok(())
    }
}

/// The parameter that only a presigned URL of version 2 has.
pub(crate) const OLD_SIGNATURE: &str = "Signature";

/// What a presigned URL of either version consists of.
pub(crate) const SIGNATURE_PARAMETERS: [&str; 9] = [
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-SignedHeaders",
    "X-Amz-Signature",
    "AWSAccessKeyId",
    "Expires",
    OLD_SIGNATURE,
];

pub(crate) fn stands_for_header(parameter: &str) -> bool {
    const STANDARD: [&str; 6] =
        ["cache-control", "content-disposition", "content-encoding", "content-language", "content-md5", "content-type"];
    let is_amazons = parameter.get(.."x-amz-".len()).is_some_and(|start| start.eq_ignore_ascii_case("x-amz-"));
    (is_amazons && !SIGNATURE_PARAMETERS.contains(&parameter))
        || STANDARD.iter().any(|name| name.eq_ignore_ascii_case(parameter))
}

/// Whether a parameter chooses a header of a download. It says nothing about any other request.
pub(crate) fn overrides_a_header(parameter: &str) -> Option<&str> {
    const OVERRIDABLE: [&str; 6] =
        ["cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"];
    parameter.strip_prefix("response-").filter(|name| OVERRIDABLE.contains(name))
}
