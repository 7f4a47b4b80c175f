//! Where DataFusion's answer is wrong, or it refuses what users expect, the plan is rewritten here.
//!
//! A plan passes several times: [`analyse`] wraps DataFusion's type coercion, and [`finish`] comes after push-down,
//! because what it adds would hide the forms that push-down looks for. Each rewrite keeps the names of the columns.
//! `parse` mends what can be told from the syntax alone.

mod abbreviations;
mod arrays;
mod bound;
mod comparisons;
mod correlated;
mod dates;
mod decimals;
mod defaults;
mod distant;
mod elsewhere;
mod ends;
mod epochs;
mod fractions;
mod integers;
mod intervals;
mod kernel;
mod lineage;
mod local;
mod long_numbers;
mod mean;
mod meetings;
mod members;
mod moving;
mod namesakes;
mod nulls;
mod numbers;
mod one_row;
mod operators;
mod patterns;
mod percentile;
mod retype;
mod rounding;
mod sets;
mod sliding;
mod subqueries;
mod text;
mod times;
mod units;
mod unsigned;
mod using;
mod values;
mod windows;
mod zones;

use std::sync::Arc;

pub(crate) use abbreviations::instant_of;
use arrow::datatypes::DataType;
pub(crate) use comparisons::{as_key, comparable};
pub(crate) use correlated::narrow_joins;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, Window};
pub use distant::{endless, finite};
pub(crate) use elsewhere::{Elsewhere, of_picked as elsewhere};
pub(crate) use integers::{CHECKED_PRODUCT, divisions};
pub(crate) use intervals::parse as parse_interval;
pub(crate) use kernel::kernel;
pub(crate) use local::{instant_field, of_series};
pub(crate) use long_numbers::spell as spell_long_number;
pub(crate) use namesakes::tell_apart as tell_namesakes_apart;
pub(crate) use numbers::BareNumeric;
pub(crate) use one_row::subquery_of;
pub(crate) use operators::Operators;
pub(crate) use percentile::{Overflow, estimate, estimated};
pub(crate) use sets::{columns_of, is_set_operation};
pub(crate) use sliding::Wrapped;
pub(crate) use times::is_epoch;
pub(crate) use using::{FILTERED, MERGED_KEYS, UsingJoins};
pub(crate) use zones::{buckets_of_unit, is_by_the_clock, keeps_order, reads_clock};

use self::bound::Bound;
use self::defaults::Quotes;
use crate::guard::{guard_constant_match, guard_match};
use crate::push::Constants;

/// Gives the expression that replaces one node of a tree, if it needs mending. Its children have had their turn.
type Rule = fn(&Expr, &DFSchema) -> Result<Option<Expr>>;
type AnyRule<'a> = dyn Fn(&Expr, &DFSchema) -> Result<Option<Expr>> + 'a;

/// For types as they were written. These may change an expression's type.
const BEFORE_COERCION: &[Rule] = &[
    abbreviations::as_offsets,
    nulls::folded,
    nulls::of_rows,
    operators::quoted_booleans,
    long_numbers::exact,
    defaults::exact_ifnull,
    unsigned::difference,
    intervals::quoted_width,
    times::negative_interval,
    times::date_plus_hours,
    times::finer_unit,
    times::seconds_of_span,
    times::text_in_utc,
    times::written_zone_cast,
    zones::local_origin,
    epochs::as_buckets,
    percentile::of_short_floats,
    windows::frame_units,
    windows::frame_bounds,
    windows::unsigned_range,
    correlated::having_as_case,
];
const AFTER_COERCION: &[Rule] = &[
    integers::checked,
    arrays::from_text,
    abbreviations::in_values,
    decimals::from_float,
    numbers::by_its_text,
    rounding::by_shown_digits,
    patterns::with_every_field,
    intervals::from_text,
    intervals::picked,
    intervals::in_lists,
    comparisons::of_intervals,
    text::regex_with_backslash,
    text::negative_padding,
    times::written_date,
    times::same_instant,
    times::fractional_seconds,
    zones::by_the_clock,
    zones::truncated,
    zones::frame_on_the_clock,
    distant::on_the_calendar,
    times::nearest_epoch,
];
const AFTER_PUSH_DOWN: &[Rule] = &[
    ends::as_first_value,
    percentile::by_sketch,
    comparisons::of_floats,
    rounding::by_vectors,
    sliding::without_subtraction,
    guard_match,
];

