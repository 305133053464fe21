//! WebAuthn. The library's state of a ceremony travels with the browser as a **ticket**, sealed and dated by the cluster.
//!
//! Invariant: the challenge of a sign-in is a hash of its whole ticket. So not even a thief who has the seal's key can give an
//! old answer a new date.

use std::{fmt::Display, num::NonZeroU32};

use cobble_names::{PageUrl, Settings};
use cobble_objects::{AccessKey, Account, CHALLENGE_LASTS, Credential, Date, Objects, SignInMethod, short_hash};
use data_encoding::BASE64URL_NOPAD;
use serde_json::{Value, json};
use webauthn_rp::{
    AuthenticatedCredential, DiscoverableAuthenticationServerState, DiscoverableCredentialRequestOptions,
    PublicKeyCredentialCreationOptions, Registration, RegistrationServerState,
    bin::{Decode, Encode},
    request::{
        AsciiDomain, BackupReq, PublicKeyCredentialDescriptor, RpId,
        auth::{AuthenticationVerificationOptions, SignatureCounterEnforcement},
        register::{CredProtect, RegistrationVerificationOptions, UserHandle},
    },
    response::{
        AuthTransports, CredentialId,
        auth::DiscoverableAuthentication,
        register::{DynamicState, StaticState},
    },
};

use crate::{Error, Result};

/// A passkey's user handle is its account's id.
const USER: usize = 20;
/// Every node keeps it. A usual passkey takes under a hundred bytes.
const MAX_STORED: usize = 1024;
const SIGNING_IN: &str = "sign in";

pub struct Challenge {
    /// For `navigator.credentials`, in WebAuthn's JSON.
    pub options: String,
    /// To be sent back with the answer.
    pub ticket: String,
}

/// For one request.
pub struct Passkeys<'a> {
    objects: &'a Objects,
    page: &'a PageUrl,
    party: RpId,
    seal: Seal,
}

struct Seal {
    key: [u8; 32],
    now: Date,
}

/// The challenge of the sign-in with this ticket. The library's own random one is only a nonce within the ticket.
fn challenge_of(ticket: &str) -> [u8; 16] {
    short_hash(ticket.as_bytes())
}

fn refused(reason: impl Display) -> Error {
    Error::Refused(format!("the passkey was not accepted: {reason}"))
}

/// What an account's record keeps of a passkey. The flags and the key are in the library's own encoding.
struct Stored<'a> {
    flags: [u8; 7],
    id: &'a [u8],
    key: &'a [u8],
}

impl<'a> Stored<'a> {
    fn of(method: &'a SignInMethod) -> Option<Self> {
        let Credential::Passkey { verifier, .. } = &method.credential else { return None };
        let (&flags, rest) = verifier.split_first_chunk()?;
        let (&length, rest) = rest.split_first_chunk()?;
        let (id, key) = rest.split_at_checked(u16::from_be_bytes(length).into())?;
        Some(Self { flags, id, key })
    }

    fn credential(&self) -> Result<Credential> {
        let verifier = [&self.flags[..], &(self.id.len() as u16).to_be_bytes(), self.id, self.key].concat();
        let is_small = verifier.len() <= MAX_STORED;
        is_small.then(|| Credential::Passkey { id: id_of(self.id), verifier }).ok_or_else(|| refused("it is too large"))
    }
}

impl Seal {
    fn tag(&self, purpose: &str, dated: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.key, &[purpose.as_bytes(), b"\0", dated].concat())
    }

    fn close(&self, purpose: &str, state: &[u8]) -> String {
        let dated = [&self.now.micros().to_be_bytes(), state].concat();
        BASE64URL_NOPAD.encode(&[self.tag(purpose, &dated).as_bytes(), &dated[..]].concat())
    }

    fn open(&self, purpose: &str, ticket: &str) -> Result<Vec<u8>> {
        let bytes = BASE64URL_NOPAD.decode(ticket.as_bytes()).unwrap_or_default();
        // Hashes compare in constant time.
        let sealed = bytes.split_first_chunk::<32>().filter(|(tag, dated)| self.tag(purpose, dated) == **tag);
        let is_recent =
            |time: [u8; 8]| Date::from_micros(u64::from_be_bytes(time)).abs_diff(self.now) < CHALLENGE_LASTS;
        let state = sealed.and_then(|(_, dated)| dated.split_first_chunk()).filter(|(time, _)| is_recent(**time));
        state.map(|(_, state)| state.to_vec()).ok_or_else(|| refused("it took too long; try again"))
    }
}

