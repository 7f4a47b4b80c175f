//! Expressions that lose a part of their meaning in the planner, in words that keep it.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator, CastKind, DataType, ExactNumberInfo, Expr, FunctionArg,
    FunctionArgExpr, FunctionArguments, SetExpr, TypedString, UnaryOperator, Value, Visitor,
};

use super::last_part;
use super::parameters::{cast, quoted};
use super::rewrite::{call, number};
use super::walk;
use crate::mend::spell_long_number;
use crate::{Error, Result};

/// The planner copies the operands of `ANY` and `ALL` of an array about five times, and so again at each level.
const MAX_NESTED_QUANTIFIERS: usize = 3;

pub(super) fn respell(expr: &mut Expr) -> Result<()> {
    if is_quantifier(expr) && nested_quantifiers(expr) > MAX_NESTED_QUANTIFIERS {
        return match expr {
            // Left as it is, this one copies nothing.
            Expr::AnyOp { compare_op: BinaryOperator::Eq, .. } => Ok(()),
            _ => Err(Error::Invalid(format!(
                "ANY and ALL of arrays nest at most {MAX_NESTED_QUANTIFIERS} deep"
            ))),
        };
    }
    if let Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) = expr {
        widen_float(data_type);
    }
    let take = |expr: &mut Expr| std::mem::replace(expr, number(0));
    match expr {
        // A number with a point would pass through a float.
        Expr::Cast { expr: value, data_type: DataType::Decimal(_) | DataType::Numeric(_), .. } => {
            if let Some(digits) = digits_of(value).filter(|it| it.len() > f64::DIGITS as usize) {
                **value = Expr::value(Value::SingleQuotedString(digits));
            }
        }
        // The planner would put the sign before the text, where it reaches only the first part.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: span } if matches!(**span, Expr::Interval(_)) => {
            **span = Expr::Nested(take(span).into());
        }
        Expr::Interval(span)
            if let Expr::UnaryOp { op: UnaryOperator::Minus, expr: text } = &*span.value
                && digits_of(text).is_none() =>
        {
            span.value = text.clone();
            *expr = Expr::UnaryOp { op: UnaryOperator::Minus, expr: Expr::Nested(take(expr).into()).into() };
        }
        // To the planner a row is never NULL. It is if all of its values are, and is not if none is.
        Expr::IsNull(row) | Expr::IsNotNull(row) if let Some(values) = values_of_row(row) => {
            if !(1..=super::MAX_NESTING).contains(&values.len()) {
                return Err(Error::Invalid("a row that is tested for NULL must be short".into()));
            }
            let values = values.into_iter().map(|it| Box::new(Expr::Nested(it.into())));
            let tests = values.map(if let Expr::IsNull(_) = expr { Expr::IsNull } else { Expr::IsNotNull });
            let all = tests.reduce(|left, right| Expr::BinaryOp {
                left: left.into(),
                op: BinaryOperator::And,
                right: right.into(),
            });
            *expr = Expr::Nested(all.expect("the row is not empty").into());
        }
        // PostgreSQL's `date_trunc` takes a zone.
        Expr::Function(function) if last_part(&function.name).is_some_and(|it| it == "date_trunc") => {
            use {FunctionArg::Unnamed, FunctionArgExpr::Expr as Given};
            if let FunctionArguments::List(list) = &mut function.args
                && let [_, Unnamed(Given(time)), Unnamed(Given(zone))] = &mut list.args[..]
            {
                *time = call("tz", [take(time), take(zone)]);
                list.args.pop();
            }
        }
        // The planner's `ANY` is false where it should be NULL, and its `IN` and `ALL` are right.
        Expr::AnyOp { left, compare_op, right, .. } => match (&mut **right, opposite(compare_op)) {
            (Expr::Subquery(_), _) | (_, None) => {}
            (Expr::Array(list), Some(BinaryOperator::NotEq)) if !list.elem.is_empty() => {
                *expr = Expr::InList {
                    expr: take(left).into(),
                    list: std::mem::take(&mut list.elem),
                    negated: false,
                };
            }
            (_, Some(compare_op)) => {
                let all = Expr::AllOp { left: take(left).into(), compare_op, right: take(right).into() };
                *expr = Expr::UnaryOp { op: UnaryOperator::Not, expr: Expr::Nested(all.into()).into() };
            }
        },
        // The planner makes a float of an integer that fits no 64 bits, and forgets its digits.
        _ => {
            if let Some(digits) = digits_of(expr).and_then(|digits| spell_long_number(&digits)) {
                *expr = Expr::Cast {
                    kind: CastKind::Cast,
                    expr: Expr::value(Value::SingleQuotedString(digits)).into(),
                    data_type: DataType::Double(ExactNumberInfo::None),
                    format: None,
                };
            }
        }
    }
    Ok(())
}

