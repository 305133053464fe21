//! Object lock: a bucket's configuration, and each version's retention and legal hold.

use std::sync::Arc;

use cobble_objects::{
    Bucket, Error,
    lock::{self, Lock, Mode, Period},
};
use hyper::StatusCode;
use s3s::dto::*;

use super::{Reply, reply};
use crate::{
    access::Action,
    call::Call,
    dates::{exact_iso_date, exact_timestamp},
    error::{Refusal, Result},
    headers::header_value,
    locks::{HOLDS, MODES, hold_name, mode_name, parse_hold, parse_mode},
};

/// Asks for a [rolling](lock::DefaultRetention::is_rolling) default. S3 no longer uses the token, and every SDK can send one.
const ROLLING_TOKEN: &str = "rolling";
/// In an answer: `on`, or the date until which one that was ended still holds.
const ROLLING_HEADER: &str = "x-cobble-rolling-retention";
/// Beside a rolling default: until when an earlier one keeps the current versions, if that is for longer.
const EARLIER_HEADER: &str = "x-cobble-earlier-retention";
const MAX_YEARS: i32 = 100;

fn mode_from(mode: Option<&ObjectLockRetentionMode>) -> Result<Mode> {
    mode.and_then(|mode| parse_mode(mode.as_str())).ok_or_else(|| refusal!(MalformedXML, "{MODES}"))
}

fn mode_to(mode: Mode) -> Option<ObjectLockRetentionMode> {
    Some(ObjectLockRetentionMode::from_static(mode_name(mode)))
}

pub(crate) fn default_from(rule: ObjectLockRule, is_rolling: bool) -> Result<lock::DefaultRetention> {
    let DefaultRetention { days, mode, years } = rule.default_retention.unwrap_or_default();
    let mode = mode_from(mode.as_ref())?;
    require!(days.is_some() != years.is_some(), MalformedXML, "A default retention has either Days or Years.");
    let days = days.filter(|days| (1..=365 * MAX_YEARS).contains(days)).map(|days| Period::Days(days as u16));
    let years = years.filter(|years| (1..=MAX_YEARS).contains(years)).map(|years| Period::Years(years as u8));
    let period = days.or(years).ok_or_else(|| {
        let message = format!("A default retention lasts from one day to {MAX_YEARS} years.");
        Refusal::custom(StatusCode::BAD_REQUEST, "InvalidRetentionPeriod", message)
    })?;
    Ok(lock::DefaultRetention { mode, period, is_rolling })
}

pub(crate) async fn put_object_lock_configuration(
    call: &Call<'_>,
    input: PutObjectLockConfigurationInput,
) -> Reply<PutObjectLockConfigurationOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::CONFIGURE_LOCK).await?;
    let ObjectLockConfiguration { object_lock_enabled, rule } = input.object_lock_configuration.unwrap_or_default();
    let is_enabled = object_lock_enabled.is_some_and(|it| it.as_str() == ObjectLockEnabled::ENABLED);
    require!(is_enabled, MalformedXML, "ObjectLockEnabled must be Enabled, since object lock cannot be turned off.");
    let token = call.header(s3s::header::X_AMZ_BUCKET_OBJECT_LOCK_TOKEN).filter(|token| !token.is_empty());
    require!(token.is_none_or(|it| it == ROLLING_TOKEN), InvalidArgument, "The only token is `{ROLLING_TOKEN}`.");
    let default = rule.map(|rule| default_from(rule, token.is_some())).transpose()?;
    let can_roll = default.is_some_and(|it| it.mode == Mode::Compliance);
    require!(token.is_none() || can_roll, InvalidArgument, "Only a default retention in COMPLIANCE mode can roll.");
    call.objects().charge_change(&bucket, &call.spender())?;
    call.objects().set_bucket_lock(&bucket, default).await?;
    reply(PutObjectLockConfigurationOutput::default())
}

pub(crate) async fn get_object_lock_configuration(
    call: &Call<'_>,
    input: GetObjectLockConfigurationInput,
) -> Reply<GetObjectLockConfigurationOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::administer("s3:GetBucketObjectLockConfiguration")).await?;
    let lock = bucket.settings.lock;
    let lock = lock.ok_or_else(|| refusal!(ObjectLockConfigurationNotFoundError, "This bucket has no object lock."))?;
    call.objects().enforce_settings(&bucket).await?;
    let rule = lock.default.map(|default| {
        let (days, years) = match default.period {
            Period::Days(days) => (Some(days.into()), None),
            Period::Years(years) => (None, Some(years.into())),
        };
        ObjectLockRule { default_retention: Some(DefaultRetention { days, years, mode: mode_to(default.mode) }) }
    });
    let object_lock_enabled = Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED));
    let object_lock_configuration = Some(ObjectLockConfiguration { object_lock_enabled, rule });
    let mut response = reply(GetObjectLockConfigurationOutput { object_lock_configuration })?;
    let promised = call.objects().promised_until(&bucket).await?;
    if let Some(state) = lock.is_rolling().then(|| "on".into()).or(promised.map(exact_iso_date)) {
        response.headers.insert(ROLLING_HEADER, header_value(state)?);
    }
    let by_default = lock.default.filter(|it| it.is_rolling).map(|it| call.objects().now() + it.period.length());
    if let Some(until) = promised.filter(|&until| by_default.is_some_and(|end| until > end)) {
        response.headers.insert(EARLIER_HEADER, header_value(exact_iso_date(until))?);
    }
    Ok(response)
}

