//! IAM's call that makes a key has one parameter, the user's name. So that carries the key's name, end and scope:
//!
//! ```text
//! name=laptop,add-only,only=backups,except=backups/locks/,until=2028-01-01
//! ```
//!
//! A key is then limited from its first moment, and a listing shows what to ask for to get another like it.

use cobble_objects::{Access, AccessKey, Account, NewKey, Place, Scope};

use super::{invalid, no_such_entity, refuse};
use crate::{
    dates::{iso_date, parse_request_date},
    error::Result,
};

const WORDS: &str = "name=NAME, only=BUCKET[/PREFIX], read-only, add-only, except=BUCKET/PREFIX and until=YYYY-MM-DD";

/// `None` for the account's own name.
pub(super) fn parse(account: &Account, text: &str) -> Result<Option<NewKey>> {
    if text == account.name {
        return Ok(None);
    }
    let (mut name, mut until, mut access, mut only, mut except) = (None, None, None, Vec::new(), Vec::new());
    for word in text.split(',') {
        match word.split_once('=').map_or((word, None), |(word, value)| (word, Some(value))) {
            ("name", Some(value)) if name.is_none() => name = Some(value),
            ("until", Some(day)) if until.is_none() => until = Some(day),
            ("read-only" | "add-only", None) if access.is_none() => access = Some(word),
            ("only", Some(place)) => only.push(place.parse::<Place>().map_err(refuse)?),
            ("except", Some(place)) => except.push(place.parse::<Place>().map_err(refuse)?),
            _ => return Err(no_such_entity(format!("A user is your account's name, or a list of {WORDS}."))),
        }
    }
    let access = match access {
        Some("add-only") => Access::AddOnly { except },
        _ if !except.is_empty() => return Err(invalid("Only an add-only key has exceptions.")),
        Some(_) => Access::ReadOnly,
        None => Access::Full,
    };
    let midnight = |day: &str| parse_request_date(&format!("{}T000000Z", day.replace('-', "")));
    let expires = until.map(|day| midnight(day).ok_or_else(|| invalid("Write the day as YYYY-MM-DD."))).transpose()?;
    Ok(Some(NewKey { name: name.unwrap_or(&account.name).into(), expires, scope: Scope { only, access } }))
}

pub(super) fn render(account: &Account, key: &AccessKey) -> String {
    let (access, except) = match &key.scope.access {
        Access::Full => (None, &[][..]),
        // Its permits have no words. This keeps it from being shown as unlimited.
        Access::Permitted(_) => (Some("only=(as imported)"), &[][..]),
        Access::ReadOnly => (Some("read-only"), &[][..]),
        Access::AddOnly { except } => (Some("add-only"), &except[..]),
    };
    let mut words = Vec::from_iter((key.name != account.name).then(|| format!("name={}", key.name)));
    words.extend(access.map(str::to_owned));
    words.extend(key.scope.only.iter().map(|place| format!("only={place}")));
    words.extend(except.iter().map(|place| format!("except={place}")));
    words.extend(key.expires.map(|end| format!("until={}", &iso_date(end)[.."YYYY-MM-DD".len()])));
    if words.is_empty() { account.name.clone() } else { words.join(",") }
}

#[cfg(test)]
mod tests {
    use cobble_objects::{AccountState, Date, KeyState};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_a_listing_shows_asks_for_the_same_key(
            text in "((name=[a-z=]{1,3}|(only|except)=[a-z]{0,2}/?[a-z/=]{0,3}|(read|add)-only|until=20[0-9]{2}-0[0-9]-1.|.{0,3}),){1,4}",
        ) {
            let (id, created, state) = (String::new(), Date::UNIX_EPOCH, AccountState::Active);
            let account = Account { id, name: "ada".into(), created, state, quota: Default::default(), keys: vec![], ends_set: Default::default(), web: Default::default(), imported: Default::default() };
            if let Ok(Some(NewKey { name, expires, scope })) = parse(&account, text.trim_end_matches(',')) {
                let (id, secret, state) = (String::new(), String::new(), KeyState::Active);
                let key = AccessKey { id, secret, name, created, expires, state, replaced_by: None, scope };
                let again = parse(&account, &render(&account, &key)).unwrap().unwrap_or_else(|| NewKey::named("ada"));
                prop_assert_eq!((again.name, again.expires, again.scope), (key.name, key.expires, key.scope));
            }
        }
    }
}
