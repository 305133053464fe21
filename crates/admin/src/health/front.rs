//! What is wrong with the name, the certificates or the nodes' S3 settings, and what to do about it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    api::{AddressState, Certificate, Finding, Name, NodeStatus, Severity, Vitals},
    words::{about, counted, listed, short},
};

fn finding(severity: Severity, name: impl Into<String>, problem: String, advice: impl Into<String>) -> Finding {
    Finding { name: name.into(), severity, problem, advice: advice.into() }
}

impl Name {
    /// The sites that answers may name.
    pub(crate) fn offered(&self) -> BTreeSet<&str> {
        let usable = self.addresses.iter().filter(|it| it.line_mbit > 0 && it.state != AddressState::Down);
        usable.map(|it| &*it.site).collect()
    }
}

/// `is_up` says whether a site's nodes answer. One that is away has a finding of its own.
pub(crate) fn of_addresses(name: &Name, is_up: impl Fn(&str) -> bool) -> Vec<Finding> {
    let Some(domain) = &name.domain else { return Vec::new() };
    let forward = "Have the router forward TCP port 443 to a node, and look in that node's log for `cannot listen`.";
    let (offered, mut found) = (name.offered(), Vec::new());
    if offered.len() < 2 {
        let severity = if offered.is_empty() { Severity::Critical } else { Severity::Warning };
        let problem = format!("s3.{domain} leads to {} that members can reach.", counted(offered.len(), "site"));
        found.push(finding(severity, "few_sites_offered", problem, format!("See `cobble name`. {forward}")));
    }
    let expected = name.addresses.iter().filter(|it| it.line_is_set && it.line_mbit > 0 && is_up(&it.site));
    for (site, address) in expected.map(|it| (&*it.site, &it.address)).collect::<BTreeMap<_, _>>() {
        if !offered.contains(site) {
            let problem = format!("Members are not sent to {site}, which does not serve on port 443 of {address}.");
            found.push(finding(Severity::Warning, format!("site_not_offered:{site}"), problem, forward));
        }
    }
    found
}

pub(crate) fn of_delegation(name: &Name) -> Vec<Finding> {
    let Some(domain) = name.domain.as_ref().filter(|_| name.delegation_checked) else { return Vec::new() };
    let working = name.name_servers.iter().filter(|it| it.answers).count();
    // With one left, the next site that drops out may take the name with it.
    let severity = if working < 2 { Severity::Critical } else { Severity::Warning };
    let mut found = Vec::new();
    for server in &name.name_servers {
        let host = &server.host;
        let (problem, advice) = if !server.in_parent_zone {
            (format!("The parent zone does not delegate {domain} to {host}."), "Add an NS record for it there.")
        } else if server.addresses.is_empty() {
            (format!("The name server {host} has no address."), "Give it an A record, or glue at the registrar.")
        } else if !server.answers {
            (
                format!(
                    "{domain} is delegated to {host} at {}, where this cluster does not answer.",
                    listed(&server.addresses)
                ),
                "Compare that address with `cobble name`, and have the router there forward UDP and TCP port 53.",
            )
        } else if !server.in_settings {
            (format!("{domain} is delegated to {host}, which the settings leave out."), "Add it to `name_servers`.")
        } else {
            continue;
        };
        found.push(finding(severity, format!("wrong_delegation:{host}"), problem, advice));
    }
    if found.is_empty() && working < 2 {
        let problem = format!("{domain} is delegated to {}.", counted(working, "name server"));
        let advice = "Name three at different sites, both in `name_servers` and in the parent zone.";
        found.push(finding(severity, "wrong_delegation", problem, advice));
    }
    found
}

fn trouble(certificate: &Certificate) -> Option<String> {
    let why = certificate.problem.as_ref().map(|problem| format!(" ({problem})")).unwrap_or_default();
    match certificate.seconds_left {
        Some(left) if left < 0 => Some(format!("expired {} ago{why}", about(left.unsigned_abs()))),
        Some(left) if certificate.running_out => Some(format!("expires in {}{why}", about(left.unsigned_abs()))),
        Some(_) => certificate.problem.is_some().then(|| format!("cannot be renewed{why}")),
        None => certificate.problem.is_some().then(|| format!("is missing{why}")),
    }
}

