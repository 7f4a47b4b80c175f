//! Dropping and renaming fields, and describing tables and columns.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;
use windlass_base::ColumnKind;
use windlass_catalog::{Catalog, Change, ColumnSet, Hint, Note, Scope, TableSchema};
use windlass_door::commit;
use windlass_node::Session;

use super::undo::{Destroyed, Dropped, Earlier, destroy, purge};
use super::{MAX_LOOKUPS, column_named, on_tables, table_named};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

/// Long enough for an owner to fail over.
const ANNOUNCE_PATIENCE: Duration = Duration::from_secs(10);

/// One field by name, or all that match a pattern.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Removal {
    db: String,
    table: String,
    field: Option<String>,
    r#match: Option<String>,
    #[serde(default)]
    now: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Renaming {
    db: String,
    table: String,
    field: String,
    new_name: String,
}

/// A text that is left out stays as it is, and an empty one is removed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Notes {
    db: String,
    table: String,
    column: Option<String>,
    description: Option<String>,
    unit: Option<String>,
}

pub(super) async fn remove(
    State(server): Shared,
    Parameters(order): Parameters<Removal>,
) -> ApiResult<Json<Value>> {
    let Removal { db, table, field, r#match: pattern, now } = order;
    if field.is_some() == pattern.is_some() {
        return Err(ApiError::invalid("give either a field or a pattern to match"));
    }
    let named = Dropped {
        db: db.clone(),
        table: Some(table.clone()),
        field: field.clone(),
        r#match: pattern.clone(),
        ..Dropped::default()
    };
    let (earlier, mut dropped) = (Earlier::of(&server, &named, now).await?, 1);
    let change = |schema: &TableSchema, catalog: &Catalog| {
        let (database, table) = (schema.database, schema.id);
        let Some(pattern) = &pattern else {
            let column = column_named(schema, field.as_deref().unwrap_or_default())?.id;
            return Ok(vec![Change::DropField { database, table, column }]);
        };
        let fields = schema.columns().filter(|column| column.kind != ColumnKind::Tag);
        let columns: ColumnSet =
            fields.filter(|it| ColumnSet::matches(pattern, it.name)).map(|it| it.id).collect();
        dropped = columns.len();
        if columns.is_empty() {
            return Err(ApiError::not_found(format!(
                "table {} has no field that matches {pattern}",
                schema.name
            )));
        }
        let earlier =
            catalog.database(database).into_iter().flat_map(|it| it.hidden()).filter(|(scope, it)| {
                let is_field = scope.column().is_some() && scope.table() == Some((database, table));
                now && is_field && ColumnSet::matches(pattern, &it.name) && schema.column(&*it.name).is_none()
            });
        let purges = earlier.map(|(scope, it)| Change::Purge { scope, until: it.until });
        let elsewhere = now.then(|| Change::drop_from_namesakes((database, table), pattern));
        Ok(purges.chain([Change::DropFields { database, table, columns }]).chain(elsewhere).collect())
    };
    match change_fields(&server, &db, &table, change, now).await {
        Err(missing) if now && missing.status == StatusCode::NOT_FOUND => {
            Ok(purge(&server, named, missing).await?.answer(json!({"dropped": 0})))
        }
        destroyed => Ok(earlier.answer(&destroyed?, json!({"dropped": dropped}))),
    }
}

pub(super) async fn rename(State(server): Shared, Document(order): Document<Renaming>) -> ApiResult<()> {
    let Renaming { db, table, field, new_name: name } = order;
    let change = |schema: &TableSchema, _: &Catalog| {
        let column = column_named(schema, &field)?.id;
        Ok(vec![Change::RenameField {
            database: schema.database,
            table: schema.id,
            column,
            name: name.clone(),
        }])
    };
    change_fields(&server, &db, &table, change, true).await.map(drop)
}

/// Answers only once the table's owners know of the change. One that had not heard could log a later line
/// under the field's old ID and die, and the replay would show that line torn, or under the wrong name.
async fn change_fields(
    server: &Server,
    database: &str,
    table: &str,
    mut change: impl FnMut(&TableSchema, &Catalog) -> ApiResult<Vec<Change>>,
    at_once: bool,
) -> ApiResult<Destroyed> {
    let mut lookups = 0..MAX_LOOKUPS;
    let (session, table, found) = loop {
        lookups.next().ok_or_else(|| {
            ApiError::conflict("nothing was changed: others keep renaming or dropping these fields")
        })?;
        let (session, catalog) = server.door.fresh().await?;
        let (table, sequence) = (table_named(&session, &catalog, database, table).await?, catalog.sequence());
        let changes = match change(&table, &catalog) {
            Ok(changes) => changes,
            Err(missing) => break (session, table, Err(missing)),
        };
        let hint = Hint::ResolvedAt { sequence }.on(table.database);
        let was_overtaken = || {
            let catalog = session.log.current();
            catalog.is_table_gone_since(table.database, table.id, sequence)
                || catalog.columns_changed_since(table.database, table.id, sequence).next().is_some()
        };
        match destroy(server, &session, [vec![hint], changes].concat(), at_once).await {
            Err(refusal) if refusal.status == StatusCode::NOT_FOUND && was_overtaken() => {}
            destroyed => break (session, table, Ok(destroyed?)),
        }
    };
    // Also when the field is gone, which is what the resend of a request that got 504 here finds.
    match timeout(ANNOUNCE_PATIENCE, session.reader.announce(table.database, table.id)).await {
        Ok(Ok(())) => found,
        _ => Err(ApiError::unknown_outcome(
            "the owners of the table's data cannot all be reached; send this again",
        )),
    }
}

pub(super) async fn describe(State(server): Shared, Document(notes): Document<Notes>) -> ApiResult<()> {
    let notes = &notes;
    let order = move |session: Arc<Session>, hint, tables: Vec<Arc<TableSchema>>| async move {
        let table = &tables[0];
        let scopes = match &notes.column {
            Some(name) => vec![Scope::Column(table.database, table.id, column_named(table, name)?.id)],
            None => {
                session.log.current().with_emptied(table).map(|id| Scope::Table(table.database, id)).collect()
            }
        };
        let mut changes = vec![hint];
        for scope in scopes {
            changes.extend(notes.description.iter().map(|text| Note::Description.set(scope, text)));
            changes.extend(notes.unit.iter().map(|text| Note::Unit.set(scope, text)));
        }
        if changes.len() == 1 {
            return Err(ApiError::invalid("give a description, a unit or both"));
        }
        Ok(commit(&session, changes).await.map(drop)?)
    };
    on_tables(&server, &notes.db, slice::from_ref(&notes.table), order).await
}
