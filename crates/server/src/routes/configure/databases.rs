//! Listing, creating and dropping databases.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_catalog::{Change, Database};

use super::retention::{self, Period};
use super::{DatabaseName, database_named};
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

pub(super) async fn list(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
) -> ApiResult<Json<Value>> {
    let (_, catalog) = server.fresh().await?;
    let mut databases: Vec<_> =
        catalog.databases().filter(|database| caller.may_read(&database.name)).collect();
    databases.sort_by_key(|database| &database.name);
    let row = |database: &Arc<Database>| {
        let mut row = json!({"iox::database": database.name, "tables": database.table_count});
        if let Some(period) = database.retention.filter(|period| *period != Duration::MAX) {
            row["retention_period"] = Period(period).to_string().into();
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

pub(super) async fn remove(
    State(server): Shared,
    Parameters(named): Parameters<DatabaseName>,
) -> ApiResult<()> {
    let (session, catalog) = server.fresh().await?;
    commit(&session, Change::DropDatabase { database: database_named(&catalog, &named.db)?.id })
        .await
        .map(drop)
}
