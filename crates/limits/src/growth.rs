//! Which tables gain series, and which get rows from the future, by the rows that this node has parsed.
//!
//! A table has a sketch of its series, and a copy of that from some minutes ago. Those of several nodes can be merged, so a
//! series that comes by each of them counts once.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use windlass_base::metrics::Counter;
use windlass_base::{DatabaseId, Env, HashMap, TableId};
use windlass_batch::Rows;
use windlass_catalog::wire_struct;

use crate::{Limits, SeriesHash, Sketch};

/// A row is from the future if its time lies so far ahead.
pub const FUTURE_BEYOND: Duration = Duration::from_secs(600);
/// A series is new for one to two of these, in nanoseconds.
const PERIOD: i64 = 300_000_000_000;
/// One series in so many is sketched.
const SAMPLE: u64 = 64;
/// Past this many, the smaller half is forgotten.
const MAX_TABLES: usize = 8192;
/// A node reports so many tables by each measure.
const REPORTED: usize = 32;

type Small = Sketch<256>;

pub(crate) struct Growth {
    tables: Mutex<HashMap<(DatabaseId, TableId), Table>>,
    future_rows: Counter,
}

#[derive(Clone, Default)]
struct Table {
    now: Small,
    /// As it was when the period before this began, and when this did.
    before: [Small; 2],
    period: i64,
    /// How often `now` has changed in those two periods, and in all.
    changes: [u32; 3],
    future_rows: u64,
}

/// One node's figures of a table.
pub(crate) struct Report {
    pub database: DatabaseId,
    pub table: TableId,
    pub now: Bytes,
    pub before: Bytes,
    pub future_rows: u64,
}

wire_struct!(Report { database, table, now, before, future_rows });

#[derive(Clone, Debug, PartialEq)]
pub struct TableGrowth {
    pub database: DatabaseId,
    pub table: TableId,
    /// About how many were first seen in the last five to ten minutes.
    pub new_series: u64,
    /// Since the nodes started.
    pub future_rows: u64,
}

impl Table {
    fn turn_to(&mut self, period: i64) {
        for _ in 0..(period - self.period).clamp(0, 2) {
            self.before = [self.before[1].clone(), self.now.clone()];
            self.changes = [self.changes[1], 0, self.changes[2]];
        }
        self.period = period;
    }

    fn add(&mut self, hash: SeriesHash) {
        if self.now.add(hash) {
            self.changes[1..].iter_mut().for_each(|it| *it += 1);
        }
    }
}

impl Growth {
    pub fn new(env: &Env) -> Self {
        let help = "Rows that this node parsed, and whose time lay over ten minutes ahead";
        Self { tables: Mutex::default(), future_rows: env.metrics().counter("future_rows", help) }
    }

    /// The tables that grow most, have most future rows, or are largest: another node may see growth in those.
    pub fn reports(&self, now: i64) -> Vec<Report> {
        let mut tables = self.tables.lock();
        tables.values_mut().for_each(|it| it.turn_to(now / PERIOD));
        let measures: [fn(&Table) -> u64; 3] =
            [|it| (it.changes[0] + it.changes[1]).into(), |it| it.future_rows, |it| it.changes[2].into()];
        let (mut all, mut chosen) = (Vec::from_iter(tables.iter()), Vec::new());
        for measure in measures {
            all.sort_unstable_by_key(|it| (std::cmp::Reverse(measure(it.1)), it.0));
            let count = all.iter().take(REPORTED).take_while(|it| measure(it.1) > 0).count();
            chosen.extend(all.drain(..count));
        }
        let report = |(&(database, table), it): (_, &Table)| {
            let [now, before] = [&it.now, &it.before[0]].map(|it| Bytes::copy_from_slice(&it.0));
            Report { database, table, now, before, future_rows: it.future_rows }
        };
        chosen.into_iter().map(report).collect()
    }
}

/// The tables that have new series or future rows, those that grow most first.
pub(crate) fn merge(reports: impl Iterator<Item = Report>) -> Vec<TableGrowth> {
    let mut tables = std::collections::BTreeMap::<_, ([Small; 2], u64)>::new();
    for it in reports {
        let ([now, before], future_rows) = tables.entry((it.database, it.table)).or_default();
        now.merge(&it.now);
        before.merge(&it.before);
        *future_rows += it.future_rows;
    }
    let growth = |((database, table), ([now, before], future_rows)): (_, ([Small; 2], _))| TableGrowth {
        database,
        table,
        new_series: now.estimate().saturating_sub(before.estimate()) * SAMPLE,
        future_rows,
    };
    let mut all =
        Vec::from_iter(tables.into_iter().map(growth).filter(|it| it.new_series + it.future_rows > 0));
    all.sort_by_key(|it| std::cmp::Reverse((it.new_series, it.future_rows)));
    all
}

impl Limits {
    /// Notes rows that are about to be saved at the wall time `now`. Their `hashes` are computed if they are not given.
    pub fn note_rows(&self, database: DatabaseId, rows: &Rows, hashes: Option<&[SeriesHash]>, now: i64) {
        let (growth, future) = (&self.0.growth, now.saturating_add(FUTURE_BEYOND.as_nanos() as i64));
        let mut notable = Vec::new();
        for (at, row) in rows.iter().enumerate() {
            let hash = hashes.map_or_else(|| SeriesHash::of(row.table(), row.key()), |it| it[at]);
            if hash.0.is_multiple_of(SAMPLE) || row.time() > future {
                notable.push((row.table(), hash, row.time() > future));
            }
        }
        for rows in notable.chunk_by(|a, b| a.0 == b.0) {
            let mut tables = growth.tables.lock();
            if tables.len() >= MAX_TABLES {
                let worth = |(key, it): (&(DatabaseId, TableId), &Table)| {
                    (u64::from(it.changes[2]) + it.future_rows, *key)
                };
                let middle = *Vec::from_iter(tables.iter().map(worth)).select_nth_unstable(MAX_TABLES / 2).1;
                tables.retain(|key, it| worth((key, it)) > middle);
            }
            let table = tables.entry((database, rows[0].0)).or_default();
            table.turn_to(now / PERIOD);
            rows.iter().filter(|it| it.1.0.is_multiple_of(SAMPLE)).for_each(|it| table.add(it.1));
            if let count @ 1.. = rows.iter().filter(|it| it.2).count() as u64 {
                table.future_rows += count;
                growth.future_rows.inc_by(count);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn series_are_new_for_two_periods_and_count_once_however_many_nodes_see_them() {
        let nodes = [(); 3].map(|()| Growth::new(&Env::seeded(1)));
        let send = |node: usize, period, numbers: std::ops::Range<u32>| {
            let mut tables = nodes[node].tables.lock();
            let table = tables.entry((DatabaseId(1), TableId(1))).or_default();
            table.turn_to(period);
            let hashes = numbers.map(|it| SeriesHash::of(TableId(1), &it.to_le_bytes()));
            hashes.filter(|it| it.0.is_multiple_of(SAMPLE)).for_each(|it| table.add(it));
        };
        let new_at = |period| {
            merge(nodes.iter().flat_map(|it| it.reports(period * PERIOD)))
                .first()
                .map_or(0, |it| it.new_series)
        };
        (0..2).for_each(|node| send(node, 10, 0..100_000));
        assert!((80_000..120_000).contains(&new_at(11)), "{}", new_at(11));
        send(2, 12, 0..100_000);
        assert_eq!(new_at(12), 0);
        send(1, 12, 100_000..400_000);
        assert!((240_000..360_000).contains(&new_at(13)), "{}", new_at(13));
        assert_eq!(new_at(14), 0);
    }
}
