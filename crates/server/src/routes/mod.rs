//! Which path does what.

mod assets;
mod cluster;
mod configure;
mod console;
mod cordon;
mod feed;
mod flight;
mod front;
mod holds;
mod input;
mod legacy;
mod links;
mod lowering;
mod observe;
mod order;
mod queries;
mod query;
mod rejoin;
mod senders;
mod stall;
mod standby;
mod upgrade;
mod visits;
mod write;
mod write_table;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::routing::{get, post};
use windlass_door::{Confirm, on_behalf_of};

pub(crate) use self::front::Routes;
pub(crate) use self::links::Links;
use crate::Server;
use crate::auth::identify;
use crate::error::{ApiError, ApiResult};

type Shared = State<Arc<Server>>;

/// Who may use a group of routes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// The handler checks the grants of the [`Caller`], which it finds in the request's extensions.
    AnyToken,
    Operator,
    /// The same, for routes that change the catalog unless their method is `GET`.
    OperatorToChange,
}

/// Everything but writes and SQL, which [`Routes`] takes out first.
fn router(server: Arc<Server>) -> Router {
    let guard = |need| from_fn_with_state((server.clone(), need), admit);
    let for_any_token = configure::listings()
        .route("/api/v3/query_influxql", get(query::influxql).post(query::influxql))
        .route("/query", get(legacy::query).post(legacy::query))
        .route("/api/v3/rows", get(assets::columns).post(assets::load))
        .route(console::QUERY_PATH, post(console::query))
        .route("/api/traffic", get(observe::traffic))
        .route("/api/cluster", get(cluster::view))
        .route("/api/standby", get(standby::view))
        .route("/metrics", get(observe::metrics));
    let changes = configure::changes()
        .route_layer(from_fn_with_state(server.clone(), input::refuse_misplaced_keys))
        .route("/api/upgrade/{action}", post(upgrade::act))
        .route("/api/upgrade/holds", axum::routing::put(holds::put).delete(holds::end))
        .route("/api/cordon", axum::routing::put(cordon::put).delete(cordon::end))
        .route("/api/upgrade/roll", get(holds::roll).put(holds::save_roll))
        .route_layer(from_fn_with_state(server.clone(), order::in_turn));
    let for_the_operator = standby::orders()
        .route("/api/console/activity", get(console::activity))
        .route("/api/console/senders", get(senders::view))
        .route("/api/console/link", post(links::make))
        .route("/api/console/store", get(console::store))
        .route("/api/queries", get(queries::list))
        .route("/api/queries/sample", get(queries::sample))
        .route("/api/queries/{id}", axum::routing::delete(queries::kill))
        .route("/api/clock/confirm", post(cluster::confirm_clock))
        .route("/api/node/flush", post(cluster::flush))
        .route("/api/node/compact", post(cluster::compact));
    console::routes()
        .route("/health", get(observe::health))
        .route("/ready", get(observe::ready))
        .route("/ping", get(observe::ping).post(observe::ping))
        .route("/api/standby/contact", get(standby::contact))
        .route(links::SIGN_IN_PATH, post(links::sign_in))
        // It checks the token itself, on the read of the log that it makes anyway.
        .route("/api/feed", get(feed::follow))
        // It checks the token itself, because it must word the refusal for gRPC.
        .route(flight::PATH, post(flight::call))
        .merge(for_any_token.route_layer(guard(Need::AnyToken)))
        .merge(for_the_operator.route_layer(guard(Need::Operator)))
        .merge(changes.route_layer(guard(Need::OperatorToChange)))
        .fallback(unknown_path)
        .method_not_allowed_fallback(unknown_method)
        .layer(axum::middleware::from_fn(console::allow_other_origins))
        .with_state(server)
}

async fn admit(State((server, need)): State<(Arc<Server>, Need)>, request: Request, next: Next) -> ApiResult {
    let (mut head, body) = request.into_parts();
    let is_change = need == Need::OperatorToChange && head.method != Method::GET;
    let caller =
        identify(&server.door, &head, if is_change { Confirm::ForChange } else { Confirm::Now }).await?;
    if need != Need::AnyToken {
        caller.check_operator()?;
        // A superseded site still tells any token how it is, but takes no orders from them.
        server
            .door
            .node
            .session()
            .map(|session| caller.rights(&session.log.current()).map(drop))
            .transpose()?;
    }
    head.extensions.insert(caller.clone());
    let address = head.extensions.get().copied();
    Ok(on_behalf_of(&server.door, &caller, address, next.run(Request::from_parts(head, body))).await)
}

async fn unknown_path(State(server): Shared, request: Request) -> ApiError {
    let (method, path) = (request.method(), request.uri().path());
    let message = format!("this node, of version {}, has no endpoint {method} {path}", server.version);
    match path {
        "/api/v2/query" => ApiError::not_found("Flux is not supported: send SQL to /api/v3/query_sql"),
        _ if [query::PATH, write_table::PATH].contains(&path) || write::Api::at(path).is_some() => {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, message)
        }
        _ => ApiError::not_found(message),
    }
}

async fn unknown_method(server: Shared, request: Request) -> ApiError {
    ApiError { status: StatusCode::METHOD_NOT_ALLOWED, ..unknown_path(server, request).await }
}
