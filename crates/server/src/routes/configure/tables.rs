//! Listing, creating and dropping tables.

pub(super) mod listing;

use std::slice;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::{Catalog, Change, Database, Directory, Note, Scope, TableSchema};
use windlass_door::{Caller, Period, commit, patiently};
use windlass_node::Session;

use self::listing::json_list;
use super::retention::settled_time;
use super::undo::{Destroyed, Dropped, Earlier, destroy, purge};
use super::{TableRemoval, create, database_named, find_table, on_tables, table_named};
use crate::error::{ApiError, ApiResult};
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
    /// With views and tables without time.
    #[serde(default)]
    all: bool,
}

#[derive(Serialize)]
struct Listed {
    db: Arc<str>,
    table: Arc<str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    kind: Option<&'static str>,
}

/// The names of what a query can read besides the tables of series, each with its kind.
pub(crate) fn other_tables(database: &Database) -> impl Iterator<Item = (Arc<str>, &'static str)> {
    let views = database.view_names().map(|name| (name.into(), "view"));
    database.asset_tables().map(|table| (table.name[..].into(), "table without time")).chain(views)
}

/// Lists every table, those of `db`, or the one `table` in full.
pub(super) async fn list(
    State(server): Shared,
    Extension(caller): Extension<Caller>,
    Parameters(Selection { db, table, all }): Parameters<Selection>,
) -> ApiResult {
    let (session, catalog) = server.door.fresh().await?;
    let rights = caller.confirm(&session, &catalog)?;
    db.iter().try_for_each(|database| rights.check_read(database))?;
    if let Some(table) = table {
        let database = db.ok_or_else(|| ApiError::invalid("name the database with ?db="))?;
        return describe(&session, &catalog, &database, &table).await;
    }
    let mut databases: Vec<_> = match db {
        Some(name) => vec![database_named(&catalog, &name)?.clone()],
        None => {
            catalog.listed_databases().filter(|database| rights.may_read(&database.name)).cloned().collect()
        }
    };
    databases.sort_by(|a, b| a.name.cmp(&b.name));
    let listings = stream::iter(databases).map(|database| tables_of(&session, database));
    let directories: Vec<_> = listings.buffered(CONCURRENT_LISTINGS).try_collect().await?;
    let tables = directories.into_iter().flat_map(move |(database, directory)| {
        let others = Vec::from_iter(
            other_tables(&database).take_while(|_| all).map(|(name, kind)| (name, Some(kind))),
        );
        let names = directory.into_names().map(|name| (name, None)).chain(others);
        names.map(move |(table, kind)| Listed { db: database.name.clone(), table, kind })
    });
    Ok(json_list(String::new(), tables, ""))
}

async fn tables_of(session: &Session, database: Arc<Database>) -> ApiResult<(Arc<Database>, Directory)> {
    Ok((database.clone(), patiently(session.log.tables(database.id)).await?))
}

async fn describe(session: &Session, catalog: &Catalog, database: &str, name: &str) -> ApiResult {
    let table = table_named(session, catalog, database, name).await?;
    let mut described = annotated(json!({"db": database, "table": name}), &table, None);
    if let Some(period) =
        session.log.current().database(table.database).and_then(|owner| owner.shown_retention_of(table.id))
    {
        described["retention_period"] = Period(period).to_string().into();
    }
    let columns = (0..table.next_column().0).filter_map(move |id| {
        let column = table.column_by_id(ColumnId(id))?;
        Some(annotated(json!({"name": column.name, "type": type_name(column.kind)}), &table, Some(column.id)))
    });
    // The object is left open, for its columns to follow.
    let mut head = format!("[{described}");
    head.pop();
    Ok(json_list(head + ",\"columns\":", columns, "}]"))
}

fn annotated(mut object: Value, table: &TableSchema, column: Option<ColumnId>) -> Value {
    for (key, note) in [("description", Note::Description), ("unit", Note::Unit)] {
        table.note(note, column).into_iter().for_each(|text| object[key] = text.into());
    }
    object
}

