//! The plan node that runs a plan once for each share of its rows.

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Extension, LogicalPlan};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use windlass_catalog::wire_struct;

use super::board::Board;
use super::crew::Crew;
use super::dealing::deal;
use super::keys::{Key, Way, scan_of};
use super::share::Share;
use crate::fetch::{Fetch, Shuffle};
use crate::general::physical::execute;
use crate::general::room::Room;
use crate::general::runs::hold_right_sides;
use crate::general::scans::ScanNode;
use crate::general::{Physical, stages};
use crate::mend::{over_whole_partitions, upwards};
use crate::operator::{Batches, Operator};
use crate::session::Session;

/// It is a leaf to DataFusion, since its plan is made physical anew for each part.
#[derive(Debug)]
pub(in crate::general) struct Parts {
    pub(super) plan: LogicalPlan,
    pub(super) way: Way,
    pub(super) shares: Vec<Share>,
    pub(super) terms: Terms,
    /// For those that turn out to be large, if fewer of them fit than there are threads.
    pub(super) turns: Option<Arc<Semaphore>>,
    /// Or else each thread's rows are a partition.
    pub(super) as_one_stream: bool,
    /// If `plan` is an aggregate whose groups are in several parts: the stage that those run.
    pub(super) first_stage: Option<Arc<AggregateExec>>,
    pub(super) crew: Option<Crew>,
    /// For each scan, unless there are none.
    pub(super) shuffles: Vec<Option<Arc<Shuffle>>>,
}

/// How one part is run, on whichever node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Terms {
    /// How many run at once.
    pub threads: u32,
    /// Whether each thread can hold a whole part.
    pub fits: bool,
    /// As in a [`Room`].
    pub most_values: Option<u64>,
    pub gives_states: bool,
}

wire_struct!(Terms { threads, fits, most_values, gives_states });

impl Parts {
    pub fn physical(self: &Arc<Self>, session: &Arc<Session>) -> Result<Arc<dyn ExecutionPlan>> {
        let (parts, session, threads) = (self.clone(), session.clone(), self.terms.threads as usize);
        let homes =
            self.crew.as_ref().map_or_else(|| vec![None; self.shares.len()], |crew| crew.homes.clone());
        let board = Arc::new(Board::new(homes));
        let of_partition = move |partition: usize| {
            let (parts, session, board) = (parts.clone(), session.clone(), board.clone());
            if partition == threads {
                return Crew::results(parts, board, session);
            }
            let start = move |part| {
                let (parts, session) = (parts.clone(), session.clone());
                async move {
                    let (rows, schema) = (
                        parts.terms.run(parts.plan_of(part)?, parts.turns.clone(), &session).await?,
                        parts.schema(),
                    );
                    Result::<_>::Ok(rows.map(move |batch| as_planned(batch?, &schema)))
                }
            };
            board.own_parts().then(start).try_flatten().boxed()
        };
        let partitions = threads + usize::from(self.crew.is_some());
        let parts = Operator::partitioned("Parts", self.clone(), self.schema(), partitions, of_partition);
        match &self.first_stage {
            Some(first) => stages::last(first, Operator::merging(parts)),
            None => Ok(if self.as_one_stream { Operator::merging(parts) } else { parts }),
        }
    }

    /// Of a part's result.
    pub(super) fn schema(&self) -> SchemaRef {
        self.first_stage.as_ref().map_or_else(|| self.plan.schema().inner().clone(), |first| first.schema())
    }

    pub(super) fn plan_of(&self, part: usize) -> Result<LogicalPlan> {
        restricted(&self.plan, &|fetch, own| {
            let index = self.way.scans.iter().position(|(it, _)| Arc::ptr_eq(it, fetch));
            let index = index.expect("a way divides every scan");
            self.shares[part].restrict(&mut own.scan, self.way.scans[index].1);
            own.shuffled = self.shuffles.get(index).cloned().flatten().map(|shuffle| (shuffle, part));
        })
    }
}

impl Terms {
    /// Starts the plan of a part. One that has far more to hold than was estimated starts again, in a form that can spill.
    pub async fn run(
        mut self,
        plan: LogicalPlan,
        turns: Option<Arc<Semaphore>>,
        session: &Arc<Session>,
    ) -> Result<Batches> {
        let (plan, memory) = (deal(plan)?, session.engine.limits.working_bytes());
        loop {
            let plan = if self.fits {
                hold_right_sides(over_whole_partitions(plan.clone())?)?
            } else {
                plan.clone()
            };
            let mut room = Room::of_part(self.fits, turns.clone(), memory, self.threads.max(1) as usize);
            (room.gives_states, room.most_values) = (self.gives_states, self.most_values);
            let room = Arc::new(room);
            let mut batches =
                execute(Physical::new(&plan, room.clone(), session).await?.plan, session)?.fuse();
            let first = tokio::select! {
                biased;
                () = room.overfull.notified() => {
                    (self.fits, self.most_values) = (false, None);
                    continue;
                }
                first = batches.next() => first,
            };
            let until_the_part_ends = move |_: &_| _ = &room;
            return Ok(stream::iter(first).chain(batches).inspect(until_the_part_ends).boxed());
        }
    }
}

/// A physical plan may know more about NULLs than the logical one did.
pub(crate) fn as_planned(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let (_, columns, rows) = batch.into_parts();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// `plan` with what `restrict` makes of a copy of each fetch.
pub(super) fn restricted(
    plan: &LogicalPlan,
    restrict: &dyn Fn(&Arc<Fetch>, &mut Fetch),
) -> Result<LogicalPlan> {
    let replace = &mut |node: LogicalPlan| {
        let Some(ScanNode { fetch, schema }) = scan_of(&node) else { return Ok(Transformed::no(node)) };
        let mut own = Fetch::clone(fetch);
        restrict(fetch, &mut own);
        let node = Arc::new(ScanNode { fetch: Arc::new(own), schema: schema.clone() });
        Ok(Transformed::yes(LogicalPlan::Extension(Extension { node })))
    };
    Ok(upwards(plan.clone(), replace)?.data)
}

impl fmt::Display for Parts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let key = match &self.way.scans[0] {
            (fetch, Key::Tag(tag)) => fetch.table.column_by_id(*tag).map_or("?", |column| column.name),
            (_, Key::Place(_)) => "stripe",
            (_, Key::Time) => "time",
        };
        let plan = self.plan.display_indent().to_string().replace('\n', "\n    ");
        write!(f, "{} by {key}, {} at once", self.shares.len(), self.terms.threads)?;
        f.write_str(if self.shuffles.is_empty() { "" } else { ", through a file" })?;
        self.crew.iter().try_for_each(|crew| write!(f, ", with {} other nodes", crew.len()))?;
        write!(f, ", each\n    {plan}")
    }
}
