//! Types that the planner has noted down, and that coercion or a rewrite further down makes out of date.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, Result};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::expr_rewriter::coerce_plan_expr_for_schema;
use datafusion::logical_expr::{
    EmptyRelation, Expr, Join, LogicalPlan, LogicalPlanBuilder, Projection, RecursiveQuery, TableScan, Union,
    cast,
};
use datafusion::optimizer::analyzer::type_coercion::coerce_union_schema;

use super::unsigned::{as_integers, is_marked, marked_fields};
use super::{AnyRule, Rule, apply, decimals, each_node, input_schema, meetings, type_of, unaliased};
use crate::numeric::NUMERIC;

/// Until coercion, a union claims the types of its first branch.
pub(super) fn union(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(Union { inputs, schema }) = &node else { return Ok(Transformed::no(node)) };
    // The first branch may have two columns of one name, which only the union's own names tell apart.
    let with_types_of = |other: &DFSchema| {
        let fields = schema.iter().zip(other.fields()).map(|((table, field), other)| {
            (table.cloned(), Arc::new((**field).clone().with_data_type(other.data_type().clone())))
        });
        DFSchema::new_with_metadata(fields.collect(), schema.metadata().clone())
    };
    let first = EmptyRelation { produce_one_row: false, schema: with_types_of(inputs[0].schema())?.into() };
    let branches = [&[Arc::new(LogicalPlan::EmptyRelation(first))], &inputs[1..]].concat();
    let exact = with_types_of(&coerce_union_schema(&branches)?)?;
    if exact.fields() == schema.fields() {
        return Ok(Transformed::no(node));
    }
    Ok(Transformed::yes(LogicalPlan::Union(Union { inputs: inputs.clone(), schema: Arc::new(exact) })))
}

/// The keys of `USING` must be columns or their casts, and a rewrite may have put a call around one.
pub(super) fn computed_keys(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Join(join @ Join { join_constraint: JoinConstraint::Using, .. }) = &mut node
        && join.on.iter().flat_map(|it| [&it.0, &it.1]).any(|key| key.get_as_join_column().is_none())
    {
        join.join_constraint = JoinConstraint::On;
        return Ok(Transformed::yes(node));
    }
    Ok(Transformed::no(node))
}

/// The planner has cast each cell of `VALUES` to the type of its column. `parse` has put the query's own casts to a
/// decimal inside a function, which tells them from those.
pub(super) fn values(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Values(table) = &node else { return Ok(Transformed::no(node)) };
    let (fields, nothing) = (table.schema.fields(), DFSchema::empty());
    let is_settled = |(cell, field): (&Expr, &FieldRef)| {
        !field.data_type().is_decimal() && type_of(cell, &nothing) == *field.data_type()
    };
    if table.values.iter().all(|row| row.iter().zip(fields).all(is_settled)) {
        return Ok(Transformed::no(node));
    }
    // A rule that has changed a cell has put its former name around it.
    let as_written = |cell: &Expr| match unaliased(cell) {
        Expr::Cast(it) if it.field.data_type().is_decimal() && type_of(&it.expr, &nothing).is_numeric() => {
            (*it.expr).clone()
        }
        _ => cell.clone(),
    };
    let mut rows: Vec<Vec<_>> = table.values.iter().map(|row| row.iter().map(as_written).collect()).collect();
    meetings::in_rows(&mut rows, &mut decimals::meet);
    LogicalPlanBuilder::values(rows)?.build().map(Transformed::yes)
}

/// A subquery holds the types of the outer columns that it uses, and a recursive one those of its own first rows. What is
/// told of new ones has `rules` applied again.
pub(super) fn outer_references(node: LogicalPlan, rules: &[Rule]) -> Result<Transformed<LogicalPlan>> {
    let outer = input_schema(&node);
    node.map_subqueries(|subquery| tell(subquery, &outer, rules))?.transform_data(|node| match node {
        LogicalPlan::Join(mut join) => {
            let right = tell_laterals(Arc::unwrap_or_clone(join.right), join.left.schema(), rules)?;
            join.right = Arc::new(right.data);
            Ok(Transformed::new_transformed(LogicalPlan::Join(join), right.transformed))
        }
        LogicalPlan::RecursiveQuery(query) => recursive(query, rules),
        _ => Ok(Transformed::no(node)),
    })
}

fn tell(subquery: LogicalPlan, outer: &DFSchema, rules: &[Rule]) -> Result<Transformed<LogicalPlan>> {
    let current = |expr: &Expr, _: &DFSchema| {
        let Expr::OuterReferenceColumn(noted, column) = expr else { return Ok(None) };
        let field = outer
            .maybe_index_of_column(column)
            .map(|index| outer.field(index))
            .filter(|it| it.data_type() != noted.data_type());
        Ok(field.map(|field| Expr::OuterReferenceColumn(field.clone(), column.clone())))
    };
    let all = Vec::from_iter([&current as &AnyRule].into_iter().chain(rules.iter().map(|rule| rule as _)));
    pass_on(each_node(subquery, &|node| apply(node, &all))?, rules)
}

