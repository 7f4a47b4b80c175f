//! Running the small side of a join first, so that the other side reads only the devices and times that it names.
//!
//! ```text
//! Join: t.id = a.id                 Join: t.id = a.id
//!   Scan: t                  ->       Scan: t, id IN (those of the rows)
//!   Scan: a, site = 'S7'              Found: 50 rows of Scan: a, site = 'S7'
//! ```
//!
//! The rows take the side's place, since another run of it could give other keys. Each part of the other side can then
//! be joined to all of them.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::TimestampNanosecondType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, NullEquality};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, stream};
use windlass_scan::{Output, Scan, TimeRange};

use super::keys::{
    Key, any_node, has_subquery, keeping_together, may_read_much, names_series, reads_rows, scan_of,
};
use super::leaf::Leaf;
use super::node::{as_planned, restricted};
use super::share::Share;
use super::sizes::is_of_tags;
use crate::Result;
use crate::fetch::Fetch;
use crate::general::Physical;
use crate::general::physical::execute;
use crate::general::scans::ScanNode;
use crate::guard::bytes;
use crate::operator::Operator;
use crate::session::Session;

/// A side with more is not small. Each part makes its own index of these.
const MAX_ROWS: usize = 16_384;
const MAX_BYTES: usize = 1 << 20;
/// Owners look up each value of a list. More than these are likely to be most of the table.
const MAX_KEYS: usize = 2048;

/// All the rows of a plan.
#[derive(Debug)]
pub(in crate::general) struct Found {
    pub(super) plan: LogicalPlan,
    pub(super) rows: Vec<RecordBatch>,
}

pub(super) fn find(plan: LogicalPlan, session: &Arc<Session>) -> BoxFuture<'_, Result<LogicalPlan>> {
    let finding = async move {
        let is_join = |node: &LogicalPlan| matches!(node, LogicalPlan::Join(_));
        if matches!(plan, LogicalPlan::RecursiveQuery(_)) || !any_node(&plan, &is_join) {
            return Ok(plan);
        }
        let mut inputs = Vec::new();
        for input in plan.inputs().into_iter().cloned().collect::<Vec<_>>() {
            inputs.push(find(input, session).await?);
        }
        let mut inputs = inputs.into_iter();
        match plan.map_children(|_| Ok(Transformed::yes(inputs.next().expect("one for each input"))))?.data {
            LogicalPlan::Join(join) => with_small_side(join, session).await.map(LogicalPlan::Join),
            other => Ok(other),
        }
    };
    finding.boxed()
}

/// Whether each row of the result comes from one row of the other side, whatever its other rows are.
pub(super) fn can_be_shared(join: &Join, side: usize) -> bool {
    let kind = if side == 0 { join.join_type.swap() } else { join.join_type };
    !join.null_aware
        && matches!(kind, JoinType::Inner | JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti)
}

/// Whether the result is the same without those rows of the other side that match none of this.
fn can_narrow(join: &Join, side: usize) -> bool {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, RightSemi};
    let kind = if side == 0 { join.join_type } else { join.join_type.swap() };
    !join.null_aware
        && join.null_equality == NullEquality::NullEqualsNothing
        && matches!(kind, Inner | Left | LeftSemi | LeftAnti | RightSemi)
}

async fn with_small_side(mut join: Join, session: &Arc<Session>) -> Result<Join> {
    let sides = [join.left.clone(), join.right.clone()];
    let keys = |side: usize| {
        let pairs = join.on.iter().filter(|_| can_narrow(&join, side)).map(|(left, right)| [left, right]);
        let narrowed = |pair: [&Expr; 2]| {
            let column = sides[side].schema().maybe_index_of_column(pair[side].try_as_col()?)?;
            Some((column, keeping_together(&sides[1 - side], pair[1 - side])?))
        };
        pairs.filter_map(narrowed).collect::<Vec<_>>()
    };
    let may_gain = |&side: &usize| {
        let (other, narrows) = (&sides[1 - side], !keys(side).is_empty());
        is_one_read(&sides[side])
            && match can_be_shared(&join, side) {
                true => narrows || reads_rows(other),
                // Such a join can then no longer run in parts.
                false => narrows && !may_read_much(other),
            }
    };
    let run = |side: usize| {
        // Rows that are worth dividing do better to stream past the other side's groups, on many threads.
        let would_stream = reads_rows(&sides[side]) && !reads_rows(&sides[1 - side]);
        let most = if would_stream { session.engine.limits.values_for_parts as usize } else { usize::MAX };
        Found::of(&sides[side], most.min(MAX_ROWS), session).map(move |found| (side, found))
    };
    // They run side by side, but which ends first must not decide the plan.
    let mut order: Vec<_> = (0..2).filter(may_gain).collect();
    order.sort_by_key(|&side| Effort::of(&sides[side]));
    let mut runs: FuturesOrdered<_> = order.into_iter().map(run).collect();
    let (side, found) = loop {
        match runs.next().await {
            Some((side, Some(found))) => break (side, found),
            Some((_, None)) => {}
            None => return Ok(join.clone()),
        }
    };
    drop(runs);
    let keys = keys(side);
    let shares: Vec<_> =
        keys.iter().filter_map(|(column, scans)| Some((found.share(*column)?, scans))).collect();
    let other = restricted(&sides[1 - side], &|fetch, Fetch { scan, .. }| {
        for (share, scans) in &shares {
            let own = scans.iter().filter(|(it, key)| {
                Arc::ptr_eq(it, fetch) && (*key == Key::Time) == matches!(share, Share::Time(_))
            });
            own.for_each(|(_, key)| share.restrict(scan, *key));
        }
    })?;
    let found = Leaf::Found(Arc::new(found)).plan();
    [join.left, join.right] = if side == 0 { [found, other] } else { [other, found] }.map(Arc::new);
    Ok(join)
}

