//! What a later run of `import accounts` does not put right by itself: members who have left the old store, and rights to
//! buckets that were made before. No run changes an owner or a grant, so it tells the operator.

use std::collections::{HashMap, HashSet};

use cobble_admin::api::{
    ImportedMember, ImportedRights,
    import::{Claimant, Owners},
};
use cobble_objects::{OldAccount, Rights};
use cobble_rosters::Member;

/// The names of the imported accounts that still work here, and of which the file has no key.
pub(super) fn departed<'a>(here: &'a ImportedRights, file: &[Member], skipped: &[(String, String)]) -> Vec<&'a str> {
    let ids = file.iter().flat_map(|it| &it.account.keys).map(|key| &key.id);
    let ids = HashSet::<_>::from_iter(ids.chain(skipped.iter().map(|(id, _)| id)));
    let has_left = |it: &&ImportedMember| it.works && !it.old_keys.iter().any(|id| ids.contains(id));
    let mut names = Vec::from_iter(here.members.iter().filter(has_left).map(|it| &*it.name));
    names.sort_unstable();
    names
}

/// A line for each right to an imported bucket that somebody lacks here once these accounts are imported. It speaks only of
/// what this run changes, since an operator may have decided against a grant.
pub(super) fn lacking_rights(here: &ImportedRights, arriving: &[&OldAccount]) -> Vec<String> {
    let by_key =
        HashMap::<_, _>::from_iter(here.members.iter().flat_map(|it| it.old_keys.iter().map(move |id| (id, it))));
    let held = |old: &OldAccount| old.keys.iter().find_map(|key| by_key.get(&key.id).copied());
    let by_name = HashMap::<_, _>::from_iter(arriving.iter().map(|&old| (&*old.name, (old, held(old)))));
    let suspended = by_name.values().filter_map(|&(old, held)| held.filter(|it| it.works && old.is_suspended));
    let suspended = HashMap::<_, _>::from_iter(suspended.map(|it| (&it.id, &it.name)));
    let (owners, mut lines) = (owners_among(arriving), Vec::new());
    for bucket in &here.buckets {
        let name = &bucket.name;
        if let Some(owner) = suspended.get(&bucket.owner).filter(|_| bucket.has_policy || !bucket.grants.is_empty()) {
            lines.push(format!("bucket {name} closes for all who use it, since its owner {owner} is suspended"));
        }
        for (member, Rights { read, write, owner }) in owners.propose(name, Some("")).grants() {
            let (old, held) = by_name[member];
            let grant = held.and_then(|held| bucket.grants.iter().find(|it| it.access_key_id == held.id));
            let has_them = grant.is_some_and(|it| it.owner || (!owner && it.read >= read && it.write >= write));
            let is_settled = held.is_some_and(|it| it.id == bucket.owner || it.claims == old.claims.lines());
            if !(has_them || is_settled || old.is_suspended) {
                let flags = [(read && !owner, " --read"), (write && !owner, " --write"), (owner, " --owner")];
                let flags = String::from_iter(flags.into_iter().filter_map(|(is, flag)| is.then_some(flag)));
                let member = held.map_or(member, |it| &it.name);
                lines.push(format!("bucket {name} is here already, so {member} needs `cobble bucket grant`{flags}"));
            }
        }
    }
    lines
}

/// They are known by their names.
pub(super) fn owners_among(accounts: &[&OldAccount]) -> Owners {
    let claimant = |OldAccount { name, is_suspended, claims, .. }: &&OldAccount| Claimant {
        id: name.clone(),
        name: name.clone(),
        is_active: !is_suspended,
        claims: claims.clone(),
    };
    Owners::new(accounts.iter().map(claimant).collect())
}
