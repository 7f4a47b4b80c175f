//! A window that needs all its rows before it gives any. It holds only the columns that its functions read, and the rows
//! themselves wait in a file once they are many.
//!
//! DataFusion's holds all the rows twice until the last has been taken, which leaves no room for a sort above it.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch, RecordBatchOptions};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, WindowExpr,
};
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use futures::{StreamExt, TryStreamExt, stream};
use windlass_base::HashSet;

use super::window::of_partitions;
use super::{Plan, evaluate, run_starts};
use crate::bins::Stash;
use crate::guard::{bytes, claim};
use crate::operator::{Batches, Operator};
use crate::session::Session;

/// The rows go on in a file once they take a query's memory over this.
const HELD_SHARE: usize = 8;

type Calls = Arc<[Arc<dyn WindowExpr>]>;

/// The guards cannot see into this operator, so it takes only functions of numbers and times.
pub(super) fn by_columns(operator: &Plan, session: &Arc<Session>) -> Option<Plan> {
    let window = operator.downcast_ref::<WindowAggExec>()?;
    let (calls, input) = (Calls::from(window.window_expr()), window.input().schema());
    let is_fixed = |kind: &DataType| kind.is_primitive() || *kind == DataType::Boolean;
    let is_plain = |call: &Arc<dyn WindowExpr>| {
        call.field().is_ok_and(|it| is_fixed(it.data_type()))
            && call.partition_by() == calls[0].partition_by()
            && call.expressions().iter().all(|it| it.data_type(&input).is_ok_and(|kind| is_fixed(&kind)))
    };
    calls.iter().all(is_plain).then_some(())?;
    let detail = Arc::new(displayable(window).one_line().to_string().trim_end().to_owned());
    let (schema, session) = (window.schema(), session.clone());
    let run = move |rows| {
        stream::once(computed(calls.clone(), schema.clone(), rows, session.clone())).try_flatten().boxed()
    };
    Some(Operator::each_partition("Whole", detail, window.properties().clone(), window.input(), run))
}

/// All that `call` computes of its rows.
fn reads(call: &Arc<dyn WindowExpr>) -> impl Iterator<Item = Arc<dyn PhysicalExpr>> {
    let (all, any) = (call.all_expressions(), call.as_any());
    let filter = match any.downcast_ref::<PlainAggregateWindowExpr>() {
        Some(plain) => plain.filter_expr(),
        None => any.downcast_ref::<SlidingAggregateWindowExpr>().and_then(|it| it.filter_expr()),
    };
    all.args.into_iter().chain(all.partition_by_exprs).chain(all.order_by_exprs).chain(filter.cloned())
}

async fn computed(
    calls: Calls,
    schema: SchemaRef,
    mut input: SendableRecordBatchStream,
    session: Arc<Session>,
) -> Result<Batches> {
    let read = HashSet::from_iter(
        calls.iter().flat_map(reads).flat_map(|it| collect_columns(&it)).map(|it| it.index()),
    );
    let (mut stash, mut held) = (Stash::new(Vec::new()), vec![Vec::new(); input.schema().fields().len()]);
    while let Some(rows) = input.try_next().await? {
        read.iter().for_each(|&at| held[at].push(rows.column(at).clone()));
        stash.push(rows)?;
        stash.spill_past(
            session.engine.limits.working_bytes() / HELD_SHARE,
            &session,
            "computing a window",
        )?;
    }
    drop(input);
    let count = stash.size.rows;
    if count == 0 {
        return Ok(stream::empty().boxed());
    }
    // The functions know their columns by their places, so each other one has a stand-in that takes no memory.
    let whole = |pieces: Vec<ArrayRef>| -> Result<ArrayRef> {
        claim(pieces.iter().map(|it| bytes(it)).sum())?;
        Ok(match pieces.is_empty() {
            true => Arc::new(NullArray::new(count)),
            false => concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref)))?,
        })
    };
    let columns: Vec<_> = held.into_iter().map(whole).collect::<Result<_>>()?;
    let fields = columns
        .iter()
        .zip(schema.fields())
        .map(|(values, field)| Field::new(field.name(), values.data_type().clone(), true));
    let held = Arc::new(Schema::new(Vec::from_iter(fields)));
    let all = RecordBatch::try_new_with_options(
        held,
        columns,
        &RecordBatchOptions::new().with_row_count(Some(count)),
    )?;
    let starts = run_starts(&evaluate(calls[0].partition_by(), &all)?)?;
    let bounds = Vec::from_iter(starts.into_iter().map(|start| start as usize).chain([count]));
    let (results, mut done) = (of_partitions(&calls, &all, &bounds)?, 0);
    let with_results = move |rows: Result<RecordBatch>| {
        let rows = rows?;
        let own = Vec::from_iter(results.iter().map(|it| it.slice(done, rows.num_rows())));
        done += rows.num_rows();
        Ok(RecordBatch::try_new(schema.clone(), [rows.columns(), &own].concat())?)
    };
    Ok(stash.into_rows().map(with_results).boxed())
}
