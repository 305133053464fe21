//! ACLs. A bucket has a canned ACL and grants to other accounts; an object has only a canned ACL. A list of grants that
//! cannot be put in those terms is refused, so every grant that is accepted reads back.

use std::collections::BTreeMap;

use cobble_objects::{Acl, MAX_GRANTS, Rights};
use s3s::dto::{
    AccessControlPolicy, GetBucketAclInput, GetBucketAclOutput, GetObjectAclInput, GetObjectAclOutput, Grant, Grantee,
    Owner, Permission, PutBucketAclInput, PutBucketAclOutput, PutObjectAclInput, PutObjectAclOutput, Type,
};

use super::{Reply, reply};
use crate::{
    access::Action,
    attributes::canned_acl,
    call::Call,
    error::{Refusal, Result},
};

const EVERYBODY: &str = "http://acs.amazonaws.com/groups/global/AllUsers";
const MEMBERS: &str = "http://acs.amazonaws.com/groups/global/AuthenticatedUsers";

const GRANT_HEADERS: [(&str, &str); 5] = [
    ("x-amz-grant-read", Permission::READ),
    ("x-amz-grant-write", Permission::WRITE),
    ("x-amz-grant-full-control", Permission::FULL_CONTROL),
    ("x-amz-grant-read-acp", Permission::READ_ACP),
    ("x-amz-grant-write-acp", Permission::WRITE_ACP),
];

type Grants = BTreeMap<String, Rights>;

fn grantee(id: Option<String>, uri: Option<String>, display_name: Option<String>) -> Option<Grantee> {
    let type_ = Type::from_static(if uri.is_some() { Type::GROUP } else { Type::CANONICAL_USER });
    Some(Grantee { id, uri, display_name, type_, email_address: None })
}

fn grant(grantee: Option<Grantee>, permission: &'static str) -> Grant {
    Grant { grantee, permission: Some(Permission::from_static(permission)) }
}

/// From a header such as `id="CK…", uri="http://…"`.
fn parse_grantees(header: &str) -> impl Iterator<Item = Option<Grantee>> {
    header.split(',').map(|one| {
        let (kind, value) = one.split_once('=')?;
        let value = Some(value.trim().trim_matches('"').to_owned());
        match kind.trim() {
            "id" => grantee(value, None, None),
            "uri" => grantee(None, value, None),
            _ => None,
        }
    })
}

fn interpret(list: &[Grant], owner: &str) -> Result<(Acl, Grants)> {
    require!(list.len() <= MAX_GRANTS, MalformedACLError, "An ACL may hold {MAX_GRANTS} grants.");
    let (mut grants, mut public, mut members) = (Grants::new(), Rights::default(), Rights::default());
    for Grant { grantee, permission } in list {
        let named = grantee.as_ref().map(|one| (one.type_.as_str(), one.id.as_deref(), one.uri.as_deref()));
        let rights = match named {
            Some((Type::CANONICAL_USER, Some(id), None)) => grants.entry(id.to_owned()).or_default(),
            Some((Type::GROUP, None, Some(EVERYBODY))) => &mut public,
            Some((Type::GROUP, None, Some(MEMBERS))) => &mut members,
            _ => return Err(refusal!(NotImplemented, "Name a grantee by the id of their account.")),
        };
        match permission.as_ref().map(Permission::as_str) {
            Some(Permission::READ) => rights.read = true,
            Some(Permission::WRITE) => rights.write = true,
            Some(Permission::FULL_CONTROL) => rights.owner = true,
            _ => return Err(refusal!(NotImplemented, "Only READ, WRITE and FULL_CONTROL can be granted.")),
        }
    }
    let keeps_control = grants.remove(owner).is_none_or(|rights| rights.owner);
    require!(keeps_control, NotImplemented, "The owner always has FULL_CONTROL, which cannot be narrowed.");
    let is_canned = (public.read || !public.write) && !public.owner && !members.write && !members.owner;
    let is_canned = is_canned && !(public.read && members.read);
    require!(is_canned, NotImplemented, "Groups can be granted only what a canned ACL grants them.");
    let acl = match (public.read, public.write, members.read) {
        (true, true, _) => Acl::PublicReadWrite,
        (true, false, _) => Acl::PublicRead,
        (false, _, true) => Acl::AuthenticatedRead,
        (false, _, false) => Acl::Private,
    };
    Ok((acl, grants))
}

/// The ACL that a request asks for, in any of the three ways that it can.
pub(super) async fn requested(
    call: &Call<'_>,
    owner: &str,
    body: Option<AccessControlPolicy>,
) -> Result<Option<(Acl, Grants)>> {
    let named_owner = body.as_ref().and_then(|body| body.owner.as_ref()?.id.as_deref());
    require!(
        named_owner.is_none_or(|id| id.is_empty() || id == owner),
        AccessDenied,
        "An ACL cannot name another owner."
    );
    let in_headers = GRANT_HEADERS.iter().flat_map(|&(name, permission)| {
        call.header(name).into_iter().flat_map(parse_grantees).map(move |grantee| grant(grantee, permission))
    });
    let in_headers = Some(in_headers.collect::<Vec<_>>()).filter(|grants| !grants.is_empty());
    let (acl, grants) = match (call.header("x-amz-acl"), in_headers, body.map(|body| body.grants.unwrap_or_default())) {
        (None, None, None) => return Ok(None),
        (Some(name), None, None) => (canned_acl(name)?, Grants::new()),
        (None, Some(list), None) | (None, None, Some(list)) => interpret(&list, owner)?,
        _ => return Err(refusal!(InvalidRequest, "Give a canned ACL, grant headers or a list of grants: only one.")),
    };
    for id in grants.keys() {
        let is_known = call.context.account(&call.payer, id).await?.is_some();
        require!(is_known, InvalidArgument, "There is no account with the id {id}.");
    }
    Ok(Some((acl, grants)))
}

