//! Which path does what, and what every request passes through.

mod cluster;
mod configure;
mod console;
mod flight;
mod input;
mod legacy;
mod observe;
mod query;
mod upgrade;
mod write;

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, Version, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use tokio::time::timeout;
use windlass_catalog::{Catalog, Intent, Refusal};
use windlass_log::CommitError;
use windlass_node::Session;

use crate::access::{Caller, Confirm};
use crate::error::{ApiError, ApiResult};
use crate::{CATALOG_PATIENCE, Server, body};

type Shared = State<Arc<Server>>;

/// Who may use a group of routes.
#[derive(Clone, Copy)]
enum Need {
    /// The handler checks the grants of the [`Caller`], which it finds in the request's extensions.
    AnyToken(Confirm),
    Operator,
}

pub(crate) fn all(server: Arc<Server>) -> Router {
    let guard = |need| from_fn_with_state((server.clone(), need), admit);
    let queries = Router::new().route("/api/v3/query_sql", get(query::sql).post(query::sql));
    let for_any_token = configure::listings()
        .route("/api/v3/write_lp", post(write::v3))
        .route(write::V2_PATH, post(write::v2))
        .route("/write", post(write::v1))
        .route("/query", get(legacy::query).post(legacy::query))
        .route("/api/cluster", get(cluster::view))
        .route("/metrics", get(observe::metrics));
    let for_the_operator = configure::changes()
        .route("/api/upgrade/{action}", post(upgrade::act))
        .route("/api/node/flush", post(cluster::flush))
        .route("/api/node/compact", post(cluster::compact));
    console::routes()
        .route("/health", get(async || "OK"))
        .route("/ready", get(observe::ready))
        .route("/ping", get(observe::ping).post(observe::ping))
        // These two check the token themselves, because they must word the refusal for a browser or for gRPC.
        .route("/api/traffic", observe::traffic())
        .route("/arrow.flight.protocol.FlightService/{method}", post(flight::call))
        .merge(queries.route_layer(guard(Need::AnyToken(Confirm::WhenReading))))
        .merge(for_any_token.route_layer(guard(Need::AnyToken(Confirm::Now))))
        .merge(for_the_operator.route_layer(guard(Need::Operator)))
        .fallback(unknown_path)
        .method_not_allowed_fallback(unknown_method)
        .layer(from_fn_with_state(server.clone(), shed_connections))
        .with_state(server)
}

async fn admit(State((server, need)): State<(Arc<Server>, Need)>, request: Request, next: Next) -> Response {
    let (arrived, (mut head, body)) = (Instant::now(), request.into_parts());
    let confirm = if let Need::AnyToken(confirm) = need { confirm } else { Confirm::Now };
    let caller = match tokio::time::timeout(CATALOG_PATIENCE, Caller::identify(&server, &head, confirm)).await
    {
        Ok(Ok(caller)) if matches!(need, Need::Operator) => caller.check_operator().map(|()| caller),
        Ok(identified) => identified,
        Err(_) => Err(ApiError::unavailable("the catalog cannot be read: the store is not answering")),
    };
    match caller {
        Ok(caller) => {
            head.extensions.insert(caller);
            head.extensions.insert(write::Admission(arrived.elapsed()));
            next.run(Request::from_parts(head, body)).await
        }
        Err(refusal) => {
            body::discard(body).await;
            if head.uri.path() == write::V2_PATH {
                refusal.into_v2_response()
            } else {
                refusal.into_response()
            }
        }
    }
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