impl<'a> Passkeys<'a> {
    pub async fn new(objects: &'a Objects, settings: &'a Settings) -> Result<Self> {
        let page = settings.page_url.as_ref().ok_or(Error::NotSetUp("page_url"))?;
        let party = RpId::Domain(AsciiDomain::try_from(page.host.clone()).map_err(refused)?);
        let seal = Seal { key: objects.seal_of_challenges().await?, now: objects.times().await?.earlier() };
        Ok(Self { objects, page, party, seal })
    }

    /// The library would judge its timeout by this machine's clock. So it is given none, and the ticket's date counts.
    fn challenge(ticket: String, mut options: Value) -> Challenge {
        options["timeout"] = json!(CHALLENGE_LASTS.as_secs() * 1000 / 2);
        Challenge { options: options.to_string(), ticket }
    }

    /// A device that has one of the passkeys among `kept` makes none, since the new one would overwrite it.
    pub fn begin_making(&self, account: &Account, kept: &[SignInMethod]) -> Result<Challenge> {
        let user = UserHandle::from(<[u8; USER]>::try_from(account.id.as_bytes()).map_err(refused)?);
        let mut options = PublicKeyCredentialCreationOptions::first_passkey_with_blank_user_info(&self.party, &user);
        let ids = kept.iter().filter_map(|it| CredentialId::<Vec<u8>>::decode(Stored::of(it)?.id.to_vec()).ok());
        let describe = |id| PublicKeyCredentialDescriptor { id, transports: AuthTransports::NONE };
        options.exclude_credentials = ids.map(describe).collect();
        // Phones would refuse to promise that extension. Every answer must have a verified user all the same.
        (options.timeout, options.extensions.cred_protect) = (NonZeroU32::MAX, CredProtect::None);
        let (state, options) = options.start_ceremony().map_err(refused)?;
        let mut options = json!(options);
        // They are only labels, and the library would refuse a name that has a space.
        (options["user"]["name"], options["user"]["displayName"]) = (json!(account.name), json!(account.name));
        Ok(Self::challenge(self.seal.close(&account.id, &state.encode().map_err(refused)?), options))
    }

    pub fn finish_making(&self, account: &str, ticket: &str, answer: &str) -> Result<Credential> {
        let state = RegistrationServerState::<USER>::decode(&self.seal.open(account, ticket)?).map_err(refused)?;
        let answer = Registration::from_json_relaxed(answer.as_bytes()).map_err(refused)?;
        let options = RegistrationVerificationOptions::<&str, &str> {
            allowed_origins: &[&self.page.origin],
            error_on_unsolicited_extensions: false,
            ..Default::default()
        };
        let made = state.verify(&self.party, &answer, &options).map_err(refused)?;
        let (Ok(flags), Ok(key)) = (made.dynamic_state().encode(), made.static_state().encode());
        Stored { flags, id: made.id().as_ref(), key: &key }.credential()
    }

    /// It names no account: the browser offers the passkeys that it has.
    pub fn begin_sign_in(&self) -> Result<Challenge> {
        let mut options = DiscoverableCredentialRequestOptions::passkey(&self.party);
        options.0.timeout = NonZeroU32::MAX;
        let (state, options) = options.start_ceremony().map_err(refused)?;
        let (ticket, mut options) = (self.seal.close(SIGNING_IN, &state.encode().map_err(refused)?), json!(options));
        options["challenge"] = json!(BASE64URL_NOPAD.encode(&challenge_of(&ticket)));
        Ok(Self::challenge(ticket, options))
    }

