//! `EXCEPT ALL` and `INTERSECT ALL`, which DataFusion plans as if the right side had endless copies of each row.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, JoinType, NullEquality, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Distinct, Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder};

/// Whether it stands for `EXCEPT` or `INTERSECT`.
pub(crate) fn is_set_operation(join: &Join) -> bool {
    matches!(join.join_type, JoinType::LeftAnti | JoinType::LeftSemi)
        && join.null_equality == NullEquality::NullEqualsNull
}

/// Numbers the copies of each row on both sides, and matches those numbers too.
pub(super) fn count_copies(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
    if !is_set_operation(join) || matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_))) {
        return Ok(Transformed::no(node));
    }
    let numbered = |side: &LogicalPlan, name: &str| {
        let copy = row_number().partition_by(columns_of(side)).build()?.alias(name);
        let plan = LogicalPlanBuilder::new(side.clone()).window([copy])?.build()?;
        Result::<_>::Ok((Arc::new(plan), Expr::Column(Column::new_unqualified(name))))
    };
    let (left, left_copy) = numbered(&join.left, "__left_copy")?;
    let (right, right_copy) = numbered(&join.right, "__right_copy")?;
    let on = join.on.iter().cloned().chain([(left_copy, right_copy)]).collect();
    let counted = LogicalPlan::Join(Join { left, right, on, ..join.clone() }).recompute_schema()?;
    LogicalPlanBuilder::new(counted).project(columns_of(&node))?.build().map(Transformed::yes)
}

pub(crate) fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}
