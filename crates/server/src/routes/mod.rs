//! Which path does what, and what every request passes through.

mod cluster;
mod configure;
mod console;
mod flight;
mod legacy;
mod observe;
mod query;
mod upgrade;
mod write;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, Version, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use windlass_catalog::{Catalog, Intent, Refusal};
use windlass_log::{CommitError, LogError};
use windlass_node::Session;

use crate::Server;
use crate::body;
use crate::error::{ApiError, ApiResult};

type Shared = State<Arc<Server>>;

/// How long a request waits for the catalog log.
const CATALOG_PATIENCE: Duration = Duration::from_secs(4);
/// For every body but a write's.
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

pub(crate) fn all(server: Arc<Server>) -> Router {
    let guarded = Router::new()
        .route("/api/v3/write_lp", post(write::v3))
        .route(write::V2_PATH, post(write::v2))
        .route("/write", post(write::v1))
        .route("/api/v3/query_sql", get(query::sql).post(query::sql))
        .route("/query", get(legacy::query).post(legacy::query))
        .route("/api/v3/configure/database", configure::databases())
        .route("/api/v3/configure/table", configure::tables())
        .route("/api/cluster", get(cluster::view))
        .route("/api/upgrade/{action}", post(upgrade::act))
        .route("/api/node/flush", post(cluster::flush))
        .route("/api/node/compact", post(cluster::compact))
        .route("/metrics", get(observe::metrics))
        .route_layer(from_fn_with_state(server.clone(), require_token));
    Router::new()
        .route("/health", get(async || "OK"))
        .route("/ready", get(observe::ready))
        .route("/ping", get(observe::ping).post(observe::ping))
        .route("/api/traffic", observe::traffic())
        .merge(console::routes())
        .merge(guarded)
        .merge(flight::routes(&server))
        .fallback(unknown_path)
        .method_not_allowed_fallback(unknown_method)
        .layer(from_fn_with_state(server.clone(), shed_connections))
        .with_state(server)
}

async fn require_token(State(server): Shared, request: Request, next: Next) -> Response {
    let Err(refusal) = server.tokens.check(request.headers(), request.uri()) else {
        return next.run(request).await;
    };
    let is_v2 = request.uri().path() == write::V2_PATH;
    body::discard(request.into_body()).await;
    if is_v2 { refusal.into_v2_response() } else { refusal.into_response() }
}

/// Moves clients off their kept-alive connections while that is harmless. Closing an idle connection later
/// would race with its next request.
async fn shed_connections(State(server): Shared, request: Request, next: Next) -> Response {
    let version = request.version();
    let mut response = next.run(request).await;
    if (server.is_draining() || server.slots.are_scarce()) && version < Version::HTTP_2 {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn unknown_path(State(server): Shared, request: Request) -> ApiError {
    let refusal = match request.uri().path() {
        "/api/v2/query" => ApiError::not_found("Flux is not supported: send SQL to /api/v3/query_sql"),
        path => ApiError::not_found(format!(
            "this node, of version {}, has no endpoint {} {path}",
            server.version,
            request.method()
        )),
    };
    body::discard(request.into_body()).await;
    refusal
}

async fn unknown_method(server: Shared, request: Request) -> ApiError {
    ApiError { status: StatusCode::METHOD_NOT_ALLOWED, ..unknown_path(server, request).await }
}

fn parameters<T: DeserializeOwned>(uri: &Uri) -> ApiResult<T> {
    serde_urlencoded::from_str(uri.query().unwrap_or_default())
        .map_err(|error| ApiError::invalid(format!("bad parameters in the URL: {error}")))
}

/// Reads a small body, such as JSON or a form.
async fn document(server: &Server, request: Request) -> ApiResult<Bytes> {
    let (head, mut body) = request.into_parts();
    let limits = body::Limits { max_bytes: MAX_DOCUMENT_BYTES, budget: server.bodies.budget.clone() };
    let read = limits.read(&head.headers, &mut body).await;
    if read.is_err() {
        body::discard(body).await;
    }
    read
}

fn json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    serde_json::from_slice(body).map_err(|error| ApiError::invalid(format!("bad JSON body: {error}")))
}

/// Waits for a read of the catalog log.
async fn patiently<T>(read: impl Future<Output = Result<T, LogError>>) -> ApiResult<T> {
    match timeout(CATALOG_PATIENCE, read).await {
        Ok(result) => result.map_err(ApiError::unavailable),
        Err(_) => Err(ApiError::unavailable("the catalog cannot be read: the store is not answering")),
    }
}

async fn commit(session: &Session, intent: impl Into<Intent>) -> ApiResult<Arc<Catalog>> {
    let unknown = |cause: &dyn std::fmt::Display| {
        ApiError::unknown_outcome(format!("the change may or may not have been made: {cause}"))
    };
    match timeout(CATALOG_PATIENCE, session.log.commit(intent.into())).await {
        Ok(Ok(catalog)) => Ok(catalog),
        Ok(Err(CommitError::Refused(refusal))) => Err(match refusal {
            Refusal::Invalid(_) | Refusal::Limit(_) => ApiError::invalid(refusal),
            Refusal::NotFound(_) => ApiError::not_found(refusal),
            Refusal::NotMember(_) | Refusal::Gated(_) => ApiError::unavailable(refusal),
            _ => ApiError::conflict(refusal),
        }),
        Ok(Err(CommitError::Log(error))) => Err(unknown(&error)),
        Err(_) => Err(unknown(&"the store is not answering")),
    }
}

/// The database that InfluxDB 1's `db` and `rp` name together.
fn with_retention_policy(database: String, policy: Option<&str>) -> String {
    match policy {
        None | Some("" | "autogen") => database,
        Some(policy) => format!("{database}/{policy}"),
    }
}
