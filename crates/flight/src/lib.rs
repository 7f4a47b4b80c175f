//! Queries over Arrow Flight, in both of the forms that clients speak.
//!
//! InfluxDB's client libraries send one `DoGet` whose ticket is JSON. Grafana, ADBC and JDBC speak Flight
//! SQL: `GetFlightInfo`, perhaps after preparing a statement, and then `DoGet` with the ticket they were given.
//!
//! The server needs nothing between calls. A ticket or a prepared statement's handle holds the whole query, so
//! the calls for one query may reach different nodes, of different releases, across restarts. The one exception is
//! [`Engine::take_binding`], for clients that do not take the handle which binding returns.
//!
//! This crate does not check tokens: it is mounted behind the HTTP server's check.

mod changes;
mod feed;
mod grafana;
mod ingest;
mod labels;
mod metadata;
mod parameters;
mod prepared;
mod service;
mod ticket;

use std::sync::Arc;

use arrow_flight::flight_service_server::FlightServiceServer;
pub use changes::Changes;
pub use feed::Feed;
pub use ingest::{Ingest, Loader};
pub use service::Flight;
use tonic::Status;
use windlass_sql::{Engine, Error, Source};

/// The gRPC service, for requests whose content type is `application/grpc`.
pub fn service(
    engine: Engine,
    source: Arc<dyn Source>,
    feed: Option<Feed>,
    changes: Option<Changes>,
) -> FlightServiceServer<Flight> {
    FlightServiceServer::new(Flight { engine, source, feed, changes })
}

fn status(error: Error) -> Status {
    let message = error.to_string();
    match error {
        Error::Invalid(_) => Status::invalid_argument(message),
        Error::Unauthenticated(_) => Status::unauthenticated(message),
        Error::Denied(_) => Status::permission_denied(message),
        Error::DatabaseNotFound(_) => Status::not_found(message),
        Error::Unavailable(_) => Status::unavailable(message),
        Error::Unknown(_) => Status::deadline_exceeded(message),
        Error::Internal(_) => Status::internal(message),
    }
}

/// For bytes from a client that do not decode.
fn malformed(error: impl std::fmt::Display) -> Status {
    Status::invalid_argument(format!("malformed Flight request: {error}"))
}
