//! The general route: DataFusion plans and runs the query, over scans that do as much of it as they can.

mod cases;
mod current;
pub(crate) mod deep;
mod distinct;
mod ends;
mod extreme;
mod hints;
mod joins;
mod latest;
mod matches;
mod names;
mod null_safe;
mod once;
mod optimize;
mod orders;
mod origins;
mod partial;
mod parts;
mod physical;
mod places;
mod plain;
mod ragged;
mod resolve;
mod room;
mod runs;
mod scans;
mod series;
mod several_distinct;
mod spill;
mod stages;
mod ties;
mod tolerance;
mod unique;

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use datafusion::common::DataFusionError;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::datasource::empty::EmptyTable;
use datafusion::datasource::provider_as_source;
use datafusion::execution::context::SQLOptions;

use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::prelude::SessionConfig;
use datafusion::sql::planner::SqlToRel;
use datafusion::sql::sqlparser::ast::Statement;
pub(crate) use hints::hint;
pub(crate) use names::Names;
pub(crate) use parts::{Errand, as_planned, has_many_groups};
pub(crate) use physical::Physical;
pub(crate) use plain::Plain;
pub(crate) use scans::{lower, names_field, with_every_tag};
pub use spill::ScratchFile;
pub(crate) use spill::Spills;
pub(crate) use ties::{may_have_ties, tied};
use windlass_base::{ColumnKind, Sequence};
use windlass_catalog::StoredView;

use self::resolve::{Reached, Resolver, Rollups};
use self::room::Room;
use crate::functions::{self, Buckets};
use crate::home::Home;
use crate::parse::{Misread, Parsed, read_only, read_otherwise, with_series_named};
use crate::push::Constants;
use crate::session::Session;
use crate::table::{CATALOG, SCHEMA};
use crate::{Error, Result, Route, check_exact, courses, gapfill, guard, mend};

/// The functions, rules and settings that all queries share.
pub(crate) fn shared_state() -> SessionState {
    // Partitions would add tasks and channels to every short query. A long one gets them from `parts`.
    let mut config =
        SessionConfig::new().with_target_partitions(1).with_default_catalog_and_schema(CATALOG, SCHEMA);
    config.options_mut().sql_parser.map_string_types_to_utf8view = false;
    // It drops the order of a subquery even where the query around it shows that order.
    config.options_mut().sql_parser.enable_subquery_sort_elimination = false;
    // A pushed-down aggregate may call a column nullable that the plan above knew not to be. Its types are
    // checked where it is made.
    config.options_mut().execution.skip_physical_aggregate_schema_check = true;
    // Most sorts never spill, and one that does has the rest of its query's memory to merge in.
    config.options_mut().execution.sort_spill_reservation_bytes = 0;
    // Scans cannot use such a filter, and a join that has one cannot be turned round.
    config.options_mut().optimizer.enable_join_dynamic_filter_pushdown = false;
    // It makes a table of ten slots for each row of the limit, unclaimed and before it reads a row.
    config.options_mut().optimizer.enable_topk_aggregation = false;
    let mut state = SessionStateBuilder::new()
        .with_config(config)
        .with_expr_planners(vec![Arc::new(mend::Operators)])
        .with_relation_planners(vec![Arc::new(mend::UsingJoins)])
        .with_physical_optimizer_rules(orders::physical_rules())
        .with_default_features()
        .build();
    for function in functions::scalar().into_iter().chain([tolerance::marker()]) {
        state.register_udf(function).expect("a session takes any function");
    }
    // It gives a dictionary, which no query may have: see `guard::plain_type_name`. No table holds a union.
    state.deregister_udf("union_tag").expect("a session gives up any function");
    for function in functions::aggregate() {
        state.register_udaf(function).expect("a session takes any function");
    }
    state
}

/// Loads the tables that `statement` names, and plans it.
pub(crate) async fn plan(parsed: &Parsed, session: &Arc<Session>) -> Result<LogicalPlan> {
    plan_and(parsed, session, |plan, reached| complete(plan, session, reached)).await
}

