//! Unsigned integers.
//!
//! With a signed one, an unsigned integer is coerced to a decimal without places, which holds both. That is still an
//! integer to whoever wrote the query, unless they asked for a decimal.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, Decimal128Type, UInt64Type};
use arrow::error::ArrowError;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{self as logical, BinaryExpr, Distinct, Expr, LogicalPlan, Operator};
use windlass_base::HashSet;

use super::integers::{WIDE, advised};
use super::{aggregate_call, apply, input_schema, kernel, type_of, with_arguments};

const QUOTIENT: &str = "quotient";

/// The step of a counter that was reset is below zero.
pub(super) fn difference(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Minus, right }) = expr else { return Ok(None) };
    let run = |operands: &[ArrayRef], _: &DataType| {
        let (left, right) = (cast(&operands[0], &DataType::UInt64)?, cast(&operands[1], &DataType::UInt64)?);
        let step = |left: u64, right: u64| {
            let overflow = || ArrowError::ArithmeticOverflow(format!("{left} - {right}"));
            left.checked_signed_diff(right).ok_or_else(overflow)
        };
        let steps = try_binary(left.as_primitive::<UInt64Type>(), right.as_primitive::<UInt64Type>(), step);
        advised(steps.map(|steps: Int64Array| Arc::new(steps) as _))
    };
    let are_unsigned = [right, left].iter().all(|side| type_of(side, schema).is_unsigned_integer());
    let operands = || vec![(**left).clone(), (**right).clone()];
    Ok(are_unsigned.then(|| kernel("difference", DataType::Int64, run, operands())))
}

/// Must come before coercion, while each cast is one that the query has.
pub(super) fn as_integers(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let inputs: Vec<_> = node.inputs().into_iter().filter(|it| has_decimals(it)).cloned().collect();
    let asked = LazyCell::new(|| inputs.iter().flat_map(asked_columns).collect::<HashSet<_>>());
    apply(node, &[|expr: &Expr, schema: &DFSchema| in_expr(expr, schema, &|column| asked.contains(column))])
}

/// Has `/` of such integers drop the remainder, and their mean and percentiles keep the fraction. `asked` tells the
/// columns that the query made decimals.
pub(super) fn in_expr(
    expr: &Expr,
    schema: &DFSchema,
    asked: &dyn Fn(&Column) -> bool,
) -> Result<Option<Expr>> {
    let is_wide = |value: &Expr| {
        matches!(type_of(value, schema), DataType::Decimal128(_, 0)) && !is_asked_for(value, schema, asked)
    };
    if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = expr {
        // The left operand of a long chain is slow to type. If it divides by the same type, it has had its turn.
        if matches!(&**left, Expr::BinaryExpr(it) if it.op == Operator::Divide && type_of(&it.right, schema) == type_of(right, schema))
        {
            return Ok(None);
        }
        let is_whole = |side: &Expr| type_of(side, schema).is_integer() || is_wide(side);
        if !(is_whole(right) && is_whole(left) && type_of(expr, schema).is_decimal()) {
            return Ok(None);
        }
        // A chain becomes one call, since the optimiser's time grows steeply with the nesting of calls.
        let mut operands = match &**left {
            Expr::ScalarFunction(call) if call.name() == QUOTIENT => call.args.clone(),
            other => vec![other.clone()],
        };
        operands.push((**right).clone());
        let kind = Some(type_of(left, schema)).filter(DataType::is_decimal);
        return Ok(Some(kernel(QUOTIENT, kind.unwrap_or(DataType::Decimal128(20, 0)), quotient, operands)));
    }
    Ok(match aggregate_call(expr) {
        Some(("avg" | "median" | "percentile_cont", [value, rest @ ..])) if is_wide(value) => {
            let float = logical::cast(value.clone(), DataType::Float64);
            Some(with_arguments(expr, [&[float], rest].concat()))
        }
        _ => None,
    })
}

fn quotient(operands: &[ArrayRef], kind: &DataType) -> Result<ArrayRef> {
    let wide = |values: &ArrayRef| cast(values, &WIDE).map(|it| it.as_primitive::<Decimal128Type>().clone());
    let divide = |left: Decimal128Array, right| try_binary(&left, &wide(right)?, i128::div_checked);
    Ok(Arc::new(operands[1..].iter().try_fold(wide(&operands[0])?, divide)?.with_data_type(kind.clone())))
}

/// Whether `expr` is a decimal by way of a cast in the query.
fn is_asked_for(expr: &Expr, schema: &DFSchema, asked: &dyn Fn(&Column) -> bool) -> bool {
    let mut found = false;
    _ = expr.apply(|part| {
        let is_decimal = || holds_decimals(&type_of(part, schema));
        found = match part {
            Expr::Alias(_) | Expr::BinaryExpr(_) => false,
            _ if !is_decimal() => return Ok(TreeNodeRecursion::Jump),
            Expr::Cast(_) | Expr::TryCast(_) | Expr::Literal(..) | Expr::OuterReferenceColumn(..) => true,
            Expr::ScalarFunction(call) => call.name().starts_with("arrow_"),
            Expr::ScalarSubquery(inner) => !asked_columns(&inner.subquery).is_empty(),
            Expr::Column(column) => asked(column),
            _ => false,
        };
        Ok(if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    found
}

fn has_decimals(plan: &LogicalPlan) -> bool {
    plan.schema().fields().iter().any(|field| holds_decimals(field.data_type()))
}

fn holds_decimals(kind: &DataType) -> bool {
    match kind {
        DataType::Struct(fields) => fields.iter().any(|field| holds_decimals(field.data_type())),
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => holds_decimals(item.data_type()),
        _ => kind.is_decimal(),
    }
}

/// The columns of `plan` for which [`is_asked_for`] holds.
fn asked_columns(plan: &LogicalPlan) -> HashSet<Column> {
    if !has_decimals(plan) {
        return HashSet::default();
    }
    let (inputs, schema) = (plan.inputs(), input_schema(plan));
    let of_inputs: Vec<_> = inputs.iter().map(|input| asked_columns(input)).collect();
    let passed_on = |column: &Column| of_inputs.iter().any(|asked| asked.contains(column));
    let computed = |expr: &Expr| is_asked_for(expr, &schema, &passed_on);
    let width = plan.schema().fields().len();
    let is_asked = |index: usize, column: &Column| {
        let call = |calls: &[Expr]| (index + calls.len()).checked_sub(width).map(|at| computed(&calls[at]));
        match plan {
            LogicalPlan::Projection(select) => computed(&select.expr[index]),
            LogicalPlan::Distinct(Distinct::On(on)) => computed(&on.select_expr[index]),
            LogicalPlan::Window(window) => call(&window.window_expr).unwrap_or_else(|| passed_on(column)),
            LogicalPlan::Aggregate(by) => call(&by.aggr_expr).unwrap_or_else(|| {
                let keys = logical::utils::grouping_set_to_exprlist(&by.group_expr).unwrap_or_default();
                keys.get(index).is_some_and(|key| computed(key))
            }),
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => inputs
                .iter()
                .zip(&of_inputs)
                .any(|(input, asked)| asked.contains(&Column::from(input.schema().qualified_field(index)))),
            // Its values are not followed.
            LogicalPlan::Unnest(_) => true,
            _ => inputs.is_empty() || passed_on(column),
        }
    };
    let columns = plan.schema().columns().into_iter().enumerate();
    columns.filter(|(index, column)| is_asked(*index, column)).map(|(_, column)| column).collect()
}
