//! Closing a bucket or an account while a deletion by force counts, for the last time, what it would destroy.
//!
//! Invariant: a deletion lifts only its own suspension. That has the deletion's number, and any other replaces it.

use cobble_cluster::requester::urgently;
use cobble_model::Format;

use crate::{AccountState, Doomed, Error, Objects, Result, Standing};

/// One deletion's suspension of what it would delete.
pub struct LastCount<'a> {
    objects: &'a Objects,
    doomed: &'a Doomed,
    own: Standing,
}

impl Objects {
    /// Suspends it, unless an operator has. Until [`Format::RELEASE_0_5`] that is an ordinary suspension, which then stays.
    pub async fn close_for_last_count<'a>(&'a self, doomed: &'a Doomed) -> Result<LastCount<'a>> {
        let count = LastCount { objects: self, doomed, own: Standing::BeingCounted(self.cluster.random()) };
        let closed = if self.cluster.has_format(Format::RELEASE_0_5) { count.own } else { Standing::Suspended };
        count.change(|held| if held == Standing::Suspended { held } else { closed }).await?;
        Ok(count)
    }
}

impl LastCount<'_> {
    /// Lifts this deletion's suspension. Returns whether it is now served.
    pub async fn call_off(self) -> Result<bool> {
        Ok(self.replace_own_by(Standing::InService).await? == Standing::InService)
    }

    /// Makes the suspension one that no other deletion lifts. Returns false if somebody has lifted it or taken it over.
    pub async fn confirm(self) -> Result<bool> {
        Ok(matches!(self.replace_own_by(Standing::Suspended).await?, Standing::Suspended | Standing::Condemned))
    }

    async fn replace_own_by(&self, standing: Standing) -> Result<Standing> {
        self.change(|held| if held == self.own { standing } else { held }).await
    }

    /// Returns the standing that is then in force.
    async fn change(&self, change: impl Fn(Standing) -> Standing + Send + Sync) -> Result<Standing> {
        match self.doomed {
            Doomed::Bucket { name, id } => {
                let bucket = self.objects.current_bucket(name).await?;
                if bucket.id != *id {
                    return Err(Error::BucketReplaced);
                }
                Ok(self.objects.change_standing(&bucket, change).await?.standing)
            }
            Doomed::Account { id, .. } => {
                let edited = self.objects.edit_account(id, |account| {
                    account.state = state_for(change(standing_for(account.state)));
                    Ok(())
                });
                Ok(standing_for(urgently(edited).await?.state))
            }
        }
    }
}

fn standing_for(state: AccountState) -> Standing {
    match state {
        AccountState::Active => Standing::InService,
        AccountState::Suspended => Standing::Suspended,
        AccountState::Deleted => Standing::Condemned,
        AccountState::BeingCounted(number) => Standing::BeingCounted(number),
    }
}

fn state_for(standing: Standing) -> AccountState {
    match standing {
        Standing::InService => AccountState::Active,
        Standing::Suspended => AccountState::Suspended,
        Standing::Condemned => AccountState::Deleted,
        Standing::BeingCounted(number) => AccountState::BeingCounted(number),
    }
}
