//! The admin port. Everything under `/v1/` wants the node's token, and
//! `/metrics/cluster` wants one of its own. The rest holds no secret and changes nothing.

mod accounts;
mod activity;
mod audit;
mod buckets;
mod contacts;
mod disks;
mod exports;
mod health;
mod imported;
mod imports;
mod invitations;
mod keys;
mod layout;
mod loss;
mod name;
mod nodes;
mod recording;
mod strict;
mod suspensions;

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{Request, State},
    http::{StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::get,
};
use cobble_host::runtime::expendable;
use cobble_objects::ProposedKey;
use serde::Deserialize;
use utoipa::{
    IntoParams, OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};
use utoipa_axum::router::OpenApiRouter;

use self::recording::Made;
use crate::{
    Admin,
    api::{Page, Problem, RotatedKey, SecretKey},
    client::metrics_token,
};

/// The dashboard may load nothing but its own files, talk to nothing but this node, and turn no text into markup.
const CONTENT_POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'; base-uri 'none'; \
                              require-trusted-types-for 'script'";

macro_rules! dashboard {
    ($($path:literal $kind:literal $file:literal,)+) => { &[$(($path, $kind, include_str!(concat!("../../dashboard/", $file)))),+] };
}

const DASHBOARD: &[(&str, &str, &str)] = dashboard! {
    "/" "text/html; charset=utf-8" "index.html",
    "/style.css" "text/css" "style.css",
    "/logo.svg" "image/svg+xml" "logo.svg",
    "/accounts.js" "text/javascript" "accounts.js",
    "/api.js" "text/javascript" "api.js",
    "/app.js" "text/javascript" "app.js",
    "/audit.js" "text/javascript" "audit.js",
    "/buckets.js" "text/javascript" "buckets.js",
    "/controls.js" "text/javascript" "controls.js",
    "/draw.js" "text/javascript" "draw.js",
    "/nodes.js" "text/javascript" "nodes.js",
    "/overview.js" "text/javascript" "overview.js",
};

#[derive(OpenApi)]
#[openapi(
    info(title = "Cobble's admin API", description = "Every node serves it. It refuses any field or parameter that is not listed here. The body of a refusal is a `Problem`."),
    components(schemas(Problem)),
    security(("admin_token" = []))
)]
struct Description;

type Routes = OpenApiRouter<Arc<Admin>>;
type Answer<T> = Result<Json<T>, Refusal>;
/// With more for the audit log to say.
type Noted<T> = Result<(Extension<Made>, Json<T>), Refusal>;

fn noted<T>(made: String, answer: T) -> Noted<T> {
    Ok((Extension(Made(made)), Json(answer)))
}

pub(crate) fn router(admin: Arc<Admin>, token: &str) -> Router {
    let v1 = health::routes()
        .merge(nodes::routes())
        .merge(layout::routes())
        .merge(loss::routes())
        .merge(name::routes())
        .merge(contacts::routes())
        .merge(disks::routes())
        .merge(accounts::routes())
        .merge(invitations::routes())
        .merge(keys::routes())
        .merge(suspensions::routes())
        .merge(audit::routes())
        .merge(activity::routes())
        .merge(exports::routes())
        .merge(imported::routes())
        .merge(imports::routes())
        .merge(buckets::routes());
    let (api, mut description) = Routes::with_openapi(Description::openapi()).nest("/v1", v1).split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("admin_token", bearer);

    let of_admin = Token::new(token, "this is not the token of the node on this port: use its admin.token file");
    let of_metrics = Token::new(&metrics_token(token), "this wants the token that `cobble metrics-token` prints here");
    let described = Arc::new(serde_json::json!(description));
    // The last one sees a request first.
    let mut router = api
        .route_layer(middleware::from_fn_with_state(admin.clone(), recording::record))
        .route_layer(middleware::from_fn_with_state(described, strict::check))
        .route_layer(middleware::from_fn_with_state(of_admin, check_token))
        .route("/health", get(health::can_serve))
        .route("/metrics", get(metrics))
        .route("/metrics/line", get(line_metrics))
        .route("/metrics/cluster", get(cluster_metrics).layer(middleware::from_fn_with_state(of_metrics, check_token)))
        .route("/openapi.json", get(async move || Json(description)));
    for &(path, kind, text) in DASHBOARD {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get(async move || (headers, text)));
    }
    router.layer(middleware::from_fn(run_to_its_end)).with_state(admin)
}

