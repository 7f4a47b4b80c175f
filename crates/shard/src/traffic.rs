//! Samples of a shard's rows and scans, from which the steward judges by which tag to cut its database.

use windlass_base::{ColumnId, ColumnKind, Env, TableId};
use windlass_batch::{PlaceBy, SeriesKey, series_hash};
use windlass_catalog::{Order, Position, wire_struct};
use windlass_gather::named_values;
use windlass_scan::Scan;

const MAX_ROWS: usize = 256;
const MAX_SCANS: usize = 64;
/// Once there are enough, one in this many of those offered replaces one, so that they span many requests.
const RENEWAL: u64 = 8;
/// A series' further tags are passed over.
const MAX_TAGS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub rows: Vec<RowSample>,
    pub scans: Vec<ScanSample>,
}

/// Hashes are cut to their top halves, as in a place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowSample {
    pub table: TableId,
    pub series: u32,
    pub tags: Vec<TagSample>,
    /// That of the row that was sent next.
    pub next_table: TableId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TagSample {
    pub column: ColumnId,
    pub value: u32,
    /// Whether the row that was sent next has this value too.
    pub repeats: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanSample {
    pub table: TableId,
    /// The tags of which it wants just one value.
    pub named: Vec<(ColumnId, u32)>,
}

wire_struct!(Traffic { rows, scans });
wire_struct!(RowSample { table, series, tags, next_table });
wire_struct!(TagSample { column, value, repeats });
wire_struct!(ScanSample { table, named });

fn half_hash(bytes: &[u8]) -> u32 {
    (series_hash(bytes) >> u32::BITS) as u32
}

fn widen(half: u32) -> u64 {
    u64::from(half) << u32::BITS
}

impl RowSample {
    /// Each of the two is a row's table and key.
    pub fn new((table, key): (TableId, &[u8]), (next_table, next): (TableId, &[u8])) -> Self {
        let tag = |(column, value): (_, &str)| TagSample {
            column,
            value: half_hash(value.as_bytes()),
            repeats: SeriesKey::tags(next).any(|it| it.1 == value),
        };
        Self {
            table,
            series: half_hash(key),
            tags: SeriesKey::tags(key).take(MAX_TAGS).map(tag).collect(),
            next_table,
        }
    }

    /// The tag by which an order places it, if it has that.
    pub fn tag_in(&self, order: &Order) -> Option<&TagSample> {
        let column = order.place_by(self.table).0?;
        self.tags.iter().find(|tag| tag.column == column)
    }

    pub fn position(&self, order: &Order) -> Position {
        let hash = widen(self.series);
        order.at(
            self.table,
            self.tag_in(order).map_or(hash, |tag| PlaceBy::place_within(widen(tag.value), hash)),
        )
    }
}

impl ScanSample {
    fn new(scan: &Scan) -> Self {
        let mut tags = Vec::new();
        for filter in &scan.filters {
            filter.for_each_column(&mut |it| tags.extend((it.kind == ColumnKind::Tag).then_some(it.id)));
        }
        tags.sort_unstable();
        tags.dedup();
        let named = |tag| match named_values(&scan.filters, tag)?[..] {
            [value] => Some((tag, half_hash(value.as_bytes()))),
            _ => None,
        };
        Self { table: scan.table, named: tags.into_iter().take(MAX_TAGS).filter_map(named).collect() }
    }

    /// Where the value begins that it wants of the tag by which an order places its table, if it wants just one.
    pub fn position(&self, order: &Order) -> Option<Position> {
        let column = order.place_by(self.table).0?;
        self.named.iter().find(|it| it.0 == column).map(|it| order.at(self.table, widen(it.1)))
    }
}

/// Keeps the samples of one shard.
#[derive(Default)]
pub(crate) struct Sampler {
    pub traffic: Traffic,
    /// A row that waits for the next.
    pending: Option<(TableId, Vec<u8>)>,
}

impl Sampler {
    pub fn offer_row(&mut self, env: &Env, table: TableId, key: &[u8]) {
        self.pending = is_due(env, &self.traffic.rows, MAX_ROWS).then(|| (table, key.to_vec()));
    }

    /// Whether it must be shown the next row.
    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.pending.is_some()
    }

    #[cold]
    pub fn see_next(&mut self, env: &Env, table: TableId, key: &[u8]) {
        if let Some(row) = self.pending.take() {
            keep(env, &mut self.traffic.rows, MAX_ROWS, RowSample::new((row.0, &row.1), (table, key)));
        }
    }

    pub fn offer_scan(&mut self, env: &Env, scan: &Scan) {
        if is_due(env, &self.traffic.scans, MAX_SCANS) {
            keep(env, &mut self.traffic.scans, MAX_SCANS, ScanSample::new(scan));
        }
    }
}

fn is_due<T>(env: &Env, samples: &[T], most: usize) -> bool {
    samples.len() < most || env.random().is_multiple_of(RENEWAL)
}

/// Puts it anywhere, so that the first few samples are as good as any.
fn keep<T>(env: &Env, samples: &mut Vec<T>, most: usize, sample: T) {
    let last = samples.len();
    samples.push(sample);
    samples.swap(env.random() as usize % (last + 1), last);
    samples.truncate(most);
}
