//! A scan, prepared for running.

use std::sync::{Arc, OnceLock};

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
    /// Every column that is read. One comes twice only if the output names it twice.
    pub columns: Vec<Column>,
    /// For each of the output's columns or aggregates, the position in `columns` of what it reads last.
    pub inputs: Vec<Option<usize>>,
    /// Made when it is first needed, which for plain rows is never.
    positions: OnceLock<HashMap<(ColumnId, u8), usize>>,
}

impl Query {
    pub fn new(scan: Scan, places: Places, erasures: Erasures, frame_values: usize) -> Self {
        let Scan { table, mut filters, output, formulas, .. } = scan;
        let tags = TagFilter::extract(&mut filters);
        filters.iter_mut().for_each(Predicate::sort_lists);
        let mut columns = match &output {
            Output::Rows(shown) | Output::Top(Top { columns: shown, .. }) => shown.clone(),
            Output::Aggregate { .. } => Vec::new(),
        };
        let (shown, mut positions) = (columns.len(), None);
        let mut position = |column: Column| {
            let positions = positions.get_or_insert_with(|| positions_of(&columns));
            *positions.entry((column.id, column.kind.code())).or_insert_with(|| {
                columns.push(column);
                columns.len() - 1
            })
        };
        let inputs = match &output {
            Output::Rows(_) | Output::Top(_) => (0..shown).map(Some).collect(),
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
            positions: positions.map_or_else(OnceLock::new, OnceLock::from),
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
        self.positions.get_or_init(|| positions_of(&self.columns))[&(column.id, column.kind.code())]
    }
}

fn positions_of(columns: &[Column]) -> HashMap<(ColumnId, u8), usize> {
    columns.iter().zip(0..).map(|(column, position)| ((column.id, column.kind.code()), position)).collect()
}
