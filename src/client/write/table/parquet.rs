//! The rows of a Parquet file, with the types that it gives their cells.

use std::fs::File;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int64Array, LargeBinaryArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::DateTime;
use indicatif::{ProgressBar, ProgressStyle};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder as Builder,
};
use parquet::basic::{LogicalType, Type};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescPtr;
use windlass_base::ColumnKind;

use super::convert::Converter;
use super::row::{Fate, Form, Row};
use super::{Header, Sheet, Visitor};

pub const MAGIC: &[u8] = b"PAR1";
const NANOS: i64 = 1_000_000_000;

pub struct Parquet {
    path: PathBuf,
    header: Header,
    pub schema: SchemaRef,
    pub has_int96: bool,
    stored: Vec<ColumnDescPtr>,
}

impl Parquet {
    pub fn open(path: &Path) -> Result<Self> {
        let builder = Builder::try_new(File::open(path)?)?;
        let (schema, stored) = (builder.schema().clone(), builder.parquet_schema().columns().to_vec());
        let kinds = schema.fields().iter().map(|field| {
            let values = plain(field.data_type());
            Ok(Some(match values {
                DataType::Boolean => ColumnKind::Boolean,
                _ if values.is_numeric() => ColumnKind::Float,
                _ if values.is_nested() => {
                    bail!("the column {} holds lists or structures, which no table can", field.name())
                }
                _ => ColumnKind::String,
            }))
        });
        let (names, kinds) = (
            schema.fields().iter().map(|field| field.name().clone()).collect(),
            kinds.collect::<Result<_>>()?,
        );
        let header = Header { names, kinds, has_semicolons: false, preamble: 0 };
        let has_int96 = stored.iter().any(|it| it.physical_type() == Type::INT96);
        Ok(Self { path: path.into(), header, schema, has_int96, stored })
    }

