//! OpenID Connect, by the authorization code flow.
//!
//! The browser draws one secret, PKCE's verifier, and keeps it while it visits the provider. The state and the nonce are hashes
//! of that, so a code is of use only to the tab that asked for it.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use cobble_names::{ProviderSettings, Settings};
use cobble_objects::{Date, short_hash};
use openidconnect::{
    AuthorizationCode, ClaimsVerificationError, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet, EndpointNotSet,
    EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce, OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier,
    RedirectUrl, RequestTokenError, Scope, SyncHttpClient, TokenResponse,
    core::{CoreAuthenticationFlow, CoreClient, CoreProviderMetadata, CoreUserInfoClaims},
};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};
use ureq::Agent;

use crate::{Error, Result};

/// Anybody can make a node call the provider, and each call takes a thread.
const CALLS_AT_ONCE: usize = 4;
const TIME_LIMIT: Duration = Duration::from_secs(10);
const MAX_REPLY: u64 = 256 << 10;
/// The provider's description and keys are fetched again after this, or when a token's signature does not fit them.
const DESCRIPTION_LASTS: Duration = Duration::from_secs(60);

/// The provider is told to ask for the password again if its own login is older than this.
const MAX_LOGIN_AGE: Duration = Duration::from_secs(60);

type Client =
    CoreClient<EndpointSet, EndpointNotSet, EndpointNotSet, EndpointNotSet, EndpointMaybeSet, EndpointMaybeSet>;
type Described = Option<(Instant, ProviderSettings, CoreProviderMetadata)>;

/// Somebody for whom the provider has vouched.
pub struct Identity {
    /// Of the issuer and the subject. Unlike a name or an address, those never pass to another person.
    pub id: [u8; 16],
    /// What they would like to be called. It may be empty.
    pub name: String,
    /// How long ago they logged in there, if the provider says. Some pass over the request for a new login.
    pub login_age: Option<Duration>,
}

/// One for each node.
pub struct Provider {
    turns: Arc<Semaphore>,
    described: Arc<Mutex<Described>>,
}

impl Default for Provider {
    fn default() -> Self {
        Self { turns: Arc::new(Semaphore::new(CALLS_AT_ONCE)), described: Arc::default() }
    }
}

struct Https(Agent);

impl SyncHttpClient for Https {
    type Error = ureq::Error;

    fn call(&self, request: HttpRequest) -> Result<HttpResponse, ureq::Error> {
        let reply = if request.body().is_empty() { self.0.run(request.map(drop)) } else { self.0.run(request) };
        let (head, mut body) = reply?.into_parts();
        Ok(HttpResponse::from_parts(head, body.with_config().limit(MAX_REPLY).read_to_vec()?))
    }
}

/// The means of one call to the provider.
struct Contact {
    https: Https,
    provider: ProviderSettings,
    issuer: IssuerUrl,
    id: ClientId,
    page: RedirectUrl,
    described: Arc<Mutex<Described>>,
}

impl Contact {
    /// Fetches the provider's description, unless the last one is younger than `max_age`.
    fn client(&self, max_age: Duration) -> Result<Client> {
        let known = self.described.lock().clone();
        let description = match known.filter(|(at, of, _)| at.elapsed() < max_age && *of == self.provider) {
            Some((.., description)) => description,
            None => {
                let fetched =
                    CoreProviderMetadata::discover(&self.issuer, &self.https).map_err(failed("cannot be reached"))?;
                self.described.lock().insert((Instant::now(), self.provider.clone(), fetched)).2.clone()
            }
        };
        let secret = self.provider.client_secret.clone().map(ClientSecret::new);
        Ok(CoreClient::from_provider_metadata(description, self.id.clone(), secret).set_redirect_uri(self.page.clone()))
    }
}

/// The details are for operators.
fn failed<E: std::error::Error>(what: &'static str) -> impl Fn(E) -> Error {
    move |error| {
        tracing::warn!(%error, cause = error.source().map(ToString::to_string), "the sign-in provider {what}");
        Error::Provider(what)
    }
}

fn checked(verifier: &str) -> Result<PkceCodeVerifier> {
    let is_good = (43..=128).contains(&verifier.len()) && verifier.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let advice = || Error::Refused("a verifier has 43 to 128 letters and digits".into());
    is_good.then(|| PkceCodeVerifier::new(verifier.into())).ok_or_else(advice)
}

fn derived(purpose: &str, verifier: &PkceCodeVerifier) -> String {
    blake3::hash(format!("{purpose} {}", verifier.secret()).as_bytes()).to_string()
}

