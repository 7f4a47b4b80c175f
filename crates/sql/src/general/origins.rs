//! Which fields a result's values come from, where their type does not show it.

use std::any::Any;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

use super::scans::{Source, names_field};

/// Of two that are chosen between, the greater counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Null,
    Fields,
    Other,
}

/// Whether the column `at` of `plan` holds what only string fields have given it. A group's key never does, since it tells rows apart.
pub(super) fn is_string_field(plan: &LogicalPlan, at: usize) -> bool {
    of_column(plan, at, &TEXT) == Origin::Fields
}

/// Whether it holds unsigned fields with defaults, or their sums and the like. Its type is then a decimal.
pub(super) fn is_unsigned(plan: &LogicalPlan, at: usize) -> bool {
    of_column(plan, at, &UNSIGNED) == Origin::Fields
}

/// Whether it is a column of a time series, unchanged.
pub(super) fn is_of_series(plan: &LogicalPlan, at: usize) -> bool {
    of_column(plan, at, &ANY) == Origin::Fields
}

/// One kind of field, or with `None` any column, and how it is followed through an expression.
struct Sought {
    kind: Option<DataType>,
    of_expr: fn(&Expr, &LogicalPlan) -> Origin,
}

const TEXT: Sought = Sought { kind: Some(DataType::Utf8), of_expr: of_text };
const UNSIGNED: Sought = Sought { kind: Some(DataType::UInt64), of_expr: of_number };
const ANY: Sought = Sought { kind: None, of_expr: of_bare_column };

fn of_bare_column(expr: &Expr, input: &LogicalPlan) -> Origin {
    let at = expr.try_as_col().and_then(|it| input.schema().maybe_index_of_column(it));
    at.map_or(Origin::Other, |at| of_column(input, at, &ANY))
}

fn of_column(plan: &LogicalPlan, at: usize, sought: &Sought) -> Origin {
    let (of_expr, of_column) = (sought.of_expr, |plan: &LogicalPlan, at| of_column(plan, at, sought));
    let (column, inputs) = (plan.schema().qualified_field(at).into(), plan.inputs());
    let after = |results: &[Expr], input| {
        let at = (at + results.len()).checked_sub(plan.schema().fields().len())?;
        Some(of_expr(&results[at], input))
    };
    let passed_on =
        || inputs.iter().find_map(|it| Some(of_column(it, it.schema().maybe_index_of_column(&column)?)));
    let found = match plan {
        LogicalPlan::Projection(step) => Some(of_expr(&step.expr[at], &step.input)),
        LogicalPlan::Distinct(Distinct::On(step)) => Some(of_expr(&step.select_expr[at], &step.input)),
        LogicalPlan::Aggregate(step) => after(&step.aggr_expr, &step.input),
        LogicalPlan::Window(step) => after(&step.window_expr, &step.input).or_else(passed_on),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            inputs.iter().map(|it| of_column(it, at)).max()
        }
        LogicalPlan::TableScan(scan) => match scan.source.get_logical_plan() {
            Some(view) => Some(of_column(&view, at)),
            None => match &sought.kind {
                Some(kind) => {
                    plan.schema().field(at).data_type() == kind && names_field(scan, &Expr::Column(column))
                }
                None => (&*scan.source as &dyn Any).is::<Source>(),
            }
            .then_some(Origin::Fields),
        },
        _ => passed_on(),
    };
    found.unwrap_or(Origin::Other)
}

fn of_text(expr: &Expr, input: &LogicalPlan) -> Origin {
    // What orders or picks the values is no part of them.
    let found = match expr {
        Expr::Literal(value, _) => value.is_null().then_some(Origin::Null),
        Expr::Alias(alias) => Some(of_text(&alias.expr, input)),
        Expr::Cast(cast) => Some(of_text(&cast.expr, input)),
        Expr::Case(case) => {
            let branches = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            branches.map(|branch| of_text(branch, input)).max()
        }
        Expr::AggregateFunction(call) => call.params.args.first().map(|it| of_text(it, input)),
        Expr::WindowFunction(call) => call.params.args.first().map(|it| of_text(it, input)),
        _ => {
            let mut found = None;
            _ = expr.apply(|part| {
                found = found.max(match part {
                    Expr::Column(it) => Some(
                        input
                            .schema()
                            .maybe_index_of_column(it)
                            .map_or(Origin::Other, |at| of_column(input, at, &TEXT)),
                    ),
                    Expr::ScalarSubquery(it) => Some(of_column(&it.subquery, 0, &TEXT)),
                    _ => None,
                });
                Ok(TreeNodeRecursion::Continue)
            });
            found
        }
    };
    found.unwrap_or(Origin::Other)
}

fn of_number(expr: &Expr, input: &LogicalPlan) -> Origin {
    const KEEP_SIGN: [&str; 12] = [
        "coalesce",
        "nvl",
        "nullif",
        "greatest",
        "least",
        "min",
        "max",
        "sum",
        "first_value",
        "last_value",
        "lag",
        "lead",
    ];
    let operands: Vec<&Expr> = match expr {
        Expr::Literal(value, _)
            if value.is_null() || value.data_type().is_integer() && !value.to_string().starts_with('-') =>
        {
            return Origin::Null;
        }
        Expr::Column(it) if let Some(at) = input.schema().maybe_index_of_column(it) => {
            return of_column(input, at, &UNSIGNED);
        }
        Expr::Alias(alias) => vec![&alias.expr],
        Expr::Case(case) => {
            case.when_then_expr.iter().map(|it| &*it.1).chain(case.else_expr.as_deref()).collect()
        }
        Expr::ScalarFunction(call) if KEEP_SIGN.contains(&call.name()) => call.args.iter().collect(),
        Expr::AggregateFunction(call) if KEEP_SIGN.contains(&call.func.name()) => {
            call.params.args.iter().collect()
        }
        Expr::WindowFunction(call) if KEEP_SIGN.contains(&call.fun.name()) => {
            call.params.args.iter().collect()
        }
        _ => Vec::new(),
    };
    operands.into_iter().map(|it| of_number(it, input)).max().unwrap_or(Origin::Other)
}
