//! Arrow Flight and Flight SQL, which clients expect on the same port as HTTP.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt};
use tonic::{Code, Status};
use tower::ServiceExt;
use windlass_door::body::Limits;
use windlass_door::{Confirm, Error, Kind, Load, Reading, note};
use windlass_flight::{Ingest, Loader};
use windlass_frame::{Ipc, Naming, Precision};

use super::Shared;
use crate::auth::identify;
use crate::listener::Connection;

pub(super) const PATH: &str = "/arrow.flight.protocol.FlightService/{method}";

/// All the messages of one call. It has room for the longest query, escaped as JSON.
const MAX_BODY_BYTES: usize = 4 << 20;
/// A load that has sent this much may have saved rows, so it waits for memory as it does for a busy cluster.
const PATIENT_FROM_BYTES: usize = 4 << 20;
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

pub(super) fn is_for(path: &str) -> bool {
    path.starts_with(PATH.trim_end_matches("{method}"))
}

/// Checks the token, and counts each `DoGet` as a query.
pub(super) async fn call(
    State(server): Shared,
    axum::Extension(connection): axum::Extension<Arc<Connection>>,
    request: Request,
) -> Response {
    let (started, (head, body)) = (Instant::now(), request.into_parts());
    let caller = match identify(&server.door, &head, Confirm::Now)
        .await
        .inspect_err(|it| note(|entry| entry.fail(it.status, &it.message)))
    {
        Ok(caller) => caller,
        Err(refusal) if refusal.status.is_server_error() => {
            return Status::unavailable(refusal.message).into_http();
        }
        Err(refusal) => return Status::unauthenticated(refusal.message).into_http(),
    };
    let is_query = head.uri.path().ends_with("/DoGet");
    let reading =
        Arc::new(Reading { door: server.door.clone(), caller, address: head.extensions.get().copied() });
    let loader =
        Arc::new(Loads { reading: reading.clone(), connection: connection.clone(), intake: Arc::default() });
    let body = charged(body, &server.door.bodies, loader.intake.clone());
    let service = windlass_flight::service(
        server.door.engine.clone(),
        reading.clone(),
        Some(feed(reading.clone(), connection)),
        Some(windlass_flight::Changes { statements: server.door.statements.clone(), host: reading, loader }),
    );
    let service = service.max_decoding_message_size(server.door.bodies.max_bytes.max(MAX_BODY_BYTES));
    let Ok(response) = service.oneshot(Request::from_parts(head, body)).await;
    let told = Status::from_header_map(response.headers());
    let status = match told.as_ref().map(Status::code) {
        None | Some(Code::Ok) => StatusCode::OK,
        Some(Code::Unauthenticated) => StatusCode::UNAUTHORIZED,
        Some(Code::PermissionDenied) => StatusCode::FORBIDDEN,
        Some(Code::NotFound) => StatusCode::NOT_FOUND,
        Some(Code::Unavailable) => StatusCode::SERVICE_UNAVAILABLE,
        Some(Code::DeadlineExceeded) => StatusCode::GATEWAY_TIMEOUT,
        Some(Code::Internal) => StatusCode::INTERNAL_SERVER_ERROR,
        Some(_) => StatusCode::BAD_REQUEST,
    };
    let message = told.as_ref().map_or("", Status::message);
    note(|entry| entry.fail(status, message));
    if is_query {
        server.door.traffic.note_failure(status, message);
        server.door.traffic.answered(Kind::Query, status, started.elapsed());
    }
    response.map(Body::new)
}

fn feed(reading: Arc<Reading>, connection: Arc<Connection>) -> windlass_flight::Feed {
    Box::new(move |parameters| {
        let (reading, connection) = (reading.clone(), connection.clone());
        Box::pin(async move {
            let follow = serde_json::from_value(parameters)
                .map_err(|error| Status::invalid_argument(format!("bad parameters for the feed: {error}")))?;
            let page = reading.follow(&follow).await.map_err(status)?;
            super::stall::watch(&reading.door.env, &connection, &page);
            Ok(page)
        })
    })
}

fn status(refusal: Error) -> Status {
    let code = match refusal.status {
        StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE => Code::InvalidArgument,
        StatusCode::UNAUTHORIZED => Code::Unauthenticated,
        StatusCode::FORBIDDEN => Code::PermissionDenied,
        StatusCode::NOT_FOUND => Code::NotFound,
        StatusCode::CONFLICT => Code::AlreadyExists,
        StatusCode::GONE => Code::OutOfRange,
        StatusCode::INTERNAL_SERVER_ERROR => Code::Internal,
        StatusCode::GATEWAY_TIMEOUT => Code::DeadlineExceeded,
        _ => Code::Unavailable,
    };
    Status::new(code, refusal.message)
}

