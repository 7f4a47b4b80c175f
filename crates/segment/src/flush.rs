//! Turning memtables into one segment.

use std::sync::Arc;

use windlass_base::{ColumnId, HashMap, TableId};
use windlass_batch::{Cell, Row};
use windlass_scan::TimeRange;

use crate::cells::Sheet;
use crate::format::SegmentWriter;
use crate::memtable::{Series, Written};
use crate::tags::Probes;
use crate::timeline::STRETCH_WEIGHT;
use crate::{Erase, Erasures, Keep, Snapshot};

/// A segment is seldom larger than its memtables over this.
const TYPICAL_SHRINKAGE: usize = 3;
/// Rows with long strings end a stretch early.
const STRETCH_BYTES: usize = 4 << 20;
/// Columns below this ID are found in an array, whose size it bounds, and the rest by hashing.
const LOW_COLUMNS: u32 = 1 << 16;
/// How far ahead rows are fetched into the cache, and how much of each.
const PREFETCH_ROWS: usize = 4;
const PREFETCH_BYTES: usize = 1024;

/// Writes what `keep` keeps of `memtables` and `erase` does not remove.
pub fn write(memtables: &[Snapshot], keep: &Keep, erase: Option<&Erase>) -> SegmentWriter {
    let stamp = memtables.iter().map(Snapshot::lowest_stamp).min().unwrap_or_default();
    let mut tables: Vec<TableId> = memtables.iter().flat_map(Snapshot::tables).collect();
    tables.sort_unstable();
    tables.dedup();
    let (mut flush, mut rows) = (Flush::default(), Vec::new());
    flush.writer.reserve(memtables.iter().map(Snapshot::bytes).sum::<usize>() / TYPICAL_SHRINKAGE);
    for table in tables {
        let Some(hashes) = keep(table) else { continue };
        flush.erasures = Erasures::of(erase, table, TimeRange::ALL, stamp);
        let mut series: Vec<(Arc<Series>, &Snapshot)> = Vec::new();
        for memtable in memtables {
            let kept =
                memtable.series(table, &Probes::default()).into_iter().filter(|s| hashes.contains(&s.hash));
            series.extend(kept.map(|series| (series, memtable)));
        }
        if memtables.len() > 1 {
            series.sort_by(|a, b| a.0.key.cmp(&b.0.key));
        }
        for same in series.chunk_by(|a, b| a.0.key == b.0.key) {
            rows.clear();
            let (key, time) = (&same[0].0.key, flush.erasures.unexpired());
            same.iter().for_each(|(series, memtable)| memtable.rows(series, time, &mut rows));
            flush.erasures.remove_from(&flush.erasures.holes(key), &mut rows);
            Written::sort(&mut rows);
            flush.write_series(table, key, &rows);
        }
    }
    flush.writer
}

#[derive(Default)]
struct Flush<'a> {
    writer: SegmentWriter,
    erasures: Erasures,
    sheet: Sheet,
    /// The stretch being gathered: its rows, for each the position of its time, and the times.
    rows: Vec<Row<'a>>,
    positions: Vec<u32>,
    times: Vec<i64>,
    /// By column ID, the cells that are present with their rows; and the IDs that have any.
    columns: Vec<Vec<(u32, Cell)>>,
    high_columns: HashMap<u32, Vec<(u32, Cell)>>,
    used: Vec<u32>,
}

impl<'a> Flush<'a> {
    /// Transposes a series' sorted rows into columns, a stretch at a time.
    fn write_series(&mut self, table: TableId, key: &[u8], rows: &[Written<'a>]) {
        let mut bytes = 0;
        rows.iter().take(PREFETCH_ROWS).for_each(|row| row.prefetch(0));
        for (index, written) in rows.iter().enumerate() {
            if self.times.last() != Some(&written.time) {
                if self.times.len() >= STRETCH_WEIGHT || bytes >= STRETCH_BYTES {
                    self.write_stretch(table, key);
                    bytes = 0;
                }
                self.times.push(written.time);
            }
            let row = written.row();
            if let Some(ahead) = rows.get(index + PREFETCH_ROWS) {
                (0..row.as_bytes().len().min(PREFETCH_BYTES))
                    .step_by(64)
                    .for_each(|offset| ahead.prefetch(offset));
            }
            bytes += row.as_bytes().len();
            self.scatter(row);
        }
        self.write_stretch(table, key);
    }

    #[inline]
    fn scatter(&mut self, row: Row<'a>) {
        let position = self.rows.len() as u32;
        for run in row.runs() {
            let ids = run.columns();
            let mut add = |column: &mut Vec<_>, cell: Cell, id| {
                if !cell.is_absent() {
                    if column.is_empty() {
                        self.used.push(id);
                    }
                    column.push((position, cell));
                }
            };
            let low = ids.start.min(LOW_COLUMNS) as usize..ids.end.min(LOW_COLUMNS) as usize;
            if self.columns.len() < low.end {
                self.columns.resize(low.end, Vec::new());
            }
            for ((column, cell), id) in self.columns[low.clone()].iter_mut().zip(run.cells()).zip(ids.clone())
            {
                add(column, cell, id);
            }
            if ids.end > LOW_COLUMNS {
                for (ColumnId(id), cell) in run.iter().skip(low.len()) {
                    add(self.high_columns.entry(id).or_default(), cell, id);
                }
            }
        }
        self.rows.push(row);
        self.positions.push(self.times.len() as u32 - 1);
    }

    fn write_stretch(&mut self, table: TableId, key: &[u8]) {
        for id in self.used.drain(..) {
            let column = self.columns.get_mut(id as usize).or_else(|| self.high_columns.get_mut(&id));
            let column = column.expect("a used column exists");
            if self.erasures.is_dropped(ColumnId(id)) {
                column.clear();
                continue;
            }
            let first = self.rows[column[0].0 as usize].value(column[0].1).expect("rows are validated");
            let cells = self.sheet.column(ColumnId(id), first.kind());
            cells.extend(column, &self.rows);
            if self.rows.len() > self.times.len() {
                cells.renumber(0, |row| self.positions[row as usize]);
                cells.settle();
            }
            column.clear();
        }
        self.writer.write(table, key, &self.times, &self.sheet, 0..self.times.len());
        self.sheet.clear();
        self.rows.clear();
        self.positions.clear();
        self.times.clear();
    }
}
