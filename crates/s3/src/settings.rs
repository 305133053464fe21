//! What an operator can set for one node, under `[s3]` in its settings. The cluster's settings add to it.

use cobble_certificates::FilePair;
use cobble_names::PublicPorts;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// With `s3.example.org` here, `BUCKET.s3.example.org` addresses a bucket.
    #[serde(deserialize_with = "domains")]
    pub domains: Vec<String>,
    /// With `web.example.org` here, `BUCKET.web.example.org` serves that bucket's website.
    #[serde(deserialize_with = "domains")]
    pub website_domains: Vec<String>,
    /// Whether the old signature is accepted. boto3 signs presigned URLs with it unless told otherwise.
    pub sigv2: bool,
    /// A client gets the first that covers the name it asks for.
    pub certificates: Vec<FilePair>,
    pub public_ports: PublicPorts,
}

/// Each must make a host name with a bucket before it, as `localhost` does.
fn domains<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<String>, D::Error> {
    let plain = |domain: String| match cobble_names::host(&format!("b.{domain}")) {
        Ok(host) => Ok(host["b.".len()..].into()),
        Err(_) => Err(D::Error::custom(format!("`{domain}` is not a domain: give it alone, as in s3.example.org"))),
    };
    Vec::deserialize(list)?.into_iter().map(plain).collect()
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            domains: Vec::new(),
            website_domains: Vec::new(),
            sigv2: true,
            certificates: Vec::new(),
            public_ports: PublicPorts::default(),
        }
    }
}

impl Settings {
    /// What is in force while nothing is set for the cluster.
    pub fn alone(&self) -> cobble_names::Settings {
        let (s3_domains, website_domains) = (self.domains.clone(), self.website_domains.clone());
        cobble_names::Settings { s3_domains, website_domains, sigv2: self.sigv2, ..Default::default() }
    }
}
