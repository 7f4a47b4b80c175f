//! A decimal that meets a float becomes one, as in PostgreSQL and DuckDB.
//!
//! DataFusion would cast the float to 15 places, which makes 16.399999999999998 of 16.4 and fails for large ones.

use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, TimeUnit,
};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, Operator, TryCast, binary_expr, cast, lit};

use super::bound::marked;
use super::lineage::{Lineage, Origin};
use super::meetings::{self, Operand, Purpose};
use super::unsigned::ASKED;
use super::{aggregate_call, kernel, type_of, with_arguments};
use crate::numeric::NUMERIC;

/// With more places than this, not every integer fits the 38 digits that DataFusion would give it.
const PLACES_BESIDE_INTEGERS: i8 = 18;
/// The digits and places that DataFusion gives a float beside a decimal.
const WIDENED_FLOAT: (u8, i8) = (30, 15);

/// Decimals by way of a [bound](super::bound) one.
pub(super) const BOUND: Origin = Origin {
    makes: |expr, schema| (ASKED.makes)(expr, schema).map(|_| marked(expr).is_some()),
    presumes: &|_, _| false,
    ..ASKED
};
/// Those by way of a cast in the query's own text.
pub(super) const WRITTEN: Origin =
    Origin { makes: |expr, schema| (ASKED.makes)(expr, schema).map(|_| marked(expr).is_none()), ..BOUND };

/// What is a decimal only since a client has bound one stays exact up to where a decimal acts unlike other numbers.
/// Its quotients and means are floats, as those of a short fraction are, and as a time it would count nanoseconds.
/// A long fraction would leave a sum or a product too few digits.
pub(super) fn of_bound(
    expr: &Expr,
    schema: &DFSchema,
    is_bound: &dyn Fn(&Expr) -> bool,
    is_written: &dyn Fn(&Expr) -> bool,
) -> Option<Expr> {
    let applies = |value: &Expr| is_bound(value) && !is_written(value) && type_of(value, schema).is_decimal();
    let float = |value: &Expr| as_float(value.clone(), &type_of(value, schema));
    match expr {
        Expr::BinaryExpr(it) if it.op == Operator::Divide && applies(expr) => {
            Some(float(&it.left) / float(&it.right))
        }
        Expr::BinaryExpr(it) if it.op.is_numerical_operators() => {
            // An operand that is itself a sum or a product has had its turn.
            let wide = |side: &Expr| match matches!(side, Expr::BinaryExpr(_)) {
                true => None,
                false => match type_of(side, schema) {
                    DataType::Decimal128(digits, places)
                        if places > PLACES_BESIDE_INTEGERS && applies(side) =>
                    {
                        Some(widened(side.clone(), DataType::Decimal256(digits, places)))
                    }
                    _ => None,
                },
            };
            let (left, right) = (wide(&it.left), wide(&it.right));
            (left.is_some() || right.is_some()).then(|| {
                let or_own = |wide: Option<Expr>, own: &Expr| wide.unwrap_or_else(|| own.clone());
                binary_expr(or_own(left, &it.left), it.op, or_own(right, &it.right))
            })
        }
        Expr::Cast(time)
            if time.field.data_type().is_temporal()
                && matches!(type_of(&time.expr, schema), DataType::Decimal128(_, 0))
                && applies(&time.expr) =>
        {
            let mut time = time.clone();
            *time.expr = cast(std::mem::take(&mut time.expr), DataType::Int64);
            if let DataType::Timestamp(TimeUnit::Nanosecond, zone) = time.field.data_type() {
                *time.expr =
                    cast(std::mem::take(&mut time.expr), DataType::Timestamp(TimeUnit::Second, zone.clone()));
            }
            Some(Expr::Cast(time))
        }
        _ => match aggregate_call(expr)? {
            ("avg" | "median" | "percentile_cont", [value, rest @ ..]) if applies(value) => {
                Some(with_arguments(expr, [&[float(value)], rest].concat()))
            }
            _ => None,
        },
    }
}

