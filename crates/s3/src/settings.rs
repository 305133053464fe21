//! What an operator can set for one node, under `[s3]` in its settings. The cluster's settings add to it.

use cobble_certificates::FilePair;
use cobble_names::PublicPorts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// With `s3.example.org` here, `BUCKET.s3.example.org` addresses a bucket. Paths work under any host name.
    pub domains: Vec<String>,
    /// With `web.example.org` here, `BUCKET.web.example.org` serves that bucket's website.
    pub website_domains: Vec<String>,
    /// Whether the old signature is accepted. boto3 signs presigned URLs with it unless told otherwise.
    pub sigv2: bool,
    /// A client gets the first that covers the name it asks for.
    pub certificates: Vec<FilePair>,
    pub public_ports: PublicPorts,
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
