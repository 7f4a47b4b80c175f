//! Series with neighbouring numbers, which share their allocations.
//!
//! Each has a *pocket* of [plain](super::plain) rows, and the pockets of a page grow together. So a series with few
//! rows or narrow ones allocates nothing, and a sender that lists its devices in order writes to memory in order.
//!
//! A pocket takes only a row that is later than all of its series so far. Such a row overwrites nothing, so plain rows
//! rank before the series' [`Blocks`], which take any other.

use std::sync::Arc;

use windlass_base::{Epoch, TableId};
use windlass_batch::Row;
use windlass_scan::TimeRange;

use super::block::Scratch;
use super::blocks::Blocks;
use super::plain::{self, Plain, Shape};
use crate::cpu::{prefetch, prefetch_item, short};

pub(super) const PAGE_SERIES: usize = 32;
/// With [`PAGE_SERIES`], this bounds what is copied when a scan holds a page that is written to.
const MAX_POCKET_BYTES: usize = 1344;
/// Pockets double while they are this small, and then grow by half.
const DOUBLED_BYTES: usize = 128;
/// Fewer rows are not worth an allocation of their own.
const LEAST_SEALED_ROWS: usize = 16;

#[derive(Clone)]
pub(super) struct Page {
    heads: Vec<Head>,
    keys: Vec<u8>,
    pockets: Vec<u8>,
    /// Of each pocket.
    room: usize,
    /// Of all together.
    used: usize,
    /// Of every plain row.
    pub epoch: Epoch,
}

#[derive(Clone, Copy)]
pub(super) struct Head {
    pub time: TimeRange,
    pub hash: u64,
    pub table: TableId,
    key_start: u32,
    key_bytes: u16,
    /// Of its pocket.
    used: u16,
    shape: Shape,
}

/// What the rows of one batch share.
pub(super) struct Writing<'a> {
    pub epoch: Epoch,
    pub batch: u32,
    pub scratch: &'a mut Scratch,
    /// The memtable's count of its memory.
    pub bytes: &'a mut usize,
    /// Which open block took the last row, unless a pocket did.
    pub block: Option<usize>,
}

impl Page {
    /// With room for about as many series and keys as the one `before`.
    pub fn new(epoch: Epoch, before: Option<&Self>) -> Self {
        let (series, key_bytes) = before.map_or((1, 0), |it| (it.heads.len(), it.keys.len() * 17 / 16));
        let (heads, keys) = (Vec::with_capacity(series), Vec::with_capacity(key_bytes));
        Self { heads, keys, pockets: Vec::new(), room: 0, used: 0, epoch }
    }

    pub fn bytes(&self) -> usize {
        size_of::<(Self, [usize; 4])>()
            + self.heads.capacity() * size_of::<Head>()
            + self.keys.capacity()
            + self.pockets.capacity()
    }

    /// Adds a series without rows.
    #[inline]
    pub fn add(&mut self, table: TableId, key: &[u8], hash: u64) {
        let (key_start, key_bytes) = (self.keys.len() as u32, key.len() as u16);
        let (time, shape) = (TimeRange::EMPTY, Shape::default());
        self.heads.push(Head { time, hash, table, key_start, key_bytes, used: 0, shape });
        short::append(&mut self.keys, [key]);
        if self.pockets.len() < self.heads.len() * self.room {
            self.pockets.resize(self.heads.capacity() * self.room, 0);
        }
    }

    #[inline(always)]
    pub fn head(&self, index: usize) -> &Head {
        &self.heads[index]
    }

    #[inline(always)]
    pub fn key(&self, index: usize) -> &[u8] {
        let head = &self.heads[index];
        &self.keys[head.key_start as usize..][..head.key_bytes.into()]
    }

