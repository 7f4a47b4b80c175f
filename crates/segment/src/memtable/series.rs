//! The rows of one series, as a list of blocks.
//!
//! Where two blocks of one epoch hold the same time, the later block has the later write. A row joins
//! an earlier block only if that keeps this true. So a late row, a resent one or one with other fields
//! starts a block of its own, and the timely rows after it go on in theirs.

use std::sync::Arc;

use smallvec::SmallVec;
use windlass_base::{ColumnId, Epoch, TableId};
use windlass_batch::Row;
use windlass_scan::TimeRange;

use super::block::{Block, Scratch};

/// Only this many of the latest blocks may grow.
const OPEN_BLOCKS: usize = 4;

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

    /// Adds a row, and the memory that it takes to `bytes`.
    #[inline(always)]
    pub(super) fn push(
        &mut self,
        row: Row<'_>,
        epoch: Epoch,
        batch: u32,
        scratch: &mut Scratch,
        bytes: &mut usize,
    ) {
        let time = row.time();
        self.time = self.time.union(TimeRange::at(time));
        let mut untried = self.open.iter().rposition(|block| block.time.max >= time).map_or(0, |at| at + 1);
        // The block that ends latest is the likeliest to hold the rows before this one.
        let likeliest = (untried..self.open.len()).max_by_key(|&at| self.open[at].time.max);
        let mut next = likeliest;
        while let Some(block) = next.and_then(|at| self.open.get_mut(at)) {
            let before = block.bytes();
            if block.epoch == epoch && block.try_push(row, batch, scratch) {
                *bytes += block.bytes() - before;
                return;
            }
            untried += usize::from(Some(untried) == likeliest);
            next = Some(untried);
            untried += 1;
        }
        self.start_block(Block::new(row, epoch, batch), bytes);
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

    /// Starts fetching what adding a row touches.
    #[inline]
    pub(super) fn prefetch_ends(&self) {
        crate::cpu::prefetch(&self.key, 0);
        self.open.iter().for_each(Block::prefetch_ends);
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
