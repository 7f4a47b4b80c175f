//! Putting a [`Bridge`] in the place of each aggregate that follows a course.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::expr_fn::{coalesce, greatest, least};
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Extension, LogicalPlan, LogicalPlanBuilder, Operator, ident,
    lit, when,
};
use windlass_scan::TimeBucket;

use super::branches::swaps_devices;
use super::call::Call;
use super::covered::Checks;
use super::grid::{TimeKey, clock, finer, instant, replaced};
use super::node::{Bridge, Role, Side, Spec};
use super::picks::{is_blanked_by_time, keeps_one_state, own_conditions};
use super::range::{Bound, Opener, Range, filtered, names};
use super::series;
use super::states::with_every_state;
use super::timetable::Timetable;
use super::trace::{Key, Rows, classify};
use super::{Course, Rule, Want};
use crate::gapfill::Ends;
use crate::mend::unaliased;
use crate::push::Constants;

/// A bridge has its input up to five times, so nested ones would grow exponentially.
const MAX_BRIDGES_BELOW: usize = 16;
/// Buckets that are narrower than this many nanoseconds are too many to walk.
const NARROWEST: i64 = 1000;

/// `reads_rollup` says that some table of the plan is one, which takes only ranges of its whole buckets.
pub(crate) fn rewrite(plan: LogicalPlan, constants: Constants, reads_rollup: bool) -> Result<LogicalPlan> {
    let replace = &mut |node| match node {
        LogicalPlan::Aggregate(by) if by.aggr_expr.iter().any(|call| course_of(call).is_some()) => {
            let written = Rewriter::new(&by, constants, reads_rollup)?;
            written.check_keys(&by)?;
            let by = with_every_state(&by, &written.time, constants)?.unwrap_or(by);
            Rewriter::new(&by, constants, reads_rollup)?.plan(&by).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(crate::mend::upwards(plan, replace)?.data)
}

fn course_of(call: &Expr) -> Option<(Course, &AggregateFunction)> {
    let Expr::AggregateFunction(call) = unaliased(call) else { return None };
    Some((Course::named(call.func.name())?, call))
}

/// The value of an aggregate over no rows.
fn empty_value(call: &Expr, schema: &DFSchema) -> Result<ScalarValue> {
    match unaliased(call) {
        Expr::AggregateFunction(it) => it.func.default_value(&call.get_type(schema)?),
        _ => Ok(ScalarValue::Null),
    }
}

fn hides_changes(course: Course) -> Result<()> {
    plan_err!(
        "{} needs the points at which the value changes, so it cannot be filtered or grouped by a field or tag that it \
         follows",
        course.name()
    )
}

struct Rewriter {
    constants: Constants,
    reads_rollup: bool,
    /// Each with the arguments and the filter that it was written with.
    calls: Vec<(Call, AggregateFunction)>,
    time: Expr,
    opener: Opener,
}

impl Rewriter {
    fn new(by: &Aggregate, constants: Constants, reads_rollup: bool) -> Result<Self> {
        let (mut calls, schema) = (Vec::new(), by.input.schema());
        for (course, call) in by.aggr_expr.iter().filter_map(course_of) {
            let rest: Vec<_> = call.params.args[2..].iter().map(|it| constants.value(it)).collect();
            calls.push((Call::new(course, &rest)?, call.clone()));
        }
        let (name, time) = (calls[0].0.course.name(), instant(&calls[0].1.params.args[1], schema).clone());
        if calls.iter().any(|(_, call)| *instant(&call.params.args[1], schema) != time) {
            return plan_err!("{name} and its like must all go by the same time in one SELECT");
        } else if by.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
            return plan_err!(
                "{name} cannot be grouped by ROLLUP, CUBE or GROUPING SETS: group by device and bucket in a \
                 subquery, and sum that"
            );
        }
        let mut bridges = 0;
        by.input.apply_with_subqueries(|node| {
            bridges += usize::from(Bridge::of(node).is_some());
            match bridges > MAX_BRIDGES_BELOW {
                true => plan_err!("{name} is computed from too many others of its like"),
                false => Ok(TreeNodeRecursion::Continue),
            }
        })?;
        let opener = Opener { constants, kind: time.get_type(schema)? };
        Ok(Self { constants, reads_rollup, calls, time, opener })
    }

    fn name(&self) -> &'static str {
        self.calls[0].0.course.name()
    }

    /// Some conditions become keys, and are then tested on the groups: one that picks periods, since the points outside
    /// those tell what happened at their edges, and one on an outer row, which the optimiser cannot lift past a bridge.
    fn plan(&self, by: &Aggregate) -> Result<LogicalPlan> {
        let (rows, mut lifted) = self.without_outer_row(&by.input)?;
        let (rows, timetables) =
            self.with_joins_checked(&rows, by.group_expr.iter().chain(lifted.iter().map(|it| &it.0)))?;
        let (_, range) = self.opener.open(&rows, &self.time, &[])?;
        let periods = range.periods.iter().map(|period| replaced(&period.value, &clock(), &self.time));
        lifted.extend(periods.map(|period| (period, lit(true))));

        let mut keys: Vec<Expr> = Vec::new();
        for key in &by.group_expr {
            // A key that is named twice is one column.
            if keys.iter().all(|earlier| earlier.qualified_name() != key.qualified_name()) {
                keys.push(key.clone());
            }
        }
        let name = |index: usize| format!("__lifted_{index}");
        keys.extend(lifted.iter().enumerate().map(|(index, (key, _))| key.clone().alias(name(index))));
        let bridge = self.bridge(
            &Aggregate::try_new(Arc::new(rows), keys, by.aggr_expr.clone())?,
            &range,
            timetables,
        )?;
        let tests = lifted.into_iter().enumerate().map(|(index, (_, wanted))| ident(name(index)).eq(wanted));
        let Some(test) = conjunction(tests) else { return Ok(bridge) };

        let (kept, columns) = (LogicalPlanBuilder::new(filtered(bridge, Some(test))?), by.schema.columns());
        if !by.group_expr.is_empty() {
            return kept.project(columns.into_iter().map(Expr::Column))?.build();
        }
        // Without GROUP BY there is one row, even if there is nothing to aggregate.
        let (mut only, mut outputs) = (Vec::new(), Vec::new());
        for (index, (column, call)) in columns.into_iter().zip(&by.aggr_expr).enumerate() {
            let (name, empty) = (format!("__only_{index}"), empty_value(call, by.input.schema())?);
            let value = if empty.is_null() { ident(&name) } else { coalesce(vec![ident(&name), lit(empty)]) };
            outputs.push(value.alias_qualified(column.relation.clone(), &column.name));
            only.push(first_value(Expr::Column(column), Vec::new()).alias(name));
        }
        kept.aggregate(Vec::<Expr>::new(), only)?.project(outputs)?.build()
    }

    fn with_joins_checked<'e>(
        &'e self,
        rows: &LogicalPlan,
        keys: impl Iterator<Item = &'e Expr>,
    ) -> Result<(LogicalPlan, Vec<Timetable>)> {
        let rows = Rows::new(rows, &self.time, Vec::new());
        let may_lose_states =
            self.steps().any(|it| keeps_one_state(&it.1.params.args[0], &rows, self.constants));
        let mut checks = Checks {
            constants: self.constants,
            may_lose_states,
            has_steps: self.steps().next().is_some(),
            timetables: Vec::new(),
        };
        let calls = || self.calls.iter().map(|(_, call)| &call.params);
        let own = calls().flat_map(|it| own_conditions(&it.args[0]).into_iter().chain(it.filter.as_deref()));
        let values = Vec::from_iter(calls().map(|it| it.args[0].clone()));
        Ok((checks.add(&rows, &Vec::from_iter(keys.chain(own).cloned()), &values)?, checks.timetables))
    }

    /// `rows` without their conditions `own = outer`, and the two sides of each.
    fn without_outer_row(&self, rows: &LogicalPlan) -> Result<(LogicalPlan, Vec<(Expr, Expr)>)> {
        let (mut rest, mut pairs) = (rows.clone(), Vec::new());
        if let LogicalPlan::Filter(filter) = rows {
            let is_pair = |own: &Expr, outer: &Expr| {
                !own.contains_outer() && outer.contains_outer() && !outer.any_column_refs()
            };
            let mut others = Vec::new();
            for term in split_conjunction(&filter.predicate) {
                match term.clone() {
                    Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                        if is_pair(&left, &right) =>
                    {
                        pairs.push((*left, *right))
                    }
                    Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
                        if is_pair(&right, &left) =>
                    {
                        pairs.push((*right, *left))
                    }
                    other => others.push(other),
                }
            }
            rest = filtered(LogicalPlan::clone(&filter.input), conjunction(others))?;
        }
        if rest.exists(|node| Ok(node.contains_outer_reference()))? {
            return plan_err!(
                "a subquery with {} can name the outer row only in equalities of its own WHERE: use a join",
                self.name()
            );
        }
        Ok((rest, pairs))
    }

    fn bridge(&self, by: &Aggregate, range: &Range, timetables: Vec<Timetable>) -> Result<LogicalPlan> {
        let swaps = swaps_devices(&Rows::new(&by.input, &self.time, Vec::new()), &by.group_expr);
        if let Some(place) = range.hidden.or(swaps.then_some("that differs between the devices of a UNION")) {
            return plan_err!(
                "{0} needs the points on either side of a range, and cannot reach them past a range {place}: put the \
                 range in the WHERE of the SELECT that calls {0}, on the time that it goes by",
                self.name()
            );
        }
        self.check_steps(by, range)?;
        self.check_own_conditions(by)?;
        if range.is_joined_to_periods {
            return plan_err!(
                "{} cannot find the edges of periods that come from a join: group by date_bin in a subquery, and join \
                 that to the periods",
                self.name()
            );
        }
        if range.has_unknown_edges {
            return plan_err!(
                "{} cannot find the edges of the times that a condition leaves out, and would count them: ask for one \
                 range, or for the same periods of every device, with constant bounds in whole seconds",
                self.name()
            );
        }
        let (mut roles, mut devices, mut grid) = (Vec::new(), Vec::new(), None);
        for key in &by.group_expr {
            let Some((time_key, own)) = self.as_time_key(key, by, range)? else {
                devices.push(key.clone());
                roles.push(Role::Device);
                continue;
            };
            grid = Some(grid.map_or(own, |grid| finer(grid, own)));
            roles.push(Role::Time(time_key));
        }
        if grid.is_some_and(|grid| grid.width < NARROWEST) {
            return plan_err!(
                "{} needs buckets that begin at whole microseconds from one another",
                self.name()
            );
        }
        // A piece that spans periods would hide which of them have points, and which of them a gap crosses unbridged.
        let has_max_gap = self.calls.iter().any(|it| it.0.measure.max_gap.is_some());
        let cuts = timetables.iter().filter(|it| has_max_gap || it.has_other_keys).map(Timetable::grid);
        let cuts = cuts.chain(grid).reduce(finer);
        let (mut aggregates, mut calls) = (Vec::new(), 0..);
        for written in &by.aggr_expr {
            if course_of(written).is_some() {
                let index = calls.next().expect("numbers do not end");
                let call = self.calls[index].0;
                aggregates.push(self.aggregate(index, Want::Course(call.course, call.measure), cuts));
                roles.push(Role::Course(call));
            } else {
                aggregates.push(written.clone());
                roles.push(Role::Other(empty_value(written, by.input.schema())?));
            }
        }

        let known = range.ends.constants().map(|end| end.map(lit));
        let each =
            [0, 1].map(|end| Vec::from_iter(known[end].iter().chain(&range.ends.computed[end]).cloned()));
        let [from, to] = [0, 1].map(|end| match &each[end][..] {
            [] => None,
            [only] => Some(only.clone()),
            both => Some([greatest, least][end](both.into())),
        });
        let values = Vec::from_iter(self.calls.iter().map(|it| it.1.params.args[0].clone()));
        let (points, series) =
            series::named(&Rows::new(&by.input, &self.time, Vec::new()), &devices, &values)?;
        let input = |bounds: &[Bound], keys: &[Expr], aggregates: Vec<Expr>| {
            let are_known = conjunction(range.computed.iter().cloned().map(Expr::is_not_null));
            let rows = Arc::new(filtered(self.opener.open(&points, &self.time, bounds)?.0, are_known)?);
            let groups = LogicalPlan::Aggregate(Aggregate::try_new(rows, keys.into(), aggregates)?);
            let ends = [(&from, "__from"), (&to, "__to")]
                .map(|(end, name)| end.clone().unwrap_or(lit(ScalarValue::Int64(None))).alias(name));
            let listings = timetables
                .iter()
                .enumerate()
                .map(|(at, it)| it.listing.clone().alias(format!("__listing_{at}")));
            let columns = groups.schema().columns().into_iter().map(Expr::Column).chain(listings).chain(ends);
            LogicalPlanBuilder::new(groups).project(columns)?.build()
        };
        let within = [Operator::GtEq, Operator::LtEq].into_iter().zip(each.clone());
        let within: Vec<_> =
            within.flat_map(|(op, ends)| ends.into_iter().map(move |end| (op, end))).collect();
        let (mut inputs, mut sides) = (vec![input(&within, &by.group_expr, aggregates)?], Vec::new());
        let before = from.clone().map(|from| [(Operator::Lt, from)].into_iter().chain(self.reach(range)));
        let before = before.map(|bounds| (Side::Before, true, bounds.collect()));
        let after = to
            .clone()
            .filter(|_| self.looks_ahead())
            .map(|to| (Side::After, false, vec![(Operator::Gt, to)]));
        let spans = [false, true]
            .map(|last| (Side::Within, last, within.clone()))
            .into_iter()
            .filter(|_| !series.is_empty());
        let keys = [&devices[..], &series].concat();
        for (side, last, bounds) in
            before.into_iter().chain(after).chain(spans).filter(|_| !range.ends.known.is_empty())
        {
            let points = (0..self.calls.len()).map(|index| self.aggregate(index, Want::End { last }, None));
            inputs.push(input(&bounds, &keys, points.collect())?);
            sides.push(side);
        }

        let fields = by
            .schema
            .iter()
            .map(|(table, it)| (table.cloned(), Arc::new((**it).clone().with_nullable(true))));
        let schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), by.schema.metadata().clone())?);
        let grid = grid.map(|grid| (grid.width, grid.origin));
        let spec =
            Arc::new(Spec { roles, grid, timetables, sides, series: series.len(), now: self.constants.now });
        Ok(LogicalPlan::Extension(Extension { node: Arc::new(Bridge { inputs, spec, schema }) }))
    }

    /// The aggregate that finds what is wanted of one call's points.
    fn aggregate(&self, index: usize, want: Want, grid: Option<TimeBucket>) -> Expr {
        let params = &self.calls[index].1.params;
        let (args, filter) = (vec![params.args[0].clone(), self.time.clone()], params.filter.clone());
        let call = AggregateFunction::new_udf(want.function(grid), args, false, filter, Vec::new(), None);
        Expr::AggregateFunction(call).alias(format!("__pieces_{index}"))
    }

    /// `None` for a key that names devices.
    fn as_time_key(
        &self,
        key: &Expr,
        by: &Aggregate,
        range: &Range,
    ) -> Result<Option<(TimeKey, TimeBucket)>> {
        let divides_time = |key: &Expr| matches!(classify(key, &self.time, &by.input), Key::Time(_));
        // Such a group would take the time of the others, beyond its own first and last point.
        let reaches_out = || {
            self.steps().next().is_some() || range.ends != Ends::ALL || by.group_expr.iter().any(divides_time)
        };
        let found = match classify(key, &self.time, &by.input) {
            Key::Field if reaches_out() => {
                return plan_err!(
                    "{} follows a device from point to point, so with a range, buckets or steps it cannot be grouped by \
                     a field: group by tags and time buckets",
                    self.name()
                );
            }
            Key::Device | Key::Field => return Ok(None),
            Key::Time(key) => key.grid(range.ends.known, self.constants).map(|grid| (key, grid)),
            Key::Unclear => None,
        };
        if found.is_none() {
            return plan_err!(
                "{} cannot tell when the groups of {} begin and end: group by tags, and by date_bin, date_trunc, \
                 date_part or to_char of the time",
                self.name(),
                key.schema_name()
            );
        }
        Ok(found)
    }

    fn steps(&self) -> impl Iterator<Item = &(Call, AggregateFunction)> {
        self.calls.iter().filter(|(call, _)| call.measure.rule == Rule::Step)
    }

    /// Refuses what would make a step hold through times that are meant to be left out, or leave it without an end.
    fn check_steps(&self, by: &Aggregate, range: &Range) -> Result<()> {
        let is_endless = !range.periods.is_empty() && range.ends == Ends::ALL;
        for (call, AggregateFunction { params, .. }) in self.steps() {
            let name = call.course.name();
            if range.picks_points || is_endless {
                return plan_err!(
                    "{name} holds a value between points, and cannot tell from a condition on time when to begin \
                     and end: in WHERE, compare time with constants, as in time >= START AND time < STOP"
                );
            }
            let value = &params.args[0];
            let rows = Rows::new(&by.input, &self.time, Vec::from_iter(params.filter.as_deref().cloned()));
            if keeps_one_state(value, &rows, self.constants) {
                return hides_changes(call.course);
            }
        }
        Ok(())
    }

    fn check_keys(&self, by: &Aggregate) -> Result<()> {
        let is_key = |value: &Expr| by.group_expr.iter().any(|key| names(key, value));
        self.steps().find(|it| is_key(&it.1.params.args[0])).map_or(Ok(()), |it| hides_changes(it.0.course))
    }

    /// All calls share one range, so one would bridge the times that only it leaves out.
    fn check_own_conditions(&self, by: &Aggregate) -> Result<()> {
        for (call, AggregateFunction { params, .. }) in &self.calls {
            let value = params.args[0].clone();
            let kept = params.filter.clone().map_or(Ok(value.clone()), |test| when(*test, value).end())?;
            if is_blanked_by_time(&kept, &Rows::new(&by.input, &self.time, Vec::new())) {
                return plan_err!(
                    "{} would bridge the times that a condition on time in its FILTER or CASE leaves out: put the \
                     condition in WHERE, or group by it",
                    call.course.name()
                );
            }
        }
        Ok(())
    }

    /// A step needs the next point only to know how long it lasts.
    fn looks_ahead(&self) -> bool {
        self.calls.iter().any(|(call, _)| call.measure.rule != Rule::Step || call.measure.max_gap.is_some())
    }

    /// How far back the point before the range can matter.
    fn reach(&self, range: &Range) -> Option<Bound> {
        let longest =
            self.calls.iter().try_fold(0, |most, (call, _)| Some(call.measure.max_gap?.max(most)))?;
        let from = range.ends.constants()[0].filter(|_| !self.reads_rollup)?;
        Some((Operator::GtEq, lit(from.checked_sub_unsigned(longest + 1)?)))
    }
}