/// Takes a plan from the SQL planner to one whose types all fit.
pub(crate) fn analyse(plan: LogicalPlan, state: &SessionState, constants: Constants) -> Result<LogicalPlan> {
    let plan = defaults::with_most_unquoted(|quotes| coerce(plan.clone(), state, constants, quotes))?;
    let mend = |node| {
        times::parts_of_durations(node)?
            .transform_data(|node| apply(node, AFTER_COERCION))?
            .transform_data(retype::computed_keys)?
            .transform_data(retype::values)?
            .transform_data(correlated::compare_columns)?
            .transform_data(|node| comparisons::keys(node, comparisons::is_interval))
    };
    Ok(each_node(plan, &mend)?.data)
}

fn coerce(
    plan: LogicalPlan,
    state: &SessionState,
    constants: Constants,
    quotes: &Quotes,
) -> Result<LogicalPlan> {
    let plan = upwards(plan, &mut defaults::keep_labels)?.data;
    let plan =
        upwards(plan, &mut |node| one_row::out_of_on(node)?.transform_data(values::lift_subqueries))?.data;
    let unquote = |expr: &Expr, schema: &DFSchema| quotes.in_expr(expr, schema);
    let rules: Vec<&AnyRule> =
        [&unquote as &AnyRule].into_iter().chain(BEFORE_COERCION.iter().map(|rule| rule as _)).collect();
    let (bound, outer) = (Bound::in_plan(&plan)?, local::Outer::of(&plan)?);
    let as_written = |node| match &bound {
        Some(bound) => bound.in_node(node, |node, own| apply(node, &[&[own], &rules[..]].concat())),
        None => apply(node, &rules),
    };
    let plan = each_node(plan, &|node| {
        using::unmark(node)?
            .transform_data(|node| retype::outer_references(node, &[]))?
            .transform_data(|node| quotes.in_union(node))?
            .transform_data(|node| match &bound {
                Some(bound) => bound.between_inputs(node),
                None => Ok(Transformed::no(node)),
            })?
            .transform_data(namesakes::in_union)?
            .transform_data(retype::union)?
            .transform_data(one_row::in_join)?
            .transform_data(as_written)?
            .transform_data(retype::values)?
            .transform_data(one_row::in_node)?
            .transform_data(|node| {
                apply(node, &[|expr: &Expr, schema: &DFSchema| distant::bound(expr, schema, constants)])
            })?
            .transform_data(|node| local::in_node(node, &outer))?
            .transform_data(units::count_own_unit)?
            .transform_data(unsigned::as_integers)?
            .transform_data(unsigned::in_subqueries)?
            .transform_data(sets::count_copies)?
            .transform_data(subqueries::first_row_as_join)?
            .transform_data(subqueries::first_row_of_lateral)?
            .transform_data(windows::computed_default)
    })?;
    crate::general::deep::analyse(numbers::settle(plan.data, constants)?, state)
}

/// Comes after gap filling, which looks for groups and aggregates as they were written.
pub(crate) fn regroup(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(each_node(plan, &intervals::in_groups)?.data)
}

/// For one node, each time before the optimiser folds its constants, which it compares by their bits.
pub(crate) fn before_folding(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    apply(node, &[comparisons::of_constant_floats as Rule, guard_constant_match])
}

