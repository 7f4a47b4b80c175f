//! Rows that are durable in the WAL and not yet in a segment.
//!
//! A memtable numbers its series, and keeps those with neighbouring numbers in a [page]. Narrow rows, and a series' first
//! few, lie there as they came. Others are packed into [blocks], at about a third of their size. So it holds
//! long stretches of every series, which is what makes flushes, segments and scans cheap, and the
//! buffer that a batch came in is free for the next while it is still in the processor's cache.
//!
//! The lock is held only to append a batch or to pick some hundreds of series. A reader leaves with shared handles
//! on the series and works on those; if one grows meanwhile, the writer copies it. So a slow scan on a
//! low-priority thread cannot hold up an acknowledgement.

mod append;
mod block;
mod blocks;
mod list;
mod page;
mod plain;
mod series;
mod table;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};
use windlass_base::{Epoch, Sequence, TableId, drop_aside};
use windlass_batch::{Packed, Row, Rows};

use self::append::Numbered;
use self::block::Scratch;
use self::page::Writing;
pub(crate) use self::series::Series;
pub(crate) use self::view::BlockView;
use crate::cpu::vectorised;
use crate::order::Order;
use crate::tags::Probes;

/// A reader lets the writer in after picking so many series, which takes some tens of microseconds.
const PICKED_AT_ONCE: usize = 512;
/// Freeing a larger memtable takes about a millisecond or more.
const FREED_INLINE_BYTES: usize = 1 << 20;

/// A batch's place in its shard's order of writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteOrder {
    pub epoch: Epoch,
    pub slot: u64,
    pub position: u32,
}

/// Recent rows of one shard. Clones share their content.
#[derive(Clone, Default)]
pub struct Memtable(Arc<RwLock<State>>);

/// The batches that a memtable held at one moment.
#[derive(Clone)]
pub struct Snapshot {
    state: Arc<RwLock<State>>,
    batches: u32,
    stamp: Sequence,
}

#[derive(Default)]
struct State {
    series: Numbered,
    /// Of each batch.
    stamps: Vec<Sequence>,
    latest: BTreeMap<Epoch, WriteOrder>,
    scratch: Scratch,
    bytes: usize,
    row_bytes: usize,
    stamp: Sequence,
    lowest_stamp: Sequence,
}

impl Memtable {
    /// Adds a batch that was resolved under the catalog `stamp`.
    ///
    /// Epochs may come in any order, as when a WAL is replayed beside new writes. The batches of one
    /// epoch come in write order, and never to an older memtable than the one before. Rows outside the
    /// shard's range are harmless: scans and flushes skip them.
    pub fn append(&self, order: WriteOrder, stamp: Sequence, rows: &Rows) {
        self.append_packed(order, stamp, &rows.into(), |_| {});
    }

    /// The same, showing each row to `inspect`, which then need not unpack it again.
    pub fn append_packed(
        &self,
        order: WriteOrder,
        stamp: Sequence,
        rows: &Packed,
        inspect: impl FnMut(Row<'_>),
    ) {
        let state = &mut *self.0.write();
        let before = state.latest.insert(order.epoch, order);
        assert!(before <= Some(order), "the batches of an epoch are appended in write order");
        let batch = u32::try_from(state.stamps.len()).expect("a memtable is flushed long before");
        let (scratch, bytes) = (&mut state.scratch, &mut state.bytes);
        let mut writing = Writing { epoch: order.epoch, batch, scratch, bytes, block: None };
        vectorised(
            rows.plain_bytes(),
            #[inline(always)]
            || state.series.append(rows, &mut writing, inspect),
        );
        state.lowest_stamp = if batch == 0 { stamp } else { state.lowest_stamp.min(stamp) };
        state.stamps.push(stamp);
        state.row_bytes += rows.plain_bytes();
        state.bytes += 2 * size_of::<Sequence>();
        state.stamp = state.stamp.max(stamp);
    }

    /// About the memory held.
    pub fn bytes(&self) -> usize {
        self.0.read().bytes()
    }

    /// The size of the rows in plain form, which tells the work of replaying them.
    pub fn row_bytes(&self) -> usize {
        self.0.read().row_bytes
    }

    pub fn series_count(&self) -> usize {
        self.0.read().series.count()
    }

    /// Whether any snapshot or clone of it exists.
    pub fn is_read(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().stamps.is_empty()
    }

    /// Pins the present content, in constant time.
    pub fn snapshot(&self) -> Snapshot {
        let state = self.0.read();
        Snapshot { state: self.0.clone(), batches: state.stamps.len() as u32, stamp: state.stamp }
    }
}

impl State {
    fn bytes(&self) -> usize {
        self.bytes + self.series.bytes()
    }
}

/// The last to let go may be a shard that has moved, or a scan, and either does so on the event loop.
impl Drop for State {
    fn drop(&mut self) {
        if self.bytes() > FREED_INLINE_BYTES {
            drop_aside(std::mem::take(&mut self.series));
        }
    }
}

impl Snapshot {
    /// The highest catalog stamp among the batches.
    pub fn stamp(&self) -> Sequence {
        self.stamp
    }

