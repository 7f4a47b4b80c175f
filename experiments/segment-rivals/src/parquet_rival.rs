//! A Parquet file for each table: decimals as scaled integers, delta encoding, zstd and a page index.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelection,
};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::Stored;
use crate::data::{Table, example};
use windlass_load::data::Value;

const PAGE_ROWS: usize = 4096;

pub struct Files<'a> {
    tables: &'a [Table],
    /// With the footer decoded on first use, and then cached.
    files: Vec<(Bytes, std::cell::OnceCell<ArrowReaderMetadata>)>,
}

fn field(values: &[Option<Value>]) -> (ArrayRef, Option<Encoding>) {
    fn collect<T, A: FromIterator<Option<T>>>(
        values: &[Option<Value>],
        get: impl Fn(Value) -> Option<T>,
    ) -> Arc<A> {
        Arc::new(values.iter().map(|value| value.and_then(&get)).collect())
    }
    match example(values) {
        Value::Float(_) => {
            (collect::<_, Float64Array>(values, Value::number), Some(Encoding::BYTE_STREAM_SPLIT))
        }
        Value::Boolean(_) => {
            (collect::<_, BooleanArray>(values, |value| Some(value == Value::Boolean(true))), None)
        }
        Value::Text(_) => (
            collect::<_, StringArray>(
                values,
                |value| if let Value::Text(text) = value { Some(text) } else { None },
            ),
            None,
        ),
        _ => {
            let digits = |value| {
                if let Value::Decimal { digits, .. } | Value::Integer(digits) = value {
                    Some(digits)
                } else {
                    None
                }
            };
            (collect::<_, Int64Array>(values, digits), Some(Encoding::DELTA_BINARY_PACKED))
        }
    }
}

fn file(table: &Table) -> Bytes {
    let mut columns: Vec<_> = table.fields.iter().map(|values| field(values)).collect();
    columns.push((Arc::new(Int64Array::from(table.times.clone())), Some(Encoding::DELTA_BINARY_PACKED)));
    for tag in 0..table.devices[0].tags.len() {
        let values =
            table.devices.iter().flat_map(|device| device.rows.clone().map(move |_| &device.tags[tag]));
        columns.push((Arc::new(StringArray::from_iter_values(values.collect::<Vec<_>>())), None));
    }
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_statistics_enabled(EnabledStatistics::Page)
        .set_max_row_group_row_count(None)
        .set_data_page_row_count_limit(PAGE_ROWS);
    for (id, (_, encoding)) in columns.iter().enumerate() {
        if let Some(encoding) = *encoding {
            properties = properties.set_column_dictionary_enabled(id.to_string().into(), false);
            properties = properties.set_column_encoding(id.to_string().into(), encoding);
        }
    }
    let batch = RecordBatch::try_from_iter(
        columns.into_iter().enumerate().map(|(id, column)| (id.to_string(), column.0)),
    )
    .unwrap();
    let options =
        ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let mut writer = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap().into()
}

pub fn write(tables: &[Table]) -> Files<'_> {
    Files { tables, files: tables.iter().map(|table| (file(table), Default::default())).collect() }
}

impl Files<'_> {
    fn read(
        &self,
        table: usize,
        rows: std::ops::Range<usize>,
        fields: usize,
    ) -> impl Iterator<Item = RecordBatch> {
        let (bytes, footer) = &self.files[table];
        let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Required);
        let footer = footer.get_or_init(|| ArrowReaderMetadata::load(bytes, options).unwrap());
        let times = self.tables[table].fields.len();
        ParquetRecordBatchReaderBuilder::new_with_metadata(bytes.clone(), footer.clone())
            .with_projection(ProjectionMask::leaves(footer.parquet_schema(), (0..fields).chain([times])))
            .with_row_selection(RowSelection::from_consecutive_ranges(
                [rows].into_iter(),
                self.tables[table].times.len(),
            ))
            .with_batch_size(8192)
            .build()
            .unwrap()
            .map(Result::unwrap)
    }
}

impl Stored for Files<'_> {
    fn bytes(&self) -> usize {
        self.files.iter().map(|file| file.0.len()).sum()
    }

    fn sum(&self, table: usize, device: Option<usize>) -> f64 {
        let sum =
            |batch: RecordBatch| batch.column(0).as_primitive::<Int64Type>().values().iter().sum::<i64>();
        self.read(table, self.tables[table].rows(device), 1).map(sum).sum::<i64>() as f64
            / self.tables[table].divisor()
    }

    fn latest(&self, table: usize, device: usize) {
        let end = self.tables[table].devices[device].rows.end;
        assert_eq!(self.read(table, end - 1..end, self.tables[table].fields.len()).count(), 1);
    }
}
