//! The rows of one series, as a list of blocks.
//!
//! Where two blocks of one epoch hold the same time, the later block has the later write. A row joins
//! an earlier block only if that keeps this true. So a late row, a resent one or one with other fields
//! may start a block of its own, and the timely rows after it go on in theirs. Requests that overtake one another,
//! as in any load over several connections, fill a few blocks side by side.

use std::sync::Arc;

use smallvec::SmallVec;
use windlass_base::{ColumnId, Epoch, TableId};
use windlass_batch::Row;
use windlass_scan::TimeRange;

use super::block::{Block, Scratch};

/// Only this many of the latest blocks may grow.
const OPEN_BLOCKS: usize = 6;

#[derive(Clone)]
pub struct Series {
    pub key: Arc<[u8]>,
    pub table: TableId,
    pub hash: u64,
    pub time: TimeRange,
    /// Shared, so that copying a series which a scan holds takes bounded time.
    closed: Vec<Arc<Block>>,
    open: SmallVec<[Block; 1]>,
}

impl Series {
    pub(super) fn new(table: TableId, key: Arc<[u8]>, hash: u64) -> Self {
        Self { key, table, hash, time: TimeRange::EMPTY, closed: Vec::new(), open: SmallVec::new() }
    }

    /// Adds a row, and the memory that it takes to `bytes`. Returns which of the open blocks took it.
    #[inline(always)]
    pub(super) fn push(
        &mut self,
        row: Row<'_>,
        epoch: Epoch,
        batch: u32,
        scratch: &mut Scratch,
        bytes: &mut usize,
    ) -> usize {
        let time = row.time();
        self.time = self.time.union(TimeRange::at(time));
        let mut refused = 0;
        while let Some(at) = self.best_fit(time, refused) {
            let block = &mut self.open[at];
            let before = block.bytes();
            if block.epoch == epoch && block.try_push(row, batch, scratch) {
                *bytes += block.bytes() - before;
                return at;
            }
            refused |= 1 << at;
        }
        self.start_block(Block::new(row, epoch, batch), bytes);
        self.open.len() - 1
    }

    /// Of the open blocks that may take a row at `time` and have no bit in `refused`, the one that ends latest. That
    /// leaves the others for later rows, and is the likeliest to hold the row before this one.
    #[inline(always)]
    fn best_fit(&self, time: i64, refused: u8) -> Option<usize> {
        let mut best = None::<(usize, i64)>;
        for (at, block) in self.open.iter().enumerate().rev() {
            if block.time.max < time {
                if refused & 1 << at == 0 && best.is_none_or(|(_, max)| max < block.time.max) {
                    best = Some((at, block.time.max));
                }
            } else if at == 0 || block.holds(time) {
                break;
            }
        }
        best.map(|(at, _)| at)
    }

    #[inline(never)]
    fn start_block(&mut self, block: Block, bytes: &mut usize) {
        if self.open.len() == OPEN_BLOCKS {
            let mut oldest = self.open.remove(0);
            oldest.shrink_to_fit();
            self.closed.push(Arc::new(oldest));
        }
        *bytes += block.bytes();
        self.open.push(block);
    }

    /// In the order in which they were started.
    #[inline]
    pub(super) fn blocks(&self) -> impl DoubleEndedIterator<Item = &Block> {
        self.closed.iter().map(Arc::as_ref).chain(&self.open)
    }

    /// Starts fetching the list of open blocks, which lies elsewhere if there are several.
    #[inline]
    pub(super) fn prefetch_list(&self) {
        if self.open.spilled() {
            self.open.iter().for_each(crate::cpu::prefetch_value);
        }
    }

    /// Starts fetching what adding a row touches, if it goes to the open block `at` or else the last.
    #[inline]
    pub(super) fn prefetch_ends(&self, at: usize) {
        (0..self.key.len().min(256)).step_by(64).for_each(|offset| crate::cpu::prefetch(&self.key, offset));
        let mut blocks = self.open.iter().skip(at.min(self.open.len().saturating_sub(1)));
        blocks.next().inspect(|block| block.prefetch_ends());
        blocks.for_each(|later| later.prefetch_rows(128));
    }

    /// Starts fetching the key, and what [`Self::prefetch_column`] reads.
    #[inline]
    pub fn prefetch_start(&self) {
        crate::cpu::prefetch(&self.key, 0);
        self.open.iter().for_each(|block| block.prefetch_rows(0));
    }

    #[inline]
    pub fn prefetch_column(&self, column: ColumnId) {
        self.open.iter().for_each(|block| block.prefetch_column(column));
    }

    /// Starts fetching what reading the series begins with. One series lies far from the next.
    #[inline]
    pub fn prefetch(&self) {
        const BYTES: usize = 2048;
        self.open.iter().for_each(|block| block.prefetch_rows(BYTES));
    }
}
