//! The places where values meet and must get one type. [`super::dates`], [`super::local`] and [`super::decimals`] each
//! have a rule for that.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, JoinConstraint, Result, ScalarValue};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};

use super::comparisons::compares;
use super::sets::columns_of;
use super::{type_of, unaliased};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// The first is tested against the others.
    Compared,
    /// Any of them may be passed on.
    Chosen,
}

/// One of the values that meet.
pub(super) struct Operand<'e> {
    pub value: &'e mut Expr,
    /// As it came to the meeting.
    pub kind: DataType,
    /// The plan whose columns it names, if that is one side of the meeting.
    pub side: Option<&'e LogicalPlan>,
}

impl<'e> Operand<'e> {
    pub fn new(value: &'e mut Expr, schema: &DFSchema) -> Self {
        Self { kind: type_of(value, schema), value, side: None }
    }

    fn of_side(value: &'e mut Expr, side: &'e LogicalPlan) -> Self {
        Self { side: Some(side), ..Self::new(value, side.schema()) }
    }

    pub fn wrap(&mut self, around: impl FnOnce(Expr) -> Expr) {
        *self.value = around(std::mem::take(self.value));
    }

    /// The literal that it is, or that its side selects.
    pub fn constant(&self) -> Option<&ScalarValue> {
        match (&*self.value, self.side) {
            (Expr::Column(column), Some(LogicalPlan::Projection(select))) => {
                unaliased(&select.expr[select.schema.maybe_index_of_column(column)?]).as_literal()
            }
            (value, _) => value.as_literal(),
        }
    }
}

/// Says whether it has changed any of them.
pub(super) type Rule<'r> = &'r mut dyn FnMut(Purpose, Vec<Operand>) -> bool;

/// From which on the arguments of a function meet, if they do.
pub(super) fn first_choice(function: &str) -> Option<usize> {
    match function {
        "coalesce" | "nvl" | "nullif" | "greatest" | "least" | "make_array" => Some(0),
        "nvl2" => Some(1),
        _ => None,
    }
}

/// `expr`, if `meet` has changed its operands.
pub(super) fn in_expr(expr: &Expr, schema: &DFSchema, meet: Rule) -> Result<Option<Expr>> {
    use Purpose::{Chosen, Compared};
    let applies = match expr {
        Expr::BinaryExpr(it) => compares(it.op),
        Expr::ScalarFunction(call) => first_choice(call.name()).is_some(),
        Expr::InSubquery(_) | Expr::SetComparison(_) => true,
        _ => matches!(expr, Expr::Between(_) | Expr::InList(_) | Expr::Case(_)),
    };
    let Some(mut expr) = applies.then(|| expr.clone()) else { return Ok(None) };
    let of = |value| Operand::new(value, schema);
    let has_changed = match &mut expr {
        Expr::BinaryExpr(it) => meet(Compared, [&mut *it.left, &mut it.right].map(of).into()),
        Expr::Between(it) => meet(Compared, [&mut *it.expr, &mut it.low, &mut it.high].map(of).into()),
        Expr::InList(it) => meet(Compared, [&mut *it.expr].into_iter().chain(&mut it.list).map(of).collect()),
        Expr::ScalarFunction(call) => {
            let first = first_choice(call.name()).unwrap_or(0);
            meet(Chosen, call.args.iter_mut().skip(first).map(of).collect())
        }
        Expr::Case(case) => {
            let (tests, mut values): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            values.extend(case.else_expr.as_deref_mut());
            let tests =
                case.expr.as_deref_mut().map(|value| [value].into_iter().chain(tests).map(of).collect());
            tests.is_some_and(|tests| meet(Compared, tests))
                | meet(Chosen, values.into_iter().map(of).collect())
        }
        Expr::InSubquery(InSubquery { expr: value, subquery, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery, .. }) => {
            let rows = subquery.subquery.clone();
            let mut columns = columns_of(&rows);
            // Two rows meet value by value.
            let values = match (&mut **value, columns.len()) {
                (only, 1) => std::slice::from_mut(only),
                (Expr::ScalarFunction(row), width) if row.name() == "struct" && row.args.len() == width => {
                    &mut row.args[..]
                }
                _ => return Ok(None),
            };
            let has_changed = values.iter_mut().zip(&mut columns).fold(false, |so_far, (value, column)| {
                so_far | meet(Compared, vec![Operand::new(value, schema), Operand::of_side(column, &rows)])
            });
            if columns.iter().any(|it| !matches!(it, Expr::Column(_))) {
                let named = (0..).zip(columns).map(|(at, it)| it.alias(format!("__read_{at}")));
                subquery.subquery = Arc::new(LogicalPlanBuilder::new_from_arc(rows).project(named)?.build()?);
            }
            has_changed
        }
        _ => false,
    };
    Ok(has_changed.then_some(expr))
}

