//! The cells of a `VALUES`, each of which is read by itself as its column's type.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, CastKind, ExactNumberInfo, Expr, Function, FunctionArg, FunctionArgumentList,
    FunctionArguments, Ident, Query, SelectItem, SetExpr, UnaryOperator, Value, VisitMut, VisitorMut,
    visit_expressions,
};

use crate::places::name_of_place;

/// None if `query` is no `VALUES`, or sorts them, for which the cells of a column must have one type.
pub(crate) fn rows(mut query: &mut Query) -> impl Iterator<Item = &mut Vec<Expr>> {
    let rows = loop {
        match (&mut *query.body, &query.order_by, &query.pipe_operators[..]) {
            (SetExpr::Query(inner), None, []) => query = inner,
            (SetExpr::Values(values), None, []) => break &mut values.rows[..],
            _ => break &mut [],
        }
    };
    rows.iter_mut().map(|row| &mut row.content)
}

pub(crate) fn cells(query: &mut Query, column: usize) -> impl Iterator<Item = &mut Expr> {
    rows(query).filter_map(move |row| row.get_mut(column))
}

pub(crate) fn is_quoted(cell: &Expr) -> bool {
    matches!(cell, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)))
}

fn quoted(text: impl Into<String>) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

fn take(cell: &mut Expr) -> Expr {
    std::mem::replace(cell, Expr::value(Value::Null))
}

/// Keeps the planner from giving the cells at `at` a type of its choice, which would make `'007'` beside `1.5` a float.
/// Literals become text, and so do the cells beside them, since a call around each of thousands would take much memory.
pub(crate) fn read_apart(query: &mut Query, at: usize, column: &str, kind: &DataType) {
    let has_texts = cells(query, at).any(|cell| text_for(cell, kind).flatten().is_some());
    for cell in cells(query, at) {
        quote_literal(cell, kind);
        if text_for(cell, kind).is_none() {
            let args = [take(cell), quoted(kind.to_string()), quoted(column)];
            let args = args.map(|it| FunctionArg::Unnamed(it.into())).into();
            *cell = Expr::Function(Function {
                name: Ident::new("saved_as").into(),
                args: FunctionArguments::List(FunctionArgumentList {
                    args,
                    duplicate_treatment: None,
                    clauses: Vec::new(),
                }),
                parameters: FunctionArguments::None,
                uses_odbc_syntax: false,
                filter: None,
                over: None,
                null_treatment: None,
                within_group: Vec::new(),
            });
            if has_texts {
                let data_type = ast::DataType::Text;
                *cell = Expr::Cast { kind: CastKind::Cast, expr: take(cell).into(), data_type, format: None };
            }
        }
    }
}

/// As text, a literal reaches its column with all its digits.
pub(crate) fn quote_literal(value: &mut Expr, kind: &DataType) {
    if let Some(Some(text)) = text_for(value, kind) {
        *value = quoted(text);
    }
}

/// Quotes each number that `body` selects as it is for a column of text, which `is_text` knows by its place and its alias.
pub(crate) fn quote_numbers(body: &mut SetExpr, is_text: &dyn Fn(usize, Option<&Ident>) -> bool) {
    match body {
        SetExpr::Query(inner) => quote_numbers(&mut inner.body, is_text),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| quote_numbers(it, is_text))
        }
        SetExpr::Select(select) => {
            for (at, item) in select.projection.iter_mut().enumerate() {
                let (value, alias) = match item {
                    SelectItem::UnnamedExpr(expr) => (expr, None),
                    SelectItem::ExprWithAlias { expr, alias } => (expr, Some(&*alias)),
                    _ => return,
                };
                if let Some(digits) = digits_of(value).filter(|_| is_text(at, alias)) {
                    let alias = alias.cloned().unwrap_or_else(|| name_of_place(at));
                    *item = SelectItem::ExprWithAlias { expr: quoted(digits), alias };
                }
            }
        }
        _ => {}
    }
}

