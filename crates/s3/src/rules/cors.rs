//! CORS rules: which other sites' scripts a browser lets use a bucket. They grant no right; they only tell browsers
//! that the owner agrees.

use hyper::{HeaderMap, header::*};
use s3s::dto::{CORSConfiguration, CORSRule};

use crate::{
    error::Result,
    headers::{header_value, text},
};

const MAX_RULES: usize = 100;

/// Each header that a preflight names is tried against each pattern, so their number must be bounded.
const MAX_ASKED_HEADERS: usize = 64;

pub(crate) fn validate(configuration: &CORSConfiguration) -> Result<()> {
    require!((1..=MAX_RULES).contains(&configuration.cors_rules.len()), MalformedXML, "Give 1 to {MAX_RULES} rules.");
    for rule in &configuration.cors_rules {
        for method in &rule.allowed_methods {
            let is_known = matches!(method.as_str(), "GET" | "HEAD" | "PUT" | "POST" | "DELETE");
            require!(is_known, InvalidRequest, "{method} is not a method that CORS can allow.");
        }
        for pattern in rule.allowed_origins.iter().chain(rule.allowed_headers.iter().flatten()) {
            require!(pattern.matches('*').count() <= 1, InvalidRequest, "{pattern} has more than one wildcard.");
        }
        rule.expose_headers.iter().flatten().try_for_each(|name| header_value(name).map(drop))?;
    }
    Ok(())
}

fn fits(pattern: &str, text: &str) -> bool {
    match pattern.split_once('*') {
        Some((start, end)) => text.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => pattern == text,
    }
}

fn allows(rule: &CORSRule, origin: &str, method: &str, headers: &str) -> bool {
    let allows_header = |name: &str| {
        let mut patterns = rule.allowed_headers.iter().flatten();
        name.is_empty() || patterns.any(|pattern| fits(&pattern.to_ascii_lowercase(), name))
    };
    rule.allowed_origins.iter().any(|pattern| fits(pattern, origin))
        && rule.allowed_methods.iter().any(|allowed| allowed == method)
        && headers.split(',').map(str::trim).all(allows_header)
}

/// Tells caches that a response depends on who asks. A browser would otherwise give a script the answer that it has kept
/// for a picture, which lacks the consent.
pub(crate) fn note_variation(response: &mut HeaderMap) {
    const VARIES_BY: &str = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";
    if !response.get_all(VARY).iter().any(|names| names == VARIES_BY) {
        response.append(VARY, HeaderValue::from_static(VARIES_BY));
    }
}

/// The headers with which the first rule that fits agrees to a request, if one does.
pub(crate) fn consent(configuration: &CORSConfiguration, method: &str, request: &HeaderMap) -> Option<HeaderMap> {
    let origin = text(request, ORIGIN)?;
    let method = text(request, ACCESS_CONTROL_REQUEST_METHOD).unwrap_or(method);
    let asked_headers = text(request, ACCESS_CONTROL_REQUEST_HEADERS).unwrap_or_default();
    if asked_headers.split(',').count() > MAX_ASKED_HEADERS {
        return None;
    }
    let asked_headers = &asked_headers.to_ascii_lowercase();
    let rule = configuration.cors_rules.iter().find(|rule| allows(rule, origin, method, asked_headers))?;

    let is_open = rule.allowed_origins.iter().any(|pattern| pattern == "*");
    let headers = [
        (ACCESS_CONTROL_ALLOW_ORIGIN, if is_open { "*" } else { origin }.to_owned()),
        (ACCESS_CONTROL_ALLOW_CREDENTIALS, if is_open { "" } else { "true" }.to_owned()),
        (ACCESS_CONTROL_ALLOW_METHODS, rule.allowed_methods.join(", ")),
        (ACCESS_CONTROL_ALLOW_HEADERS, asked_headers.to_owned()),
        (ACCESS_CONTROL_EXPOSE_HEADERS, rule.expose_headers.as_deref().unwrap_or_default().join(", ")),
        (ACCESS_CONTROL_MAX_AGE, rule.max_age_seconds.map(|age| age.to_string()).unwrap_or_default()),
    ];
    let present = headers.into_iter().filter(|(_, value)| !value.is_empty());
    present.map(|(name, value)| Some((name, header_value(value).ok()?))).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_pattern_fits_what_a_general_matcher_says(
            pattern in "[ab.é]{0,3}\\*?[ab.é]{0,3}", origin in "[ab.é]{0,6}",
        ) {
            prop_assert_eq!(fits(&pattern, &origin), wildmatch::WildMatch::new(&pattern).matches(&origin));
        }
    }
}
