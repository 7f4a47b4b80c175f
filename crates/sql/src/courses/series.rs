//! The series that a group's points are of. Two that overlap in time may be two devices, between which a course would jump.
//!
//! Nothing tells those from one device whose tag changes back and forth, so both are refused. A `DISTINCT` or a `GROUP BY` that
//! leaves a tag out makes one series of those that differ in it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue, exec_err};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, Projection, Union, lit};
use windlass_scan::TimeRange;

use super::Course;
use super::node::Side;
use super::trace::{Key, Rows, beneath, columns_of};
use crate::general::with_every_tag;
use crate::mend::{self, unaliased};

/// Begins the names of the added columns. By itself it is the one that has the name of a table.
const NAMING: &str = "__series ";

/// The plan of `rows` with the columns that tell a group's series apart, and those. `devices` are the group's keys, and
/// `values` what is followed.
pub(super) fn named(rows: &Rows, devices: &[Expr], values: &[Expr]) -> Result<(LogicalPlan, Vec<Expr>)> {
    let known = Vec::from_iter(devices.iter().map(|it| unaliased(it).clone()));
    let (plan, names) = widened(rows, &known, values, false)?;
    let columns = names.iter().map(|name| column(&plan, name)).collect::<Result<Vec<_>>>()?;
    Ok((if columns.is_empty() { rows.plan.clone() } else { plan }, columns))
}

fn column(plan: &LogicalPlan, name: &str) -> Result<Expr> {
    Ok(Expr::Column(plan.schema().qualified_field_with_unqualified_name(name)?.into()))
}

/// Gives the names of the columns that it adds.
fn widened(
    rows: &Rows,
    known: &[Expr],
    values: &[Expr],
    is_branch: bool,
) -> Result<(LogicalPlan, BTreeSet<String>)> {
    use LogicalPlan::{AsOfJoin, Filter, Join, Limit, Sort, SubqueryAlias, Unnest, Window};
    let plan = rows.plan;
    let of_input = |below: &Rows, is_branch| {
        let lowered = |it: &Expr| beneath(it, plan, below.plan);
        let values = Vec::from_iter(values.iter().flat_map(columns_of).filter_map(|it| lowered(&it)));
        widened(below, &Vec::from_iter(known.iter().filter_map(lowered)), &values, is_branch)
    };
    let inputs = Vec::from_iter(plan.inputs().into_iter().filter_map(|input| rows.within(input)));
    // Where both sides of a join have the time, the points are of the one that has the value.
    let has_value =
        |it: &&Rows| values.iter().flat_map(columns_of).any(|value| beneath(&value, plan, it.plan).is_some());
    match (plan, inputs.iter().find(has_value).or(inputs.first())) {
        (LogicalPlan::Union(union), _) if inputs.len() == union.inputs.len() => {
            united(union, inputs.iter().map(|below| of_input(below, true)).collect::<Result<_>>()?)
        }
        (LogicalPlan::Projection(select), Some(below)) => {
            let (input, names) = of_input(below, is_branch)?;
            let added = names.iter().map(|name| Ok(column(&input, name)?.alias(name)));
            let all = select.expr.iter().cloned().map(Ok).chain(added).collect::<Result<_>>()?;
            Ok((LogicalPlan::Projection(Projection::try_new(all, input.into())?), names))
        }
        (
            Filter(_) | SubqueryAlias(_) | Join(_) | AsOfJoin(_) | Window(_) | Sort(_) | Limit(_) | Unnest(_),
            Some(below),
        ) => {
            let (wider, names) = of_input(below, is_branch)?;
            let mut inputs =
                plan.inputs().into_iter().map(|it| if std::ptr::eq(it, below.plan) { &wider } else { it });
            let swap = |_| Ok(Transformed::yes(inputs.next().expect("one for each input").clone()));
            let wider = plan.clone().map_children(swap)?.data.recompute_schema()?;
            // A semi-join may show only the other side.
            let are_shown = names.iter().all(|name| column(&wider, name).is_ok());
            Ok(if are_shown { (wider, names) } else { (plan.clone(), BTreeSet::new()) })
        }
        _ => at_source(rows, known, is_branch),
    }
}

