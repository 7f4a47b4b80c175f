//! Aggregates that owners cannot finish, but can still do most of.
//!
//! Owners group only by tags and fixed buckets of one table. A query may group by `upper(site)` or by local
//! days, filter tags with a regular expression, or read a `UNION ALL`. If its keys and leftover filters are
//! constant within such a group, the owners aggregate by the tags that they mention and by the widest bucket
//! that they never divide, and DataFusion combines those rows in place of the raw ones:
//!
//! ```text
//! Aggregate: avg(kw) by upper(site)       Projection: sum / count
//!   Filter: id ~ '^WT'               ->     Aggregate: sum(sum), sum(count) by upper(site)
//!     Table                                   Filter: id ~ '^WT'
//!                                               Scan: sum(kw), count(kw) by site, id
//! ```
//!
//! A change of unit, as in `avg(kw * 1000)`, is likewise applied to the owners' sums. From the level of `PUSHED_SCANS`
//! they also group by what the query needs of fields: see [`FieldKeys`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::ScalarValue::Float64;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::functions_aggregate::expr_fn::{first_value, sum};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Operator, Union, binary_expr, cast, lit, when,
};

use windlass_scan::{Aggregate as State, Moments};

use super::cases::{Cases, of_constant};
use super::scans::{Read, ScanNode, lower};
use crate::courses::Want;
use crate::fetch::Fetch;
use crate::functions::{finisher, merging_moments};
use crate::mend::{CHECKED_PRODUCT, estimate, estimated, unaliased};
use crate::push::{FieldKeys, Pick, Wanted};
use crate::table::TIME;

/// Enough for any change of unit. A constant beyond these is likely there to keep a sum in range.
const SCALES: RangeInclusive<f64> = 1e-30..=1e30;

/// Takes a bare sum to that of the scaled values.
type Scale = Box<dyn Fn(Expr) -> Expr>;

/// With `by_fields`, owners may group by those too.
pub(super) fn split(aggregate: &Aggregate, by_fields: bool) -> Option<LogicalPlan> {
    let keys = aggregate.group_expr.len();
    let exprs: Vec<_> =
        aggregate.group_expr.iter().chain(&aggregate.aggr_expr).map(|e| e.clone().unalias()).collect();
    let mut branches = Vec::new();
    collect(&aggregate.input, exprs.clone(), &mut |read, own| {
        let (outputs, filters) = own.split_at(exprs.len());
        branch(read, &outputs[..keys], &outputs[keys..], filters, by_fields)
            .map(|it| branches.push(Arc::new(it)))
    })?;
    // The series of several tables may overlap in time.
    if branches.len() > 1 && exprs.iter().any(|call| matches!(want_of(call), Some(Want::Course(..)))) {
        return None;
    }
    let input = match branches.len() {
        1 => Arc::unwrap_or_clone(branches.pop()?),
        _ => LogicalPlan::Union(Union::try_new(branches).ok()?),
    };
    let mut states = (keys..).map(|index| numbered("part", index));
    let combined: Vec<_> =
        exprs[keys..].iter().map(|call| combine(call, &mut states)).collect::<Option<_>>()?;
    let key_columns = || (0..keys).map(|index| numbered("part", index));
    let named = |(index, call): (usize, &Expr)| call.clone().alias(format!("total{index}"));
    let totals: Vec<_> = combined.iter().flatten().enumerate().map(named).collect();

    let mut total_columns = (0..).map(|index| numbered("total", index));
    let results =
        exprs[keys..].iter().map(|call| finish(call, &mut total_columns)).collect::<Option<Vec<_>>>()?;
    let outputs = key_columns().chain(results).zip(aggregate.schema.iter());
    let outputs = outputs.map(|(value, (table, field))| value.alias_qualified(table.cloned(), field.name()));
    let plan = LogicalPlanBuilder::new(input)
        .aggregate(key_columns(), totals)
        .ok()?
        .project(outputs)
        .ok()?
        .build()
        .ok()?;
    plan.schema().logically_equivalent_names_and_types(&aggregate.schema).then_some(plan)
}

fn numbered(prefix: &str, index: usize) -> Expr {
    Expr::Column(Column::new_unqualified(format!("{prefix}{index}")))
}

