//! Arrow Flight and Flight SQL, which clients expect on the same port as HTTP.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use tonic::{Code, Status};
use tower::ServiceExt;

use super::Shared;
use crate::access::{Caller, Confirm, Reading};
use crate::traffic::Kind;

/// Checks the token, and counts each `DoGet` as a query.
pub(super) async fn call(State(server): Shared, request: Request) -> Response {
    let (started, (head, body)) = (Instant::now(), request.into_parts());
    let caller = match Caller::identify(&server, &head, Confirm::Now).await {
        Ok(caller) => caller,
        Err(refusal) if refusal.status.is_server_error() => {
            return Status::unavailable(refusal.message).into_http();
        }
        Err(refusal) => return Status::unauthenticated(refusal.message).into_http(),
    };
    let is_query = head.uri.path().ends_with("/DoGet");
    let service =
        windlass_flight::service(server.engine.clone(), Arc::new(Reading { server: server.clone(), caller }));
    let Ok(response) = service.oneshot(Request::from_parts(head, body)).await;
    if is_query {
        let status = match Status::from_header_map(response.headers()).map(|status| status.code()) {
            None | Some(Code::Ok) => StatusCode::OK,
            Some(Code::PermissionDenied) => StatusCode::FORBIDDEN,
            Some(Code::NotFound) => StatusCode::NOT_FOUND,
            Some(Code::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
            Some(Code::Internal) => StatusCode::INTERNAL_SERVER_ERROR,
            Some(_) => StatusCode::BAD_REQUEST,
        };
        server.traffic.answered(Kind::Query, status, started.elapsed());
    }
    response.map(Body::new)
}