/// The last step before a plan is made physical.
pub(crate) fn finish(plan: LogicalPlan, overflow: &dyn Fn() -> Arc<Overflow>) -> Result<LogicalPlan> {
    // By itself, since it puts a projection in the place of the node that the others are for.
    let plan = upwards(plan, &mut integers::exact_sums)?.data;
    let mend = |node| {
        apply(node, AFTER_PUSH_DOWN)?
            .transform_data(|node| {
                apply(node, &[|expr: &Expr, schema: &DFSchema| percentile::exact(expr, schema, overflow)])
            })?
            .transform_data(|node| comparisons::keys(node, DataType::is_floating))
    };
    Ok(upwards(plan, &mut { mend })?.data)
}

/// For a finished plan whose rows can all be held at once.
pub(crate) fn over_whole_partitions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mend = &mut |node| match node {
        LogicalPlan::Window(_) => apply(node, &[moving::as_one_loop as Rule]),
        _ => Ok(Transformed::no(node)),
    };
    Ok(upwards(plan, mend)?.data)
}

/// As [`analyse`], for an expression without columns.
pub(crate) fn constant(expr: Expr, coerce: impl Fn(Expr) -> Result<Expr>) -> Result<Expr> {
    let mend = |expr, rules: &[Rule]| in_expr(expr, &DFSchema::empty(), rules).map(|mended| mended.data);
    let asked = lineage::Lineage::new(unsigned::ASKED, &[]);
    let whole = |expr: &Expr, schema: &DFSchema| unsigned::in_expr(expr, schema, &asked);
    let written = in_expr(
        mend(
            expr,
            &[
                &[bound::in_constant as Rule, defaults::quoted_numbers],
                BEFORE_COERCION,
                &[local::in_constant],
            ]
            .concat(),
        )?,
        &DFSchema::empty(),
        &[whole],
    )?
    .data;
    let in_days: Rule = |expr, schema| {
        times::parts_of_duration(expr, schema, &lineage::Lineage::new(times::OF_DURATION, &[]))
    };
    let coerced = mend(coerce(mend(written, numbers::RULES)?)?, &[in_days])?;
    mend(mend(coerced, AFTER_COERCION)?, &[comparisons::of_constant_floats, guard_match])
}

