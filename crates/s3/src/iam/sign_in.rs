//! The calls by which the members' page gets its key, and by which members manage their ways to sign in.
//!
//! Invariant: a call that nobody has signed stores nothing, in the audit log either, before it has shown an invitation's
//! token, a passkey's answer or the provider's word.

use cobble_identity::{Challenge, Identity, Passkeys};
use cobble_objects::{AccessKey, Account, Credential, Log, SignInMethod};
use data_encoding::HEXLOWER;

use super::{Call, Caller, audit::Deed, elements, members, refuse};
use crate::{
    admission::COST_OF_LOOKUP,
    dates::iso_date,
    error::{Refusal, Result},
};

/// For verifying a signature or calling the provider. It holds one address to 8 a second, and all strangers to 32.
const COST_OF_PROOF: u64 = 32 * COST_OF_LOOKUP;

impl From<cobble_identity::Error> for Refusal {
    fn from(error: cobble_identity::Error) -> Self {
        match error {
            cobble_identity::Error::NotSetUp(_) => refusal!(NotImplemented, "{error}"),
            cobble_identity::Error::Refused(_) => refusal!(AccessDenied, "{error}"),
            cobble_identity::Error::Provider(_) => refusal!(ServiceUnavailable, "{error}"),
            cobble_identity::Error::Objects(error) => refuse(error),
        }
    }
}

fn challenge(Challenge { options, ticket }: Challenge) -> String {
    elements([("Options", &options), ("Ticket", &ticket)])
}

fn session(key: AccessKey) -> String {
    elements([("UserName", &key.name), ("AccessKeyId", &key.id), ("SecretAccessKey", &key.secret)])
}

fn kind(credential: &Credential) -> &'static str {
    match credential {
        Credential::Passkey { .. } => "passkey",
        Credential::Provider { .. } => "provider",
    }
}

impl Caller<'_> {
    /// What the cluster offers. It takes no trip.
    pub(super) fn options(&self) -> String {
        let settings = self.context.names.settings();
        elements([
            ("PageUrl", settings.page_url.as_ref().map_or("", |page| &page.origin)),
            ("Provider", settings.provider.issuer.as_deref().unwrap_or_default()),
            ("WebsiteDomain", settings.website_domains.first().map_or("", String::as_str)),
        ])
    }

    pub(super) async fn begin_sign_in(&self) -> Result<String> {
        let settings = self.context.names.settings();
        Ok(challenge(Passkeys::new(&self.context.objects, &settings).await?.begin_sign_in()?))
    }

    pub(super) async fn begin_at_provider(&self) -> Result<String> {
        self.context.admission.charge(self.payer, COST_OF_PROOF).await?;
        let (url, state) = self.context.provider.begin(&self.context.names.settings(), self.get("Verifier")?).await?;
        Ok(elements([("Url", &url), ("State", &state)]))
    }

    pub(super) async fn sign_in(&self) -> Result<String> {
        self.context.admission.charge(self.payer, COST_OF_PROOF).await?;
        let (objects, settings) = (&self.context.objects, self.context.names.settings());
        let Some(Identity { id, name, login_age }) = self.identity().await? else {
            let passkeys = Passkeys::new(objects, &settings).await?;
            return Ok(session(passkeys.finish_sign_in(self.get("Ticket")?, self.get("Answer")?).await?));
        };
        if let Some(key) = objects.sign_in_as(&id, login_age).await? {
            return Ok(session(key));
        }
        require!(
            settings.provider.signs_up,
            AccessDenied,
            "You have no account yet; ask an operator for an invitation."
        );
        let deed = Deed { log: Log::Members, member: &name, action: "sign up", subject: "through the provider" };
        self.recorded(deed, objects.sign_up(&id, &name)).await.map(session)
    }

    /// Also begins a passkey for it.
    pub(super) async fn invitation(&self) -> Result<String> {
        let account = self.invited(None).await?;
        Ok(elements([("UserName", &account.name), ("IsNew", &account.web.methods.is_empty().to_string())])
            + &self.begin_passkey(&account, &[]).await?)
    }

    pub(super) async fn join(&self) -> Result<String> {
        let (objects, token) = (&self.context.objects, self.get("Invitation")?);
        let credential = self.credential(Account::id_in_token(token)).await?;
        let account = self.invited(Some(&credential)).await?;
        if !account.is_invited() {
            // It is repeated, and the log has it.
            return Ok(session(objects.join(token, credential).await?));
        }
        let action = if account.web.methods.is_empty() { "join" } else { "restore sign-in" };
        let deed = Deed { log: Log::Accounts, member: &account.name, action, subject: kind(&credential) };
        objects.charge_for_change(&account)?;
        self.recorded(deed, objects.join(token, credential)).await.map(session)
    }

    async fn invited(&self, credential: Option<&Credential>) -> Result<Account> {
        let token = self.get("Invitation")?;
        self.context.charge_for_account(self.payer, Account::id_in_token(token)).await?;
        Ok(self.context.objects.invited_account(token, credential).await?)
    }

    async fn begin_passkey(&self, account: &Account, kept: &[SignInMethod]) -> Result<String> {
        let settings = self.context.names.settings();
        Ok(challenge(Passkeys::new(&self.context.objects, &settings).await?.begin_making(account, kept)?))
    }

    /// `None` unless the request brings a code from the provider.
    async fn identity(&self) -> Result<Option<Identity>> {
        let Some(code) = self.parameters.get("Code") else { return Ok(None) };
        let (settings, now) = (self.context.names.settings(), self.context.objects.now());
        Ok(Some(self.context.provider.finish(&settings, self.get("Verifier")?, code, now).await?))
    }

    /// The new passkey or the identity that the request brings for this account.
    async fn credential(&self, account: &str) -> Result<Credential> {
        self.context.admission.charge(self.payer, COST_OF_PROOF).await?;
        if let Some(Identity { id, .. }) = self.identity().await? {
            return Ok(Credential::Provider { id });
        }
        let settings = self.context.names.settings();
        let passkeys = Passkeys::new(&self.context.objects, &settings).await?;
        Ok(passkeys.finish_making(account, self.get("Ticket")?, self.get("Answer")?)?)
    }
}

