//! What members do to their sign-ins and domains, in the audit log. Nothing is done before the log has it.

use cobble_cluster::requester::regardless;
use cobble_objects::{Act, Log, Outcome};

use super::{Call, Caller, refuse};
use crate::error::Result;

/// A name from the provider can be of any length.
const MAX_NAME: usize = 128;
/// As operators' commands show a node's id.
const SHORT_ID: usize = 8;

pub(super) struct Deed<'a> {
    pub log: Log,
    pub member: &'a str,
    pub action: &'a str,
    pub subject: &'a str,
}

impl Caller<'_> {
    pub(super) async fn recorded<T>(
        &self,
        Deed { log, member, action, subject }: Deed<'_>,
        work: impl Future<Output = cobble_objects::Result<T>>,
    ) -> Result<T> {
        let objects = &self.context.objects;
        let member: String = member.chars().filter(|it| !it.is_control()).take(MAX_NAME).collect();
        let mut act = Act {
            time: objects.now(),
            operator: "(the member)".into(),
            node: objects.node().to_string().chars().take(SHORT_ID).collect(),
            action: action.into(),
            subject: format!("{member} {subject}"),
            reason: String::new(),
            outcome: Outcome::Unknown,
        };
        let id = regardless(objects.place_act(log)).await?;
        regardless(objects.store_act(log, id, &act)).await?;
        let done = Box::pin(work).await.map_err(refuse);
        act.outcome = match &done {
            Ok(_) => Outcome::Done,
            Err(refusal) if refusal.status().is_client_error() => Outcome::Refused,
            Err(_) => return done,
        };
        if let Err(error) = regardless(objects.store_act(log, id, &act)).await {
            tracing::debug!(%error, "the audit log lacks the outcome of: {action}");
        }
        done
    }
}

impl Call<'_> {
    /// For a change by the signer that has nothing to answer.
    pub(super) async fn record(
        &self,
        action: &str,
        subject: &str,
        work: impl Future<Output = cobble_objects::Result<()>>,
    ) -> Result<String> {
        self.manager()?;
        self.context.objects.charge_for_change(self.account)?;
        self.recorded(Deed { log: Log::Members, member: &self.account.name, action, subject }, work).await?;
        Ok(String::new())
    }
}
