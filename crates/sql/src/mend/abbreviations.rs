//! A time in text that ends with `CET` or the like is read as it is saved: by a fixed offset, and not as a region's.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Cast, Expr, TryCast, lit};
use windlass_assets::{with_fixed_offset, with_fixed_zone};

use super::comparisons::over_items;
use super::members::item;
use super::times::strictly;
use super::{kernel, type_of};

/// In nanoseconds since 1970.
pub(crate) fn instant_of(text: &str) -> Option<i64> {
    string_to_timestamp_nanos(with_fixed_offset(text).as_deref().unwrap_or(text)).ok()
}

fn written(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Literal(value, _) => value.try_as_str()?,
        // One that was bound as a parameter.
        Expr::Cast(cast) if cast.field.data_type().is_string() => written(&cast.expr),
        _ => None,
    }
}

fn fixed(expr: &Expr) -> Option<String> {
    with_fixed_offset(written(expr)?)
}

/// Wherever such text is made a time, or is compared with one.
pub(super) fn as_offsets(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let has = |holds: &dyn Fn(&Expr) -> bool| {
        let mut is_found = false;
        _ = expr.apply_children(|child| {
            is_found |= holds(child);
            Ok(TreeNodeRecursion::Continue)
        });
        is_found
    };
    let is_time = |it: &Expr| type_of(it, schema).is_temporal();
    let meets_time = || match expr {
        Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) if !type_of(expr, schema).is_string() => {
            has(&is_time)
        }
        Expr::ScalarFunction(call) if reads_name_of_zone(call) => false,
        _ => is_time(expr),
    };
    if !has(&|it| fixed(it).is_some()) || !meets_time() {
        return Ok(None);
    }
    let fix = |it: Expr| Ok(fixed(&it).map_or(Transformed::no(it), |text| Transformed::yes(lit(text))));
    Ok(Some(expr.clone().map_children(fix)?.data))
}

/// After coercion, for text that is known only when the query runs, or is read by a pattern.
pub(super) fn in_values(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (text, wants_name) = match expr {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
            if matches!(item(field.data_type()), DataType::Timestamp(..)) =>
        {
            (&**expr, false)
        }
        Expr::ScalarFunction(call) if reads_name_of_zone(call) => (&call.args[0], true),
        Expr::ScalarFunction(call) if let (true, [text]) = (reads_time(call), &call.args[..]) => {
            (text, false)
        }
        _ => return Ok(None),
    };
    let kind = type_of(text, schema);
    // Later steps know a constant time by its form.
    if !item(&kind).is_string() || written(text).is_some_and(|it| with_fixed_offset(it).is_none()) {
        return Ok(None);
    }
    let (name, fix): (_, Fix) = if wants_name {
        ("with_fixed_zone", with_fixed_zone)
    } else {
        ("with_fixed_offset", with_fixed_offset)
    };
    let run = move |of: &[ArrayRef], kind: &DataType| {
        strictly(&over_items(&of[0], &|it| each_fixed(it, fix))?, kind)
    };
    let mut fixed = Some(kernel(name, kind, run, vec![text.clone()]));
    Ok(Some(expr.clone().map_children(|first| Ok(Transformed::yes(fixed.take().unwrap_or(first))))?.data))
}

fn reads_time(call: &ScalarFunction) -> bool {
    call.name().starts_with("to_timestamp") || call.name() == "to_unixtime"
}

fn reads_name_of_zone(call: &ScalarFunction) -> bool {
    let has_name = |pattern: &Expr| written(pattern).is_some_and(|it| it.trim_end().ends_with("%Z"));
    reads_time(call) && call.args.len() > 1 && call.args[1..].iter().all(has_name)
}

type Fix = fn(&str) -> Option<String>;

fn each_fixed(values: &ArrayRef, fix: Fix) -> Result<ArrayRef> {
    let texts = strictly(values, &DataType::Utf8)?;
    let texts = texts.as_string::<i32>();
    if texts.iter().flatten().all(|text| fix(text).is_none()) {
        return Ok(values.clone());
    }
    let fixed = |text: &str| fix(text).unwrap_or_else(|| text.into());
    Ok(Arc::new(texts.iter().map(|text| text.map(fixed)).collect::<StringArray>()))
}
