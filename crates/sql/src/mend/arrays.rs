//! Text that becomes an array is read as one, as in `'{a,b}'`. Arrow would make one item of it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListBuilder, StringBuilder};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Cast, Expr, TryCast, cast};

use super::times::strictly;
use super::{kernel, type_of};
use crate::parse::read_array;

pub(super) fn from_text(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (Expr::Cast(Cast { expr: text, field }) | Expr::TryCast(TryCast { expr: text, field })) = expr else {
        return Ok(None);
    };
    if !field.data_type().is_list() || !type_of(text, schema).is_string() {
        return Ok(None);
    }
    let tries = matches!(expr, Expr::TryCast(_));
    let run = move |of: &[ArrayRef], _: &DataType| {
        let mut lists = ListBuilder::new(StringBuilder::new());
        for text in strictly(&of[0], &DataType::Utf8)?.as_string::<i32>() {
            let items = text.map(read_array).transpose();
            lists.append_option(if tries { items.unwrap_or_default() } else { items? });
        }
        Ok(Arc::new(lists.finish()) as _)
    };
    let name = if tries { "try_read_array" } else { "read_array" };
    // The last argument says that the result can be NULL.
    let read =
        |text| kernel(name, DataType::new_list(DataType::Utf8, true), run, vec![text, Expr::default()]);
    Ok(Some(expr.clone().map_children(|text| Ok(Transformed::yes(read(text))))?.data))
}

/// Makes an array of `value`, if it is one in quotes and is joined to another by `||`.
pub(super) fn unquote(value: &mut Expr, other: &Expr, schema: &DFSchema) {
    let text = value.as_literal().and_then(|it| it.try_as_str()?);
    if text.is_some_and(|it| it.trim_start().starts_with('{'))
        && let DataType::List(item) = type_of(other, schema)
    {
        let item = Some(item.data_type().clone()).filter(|it| !it.is_null());
        *value = cast(std::mem::take(value), DataType::new_list(item.unwrap_or(DataType::Utf8), true));
    }
}
