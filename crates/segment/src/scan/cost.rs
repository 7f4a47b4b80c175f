//! What reading a series costs, in decoded values. It bounds a slice's time and its frame's size.

use windlass_base::ColumnKind;
use windlass_scan::{Output, TimeRange};

use super::query::Query;
use super::rollup::Role;
use super::source::Source;
use crate::format::TEXT_BYTES_PER_ROW;

/// Starting on a run costs about this many values.
const RUN_COST: usize = 16;
/// A value takes this much of a frame.
const VALUE_BYTES: usize = 8;
/// A row is put to this many tests in the time that decoding a value takes.
const TESTS_PER_VALUE: usize = 4;
/// This many of the tags in the rows of an aggregate count as one value, since groups are mostly shared.
const TAGS_PER_VALUE: usize = 4;

/// The costs of one scan.
#[derive(Clone, Copy)]
pub struct Costs<'a> {
    pub query: &'a Query,
    columns: usize,
    has_strings: bool,
    /// Whether the result holds values from the keys of series.
    shows_tags: bool,
    grouped_tags: usize,
    bucket_width: Option<u64>,
}

impl<'a> Costs<'a> {
    pub fn new(query: &'a Query) -> Self {
        let columns = &query.columns;
        let mut tests = 0;
        query.filters.iter().for_each(|filter| filter.for_each_column(&mut |_| tests += 1));
        let (grouped_tags, bucket_width) = match &query.output {
            Output::Aggregate { group_by, bucket, .. } => (group_by.len(), bucket.map(|it| it.width as u64)),
            Output::Rows(_) | Output::Top(_) => (0, None),
        };
        Self {
            query,
            columns: columns.len().max(1).max(tests / TESTS_PER_VALUE),
            shows_tags: grouped_tags > 0
                || matches!(query.role, Role::FindStale { .. } | Role::Tally { .. })
                || columns.iter().any(|column| column.kind == ColumnKind::Tag),
            grouped_tags,
            bucket_width,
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
        let key = if self.shows_tags { source.key(position).len() / VALUE_BYTES } else { 0 };
        let cost = |rows: usize, text_bytes: usize, span: TimeRange| {
            let decoded = (rows + RUN_COST) * self.columns
                + if self.has_strings { text_bytes / VALUE_BYTES } else { 0 };
            // Each group has a value for every tag, even for those that its series lacks.
            let buckets = self
                .bucket_width
                .filter(|_| self.grouped_tags > TAGS_PER_VALUE)
                .map_or(0, |width| span.max.abs_diff(span.min) / width);
            decoded.max(
                key + self.grouped_tags + self.grouped_tags * rows.min(buckets as usize) / TAGS_PER_VALUE,
            )
        };
        match source {
            Source::Stored { index, series, .. } => {
                for (_, chunk) in self.query.chunks_in(index, series[position] as usize, time) {
                    let text_rows = (chunk.weight - u32::from(chunk.rows)) as usize;
                    mark(chunk.time.min, cost(chunk.rows.into(), text_rows * TEXT_BYTES_PER_ROW, chunk.time));
                }
            }
            Source::Memory { snapshot, series } => {
                for block in snapshot.blocks(&series[position]).filter(|block| block.time.overlaps(time)) {
                    mark(block.time.min, cost(block.rows, block.text_bytes(), block.time));
                }
            }
        }
    }
}
