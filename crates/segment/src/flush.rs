//! Turning memtables into one segment.

use std::sync::Arc;

use windlass_base::TableId;
use windlass_scan::TimeRange;

use crate::cells::Sheet;
use crate::format::{SegmentWriter, TEXT_BYTES_PER_ROW};
use crate::memtable::{Series, Written};
use crate::tags::Probes;
use crate::timeline::STRETCH_WEIGHT;
use crate::{Keep, Snapshot};

/// Writes what `keep` keeps of `memtables`.
pub fn write(memtables: &[Snapshot], keep: &Keep) -> SegmentWriter {
    let mut tables: Vec<TableId> = memtables.iter().flat_map(Snapshot::tables).collect();
    tables.sort_unstable();
    tables.dedup();
    let (mut flush, mut rows) = (Flush::default(), Vec::new());
    for table in tables {
        let Some(hashes) = keep(table) else { continue };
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
            same.iter().for_each(|(series, memtable)| memtable.rows(series, TimeRange::ALL, &mut rows));
            Written::sort(&mut rows);
            flush.write_series(table, &same[0].0.key, &rows);
        }
    }
    flush.writer
}

#[derive(Default)]
struct Flush {
    writer: SegmentWriter,
    sheet: Sheet,
    times: Vec<i64>,
}

impl Flush {
    /// Transposes a series' sorted rows into columns, a stretch at a time.
    fn write_series(&mut self, table: TableId, key: &[u8], rows: &[Written<'_>]) {
        let mut bytes = 0;
        for same_time in rows.chunk_by(|a, b| a.time == b.time) {
            if self.times.len().max(bytes / TEXT_BYTES_PER_ROW / 4) >= STRETCH_WEIGHT {
                self.write_stretch(table, key);
                bytes = 0;
            }
            for row in same_time.iter().map(|written| written.row()) {
                bytes += row.as_bytes().len();
                let position = self.times.len() as u32;
                row.fields().for_each(|(column, value)| {
                    self.sheet.column(column, value.kind()).push(position, value)
                });
            }
            self.times.push(same_time[0].time);
        }
        self.write_stretch(table, key);
    }

    fn write_stretch(&mut self, table: TableId, key: &[u8]) {
        self.sheet.settle();
        self.writer.write(table, key, &self.times, &self.sheet, 0..self.times.len());
        self.sheet.clear();
        self.times.clear();
    }
}
