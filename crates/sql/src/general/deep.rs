//! Plans whose subqueries nest deeply. DataFusion's analyser and optimiser check each subquery twice for every one around it,
//! and cannot be stopped meanwhile. So their rules are run from here, with a check that visits each once.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, check_subquery_expr};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig};

use crate::mend::subquery_of;

/// This many take a few milliseconds. Subqueries that are nested 12 deep have more.
const MAX_CHECKED_STEPS: f64 = 1e4;

pub(crate) fn analyse(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let (analyser, options) = (state.analyzer(), state.config_options());
    if checked_steps(&plan)? <= MAX_CHECKED_STEPS {
        return analyser.execute_and_check(plan, options, |_, _| {});
    }
    assert!(analyser.function_rewrites().is_empty(), "they would have to be applied here");
    let plan = analyser.rules.iter().try_fold(plan, |plan, rule| rule.analyze(plan, options))?;
    plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|part| check(node, part).map(|()| TreeNodeRecursion::Continue))
        })
    })?;
    Ok(plan)
}

pub(super) fn optimize(
    mut plan: LogicalPlan,
    optimizer: &Optimizer,
    config: &dyn OptimizerConfig,
) -> Result<LogicalPlan> {
    if checked_steps(&plan)? <= MAX_CHECKED_STEPS {
        return optimizer.optimize(plan, config, |_, _| {});
    }
    for rule in (0..config.options().optimizer.max_passes).flat_map(|_| &optimizer.rules) {
        let rewrite: &mut dyn FnMut(_) -> _ = &mut |node| rule.rewrite(node, config);
        let rewritten = match rule.apply_order() {
            Some(ApplyOrder::TopDown) => plan.transform_down_with_subqueries(rewrite),
            Some(ApplyOrder::BottomUp) => crate::mend::upwards(plan, rewrite),
            None => rewrite(plan),
        };
        plan = rewritten?.data;
    }
    Ok(plan)
}

fn checked_steps(plan: &LogicalPlan) -> Result<f64> {
    let mut steps = 1.0 + plan.inputs().into_iter().map(checked_steps).sum::<Result<f64>>()?;
    plan.apply_subqueries(|subquery| {
        steps += 2.0 * checked_steps(subquery)?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(steps)
}

/// DataFusion's check of `expr`, if that is a subquery of `node`, without those within it.
fn check(node: &LogicalPlan, expr: &Expr) -> Result<()> {
    let Some(subquery) = subquery_of(expr) else { return Ok(()) };
    let empty = |rows: LogicalPlan| {
        let nothing = EmptyRelation { produce_one_row: false, schema: rows.schema().clone() };
        Ok(Transformed::yes(LogicalPlan::EmptyRelation(nothing)))
    };
    let shallow = Arc::unwrap_or_clone(subquery.subquery.clone())
        .transform_up(|step| step.map_subqueries(|inner| inner.map_children(empty)))?;
    check_subquery_expr(node, &shallow.data, expr)
}