    #[inline(always)]
    pub fn pocket(&self, index: usize) -> Plain<'_> {
        let head = &self.heads[index];
        Plain { shape: head.shape, bytes: &self.pockets[index * self.room..][..head.used.into()] }
    }

    /// Whether there is a series at `index`, and `row` is of it.
    #[inline(always)]
    pub fn is_of(&self, index: usize, row: Row<'_>) -> bool {
        index < self.heads.len()
            && self.heads[index].table == row.table()
            && short::equal(self.key(index), row.key())
    }

    /// Adds a row to the series at `index`, which has these `blocks`.
    #[inline(always)]
    pub fn push(
        &mut self,
        index: usize,
        row: Row<'_>,
        blocks: &mut Option<Arc<Blocks>>,
        to: &mut Writing<'_>,
    ) {
        let head = &mut self.heads[index];
        let is_timely = row.time() > head.time.max && to.epoch == self.epoch;
        head.time = head.time.union(TimeRange::at(row.time()));
        let fits = head.shape.fits(row);
        let has_room = fits && usize::from(head.used) + head.shape.row_bytes() <= self.room;
        // Wider rows that took turns between a pocket and blocks would have to be merged by every reader.
        let may_be_plain = is_timely && (blocks.is_none() || head.shape.is_narrow());
        let is_plain = may_be_plain
            && (has_room
                || matches!(Shape::of(row), Some(own) if self.make_room(index, own, fits, blocks, to.bytes)));
        if !is_plain {
            to.block =
                Some(Blocks::open(blocks, to.bytes).push(row, to.epoch, to.batch, to.scratch, to.bytes));
            return;
        }
        let head = &mut self.heads[index];
        plain::write(row, to.batch, &mut self.pockets[index * self.room + usize::from(head.used)..]);
        head.used += head.shape.row_bytes() as u16;
        self.used += head.shape.row_bytes();
        to.block = None;
    }

    /// Gives a pocket the shape and the space for a row of this shape, unless that would waste memory. The row `fits` the
    /// shape that the pocket has, or not.
    #[inline(never)]
    fn make_room(
        &mut self,
        index: usize,
        own: Shape,
        fits: bool,
        blocks: &mut Option<Arc<Blocks>>,
        bytes: &mut usize,
    ) -> bool {
        let (held, used) = (self.heads[index].shape, usize::from(self.heads[index].used));
        if used > 0 {
            // One busy series must not widen the pockets of idle neighbours.
            let is_well_used = 2 * self.used >= self.heads.len() * self.room;
            let needed = used + held.row_bytes();
            if fits && is_well_used && needed <= MAX_POCKET_BYTES {
                self.widen(
                    needed.max(
                        (used + used.min(DOUBLED_BYTES).max(used / 2)).next_multiple_of(held.row_bytes()),
                    ),
                    bytes,
                );
                return true;
            }
            let has_new_shape = !fits && blocks.is_none();
            if !(held.is_narrow()
                && own.is_narrow()
                && (has_new_shape || used >= LEAST_SEALED_ROWS * held.row_bytes()))
            {
                return false;
            }
            Blocks::open(blocks, bytes).seal(self.pocket(index), bytes);
            (self.heads[index].used, self.used) = (0, self.used - used);
        }
        if !fits {
            self.heads[index].shape = own;
        }
        if self.room < own.row_bytes() {
            self.widen(own.row_bytes(), bytes);
        }
        true
    }

    fn widen(&mut self, room: usize, bytes: &mut usize) {
        let room = room.min(MAX_POCKET_BYTES);
        let mut pockets = vec![0; self.heads.capacity() * room];
        for (index, pocket) in pockets.chunks_mut(room).take(self.heads.len()).enumerate() {
            let rows = self.pocket(index).bytes;
            short::copy(&mut pocket[..rows.len()], rows);
        }
        *bytes = *bytes + pockets.capacity() - self.pockets.capacity();
        (self.pockets, self.room) = (pockets, room);
    }

    #[inline(always)]
    pub fn prefetch_head(&self, index: usize) {
        prefetch_item(&self.heads, index);
        prefetch_item(&self.heads, index + 1);
    }

    /// Starts fetching a series' key and the end of its pocket. Reads its head.
    #[inline(always)]
    pub fn prefetch_ends(&self, index: usize) {
        if let Some(head) = self.heads.get(index) {
            prefetch(&self.keys, head.key_start as usize);
            prefetch(&self.keys, head.key_start as usize + usize::from(head.key_bytes));
            prefetch(&self.pockets, index * self.room + usize::from(head.used));
        }
    }
}
