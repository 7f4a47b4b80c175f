//! Changes to the catalog that an operator asks for, at InfluxDB 3's paths where it has them.
//!
//! Every request refuses keys that it does not know. One might have been meant to narrow a drop, or be a
//! setting that its sender would then take for granted.

mod columns;
pub(super) mod create;
pub(super) mod databases;
mod partitions;
mod past;
pub(super) mod retention;
mod rollups;
mod rows;
pub(super) mod tables;
mod tokens;
mod undo;

use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{delete, get, post, put};
use windlass_catalog::{Catalog, Change, Column, Database, Hint, TableSchema};
use windlass_door::patiently;
use windlass_node::Session;

use crate::Server;
use crate::error::{ApiError, ApiResult};

const DATABASE: &str = "/api/v3/configure/database";
const TABLE: &str = "/api/v3/configure/table";
const ROLLUP: &str = "/api/v3/configure/rollup";
/// How often names are looked up, if other orders take them away before this one is carried out.
const MAX_LOOKUPS: usize = 8;

/// The highest limit on anything that has no other bound.
const MAX_LIMIT: u64 = 1 << 40;

/// For any token. Each shows only what the caller may read.
pub(super) fn listings() -> Router<Arc<Server>> {
    Router::new()
        .route(DATABASE, get(databases::list))
        .route(TABLE, get(tables::list))
        .route(ROLLUP, get(rollups::list))
}

/// For the operator.
pub(super) fn changes() -> Router<Arc<Server>> {
    Router::new()
        .route(DATABASE, post(databases::create).put(retention::set_on_database).delete(databases::remove))
        .route(TABLE, post(tables::create).put(retention::set_on_table).delete(tables::remove))
        .route("/api/v3/configure/database/retention_period", delete(retention::clear_on_database))
        .route("/api/v3/configure/database/limits", put(databases::limit))
        .route("/api/v3/configure/database/partition", put(partitions::set))
        .route("/api/v3/configure/table/retention_period", delete(retention::clear_on_table))
        .route("/api/v3/configure/field", put(columns::rename).delete(columns::remove))
        .route("/api/v3/configure/description", put(columns::describe))
        .route(ROLLUP, post(rollups::create).delete(rollups::remove))
        .route("/api/v3/configure/undrop", get(undo::list).post(undo::undrop))
        .route("/api/v3/delete", post(rows::remove))
        .route("/api/v3/undelete", post(past::undelete))
        .route("/api/v3/restore", post(past::restore))
        .route("/api/v3/configure/token", get(tokens::list).post(tokens::create).delete(tokens::revoke))
        .route("/api/v3/configure/token/limits", put(tokens::limit))
        .route("/api/v3/enterprise/configure/token", post(tokens::create))
}

fn database_named<'a>(catalog: &'a Catalog, name: &str) -> ApiResult<&'a Arc<Database>> {
    catalog.database_meant(name).ok_or_else(|| ApiError::not_found(format!("database not found: {name}")))
}

/// A table as of now, and the session in which to change it.
pub(super) async fn find_table(
    server: &Server,
    database: &str,
    name: &str,
) -> ApiResult<(Arc<Session>, Arc<TableSchema>)> {
    let (session, catalog) = server.door.fresh().await?;
    let table = table_named(&session, &catalog, database, name).await?;
    Ok((session, table))
}

async fn table_named(
    session: &Session,
    catalog: &Catalog,
    database: &str,
    name: &str,
) -> ApiResult<Arc<TableSchema>> {
    let table = patiently(session.log.table(database_named(catalog, database)?.id, name)).await?;
    table.ok_or_else(|| ApiError::not_found(format!("table not found: {name}")))
}

/// Gives an `order` for some tables, which begins with the hint that it is handed. `DROP SERIES` and its undrop pass a name
/// to another table, so the names are looked up again if one of those comes first.
async fn on_tables<T, Given: Future<Output = ApiResult<T>>>(
    server: &Server,
    database: &str,
    names: &[String],
    order: impl Fn(Arc<Session>, Change, Vec<Arc<TableSchema>>) -> Given,
) -> ApiResult<T> {
    for _ in 0..MAX_LOOKUPS {
        let (session, catalog) = server.door.fresh().await?;
        let (id, sequence, mut tables) =
            (database_named(&catalog, database)?.id, catalog.sequence(), Vec::new());
        for name in names {
            tables.push(table_named(&session, &catalog, database, name).await?);
        }
        let was_overtaken = || session.log.current().database(id).is_none_or(|it| it.invalidated > sequence);
        match order(session.clone(), Hint::ResolvedAt { sequence }.on(id), tables).await {
            Err(refusal) if refusal.status == StatusCode::NOT_FOUND && was_overtaken() => {}
            outcome => return outcome,
        }
    }
    Err(ApiError::conflict("nothing was changed: others keep dropping or emptying these tables"))
}

/// A limit as a request gives it.
fn limit_given(name: &str, value: &serde_json::Value, most: u64) -> ApiResult<Option<u64>> {
    match value.as_u64().filter(|&limit| limit <= most) {
        None if value != "none" => {
            Err(ApiError::invalid(format!("the limit on {name} must be from 0 to {most}, or \"none\"")))
        }
        limit => Ok(limit),
    }
}

fn column_named<'a>(table: &'a TableSchema, name: &str) -> ApiResult<Column<'a>> {
    table
        .column(name)
        .ok_or_else(|| ApiError::not_found(format!("table {} has no column {name}", table.name)))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct DatabaseName {
    db: String,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct TableRemoval {
    db: String,
    table: String,
    #[serde(default)]
    now: bool,
}
