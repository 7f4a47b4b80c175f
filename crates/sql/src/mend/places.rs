//! Places of decimals that DataFusion would cut off unasked.

use arrow::array::ArrayRef;
use arrow::compute::kernels::numeric::{add, div, mul, rem, sub};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, LogicalPlan, Operator, lit};

use super::bound::marked;
use super::decimals::{WRITTEN, widen};
use super::lineage::{Lineage, Origin};
use super::meetings::{self, Operand, Purpose};
use super::times::strictly;
use super::unsigned::ASKED;
use super::{aggregate_call, kernel, type_of, with_arguments};

/// What the planner takes a bare `NUMERIC` for. `parse` has rounded the operand of a cast that names these digits.
pub(crate) const BARE_NUMERIC: (u8, i8) = (38, 10);
/// Arrow gives a quotient this many more places than its dividend.
pub(super) const ADDED: i8 = 4;
/// Begins the name of each cast and call that is made here.
const LONG: &str = "long";
/// What is computed from those is rounded to this many places, which leaves it 20 whole digits.
const MOST_PLACES: i8 = 18;
/// If its constants make it so small that it would have fewer digits than this, it gets more places.
const LEAST_DIGITS: f64 = 12.0;
/// A product of two operands with so many places leaves 256 bits as many whole digits as a bare `NUMERIC` has.
const WIDE_PLACES: i8 = 24;
/// The sum of a billion values with so many whole digits fits while their mean is computed.
const MEAN_WHOLE_DIGITS: i8 = 18;

/// Decimals by way of those.
pub(super) const LENGTHENED: Origin = Origin {
    holds: |kind| places_of(kind).is_some_and(|places| places >= BARE_NUMERIC.1 - ADDED),
    makes: |expr, _| (is_lengthened(expr) || matches!(expr, Expr::Cast(_))).then(|| is_lengthened(expr)),
    presumes: &|_, _| false,
};

/// Those that an operand of this type is computed with. One of 256 bits has been widened for a choice.
fn places_of(kind: &DataType) -> Option<i8> {
    match kind {
        DataType::Decimal128(_, places) => Some(*places),
        DataType::Decimal256(DECIMAL256_MAX_PRECISION, places) => Some(WIDE_PLACES.min(*places)),
        other => other.is_integer().then_some(0),
    }
}

fn lengthened(value: Expr, kind: DataType) -> Expr {
    Expr::Cast(Cast::new_from_field(value.into(), Field::new(LONG, kind, true).into()))
}

fn is_lengthened(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(it) => it.field.name() == LONG,
        Expr::ScalarFunction(call) => call.name().starts_with(LONG),
        _ => false,
    }
}

