//! Finding the markers in a plan and putting a [`GapFill`] node in their place.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::datetime::date_bin;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;

use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, Extension, LogicalPlan, Projection};

use super::bounds::bounds;
use super::node::{GapFill, Role, Spec};
use super::{BIN, INTERPOLATE, LOCF, Marker, WALL_CLOCK_BIN};
use crate::functions::{Buckets, date_bin_wallclock};
use crate::push::Constants;

/// Rewrites every gap-filling `SELECT` in `plan`, and refuses markers that are anywhere else.
pub(crate) fn rewrite(plan: LogicalPlan, constants: Constants) -> Result<LogicalPlan> {
    let plan = crate::mend::upwards(plan, &mut |plan| match plan {
        LogicalPlan::Projection(select) if fills_gaps(&select.input) => {
            rewrite_select(select, constants).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })?;
    plan.data.apply_with_subqueries(|plan| {
        plan.apply_expressions(|expr| {
            expr.apply(|expr| match call_of(expr, &[BIN, WALL_CLOCK_BIN, LOCF, INTERPOLATE]) {
                Some(call) => Marker::misplaced(call.name()),
                None => Ok(TreeNodeRecursion::Continue),
            })
        })
    })?;
    Ok(plan.data)
}

fn call_of<'a>(expr: &'a Expr, names: &[&str]) -> Option<&'a ScalarFunction> {
    match expr {
        Expr::ScalarFunction(call) if names.contains(&call.name()) => Some(call),
        Expr::Alias(alias) if names.contains(&BIN) => call_of(&alias.expr, names),
        _ => None,
    }
}

/// Whether `plan` is an aggregate grouped by a marker, perhaps under `HAVING` and window functions.
fn fills_gaps(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Aggregate(by) => {
            by.group_expr.iter().any(|key| call_of(key, &[BIN, WALL_CLOCK_BIN]).is_some())
        }
        LogicalPlan::Filter(_) | LogicalPlan::Window(_) => fills_gaps(plan.inputs()[0]),
        _ => false,
    }
}

/// The calls of `locf` and `interpolate` in one `SELECT`. Each becomes a column.
#[derive(Default)]
struct Fills(Vec<(Role, Expr)>);

impl Fills {
    fn name(index: usize) -> String {
        format!("__fill_{index}")
    }

    /// Replaces the calls in `plan`'s own expressions with their columns, keeping the output's names.
    fn extract(&mut self, plan: &LogicalPlan) -> Result<Vec<Expr>> {
        let names = NamePreserver::new(plan);
        let mut replace = |expr: Expr| {
            let Some(call) = call_of(&expr, &[LOCF, INTERPOLATE]) else { return Ok(Transformed::no(expr)) };
            let role = if call.name() == LOCF { Role::Locf } else { Role::Interpolate };
            self.0.push((role, call.args[0].clone()));
            Ok(Transformed::yes(Expr::Column(Column::new_unqualified(Self::name(self.0.len() - 1)))))
        };
        let rewritten = plan.expressions().into_iter().map(|expr| {
            let name = names.save(&expr);
            Ok(name.restore(expr.transform_down(&mut replace)?.data))
        });
        rewritten.collect()
    }
}

fn rewrite_select(select: Projection, constants: Constants) -> Result<LogicalPlan> {
    rewrite_down(&LogicalPlan::Projection(select), &mut Fills::default(), constants)
}

fn rewrite_down(plan: &LogicalPlan, fills: &mut Fills, constants: Constants) -> Result<LogicalPlan> {
    if let LogicalPlan::Aggregate(aggregate) = plan {
        return fill_aggregate(aggregate, fills, constants);
    }
    let exprs = fills.extract(plan)?;
    plan.with_new_exprs(exprs, vec![rewrite_down(plan.inputs()[0], fills, constants)?])
}

fn fill_aggregate(aggregate: &Aggregate, fills: &Fills, constants: Constants) -> Result<LogicalPlan> {
    let (mut keys, mut roles, mut marker) = (Vec::new(), Vec::new(), None);
    for (index, key) in aggregate.group_expr.iter().enumerate() {
        // A key that is named twice is one column.
        if aggregate.group_expr[..index]
            .iter()
            .any(|earlier| earlier.qualified_name() == key.qualified_name())
        {
            continue;
        }
        let Some(call) = call_of(key, &[BIN, WALL_CLOCK_BIN]) else {
            keys.push(key.clone());
            roles.push(Role::Key);
            continue;
        };
        if marker.replace(call).is_some() {
            return plan_err!("a query can be grouped by only one {BIN}");
        }
        let plain = if call.name() == BIN { date_bin() } else { date_bin_wallclock() };
        keys.push(plain.call(call.args.clone()).alias(key.schema_name().to_string()));
        roles.push(Role::Bucket);
    }
    for call in &aggregate.aggr_expr {
        let output = call.get_type(aggregate.input.schema())?;
        roles.push(Role::Aggregate(match call.clone().unalias() {
            Expr::AggregateFunction(call) => call.func.default_value(&output)?,
            _ => ScalarValue::Null,
        }));
    }
    roles.extend(fills.0.iter().map(|(role, _)| role.clone()));
    let marker = marker.expect("fills_gaps found one");
    let ends = bounds(&marker.args[1], &aggregate.input, constants);
    let mut computed = Vec::new();
    for (end, (role, name)) in
        ends.computed.iter().zip([(Role::From, "__fill_from"), (Role::To, "__fill_to")])
    {
        if let Some(end) = end {
            computed.push(end.clone().alias(name));
            roles.push(role);
        }
    }
    let spec = spec(marker, &aggregate.input, roles, ends.constants(), constants)?;

    let plain = Aggregate::try_new(aggregate.input.clone(), keys, aggregate.aggr_expr.clone())?;
    let columns = plain.schema.columns().into_iter().map(Expr::Column);
    let arguments =
        fills.0.iter().enumerate().map(|(index, (_, value))| value.clone().alias(Fills::name(index)));
    let input = Projection::try_new(
        columns.chain(arguments).chain(computed).collect(),
        Arc::new(LogicalPlan::Aggregate(plain)),
    )?;
    let nullable = input
        .schema
        .iter()
        .map(|(table, field)| (table.cloned(), Arc::new((**field).clone().with_nullable(true))));
    let schema = Arc::new(DFSchema::new_with_metadata(nullable.collect(), input.schema.metadata().clone())?);
    let node = GapFill { input: LogicalPlan::Projection(input), spec: Arc::new(spec), schema };
    Ok(LogicalPlan::Extension(Extension { node: Arc::new(node) }))
}

fn spec(
    marker: &ScalarFunction,
    input: &LogicalPlan,
    roles: Vec<Role>,
    [from, to]: [Option<i64>; 2],
    constants: Constants,
) -> Result<Spec> {
    let origin = marker.args.get(2).map_or(Some(0), |origin| constants.time(origin));
    let (Some(width), Some(origin)) = (constants.interval(&marker.args[0]), origin) else {
        return plan_err!("the interval and origin of {} must be constants", marker.name());
    };
    let zone = match marker.args[1].get_type(input.schema())? {
        DataType::Timestamp(_, zone) => zone.filter(|_| marker.name() == WALL_CLOCK_BIN),
        other => return plan_err!("the second argument of {} must be a time, not {other}", marker.name()),
    };
    Buckets::new(&width, origin, zone.as_deref())?;
    Ok(Spec { width, origin, zone, from, to, roles })
}
