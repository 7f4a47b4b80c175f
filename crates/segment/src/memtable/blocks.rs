//! The rows of one series that are not in its pocket, as a list of blocks.
//!
//! Where two blocks of one epoch hold the same time, the later block has the later write. A row joins
//! an earlier block only if that keeps this true. So a late row, a resent one or one with other fields
//! may start a block of its own, and the timely rows after it go on in theirs. Requests that overtake one another,
//! as in any load over several connections, fill a few blocks side by side.

use std::sync::{Arc, LazyLock};

use smallvec::SmallVec;
use windlass_base::{ColumnId, Epoch};
use windlass_batch::Row;

use super::block::{Block, Scratch};
use super::plain::{Plain, Shape};

/// Only this many of the latest blocks may grow.
const OPEN_BLOCKS: usize = 6;

#[derive(Clone, Default)]
pub(super) struct Blocks {
    /// What its pocket held before.
    sealed: Vec<(Shape, Arc<[u8]>)>,
    /// Shared, so that copying a series which a scan holds takes bounded time.
    closed: Vec<Arc<Block>>,
    open: SmallVec<[Block; 1]>,
}

impl Blocks {
    pub fn none() -> &'static Self {
        static NONE: LazyLock<Blocks> = LazyLock::new(Blocks::default);
        &NONE
    }

    /// Makes them ready to be written to, and adds the memory that this takes to `bytes`.
    #[inline(always)]
    pub fn open<'a>(blocks: &'a mut Option<Arc<Self>>, bytes: &mut usize) -> &'a mut Self {
        Arc::make_mut(blocks.get_or_insert_with(|| {
            *bytes += size_of::<Self>();
            Arc::default()
        }))
    }

    /// Keeps the rows of a pocket as they are.
    pub fn seal(&mut self, rows: Plain<'_>, bytes: &mut usize) {
        self.sealed.push((rows.shape, rows.bytes.into()));
        *bytes += rows.bytes.len() + 4 * size_of::<(Shape, Arc<[u8]>)>();
    }

    /// Adds a row, and the memory that it takes to `bytes`. Returns which of the open blocks took it.
    #[inline(always)]
    pub fn push(
        &mut self,
        row: Row<'_>,
        epoch: Epoch,
        batch: u32,
        scratch: &mut Scratch,
        bytes: &mut usize,
    ) -> usize {
        let time = row.time();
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

    #[inline]
    pub fn sealed(&self) -> impl DoubleEndedIterator<Item = Plain<'_>> {
        self.sealed.iter().map(|(shape, bytes)| Plain { shape: *shape, bytes })
    }

    /// In the order in which they were started.
    #[inline]
    pub fn stepped(&self) -> impl DoubleEndedIterator<Item = &Block> {
        self.closed.iter().map(Arc::as_ref).chain(&self.open)
    }

    /// Starts fetching the list of open blocks, which lies elsewhere if there are several.
    #[inline]
    pub fn prefetch_list(&self) {
        if self.open.spilled() {
            self.open.iter().for_each(crate::cpu::prefetch_value);
        }
    }

    /// Starts fetching what adding a row touches, if it goes to the open block `at` or else the last.
    #[inline]
    pub fn prefetch_ends(&self, at: usize) {
        let mut blocks = self.open.iter().skip(at.min(self.open.len().saturating_sub(1)));
        blocks.next().inspect(|block| block.prefetch_ends());
        blocks.for_each(|later| later.prefetch_rows(128));
    }

    #[inline]
    pub fn prefetch_column(&self, column: ColumnId) {
        self.open.iter().for_each(|block| block.prefetch_column(column));
    }

    /// Starts fetching the start of each open block, and up to `bytes` of its newest rows.
    #[inline]
    pub fn prefetch_rows(&self, bytes: usize) {
        self.open.iter().for_each(|block| block.prefetch_rows(bytes));
    }
}
