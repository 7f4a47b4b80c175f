//! A decimal and a number with a fraction give a float, as in `price * 1.15`. It is the one nearest to the exact result.
//!
//! In floats, 0.10 times 1.15 is 0.11499999999999999, which would be rounded to a cent too few.

use arrow::array::ArrayRef;
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, cast, lit};

use super::decimals::fits_decimal;
use super::places::{ADDED, has_decimals};
use super::times::strictly;
use super::{apply, kernel, type_of};

const NEAREST: &str = "nearest_float";
/// These leave 36 whole digits.
const MAX_PLACES: i8 = 40;
/// Besides Arrow's four. A quotient then has more digits than a float, if its divisor is below [`MAX_DIVISOR`].
const ADDED_TO_QUOTIENT: i8 = 20;
const MAX_DIVISOR: f64 = 1e6;
/// Of the operators in a constant such as `(1 + 0.15)`.
const MAX_DEPTH: usize = 3;

pub(super) fn in_node(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if has_decimals(&node) { apply(node, &[exactly]) } else { Ok(Transformed::no(node)) }
}

pub(super) fn exactly(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(operation) = expr else { return Ok(None) };
    let run = |of: &[ArrayRef], kind: &DataType| strictly(&strictly(&of[0], &DataType::Utf8)?, kind);
    let exact = Exact::of_operation(operation, schema, MAX_DEPTH).filter(|it| it.has_decimal && it.has_float);
    Ok(exact.map(|it| kernel(NEAREST, DataType::Float64, run, vec![it.value])))
}

/// A number as a decimal of 256 bits.
struct Exact {
    value: Expr,
    places: i8,
    /// It is made of a decimal with places. One without may stand for an integer: see `unsigned`.
    has_decimal: bool,
    has_float: bool,
}

fn wide(value: Expr, places: i8) -> Expr {
    cast(value, DataType::Decimal256(DECIMAL256_MAX_PRECISION, places))
}

impl Exact {
    fn of(expr: &Expr, schema: &DFSchema, depth: usize) -> Option<Self> {
        let (value, places, has_decimal, has_float) = match (expr, type_of(expr, schema)) {
            // A quotient of the outer row has yet to get its places.
            (_, DataType::Decimal128(_, places @ ADDED..)) if expr.contains_outer() => {
                (expr.clone(), places.max(20), true, false)
            }
            (_, DataType::Decimal128(_, places @ 0..)) => (expr.clone(), places, places > 0, false),
            (_, kind) if kind.is_integer() => (expr.clone(), 0, false, false),
            (Expr::Literal(constant @ ScalarValue::Float64(Some(float)), _), _) if fits_decimal(constant) => {
                let text = float.to_string();
                (lit(&text), text.split_once('.').map_or(0, |it| it.1.len() as i8), false, true)
            }
            (Expr::ScalarFunction(call), _) if call.name() == NEAREST => {
                let DataType::Decimal256(_, places) = type_of(&call.args[0], schema) else { return None };
                return Some(Self {
                    value: call.args[0].clone(),
                    places,
                    has_decimal: true,
                    has_float: true,
                });
            }
            (Expr::BinaryExpr(inner), DataType::Float64) => {
                return Self::of_operation(inner, schema, depth.checked_sub(1)?);
            }
            _ => return None,
        };
        Some(Self { value: wide(value, places), places, has_decimal, has_float })
    }

    fn of_operation(
        BinaryExpr { left, op, right }: &BinaryExpr,
        schema: &DFSchema,
        depth: usize,
    ) -> Option<Self> {
        // A float may be divided by zero.
        let divisor = || f64::try_from(right.as_literal()?.cast_to(&DataType::Float64).ok()?).ok();
        match op {
            Operator::Plus | Operator::Minus | Operator::Multiply => {}
            Operator::Divide | Operator::Modulo
                if divisor().is_some_and(|it| it != 0.0 && it.abs() < MAX_DIVISOR) => {}
            _ => return None,
        }
        let (right, mut left) = (Self::of(right, schema, depth)?, Self::of(left, schema, depth)?);
        let places = match op {
            Operator::Multiply => left.places + right.places,
            Operator::Divide => {
                left.value = wide(left.value, left.places + ADDED_TO_QUOTIENT);
                left.places + ADDED_TO_QUOTIENT + ADDED
            }
            _ => left.places.max(right.places),
        };
        (places <= MAX_PLACES).then(|| Self {
            value: binary_expr(left.value, *op, right.value),
            places,
            has_decimal: left.has_decimal || right.has_decimal,
            has_float: left.has_float || right.has_float,
        })
    }
}