/// For a table, whose series go by its tags, or a step that makes its own of the tags that it shows.
fn at_source(rows: &Rows, known: &[Expr], is_branch: bool) -> Result<(LogicalPlan, BTreeSet<String>)> {
    let (plan, mut added) = (rows.plan, BTreeMap::new());
    let (source, tags) = match plan {
        LogicalPlan::TableScan(scan) => {
            added.extend(is_branch.then(|| (NAMING.into(), lit(scan.table_name.table()))));
            with_every_tag(scan)?.unwrap_or_else(|| (plan.clone(), Vec::new()))
        }
        _ => {
            let texts = plan.schema().iter().filter(|it| it.1.data_type().is_string()).map(Column::from);
            (
                plan.clone(),
                texts.filter(|it| matches!(rows.classify(&Expr::Column(it.clone())), Key::Device)).collect(),
            )
        }
    };
    for tag in tags {
        let (name, tag) = (format!("{NAMING}{}", tag.name), Expr::Column(tag));
        let fixes = |test: &Expr| matches!(test, Expr::BinaryExpr(it) if it.op == Operator::Eq && *it.left == tag && it.right.as_literal().is_some());
        // Another branch may have another value of it.
        if !known.contains(&tag) && (is_branch || !rows.conditions.iter().any(fixes)) {
            added.insert(name, tag);
        }
    }
    let all =
        mend::columns_of(plan).into_iter().chain(added.iter().map(|(name, value)| value.clone().alias(name)));
    Ok((
        LogicalPlan::Projection(Projection::try_new(all.collect(), source.into())?),
        added.into_keys().collect(),
    ))
}

fn united(
    union: &Union,
    branches: Vec<(LogicalPlan, BTreeSet<String>)>,
) -> Result<(LogicalPlan, BTreeSet<String>)> {
    let names = BTreeSet::from_iter(branches.iter().flat_map(|it| it.1.clone()));
    let written =
        Vec::from_iter(union.schema.columns().into_iter().chain(names.iter().map(Column::new_unqualified)));
    let as_written = |values: Vec<Expr>, rows: LogicalPlan| {
        let named = values
            .into_iter()
            .zip(&written)
            .map(|(it, to)| it.alias_qualified(to.relation.clone(), &to.name));
        LogicalPlanBuilder::new(rows).project(named)?.build()
    };
    let alike = |((branch, _), own): ((LogicalPlan, _), &Arc<LogicalPlan>)| {
        let added = names.iter().map(|name| column(&branch, name).unwrap_or(lit(ScalarValue::Utf8(None))));
        as_written(mend::columns_of(own).into_iter().chain(added).collect(), branch).map(Arc::new)
    };
    let inputs = branches.into_iter().zip(&union.inputs).map(alike).collect::<Result<_>>()?;
    let all = LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?);
    Ok((as_written(mend::columns_of(&all), all)?, names))
}

/// Fails if two series of a group overlap. `ends` are the first and last points of each in the range, and the nearest
/// on either side of it. A series counts if it has a point in the range, or one of the times that are `reached` outside it.
pub(super) fn check(
    ends: &mut [(usize, Side, i64)],
    reached: [Option<i64>; 2],
    course: Course,
) -> Result<()> {
    ends.sort_unstable_by_key(|it| it.0);
    let counts = |own: &&[(usize, Side, i64)]| {
        own.iter().any(|it| it.1 == Side::Within || reached.contains(&Some(it.2)))
    };
    let span = |own: &[(usize, Side, i64)]| {
        own.iter().map(|it| TimeRange::at(it.2)).fold(TimeRange::EMPTY, TimeRange::union)
    };
    let mut spans = Vec::from_iter(ends.chunk_by(|one, next| one.0 == next.0).filter(counts).map(span));
    spans.sort_unstable_by_key(|it| it.min);
    if spans.is_sorted_by(|earlier, later| earlier.max < later.min) {
        return Ok(());
    }
    exec_err!(
        "{} follows one series, and a group has two that overlap in time. If they are two devices, group by more tags, and \
         sum in an outer query. If they are one device whose tag changes back and forth, leave that tag out first, as in \
         FROM (SELECT DISTINCT id, time, kwh FROM meter)",
        course.name()
    )
}
