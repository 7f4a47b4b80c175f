//! Dropping and renaming fields, and describing tables and columns.

use axum::extract::State;
use serde::Deserialize;
use windlass_catalog::{Change, Note, Scope};

use super::{column_named, find_table};
use crate::error::{ApiError, ApiResult};
use crate::routes::input::{Document, Parameters};
use crate::routes::{Shared, commit};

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
    let (session, table) = find_table(&server, &named.db, &named.table).await?;
    let column = column_named(&table, &named.field)?.id;
    commit(&session, Change::DropField { database: table.database, table: table.id, column }).await.map(drop)
}

pub(super) async fn rename(State(server): Shared, Document(order): Document<Renaming>) -> ApiResult<()> {
    let (session, table) = find_table(&server, &order.db, &order.table).await?;
    let (column, name) = (column_named(&table, &order.field)?.id, order.new_name);
    commit(&session, Change::RenameField { database: table.database, table: table.id, column, name })
        .await
        .map(drop)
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
