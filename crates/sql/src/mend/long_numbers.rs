//! Integers in a query that fit no 64 bits.
//!
//! They are floats, since a decimal would cut the floats and quotients beside it to a few places. `parse` writes each
//! as a cast of text, so that its digits are still there where it meets only exact numbers.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION as MAX_DIGITS, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Operator, binary_expr, cast, lit};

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

/// Whether [`exact`] has made a decimal of `expr`, which is a sum of integers.
fn is_exact_sum(expr: &Expr, schema: &DFSchema) -> bool {
    let (mut rest, mut terms) = (vec![expr], Vec::new());
    while let Some(part) = rest.pop() {
        match part {
            Expr::BinaryExpr(it) if matches!(it.op, Operator::Plus | Operator::Minus) => {
                rest.extend([&*it.left, &*it.right]);
            }
            _ => terms.push(part),
        }
    }
    let is_long = |term: &Expr| matches!(term, Expr::Literal(ScalarValue::Decimal128(_, MAX_DIGITS, 0), _));
    terms.iter().any(|it| is_long(it))
        && terms.iter().all(|it| is_long(it) || type_of(it, schema).is_integer())
}

/// Such a sum is a float again as a factor, since a decimal would overflow or cut the quotient.
fn in_product(product: &BinaryExpr, schema: &DFSchema) -> Option<Expr> {
    let sides = [&*product.left, &*product.right].map(|side| (side, is_exact_sum(side, schema)));
    sides.iter().any(|(_, is_sum)| *is_sum).then(|| {
        let [left, right] = sides
            .map(|(side, is_sum)| if is_sum { cast(side.clone(), DataType::Float64) } else { side.clone() });
        binary_expr(left, product.op, right)
    })
}

/// Makes them decimals beside decimals, and in comparisons and sums with integers. Products and quotients stay floats.
pub(super) fn exact(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let takes_integers = match expr {
        Expr::Case(case) => return in_case(case, schema),
        Expr::BinaryExpr(it) if matches!(it.op, Operator::Multiply | Operator::Divide) => {
            return Ok(in_product(it, schema));
        }
        Expr::BinaryExpr(it) if matches!(it.op, Operator::Plus | Operator::Minus | Operator::Modulo) => true,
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
    if !(kinds.iter().all(fits) && (takes_integers || kinds.iter().any(DataType::is_decimal))) {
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

/// `CASE value WHEN …` compares as `value IN (…)` does.
fn in_case(case: &Case, schema: &DFSchema) -> Result<Option<Expr>> {
    let whens = || case.when_then_expr.iter().map(|(when, _)| &**when);
    let Some(value) = case.expr.as_deref() else { return Ok(None) };
    if whens().chain([value]).all(|it| long_number(it).is_none()) {
        return Ok(None);
    }
    let Some(Expr::InList(among)) = exact(&value.clone().in_list(whens().cloned().collect(), false), schema)?
    else {
        return Ok(None);
    };
    let arms =
        among.list.into_iter().zip(&case.when_then_expr).map(|(when, (_, then))| (when.into(), then.clone()));
    Ok(Some(Expr::Case(Case::new(Some(among.expr), arms.collect(), case.else_expr.clone()))))
}