/// For each column of the result, the kind of the fields that it holds, if they are strings or unsigned.
pub(crate) async fn field_kinds(parsed: &Parsed, session: &Arc<Session>) -> Result<Vec<Option<ColumnKind>>> {
    let plan = plan_and(parsed, session, |plan, _| Ok(plan)).await?;
    let kind = |at| match origins::is_string_field(&plan, at) {
        true => Some(ColumnKind::String),
        false => origins::is_unsigned(&plan, at).then_some(ColumnKind::Unsigned),
    };
    Ok((0..plan.schema().fields().len()).map(kind).collect())
}

pub(crate) async fn plan_and(
    parsed: &Parsed,
    session: &Arc<Session>,
    complete: impl Fn(LogicalPlan, &Reached) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let (mut resolver, home) = (Resolver::new(session), Home::own(session));
    let mut resolved = resolver.resolve(parsed, &home).await?;
    if parsed.survey.uses_every_column {
        *session.shown_whole.lock() = Vec::from_iter(resolved.places(parsed, 0).result.tables.into_keys());
    }
    let complete = |plan| complete(plan, &resolver.reached);
    match resolved.plan(parsed, &home, session).await.and_then(complete) {
        Err(refusal @ Error::Invalid(_)) => {
            let plan = |statement: &Statement| complete(first_plan(statement, &resolved.names)?);
            let named = || read_otherwise(&with_series_named(&parsed.statement)?, plan).ok()?;
            read_otherwise(&parsed.statement, plan)?.or_else(named).ok_or(refusal)
        }
        planned => planned,
    }
}

/// Plans a view as far as the types of its columns. The rest can depend on the query around it, such as on its time range.
pub(crate) async fn plan_view(
    home: &Home,
    name: &str,
    (since, view): &(Sequence, StoredView),
    session: &Arc<Session>,
) -> Result<LogicalPlan> {
    analyse(Resolver::new(session).view(home, name, view, Some(*since)).await?.plan, session)
}

/// Plans a query of one table that has only a name and columns. Gives the plan as it was written, and as it would run.
pub(crate) fn plan_over(
    parsed: &Parsed,
    (name, columns): (&str, arrow::datatypes::SchemaRef),
    session: &Arc<Session>,
) -> Result<[LogicalPlan; 2]> {
    guard::claim_for_planning(&parsed.statement)?;
    let mut names = Names::new(session);
    names.tables.insert(name.into(), Ok(provider_as_source(Arc::new(EmptyTable::new(columns)))));
    let written = first_plan(&parsed.statement, &names)?;
    Ok([written.clone(), complete(written, session, &Reached::default())?])
}

/// Checks what the SQL planner has made, and settles its types.
pub(crate) fn analyse(plan: LogicalPlan, session: &Session) -> Result<LogicalPlan> {
    let constants = session.admitted.constants;
    // `SELECT … INTO` parses as a query.
    let queries_only =
        SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
    queries_only.verify_plan(&plan).map_err(|_| read_only())?;
    guard::check_types(&plan)?;
    check_bucket_widths(&plan, constants)?;
    if crate::is_change(&session.admitted.request.sql) && reads_clock(&plan)? {
        session.reads_clock.store(true, Relaxed);
    }

    guard::claim_for_optimising(&plan)?;
    let plan = gapfill::gather(orders::drop_unseen_sorts(tolerance::apply(plan, constants)?)?)?;
    Ok(mend::analyse(plan, &session.engine.state, constants)?)
}

fn reads_clock(plan: &LogicalPlan) -> Result<bool> {
    let is_such = |part: &Expr| {
        Ok(
            matches!(part, Expr::ScalarFunction(call) if matches!(call.name(), "now" | "current_date" | "current_time")),
        )
    };
    let end = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            Ok(if expr.exists(is_such)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    })?;
    Ok(end == TreeNodeRecursion::Stop)
}

