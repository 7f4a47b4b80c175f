//! `/api/v3/query_sql` and `/api/v3/query_influxql`.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::{FromRequest, Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use serde::Deserialize;
use windlass_door::{Confirm, Kind, Reading};
use windlass_influxql::InfluxQl;
use windlass_sql::{Format, Params, is_change};

use super::input::{Document, parameters};
use crate::Server;
use crate::auth::identify;
use crate::error::{ApiError, ApiResult};
use crate::listener::Connection;

pub(super) const PATH: &str = "/api/v3/query_sql";
pub(super) const INFLUXQL_PATH: &str = "/api/v3/query_influxql";

#[derive(Deserialize)]
struct Query {
    db: String,
    q: String,
    format: Option<String>,
    #[serde(default)]
    params: Params,
}

#[derive(Clone, Copy)]
enum Language<'a> {
    Sql(&'a Connection),
    InfluxQl,
}

pub(super) fn sql(
    server: Arc<Server>,
    request: Request,
    connection: &Connection,
) -> impl Future<Output = Response> {
    run(server, request, Language::Sql(connection))
}

pub(super) async fn influxql(State(server): super::Shared, request: Request) -> Response {
    run(server, request, Language::InfluxQl).await
}

async fn run(server: Arc<Server>, request: Request, language: Language<'_>) -> Response {
    let started = Instant::now();
    let answer = identify_and_answer(server.clone(), request, language).await;
    let response =
        answer.inspect_err(|it| server.door.traffic.note_failure(it.status, &it.message)).into_response();
    server.door.traffic.answered(Kind::Query, response.status(), started.elapsed());
    response
}

async fn identify_and_answer(server: Arc<Server>, request: Request, language: Language<'_>) -> ApiResult {
    let (head, body) = request.into_parts();
    let caller = identify(&server.door, &head, Confirm::WhenReading).await?;
    let reading = Reading { door: server.door.clone(), caller, address: head.extensions.get().copied() };
    let answered = answer(&server, &reading, Request::from_parts(head, body), language).await;
    if let Some(status) = answered.as_ref().err().map(|refusal| refusal.status) {
        reading.check_token_after(status).await?;
    }
    answered
}

async fn answer(
    server: &Arc<Server>,
    reading: &Reading,
    request: Request,
    language: Language<'_>,
) -> ApiResult {
    let accepted = accepted_format(request.headers());
    let is_post = request.method() == Method::POST;
    let query: Query = match is_post {
        true => Document::from_request(request, server).await?.0,
        false => parameters(request.uri())?,
    };
    let format_name = query.format.as_deref().unwrap_or(accepted);
    let format: Format = format_name.parse()?;
    let body = match language {
        Language::Sql(connection) => {
            let request = windlass_sql::Request { database: query.db, sql: query.q, params: query.params };
            match is_post && is_change(&request.sql) {
                true if format == Format::LineProtocol => {
                    return Err(ApiError::invalid(
                        "the format lp cannot hold the count that this statement gives",
                    ));
                }
                true => {
                    check_awaited(connection).await?;
                    Box::pin(reading.execute(request).await?.into_answer().encode(format)).await?
                }
                false => reading.respond(request, format_name).await?,
            }
        }
        Language::InfluxQl => {
            windlass_sql::Source::note_influxql(reading);
            let influxql = InfluxQl { engine: server.door.engine.clone(), source: Arc::new(reading.clone()) };
            let table = influxql.table(&query.db, &query.q, query.params);
            Box::pin(async { table.await?.encode(format).await }).await?
        }
    };
    Ok(respond(format.content_type(), body))
}

/// Call this once a request has turned out to be a change.
pub(super) async fn check_awaited(connection: &Connection) -> ApiResult<()> {
    if connection.is_abandoned_change().await {
        let why = "the client has closed the connection, so nothing was changed";
        return Err(windlass_door::Error::unavailable(why).into());
    }
    Ok(())
}

pub(super) fn respond(content_type: &'static str, body: windlass_sql::Body) -> Response {
    let body = match body {
        windlass_sql::Body::Whole(bytes) => Body::from(bytes),
        // The status has gone out by now. Breaking the connection is what tells the client that rows are missing.
        windlass_sql::Body::Stream(chunks) => {
            Body::from_stream(chunks.inspect_err(|error| tracing::warn!(%error, "a query failed part-way")))
        }
    };
    ([(header::CONTENT_TYPE, content_type)], body).into_response()
}

/// The name of the format for a query that names none.
fn accepted_format(headers: &HeaderMap) -> &'static str {
    let others = [("jsonl", Format::JsonLines), ("csv", Format::Csv), ("parquet", Format::Parquet)];
    let accepted = headers.get(header::ACCEPT);
    let is_accepted = |(_, format): &(_, Format)| accepted.is_some_and(|it| it == format.content_type());
    others.into_iter().find(is_accepted).map_or("json", |(name, _)| name)
}
