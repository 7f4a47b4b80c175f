//! A decimal and a number with a fraction give a float, as in `price * 1.15`. It is the one nearest to the exact result.
//!
//! In floats, 0.10 times 1.15 is 0.11499999999999999, which would be rounded to a cent too few.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::decimals::fits_decimal;
use super::numbers::{computed, converted};
use super::{kernel, type_of};
use crate::numeric::shown;

const NEAREST: &str = "nearest_float";
/// Of the operators in a constant such as `(1 + 0.15)`.
const MAX_DEPTH: usize = 3;

/// For arithmetic of which one operand is a float.
pub(super) fn exactly(operation: &BinaryExpr, schema: &DFSchema) -> Option<Expr> {
    let run = |of: &[ArrayRef], kind: &DataType| Ok(arrow::compute::cast(&shown(&of[0]), kind)?);
    let exact = Exact::of_operation(operation, schema, MAX_DEPTH).filter(|it| it.has_decimal)?;
    Some(kernel(NEAREST, DataType::Float64, run, vec![exact.value]))
}

/// A number that no float has rounded.
struct Exact {
    value: Expr,
    /// It is made of a decimal with places. One without may stand for an integer: see `unsigned`.
    has_decimal: bool,
}

impl Exact {
    fn of(expr: &Expr, schema: &DFSchema, depth: usize) -> Option<Self> {
        let (value, has_decimal) = match (expr, type_of(expr, schema)) {
            (_, DataType::Decimal128(_, places) | DataType::Decimal256(_, places)) => {
                (expr.clone(), places > 0)
            }
            (_, kind) if kind.is_integer() => (expr.clone(), false),
            (Expr::Literal(constant @ ScalarValue::Float64(Some(_)), _), _) if fits_decimal(constant) => {
                (converted(expr.clone()), false)
            }
            (Expr::ScalarFunction(call), _) if call.name() == NEAREST => (call.args[0].clone(), true),
            (Expr::BinaryExpr(inner), DataType::Float64) => {
                return Self::of_operation(inner, schema, depth.checked_sub(1)?);
            }
            _ => return None,
        };
        Some(Self { value, has_decimal })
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
            Operator::Divide | Operator::Modulo if divisor().is_some_and(|it| it != 0.0) => {}
            _ => return None,
        }
        let (right, left) = (Self::of(right, schema, depth)?, Self::of(left, schema, depth)?);
        Some(Self {
            value: computed(left.value, *op, right.value),
            has_decimal: left.has_decimal || right.has_decimal,
        })
    }
}
