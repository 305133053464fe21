//! The calls of Amazon's IAM by which members manage their own keys, and see their usage. Beside them, in
//! the same form, are those that the members' page needs and Amazon does not have.
//!
//! Invariant: every call is about the signer's account. A name or an id in a request is looked for only within that, so
//! another account's gets the same answer as one that does not exist.

mod audit;
mod domains;
mod links;
mod sign_in;
mod user_name;

use std::ops::Deref;

use cobble_objects::{
    AccessKey, Account, AccountState, Error, Handle, KeyState, MAX_BUCKETS, MAX_KEYS, Manager, NewKey, Quota,
};
use data_encoding::HEXLOWER;
use hyper::StatusCode;
use quick_xml::escape::escape;

use crate::{
    admission::{COST_OF_ENTRY, COST_OF_LOOKUP, Payer},
    call::{Context, Query},
    dates::iso_date,
    error::{Refusal, Result},
    xml_text,
};

const NAMESPACE: &str = "https://iam.amazonaws.com/doc/2010-05-08/";

/// Each action, with the parameters that it takes.
type Actions = &'static [(&'static str, &'static [&'static str])];

/// A member proves who they are by a `Ticket` and a passkey's `Answer`, or by a `Verifier` and the provider's `Code`.
pub(crate) const UNSIGNED: Actions = &[
    ("BeginProviderSignIn", &["Verifier"]),
    ("BeginSignIn", &[]),
    ("GetInvitation", &["Invitation"]),
    ("GetPageOptions", &[]),
    ("Join", &["Invitation", "Ticket", "Answer", "Verifier", "Code"]),
    ("SignIn", &["Ticket", "Answer", "Verifier", "Code"]),
];

pub(crate) const SIGNED: Actions = &[
    ("CreateAccessKey", &["UserName"]),
    ("DeleteAccessKey", &["UserName", "AccessKeyId"]),
    ("GetAccessKeyLastUsed", &["AccessKeyId"]),
    ("GetAccountSummary", &[]),
    ("GetUser", &["UserName"]),
    ("ListAccessKeys", &["UserName", "Marker", "MaxItems"]),
    ("UpdateAccessKey", &["UserName", "AccessKeyId", "Status"]),
    ("AddDomain", &["Bucket", "Host"]),
    ("AddSignInMethod", &["Ticket", "Answer", "Verifier", "Code"]),
    ("BeginPasskey", &[]),
    ("CreateLink", &["Bucket", "Path", "Seconds"]),
    ("DeleteDomain", &["Bucket", "Host"]),
    ("DeleteLink", &["Id"]),
    ("DeleteSignInMethod", &["Id"]),
    ("ListDomains", &["Bucket"]),
    ("ListLinks", &[]),
    ("ListSignInMethods", &[]),
    ("SignOut", &[]),
];

/// The action that a request names, if all its parameters are understood.
pub(crate) fn identify(actions: Actions, parameters: &Query) -> Result<&'static str> {
    let Some(&(action, known)) = actions.iter().find(|(name, _)| parameters.get("Action") == Some(name)) else {
        let message = format!("The only actions are {}.", Vec::from_iter(actions.iter().map(|it| it.0)).join(", "));
        return Err(Refusal::custom(StatusCode::BAD_REQUEST, "InvalidAction", message));
    };
    let names: Vec<_> = parameters.pairs().map(|(name, _)| name).collect();
    let is_known = |name: &&str| known.contains(name) || matches!(*name, "Action" | "Version");
    if !names.iter().all(is_known) || !names.is_sorted_by(|a, b| a < b) {
        return Err(invalid(format!("{action} takes only these parameters, each once: {}", known.join(", "))));
    }
    Ok(action)
}