/// A cast to a bare `NUMERIC` keeps all the places of a decimal or a constant.
pub(super) fn of_bare_numeric(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (most, kept) = BARE_NUMERIC;
    let value = match expr {
        Expr::Cast(it) if *it.field.data_type() == DataType::Decimal128(most, kept) => &*it.expr,
        _ => return Ok(None),
    };
    let text = match (value.as_literal(), type_of(value, schema)) {
        (_, DataType::Decimal256(..))
            if let Some(float) = marked(value).and_then(|it| spelled_float(it.0)) =>
        {
            float.to_string()
        }
        (_, DataType::Decimal128(_, own) | DataType::Decimal256(_, own)) if own > kept => {
            // It stays a cast, by which a bound decimal is not made a float.
            return Ok(Some(lengthened(value.clone(), type_of(value, schema))));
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
    Ok((places > kept).then(|| lengthened(lit(&text), DataType::Decimal128(most, places))))
}

/// The float of which `text` has every digit, as asyncpg sends one for a decimal.
fn spelled_float(text: &str) -> Option<f64> {
    let (float, (_, fraction)) = (text.parse::<f64>().ok()?, text.split_once('.')?);
    let digits = |text: &str| text.trim_start_matches(['-', '0']).to_owned();
    (float.fract() != 0.0 && digits(&format!("{float:.*}", fraction.len())) == digits(text)).then_some(float)
}

/// [`of_quotient`] and [`of_mean`] for the expressions of `node`.
pub(super) fn of_quotients(node: &LogicalPlan) -> impl Fn(&Expr, &DFSchema) -> Result<Option<Expr>> + use<> {
    let written = Lineage::new(WRITTEN, &node.inputs());
    move |expr, schema| Ok(of_quotient(expr, schema, &written).or_else(|| of_mean(expr, schema, &written)))
}

/// A mean has the places of a bare `NUMERIC` too.
fn of_mean(expr: &Expr, schema: &DFSchema, written: &Lineage) -> Option<Expr> {
    let ("avg", [value]) = aggregate_call(expr)? else { return None };
    let DataType::Decimal128(digits, places) = type_of(value, schema) else { return None };
    let (whole, needed) = (digits as i8 - places, BARE_NUMERIC.1 - ADDED);
    let is_cut = (0..needed).contains(&places)
        && whole <= MEAN_WHOLE_DIGITS
        && (places > 0 || written.gives(value, schema));
    let kind = || DataType::Decimal128((whole + needed) as u8, needed);
    is_cut.then(|| with_arguments(expr, vec![lengthened(value.clone(), kind())]))
}

/// A quotient is rounded to the places of a bare `NUMERIC`, where Arrow would cut it to fewer. More places would leave
/// products of such quotients too few whole digits.
pub(super) fn of_quotient(expr: &Expr, schema: &DFSchema, written: &Lineage) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = expr else { return None };
    let (most, kept) = BARE_NUMERIC;
    let is_whole = |kind: &DataType| kind.is_integer() || matches!(kind, DataType::Decimal128(_, 0));
    let is_cut = match (type_of(left, schema), type_of(right, schema)) {
        // A decimal without places may stand for an integer: see `unsigned`.
        (dividend, divisor) if is_whole(&dividend) && is_whole(&divisor) && !written.gives(expr, schema) => {
            false
        }
        (DataType::Decimal128(digits, places), divisor)
            if divisor.is_integer() || matches!(divisor, DataType::Decimal128(..)) =>
        {
            // One of more whole digits might not fit.
            (0..kept - ADDED).contains(&places) && digits as i8 - places <= most as i8 - kept
        }
        (dividend, DataType::Decimal128(..)) => dividend.is_integer(),
        _ => false,
    };
    let run = move |of: &[ArrayRef], kind: &DataType| {
        let dividend = strictly(&of[0], &DataType::Decimal256(most, kept + 1 - ADDED))?;
        strictly(&div(&dividend, &wide(&of[1])?)?, kind)
    };
    // No more digits than it can have, since the mean of a decimal of 38 has 256 bits, which few other types can meet.
    let digits = match type_of(left, schema) {
        DataType::Decimal128(digits, places) if is_cut => {
            let shift = places_of(&type_of(right, schema)).unwrap_or(0).max(0);
            most.min(digits.saturating_add_signed(kept - places + shift + 1))
        }
        _ => most,
    };
    let (name, kind) = (format!("{LONG}_quotient"), DataType::Decimal128(digits, kept));
    is_cut.then(|| kernel(name, kind, run, vec![(**left).clone(), (**right).clone()]))
}

/// Integers or decimals in 256 bits.
fn wide(values: &ArrayRef) -> Result<ArrayRef> {
    let places = places_of(values.data_type()).unwrap_or(0);
    strictly(values, &DataType::Decimal256(DECIMAL256_MAX_PRECISION, places))
}

/// [`of_result`] for the expressions of `node`. It must share a pass with the rules above, after which all types must fit.
pub(super) fn of_results(node: &LogicalPlan) -> impl Fn(&Expr, &DFSchema) -> Result<Option<Expr>> + use<> {
    let has_decimals = has_decimals(node);
    let long = Lineage::new(LENGTHENED, &node.inputs());
    move |expr, schema| {
        if !has_decimals {
            return Ok(None);
        }
        // Only here is it known which columns are such.
        let is_long = |it: &Operand| long.gives(it.value, schema);
        let mut meet = |purpose, operands: Vec<Operand>| {
            purpose == Purpose::Chosen && widen(purpose, operands, &is_long)
        };
        meetings::in_expr(expr, schema, &mut meet)?
            .map_or_else(|| of_result(expr, schema, &long), |it| Ok(Some(it)))
    }
}

/// The places that are added here would leave a product or a sum too few whole digits. It is computed in 256 bits, and rounded.
pub(super) fn of_result(expr: &Expr, schema: &DFSchema, long: &Lineage) -> Result<Option<Expr>> {
    use Operator::{Divide, Minus, Modulo, Multiply, Plus};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus | Multiply | Divide | Modulo), right }) =
        expr
    else {
        return Ok(None);
    };
    if !long.gives(expr, schema) {
        return Ok(None);
    }
    let places = |side: &Expr| places_of(&type_of(side, schema));
    let (Some(one), Some(other)) = (places(left), places(right)) else { return Ok(None) };
    let (op, exact) = match op {
        Multiply => (*op, one.saturating_add(other)),
        Divide => (*op, one + ADDED),
        _ => (*op, one.max(other)),
    };
    let run = move |of: &[ArrayRef], kind: &DataType| {
        let compute = match op {
            Multiply => mul,
            Divide => div,
            Modulo => rem,
            Plus => add,
            _ => sub,
        };
        strictly(&compute(&wide(&of[0])?, &wide(&of[1])?)?, kind)
    };
    // Arrow would first multiply a dividend by ten to its divisor's places.
    let may_overflow = op == Divide && one >= BARE_NUMERIC.1;
    // One that has all the digits of 256 bits has no common type with a decimal of more places.
    let is_full = |side: &Expr| matches!(type_of(side, schema), DataType::Decimal256(_, own) if own < exact);
    let lacks_type = matches!(op, Plus | Minus | Modulo) && (is_full(left) || is_full(right));
    if exact <= MOST_PLACES && !may_overflow && !lacks_type {
        return Ok(None);
    }
    let wanted = (LEAST_DIGITS - magnitude(expr).log10()).ceil() as i8;
    let places = exact.min(wanted.clamp(MOST_PLACES, BARE_NUMERIC.0 as i8));
    let (name, kind) = (format!("{LONG}{op}"), DataType::Decimal128(BARE_NUMERIC.0, places));
    Ok(Some(kernel(name, kind, run, vec![(**left).clone(), (**right).clone()])))
}

