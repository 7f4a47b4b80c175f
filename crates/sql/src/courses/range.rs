//! Taking the conditions on time out of a plan, so that it can be read for another range.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType, Result, ScalarValue, plan_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Between, BinaryExpr, Distinct, Expr, ExprSchemable, Filter, LogicalPlan, Operator,
    binary_expr, cast, lit,
};
use windlass_scan::TimeRange;

use super::covered::is_check;
use super::grid::{TimeKey, by_own_time, clock, instant, replaced};
use super::hidden::{are_seamless, is_time, picks_instants, place, source, takes_periods_from_rows};
use super::picks::own_conditions;
use super::trace::{Key, classify, named_within};
use crate::gapfill::{Ends, limits, twins};
use crate::general::lower;
use crate::push::{Constants, SECOND};

const OF_ANOTHER_TIME: &str = "of a time that is then moved, rounded or put in a zone";

/// What the conditions of a plan say of its time.
#[derive(Clone, PartialEq)]
pub(super) struct Range {
    pub ends: Ends,
    /// Conditions that pick periods, such as working hours.
    pub periods: Vec<TimeKey>,
    /// Whether others are left that name it, and so pick points.
    pub picks_points: bool,
    /// Whether one of those may leave out whole stretches, whose edges are not known.
    pub has_unknown_edges: bool,
    /// Whether each row of another table gives a start and an end.
    pub is_joined_to_periods: bool,
    /// The bounds that subqueries give. No row passes if one is NULL.
    pub computed: Vec<Expr>,
    /// Where a range or a period is that had to stay in the plan.
    pub hidden: Option<&'static str>,
}

/// `time op bound`, with the bound in nanoseconds.
pub(super) type Bound = (Operator, Expr);

pub(super) struct Opener {
    pub constants: Constants,
    /// The type of the time at the top of the plan.
    pub kind: DataType,
}

impl Range {
    const ALL: Self = Self {
        ends: Ends::ALL,
        periods: Vec::new(),
        picks_points: false,
        has_unknown_edges: false,
        is_joined_to_periods: false,
        computed: Vec::new(),
        hidden: None,
    };

    /// Adds conditions that were taken out too.
    fn add(&mut self, other: Self) {
        self.add_kept(&other, None);
        self.ends = self.ends.clone().intersect(other.ends);
        self.periods.extend(other.periods);
        self.computed.extend(other.computed);
    }

    /// Adds conditions that stay where they are. A range among them is hidden at `place`.
    fn add_kept(&mut self, other: &Self, place: Option<&'static str>) {
        self.picks_points |= other.picks_points;
        self.has_unknown_edges |= other.has_unknown_edges;
        self.is_joined_to_periods |= other.is_joined_to_periods;
        let limits_time = other.ends != Ends::ALL || !other.periods.is_empty();
        self.hidden = self.hidden.or(other.hidden).or(place.filter(|_| limits_time));
    }
}

