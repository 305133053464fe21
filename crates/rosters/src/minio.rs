//! What `mc admin cluster iam export` writes: a zip of JSON files.
//!
//! A user becomes an account, and their service accounts its other keys. A key's scope is what the policies of the user and their
//! groups allow, within the key's own policy.
//!
//! Invariant: every file must be there and be read whole, since any of them may hold a Deny.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cobble_objects::{OldAccount, OldKey, Permits, Scope};
use jiff::Timestamp;
use rawzip::{CompressionMethod, ZipArchive};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{Member, Members, key_list::end_at, policy::Policy};

pub(crate) const FILES: [&str; 6] =
    ["users.json", "svcaccts.json", "policies.json", "groups.json", "user_mappings.json", "group_mappings.json"];
/// Of each file. 100,000 service accounts with policies of their own take about half.
const MAX_BYTES: u64 = 256 << 20;
const ADVICE: &str = "make it with `mc admin cluster iam export`";

type Files = BTreeMap<&'static str, Vec<u8>>;

#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Status {
    #[serde(rename = "enabled", alias = "on")]
    On,
    #[serde(rename = "disabled", alias = "off")]
    Off,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct User {
    secret_key: String,
    status: Status,
}

#[derive(Deserialize)]
struct Group {
    status: Status,
    members: Option<Vec<String>>,
}

