//! Rows as InfluxDB 1's JSON: `{"results":[{"statement_id":0,"series":[{"name","tags","columns","values"}]}]}`.

use std::mem::take;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type, Schema, TimestampNanosecondType};
use arrow::json::writer::{EncoderOptions, make_encoder};
use futures::TryStreamExt;
use serde_json::{Map, Value, json};
use windlass_base::Env;
use windlass_sql::{Answer, Error, Result};

use crate::invalid;
use crate::lexer::unit_nanos;

/// The answer is built in memory, because an error must be able to take a statement's place.
const MAX_BODY_BYTES: usize = 32 << 20;

/// How times are written: as RFC 3339 text by default, or as a count of some unit since 1970.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Epoch(Option<i64>);

impl FromStr for Epoch {
    type Err = Error;

    fn from_str(unit: &str) -> Result<Self> {
        match unit {
            "" | "rfc3339" => Ok(Self(None)),
            "n" => Ok(Self(Some(1))),
            "us" => Ok(Self(Some(1_000))),
            _ => unit_nanos(unit)
                .map(|nanos| Self(Some(nanos)))
                .ok_or_else(|| invalid(format!("unknown epoch {unit:?}"))),
        }
    }
}

#[derive(Default)]
pub(crate) struct Results {
    epoch: Epoch,
    body: Vec<u8>,
    statements: usize,
    /// Where the current statement's series begin in `body`.
    start: usize,
    /// The name and tags of the series being written, if the statement has one yet.
    series: Option<Vec<String>>,
}

impl Results {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, body: b"{\"results\":[".to_vec(), ..Self::default() }
    }

    pub fn begin_statement(&mut self) {
        let comma = if self.statements > 0 { "," } else { "" };
        self.body.extend(format!("{comma}{{\"statement_id\":{}", self.statements).bytes());
        (self.statements, self.start) = (self.statements + 1, self.body.len());
    }

    pub fn end_statement(&mut self, error: Option<&str>) {
        if self.series.take().is_some() {
            self.body.extend(b"]}]");
        }
        if let Some(error) = error {
            self.body.truncate(self.start);
            self.body.extend(format!(",\"error\":{}", Value::from(error)).bytes());
        }
        self.body.push(b'}');
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.body.extend(b"]}\n");
        self.body
    }

    /// Adds rows that are sorted by series, and whose first `1 + tags` columns name it.
    pub async fn add(&mut self, env: &Env, mut answer: Answer, tags: usize) -> Result<()> {
        while let Some(batch) = answer.batches.try_next().await? {
            let (mut results, memory) = (take(self), answer.memory.clone());
            let written;
            (written, *self) =
                env.compute(move || (memory.run(|| results.write(&batch, 1 + tags)), results)).await;
            written??;
        }
        Ok(())
    }

    fn write(&mut self, batch: &RecordBatch, keys: usize) -> Result<()> {
        let names: Vec<_> = batch.columns()[..keys].iter().map(|column| column.as_string::<i32>()).collect();
        let columns: Vec<_> = batch.columns()[keys..].iter().map(|column| self.times(column)).collect();
        let (fields, options) = (&batch.schema_ref().fields()[keys..], EncoderOptions::default());
        let encoders =
            fields.iter().zip(&columns).map(|(field, column)| make_encoder(field, column, &options));
        let mut encoders = encoders.collect::<Result<Vec<_>, _>>()?;
        for row in 0..batch.num_rows() {
            let key = || {
                names
                    .iter()
                    .map(|name| if arrow::array::Array::is_valid(name, row) { name.value(row) } else { "" })
            };
            match self.series.as_ref().is_some_and(|series| series.iter().eq(key())) {
                true => self.body.push(b','),
                false => self.begin_series(key().map(str::to_owned).collect(), batch.schema_ref()),
            }
            for (index, encoder) in encoders.iter_mut().enumerate() {
                self.body.push(if index == 0 { b'[' } else { b',' });
                if encoder.is_null(row) {
                    self.body.extend(b"null")
                } else {
                    encoder.encode(row, &mut self.body)
                }
            }
            self.body.push(b']');
            if self.body.len() > MAX_BODY_BYTES {
                return Err(invalid(format!(
                    "the result is over {} MiB: narrow it, or use SQL",
                    MAX_BODY_BYTES >> 20
                )));
            }
        }
        Ok(())
    }

    fn begin_series(&mut self, key: Vec<String>, schema: &Schema) {
        let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        let tags: Map<_, _> =
            names.iter().zip(&key).skip(1).map(|(name, value)| (name.to_string(), json!(value))).collect();
        let name = if key[0].is_empty() { String::new() } else { format!("\"name\":{},", json!(key[0])) };
        let tags = if tags.is_empty() { String::new() } else { format!("\"tags\":{},", json!(tags)) };
        let columns = json!(names[key.len()..]);
        let before = if self.series.replace(key).is_some() { "]}," } else { ",\"series\":[" };
        self.body.extend(format!("{before}{{{name}{tags}\"columns\":{columns},\"values\":[").bytes());
    }

    /// A column of times in the form that was asked for; any other column as it is.
    fn times(&self, column: &ArrayRef) -> ArrayRef {
        match (column.data_type(), self.epoch.0) {
            (DataType::Timestamp(..), Some(unit)) => Arc::new(
                column.as_primitive::<TimestampNanosecondType>().unary::<_, Int64Type>(|time| time / unit),
            ),
            (DataType::Timestamp(_, None), None) => {
                Arc::new(column.as_primitive::<TimestampNanosecondType>().clone().with_timezone_utc())
            }
            _ => column.clone(),
        }
    }
}
