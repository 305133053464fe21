//! A node's identity: an Ed25519 key pair, whose public half is its [`NodeId`].

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use cobble_model::NodeId;
use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use ed25519_dalek::SigningKey;

#[derive(Clone)]
pub struct NodeKey(pub(crate) SigningKey);

impl NodeKey {
    pub fn generate() -> Self {
        Self::from_secret(crate::chance::random())
    }

    pub fn from_secret(secret: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&secret))
    }

    pub fn load(path: &Path) -> io::Result<Self> {
        let secret = HEX.decode(fs::read(path)?.trim_ascii()).ok().and_then(|bytes| bytes.try_into().ok());
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a node key is 64 hexadecimal digits");
        secret.map(Self::from_secret).ok_or_else(malformed)
    }

    /// Writes a new file that only its owner can read. An existing key is never overwritten.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", HEX.encode(self.0.as_bytes()))?;
        file.sync_all()
    }

    pub fn id(&self) -> NodeId {
        NodeId(self.0.verifying_key().to_bytes())
    }
}
