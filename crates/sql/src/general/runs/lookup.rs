//! A join in which each row has one match at most, as when rows meet an aggregate of themselves.
//!
//! The streaming side's batches pass on as they are, with the held side's columns added. So they keep their size and
//! their runs, and their text keys are looked up once for each run.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::{concat_batches, filter, filter_record_batch, take};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::filter::FilterExecBuilder;
use futures::StreamExt;
use parking_lot::Mutex;

use super::keys::{ABSENT, KEY_BYTES, Keys};
use super::sides::{Origin, Sides};
use super::{Plan, evaluate, with_room_for};
use crate::guard::{bytes, claim, widest};
use crate::operator::Operator;

/// Which of the streaming side's rows are in the result.
#[derive(Clone, Copy, PartialEq)]
enum Kept {
    Matched,
    Unmatched,
    All,
}

/// The held side of a join.
pub(super) struct Lookup {
    keys: Keys,
    /// The row at each key's number.
    held: RecordBatch,
    streamed_keys: Vec<Arc<dyn PhysicalExpr>>,
    kept: Kept,
    /// Those for the filter are first.
    columns: Vec<Origin>,
    schema: SchemaRef,
    numbers: Vec<usize>,
}

impl Lookup {
    /// `None` unless the join can run so, with `rows` as the whole of the held side and `key_bytes` for their keys.
    pub fn new(sides: &Sides, rows: &[RecordBatch], key_bytes: usize) -> Result<Option<Self>> {
        let kept = match sides.kind {
            _ if sides.held_keys.is_empty() => return Ok(None),
            JoinType::Inner | JoinType::LeftSemi => Kept::Matched,
            JoinType::LeftAnti if sides.filter.is_none() => Kept::Unmatched,
            JoinType::Left if sides.filter.is_none() => Kept::All,
            _ => return Ok(None),
        };
        let Some((keys, held)) = index(&sides.held_schema, rows, &sides.held_keys, sides.nulls, key_bytes)?
        else {
            return Ok(None);
        };
        let fields = sides.filter.iter().flat_map(|it| it.schema().fields()).chain(sides.schema.fields());
        let schema = Arc::new(Schema::new(Vec::from_iter(fields.cloned())));
        let (streamed_keys, columns) =
            (sides.streamed_keys.clone(), [&sides.tested[..], &sides.shown].concat());
        Ok(Some(Self { keys, held, streamed_keys, kept, columns, schema, numbers: Vec::new() }))
    }

    /// A plan with the result of the join, which runs once.
    pub fn plan(self, sides: &Sides, streamed: Plan) -> Result<Plan> {
        let added = self.columns.iter().filter(|column| column.is_held);
        let row_bytes = added.map(|column| size_of::<u64>() + widest(self.held.column(column.index))).sum();
        let (schema, this) = (self.schema.clone(), Mutex::new(Some(self)));
        let pairs =
            Operator::plan("Lookup", Arc::new(""), schema.clone(), vec![streamed], move |mut inputs| {
                let mut this = this.lock().take().expect("it runs once");
                let pieces = with_room_for(row_bytes, inputs.remove(0));
                pieces.map(move |rows: Result<RecordBatch>| this.pair(rows?, row_bytes)).boxed()
            });
        let Some(test) = &sides.filter else { return Ok(pairs) };
        let result = (sides.tested.len()..schema.fields().len()).collect();
        Ok(Arc::new(
            FilterExecBuilder::new(test.expression().clone(), pairs)
                .apply_projection(Some(result))?
                .build()?,
        ))
    }

    fn pair(&mut self, mut rows: RecordBatch, row_bytes: usize) -> Result<RecordBatch> {
        claim(
            rows.num_rows() * row_bytes + rows.columns().iter().map(|column| bytes(column)).sum::<usize>(),
        )?;
        self.keys.number::<false>(&evaluate(&self.streamed_keys, &rows)?, &mut self.numbers)?;
        let numbers = &self.numbers[..];
        let is_matched = BooleanBuffer::collect_bool(numbers.len(), |row| numbers[row] != ABSENT);
        let is_kept =
            BooleanArray::from(if self.kept == Kept::Unmatched { !&is_matched } else { is_matched.clone() });
        let nulls = Some(NullBuffer::new(is_matched)).filter(|nulls| nulls.null_count() > 0);
        let matches = numbers.iter().map(|&number| number as u32).collect();
        let mut matches: ArrayRef = Arc::new(UInt32Array::new(matches, nulls));
        if self.kept != Kept::All {
            (rows, matches) = (filter_record_batch(&rows, &is_kept)?, filter(&matches, &is_kept)?);
        }
        let column = |&Origin { is_held, index }: &Origin| match is_held {
            true => take(self.held.column(index), &matches, None),
            false => Ok(rows.column(index).clone()),
        };
        let columns = self.columns.iter().map(column).collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

/// The rows that can match and their keys, if there are some, they fit, and no key is there twice.
fn index(
    schema: &SchemaRef,
    rows: &[RecordBatch],
    by: &[Arc<dyn PhysicalExpr>],
    nulls: NullEquality,
    key_bytes: usize,
) -> Result<Option<(Keys, RecordBatch)>> {
    let (mut keys, mut numbers, mut held, mut count) = (Keys::default(), Vec::new(), Vec::new(), 0);
    for rows in rows {
        claim(2 * rows.columns().iter().map(|column| bytes(column)).sum::<usize>())?;
        claim(rows.num_rows() * by.len() * KEY_BYTES)?;
        let valid = evaluate(by, rows)?
            .iter()
            .fold(None, |so_far, key| NullBuffer::union(so_far.as_ref(), key.nulls()));
        let rows = match valid.filter(|_| nulls == NullEquality::NullEqualsNothing) {
            Some(valid) => filter_record_batch(rows, &valid.into_inner().into())?,
            None => rows.clone(),
        };
        if rows.num_rows() > 0 {
            keys.number::<true>(&evaluate(by, &rows)?, &mut numbers)?;
        }
        count += rows.num_rows();
        if keys.len() < count || keys.bytes() > key_bytes {
            return Ok(None);
        }
        held.push(rows);
    }
    Ok(if count > 0 { Some((keys, concat_batches(schema, &held)?)) } else { None })
}