pub(super) fn beside_floats(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    meetings::in_expr(expr, schema, &mut meet)
}

pub(super) fn between_inputs(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    meetings::between_inputs(node, &mut meet)
}

/// The rule. Where one of the values is chosen, a default such as `0.5` leaves a decimal what it is.
pub(super) fn meet(purpose: Purpose, mut operands: Vec<Operand>) -> bool {
    if !operands.iter().any(|it| it.kind.is_decimal()) {
        return false;
    }
    let is_float = |it: &Operand| {
        it.kind.is_floating() && !(purpose == Purpose::Chosen && it.constant().is_some_and(fits_decimal))
    };
    if !operands.iter().any(is_float) {
        let has_changed = operands.iter_mut().fold(false, |so_far, it| so_far | as_written(it))
            | (purpose == Purpose::Chosen && unquote_fractions(&mut operands));
        if operands.iter().any(|it| it.kind == NUMERIC) {
            let others = operands.iter_mut().filter(|it| it.kind.is_numeric() && it.kind != NUMERIC);
            return others.map(|it| it.wrap(|narrow| cast(narrow, NUMERIC))).count() > 0 || has_changed;
        }
        let has_long_source = |it: &Operand| {
            let (inputs, nothing) = (Vec::from_iter(it.side), DFSchema::empty());
            let schema = it.side.map_or(&nothing, |side| side.schema());
            Lineage::new(BOUND, &inputs).gives(it.value, schema)
        };
        return has_changed
            | (purpose == Purpose::Compared && beside_text(&mut operands)
                || widen(purpose, operands, &has_long_source));
    }
    for Operand { value, kind, .. } in operands.into_iter().filter(|it| it.kind.is_decimal()) {
        *value = as_float(std::mem::take(value), &kind);
    }
    true
}

/// Coercion would round text to the decimal's own places before it is compared. Whether that could change any.
fn beside_text(operands: &mut [Operand]) -> bool {
    let mut places = i8::MAX;
    for kind in operands.iter().map(|it| &it.kind) {
        match kind {
            DataType::Decimal128(_, own) => places = places.min(*own),
            _ if kind.is_string() || kind.is_integer() || kind.is_null() => {}
            _ => return false,
        }
    }
    let fits = |text: &str| {
        let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction.trim_end_matches('0'));
        !text.contains(['e', 'E']) && i8::try_from(fraction.len()).is_ok_and(|it| it <= places)
    };
    let may_be_rounded = |it: &Operand| {
        it.kind.is_string() && !it.constant().is_some_and(|text| text.try_as_str().flatten().is_none_or(fits))
    };
    let applies = operands.iter().any(may_be_rounded);
    operands.iter_mut().filter(|_| applies).for_each(|it| it.wrap(|narrow| cast(narrow, NUMERIC)));
    applies
}

/// Makes a decimal of each quoted number that has more places than those beside it. Whether there was one.
fn unquote_fractions(operands: &mut [Operand]) -> bool {
    let places =
        |it: &Operand| if let DataType::Decimal128(_, places) = it.kind { Some(places) } else { None };
    let Some(most) = operands.iter().filter_map(places).max() else { return false };
    let unquote = |operand: &mut Operand| {
        let text = operand.value.as_literal()?.try_as_str()??;
        let places = i8::try_from(text.split_once('.')?.1.len()).ok().filter(|&it| it > most)?;
        let digits = u8::try_from(text.len()).ok().filter(|&it| it <= DECIMAL128_MAX_PRECISION)?;
        let exact = parse_decimal::<Decimal128Type>(text, digits, places).ok()?;
        *operand.value = lit(ScalarValue::Decimal128(Some(exact), digits, places));
        operand.kind = DataType::Decimal128(digits, places);
        Some(())
    };
    operands.iter_mut().filter_map(unquote).count() > 0
}

