//! What the names in a query mean. This is the planner's only window on the world: it shows functions and
//! the tables that were loaded for it, and no files, variables or settings.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::catalog::TableFunctionArgs;
use datafusion::common::{Result, TableReference, plan_datafusion_err, plan_err};
use datafusion::config::ConfigOptions;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::{
    AggregateUDF, Expr, HigherOrderUDF, LogicalPlanBuilder, ScalarUDF, TableSource, WindowUDF, expr_vec_fmt,
};
use datafusion::sql::sqlparser::ast;

use super::current::Query;
use crate::mend::{BareNumeric, instant_field, of_series};
use crate::parse::LATEST;
use crate::push::Constants;
use crate::session::Session;

pub(crate) struct Names<'a> {
    session: &'a Arc<Session>,
    state: &'a SessionState,
    pub now: i64,
    /// By their names as the query has them.
    pub(super) tables: BTreeMap<TableReference, crate::Result<Arc<dyn TableSource>>>,
    /// What `latest` gives, by table.
    pub(super) latest: BTreeMap<String, Arc<dyn TableSource>>,
}

impl<'a> Names<'a> {
    pub fn new(session: &'a Arc<Session>) -> Self {
        Self {
            session,
            state: &session.engine.state,
            now: session.admitted.constants.now,
            tables: BTreeMap::new(),
            latest: BTreeMap::new(),
        }
    }

    pub fn catalog(&self) -> Arc<windlass_catalog::Catalog> {
        self.session.view.catalog()
    }
}

/// The types whose casts `mend` must tell from others to the same Arrow type.
#[derive(Debug)]
struct MarkedTypes;

impl TypePlanner for MarkedTypes {
    fn plan_type_field(&self, written: &ast::DataType) -> Result<Option<FieldRef>> {
        Ok(BareNumeric.plan_type_field(written)?.or_else(|| instant_field(written)))
    }
}

impl ContextProvider for Names<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        Ok(self
            .tables
            .get(&name)
            .cloned()
            .ok_or_else(|| plan_datafusion_err!("table '{name}' not found"))??)
    }

    fn get_table_function_source(&self, name: &str, args: Vec<Expr>) -> Result<Arc<dyn TableSource>> {
        if name.eq_ignore_ascii_case(LATEST) {
            let table =
                if let [Expr::Literal(table, _)] = &args[..] { table.try_as_str().flatten() } else { None };
            let Some(table) = table else {
                return plan_err!("{LATEST} takes a table's name in single quotes");
            };
            return self
                .latest
                .get(table)
                .cloned()
                .ok_or_else(|| plan_datafusion_err!("table '{table}' not found"));
        }
        let Some(function) = self.state.table_functions().get(name) else {
            return plan_err!("table function '{name}' not found");
        };
        let fold = |arg: Expr| {
            Constants { now: self.now }.value(&arg).map_or(arg, |value| Expr::Literal(value, None))
        };
        let start = args.first().cloned().unwrap_or_default();
        let args: Vec<Expr> = args.into_iter().map(fold).collect();
        let rows = function.create_table_provider_with_args(TableFunctionArgs::new(&args, self.state))?;
        // The optimiser takes two scans of one name for the same rows.
        let call = TableReference::bare(format!("{name}({})", expr_vec_fmt!(args)));
        let mut rows = LogicalPlanBuilder::scan(call, provider_as_source(rows), None)?;
        let (table, field) = rows.schema().qualified_field(0);
        if let Some(value) = of_series(Expr::Column((table, field).into()), field.data_type(), &start) {
            let value = value.alias_qualified(table.cloned(), field.name());
            rows = rows.project([value])?;
        }
        Ok(Arc::new(Query(rows.build()?)))
    }

    fn create_cte_work_table(&self, name: &str, schema: SchemaRef) -> Result<Arc<dyn TableSource>> {
        Ok(provider_as_source(Arc::new(CteWorkTable::new(name, schema))))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        self.state.expr_planners()
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        self.state.relation_planners()
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(MarkedTypes))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.state.scalar_functions().get(name).cloned()
    }

    fn get_higher_order_meta(&self, name: &str) -> Option<Arc<HigherOrderUDF>> {
        self.state.higher_order_functions().get(name).cloned()
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.state.aggregate_functions().get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.state.window_functions().get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        self.state.config_options()
    }

    fn udf_names(&self) -> Vec<String> {
        self.state.scalar_functions().keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        self.state.higher_order_functions().keys().cloned().collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        self.state.aggregate_functions().keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        self.state.window_functions().keys().cloned().collect()
    }
}
