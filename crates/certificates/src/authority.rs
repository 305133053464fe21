//! One order from an ACME authority, and the cluster's account there.
//!
//! The cluster proves its own names by TXT records in its DNS zone. It proves a member's domain over HTTP, where any
//! node can answer from the account's thumbprint alone, so nothing is sent to the other nodes for it.

use std::time::Duration;

use cobble_names::{Names, Register, Settings};
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Identifier, NewAccount, NewOrder, Order, OrderStatus, RetryPolicy,
};
use serde::{Deserialize, Serialize};

use crate::{client::Client, pem::Pem, schedule::Issuer};

const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.5).timeout(Duration::from_secs(120));
/// Resolvers may still hold the TXT records of an earlier order, or their absence, for five seconds.
const OLD_TEXTS_EXPIRE: Duration = Duration::from_secs(6);

/// An authority may refuse any nonce. The library sends a request three times, and then the step is taken again.
macro_rules! despite_bad_nonces {
    ($step:expr) => {{
        let mut tries = 0..9;
        loop {
            match $step.await.map_err(Failure::from) {
                Err(failure) if failure.is("badNonce") && tries.next().is_some() => {}
                outcome => break outcome,
            }
        }
    }};
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Acme(#[from] instant_acme::Error),
    #[error(transparent)]
    Cluster(#[from] cobble_cluster::Error),
    #[error("the authority has closed the cluster's account, which will be replaced")]
    AccountClosed,
    #[error("{0}")]
    Other(String),
}

impl Failure {
    fn other(reason: impl ToString) -> Self {
        Self::Other(reason.to_string())
    }

    /// Whether the authority gave this ACME error type.
    pub(crate) fn is(&self, kind: &str) -> bool {
        let Self::Acme(instant_acme::Error::Api(problem)) = self else { return false };
        problem.r#type.as_ref().and_then(|urn| urn.rsplit(':').next()) == Some(kind)
    }
}

/// It holds a secret, so it has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SavedAccount {
    issuer: Issuer,
    email: String,
    /// In the library's own JSON.
    credentials: String,
    pub thumbprint: String,
}

pub(crate) struct Authority {
    account: Account,
    contact: String,
    pub client: Client,
}

impl Authority {
    /// Makes an account if the cluster has none for these settings, and closes the one that it replaces.
    pub(crate) async fn connect(
        saved: &Register<Option<SavedAccount>>,
        settings: &Settings,
        issuer: Issuer,
    ) -> Result<Self, Failure> {
        let client = Client::new(settings.acme_root.as_deref()).map_err(Failure::other)?;
        let builder = || Account::builder_with_http(Box::new(client.clone()));
        let open = async |saved: &SavedAccount| {
            let credentials = serde_json::from_str(&saved.credentials).map_err(Failure::other)?;
            Ok::<_, Failure>(builder().from_credentials(credentials).await?)
        };
        let (email, before) = (settings.acme_email.clone().unwrap_or_default(), saved.change(|_| None).await?);
        let contact = format!("mailto:{email}");
        if let Some(saved) = before.as_ref().filter(|saved| (saved.issuer, &saved.email) == (issuer, &email)) {
            return Ok(Self { account: open(saved).await?, contact, client });
        }
        let new = NewAccount { contact: &[&contact], terms_of_service_agreed: true, only_return_existing: false };
        let (account, credentials) =
            despite_bad_nonces!(builder().create(&new, settings.acme_directory.clone(), None))?;
        let credentials = serde_json::to_string(&credentials).map_err(Failure::other)?;
        let fresh = SavedAccount { issuer, email, credentials, thumbprint: account.key_thumbprint().into() };
        saved.change(|_| Some(Some(fresh.clone()))).await?;
        if let Some(before) = before
            && let Err(error) = async { Ok::<_, Failure>(open(&before).await?.deactivate().await?) }.await
        {
            tracing::warn!("cannot close the cluster's former ACME account: {error}");
        }
        Ok(Self { account, contact, client })
    }

    /// A name that the authority refuses gets the same error as a closed account, so this asks about the account alone.
    async fn is_closed(&self) -> bool {
        self.account.update_contacts(&[&self.contact]).await.is_err_and(|error| Failure::from(error).is("unauthorized"))
    }

    /// `name` is a member's host name, or `*.DOMAIN`. The key is new each time.
    pub(crate) async fn order(&self, name: &str, names: &Names) -> Result<Pem, Failure> {
        let (hosts, kind) = match name.strip_prefix("*.") {
            Some(domain) => (
                ["s3", "*.s3", "*.web", "*.site"].map(|front| format!("{front}.{domain}")).into(),
                ChallengeType::Dns01,
            ),
            None => (vec![name.to_owned()], ChallengeType::Http01),
        };
        let identifiers: Vec<_> = hosts.into_iter().map(Identifier::Dns).collect();
        let mut order = match despite_bad_nonces!(self.account.new_order(&NewOrder::new(&identifiers))) {
            Err(failure) if failure.is("unauthorized") && self.is_closed().await => return Err(Failure::AccountClosed),
            order => order?,
        };
        if kind == ChallengeType::Dns01 {
            names.publish_texts(despite_bad_nonces!(texts(&mut order))?).await?;
            tokio::time::sleep(OLD_TEXTS_EXPIRE).await;
        }
        despite_bad_nonces!(set_ready(&mut order, &kind))?;
        if despite_bad_nonces!(order.poll_ready(&POLLING))? != OrderStatus::Ready {
            return Err(why_invalid(&mut order).await?);
        }
        let key = despite_bad_nonces!(order.finalize())?;
        Ok(Pem { chain: despite_bad_nonces!(order.poll_certificate(&POLLING))?, key })
    }
}

fn no_challenge() -> Failure {
    Failure::other("the authority offers neither dns-01 for the cluster's names nor http-01 for a member's")
}

async fn set_ready(order: &mut Order, kind: &ChallengeType) -> Result<(), Failure> {
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if authorization.status == AuthorizationStatus::Pending {
            // Each is repeated alone, since an authority may refuse to hear twice that a challenge is ready.
            let mut challenge = authorization.challenge(kind.clone()).ok_or_else(no_challenge)?;
            despite_bad_nonces!(challenge.set_ready())?;
        }
    }
    Ok(())
}

async fn texts(order: &mut Order) -> Result<Vec<(String, String)>, Failure> {
    let (mut texts, mut authorizations) = (Vec::new(), order.authorizations());
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if authorization.status == AuthorizationStatus::Pending {
            let challenge = authorization.challenge(ChallengeType::Dns01).ok_or_else(no_challenge)?;
            let host = challenge.identifier().to_string();
            let host = format!("_acme-challenge.{}", host.trim_start_matches("*."));
            texts.push((host, challenge.key_authorization().dns_value()));
        }
    }
    Ok(texts)
}

async fn why_invalid(order: &mut Order) -> Result<Failure, Failure> {
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if let Some(problem) = authorization.refresh().await?.challenges.iter().find_map(|it| it.error.as_ref()) {
            return Ok(Failure::other(problem));
        }
    }
    Ok(Failure::other("the authority calls the order invalid"))
}