async fn bucket_for(call: &Call<'_>, action: Action, (bucket, key): (&str, &str)) -> Result<Arc<Bucket>> {
    call.with_object_lock(call.bucket(bucket, action, Some(key)).await?).await
}

/// Of the version that the request is about. It answers for a delete marker as any read does.
async fn lock_of(call: &Call<'_>, action: Action, (bucket, key): (&str, &str)) -> Result<Lock> {
    bucket_for(call, action, (bucket, key)).await?;
    Ok(call.object(bucket, action, key).await?.1.attributes.lock)
}

/// A change of a lock takes a delete marker for an absent version. A read tells the two apart.
async fn telling_markers<T>(
    call: &Call<'_>,
    action: Action,
    (bucket, key): (&str, &str),
    set: Result<T, Error>,
) -> Result<T> {
    if let Err(Error::NoSuchVersion) = set
        && let Err(refusal) = call.object(bucket, action, key).await
        && refusal.status() == StatusCode::METHOD_NOT_ALLOWED
    {
        return Err(refusal);
    }
    Ok(set?)
}

pub(crate) async fn put_object_retention(
    call: &Call<'_>,
    input: PutObjectRetentionInput,
) -> Reply<PutObjectRetentionOutput> {
    let bucket = bucket_for(call, Action::PUT_RETENTION, (&input.bucket, &input.key)).await?;
    let retention = match input.retention.ok_or_else(|| refusal!(MalformedXML, "The request has no Retention."))? {
        ObjectLockRetention { mode: None, retain_until_date: None } => None,
        ObjectLockRetention { mode, retain_until_date } => {
            let until = retain_until_date.ok_or_else(|| refusal!(MalformedXML, "A mode needs a RetainUntilDate."))?;
            Some(call.new_retention(mode_from(mode.as_ref())?, until)?)
        }
    };
    let authority = call.authority(&bucket, &input.key)?;
    let set = call.objects().set_retention(&bucket, (&input.key, call.version()?), retention, authority).await;
    telling_markers(call, Action::PUT_RETENTION, (&input.bucket, &input.key), set).await?;
    reply(PutObjectRetentionOutput::default())
}

pub(crate) async fn get_object_retention(
    call: &Call<'_>,
    input: GetObjectRetentionInput,
) -> Reply<GetObjectRetentionOutput> {
    let held = lock_of(call, Action::GET_RETENTION, (&input.bucket, &input.key)).await?.retention;
    let held = held.ok_or_else(|| refusal!(NoSuchObjectLockConfiguration, "This version has no retention."))?;
    let retention =
        ObjectLockRetention { mode: mode_to(held.mode), retain_until_date: Some(exact_timestamp(held.until)) };
    reply(GetObjectRetentionOutput { retention: Some(retention) })
}

pub(crate) async fn put_object_legal_hold(
    call: &Call<'_>,
    input: PutObjectLegalHoldInput,
) -> Reply<PutObjectLegalHoldOutput> {
    let bucket = bucket_for(call, Action::PUT_HOLD, (&input.bucket, &input.key)).await?;
    let is_held = input.legal_hold.and_then(|hold| parse_hold(hold.status?.as_str()));
    let is_held = is_held.ok_or_else(|| refusal!(MalformedXML, "{HOLDS}"))?;
    let set = call.objects().set_legal_hold(&bucket, (&input.key, call.version()?), is_held).await;
    telling_markers(call, Action::PUT_HOLD, (&input.bucket, &input.key), set).await?;
    reply(PutObjectLegalHoldOutput::default())
}

pub(crate) async fn get_object_legal_hold(
    call: &Call<'_>,
    input: GetObjectLegalHoldInput,
) -> Reply<GetObjectLegalHoldOutput> {
    let is_held = lock_of(call, Action::GET_HOLD, (&input.bucket, &input.key)).await?.hold;
    let is_held = is_held.ok_or_else(|| refusal!(NoSuchObjectLockConfiguration, "This version has no legal hold."))?;
    let status = Some(ObjectLockLegalHoldStatus::from_static(hold_name(is_held)));
    reply(GetObjectLegalHoldOutput { legal_hold: Some(ObjectLockLegalHold { status }) })
}
