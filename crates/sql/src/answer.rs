//! A query's result.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, SchemaRef};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_quota::Quota;

use crate::encode::{INLINE_VALUES, parquet_of};
use crate::engine::Shared;
use crate::guard::bytes;
use crate::table::data_type;
use crate::{Encoder, Format, Result};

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
    pub(crate) engine: Arc<Shared>,
}

/// A query that has all that it needs from the cluster's catalog.
pub enum Begun {
    Rows(Answer),
    /// It was small, and is complete in the format that was asked for.
    Encoded(Bytes),
}

impl Begun {
    /// For a query whose caller named no format.
    pub(crate) fn into_rows(self) -> Answer {
        match self {
            Self::Rows(answer) => answer,
            Self::Encoded(_) => unreachable!("no format was named"),
        }
    }
}

/// An encoded result.
pub enum Body {
    Whole(Bytes),
    /// On an error the response must be broken off, so that the client cannot take it for complete.
    Stream(BoxStream<'static, Result<Bytes>>),
}

/// `rows` as slices whose values take at most `max_bytes`, unless one row alone does.
pub fn in_pieces(rows: RecordBatch, max_bytes: usize) -> impl Iterator<Item = RecordBatch> {
    let mut left = vec![rows];
    std::iter::from_fn(move || {
        let mut piece = left.pop()?;
        while piece.num_rows() > 1 && piece.columns().iter().map(|it| bytes(it)).sum::<usize>() > max_bytes {
            let half = piece.num_rows() / 2;
            left.push(piece.slice(half, piece.num_rows() - half));
            piece = piece.slice(0, half);
        }
        Some(piece)
    })
}

impl Answer {
    /// Encodes the rows. An error that comes early, as nearly all do, is returned here.
    pub async fn encode(self, format: Format) -> Result<Body> {
        let memory = self.memory.clone();
        let mut chunks = if format == Format::Parquet { parquet_of(self).await? } else { self.text(format)? };
        let mut head = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            if head.len() + chunk.len() > WHOLE_BYTES {
                let all = stream::iter([Ok(head.into()), Ok(chunk)]).chain(chunks);
                return Ok(Body::Stream(
                    all.try_filter(|chunk| std::future::ready(!chunk.is_empty())).boxed(),
                ));
            }
            if let Err(exceeded) = memory.run(|| head.extend_from_slice(&chunk)) {
                chunks.try_next().await?;
                return Err(exceeded.into());
            }
        }
        Ok(Body::Whole(head.into()))
    }

    fn text(self, format: Format) -> Result<BoxStream<'static, Result<Bytes>>> {
        let start = (Some(Encoder::new(format, &self)?), self.batches, self.engine.env.clone(), self.memory);
        Ok(stream::try_unfold(start, move |(encoder, mut batches, env, memory)| async move {
            let Some(mut encoder) = encoder else { return Ok(None) };
            let Some(batch) = batches.try_next().await? else {
                let quota = memory.clone();
                let finish = move || quota.run(|| encoder.finish());
                // Lines may have files to merge.
                let rest = if format == Format::LineProtocol { env.compute(finish).await } else { finish() };
                return Ok(Some((rest??, (None, batches, env, memory))));
            };
            let (is_small, quota) = (batch.num_rows() * batch.num_columns() <= INLINE_VALUES, memory.clone());
            let encode = move || (quota.run(|| encoder.push(&batch)), encoder);
            let (chunk, encoder) = if is_small { encode() } else { env.compute(encode).await };
            if chunk.is_err() {
                // The rows end in the same refusal, once the query's tasks have freed their memory.
                while let Some(Ok(_)) = batches.next().await {}
            }
            Result::<_>::Ok(Some((chunk??, (Some(encoder), batches, env, memory))))
        })
        .boxed())
    }

    /// Computes the first rows, about as many as [`Self::encode`] would, so that an early error is returned here.
    pub async fn hold_back(&mut self) -> Result<()> {
        self.first_rows().await.map(drop)
    }

    /// The rows that [`Self::hold_back`] computes. They stay in `batches`.
    pub(crate) async fn first_rows(&mut self) -> Result<Vec<RecordBatch>> {
        let head;
        (head, self.batches) =
            held_back(std::mem::replace(&mut self.batches, stream::empty().boxed())).await?;
        Ok(head)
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

/// It keeps `batches` even once they have ended. Dropping them abandons the memory on which the rows are yet to be encoded.
async fn held_back(batches: Batches) -> Result<(Vec<RecordBatch>, Batches)> {
    let (mut rest, mut head, mut held) = (batches.fuse(), Vec::new(), 0);
    while held <= WHOLE_BYTES
        && let Some(batch) = rest.try_next().await?
    {
        held += batch.num_rows() + batch.columns().iter().map(|column| bytes(column)).sum::<usize>();
        head.push(batch);
    }
    Ok((head.clone(), stream::iter(head).map(Ok).chain(rest).boxed()))
}

#[tokio::test]
async fn a_query_is_wanted_until_its_held_rows_are_dropped() {
    let (wanted, row) = (Arc::new(()), RecordBatch::new_empty(crate::count_schema()));
    let watched = Arc::downgrade(&wanted);
    let (_, mut rows) =
        held_back(stream::iter([Ok(row)]).inspect(move |_| drop(wanted.clone())).boxed()).await.unwrap();
    assert_eq!(rows.by_ref().count().await, 1);
    assert_eq!(watched.strong_count(), 1);
    drop(rows);
    assert_eq!(watched.strong_count(), 0);
}
