//! Lengths of time as operators write them, such as `15m` or `3days`, in a node's file or once for the whole cluster.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::record;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, de::Error};
use tokio::sync::watch;

use crate::{Cluster, Tuning};

/// The register with all that operators have set for the cluster, as the text that they gave.
pub const SETTINGS_NAME: &str = "settings/cluster";
record!(pub const SETTINGS: BTreeMap<String, String> = "cluster settings");

/// With less, a reboot would set off the copying of a node's data.
const LONGER_THAN_A_REBOOT: Duration = Duration::from_secs(60);

impl Tuning {
    /// Sets one of the delays that belong to the cluster, or says why that value cannot work. `None` for any other key.
    pub fn set_delay(&mut self, key: &str, value: &str) -> Option<Result<(), String>> {
        let (delay, least) = match key {
            "stand_in_after" => (&mut self.stand_in_after, LONGER_THAN_A_REBOOT),
            "stand_in_for_site_after" => (&mut self.stand_in_for_site_after, LONGER_THAN_A_REBOOT),
            "replace_node_after" => (&mut self.replace_node_after, LONGER_THAN_A_REBOOT),
            "replace_site_after" => (&mut self.replace_site_after, LONGER_THAN_A_REBOOT),
            "shrink_after" => (&mut self.shrink_after, LONGER_THAN_A_REBOOT),
            "contact_after" => (&mut self.contact_after, Duration::from_secs(1)),
            "well_after" => (&mut self.well_after, Duration::from_secs(1)),
            "switch_format_after" => (&mut self.switch_format_after, Duration::ZERO),
            _ => return None,
        };
        Some(parse_from(least, value).map(|given| *delay = given))
    }
}

/// A node's own tuning under the cluster's delays, with the version of the settings that it was made from.
pub(crate) struct InForce {
    tuning: Mutex<(u64, Arc<Tuning>)>,
    stand_in_after: watch::Sender<Duration>,
}

impl InForce {
    pub(crate) fn new(own: &Tuning) -> Self {
        Self { tuning: Mutex::new((0, own.clone().into())), stand_in_after: watch::Sender::new(own.stand_in_after) }
    }

    pub(crate) fn stand_in_after(&self) -> watch::Receiver<Duration> {
        self.stand_in_after.subscribe()
    }
}

impl Cluster {
    /// A delay that is set for the cluster goes before the one in this node's file.
    pub fn tuning(&self) -> Arc<Tuning> {
        let (name, mut known) = (SETTINGS_NAME.as_bytes(), self.delays.tuning.lock());
        let version = self.gossip.version(name);
        if known.0 != version {
            let mut tuning = self.settings.tuning.clone();
            for (key, value) in self.gossip.get(name).and_then(|it| SETTINGS.decode(&it).ok()).unwrap_or_default() {
                tuning.set_delay(&key, &value);
            }
            self.delays.stand_in_after.send_replace(tuning.stand_in_after);
            *known = (version, tuning.into());
        }
        known.1.clone()
    }
}

/// It refuses more than a century too, so that sums of times cannot overflow.
pub fn parse_from(least: Duration, text: &str) -> Result<Duration, String> {
    const MOST: Duration = Duration::from_hours(100 * 366 * 24);
    let advice = || format!("give at least {}, and at most 100 years", humantime::format_duration(least));
    Some(parse(text)?).filter(|given| (least..=MOST).contains(given)).ok_or_else(advice)
}

/// It refuses the unit `M`, which the library takes for months and people for minutes.
pub fn parse(text: &str) -> Result<Duration, String> {
    if text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("`{text}` could mean minutes or months: write `m` or `months`"));
    }
    humantime::parse_duration(text).map_err(|error| format!("`{text}` is not a duration: {error}"))
}

pub fn deserialize<'de, D: Deserializer<'de>, T: From<Duration>>(text: D) -> Result<T, D::Error> {
    parse(&String::deserialize(text)?).map(T::from).map_err(D::Error::custom)
}

#[test]
fn a_capital_m_is_neither_minutes_nor_months() {
    assert!(["1M", "1h 30 M", "2M3d"].iter().all(|text| parse(text).is_err()));
    assert_eq!(parse("1h 30m"), Ok(Duration::from_mins(90)));
    assert!(parse("2months").unwrap() > Duration::from_hours(60 * 24));
}
