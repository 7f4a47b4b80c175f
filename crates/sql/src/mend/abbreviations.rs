//! A time in text that ends with `CET` or the like is read as it is saved: by a fixed offset, and not as a region's.

use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, lit};
use windlass_assets::with_fixed_offset;

use super::type_of;

/// In nanoseconds since 1970.
pub(crate) fn instant_of(text: &str) -> Option<i64> {
    string_to_timestamp_nanos(with_fixed_offset(text).as_deref().unwrap_or(text)).ok()
}

fn fixed(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Literal(value, _) => with_fixed_offset(value.try_as_str()??),
        // One that was bound as a parameter.
        Expr::Cast(cast) if cast.field.data_type().is_string() => fixed(&cast.expr),
        _ => None,
    }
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
        _ => is_time(expr),
    };
    if !has(&|it| fixed(it).is_some()) || !meets_time() {
        return Ok(None);
    }
    let fix = |it: Expr| Ok(fixed(&it).map_or(Transformed::no(it), |text| Transformed::yes(lit(text))));
    Ok(Some(expr.clone().map_children(fix)?.data))
}
