//! `/api/v3/query_sql`.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, Method, header};
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::Value;
use windlass_sql::{Format, Params};

use super::input::{Document, parameters};
use crate::Server;
use crate::access::{Caller, Confirm, Reading};
use crate::error::{ApiError, ApiResult};
use crate::traffic::Kind;

pub(super) const PATH: &str = "/api/v3/query_sql";

#[derive(Deserialize)]
struct Query {
    db: String,
    q: String,
    format: Option<String>,
    #[serde(default)]
    params: Value,
}

pub(super) async fn sql(server: Arc<Server>, request: Request) -> Response {
    let started = Instant::now();
    let response = identify_and_answer(server.clone(), request).await.into_response();
    server.traffic.answered(Kind::Query, response.status(), started.elapsed());
    response
}

async fn identify_and_answer(server: Arc<Server>, request: Request) -> ApiResult {
    let (head, body) = request.into_parts();
    let caller = Caller::identify(&server, &head, Confirm::WhenReading).await?;
    let reading = Reading { server, caller, address: head.extensions.get().copied() };
    match answer(&reading, Request::from_parts(head, body)).await {
        Err(refusal) => Err(reading.explain(refusal).await),
        answered => answered,
    }
}

async fn answer(reading: &Reading, request: Request) -> ApiResult {
    let accepted = accepted_format(request.headers());
    let mut query: Query = match *request.method() {
        Method::POST => Document::from_request(request, &reading.server).await?.0,
        _ => parameters(request.uri())?,
    };
    if let Value::String(text) = &query.params {
        query.params = serde_json::from_str(text)
            .map_err(|error| ApiError::invalid(format!("params is not JSON: {error}")))?;
    }
    let format = query.format.map_or(Ok(accepted), |name| name.parse())?;
    let request =
        windlass_sql::Request { database: query.db, sql: query.q, params: Params::from_json(&query.params)? };
    let answer = reading.server.engine.query(reading, request).await?;
    let body = match answer.encode(format).await? {
        windlass_sql::Body::Whole(bytes) => Body::from(bytes),
        // The status has gone out by now. Breaking the connection is what tells the client that rows are missing.
        windlass_sql::Body::Stream(chunks) => {
            Body::from_stream(chunks.inspect_err(|error| tracing::warn!(%error, "a query failed part-way")))
        }
    };
    Ok(([(header::CONTENT_TYPE, format.content_type())], body).into_response())
}

/// The format for a query that names none.
fn accepted_format(headers: &HeaderMap) -> Format {
    let others = [Format::JsonLines, Format::Csv, Format::Parquet];
    let accepted = headers.get(header::ACCEPT);
    others
        .into_iter()
        .find(|format| accepted.is_some_and(|accepted| accepted == format.content_type()))
        .unwrap_or_default()
}
