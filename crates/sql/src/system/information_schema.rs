//! `information_schema`. Listing tables needs only their names, and listing columns loads a few tables at a
//! time, and only those that the query's filters allow.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::DataType::{UInt64, Utf8};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, col};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;

use super::{Definition, Rows, all_at_once, definitions};
use crate::Result;
use crate::session::Session;
use crate::table::{CATALOG, SCHEMA, TIME_TYPE, all_columns, data_type};

const INFORMATION_SCHEMA: &str = "information_schema";
/// How many tables' schemas are being loaded at once.
const LOADS_AT_ONCE: usize = 16;

pub(super) static TABLES: [Definition; 3] = [
    Definition {
        schema: INFORMATION_SCHEMA,
        name: "schemata",
        columns: &[("catalog_name", Utf8), ("schema_name", Utf8)],
        rows: |_, _| {
            all_at_once(async {
                Ok([SCHEMA, "system", INFORMATION_SCHEMA]
                    .map(|name| vec![CATALOG.into(), name.into()])
                    .into())
            })
        },
    },
    Definition {
        schema: INFORMATION_SCHEMA,
        name: "tables",
        columns: &[
            ("table_catalog", Utf8),
            ("table_schema", Utf8),
            ("table_name", Utf8),
            ("table_type", Utf8),
        ],
        rows: tables,
    },
    Definition {
        schema: INFORMATION_SCHEMA,
        name: "columns",
        columns: &[
            ("table_catalog", Utf8),
            ("table_schema", Utf8),
            ("table_name", Utf8),
            ("column_name", Utf8),
            ("ordinal_position", UInt64),
            ("is_nullable", Utf8),
            ("data_type", Utf8),
            ("column_kind", Utf8),
        ],
        rows: columns,
    },
];

fn tables(session: Arc<Session>, _: &[Expr]) -> Rows {
    all_at_once(async move {
        let row = |schema: &str, name: &str, kind: &str| {
            [CATALOG, schema, name, kind].map(ScalarValue::from).to_vec()
        };
        let names = session.view.table_names().await?;
        let stored = names.iter().map(|name| row(SCHEMA, name, "BASE TABLE"));
        Ok(stored.chain(definitions().map(|table| row(table.schema, table.name, "VIEW"))).collect())
    })
}

fn columns(session: Arc<Session>, filters: &[Expr]) -> Rows {
    let filters = filters.to_vec();
    let stored = async move {
        let names = allowed(session.view.table_names().await?, &filters, &session)?;
        let load = move |name: Arc<str>| {
            let session = session.clone();
            async move {
                Ok(session.view.table(&name).await?.map_or_else(Vec::new, |table| stored_columns(&table)))
            }
        };
        Result::<_>::Ok(stream::iter(names).map(load).buffered(LOADS_AT_ONCE))
    };
    let built_in = definitions().flat_map(|table| {
        let columns = table.columns.iter().enumerate();
        columns.map(|(index, (name, data_type))| {
            column([table.schema, table.name, name], index, data_type.to_string(), None)
        })
    });
    stream::once(stored).try_flatten().chain(stream::iter([Ok(built_in.collect())])).boxed()
}

/// The names that pass those of `filters` that look at nothing but `table_name`.
fn allowed(mut names: Vec<Arc<str>>, filters: &[Expr], session: &Session) -> Result<Vec<Arc<str>>> {
    for filter in
        filters.iter().filter(|filter| filter.column_refs().iter().all(|column| column.name == "table_name"))
    {
        let array: ArrayRef = Arc::new(StringArray::from_iter_values(&names));
        let batch = RecordBatch::try_from_iter([("table_name", array)])?;
        let bare = |expr| {
            Ok(if let Expr::Column(_) = expr {
                Transformed::yes(col("table_name"))
            } else {
                Transformed::no(expr)
            })
        };
        let filter = filter.clone().transform(bare)?.data;
        let filter =
            session.engine.state.create_physical_expr(filter, &DFSchema::try_from(batch.schema())?)?;
        let passed = filter.evaluate(&batch)?.into_array(names.len())?;
        let Some(passed) = passed.as_boolean_opt() else { continue };
        names = names
            .into_iter()
            .zip(passed)
            .filter(|(_, passed)| *passed == Some(true))
            .map(|(name, _)| name)
            .collect();
    }
    Ok(names)
}

fn stored_columns(table: &TableSchema) -> Vec<Vec<ScalarValue>> {
    let rows = all_columns(table).into_iter().enumerate().map(|(index, (name, stored))| {
        let (type_name, kind) = match stored.map(|column| column.kind) {
            None => (TIME_TYPE.to_string(), "time"),
            // Tools written for InfluxDB tell tags from string fields by this name.
            Some(ColumnKind::Tag) => ("Dictionary(Int32, Utf8)".into(), "tag"),
            Some(kind) => (data_type(kind).to_string(), "field"),
        };
        column([SCHEMA, &table.name, name], index, type_name, Some(kind))
    });
    rows.collect()
}

fn column(
    [schema, table, name]: [&str; 3],
    index: usize,
    type_name: String,
    kind: Option<&str>,
) -> Vec<ScalarValue> {
    let nullable = if kind == Some("time") { "NO" } else { "YES" };
    let position = (index as u64).into();
    vec![
        CATALOG.into(),
        schema.into(),
        table.into(),
        name.into(),
        position,
        nullable.into(),
        type_name.into(),
        kind.into(),
    ]
}
