//! Whole numbers that have another kind of type in PostgreSQL. A driver binds what suits that one beside them.

use std::cell::OnceCell;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan};
use windlass_base::HashSet;

use super::lineage::{Lineage, Origin};
use super::{aggregate_call, input_schema, type_of};

/// They can give integers here, and give numbers with fractions in PostgreSQL.
const FRACTIONAL_CALLS: [&str; 9] =
    ["sum", "date_part", "power", "floor", "ceil", "round", "trunc", "median", "increase"];
const RANKS: [&str; 4] = ["row_number", "rank", "dense_rank", "ntile"];

const FRACTIONAL: Origin = Origin {
    holds: may_hold_numbers,
    makes: |expr, _| match (name_of(expr), aggregate_call(expr)) {
        (Some("count" | "cardinality" | "array_length" | "array_position"), _) => Some(false),
        (_, Some(("sum", [value]))) if is_short(value) => Some(false),
        (Some(name), _) => FRACTIONAL_CALLS.contains(&name).then_some(true),
        _ => matches!(expr, Expr::Cast(_) | Expr::TryCast(_)).then_some(false),
    },
    presumes: &|_, _| false,
};
const RANK: Origin =
    Origin { makes: |expr, _| RANKS.contains(&name_of(expr)?).then_some(true), ..FRACTIONAL };
/// Numbers that a signed integer may not hold, but for ranks.
const WIDE: Origin = Origin {
    makes: |expr, schema| {
        matches!(expr, Expr::Cast(_) | Expr::TryCast(_) | Expr::Literal(..))
            .then(|| is_wide(&type_of(expr, schema)))
    },
    presumes: &|_, field| is_wide(field.data_type()),
    ..FRACTIONAL
};

/// The plan's types do not all fit yet, so some are not known.
fn may_hold_numbers(kind: &DataType) -> bool {
    kind.is_numeric() || kind.is_null() || matches!(kind, DataType::List(_))
}

fn is_wide(kind: &DataType) -> bool {
    match kind {
        DataType::List(item) => is_wide(item.data_type()),
        _ => kind.is_numeric() && !kind.is_signed_integer(),
    }
}

fn name_of(call: &Expr) -> Option<&str> {
    match call {
        Expr::ScalarFunction(call) => Some(call.name()),
        other => Some(aggregate_call(other)?.0),
    }
}

/// Whether it has 32 bits in PostgreSQL, so that its sum is an integer there too.
fn is_short(value: &Expr) -> bool {
    match value {
        Expr::Literal(ScalarValue::Int64(Some(number)), _) => i32::try_from(*number).is_ok(),
        Expr::Literal(constant, _) => constant.is_null(),
        Expr::Cast(cast) => matches!(cast.field.data_type(), DataType::Int16 | DataType::Int32),
        Expr::Case(case) => {
            let mut results = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            results.all(|it| is_short(it))
        }
        _ => false,
    }
}

/// What a whole number is in PostgreSQL.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Elsewhere {
    Alike,
    /// As an hour or a sum is.
    Fractional,
    /// As a rank is, which has no sign here.
    Signed,
}

/// That of each expression which `pick` finds in `plan`, as the SQL planner has made it, with its tag.
pub(crate) fn of_picked(
    plan: &LogicalPlan,
    pick: fn(&Expr) -> Option<(u64, &Expr)>,
) -> Result<Vec<(u64, Elsewhere)>> {
    let named = OnceCell::new();
    let in_outer_rows = |column: &Column, _: &Field| {
        let all = || {
            let mut columns = HashSet::default();
            _ = plan.apply_with_subqueries(|node| {
                crate::guard::check()?;
                if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::Aggregate(_) = node {
                    columns.extend(FRACTIONAL.columns(node));
                }
                Ok(TreeNodeRecursion::Continue)
            });
            columns
        };
        named.get_or_init(all).contains(column)
    };
    let mut found = Vec::new();
    plan.apply_with_subqueries(|node| {
        crate::guard::check()?;
        let (schema, mut picked) = (input_schema(node), Vec::new());
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                picked.extend(pick(part).map(|(tag, value)| (tag, value.clone())));
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        if picked.is_empty() {
            return Ok(TreeNodeRecursion::Continue);
        }
        // A table's column may have the name of one in another scope.
        let presumes = if node.contains_outer_reference() { &in_outer_rows } else { FRACTIONAL.presumes };
        let [fractional, rank, wide] =
            [Origin { presumes, ..FRACTIONAL }, RANK, WIDE].map(|it| Lineage::new(it, &node.inputs()));
        for (tag, value) in picked {
            let kind = if fractional.gives(&value, &schema) {
                Elsewhere::Fractional
            } else if rank.gives(&value, &schema) && !wide.gives(&value, &schema) {
                Elsewhere::Signed
            } else {
                Elsewhere::Alike
            };
            found.push((tag, kind));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(found)
}
