//! The plan node that runs a plan once for each share of its rows.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use windlass_catalog::TableSchema;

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
    pub fn tables(&self) -> impl Iterator<Item = Arc<TableSchema>> {
        self.way.scans.iter().map(|(fetch, _)| fetch.table.clone())
    }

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
        let parts = Operator::partitioned("Parts", self.clone(), schema.clone(), self.threads, of_thread);
        match self.as_one_stream {
            true => {
                Operator::plan("Merge", Arc::new(""), schema, vec![parts], |mut all| all.remove(0).boxed())
            }
            false => parts,
        }
    }

    async fn start(self: Arc<Self>, part: usize, session: Arc<Session>) -> Result<Batches> {
        let plan = self.restricted(&self.shares[part])?;
        let plan = if self.fits { hold_right_sides(over_whole_partitions(plan)?)? } else { plan };
        let memory = session.engine.limits.query_memory_bytes;
        let room = Arc::new(Room::of_part(self.fits, self.turns.clone(), memory, self.threads));
        let physical = Physical::new(&plan, room.clone(), &session).await?;
        let schema = self.plan.schema().inner().clone();
        // A physical plan may know more about NULLs than the logical one did.
        let as_planned = move |batch: Result<RecordBatch>| {
            let _until_the_part_ends = &room;
            let (_, columns, rows) = batch?.into_parts();
            let options = RecordBatchOptions::new().with_row_count(Some(rows));
            Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
        };
        Ok(execute(physical.plan, &session)?.map(as_planned).boxed())
    }

    fn restricted(&self, share: &Share) -> Result<LogicalPlan> {
        let restrict = &mut |node: LogicalPlan| {
            let Some(ScanNode { fetch, schema }) = scan_of(&node) else { return Ok(Transformed::no(node)) };
            let key = self.way.scans.iter().find(|(scan, _)| Arc::ptr_eq(scan, fetch));
            let mut fetch = Fetch::clone(fetch);
            share.restrict(&mut fetch.scan, key.expect("a way divides every scan").1);
            let node = Arc::new(ScanNode { fetch: Arc::new(fetch), schema: schema.clone() });
            Ok(Transformed::yes(LogicalPlan::Extension(Extension { node })))
        };
        Ok(upwards(self.plan.clone(), restrict)?.data)
    }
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

/// Parts in a plan. They are made after optimisation, so nothing gains by finding two of them equal.
#[derive(Clone, Debug)]
pub(in crate::general) struct PartsNode(pub Arc<Parts>);

impl PartialEq for PartsNode {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for PartsNode {}

impl PartialOrd for PartsNode {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl Hash for PartsNode {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.shares.len().hash(state);
    }
}

impl UserDefinedLogicalNodeCore for PartsNode {
    fn name(&self) -> &str {
        "Parts"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        self.0.plan.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Parts: {}", self.0)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}