/// Follows `exprs` down to each table. The filters on the way are added to them.
fn collect(
    plan: &LogicalPlan,
    mut exprs: Vec<Expr>,
    visit: &mut dyn FnMut(&Read, &[Expr]) -> Option<()>,
) -> Option<()> {
    match plan {
        LogicalPlan::TableScan(_) => return visit(&Read::whole(plan)?, &exprs),
        LogicalPlan::Filter(filter) => exprs.push(filter.predicate.clone()),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {}
        _ => return None,
    }
    plan.inputs().into_iter().try_for_each(|input| {
        let lowered = exprs.iter().map(|expr| lower(expr.clone(), plan, input)).collect::<Option<_>>()?;
        collect(input, lowered, visit)
    })
}

/// One table's rows for the final aggregate: the keys, and then each aggregate's partial state.
fn branch(
    read: &Read,
    keys: &[Expr],
    aggregates: &[Expr],
    filters: &[Expr],
    by_fields: bool,
) -> Option<LogicalPlan> {
    let (scan, pusher) = (read.scan()?, read.source.pusher());
    let (mut keys, mut filters) = (keys.to_vec(), filters.to_vec());
    let (mut cases, mut fields) = (Vec::from_iter(aggregates.iter().map(Cases::of)), FieldKeys::new(pusher));
    let shown: Vec<_> = keys.iter().filter_map(|key| unaliased(key).try_as_col().cloned()).collect();
    let mut tests =
        Vec::from_iter(keys.iter_mut().chain(&mut filters).chain(cases.iter_mut().flat_map(Cases::tests)));
    let by_fields = by_fields && read.source.rollup.is_none();
    for test in tests.iter_mut().filter(|_| by_fields) {
        **test = fields.of(test)?;
    }
    let keeps_tags_apart =
        tests.iter().flat_map(|it| it.column_refs()).all(|it| it.name == TIME || shown.contains(it));
    let wanted = Wanted::finer_groups(pusher, tests.iter().map(|it| &**it), &fields, scan.time)?;
    let mut columns = Columns { read, wanted, picks: Vec::new(), keeps_tags_apart, must_merge: false };
    for test in tests {
        *test = columns.over_groups(test, &fields)?;
    }
    let mut outputs = keys;
    for mut cases in cases {
        let first = columns.picks.len();
        let states = cases.calls.iter().map(|call| columns.state(call)).collect::<Option<_>>()?;
        // The sum of the rows that are left out could overflow.
        let leaves_out = cases.tests().next().is_some() || !filters.is_empty() && !fields.columns.is_empty();
        if leaves_out && columns.picks[first..].iter().any(|pick| matches!(pick, Pick::IntegerSum { .. })) {
            return None;
        }
        outputs.extend(cases.state(states));
    }
    let Columns { wanted, picks, must_merge, .. } = columns;
    let fetch = Fetch::new(read.source.table.clone(), scan, wanted, picks);
    let fetch =
        if must_merge { fields.columns.is_empty().then(|| fetch.partial())? } else { fetch.unmerged() };
    let kinds = fetch.kinds();
    let fields = fetch
        .picks
        .iter()
        .enumerate()
        .map(|(index, pick)| Field::new(format!("scan{index}"), pick.data_type(&kinds), true));
    let schema = Arc::new(DFSchema::try_from(Schema::new(fields.collect::<Vec<_>>())).ok()?);
    let mut plan = LogicalPlanBuilder::new(ScanNode::plan(fetch, &schema)?);
    if let Some(filter) = conjunction(filters) {
        plan = plan.filter(filter).ok()?;
    }
    let outputs = outputs.into_iter().enumerate().map(|(index, value)| value.alias(format!("part{index}")));
    plan.project(outputs).ok()?.build().ok()
}

/// The columns of one table's groups, while they are being asked for.
struct Columns<'a> {
    read: &'a Read<'a>,
    wanted: Wanted<'a>,
    picks: Vec<Pick>,
    /// Whether each tag of the groups is a key of the query too.
    keeps_tags_apart: bool,
    must_merge: bool,
}

