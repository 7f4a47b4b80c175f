//! Integer arithmetic that is right or an error. DataFusion's wraps.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::compute::kernels::numeric::{add, div, mul, neg, rem, sub};
use arrow::compute::{CastOptions, cast, cast_with_options, try_binary};
use arrow::datatypes::{DataType, Decimal128Type, UInt64Type};
use arrow::error::ArrowError;
use arrow::util::display::FormatOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, exec_datafusion_err};
use datafusion::logical_expr::{self as logical, BinaryExpr, Expr, LogicalPlan, Operator};

use super::mean::{self, MEAN};
use super::numbers::COMPUTED;
use super::{Calls, aggregate_call, kernel, replace_calls, type_of, with_arguments};
use crate::error::OVERFLOW_ADVICE;
use crate::numeric::{NUMERIC, checked_totals};

/// Holds the sum of any number of 64-bit integers that a query could read.
pub(super) const WIDE: DataType = DataType::Decimal128(38, 0);

const STRICT: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

/// Is followed in a function's name by one sign for each of its operators.
const CHECKED: &str = "checked";
/// The function that `a * b` becomes.
pub(crate) const CHECKED_PRODUCT: &str = "checked*";

/// A chain of operators becomes one call, since the optimiser's time grows steeply with the nesting of calls.
pub(super) fn checked(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (left, op, right) = match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => (left, op, right),
        Expr::Negative(value) => {
            let kind = type_of(value, schema);
            let negate = |kind| kernel("negate", kind, |of, _| advised(neg(&of[0])), vec![(**value).clone()]);
            return Ok(kind.is_integer().then(|| negate(kind)));
        }
        _ => return Ok(None),
    };
    let chain = match &**left {
        Expr::ScalarFunction(call) => call.name().strip_prefix(CHECKED).map(|signs| (signs, &call.args[..])),
        _ => None,
    };
    let sign = match op {
        Operator::Plus => '+',
        Operator::Minus => '-',
        Operator::Multiply => '*',
        Operator::BitwiseShiftLeft => '<',
        Operator::BitwiseShiftRight => '>',
        Operator::Divide if chain.is_some() => '/',
        Operator::Modulo if chain.is_some() => '%',
        _ => return Ok(None),
    };
    // The right operand of a long chain is the short one.
    let kind = type_of(right, schema);
    if !kind.is_integer() || type_of(left, schema) != kind {
        return Ok(None);
    }
    let (signs, operands) = chain.unwrap_or(("", std::slice::from_ref(left)));
    let (signs, operands) = (format!("{signs}{sign}"), operands.iter().chain([&**right]).cloned().collect());
    Ok(Some(kernel(format!("{CHECKED}{signs}"), kind, move |of, _| compute(&signs, of), operands)))
}

/// Each divisor in `expr`, which may be such a chain, after the operands that come before it.
pub(crate) fn divisions(expr: &Expr) -> Vec<(&[Expr], &Expr)> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide | Operator::Modulo, right }) => {
            vec![(std::slice::from_ref(&**left), &**right)]
        }
        Expr::ScalarFunction(call)
            if let Some(signs) = [CHECKED, COMPUTED].iter().find_map(|it| call.name().strip_prefix(it)) =>
        {
            signs.match_indices(['/', '%']).map(|(at, _)| (&call.args[..=at], &call.args[at + 1])).collect()
        }
        _ => Vec::new(),
    }
}

fn compute(signs: &str, operands: &[ArrayRef]) -> Result<ArrayRef> {
    signs.chars().zip(&operands[1..]).try_fold(operands[0].clone(), |left, (sign, right)| match sign {
        '+' => advised(add(&left, right)),
        '-' => advised(sub(&left, right)),
        '*' => advised(mul(&left, right)),
        '/' => Ok(div(&left, right)?),
        '%' => Ok(rem(&left, right)?),
        '<' => shift(&left, right, shift_left),
        _ => shift(&left, right, shift_right),
    })
}

