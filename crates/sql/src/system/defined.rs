//! Views and tables without time, as `information_schema` shows them.

use std::sync::Arc;

use arrow::datatypes::DataType::{UInt64, Utf8};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_assets::data_type;
use windlass_catalog::{AssetTable, Database};

use super::information_schema::{BASE_TABLE, INFORMATION_SCHEMA, VIEW, allowed, column_row, table_row};
use super::{Asked, Definition, Row, Rows, all_at_once};
use crate::general::{Plain, plan_view};
use crate::home::Home;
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
        rows: |_, asked| {
            of_database(asked, |database| {
                let row = |name| {
                    Some([CATALOG, SCHEMA, name, &database.view(name)?.1.query].map(Into::into).into())
                };
                database.view_names().filter_map(row).collect()
            })
        },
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