    /// About the memory held, or more.
    pub(crate) fn bytes(&self) -> usize {
        self.state.read().bytes()
    }

    /// On average.
    pub(crate) fn bytes_per_series(&self) -> usize {
        let state = self.state.read();
        state.bytes() / state.series.count().max(1)
    }

    /// No batch has a lower stamp.
    pub(crate) fn lowest_stamp(&self) -> Sequence {
        if self.batches == 0 { Sequence(u64::MAX) } else { self.state.read().lowest_stamp }
    }

    fn stamps(&self, batches: impl Iterator<Item = u32>) -> Vec<Sequence> {
        let state = self.state.read();
        batches.map(|batch| state.stamps[batch as usize]).collect()
    }

    pub(crate) fn tables(&self) -> Vec<TableId> {
        self.state.read().series.tables.keys().copied().collect()
    }

    /// How many series [`Self::series`] would look at.
    pub(crate) fn series_count(&self, table: TableId, probes: &Probes) -> usize {
        self.state.read().series.tables.get(&table).map_or(0, |table| table.candidates(probes).len())
    }

    /// In `order`, the series of `table` that `probes` leave possible and that are `wanted`. Some may have no rows here.
    pub(crate) fn series(
        &self,
        table: TableId,
        probes: &Probes,
        order: Order,
        wanted: impl Fn(&Series) -> bool,
    ) -> Vec<Series> {
        let mut state = self.state.read();
        let Some(found) = state.series.tables.get(&table) else { return Vec::new() };
        let candidates = found.candidates(probes);
        let sorted = (candidates.are_all() && candidates.len() > 1)
            .then(|| (found.sorted.clone(), found.sorted.known(order)));
        let mut series = Vec::with_capacity(candidates.len());
        for (group, count) in &candidates.0 {
            let mut picked = 0;
            while picked < *count {
                let run = state.series.tables[&table].run_from(group, picked);
                let run = &run[..run.len().min(count - picked).min(PICKED_AT_ONCE)];
                series.extend(run.iter().map(|&number| state.series.series(number)));
                picked += run.len();
                RwLockReadGuard::bump(&mut state);
            }
        }
        drop(state);
        if let Some((sorted, known)) = sorted {
            return sorted.sort(order, known, series, wanted);
        }
        series.retain(wanted);
        sort(&mut series, order);
        series.dedup_by(|a, b| a.hash() == b.hash() && a.key() == b.key());
        series
    }

    /// The blocks of a series. [`BlockView::sort`] puts them in write order.
    #[inline]
    pub(crate) fn blocks<'a>(&'a self, series: &'a Series) -> impl DoubleEndedIterator<Item = BlockView<'a>> {
        series.bodies().filter_map(|body| BlockView::new(self, body))
    }
}

pub(crate) fn sort(series: &mut [Series], order: Order) {
    series.sort_unstable_by(|a, b| a.key().cmp(b.key()));
    if order != Order::Key {
        series.sort_by_cached_key(|series| order.place(series.key(), series.hash()));
    }
}
