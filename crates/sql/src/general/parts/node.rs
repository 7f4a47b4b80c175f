//! The plan node that runs a plan once for each share of its rows.

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Extension, LogicalPlan};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use windlass_scan::Scan;

use super::keys::{Key, Way, scan_of};
use super::sizes::Share;
use crate::fetch::Fetch;
use crate::general::Physical;
use crate::general::physical::execute;
use crate::general::room::Room;
use crate::general::runs::hold_right_sides;
use crate::general::scans::ScanNode;
use crate::mend::{over_whole_partitions, upwards};
use crate::operator::{Batches, Operator};
use crate::session::Session;

/// It is a leaf to DataFusion, since its plan is made physical anew for each part.
#[derive(Debug)]
pub(in crate::general) struct Parts {
    pub(super) plan: LogicalPlan,
    pub(super) way: Way,
    pub(super) shares: Vec<Share>,
    pub(super) threads: usize,
    /// Whether each thread can hold a whole part.
    pub(super) fits: bool,
    /// For those that turn out to be large, if fewer of them fit than there are threads.
    pub(super) turns: Option<Arc<Semaphore>>,
    /// Or else each thread's rows are a partition.
    pub(super) as_one_stream: bool,
}

impl Parts {
    pub fn physical(self: &Arc<Self>, session: &Arc<Session>) -> Arc<dyn ExecutionPlan> {
        let (parts, session, schema) = (self.clone(), session.clone(), self.plan.schema().inner().clone());
        let of_thread = move |thread: usize| {
            let (parts, session) = (parts.clone(), session.clone());
            let numbers = (thread..parts.shares.len()).step_by(parts.threads);
            stream::iter(numbers)
                .then(move |part| parts.clone().start(part, session.clone()))
                .try_flatten()
                .boxed()
        };
        let parts = Operator::partitioned("Parts", self.clone(), schema, self.threads, of_thread);
        if self.as_one_stream { Operator::merging(parts) } else { parts }
    }

    async fn start(self: Arc<Self>, part: usize, session: Arc<Session>) -> Result<Batches> {
        let plan = restricted(&self.plan, &|fetch, scan| {
            let key = self.way.scans.iter().find(|(it, _)| Arc::ptr_eq(it, fetch));
            self.shares[part].restrict(scan, key.expect("a way divides every scan").1);
        })?;
        let plan = if self.fits { hold_right_sides(over_whole_partitions(plan)?)? } else { plan };
        let memory = session.engine.limits.query_memory_bytes;
        let room = Arc::new(Room::of_part(self.fits, self.turns.clone(), memory, self.threads));
        let physical = Physical::new(&plan, room.clone(), &session).await?;
        let schema = self.plan.schema().inner().clone();
        let as_planned = move |batch: Result<RecordBatch>| {
            let _until_the_part_ends = &room;
            as_planned(batch?, &schema)
        };
        Ok(execute(physical.plan, &session)?.map(as_planned).boxed())
    }
}

/// A physical plan may know more about NULLs than the logical one did.
pub(super) fn as_planned(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let (_, columns, rows) = batch.into_parts();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// `plan` with what `restrict` makes of the scan of each fetch.
pub(super) fn restricted(
    plan: &LogicalPlan,
    restrict: &dyn Fn(&Arc<Fetch>, &mut Scan),
) -> Result<LogicalPlan> {
    let replace = &mut |node: LogicalPlan| {
        let Some(ScanNode { fetch, schema }) = scan_of(&node) else { return Ok(Transformed::no(node)) };
        let mut own = Fetch::clone(fetch);
        restrict(fetch, &mut own.scan);
        let node = Arc::new(ScanNode { fetch: Arc::new(own), schema: schema.clone() });
        Ok(Transformed::yes(LogicalPlan::Extension(Extension { node })))
    };
    Ok(upwards(plan.clone(), replace)?.data)
}

impl fmt::Display for Parts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let key = match &self.way.scans[0] {
            (fetch, Key::Tag(tag)) => fetch.table.column_by_id(*tag).map_or("?", |column| column.name),
            (_, Key::Time) => "time",
        };
        let plan = self.plan.display_indent().to_string().replace('\n', "\n    ");
        write!(f, "{} by {key}, {} at once, each\n    {plan}", self.shares.len(), self.threads)
    }
}