/// `problem` is why the authority could not be used at all.
pub(crate) fn of_ordered(certificates: &[Certificate], problem: Option<&str>) -> Vec<Finding> {
    let of_one = |certificate: &Certificate| {
        let (name, is_own) = (&certificate.name, certificate.name.starts_with('*'));
        let is_urgent = is_own && (certificate.running_out || certificate.seconds_left.is_none());
        let cause =
            if is_own { "the delegation is right" } else { "its DNS leads to the cluster and port 80 is forwarded" };
        Some(finding(
            if is_urgent { Severity::Critical } else { Severity::Warning },
            format!("certificate:{name}"),
            format!("The certificate for {name} {}.", trouble(certificate)?),
            format!(
                "Check that `acme_email` is set and {cause}, then run `cobble certificate renew '{name}'`. \
                 `cobble certificate list` shows any others."
            ),
        ))
    };
    let of_authority = problem.map(|problem| {
        let advice = "The nodes keep trying. Check `acme_directory`, and that they can reach it.";
        finding(Severity::Warning, "acme_failing", format!("No certificate can be ordered: {problem}."), advice)
    });
    certificates.iter().filter_map(of_one).chain(of_authority).collect()
}

pub(crate) fn of_nodes(nodes: &[NodeStatus], vitals: &BTreeMap<String, Vitals>) -> Vec<Finding> {
    let (mut by_settings, mut files) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (node, vitals) in nodes.iter().filter_map(|node| Some((node, vitals.get(&node.id)?))) {
        let who = format!("{} in {}", short(&node.id), node.site);
        by_settings.entry(vitals.s3_settings).or_default().push(who.clone());
        for (file, trouble) in vitals.certificate_files.iter().filter_map(|file| Some((file, trouble(file)?))) {
            files.entry(&file.name).or_insert((trouble, Vec::new())).1.push(who.clone());
        }
    }
    let of_file = |(path, (trouble, nodes)): (&String, (String, Vec<String>))| {
        let problem = format!("The certificate {path} on {} {trouble}.", listed(nodes));
        let advice = "Put a good one and its key there, as PEM files that the node may read. It needs no restart.";
        finding(Severity::Critical, format!("certificate_file:{path}"), problem, advice)
    };
    let mut found: Vec<_> = files.into_iter().map(of_file).collect();
    let mut groups: Vec<_> = by_settings.into_values().collect();
    groups.sort_by_key(Vec::len);
    if groups.pop().is_some() && !groups.is_empty() {
        let problem = format!("The S3 settings of {} differ from those of the other nodes.", listed(groups.concat()));
        let advice = "Take [s3] out of their cobble.toml, and set it once for all with `cobble settings set`.";
        found.push(finding(Severity::Warning, "s3_settings_differ", problem, advice));
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::NameServer;

    fn names(findings: Vec<Finding>) -> Vec<(String, Severity)> {
        findings.into_iter().map(|finding| (finding.name, finding.severity)).collect()
    }

    #[test]
    fn a_wrong_delegation_is_critical_once_one_name_server_is_left() {
        let found = |answers: &[bool]| {
            let server = |(n, &answers): (u8, _)| NameServer {
                host: n.to_string(),
                in_settings: true,
                in_parent_zone: true,
                addresses: vec!["192.0.2.1".into()],
                answers,
            };
            let (domain, name_servers) = (Some("example.org".into()), (0..).zip(answers).map(server).collect());
            names(of_delegation(&Name { domain, name_servers, delegation_checked: true, addresses: Vec::new() }))
        };
        assert_eq!(found(&[true, true]), []);
        assert_eq!(found(&[true, true, false]), [("wrong_delegation:2".into(), Severity::Warning)]);
        assert_eq!(found(&[true, false]), [("wrong_delegation:1".into(), Severity::Critical)]);
        assert_eq!(found(&[true]), [("wrong_delegation".into(), Severity::Critical)]);
    }

    #[test]
    fn only_the_clusters_own_certificate_is_critical() {
        let ending = |name: &str, running_out| Certificate {
            name: name.into(),
            seconds_left: Some(9),
            running_out,
            problem: None,
        };
        let found = names(of_ordered(&[ending("*.a", true), ending("b", true), ending("c", false)], None));
        assert_eq!(
            found,
            [("certificate:*.a".into(), Severity::Critical), ("certificate:b".into(), Severity::Warning)]
        );
    }
}