/// What it takes to learn whether a side has few rows. The least comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effort {
    NoSeries,
    NamedSeries,
    /// The scan is given up once it has sent many.
    FirstRows,
    FilteredRows,
    Groups,
}

impl Effort {
    fn of(plan: &LogicalPlan) -> Self {
        if let Some(Leaf::Once(_)) = Leaf::of(plan) {
            return Self::Groups;
        }
        let Some(ScanNode { fetch, .. }) = scan_of(plan) else {
            return plan.inputs().into_iter().map(Self::of).max().unwrap_or(Self::NoSeries);
        };
        let Scan { filters, output, .. } = &fetch.scan;
        match output {
            _ if names_series(fetch) => Self::NamedSeries,
            Output::Rows(_) if filters.iter().all(is_of_tags) => Self::FirstRows,
            Output::Rows(_) => Self::FilteredRows,
            _ => Self::Groups,
        }
    }
}

/// Whether it is cheap to find out that `plan` has many rows.
fn is_one_read(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Aggregate, Filter, Limit, Projection, Sort, SubqueryAlias, TableScan, Values};
    let reads_rows = reads_rows(plan);
    !any_node(plan, &|node| match node {
        _ if has_subquery(node) => true,
        Projection(_) | Filter(_) | SubqueryAlias(_) | Limit(_) | TableScan(_) | Values(_) => {
            matches!(node, Filter(_)) && reads_rows
        }
        Aggregate(_) | Sort(_) => reads_rows,
        // Its rows are kept for the other uses. But a guess can be taken back only once the statement runs.
        _ if let Some(Leaf::Once(it)) = Leaf::of(node) => it.once.may_be_outgrown(),
        _ => scan_of(node)
            .is_none_or(|it| matches!(it.fetch.scan.output, Output::Aggregate { bucket: Some(_), .. })),
    })
}

impl Found {
    /// `None` if the rows are more than `most`. So too after an error, which the query may never come to.
    async fn of(plan: &LogicalPlan, most: usize, session: &Arc<Session>) -> Option<Self> {
        let physical = Physical::new(plan, Arc::default(), session).await.ok()?;
        let (mut batches, mut rows) = (execute(physical.plan, session).ok()?, Vec::new());
        let (mut count, mut size) = (0, 0);
        loop {
            let batch = tokio::select! {
                biased;
                () = physical.room.outgrown.notified() => return None,
                batch = batches.next() => batch,
            };
            let Some(batch) = batch else { return Some(Self { plan: plan.clone(), rows }) };
            let batch = as_planned(batch.ok()?, plan.schema().inner()).ok()?;
            count += batch.num_rows();
            size += batch.columns().iter().map(|column| bytes(column)).sum::<usize>();
            (count <= most && size <= MAX_BYTES).then(|| rows.push(batch))?;
        }
    }

    /// What holds every value of a column, if that is worth telling a scan.
    fn share(&self, column: usize) -> Option<Share> {
        let (mut texts, mut time) = (BTreeSet::new(), TimeRange::EMPTY);
        for values in self.rows.iter().map(|batch| batch.column(column)) {
            match values.as_primitive_opt::<TimestampNanosecondType>() {
                Some(times) => time = times.iter().flatten().map(TimeRange::at).fold(time, TimeRange::union),
                None => texts.extend(values.as_string_opt::<i32>()?.iter().flatten()),
            }
        }
        match self.plan.schema().field(column).data_type().is_temporal() {
            true => Some(Share::Time(time)),
            false => {
                (texts.len() <= MAX_KEYS).then(|| Share::Listed(texts.into_iter().map(Into::into).collect()))
            }
        }
    }

    pub fn physical(self: &Arc<Self>) -> Arc<dyn ExecutionPlan> {
        let (found, schema) = (self.clone(), self.plan.schema().inner().clone());
        Operator::plan("Found", self.clone(), schema, Vec::new(), move |_| {
            stream::iter(found.rows.clone()).map(Ok).boxed()
        })
    }
}

impl fmt::Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let plan = self.plan.display_indent().to_string().replace('\n', "\n    ");
        write!(f, "{} rows of\n    {plan}", self.rows.iter().map(RecordBatch::num_rows).sum::<usize>())
    }
}
