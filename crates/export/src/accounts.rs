//! The part of an export that has secrets: every account with its keys, and the cluster's settings. It is encrypted as a whole.
//!
//! Argon2id makes a key of the passphrase and a random salt, and ChaCha20-Poly1305 uses that key once.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use argon2::{Algorithm, Argon2, Params, Version};
use bytes::Bytes;
use cobble_import::{Error, Fault, Reporter};
use cobble_objects::{Account, AccountState, Date, Objects, Quota, Restored};
use data_encoding::BASE64;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::{
    Export, Manifest, Result, aside,
    files::damaged,
    format::Stored,
    run::{Run, needs_adoption},
};

pub(crate) const SALT: usize = 16;
/// KiB, passes and lanes, as RFC 9106 advises where memory is short. The format fixes them.
const COST: (u32, u32, u32) = (64 << 10, 3, 4);
const LEAST_PASSPHRASE: usize = 8;
/// Each takes a dozen trips. The node decides how many spread at a time.
const AT_ONCE: usize = 64;

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Members {
    pub settings: BTreeMap<String, String>,
    default_quota: Quota,
    accounts: Vec<SavedAccount>,
    /// The ids of accounts that have been deleted.
    #[serde(default)]
    deleted: BTreeSet<String>,
    /// Whether a line break follows the JSON. Nobody without the passphrase can take that away, as they could a signature.
    #[serde(skip)]
    pub(crate) demands_signature: bool,
}

/// A restore reads only the record. The rest is for those who move to another kind of store.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedAccount {
    id: String,
    name: String,
    /// Those that work.
    keys: Vec<PlainKey>,
    /// As the cluster stores it, in base 64.
    record: String,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlainKey {
    access_key_id: String,
    secret_access_key: String,
    /// Whether it has a scope or an end.
    is_limited: bool,
}

/// What a run does about accounts that the last one has, and of which the cluster has no record.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LostAccounts {
    Refuse,
    /// With the settings and the default quota, unless the cluster has its own.
    Keep,
    Drop,
}

/// What a restore of accounts has done, or would do.
#[derive(Default)]
pub struct Restoration {
    pub new: u64,
    pub unchanged: u64,
    /// Each is an account's name and a cause. Here a change in this cluster stands.
    pub kept: Vec<(String, String)>,
    /// Here something was open that the export has closed.
    pub closed: Vec<(String, String)>,
    /// Here something is not as it was, and needs an operator.
    pub flawed: Vec<(String, String)>,
}

pub(crate) fn stretch(passphrase: &str, salt: &[u8]) -> [u8; 32] {
    let (params, mut key) = (Params::new(COST.0, COST.1, COST.2, None).expect("they are in range"), [0; 32]);
    let argon2 = Argon2::new(Algorithm::Argon2id, Version::V0x13, params);
    // Keyboards differ in how they write an accent.
    let passphrase = icu_normalizer::ComposingNormalizerBorrowed::new_nfc().normalize(passphrase);
    argon2.hash_password_into(passphrase.as_bytes(), salt, &mut key).expect("the lengths are in range");
    key
}

fn key_of(passphrase: &str, salt: &[u8]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &stretch(passphrase, salt)).expect("it has 32 bytes"))
}

fn seal(passphrase: &str, mut text: Vec<u8>) -> Bytes {
    let (salt, nonce) = (rand::random::<[u8; SALT]>(), Nonce::assume_unique_for_key([0; 12]));
    key_of(passphrase, &salt).seal_in_place_append_tag(nonce, Aad::empty(), &mut text).expect("it is under 256 GB");
    [&salt[..], &text].concat().into()
}

fn unseal<'a>(passphrase: &str, sealed: &'a mut [u8]) -> Option<&'a mut [u8]> {
    let (salt, text) = sealed.split_at_mut_checked(SALT)?;
    key_of(passphrase, salt).open_in_place(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), text).ok()
}

impl Members {
    /// As this node knows them.
    pub(crate) async fn gather(
        objects: Arc<Objects>,
        settings: BTreeMap<String, String>,
        quota: Quota,
    ) -> Result<Self> {
        let now = objects.now();
        let save = move |account: Account| {
            let keys = account.keys.iter().filter(|key| key.works_at(now) && account.state == AccountState::Active);
            let keys = keys.map(|key| PlainKey {
                access_key_id: account.shown_id(&key.id).into(),
                secret_access_key: key.secret.clone(),
                is_limited: !key.scope.is_unlimited() || key.expires.is_some(),
            });
            let (keys, record) = (keys.collect(), BASE64.encode(&account.to_saved()));
            SavedAccount { id: account.id, name: account.name, keys, record }
        };
        aside(move || {
            let (accounts, deleted) =
                (objects.accounts().map(save).collect(), BTreeSet::from_iter(objects.deleted_accounts()));
            Ok(Self { settings, default_quota: quota, accounts, deleted, demands_signature: true })
        })
        .await
    }

    /// Adds what `earlier` knows to be deleted, and those of its accounts that have been since. Returns its others that the cluster lacks.
    async fn note_deletions(&mut self, earlier: &Self, run: &Run) -> Result<Vec<SavedAccount>, Error> {
        let live = HashSet::<String>::from_iter(self.accounts.iter().map(|it| it.id.clone()));
        self.deleted.extend(earlier.deleted.iter().filter(|id| !live.contains(*id)).cloned());
        let missing = earlier.accounts.iter().filter(|it| !live.contains(&it.id) && !self.deleted.contains(&it.id));
        let look = |account: SavedAccount| async move {
            let is_deleted = || async { Ok(run.objects.has_deleted_account(&account.id).await?) };
            Box::pin(run.reporter.patiently(is_deleted)).await.map(|it| (account.clone(), it))
        };
        let (mut found, mut lost) =
            (stream::iter(Vec::from_iter(missing.cloned())).map(look).buffered(AT_ONCE), Vec::new());
        while let Some((account, is_deleted)) = found.try_next().await? {
            if is_deleted {
                self.deleted.insert(account.id);
            } else {
                lost.push(account);
            }
        }
        Ok(lost)
    }

