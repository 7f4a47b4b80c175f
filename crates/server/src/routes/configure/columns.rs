//! Dropping and renaming fields, and describing tables and columns.

use std::time::Duration;

use axum::extract::State;
use serde::Deserialize;
use tokio::time::timeout;
use windlass_base::{ColumnId, DatabaseId, TableId};
use windlass_catalog::{Change, Note, Scope};

use super::{column_named, find_table};
use crate::Server;
use crate::error::{ApiError, ApiResult};
use crate::routes::input::{Document, Parameters};
use crate::routes::{Shared, commit};

/// Long enough for an owner to fail over.
const ANNOUNCE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FieldName {
    db: String,
    table: String,
    field: String,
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

pub(super) async fn remove(State(server): Shared, Parameters(named): Parameters<FieldName>) -> ApiResult<()> {
    change_field(&server, named, |database, table, column| Change::DropField { database, table, column })
        .await
}

pub(super) async fn rename(State(server): Shared, Document(order): Document<Renaming>) -> ApiResult<()> {
    let Renaming { db, table, field, new_name: name } = order;
    let change = |database, table, column| Change::RenameField { database, table, column, name };
    change_field(&server, FieldName { db, table, field }, change).await
}

/// Answers only once the table's owners know of the change. One that had not heard could log a later line
/// under the field's old ID and die, and the replay would show that line torn, or under the wrong name.
async fn change_field(
    server: &Server,
    named: FieldName,
    change: impl FnOnce(DatabaseId, TableId, ColumnId) -> Change,
) -> ApiResult<()> {
    let (session, table) = find_table(server, &named.db, &named.table).await?;
    let column = column_named(&table, &named.field);
    if let Ok(column) = &column {
        commit(&session, change(table.database, table.id, column.id)).await?;
    }
    // Also when the field is gone, which is what the resend of a request that got 504 here finds.
    match timeout(ANNOUNCE_PATIENCE, session.reader.announce(table.database, table.id)).await {
        Ok(Ok(())) => column.map(drop),
        _ => Err(ApiError::unknown_outcome(
            "the owners of the table's data cannot all be reached; send this again",
        )),
    }
}

pub(super) async fn describe(State(server): Shared, Document(notes): Document<Notes>) -> ApiResult<()> {
    let (session, table) = find_table(&server, &notes.db, &notes.table).await?;
    let scope = match &notes.column {
        Some(name) => Scope::Column(table.database, table.id, column_named(&table, name)?.id),
        None => Scope::Table(table.database, table.id),
    };
    let given = [(Note::Description, &notes.description), (Note::Unit, &notes.unit)];
    let changes: Vec<_> =
        given.into_iter().filter_map(|(note, text)| Some(note.set(scope, text.as_ref()?))).collect();
    if changes.is_empty() {
        return Err(ApiError::invalid("give a description, a unit or both"));
    }
    commit(&session, changes).await.map(drop)
}
