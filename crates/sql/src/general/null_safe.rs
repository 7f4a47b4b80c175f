//! Gives a join a key for each `a IS NOT DISTINCT FROM b` that stands beside an `=`.
//!
//! DataFusion has one rule about NULLs for all of a join's keys, and so puts such a condition to every pair of rows that the
//! others match. For a tag beside `time`, that is every device with every other.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::{find_valid_equijoin_key_pair, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, Operator, lit, when};

use crate::mend::upwards;

pub(super) fn add_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let add = &mut |node| match node {
        LogicalPlan::Join(mut join) if !join.on.is_empty() && !join.null_aware => {
            let terms = join.filter.iter().flat_map(split_conjunction);
            let keys = Vec::from_iter(terms.filter_map(|term| keys_for(term, &join)));
            let has_any = !keys.is_empty();
            join.on.extend(keys);
            Ok(Transformed::new_transformed(LogicalPlan::Join(join), has_any))
        }
        _ => Ok(Transformed::no(node)),
    };
    Ok(upwards(plan, add)?.data)
}

/// They are equal wherever `term` holds. It stays in the join's condition, to tell NULL from the value that stands for it.
fn keys_for(term: &Expr, join: &Join) -> Option<(Expr, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right }) = term else {
        return None;
    };
    let sides = [join.left.schema(), join.right.schema()];
    let (left, right) = find_valid_equijoin_key_pair(left, right, sides[0], sides[1]).ok()??;
    let kind =
        left.get_type(sides[0]).ok().filter(|it| it.is_integer() || it.is_temporal() || it.is_string())?;
    let without_null = |value: &Expr, schema: &DFSchema| {
        let is_fit = value.try_as_col().is_some() && value.get_type(schema).ok()? == kind;
        let stand_in = ScalarValue::new_default(&kind).ok().filter(|_| is_fit)?;
        when(value.clone().is_null(), lit(stand_in)).otherwise(value.clone()).ok()
    };
    // Equal intervals can have other parts.
    (!matches!(kind, DataType::Interval(_))).then_some(())?;
    without_null(&left, sides[0]).zip(without_null(&right, sides[1]))
}
