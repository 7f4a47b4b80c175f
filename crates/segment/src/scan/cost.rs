//! What reading a series costs, in decoded values. It bounds a slice's time and its frame's size.

use windlass_base::ColumnKind;
use windlass_scan::{Column, TimeRange};

use super::source::{Source, chunks_in};
use crate::format::TEXT_BYTES_PER_ROW;
use crate::memtable::Series;

/// Starting on a run costs about this many values,
const RUN_COST: usize = 16;
/// and reaching a memtable's row, which is a cache miss, this many.
const MEMORY_ROW_COST: usize = 8;
/// A value takes this much of a frame.
const VALUE_BYTES: usize = 8;
/// A memtable's rows are described in lots of about this cost.
const MEMORY_MARK_COST: usize = 1024;

/// The costs of one scan.
#[derive(Clone, Copy)]
pub struct Costs {
    columns: usize,
    has_strings: bool,
}

impl Costs {
    pub fn new(columns: &[Column]) -> Self {
        Self {
            columns: columns.len().max(1),
            has_strings: columns.iter().any(|column| column.kind == ColumnKind::String),
        }
    }

    /// Of one series of `source`, or more.
    #[inline]
    pub fn total(self, source: &Source, position: usize, time: TimeRange) -> usize {
        if let Source::Memory { snapshot, series } = source {
            let (series, times) = (&series[position], snapshot.times(&series[position]));
            let rows = if time.covers(series.time) {
                times.len()
            } else {
                times.filter(|&at| time.contains(at)).count()
            };
            return RUN_COST + rows * self.of_row(series);
        }
        let mut total = 0;
        self.by_time(source, position, time, |_, cost| total += cost);
        total
    }

    /// Calls `mark` with the costs that make up [`Self::total`], and the time at which each starts.
    #[inline]
    pub fn by_time(
        self,
        source: &Source,
        position: usize,
        time: TimeRange,
        mut mark: impl FnMut(i64, usize),
    ) {
        match source {
            Source::Stored { index, series, .. } => {
                for (_, chunk) in chunks_in(index, series[position] as usize, time) {
                    let text =
                        if self.has_strings { (chunk.weight - u32::from(chunk.rows)) as usize } else { 0 };
                    mark(
                        chunk.time.min,
                        (usize::from(chunk.rows) + RUN_COST) * self.columns
                            + text * TEXT_BYTES_PER_ROW / VALUE_BYTES,
                    );
                }
            }
            Source::Memory { snapshot, series } => {
                let (of_row, times) = (self.of_row(&series[position]), snapshot.times(&series[position]));
                let lot = MEMORY_MARK_COST.div_ceil(of_row);
                times.filter(|&at| time.contains(at)).step_by(lot).for_each(|at| mark(at, lot * of_row));
            }
        }
    }

    #[inline]
    fn of_row(self, series: &Series) -> usize {
        MEMORY_ROW_COST
            + self.columns
            + if self.has_strings { series.longest_row as usize / VALUE_BYTES } else { 0 }
    }
}
