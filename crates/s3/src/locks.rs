//! Retention and legal holds, as requests and responses spell them, and who may use them.

use std::sync::Arc;

use cobble_objects::{
    Bucket, Error,
    lock::{Authority, Lock, Locked, Mode, Retention},
};
use hyper::{HeaderMap, header::HeaderValue};
use s3s::{
    dto::{Timestamp, TimestampFormat},
    header::{
        X_AMZ_BYPASS_GOVERNANCE_RETENTION as BYPASS, X_AMZ_OBJECT_LOCK_LEGAL_HOLD as HOLD,
        X_AMZ_OBJECT_LOCK_MODE as MODE, X_AMZ_OBJECT_LOCK_RETAIN_UNTIL_DATE as UNTIL,
    },
};

use crate::{
    access::Action,
    call::Call,
    dates::{exact_iso_date, from_exact_timestamp},
    error::{Refusal, Result},
    headers::{header_value, text},
};

pub(crate) fn mode_name(mode: Mode) -> &'static str {
    match mode {
        Mode::Governance => "GOVERNANCE",
        Mode::Compliance => "COMPLIANCE",
    }
}

pub(crate) fn parse_mode(name: &str) -> Option<Mode> {
    [Mode::Governance, Mode::Compliance].into_iter().find(|&mode| mode_name(mode) == name)
}

pub(crate) fn hold_name(is_held: bool) -> &'static str {
    if is_held { "ON" } else { "OFF" }
}

pub(crate) fn parse_hold(name: &str) -> Option<bool> {
    [true, false].into_iter().find(|&is_held| hold_name(is_held) == name)
}

pub(crate) const MODES: &str = "The mode is GOVERNANCE or COMPLIANCE.";
pub(crate) const HOLDS: &str = "A legal hold is ON or OFF.";

impl From<Locked> for Refusal {
    fn from(locked: Locked) -> Self {
        let why = match locked {
            Locked::Held => "it is under a legal hold. Lift that first".into(),
            Locked::Retained(Retention { mode, until }) => {
                format!("it is retained until {}, in {} mode", exact_iso_date(until), mode_name(mode))
            }
            Locked::Current => {
                "the bucket keeps every version for a while after it is replaced or deleted. Delete the \
                object without naming a version"
                    .into()
            }
        };
        refusal!(AccessDenied, "Object lock protects this version: {why}.")
    }
}

/// The lock that a request or a response spells. `retention` judges the end of one.
pub(crate) fn from_headers(
    headers: &HeaderMap,
    retention: impl Fn(Mode, Timestamp) -> Result<Retention>,
) -> Result<Lock> {
    let hold = text(headers, HOLD).map(|it| parse_hold(it).ok_or_else(|| refusal!(InvalidArgument, "{HOLDS}")));
    let retention = match (text(headers, MODE), text(headers, UNTIL)) {
        (None, None) => None,
        (Some(mode), Some(until)) => {
            let mode = parse_mode(mode).ok_or_else(|| refusal!(InvalidArgument, "{MODES}"))?;
            let until = Timestamp::parse(TimestampFormat::DateTime, until)
                .map_err(|_| refusal!(InvalidArgument, "Write {UNTIL} as in 2030-01-31T12:00:00Z."))?;
            Some(retention(mode, until)?)
        }
        _ => return Err(refusal!(InvalidArgument, "Send both {MODE} and {UNTIL}, or neither.")),
    };
    Ok(Lock { retention, hold: hold.transpose()?, kept_until: None })
}

impl Call<'_> {
    /// The lock that the headers ask for a new version.
    pub(crate) fn asked_lock(&self) -> Result<Lock> {
        from_headers(&self.headers, |mode, until| self.new_retention(mode, until))
    }

    pub(crate) fn new_retention(&self, mode: Mode, until: Timestamp) -> Result<Retention> {
        let until = from_exact_timestamp(until);
        require!(
            until > self.objects().known_times().earliest(),
            InvalidArgument,
            "A retention must end in the future."
        );
        Ok(Retention { mode, until })
    }

    /// Whether the caller may give a new version this lock.
    pub(crate) fn may_lock(&self, bucket: &Bucket, key: &str, lock: &Lock) -> Result<bool> {
        Ok((lock.retention.is_none() || self.may(bucket, Action::PUT_RETENTION, Some(key))?)
            && (lock.hold.is_none() || self.may(bucket, Action::PUT_HOLD, Some(key))?))
    }

    /// A record of the bucket that shows its object lock. This node's copy may be from before that.
    pub(crate) async fn with_object_lock(&self, known: Arc<Bucket>) -> Result<Arc<Bucket>> {
        if known.settings.lock.is_some() {
            return Ok(known);
        }
        match Box::pin(self.context.current_bucket(&self.payer, &known.name)).await? {
            current if current.id != known.id => Err(Error::BucketReplaced.into()),
            current if current.settings.lock.is_none() => Err(Error::NoObjectLock.into()),
            current => Ok(current),
        }
    }

    /// As on S3, the header means nothing from a caller who lacks the right.
    pub(crate) fn authority(&self, bucket: &Bucket, key: &str) -> Result<Authority> {
        let bypasses = self.asks_to_bypass() && self.may(bucket, Action::BYPASS_GOVERNANCE, Some(key))?;
        Ok(if bypasses { Authority::Bypass } else { Authority::None })
    }

    pub(crate) fn asks_to_bypass(&self) -> bool {
        self.header(BYPASS).is_some_and(|value| value.eq_ignore_ascii_case("true"))
    }

    /// Shows as much of a version's lock as the caller may read.
    pub(crate) fn add_lock(&self, bucket: &Bucket, key: &str, lock: &Lock, headers: &mut HeaderMap) -> Result<()> {
        if let Some(Retention { mode, until }) = lock.retention
            && self.may(bucket, Action::GET_RETENTION, Some(key))?
        {
            headers.insert(MODE, HeaderValue::from_static(mode_name(mode)));
            headers.insert(UNTIL, header_value(exact_iso_date(until))?);
        }
        if let Some(is_held) = lock.hold
            && self.may(bucket, Action::GET_HOLD, Some(key))?
        {
            headers.insert(HOLD, HeaderValue::from_static(hold_name(is_held)));
        }
        Ok(())
    }
}
