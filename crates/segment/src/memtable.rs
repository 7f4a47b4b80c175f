//! Rows that are durable in the WAL and not yet in a segment.
//!
//! A memtable keeps each batch's bytes as they came, and for each series a list of where its rows
//! are. Appending costs one hash lookup a row and never looks at a field.
//!
//! The lock is held only to append a batch or to pick series. A reader leaves with shared handles
//! on the series' lists and works on those; if a list grows meanwhile, the writer copies it. So a
//! slow scan on a low-priority thread cannot hold up an acknowledgement.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use hashbrown::HashTable;
use parking_lot::RwLock;
use smallvec::SmallVec;
use windlass_base::{Epoch, HashMap, Sequence, TableId};
use windlass_batch::{Row, Rows};
use windlass_scan::TimeRange;

use crate::cpu::prefetch;
use crate::tags::{Probes, pair_hashes};

/// A table with no more series than this is searched without an index.
const UNINDEXED_SERIES: usize = 8;
/// Estimates of what the bookkeeping takes, for [`Memtable::bytes`].
const TABLE_BYTES: usize = 512;
const SERIES_BYTES: usize = 320;
const ROW_BYTES: usize = 24;

/// A batch's place in its shard's order of writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteOrder {
    pub epoch: Epoch,
    pub slot: u64,
    pub position: u32,
}

/// Recent rows of one shard. Clones share their content.
#[derive(Clone, Default)]
pub struct Memtable(Arc<Shared>);

/// The batches that a memtable held at one moment.
#[derive(Clone)]
pub struct Snapshot {
    shared: Arc<Shared>,
    batches: u32,
    stamp: Sequence,
}

#[derive(Default)]
struct Shared {
    state: RwLock<State>,
    batches: Batches,
}

#[derive(Default)]
struct State {
    tables: HashMap<TableId, Table>,
    batches: u32,
    bytes: usize,
    stamp: Sequence,
    lowest_stamp: Sequence,
}

/// Series are named by their position in `series`.
#[derive(Default)]
struct Table {
    series: Vec<Arc<Series>>,
    by_hash: HashTable<u32>,
    by_key: BTreeMap<Arc<[u8]>, u32>,
    /// Empty while the table is small.
    by_tag: HashMap<u32, SmallVec<[u32; 4]>>,
}

/// Where the rows of one series are.
#[derive(Clone)]
pub(crate) struct Series {
    pub key: Arc<[u8]>,
    pub hash: u64,
    pub time: TimeRange,
    /// In bytes.
    pub longest_row: u32,
    /// In order of arrival.
    rows: Vec<RowPlace>,
}

#[derive(Clone, Copy)]
struct RowPlace {
    time: i64,
    batch: u32,
    offset: u32,
}

/// A row of a snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Written<'a> {
    pub time: i64,
    batch: &'a Batch,
    offset: u32,
}

struct Batch {
    order: WriteOrder,
    stamp: Sequence,
    rows: Rows,
}

/// A list that only grows and never moves, so it is read without the lock. Block `n` has 2^n slots.
#[derive(Default)]
struct Batches([OnceLock<Box<[OnceLock<Batch>]>>; u32::BITS as usize]);

impl Batches {
    #[inline]
    fn slot(&self, index: u32) -> &OnceLock<Batch> {
        let block = (index + 1).ilog2();
        let slots =
            self.0[block as usize].get_or_init(|| (0..1u32 << block).map(|_| OnceLock::new()).collect());
        &slots[(index + 1 - (1 << block)) as usize]
    }
}

impl Memtable {
    /// Whether any snapshot or clone of it exists.
    pub fn is_read(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// Adds a batch that was resolved under the catalog `stamp`.
    ///
    /// Batches may come in any order and go to any of a shard's memtables, since `order` decides
    /// which write wins. Rows outside the shard's range are harmless: scans and flushes skip them.
    pub fn append(&self, order: WriteOrder, stamp: Sequence, rows: Rows) {
        let state = &mut *self.0.state.write();
        let mut added = rows.as_bytes().len() + rows.len() * ROW_BYTES;
        for (offset, row) in rows.with_offsets() {
            let table = state.tables.entry(row.table()).or_insert_with(|| {
                added += TABLE_BYTES;
                Table::default()
            });
            let series = table.series(row.key(), &mut added);
            let offset = u32::try_from(offset).expect("a batch is under 4 GiB");
            series.time = series.time.union(TimeRange::at(row.time()));
            series.longest_row = series.longest_row.max(row.as_bytes().len() as u32);
            series.rows.push(RowPlace { time: row.time(), batch: state.batches, offset });
        }
        let fresh = self.0.batches.slot(state.batches).set(Batch { order, stamp, rows }).is_ok();
        assert!(fresh, "batches are appended under the lock");
        state.lowest_stamp = if state.batches == 0 { stamp } else { state.lowest_stamp.min(stamp) };
        state.batches += 1;
        state.bytes += added;
        state.stamp = state.stamp.max(stamp);
    }

    /// About the memory held.
    pub fn bytes(&self) -> usize {
        self.0.state.read().bytes
    }

    pub fn is_empty(&self) -> bool {
        self.0.state.read().batches == 0
    }

    /// Pins the present content, in constant time.
    pub fn snapshot(&self) -> Snapshot {
        let state = self.0.state.read();
        Snapshot { shared: self.0.clone(), batches: state.batches, stamp: state.stamp }
    }
}

impl Table {
    #[inline]
    fn series(&mut self, key: &[u8], added: &mut usize) -> &mut Series {
        let hash = windlass_batch::series_hash(key);
        let found =
            self.by_hash.find(spread(hash), |&index| *self.series[index as usize].key == *key).copied();
        let index = found.unwrap_or_else(|| {
            *added += SERIES_BYTES + key.len();
            self.add(key.into(), hash)
        });
        Arc::make_mut(&mut self.series[index as usize])
    }

