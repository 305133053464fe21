//! The name and the certificates in the API's terms. Nothing here sends a packet.

use std::{collections::BTreeSet, sync::Arc};

use cobble_certificates::{Certificates, Status, Validity};
use cobble_model::format::digest_of;
use cobble_names::{Condition, Endpoint, Names};

use crate::api::{AddressState, Certificate, Name, NameServer, PublicAddress};

/// What members meet first.
pub struct Front {
    pub names: Arc<Names>,
    pub certificates: Arc<Certificates>,
}

impl Front {
    /// As of the last checks.
    pub(crate) fn name(&self) -> Name {
        let (settings, delegation) = (self.names.settings(), self.names.delegation());
        if settings.domain.is_none() {
            return Name::default();
        }
        let address = |endpoint: &Endpoint| PublicAddress {
            site: endpoint.site.clone(),
            address: endpoint.address.to_string(),
            line_mbit: endpoint.weight,
            line_is_set: settings.sites.get(&endpoint.site).is_some_and(|site| site.line_mbit.is_some()),
            state: match endpoint.condition {
                Condition::Good => AddressState::Serving,
                Condition::Unchecked => AddressState::Unchecked,
                Condition::Congested => AddressState::Congested,
                Condition::Down => AddressState::Down,
            },
        };
        let delegates = || delegation.iter().flatten();
        let hosts: BTreeSet<_> = settings.name_servers.iter().chain(delegates().map(|it| &it.host)).collect();
        let name_server = |host: &String| {
            let delegate = delegates().find(|it| it.host == *host);
            NameServer {
                host: host.clone(),
                in_settings: settings.name_servers.contains(host),
                in_parent_zone: delegate.is_some(),
                addresses: delegate.iter().flat_map(|it| &it.addresses).map(ToString::to_string).collect(),
                answers: delegate.is_some_and(|it| it.answers),
            }
        };
        Name {
            domain: settings.domain.clone(),
            addresses: self.names.endpoints().iter().map(address).collect(),
            name_servers: hosts.into_iter().map(name_server).collect(),
            delegation_checked: delegation.is_some(),
        }
    }

    pub(crate) fn files(&self) -> Vec<Certificate> {
        let files = self.certificates.files().into_iter();
        files.map(|file| self.certificate(file.chain.display().to_string(), file.validity, file.problem)).collect()
    }

    /// Of those that the cluster has ordered, the few most likely to need a person.
    pub(crate) fn notable(&self) -> Vec<Certificate> {
        self.describe(self.certificates.summary().notable)
    }

    pub(crate) fn describe(&self, statuses: Vec<Status>) -> Vec<Certificate> {
        statuses.into_iter().map(|status| self.certificate(status.name, status.validity, status.problem)).collect()
    }

    fn certificate(&self, name: String, validity: Option<Validity>, problem: Option<String>) -> Certificate {
        let now = self.certificates.now();
        let seconds_left = validity.map(|validity| validity.until.cast_signed() - now.cast_signed());
        Certificate { name, seconds_left, running_out: validity.is_some_and(|it| it.is_running_out(now)), problem }
    }

    /// Equal on nodes that treat a request alike.
    pub(crate) fn settings_digest(&self) -> u32 {
        let settings = self.names.settings();
        let has_files = !self.certificates.files().is_empty();
        digest_of(&(&settings.s3_domains, &settings.website_domains, settings.sigv2, has_files)) as u32
    }
}
