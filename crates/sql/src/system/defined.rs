//! Views and tables without time, as `information_schema` shows them.

use std::sync::Arc;

use arrow::datatypes::DataType::{UInt64, Utf8};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_assets::data_type;
use windlass_base::Sequence;
use windlass_catalog::{AssetTable, Database, StoredView};

use super::information_schema::{BASE_TABLE, INFORMATION_SCHEMA, VIEW, allowed, column_row, table_row};
use super::{Asked, Definition, Row, Rows, all_at_once};
use crate::general::{Plain, may_have_ties, plan_view};
use crate::home::{Home, databases_mentioned};
use crate::session::Session;
use crate::table::{CATALOG, SCHEMA};
use crate::{Error, Result};

pub(super) static TABLES: [Definition; 2] = [
    Definition {
        schema: INFORMATION_SCHEMA,
        name: "views",
        columns: &[
            ("table_catalog", Utf8),
            ("table_schema", Utf8),
            ("table_name", Utf8),
            ("view_definition", Utf8),
        ],
        rows: views,
    },
    Definition {
        schema: INFORMATION_SCHEMA,
        name: "key_column_usage",
        columns: &[
            ("constraint_name", Utf8),
            ("table_catalog", Utf8),
            ("table_schema", Utf8),
            ("table_name", Utf8),
            ("column_name", Utf8),
            ("ordinal_position", UInt64),
        ],
        rows: |_, asked| {
            of_database(asked, |database| database.asset_tables().flat_map(|it| key_rows(&it)).collect())
        },
    },
];

fn of_database(asked: &Asked, rows: fn(&Database) -> Vec<Row>) -> Rows {
    all_at_once(std::future::ready(Ok(asked.home.database().map(|it| rows(it)).unwrap_or_default())))
}

fn views(session: Arc<Session>, asked: &Asked) -> Rows {
    let home = asked.home.clone();
    all_at_once(async move {
        let (Some(database), mut rows) = (home.database(), Vec::new()) else { return Ok(Vec::new()) };
        for name in Vec::from_iter(database.view_names()) {
            let Some(view) = database.view(name) else { continue };
            let text = may_show(&home, name, &view, &session).await?.then_some(&*view.1.query);
            rows.push([Some(CATALOG), Some(SCHEMA), Some(name), text].map(Into::into).into());
        }
        Ok(rows)
    })
}

/// A text with ties lists columns that its author did not write, which may be of a database that its reader may not read.
async fn may_show(
    home: &Home,
    name: &str,
    view: &(Sequence, StoredView),
    session: &Arc<Session>,
) -> Result<bool> {
    let (origin, text) = (&session.admitted.origin, &view.1.query);
    if origin.token.is_none() || !may_have_ties(text) {
        return Ok(true);
    }
    match plan_view(home, name, view, session).await {
        Err(Error::Denied(_)) => Ok(false),
        Err(Error::Invalid(_)) => {
            let catalog = session.view.catalog();
            Ok(databases_mentioned(text).iter().map(String::as_str).all(origin.may_read(&catalog)))
        }
        planned => planned.map(|_| true),
    }
}

fn key_rows(AssetTable { name, schema, .. }: &AssetTable) -> Vec<Row> {
    let row = |(at, number): (usize, u64)| {
        let texts =
            [&format!("{name}_pkey"), CATALOG, SCHEMA, name, &schema.columns[at].name].map(Into::into);
        texts.into_iter().chain([number.into()]).collect()
    };
    schema.key_positions().zip(1..).map(row).collect()
}

pub(super) fn tables(asked: &Asked) -> Rows {
    of_database(asked, |database| {
        names(database).map(|(name, kind)| table_row([SCHEMA, &name, kind], None, None)).collect()
    })
}

fn names(database: &Database) -> impl Iterator<Item = (Arc<str>, &'static str)> {
    let tables = database.asset_tables().map(|table| (table.name.into(), BASE_TABLE));
    tables.chain(database.view_names().map(|name| (name.into(), VIEW)))
}

pub(super) fn columns(session: Arc<Session>, asked: &Asked) -> Rows {
    let all = asked.home.database().into_iter().flat_map(|it| names(it)).map(|(name, _)| name).collect();
    let (wanted, home) = (allowed(all, &asked.filters, &session), asked.home.clone());
    let wanted = stream::iter([wanted]).map_ok(|names| stream::iter(names).map(Ok)).try_flatten();
    wanted.and_then(move |name| columns_of(name, home.clone(), session.clone())).boxed()
}

/// A view has none for a reader who could not query it.
async fn columns_of(name: Arc<str>, home: Home, session: Arc<Session>) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    if let Some(AssetTable { schema, .. }) = home.database().and_then(|it| it.asset_table(&name)) {
        for (at, column) in schema.columns.iter().enumerate() {
            let (type_name, kind) =
                (data_type(column.kind).to_string(), if schema.is_in_key(at) { "key" } else { "value" });
            rows.push(column_row(
                [SCHEMA, &name, &column.name, &type_name],
                at,
                column.is_required,
                [Some(kind), None, None],
            ));
        }
    } else if let Some(view) = home.database().and_then(|it| it.view(&name)) {
        let schema = match plan_view(&home, &name, &view, &session).await {
            Err(Error::Invalid(_) | Error::Denied(_)) => return Ok(rows),
            plan => Plain::new(plan?.schema().inner()).0,
        };
        for (at, field) in schema.fields().iter().enumerate() {
            rows.push(column_row(
                [SCHEMA, &name, field.name(), &field.data_type().to_string()],
                at,
                false,
                [None; 3],
            ));
        }
    }
    Ok(rows)
}
