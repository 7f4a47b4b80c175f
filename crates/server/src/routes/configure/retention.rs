//! How long databases and tables keep their data.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_base::{DatabaseId, TableId};
use windlass_catalog::{Change, Database, RollupChange, TableSchema};
use windlass_door::{CATALOG_PATIENCE, MAX_PATIENCE, Period};
use windlass_node::Session;
use windlass_scan::{Aggregate, Output, Scan, TimeRange};

use super::undo::destroy;
use super::{DatabaseName, TableRemoval, database_named, on_tables};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OnDatabase {
    db: String,
    retention_period: Period,
    #[serde(default)]
    now: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OnTable {
    db: String,
    table: String,
    retention_period: Period,
    #[serde(default)]
    now: bool,
}

pub(super) async fn set_on_database(
    State(server): Shared,
    Document(order): Document<OnDatabase>,
) -> ApiResult<Json<Value>> {
    set(&server, &order.db, None, Some(order.retention_period), order.now).await
}

pub(super) async fn set_on_table(
    State(server): Shared,
    Document(order): Document<OnTable>,
) -> ApiResult<Json<Value>> {
    set(&server, &order.db, Some(&order.table), Some(order.retention_period), order.now).await
}

pub(super) async fn clear_on_database(
    State(server): Shared,
    Parameters(named): Parameters<DatabaseName>,
) -> ApiResult<Json<Value>> {
    set(&server, &named.db, None, None, false).await
}

pub(super) async fn clear_on_table(
    State(server): Shared,
    Parameters(named): Parameters<TableRemoval>,
) -> ApiResult<Json<Value>> {
    set(&server, &named.db, Some(&named.table), None, named.now).await
}

/// What has expired by this time stays expired for good, so this node's clock alone will not do.
pub(in crate::routes) async fn settled_time(session: &Session) -> ApiResult<i64> {
    confirmed(session.shards.settled_time()).await
}

/// A reading of the cluster's time, or the refusal to go on without one.
pub(in crate::routes) async fn confirmed<T>(
    reading: impl Future<Output = Result<T, impl std::fmt::Display>>,
) -> ApiResult<T> {
    let now = timeout(CATALOG_PATIENCE, reading).await;
    now.map_err(|_| ApiError::unavailable("the time cannot be confirmed: the store is not answering"))?
        .map_err(ApiError::unavailable)
}

async fn set(
    server: &Server,
    database: &str,
    table: Option<&str>,
    period: Option<Period>,
    at_once: bool,
) -> ApiResult<Json<Value>> {
    let retention = period.map(|period| period.0);
    let Some(table) = table else {
        let order = move |session: Arc<Session>, hint, _| async move {
            // If the name has passed to another database since the hint was made, the order is refused.
            let database = database_named(&session.log.current(), database)?.id;
            set_on(server, &session, vec![hint], (database, vec![(None, None)]), retention, at_once).await
        };
        return on_tables(server, database, &[], order).await;
    };
    let order = move |session: Arc<Session>, hint, tables: Vec<Arc<TableSchema>>| async move {
        let (catalog, table) = (session.log.current(), &tables[0]);
        // An order that is final for this table is not for the rows that it no longer stands in for.
        let is_final = at_once || session.undo_window.is_zero();
        let relieved = catalog.relieved_by(table, retention).into_iter();
        let relieved = relieved.map(|(id, pending)| (Some(id), is_final.then_some(pending.until)));
        let sharers = catalog.with_emptied(table).map(|id| (Some(id), None)).chain(relieved).collect();
        set_on(server, &session, vec![hint], (table.database, sharers), retention, at_once).await
    };
    on_tables(server, database, &[table.into()], order).await
}

/// A table, or with `None` the database, and the time until which its rows are spared even if the order is final.
type Sharer = (Option<TableId>, Option<i64>);

/// Commits `changes` with a period for each of `tables`. The answer speaks of the first.
async fn set_on(
    server: &Server,
    session: &Session,
    mut changes: Vec<Change>,
    (database, tables): (DatabaseId, Vec<Sharer>),
    retention: Option<Duration>,
    at_once: bool,
) -> ApiResult<Json<Value>> {
    let (now, table) = (settled_time(session).await?, tables[0].0);
    let before = session
        .log
        .current()
        .database(database)
        .filter(|it| it.has_tables() && it.would_remove_rows(table, retention))
        .cloned();
    // They already follow the database's period, so what is final for that is so for them.
    let heirs = before.iter().filter(|_| at_once && table.is_none()).flat_map(|it| it.shortenings());
    let heirs = heirs.filter_map(|(table, it)| table.filter(|_| it.retention.is_none()));
    let heirs = Vec::from_iter(heirs.filter(|&it| !session.log.current().is_table_dropped(database, it)));
    let earlier = before.map(|before| match table.map(|table| before.rules(table).retention) {
        Some(None) => "inherit".into(),
        own => Period(own.flatten().or(before.retention).unwrap_or(Duration::MAX)).to_string(),
    });
    for (table, spared_until) in tables {
        if let Some((table, period)) = table.zip(retention) {
            changes.extend(closing_before(session, database, table, period, now).await);
        }
        if retention.is_none() && spared_until.is_none() && (at_once || session.undo_window.is_zero()) {
            changes.extend(table.and_then(|table| pending_period_for(session, database, table, now)));
        }
        let change = Change::SetRetention { database, table, retention, now };
        let deferred = spared_until.and_then(|until| session.log.current().undoable(&change, until));
        changes.extend(deferred.unwrap_or_else(|| vec![change]));
    }
    let inherit = |table| Change::SetRetention { database, table: Some(table), retention: None, now };
    changes.extend(heirs.into_iter().map(inherit));
    Ok(destroy(server, session, changes, at_once).await?.answer(json!({"shortened_from": earlier})))
}

/// What must come before a table inherits for good, while its database's shorter period is not carried out yet.
fn pending_period_for(session: &Session, database: DatabaseId, table: TableId, now: i64) -> Option<Change> {
    let found = session.log.current().database(database)?.clone();
    let retention = found.shortening(None)?.retention;
    let change = Change::SetRetention { database, table: Some(table), retention, now };
    found.would_remove_rows(Some(table), None).then_some(change)
}

/// What keeps a table's expired rows so when it gets its first period. The catalog cannot tell it from a table that has
/// none, and is about to take its history.
async fn closing_before(
    session: &Session,
    database: DatabaseId,
    table: TableId,
    period: Duration,
    now: i64,
) -> Option<Change> {
    let database = session.log.current().database(database)?.clone();
    database.retention.filter(|&inherited| inherited < period && database.may_take_history(table))?;
    database.rollups_of(table).next()?;
    // Rows go on expiring while the order is on its way.
    let by = now.saturating_add(MAX_PATIENCE.as_nanos() as i64);
    let has_rows = timeout(CATALOG_PATIENCE, has_expired_rows(session, &database, table, by)).await;
    (has_rows != Ok(Some(false))).then(|| RollupChange::Close { now }.of(&database))
}

/// Whether a table has rows in a bucket that will have begun to expire by `time`, or may get some back. `None` if no rollup
/// can tell.
async fn has_expired_rows(session: &Session, database: &Database, table: TableId, time: i64) -> Option<bool> {
    let shows_all = database.hidden_fields(table).next().is_none();
    let rollup = database
        .rollups_of(table)
        .find(|it| shows_all && it.kept_from(time) <= database.open_from(Some(table)))?;
    let last_bucket = rollup.bucket_start(database.kept_from(table, time));
    let scan = Scan {
        time: TimeRange { min: i64::MIN, max: last_bucket.saturating_add(rollup.width() - 1) },
        output: Output::Aggregate {
            group_by: Vec::new(),
            bucket: None,
            aggregates: vec![Aggregate::CountRows],
        },
        rollup: Some(rollup.id),
        ..Scan::rows(table, Vec::new())
    };
    if Box::pin(session.shards.past().may_undelete(database.id, table, scan.time)).await.ok()? {
        return Some(true);
    }
    let frames = session.reader.begin().await.ok()?.scan(database.id, scan).await.ok()?;
    frames.try_any(async |frame| !frame.is_empty()).await.ok()
}
