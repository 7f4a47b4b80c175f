//! The cells of a `VALUES`, each of which is read by itself as its column's type.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use datafusion::sql::sqlparser::ast::{CastKind, DataType, Expr, Query, SetExpr, UnaryOperator, Value};

/// None if `query` is no `VALUES`.
pub(crate) fn rows(query: &mut Query) -> impl Iterator<Item = &mut Vec<Expr>> {
    let rows = if let SetExpr::Values(values) = &mut *query.body { &mut values.rows[..] } else { &mut [] };
    rows.iter_mut().map(|row| &mut row.content)
}

pub(crate) fn cells(query: &mut Query, column: usize) -> impl Iterator<Item = &mut Expr> {
    rows(query).filter_map(move |row| row.get_mut(column))
}

pub(crate) fn is_quoted(cell: &Expr) -> bool {
    matches!(cell, Expr::Value(it) if matches!(it.value, Value::SingleQuotedString(_)))
}

/// The planner gives a column's cells one type, which would make `'007'` beside `1.5` a float. Text loses nothing.
pub(crate) fn make_text(cell: &mut Expr) {
    *cell = match text_of(cell) {
        Some(Some(text)) => Expr::value(Value::SingleQuotedString(text.into())),
        _ => Expr::Cast {
            kind: CastKind::Cast,
            expr: cell.clone().into(),
            data_type: DataType::Text,
            format: None,
        },
    };
}

/// The columns of a `VALUES` of nothing but literals. Each is then read as its column's type, with no plan.
pub(crate) fn as_texts(query: &Query, width: usize) -> Option<Vec<ArrayRef>> {
    #[rustfmt::skip]
    let Query {
        with: None, body, order_by: None, limit_clause: None, fetch: None, locks: _, for_clause: None, settings: None,
        format_clause: None, pipe_operators,
    } = query else { return None };
    let SetExpr::Values(values) = &**body else { return None };
    let column = |at: usize| {
        let texts: Option<StringArray> = values.rows.iter().map(|row| text_of(&row.content[at])).collect();
        Some(Arc::new(texts?) as ArrayRef)
    };
    let fits = pipe_operators.is_empty() && values.rows.iter().all(|row| row.content.len() == width);
    fits.then(|| (0..width).map(column).collect())?
}

fn text_of(literal: &Expr) -> Option<Option<Cow<'_, str>>> {
    match literal {
        Expr::Value(value) => match &value.value {
            Value::Null => Some(None),
            Value::Boolean(flag) => Some(Some(flag.to_string().into())),
            // No integer is read from text with an exponent.
            Value::Number(digits, _) if digits.contains(['e', 'E']) => None,
            Value::Number(text, _) | Value::SingleQuotedString(text) => Some(Some(text.into())),
            _ => None,
        },
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if matches!(&**expr, Expr::Value(it) if matches!(it.value, Value::Number(..))) => {
            Some(Some(format!("-{}", text_of(expr)??).into()))
        }
        _ => None,
    }
}