impl Call<'_> {
    fn check_may_vouch(&self) -> Result<()> {
        self.signer.check_may_vouch(self.context.objects.known_times().later()).map_err(refuse)
    }

    pub(super) async fn begin_method(&self) -> Result<String> {
        self.check_may_vouch()?;
        self.begin_passkey(self.account, &self.account.web.methods).await
    }

    pub(super) async fn add_method(&self) -> Result<String> {
        self.check_may_vouch()?;
        let credential = self.credential(&self.account.id).await?;
        self.record("add sign-in", kind(&credential), self.context.objects.add_method(&self.signer.id, credential))
            .await
    }

    pub(super) async fn remove_method(&self) -> Result<String> {
        self.manager()?;
        let handle = self.handle()?;
        let Some(method) = self.account.web.methods.iter().find(|it| it.handle == handle) else {
            // An earlier try may have removed it without reaching every node.
            return Ok(self.context.objects.remove_method(&self.signer.id, handle).await.map(|()| String::new())?);
        };
        // Its holder could otherwise sign up again and again, each time with a new quota.
        let is_its_origin = matches!(method.credential, Credential::Provider { .. }) && !method.was_added_by_a_key;
        require!(
            !(is_its_origin && self.context.names.settings().provider.signs_up),
            AccessDenied,
            "You joined with this identity, so only an operator's link can replace it."
        );
        let removed = self.context.objects.remove_method(&self.signer.id, handle);
        self.record("remove sign-in", kind(&method.credential), removed).await
    }

    pub(super) fn methods(&self) -> Result<String> {
        self.manager()?;
        let describe = |SignInMethod { handle, credential, created, .. }: &SignInMethod| {
            elements([
                ("Id", &HEXLOWER.encode(handle)),
                ("Kind", kind(credential)),
                ("CreateDate", &iso_date(*created)),
            ])
        };
        Ok(members(self.account.web.methods.iter().map(describe)))
    }

    pub(super) async fn sign_out(&self) -> Result<String> {
        self.context.objects.sign_out(&self.signer.id).await.map_err(refuse)?;
        Ok(String::new())
    }
}
