//! Creating, listing and dropping rollups.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_catalog::{Database, Rollup, RollupChange, RollupTerms, Scope, TableSchema};
use windlass_door::{Caller, Period, commit, patiently};
use windlass_node::Session;

use super::retention::settled_time;
use super::undo::{destroy, with_spared};
use super::{DatabaseName, database_named, on_tables};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Creation {
    db: String,
    name: String,
    every: String,
    /// All, if there is none.
    #[serde(default)]
    tables: Vec<String>,
    retention_period: Option<Period>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Removal {
    db: String,
    name: String,
    #[serde(default)]
    now: bool,
}

pub(super) async fn create(State(server): Shared, Document(order): Document<Creation>) -> ApiResult<()> {
    let every = humantime::parse_duration(&order.every).map_err(|_| {
        ApiError::invalid(format!("{:?} is not a width: write one such as 30s, 10min, 1h or 1d", order.every))
    })?;
    let order = &order;
    let give = move |session: Arc<Session>, hint, tables: Vec<Arc<TableSchema>>| async move {
        let catalog = session.log.current();
        let tables: Vec<_> = tables.iter().flat_map(|table| catalog.with_emptied(table)).collect();
        let hint = (!tables.is_empty()).then_some(hint);
        let (name, retention) = (order.name.as_str().into(), order.retention_period.map(|period| period.0));
        let (terms, now) = (RollupTerms { name, every, tables, retention }, settled_time(&session).await?);
        let creation = RollupChange::Create { terms, now }.of(database_named(&catalog, &order.db)?);
        Ok(commit(&session, Vec::from_iter(hint.into_iter().chain([creation]))).await.map(drop)?)
    };
    on_tables(&server, &order.db, &order.tables, give).await
}

pub(super) async fn list(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(named): Parameters<DatabaseName>,
) -> ApiResult<Json<Value>> {
    let (session, catalog) = server.door.fresh().await?;
    caller.confirm(&session, &catalog)?.check_read(&named.db)?;
    let (database, mut rows) = (database_named(&catalog, &named.db)?, Vec::new());
    for rollup in database.listed_rollups() {
        let mut tables = Vec::new();
        // It keeps a dropped table for its return, but that name may by now mean another, which it does not cover.
        let is_listed = |&&table: &&_| catalog.hidden(Scope::Table(database.id, table)).is_none();
        for &table in rollup.terms.tables.iter().filter(is_listed) {
            tables.extend(
                patiently(session.log.table_by_id(database.id, table)).await?.map(|it| it.name.clone()),
            );
        }
        rows.push(json!({
            "name": rollup.terms.name,
            "every": humantime::format_duration(rollup.terms.every).to_string(),
            "tables": (!rollup.terms.tables.is_empty()).then_some(tables),
            "retention_period": Period(rollup.terms.retention.unwrap_or(Duration::MAX)).to_string(),
        }));
    }
    Ok(Json(rows.into()))
}

/// With `now`, and no rollup of that name, it destroys those that were dropped under it earlier.
pub(super) async fn remove(
    State(server): Shared,
    Parameters(named): Parameters<Removal>,
) -> ApiResult<Json<Value>> {
    let (session, catalog) = server.door.fresh().await?;
    let database = database_named(&catalog, &named.db)?;
    let doomed: Vec<_> = match database.rollup_named(&named.name) {
        Some(rollup) => vec![rollup],
        None => dropped(database, &named.name).filter(|_| named.now).collect(),
    };
    if doomed.is_empty() {
        return Err(ApiError::not_found(format!("rollup not found: {}", named.name)));
    }
    let changes = doomed.iter().map(|it| RollupChange::Destroy { id: it.id, until: None }.of(database));
    let destroyed = destroy(&server, &session, changes.collect(), named.now).await?;
    let left = destroyed.catalog.database(database.id).filter(|_| named.now);
    Ok(with_spared(destroyed.answer(json!({})), left.map_or(0, |it| dropped(it, &named.name).count())))
}

/// Brings back the rollup that was last dropped under `name`.
pub(super) async fn undrop(
    server: &Server,
    db: &str,
    name: &str,
    new_name: Option<&str>,
) -> ApiResult<Json<Value>> {
    let (session, catalog) = server.door.fresh().await?;
    let database = database_named(&catalog, db)?;
    let rollup = dropped(database, name).max_by_key(|rollup| rollup.id).ok_or_else(|| {
        ApiError::not_found(format!("no rollup named {name} was dropped that can still be brought back"))
    })?;
    commit(
        &session,
        RollupChange::Unhide { id: rollup.id, name: new_name.unwrap_or(name).into() }.of(database),
    )
    .await?;
    Ok(Json(json!({"restored": 1})))
}

fn dropped<'a>(database: &'a Database, name: &str) -> impl Iterator<Item = &'a Arc<Rollup>> {
    database.rollups().iter().filter(move |it| it.dropped_until.is_some() && *it.terms.name == *name)
}
