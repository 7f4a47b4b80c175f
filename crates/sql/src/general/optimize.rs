//! Running DataFusion's analyser and optimiser for one query, without a session of its own to copy.

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::common::Result;
use datafusion::common::alias::AliasGenerator;
use datafusion::config::ConfigOptions;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::OptimizerConfig;

pub(super) fn optimize(plan: LogicalPlan, state: &SessionState, now: i64) -> Result<LogicalPlan> {
    let plan = state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})?;
    state.optimizer().optimize(plan, &Config { state, now, aliases: Arc::default() }, |_, _| {})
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
