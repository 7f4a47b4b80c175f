//! What reading a series costs, in decoded values. It bounds a slice's time and its frame's size.

use windlass_base::ColumnKind;
use windlass_scan::TimeRange;

use super::query::Query;
use super::source::Source;
use crate::format::TEXT_BYTES_PER_ROW;

/// Starting on a run costs about this many values.
const RUN_COST: usize = 16;
/// A value takes this much of a frame.
const VALUE_BYTES: usize = 8;

/// The costs of one scan.
#[derive(Clone, Copy)]
pub struct Costs<'a> {
    pub query: &'a Query,
    columns: usize,
    has_strings: bool,
}

impl<'a> Costs<'a> {
    pub fn new(query: &'a Query) -> Self {
        let columns = &query.columns;
        Self {
            query,
            columns: columns.len().max(1),
            has_strings: columns.iter().any(|column| column.kind == ColumnKind::String),
        }
    }

    /// Of one series of `source`, or more.
    #[inline]
    pub fn total(self, source: &Source, position: usize, time: TimeRange) -> usize {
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
        let cost = |rows: usize, text_bytes: usize| {
            (rows + RUN_COST) * self.columns + if self.has_strings { text_bytes / VALUE_BYTES } else { 0 }
        };
        match source {
            Source::Stored { index, series, .. } => {
                for (_, chunk) in self.query.chunks_in(index, series[position] as usize, time) {
                    let text_rows = (chunk.weight - u32::from(chunk.rows)) as usize;
                    mark(chunk.time.min, cost(chunk.rows.into(), text_rows * TEXT_BYTES_PER_ROW));
                }
            }
            Source::Memory { snapshot, series } => {
                for block in snapshot.blocks(&series[position]).filter(|block| block.time.overlaps(time)) {
                    mark(block.time.min, cost(block.rows, block.text_bytes()));
                }
            }
        }
    }
}
