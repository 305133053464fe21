//! The settings that belong to the whole cluster. They are set once, on any node, and take effect with no restart.
//!
//! They are stored as the text that the operator gave, so a node keeps, and passes over, a key of a later release.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    str::FromStr,
    time::Duration,
};

use cobble_cluster::{Tuning, delays};
use cobble_model::Site;
use deunicode::deunicode;

/// Keys and their values, as `cobble settings` shows them.
pub type Stored = BTreeMap<String, String>;

const LETS_ENCRYPT: &str = "https://acme-v02.api.letsencrypt.org/directory";
/// The weight of a site whose line nobody has stated.
const DEFAULT_LINE_MBIT: u32 = 50;
/// Leaves room for the name of a bucket, of up to 63 letters, and the label that follows it.
const MAX_DOMAIN: usize = 180;
const MAX_LABEL: usize = 63;
const MAX_LINE: usize = 200;
/// Room for a root certificate.
const MAX_VALUE: usize = 8 << 10;
/// Members are told that their addresses are kept no longer.
const CHANGES_KEPT_FOR: Duration = Duration::from_hours(7 * 24);

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// The DNS zone that is delegated to the cluster. With one, a single name leads members to a live site, and leaves a
    /// lost one within seconds. It is off since the zone must be bought and delegated, and the routers must forward
    /// ports. Set it once they do. `journal/decisions/one-name.md` has the times.
    pub domain: Option<String>,
    /// The hosts that its parent zone delegates it to.
    pub name_servers: Vec<String>,
    /// With `s3.example.org` here, `BUCKET.s3.example.org` addresses a bucket.
    pub s3_domains: Vec<String>,
    /// With `web.example.org` here, `BUCKET.web.example.org` serves that bucket's website.
    pub website_domains: Vec<String>,
    pub sigv2: bool,
    /// Those that end TLS. Only their `X-Forwarded-Proto` satisfies a policy's `aws:SecureTransport`.
    pub tls_proxies: Vec<IpAddr>,
    /// Whether nodes listen on ports 80 and 443, and spread those connections over the site's nodes. What that gains
    /// was not measured. It is off since another program may need those ports, and a domain turns it on. Turn it on by
    /// hand if your own DNS leads to the sites. See `journal/decisions/one-name.md`, "Behind the router".
    pub public_ports: bool,
    /// Sends plain HTTP on the public ports to HTTPS, so that visitors end up encrypted. It gains no speed: from 150 ms
    /// away a first request took 1,231 ms in place of 927 (`journal/decisions/one-name.md`). It is off since it needs a
    /// certificate, and most S3 tools do not follow it. Turn it on once `certificate list` shows one.
    pub redirect_to_https: bool,
    /// With one, the cluster gets and renews its own certificates, which spares operators work that was not measured. It
    /// is off since it agrees to an authority's terms, and needs a name that leads here. Set it once that does. See
    /// `journal/decisions/certificates.md`.
    pub acme_email: Option<String>,
    pub acme_directory: String,
    /// In PEM, for an authority whose own server has no public certificate.
    pub acme_root: Option<String>,
    /// By their names as they stand in host names.
    pub sites: BTreeMap<String, SiteSettings>,
    /// Where invitations lead, and the one origin at which passkeys and the provider work.
    pub page_url: Option<PageUrl>,
    pub provider: ProviderSettings,
    /// For the proofs of members' domains, in place of the machine's own.
    pub resolver: Option<SocketAddr>,
    pub mail: MailSettings,
    /// With one, a node posts every lasting finding there. It is off since only operators can name an address. Set it
    /// if they share a chat. See `journal/decisions/operating.md`.
    pub webhook: Option<String>,
    pub webhook_delay: Option<Duration>,
    /// How long each gateway keeps its log of changes. At zero it keeps none.
    pub keep_changes_for: Duration,
}

/// The server through which sites' contacts get e-mail. The admin API, which sends it, also checks these values.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MailSettings {
    pub url: Option<String>,
    pub from: Option<String>,
    pub user: Option<String>,
    pub password: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PageUrl {
    /// As a browser writes it.
    pub origin: String,
    pub host: String,
}

