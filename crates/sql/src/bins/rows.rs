//! Batches that are held, or once they are too many, put in bins.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{concat_batches, interleave_record_batch};
use arrow::ipc::CompressionType;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use datafusion::common::Result;
use datafusion::common::hash_utils::{QualityRandomState, create_hashes};
use datafusion::physical_expr::PhysicalExpr;
use futures::{StreamExt, stream};

use super::{BINS, Bins, STAGED_SHARE, bin_of};
use crate::guard::bytes;
use crate::operator::Batches;
use crate::session::Session;

/// Small pieces are read back together, up to about this many bytes.
const BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Stash {
    /// Without any, all rows are in the first bin.
    keys: Vec<Arc<dyn PhysicalExpr>>,
    /// Until it spills, all its rows.
    pub held: Vec<RecordBatch>,
    held_bytes: usize,
    staged_bytes: usize,
    bins: Option<Arc<Bins>>,
    /// For each bin, what has been written.
    sizes: Vec<Size>,
    pub size: Size,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Size {
    pub bytes: usize,
    pub rows: usize,
}

impl Size {
    fn of(batch: &RecordBatch) -> Self {
        // Rows count even if they have no columns.
        let rows = batch.num_rows();
        Self { bytes: rows + batch.columns().iter().map(|column| bytes(column)).sum::<usize>(), rows }
    }

    fn and(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, rows: self.rows + other.rows }
    }

    /// The memory for putting the rows in one batch, with an index of them.
    pub fn indexed(self) -> usize {
        const INDEX_BYTES_PER_ROW: usize = 40;
        2 * self.bytes + INDEX_BYTES_PER_ROW * self.rows
    }
}

impl Stash {
    pub fn new(keys: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        let (held, sizes, size) = Default::default();
        Self { keys, held, held_bytes: 0, staged_bytes: usize::MAX, bins: None, sizes, size }
    }

    pub fn has_spilled(&self) -> bool {
        self.bins.is_some()
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let size = Size::of(&batch);
        (self.size, self.held_bytes) = (self.size.and(size), self.held_bytes + size.bytes);
        self.held.push(batch);
        if self.held_bytes >= self.staged_bytes { self.write() } else { Ok(()) }
    }

    /// Puts all its rows in bins, and from now on those that come.
    pub fn spill(&mut self, session: &Session, purpose: &str) -> Result<()> {
        if self.bins.is_none() {
            (self.bins, self.sizes) =
                (Some(Bins::new(session, purpose)?.into()), vec![Size::default(); BINS]);
            self.staged_bytes = session.engine.limits.query_memory_bytes / STAGED_SHARE;
        }
        self.write()
    }

    /// The same, once its rows take over `most` bytes, if the node has a folder for that.
    pub fn spill_past(&mut self, most: usize, session: &Session, purpose: &str) -> Result<()> {
        let must = !self.has_spilled() && self.size.bytes > most && session.can_spill();
        if must { self.spill(session, purpose) } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        let held = std::mem::take(&mut self.held);
        self.held_bytes = 0;
        if self.keys.is_empty() {
            return held.iter().try_for_each(|batch| self.put(0, batch));
        }
        let (mut places, state) = (vec![Vec::new(); BINS], QualityRandomState::with_seed(BINS as u64));
        for (index, batch) in held.iter().enumerate() {
            let keys = self.keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
            let mut hashes = vec![0; batch.num_rows()];
            create_hashes(&keys.collect::<Result<Vec<_>>>()?, &state, &mut hashes)?;
            hashes.into_iter().enumerate().for_each(|(row, hash)| places[bin_of(hash)].push((index, row)));
        }
        let held = Vec::from_iter(&held);
        for (bin, places) in places.into_iter().enumerate().filter(|(_, places)| !places.is_empty()) {
            self.put(bin, &interleave_record_batch(&held, &places)?)?;
        }
        Ok(())
    }

    fn put(&mut self, bin: usize, batch: &RecordBatch) -> Result<()> {
        let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::LZ4_FRAME))?;
        let mut piece = StreamWriter::try_new_with_options(Vec::new(), batch.schema_ref(), options)?;
        piece.write(batch)?;
        self.sizes[bin] = self.sizes[bin].and(Size::of(batch));
        let bins = self.bins.as_mut().and_then(Arc::get_mut).expect("it has spilled, and is not read yet");
        bins.put(bin, &piece.into_inner()?)
    }

    /// Of the rows that have been put in these bins.
    pub fn size_of(&self, bins: Range<usize>) -> Size {
        self.sizes[bins].iter().copied().fold(Size::default(), Size::and)
    }

    /// The rows that have been put in these bins. No more can be pushed after this.
    pub fn read(&self, bins: Range<usize>) -> Batches {
        let mut pieces = self.bins.clone().into_iter().flat_map(move |all| all.read(bins.clone()));
        let mut next = move || {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES
                && let Some(piece) = pieces.next().transpose()?
            {
                for batch in StreamReader::try_new(&piece[..], None)? {
                    batches.push(batch?);
                    bytes += Size::of(&batches[batches.len() - 1]).bytes;
                }
            }
            Ok(batches.first().map(|first| concat_batches(first.schema_ref(), &batches)).transpose()?)
        };
        stream::iter(std::iter::from_fn(move || next().transpose())).boxed()
    }

    /// In the order in which they came, unless it has keys and has spilled.
    pub fn rows(&self) -> Batches {
        self.read(0..BINS).chain(stream::iter(self.held.clone()).map(Ok)).boxed()
    }

    pub fn into_rows(self) -> Batches {
        self.rows()
    }
}