    /// It takes one lookup of an account, and writes only once the answer has proved good.
    pub async fn finish_sign_in(&self, ticket: &str, answer: &str) -> Result<AccessKey> {
        let unknown = || refused("no account has it any more; ask an operator for a link");
        let (sealed, challenge) = (self.seal.open(SIGNING_IN, ticket)?, challenge_of(ticket));
        // The library's encoding of this state begins with its challenge.
        let state = [&challenge, sealed.get(challenge.len()..).unwrap_or_default()].concat();
        let state = DiscoverableAuthenticationServerState::decode(&state).map_err(refused)?;
        let answer = DiscoverableAuthentication::<USER>::from_json_relaxed(answer.as_bytes()).map_err(refused)?;
        let (user, id) = (answer.response().user_handle(), id_of(answer.raw_id().as_ref()));
        let account = match self.objects.current_account(&String::from_utf8_lossy(user.as_ref())).await {
            Err(cobble_objects::Error::NoSuchAccount) => return Err(unknown()),
            found => found?,
        };
        let Stored { flags, key, .. } = account.method(&id).and_then(Stored::of).ok_or_else(unknown)?;
        let (flags, key) = (DynamicState::decode(flags).map_err(refused)?, StaticState::decode(key).map_err(refused)?);
        let mut passkey = AuthenticatedCredential::new(answer.raw_id(), user, key, flags).map_err(refused)?;
        let options = AuthenticationVerificationOptions::<&str, &str> {
            allowed_origins: &[&self.page.origin],
            error_on_unsolicited_extensions: false,
            // Following either would change the account's record at each sign-in, and synced passkeys do not count.
            backup_requirement: Some(BackupReq::None),
            sig_counter_enforcement: SignatureCounterEnforcement::Ignore,
            ..Default::default()
        };
        state.verify(&self.party, &answer, &mut passkey, &options).map_err(refused)?;
        Ok(self.objects.sign_in_once(&account, &id, challenge).await?)
    }
}

/// A member chooses a passkey's id, so it must never give the hash of an identity at the provider.
fn id_of(passkey: &[u8]) -> [u8; 16] {
    short_hash(&[b"passkey\0", passkey].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members' records hold these bytes, so a release of the library must go on reading them.
    #[test]
    fn a_stored_passkey_is_read_as_it_was_written() {
        use webauthn_rp::response::register::CompressedPubKey::{Ed25519, P256, Rsa};
        let read = |parts: &[&[u8]]| StaticState::decode(&parts.concat()).unwrap().credential_public_key;
        assert!(matches!(read(&[&[0], &[7; 32], &[0, 0]]), Ed25519(key) if key.into_inner() == [7; 32]));
        assert!(matches!(read(&[&[1], &[7; 32], &[1, 0, 0]]), P256(key) if key.into_parts() == ([7; 32], true)));
        assert!(matches!(read(&[&[3, 0, 1], &[255; 256], &[1, 0, 1, 0, 0, 0]]), Rsa(key) if key.e() == 65537));
        let flags = DynamicState::decode([1, 2, 5, 0, 0, 0, 1]).unwrap();
        assert_eq!((flags.user_verified, flags.sign_count), (true, 5));
    }

    #[test]
    fn a_ticket_opens_only_unchanged_in_time_and_for_its_purpose() {
        let seal = Seal { key: [1; 32], now: Date::from_seconds(1 << 30) };
        let ticket = seal.close("ada", b"state");
        let later = Seal { now: seal.now + CHALLENGE_LASTS / 2, ..seal };
        assert_eq!(later.open("ada", &ticket).unwrap(), b"state");
        assert_ne!(challenge_of(&later.close("ada", b"state")), challenge_of(&ticket), "an answer fits only one date");
        assert!(Seal { now: seal.now + CHALLENGE_LASTS, ..seal }.open("ada", &ticket).is_err());
        assert!(Seal { key: [2; 32], ..seal }.open("ada", &ticket).is_err());
        assert!(seal.open("bob", &ticket).is_err());
        for (place, letter) in ticket.char_indices() {
            let (before, after) = (&ticket[..place], &ticket[place + 1..]);
            let changed = format!("{before}{}{after}", if letter == 'A' { 'B' } else { 'A' });
            assert!(seal.open("ada", &changed).is_err() && seal.open("ada", before).is_err());
        }
    }
}