impl Columns<'_> {
    fn add(&mut self, pick: Pick) -> Expr {
        self.picks.push(pick);
        numbered("scan", self.picks.len() - 1)
    }

    fn over_groups(&mut self, expr: &Expr, fields: &FieldKeys) -> Option<Expr> {
        let swap = |expr: Expr| {
            let pick = match expr.try_as_col().map(|column| fields.named(column)) {
                Some(Some(key)) => self.wanted.state(State::Key(key)).map(Pick::Vector),
                Some(None) => self.wanted.key(&expr),
                None => None,
            };
            Ok(pick.map_or(Transformed::no(expr), |pick| Transformed::yes(self.add(pick))))
        };
        expr.clone().transform_up(swap).ok().map(|swapped| swapped.data)
    }

    /// The parts of the partial state of a call without conditions.
    fn state(&mut self, call: &Expr) -> Option<Vec<Expr>> {
        // A filter that `Cases` has not taken over would be lost.
        if estimated(call).is_some()
            && matches!(call, Expr::AggregateFunction(it) if it.params.filter.is_some())
        {
            return None;
        }
        let rows = || self.wanted.state(State::CountRows).map(|count| self.add(Pick::Count(count)));
        if let Some(state) = of_constant(call, rows) {
            return Some(state);
        } else if let Some((value, _)) = estimated(call) {
            let pusher = self.read.source.pusher();
            let sketch = self.wanted.state(State::Sketch(pusher.float(value)?))?;
            return Some(vec![self.add(Pick::Vector(sketch))]);
        }
        let (source, scaled) = (self.read.source, without_scale(call, self.read));
        let picks = match self.wanted.add(scaled.as_ref().map_or(call, |(call, ..)| call))? {
            Pick::Average { sum, count } => vec![Pick::Vector(sum), Pick::Count(count)],
            Pick::Point(value) => vec![Pick::Vector(value), Pick::Times(value + 1)],
            Pick::Distinct(_) => return None,
            pieces @ Pick::Pieces(_) => {
                // Where series overlap in time, their points are fetched, but only within one group of the scan.
                let are_apart = self.keeps_tags_apart || matches!(want_of(call)?, Want::End { .. });
                (are_apart || source.rollup.is_some()).then_some(())?;
                self.must_merge = true;
                vec![pieces]
            }
            value if let Some(last) = picks_latest(call) => {
                self.must_merge = true;
                vec![value, self.wanted.time_of(value, last)?]
            }
            Pick::Statistic { first, .. } => (first..first + Moments::PARTS).map(Pick::Vector).collect(),
            whole => vec![whole],
        };
        let mut parts: Vec<_> = picks.into_iter().map(|pick| self.add(pick)).collect();
        if let Some((_, scale)) = scaled {
            parts[0] = scale(parts[0].clone());
        }
        Some(parts)
    }
}

/// `sum` or `avg` of a float times or over a constant, as the bare aggregate and what to do to its sums.
///
/// That rounds differently, but no worse than another order of adding. An offset is left alone, because it may be
/// there to keep digits that a sum of the bare values would lose. So is a constant that shrinks a float field, whose
/// bare sum could overflow; integers, which arrive here cast, cannot. A rollup has only the bare sum.
pub(super) fn without_scale(call: &Expr, read: &Read) -> Option<(Expr, Scale)> {
    let Expr::AggregateFunction(call) = call else { return None };
    let ("sum" | "avg", [value]) = (call.func.name(), &call.params.args[..]) else { return None };
    let (value, scale) =
        of_float(value, read).or_else(|| read.source.rollup.and_then(|_| of_integer(value)))?;
    let mut bare = call.clone();
    bare.params.args = vec![value];
    Some((Expr::AggregateFunction(bare), scale))
}

fn of_float(value: &Expr, read: &Read) -> Option<(Expr, Scale)> {
    let Expr::BinaryExpr(product) = unaliased(value) else { return None };
    let (value, scale) = match (unaliased(&product.left), product.op, unaliased(&product.right)) {
        (value, Operator::Multiply | Operator::Divide, Expr::Literal(Float64(Some(scale)), _))
        | (Expr::Literal(Float64(Some(scale)), _), Operator::Multiply, value) => (value, *scale),
        _ => return None,
    };
    let shrinks = if product.op == Operator::Divide { scale.abs() > 1.0 } else { scale.abs() < 1.0 };
    if shrinks && !matches!(value, Expr::Cast(_)) && read.source.rollup.is_none() {
        return None;
    }
    let op = product.op;
    SCALES
        .contains(&scale.abs())
        .then(|| (value.clone(), Box::new(move |sum| binary_expr(sum, op, lit(scale))) as _))
}

