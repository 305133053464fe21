//! The cluster's settings, and what rests on them: its contacts, its name and its certificates.

use anyhow::{Context, Result};
use cobble_admin::{
    Client,
    api::{self, AddressState, ClusterSettings, NameServer, PublicAddress, Renewal, SettingsChange},
    escaped,
    words::{about, listed},
};
use console::style;

use super::{Output, say, spinner, table};

const KEYS: &str = "\
Keys (a list has commas between its items):
  domain               The DNS zone that is delegated to the cluster. Members then use s3.DOMAIN
  name_servers         The hosts that the parent zone delegates it to. SITE.ns.DOMAIN is that site's address
  site.SITE.line_mbit  What the site's line can send. Members are spread by it, and at 0 not sent there [default: 50]
  site.SITE.addresses  Where members reach the site, if not where its nodes' packets come from
  site.SITE.contact    Who looks after the site, such as a name and a telephone number. `doctor` shows it
  site.SITE.email      Where they are told of trouble with the site's nodes and disks
  site.SITE.ntfy       The same as a push message: the URL of a topic, such as https://ntfy.sh/TOPIC
  smtp_url             The server that sends e-mail: smtps://HOST, or smtp://HOST:587?tls=required
  smtp_from            The address that it comes from
  smtp_user            The name with which nodes sign in there [default: smtp_from]
  smtp_password        The password that goes with it
  acme_email           With it the cluster gets its own certificates, and you accept the authority's terms of service
  acme_directory       The authority [default: Let's Encrypt]
  acme_root            A root certificate in PEM, if the authority's own server has no public one
  redirect_to_https    Whether plain HTTP on ports 80 and 443 is redirected [default: false]
  public_ports         Whether nodes listen on ports 80 and 443 even with no domain [default: false]
  s3_domains           Further domains under which BUCKET.DOMAIN addresses a bucket
  website_domains      Further domains under which BUCKET.DOMAIN serves its website
  page_url             Where invitations lead. Passkeys work only there, so choose it once [default: https://s3.DOMAIN]
  oidc_issuer          The OpenID Connect provider through which members may sign in. It sends them back to PAGE_URL/
  oidc_client_id       What that provider calls the cluster
  oidc_client_secret   The secret that goes with it
  oidc_root            A root certificate in PEM, if the provider has no public one
  oidc_sign_up         Whether everybody whom the provider knows gets an account, uninvited [default: false]
  tls_proxies          The IP addresses of proxies that end TLS, whose X-Forwarded-Proto policies believe
  resolver             The IP:PORT at which members' domains are looked up [default: each machine's own]
  sigv2                Whether the old signature is accepted [default: true]
  webhook              A URL to which one node posts every finding of `doctor` that lasts
  webhook_delay        How long a critical finding lasts before it is posted [default: 10m]
  keep_changes_for     How long nodes keep the log that `cobble changes` searches: at most 7d, or off [default: 7d]

Delays, such as 90m or 3d. Each goes before the same key under [tuning] in a node's cobble.toml:
  stand_in_after           How long a node is silent before others vote in its place [default: 15m]
  stand_in_for_site_after  That delay for a site of several nodes, of which none answers [default: 12h]
  replace_node_after       How long a node stays dead before the others take over its partitions for good [default: 3d]
  replace_site_after       That delay for a site in which no node answers [default: 14d]
  shrink_after             How long a node's disks stay shrunk before it takes a smaller share [default: 1d]
  contact_after            How long trouble lasts before its site's contact is told [default: 10m]
  well_after               How long a node must be well on a new release before the next restarts [default: 1m]
  switch_format_after      How long all nodes must run a release before its format is used [default: 1d]";

#[derive(clap::Args)]
#[command(after_help = KEYS)]
pub struct Settings {
    #[command(subcommand)]
    action: SettingsAction,
}

#[derive(clap::Subcommand)]
enum SettingsAction {
    /// Show what is set. Only --json shows passwords
    Show(Output),
    /// Set keys on every node, with no restart
    #[command(after_help = KEYS)]
    Set {
        #[arg(required = true, value_name = "KEY=VALUE")]
        pairs: Vec<String>,
    },
    /// Put keys back to their defaults
    Unset {
        #[arg(required = true)]
        keys: Vec<String>,
    },
}

impl Settings {
    pub fn run(self, client: &Client) -> Result<()> {
        let change = match self.action {
            SettingsAction::Show(output) => return output.print(&client.get("settings")?, describe_settings),
            SettingsAction::Set { pairs } => {
                let split = |pair: &String| {
                    let (key, value) = pair.split_once('=').with_context(|| format!("write {pair} as KEY=VALUE"))?;
                    Ok((key.to_owned(), Some(value.to_owned())))
                };
                pairs.iter().map(split).collect::<Result<_>>()?
            }
            SettingsAction::Unset { keys } => {
                let ClusterSettings(set) = client.get("settings")?;
                if let Some(key) = keys.iter().find(|key| !set.contains_key(*key)) {
                    anyhow::bail!("`{key}` is not set: see `cobble settings show`");
                }
                keys.into_iter().map(|key| (key, None)).collect()
            }
        };
        say(describe_settings(&client.post("settings", &SettingsChange(change))?))
    }
}

fn describe_settings(ClusterSettings(settings): &ClusterSettings) -> String {
    let row = |(key, value): (&String, &String)| match key.as_str() {
        "smtp_password" | "oidc_client_secret" | "webhook" => [key.clone(), "(hidden)".to_owned()],
        _ => [key.clone(), value.lines().next().unwrap_or_default().to_owned()],
    };
    table(["KEY", "VALUE"], settings.iter().map(row))
}

#[derive(clap::Args)]
pub struct Name {
    #[command(flatten)]
    output: Output,
}

impl Name {
    pub fn run(self, client: &Client) -> Result<()> {
        let progress = spinner("Checking every site from outside");
        let name: api::Name = client.get("name")?;
        drop(progress);
        self.output.print(&name, |name| {
            let Some(domain) = &name.domain else {
                return "The cluster has no name. `cobble settings set domain=...` gives it one.".into();
            };
            let servers = name.name_servers.iter().map(|server| server_row(server, name.delegation_checked));
            [
                format!("Members use s3.{domain}, or SITE.site.{domain} to prefer their home."),
                table(["SITE", "ADDRESS", "LINE", "STATE"], name.addresses.iter().map(address_row)),
                table(["NAME SERVER", "ADDRESS", "STATE"], servers),
            ]
            .join("\n\n")
        })
    }
}

fn address_row(address: &PublicAddress) -> [String; 4] {
    let state = match address.state {
        _ if address.line_mbit == 0 => style("kept out"),
        AddressState::Serving => style("offered"),
        AddressState::Unchecked => style("not checked yet"),
        AddressState::Congested => style("its line is full").yellow(),
        AddressState::Down => style("does not serve on port 443").red(),
    };
    [address.site.clone(), address.address.clone(), format!("{} Mbit/s", address.line_mbit), state.to_string()]
}

fn server_row(server: &NameServer, is_checked: bool) -> [String; 3] {
    let state = match server {
        _ if !is_checked => style("the parent zone cannot be asked from here").yellow(),
        NameServer { in_parent_zone: false, .. } => style("not in the parent zone").red(),
        NameServer { answers: false, .. } => style("does not answer").red(),
        NameServer { in_settings: false, .. } => style("not in the settings").yellow(),
        _ => style("answers"),
    };
    [server.host.clone(), server.addresses.join(","), state.to_string()]
}

#[derive(clap::Args)]
pub struct Certificate {
    #[command(subcommand)]
    action: CertificateAction,
}

#[derive(clap::Subcommand)]
enum CertificateAction {
    /// List this node's certificate files, and all that the cluster has ordered
    List(Output),
    /// Order a certificate now, with a new key. The cluster renews by itself, so this is for after a mistake
    Renew {
        /// As `list` shows it
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Close the ACME account, and replace it and every certificate, as after a theft
        #[arg(long, conflicts_with = "name")]
        all: bool,
    },
}

impl Certificate {
    pub fn run(self, client: &Client) -> Result<()> {
        match self.action {
            CertificateAction::List(output) => output.print(&client.get("certificates")?, |all: &Vec<_>| {
                table(["NAME", "EXPIRES", "PROBLEM"], all.iter().map(certificate_row))
            }),
            CertificateAction::Renew { name, .. } => {
                client.post::<()>("certificates/renew", &Renewal { name })?;
                say("A node will order it within the authority's limits. Follow it with `cobble certificate list`.")
            }
        }
    }
}

fn certificate_row(certificate: &api::Certificate) -> [String; 3] {
    let expires = match certificate.seconds_left {
        None => "no certificate yet".into(),
        Some(left) if left < 0 => format!("{} ago", about(left.unsigned_abs())),
        Some(left) => format!("in {}", about(left.unsigned_abs())),
    };
    [certificate.name.clone(), expires, certificate.problem.clone().unwrap_or_default()]
}

#[derive(clap::Args)]
#[command(after_help = "Contacts are named with `cobble settings set`.")]
pub struct Contact {
    #[command(subcommand)]
    action: ContactAction,
}

#[derive(clap::Subcommand)]
enum ContactAction {
    /// Send a test message from this node
    Test { site: String },
}

impl Contact {
    pub fn run(self, client: &Client) -> Result<()> {
        let ContactAction::Test { site } = self.action;
        let progress = spinner("Sending");
        let ways: Vec<String> = client.post(&format!("contacts/{}/test", escaped(&site)), &())?;
        drop(progress);
        say(format!("A test message has left for the contact of {site}, by {}.", listed(ways)))
    }
}
