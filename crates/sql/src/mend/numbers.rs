//! The one pass that gives decimals the types of `docs/reference/numbers.md`. It goes by the types of operands alone.
//!
//! A quotient or a mean of decimals, and a cast to a bare `NUMERIC`, has the type [`NUMERIC`], and so has all arithmetic on one.
//! Other arithmetic of decimals is Arrow's, which is exact or fails. [`decimals`] says what happens where values meet.

use std::cell::Cell;

use arrow::array::ArrayRef;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef};
use bigdecimal::RoundingMode;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, LogicalPlan, Operator, TryCast, binary_expr, cast, lit, try_cast,
};
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo};

use super::bound::marked;
use super::members::item;
use super::unsigned::ASKED;
use super::{
    Rule, apply, decimals, each_node, fractions, kernel, mean, percentile, retype, type_of, with_arguments,
};
use crate::numeric::{self, NUMERIC, SENT_PLACES};
use crate::push::Constants;

/// Until this pass, a bare `NUMERIC` is this decimal, which leaves the planner room to type products. A cast to it has this name.
const PLANNED: DataType = DataType::Decimal128(38, 10);
const BARE: &str = "bare";
/// Is followed in a function's name by one sign for each of its operators.
pub(super) const COMPUTED: &str = "numeric_";
const CONVERTED: &str = "to_numeric";

/// Each leaves alone what it has made, since a subquery has another turn once the types of its outer row are known.
pub(super) const RULES: &[Rule] = &[casts, arithmetic, functions, mean::of_decimals, decimals::beside_floats];

#[derive(Debug)]
pub(crate) struct BareNumeric;

impl TypePlanner for BareNumeric {
    fn plan_type_field(&self, kind: &ast::DataType) -> Result<Option<FieldRef>> {
        Ok(planned(kind).map(|it| Field::new(BARE, it, true).into()))
    }
}

/// If `kind` is a bare `NUMERIC`, or an array of those.
fn planned(kind: &ast::DataType) -> Option<DataType> {
    use ast::ArrayElemTypeDef::{AngleBracket, SquareBracket};
    use ast::DataType::{Array, Decimal, Numeric};
    match kind {
        Numeric(ExactNumberInfo::None) | Decimal(ExactNumberInfo::None) => Some(PLANNED),
        Array(AngleBracket(item) | SquareBracket(item, None)) => {
            Some(DataType::new_list(planned(item)?, true))
        }
        _ => None,
    }
}

/// Comes after `unsigned`, which leaves no quotient or mean of decimals that stand for integers.
pub(super) fn settle(plan: LogicalPlan, constants: Constants) -> Result<LogicalPlan> {
    let has_changed = Cell::new(false);
    let in_node = |node| {
        let node = match has_changed.get() {
            true => retype::outer_references(node, RULES)?,
            false => Transformed::no(node),
        };
        let node = node
            .transform_data(decimals::between_inputs)?
            .transform_data(
                |node| if has_changed.get() { retype::union(node) } else { Ok(Transformed::no(node)) },
            )?
            .transform_data(|node| match has_decimals(&node) {
                true => apply(node, RULES)?.transform_data(retype::values),
                // Unsigned and signed integers make a decimal where they meet.
                false => apply(node, &[decimals::beside_floats as Rule]),
            })?
            .transform_data(|node| percentile::of_decimals(node, constants))?;
        has_changed.set(has_changed.get() || node.transformed);
        Ok(node)
    };
    Ok(each_node(plan, &in_node)?.data)
}