/// Analyses, mends and optimises what the SQL planner has made.
fn complete(plan: LogicalPlan, session: &Arc<Session>, reached: &Reached) -> Result<LogicalPlan> {
    let (constants, rollups) = (session.admitted.constants, &reached.rollups);
    let plan = ragged::fit(analyse(plan, session)?, rollups, constants)?;
    let plan = mend::regroup(gapfill::rewrite(plan, constants)?)?;
    let plan = courses::rewrite(plan, constants, !rollups.is_empty())?;
    once::finished(plan, &reached.named, &|plan| finish(plan, session, rollups))
}

/// Optimises a plan, and has the owners compute what they can of it.
fn finish(plan: LogicalPlan, session: &Arc<Session>, rollups: &Rollups) -> Result<LogicalPlan> {
    let constants = session.admitted.constants;
    let plan = null_safe::add_keys(optimize::optimize(plan, &session.engine.state, constants.now)?)?;
    let plan = scans::rewrite(matches::each_key_once(plan)?, session.must_spill.load(Relaxed))?;
    for fetch in if rollups.is_empty() { Vec::new() } else { scans::of_rollups(&plan) } {
        let read = fetch.scan.rollup.and_then(|id| rollups.get(&(fetch.table.database, id)));
        read.map_or(Ok(()), |rollup| check_exact(&fetch.scan, rollup, constants.now))?;
    }
    let memory = session.engine.limits.working_bytes();
    // The state of a part goes to another node, where a place in this one's file would mean nothing.
    let disk = || match session.admitted.is_part.load(Relaxed) {
        true => Spills::default().disk(),
        false => session.runtime().disk_manager.clone(),
    };
    let overflow = LazyCell::new(|| Arc::new(mend::Overflow::new(disk(), memory)));
    Ok(guard::guard_joins(guard::guard_windows(mend::finish(plan, &|| overflow.clone())?)?)?)
}

/// It is made once more for each subquery that has a [`Misread`].
fn first_plan(statement: &Statement, names: &Names) -> Result<LogicalPlan, DataFusionError> {
    let mut statement = Cow::Borrowed(statement);
    loop {
        let planned = SqlToRel::new(names).sql_statement_to_plan(Statement::clone(&statement));
        let Some(DataFusionError::External(cause)) = planned.as_ref().err().map(DataFusionError::find_root)
        else {
            return planned;
        };
        if !cause.downcast_ref::<Misread>().is_some_and(|names| names.mend(statement.to_mut())) {
            return planned;
        }
        guard::check()?;
    }
}

/// Readies a plan for running.
pub(crate) async fn physical(
    plan: LogicalPlan,
    parsed: &Arc<Parsed>,
    session: &Arc<Session>,
) -> Result<Physical> {
    let (room, mut tables) = (Arc::<Room>::default(), Vec::new());
    let ready = async |plan: LogicalPlan, once| {
        // Parts are cut by the raw rows, at any time.
        let stays_whole = session.route == Route::Unassisted || !scans::of_rollups(&plan).is_empty();
        let plan = if stays_whole { plan } else { parts::divide(plan, once, parsed, session).await? };
        Result::<_>::Ok(Physical::new(&plan, room.clone(), session).await?)
    };
    let steps = once::all_in(&plan)?;
    for step in &steps {
        let physical = ready(step.plan.clone(), Some(step.number)).await?;
        tables.extend(step.physical.get_or_init(|| physical).tables.iter().cloned());
    }
    let mut whole = ready(plan, None).await?;
    whole.tables.extend(tables);
    whole.once = steps;
    Ok(whole)
}

/// Grafana sends a width of zero when zoomed far in. DataFusion objects only once there is a row to bin.
fn check_bucket_widths(plan: &LogicalPlan, constants: Constants) -> Result<()> {
    let check = |expr: &Expr| {
        if let Expr::ScalarFunction(call) = expr
            && matches!(call.name(), "date_bin" | "date_bin_wallclock")
            && let Some(width) = call.args.first().and_then(|width| constants.interval(width))
        {
            Buckets::new(&width, 0, None)?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|plan| plan.apply_expressions(|expr| expr.apply(check)))?;
    Ok(())
}
