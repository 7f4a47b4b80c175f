//! Arrow walks a type by recursion, and results are encoded on threads with small stacks. So types are kept shallow.

use arrow::datatypes::DataType;
use datafusion::common::plan_err;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;

use crate::parse::MAX_NESTING;
use crate::{Error, Result};

/// Types share their parts, so a chain of `WITH` queries can double one at each link.
const MAX_PARTS: usize = 100_000;

/// For the text of a type, as `arrow_cast` takes it, before it is parsed.
pub(crate) fn check_type_name(name: &str) -> Result<()> {
    let (mut depth, mut quote, mut is_escaped) = (0usize, None, false);
    for character in name.chars() {
        match (character, quote) {
            _ if std::mem::take(&mut is_escaped) => {}
            ('\\', Some(_)) => is_escaped = true,
            ('"' | '\'', None) => quote = Some(character),
            (_, Some(open)) if character == open => quote = None,
            // One in quotes only makes the count too high.
            ('(', _) => depth += 1,
            (')', None) => depth = depth.saturating_sub(1),
            _ => {}
        }
        if depth > MAX_NESTING {
            return Err(Error::Invalid(too_deep()));
        }
    }
    Ok(())
}

pub(crate) fn check_types(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let mut parts = 0;
        match node.schema().fields().iter().all(|field| fits(field.data_type(), 0, &mut parts)) {
            true => Ok(TreeNodeRecursion::Continue),
            false => plan_err!("{}, or has over {MAX_PARTS} parts", too_deep()),
        }
    })?;
    Ok(())
}

fn too_deep() -> String {
    format!("a type nests more than {MAX_NESTING} levels deep")
}

fn fits(kind: &DataType, depth: usize, parts: &mut usize) -> bool {
    use DataType::*;
    *parts += usize::from(depth > 0);
    if depth > MAX_NESTING || *parts > MAX_PARTS {
        return false;
    }
    let mut inner = |kind: &DataType| fits(kind, depth + 1, parts);
    match kind {
        List(item)
        | LargeList(item)
        | ListView(item)
        | LargeListView(item)
        | FixedSizeList(item, _)
        | Map(item, _) => inner(item.data_type()),
        RunEndEncoded(_, values) => inner(values.data_type()),
        Struct(fields) => fields.iter().all(|field| inner(field.data_type())),
        Union(fields, _) => fields.iter().all(|(_, field)| inner(field.data_type())),
        Dictionary(keys, values) => inner(keys) && inner(values),
        _ => true,
    }
}