/// `side` is the right of a join, and `outer` the columns to its left.
fn tell_laterals(side: LogicalPlan, outer: &DFSchema, rules: &[Rule]) -> Result<Transformed<LogicalPlan>> {
    match side {
        LogicalPlan::Subquery(_) => tell(side, outer, rules),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Join(_) => {
            pass_on(side.map_children(|below| tell_laterals(below, outer, rules))?, rules)
        }
        _ => Ok(Transformed::no(side)),
    }
}

/// What has changed within a plan may outdate its own unions and subqueries, whose nearest outer column counts.
fn pass_on(plan: Transformed<LogicalPlan>, rules: &[Rule]) -> Result<Transformed<LogicalPlan>> {
    if !plan.transformed {
        return Ok(plan);
    }
    let renew = |node| Ok(Transformed::yes(outer_references(node, rules)?.transform_data(union)?.data));
    each_node(plan.data, &renew)
}

/// The rows that a recursive query reads back, and those that it adds, have the types of its first rows.
fn recursive(query: RecursiveQuery, rules: &[Rule]) -> Result<Transformed<LogicalPlan>> {
    let first = query.static_term.schema();
    let is_outdated = |schema: &DFSchema| {
        schema.fields().iter().zip(first.fields()).any(|(noted, now)| noted.data_type() != now.data_type())
    };
    let is_own = |scan: &TableScan| {
        let table = source_as_provider(&scan.source);
        table.is_ok_and(|it| it.downcast_ref::<CteWorkTable>().is_some_and(|it| it.name() == query.name))
    };
    let reading = |step: LogicalPlan, fields: &[Field]| {
        let fields: Vec<_> = fields.iter().map(|field| field.clone().with_nullable(true)).collect();
        let differs = |scan: &TableScan| {
            let mut noted = scan.projected_schema.fields().iter().zip(&fields);
            is_outdated(&scan.projected_schema)
                || noted.any(|(noted, now)| is_marked(noted) != is_marked(now))
        };
        each_node(step, &|node| match node {
            LogicalPlan::TableScan(scan) if is_own(&scan) && differs(&scan) => {
                let table = CteWorkTable::new(&query.name, Arc::new(Schema::new(fields.clone())));
                let scan =
                    LogicalPlanBuilder::scan(scan.table_name, provider_as_source(Arc::new(table)), None)?;
                scan.build().map(Transformed::yes)
            }
            _ if rules.is_empty() => Ok(Transformed::no(node)),
            _ => apply(node, rules),
        })
    };
    let marked = marked_fields(&query.static_term);
    let step = reading((*query.recursive_term).clone(), &marked)?;
    if !step.transformed && !is_outdated(step.data.schema()) {
        return Ok(Transformed::no(LogicalPlan::RecursiveQuery(query)));
    }
    let mut step = pass_on(step, rules)?.data;
    if marked.iter().any(is_marked) {
        // The marks must not reach the rows that the step gives.
        let plain: Vec<_> = first.fields().iter().map(|field| Field::clone(field)).collect();
        step = pass_on(reading(each_node(step, &as_integers)?.data, &plain)?, rules)?.data;
    }
    // The planner let the step give fractions while it took the first rows for floats.
    let wide = first.iter().zip(step.schema().fields()).map(|((table, field), added)| {
        let is_cut = has_fractions(added.data_type()) && !has_fractions(field.data_type());
        let kind = if is_cut { DataType::Float64 } else { field.data_type().clone() };
        (table.cloned(), Arc::new((**field).clone().with_data_type(kind)))
    });
    let wide = DFSchema::new_with_metadata(wide.collect(), first.metadata().clone())?;
    if is_outdated(&wide) {
        let static_term = Arc::new(coerce_plan_expr_for_schema((*query.static_term).clone(), &wide)?);
        return recursive(RecursiveQuery { static_term, ..query }, rules);
    }
    let step = Arc::new(coerce_plan_expr_for_schema(without_noted_casts(step, first)?, first)?);
    let query = RecursiveQuery::try_new(query.name, query.static_term, step, query.is_distinct)?;
    Ok(Transformed::yes(LogicalPlan::RecursiveQuery(query)))
}

/// The planner has cast what `step` gives to the places that it took a quotient among the `first` rows to have.
fn without_noted_casts(step: LogicalPlan, first: &DFSchema) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(select) = &step else { return Ok(step) };
    let each = |(index, value): (usize, &Expr)| match unaliased(value) {
        Expr::Cast(it) if *first.field(index).data_type() == NUMERIC && it.field.data_type().is_decimal() => {
            let (table, field) = select.schema.qualified_field(index);
            cast((*it.expr).clone(), NUMERIC).alias_qualified(table.cloned(), field.name())
        }
        _ => value.clone(),
    };
    let values = select.expr.iter().enumerate().map(each).collect();
    Projection::try_new(values, select.input.clone()).map(LogicalPlan::Projection)
}

fn has_fractions(kind: &DataType) -> bool {
    kind.is_floating() || matches!(kind, DataType::Decimal128(_, 1..) | DataType::Decimal256(_, 1..))
}