#[derive(Deserialize)]
struct Mapping {
    /// Names, with commas between them.
    policy: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ServiceAccount {
    parent: String,
    secret_key: String,
    status: Status,
    name: Option<String>,
    /// 1970, or the year 1, for never. Before April 2024 MinIO exported neither this nor `claims`.
    expiration: Option<Time>,
    groups: Option<Vec<String>>,
    session_policy: Option<Policy>,
    claims: Option<Claims>,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Time(Timestamp);

impl TryFrom<String> for Time {
    type Error = jiff::Error;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

#[derive(Deserialize)]
struct Claims {
    #[serde(rename = "sa-policy")]
    kind_of_policy: Option<String>,
}

fn unzip(bytes: &[u8]) -> Result<Files> {
    let archive =
        ZipArchive::from_slice(bytes).map_err(|_| anyhow!("it is no zip file, or not all of one: {ADVICE}"))?;
    let (mut entries, mut files) = (archive.entries(), Files::new());
    while let Some(header) = entries.next_entry().context("its list of files is damaged")? {
        let path = header.file_path();
        let last = path.as_ref().rsplit(|byte| b"/\\".contains(byte)).next();
        let Some(name) = FILES.into_iter().find(|name| Some(name.as_bytes()) == last) else { continue };
        let read = || {
            let (entry, mut text) = (archive.get_entry(header.wayfinder())?, Vec::new());
            let plain: Box<dyn Read> = match header.compression_method() {
                CompressionMethod::STORE => Box::new(entry.data()),
                CompressionMethod::DEFLATE => Box::new(flate2::bufread::DeflateDecoder::new(entry.data())),
                _ => bail!("only Deflate can be unpacked"),
            };
            ensure!(header.uncompressed_size_hint() <= MAX_BYTES, "it has over 256 MiB");
            entry.verifying_reader(plain).take(MAX_BYTES + 1).read_to_end(&mut text)?;
            Ok(text)
        };
        ensure!(!files.contains_key(name), "it has {name} twice: {ADVICE}");
        files.insert(name, read().with_context(|| format!("{name} in it cannot be read"))?);
    }
    Ok(files)
}

fn parse<T: DeserializeOwned>(files: &Files, name: &str) -> Result<BTreeMap<String, T>> {
    let text = files.get(name).with_context(|| format!("it has no {name}: {ADVICE}"))?;
    let mut reader = serde_json::Deserializer::from_slice(text);
    let (path, error) = match serde_path_to_error::deserialize::<_, Option<_>>(&mut reader) {
        Ok(read) => match reader.end() {
            Ok(()) => return Ok(read.unwrap_or_default()),
            Err(error) => ("its end".into(), error),
        },
        Err(error) => (format!("{:?}", error.path().to_string()), error.into_inner()),
    };
    let (place, said) = (format!("line {} column {}", error.line(), error.column()), error.to_string());
    // Any other message may quote a value, which may be a secret.
    let is_safe =
        !error.is_data() || ["missing field", "unknown field", "duplicate field"].iter().any(|it| said.starts_with(it));
    let cause = if is_safe { said } else { format!("MinIO writes no such value, at {place}") };
    bail!("{name} cannot be read at {path} ({cause}): {ADVICE}")
}

struct Export {
    policies: BTreeMap<String, Policy>,
    groups: BTreeMap<String, Group>,
    of_users: BTreeMap<String, Mapping>,
    of_groups: BTreeMap<String, Mapping>,
}

/// What some policies say together.
#[derive(Clone, Default)]
struct Allowance {
    permits: Permits,
    has_a_denial: bool,
}

impl Allowance {
    fn add(&mut self, policy: &Policy, title: &str, user: &str, losses: &mut BTreeSet<String>) {
        self.has_a_denial |= policy.has_a_denial();
        policy.add_to(&mut self.permits, user, |loss| _ = losses.insert(format!("{title}: {loss}")));
    }

    fn fit(mut self, losses: &mut BTreeSet<String>) -> Self {
        losses.extend(
            self.permits.fit().into_iter().map(|it| format!("{it} is left out, since a key has no room for more")),
        );
        self
    }

    fn within(&self, other: &Self, losses: &mut BTreeSet<String>) -> Self {
        let has_a_denial = self.has_a_denial || other.has_a_denial;
        Self { permits: self.permits.within(&other.permits), has_a_denial }.fit(losses)
    }

    /// Only an unlimited key makes more keys.
    fn into_scope(self) -> Scope {
        if self.permits.is_everything() && !self.has_a_denial {
            Scope::default()
        } else {
            Scope::permitting(self.permits)
        }
    }
}

impl Export {
    /// Adds the policies of these groups and of the user to `allowance`.
    fn allowance(
        &self,
        mut allowance: Allowance,
        user: &str,
        groups: &[&str],
        losses: &mut BTreeSet<String>,
    ) -> Allowance {
        if let Some(off) = groups.iter().find(|&&it| self.groups.get(it).is_some_and(|it| it.status == Status::Off)) {
            losses.insert(format!("MinIO refuses everything to members of the disabled group {off}"));
            return Allowance::default();
        }
        let mappings = groups.iter().filter_map(|&it| self.of_groups.get(it)).chain(self.of_users.get(user));
        let names = mappings.flat_map(|it| it.policy.split(',')).map(str::trim).filter(|it| !it.is_empty());
        for name in BTreeSet::from_iter(names) {
            match self.policies.get(name) {
                Some(policy) => allowance.add(policy, &format!("policy {name}"), user, losses),
                None => _ = losses.insert(format!("policy {name} is not in the export")),
            }
        }
        allowance.fit(losses)
    }

    fn key(&self, id: String, key: ServiceAccount, parent: &Allowance, losses: &mut BTreeSet<String>) -> OldKey {
        let mut allowance = parent.clone();
        // The groups that a key carries may have denials, which its parent's lack.
        let groups = Vec::from_iter(key.groups.iter().flatten().map(String::as_str));
        if !groups.is_empty() {
            allowance = allowance.within(&self.allowance(parent.clone(), &key.parent, &groups, losses), losses);
        }
        let inherits = match key.claims {
            Some(claims) => claims.kind_of_policy.is_some_and(|it| it == "inherited-policy"),
            None => key.session_policy.is_none(),
        };
        if key.expiration.is_none() {
            losses.insert(format!("this MinIO exports no end of key {id}; if it has one, use `cobble key expire`"));
        }
        let policy = key.session_policy.filter(|it| !it.is_empty());
        if policy.is_some() || !inherits {
            let (mut own, title) = (Allowance::default(), format!("the policy of key {id}"));
            match &policy {
                Some(policy) => own.add(policy, &title, &key.parent, losses),
                None => _ = losses.insert(format!("{title} is not in the export")),
            }
            allowance = allowance.within(&own.fit(losses), losses);
        }
        OldKey {
            name: key.name.filter(|it| !it.is_empty()).unwrap_or_else(|| id.clone()),
            id,
            secret: key.secret_key,
            expires: key.expiration.map(|it| it.0).filter(|it| it.as_second() > 0).map(end_at),
            is_off: key.status == Status::Off,
            scope: allowance.into_scope(),
        }
    }
}

/// `root` is the name of MinIO's root user, whom the export has only as the parent of service accounts.
pub fn read(zip: &[u8], root: Option<&str>) -> Result<Members> {
    read_files(&unzip(zip)?, root)
}

pub(crate) fn read_files(files: &Files, root: Option<&str>) -> Result<Members> {
    let [users, keys, policies, groups, of_users, of_groups] = FILES;
    let (users, keys) = (parse::<User>(files, users)?, parse::<ServiceAccount>(files, keys)?);
    let export = Export {
        policies: parse(files, policies)?,
        groups: parse(files, groups)?,
        of_users: parse(files, of_users)?,
        of_groups: parse(files, of_groups)?,
    };
    let (mut groups_of, mut keys_of) = (BTreeMap::<&str, Vec<&str>>::new(), BTreeMap::<String, Vec<_>>::new());
    for (name, group) in &export.groups {
        group.members.iter().flatten().for_each(|member| groups_of.entry(member).or_default().push(name));
    }
    let mut members = Members::default();
    for (id, key) in keys {
        if users.contains_key(&key.parent) || root == Some(&*key.parent) {
            keys_of.entry(key.parent.clone()).or_default().push((id, key));
        } else {
            let advice = "if that is the root user, name it with --root; a user of LDAP or OpenID needs a plain list";
            members.skipped.push((id, format!("its parent {} is no user in the export: {advice}", key.parent)));
        }
    }
    ensure!(
        root.is_none_or(|it| !users.contains_key(it)),
        "--root names an ordinary user, whose policies hold: leave it out"
    );
    let root = root.filter(|&it| keys_of.contains_key(it)).map(|name| (name.to_owned(), None));
    for (name, user) in users.into_iter().map(|(name, user)| (name, Some(user))).chain(root) {
        let (mut losses, groups) = (BTreeSet::new(), groups_of.get(&*name).map_or(&[][..], Vec::as_slice));
        let allowance = match user {
            Some(_) => export.allowance(Allowance::default(), &name, groups, &mut losses),
            None => Allowance { permits: Permits::everything(), has_a_denial: false },
        };
        let others = keys_of.remove(&name).into_iter().flatten();
        let mut keys = Vec::from_iter(others.map(|(id, key)| export.key(id, key, &allowance, &mut losses)));
        // If there is no room for all, those that will work longest get it.
        keys.sort_by_key(|key| (key.is_off, key.expires.map(std::cmp::Reverse)));
        let is_suspended = user.as_ref().is_some_and(|it| it.status == Status::Off);
        if let Some(User { secret_key: secret, .. }) = user {
            let (id, scope) = (name.clone(), allowance.clone().into_scope());
            keys.insert(0, OldKey { name: id.clone(), id, secret, scope, ..OldKey::default() });
        }
        let account = OldAccount { name, is_suspended, claims: allowance.permits, keys };
        members.accounts.push(Member { account, losses: losses.into_iter().collect() });
    }
    Ok(members)
}
