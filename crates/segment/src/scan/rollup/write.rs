//! The sink that rolls raw rows up: it makes one row of each series and bucket.

use parking_lot::Mutex;
use windlass_base::{DecodeError, Epoch, Sequence};
use windlass_batch::{Fields, RowsBuilder, Value};
use windlass_scan::{Frame, TimeRange};

use super::RollupRules;
use super::columns::{EARLIEST, LATEST, ROWS, SHAPES};
use super::shapes::Shapes;
use super::tally::Tally;
use crate::scan::query::Query;
use crate::scan::view::View;
use crate::scan::walk::Sink;
use crate::{Memtable, WriteOrder};

/// A row's format is sized for one line. So a bucket with more figures is written in parts, which a memtable joins.
const MAX_PART_CELLS: usize = 10_000;
const MAX_PART_TAIL_BYTES: usize = 8 << 20;
/// Each row repeats its key, which a memtable keeps once. So rows are handed over when they take this much.
const HELD_BYTES: usize = 1 << 20;

/// Where the rows of a rollup go. No two of them have a column of one series and bucket, so their order does not matter.
pub struct Tallies {
    pub stamp: Sequence,
    pub memtable: Mutex<Memtable>,
}

/// The query's columns are fields, by rising ID. No slice ends within a bucket.
pub struct TallySink<'a> {
    query: &'a Query,
    rules: &'a RollupRules,
    out: &'a Tallies,
    rows: RowsBuilder,
    /// The series and bucket being rolled up. The bucket is empty if there is none.
    key: Vec<u8>,
    bucket: TimeRange,
    shapes: Shapes,
    /// By the query's columns, and the positions of those that are there.
    tallies: Vec<Option<Box<Tally>>>,
    tallied: Vec<usize>,
    fields: Fields,
    floats: Vec<u64>,
}

impl<'a> TallySink<'a> {
    pub fn new(query: &'a Query, rules: &'a RollupRules, out: &'a Tallies) -> Self {
        Self {
            query,
            rules,
            out,
            rows: RowsBuilder::default(),
            key: Vec::new(),
            bucket: TimeRange::EMPTY,
            shapes: Shapes::default(),
            tallies: query.columns.iter().map(|_| None).collect(),
            tallied: Vec::new(),
            fields: Fields::default(),
            floats: Vec::new(),
        }
    }

    fn finish_bucket(&mut self) {
        let bucket = std::mem::take(&mut self.bucket);
        if bucket.is_empty() {
            return;
        }
        let (all, shapes) = self.shapes.finish();
        self.fields.clear();
        self.fields.set(ROWS.id, Value::Integer(all.rows as i64));
        self.fields.set(EARLIEST.id, Value::Integer(all.time.min - bucket.min));
        self.fields.set(LATEST.id, Value::Integer(all.time.max - bucket.min));
        self.fields.set(SHAPES.id, Value::String(&shapes));
        self.tallied.sort_unstable();
        for column in self.tallied.drain(..) {
            if self.fields.len() >= MAX_PART_CELLS || self.fields.tail_bytes() >= MAX_PART_TAIL_BYTES {
                self.rows.push_fields(self.query.table, &self.key, bucket.min, &self.fields);
                self.fields.clear();
            }
            let tally = self.tallies[column].take().expect("it is listed because it is there");
            tally.write(self.query.columns[column], all.time, self.rules.has_remainders, &mut self.fields);
        }
        self.rows.push_fields(self.query.table, &self.key, bucket.min, &self.fields);
        if self.rows.byte_len() >= HELD_BYTES {
            self.hand_over();
        }
    }

    fn hand_over(&mut self) {
        let order = WriteOrder { epoch: Epoch(0), slot: 0, position: 0 };
        self.out.memtable.lock().append(order, self.out.stamp, &std::mem::take(&mut self.rows).finish());
    }
}

impl Sink for TallySink<'_> {
    fn start_series(&mut self) {
        self.finish_bucket();
    }

    fn take(&mut self, view: &mut View<'_>) -> Result<(), DecodeError> {
        // Each column that has values, with those of them that are in the present bucket.
        let mut columns = Vec::new();
        for column in 0..self.query.columns.len() {
            view.load(column)?;
            columns.extend((!view.cells(column).rows.is_empty()).then_some((column, 0..0)));
        }
        let (times, mut rows) = (view.times(), 0..0);
        while let Some(&time) = times.get(rows.end) {
            if !self.bucket.contains(time) {
                self.finish_bucket();
                self.bucket = self.rules.bucket_of(time);
                view.key.clone_into(&mut self.key);
            }
            rows = rows.end..rows.end + times[rows.end..].partition_point(|&time| time <= self.bucket.max);
            for (column, values) in &mut columns {
                let cells = view.cells(*column);
                let ahead = &cells.rows[values.end..cells.rows.len().min(values.end + rows.len())];
                *values = values.end..values.end + ahead.partition_point(|&row| (row as usize) < rows.end);
                if values.start == values.end {
                    continue;
                }
                let tally = Tally::of(cells, values.clone(), times, &mut self.floats);
                match &mut self.tallies[*column] {
                    Some(held) => held.extend(tally, cells.kind),
                    absent => {
                        *absent = Some(Box::new(tally));
                        self.tallied.push(*column);
                    }
                }
            }
            let fields = columns.iter().filter(|(_, values)| !values.is_empty()).map(|(column, values)| {
                (self.query.columns[*column].id, &view.cells(*column).rows[values.clone()])
            });
            self.shapes.add(&times[rows.clone()], rows.start, fields);
        }
        Ok(())
    }

    fn finish(mut self) -> Frame {
        self.finish_bucket();
        if !self.rows.is_empty() {
            self.hand_over();
        }
        Frame::default()
    }
}