impl Opener {
    /// `plan` with `bounds` on `time` in place of its range and its periods, and those. It looks through the steps that
    /// treat each row by itself.
    pub fn open(&self, plan: &LogicalPlan, time: &Expr, bounds: &[Bound]) -> Result<(LogicalPlan, Range)> {
        let time = instant(time, plan.schema());
        let within = |input: &LogicalPlan| {
            lower(time.clone(), plan, input).map(|time| self.open(input, &time, bounds)).transpose()
        };
        let mut range = Range::ALL;
        range.is_joined_to_periods = has_period_as_key(plan, time);
        match plan {
            LogicalPlan::Filter(Filter { predicate, input: join, .. })
                if is_check(predicate)
                    && let Some(side) = side_of(time, join) =>
            {
                let (join, range) = self.open_side(join, side, time, bounds)?;
                return Ok((filtered(join, Some(predicate.clone()))?, range));
            }
            LogicalPlan::Filter(filter) => {
                let (input, mut range) = self.open(&filter.input, time, bounds)?;
                let left = self.without_range(&filter.predicate, time, plan, &mut range)?;
                return Ok((filtered(input, left)?, range));
            }
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
                let opened = plan.inputs().into_iter().map(within).collect::<Result<Option<Vec<_>>>>()?;
                let Some(opened) = opened else { return plan_err!("cannot tell where {time} comes from") };
                if opened.iter().all(|it| it.1 == opened[0].1) {
                    let range = opened[0].1.clone();
                    return Ok((with_inputs(plan, opened.into_iter().map(|it| it.0))?, range));
                }
                // Branches whose ranges meet are parts of one history.
                let is_whole = opened.iter().all(|it| it.1.periods.is_empty())
                    && are_seamless(&Vec::from_iter(opened.iter().map(|it| &it.1.ends)));
                for (_, own) in &opened {
                    range
                        .add_kept(own, (!is_whole).then_some("that differs between the branches of a UNION"));
                }
            }
            LogicalPlan::Join(_)
            | LogicalPlan::AsOfJoin(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Distinct(Distinct::All(_))
                if let Some(side) = side_of(time, plan) =>
            {
                let (opened, mut own) = self.open_side(plan, side, time, bounds)?;
                own.add_kept(&range, None);
                return Ok((opened, own));
            }
            LogicalPlan::Aggregate(by) if let Some(key) = as_key(time, by) => {
                let (input, range) = self.open(&by.input, key, bounds)?;
                return Ok((with_inputs(plan, [input].into_iter())?, range));
            }
            _ => {
                plan.inputs()
                    .into_iter()
                    .try_for_each(|input| self.look_into(input, plan, time, &mut range))?;
                if let LogicalPlan::Join(join) = plan
                    && let Some(condition) = &join.filter
                {
                    let mut own = Range::ALL;
                    self.without_range(condition, time, plan, &mut own)?;
                    range.add_kept(&own, Some("in the ON of this join"));
                }
            }
        }
        let kind = time.get_type(plan.schema())?;
        let test = |(op, bound): &Bound| match (bound.as_literal(), &kind) {
            (Some(&ScalarValue::Int64(nanos)), DataType::Timestamp(_, zone)) => {
                binary_expr(time.clone(), *op, lit(ScalarValue::TimestampNanosecond(nanos, zone.clone())))
            }
            _ => binary_expr(cast(time.clone(), DataType::Int64), *op, bound.clone()),
        };
        Ok((filtered(plan.clone(), conjunction(bounds.iter().map(test)))?, range))
    }

    /// Tells `range` of the conditions in an input of `step` that stays as it is.
    fn look_into(
        &self,
        input: &LogicalPlan,
        step: &LogicalPlan,
        time: &Expr,
        range: &mut Range,
    ) -> Result<()> {
        if let Some(time) = source(time, step, input) {
            range.add_kept(&self.open(input, &time, &[])?.1, Some(place(step)));
        }
        Ok(())
    }

    /// As [`Self::open`], for a step whose input at `side` has `time`.
    fn open_side(
        &self,
        plan: &LogicalPlan,
        side: usize,
        time: &Expr,
        bounds: &[Bound],
    ) -> Result<(LogicalPlan, Range)> {
        let mut inputs: Vec<_> = plan.inputs().into_iter().cloned().collect();
        let (opened, mut range) = self.open(&inputs[side], time, bounds)?;
        inputs[side] = opened;
        let twins = time.try_as_col().map(|column| twins(column, plan)).unwrap_or_default();
        if let LogicalPlan::Join(join) = plan
            && let Some(twin) = twins.into_iter().find(|twin| inputs[1 - side].schema().has_column(twin))
        {
            let (opened, other) = self.open(&inputs[1 - side], &Expr::Column(twin), bounds)?;
            if needs_match(join.join_type, side) {
                range.add(other);
                inputs[1 - side] = opened;
            } else if other == range {
                inputs[1 - side] = opened;
            } else {
                range.add_kept(&other, Some(place(plan)));
            }
        } else if let Some(other) = inputs.get(1 - side) {
            self.look_into(other, plan, time, &mut range)?;
        }
        let LogicalPlan::Join(mut join) = plan.clone() else {
            return Ok((with_inputs(plan, inputs.into_iter())?, range));
        };
        if let Some(condition) = &join.filter {
            let mut own = Range::ALL;
            let left = self.without_range(condition, time, plan, &mut own)?;
            if needs_match(join.join_type, side) {
                join.filter = left;
                range.add(own);
            } else {
                range.add_kept(&Range { picks_points: false, ..own }, Some("in the ON of this join"));
            }
        }
        Ok((with_inputs(&LogicalPlan::Join(join), inputs.into_iter())?, range))
    }

