//! What a plan can be divided by, such that its result is those of its parts together.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::{Aggregate, Expr, GroupingSet, LogicalPlan};
use windlass_base::ColumnId;
use windlass_gather::named_values;
use windlass_scan::{Output, TimeBucket, TimeRange};

use super::dealing::Dealing;
use super::leaf::Leaf;
use super::small::can_be_shared;
use crate::courses::{Bridge, Want};
use crate::fetch::Fetch;
use crate::functions::Buckets;
use crate::general::scans::ScanNode;
use crate::mend::unaliased;
use crate::push::Pick;

/// What an aggregate with a small state is taken to hold for each value that it reads, when groups are many.
const AGGREGATED_BYTES: u64 = 1;
/// The same for one that keeps its values, and for a sort or a join, which copies them several times.
const COLLECTED_BYTES: u64 = 8;
const SORTED_BYTES: u64 = 32;
/// A side of a join that reads this many times the values of the other streams past it.
const FAR_LARGER: u64 = 4;
/// A dashboard asks for fewer, and is not worth sizing up.
const MANY_BUCKETS: u64 = 2048;
/// A union of more tables than this has enough scans side by side already.
const MAX_SCANS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Key {
    Tag(ColumnId),
    Time,
    /// The place of a series, by this tag or else by its whole key. [`super::sizes`] puts it for a tag of very many values.
    Place(Option<ColumnId>),
}

impl Key {
    pub fn tag(self) -> Option<ColumnId> {
        match self {
            Self::Tag(tag) => Some(tag),
            Self::Place(by) => by,
            Self::Time => None,
        }
    }
}

/// Every scan of a plan, each with what divides it: a tag in all of them, or time in all.
#[derive(Clone, Debug)]
pub(super) struct Way {
    pub scans: Vec<(Arc<Fetch>, Key)>,
    /// For each scan, the bytes that the plan holds for each value that it reads.
    pub held_bytes: Vec<u64>,
    /// Whether any other division would do as well.
    pub is_free: bool,
    /// Buckets of time that must not be cut.
    pub buckets: Option<TimeBucket>,
}

impl Way {
    /// Whether the plan would be refused, and not spill, if a part did not fit.
    pub fn holds_rows(&self) -> bool {
        self.held_bytes.iter().any(|&bytes| bytes > AGGREGATED_BYTES)
    }
}

pub(super) type Scans = Vec<(Arc<Fetch>, Key)>;

pub(super) fn scan_of(plan: &LogicalPlan) -> Option<&ScanNode> {
    let LogicalPlan::Extension(extension) = plan else { return None };
    extension.node.as_any().downcast_ref()
}

pub(super) fn any_node(plan: &LogicalPlan, test: &dyn Fn(&LogicalPlan) -> bool) -> bool {
    test(plan) || plan.inputs().into_iter().any(|input| any_node(input, test))
}

pub(super) fn reads_rows(plan: &LogicalPlan) -> bool {
    any_node(plan, &|node| {
        scan_of(node).is_some_and(|scan| matches!(scan.fetch.scan.output, Output::Rows(_)))
    })
}

/// Whether it reads rows, or does more with the many buckets of many groups.
pub(super) fn may_read_much(plan: &LogicalPlan) -> bool {
    any_node(plan, &|node| {
        scan_of(node).is_some_and(|ScanNode { fetch, .. }| match &fetch.scan.output {
            Output::Rows(_) => true,
            Output::Aggregate { group_by, bucket: Some(bucket), .. } => {
                !group_by.is_empty() && buckets_in(fetch.scan.time, *bucket) >= MANY_BUCKETS
            }
            _ => false,
        })
    })
}

/// Whether it has a group for each of what may be very many series.
pub(super) fn may_group_much(plan: &LogicalPlan) -> bool {
    any_node(plan, &|node| {
        scan_of(node).is_some_and(|ScanNode { fetch, .. }| {
            matches!(&fetch.scan.output, Output::Aggregate { group_by, .. } if !group_by.is_empty())
                && !names_series(fetch)
        })
    })
}

/// Whether it asks for some values of a tag.
pub(super) fn names_series(fetch: &Fetch) -> bool {
    fetch.tags().any(|tag| named_values(&fetch.scan.filters, tag).is_some())
}

