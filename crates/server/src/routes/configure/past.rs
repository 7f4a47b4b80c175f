//! Restoring a database to a past time, and taking a deletion back.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use chrono::{DateTime, SecondsFormat};
use serde::Deserialize;
use serde_json::{Value, json};
use windlass_base::DatabaseId;
use windlass_catalog::{
    Catalog, Change, Graft, GraftKind, Hint, PastChange, RowDelete, RowFilter, Scope, TableSchema,
};
use windlass_door::{commit, timestamp};
use windlass_node::Session;
use windlass_shard::{Error, Prepared, Unrestored};

use super::find_table;
use super::rows::nanoseconds;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::Document;

/// A client's clock may be this far ahead of the node's, in nanoseconds.
const SKEW: i64 = 1_000_000_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Restore {
    db: String,
    table: Option<String>,
    at: String,
    r#as: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Undelete {
    db: String,
    table: String,
}

pub(super) async fn restore(
    State(server): Shared,
    Document(order): Document<Restore>,
) -> ApiResult<Json<Value>> {
    let (time, name) = (nanoseconds(&order.at)?, &order.r#as);
    let (session, catalog) = server.door.fresh().await?;
    if time > session.shards.clock().for_tokens().saturating_add(SKEW) {
        return Err(ApiError::invalid(format!("{} is in the future", order.at)));
    } else if catalog.database_meant(name).is_some() {
        return Err(ApiError::conflict(format!("database {name} exists; a restore makes a new one")));
    }
    let prepared = session.shards.past().prepare_restore(&order.db, order.table.as_deref(), time, name).await;
    let Prepared { database, graft, cut, original, lacking } = prepared.map_err(explain)?;
    let purge = Change::Purge { scope: Scope::Database(database), until: graft.until };
    let discard = || async { _ = session.log.commit(purge).await };
    if let Err(refusal) = commit(&session, PastChange::Graft { database, graft: graft.clone() }).await {
        discard().await;
        return Err(refusal.into());
    }
    let catalog = finish(&session, database, &graft).await?;
    if let Some(why) = catalog.database(database).and_then(|it| it.failure_of(&graft)) {
        discard().await;
        return Err(ApiError::conflict(format!("nothing was restored: {why}")));
    }
    match catalog.database(database).filter(|it| it.is_whole_at(catalog.sequence())) {
        None => {
            return Err(ApiError::conflict(
                "the restore was called off: its past was given up, or it was dropped",
            ));
        }
        Some(copy) if copy.is_hidden() => {
            let remedy = "`windlass database undrop --as` gives the restored one another name";
            return Err(ApiError::conflict(format!(
                "another database {name} has been made meanwhile; {remedy}"
            )));
        }
        Some(_) => {}
    }
    let then = &original.database;
    let left_out = original.definitions().filter(|_| order.table.is_none());
    let mut answer = json!({
        "as_of": timestamp(cut.time),
        "tables": original.tables.len(),
        "had_retention": then.shortest_retention().is_some() || then.shortenings().next().is_some(),
        "left_out": Vec::from_iter(left_out),
    });
    if !lacking.is_empty() {
        let why = "a delete had cut them, and their raw rows were erased before they were computed anew";
        answer["incomplete"] =
            format!("buckets of {} may be lacking: {why}", Vec::from_iter(lacking).join(", ")).into();
    }
    Ok(Json(answer))
}

pub(super) async fn undelete(
    State(server): Shared,
    Document(order): Document<Undelete>,
) -> ApiResult<Json<Value>> {
    let (session, table) = find_table(&server, &order.db, &order.table).await?;
    let (database, sequence) = (table.database, session.log.current().sequence());
    let mut graft = session.shards.past().prepare_undelete(&table).await.map_err(explain)?;
    let resolved = Hint::ResolvedAt { sequence }.on(database);
    // One that has its entry was begun by an earlier request.
    if graft.since.0 == 0
        && let Err(refusal) =
            commit(&session, vec![resolved, PastChange::Graft { database, graft: graft.clone() }.into()])
                .await
    {
        // Another request may have begun the same meanwhile.
        let rival = server.door.fresh().await?.1.database(database).and_then(|it| it.undeleting(table.id));
        graft = rival.filter(|it| it.kind == graft.kind).ok_or(refusal)?;
    }
    let catalog = finish(&session, database, &graft).await?;
    if let Some(why) = catalog.database(database).and_then(|it| it.failure_of(&graft)) {
        return Err(ApiError::conflict(format!(
            "only some of the rows may be back, and the deletion can be taken back again once this is mended: {why}"
        )));
    } else if catalog.database(database).is_some_and(|it| it.has_given_up(&graft)) {
        // Only a coordinator of release 0.8.1 does that.
        return Err(ApiError::conflict(
            "the past was given up meanwhile, so only some of the rows may be back",
        ));
    }
    let shortfall = catalog.database(database).and_then(|it| it.shortfall_of(&graft));
    let GraftKind::Undelete { deletes, .. } = graft.kind else { unreachable!("an undelete was prepared") };
    let mut answer = json!({"undeleted": Vec::from_iter(deletes.iter().map(|it| describe(&table, it)))});
    if let Some(it) = shortfall {
        let lack = format!(
            "the rows are back, but the buckets that a rollup has closed since the deletion may lack them: {}",
            it.why
        );
        if it.is_on_offer {
            return Err(ApiError::conflict(format!(
                "{lack}; take it back once more, after putting that back if you can"
            )));
        }
        answer["incomplete"] = lack.into();
    }
    Ok(Json(answer))
}

async fn finish(session: &Session, database: DatabaseId, graft: &Graft) -> ApiResult<Arc<Catalog>> {
    let unfinished = |why| format!("it has begun, and the cluster finishes it by itself once it can: {why}");
    session
        .shards
        .past()
        .see_through(database, graft)
        .await
        .map_err(|why| ApiError::unknown_outcome(unfinished(why)))
}

/// In the words of a request to delete.
fn describe(table: &TableSchema, RowDelete { rows, .. }: &RowDelete) -> Value {
    let spelt = |value: &str| if value == RowFilter::ANY_VALUE { json!(true) } else { json!(value) };
    let named = |(id, value): &(_, String)| Some((table.column_by_id(*id)?.name.to_owned(), spelt(value)));
    let exactly = |time| DateTime::from_timestamp_nanos(time).to_rfc3339_opts(SecondsFormat::AutoSi, true);
    json!({
        "start": (rows.first > i64::MIN).then(|| exactly(rows.first)),
        "stop": rows.last.checked_add(1).map(exactly),
        "tags": serde_json::Map::from_iter(rows.tags.iter().filter_map(named)),
    })
}

fn explain(why: Unrestored) -> ApiError {
    match why {
        Unrestored::TooEarly(first) => {
            ApiError::invalid(format!("the past reaches back only to {}", timestamp(first)))
        }
        Unrestored::Uncut([before, after]) => {
            // They are shown in whole seconds.
            let [before, after] = [before, after.saturating_add(999_999_999)].map(timestamp);
            ApiError::conflict(format!("{why}; restore to {before} or before, or to {after} or after"))
        }
        Unrestored::NotFound(what) => ApiError::not_found(what),
        Unrestored::Failed(Error::Commit(error)) => windlass_door::uncommitted(error).into(),
        Unrestored::Failed(error) if error.is_lasting() => ApiError::conflict(error),
        Unrestored::Failed(error) => ApiError::unavailable(error),
    }
}
