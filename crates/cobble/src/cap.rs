//! The caps on a site's line, which may differ by the time of day, and follow `cobble.toml` while the node runs.

use std::{collections::BTreeMap, num::NonZeroU64, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use cobble_net::Cap;
use jiff::{Zoned, civil::Time};
use serde::Deserialize;
use tokio::{sync::watch, task::spawn_blocking};
use toml::Value;

use crate::{folder::Folder, settings::Settings};

/// With less, one block takes ten seconds.
const MIN_MBIT: f64 = 1.0;
const BYTES_PER_MBIT: f64 = 1e6 / 8.0;
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Bytes a second, or no cap, from each time of day until the next. The last one holds past midnight.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "Value")]
pub struct Schedule(BTreeMap<Time, Option<NonZeroU64>>);

impl Schedule {
    fn at(&self, time: Time) -> Option<NonZeroU64> {
        *self.0.range(..=time).next_back().or(self.0.last_key_value())?.1
    }
}

impl TryFrom<Value> for Schedule {
    type Error = anyhow::Error;

    fn try_from(value: Value) -> Result<Self> {
        let Value::Table(table) = value else { return Ok(Self([(Time::midnight(), rate(&value)?)].into())) };
        ensure!(table.len() > 1, r#"a cap by the hour needs two times or more: {{ "07:00" = 5, "23:00" = "none" }}"#);
        let mut rates = BTreeMap::new();
        for (text, value) in &table {
            let time = Time::strptime("%H:%M", text)
                .map_err(|_| anyhow!(r#"{text:?} is no time of day: say when the cap begins, "00:00" to "23:59""#))?;
            ensure!(rates.insert(time, rate(value)?).is_none(), "two caps begin at {text}: take one out");
        }
        Ok(Self(rates))
    }
}

fn rate(value: &Value) -> Result<Option<NonZeroU64>> {
    let mbit = match value {
        Value::Integer(mbit) => *mbit as f64,
        Value::Float(mbit) => *mbit,
        Value::String(word) if word == "none" => return Ok(None),
        _ => bail!(r#"a site's cap is a number of Mbit/s without quotes or unit, or "none""#),
    };
    ensure!(mbit >= MIN_MBIT, r#"a site's cap is at least {MIN_MBIT} Mbit/s; for no cap, write "none""#);
    Ok(NonZeroU64::new((mbit * BYTES_PER_MBIT) as u64))
}

/// The caps that hold now, by this machine's time zone. While the settings are faulty, the last good ones hold.
pub fn follow(folder: Folder, settings: &Settings) -> watch::Receiver<Cap> {
    let (mut send, mut receive) = (settings.site_send_mbit.clone(), settings.site_receive_mbit.clone());
    let (caps, current) = watch::channel(Cap::default());
    let publish = move |send: &Schedule, receive: &Schedule, time| {
        let cap = Cap { send: send.at(time), receive: receive.at(time) };
        if caps.send_replace(cap) != cap {
            let [send, receive] = [cap.send, cap.receive]
                .map(|rate| rate.map_or("none".into(), |rate| (rate.get() as f64 / BYTES_PER_MBIT).to_string()));
            tracing::info!(send_mbit = %send, receive_mbit = %receive, "the site's cap is set");
        }
    };
    publish(&send, &receive, Zoned::now().time());
    tokio::spawn(async move {
        let mut last_fault = None;
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let folder = folder.clone();
            let Ok((read, time)) = spawn_blocking(move || (folder.settings(), Zoned::now().time())).await else {
                return;
            };
            match read.map_err(|error| format!("{error:#}")) {
                Ok(settings) => {
                    (send, receive, last_fault) = (settings.site_send_mbit, settings.site_receive_mbit, None)
                }
                Err(fault) if last_fault.as_ref() == Some(&fault) => {}
                Err(fault) => {
                    tracing::warn!("the site's cap stays as it was: {fault}");
                    last_fault = Some(fault);
                }
            }
            publish(&send, &receive, time);
        }
    });
    current
}

#[cfg(test)]
mod tests {
    use jiff::civil::time;

    use super::*;

    fn parse(text: &str) -> Result<Schedule, toml::de::Error> {
        toml::from_str::<BTreeMap<String, Schedule>>(&format!("cap = {text}")).map(|all| all["cap"].clone())
    }

    #[test]
    fn each_cap_holds_until_the_next_and_the_last_past_midnight() {
        let schedule = parse(r#"{ "18:30" = 2.5, "7:00" = 8, "01:00" = "none" }"#).unwrap();
        let at = |(hour, minute)| schedule.at(time(hour, minute, 0, 0)).map_or(0, NonZeroU64::get);
        assert_eq!([(0, 59), (1, 0), (7, 0), (18, 29), (18, 30)].map(at), [312_500, 0, 1_000_000, 1_000_000, 312_500]);
        assert_eq!(parse("8").unwrap().at(Time::MAX), NonZeroU64::new(1_000_000));
        assert_eq!(Schedule::default().at(Time::MAX), None);
    }

    #[test]
    fn a_faulty_cap_is_refused_with_advice() {
        for (text, advice) in [
            ("0", "at least 1 Mbit/s"),
            ("nan", "at least 1 Mbit/s"),
            (r#""5 Mbit""#, "without quotes or unit"),
            (r#"{ "08:00" = 5 }"#, "two times or more"),
            (r#"{ "08:00" = 5, "24:00" = 9 }"#, r#""24:00" is no time of day"#),
            (r#"{ "08:00-18:00" = 5, "23:00" = 9 }"#, "is no time of day"),
            (r#"{ "08:00" = 5, "8:00" = 9 }"#, "two caps begin at"),
            (r#"{ "08:00" = 5, "20:00" = -1 }"#, "at least 1 Mbit/s"),
        ] {
            let error = parse(text).unwrap_err();
            assert!(error.message().contains(advice), "{text}: {error}");
        }
    }
}