/// A float becomes the decimal that it is shown as. Arrow multiplies it by a power of ten, and makes 1.00 of 1.005.
pub(super) fn from_float(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) = expr
    else {
        return Ok(None);
    };
    let text = match (type_of(value, schema), field.data_type()) {
        (from, to) if from.is_floating() && to.is_decimal() => DataType::Utf8,
        (DataType::List(from), DataType::List(to))
            if from.data_type().is_floating() && to.data_type().is_decimal() =>
        {
            DataType::new_list(DataType::Utf8, true)
        }
        _ => return Ok(None),
    };
    Ok(Some(expr.clone().map_children(|float| Ok(Transformed::yes(cast(float, text.clone()))))?.data))
}

/// Whether `constant` loses no digit as the decimal that coercion would make of it.
pub(super) fn fits_decimal(constant: &ScalarValue) -> bool {
    let ScalarValue::Float64(Some(float)) = constant else { return true };
    let (text, (digits, places)) = (float.abs().to_string(), WIDENED_FLOAT);
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let places = places.unsigned_abs();
    float.is_finite() && whole.len() <= usize::from(digits - places) && fraction.len() <= usize::from(places)
}

/// Makes a constant float the decimal that coercion would, but with the digits that were written. Whether it was one.
fn as_written(operand: &mut Operand) -> bool {
    let Some(ScalarValue::Float64(Some(float))) = operand.constant() else { return false };
    let (digits, places) = WIDENED_FLOAT;
    let Ok(exact) = parse_decimal::<Decimal128Type>(&float.to_string(), digits, places) else { return false };
    *operand.value = lit(ScalarValue::Decimal128(Some(exact), digits, places));
    operand.kind = DataType::Decimal128(digits, places);
    true
}

fn as_float(value: Expr, kind: &DataType) -> Expr {
    // Arrow rounds the digits and then their quotient, so a long fraction goes by way of its text.
    let is_long = matches!(kind, DataType::Decimal128(16.., 1..) | DataType::Decimal256(16.., 1..));
    cast(if is_long { cast(value, DataType::Utf8) } else { value }, DataType::Float64)
}

/// Gives `operands` twice as many digits, if a number that may not fit meets a long fraction such as a third.
/// Not every client reads those, so a choice among decimals gets them only for a fraction that `has_long_source`: it is bound.
fn widen(purpose: Purpose, operands: Vec<Operand>, has_long_source: &dyn Fn(&Operand) -> bool) -> bool {
    let mut places = 0;
    for kind in operands.iter().map(|it| &it.kind).filter(|kind| !kind.is_integer() && !kind.is_null()) {
        let DataType::Decimal128(_, own) = kind else { return false };
        places = places.max(*own);
    }
    let whole_digits = usize::from(DECIMAL128_MAX_PRECISION.saturating_sub(places.unsigned_abs()));
    let fits = |constant: &ScalarValue| constant.to_string().trim_start_matches('-').len() <= whole_digits;
    let is_longest = |it: &&Operand| matches!(it.kind, DataType::Decimal128(_, own) if own == places);
    let may_not_fit = |it: &Operand| match it.kind {
        DataType::Decimal128(digits, own) => {
            usize::from(digits.saturating_sub_signed(own)) > whole_digits
                && (purpose == Purpose::Compared || operands.iter().filter(is_longest).any(has_long_source))
        }
        _ => it.kind.is_integer() && !it.constant().is_some_and(fits),
    };
    if places <= PLACES_BESIDE_INTEGERS || !operands.iter().any(may_not_fit) {
        return false;
    }
    let wide = DataType::Decimal256(DECIMAL256_MAX_PRECISION, places);
    for mut operand in operands {
        operand.wrap(|narrow| match purpose {
            Purpose::Chosen => widened(narrow, wide.clone()),
            Purpose::Compared => cast(narrow, wide.clone()),
        });
    }
    true
}

/// For a value that is passed on, which a cast would make count as [`WRITTEN`].
fn widened(narrow: Expr, wide: DataType) -> Expr {
    kernel("widened", wide, |of, kind| Ok(arrow::compute::cast(&of[0], kind)?), vec![narrow])
}