/// The body of the answer to a request that nobody has signed.
pub(crate) async fn serve_stranger(context: &Context, payer: &Payer, parameters: &Query) -> Result<String> {
    let (action, caller) = (identify(UNSIGNED, parameters)?, Caller { context, payer, parameters });
    let result = match action {
        "BeginProviderSignIn" => caller.begin_at_provider().await?,
        "BeginSignIn" => caller.begin_sign_in().await?,
        "GetInvitation" => caller.invitation().await?,
        "GetPageOptions" => caller.options(),
        "Join" => caller.join().await?,
        _ => caller.sign_in().await?,
    };
    Ok(answer(action, &result))
}

fn answer(action: &str, result: &str) -> String {
    format!("<{action}Response xmlns=\"{NAMESPACE}\"><{action}Result>{result}</{action}Result></{action}Response>")
}

/// The body of the answer to a request that `signer` has signed.
pub(crate) async fn serve(context: &Context, payer: &Payer, signer: &str, parameters: &Query) -> Result<String> {
    let action = identify(SIGNED, parameters)?;
    context.charge_for_account(payer, signer).await?;
    let account = context.objects.current_account(Account::id_of(signer).unwrap_or_default()).await.map_err(refuse)?;
    let signer = account.any_key(signer, context.objects.known_times().later());
    let signer = &signer.ok_or_else(|| refuse(Error::NoSuchAccount))?;
    // The lookup may have waited for a line to come back.
    let works = account.state == AccountState::Active && signer.state == KeyState::Active;
    require!(works, InvalidAccessKeyId, "This access key was revoked or switched off, or its account suspended.");
    require!(!signer.is_link() || action == "ListLinks", AccessDenied, "A shared link can only read its files.");
    let user = parameters.get("UserName").map(|name| user_name::parse(&account, name)).transpose()?.flatten();
    let call = Call { caller: Caller { context, payer, parameters }, account: &account, signer };
    let result = match action {
        "CreateAccessKey" => call.create(user.unwrap_or_else(|| NewKey::named(&account.name))).await?,
        "DeleteAccessKey" => call.delete().await?,
        "GetAccessKeyLastUsed" => call.last_used().await?,
        "GetAccountSummary" => call.summary().await?,
        "GetUser" => call.user(),
        "ListAccessKeys" => call.list(user)?,
        "AddDomain" => call.add_domain().await?,
        "AddSignInMethod" => call.add_method().await?,
        "BeginPasskey" => call.begin_method().await?,
        "CreateLink" => call.create_link().await?,
        "DeleteDomain" => call.remove_domain().await?,
        "DeleteLink" => call.end_link().await?,
        "DeleteSignInMethod" => call.remove_method().await?,
        "ListDomains" => call.domains().await?,
        "ListLinks" => call.links().await?,
        "ListSignInMethods" => call.methods()?,
        "SignOut" => call.sign_out().await?,
        _ => call.update().await?,
    };
    Ok(answer(action, &result))
}

/// The body of a refusal, as IAM's clients expect it.
pub(crate) fn error_body(refusal: &Refusal) -> String {
    let code = match refusal.0.code().as_str() {
        "InvalidAccessKeyId" => "InvalidClientTokenId",
        "SlowDown" => "Throttling",
        code => code,
    };
    let culprit = if refusal.status().is_server_error() { "Receiver" } else { "Sender" };
    let error = elements([("Type", culprit), ("Code", code), ("Message", refusal.0.message().unwrap_or(code))]);
    format!("<ErrorResponse xmlns=\"{NAMESPACE}\"><Error>{error}</Error></ErrorResponse>")
}

fn elements<const N: usize>(elements: [(&str, &str); N]) -> String {
    let printable = |text: &str| text.replace(|char| !xml_text::can_write(char), "\u{fffd}");
    elements.map(|(name, text)| format!("<{name}>{}</{name}>", escape(printable(text)))).concat()
}

fn members(items: impl Iterator<Item = String>) -> String {
    items.map(|item| format!("<member>{item}</member>")).collect()
}

fn invalid(message: impl Into<String>) -> Refusal {
    Refusal::custom(StatusCode::BAD_REQUEST, "ValidationError", message.into())
}

