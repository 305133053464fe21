//! Delivering a message: by e-mail, to ntfy, or as a plain POST. No error names a URL, which is often the only secret.

use std::time::Duration;

use cobble_names::{MailSettings, Settings};
use lettre::{
    Address, Message, SmtpTransport, Transport,
    message::{Mailbox, header::ContentType},
    transport::smtp::{SmtpTransportBuilder, authentication::Credentials},
};
use ureq::http::Uri;

const DELIVERY_TIME: Duration = Duration::from_secs(20);
/// What RFC 5321 allows a server for confirming a message, which it may have kept already.
const CONFIRMATION_TIME: Duration = Duration::from_secs(10 * 60);
/// ntfy turns a text of over 4,096 bytes into an attachment.
const MAX_PUSHED: usize = 4000;

/// One way to reach a site's contact.
pub(crate) enum Channel {
    Email { to: String, server: MailSettings },
    Ntfy { url: String },
}

impl Channel {
    /// `site` is a label.
    pub(crate) fn all_of(settings: &Settings, site: &str) -> Vec<Self> {
        let Some(site) = settings.sites.get(site) else { return Vec::new() };
        let email = site.email.clone().map(|to| Self::Email { to, server: settings.mail.clone() });
        email.into_iter().chain(site.ntfy.clone().map(|url| Self::Ntfy { url })).collect()
    }

    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Email { .. } => "e-mail",
            Self::Ntfy { .. } => "ntfy",
        }
    }

    pub(crate) async fn send(self, subject: String, text: String) -> Result<(), String> {
        match self {
            Self::Email { to, server } => aside(move || mail(&server, &to, subject, text)).await,
            Self::Ntfy { url } => {
                let mut text = format!("{subject}\n\n{text}");
                text.truncate(text.floor_char_boundary(MAX_PUSHED));
                post(url, "text/plain; charset=utf-8", text).await
            }
        }
    }
}

/// What is wrong with the value, if this is a setting that a channel uses.
pub(crate) fn check_setting(key: &str, value: &str) -> Result<(), String> {
    match key.rsplit('.').next() {
        Some("email" | "smtp_from") => address(value).map(drop),
        Some("smtp_url") => mail_server(value).map(drop),
        Some("webhook") => web_address(value).map(drop).ok_or("give a URL, as in https://HOST/PATH".into()),
        Some("ntfy") => {
            let topic = web_address(value).filter(|url| url.path().len() > 1);
            topic.map(drop).ok_or("give a topic's URL, as in https://ntfy.sh/TOPIC".into())
        }
        _ => Ok(()),
    }
}

pub(super) fn web_address(text: &str) -> Option<Uri> {
    text.parse().ok().filter(|url: &Uri| matches!(url.scheme_str(), Some("http" | "https")))
}

fn address(text: &str) -> Result<Address, String> {
    text.parse().map_err(|_| format!("{text:?} is not an e-mail address"))
}

fn mail_server(url: &str) -> Result<SmtpTransportBuilder, String> {
    let advice = "give smtps://HOST, or smtp://HOST:587?tls=required, and put any password in `smtp_password`";
    SmtpTransport::from_url(url).ok().filter(|_| !url.contains('@')).ok_or(advice.into())
}

fn mail(server: &MailSettings, to: &str, subject: String, text: String) -> Result<(), String> {
    let (url, from) = server.url.as_ref().zip(server.from.as_ref()).ok_or("set `smtp_url` and `smtp_from` first")?;
    let mut transport = mail_server(url)?.timeout(Some(DELIVERY_TIME));
    if let Some(password) = server.password.clone() {
        if !url.starts_with("smtps://") && url.split_once('?').is_none_or(|(_, query)| query != "tls=required") {
            return Err("the password would travel in the clear: use smtps:// or ?tls=required in `smtp_url`".into());
        }
        transport = transport.credentials(Credentials::new(server.user.clone().unwrap_or(from.clone()), password));
    }
    let from = address(from)?;
    let id = format!("<{:032x}@{}>", rand::random::<u128>(), from.domain());
    let message = Message::builder().from(Mailbox::new(Some("Cobble".into()), from)).to(address(to)?.into());
    let message = message.message_id(Some(id)).subject(subject).header(ContentType::TEXT_PLAIN).body(text);
    // A node that cannot reach the server must soon leave the message to another.
    transport.clone().build().test_connection().map_err(|error| error.to_string())?;
    let transport = transport.timeout(Some(CONFIRMATION_TIME));
    transport.build().send(&message.map_err(|error| error.to_string())?).map(drop).map_err(|error| error.to_string())
}

pub(super) async fn post(url: String, content_type: &'static str, body: String) -> Result<(), String> {
    let send = move || {
        let crypto = cobble_certificates::provider();
        let tls = ureq::tls::TlsConfig::builder().unversioned_rustls_crypto_provider(crypto).build();
        let config = ureq::Agent::config_builder().tls_config(tls).timeout_global(Some(DELIVERY_TIME));
        // A redirect would be followed by a GET, without the message.
        let agent = config.max_redirects(0).build().new_agent();
        let sent = agent.post(&url).content_type(content_type).send(body);
        let status = sent.map_err(|error| error.to_string().replace(&url, "its address"))?.status();
        status.is_success().then_some(()).ok_or(format!("it answers {status}; give the address to which that leads"))
    };
    aside(send).await
}

async fn aside(send: impl FnOnce() -> Result<(), String> + Send + 'static) -> Result<(), String> {
    tokio::task::spawn_blocking(send).await.map_err(|error| error.to_string())?
}

#[test]
fn slips_in_settings_are_refused_and_no_password_leaves_unencrypted() {
    let slips = [
        ("site.lyon.email", "ada"),
        ("site.lyon.email", "ada@example.org\r\nBcc: eve@example.org"),
        ("site.lyon.ntfy", "ntfy.example.org/topic"),
        ("site.lyon.ntfy", "https://ntfy.example.org"),
        ("smtp_url", "https://mail.example.org"),
        ("smtp_url", "smtps://ada:secret@mail.example.org"),
    ];
    assert_eq!(slips.iter().find(|(key, value)| check_setting(key, value).is_ok()), None);
    let [url, from, password] = ["smtp://127.0.0.1:0", "cobble@example.org", "secret"].map(|it| Some(it.into()));
    let sent = mail(&MailSettings { url, from, password, user: None }, "ada@example.org", String::new(), String::new());
    assert!(sent.unwrap_err().contains("in the clear"));
}

#[tokio::test]
async fn a_redirect_is_no_delivery() {
    use axum::{Router, response::Redirect, routing::any};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let routes = Router::new().route("/old", any(Redirect::to("/new"))).route("/new", any("taken"));
    let send = |path| post(format!("http://{address}/{path}"), "text/plain", "text".into());
    tokio::select! {
        _ = axum::serve(listener, routes).into_future() => unreachable!(),
        (old, new) = futures::future::join(send("old"), send("new")) => {
            assert!(old.unwrap_err().contains("303") && new.is_ok());
        }
    }
}
