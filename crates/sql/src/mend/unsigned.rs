//! Unsigned integers.
//!
//! With a signed one, an unsigned integer is coerced to a decimal without places, which holds both. That is still an
//! integer to whoever wrote the query, unless they asked for a decimal.

use std::cell::LazyCell;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{ArrowNativeTypeOp, DataType, Decimal128Type, Field, FieldRef, UInt64Type};
use arrow::error::ArrowError;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{self as logical, BinaryExpr, Expr, LogicalPlan, Operator};
use windlass_base::HashMap;

use super::integers::{WIDE, advised};
use super::lineage::{Lineage, Origin};
use super::{aggregate_call, apply, each_node, kernel, type_of, with_arguments};

const QUOTIENT: &str = "quotient";
/// The key in a field's metadata which tells a subquery that this decimal from outside is an integer.
const WHOLE: &str = "whole";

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
    let asked = Lineage::new(ASKED, &node.inputs());
    apply(node, &[|expr: &Expr, schema: &DFSchema| in_expr(expr, schema, &asked)])
}

/// The columns of `plan`, with a mark on those that are such integers.
pub(super) fn marked_fields(plan: &LogicalPlan) -> Vec<Field> {
    let asked = ASKED.columns(plan);
    let mark = |(column, field): (Column, &FieldRef)| {
        let is_whole = matches!(field.data_type(), DataType::Decimal128(_, 0)) && !asked.contains(&column);
        let field = Field::clone(field);
        if is_whole { field.with_metadata([(WHOLE, "")]) } else { field }
    };
    plan.schema().columns().into_iter().zip(plan.schema().fields()).map(mark).collect()
}

pub(super) fn is_marked(field: &Field) -> bool {
    field.metadata().contains_key(WHOLE)
}

/// A subquery has had its turn before the rows around it, so it has another if it names such an integer of theirs.
pub(super) fn in_subqueries(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !node.inputs().into_iter().any(|input| ASKED.may_be_in(input)) {
        return Ok(Transformed::no(node));
    }
    let inputs: Vec<_> = node.inputs().into_iter().cloned().collect();
    let whole = LazyCell::new(|| {
        let all =
            inputs.iter().flat_map(|input| input.schema().columns().into_iter().zip(marked_fields(input)));
        all.filter(|(_, field)| is_marked(field)).collect::<HashMap<_, _>>()
    });
    let mark = |expr: &Expr, _: &DFSchema| {
        let Expr::OuterReferenceColumn(noted, column) = expr else { return Ok(None) };
        let field = whole.get(column).filter(|_| !is_marked(noted));
        Ok(field.map(|field| Expr::OuterReferenceColumn(field.clone().into(), column.clone())))
    };
    let again = |subquery| {
        let marked = each_node(subquery, &|node| apply(node, &[mark]))?;
        if marked.transformed {
            each_node(marked.data, &as_integers).map(|it| Transformed::yes(it.data))
        } else {
            Ok(marked)
        }
    };
    node.map_subqueries(again)?.transform_data(|node| match node {
        LogicalPlan::Join(mut join) if !join.right.all_out_ref_exprs().is_empty() => {
            join.right = Arc::new(again(Arc::unwrap_or_clone(join.right))?.data);
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        _ => Ok(Transformed::no(node)),
    })
}

/// Has `/` of such integers drop the remainder, and their mean and percentiles keep the fraction. `asked` tells the
/// values that the query made decimals.
pub(super) fn in_expr(expr: &Expr, schema: &DFSchema, asked: &Lineage) -> Result<Option<Expr>> {
    let is_wide = |value: &Expr| {
        matches!(type_of(value, schema), DataType::Decimal128(_, 0)) && !asked.gives(value, schema)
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

/// Decimals by way of a cast in the query.
pub(super) const ASKED: Origin = Origin {
    holds: holds_decimals,
    makes: |expr, _| match expr {
        Expr::Cast(_) | Expr::TryCast(_) | Expr::Literal(..) => Some(true),
        Expr::ScalarFunction(call) if call.name().starts_with("arrow_") => Some(true),
        _ => None,
    },
    presumes: &|_, field| !is_marked(field),
};

pub(super) fn holds_decimals(kind: &DataType) -> bool {
    match kind {
        DataType::Struct(fields) => fields.iter().any(|field| holds_decimals(field.data_type())),
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::FixedSizeList(item, _)
        | DataType::Map(item, _) => holds_decimals(item.data_type()),
        _ => kind.is_decimal(),
    }
}