fn no_such_entity(message: impl Into<String>) -> Refusal {
    Refusal::custom(StatusCode::NOT_FOUND, "NoSuchEntity", message.into())
}

fn refuse(error: Error) -> Refusal {
    match error {
        Error::NoSuchAccessKey => no_such_entity("Your account has no such key."),
        Error::NoSuchAccount => refusal!(InvalidAccessKeyId, "This access key was deleted."),
        Error::BadKey(message) => invalid(message),
        error => error.into(),
    }
}

/// A request, signed or not.
struct Caller<'a> {
    context: &'a Context,
    payer: &'a Payer,
    parameters: &'a Query,
}

impl Caller<'_> {
    fn get(&self, name: &str) -> Result<&str> {
        self.parameters.get(name).ok_or_else(|| invalid(format!("Give the parameter {name}.")))
    }

    fn handle(&self) -> Result<Handle> {
        let bytes = HEXLOWER.decode(self.get("Id")?.as_bytes()).unwrap_or_default();
        bytes.try_into().map_err(|_| invalid("Give an Id from the list."))
    }
}

struct Call<'a> {
    caller: Caller<'a>,
    /// As it is now, by quorum.
    account: &'a Account,
    signer: &'a AccessKey,
}

impl<'a> Deref for Call<'a> {
    type Target = Caller<'a>;

    fn deref(&self) -> &Caller<'a> {
        &self.caller
    }
}

