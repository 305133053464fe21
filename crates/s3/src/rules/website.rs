//! A website's configuration: its index and error pages, and where it redirects to.

use hyper::StatusCode;
use s3s::dto::{Protocol, RoutingRule, WebsiteConfiguration};

use crate::{error::Result, headers::encode_path};

const MAX_RULES: usize = 50;

fn status(code: Option<&str>) -> Option<StatusCode> {
    StatusCode::from_bytes(code?.as_bytes()).ok()
}

fn validate_place(protocol: Option<&Protocol>, host: Option<&String>) -> Result<()> {
    let is_web = protocol.is_none_or(|protocol| matches!(protocol.as_str(), Protocol::HTTP | Protocol::HTTPS));
    require!(is_web, InvalidRequest, "A redirect's protocol is http or https.");
    let is_host = host.is_none_or(|host| !host.is_empty() && host.chars().all(|char| char.is_ascii_graphic()));
    require!(is_host, InvalidRequest, "A redirect's host name is not one.");
    Ok(())
}

pub(crate) fn validate(site: &WebsiteConfiguration) -> Result<()> {
    if let Some(target) = &site.redirect_all_requests_to {
        let is_alone = site.index_document.is_none() && site.error_document.is_none() && site.routing_rules.is_none();
        require!(is_alone, InvalidArgument, "A website that redirects every request can have nothing else.");
        return validate_place(target.protocol.as_ref(), Some(&target.host_name));
    }
    let index = site.index_document.as_ref().map_or("", |index| &index.suffix);
    require!(!index.is_empty() && !index.contains('/'), InvalidArgument, "Name an index document, without a slash.");
    let rules = site.routing_rules.as_deref().unwrap_or_default();
    require!(rules.len() <= MAX_RULES, InvalidRequest, "A website may have {MAX_RULES} routing rules.");
    for RoutingRule { condition, redirect } in rules {
        validate_place(redirect.protocol.as_ref(), redirect.host_name.as_ref())?;
        let has_one_key = redirect.replace_key_with.is_none() || redirect.replace_key_prefix_with.is_none();
        require!(has_one_key, InvalidRequest, "A redirect replaces the key or its prefix, not both.");
        let code = redirect.http_redirect_code.as_deref();
        let redirects = code.is_none() || status(code).is_some_and(|status| status.is_redirection());
        require!(redirects, InvalidRequest, "A redirect's code is from 300 to 399.");
        let code = condition.as_ref().and_then(|condition| condition.http_error_code_returned_equals.as_deref());
        require!(code.is_none() || status(code).is_some(), InvalidRequest, "A condition's error code is not one.");
    }
    Ok(())
}

/// The site that a visitor asked for.
pub(crate) struct Origin<'a> {
    pub scheme: &'a str,
    pub host: &'a str,
}

impl Origin<'_> {
    /// With neither protocol nor host this is a path, which stays right behind a proxy.
    pub(crate) fn url(&self, protocol: Option<&Protocol>, host: Option<&str>, key: &str) -> String {
        let path = encode_path(key);
        match (protocol, host) {
            // Browsers would read a path that starts with two slashes as the name of another host.
            (None, None) if !path.starts_with('/') => format!("/{path}"),
            _ => format!("{}://{}/{path}", protocol.map_or(self.scheme, Protocol::as_str), host.unwrap_or(self.host)),
        }
    }
}

/// Where a request for `key` is sent: before the object is looked for, or after that failed with `error`.
pub(crate) fn redirect(
    site: &WebsiteConfiguration,
    origin: &Origin,
    key: &str,
    error: Option<StatusCode>,
) -> Option<(StatusCode, String)> {
    if let Some(target) = &site.redirect_all_requests_to {
        return Some((
            StatusCode::MOVED_PERMANENTLY,
            origin.url(target.protocol.as_ref(), Some(&target.host_name), key),
        ));
    }
    site.routing_rules.iter().flatten().find_map(|RoutingRule { condition, redirect }| {
        let condition = condition.clone().unwrap_or_default();
        let rest = key.strip_prefix(condition.key_prefix_equals.as_deref().unwrap_or_default())?;
        let key = match (&redirect.replace_key_with, &redirect.replace_key_prefix_with) {
            _ if status(condition.http_error_code_returned_equals.as_deref()) != error => return None,
            (Some(key), _) => key.clone(),
            (_, Some(prefix)) => format!("{prefix}{rest}"),
            _ => key.to_owned(),
        };
        let status = status(redirect.http_redirect_code.as_deref()).unwrap_or(StatusCode::MOVED_PERMANENTLY);
        Some((status, origin.url(redirect.protocol.as_ref(), redirect.host_name.as_deref(), &key)))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_key_turns_a_local_redirect_into_a_foreign_one(key in "[/\\\\a.:@\r\n\té]{0,8}") {
            let url = Origin { scheme: "https", host: "ours" }.url(None, None, &key);
            let is_local_path = url.starts_with('/') && !url.starts_with("//");
            prop_assert!(is_local_path || url.starts_with("https://ours/"));
            prop_assert!(url.chars().all(|char| char.is_ascii_graphic() && char != '\\'));
        }
    }
}
