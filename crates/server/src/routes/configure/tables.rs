//! Listing, creating and dropping tables.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::{Catalog, Change, Column, Database, Note};
use windlass_node::Session;

use super::retention::Period;
use super::undo::{Dropped, destroy, purge};
use super::{TableRemoval, create, database_named, find_table, table_named};
use crate::access::Caller;
use crate::error::{ApiError, ApiResult};
use crate::patiently;
use crate::routes::Shared;
use crate::routes::input::{Document, Parameters};

const CONCURRENT_LISTINGS: usize = 16;
const TYPE_NAMES: [(&str, ColumnKind); 6] = [
    ("tag", ColumnKind::Tag),
    ("float64", ColumnKind::Float),
    ("int64", ColumnKind::Integer),
    ("uint64", ColumnKind::Unsigned),
    ("bool", ColumnKind::Boolean),
    ("utf8", ColumnKind::String),
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NewTable {
    db: String,
    table: String,
    #[serde(default)]
    tags: Vec<String>,
    #[serde(default)]
    fields: Vec<Field>,
    retention_period: Option<Period>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Field {
    name: String,
    r#type: String,
}

#[derive(Deserialize)]
pub(super) struct Selection {
    db: Option<String>,
    table: Option<String>,
}

#[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
struct Listed {
    db: Arc<str>,
    table: Arc<str>,
}

/// Lists every table, those of `db`, or the one `table` in full.
pub(super) async fn list(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Selection { db, table }): Parameters<Selection>,
) -> ApiResult {
    let (session, catalog) = server.fresh().await?;
    let rights = caller.confirm(&session, &catalog)?;
    db.iter().try_for_each(|database| rights.check_read(database))?;
    if let Some(table) = table {
        let database = db.ok_or_else(|| ApiError::invalid("name the database with ?db="))?;
        return Ok(Json([describe(&session, &catalog, &database, &table).await?]).into_response());
    }
    let databases: Vec<_> = match db {
        Some(name) => vec![database_named(&catalog, &name)?.clone()],
        None => {
            catalog.listed_databases().filter(|database| rights.may_read(&database.name)).cloned().collect()
        }
    };
    let listings = stream::iter(databases).map(|database| tables_of(&session, database));
    let mut tables: Vec<_> = listings.buffer_unordered(CONCURRENT_LISTINGS).try_concat().await?;
    // All the tables of a large cluster take tens of milliseconds, which writes must not wait for.
    let respond = move || {
        tables.sort();
        Json(tables).into_response()
    };
    Ok(server.env.compute(respond).await)
}

async fn tables_of(session: &Session, database: Arc<Database>) -> ApiResult<Vec<Listed>> {
    let directory = patiently(session.log.tables(database.id)).await?;
    Ok(directory.iter().map(|(name, _)| Listed { db: database.name.clone(), table: name.clone() }).collect())
}

async fn describe(session: &Session, catalog: &Catalog, database: &str, name: &str) -> ApiResult<Value> {
    let table = table_named(session, catalog, database, name).await?;
    let annotated = |mut object: Value, column: Option<ColumnId>| {
        for (key, note) in [("description", Note::Description), ("unit", Note::Unit)] {
            table.note(note, column).into_iter().for_each(|text| object[key] = text.into());
        }
        object
    };
    let column = |column: Column| {
        annotated(json!({"name": column.name, "type": type_name(column.kind)}), Some(column.id))
    };
    let mut described = annotated(json!({"db": database, "table": name}), None);
    if let Some(period) =
        session.log.current().database(table.database).and_then(|owner| owner.shown_retention_of(table.id))
    {
        described["retention_period"] = Period(period).to_string().into();
    }
    described["columns"] = table.columns().map(column).collect();
    Ok(described)
}

pub(super) async fn create(State(server): Shared, Document(new): Document<NewTable>) -> ApiResult<()> {
    let NewTable { db, table, tags, fields, retention_period } = new;
    let tags = tags.into_iter().map(|name| Ok((name, ColumnKind::Tag)));
    let fields = fields.into_iter().map(|field| Ok((field.name, kind_named(&field.r#type)?)));
    let columns = tags.chain(fields).collect::<ApiResult<_>>()?;
    let (session, catalog) = server.fresh().await?;
    let db = catalog.stored_name(&db).to_owned();
    if let Some(existing) = catalog.database_named(&db)
        && patiently(session.log.table(existing.id, &table)).await?.is_some()
    {
        return Err(ApiError::conflict(format!("table {table} already exists")));
    }
    create::with_period(
        &server,
        &session,
        Change::EnsureTable { database: db, table, columns },
        retention_period,
    )
    .await
}

pub(super) async fn remove(
    State(server): Shared,
    Parameters(order): Parameters<TableRemoval>,
) -> ApiResult<Json<Value>> {
    let TableRemoval { db, table, now } = order;
    let destroyed = match find_table(&server, &db, &table).await {
        Err(missing) if now && missing.status == StatusCode::NOT_FOUND => {
            purge(&server, Dropped { db, table: Some(table), ..Dropped::default() }, missing).await?
        }
        found => {
            let (session, table) = found?;
            destroy(
                &server,
                &session,
                vec![Change::DropTable { database: table.database, table: table.id }],
                now,
            )
            .await?
        }
    };
    Ok(destroyed.answer(json!({})))
}

fn type_name(kind: ColumnKind) -> &'static str {
    TYPE_NAMES.iter().find(|(_, known)| *known == kind).expect("every kind has a name").0
}

fn kind_named(name: &str) -> ApiResult<ColumnKind> {
    let kind = TYPE_NAMES.iter().find(|(known, _)| *known == name).map(|(_, kind)| *kind);
    kind.ok_or_else(|| {
        ApiError::invalid(format!("unknown type {name:?}: use float64, int64, uint64, bool or utf8"))
    })
}