/// The columns of a union, and the keys of a join, which `INTERSECT` and `EXCEPT` have too.
pub(super) fn between_inputs(mut node: LogicalPlan, meet: Rule) -> Result<Transformed<LogicalPlan>> {
    let mut in_keys = |keys: Vec<[&mut Expr; 2]>, [left, right]: [&LogicalPlan; 2]| {
        keys.into_iter().fold(false, |so_far, [one, other]| {
            so_far
                | meet(Purpose::Compared, vec![Operand::of_side(one, left), Operand::of_side(other, right)])
        })
    };
    let has_changed = match &mut node {
        LogicalPlan::Join(join) => {
            let keys = join.on.iter_mut().map(|(left, right)| [left, right]);
            let has_changed = in_keys(keys.collect(), [&join.left, &join.right]);
            if has_changed {
                // The keys of `USING` must be plain columns.
                join.join_constraint = JoinConstraint::On;
            }
            has_changed
        }
        LogicalPlan::AsOfJoin(join) => {
            let keys = join.on.iter_mut().map(|(left, right)| [left, right]);
            let has_changed = in_keys(keys.collect(), [&join.left, &join.right]);
            if has_changed {
                join.join_constraint = JoinConstraint::On;
            }
            let nearest = &mut *join.match_condition;
            has_changed | in_keys(vec![[&mut nearest.left, &mut nearest.right]], [&join.left, &join.right])
        }
        LogicalPlan::Union(union) => in_branches(&mut union.inputs, meet)?,
        _ => false,
    };
    Ok(Transformed::new_transformed(node, has_changed))
}

fn in_branches(branches: &mut [Arc<LogicalPlan>], meet: Rule) -> Result<bool> {
    let mut outputs: Vec<_> = branches.iter().map(|branch| columns_of(branch)).collect();
    for at in 0..outputs.iter().map(Vec::len).min().unwrap_or(0) {
        let values = outputs.iter_mut().zip(&*branches);
        meet(Purpose::Chosen, values.map(|(all, branch)| Operand::of_side(&mut all[at], branch)).collect());
    }
    let mut has_changed = false;
    for (branch, values) in branches.iter_mut().zip(outputs) {
        if values.iter().any(|value| !matches!(value, Expr::Column(_))) {
            let named = values.into_iter().zip(branch.schema().iter());
            let named =
                named.map(|(value, (table, field))| value.alias_qualified(table.cloned(), field.name()));
            let read = Projection::try_new(named.collect(), branch.clone())?;
            (*branch, has_changed) = (LogicalPlan::Projection(read).into(), true);
        }
    }
    Ok(has_changed)
}

/// The columns of `VALUES`.
pub(super) fn in_rows(rows: &mut [Vec<Expr>], meet: Rule) {
    let nothing = DFSchema::empty();
    for at in 0..rows.first().map_or(0, Vec::len) {
        meet(Purpose::Chosen, rows.iter_mut().map(|row| Operand::new(&mut row[at], &nothing)).collect());
    }
}
