//! **Signatures**: a keyed hash of a manifest, by which the passphrase shows that nobody else has changed a run.
//!
//! Invariant: a run is signed only if what it takes over was signed, is older than signatures, or an operator vouches for it.

use bytes::Bytes;
use cobble_import::Fault;

use crate::{
    Export, Manifest, Result,
    accounts::{SALT, stretch},
    aside,
    files::with_hash,
    format::hash,
};

pub(crate) const SIGNATURES: &str = "signatures";
const UNSIGNED: &str =
    "was not signed with this passphrase: it has been changed, or goes back to a run with --no-accounts";

pub(crate) struct Signer {
    salt: [u8; SALT],
    key: [u8; 32],
}

/// Rivals for one run's number have names of their own.
pub(crate) fn signature_name(manifest: &Manifest) -> String {
    format!("{SIGNATURES}/{:06}-{}", manifest.run, &hash(&with_hash(manifest))[..16])
}

impl Signer {
    pub(crate) async fn new(passphrase: &str, salt: [u8; SALT]) -> Result<Self> {
        let passphrase = passphrase.to_owned();
        let key = move || blake3::derive_key("Cobble export signature", &stretch(&passphrase, &salt));
        aside(move || Ok(Self { salt, key: key() })).await
    }

    fn signature_of(&self, manifest: &Manifest) -> Bytes {
        [&self.salt[..], blake3::keyed_hash(&self.key, &with_hash(manifest)).as_bytes()].concat().into()
    }

    /// It comes before the manifest. Says whether the store has kept it.
    pub(crate) async fn sign(&self, export: &Export, manifest: &Manifest) -> Result<bool> {
        let (name, signature) = (signature_name(manifest), self.signature_of(manifest));
        export.shelf.put(&name, signature.clone(), false).await?;
        Ok(export.shelf.get(&name, None).await? == Some(signature))
    }
}

impl Export {
    /// Whether a run or a checkpoint was signed with this passphrase, or has accounts from before runs were signed.
    pub(crate) async fn is_genuine(&self, manifest: &Manifest, passphrase: &str) -> Result<bool> {
        if let Some(found) = self.shelf.get(&signature_name(manifest), None).await?
            && let Some(&salt) = found.first_chunk()
            // Hashes compare in constant time.
            && blake3::hash(&Signer::new(passphrase, salt).await?.signature_of(manifest)) == blake3::hash(&found)
        {
            return Ok(true);
        }
        let Some(accounts) = &manifest.accounts else { return Ok(false) };
        match self.decrypt(accounts, passphrase).await {
            Err(Fault::Unfit(_)) => Ok(false),
            opened => Ok(!opened?.demands_signature),
        }
    }

    pub async fn require_signature(&self, manifest: &Manifest, passphrase: &str) -> Result<()> {
        if self.is_genuine(manifest, passphrase).await? {
            return Ok(());
        }
        let advice = "if you trust it, restore it with --unsigned, or export with --adopt to sign the next run";
        Err(Fault::Refused(format!("run {} {UNSIGNED}; {advice}", manifest.run)))
    }
}
