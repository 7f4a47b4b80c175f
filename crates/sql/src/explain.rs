//! `EXPLAIN` and `EXPLAIN ANALYZE`.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use futures::TryStreamExt;

use crate::Result;
use crate::general::Physical;
use crate::guard::without_guards;
use crate::route::Query;

pub(crate) fn schema() -> SchemaRef {
    Arc::new(Schema::new(["plan_type", "plan"].map(|name| Field::new(name, DataType::Utf8, true)).to_vec()))
}

/// One row: the route that `query` takes, and its plan. With `analyze` it is run, on the general route, whose
/// operators count their rows and time.
pub(crate) async fn report(query: &Query, analyze: bool) -> Result<RecordBatch> {
    let (route, plan) = if analyze {
        let (physical, mut batches) = query.start_general().await?;
        while batches.try_next().await?.is_some() {}
        ("general", shown(&physical, |plan| DisplayableExecutionPlan::with_metrics(plan)))
    } else if let Some(direct) = query.bind().await? {
        ("direct", direct.fetches().map(|fetch| format!("Scan: {fetch}\n")).collect())
    } else {
        ("general", shown(&query.plan_general().await?, |plan| DisplayableExecutionPlan::new(plan)))
    };
    let columns = [route, plan.trim_end()].map(|text| Arc::new(StringArray::from(vec![text])) as _);
    Ok(RecordBatch::try_new(schema(), columns.into())?)
}

/// The statement's operators, and then those of each step that it computes once.
fn shown(physical: &Physical, show: fn(&dyn ExecutionPlan) -> DisplayableExecutionPlan) -> String {
    let text = |it: &Physical| {
        format!("{}\n", without_guards(&show(&*it.plan).indent(false).to_string()).trim_end())
    };
    let steps = physical.steps().rev().map(|(number, it)| format!("Step {number}:\n{}", text(it)));
    [text(physical)].into_iter().chain(steps).collect()
}