impl Call<'_> {
    /// A key that may not manage the others sees only itself.
    fn visible(&self) -> impl Iterator<Item = &AccessKey> {
        self.account.keys.iter().filter(|key| self.signer.may_manage() || key.id == self.signer.id)
    }

    fn named_key(&self) -> Result<&AccessKey> {
        let id = self.parameters.get("AccessKeyId").ok_or_else(|| invalid("Give an AccessKeyId."))?;
        self.visible().find(|key| self.account.shown_id(&key.id) == id).ok_or_else(|| refuse(Error::NoSuchAccessKey))
    }

    /// The change judges the signer again. This spares the cluster the attempts of keys that can never make one.
    fn manager(&self) -> Result<Manager<'_>> {
        if self.signer.may_manage() {
            Ok(Manager::Member(&self.signer.id))
        } else {
            Err(Error::MayNotManageKeys.into())
        }
    }

    fn describe(&self, key: &AccessKey) -> String {
        elements([
            ("UserName", &user_name::render(self.account, key)),
            ("AccessKeyId", self.account.shown_id(&key.id)),
            ("Status", if key.works_at(self.context.objects.known_times().later()) { "Active" } else { "Inactive" }),
            ("CreateDate", &iso_date(key.created)),
        ])
    }

    async fn create(&self, new: NewKey) -> Result<String> {
        if new.expires.is_some_and(|expires| expires <= self.context.objects.now()) {
            return Err(invalid("Give until= a day after today."));
        }
        self.signer.check_trade_is_recent(self.context.objects.known_times().later()).map_err(refuse)?;
        let key = self.context.objects.add_key(&self.account.id, self.manager()?, new).await.map_err(refuse)?;
        Ok(format!("<AccessKey>{}{}</AccessKey>", self.describe(&key), elements([("SecretAccessKey", &key.secret)])))
    }

    async fn update(&self) -> Result<String> {
        let state = match self.parameters.get("Status") {
            Some("Active") => KeyState::Active,
            Some("Inactive") => KeyState::Inactive,
            _ => return Err(invalid("The Status is Active or Inactive.")),
        };
        let manager = self.manager()?;
        self.context.objects.set_key_state(&self.named_key()?.id, manager, state).await.map_err(refuse)?;
        Ok(String::new())
    }

    async fn delete(&self) -> Result<String> {
        let manager = self.manager()?;
        self.context.objects.delete_key(&self.named_key()?.id, manager).await.map_err(refuse)?;
        Ok(String::new())
    }

    fn list(&self, like: Option<NewKey>) -> Result<String> {
        let limit = self.parameters.get("MaxItems").map_or(Ok(usize::MAX), str::parse).ok().filter(|&limit| limit > 0);
        let limit = limit.ok_or_else(|| invalid("MaxItems is at least 1."))?;
        let place = |key: &AccessKey| format!("{:020}{}", key.created.micros(), key.id);
        let mut keys: Vec<_> =
            self.visible().filter(|key| like.as_ref().is_none_or(|it| it.name == key.name)).collect();
        keys.retain(|key| Some(&*place(key)) >= self.parameters.get("Marker"));
        keys.sort_by_key(|key| place(key));
        let page = members(keys.iter().take(limit).map(|key| self.describe(key)));
        let more = match keys.get(limit) {
            Some(next) => elements([("IsTruncated", "true"), ("Marker", &place(next))]),
            None => elements([("IsTruncated", "false")]),
        };
        Ok(format!("<AccessKeyMetadata>{page}</AccessKeyMetadata>{more}"))
    }

    async fn last_used(&self) -> Result<String> {
        let key = self.named_key()?;
        let used = match self.context.objects.last_uses(&self.account.id).await?.get(&key.id) {
            Some(&day) => elements([("LastUsedDate", &iso_date(day)), ("ServiceName", "s3"), ("Region", "us-east-1")]),
            None => elements([("ServiceName", "N/A"), ("Region", "N/A")]),
        };
        let user = elements([("UserName", &user_name::render(self.account, key))]);
        Ok(format!("{user}<AccessKeyLastUsed>{used}</AccessKeyLastUsed>"))
    }

    fn user(&self) -> String {
        let Account { id, name, created, .. } = self.account;
        let (arn, created) = (format!("arn:aws:iam::{id}:root"), iso_date(*created));
        let user = [("Path", "/"), ("UserName", name), ("UserId", id), ("Arn", &arn), ("CreateDate", &created)];
        format!("<User>{}</User>", elements(user))
    }

    /// Amazon's map has a count and a quota for each of its own things. This one has ours.
    async fn summary(&self) -> Result<String> {
        let covers_all = self.signer.scope.only.is_empty() && self.signer.scope.permits().is_none();
        require!(covers_all, AccessDenied, "This key does not cover all the account's buckets.");
        let Context { objects, admission, .. } = self.context;
        let buckets = objects.known_buckets_of(&self.account.id).await?;
        let shards: usize = buckets.iter().map(|bucket| bucket.all_shards().count()).sum();
        admission.owe(self.payer, shards as u64 * COST_OF_LOOKUP);
        let census =
            objects.listed_usage_of(&buckets, |entries| admission.owe(self.payer, entries * COST_OF_ENTRY)).await?;
        let (usage, Quota { bytes, objects: most }) = (census.usage, self.account.quota);
        let counts = [
            ("Bytes", Some(usage.bytes)),
            ("MetadataBytes", Some(usage.metadata)),
            ("BytesQuota", bytes),
            ("Objects", Some(usage.objects)),
            ("UnfinishedUploads", Some(usage.uploads)),
            ("ObjectsQuota", most),
            ("UsageIsABound", (!census.is_exact()).then_some(1)),
            ("UsageIsDisputed", census.is_disputed.then_some(1)),
            ("Buckets", Some(buckets.len() as u64)),
            ("BucketsQuota", Some(MAX_BUCKETS as u64)),
            ("AccessKeysPerUserQuota", Some(MAX_KEYS as u64)),
        ];
        let entry = |(name, count): (_, Option<u64>)| {
            Some(format!("<entry>{}</entry>", elements([("key", name), ("value", &count?.to_string())])))
        };
        Ok(format!("<SummaryMap>{}</SummaryMap>", counts.into_iter().filter_map(entry).collect::<String>()))
    }
}
