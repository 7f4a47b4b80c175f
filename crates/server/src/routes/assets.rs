//! `/api/v3/rows`, by which a table without time is loaded.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::json;
use windlass_door::{Activity, Caller, Reading};
use windlass_statements::type_name;

use super::Shared;
use super::input::Parameters;
use crate::body::is_gzipped;
use crate::error::{ApiError, ApiResult};

#[derive(Deserialize)]
pub(super) struct Table {
    db: String,
    table: String,
}

/// A loader needs them, and may have only the grant to write.
pub(super) async fn columns(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Table { db, table }): Parameters<Table>,
) -> ApiResult {
    let (session, catalog) = server.door.fresh().await?;
    caller.confirm(&session, &catalog)?.check_write(&db)?;
    let found = catalog.database_meant(&db).and_then(|database| database.asset_table(&table));
    let schema = found
        .ok_or_else(|| ApiError::not_found(format!("{db} has no table without time called '{table}'")))?
        .schema;
    let columns = schema.columns.iter().enumerate().map(|(at, it)| {
        json!({"name": it.name, "type": type_name(it.kind), "key": schema.is_in_key(at), "required": it.is_required})
    });
    Ok(Json(columns.collect::<Vec<_>>()).into_response())
}

pub(super) async fn load(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Table { db, table }): Parameters<Table>,
    request: Request,
) -> ApiResult {
    let ((head, body), door) = (request.into_parts(), &server.door);
    windlass_door::note(|entry| (entry.kind, entry.action) = (Activity::Write, "load".into()));
    caller.rights(&door.open_session().await?.log.current())?.check_write(&db)?;
    let rows = door.bodies.read(is_gzipped(&head.headers)?, body).await?;
    let reading = Reading { door: door.clone(), caller, address: head.extensions.get().copied() };
    let done = door.statements.load(Arc::new(reading), db, table, rows).await?;
    Ok(Json(json!({"count": done.rows})).into_response())
}
