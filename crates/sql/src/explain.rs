//! `EXPLAIN` and `EXPLAIN ANALYZE`.

use std::sync::Arc;

use arrow::array::{RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::sql::sqlparser::ast::Statement;
use futures::TryStreamExt;

use crate::parse::Survey;
use crate::session::Session;
use crate::{Engine, Result};

pub(crate) fn schema() -> SchemaRef {
    Arc::new(Schema::new(["plan_type", "plan"].map(|name| Field::new(name, DataType::Utf8, true)).to_vec()))
}

/// One row: the route that `query` takes, and its plan. With `analyze` it is run, on the general route, whose
/// operators count their rows and time.
pub(crate) async fn report(
    engine: &Engine,
    query: &Statement,
    analyze: bool,
    survey: &Survey,
    session: &Arc<Session>,
) -> Result<RecordBatch> {
    let (route, plan) = if analyze {
        let (physical, mut batches) = engine.start_general(query, survey, session).await?;
        while batches.try_next().await?.is_some() {}
        ("general", DisplayableExecutionPlan::with_metrics(&*physical.plan).indent(false).to_string())
    } else if let Some(direct) = engine.bind(query, survey, session).await? {
        ("direct", format!("Scan: {}", direct.fetch))
    } else {
        let physical = engine.plan_general(query, survey, session).await?;
        ("general", DisplayableExecutionPlan::new(&*physical.plan).indent(false).to_string())
    };
    let columns = [route, plan.trim_end()].map(|text| Arc::new(StringArray::from(vec![text])) as _);
    Ok(RecordBatch::try_new(schema(), columns.into())?)
}
