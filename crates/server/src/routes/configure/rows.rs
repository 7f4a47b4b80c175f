//! Deleting rows by time and tags.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use chrono::DateTime;
use futures::TryStreamExt;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_base::ColumnKind;
use windlass_catalog::records::CUTS;
use windlass_catalog::{Change, Hint, RowFilter, TableSchema};
use windlass_door::commit;
use windlass_node::Session;
use windlass_scan::{Aggregate, Column, Comparison, Literal, Output, Predicate, Scan, Test};

use super::undo::Destroyed;
use super::{column_named, find_table};
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::Document;

/// Within the time that its client waits for an answer.
const SEARCH_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Deletion {
    db: String,
    table: String,
    /// Included.
    start: Option<String>,
    /// Not included.
    stop: Option<String>,
    #[serde(default, deserialize_with = "pairs")]
    tags: Vec<(String, Value)>,
    #[serde(default)]
    now: bool,
}

/// A map would keep only the last value of a tag that is given twice, which the catalog refuses.
fn pairs<'de, D: Deserializer<'de>>(object: D) -> Result<Vec<(String, Value)>, D::Error> {
    struct Pairs;
    impl<'de> Visitor<'de> for Pairs {
        type Value = Vec<(String, Value)>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a map of tags to their values")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }
    object.deserialize_map(Pairs)
}

pub(super) async fn remove(
    State(server): Shared,
    Document(order): Document<Deletion>,
) -> ApiResult<Json<Value>> {
    if order.start.is_none() && order.stop.is_none() && order.tags.is_empty() {
        return Err(ApiError::invalid("give a start, a stop or tags; to delete every row, drop the table"));
    }
    let first = order.start.as_deref().map_or(Ok(i64::MIN), nanoseconds)?;
    let last = order
        .stop
        .as_deref()
        .map(nanoseconds)
        .transpose()?
        .map_or(Some(i64::MAX), |stop| stop.checked_sub(1));
    let last =
        last.filter(|last| first <= *last).ok_or_else(|| ApiError::invalid("start must come before stop"))?;
    let (session, table) = find_table(&server, &order.db, &order.table).await?;
    let tags =
        order.tags.iter().map(|(name, value)| Ok((column_named(&table, name)?.id, wanted(name, value)?)));
    let rows = RowFilter { first, last, tags: tags.collect::<ApiResult<_>>()? };
    refuse_patterns(&session, &table, &rows).await?;
    let nonce = server.door.env.random();
    let mut changes = vec![Change::DeleteRows { database: table.database, table: table.id, rows, nonce }];
    let (mut until, terms) = match order.now || session.undo_window.is_zero() {
        true => (None, Some(Hint::Final.on(table.database)).filter(|_| order.now)),
        false if session.log.current().level() < CUTS.level() => (None, None),
        false => {
            let offer = session.shards.past().offer_undo(&[(table.database, table.id)]).await;
            Some(offer.map_err(ApiError::unavailable)?).unzip()
        }
    };
    changes.extend(terms);
    let catalog = commit(&session, changes).await?;
    // Its own entry decides, since a lowering may have begun or ended meanwhile.
    let noted = session.log.table_by_id(table.database, table.id).await.ok().flatten();
    let noted = noted.map(|it| it.undoable_deletes().find(|it| it.nonce == nonce));
    // Or the level has risen.
    if let Some(Some(delete)) = &noted
        && until.is_none()
        && !session.undo_window.is_zero()
    {
        let offer = session.shards.past().offer_undo(&[(table.database, table.id)]).await;
        let (end, note) = offer.map_err(ApiError::unknown_outcome)?;
        let catalog = session.log.commit(note).await.map_err(ApiError::unknown_outcome)?;
        until = catalog.keeps(delete.sequence).then_some(end);
    }
    let is_noted = noted.map_or(catalog.offers_undo(), |it| it.is_some());
    Ok(Destroyed { catalog, until: until.filter(|_| is_noted) }.answer(json!({})))
}

fn wanted(name: &str, value: &Value) -> ApiResult<String> {
    match value {
        Value::String(text) if text != RowFilter::ANY_VALUE => Ok(text.clone()),
        Value::Bool(true) => Ok(RowFilter::ANY_VALUE.into()),
        _ => Err(ApiError::invalid(format!(
            "give the tag {name} one value as a string, or true for any value"
        ))),
    }
}

/// A `*` is a character like any other. If no row has such a value, its sender meant a pattern, and would be told that
/// rows are deleted which are all still there.
async fn refuse_patterns(session: &Session, table: &TableSchema, rows: &RowFilter) -> ApiResult<()> {
    for (id, value) in rows.tags.iter().filter(|it| it.1.contains('*')) {
        let Some(tag) = table.column_by_id(*id).filter(|it| it.kind == ColumnKind::Tag) else { continue };
        let equals = Test::Compare(Comparison::Equal, Literal::Text(value.clone()));
        let search =
            timeout(SEARCH_PATIENCE, has_row(session, table, Predicate::Test(Column::tag(*id), equals)));
        let late = |_| ApiError::unavailable("nothing was deleted: the table cannot be searched in time");
        if !search.await.map_err(late)?.map_err(ApiError::unavailable)? {
            let name = tag.name;
            return Err(ApiError::invalid(format!(
                "nothing was deleted: no row has {name}={value}, and a * is no wildcard. To delete the series that \
                 have this tag, pass --has-tag {name}, or send \"{name}\": true"
            )));
        }
    }
    Ok(())
}

/// Among the raw rows, or those that only a rollup still counts.
async fn has_row(session: &Session, table: &TableSchema, test: Predicate) -> anyhow::Result<bool> {
    let query = session.reader.begin().await?;
    let rollups = query.catalog().database(table.database).into_iter().flat_map(|it| it.rollups_of(table.id));
    for rollup in Vec::from_iter([None].into_iter().chain(rollups.map(|it| Some(it.id)))) {
        let output =
            Output::Aggregate { group_by: Vec::new(), bucket: None, aggregates: vec![Aggregate::CountRows] };
        let scan = Scan { filters: vec![test.clone()], output, rollup, ..Scan::rows(table.id, Vec::new()) };
        if query.scan(table.database, scan).await?.try_any(async |frame| !frame.is_empty()).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A deletion may be final, so neither a unit nor a time zone is guessed.
pub(super) fn nanoseconds(text: &str) -> ApiResult<i64> {
    let time = DateTime::parse_from_rfc3339(text).map_err(|_| {
        ApiError::invalid(format!("{text:?} is not a time with a zone, such as 2025-03-01T00:00:00Z"))
    })?;
    time.timestamp_nanos_opt()
        .ok_or_else(|| ApiError::invalid(format!("{text} is outside the years 1678 to 2261")))
}