    pub fn count(&self) -> usize {
        self.accounts.len()
    }

    /// Makes the accounts that this cluster has never had, and sets the default quota if it has none. For another cluster's run, which
    /// `began` then, it also closes what is closed there. In the run's own cluster, all that differs is newer.
    pub fn restore<'a>(
        &'a self,
        objects: &'a Objects,
        began: Option<Date>,
        is_dry_run: bool,
    ) -> BoxFuture<'a, Result<Restoration, Error>> {
        Box::pin(async move {
            let (reporter, mut done) = (&Reporter::new(mpsc::channel(1).0), Restoration::default());
            if !is_dry_run
                && self.default_quota != Quota::default()
                && objects.default_quota().await? == Quota::default()
            {
                objects.set_default_quota(self.default_quota).await?;
            }
            let restore = |index: usize| async move {
                let SavedAccount { name, record, .. } = &self.accounts[index];
                let record = BASE64.decode(record.as_bytes()).unwrap_or_default();
                let restore = || async {
                    let saved = Account::from_saved(&record)?;
                    let restored = objects.restore_account(&saved, is_dry_run).await?;
                    let closed = match began.filter(|_| !matches!(restored, Restored::New(_))) {
                        Some(began) => objects.close_account((&saved.id, Some(&saved)), began, is_dry_run).await?,
                        None => Vec::new(),
                    };
                    Ok((restored, closed))
                };
                (name.clone(), Box::pin(reporter.patiently(restore)).await)
            };
            let mut outcomes = stream::iter(0..self.accounts.len()).map(restore).buffered(AT_ONCE);
            while let Some((name, outcome)) = outcomes.next().await {
                match outcome {
                    Ok((_, closed)) if !closed.is_empty() => done.closed.extend(closed),
                    Ok((Restored::New(flaws), _)) => {
                        done.new += 1;
                        done.flawed.extend(flaws.into_iter().map(|flaw| (name.clone(), flaw)));
                    }
                    Ok((Restored::Same, _)) => done.unchanged += 1,
                    Ok((Restored::Kept(cause), _)) => done.kept.push((name, cause.into())),
                    Err(error @ Error::Cluster(cobble_objects::Error::Cluster(_))) => return Err(error),
                    Err(error) => done.flawed.push((name, format!("it was not restored: {error}"))),
                }
            }
            if let Some(began) = began {
                for id in self.deleted.iter().filter(|id| objects.known_account(id).is_some()) {
                    let close = || async { Ok(objects.close_account((id, None), began, is_dry_run).await?) };
                    done.closed.extend(Box::pin(reporter.patiently(close)).await?);
                }
            }
            Ok(done)
        })
    }
}

impl Export {
    pub(crate) async fn decrypt(&self, stored: &Stored, passphrase: &str) -> Result<Members> {
        let pieces: Vec<Bytes> = self.read(stored).try_collect().await?;
        let (passphrase, name) = (passphrase.to_owned(), stored.pack.path(0));
        aside(move || {
            let mut sealed = pieces.concat();
            // Its hash is right, so it is not damaged.
            let text =
                unseal(&passphrase, &mut sealed).ok_or(Fault::Refused("this is not the export's passphrase".into()))?;
            let members = serde_json::from_slice(text).map_err(|_| damaged(&name, "does not hold accounts"))?;
            Ok(Members { demands_signature: text.ends_with(b"\n"), ..members })
        })
        .await
    }

    pub async fn members(&self, manifest: &Manifest, passphrase: &str) -> Result<Members> {
        let none = || Fault::Refused("this export has no accounts; give `import buckets` an --owner".into());
        self.decrypt(manifest.accounts.as_ref().ok_or_else(none)?, passphrase).await
    }

    /// It refuses another passphrase than that of the `earlier` ones, since a slip would otherwise show only in a restore.
    pub(crate) async fn write_members(
        &self,
        (mut members, passphrase): (Members, String),
        (earlier, lost): (Option<&Stored>, LostAccounts),
        run: &Run,
    ) -> Result<Stored, Error> {
        if let Some(earlier) = earlier {
            match self.decrypt(earlier, &passphrase).await {
                Ok(held) => {
                    let missing = members.note_deletions(&held, run).await?;
                    if lost == LostAccounts::Refuse && !missing.is_empty() {
                        return Err(needs_adoption("this cluster has no record of some of its accounts").into());
                    } else if lost == LostAccounts::Keep {
                        members.accounts.extend(missing);
                        members.settings = held.settings.clone().into_iter().chain(members.settings).collect();
                        if members.default_quota == Quota::default() {
                            members.default_quota = held.default_quota;
                        }
                    }
                    if held == members {
                        return Ok(earlier.clone());
                    }
                }
                Err(Fault::Unfit(_)) => {}
                Err(fault) => return Err(fault.into()),
            }
        }
        if passphrase.chars().count() < LEAST_PASSPHRASE {
            return Err(Fault::Refused(format!("give a passphrase of at least {LEAST_PASSPHRASE} characters")).into());
        }
        let text = move || serde_json::to_string(&members).expect("its keys are strings") + "\n";
        let sealed = aside(move || Ok(seal(&passphrase, text().into())));
        Ok(self.write_pack(run.namer.next(), stream::iter([sealed.await])).await?)
    }
}
