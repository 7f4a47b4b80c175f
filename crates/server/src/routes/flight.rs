//! Arrow Flight and Flight SQL, which clients expect on the same port as HTTP.

use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use tonic::{Code, Status};
use windlass_sql::{Error, Source, View};

use super::Shared;
use crate::Server;
use crate::traffic::Kind;

pub(super) fn routes(server: &Arc<Server>) -> Router<Arc<Server>> {
    let service = windlass_flight::service(server.engine.clone(), server.clone());
    Router::new()
        .route_service("/arrow.flight.protocol.FlightService/{method}", service)
        .route_layer(from_fn_with_state(server.clone(), admit))
}

/// Checks the token, and counts each `DoGet` as a query.
async fn admit(State(server): Shared, request: Request, next: Next) -> Response {
    if let Err(refusal) = server.tokens.check(request.headers(), request.uri()) {
        return Status::unauthenticated(refusal.message).into_http::<Body>();
    }
    let (started, is_query) = (Instant::now(), request.uri().path().ends_with("/DoGet"));
    let response = next.run(request).await;
    if is_query {
        let status = match Status::from_header_map(response.headers()).map(|status| status.code()) {
            None | Some(Code::Ok) => StatusCode::OK,
            Some(Code::NotFound) => StatusCode::NOT_FOUND,
            Some(Code::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
            Some(Code::Internal) => StatusCode::INTERNAL_SERVER_ERROR,
            Some(_) => StatusCode::BAD_REQUEST,
        };
        server.traffic.answered(Kind::Query, status, started.elapsed());
    }
    response
}

/// Queries read through whichever incarnation is current when they begin.
#[async_trait]
impl Source for Server {
    async fn open(&self, database: &str) -> Result<Box<dyn View>, Error> {
        let session = self.session().await.map_err(|refusal| Error::Unavailable(refusal.message))?;
        Source::open(&session.reader, database).await
    }
}