/// Makes a decimal of each number that `query` selects as it is, if a float would lose some of its digits. Those of
/// its subqueries stay floats if anything may be computed from them, since a decimal's quotient is cut.
pub(crate) fn keep_long_numbers(query: &mut Query) {
    struct Keeper;
    impl VisitorMut for Keeper {
        type Break = Infallible;

        fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
            keep_in_rows(&mut query.body);
            ControlFlow::Continue(())
        }
    }
    let computes = visit_expressions(&*query, |part| match part {
        Expr::BinaryOp {
            op: BinaryOperator::Multiply | BinaryOperator::Divide | BinaryOperator::BitwiseXor,
            ..
        } => ControlFlow::Break(()),
        Expr::Function(Function { args: FunctionArguments::List(list), .. }) if !list.args.is_empty() => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    if computes.is_break() { keep_in_rows(&mut query.body) } else { _ = query.visit(&mut Keeper) }
}

fn keep_in_rows(body: &mut SetExpr) {
    match body {
        SetExpr::Query(inner) => keep_in_rows(&mut inner.body),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|it| keep_in_rows(it))
        }
        SetExpr::Values(values) => {
            values.rows.iter_mut().flat_map(|row| &mut row.content).for_each(keep_digits)
        }
        SetExpr::Select(select) => {
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
                    keep_digits(expr);
                }
            }
        }
        _ => {}
    }
}

fn keep_digits(value: &mut Expr) {
    if let Expr::Case { conditions, else_result, .. } = value {
        return conditions
            .iter_mut()
            .map(|it| &mut it.result)
            .chain(else_result.as_deref_mut())
            .for_each(keep_digits);
    }
    let Some(number) = digits_of(value) else { return };
    let number = number.trim_start_matches('-');
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let significant = |text: &str| text.replace('.', "").trim_matches('0').to_owned();
    let (digits, places) = (whole.trim_start_matches('0').len() + fraction.len(), fraction.len());
    if digits <= DECIMAL128_MAX_PRECISION.into()
        && number.parse::<f64>().is_ok_and(|float| significant(&float.to_string()) != significant(number))
    {
        let data_type = ast::DataType::Decimal(ExactNumberInfo::PrecisionAndScale(digits as _, places as _));
        *value = Expr::Cast { kind: CastKind::Cast, expr: take(value).into(), data_type, format: None };
    }
}

/// The columns of a `VALUES` of nothing but literals. Each is then read as its column's type, with no plan.
pub(crate) fn as_texts(query: &Query, kinds: &[DataType]) -> Option<Vec<ArrayRef>> {
    #[rustfmt::skip]
    let Query {
        with: None, body, order_by: None, limit_clause: None, fetch: None, locks: _, for_clause: None, settings: None,
        format_clause: None, pipe_operators,
    } = query else { return None };
    let SetExpr::Values(values) = &**body else { return None };
    let column = |at: usize| {
        let texts: Option<StringArray> =
            values.rows.iter().map(|row| text_for(&row.content[at], &kinds[at])).collect();
        Some(Arc::new(texts?) as ArrayRef)
    };
    let fits = pipe_operators.is_empty() && values.rows.iter().all(|row| row.content.len() == kinds.len());
    fits.then(|| (0..kinds.len()).map(column).collect())?
}

/// The text of a literal, or `Some(None)` for NULL, if a column of this type may read that in its place.
fn text_for<'e>(literal: &'e Expr, kind: &DataType) -> Option<Option<Cow<'e, str>>> {
    if let Some(digits) = digits_of(literal) {
        return (!kind.is_temporal()).then_some(Some(digits));
    }
    let Expr::Value(value) = literal else { return None };
    match &value.value {
        Value::Null => Some(None),
        Value::Boolean(flag) => Some(Some(flag.to_string().into())),
        Value::SingleQuotedString(text) => Some(Some(text.into())),
        _ => None,
    }
}

/// Of a number without an exponent, since no integer is read from text that has one.
fn digits_of(number: &Expr) -> Option<Cow<'_, str>> {
    match number {
        Expr::Nested(inner) => digits_of(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            digits_of(expr).filter(|it| !it.starts_with('-')).map(|it| format!("-{it}").into())
        }
        Expr::Value(it) if let Value::Number(digits, _) = &it.value => {
            (!digits.contains(['e', 'E'])).then(|| digits.into())
        }
        _ => None,
    }
}
