//! The one rule for which readings end a state: those that a condition leaves out, if that names the state.
//!
//! It may stand in `WHERE`, `ON` or a `FILTER`, and name tags and other fields too. What it asks of those alone still only
//! picks devices and points, as it would in a term of its own.

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::utils::{conjunction, disjunction};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, LogicalPlan, Operator, lit, when};

use super::picks::{bare, is_closed};
use super::trace::{Key, Rows, beneath, columns_of, is_of, named_within};

/// Sorts `term` among those that end a state and those that only pick. `tied` are the columns that go by the state.
pub(super) fn sort(
    term: &Expr,
    rows: &Rows,
    tied: &[Expr],
    [ending, picking]: [&mut Vec<Expr>; 2],
) -> Result<()> {
    let names_state = columns_of(term).chain(named_within(term)).any(|it| tied.contains(&it));
    let is_of_one_reading = |column: Expr| {
        tied.contains(&column)
            || match rows.classify(&column) {
                Key::Device => true,
                Key::Field => !is_of_other_rows(&column, rows.plan),
                Key::Time(_) | Key::Unclear => false,
            }
    };
    if !names_state
        || term.contains_outer() && named_within(term).is_empty()
        || !columns_of(term).all(is_of_one_reading)
    {
        picking.push(term.clone());
    } else if !is_closed(term) {
        return left_out_unseen();
    } else {
        ending.push(term.clone());
        picking.extend(implied(term, true, tied));
    }
    Ok(())
}

pub(super) fn left_out_unseen<T>() -> Result<T> {
    plan_err!(
        "duration_in needs the points at which the value changes, so it cannot be filtered by a subquery on the field \
         that it follows: use an inner join"
    )
}

/// Whether a window gives `column`. A test against that, as for the readings at which the state changes, only thins them out.
fn is_of_other_rows(column: &Expr, plan: &LogicalPlan) -> bool {
    let below = |input: &LogicalPlan| {
        beneath(column, plan, input).is_some_and(|it| columns_of(&it).any(|it| is_of_other_rows(&it, input)))
    };
    matches!(plan, LogicalPlan::Window(window) if !is_of(column, &window.input))
        || plan.inputs().into_iter().any(below)
}

/// What must hold of the columns that are not `tied` for `test` to be `wanted`, in whatever state.
fn implied(test: &Expr, wanted: bool, tied: &[Expr]) -> Option<Expr> {
    let is_free = |part: &Expr| !columns_of(part).any(|it| tied.contains(&it));
    match test {
        _ if is_free(test) => Some(if wanted { test.clone() } else { !test.clone() }),
        Expr::Not(inner) | Expr::IsFalse(inner) if wanted || matches!(test, Expr::Not(_)) => {
            implied(inner, !wanted, tied)
        }
        Expr::IsTrue(inner) if wanted => implied(inner, true, tied),
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
            let sides = [left, right].map(|side| implied(side, wanted, tied));
            match (*op == Operator::And) == wanted {
                true => conjunction(sides.into_iter().flatten()),
                false => disjunction(sides.into_iter().collect::<Option<Vec<_>>>()?),
            }
        }
        Expr::Case(case)
            if case.expr.iter().chain(case.when_then_expr.iter().map(|it| &it.0)).all(|it| is_free(it)) =>
        {
            let of = |result: &Expr| Box::new(implied(result, wanted, tied).unwrap_or(lit(true)));
            let branches =
                case.when_then_expr.iter().map(|(test, result)| (test.clone(), of(result))).collect();
            Some(Expr::Case(Case::new(case.expr.clone(), branches, case.else_expr.as_deref().map(of))))
        }
        Expr::Case(case) => {
            let results = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
            disjunction(results.map(|it| implied(it, wanted, tied)).collect::<Option<Vec<_>>>()?)
        }
        // A long list of rows, as in `(id, state) IN (…)`.
        Expr::InList(InList { expr, list, negated }) if wanted != *negated => {
            let rows = list.iter().map(values_of).collect::<Option<Vec<_>>>()?;
            let free = values_of(expr)?.iter().enumerate().filter(|it| is_free(it.1));
            conjunction(free.filter_map(|(at, value)| {
                let listed = rows.iter().map(|row| row.get(at).filter(|it| is_text(it)).cloned());
                Some(value.clone().in_list(listed.collect::<Option<_>>()?, false))
            }))
        }
        _ => None,
    }
}

fn values_of(row: &Expr) -> Option<&[Expr]> {
    let Expr::ScalarFunction(call) = bare(row) else { return None };
    (call.name() == "struct").then_some(&call.args)
}

fn is_text(constant: &Expr) -> bool {
    constant.as_literal().is_some_and(|it| it.data_type().is_string())
}

/// `value` for the rows that pass `test`, if it might fail for the others, which a condition has kept from it as written.
pub(super) fn guarded(value: &Expr, test: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let may_fail = |part: &Expr| {
        Ok(match part {
            Expr::BinaryExpr(it) => it.op.is_numerical_operators(),
            Expr::ScalarFunction(call) => !matches!(call.name(), "nullif" | "coalesce" | "lower" | "upper"),
            Expr::Cast(it) => {
                let (from, to) = (it.expr.get_type(schema)?, it.field.data_type());
                !to.is_string() && (from.is_string() || !to.is_floating())
            }
            _ => matches!(part, Expr::Negative(_)),
        } && part.any_column_refs())
    };
    value.exists(may_fail)?.then(|| when(test.clone(), value.clone()).end()).transpose()
}
