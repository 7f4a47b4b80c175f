//! A scan, prepared for running.

use std::sync::Arc;

use windlass_base::{ColumnId, HashMap, TableId};
use windlass_batch::Places;
use windlass_scan::{Bar, Column, Formula, Output, Predicate, Scan, SortKey, TimeRange, Top};

use super::rollup::{Role, Windows, reaches};
use crate::Erasures;
use crate::format::{Chunk, TableIndex};
use crate::tags::TagFilter;

/// What every part of an execution shares.
pub struct Query {
    pub table: TableId,
    pub places: Places,
    pub erasures: Erasures,
    pub tags: TagFilter,
    /// The only rows to read, if not all are.
    pub windows: Option<Arc<Windows>>,
    pub role: Role,
    /// The filters that must look at each row.
    pub filters: Vec<Predicate>,
    pub output: Output,
    /// Of a top list by a column. One by time has rounds instead.
    pub bar: Option<Bar>,
    pub formulas: Vec<Formula>,
    /// The most values that one slice may put in a frame of rows, unless that is a single row.
    pub frame_values: usize,
    /// Every column that is read, once.
    pub columns: Vec<Column>,
    /// For each of the output's columns or aggregates, the position in `columns` of what it reads last.
    pub inputs: Vec<Option<usize>>,
    positions: HashMap<(ColumnId, u8), usize>,
}

impl Query {
    pub fn new(scan: Scan, places: Places, erasures: Erasures, frame_values: usize) -> Self {
        let Scan { table, mut filters, output, formulas, .. } = scan;
        let tags = TagFilter::extract(&mut filters);
        filters.iter_mut().for_each(Predicate::sort_lists);
        let most = if let Output::Rows(shown) | Output::Top(Top { columns: shown, .. }) = &output {
            shown.len()
        } else {
            0
        };
        let mut columns = Vec::with_capacity(most);
        let mut positions = HashMap::with_capacity_and_hasher(most, Default::default());
        let mut position = |column: Column| {
            *positions.entry((column.id, column.kind.code())).or_insert_with(|| {
                columns.push(column);
                columns.len() - 1
            })
        };
        let inputs = match &output {
            Output::Rows(columns) | Output::Top(Top { columns, .. }) => {
                columns.iter().map(|&c| Some(position(c))).collect()
            }
            Output::Aggregate { aggregates, .. } => {
                aggregates.iter().map(|aggregate| aggregate.inputs().map(&mut position).last()).collect()
            }
        };
        filters.iter().for_each(|filter| filter.for_each_column(&mut |column| _ = position(column)));
        formulas.iter().flat_map(Formula::fields).for_each(|field| _ = position(field));
        Self {
            table,
            places,
            erasures,
            tags,
            windows: None,
            role: Role::Answer,
            filters,
            bar: matches!(&output, Output::Top(top) if top.key != SortKey::Time).then(Bar::default),
            output,
            formulas,
            frame_values,
            columns,
            inputs,
            positions,
        }
    }

    /// The latest time up to `time` at which a round or a slice may begin.
    pub fn seam_before(&self, time: i64) -> i64 {
        if let Role::Tally { rules, .. } = &self.role { rules.bucket_of(time).min } else { time }
    }

    /// The times of a series that are read, if not all are.
    #[inline]
    pub fn windows_of(&self, key: &[u8]) -> Option<&[TimeRange]> {
        self.windows.as_ref().map(|windows| windows.of(key))
    }

    /// The chunks of a series that are read for `time`, with their positions.
    #[inline]
    pub fn chunks_in<'a>(
        &'a self,
        index: &'a TableIndex,
        series: usize,
        time: TimeRange,
    ) -> impl Iterator<Item = (usize, &'a Chunk)> {
        let windows = self.windows.as_ref().map(|windows| windows.of(index.key(series)));
        // Whether a row has any field left is told by pages.
        let tip = index.tips.find(series, time).filter(|_| self.erasures.dropped_columns.is_empty());
        let (first, chunks) = match (tip, index.chunks_of(series)) {
            (Some((tip, row)), _) => (index.chunks.len() + tip, std::slice::from_ref(row)),
            (None, all) => (all.start, &index.chunks[all]),
        };
        (first..)
            .zip(chunks)
            .filter(move |(_, chunk)| chunk.time.overlaps(time))
            .filter(move |(_, chunk)| windows.is_none_or(|it| reaches(it, chunk.time)))
    }

    /// The position in `columns` of one that is read.
    pub fn position(&self, column: Column) -> usize {
        self.positions[&(column.id, column.kind.code())]
    }
}