pub(super) fn buckets_in(time: TimeRange, bucket: TimeBucket) -> u64 {
    (time.max.abs_diff(time.min) / bucket.width.unsigned_abs()).saturating_add(1)
}

/// Whether it does more than hand rows on, which one thread does as fast as a client takes them.
pub(super) fn holds_or_filters(plan: &LogicalPlan) -> bool {
    any_node(plan, &|node| {
        !matches!(node, LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_))
            && scan_of(node).is_none()
    })
}

/// Whether it keeps the values that it is given.
pub(in crate::general) fn collects(call: &Expr) -> bool {
    match unaliased(call) {
        Expr::AggregateFunction(call) => {
            let keeps_points = matches!(Want::of(call), Some(Want::Course(..)));
            call.params.distinct || keeps_points || crate::functions::collects(call.func.name())
        }
        _ => false,
    }
}

/// Whether all that it holds, and cannot spill, is groups that the owners have made.
pub(super) fn holds_only_groups(plan: &LogicalPlan) -> bool {
    !any_node(plan, &|node| match node {
        LogicalPlan::Join(join) => {
            let is_groups = |side: &LogicalPlan| !reads_rows(side);
            !is_groups(&join.left) && !is_groups(&join.right) || join.on.is_empty()
        }
        LogicalPlan::Window(_) | LogicalPlan::AsOfJoin(_) => true,
        LogicalPlan::Aggregate(aggregate) => aggregate.aggr_expr.iter().any(collects),
        _ => Bridge::of(node).is_some(),
    })
}

/// What `plan` holds for each value that `fetch` reads, if that is one of its scans. `size` gives the values that a scan
/// reads, or 0 while that is not known.
pub(super) fn bytes_per_value(
    plan: &LogicalPlan,
    fetch: &Arc<Fetch>,
    size: &dyn Fn(&Arc<Fetch>) -> u64,
) -> Option<u64> {
    if let Some(scan) = scan_of(plan) {
        return Arc::ptr_eq(&scan.fetch, fetch).then_some(AGGREGATED_BYTES);
    }
    let inputs = plan.inputs();
    let (side, below) = (0usize..)
        .zip(&inputs)
        .find_map(|(side, input)| Some((side, bytes_per_value(input, fetch, size)?)))?;
    let read = |side: usize| Some(streamed_scans(inputs[side])?.iter().map(size).sum::<u64>());
    let is_far_larger =
        || read(side).zip(read(1 - side)).is_some_and(|(own, other)| own > FAR_LARGER * other);
    let own = match plan {
        // It holds the smaller side, and rows stream past what owners have aggregated.
        LogicalPlan::Join(_)
            if reads_rows(inputs[side]) && (!reads_rows(inputs[1 - side]) || is_far_larger()) =>
        {
            AGGREGATED_BYTES
        }
        LogicalPlan::Window(_) | LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => SORTED_BYTES,
        LogicalPlan::Aggregate(aggregate) if aggregate.aggr_expr.iter().any(collects) => COLLECTED_BYTES,
        _ if Bridge::of(plan).is_some() && !reads_rows(plan) => SORTED_BYTES,
        _ => AGGREGATED_BYTES,
    };
    Some(own.max(below))
}

pub(in crate::general) fn has_subquery(node: &LogicalPlan) -> bool {
    node.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop)).is_ok_and(|end| end == TreeNodeRecursion::Stop)
}

/// The side of a join that can be divided in any way, since each part has all the rows of the other.
fn beside_found(plan: &LogicalPlan) -> Option<&LogicalPlan> {
    let LogicalPlan::Join(join) = plan else { return None };
    let is_found = |&side: &usize| matches!(Leaf::of(plan.inputs()[side]), Some(Leaf::Found(_)));
    (0..2).find(is_found).filter(|&side| can_be_shared(join, side)).map(|side| plan.inputs()[1 - side])
}

