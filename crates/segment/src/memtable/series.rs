//! A reader's hold on one series.

use std::sync::Arc;

use windlass_base::{ColumnId, TableId};
use windlass_scan::TimeRange;

use super::blocks::Blocks;
use super::page::Page;
use super::view::Body;
use crate::cpu::prefetch;

/// Its rows as they were when it was picked.
#[derive(Clone)]
pub struct Series {
    pub(super) page: Arc<Page>,
    pub(super) index: usize,
    /// Held apart from the page, so that a scan of one series makes the writer copy no other's blocks.
    pub(super) blocks: Option<Arc<Blocks>>,
}

impl Series {
    #[inline]
    pub fn table(&self) -> TableId {
        self.page.head(self.index).table
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.page.key(self.index)
    }

    #[inline]
    pub fn hash(&self) -> u64 {
        self.page.head(self.index).hash
    }

    #[inline]
    pub fn time(&self) -> TimeRange {
        self.page.head(self.index).time
    }

    /// Of two that have the same epoch and hold the same time, the later has the later write.
    #[inline]
    pub(super) fn bodies(&self) -> impl DoubleEndedIterator<Item = Body<'_>> {
        let blocks = self.blocks.as_deref().unwrap_or(Blocks::none());
        let plain = blocks.sealed().chain([self.page.pocket(self.index)]);
        plain.map(|rows| Body::Plain(rows, self.page.epoch)).chain(blocks.stepped().map(Body::Stepped))
    }

    /// Starts fetching what [`Self::prefetch_head`] reads.
    #[inline]
    pub fn prefetch_page(&self) {
        crate::cpu::prefetch_value::<Page>(&self.page);
    }

    /// Starts fetching what [`Self::prefetch_start`] reads.
    #[inline]
    pub fn prefetch_head(&self) {
        self.page.prefetch_head(self.index);
        self.blocks.as_deref().inspect(|blocks| crate::cpu::prefetch_value::<Blocks>(blocks));
    }

    /// Starts fetching the key, and what [`Self::prefetch_column`] reads.
    #[inline]
    pub fn prefetch_start(&self) {
        prefetch(self.key(), 0);
        let pocket = self.page.pocket(self.index).bytes;
        (0..pocket.len()).step_by(64).for_each(|offset| prefetch(pocket, offset));
        self.blocks.as_deref().inspect(|blocks| blocks.prefetch_rows(0));
    }

    #[inline]
    pub fn prefetch_column(&self, column: ColumnId) {
        self.blocks.as_deref().inspect(|blocks| blocks.prefetch_column(column));
    }

    /// Starts fetching what reading all columns begins with.
    #[inline]
    pub fn prefetch(&self) {
        const BYTES: usize = 2048;
        self.blocks.as_deref().inspect(|blocks| blocks.prefetch_rows(BYTES));
    }
}
