//! A certificate and its key, as text and ready for use.

use std::sync::Arc;

use rustls::{
    client::verify_server_name,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    server::ParsedCertificate,
    sign::CertifiedKey,
};
use serde::{Deserialize, Serialize};

/// A certificate with less than a fifth of its life left needs a person, though not earlier than this before its end.
const LONGEST_WARNING: u64 = 14 * 86_400;

#[expect(deprecated, reason = "it lacks post-quantum key exchange, but the provider that has it is a large C build")]
pub fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// It holds a secret, so it has no `Debug`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pem {
    pub chain: String,
    pub key: String,
}

/// In seconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    pub from: u64,
    pub until: u64,
}

impl Validity {
    pub(crate) fn lifetime(self) -> u64 {
        self.until.saturating_sub(self.from)
    }

    /// Of 90 days, this leaves 30 for sites to return and for mistakes to be corrected.
    pub(crate) fn renewal(self) -> u64 {
        self.until - self.lifetime() / 3
    }

    pub fn is_running_out(self, now: u64) -> bool {
        now + (self.lifetime() / 5).min(LONGEST_WARNING) >= self.until
    }
}

#[derive(Clone)]
pub(crate) struct Loaded {
    pub key: Arc<CertifiedKey>,
    pub validity: Validity,
}

impl Pem {
    pub(crate) fn load(&self) -> Result<Loaded, String> {
        let chain = CertificateDer::pem_slice_iter(self.chain.as_bytes()).collect::<Result<Vec<_>, _>>();
        let chain = chain.map_err(|error| format!("the chain is not PEM ({error})"))?;
        let first = chain.first().ok_or("the chain holds no certificate")?;
        let dates = x509_parser::parse_x509_certificate(first).map_err(|error| error.to_string())?.1.validity().clone();
        let [from, until] = [dates.not_before, dates.not_after].map(|date| date.timestamp().try_into().unwrap_or(0));
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes()).map_err(|_| "the key is not a key in PEM")?;
        let key = CertifiedKey::from_der(chain, key, &provider()).map_err(|error| error.to_string())?;
        Ok(Loaded { key: key.into(), validity: Validity { from, until } })
    }
}

impl Loaded {
    pub(crate) fn covers(&self, host: &str) -> bool {
        let parsed = self.key.end_entity_cert().and_then(ParsedCertificate::try_from);
        ServerName::try_from(host).is_ok_and(|name| parsed.is_ok_and(|it| verify_server_name(&it, &name).is_ok()))
    }
}
