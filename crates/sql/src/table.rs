//! How a catalog table looks from SQL.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;

use crate::parse::Survey;

/// The name of the column that every table has.
pub(crate) const TIME: &str = "time";
pub(crate) const TIME_TYPE: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);
/// The catalog and schema that hold a database's tables. Grafana's editor asks for this schema by name.
pub const CATALOG: &str = "public";
pub const SCHEMA: &str = "iox";
/// PostgreSQL's name for that schema.
pub(crate) const PUBLIC: &str = "public";

/// Among the metadata of a table's columns, if an `INSERT` without a list matches them by name and not by place.
pub const FILLED_BY_NAME: &str = "filled by name";

/// Whether a schema is that of a database's own tables and views.
pub fn is_plain_schema(name: &str) -> bool {
    [SCHEMA, PUBLIC].contains(&name)
}

/// Tags are plain strings, not dictionaries, because that is all that some clients can read.
pub fn data_type(kind: ColumnKind) -> DataType {
    match kind {
        ColumnKind::Tag | ColumnKind::String => DataType::Utf8,
        ColumnKind::Float => DataType::Float64,
        ColumnKind::Integer => DataType::Int64,
        ColumnKind::Unsigned => DataType::UInt64,
        ColumnKind::Boolean => DataType::Boolean,
    }
}

/// The columns that `*` stands for, in its order, which is by name. Time has no kind.
pub(crate) fn all_columns(table: &TableSchema) -> Vec<(&str, Option<windlass_scan::Column>)> {
    let columns = table.columns().map(|c| (c.name, Some(windlass_scan::Column { id: c.id, kind: c.kind })));
    let mut columns: Vec<_> = columns.chain([(TIME, None)]).collect();
    // Most senders list their fields by name, and this sort makes use of such runs.
    columns.sort_by_key(|(name, _)| *name);
    columns
}

fn field(name: &str, kind: Option<ColumnKind>) -> Field {
    Field::new(name, kind.map_or(TIME_TYPE, data_type), kind.is_some())
}

/// Every column of a table.
pub fn full_schema(table: &TableSchema) -> SchemaRef {
    let fields = all_columns(table).into_iter().map(|(name, column)| field(name, column.map(|c| c.kind)));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Time, and the columns of a table that a statement names.
pub(crate) fn named_schema(table: &TableSchema, survey: &Survey) -> SchemaRef {
    let named =
        survey.words.iter().filter_map(|word| table.column(word)).map(|c| field(c.name, Some(c.kind)));
    Arc::new(Schema::new(named.chain([field(TIME, None)]).collect::<Vec<_>>()))
}
