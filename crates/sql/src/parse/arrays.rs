//! Arrays that are written as text, as in `'{a,"b c",NULL}'`. The planner would take all of that for one item.

use datafusion::sql::sqlparser::ast::{
    Array, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, Expr, Value,
};

use super::parameters::{cast, quoted};
use crate::params::MAX_PARAMETERS;
use crate::{Error, Result};

/// The items of an array's text. `None` if it is malformed, has a second dimension, or has more than `max_items`.
pub fn array_items(text: &str, max_items: usize) -> Option<Vec<Option<String>>> {
    let (mut rest, mut items) = (text.trim().strip_prefix('{')?.strip_suffix('}')?.trim_ascii(), Vec::new());
    while !rest.is_empty() && items.len() < max_items {
        if !items.is_empty() {
            rest = rest.strip_prefix(',')?.trim_ascii_start();
        }
        if let Some(quoted) = rest.strip_prefix('"') {
            let (mut characters, mut item) = (quoted.chars(), String::new());
            loop {
                match characters.next()? {
                    '"' => break,
                    '\\' => item.push(characters.next()?),
                    other => item.push(other),
                }
            }
            items.push(Some(item));
            rest = characters.as_str().trim_ascii_start();
        } else {
            let item;
            (item, rest) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
            let item = Some(item.trim_ascii_end())
                .filter(|it| !it.is_empty() && !it.contains(['{', '}', '"', '\\']))?;
            items.push((!item.eq_ignore_ascii_case("NULL")).then(|| item.into()));
        }
    }
    rest.is_empty().then_some(items)
}

pub(crate) fn read_array(text: &str) -> Result<Vec<Option<String>>> {
    array_items(text, MAX_PARAMETERS).ok_or_else(|| {
        Error::Invalid(format!(
            "Cast error: '{text:.100}' is no array of one dimension and up to {MAX_PARAMETERS} items, such as '{{a,b}}'"
        ))
    })
}

pub(super) fn array(items: impl Iterator<Item = Expr>) -> Expr {
    Expr::Array(Array { elem: items.collect(), named: true })
}

/// Reads the text that `expr` casts to an array, or looks for a value in.
pub(super) fn unquote(expr: &mut Expr) -> Result<()> {
    // Texts have another order than the numbers in them, so other comparisons need the cast.
    let (Expr::Cast { expr: list, data_type: DataType::Array(_), .. }
    | Expr::AnyOp { right: list, compare_op: BinaryOperator::Eq, .. }
    | Expr::AllOp { right: list, compare_op: BinaryOperator::NotEq, .. }) = expr
    else {
        return Ok(());
    };
    let Some(text) = text_in(list) else { return Ok(()) };
    let items = read_array(&text)?;
    let items = items.iter().map(|item| item.as_deref().map_or(Expr::value(Value::Null), quoted));
    **list = array(items);
    Ok(())
}

/// Has each item of a written array cast or compared by itself. As a list, they would first be given one type.
pub(super) fn take_apart(expr: &mut Expr) {
    use ArrayElemTypeDef::{AngleBracket, SquareBracket};
    match expr {
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr: list,
            data_type: DataType::Array(AngleBracket(kind) | SquareBracket(kind, None)),
            ..
        } => {
            if let (Expr::Array(list), DataType::Decimal(_) | DataType::Numeric(_) | DataType::Date) =
                (&mut **list, &**kind)
                && !list.elem.is_empty()
            {
                *expr = array(
                    std::mem::take(&mut list.elem).into_iter().map(|item| cast(item, (**kind).clone())),
                );
            }
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => {
            if let Expr::Array(list) = &mut **right
                && !list.elem.is_empty()
            {
                let value = std::mem::replace(left, Expr::value(Value::Null).into());
                *expr = Expr::InList { expr: value, list: std::mem::take(&mut list.elem), negated: true };
            }
        }
        _ => {}
    }
}

fn text_in(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner)
        | Expr::Cast { expr: inner, data_type: DataType::Text | DataType::Varchar(None), .. } => {
            text_in(inner)
        }
        Expr::Value(it) => it.value.clone().into_string(),
        _ => None,
    }
}
