//! The column metadata by which InfluxDB's clients tell tags from fields when they turn rows into points.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use windlass_base::ColumnKind;
use windlass_sql::Answer;

const KEY: &str = "iox::column::type";

pub(crate) fn labelled(answer: &Answer) -> SchemaRef {
    let label = |column: &FieldRef| {
        let kind = match answer.kind_of(column) {
            Some(ColumnKind::Tag) => "tag",
            Some(ColumnKind::Float) => "field::float",
            Some(ColumnKind::Integer) => "field::integer",
            Some(ColumnKind::Unsigned) => "field::uinteger",
            Some(ColumnKind::Boolean) => "field::boolean",
            Some(ColumnKind::String) => "field::string",
            None if column.name() == "time" && matches!(column.data_type(), DataType::Timestamp(..)) => {
                "timestamp"
            }
            None => return column.clone(),
        };
        let metadata = HashMap::from([(KEY.to_owned(), format!("iox::column_type::{kind}"))]);
        Arc::new(Field::clone(column).with_metadata(metadata))
    };
    Arc::new(Schema::new(answer.schema.fields().iter().map(label).collect::<Vec<_>>()))
}