    /// What is left of `condition`, which is over `plan`, once `range` has all that it can stand for.
    fn without_range(
        &self,
        condition: &Expr,
        time: &Expr,
        plan: &LogicalPlan,
        range: &mut Range,
    ) -> Result<Option<Expr>> {
        let mut left = Vec::new();
        for term in split_conjunction(condition).into_iter().flat_map(halves) {
            let spelled = spelled_out(&term, time, plan, range);
            let is_of_time = |column: &Expr| {
                by_own_time(column, time, plan) != *time
                    && matches!(classify(column, time, plan), Key::Time(_) | Key::Unclear)
            };
            range.is_joined_to_periods |=
                takes_periods_from_rows(&spelled, time) || named_within(&term).iter().any(is_of_time);
            if pairs_rows(&spelled) || !self.take(&spelled, time, plan, range) {
                left.push(term);
                continue;
            }
            // It also left out the rows that an outer join has padded.
            for column in term.column_refs().into_iter().cloned().map(Expr::Column) {
                left.extend(column.nullable(plan.schema())?.then(|| column.is_not_null()));
            }
        }
        let is_by_row = |term: &&Expr| {
            names(term, time) && !pairs_rows(term) && !term.column_refs().is_subset(&time.column_refs())
        };
        range.is_joined_to_periods |= left.iter().filter(is_by_row).count() > 1;
        Ok(conjunction(left))
    }

    /// Adds `term` to `range`, and says whether that stands for it.
    fn take(&self, term: &Expr, time: &Expr, plan: &LogicalPlan, range: &mut Range) -> bool {
        if !names(term, time) || matches!(term, Expr::IsNotNull(it) if own_conditions(it).is_empty()) {
            return false;
        }
        let ends = time.try_as_col().map_or(Ends::ALL, |column| limits(term, column, self.constants));
        let is_bound =
            ends != Ends::ALL && matches!(term, Expr::BinaryExpr(it) if !it.op.is_logic_operator());
        range.computed.extend(ends.computed.iter().flatten().filter(|_| is_bound).cloned());
        // Ranges that are joined by OR are periods within the one that covers them.
        range.ends = range.ends.clone().intersect(ends.clone());
        if is_bound {
            return true;
        }
        let is_coarse =
            |key: &TimeKey| key.grid(TimeRange::ALL, self.constants).is_some_and(|it| it.width >= SECOND);
        let period =
            TimeKey::of(term, time, plan.schema()).filter(|it| it.kind == self.kind && is_coarse(it));
        if let Some(period) = period {
            range.periods.push(period);
            return true;
        }
        let is_limited = |column: &Column| {
            is_time(column, plan)
                && (limits(term, column, self.constants) != ends
                    || TimeKey::of(term, &Expr::Column(column.clone()), plan.schema())
                        .is_some_and(|it| is_coarse(&it)))
        };
        if time.column_refs().into_iter().any(is_limited) {
            range.hidden = Some(OF_ANOTHER_TIME);
        } else if ends != Ends::ALL && !term.column_refs().is_subset(&time.column_refs()) {
            range.hidden = Some("that shares an OR with another column");
        }
        range.picks_points = true;
        range.has_unknown_edges |= !picks_instants(term, time, self.constants);
        false
    }
}

/// `term` with `time` in the place of its twins, and with each column that is computed from it written out.
fn spelled_out(term: &Expr, time: &Expr, plan: &LogicalPlan, range: &mut Range) -> Expr {
    let term = by_own_time(term, time, plan);
    let mut spelled = term.clone();
    for column in term.column_refs().difference(&time.column_refs()).map(|&it| Expr::Column(it.clone())) {
        match classify(&column, time, plan) {
            Key::Time(key) if time.get_type(plan.schema()).is_ok_and(|kind| kind == key.kind) => {
                spelled = replaced(&spelled, &column, &replaced(&key.value, &clock(), time));
            }
            Key::Time(_) => range.hidden = Some(OF_ANOTHER_TIME),
            Key::Unclear if column.try_as_col().is_some_and(|it| is_time(it, plan)) => {
                range.hidden = Some(OF_ANOTHER_TIME)
            }
            Key::Unclear => range.has_unknown_edges = true,
            Key::Device | Key::Field => {}
        }
    }
    spelled
}

