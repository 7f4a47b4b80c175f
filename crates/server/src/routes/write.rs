//! The three write endpoints. They differ only in their parameters and in how they word a refusal.

use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_ingest::{Outcome, Precision, RefusedLine, WriteOptions};

use super::input::parameters;
use super::{Shared, with_retention_policy};
use crate::access::Caller;
use crate::error::{ApiError, ApiResult};
use crate::traffic::Kind;
use crate::{CATALOG_PATIENCE, Server, body};

pub(super) const V2_PATH: &str = "/api/v2/write";

/// How long the check of a request's token took. A write has one time limit, and that counts against it.
#[derive(Clone, Copy)]
pub(super) struct Admission(pub Duration);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Api {
    V1,
    V2,
    V3,
}

/// Others, such as `org`, `consistency` and `no_sync`, are ignored: every write is synced.
#[derive(Deserialize)]
struct Parameters {
    db: Option<String>,
    bucket: Option<String>,
    rp: Option<String>,
    precision: Option<String>,
    accept_partial: Option<String>,
}

pub(super) async fn v1(State(server): Shared, request: Request) -> Response {
    respond(&server, Api::V1, request).await
}

pub(super) async fn v2(State(server): Shared, request: Request) -> Response {
    respond(&server, Api::V2, request).await
}

pub(super) async fn v3(State(server): Shared, request: Request) -> Response {
    respond(&server, Api::V3, request).await
}

async fn respond(server: &Server, api: Api, request: Request) -> Response {
    let (started, (head, mut body)) = (Instant::now(), request.into_parts());
    let response = match write(server, api, &head, &mut body).await {
        Ok(()) => StatusCode::NO_CONTENT.into_response(),
        Err(refusal) => {
            body::discard(body).await;
            if api == Api::V2 { refusal.into_v2_response() } else { refusal.into_response() }
        }
    };
    server.traffic.answered(Kind::Write, response.status(), started.elapsed());
    response
}

async fn write(server: &Server, api: Api, head: &Parts, body: &mut Body) -> ApiResult<()> {
    let (database, options) = target(api, &head.uri)?;
    head.extensions.get::<Caller>().expect("the route is guarded").check_write(&database)?;
    let body = server.bodies.read(&head.headers, body).await?;
    let &Admission(admission) = head.extensions.get().expect("the route is guarded");
    let read = Instant::now();
    let session = timeout(CATALOG_PATIENCE.saturating_sub(admission), server.session()).await;
    let session =
        session.map_err(|_| ApiError::unavailable("this node could not take the write in time"))??;
    match session.receiver.write_after(admission + read.elapsed(), &database, body, options).await {
        Outcome::Saved => Ok(()),
        Outcome::Refused { lines, count } => Err(refusal(api, options, &lines, count)),
        Outcome::Invalid(message) => Err(ApiError::invalid(message)),
        Outcome::Unavailable(message) => Err(ApiError::unavailable(message)),
        Outcome::Unknown(message) => Err(ApiError::unknown_outcome(message)),
    }
}

fn target(api: Api, uri: &Uri) -> ApiResult<(String, WriteOptions)> {
    let given: Parameters = parameters(uri)?;
    let (name, database) = if api == Api::V2 { ("bucket", given.bucket) } else { ("db", given.db) };
    let database = database.ok_or_else(|| ApiError::invalid(format!("name the database with ?{name}=")))?;
    let precision = match given.precision.as_deref() {
        None | Some("") if api == Api::V3 => Precision::Auto,
        None | Some("") => Precision::Nanoseconds,
        Some(name) => Precision::from_name(name).ok_or_else(|| {
            ApiError::invalid(format!("unknown precision {name:?}: use auto, h, m, s, ms, us or ns"))
        })?,
    };
    let accept_partial = match given.accept_partial {
        None => true,
        Some(flag) => flag
            .to_ascii_lowercase()
            .parse()
            .map_err(|_| ApiError::invalid("accept_partial is true or false"))?,
    };
    let policy = given.rp.as_deref().filter(|_| api == Api::V1);
    Ok((with_retention_policy(database, policy), WriteOptions { precision, accept_partial }))
}

fn refusal(api: Api, options: WriteOptions, lines: &[RefusedLine], count: usize) -> ApiError {
    let detail = |line: &RefusedLine| json!({"error_message": line.reason, "line_number": line.number, "original_line": line.text});
    let all = || lines.iter().map(detail).collect::<Value>();
    // Clients of v1 and v2 log only the message, so it has to identify the device by itself.
    let summary = || {
        let RefusedLine { number, text, reason } = &lines[0];
        let more = if count > 1 { format!(" (and {} more)", count - 1) } else { String::new() };
        let lead = if options.accept_partial { "partial write" } else { "nothing was written" };
        format!("{lead}: line {number}{more}: {reason}: {text}")
    };
    let (message, data): (String, _) = match api {
        Api::V3 if options.accept_partial => ("partial write of line protocol occurred".into(), all()),
        Api::V3 => ("line protocol parsing error".into(), detail(&lines[0])),
        Api::V2 => (summary(), all()),
        Api::V1 => (summary(), detail(&lines[0])),
    };
    let details = [("data", data), ("refused_lines", count.into())];
    ApiError { details: details.into(), ..ApiError::invalid(message) }
}
