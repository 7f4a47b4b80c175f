//! Rows that are durable in the WAL and not yet in a segment.
//!
//! A memtable packs each row into its series as it comes, at about a third of its size. So it holds
//! long stretches of every series, which is what makes flushes, segments and scans cheap, and the
//! buffer that a batch came in is free for the next while it is still in the processor's cache.
//!
//! The lock is held only to append a batch or to pick series. A reader leaves with shared handles
//! on the series and works on those; if one grows meanwhile, the writer copies it. So a slow scan on a
//! low-priority thread cannot hold up an acknowledgement.

mod block;
mod series;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashTable;
use parking_lot::RwLock;
use smallvec::SmallVec;
use windlass_base::{Epoch, HashMap, Sequence, TableId};
use windlass_batch::{Packed, Row, Rows};

use self::block::Scratch;
pub(crate) use self::series::Series;
pub(crate) use self::view::BlockView;
use crate::cpu::{prefetch_value, vectorised};
use crate::tags::{Probes, pair_hashes};

/// A table with no more series than this is searched without an index.
const UNINDEXED_SERIES: usize = 8;
/// Estimates of what the bookkeeping takes, for [`Memtable::bytes`].
const TABLE_BYTES: usize = 448;
const SERIES_BYTES: usize = 256;
/// How many series ahead of the one being written their blocks are fetched into the cache.
const PREFETCH_SERIES: usize = 4;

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

/// Series are named by their position in `series`.
#[derive(Default)]
struct State {
    /// In the order in which they were first written.
    series: Vec<Arc<Series>>,
    /// With the top half of the hash, so that growing reads no series.
    by_hash: HashTable<(u32, u32)>,
    tables: HashMap<TableId, Table>,
    /// Of each batch.
    stamps: Vec<Sequence>,
    latest: BTreeMap<Epoch, WriteOrder>,
    scratch: Scratch,
    bytes: usize,
    row_bytes: usize,
    stamp: Sequence,
    lowest_stamp: Sequence,
}