pub(super) async fn create(State(server): Shared, Document(new): Document<NewTable>) -> ApiResult<()> {
    let NewTable { db, table, tags, fields, retention_period } = new;
    let tags = tags.into_iter().map(|name| Ok((name, ColumnKind::Tag)));
    let fields = fields.into_iter().map(|field| Ok((field.name, kind_named(&field.r#type)?)));
    let columns: Vec<_> = tags.chain(fields).collect::<ApiResult<_>>()?;
    let (session, catalog) = server.door.fresh().await?;
    let db = catalog.stored_name(&db).to_owned();
    if let Some(existing) = catalog.database_named(&db)
        && let Some(taken) = patiently(session.log.table(existing.id, &table)).await?
    {
        // One without columns, as `DROP SERIES` leaves it, is given them.
        if taken.next_column().0 > 0 || columns.is_empty() {
            return Err(ApiError::conflict(format!("table {table} already exists")));
        }
        let mut changes = vec![Change::EnsureTable { database: db, table, columns }];
        if let Some(Period(period)) = retention_period {
            let now = settled_time(&session).await?;
            changes.push(Change::SetRetention {
                database: taken.database,
                table: Some(taken.id),
                retention: Some(period),
                now,
            });
        }
        return create::commit(&server, &session, changes).await;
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
    let server = &*server;
    let named = Dropped { db: db.clone(), table: Some(table.clone()), ..Dropped::default() };
    let earlier = Earlier::of(server, &named, now).await?;
    let order = move |session: Arc<Session>, hint, tables: Vec<Arc<TableSchema>>| async move {
        let changes = vec![hint, Change::DropTable { database: tables[0].database, table: tables[0].id }];
        match now {
            true => destroy_with_emptied(&session, changes, &tables[0]).await,
            false => destroy(server, &session, changes, false).await,
        }
    };
    let is_missing = |failure: &ApiError| failure.status == StatusCode::NOT_FOUND;
    let destroyed = match on_tables(server, &db, slice::from_ref(&table), order).await {
        // A refusal may have that status too, so the name is looked up once more.
        Err(missing)
            if now
                && is_missing(&missing)
                && find_table(server, &db, &table).await.is_err_and(|it| is_missing(&it)) =>
        {
            purge(server, named, missing).await?
        }
        destroyed => destroyed?,
    };
    Ok(earlier.answer(&destroyed, json!({})))
}

/// Commits a table's final drop. If it only stands in for an emptied one, all that `DROP SERIES` has taken from it goes too.
async fn destroy_with_emptied(
    session: &Session,
    changes: Vec<Change>,
    table: &TableSchema,
) -> ApiResult<Destroyed> {
    let (catalog, database) = (session.log.current(), table.database);
    let emptied = catalog.stood_in_for(table).map_or(Vec::new(), |_| catalog.forerunners(table));
    let purge = |&id| {
        let scope = Scope::Table(database, id);
        Some(Change::Purge { scope, until: catalog.hidden(scope)?.until })
    };
    let Some(found) = catalog.database(database).filter(|_| !emptied.is_empty()) else {
        return Ok(Destroyed { catalog: commit(session, changes).await?, until: None });
    };
    // A write that comes first makes it a table of its own, whose drop spares those.
    let others = changes.iter().filter(|change| !matches!(change, Change::DropTable { .. })).cloned();
    let all = others.chain(table.give_way(&found.name)).chain(emptied.iter().filter_map(purge));
    let catalog = match commit(session, Vec::from_iter(all)).await {
        Err(refusal) if matches!(refusal.status, StatusCode::BAD_REQUEST | StatusCode::CONFLICT) => {
            let now = patiently(session.log.table(database, &table.name)).await?;
            if now.is_none_or(|it| it.stands_in()) {
                return Err(refusal.into());
            }
            return Ok(Destroyed { catalog: commit(session, changes).await?, until: None });
        }
        committed => committed?,
    };
    Ok(Destroyed { catalog, until: None })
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