/// The collective's OpenID Connect provider.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ProviderSettings {
    pub issuer: Option<String>,
    pub client_id: Option<String>,
    pub client_secret: Option<String>,
    /// In PEM, for one that has no public certificate.
    pub root: Option<String>,
    /// Gives everybody whom it knows an account, which spares operators the invitations. It is off since some providers
    /// know the whole world. Turn it on if yours knows only members. See `journal/decisions/signing-in.md`.
    pub signs_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SiteSettings {
    /// What its line can send. At 0 the site is never offered.
    pub line_mbit: Option<u32>,
    /// Where members reach it, if not where its nodes' packets come from.
    pub addresses: Vec<Ipv4Addr>,
    /// Who looks after it, in words for `doctor`.
    pub contact: Option<String>,
    /// With either, that person hears of a dead node or disk within 15 minutes. They are off since only operators can name
    /// an address. Set one for every site. See `journal/decisions/contacts.md`.
    pub email: Option<String>,
    pub ntfy: Option<String>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot set `{key}`: {reason}")]
pub struct InvalidSetting {
    pub(crate) key: String,
    pub(crate) reason: String,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            domain: None,
            name_servers: Vec::new(),
            s3_domains: Vec::new(),
            website_domains: Vec::new(),
            sigv2: true,
            tls_proxies: Vec::new(),
            public_ports: false,
            redirect_to_https: false,
            acme_email: None,
            acme_directory: LETS_ENCRYPT.into(),
            acme_root: None,
            sites: BTreeMap::new(),
            page_url: None,
            provider: ProviderSettings::default(),
            resolver: None,
            mail: MailSettings::default(),
            webhook: None,
            webhook_delay: None,
            keep_changes_for: CHANGES_KEPT_FOR,
        }
    }
}

impl Settings {
    /// What is in force on a node whose own file says `self`. Lists add up, and either side can turn SigV2 off.
    pub(crate) fn with(mut self, stored: &Stored) -> Self {
        for (key, value) in stored {
            let _ = self.set(key, value);
        }
        if let Some(domain) = &self.domain {
            self.s3_domains.push(format!("s3.{domain}"));
            self.website_domains.push(format!("web.{domain}"));
            self.public_ports = true;
            self.page_url = self.page_url.or_else(|| page_url(&format!("https://s3.{domain}")).ok());
        }
        for list in [&mut self.s3_domains, &mut self.website_domains] {
            list.sort();
            list.dedup();
        }
        self
    }

    pub(crate) fn check(key: &str, value: &str) -> Result<(), InvalidSetting> {
        Self::default().set(key, value).map_err(|reason| InvalidSetting { key: key.into(), reason })
    }