/// About how large `expr` is, if each value that is no constant is 1.
fn magnitude(expr: &Expr) -> f64 {
    let combined = |op: &str, left: &Expr, right: &Expr| match op {
        "*" => magnitude(left) * magnitude(right),
        "/" | "_quotient" => magnitude(left) / magnitude(right),
        "%" => magnitude(left).min(magnitude(right)),
        "+" | "-" => magnitude(left) + magnitude(right),
        _ => 1.0,
    };
    match expr {
        Expr::Literal(value, _) => {
            let float = value.cast_to(&DataType::Float64).and_then(f64::try_from);
            float.ok().filter(|it| it.is_normal()).map_or(1.0, f64::abs)
        }
        Expr::Cast(Cast { expr, .. }) | Expr::Negative(expr) => magnitude(expr),
        Expr::BinaryExpr(it) => combined(&it.op.to_string(), &it.left, &it.right),
        Expr::ScalarFunction(call)
            if let (Some(op), [left, right]) = (call.name().strip_prefix(LONG), &call.args[..]) =>
        {
            combined(op, left, right)
        }
        _ => 1.0,
    }
}

/// A long chain is slow to type, so rules for the arithmetic of decimals ask this first.
pub(super) fn has_decimals(node: &LogicalPlan) -> bool {
    let mut found = node.inputs().into_iter().any(|it| ASKED.may_be_in(it));
    _ = node.apply_expressions(|expr| {
        let is_decimal = |part: &Expr| {
            let is_source = matches!(
                part,
                Expr::Cast(_)
                    | Expr::TryCast(_)
                    | Expr::Literal(..)
                    | Expr::ScalarSubquery(_)
                    | Expr::OuterReferenceColumn(..)
            );
            Ok(is_source && type_of(part, &DFSchema::empty()).is_decimal())
        };
        found = found || expr.exists(is_decimal)?;
        Ok(TreeNodeRecursion::Continue)
    });
    found
}
