//! Subqueries in `VALUES`, whose cells DataFusion computes before it has run any.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, LogicalPlan, LogicalPlanBuilder, lit};

use super::sets::columns_of;
use super::subquery_of;

/// Numbers the rows, and has a projection above them fill those cells in.
pub(super) fn lift_subqueries(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let asks = |cell: &Expr| matches!(cell.exists(|part| Ok(subquery_of(part).is_some())), Ok(true));
    let mut table = match node {
        LogicalPlan::Values(table) if table.values.iter().flatten().any(asks) => table,
        other => return Ok(Transformed::no(other)),
    };
    let mut lifted = vec![Vec::new(); table.schema.fields().len()];
    for (number, row) in (0i64..).zip(&mut table.values) {
        for (at, cell) in row.iter_mut().enumerate().filter(|(_, cell)| asks(cell)) {
            let blank = lit(ScalarValue::try_from(table.schema.field(at).data_type())?);
            lifted[at].push((Box::new(lit(number)), Box::new(std::mem::replace(cell, blank))));
        }
        row.push(lit(number));
    }
    let rows = LogicalPlanBuilder::values(table.values)?;
    let mut columns = columns_of(rows.plan());
    let number = columns.pop().map(Box::new);
    let outputs = columns.into_iter().zip(lifted).zip(table.schema.fields()).map(
        |((column, cells), field)| match cells.is_empty() {
            true => column,
            false => Expr::Case(Case::new(number.clone(), cells, Some(column.into()))).alias(field.name()),
        },
    );
    rows.project(outputs)?.build().map(Transformed::yes)
}