    /// Fails if a page has a wrong checksum, or cannot be decompressed.
    pub fn check_pages(&self) -> Result<()> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let check = |thread: usize| {
            let file = SerializedFileReader::new(File::open(&self.path)?)?;
            for group in (thread..file.num_row_groups()).step_by(threads) {
                let group = file.get_row_group(group)?;
                for column in 0..group.num_columns() {
                    group.get_column_page_reader(column)?.try_for_each(|page| page.map(drop))?;
                }
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let checks = Vec::from_iter((0..threads).map(|thread| scope.spawn(move || check(thread))));
            checks
                .into_iter()
                .try_for_each(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    /// Hands over each batch whole, or else row by row. The next is decoded meanwhile.
    pub fn feed(&self, converter: &mut Converter, progress: &ProgressBar) -> Result<()> {
        let (reader, mut row) =
            (self.begin(progress)?.with_batch_size(converter.batch_rows()).build()?, Row::default());
        std::thread::scope(|scope| {
            let (send, batches) = std::sync::mpsc::sync_channel(1);
            scope.spawn(move || reader.into_iter().try_for_each(|batch| send.send(batch)).is_ok());
            for batch in batches {
                let (batch, mut added) = (batch?, Ok(()));
                if converter.add_columns(&batch, row.line + 1)? {
                    row.line += batch.num_rows() as u64;
                } else {
                    _ = self.visit(&batch, &[], &mut row, &mut |row| {
                        added = converter.add(row);
                        if added.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                    })?;
                }
                added?;
                progress.set_position(row.line);
            }
            Ok(())
        })
    }

    fn begin(&self, progress: &ProgressBar) -> Result<Builder<File>> {
        let builder = Builder::try_new(File::open(&self.path)?)?;
        progress.reset();
        progress.set_length(builder.metadata().file_metadata().num_rows() as u64);
        progress
            .set_style(ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows, {eta} left")?);
        Ok(builder)
    }

    /// `row` is the one before the batch. `seconds` are some of its columns, by their positions, as [`Self::seconds`] has them.
    fn visit(
        &self,
        batch: &RecordBatch,
        seconds: &[(usize, ArrayRef)],
        row: &mut Row,
        visit: Visitor,
    ) -> Result<ControlFlow<()>> {
        let (options, mut text, mut columns) = (FormatOptions::new(), String::new(), Vec::new());
        for (at, array) in batch.columns().iter().enumerate() {
            let is_uuid = self.stored[at].logical_type_ref() == Some(&LogicalType::Uuid);
            let values = Values::of(array, seconds.iter().find(|it| it.0 == at).map(|it| &it.1), is_uuid)?;
            columns.push((array.logical_nulls(), values, ArrayFormatter::try_new(array, &options)?));
        }
        Ok((0..batch.num_rows()).try_for_each(|at| {
            row.begin(row.line + 1);
            for ((nulls, values, formatter), name) in columns.iter().zip(&self.header.names) {
                text.clear();
                let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(at));
                let form = if is_null { Ok(Form::Null) } else { values.get(at, formatter, &mut text) };
                if let Err(error) = &form {
                    row.fate = Fate::Bad(format!("in the column {name}: {error}").into());
                }
                row.push(&text, form.unwrap_or(Form::Null));
            }
            visit(row)
        }))
    }

    /// Reads these columns of INT96 times as seconds. As nanoseconds they wrap around outside the years 1677 to 2262.
    fn seconds(&self, schema: &Schema, columns: &[usize]) -> Result<ParquetRecordBatchReader> {
        let mut fields: Vec<Field> = schema.fields().iter().map(|field| (**field).clone()).collect();
        columns.iter().for_each(|&at| fields[at].set_data_type(DataType::Timestamp(TimeUnit::Second, None)));
        let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
        let builder = Builder::try_new_with_options(File::open(&self.path)?, options)?;
        let wanted = ProjectionMask::leaves(builder.parquet_schema(), columns.iter().copied());
        Ok(builder.with_projection(wanted).build()?)
    }
}

impl Sheet for Parquet {
    fn header(&self) -> &Header {
        &self.header
    }

    /// A row's line is its number, from 1.
    fn rows(&self, progress: &ProgressBar, visit: Visitor) -> Result<()> {
        let may_wrap = |&at: &usize| {
            self.stored[at].physical_type() == Type::INT96
                && matches!(self.schema.field(at).data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _))
        };
        let (wrapping, mut row) = (Vec::from_iter((0..self.stored.len()).filter(may_wrap)), Row::default());
        let mut seconds =
            (!wrapping.is_empty()).then(|| self.seconds(&self.schema, &wrapping)).transpose()?;
        for batch in self.begin(progress)?.build()? {
            let (batch, seconds) = (batch?, seconds.as_mut().and_then(Iterator::next).transpose()?);
            let seconds = wrapping.iter().copied().zip(seconds.iter().flat_map(|it| it.columns().to_vec()));
            if self.visit(&batch, &Vec::from_iter(seconds), &mut row, visit)?.is_break() {
                break;
            }
            progress.set_position(row.line);
        }
        Ok(())
    }
}

fn plain(kind: &DataType) -> &DataType {
    if let DataType::Dictionary(_, values) = kind { values } else { kind }
}

/// One column of a batch.
enum Values {
    /// Arrow prints them exactly.
    Printed(Form),
    Floats(Float64Array),
    /// Text that is not marked as such, as Hive and Impala write it.
    Bytes(LargeBinaryArray),
    Int96 {
        seconds: Int64Array,
        wrapped_nanos: Int64Array,
    },
}

impl Values {
    fn of(array: &ArrayRef, seconds: Option<&ArrayRef>, is_uuid: bool) -> Result<Self> {
        let integers = |array: &ArrayRef| anyhow::Ok(cast(array, &DataType::Int64)?.as_primitive().clone());
        if let Some(seconds) = seconds {
            return Ok(Self::Int96 { seconds: integers(seconds)?, wrapped_nanos: integers(array)? });
        }
        Ok(match plain(array.data_type()) {
            kind if kind.is_floating() => {
                Self::Floats(cast(array, &DataType::Float64)?.as_primitive().clone())
            }
            kind if kind.is_numeric() => Self::Printed(Form::Exact),
            DataType::Binary
            | DataType::LargeBinary
            | DataType::BinaryView
            | DataType::FixedSizeBinary(_)
                if !is_uuid =>
            {
                Self::Bytes(cast(array, &DataType::LargeBinary)?.as_binary().clone())
            }
            _ => Self::Printed(Form::Text),
        })
    }

    /// Appends what the value is as a tag or a string, and gives what it is otherwise.
    fn get(&self, at: usize, formatter: &ArrayFormatter, text: &mut String) -> Result<Form> {
        match self {
            Self::Bytes(bytes) => {
                *text += str::from_utf8(bytes.value(at)).context("its bytes are not UTF-8 text")?
            }
            Self::Int96 { seconds, wrapped_nanos } if seconds.value(at).abs() >= i64::MAX / NANOS => {
                let nanos = wrapped_nanos.value(at).wrapping_sub(seconds.value(at).wrapping_mul(NANOS));
                let time = u32::try_from(nanos)
                    .ok()
                    .and_then(|nanos| DateTime::from_timestamp(seconds.value(at), nanos));
                *text += &format!("{:?}", time.context("the time is in no calendar")?.naive_utc());
            }
            _ => formatter.value(at).write(text)?,
        }
        Ok(match self {
            Self::Printed(form) => *form,
            Self::Floats(floats) => Form::Float(floats.value(at)),
            Self::Bytes(_) | Self::Int96 { .. } => Form::Text,
        })
    }
}
