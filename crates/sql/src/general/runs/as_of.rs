//! An as-of join whose right side fits in memory. Neither side is sorted: each key's times are listed, and a left row
//! looks first where the one before it matched, since times mostly rise.
//!
//! DataFusion's sorts both sides, and then takes some hundreds of nanoseconds for each row.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullBufferBuilder, RecordBatch, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat_batches, take};
use arrow::datatypes::{SchemaRef, TimestampNanosecondType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchemaRef, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::Operator::{Gt, GtEq, Lt};
use datafusion::logical_expr::{self, AsOfJoin, Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use futures::{StreamExt, TryStreamExt, stream};

use super::keys::Keys;
use super::{Plan, with_room_for};
use crate::guard::{bytes, claim, widest};
use crate::mend::upwards;
use crate::operator::{Batches, Operator};
use crate::table::TIME_TYPE;

/// Puts this join in the place of DataFusion's wherever the keys and the times are columns.
pub(in crate::general) fn hold_right_sides(plan: LogicalPlan) -> Result<LogicalPlan> {
    let replace = &mut |node: LogicalPlan| {
        let ours = if let LogicalPlan::AsOfJoin(join) = &node { AsOf::new(join) } else { None };
        let extension = |ours| LogicalPlan::Extension(Extension { node: Arc::new(ours) });
        Ok(ours.map(extension).map_or(Transformed::no(node), Transformed::yes))
    };
    Ok(upwards(plan, replace)?.data)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::general) struct AsOf {
    inputs: Vec<LogicalPlan>,
    /// For each side, the positions of its keys and then of its time.
    columns: [Vec<usize>; 2],
    comparison: logical_expr::Operator,
    schema: DFSchemaRef,
}

impl AsOf {
    fn new(join: &AsOfJoin) -> Option<Self> {
        let (sides, times) = ([join.left.schema(), join.right.schema()], &join.match_condition);
        let (mut columns, mut kinds) = ([Vec::new(), Vec::new()], [Vec::new(), Vec::new()]);
        for pair in join.on.iter().map(|(left, right)| [left, right]).chain([[&times.left, &times.right]]) {
            for (side, expr) in pair.into_iter().enumerate() {
                let index = sides[side].maybe_index_of_column(expr.try_as_col()?)?;
                columns[side].push(index);
                kinds[side].push(sides[side].field(index).data_type());
            }
        }
        let applies = !join.on.is_empty()
            && kinds[0] == kinds[1]
            && kinds[0].iter().all(|kind| Keys::can_hold(kind) && !kind.is_floating())
            && *kinds[0][join.on.len()] == TIME_TYPE
            && join.schema.fields().len() == sides[0].fields().len() + sides[1].fields().len();
        let inputs = vec![LogicalPlan::clone(&join.left), LogicalPlan::clone(&join.right)];
        applies.then(|| Self { inputs, columns, comparison: times.op, schema: join.schema.clone() })
    }

    pub fn physical(&self, inputs: &[Plan]) -> Plan {
        let (this, schema) = (Arc::new(self.clone()), self.schema.inner().clone());
        Operator::plan("AsOf", Arc::new(self.comparison), schema, inputs.to_vec(), move |mut inputs| {
            let (left, right) = (inputs.remove(0), inputs.remove(0));
            stream::once(this.clone().run(left, right)).try_flatten().boxed()
        })
    }

    async fn run(
        self: Arc<Self>,
        left: SendableRecordBatchStream,
        right: SendableRecordBatchStream,
    ) -> Result<Batches> {
        let mut held = Held::new(&right.schema(), right.try_collect().await?, &self.columns[1])?;
        let row_bytes = held.rows.columns().iter().map(|column| size_of::<u64>() + widest(column)).sum();
        let pair = move |rows: Result<RecordBatch>| {
            let rows = rows?;
            claim(rows.num_rows() * row_bytes)?;
            let matches = held.matches(&rows, &self.columns[0], self.comparison)?;
            let added = held.rows.columns().iter().map(|column| take(column, &matches, None));
            let columns = rows.columns().iter().cloned().map(Ok).chain(added).collect::<Result<_, _>>()?;
            Ok(RecordBatch::try_new(self.schema.inner().clone(), columns)?)
        };
        Ok(with_room_for(row_bytes, left).map(pair).boxed())
    }
}

/// The right side.
struct Held {
    rows: RecordBatch,
    keys: Keys,
    /// For each key, its rows and their times, in order of time.
    by_key: Vec<Vec<(i64, u32)>>,
}

impl Held {
    fn new(schema: &SchemaRef, batches: Vec<RecordBatch>, columns: &[usize]) -> Result<Self> {
        let size = |rows: &RecordBatch| {
            rows.columns().iter().map(|column| bytes(column)).sum::<usize>()
                + rows.num_rows() * size_of::<(i64, u32)>()
        };
        claim(batches.iter().map(size).sum())?;
        let (mut keys, mut by_key, mut first, mut numbers) =
            (Keys::default(), Vec::<Vec<_>>::new(), 0, Vec::new());
        for rows in batches.iter().filter(|rows| rows.num_rows() > 0) {
            let (key_columns, times, valid) = split(rows, columns);
            keys.number::<true>(&key_columns, &mut numbers)?;
            by_key.resize_with(keys.len(), Vec::new);
            for (row, (&number, &time)) in numbers.iter().zip(times).enumerate() {
                if valid.as_ref().is_none_or(|valid| valid.is_valid(row)) {
                    by_key[number].push((time, (first + row) as u32));
                }
            }
            first += rows.num_rows();
        }
        by_key.iter_mut().for_each(|rows| rows.sort_unstable());
        Ok(Self { rows: concat_batches(schema, &batches)?, keys, by_key })
    }

    /// For each of the left side's `rows`, the held row that it matches.
    fn matches(
        &mut self,
        rows: &RecordBatch,
        columns: &[usize],
        comparison: logical_expr::Operator,
    ) -> Result<UInt32Array> {
        let ((key_columns, times, valid), mut numbers) = (split(rows, columns), Vec::new());
        self.keys.number::<false>(&key_columns, &mut numbers)?;
        let (looks_back, equal_is_before) =
            (matches!(comparison, Gt | GtEq), matches!(comparison, GtEq | Lt));
        let (mut found, mut nulls, mut before) =
            (vec![0; numbers.len()], NullBufferBuilder::new(numbers.len()), 0);
        for (row, (&number, &time)) in numbers.iter().zip(times).enumerate() {
            let held = self.by_key.get(number).map_or(&[][..], Vec::as_slice);
            let is_before = |other: &(i64, u32)| other.0 < time || equal_is_before && other.0 == time;
            let is_edge = |at: usize| {
                (at == 0 || held.get(at - 1).is_some_and(is_before)) && !held.get(at).is_some_and(is_before)
            };
            before = match before {
                _ if is_edge(before + 1) => before + 1,
                _ if is_edge(before) => before,
                _ => held.partition_point(is_before),
            };
            let matched = held.get(before.wrapping_sub(usize::from(looks_back)));
            let matched = matched.filter(|_| valid.as_ref().is_none_or(|valid| valid.is_valid(row)));
            nulls.append(matched.is_some());
            found[row] = matched.map_or(0, |matched| matched.1);
        }
        Ok(UInt32Array::new(found.into(), nulls.finish()))
    }
}

/// The keys, the times, and which rows have them all.
fn split<'r>(rows: &'r RecordBatch, columns: &[usize]) -> (Vec<ArrayRef>, &'r [i64], Option<NullBuffer>) {
    let (&time, keys) = columns.split_last().expect("the time is last");
    let valid =
        columns.iter().fold(None, |so_far, &at| NullBuffer::union(so_far.as_ref(), rows.column(at).nulls()));
    let times = rows.column(time).as_primitive::<TimestampNanosecondType>().values();
    (keys.iter().map(|&at| rows.column(at).clone()).collect(), times, valid)
}

impl PartialOrd for AsOf {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for AsOf {
    fn name(&self) -> &str {
        "AsOf"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        self.inputs.iter().collect()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "AsOf: {}", self.comparison)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { inputs, ..self.clone() })
    }
}
