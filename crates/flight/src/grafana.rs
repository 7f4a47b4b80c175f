//! Grafana reads numbers, booleans, text and times, and leaves a column of any other type empty.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use futures::StreamExt;
use tonic::metadata::MetadataMap;
use windlass_sql::Answer;
use windlass_sql::numeric::shown;

/// Grafana is the one client in use that adds no name of its own before that of Go's gRPC library.
pub(crate) fn is_asking(headers: &MetadataMap) -> bool {
    headers.get("user-agent").is_some_and(|agent| agent.as_bytes().starts_with(b"grpc-go/"))
}

fn readable(kind: &DataType) -> DataType {
    match kind {
        DataType::Date32 | DataType::Date64 => DataType::Timestamp(TimeUnit::Nanosecond, None),
        DataType::Duration(_) => DataType::Duration(TimeUnit::Nanosecond),
        DataType::Boolean | DataType::Timestamp(..) => kind.clone(),
        _ if kind.is_integer() => kind.clone(),
        _ if kind.is_numeric() => DataType::Float64,
        _ => DataType::Utf8,
    }
}

/// Dates become times, decimals floats, and the rest text.
pub(crate) fn simplify(answer: &mut Answer) {
    let fields =
        answer.schema.fields().iter().map(|it| Field::new(it.name(), readable(it.data_type()), true));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    if schema == answer.schema {
        return;
    }
    answer.schema = schema.clone();
    let convert = move |batch: windlass_sql::Result<RecordBatch>| {
        let columns = batch?.columns().iter().map(convert).collect::<Result<_, _>>()?;
        Ok(RecordBatch::try_new(schema.clone(), columns)?)
    };
    answer.batches =
        std::mem::replace(&mut answer.batches, futures::stream::empty().boxed()).map(convert).boxed();
}

fn convert(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let (kind, column) = (readable(column.data_type()), &shown(column));
    if kind != DataType::Utf8 || kind == *column.data_type() {
        return cast_with_options(column, &kind, &CastOptions { safe: false, ..CastOptions::default() });
    }
    let (values, nulls) = (ArrayFormatter::try_new(column, &FormatOptions::new())?, column.logical_nulls());
    let text =
        |row| nulls.as_ref().is_none_or(|it| it.is_valid(row)).then(|| values.value(row).try_to_string());
    Ok(Arc::new((0..column.len()).map(|row| text(row).transpose()).collect::<Result<StringArray, _>>()?))
}