/// A change may have several steps, so it gets a task of its own, which goes on when its client leaves.
async fn run_to_its_end(request: Request, next: Next) -> Result<Response, Refusal> {
    let (is_read, work) = (request.method().is_safe(), expendable(next.run(request)));
    if is_read {
        return Ok(work.await);
    }
    let failed = |_| Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, "the node has met a bug; its log has the details");
    tokio::spawn(work).await.map_err(failed)
}

#[derive(Clone, Copy)]
struct Token {
    /// Of the whole header.
    hash: blake3::Hash,
    advice: &'static str,
}

impl Token {
    fn new(token: &str, advice: &'static str) -> Self {
        Self { hash: blake3::hash(format!("Bearer {token}").as_bytes()), advice }
    }
}

async fn check_token(State(token): State<Token>, request: Request, next: Next) -> Result<Response, Refusal> {
    // Hashes compare in constant time.
    if request.headers().get(header::AUTHORIZATION).is_some_and(|given| blake3::hash(given.as_bytes()) == token.hash) {
        // Some answers hold secrets.
        return Ok(([(header::CACHE_CONTROL, "no-store")], next.run(request).await).into_response());
    }
    Err(Refusal::new(StatusCode::UNAUTHORIZED, token.advice))
}

async fn metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    open_metrics(admin.all_metrics().await)
}

async fn line_metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    open_metrics(admin.line_metrics())
}

async fn cluster_metrics(State(admin): State<Arc<Admin>>) -> impl IntoResponse {
    open_metrics(admin.cluster_metrics().await)
}

fn open_metrics(text: impl IntoResponse) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

#[derive(Deserialize, IntoParams)]
struct Limit {
    /// All of them, if absent.
    limit: Option<usize>,
}

impl Limit {
    async fn page<T: Send + 'static>(self, all: impl FnOnce() -> Vec<T> + Send + 'static) -> Answer<Page<T>> {
        let page = aside(move || {
            let mut items = all();
            let total = items.len();
            items.truncate(self.limit.unwrap_or(total));
            Page { items, total }
        });
        page.await.map(Json)
    }
}

/// For work that decodes tens of thousands of records. It runs away from the threads that serve members.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, Refusal> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|_| Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "the node is stopping"))
}

/// Its text says what is wrong and what to do.
struct Refusal(StatusCode, Problem);

impl Refusal {
    fn new(status: StatusCode, text: impl Into<String>) -> Self {
        Self(status, Problem { error: text.into(), keys: Vec::new() })
    }

    fn not_found(text: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, text)
    }

    fn bad_request(text: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, text)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, Json(self.1)).into_response()
    }
}

impl From<cobble_cluster::Error> for Refusal {
    fn from(error: cobble_cluster::Error) -> Self {
        use cobble_cluster::Error::{NoLayout, NoQuorum, Refused};
        match error {
            Refused(_) | NoLayout => Self::new(StatusCode::CONFLICT, error.to_string()),
            NoQuorum { .. } => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, format!("{error}; see `cobble doctor`, then try again"))
            }
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
        }
    }
}

impl From<cobble_objects::Error> for Refusal {
    fn from(error: cobble_objects::Error) -> Self {
        use cobble_objects::Error::{BadKey, Cluster, KeysInDoubt, NoSuchAccessKey, NoSuchAccount, NoSuchBucket};
        match error {
            Cluster(error) => error.into(),
            KeysInDoubt(doubt) => {
                let error = format!(
                    "{}, so this may or may not have taken effect. Keep the new secrets: they work if `cobble account show` \
                     lists their keys once `cobble doctor` finds nothing wrong, and otherwise try again",
                    doubt.cause
                );
                let describe = |ProposedKey { id, secret, name, replaces }| {
                    let key = SecretKey { access_key_id: id, secret_access_key: secret };
                    RotatedKey { account: doubt.account.clone(), name, replaces, warning: None, key }
                };
                let keys = doubt.keys.into_iter().map(describe).collect();
                Self(StatusCode::SERVICE_UNAVAILABLE, Problem { error, keys })
            }
            NoSuchAccessKey => Self::not_found(format!("{error}; `cobble key list` shows them")),
            NoSuchAccount => Self::not_found(format!("{error}; `cobble account list` shows them")),
            BadKey(_) => Self::bad_request(error.to_string()),
            NoSuchBucket => Self::not_found(format!("{error}; `cobble bucket list` shows them")),
            _ => Self::new(StatusCode::CONFLICT, error.to_string()),
        }
    }
}
