//! `information_schema`. Listing tables needs only their names. Anything more loads a few schemas at a
//! time, and only those that the query's filters allow.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::datatypes::DataType::{UInt64, Utf8};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, col};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_catalog::{Note, TableSchema};

use super::{Asked, Definition, Row, Rows, all_at_once, defined, definitions};
use crate::Result;
use crate::session::Session;
use crate::table::{CATALOG, SCHEMA, TIME, TIME_TYPE, all_columns, data_type};

pub(super) const INFORMATION_SCHEMA: &str = "information_schema";
pub(super) const BASE_TABLE: &str = "BASE TABLE";
pub(super) const VIEW: &str = "VIEW";
/// A row takes about a kilobyte until it is in a batch.
const ROWS_AT_ONCE: usize = 8192;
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
            ("description", Utf8),
            ("retention_seconds", UInt64),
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
            ("unit", Utf8),
            ("description", Utf8),
        ],
        rows: columns,
    },
];

fn tables(session: Arc<Session>, asked: &Asked) -> Rows {
    let built_in =
        definitions().map(|table| table_row([table.schema, table.name, VIEW], None, None)).collect();
    let stored = if asked.columns.iter().any(|column| ["description", "retention_seconds"].contains(column)) {
        let catalog = session.view.catalog();
        for_each_table(session, asked, move |table| {
            let retention =
                catalog.database(table.database).and_then(|database| database.shown_retention_of(table.id));
            let row =
                table_row([SCHEMA, &table.name, BASE_TABLE], table.note(Note::Description, None), retention);
            stream::iter([Ok(vec![row])]).boxed()
        })
    } else {
        let row = |name: Arc<str>| table_row([SCHEMA, &name, BASE_TABLE], None, None);
        let home = asked.home.clone();
        let names = stream::once(async move { home.table_names(&session).await });
        names.map_ok(move |names| in_lots(names.into_iter().map(row))).try_flatten().boxed()
    };
    stored.chain(defined::tables(asked)).chain(stream::iter([Ok(built_in)])).boxed()
}

pub(super) fn table_row(
    [schema, name, kind]: [&str; 3],
    description: Option<&str>,
    retention: Option<Duration>,
) -> Row {
    let retention = retention.map(|kept| kept.as_secs()).into();
    vec![CATALOG.into(), schema.into(), name.into(), kind.into(), description.into(), retention]
}

fn columns(session: Arc<Session>, asked: &Asked) -> Rows {
    let built_in = definitions().flat_map(|table| {
        table.columns.iter().enumerate().map(|(index, (name, data_type))| {
            column_row([table.schema, table.name, name, &data_type.to_string()], index, false, [None; 3])
        })
    });
    let stored = for_each_table(session.clone(), asked, stored_columns);
    stored.chain(defined::columns(session, asked)).chain(stream::iter([Ok(built_in.collect())])).boxed()
}

pub(super) fn for_each_table(
    session: Arc<Session>,
    asked: &Asked,
    rows: impl Fn(Arc<TableSchema>) -> Rows + Send + 'static,
) -> Rows {
    let (filters, home) = (asked.filters.clone(), asked.home.clone());
    let tables = async move {
        let names = allowed(home.table_names(&session).await?, &filters, &session)?;
        let load = move |name: Arc<str>| {
            let (session, home) = (session.clone(), home.clone());
            async move { home.table(&session, &name).await }
        };
        Result::<_>::Ok(stream::iter(names).map(load).buffered(LOADS_AT_ONCE))
    };
    stream::once(tables)
        .try_flatten()
        .map_ok(move |table| table.map_or_else(|| stream::empty().boxed(), &rows))
        .try_flatten()
        .boxed()
}

/// The names that pass those of `filters` that look at nothing but `table_name`.
pub(super) fn allowed(
    mut names: Vec<Arc<str>>,
    filters: &[Expr],
    session: &Session,
) -> Result<Vec<Arc<str>>> {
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

fn stored_columns(table: Arc<TableSchema>) -> Rows {
    let by_name: Vec<_> = all_columns(&table).into_iter().map(|(_, column)| Some(column?.id)).collect();
    in_lots(by_name.into_iter().enumerate().map(move |(index, id)| {
        let column = id.and_then(|id| table.column_by_id(id));
        let (type_name, kind) = match column.map(|column| column.kind) {
            None => (TIME_TYPE.to_string(), "time"),
            // Tools written for InfluxDB tell tags from string fields by this name.
            Some(ColumnKind::Tag) => ("Dictionary(Int32, Utf8)".into(), "tag"),
            Some(kind) => (data_type(kind).to_string(), "field"),
        };
        let note = |note| table.note(note, Some(id?));
        column_row(
            [SCHEMA, &table.name, column.map_or(TIME, |column| column.name), &type_name],
            index,
            column.is_none(),
            [Some(kind), note(Note::Unit), note(Note::Description)],
        )
    }))
}

/// Makes rows only as they are asked for.
fn in_lots(rows: impl Iterator<Item = Row> + Send + 'static) -> Rows {
    stream::iter(rows).chunks(ROWS_AT_ONCE).map(Ok).boxed()
}

pub(super) fn column_row(
    [schema, table, name, data_type]: [&str; 4],
    index: usize,
    is_required: bool,
    extras: [Option<&str>; 3],
) -> Row {
    let [kind, unit, description] = extras.map(ScalarValue::from);
    let nullable = if is_required { "NO" } else { "YES" };
    let place = [CATALOG, schema, table, name].map(ScalarValue::from);
    place
        .into_iter()
        .chain([(index as u64).into(), nullable.into(), data_type.into(), kind, unit, description])
        .collect()
}
