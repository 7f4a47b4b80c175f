//! The guards before planning and optimising, which copy an expression wherever it is mentioned. Each is one step,
//! and a short query can make its copies grow exponentially.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, Statement, Visit, Visitor};

use super::claim;
use crate::parse::{walk, walk_exprs};
use crate::{Error, Result};

/// What one node of an expression takes, besides any text in it.
const NODE_BYTES: f64 = 256.0;
/// The optimiser spells out a list of up to this many as comparisons.
const SHORT_LIST: usize = 3;

/// The planner's time grows with the square of the columns that it is shown, and it cannot be stopped. This many
/// take it about a second.
const MAX_PLANNED_COLUMNS: usize = 5_000;

pub(crate) fn check_width(columns: usize) -> Result<()> {
    if columns <= MAX_PLANNED_COLUMNS {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "the query uses {columns} columns, and only one that is a single scan may use over {MAX_PLANNED_COLUMNS}: \
         name the columns that you need in place of *"
    )))
}

/// The planner copies an item of the select list for each mention in `GROUP BY`, `HAVING` and `QUALIFY`.
pub(crate) fn claim_for_planning(statement: &Statement) -> Result<()> {
    struct Copies(f64);
    impl Visitor for Copies {
        type Break = Infallible;

        fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Infallible> {
            let is_name = |expr: &ast::Expr| f64::from(matches!(expr, ast::Expr::Identifier(_)));
            let mentions =
                sum(&select.group_by, |_| 1.0) + sum(&select.having, is_name) + sum(&select.qualify, is_name);
            let bytes = |expr: &ast::Expr| match expr {
                ast::Expr::Value(value) => NODE_BYTES + value.to_string().len() as f64,
                _ => NODE_BYTES,
            };
            if mentions > 0.0 {
                self.0 +=
                    mentions * select.projection.iter().map(|item| sum(item, bytes)).fold(0.0, f64::max);
            }
            ControlFlow::Continue(())
        }
    }
    let mut copies = Copies(0.0);
    let ControlFlow::Continue(()) = walk(statement, &mut copies);
    claim(copies.0 as usize)
}

fn sum(tree: &impl Visit, each: impl Fn(&ast::Expr) -> f64) -> f64 {
    let mut total = 0.0;
    // One type of closure, since the walk over the whole grammar is compiled anew for each.
    let add: &mut dyn FnMut(&ast::Expr) -> ControlFlow<Infallible> = &mut |expr| {
        total += each(expr);
        ControlFlow::Continue(())
    };
    let ControlFlow::Continue(()) = walk_exprs(tree, add);
    total
}

/// The optimiser spells out some forms with an operand twice, and moves a filter below a projection by writing
/// each column's expression in its place.
pub(crate) fn claim_for_optimising(plan: &LogicalPlan) -> Result<()> {
    let mut total = 0.0;
    survey(plan, &mut total)?;
    claim(total as usize)
}

/// The computed columns of a plan, with the size of each once written out down to the tables.
type Columns = HashMap<String, f64>;

fn survey(plan: &LogicalPlan, total: &mut f64) -> datafusion::common::Result<Columns> {
    let (mut columns, none) = (Columns::new(), Columns::new());
    for input in plan.inputs() {
        for (name, bytes) in survey(input, total)? {
            columns.entry(name).and_modify(|known| *known = known.max(bytes)).or_insert(bytes);
        }
    }
    plan.apply_subqueries(|subquery| survey(subquery, total).map(|_| TreeNodeRecursion::Continue))?;
    let inlined =
        if matches!(plan, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) { &columns } else { &none };
    plan.apply_expressions(|expr| {
        *total += written_out(expr, inlined)?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    let LogicalPlan::Projection(projection) = plan else { return Ok(columns) };
    let named = projection.schema.fields().iter().zip(&projection.expr);
    named.map(|(field, expr)| Ok((field.name().clone(), written_out(expr, &columns)?))).collect()
}

fn written_out(expr: &Expr, columns: &Columns) -> datafusion::common::Result<f64> {
    let copies = |operand: usize| match expr {
        Expr::Between(_) if operand == 0 => 2,
        Expr::InList(list) if operand == 0 && list.list.len() <= SHORT_LIST => list.list.len(),
        Expr::ScalarFunction(call)
            if matches!(call.name(), "coalesce" | "nvl") && operand + 1 < call.args.len() =>
        {
            2
        }
        _ => 1,
    };
    let (mut operand, mut bytes) = match expr {
        Expr::Column(column) => return Ok(columns.get(&column.name).copied().unwrap_or(NODE_BYTES)),
        Expr::Literal(value, _) => return Ok(NODE_BYTES + value.size() as f64),
        _ => (0, NODE_BYTES),
    };
    expr.apply_children(|child| {
        bytes += copies(operand) as f64 * written_out(child, columns)?;
        operand += 1;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(bytes)
}
