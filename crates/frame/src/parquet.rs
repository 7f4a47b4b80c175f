//! A Parquet file that arrives as a body.

use std::fmt::Display;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit, TimestampSecondType};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder as Builder,
};
use parquet::arrow::{ArrowStringType, ProjectionMask};
use parquet::basic::Type;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::SchemaDescriptor;
use windlass_line::{MAX_LINE_COLUMNS, SyntaxError};

use crate::{Decoder, Error, Result, invalid};

pub(crate) const MAGIC: &[u8] = b"PAR1";
/// Of a batch, counting every column.
const BATCH_VALUES: usize = 128 << 10;
/// The library reads a schema by recursion, as deep as that has elements.
const STACK_BYTES_PER_ELEMENT: usize = 8 << 10;

pub(crate) struct Parquet {
    file: Vec<u8>,
    max_bytes: usize,
    reader: Option<ParquetRecordBatchReader>,
    /// Of its INT96 times, as seconds. As nanoseconds they wrap around outside the years 1677 to 2262.
    seconds: Option<ParquetRecordBatchReader>,
}

impl Parquet {
    pub fn new(max_bytes: usize) -> Self {
        Self { file: Vec::new(), max_bytes, reader: None, seconds: None }
    }

    fn open(&mut self) -> Result<()> {
        let file = Bytes::from(std::mem::take(&mut self.file).into_boxed_slice());
        let schema = flat_schema(&file)?;
        let (options, rows) = (
            ArrowReaderOptions::new().with_parquet_schema(schema.clone()),
            BATCH_VALUES / (schema.num_columns() + 1),
        );
        let begin = |options| {
            Ok(Builder::try_new_with_options(file.clone(), options).map_err(damaged)?.with_batch_size(rows))
        };
        let builder = begin(options.clone().with_arrow_string_type(Some(ArrowStringType::Utf8View)))?;
        let wrapping = Vec::from_iter(
            (0..schema.num_columns()).filter(|&at| schema.column(at).physical_type() == Type::INT96),
        );
        if !wrapping.is_empty() {
            let mut fields = Vec::from_iter(builder.schema().fields().iter().map(|it| Field::clone(it)));
            wrapping
                .iter()
                .for_each(|&at| fields[at].set_data_type(DataType::Timestamp(TimeUnit::Second, None)));
            let seconds = begin(options.with_schema(Arc::new(Schema::new(fields))))?;
            self.seconds = Some(
                seconds
                    .with_projection(ProjectionMask::leaves(&schema, wrapping))
                    .build()
                    .map_err(damaged)?,
            );
        }
        self.reader = Some(builder.build().map_err(damaged)?);
        Ok(())
    }
}

impl Decoder for Parquet {
    fn push(&mut self, bytes: Option<&[u8]>) -> Result<()> {
        match bytes {
            Some(bytes) if self.file.len() + bytes.len() > self.max_bytes => {
                return Err(Error::TooLarge(format!(
                    "a Parquet body may have {} MiB: load a larger file with `windlass write`, or send an Arrow stream",
                    self.max_bytes >> 20
                )));
            }
            Some(bytes) => self.file.extend_from_slice(bytes),
            None => self.open()?,
        }
        Ok(())
    }

    fn next(&mut self) -> Result<Option<RecordBatch>> {
        let next = |reader: &mut Option<ParquetRecordBatchReader>| {
            reader.as_mut().and_then(Iterator::next).transpose().map_err(damaged)
        };
        for seconds in next(&mut self.seconds)?.iter().flat_map(RecordBatch::columns) {
            let mut seconds = seconds.as_primitive::<TimestampSecondType>().iter().flatten();
            if seconds.any(|it| it.unsigned_abs() >= (i64::MAX / 1_000_000_000) as u64) {
                return invalid(SyntaxError::TimestampOutOfRange.to_string());
            }
        }
        next(&mut self.reader)
    }
}

fn damaged(why: impl Display) -> Error {
    Error::Invalid(format!("the Parquet file is damaged or cut short: {:.300}", why.to_string()))
}

/// Reads the schema alone, on a stack that its depth cannot overflow.
fn flat_schema(file: &[u8]) -> Result<Arc<SchemaDescriptor>> {
    let (footer, elements) = footer(file).ok_or_else(|| damaged("it does not end with a footer"))?;
    if elements > MAX_LINE_COLUMNS + 2 {
        return invalid(SyntaxError::TooManyColumns.to_string());
    }
    stacker::grow((elements + 32) * STACK_BYTES_PER_ELEMENT, || {
        let schema = ParquetMetaDataReader::decode_schema(footer).map_err(damaged)?;
        match schema.root_schema().get_fields().iter().find(|it| it.is_group()) {
            Some(group) => invalid(format!(
                "column '{:.200}' holds lists or structures, which no field can",
                group.name()
            )),
            None => Ok(schema),
        }
    })
}

/// With the count of its schema's elements. In Thrift, it begins with a version of one byte and then that list.
fn footer(file: &[u8]) -> Option<(&[u8], usize)> {
    let (rest, length) = file.strip_suffix(MAGIC)?.split_last_chunk()?;
    let footer = rest.get(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..)?;
    let elements = match *footer.strip_prefix(&[0x15])? {
        [..0x80, 0x19, short @ ..0xf0, ..] => usize::from(short >> 4),
        [..0x80, 0x19, _, count @ ..0x80, ..] => count.into(),
        [..0x80, 0x19, _, low, high @ ..0x80, ..] => usize::from(low & 0x7f) | usize::from(high) << 7,
        [..0x80, 0x19, ..] => usize::MAX,
        _ => return None,
    };
    Some((footer, elements))
}
