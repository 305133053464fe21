//! The cluster's settings, its name and its certificates.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is set for the whole cluster. A key that is absent has its default.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterSettings(pub BTreeMap<String, String>);

/// A key with null goes back to its default, and one that is absent stays as it is.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SettingsChange(pub BTreeMap<String, Option<String>>);

/// Where the cluster's name leads, as one node sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Name {
    /// The DNS zone that the cluster answers for, if it has one.
    pub domain: Option<String>,
    pub addresses: Vec<PublicAddress>,
    /// Those that the settings name, and those that the parent zone names.
    pub name_servers: Vec<NameServer>,
    /// False if the parent zone could not be asked, and nothing is known of the delegation.
    pub delegation_checked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PublicAddress {
    /// As it stands in host names.
    pub site: String,
    pub address: String,
    /// The site's weight. At 0 it is never offered.
    pub line_mbit: u32,
    /// Whether an operator has set that weight, and so expects the site to be offered.
    pub line_is_set: bool,
    pub state: AddressState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AddressState {
    Serving,
    Unchecked,
    /// Its line is full.
    Congested,
    /// Port 443 does not answer from outside, or the site has no quorum.
    Down,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NameServer {
    pub host: String,
    pub in_settings: bool,
    pub in_parent_zone: bool,
    /// Where the parent zone says that it is.
    pub addresses: Vec<String>,
    /// Whether this cluster answers there.
    pub answers: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    /// A member's host name, `*.DOMAIN` for the cluster's own names, or the path of a file.
    pub name: String,
    /// Negative once it has expired. Absent if there is no certificate yet.
    pub seconds_left: Option<i64>,
    /// Whether it should have been renewed by now.
    pub running_out: bool,
    /// Why the last order failed, or why the file cannot be used.
    pub problem: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Renewal {
    /// Without one, the ACME account and every certificate are replaced.
    pub name: Option<String>,
}