    fn add(&mut self, key: Arc<[u8]>, hash: u64) -> u32 {
        let index = self.series.len();
        self.by_key.insert(key.clone(), index as u32);
        self.series.push(Arc::new(Series {
            key,
            hash,
            time: TimeRange::EMPTY,
            longest_row: 0,
            rows: Vec::new(),
        }));
        self.by_hash
            .insert_unique(spread(hash), index as u32, |&index| spread(self.series[index as usize].hash));
        if index >= UNINDEXED_SERIES {
            for index in if index == UNINDEXED_SERIES { 0 } else { index }..=index {
                for pair in pair_hashes(&self.series[index].key) {
                    self.by_tag.entry(pair).or_default().push(index as u32);
                }
            }
        }
        index as u32
    }
}

/// The series of a split table share their hashes' top bits, on which the hash table relies.
fn spread(hash: u64) -> u64 {
    hash.rotate_left(32)
}

impl Snapshot {
    /// The highest catalog stamp among the batches.
    pub fn stamp(&self) -> Sequence {
        self.stamp
    }

    /// About the memory held, or more.
    pub(crate) fn bytes(&self) -> usize {
        self.shared.state.read().bytes
    }

    /// No batch has a lower stamp.
    pub(crate) fn lowest_stamp(&self) -> Sequence {
        if self.batches == 0 { Sequence(u64::MAX) } else { self.shared.state.read().lowest_stamp }
    }

    pub(crate) fn tables(&self) -> Vec<TableId> {
        self.shared.state.read().tables.keys().copied().collect()
    }

    /// The number of series in a table, or more.
    pub(crate) fn series_count(&self, table: TableId) -> usize {
        self.shared.state.read().tables.get(&table).map_or(0, |table| table.series.len())
    }

    /// In key order, the series of `table` that `probes` leave possible. Some may have no rows here.
    pub(crate) fn series(&self, table: TableId, probes: &Probes) -> Vec<Arc<Series>> {
        let state = self.shared.state.read();
        let Some(table) = state.tables.get(&table) else { return Vec::new() };
        let handle = |&index: &u32| table.series[index as usize].clone();
        let postings = |pair| table.by_tag.get(&pair).map_or(&[][..], |list| list);
        let Some(found) = (!table.by_tag.is_empty()).then(|| probes.candidates(postings)).flatten() else {
            return table.by_key.values().map(handle).collect();
        };
        let mut series: Vec<_> = found.iter().map(handle).collect();
        drop(state);
        series.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        series
    }

    /// The times of a series' rows, in no order and with repeats.
    pub(crate) fn times<'a>(
        &self,
        series: &'a Series,
    ) -> impl DoubleEndedIterator<Item = i64> + ExactSizeIterator + use<'a> {
        self.visible(series).iter().map(|place| place.time)
    }

    /// Appends the rows of a series that lie in `time`. [`Written::sort`] puts them in order.
    pub(crate) fn rows<'a>(&'a self, series: &Series, time: TimeRange, out: &mut Vec<Written<'a>>) {
        out.extend(self.visible(series).iter().filter(|place| time.contains(place.time)).map(|place| {
            let batch = self.shared.batches.slot(place.batch).get().expect("a snapshot's batches are stored");
            Written { time: place.time, batch, offset: place.offset }
        }));
    }

    fn visible<'a>(&self, series: &'a Series) -> &'a [RowPlace] {
        let newer = series.rows.iter().rev().take_while(|place| place.batch >= self.batches).count();
        &series.rows[..series.rows.len() - newer]
    }
}

impl<'a> Written<'a> {
    /// Sorts by time, and rows of one time in write order.
    pub fn sort(rows: &mut [Self]) {
        if !rows.is_sorted_by(|a, b| a.time < b.time) {
            rows.sort_by(|a, b| {
                a.time.cmp(&b.time).then_with(|| (a.batch.order, a.offset).cmp(&(b.batch.order, b.offset)))
            });
        }
    }

    pub fn stamp(self) -> Sequence {
        self.batch.stamp
    }

    /// Starts fetching the cache line `offset` bytes into the row. A series' rows lie far apart.
    #[inline]
    pub fn prefetch(self, offset: usize) {
        prefetch(self.batch.rows.as_bytes(), self.offset as usize + offset);
    }

    /// Starts fetching what [`Self::row`] reads, if the key is short.
    #[inline]
    pub fn prefetch_start(self) {
        self.prefetch(0);
        self.prefetch(64);
    }

    #[inline]
    pub fn row(self) -> Row<'a> {
        Row::at(self.batch.rows.as_bytes(), self.offset as usize)
    }
}