/// Rewrites each node, from the leaves up and into subqueries. The walk is large, so it is compiled only here.
pub(crate) fn upwards(
    plan: LogicalPlan,
    rewrite: &mut dyn FnMut(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up_with_subqueries(rewrite)
}

/// As [`upwards`], and carries changes of type along.
fn each_node(
    plan: LogicalPlan,
    rewrite: &dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let mut has_changed = false;
    upwards(plan, &mut |node| {
        let node = rewrite(node)?;
        has_changed |= node.transformed;
        if has_changed { node.map_data(LogicalPlan::recompute_schema) } else { Ok(node) }
    })
}

/// Applies `rules` to the expressions of one node.
fn apply(
    node: LogicalPlan,
    rules: &[impl Fn(&Expr, &DFSchema) -> Result<Option<Expr>>],
) -> Result<Transformed<LogicalPlan>> {
    let schema = input_schema(&node);
    let names = NamePreserver::new(&node);
    let keep_name = |expr: Expr| {
        if let Expr::Column(_) = expr {
            return Ok(Transformed::no(expr));
        }
        let name = names.save(&expr);
        Ok(in_expr(expr, &schema, rules)?.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(keep_name),
        _ => keep_name(expr),
    })
}

fn input_schema(node: &LogicalPlan) -> Arc<DFSchema> {
    match node.inputs()[..] {
        [input] => input.schema().clone(),
        ref inputs => Arc::new(merge_schema(inputs)),
    }
}

fn in_expr(
    expr: Expr,
    schema: &DFSchema,
    rules: &[impl Fn(&Expr, &DFSchema) -> Result<Option<Expr>>],
) -> Result<Transformed<Expr>> {
    expr.transform_up(|expr| {
        let mut mended = Transformed::no(expr);
        for rule in rules {
            if let Some(better) = rule(&mended.data, schema)? {
                mended = Transformed::yes(better);
            }
        }
        Ok(mended)
    })
}

/// `Null` for an expression that is at fault, which DataFusion will report.
fn type_of(expr: &Expr, schema: &DFSchema) -> DataType {
    expr.get_type(schema).unwrap_or(DataType::Null)
}

pub(crate) fn unaliased(expr: &Expr) -> &Expr {
    match expr {
        Expr::Alias(alias) => unaliased(&alias.expr),
        other => other,
    }
}

/// The calls that an aggregate or a window is to make, of which [`Self::add`] gives the columns.
struct Calls(Vec<Expr>, DFSchemaRef);

impl Calls {
    fn add(&mut self, call: Expr) -> Expr {
        // An earlier pass may have named some.
        let mut names = (self.0.len()..).map(|number| format!("__call_{number}"));
        let is_taken = |name: &String| {
            self.1.has_column_with_unqualified_name(name)
                || self.0.iter().any(|it| matches!(it, Expr::Alias(it) if it.name == *name))
        };
        let name = names.find(|name| !is_taken(name)).expect("numbers do not end");
        self.0.push(call.alias(&name));
        Expr::Column(Column::new_unqualified(name))
    }
}

/// Has an aggregate or a window make other calls, and computes its columns from theirs. `replace` gives the
/// expression that stands for a call, if it has added others in its place.
fn replace_calls(
    node: LogicalPlan,
    replace: impl Fn(&Expr, &DFSchema, &mut Calls) -> Option<Expr>,
) -> Result<Transformed<LogicalPlan>> {
    let (input, old) = match &node {
        LogicalPlan::Aggregate(aggregate) => (&aggregate.input, &aggregate.aggr_expr),
        LogicalPlan::Window(window) => (&window.input, &window.window_expr),
        _ => return Ok(Transformed::no(node)),
    };
    let mut calls = Calls(Vec::new(), node.schema().clone());
    let mut replace = |call: &Expr| {
        let replacement = replace(unaliased(call), input.schema(), &mut calls);
        calls.0.extend(replacement.is_none().then(|| call.clone()));
        replacement
    };
    let replacements: Vec<_> = old.iter().map(&mut replace).collect();
    if replacements.iter().all(Option::is_none) {
        return Ok(Transformed::no(node));
    }
    let mut outputs: Vec<_> = node.schema().columns().into_iter().map(Expr::Column).collect();
    let first = outputs.len() - old.len();
    for (index, replacement) in (first..).zip(replacements) {
        let (table, field) = node.schema().qualified_field(index);
        if let Some(value) = replacement {
            outputs[index] = value.alias_qualified(table.cloned(), field.name());
        }
    }
    let below = match &node {
        LogicalPlan::Aggregate(Aggregate { group_expr, .. }) => {
            LogicalPlan::Aggregate(Aggregate::try_new(input.clone(), group_expr.clone(), calls.0)?)
        }
        _ => LogicalPlan::Window(Window::try_new(calls.0, input.clone())?),
    };
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(outputs, Arc::new(below))?)))
}

/// The name and the arguments of a call of an aggregate, over groups or over a window.
fn aggregate_call(call: &Expr) -> Option<(&str, &[Expr])> {
    match call {
        Expr::AggregateFunction(call) => Some((call.func.name(), &call.params.args)),
        Expr::WindowFunction(call) => Some((call.fun.name(), &call.params.args)),
        _ => None,
    }
}

/// The same call with other arguments.
fn with_arguments(call: &Expr, arguments: Vec<Expr>) -> Expr {
    let mut call = call.clone();
    match &mut call {
        Expr::AggregateFunction(call) => call.params.args = arguments,
        Expr::WindowFunction(call) => call.params.args = arguments,
        Expr::ScalarFunction(call) => call.args = arguments,
        _ => {}
    }
    call
}