pub(super) fn advised(outcome: Result<ArrayRef, ArrowError>) -> Result<ArrayRef> {
    outcome.map_err(|error| exec_datafusion_err!("{error}; {OVERFLOW_ADVICE}"))
}

fn shift_left(value: i128, by: u32) -> Option<i128> {
    if value == 0 { Some(0) } else { value.checked_mul(2i128.checked_pow(by)?) }
}

fn shift_right(value: i128, by: u32) -> Option<i128> {
    Some(value >> by.min(i128::BITS - 1))
}

fn shift(values: &ArrayRef, distances: &ArrayRef, apply: fn(i128, u32) -> Option<i128>) -> Result<ArrayRef> {
    let (kind, values, distances) = (values.data_type(), cast(values, &WIDE)?, cast(distances, &WIDE)?);
    let each = |value, by: i128| {
        let shifted = by.try_into().ok().and_then(|by| apply(value, by));
        shifted.ok_or_else(|| ArrowError::ComputeError(format!("{value} cannot be shifted by {by}")))
    };
    let shifted: Decimal128Array = try_binary(
        values.as_primitive::<Decimal128Type>(),
        distances.as_primitive::<Decimal128Type>(),
        each,
    )?;
    narrow(&[Arc::new(shifted.with_data_type(WIDE))], kind)
}

/// Sums integers and durations in 128 bits, and long decimals in 256, so that only a total that does not fit is an
/// error.
pub(super) fn exact_sums(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    replace_calls(node, |call, schema, calls| {
        let (name @ ("sum" | "avg" | MEAN), [value]) = aggregate_call(call)? else { return None };
        let kind = type_of(value, schema);
        if name == MEAN {
            return Some(mean::divided(call, calls, |sum, calls| {
                long_total(sum, value, &kind, calls).unwrap_or_else(|| calls.add(sum.clone()))
            }));
        } else if let Some(total) = long_total(call, value, &kind, calls) {
            let fit =
                |totals: &[ArrayRef], kind: &DataType| advised(cast_with_options(&totals[0], kind, &STRICT));
            return Some(kernel("narrow_decimal", type_of(call, schema), fit, vec![total]));
        }
        let wraps = matches!(kind, DataType::Duration(_)) || name == "sum" && kind.is_integer();
        let wide = wraps.then(|| kernel("widen", DataType::Decimal128(20, 0), widen, vec![value.clone()]))?;
        Some(kernel("narrow", kind, narrow, vec![calls.add(with_arguments(call, vec![wide]))]))
    })
}

/// What stands for the `sum` of a `value` of that `kind`, if it is a decimal whose total could wrap.
fn long_total(sum: &Expr, value: &Expr, kind: &DataType, calls: &mut Calls) -> Option<Expr> {
    let mut total = |kind| calls.add(with_arguments(sum, vec![logical::cast(value.clone(), kind)]));
    match *kind {
        DataType::Decimal128(digits @ 21.., places) => Some(total(DataType::Decimal256(digits, places))),
        NUMERIC => {
            let totals = vec![total(NUMERIC), total(DataType::Float64)];
            Some(kernel("whole_total", NUMERIC, |of, _| checked_totals(&of[0], &of[1]), totals))
        }
        _ => None,
    }
}

fn widen(values: &[ArrayRef], kind: &DataType) -> Result<ArrayRef> {
    let wide: Decimal128Array = match values[0].as_primitive_opt::<UInt64Type>() {
        Some(unsigned) => unsigned.unary(i128::from),
        None => Int64Array::from(cast(&values[0], &DataType::Int64)?.to_data()).unary(i128::from),
    };
    Ok(Arc::new(wide.with_data_type(kind.clone())))
}

fn narrow(values: &[ArrayRef], kind: &DataType) -> Result<ArrayRef> {
    let integer = if kind.is_integer() { kind } else { &DataType::Int64 };
    Ok(cast(&advised(cast_with_options(&values[0], integer, &STRICT))?, kind)?)
}
