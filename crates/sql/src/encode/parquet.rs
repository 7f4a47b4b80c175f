//! Parquet. Encoding a value costs several times as much as reading it, so the columns are encoded side by side, while the
//! next rows are read.

use std::mem::take;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;
use futures::future::{join, join_all};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::ColumnPath;
use windlass_base::Env;
use windlass_quota::Quota;

use super::{INLINE_VALUES, with_distinct_names};
use crate::answer::Batches;
use crate::guard::bytes;
use crate::{Answer, Error, Result};

/// A row group is written out once it holds this much, or this many rows. The footer keeps a record of each of its columns
/// until the end, so a wide one may hold so much for each, up to the query's memory over the last.
const ROW_GROUP_BYTES: usize = 16 << 20;
const COLUMN_CHUNK_BYTES: usize = 128 << 10;
const ROW_GROUP_SHARE: usize = 4;
/// With more columns than this, empty dictionaries would take much of a row group.
const NARROW: usize = 64;
const ROW_GROUP_ROWS: usize = 1 << 20;
/// The threads are given this much at a time, which takes each a millisecond or two.
const STEP_BYTES: usize = 3 << 20;
/// Columns differ in cost, so they are dealt out in more shares than there are threads.
const SHARES_PER_THREAD: usize = 2;

struct File {
    schema: SchemaRef,
    out: SerializedFileWriter<Vec<u8>>,
    factory: ArrowRowGroupWriterFactory,
    /// Of the current row group, if it has rows.
    columns: Vec<Column>,
    rows: usize,
    env: Env,
    memory: Quota,
}

struct Column {
    position: usize,
    /// A struct has several.
    leaves: Vec<ArrowColumnWriter>,
}

pub(crate) async fn parquet_of(mut answer: Answer) -> Result<BoxStream<'static, Result<Bytes>>> {
    answer.narrow_numerics().await?;
    let Answer { schema, batches, engine, memory, .. } = answer;
    let (schema, env) = (with_distinct_names(&schema), engine.env.clone());
    let (out, factory) =
        ArrowWriter::try_new(Vec::new(), schema.clone(), Some(options(&schema)))?.into_serialized_writer()?;
    let file = Box::new(File { schema, out, factory, columns: Vec::new(), rows: 0, env, memory });
    let step = async |state: Option<(Box<File>, Vec<RecordBatch>, Batches)>| {
        let Some((mut file, rows, mut batches)) = state else { return Ok(None) };
        let (written, next) = join(file.write(rows), next_rows(&mut batches)).await;
        let next = next?;
        if written.is_err() && file.memory.verdict().is_err() {
            // The rows end in the same refusal, once the query's tasks have freed their memory.
            while let Some(Ok(_)) = batches.next().await {}
        }
        written?;
        Ok(Some(match next.is_empty() {
            true => (file.finish().await?, None),
            false => (take(file.out.inner_mut()).into(), Some((file, next, batches))),
        }))
    };
    Ok(stream::try_unfold(Some((file, Vec::new(), batches.fuse().boxed())), step).boxed())
}

async fn next_rows(batches: &mut Batches) -> Result<Vec<RecordBatch>> {
    let (mut rows, mut size) = (Vec::new(), 0);
    while size < STEP_BYTES
        && let Some(batch) = batches.try_next().await?
    {
        // A slice keeps its whole buffers alive.
        let held = batch.columns().iter().map(|it| bytes(it).max(it.get_array_memory_size() / 4));
        size += size_of::<RecordBatch>() + held.sum::<usize>();
        rows.push(batch);
    }
    Ok(rows)
}

impl File {
    async fn write(&mut self, batches: Vec<RecordBatch>) -> Result<()> {
        let (rows, schema) = (batches.iter().map(RecordBatch::num_rows).sum(), self.schema.clone());
        if self.rows == 0 && rows > 0 {
            self.columns = self.memory.run(|| self.new_columns())??;
        }
        self.rows += rows;
        let write = move |mut column: Column| {
            for batch in batches.iter().filter(|batch| batch.num_rows() > 0) {
                let leaves = compute_leaves(schema.field(column.position), batch.column(column.position))?;
                column.leaves.iter_mut().zip(&leaves).try_for_each(|(writer, leaf)| writer.write(leaf))?;
            }
            Ok(column)
        };
        self.columns = self.for_each_column(rows, write).await?;
        let held: usize =
            self.columns.iter().flat_map(|it| &it.leaves).map(ArrowColumnWriter::memory_size).sum();
        let wide =
            (self.schema.fields().len() * COLUMN_CHUNK_BYTES).min(self.memory.limit() / ROW_GROUP_SHARE);
        if held >= ROW_GROUP_BYTES.max(wide) || self.rows >= ROW_GROUP_ROWS {
            self.end_row_group().await
        } else {
            Ok(())
        }
    }