/// The most promising first.
pub(super) fn ways_to_divide(plan: &LogicalPlan) -> Vec<Way> {
    // Each part would run a subquery again, and none could take back a guess.
    if any_node(plan, &|node| has_subquery(node) || scan_of(node).is_some_and(|it| it.fetch.is_a_guess())) {
        return Vec::new();
    }

    let (is_free, mut buckets) = (streamed_scans(plan).is_some(), None);
    let ways: Vec<Scans> = match (plan, streamed_scans(plan)) {
        (_, Some(scans)) => {
            let by_time = scans.iter().map(|fetch| (fetch.clone(), Key::Time)).collect();
            let first_tag = |fetch: &Arc<Fetch>| Some((fetch.clone(), Key::Tag(fetch.tags().min()?)));
            scans.iter().map(first_tag).collect::<Option<_>>().into_iter().chain([by_time]).collect()
        }
        (LogicalPlan::Aggregate(aggregate), _) => {
            let keys = || keys_of_all_sets(aggregate).into_iter().flatten();
            let mut ways = Vec::from_iter(keys().filter_map(|key| keeping_together(&aggregate.input, key)));
            // Only the values themselves could be merged, which one thread would have to do.
            if ways.is_empty()
                && aggregate.aggr_expr.iter().any(collects)
                && let Some((time, bucket)) = keys().find_map(binned)
            {
                buckets = Some(bucket);
                ways.extend(keeping_together(&aggregate.input, time));
            }
            ways
        }
        (LogicalPlan::Extension(_), _) if let Some(ScanNode { fetch, schema }) = scan_of(plan) => {
            let keys = schema.columns().into_iter().map(Expr::Column).filter(|_| fetch.is_merged());
            keys.filter_map(|key| keeping_together(plan, &key)).collect()
        }
        _ if Bridge::of(plan).is_some() => {
            let columns = plan.schema().columns().into_iter().map(Expr::Column);
            columns.filter_map(|key| keeping_together(plan, &key)).collect()
        }
        (LogicalPlan::Window(window), _) => {
            let keys = window.input.schema().columns().into_iter().map(Expr::Column);
            keys.filter(|key| partitions_all(&window.window_expr, key))
                .filter_map(|key| keeping_together(&window.input, &key))
                .collect()
        }
        _ => join_keys(plan).iter().filter_map(|pair| both_sides(plan, pair)).collect(),
    };
    let is_of_one_kind =
        |scans: &Scans| scans.iter().all(|it| (it.1 == Key::Time) == (scans[0].1 == Key::Time));
    let ways = ways.into_iter().filter(|scans| scans.len() <= MAX_SCANS && is_of_one_kind(scans));
    let held =
        |scans: &Scans| scans.iter().filter_map(|(fetch, _)| bytes_per_value(plan, fetch, &|_| 0)).collect();
    let mut ways: Vec<_> =
        ways.map(|scans| Way { held_bytes: held(&scans), scans, is_free, buckets }).collect();
    ways.sort_by_key(|way| way.scans[0].1 == Key::Time);
    ways
}

/// The keys of `aggregate`, by their places in its result. `None` for one that some of its grouping sets lack.
fn keys_of_all_sets(aggregate: &Aggregate) -> Vec<Option<&Expr>> {
    match &aggregate.group_expr[..] {
        [Expr::GroupingSet(all @ GroupingSet::GroupingSets(sets))] => {
            let is_in_all = |key: &&Expr| sets.iter().all(|set| set.contains(key));
            all.distinct_expr().into_iter().map(|key| Some(key).filter(is_in_all)).collect()
        }
        keys => keys.iter().map(Some).collect(),
    }
}

/// The time that `key` puts into buckets of one width, and those.
fn binned(key: &Expr) -> Option<(&Expr, TimeBucket)> {
    let Expr::ScalarFunction(call) = unaliased(key) else { return None };
    let (width, time, origin) = match &call.args[..] {
        _ if call.name() != "date_bin" => return None,
        [width, time] => (width, time, 0),
        [width, time, Expr::Literal(ScalarValue::TimestampNanosecond(Some(origin), _), _)] => {
            (width, time, *origin)
        }
        _ => return None,
    };
    let width = Buckets::new(width.as_literal()?, origin, None).ok()?.fixed_width()?;
    Some((time, TimeBucket { width, origin }))
}

