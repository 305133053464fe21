//! Reading an ACL in S3's XML.

use cobble_objects::Acl;

use crate::{
    Result,
    client::{Answer, child},
};

pub(crate) const ROOT: &str = "AccessControlPolicy";

/// What it opens to everybody or to all who sign, and whether it also names an account besides the owner.
pub(crate) fn read(answer: &Answer) -> Result<(Acl, bool)> {
    let (document, mut acl, mut names_others) = (answer.xml()?, Acl::Private, false);
    let named = |name| document.descendants().filter(move |it| it.has_tag_name(name));
    // Garage names no owner, and shows only the grant of the key that asks.
    let owner = named("Owner").chain(named("Grantee")).find_map(|it| child(it, "ID")).unwrap_or_default();
    for grant in named("Grant") {
        let Some(grantee) = grant.children().find(|it| it.has_tag_name("Grantee")) else { continue };
        let group = child(grantee, "URI").and_then(|uri| uri.rsplit('/').next());
        acl = acl.max(match (group, child(grant, "Permission")) {
            (Some("AllUsers"), Some("READ" | "FULL_CONTROL")) => Acl::PublicRead,
            (Some("AuthenticatedUsers"), Some("READ" | "FULL_CONTROL")) => Acl::AuthenticatedRead,
            _ => Acl::Private,
        });
        let account = child(grantee, "ID").or(child(grantee, "EmailAddress"));
        names_others |= account.is_some_and(|id| !id.is_empty() && id != owner);
    }
    Ok((acl, names_others))
}
