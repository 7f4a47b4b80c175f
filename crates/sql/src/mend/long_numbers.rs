//! Integers in a query that fit no 64 bits.
//!
//! They are floats, since a decimal would cut the floats and quotients beside it to a few places. `parse` writes each
//! as a cast of text, so that its digits are still there where it meets only exact numbers.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION as MAX_DIGITS, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit};

use super::comparisons::compares;
use super::type_of;

/// Tells such text from a number that the query itself casts to a float.
const EXPONENT: &str = "e+000";

/// The text to cast to a float, if `digits` are such an integer and fit a decimal.
pub(crate) fn spell(digits: &str) -> Option<String> {
    let number = digits.parse::<i128>().ok().filter(|&it| digits_in(it) <= MAX_DIGITS)?;
    (i64::try_from(number).is_err() && u64::try_from(number).is_err()).then(|| format!("{number}{EXPONENT}"))
}

fn digits_in(number: i128) -> u8 {
    number.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1
}

fn long_number(expr: &Expr) -> Option<i128> {
    let Expr::Cast(cast) = expr else { return None };
    let digits = cast.expr.as_literal()?.try_as_str()??.strip_suffix(EXPONENT)?;
    digits.parse().ok().filter(|_| *cast.field.data_type() == DataType::Float64)
}

/// Makes them decimals beside decimals, and in comparisons with integers. Products and quotients stay floats.
pub(super) fn exact(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_test = match expr {
        Expr::BinaryExpr(it) if matches!(it.op, Operator::Plus | Operator::Minus | Operator::Modulo) => false,
        Expr::BinaryExpr(it) if compares(it.op) => true,
        Expr::Between(_) | Expr::InList(_) => true,
        Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "greatest" | "least" | "nullif") => {
            false
        }
        _ => return Ok(None),
    };
    let (mut longest, mut others) = (None, Vec::new());
    expr.apply_children(|operand| {
        match long_number(operand) {
            Some(number) => longest = longest.max(Some(digits_in(number))),
            None => others.push(operand),
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let Some(longest) = longest else { return Ok(None) };
    let kinds: Vec<_> = others.iter().map(|other| type_of(other, schema)).collect();
    let fits = |kind: &DataType| match kind {
        DataType::Decimal128(_, places) => longest.saturating_add_signed(*places) <= MAX_DIGITS,
        _ => kind.is_integer(),
    };
    if !(kinds.iter().all(fits) && (is_test || kinds.iter().any(DataType::is_decimal))) {
        return Ok(None);
    }
    let as_decimal = |operand: Expr| {
        Ok(match long_number(&operand) {
            Some(number) => Transformed::yes(lit(ScalarValue::Decimal128(Some(number), MAX_DIGITS, 0))),
            None => Transformed::no(operand),
        })
    };
    Ok(Some(expr.clone().map_children(as_decimal)?.data))
}
