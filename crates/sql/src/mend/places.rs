//! Places of decimals that DataFusion would cut off unasked.

use arrow::array::ArrayRef;
use arrow::compute::kernels::numeric::div;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, cast, lit};

use super::times::strictly;
use super::{kernel, type_of};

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
            // It stays a cast, by which a bound decimal is not made a float.
            return Ok(Some(cast(value.clone(), type_of(value, schema))));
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

/// An integer over a decimal is rounded to the places of a bare `NUMERIC`, where Arrow would cut it to four. More places
/// would leave products of such quotients too few whole digits.
pub(super) fn of_quotient(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = expr else { return Ok(None) };
    // One without places may stand for an integer: see `unsigned`.
    let DataType::Decimal128(digits, places @ 1..) = type_of(right, schema) else { return Ok(None) };
    let (most, kept) = BARE_NUMERIC;
    let run = move |of: &[ArrayRef], kind: &DataType| {
        let dividend = strictly(&of[0], &DataType::Decimal256(most, kept + 1 - ADDED))?;
        strictly(&div(&dividend, &strictly(&of[1], &DataType::Decimal256(digits, places))?)?, kind)
    };
    let (name, kind) = (format!("over_decimal_{digits}_{places}"), DataType::Decimal128(most, kept));
    Ok(type_of(left, schema)
        .is_integer()
        .then(|| kernel(name, kind, run, vec![(**left).clone(), (**right).clone()])))
}
