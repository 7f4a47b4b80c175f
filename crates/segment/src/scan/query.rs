//! A scan, prepared for running.

use std::ops::RangeInclusive;

use windlass_base::{ColumnId, HashMap, TableId};
use windlass_scan::{Column, Formula, Output, Predicate, Scan, Top};

use crate::Erasures;
use crate::tags::TagFilter;

/// What every part of an execution shares.
pub struct Query {
    pub table: TableId,
    pub hashes: RangeInclusive<u64>,
    pub erasures: Erasures,
    pub tags: TagFilter,
    /// The filters that must look at each row.
    pub filters: Vec<Predicate>,
    pub output: Output,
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
    pub fn new(scan: Scan, hashes: RangeInclusive<u64>, erasures: Erasures, frame_values: usize) -> Self {
        let Scan { table, mut filters, output, formulas, .. } = scan;
        let tags = TagFilter::extract(&mut filters);
        let (mut columns, mut positions) = (Vec::new(), HashMap::default());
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
            hashes,
            erasures,
            tags,
            filters,
            output,
            formulas,
            frame_values,
            columns,
            inputs,
            positions,
        }
    }

    /// The position in `columns` of one that is read.
    pub fn position(&self, column: Column) -> usize {
        self.positions[&(column.id, column.kind.code())]
    }
}