#[derive(Default)]
struct Table {
    by_key: BTreeMap<Arc<[u8]>, u32>,
    /// Empty while the table is small.
    by_tag: HashMap<u32, SmallVec<[u32; 4]>>,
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
        vectorised(
            rows.plain_bytes(),
            #[inline(always)]
            || state.append(rows, order.epoch, batch, inspect),
        );
        state.lowest_stamp = if batch == 0 { stamp } else { state.lowest_stamp.min(stamp) };
        state.stamps.push(stamp);
        state.row_bytes += rows.plain_bytes();
        state.bytes += 2 * size_of::<Sequence>();
        state.stamp = state.stamp.max(stamp);
    }

    /// About the memory held.
    pub fn bytes(&self) -> usize {
        self.0.read().bytes
    }

    /// The size of the rows in plain form, which tells the work of replaying them.
    pub fn row_bytes(&self) -> usize {
        self.0.read().row_bytes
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
    #[inline(always)]
    fn append(&mut self, rows: &Packed, epoch: Epoch, batch: u32, mut inspect: impl FnMut(Row<'_>)) {
        let (mut cursor, mut guess, mut open, mut block) = (rows.cursor(), usize::MAX, None, 0);
        while let Some((row, is_first)) = cursor.next_row() {
            inspect(row);
            if is_first {
                let index = self.find(row, guess, block);
                (open, guess) = (Some(Arc::make_mut(&mut self.series[index])), index + 1);
            }
            let series = open.as_mut().expect("the first row begins a series");
            block = series.push(row, epoch, batch, &mut self.scratch, &mut self.bytes);
        }
    }

    /// A sender lists its devices in the same order each time. That spares the lookup, and tells which memory the
    /// next rows will need. Their series have had the same requests, so they go to the same `block` as the last row.
    #[inline(always)]
    fn find(&mut self, row: Row<'_>, guess: usize, block: usize) -> usize {
        if !self.series.get(guess).is_some_and(|series| series.is_of(row)) {
            return self.find_or_add(row);
        }
        self.series.get(guess + 3 * PREFETCH_SERIES).inspect(|series| prefetch_value::<Series>(series));
        self.series.get(guess + 2 * PREFETCH_SERIES).inspect(|series| series.prefetch_list());
        self.series.get(guess + PREFETCH_SERIES).inspect(|series| series.prefetch_ends(block));
        guess
    }

    #[inline(never)]
    fn find_or_add(&mut self, row: Row<'_>) -> usize {
        const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
        // The series of a split table share their hashes' top bits, and tables may have the same keys.
        let hash = row.hash();
        let mark = ((hash ^ u64::from(row.table().0)).wrapping_mul(SCATTER) >> 32) as u32;
        let spread = |mark: u32| u64::from(mark) << 32 | u64::from(mark);
        let is_it = |&(held, index): &(u32, u32)| held == mark && self.series[index as usize].is_of(row);
        if let Some(&(_, index)) = self.by_hash.find(spread(mark), is_it) {
            return index as usize;
        }
        let (index, key) = (self.series.len() as u32, Arc::<[u8]>::from(row.key()));
        self.by_hash.insert_unique(spread(mark), (mark, index), |&(mark, _)| spread(mark));
        let table = self.tables.entry(row.table()).or_insert_with(|| {
            self.bytes += TABLE_BYTES;
            Table::default()
        });
        table.add(key.clone(), index);
        self.bytes += SERIES_BYTES + key.len();
        self.series.push(Arc::new(Series::new(row.table(), key, hash)));
        index as usize
    }
}

impl Series {
    #[inline(always)]
    fn is_of(&self, row: Row<'_>) -> bool {
        self.table == row.table() && *self.key == *row.key()
    }
}

impl Table {
    fn add(&mut self, key: Arc<[u8]>, index: u32) {
        let mut post = |key: &[u8], index: u32| {
            pair_hashes(key).for_each(|pair| self.by_tag.entry(pair).or_default().push(index));
        };
        if self.by_key.len() == UNINDEXED_SERIES {
            let mut earlier: Vec<_> = self.by_key.iter().collect();
            earlier.sort_unstable_by_key(|(_, index)| **index);
            earlier.into_iter().for_each(|(key, &index)| post(key, index));
        }
        if self.by_key.len() >= UNINDEXED_SERIES {
            post(&key, index);
        }
        self.by_key.insert(key, index);
    }
}

impl Snapshot {
    /// The highest catalog stamp among the batches.
    pub fn stamp(&self) -> Sequence {
        self.stamp
    }

    /// About the memory held, or more.
    pub(crate) fn bytes(&self) -> usize {
        self.state.read().bytes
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
        self.state.read().tables.keys().copied().collect()
    }

    /// The number of series in a table, or more.
    pub(crate) fn series_count(&self, table: TableId) -> usize {
        self.state.read().tables.get(&table).map_or(0, |table| table.by_key.len())
    }

    /// In key order, the series of `table` that `probes` leave possible. Some may have no rows here.
    pub(crate) fn series(&self, table: TableId, probes: &Probes) -> Vec<Arc<Series>> {
        let state = self.state.read();
        let Some(table) = state.tables.get(&table) else { return Vec::new() };
        let handle = |&index: &u32| state.series[index as usize].clone();
        let postings = |pair| table.by_tag.get(&pair).map_or(&[][..], |list| list);
        let Some(found) = (!table.by_tag.is_empty()).then(|| probes.candidates(postings)).flatten() else {
            return table.by_key.values().map(handle).collect();
        };
        let mut series: Vec<_> = found.iter().map(handle).collect();
        drop(state);
        series.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        series
    }

    /// The blocks of a series. [`BlockView::sort`] puts them in write order.
    #[inline]
    pub(crate) fn blocks<'a>(&'a self, series: &'a Series) -> impl DoubleEndedIterator<Item = BlockView<'a>> {
        series.blocks().filter_map(|block| BlockView::new(self, block))
    }
}