/// An integer field times a whole constant, which a mean takes cast to a float. The sum is multiplied as each value
/// would have been, so it is exact or refused. Raw rows are not read so, since one of their products may overflow.
fn of_integer(value: &Expr) -> Option<(Expr, Scale)> {
    let (product, is_float) = match unaliased(value) {
        Expr::Cast(float) if *float.field.data_type() == DataType::Float64 => (unaliased(&float.expr), true),
        exact => (exact, false),
    };
    let (left, right) = match product {
        Expr::ScalarFunction(call) if call.name() == CHECKED_PRODUCT => (&call.args[0], &call.args[1]),
        // An unsigned field and a signed constant meet as decimals.
        Expr::BinaryExpr(it) if it.op == Operator::Multiply => (&*it.left, &*it.right),
        _ => return None,
    };
    let (operand, factor) = if left.as_literal().is_some() { (right, left) } else { (left, right) };
    let field = match unaliased(operand) {
        Expr::Cast(wide) if matches!(wide.field.data_type(), DataType::Decimal128(20, 0)) => &*wide.expr,
        field => field,
    };
    let (factor, _) = factor.as_literal().zip(field.try_as_col())?;
    if is_float {
        let factor = lit(factor.cast_to(&DataType::Float64).ok()?);
        return Some((cast(field.clone(), DataType::Float64), Box::new(move |sum| sum * factor.clone())));
    }
    let product = product.clone();
    let scale = move |sum: Expr| {
        let swap = |part: Expr| {
            Ok(if part.try_as_col().is_some() {
                Transformed::yes(sum.clone())
            } else {
                Transformed::no(part)
            })
        };
        product.clone().transform_up(swap).expect("the swap cannot fail").data
    };
    Some((field.clone(), Box::new(scale)))
}

fn want_of(call: &Expr) -> Option<Want> {
    let Expr::AggregateFunction(call) = unaliased(call) else { return None };
    Want::of(call)
}

/// Whether `call` takes the row that sorts last by one key, if it is `first_value` or `last_value`.
fn picks_latest(call: &Expr) -> Option<bool> {
    let Expr::AggregateFunction(call) = call else { return None };
    let name = Some(call.func.name()).filter(|name| matches!(*name, "first_value" | "last_value"))?;
    Some(call.params.order_by.first()?.asc == (name == "last_value"))
}

/// The aggregates that combine `call`'s partial states, which are the next of `states`.
fn combine(call: &Expr, states: &mut impl Iterator<Item = Expr>) -> Option<Vec<Expr>> {
    if want_of(call).is_some() {
        return Some(vec![Want::gathering().call(vec![states.next()?])]);
    } else if let Some((_, share)) = estimated(call) {
        return Some(vec![estimate(share).call(vec![states.next()?])]);
    } else if let Some(last) = picks_latest(call) {
        let (value, time) = (states.next()?, states.next()?);
        return Some(vec![first_value(value, vec![time.sort(!last, false)])]);
    }
    let Expr::AggregateFunction(call) = call else { return None };
    Some(match call.func.name() {
        "count" => vec![sum(states.next()?)],
        "avg" => states.take(2).map(sum).collect(),
        name if finisher(name).is_some() => {
            vec![merging_moments(name).call(states.take(Moments::PARTS).collect())]
        }
        _ => vec![call.func.call(states.take(call.params.args.len()).collect())],
    })
}

/// `call`'s value, from what [`combine`] gave, which are the next of `totals`.
fn finish(call: &Expr, totals: &mut impl Iterator<Item = Expr>) -> Option<Expr> {
    let (Expr::AggregateFunction(call), total) = (call, totals.next()?) else { return None };
    match call.func.name() {
        "count" => when(total.clone().is_null(), lit(0i64)).otherwise(total).ok(),
        "avg" => Some(total / cast(totals.next()?, DataType::Float64)),
        _ => Some(total),
    }
}
