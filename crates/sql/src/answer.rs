//! A query's result.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, SchemaRef};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::{ColumnKind, Env};
use windlass_catalog::TableSchema;
use windlass_quota::Quota;

use crate::guard::bytes;
use crate::table::data_type;
use crate::{Encoder, Format, Result};

/// A batch of more values than this is encoded on the compute pool. This many take about half a millisecond.
const INLINE_VALUES: usize = 10_000;
/// A result is held back up to this size, so that it can be sent with its length, or fail with a status.
const WHOLE_BYTES: usize = 256 << 10;

pub(crate) type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Rows that are computed as they are read. Dropping them cancels the query.
pub struct Answer {
    /// Every column is nullable, text is `Utf8`, and timestamps are in nanoseconds.
    pub schema: SchemaRef,
    /// The rows are complete only if this ends without an error.
    pub batches: BoxStream<'static, Result<RecordBatch>>,
    /// What encoding the rows is charged to, so that a result that nobody reads is counted too.
    pub memory: Quota,
    pub(crate) tables: Vec<Arc<TableSchema>>,
    pub(crate) env: Env,
}

/// A query that has all that it needs from the cluster's catalog.
pub enum Begun {
    Rows(Answer),
    /// It was small, and is complete in the format that was asked for.
    Encoded(Bytes),
}

/// An encoded result.
pub enum Body {
    Whole(Bytes),
    /// On an error the response must be broken off, so that the client cannot take it for complete.
    Stream(BoxStream<'static, Result<Bytes>>),
}

impl Answer {
    /// Encodes the rows. An error that comes early, as nearly all do, is returned here.
    pub async fn encode(self, format: Format) -> Result<Body> {
        let start = (Some(Encoder::new(format, &self)?), self.batches, self.env, self.memory.clone());
        let mut chunks = Box::pin(stream::try_unfold(start, async |(encoder, mut batches, env, memory)| {
            let Some(mut encoder) = encoder else { return Ok(None) };
            let (encoder, chunk) = match batches.try_next().await? {
                None => (None, memory.run(|| encoder.finish())),
                Some(batch) => {
                    let is_small = batch.num_rows() * batch.num_columns() <= INLINE_VALUES;
                    let memory = memory.clone();
                    let encode = move || (memory.run(|| encoder.push(&batch)), encoder);
                    let (chunk, encoder) = if is_small { encode() } else { env.compute(encode).await };
                    (Some(encoder), chunk)
                }
            };
            Result::<_>::Ok(Some((chunk??, (encoder, batches, env, memory))))
        }));
        let mut head = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            if head.len() + chunk.len() > WHOLE_BYTES {
                let all = stream::iter([Ok(head.into()), Ok(chunk)]).chain(chunks);
                return Ok(Body::Stream(
                    all.try_filter(|chunk| std::future::ready(!chunk.is_empty())).boxed(),
                ));
            }
            self.memory.run(|| head.extend_from_slice(&chunk))?;
        }
        Ok(Body::Whole(head.into()))
    }

    /// Computes the first rows, about as many as [`Self::encode`] would, so that an early error is returned here.
    pub async fn hold_back(&mut self) -> Result<()> {
        let (mut head, mut held) = (Vec::new(), 0);
        while held <= WHOLE_BYTES
            && let Some(batch) = self.batches.try_next().await?
        {
            held += batch.num_rows() + batch.columns().iter().map(|column| bytes(column)).sum::<usize>();
            head.push(Ok(batch));
        }
        let rest = std::mem::replace(&mut self.batches, stream::empty().boxed());
        let rest = stream::iter((held > WHOLE_BYTES).then_some(rest)).flatten();
        self.batches = stream::iter(head).chain(rest).boxed();
        Ok(())
    }

    /// The kind of the stored column that has this result column's name and type, if the query read one.
    pub fn kind_of(&self, column: &Field) -> Option<ColumnKind> {
        let mut kinds = self.tables.iter().filter_map(|table| Some(table.column(column.name())?.kind));
        kinds.find(|&kind| data_type(kind) == *column.data_type())
    }

    /// Reads all the rows into memory.
    pub async fn collect(self) -> Result<RecordBatch> {
        let batches: Vec<_> = self.batches.try_collect().await?;
        Ok(arrow::compute::concat_batches(&self.schema, &batches)?)
    }
}
