//! Creating, listing and dropping databases and tables, at InfluxDB 3's paths.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::Uri;
use axum::routing::{MethodRouter, get};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use windlass_base::ColumnKind;
use windlass_catalog::{Catalog, Change, Database, TableSchema};
use windlass_node::Session;

use super::{Shared, commit, document, json, parameters, patiently};
use crate::Server;
use crate::error::{ApiError, ApiResult};

const CONCURRENT_LISTINGS: usize = 16;
const TYPE_NAMES: [(&str, ColumnKind); 6] = [
    ("tag", ColumnKind::Tag),
    ("float64", ColumnKind::Float),
    ("int64", ColumnKind::Integer),
    ("uint64", ColumnKind::Unsigned),
    ("bool", ColumnKind::Boolean),
    ("utf8", ColumnKind::String),
];

pub(super) fn databases() -> MethodRouter<Arc<Server>> {
    get(list_databases).post(create_database).delete(drop_database)
}

pub(super) fn tables() -> MethodRouter<Arc<Server>> {
    get(list_tables).post(create_table).delete(drop_table)
}

/// Unknown keys are refused, so that a setting we lack is never taken for granted.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewDatabase {
    db: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewTable {
    db: String,
    table: String,
    #[serde(default)]
    tags: Vec<String>,
    #[serde(default)]
    fields: Vec<Field>,
}

#[derive(Serialize, Deserialize)]
struct Field {
    name: String,
    r#type: String,
}

/// A parameter that is not understood might have been meant to narrow a drop, so it is refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Target {
    db: Option<String>,
    table: Option<String>,
    /// InfluxDB 3's clients send this with a listing. The answer is always JSON.
    #[serde(rename = "format")]
    _format: Option<String>,
}

#[derive(Serialize)]
struct ListedTable {
    db: Arc<str>,
    table: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    columns: Option<Vec<Field>>,
}

/// The session, and the catalog as of now.
async fn fresh(server: &Server) -> ApiResult<(Arc<Session>, Arc<Catalog>)> {
    let session = server.session().await?;
    let catalog = patiently(session.log.fresh()).await?;
    Ok((session, catalog))
}

impl Target {
    fn database<'a>(&self, catalog: &'a Catalog) -> ApiResult<&'a Arc<Database>> {
        let name = self.db.as_ref().ok_or_else(|| ApiError::invalid("name the database with ?db="))?;
        catalog.database_named(name).ok_or_else(|| ApiError::not_found(format!("database not found: {name}")))
    }

    async fn table(&self, session: &Session, database: &Database) -> ApiResult<Arc<TableSchema>> {
        let name = self.table.as_ref().ok_or_else(|| ApiError::invalid("name the table with &table="))?;
        let table = patiently(session.log.table(database.id, name)).await?;
        table.ok_or_else(|| ApiError::not_found(format!("table not found: {name}")))
    }
}

async fn list_databases(State(server): Shared) -> ApiResult<Json<Value>> {
    let (_, catalog) = fresh(&server).await?;
    let mut databases: Vec<_> = catalog.databases().collect();
    databases.sort_by_key(|database| &database.name);
    let row =
        |database: &Arc<Database>| json!({"iox::database": database.name, "tables": database.table_count});
    Ok(Json(databases.into_iter().map(row).collect()))
}

async fn create_database(State(server): Shared, request: Request) -> ApiResult<()> {
    let NewDatabase { db: name } = json(&document(&server, request).await?)?;
    let (session, catalog) = fresh(&server).await?;
    if catalog.database_named(&name).is_some() {
        return Err(ApiError::conflict(format!("database {name} already exists")));
    }
    commit(&session, Change::EnsureDatabase { name }).await.map(drop)
}

async fn drop_database(State(server): Shared, uri: Uri) -> ApiResult<()> {
    let target: Target = parameters(&uri)?;
    if target.table.is_some() {
        return Err(ApiError::invalid(
            "this would drop the whole database; tables are at /api/v3/configure/table",
        ));
    }
    let (session, catalog) = fresh(&server).await?;
    commit(&session, Change::DropDatabase { database: target.database(&catalog)?.id }).await.map(drop)
}

/// Lists every table, those of `db`, or the one `table` with its columns.
async fn list_tables(State(server): Shared, uri: Uri) -> ApiResult<Json<Vec<ListedTable>>> {
    let target: Target = parameters(&uri)?;
    let (session, catalog) = fresh(&server).await?;
    if target.table.is_some() {
        let database = target.database(&catalog)?;
        let table = target.table(&session, database).await?;
        let columns = table
            .columns()
            .map(|column| Field { name: column.name.into(), r#type: type_name(column.kind).into() });
        let columns = Some(columns.collect());
        return Ok(Json(vec![ListedTable {
            db: database.name.clone(),
            table: table.name.to_string(),
            columns,
        }]));
    }
    let databases: Vec<_> = match target.db {
        Some(_) => vec![target.database(&catalog)?.clone()],
        None => catalog.databases().cloned().collect(),
    };
    let listings = stream::iter(databases).map(|database| tables_of(&session, database));
    let mut tables: Vec<_> = listings.buffer_unordered(CONCURRENT_LISTINGS).try_concat().await?;
    tables.sort_by(|a, b| (&a.db, &a.table).cmp(&(&b.db, &b.table)));
    Ok(Json(tables))
}

async fn tables_of(session: &Session, database: Arc<Database>) -> ApiResult<Vec<ListedTable>> {
    let directory = patiently(session.log.tables(database.id)).await?;
    let listed = |name: &str| ListedTable { db: database.name.clone(), table: name.into(), columns: None };
    Ok(directory.iter().map(|(name, _)| listed(name)).collect())
}

async fn create_table(State(server): Shared, request: Request) -> ApiResult<()> {
    let NewTable { db: database, table, tags, fields } = json(&document(&server, request).await?)?;
    let tags = tags.into_iter().map(|name| Ok((name, ColumnKind::Tag)));
    let fields = fields.into_iter().map(|field| Ok((field.name, kind_named(&field.r#type)?)));
    let columns = tags.chain(fields).collect::<ApiResult<_>>()?;
    let (session, catalog) = fresh(&server).await?;
    if let Some(existing) = catalog.database_named(&database)
        && patiently(session.log.table(existing.id, &table)).await?.is_some()
    {
        return Err(ApiError::conflict(format!("table {table} already exists")));
    }
    commit(&session, Change::EnsureTable { database, table, columns }).await.map(drop)
}

async fn drop_table(State(server): Shared, uri: Uri) -> ApiResult<()> {
    let target: Target = parameters(&uri)?;
    let (session, catalog) = fresh(&server).await?;
    let database = target.database(&catalog)?;
    let table = target.table(&session, database).await?.id;
    commit(&session, Change::DropTable { database: database.id, table }).await.map(drop)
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