fn missing() -> Refusal {
    refusal!(MissingSecurityHeader, "The request holds no ACL.")
}

async fn show(call: &Call<'_>, owner: &str, acl: Acl, grants: &Grants) -> Result<(Option<Owner>, Option<Vec<Grant>>)> {
    let to_groups: &[_] = match acl {
        Acl::Private => &[],
        Acl::AuthenticatedRead => &[(MEMBERS, Permission::READ)],
        Acl::PublicRead => &[(EVERYBODY, Permission::READ)],
        Acl::PublicReadWrite => &[(EVERYBODY, Permission::READ), (EVERYBODY, Permission::WRITE)],
    };
    let to_group = |&(uri, permission): &(&str, _)| grant(grantee(None, Some(uri.into()), None), permission);
    let mut list: Vec<_> = to_groups.iter().map(to_group).collect();
    let everything = Rights { owner: true, ..Rights::default() };
    for (id, rights) in grants.iter().map(|(id, rights)| (id.as_str(), rights)).chain([(owner, &everything)]) {
        let Owner { id, display_name } = call.member(id).await?;
        let held = [
            (rights.read, Permission::READ),
            (rights.write, Permission::WRITE),
            (rights.owner, Permission::FULL_CONTROL),
        ];
        for (_, permission) in held.into_iter().filter(|(is_held, _)| *is_held) {
            list.push(grant(grantee(id.clone(), None, display_name.clone()), permission));
        }
    }
    Ok((Some(call.member(owner).await?), Some(list)))
}

pub(crate) async fn get_bucket_acl(call: &Call<'_>, input: GetBucketAclInput) -> Reply<GetBucketAclOutput> {
    let bucket = call.current_bucket(&input.bucket, Action::administer("s3:GetBucketAcl")).await?;
    let (owner, grants) = show(call, &bucket.owner, bucket.settings.acl, &bucket.settings.grants).await?;
    reply(GetBucketAclOutput { owner, grants })
}

pub(crate) async fn put_bucket_acl(call: &Call<'_>, input: PutBucketAclInput) -> Reply<PutBucketAclOutput> {
    let action = Action::administer("s3:PutBucketAcl");
    let bucket = call.current_bucket(&input.bucket, action).await?;
    let wanted = requested(call, &bucket.owner, input.access_control_policy).await?.ok_or_else(missing)?;
    require!(call.may_set_acl(&bucket, wanted.0)?, AccessDenied, "The bucket blocks public ACLs.");
    let configured = call.configure(&bucket, action, false, |settings| {
        settings.acl = wanted.0;
        call.objects().replace_grants(settings, wanted.1.clone());
    });
    configured.await?;
    reply(PutBucketAclOutput {})
}

pub(crate) async fn get_object_acl(call: &Call<'_>, input: GetObjectAclInput) -> Reply<GetObjectAclOutput> {
    let (bucket, object) = call.object(&input.bucket, Action::GET_ACL, &input.key).await?;
    let (owner, grants) = show(call, &bucket.owner, object.attributes.acl, &Grants::new()).await?;
    reply(GetObjectAclOutput { owner, grants, ..Default::default() })
}

pub(crate) async fn put_object_acl(call: &Call<'_>, input: PutObjectAclInput) -> Reply<PutObjectAclOutput> {
    let (bucket, object) = call.object(&input.bucket, Action::PUT_ACL, &input.key).await?;
    let (acl, grants) = requested(call, &bucket.owner, input.access_control_policy).await?.ok_or_else(missing)?;
    require!(grants.is_empty(), NotImplemented, "Grants of single objects are not supported; use a bucket policy.");
    require!(call.may_set_acl(&bucket, acl)?, AccessDenied, "The bucket blocks public ACLs.");
    call.objects()
        .edit_version(&bucket, (&input.key, call.version()?), object, |attributes| attributes.acl = acl)
        .await?;
    reply(PutObjectAclOutput::default())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_header_opens_a_bucket_without_naming_a_group(header in r#"((id|uri|x)?=?"?[a-z/:]{0,5}"?,? ?){0,4}"#) {
            let list: Vec<_> = parse_grantees(&header).map(|grantee| grant(grantee, Permission::READ)).collect();
            if let Ok((acl, grants)) = interpret(&list, "owner") {
                prop_assert_eq!(acl, Acl::Private);
                prop_assert!(grants.values().all(|rights| !rights.write && !rights.owner));
            }
        }
    }
}
