//! A plain list of keys, for any store that has no export which Cobble reads.
//!
//! Invariant: no cell is ignored that might limit a key. A message names a cell by its line and heading, since any might be a secret.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use cobble_objects::{Actions, Date, OldAccount, OldKey, Reach};
use jiff::{Timestamp, civil, tz::TimeZone};

use crate::{
    Form, Member, Members, Roster,
    roster::{HEADINGS, as_name, plain},
};

const IDS: [&str; 3] = ["accesskey", "accesskeyid", "awsaccesskeyid"];
const SECRETS: [&str; 4] = ["secretkey", "secret", "secretaccesskey", "awssecretaccesskey"];
const STATES: [&str; 2] = ["status", "state"];
const ENDS: [&str; 3] = ["expires", "expiration", "expiry"];
const BUCKETS: [&str; 2] = ["buckets", "bucket"];
const REMARKS: [&str; 7] = ["comment", "comments", "description", "note", "notes", "remark", "remarks"];

/// An end before 1970 has come as surely as one in that year.
pub(crate) fn end_at(time: Timestamp) -> Date {
    Date::from_seconds(time.as_second().try_into().unwrap_or(0))
}

/// A day is its first moment, and a time with no offset is in UTC.
fn end(text: &str) -> Option<Option<Date>> {
    if ["", "never"].contains(&&*text.to_lowercase()) {
        return Some(None);
    }
    let in_utc = || text.parse::<civil::DateTime>().ok()?.to_zoned(TimeZone::UTC).ok().map(|it| it.timestamp());
    text.parse().ok().or_else(in_utc).map(|time| Some(end_at(time)))
}

fn is_off(text: &str) -> Option<bool> {
    match &*text.to_lowercase() {
        "" | "active" | "enabled" | "on" => Some(false),
        "inactive" | "disabled" | "off" => Some(true),
        _ => None,
    }
}

/// As a spreadsheet saves a long number, once it has lost its digits.
fn is_rounded(text: &str) -> bool {
    text.contains("E+") && text.replace(',', ".").parse::<f64>().is_ok()
}