/// A long chain is slow to type, so this is asked first.
fn has_decimals(node: &LogicalPlan) -> bool {
    let mut found = node.inputs().into_iter().any(|it| ASKED.may_be_in(it));
    let is_decimal = |part: &Expr| {
        let is_source = match part {
            Expr::Cast(_) | Expr::TryCast(_) | Expr::Literal(..) => true,
            Expr::ScalarFunction(call) => call.name().starts_with("arrow_"),
            _ => matches!(part, Expr::ScalarSubquery(_) | Expr::OuterReferenceColumn(..)),
        };
        let kind = || match part {
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
                field.data_type().clone()
            }
            Expr::ScalarFunction(_) => NUMERIC,
            _ => type_of(part, &DFSchema::empty()),
        };
        Ok(is_source && (ASKED.holds)(&kind()))
    };
    _ = node.apply_expressions(|expr| {
        found = found || expr.exists(is_decimal)?;
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

fn casts(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) = expr
    else {
        return Ok(None);
    };
    let again =
        |value, kind| if let Expr::Cast(_) = expr { cast(value, kind) } else { try_cast(value, kind) };
    Ok(match (field.name() == BARE, expr, field.data_type()) {
        (true, Expr::Cast(_), &PLANNED) => Some(match marked(value).and_then(|it| spelled_float(it.0)) {
            Some(float) if matches!(type_of(value, schema), DataType::Decimal256(..)) => {
                converted(lit(float))
            }
            _ => converted((**value).clone()),
        }),
        (true, ..) => {
            Some(again((**value).clone(), numeric::retyped(field, &PLANNED, &NUMERIC).data_type().clone()))
        }
        (false, _, kind @ DataType::Decimal128(..)) => to_be_rounded(value).map(|it| again(it, kind.clone())),
        _ => None,
    })
}

/// The float of which `text` has every digit, as asyncpg sends one for a decimal.
fn spelled_float(text: &str) -> Option<f64> {
    let (float, (_, fraction)) = (text.parse::<f64>().ok()?, text.split_once('.')?);
    let digits = |text: &str| text.trim_start_matches(['-', '0']).to_owned();
    (float.fract() != 0.0 && digits(&format!("{float:.*}", fraction.len())) == digits(text)).then_some(float)
}

pub(super) fn converted(value: Expr) -> Expr {
    kernel(CONVERTED, NUMERIC, |of, _| numeric::converted(&of[0], false), vec![value])
}

/// If `value` is a cast to a bare `NUMERIC`: the same, for which no number is too small.
fn to_be_rounded(value: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = value else { return None };
    let run = |of: &[ArrayRef], _: &DataType| numeric::converted(&of[0], true);
    (call.name() == CONVERTED).then(|| kernel("to_rounded_numeric", NUMERIC, run, call.args.clone()))
}

fn arithmetic(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(operation @ BinaryExpr { left, op, right }) = expr else { return Ok(None) };
    if !op.is_numerical_operators() {
        return Ok(None);
    }
    let kinds = [left, right].map(|side| type_of(side, schema));
    let is_exact = |kind: &DataType| kind.is_decimal() || kind.is_integer() || kind.is_null();
    let is_numeric =
        kinds.contains(&NUMERIC) || *op == Operator::Divide && kinds.iter().any(DataType::is_decimal);
    if kinds.iter().any(DataType::is_floating) {
        let float = |side: &Expr| cast(side.clone(), DataType::Float64);
        let in_floats = || kinds.contains(&NUMERIC).then(|| binary_expr(float(left), *op, float(right)));
        return Ok(fractions::exactly(operation, schema).or_else(in_floats));
    }
    let applies = is_numeric && kinds.iter().all(|kind| is_exact(kind) || kind.is_string());
    Ok(applies.then(|| computed((**left).clone(), *op, (**right).clone())))
}

/// A chain of operators becomes one call, since the optimiser's time grows steeply with the nesting of calls.
pub(super) fn computed(left: Expr, op: Operator, right: Expr) -> Expr {
    let (signs, mut operands) = match left {
        Expr::ScalarFunction(call) if call.name().starts_with(COMPUTED) => {
            (format!("{}{op}", &call.name()[COMPUTED.len()..]), call.args)
        }
        other => (op.to_string(), vec![other]),
    };
    operands.push(right);
    let name = format!("{COMPUTED}{signs}");
    let run = move |of: &[ArrayRef], _: &DataType| {
        signs
            .chars()
            .zip(&of[1..])
            .try_fold(of[0].clone(), |left, (sign, right)| numeric::computed(&left, sign, right))
    };
    kernel(name, NUMERIC, run, operands)
}

fn functions(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_numeric = |value: &Expr| type_of(value, schema) == NUMERIC;
    Ok(match expr {
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            (name @ ("round" | "trunc" | "floor" | "ceil"), [value, places @ ..]) if is_numeric(value) => {
                Some(rounded(name, value, places.first()))
            }
            ("power" | "log", all) if all.iter().any(is_numeric) => {
                Some(with_arguments(expr, all.iter().map(|it| cast(it.clone(), DataType::Float64)).collect()))
            }
            _ => None,
        },
        // The function would cast its default as Arrow does, which multiplies in floats.
        Expr::WindowFunction(call)
            if let (
                "lag" | "lead",
                [value, distance, Expr::Literal(ScalarValue::Float64(Some(float)), _)],
            ) = (call.fun.name(), &call.params.args[..])
                && let kind = type_of(value, schema)
                && kind.is_decimal() =>
        {
            let default = lit(ScalarValue::from(float.to_string()).cast_to(&kind)?);
            Some(with_arguments(expr, vec![value.clone(), distance.clone(), default]))
        }
        _ => None,
    })
}

/// With a constant count of `places` that is not large, it is a decimal of those.
fn rounded(function: &str, value: &Expr, places: Option<&Expr>) -> Expr {
    let places = places.map_or_else(|| lit(0i64), Expr::clone);
    let kind = match places.as_literal() {
        Some(&ScalarValue::Int64(Some(count))) if count <= SENT_PLACES.into() => {
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, count.max(0) as i8)
        }
        _ => NUMERIC,
    };
    let (mode, lenient) = match function {
        "round" => (RoundingMode::HalfUp, to_be_rounded(value)),
        "trunc" => (RoundingMode::Down, to_be_rounded(value)),
        "floor" => (RoundingMode::Floor, None),
        _ => (RoundingMode::Ceiling, None),
    };
    let operands = vec![lenient.unwrap_or_else(|| value.clone()), cast(places, DataType::Int64)];
    let run = move |of: &[ArrayRef], kind: &DataType| numeric::rounded(&of[0], &of[1], mode, kind);
    kernel(format!("{function}_numeric"), kind, run, operands)
}

/// After coercion. As text a [`NUMERIC`] has no zeros at its end, and Arrow's way to a float would round twice.
pub(super) fn by_its_text(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let shown = |value: &Expr| {
        let field = Field::new("", Some(type_of(value, schema)).filter(numeric::is_in)?, true).into();
        let kind = numeric::retyped(&field, &NUMERIC, &DataType::Utf8).data_type().clone();
        Some(kernel("shown", kind, |of, _| Ok(numeric::shown(&of[0])), vec![value.clone()]))
    };
    Ok(match expr {
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
            if item(field.data_type()).is_string() || item(field.data_type()).is_floating() =>
        {
            shown(value).map(|text| cast(text, field.data_type().clone()))
        }
        Expr::ScalarFunction(call)
            if let ("array_to_string", [list, rest @ ..]) = (call.name(), &call.args[..]) =>
        {
            shown(list).map(|texts| with_arguments(expr, [&[texts], rest].concat()))
        }
        _ => None,
    })
}