struct Loads {
    reading: Arc<Reading>,
    connection: Arc<Connection>,
    intake: Arc<Intake>,
}

/// How far a call's body has been read.
#[derive(Default)]
struct Intake {
    is_load: AtomicBool,
    /// The bytes that have arrived since a load last took a message.
    untaken: AtomicUsize,
}

impl Loads {
    async fn save(
        &self,
        Ingest { database, table, may_create, may_append, body }: Ingest,
    ) -> Result<u64, Error> {
        let Reading { door, caller, .. } = &*self.reading;
        let known = match door.columns_to_load(caller, &database, &table).await? {
            None if !may_create => return Err(Error::not_found(format!("table '{table}' not found"))),
            Some(_) if !may_append => {
                return Err(Error::conflict(format!("the table '{table}' already exists")));
            }
            known => known.unwrap_or_default(),
        };
        let naming = Naming { table, time: "time".into(), precision: Precision::Auto, tags: None, known };
        let decoder = Box::<Ipc>::default();
        let load = Load {
            caller,
            database: &database,
            naming,
            decoder,
            accept_partial: false,
            may_overwrite: false,
            tells_count: true,
        };
        let cut = |why: Status| match why.code() {
            Code::OutOfRange => Error::invalid(format!("send smaller batches: {}", why.message())),
            _ => Error::unavailable(why.message()),
        };
        self.intake.is_load.store(true, Relaxed);
        let body = body.map_err(cut).inspect(|_| self.intake.untaken.store(0, Relaxed));
        let loaded = door.load(load, self.connection.by_progress(body), &()).await;
        let saved = loaded.saved();
        loaded.failure.map_or(Ok(saved), Err)
    }
}

#[async_trait]
impl Loader for Loads {
    async fn load(&self, ingest: Ingest) -> Result<u64, Status> {
        let (began, saved) = (Instant::now(), self.save(ingest).await);
        let answer = saved.as_ref().map_or_else(|it| it.status, |_| StatusCode::NO_CONTENT);
        self.reading.door.traffic.answered(Kind::Write, answer, began.elapsed());
        saved.map_err(status)
    }
}

/// Holds a call's messages to a size, and to the memory for requests. Unlike other bodies it is not read to its end
/// first, because a gRPC client may wait for an answer before it ends its stream. A load has any length,
/// and is charged for its largest message.
fn charged(body: Body, limits: &Limits, intake: Arc<Intake>) -> Body {
    let start = (body.into_data_stream(), limits.budget.reserve_anyway(0), intake, 0);
    Body::from_stream(futures::stream::try_unfold(start, async |(mut body, mut held, intake, sent)| {
        let chunk = body.try_next().await.map_err(|error| Status::from_error(error.into_inner()))?;
        let Some(chunk) = chunk else { return Ok(None) };
        let (earlier, began) = (intake.untaken.fetch_add(chunk.len(), Relaxed), Instant::now());
        if !intake.is_load.load(Relaxed) && earlier + chunk.len() > MAX_BODY_BYTES {
            return Err(Status::invalid_argument(format!(
                "a Flight request may be {} MiB",
                MAX_BODY_BYTES >> 20
            )));
        }
        while let more @ 1.. = (earlier + chunk.len()).saturating_sub(held.bytes())
            && !held.try_grow(more)
        {
            if sent - earlier < PATIENT_FROM_BYTES || began.elapsed() > PATIENCE {
                return Err(Status::unavailable("this node's memory for requests is spent"));
            }
            tokio::time::sleep(PAUSE).await;
        }
        let sent = sent + chunk.len();
        Ok(Some((chunk, (body, held, intake, sent))))
    }))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::stream;

    use super::*;

    #[tokio::test]
    async fn an_endless_stream_is_cut_off_by_its_size_or_by_the_budget() {
        for (limit, code) in [(2 * MAX_BODY_BYTES, Code::InvalidArgument), (10_000, Code::Unavailable)] {
            let endless = Body::from_stream(stream::repeat(Ok::<_, Status>(Bytes::from_static(&[0; 1000]))));
            let limits = Limits { max_bytes: usize::MAX, budget: windlass_base::Budget::new(limit) };
            let read =
                charged(endless, &limits, Arc::default()).into_data_stream().try_for_each(async |_| Ok(()));
            assert_eq!(Status::from_error(read.await.unwrap_err().into()).code(), code);
        }
    }
}