/// `form` may name the column of the keys' ids.
pub fn read(bytes: &[u8], form: Form) -> Result<Members> {
    let roster = Roster::read_by(bytes, form, (&IDS, "access key"))?;
    let (headings, mut unknown) = (Vec::from_iter(roster.headings.iter().map(|it| plain(it))), Vec::new());
    let others = || headings.iter().enumerate().filter(|&(column, _)| column != roster.column);
    let only = |usual: &[&str]| match Vec::from_iter(others().filter(|(_, it)| usual.contains(&&***it)))[..] {
        [(one, _), (other, _), ..] => bail!("the columns {} and {} say the same: remove one", one + 1, other + 1),
        ref found => Ok(found.first().map(|&(column, _)| column)),
    };
    let secrets = only(&SECRETS)?.with_context(|| format!("line {} has no heading \"secret key\"", roster.line))?;
    let (states, ends, buckets) = (only(&STATES)?, only(&ENDS)?, only(&BUCKETS)?);
    let names = HEADINGS.iter().find_map(|&usual| only(&[usual]).transpose()).transpose()?;
    for (column, heading) in others() {
        let is_known = [&SECRETS[..], &STATES, &ENDS, &BUCKETS, &HEADINGS, &REMARKS].concat().contains(&&**heading);
        if !is_known && roster.rows.iter().any(|row| !row[column].is_empty()) {
            unknown.push(format!("column {} ({:?})", column + 1, roster.headings[column]));
        }
    }
    ensure!(
        unknown.is_empty(),
        "{} might limit the keys, and would be ignored: remove it, or head it account, status, expires, buckets or note",
        unknown.join(" and ")
    );

    // Two people may have one name, and then only their addresses tell them apart.
    let has_plain_names = names.is_some_and(|column| headings[column] == "name");
    let addresses = Vec::from_iter(others().filter(|(_, it)| has_plain_names && it.starts_with("email")));
    let (mut accounts, mut first_rows) = (BTreeMap::<String, OldAccount>::new(), BTreeMap::new());
    for (row, line) in roster.rows.iter().zip(&roster.lines) {
        let cell = |column: Option<usize>| column.map_or("", |column| row[column].as_str());
        let (id, secret) = (row[roster.column].clone(), row[secrets].clone());
        ensure!(!secret.is_empty(), "line {line} has no secret key: fill it in, or remove the row");
        ensure!(
            !is_rounded(&id) && !is_rounded(&secret),
            "line {line} has a key that a spreadsheet has rounded as a number: format its column as text, and enter it again"
        );
        let is_off =
            is_off(cell(states)).with_context(|| format!("the status on line {line} is neither on nor off"))?;
        let expires = end(cell(ends))
            .with_context(|| format!("write the end on line {line} as 2030-12-31, 2030-12-31T18:00:00Z or never"))?;
        let name = as_name(cell(names.or(Some(roster.column))));
        ensure!(!name.is_empty(), "line {line} has no account: fill it in, or remove the row");
        let new = || OldAccount { name: name.clone(), ..OldAccount::default() };
        let account = accounts.entry(name.to_lowercase()).or_insert_with(new);
        ensure!(account.name == name, "the account on line {line} differs from an earlier one only in its capitals");
        let (first, first_line) = *first_rows.entry(name).or_insert((row, line));
        ensure!(
            addresses.iter().all(|&(column, _)| first[column].to_lowercase() == row[column].to_lowercase()),
            "lines {first_line} and {line} have one name but not one address: add a column headed account, which says whose each key is"
        );
        for bucket in cell(buckets).split([' ', ',', ';', '\n']).filter(|it| !it.is_empty()) {
            let reach = bucket.parse::<Reach>().ok().filter(|it| it.prefix.is_empty());
            let advice = || format!("write the buckets on line {line} as in \"photos ada-*\", in small letters");
            account.claims.allow(reach.with_context(advice)?, Actions::ALL);
        }
        ensure!(
            account.claims.fit().is_empty(),
            "line {line} gives its account too many buckets: use a pattern such as ada-*"
        );
        account.keys.push(OldKey { name: id.clone(), id, secret, expires, is_off, ..OldKey::default() });
    }
    let accounts = accounts.into_values().map(|account| Member { account, losses: Vec::new() }).collect();
    Ok(Members { accounts, skipped: Vec::new() })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(text: &str) -> Result<Vec<String>> {
        let members = read(text.as_bytes(), Form { encoding: encoding_rs::UTF_8, delimiter: None, heading: None })?;
        let describe = |Member { account: OldAccount { name, claims, keys, .. }, .. }: Member| {
            let end = |key: &OldKey| key.expires.map(Date::seconds);
            let keys = keys.iter().map(|key| format!("{}:{} {} {:?}", key.id, key.secret, key.is_off, end(key)));
            [name].into_iter().chain(keys).chain(claims.lines()).collect::<Vec<_>>().join(", ")
        };
        Ok(members.accounts.into_iter().map(describe).collect())
    }

    #[test]
    fn rows_of_one_account_are_gathered_with_their_states_ends_and_buckets() {
        let list = "Account;Access key ID;Secret access key;Status;Expires;Buckets;Note\n\
                    ada;A1;a/b+c;Active;never;photos, ada-*;x\nbo;B;s;;1970-01-02;;\nada;A2;t;off;1970-01-01T02:00:00+01:00;;";
        let ada = "ada, A1:a/b+c false None, A2:t true Some(3600), allow all in ada-*, allow all in photos";
        assert_eq!(keys(list).unwrap(), [ada, "bo, B:s false Some(86400)"]);
        assert_eq!(keys("access_key,secret_key\nA1,s\n").unwrap(), ["A1, A1:s false None"]);
    }

    #[test]
    fn a_doubtful_list_is_refused_with_its_place_and_without_its_secrets() {
        for (list, advice) in [
            ("A,hush\n", "no column is headed access key"),
            ("access key,password\nA,hush\n", "line 1 has no heading"),
            ("access key,secret,secret key\nA,hush,hush\n", "columns 2 and 3"),
            ("access key,secret,policy\nA,hush,readonly\n", "column 3 (\"policy\")"),
            ("access key,secret,status\nA,x,hush\n", "status on line 2"),
            ("access key,secret,expires\nA,hush,01/02/2030\n", "end on line 2"),
            ("access key,secret,buckets\nA,x,Hush\n", "buckets on line 2"),
            ("access key,secret\nA,hush\n\nB,\n", "line 4 has no secret"),
            ("access key,secret\nA,1.23457E+19\n", "line 2 has a key that a spreadsheet"),
            ("access key,secret\nA,hush\nA,hush\n", "lines 2 and 3"),
            ("access key,secret,account\nA,hush,ada\nB,hush,Ada\n", "line 3 differs"),
            ("access key,secret,name,email\nA,hush,Sam,a\nB,hush,Sam,b\n", "lines 2 and 3 have one name"),
            ("access key,secret,name,email\nA,hush,Sam,\nB,hush,Sam,b\n", "lines 2 and 3 have one name"),
            ("access key,secret,account\nA,hush,\n", "line 2 has no account"),
        ] {
            let refusal = keys(list).unwrap_err().to_string();
            assert!(refusal.contains(advice) && !refusal.contains("ush"), "{list}: {refusal}");
        }
    }
}