    fn new_columns(&self) -> Result<Vec<Column>> {
        let mut columns = Vec::from_iter(
            (0..self.schema.fields().len()).map(|position| Column { position, leaves: Vec::new() }),
        );
        for (leaf, writer) in
            self.factory.create_column_writers(self.out.flushed_row_groups().len())?.into_iter().enumerate()
        {
            let leaves = &mut columns[self.out.schema_descr().get_column_root_idx(leaf)].leaves;
            leaves.reserve_exact(1);
            leaves.push(writer);
        }
        Ok(columns)
    }

    async fn end_row_group(&mut self) -> Result<()> {
        let close = |column: Column| {
            Ok(column.leaves.into_iter().map(ArrowColumnWriter::close).collect::<Result<Vec<_>, _>>()?)
        };
        let rows = take(&mut self.rows);
        let chunks = self.for_each_column(rows, close).await?;
        let append = || {
            let mut group = self.out.next_row_group()?;
            chunks.into_iter().flatten().try_for_each(|chunk| chunk.append_to_row_group(&mut group))?;
            group.close().map(drop)
        };
        Ok(self.memory.run(append)??)
    }

    async fn finish(mut self) -> Result<Bytes> {
        if self.rows > 0 {
            self.end_row_group().await?;
        }
        Ok(self.memory.run(|| self.out.into_inner())??.into())
    }

    /// Takes the columns, and does `work` on that many `rows` of each.
    async fn for_each_column<T: Send + 'static>(
        &mut self,
        rows: usize,
        work: impl Fn(Column) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        let (mut columns, work) = (take(&mut self.columns).into_iter(), Arc::new(work));
        if rows * columns.len() <= INLINE_VALUES {
            return self.memory.run(|| columns.map(&*work).collect())?;
        }
        let (step, mut shares) =
            (columns.len().div_ceil(self.env.parallelism() * SHARES_PER_THREAD), Vec::new());
        while columns.len() > 0 {
            let (share, work, memory) =
                (Vec::from_iter(columns.by_ref().take(step)), work.clone(), self.memory.clone());
            shares.push(
                self.env.compute_behind(move || memory.run(|| share.into_iter().map(&*work).collect())?),
            );
        }
        let shares: Result<Vec<Vec<T>>> = join_all(shares).await.into_iter().collect();
        Ok(shares?.into_iter().flatten().collect())
    }
}

/// The writer has a compressor and a dictionary for each column, so wide results do with less. zstd's compressor takes
/// from 30 kB to over 1 MB from C's allocator, which no quota sees. Snappy's takes 2 kB or more, and a dictionary 73 kB.
fn options(schema: &Schema) -> WriterProperties {
    let columns = schema.flattened_fields().len();
    let compression = match columns {
        ..=256 => Compression::ZSTD(ZstdLevel::default()),
        257..=5000 => Compression::SNAPPY,
        _ => Compression::UNCOMPRESSED,
    };
    let mut options =
        WriterProperties::builder().set_compression(compression).set_dictionary_enabled(columns <= NARROW);
    if columns > NARROW {
        // The indexes of pages are held until the end too, and a wide row group has about one page of each column.
        options = options.set_statistics_enabled(EnabledStatistics::Chunk).set_offset_index_disabled(true);
    }
    for text in schema.fields().iter().filter(|field| columns <= 512 && field.data_type().is_string()) {
        options = options.set_column_dictionary_enabled(ColumnPath::from(text.name().as_str()), true);
    }
    for time in schema.fields().iter().filter(|field| matches!(field.data_type(), DataType::Timestamp(..))) {
        let path = ColumnPath::from(time.name().as_str());
        options = options
            .set_column_dictionary_enabled(path.clone(), false)
            .set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
    }
    options.build()
}

impl From<ParquetError> for Error {
    fn from(error: ParquetError) -> Self {
        Self::Invalid(format!("the result cannot be written as Parquet: {error}"))
    }
}
