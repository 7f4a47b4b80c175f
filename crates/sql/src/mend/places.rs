//! Places of decimals that DataFusion would cut off unasked.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, cast, lit};

use super::type_of;

/// What the planner takes a bare `NUMERIC` for. `parse` has rounded the operand of a cast that names these digits.
pub(crate) const BARE_NUMERIC: (u8, i8) = (38, 10);
/// Arrow gives a quotient this many more places than its dividend.
const ADDED: i8 = 4;

/// A cast to a bare `NUMERIC` keeps all the places of a decimal or a constant.
pub(super) fn of_bare_numeric(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (most, kept) = BARE_NUMERIC;
    let value = match expr {
        Expr::Cast(it) if *it.field.data_type() == DataType::Decimal128(most, kept) => &*it.expr,
        _ => return Ok(None),
    };
    let text = match (value.as_literal(), type_of(value, schema)) {
        (_, DataType::Decimal128(_, own) | DataType::Decimal256(_, own)) if own > kept => {
            return Ok(Some(value.clone()));
        }
        (Some(ScalarValue::Float64(Some(float))), _) => float.to_string(),
        (Some(ScalarValue::Utf8(Some(text))), _) if text.contains(['e', 'E']) => {
            text.parse().unwrap_or(0.0).to_string()
        }
        (Some(ScalarValue::Utf8(Some(text))), _) => text.trim().to_owned(),
        _ => return Ok(None),
    };
    let (whole, fraction) = text.split_once('.').unwrap_or_default();
    let places =
        fraction.trim_end_matches('0').len().min(usize::from(most).saturating_sub(whole.len())) as i8;
    Ok((places > kept).then(|| cast(lit(&text), DataType::Decimal128(most, places))))
}

/// A quotient has at least the places of that of a bare `NUMERIC`. An integer's would have four.
/// Decimals without places are left alone, since they may stand for [integers](super::unsigned).
pub(super) fn of_quotient(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = expr else { return Ok(None) };
    let (most, least) = BARE_NUMERIC;
    let has_places = |it: &Expr| matches!(type_of(it, schema), DataType::Decimal128(_, 1..));
    // The left operand of a long chain is slow to type, and has had its turn.
    let is_chain = matches!(&**left, Expr::BinaryExpr(it) if it.op == Operator::Divide);
    if !(has_places(right) || !is_chain && has_places(left))
        || !matches!(type_of(expr, schema), DataType::Decimal128(_, places) if places < least + ADDED)
    {
        return Ok(None);
    }
    let quotient =
        cast((**left).clone(), DataType::Decimal256(DECIMAL256_MAX_PRECISION, least)) / (**right).clone();
    // One that was asked to hold more whole digits stays wide.
    Ok(Some(match type_of(left, schema) {
        DataType::Decimal128(digits, places) if digits as i8 - places > most as i8 - least => quotient,
        _ => cast(quotient, DataType::Decimal128(DECIMAL128_MAX_PRECISION, least + ADDED)),
    }))
}

/// The places of factors add up, so such a quotient would leave its product with another too few whole digits.
pub(super) fn of_product(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right }) = expr else { return Ok(None) };
    let DataType::Decimal128(_, other) = type_of(right, schema) else { return Ok(None) };
    let DataType::Decimal128(digits, own) = type_of(left, schema) else { return Ok(None) };
    let applies = [own, other].contains(&(BARE_NUMERIC.1 + ADDED)) && own.min(other) > ADDED;
    Ok(applies.then(|| cast((**left).clone(), DataType::Decimal256(digits, own)) * (**right).clone()))
}