    fn set(&mut self, key: &str, value: &str) -> Result<(), String> {
        let value = insist(value, value.len() <= MAX_VALUE, "the value is too long")?;
        let flag = || parse::<bool>(&value, "true or false");
        let https = || insist(&value, value.starts_with("https://"), "give an https:// URL");
        let root = || {
            let is_public_pem = value.contains("BEGIN CERTIFICATE") && !value.contains("PRIVATE KEY");
            insist(&value, is_public_pem, &format!("give a certificate in PEM, as in {key}=\"$(cat root.pem)\""))
        };
        match key {
            "domain" => self.domain = Some(host(&value)?),
            "name_servers" => self.name_servers = list(&value, host)?,
            "s3_domains" => self.s3_domains.extend(list(&value, host)?),
            "website_domains" => self.website_domains.extend(list(&value, host)?),
            "sigv2" => self.sigv2 &= flag()?,
            "tls_proxies" => self.tls_proxies = list(&value, |word| parse(word, "an IP address"))?,
            "public_ports" => self.public_ports = flag()?,
            "redirect_to_https" => self.redirect_to_https = flag()?,
            "acme_email" => self.acme_email = Some(insist(&value, value.contains('@'), "give an e-mail address")?),
            "acme_directory" => self.acme_directory = https()?,
            "acme_root" => self.acme_root = Some(root()?),
            "page_url" => self.page_url = Some(page_url(&value)?),
            "oidc_issuer" => self.provider.issuer = Some(https()?),
            "oidc_client_id" => self.provider.client_id = Some(value),
            "oidc_client_secret" => self.provider.client_secret = Some(value),
            "oidc_root" => self.provider.root = Some(root()?),
            "oidc_sign_up" => self.provider.signs_up = flag()?,
            "smtp_url" => self.mail.url = Some(value),
            "smtp_from" => self.mail.from = Some(value),
            "smtp_user" => self.mail.user = Some(value),
            "smtp_password" => self.mail.password = Some(value),
            "resolver" => self.resolver = Some(parse(&value, "an address with its port, such as 192.0.2.1:53")?),
            "webhook" => self.webhook = Some(value),
            "webhook_delay" => self.webhook_delay = Some(delays::parse_from(Duration::ZERO, &value)?),
            "keep_changes_for" if value == "off" => self.keep_changes_for = Duration::ZERO,
            "keep_changes_for" => {
                let is_fit = |time: &Duration| (Duration::from_secs(1)..=CHANGES_KEPT_FOR).contains(time);
                self.keep_changes_for = Some(delays::parse(&value)?).filter(is_fit).ok_or("give 1s to 7d, or off")?;
            }
            _ => {
                // The cluster's own crate reads these.
                if let Some(outcome) = Tuning::default().set_delay(key, &value) {
                    return outcome;
                }
                let unknown = "there is no such setting; `cobble settings --help` lists them";
                let (site, what) = key.strip_prefix("site.").and_then(|rest| rest.rsplit_once('.')).ok_or(unknown)?;
                // Which of the two it goes by depends on the other sites' names.
                for label in [label(site), plain_label(&deunicode(site))] {
                    let site = self.sites.entry(label).or_default();
                    match what {
                        "line_mbit" => site.line_mbit = Some(parse(&value, "a whole number")?),
                        "addresses" => site.addresses = list(&value, |word| parse(word, "an IPv4 address"))?,
                        "contact" => site.contact = Some(one_line(&value)?),
                        "email" => site.email = Some(value.clone()),
                        "ntfy" => site.ntfy = Some(value.clone()),
                        _ => return Err(unknown.into()),
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether members or resolvers reach the cluster itself by this host name, which is in lower case.
    pub(crate) fn is_own_host(&self, host: &str) -> bool {
        let of_sites = self.domain.iter().flat_map(|domain| [format!("site.{domain}"), format!("ns.{domain}")]);
        let mut own = self.s3_domains.iter().chain(&self.website_domains).cloned().chain(of_sites);
        own.any(|domain| is_within(host, &domain))
            || self.name_servers.iter().any(|server| server == host)
            || self.page_url.as_ref().is_some_and(|page| page.host == host)
    }

    pub(crate) fn weight_of(&self, site: &str) -> u32 {
        self.sites.get(site).and_then(|site| site.line_mbit).unwrap_or(DEFAULT_LINE_MBIT)
    }
}

/// Whether the host is this domain, or lies under it.
pub(crate) fn is_within(host: &str, domain: &str) -> bool {
    let dotted = |name: &str| format!(".{}", name.trim_end_matches('.').to_ascii_lowercase());
    dotted(host).ends_with(&dotted(domain))
}

/// A site's name as it stands in host names. A name without any of the letters `a` to `z` is transliterated.
pub(crate) fn label(site: &str) -> String {
    let has_a_plain_letter = site.contains(|letter: char| letter.is_ascii_alphabetic());
    if has_a_plain_letter { plain_label(site) } else { plain_label(&deunicode(site)) }
}

/// The same, but it is transliterated too if it would otherwise have the label of another site.
pub(crate) fn label_among(site: &str, sites: impl FnOnce() -> Vec<Site>) -> String {
    let own = label(site);
    let is_shared = !site.is_ascii() && sites().iter().any(|other| &*other.0 != site && label(&other.0) == own);
    if is_shared { plain_label(&deunicode(site)) } else { own }
}

fn plain_label(site: &str) -> String {
    let plain = |letter: char| if letter.is_ascii_alphanumeric() { letter.to_ascii_lowercase() } else { '-' };
    site.chars().map(plain).take(MAX_LABEL).collect::<String>().trim_matches('-').to_owned()
}

fn insist(value: &str, holds: bool, advice: &str) -> Result<String, String> {
    if holds { Ok(value.to_owned()) } else { Err(advice.to_owned()) }
}

fn one_line(text: &str) -> Result<String, String> {
    let is_short = (1..=MAX_LINE).contains(&text.chars().count());
    insist(text, is_short && !text.contains(char::is_control), &format!("give one line of up to {MAX_LINE} characters"))
}

fn parse<T: FromStr>(word: &str, what: &str) -> Result<T, String> {
    word.parse().map_err(|_| format!("`{word}` is not {what}"))
}

fn list<T>(value: &str, item: impl Fn(&str) -> Result<T, String>) -> Result<Vec<T>, String> {
    value.split(',').map(|word| item(word.trim())).collect()
}

/// Browsers offer passkeys only under a name, and only over HTTPS or on the machine itself.
fn page_url(text: &str) -> Result<PageUrl, String> {
    let (text, advice) = (text.trim_end_matches('/').to_ascii_lowercase(), "give https://HOST, with no path");
    let (scheme, rest) = text.split_once("://").filter(|(_, rest)| !rest.contains('/')).ok_or(advice)?;
    let (name, port) = rest.split_once(':').map_or((rest, None), |(name, port)| (name, Some(port)));
    let host = if name == "localhost" { name.to_owned() } else { host(name)? };
    let usual = match scheme {
        "https" => 443,
        "http" if is_within(&host, "localhost") => 80,
        _ => return Err(advice.into()),
    };
    let port = port.map(|port| parse::<u16>(port, "a port")).transpose()?.filter(|&port| port != usual);
    let origin = format!("{scheme}://{host}{}", port.map(|port| format!(":{port}")).unwrap_or_default());
    Ok(PageUrl { origin, host })
}

/// A host name in lower case, or what is wrong with it.
pub fn host(word: &str) -> Result<String, String> {
    let host = word.trim_end_matches('.').to_ascii_lowercase();
    let is_label = |part: &str| !part.is_empty() && label(part) == part;
    let is_host = host.len() <= MAX_DOMAIN && host.contains('.') && host.split('.').all(is_label);
    insist(&host, is_host && host.parse::<Ipv4Addr>().is_err(), &format!("`{word}` is not a host name"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clusters_settings_add_to_the_nodes_own() {
        let own = Settings { s3_domains: vec!["old.example".into()], sigv2: false, ..Settings::default() };
        let stored = [("domain", "Example.org."), ("sigv2", "true"), ("site.St.Gallen.line_mbit", "20"), ("new", "1")];
        let both = own.with(&stored.map(|(key, value)| (key.into(), value.into())).into());
        assert_eq!(both.s3_domains, ["old.example", "s3.example.org"]);
        assert_eq!((both.sigv2, both.public_ports), (false, true));
        assert_eq!([both.weight_of("st-gallen"), both.weight_of("lyon")], [20, DEFAULT_LINE_MBIT]);
    }

    #[test]
    fn no_two_sites_have_one_label_and_a_label_that_worked_stays() {
        let sites = ["бургас", "русе 1", "софия 1", "Åre", "Øre", "Århus", "dom-юг", "dom-север", "St.Gallen"];
        let labels = sites.map(|site| label_among(site, || sites.map(Site::from).into()));
        assert_eq!(labels, ["burgas", "ruse-1", "sofiia-1", "are", "ore", "rhus", "dom-iug", "dom-sever", "st-gallen"]);
    }

    #[test]
    fn slips_are_refused() {
        let slips = [
            ("domian", "example.org"),
            ("domain", "https://example.org"),
            ("domain", "example..org"),
            ("name_servers", "a.example.org,192.0.2.1"),
            ("sigv2", "no"),
            ("page_url", "http://s3.example.org"),
            ("page_url", "https://192.0.2.1"),
            ("page_url", "https://example.org/page"),
            ("oidc_issuer", "http://id.example.org"),
            ("site.lyon.line_mbit", "fast"),
            ("site.lyon.colour", "1"),
            ("site.lyon.contact", "two\nlines"),
            ("acme_root", "root.pem"),
            ("stand_in_after", "15"),
            ("replace_node_after", "3s"),
            ("replace_site_after", "1M"),
            ("webhook_delay", "500years"),
            ("keep_changes_for", "8d"),
        ];
        for (key, value) in slips {
            assert!(Settings::check(key, value).is_err(), "{key}={value}");
        }
    }
}
