//! The plan node that keeps the rows at the latest or the earliest time. It holds only those at the best time so far, and
//! once they are too many, in a file.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, TimestampNanosecondArray};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{filter_record_batch, max, min};
use arrow::datatypes::TimestampNanosecondType;
use datafusion::common::{Column, DFSchemaRef, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};

use super::parts::as_planned;
use crate::bins::Stash;
use crate::operator::{Batches, Operator};
use crate::session::Session;

/// The rows go on in a file once they take a query's memory over this.
const HELD_SHARE: usize = 12;

#[derive(Debug, Clone, PartialEq, Eq, Hash, PartialOrd)]
pub(super) struct Extreme {
    input: LogicalPlan,
    /// The place of the time among its columns.
    time: usize,
    last: bool,
}

impl Extreme {
    pub fn plan(input: LogicalPlan, time: &Column, last: bool) -> Option<LogicalPlan> {
        let time = input.schema().maybe_index_of_column(time)?;
        Some(LogicalPlan::Extension(Extension { node: Arc::new(Self { input, time, last }) }))
    }

    fn detail(&self) -> &'static str {
        if self.last { "the latest time" } else { "the earliest time" }
    }

    pub fn physical(
        &self,
        inputs: &[Arc<dyn ExecutionPlan>],
        session: &Arc<Session>,
    ) -> Arc<dyn ExecutionPlan> {
        let (time, last, schema, session) =
            (self.time, self.last, self.schema().inner().clone(), session.clone());
        Operator::plan(
            "Extreme",
            Arc::new(self.detail()),
            schema.clone(),
            inputs.to_vec(),
            move |mut inputs| {
                let (kept, schema) =
                    (stream::once(keep(inputs.remove(0), time, last, session.clone())), schema.clone());
                kept.try_flatten().map(move |rows| as_planned(rows?, &schema)).boxed()
            },
        )
    }
}

async fn keep(
    mut rows: SendableRecordBatchStream,
    time: usize,
    last: bool,
    session: Arc<Session>,
) -> Result<Batches> {
    let most = session.engine.limits.working_bytes() / HELD_SHARE;
    let (mut best, mut kept) = (None, Stash::new(Vec::new()));
    while let Some(batch) = rows.try_next().await? {
        let times = batch.column(time).as_primitive::<TimestampNanosecondType>();
        let Some(own) = (if last { max(times) } else { min(times) }) else { continue };
        match best.map_or(Ordering::Greater, |best| if last { own.cmp(&best) } else { best.cmp(&own) }) {
            Ordering::Less => continue,
            Ordering::Equal => {}
            Ordering::Greater => (best, kept) = (Some(own), Stash::new(Vec::new())),
        }
        kept.push(filter_record_batch(&batch, &eq(times, &TimestampNanosecondArray::new_scalar(own))?)?)?;
        kept.spill_past(most, &session, "keeping the rows of one time")?;
    }
    Ok(kept.into_rows())
}

impl UserDefinedLogicalNodeCore for Extreme {
    fn name(&self) -> &str {
        "Extreme"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Extreme: {}", self.detail())
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { input: inputs.remove(0), time: self.time, last: self.last })
    }
}
