//! Refuses a request that says anything which its operation does not understand.
//!
//! Invariant: no handler sees a field or a parameter that the OpenAPI description does not list. Requests are checked
//! against the description itself, so a new route has nothing to opt into, and one that is not described is not served.

use std::sync::Arc;

use axum::{
    body::{Body, Bytes, to_bytes},
    extract::{MatchedPath, Query, Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use serde_json::Value;

use super::Refusal;

const MAX_BODY: usize = 2 << 20;

/// What a request says, once all of it is known to be understood.
#[derive(Clone)]
pub(super) struct Understood {
    /// Such as `/v1/keys/{id}/quota`.
    pub route: String,
    pub query: Vec<(String, String)>,
    /// Null if there is none.
    pub body: Value,
}

pub(super) async fn check(
    State(description): State<Arc<Value>>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let (mut head, body) = request.into_parts();
    let route = head.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let method = head.method.as_str().to_lowercase().replace("head", "get");
    let operation = &description["paths"][&route][method];
    if operation.is_null() {
        let why = format!("{route} does not take {}: see /openapi.json", head.method);
        return Err(Refusal::new(StatusCode::METHOD_NOT_ALLOWED, why));
    }

    let Query(query) = Query::<Vec<(String, String)>>::try_from_uri(&head.uri)
        .map_err(|error| Refusal::bad_request(error.body_text()))?;
    let parameters = operation["parameters"].as_array().into_iter().flatten().filter(|it| it["in"] == "query");
    let known: Vec<_> = parameters.filter_map(|it| it["name"].as_str()).collect();
    if let Some((name, _)) = query.iter().find(|(name, _)| !known.contains(&name.as_str())) {
        return Err(unknown("query parameter", name, &known));
    }

    let bytes = to_bytes(body, MAX_BODY).await;
    let bytes = bytes.map_err(|error| Refusal::bad_request(format!("the body could not be read ({error})")))?;
    let body = parse(&bytes)?;
    let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
    if !(body.is_null() || body.is_object()) {
        return Err(Refusal::bad_request("the body must be a JSON object"));
    }
    if body.is_object() && schema.is_null() {
        check_value(&description, &serde_json::json!({"type": "object"}), &body, "")?;
    } else {
        check_value(&description, schema, &body, "")?;
    }

    head.extensions.insert(Understood { route, query, body });
    Ok(as_problem(next.run(Request::from_parts(head, Body::from(bytes))).await).await)
}

fn parse(bytes: &Bytes) -> Result<Value, Refusal> {
    if bytes.is_empty() {
        return Ok(Value::Null);
    }
    serde_json::from_slice(bytes).map_err(|error| Refusal::bad_request(format!("the body is not JSON ({error})")))
}

/// Checks names and nesting. The handler's own types judge the rest. `place` is where `value` lies, such as `scope.`.
fn check_value(description: &Value, schema: &Value, value: &Value, place: &str) -> Result<(), Refusal> {
    if let Some(target) = schema["$ref"].as_str().and_then(|it| description.pointer(it.trim_start_matches('#'))) {
        return check_value(description, target, value, place);
    }
    if let Some(choices) = schema["oneOf"].as_array() {
        let choices = choices.iter().filter(|choice| choice["type"] != "null");
        return choices
            .map(|choice| check_value(description, choice, value, place))
            .reduce(Result::or)
            .unwrap_or(Ok(()));
    }
    match value {
        // Serde would fill a struct from a list, by position.
        Value::Array(_) if schema["items"].is_null() => {
            Err(Refusal::bad_request(format!("`{}` must not be a list", place.trim_end_matches('.'))))
        }
        Value::Array(items) => {
            items.iter().try_for_each(|item| check_value(description, &schema["items"], item, place))
        }
        Value::Object(fields) => {
            let known = schema["properties"].as_object().into_iter().flat_map(|it| it.keys().map(String::as_str));
            let known: Vec<_> = known.collect();
            for (name, field) in fields {
                let any = Some(&schema["additionalProperties"]).filter(|it| it.is_object());
                let of_field = schema["properties"].get(name).or(any);
                let of_field = of_field.ok_or_else(|| unknown("field", &format!("{place}{name}"), &known))?;
                check_value(description, of_field, field, &format!("{place}{name}."))?;
            }
            let mut required = schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
            let missing = required.find(|name| !fields.contains_key(*name));
            missing.map_or(Ok(()), |name| Err(Refusal::bad_request(format!("the field `{place}{name}` is missing"))))
        }
        _ => Ok(()),
    }
}

fn unknown(kind: &str, name: &str, known: &[&str]) -> Refusal {
    let known = if known.is_empty() { "none".into() } else { format!("`{}`", known.join("`, `")) };
    Refusal::bad_request(format!(
        "the {kind} `{}` is unknown, so nothing was done: this takes {known}",
        name.escape_debug()
    ))
}

/// Axum refuses a value of the wrong type in plain text, which names the field.
async fn as_problem(response: Response) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let status = response.status();
    let text = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    Refusal::new(status, String::from_utf8_lossy(&text)).into_response()
}