/// Those of `(a, b)` or `ROW(a, b)`.
fn values_of_row(row: &Expr) -> Option<Vec<Expr>> {
    match row {
        Expr::Nested(inner) => values_of_row(inner),
        Expr::Tuple(values) => Some(values.clone()),
        Expr::Function(call)
            if let FunctionArguments::List(list) = &call.args
                && last_part(&call.name).is_some_and(|it| it == "row") =>
        {
            let value = |argument: &FunctionArg| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
                _ => None,
            };
            list.args.iter().map(value).collect()
        }
        _ => None,
    }
}

/// The planner gives every `FLOAT` 32 bits. As in PostgreSQL, only one that asks for no more has so few.
fn widen_float(kind: &mut DataType) {
    use ArrayElemTypeDef::{AngleBracket, Parenthesis, SquareBracket};
    match kind {
        DataType::Float(ExactNumberInfo::Precision(bits)) if *bits <= f32::MANTISSA_DIGITS.into() => {}
        DataType::Float(_) => *kind = DataType::Double(ExactNumberInfo::None),
        DataType::Array(AngleBracket(item) | SquareBracket(item, _) | Parenthesis(item)) => widen_float(item),
        _ => {}
    }
}

/// A column of `VALUES` with a code such as `'007'` is text, as in a `UNION`. Beside a number, the planner would make it 7.
pub(super) fn keep_codes_in_values(body: &mut SetExpr) {
    let is_code = |cell: &Expr| match cell {
        Expr::Value(it) if let Value::SingleQuotedString(text) = &it.value => {
            matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..]) && text.parse::<f64>().is_ok()
        }
        _ => false,
    };
    let is_text =
        |cell: &Expr| matches!(cell, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)));
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| keep_codes_in_values(it))
        }
        SetExpr::Values(values) => {
            for at in 0..values.rows.first().map_or(0, |row| row.content.len()) {
                if values.rows.iter().filter_map(|row| row.content.get(at)).any(is_code) {
                    let cells = values.rows.iter_mut().filter_map(|row| row.content.get_mut(at));
                    for cell in cells.filter(|cell| !is_text(cell)) {
                        *cell = digits_of(cell)
                            .map_or_else(|| cast(cell.clone(), DataType::Text), |it| quoted(&it));
                    }
                }
            }
        }
        _ => {}
    }
}

fn is_quantifier(expr: &Expr) -> bool {
    matches!(expr, Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if !matches!(**right, Expr::Subquery(_)))
}

fn nested_quantifiers(expr: &Expr) -> usize {
    #[derive(Default)]
    struct Depth {
        current: usize,
        most: usize,
    }
    impl Visitor for Depth {
        type Break = Infallible;

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
            self.current += usize::from(is_quantifier(expr));
            self.most = self.most.max(self.current);
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
            self.current -= usize::from(is_quantifier(expr));
            ControlFlow::Continue(())
        }
    }
    let mut depth = Depth::default();
    let ControlFlow::Continue(()) = walk(expr, &mut depth);
    depth.most
}

/// A number that is written without an exponent, with its sign.
fn digits_of(expr: &Expr) -> Option<String> {
    let (sign, value) = match expr {
        Expr::Nested(inner) => return digits_of(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => ("-", &**expr),
        other => ("", other),
    };
    let Expr::Value(value) = value else { return None };
    let Value::Number(digits, _) = &value.value else { return None };
    (!digits.contains(['e', 'E'])).then(|| format!("{sign}{digits}"))
}

fn opposite(op: &BinaryOperator) -> Option<BinaryOperator> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let pairs = [(Eq, NotEq), (NotEq, Eq), (Lt, GtEq), (GtEq, Lt), (Gt, LtEq), (LtEq, Gt)];
    pairs.into_iter().find(|(one, _)| one == op).map(|(_, other)| other)
}
