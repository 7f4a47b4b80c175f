//! Listing, creating and dropping databases.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_catalog::{Change, Database, Limits, Quota};

use super::database_named;
use super::retention::{self, Period};
use super::undo::{Dropped, destroy, purge};
use crate::access::Caller;
use crate::error::{ApiError, ApiResult};
use crate::routes::input::{Document, Parameters};
use crate::routes::{Shared, commit};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewDatabase {
    db: String,
    retention_period: Option<Period>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Removal {
    db: String,
    #[serde(default)]
    keep_tokens: bool,
    #[serde(default)]
    now: bool,
}

/// A limit that is left out stays as it is.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewLimits {
    db: String,
    columns: Option<Value>,
    tables: Option<Value>,
}

const QUOTA_KEYS: [(Quota, &str); 2] = [(Quota::Columns, "column_limit"), (Quota::Tables, "table_limit")];

pub(super) async fn list(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<Value>> {
    let (_, catalog) = server.fresh().await?;
    let mut databases: Vec<_> =
        catalog.listed_databases().filter(|database| caller.may_read(&database.name)).collect();
    databases.sort_by_key(|database| &database.name);
    let row = |database: &Arc<Database>| {
        let mut row = json!({"iox::database": database.name, "tables": database.table_count});
        if let Some(period) = database.shown_retention() {
            row["retention_period"] = Period(period).to_string().into();
        }
        for (quota, key) in QUOTA_KEYS {
            database.quota(quota).into_iter().for_each(|limit| row[key] = limit.into());
        }
        row
    };
    Ok(Json(databases.into_iter().map(row).collect()))
}

pub(super) async fn create(State(server): Shared, Document(new): Document<NewDatabase>) -> ApiResult<()> {
    let (session, catalog) = server.fresh().await?;
    if catalog.database_named(&new.db).is_some() {
        return Err(ApiError::conflict(format!("database {} already exists", new.db)));
    }
    retention::check_unlocked(&catalog, new.retention_period)?;
    commit(&session, Change::EnsureDatabase { name: new.db.clone() }).await?;
    retention::set_on_new(&server, &new.db, None, new.retention_period).await
}

pub(super) async fn limit(State(server): Shared, Document(new): Document<NewLimits>) -> ApiResult<()> {
    let (session, catalog) = server.fresh().await?;
    let (database, most) = (database_named(&catalog, &new.db)?, Limits::default());
    let given = [
        (Quota::Columns, "columns", new.columns, most.columns_per_table),
        (Quota::Tables, "tables", new.tables, most.tables_per_database),
    ];
    let mut changes = Vec::new();
    for (quota, name, value, most) in given {
        let Some(value) = value else { continue };
        let limit = value.as_u64().filter(|&limit| limit <= most as u64);
        if limit.is_none() && value != "none" {
            return Err(ApiError::invalid(format!(
                "the limit on {name} must be from 0 to {most}, or \"none\""
            )));
        }
        changes.push(quota.set(database, limit));
    }
    if changes.is_empty() {
        return Err(ApiError::invalid("give a limit on columns, on tables or on both"));
    }
    commit(&session, changes).await.map(drop)
}

/// Answers with the tokens that have lost their grant on it, and those that still name it.
pub(super) async fn remove(
    State(server): Shared,
    Parameters(order): Parameters<Removal>,
) -> ApiResult<Json<Value>> {
    let (session, before) = server.fresh().await?;
    let database = match database_named(&before, &order.db) {
        Err(missing) if order.now => {
            let purged = purge(&server, Dropped { db: order.db, ..Dropped::default() }, missing).await?;
            return Ok(purged.answer(json!({})));
        }
        found => found?.id,
    };
    let change = if order.keep_tokens {
        Change::DropDatabase { database }
    } else {
        Change::drop_database(&before, database)
    };
    let destroyed = destroy(&server, &session, vec![change], order.now).await?;
    let [named, kept] = [&before, &destroyed.catalog].map(|catalog| {
        catalog
            .tokens()
            .filter(|token| token.names(&order.db))
            .map(|token| token.name)
            .collect::<BTreeSet<_>>()
    });
    Ok(destroyed.answer(json!({"tokens_changed": &named - &kept, "tokens_kept": kept})))
}