/// The scans of a plan that treats each row by itself.
fn streamed_scans(plan: &LogicalPlan) -> Option<Vec<Arc<Fetch>>> {
    match plan {
        LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Union(_) => {
            Some(plan.inputs().into_iter().map(streamed_scans).collect::<Option<Vec<_>>>()?.concat())
        }
        _ if let Some(side) = beside_found(plan) => streamed_scans(side),
        _ => {
            let fetch = &scan_of(plan)?.fetch;
            matches!(fetch.scan.output, Output::Rows(_)).then(|| vec![fetch.clone()])
        }
    }
}

/// A division of `plan` that puts all the rows with one value of the column `key` in one part.
pub(super) fn keeping_together(plan: &LogicalPlan, key: &Expr) -> Option<Scans> {
    let Expr::Column(column) = unaliased(key) else { return None };
    let index = plan.schema().maybe_index_of_column(column)?;
    match plan {
        LogicalPlan::Projection(select) => keeping_together(&select.input, &select.expr[index]),
        LogicalPlan::Filter(filter) => keeping_together(&filter.input, key),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            let of_input = |input: &LogicalPlan| {
                keeping_together(input, &Expr::Column(input.schema().qualified_field(index).into()))
            };
            Some(plan.inputs().into_iter().map(of_input).collect::<Option<Vec<_>>>()?.concat())
        }
        LogicalPlan::Aggregate(aggregate) => {
            keeping_together(&aggregate.input, (*keys_of_all_sets(aggregate).get(index)?)?)
        }
        LogicalPlan::Window(window) if partitions_all(&window.window_expr, key) => {
            keeping_together(&window.input, key)
        }
        _ if let Some(side) = beside_found(plan) => {
            let is_inner = matches!(plan, LogicalPlan::Join(join) if join.join_type == JoinType::Inner);
            let twins = join_keys(plan)
                .iter()
                .filter(|(left, right)| is_inner && [left, right].contains(&unaliased(key)));
            twins
                .flat_map(|(left, right)| [left, right])
                .chain([key])
                .find_map(|key| keeping_together(side, key))
        }
        LogicalPlan::Join(_) | LogicalPlan::AsOfJoin(_) => {
            // A side's key is NULL, in any part, in the rows that it has no match for.
            let kind = if let LogicalPlan::Join(join) = plan { join.join_type } else { JoinType::Left };
            let is_key = |(left, right): &&(Expr, Expr)| {
                left == unaliased(key) && !matches!(kind, JoinType::Right | JoinType::Full)
                    || right == unaliased(key) && !matches!(kind, JoinType::Left | JoinType::Full)
            };
            both_sides(plan, join_keys(plan).iter().find(is_key)?)
        }
        _ if let Some(bridge) = Bridge::of(plan) => {
            let of_input = |input| keeping_together(input, key).filter(|_| bridge.names_device(index));
            Some(plan.inputs().into_iter().map(of_input).collect::<Option<Vec<_>>>()?.concat())
        }
        _ => {
            let fetch = &scan_of(plan)?.fetch;
            let key = match (&fetch.scan.output, fetch.picks[index]) {
                (Output::Rows(_), Pick::Time) => Key::Time,
                (_, Pick::Vector(index)) => Key::Tag(fetch.tag_of(index)?),
                _ => return None,
            };
            Some(vec![(fetch.clone(), key)])
        }
    }
}

fn partitions_all(calls: &[Expr], key: &Expr) -> bool {
    let has_key = |call: &Expr| match unaliased(call) {
        Expr::WindowFunction(call) => call.params.partition_by.contains(unaliased(key)),
        _ => false,
    };
    calls.iter().all(has_key)
}

fn join_keys(plan: &LogicalPlan) -> &[(Expr, Expr)] {
    match plan {
        // For `NOT IN`, a NULL on one side bears on every row of the other.
        LogicalPlan::Join(join) if !join.null_aware => &join.on,
        LogicalPlan::AsOfJoin(join) => &join.on,
        _ => &[],
    }
}

fn both_sides(join: &LogicalPlan, pair @ (left, right): &(Expr, Expr)) -> Option<Scans> {
    if let Some(dealing) = Dealing::of(join) {
        return (dealing.pair == pair).then_some(dealing.scans);
    }
    if let Some(side) = beside_found(join) {
        return keeping_together(side, left).or_else(|| keeping_together(side, right));
    }
    let [left_input, right_input] = join.inputs()[..] else { return None };
    Some([keeping_together(left_input, left)?, keeping_together(right_input, right)?].concat())
}
