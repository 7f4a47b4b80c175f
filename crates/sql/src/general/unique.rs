//! What DataFusion knows of some rows, and would misuse in a sort above them. No sort gets to see it.
//!
//! It marks an aggregate's keys as unique, and leaves the mark at their places when a projection moves them. It then takes
//! rows that are sorted by whatever stands there to be sorted by any further key. And it sorts a branch of a union by only
//! one of two equal columns, and then refuses its own plan, since the union lacks the order by both.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

use crate::operator::Operator;

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(super) struct ForgetUniqueness;

impl PhysicalOptimizerRule for ForgetUniqueness {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(forget(plan, false)?.data)
    }

    fn name(&self) -> &str {
        "forget_uniqueness"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// `is_sorted` says whether a step above `plan` asks for an order.
fn forget(plan: Plan, is_sorted: bool) -> Result<Transformed<Plan>> {
    let sorts = plan.is::<SortExec>() || plan.required_input_ordering().iter().any(Option::is_some);
    let has_twins = |branch: &&Plan| branch.equivalence_properties().eq_group().iter().any(|it| it.len() > 1);
    let is_marked = plan.downcast_ref::<AggregateExec>().is_some_and(|it| !it.group_expr().is_empty())
        && !plan.equivalence_properties().constraints().is_empty()
        || plan.is::<UnionExec>() && plan.children().iter().any(has_twins);
    let plan = plan.map_children(|input| forget(input, is_sorted || sorts))?;
    Ok(if is_sorted && is_marked { Transformed::yes(Operator::merging(plan.data)) } else { plan })
}
