//! Result formats. Each turns Arrow batches into bytes as they arrive, so memory does not follow the size
//! of the result.

mod time;

use std::mem::take;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::json::writer::{JsonArray, LineDelimited};
use arrow::util::pretty::pretty_format_batches_with_schema;
use arrow::{csv, json};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;

use crate::{Error, Result};

/// A Parquet row group is written out once it holds this much.
const ROW_GROUP_BYTES: usize = 16 << 20;
/// Aligning columns needs all their rows, so a long result is printed as several tables of about this size.
const TABLE_ROWS: usize = 10_000;

/// How a result is written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Format {
    /// An array of objects, with NULL keys left out.
    #[default]
    Json,
    /// One such object a line.
    JsonLines,
    Csv,
    Parquet,
    /// A table for people to read.
    Pretty,
}

impl Format {
    pub fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::JsonLines => "application/jsonl",
            Self::Csv => "text/csv",
            Self::Parquet => "application/vnd.apache.parquet",
            Self::Pretty => "text/plain; charset=utf-8",
        }
    }
}

impl FromStr for Format {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match name {
            "json" => Ok(Self::Json),
            "jsonl" | "json_lines" => Ok(Self::JsonLines),
            "csv" => Ok(Self::Csv),
            "parquet" => Ok(Self::Parquet),
            "pretty" | "table" => Ok(Self::Pretty),
            _ => Err(Error::Invalid(format!(
                "unknown format {name:?}: use json, jsonl, csv, parquet or pretty"
            ))),
        }
    }
}

/// Writes one result. The output is what [`push`](Self::push) and [`finish`](Self::finish) return, in order.
pub struct Encoder {
    schema: SchemaRef,
    state: State,
}

enum State {
    Json(json::ArrayWriter<Vec<u8>>),
    JsonLines(json::LineDelimitedWriter<Vec<u8>>),
    Csv { started: bool },
    Parquet(Box<ArrowWriter<Vec<u8>>>),
    Pretty { waiting: Vec<RecordBatch>, started: bool },
}

impl Encoder {
    pub fn new(format: Format, schema: SchemaRef) -> Result<Self> {
        let json = || json::WriterBuilder::new().with_encoder_factory(Arc::new(time::JsonTimes));
        let state = match format {
            Format::Json => State::Json(json().build::<_, JsonArray>(Vec::new())),
            Format::JsonLines => State::JsonLines(json().build::<_, LineDelimited>(Vec::new())),
            Format::Csv => State::Csv { started: false },
            Format::Pretty => State::Pretty { waiting: Vec::new(), started: false },
            Format::Parquet => {
                let options =
                    WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
                State::Parquet(Box::new(ArrowWriter::try_new(
                    Vec::new(),
                    schema.clone(),
                    Some(options.build()),
                )?))
            }
        };
        Ok(Self { schema, state })
    }

    /// Adds rows, and returns the bytes that are ready, which may be none.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<Bytes> {
        let ready = match &mut self.state {
            State::Json(writer) => {
                writer.write(batch)?;
                take(writer.get_mut())
            }
            State::JsonLines(writer) => {
                writer.write(batch)?;
                take(writer.get_mut())
            }
            State::Csv { started } => csv_rows(batch, !std::mem::replace(started, true))?,
            State::Parquet(writer) => {
                writer.write(batch)?;
                if writer.memory_size() >= ROW_GROUP_BYTES {
                    writer.flush()?;
                }
                take(writer.inner_mut())
            }
            State::Pretty { waiting, started } => {
                waiting.push(batch.clone());
                if waiting.iter().map(RecordBatch::num_rows).sum::<usize>() < TABLE_ROWS {
                    return Ok(Bytes::new());
                }
                *started = true;
                table(&self.schema, &take(waiting))?
            }
        };
        Ok(ready.into())
    }

    /// Returns the last bytes.
    pub fn finish(self) -> Result<Bytes> {
        let rest = match self.state {
            State::Json(mut writer) => {
                writer.finish()?;
                writer.into_inner()
            }
            State::Csv { started: false } => csv_rows(&RecordBatch::new_empty(self.schema), true)?,
            State::Parquet(writer) => writer.into_inner()?,
            State::Pretty { waiting, started } if !started || !waiting.is_empty() => {
                table(&self.schema, &waiting)?
            }
            State::JsonLines(_) | State::Csv { .. } | State::Pretty { .. } => Vec::new(),
        };
        Ok(rest.into())
    }
}

fn csv_rows(batch: &RecordBatch, header: bool) -> Result<Vec<u8>> {
    let mut writer = csv::WriterBuilder::new().with_header(header).build(Vec::new());
    writer.write(batch)?;
    Ok(writer.into_inner())
}

fn table(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<Vec<u8>> {
    Ok(format!("{}\n", pretty_format_batches_with_schema(schema.clone(), batches)?).into_bytes())
}

impl From<ParquetError> for Error {
    fn from(error: ParquetError) -> Self {
        Self::Invalid(format!("the result cannot be written as Parquet: {error}"))
    }
}
