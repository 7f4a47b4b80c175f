//! Running DataFusion's optimiser for one query, without a session of its own to copy.

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::common::Result;
use datafusion::common::alias::AliasGenerator;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

use crate::mend;

pub(super) fn optimize(plan: LogicalPlan, state: &SessionState, now: i64) -> Result<LogicalPlan> {
    let config = Config { state, now, aliases: Arc::default() };
    // A rule cannot be stopped, and the optimiser would run them all several times over.
    let rules = state.optimizer().rules.iter().flat_map(|rule| {
        let before = match rule.name() {
            "simplify_expressions" => Some(Mend("before_folding", mend::before_folding)),
            "eliminate_join" => Some(Mend("narrow_joins", mend::narrow_joins)),
            "decorrelate_predicate_subquery" => {
                Some(Mend("tell_namesakes_apart", mend::tell_namesakes_apart))
            }
            _ => None,
        };
        let before = before.map(|mend| Arc::new(mend) as _);
        before.into_iter().chain([rule.clone()]).map(|rule| Arc::new(WhileWanted(rule)) as _)
    });
    super::deep::optimize(plan, &Optimizer::with_rules(rules.collect()), &config)
}

/// A rewrite of each node, and its name.
#[derive(Debug)]
struct Mend(&'static str, fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>);

impl OptimizerRule for Mend {
    fn name(&self) -> &str {
        self.0
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        self.1(plan)
    }
}

#[derive(Debug)]
struct WhileWanted(Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for WhileWanted {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        crate::guard::check()?;
        if self.name() == "push_down_filter" && filters_a_total(&plan) {
            return Ok(Transformed::no(plan));
        }
        self.0.rewrite(plan, config)
    }
}

/// The optimiser would push a condition that names no column below such an aggregate, which gives a row even of none.
fn filters_a_total(plan: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = plan else { return false };
    match &*filter.input {
        LogicalPlan::Aggregate(by) => matches!(by.group_expr[..], [] | [Expr::GroupingSet(_), ..]),
        below => filters_a_total(below),
    }
}

struct Config<'a> {
    state: &'a SessionState,
    now: i64,
    aliases: Arc<AliasGenerator>,
}

impl OptimizerConfig for Config<'_> {
    fn query_execution_start_time(&self) -> Option<DateTime<Utc>> {
        Some(DateTime::from_timestamp_nanos(self.now))
    }

    fn alias_generator(&self) -> &Arc<AliasGenerator> {
        &self.aliases
    }

    fn options(&self) -> Arc<ConfigOptions> {
        self.state.config_options().clone()
    }

    fn function_registry(&self) -> Option<&dyn FunctionRegistry> {
        Some(self.state)
    }
}