impl Provider {
    /// Where to send the browser, and the state with which it must come back.
    pub async fn begin(&self, settings: &Settings, verifier: &str) -> Result<(String, String)> {
        let verifier = checked(verifier)?;
        let begin = move |contact: &Contact| {
            let client = contact.client(DESCRIPTION_LASTS)?;
            let (state, nonce) = (CsrfToken::new(derived("state", &verifier)), Nonce::new(derived("nonce", &verifier)));
            let request = client.authorize_url(CoreAuthenticationFlow::AuthorizationCode, || state, || nonce);
            let request = request.set_max_age(MAX_LOGIN_AGE);
            let challenge = PkceCodeChallenge::from_code_verifier_sha256(&verifier);
            let (url, state, _) = request.add_scope(Scope::new("profile".into())).set_pkce_challenge(challenge).url();
            let is_safe = url.scheme() == "https";
            is_safe.then(|| (url.into(), state.into_secret())).ok_or(Error::Provider("does not use HTTPS"))
        };
        self.with_contact(settings, begin).await
    }

    /// Trades the code that the browser has brought back. `now` is the cluster's time.
    pub async fn finish(&self, settings: &Settings, verifier: &str, code: &str, now: Date) -> Result<Identity> {
        let (verifier, code) = (checked(verifier)?, AuthorizationCode::new(code.into()));
        let needs_name = settings.provider.signs_up;
        let finish = move |contact: &Contact| {
            let (client, https) = (contact.client(DESCRIPTION_LASTS)?, &contact.https);
            let nonce = Nonce::new(derived("nonce", &verifier));
            let request = client.exchange_code(code).map_err(failed("has no token endpoint"))?;
            let tokens = request.set_pkce_verifier(verifier).request(https).map_err(|error| match error {
                RequestTokenError::ServerResponse(refusal) => {
                    Error::Refused(format!("the provider refused this sign-in ({}); try again", refusal.error()))
                }
                error => failed("does not answer")(error),
            })?;
            let now = SystemTime::UNIX_EPOCH + Duration::from_micros(now.micros());
            let token = tokens.id_token().ok_or(Error::Provider("sent no ID token"))?;
            let judge = |by: &Client| {
                let verifier = by.id_token_verifier().set_time_fn(move || now.into());
                token.claims(&verifier.set_other_audience_verifier_fn(|_| true), &nonce)
            };
            let claims = match judge(&client) {
                Err(ClaimsVerificationError::SignatureVerification(_)) => judge(&contact.client(Duration::ZERO)?),
                judged => judged,
            };
            let claims = claims.map_err(failed("sent an ID token that is not valid"))?;
            // Some providers name further audiences, such as a project. The token must then say that it was issued to us.
            let is_ours = claims.authorized_party().map_or(claims.audiences().len() == 1, |party| *party == contact.id);
            if !is_ours {
                return Err(Error::Provider("sent an ID token that may be another client's"));
            }
            // Some providers put nothing but the subject into the token.
            let ask = || {
                let request = client.user_info(tokens.access_token().clone(), Some(claims.subject().clone())).ok()?;
                let told: CoreUserInfoClaims = request.request(https).ok()?;
                told.preferred_username().cloned()
            };
            let name = claims.preferred_username().cloned().or_else(|| needs_name.then(ask).flatten());
            Ok(Identity {
                id: short_hash(["provider", claims.issuer(), claims.subject()].join("\0").as_bytes()),
                name: name.map(|name| name.to_string()).unwrap_or_default(),
                // Both times are by the provider's clock.
                login_age: claims.auth_time().map(|at| (claims.issue_time() - at).to_std().unwrap_or_default()),
            })
        };
        self.with_contact(settings, finish).await
    }

    async fn with_contact<T: Send + 'static>(
        &self,
        settings: &Settings,
        work: impl FnOnce(&Contact) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (provider, described) = (settings.provider.clone(), self.described.clone());
        let page = settings.page_url.as_ref().and_then(|page| RedirectUrl::new(format!("{}/", page.origin)).ok());
        let page = page.ok_or(Error::NotSetUp("page_url"))?;
        let issuer = provider.issuer.clone().and_then(|url| IssuerUrl::new(url).ok());
        let issuer = issuer.ok_or(Error::NotSetUp("oidc_issuer"))?;
        let id = ClientId::new(provider.client_id.clone().ok_or(Error::NotSetUp("oidc_client_id"))?);
        let turn = timeout(TIME_LIMIT, self.turns.clone().acquire_owned()).await;
        let turn = turn.map_err(|_| Error::Provider("is busy"))?;
        let call = move || {
            let _turn = turn;
            let agent = cobble_certificates::https_agent(provider.root.as_deref(), TIME_LIMIT);
            let https = Https(agent.map_err(failed("has a root certificate that cannot be read"))?);
            work(&Contact { https, provider, issuer, id, page, described })
        };
        tokio::task::spawn_blocking(call).await.map_err(failed("could not be called"))?
    }
}
