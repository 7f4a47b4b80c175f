//! Result formats. Each turns Arrow batches into bytes as they arrive, so memory does not follow the size
//! of the result.

mod collisions;
mod csv;
mod export;
mod lines;
mod parquet;
mod text;
mod time;

use std::mem::take;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use arrow::json;
use arrow::json::writer::{JsonArray, LineDelimited};
use bytes::Bytes;
use windlass_base::{HashMap, HashSet};

pub use self::collisions::Collisions;
use self::csv::Csv;
use self::export::Export;
pub use self::lines::Lines;
pub(crate) use self::parquet::parquet_of;
use self::text::Table;
pub(crate) use self::time::Clock;
use crate::{Answer, Error, Result};

/// A batch of more values than this is encoded on the compute pool. This many take about half a millisecond.
pub(crate) const INLINE_VALUES: usize = 10_000;
/// Aligning columns needs all their rows, so a long result is printed as several tables of about this size.
const TABLE_BYTES: usize = 4 << 20;

/// How a result is written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Format {
    /// An array of objects, with NULL keys left out.
    #[default]
    Json,
    /// One such object a line.
    JsonLines,
    Csv,
    /// CSV for opening in a spreadsheet: it is marked as UTF-8, and text that begins like a formula stays text.
    Spreadsheet,
    Parquet,
    LineProtocol,
    /// A table for people to read.
    Pretty,
}

impl Format {
    /// For a reader, which can tell by it whether a file has more quotes than it needs.
    pub fn needs_quotes_in_csv(text: &str, delimiter: u8) -> bool {
        csv::needs_quotes(text, delimiter)
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::JsonLines => "application/jsonl",
            Self::Csv => "text/csv",
            Self::Spreadsheet => "text/csv; charset=utf-8",
            Self::Parquet => "application/vnd.apache.parquet",
            Self::LineProtocol | Self::Pretty => "text/plain; charset=utf-8",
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
            "spreadsheet" => Ok(Self::Spreadsheet),
            "parquet" => Ok(Self::Parquet),
            "lp" => Ok(Self::LineProtocol),
            "pretty" | "table" => Ok(Self::Pretty),
            _ => Err(Error::Invalid(format!(
                "unknown format {name:?}: use json, jsonl, csv, spreadsheet, parquet, lp or pretty"
            ))),
        }
    }
}

/// Writes one result as text. The output is what [`push`](Self::push) and [`finish`](Self::finish) return, in order.
pub struct Encoder {
    schema: SchemaRef,
    state: State,
}

enum State {
    Json(json::ArrayWriter<Vec<u8>>),
    JsonLines(json::LineDelimitedWriter<Vec<u8>>),
    /// With the header, until that has been sent.
    Csv(Csv, Vec<u8>),
    Lines(Export),
    Pretty {
        waiting: Table,
        started: bool,
    },
}

impl Encoder {
    pub fn new(format: Format, answer: &Answer) -> Result<Self> {
        let schema = match format {
            Format::Json | Format::JsonLines => with_distinct_names(&answer.schema),
            _ => answer.schema.clone(),
        };
        let json = || json::WriterBuilder::new().with_encoder_factory(Arc::new(time::JsonTimes));
        let state = match format {
            Format::Json => State::Json(json().build::<_, JsonArray>(Vec::new())),
            Format::JsonLines => State::JsonLines(json().build::<_, LineDelimited>(Vec::new())),
            Format::Csv | Format::Spreadsheet => {
                let csv = Csv { for_spreadsheet: format == Format::Spreadsheet };
                State::Csv(csv, csv.header(&schema)?)
            }
            Format::LineProtocol => State::Lines(Export::new(answer)?),
            Format::Pretty => State::Pretty { waiting: Table::new(&schema), started: false },
            Format::Parquet => return Err(Error::Internal("Parquet is not text".into())),
        };
        Ok(Self { schema, state })
    }

    /// Adds rows, and returns the bytes that are ready, which may be none.
    pub fn push(&mut self, batch: &RecordBatch) -> Result<Bytes> {
        let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        let batch = &RecordBatch::try_new_with_options(self.schema.clone(), batch.columns().to_vec(), &rows)?;
        let ready = match &mut self.state {
            State::Json(writer) => {
                writer.write(batch)?;
                take(writer.get_mut())
            }
            State::JsonLines(writer) => {
                writer.write(batch)?;
                take(writer.get_mut())
            }
            State::Csv(csv, out) => {
                csv.rows(batch.columns(), out)?;
                take(out)
            }
            State::Lines(export) => export.rows(batch)?,
            State::Pretty { waiting, started } => {
                waiting.push(batch)?;
                if waiting.bytes() < TABLE_BYTES {
                    return Ok(Bytes::new());
                }
                *started = true;
                std::mem::replace(waiting, Table::new(&self.schema)).print()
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
            State::Csv(_, header) => header,
            State::Pretty { waiting, started } if !started || waiting.rows() > 0 => waiting.print(),
            State::Lines(export) => export.finish().map(|()| Vec::new())?,
            State::JsonLines(_) | State::Pretty { .. } => Vec::new(),
        };
        Ok(rest.into())
    }
}

/// The columns of a join can share a name. The second `kw` becomes `kw:1`, as it does in a subquery.
fn with_distinct_names(schema: &SchemaRef) -> SchemaRef {
    let all: HashSet<_> = schema.fields().iter().map(|field| field.name()).collect();
    if all.len() == schema.fields().len() {
        return schema.clone();
    }
    let mut copies: HashMap<&str, usize> = HashMap::default();
    let fields = schema.fields().iter().map(|field| {
        let (next, mut name) = (copies.entry(field.name()).or_default(), field.name().clone());
        while *next > 0 && all.contains(&name) {
            name = format!("{}:{next}", field.name());
            *next += 1;
        }
        *next = 1.max(*next);
        (**field).clone().with_name(name)
    });
    Arc::new(Schema::new_with_metadata(fields.collect::<Vec<_>>(), schema.metadata().clone()))
}
