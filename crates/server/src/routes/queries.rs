//! `/api/queries`: the whole cluster's running queries, and the sample of its recent ones.

use axum::Json;
use axum::extract::{Path, State};
use serde_json::{Value, json};
use windlass_sql::{Ask, Report};

use super::Shared;
use crate::Server;
use crate::error::{ApiError, ApiResult};

pub(super) async fn ask(server: &Server, ask: Ask) -> ApiResult<Report> {
    Ok(Report::of_all(server.door.session().await?.reader.ask_every_node(ask.encode()).await))
}

pub(super) async fn list(State(server): Shared) -> ApiResult<Json<Report>> {
    ask(&server, Ask::Queries).await.map(Json)
}

pub(super) async fn sample(State(server): Shared) -> ApiResult<Json<Value>> {
    let Report { sample, silent_nodes, .. } = ask(&server, Ask::Sample).await?;
    Ok(Json(json!({"sample": sample, "silent_nodes": silent_nodes})))
}

pub(super) async fn kill(State(server): Shared, Path(id): Path<String>) -> ApiResult<Json<Report>> {
    let id = id.parse().map_err(|_| ApiError::invalid("the ID of a query is a number"))?;
    let report = ask(&server, Ask::Kill { id }).await?;
    if !report.queries.is_empty() {
        return Ok(Json(report));
    }
    let silent = report.silent_nodes.iter().map(|(node, why)| format!("; {node} was not searched: {why}"));
    Err(ApiError::not_found(format!("no running query has the ID {id}{}", silent.collect::<String>())))
}