/// Whether `plan` is a join by `USING` on an hour, a date or the like.
pub(super) fn has_period_as_key(plan: &LogicalPlan, time: &Expr) -> bool {
    let LogicalPlan::Join(join) = plan else { return false };
    let keys = || join.on.iter().flat_map(|(left, right)| [left, right]);
    let is_time_itself = |key: &Expr| names(&by_own_time(key, time, plan), time);
    !keys().any(is_time_itself)
        && keys().any(|key| matches!(classify(key, time, plan), Key::Time(_) | Key::Unclear))
}

/// The column that `time` is, if `by` groups by it. Leaving out its rows then changes no other group.
fn as_key<'a>(time: &Expr, by: &'a Aggregate) -> Option<&'a Expr> {
    let key = by.group_expr.get(by.schema.maybe_index_of_column(time.try_as_col()?)?)?;
    instant(key, by.input.schema()).try_as_col().map(|_| key)
}

/// Whether a join leaves out each row of that side which matches none.
pub(crate) fn needs_match(join: JoinType, side: usize) -> bool {
    use JoinType::{Inner, Left, LeftSemi, Right, RightSemi};
    matches!((join, side), (Inner | LeftSemi | RightSemi, _) | (Left, 1) | (Right, 0))
}

pub(super) fn names(expr: &Expr, time: &Expr) -> bool {
    !expr.column_refs().is_disjoint(&time.column_refs())
}

/// As `t.time = m.time` does.
pub(super) fn pairs_rows(term: &Expr) -> bool {
    matches!(term, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
        if left.try_as_col().is_some() && right.try_as_col().is_some())
}

/// `BETWEEN` as two comparisons.
pub(super) fn halves(term: &Expr) -> Vec<Expr> {
    match term.clone() {
        Expr::Between(Between { expr, negated: false, low, high }) => {
            vec![expr.clone().gt_eq(*low), expr.lt_eq(*high)]
        }
        other => vec![other],
    }
}

/// The input of `plan` that has `time`, if leaving out rows of that changes only their own results.
fn side_of(time: &Expr, plan: &LogicalPlan) -> Option<usize> {
    let sides: &[usize] = match plan {
        LogicalPlan::Join(join) if join.join_type == JoinType::Full => &[],
        LogicalPlan::Join(_) => &[0, 1],
        LogicalPlan::Sort(sort) if sort.fetch.is_some() => &[],
        _ => &[0],
    };
    let has_time =
        |&side: &usize| time.column_refs().iter().all(|it| plan.inputs()[side].schema().has_column(it));
    sides.iter().copied().find(has_time)
}

pub(super) fn filtered(rows: LogicalPlan, test: Option<Expr>) -> Result<LogicalPlan> {
    let Some(test) = test else { return Ok(rows) };
    Filter::try_new(test, Arc::new(rows)).map(LogicalPlan::Filter)
}

fn with_inputs(plan: &LogicalPlan, mut inputs: impl Iterator<Item = LogicalPlan>) -> Result<LogicalPlan> {
    Ok(plan.clone().map_children(|_| Ok(Transformed::yes(inputs.next().expect("one for each input"))))?.data)
}

/// `plan` with what `change` makes of its range of `time`, if that is constant and changes.
pub(crate) fn with_range(
    plan: &LogicalPlan,
    time: &Expr,
    constants: Constants,
    change: &dyn Fn(TimeRange) -> TimeRange,
) -> Option<LogicalPlan> {
    let opener = Opener { constants, kind: time.get_type(plan.schema()).ok()? };
    let Range { ends, periods, .. } = opener.open(plan, time, &[]).ok()?.1;
    let changed = Ends::from(change(ends.known));
    (periods.is_empty() && ends.computed == changed.computed && ends != changed).then_some(())?;
    let bounds = [Operator::GtEq, Operator::LtEq].into_iter().zip(changed.constants());
    let bounds: Vec<_> = bounds.filter_map(|(op, end)| Some((op, lit(end?)))).collect();
    Some(opener.open(plan, time, &bounds).ok()?.0)
}
