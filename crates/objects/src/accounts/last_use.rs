//! The day on which each key was last used.
//!
//! Invariant: what it costs does not grow with traffic. A gateway notes the day in memory, and reports on one account a
//! second at most. The days of an account are a register that is not gossiped, and only the first report of a key's day
//! writes it. A gateway that stops forgets what it has not yet reported.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::Date;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{ID_LENGTH, ID_PREFIX, Signer};
use crate::{DAY, Objects, Result};

/// A gateway pauses a second for each account that waits, up to this many. So a quiet cluster reports at once, and a busy
/// one spends little on it: 120 gateways then make 40,000 reports an hour.
const LONGEST_PAUSE: usize = 10;

/// Days since 1970, by key id.
type Days = BTreeMap<String, u64>;

cobble_model::record!(const DAYS: Days = "days of last use");

#[derive(Default)]
pub(crate) struct Uses(Mutex<Noted>);

#[derive(Default)]
struct Noted {
    days: Days,
    /// By account id. A task reports on them as long as there are any.
    unreported: BTreeSet<String>,
    is_reporting: bool,
}

impl Noted {
    fn of(&self, account: &str) -> Days {
        let days = self.days.range(account.to_owned()..).take_while(|(key, _)| key.starts_with(account));
        days.map(|(key, &day)| (key.clone(), day)).collect()
    }
}

fn register(account: &str) -> Vec<u8> {
    [b"last use/", account.as_bytes()].concat()
}

fn decode(held: Option<&Bytes>) -> Result<Days> {
    Ok(held.map(|held| DAYS.decode(held)).transpose()?.unwrap_or_default())
}

fn merge(mut days: Days, more: &Days) -> Days {
    for (key, &day) in more {
        days.entry(key.clone()).and_modify(|held| *held = day.max(*held)).or_insert(day);
    }
    days
}

impl Objects {
    /// Notes that a request's signature was good.
    pub fn note_use(self: &Arc<Self>, Signer { account, key, .. }: &Signer) {
        if key.is_session() || key.is_link() {
            return;
        }
        let today = self.cluster.times().earlier().seconds() / DAY.as_secs();
        let mut noted = self.uses.0.lock();
        if noted.days.get(&key.id).is_some_and(|&day| day >= today) {
            return;
        }
        // So that keys which are made, used and deleted do not pile up.
        let held = self.known_account(account);
        for gone in noted.of(account).into_keys().filter(|id| held.as_ref().is_none_or(|it| it.key(id).is_none())) {
            noted.days.remove(&gone);
        }
        noted.days.insert(key.id.clone(), today);
        noted.unreported.insert(account.clone());
        if !std::mem::replace(&mut noted.is_reporting, true) {
            self.cluster.spawn(self.clone().report_uses());
        }
    }

    /// The midnight that began the day of each key's last use, by key id.
    pub async fn last_uses(&self, account: &str) -> Result<BTreeMap<String, Date>> {
        let reported = decode(self.cluster.lookup_quietly(&register(account)).await?.as_ref())?;
        let days = merge(reported, &self.uses.0.lock().of(account));
        Ok(days.into_iter().map(|(key, day)| (key, Date::from_seconds(day.saturating_mul(DAY.as_secs())))).collect())
    }

    async fn report_uses(self: Arc<Self>) {
        loop {
            let waiting = self.uses.0.lock().unreported.len();
            sleep(Duration::from_secs(waiting.clamp(1, LONGEST_PAUSE) as u64)).await;
            let Some((account, days)) = self.next_unreported() else { return };
            if let Err(error) = self.report(&account, &days).await {
                tracing::debug!(account, %error, "will report the use of these keys later");
                self.uses.0.lock().unreported.insert(account);
            }
        }
    }

    /// From a random place, so that gateways do not all report on the same accounts first.
    fn next_unreported(&self) -> Option<(String, Days)> {
        let start = format!("{ID_PREFIX}{}", data_encoding::BASE32_NOPAD.encode(&self.random::<ID_LENGTH>()));
        let mut noted = self.uses.0.lock();
        let next = noted.unreported.range(start..).next().or(noted.unreported.first()).cloned();
        noted.is_reporting = next.is_some();
        let account = noted.unreported.take(&next?)?;
        let days = noted.of(&account);
        Some((account, days))
    }

    async fn report(&self, id: &str, days: &Days) -> Result<()> {
        let register = register(id);
        let held = decode(self.cluster.lookup_quietly(&register).await?.as_ref())?;
        if merge(held.clone(), days) == held {
            return Ok(());
        }
        // Read after the days, so it has every key among them that still exists.
        let account = match self.current_account(id).await {
            Err(crate::Error::NoSuchAccount) => return Ok(()),
            account => account?,
        };
        let is_gone = |key: &String| (held.contains_key(key) || days.contains_key(key)) && account.key(key).is_none();
        let change = |latest: Option<&Bytes>| {
            let mut merged = merge(decode(latest).ok()?, days);
            merged.retain(|key, _| !is_gone(key));
            Some(DAYS.encode(&merged))
        };
        self.cluster.change_quietly(&register, change).await?;
        Ok(())
    }
}
