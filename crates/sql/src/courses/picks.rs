//! Conditions that pick points so that a course would come out wrong, since it bridges the others. They are refused.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, lit};

use super::covered::is_check;
use super::grid::replaced;
use super::range::names;
use super::trace::{Key, Rows, beneath, is_of, key_of, named_within};
use crate::mend::{subquery_of, unaliased};
use crate::push::Constants;

/// How many of a query's constants are tried as a state.
const MAX_TRIED: usize = 16;

/// The tests by which `value` is NULL for some points: those of a `FILTER`, of `nullif`, and of a `CASE` that can give NULL.
pub(super) fn own_conditions(value: &Expr) -> Vec<&Expr> {
    let (mut found, is_null) = (Vec::new(), |it: &Expr| bare(it).as_literal().is_some_and(|it| it.is_null()));
    _ = value.apply(|part| {
        match part {
            Expr::Case(case)
                if case.else_expr.as_deref().is_none_or(is_null)
                    || case.when_then_expr.iter().any(|it| is_null(&it.1)) =>
            {
                found.extend(
                    case.expr.as_deref().into_iter().chain(case.when_then_expr.iter().map(|it| &*it.0)),
                );
            }
            Expr::ScalarFunction(call)
                if matches!(call.name(), "coalesce" | "nvl")
                    && call.args.last().is_some_and(|it| bare(it).as_literal().is_some() && !is_null(it)) =>
            {
                return Ok(TreeNodeRecursion::Jump);
            }
            Expr::AggregateFunction(call) => found.extend(call.params.filter.as_deref()),
            Expr::ScalarFunction(call) if call.name() == "nullif" => found.push(part),
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Whether the time says where `value` is NULL, here or in a step that computes a column of it.
pub(super) fn is_blanked_by_time(value: &Expr, rows: &Rows) -> bool {
    let goes_by_time = |condition: &Expr| {
        let columns =
            condition.column_refs().into_iter().cloned().map(Expr::Column).chain(named_within(condition));
        columns
            .filter(|it| is_of(it, rows.plan))
            .any(|it| matches!(rows.classify(&it), Key::Time(_) | Key::Unclear))
    };
    let in_input = |below: Rows| {
        let columns = value.column_refs().into_iter().map(|it| Expr::Column(it.clone()));
        // As one expression, so that each step is visited once.
        conjunction(columns.filter_map(|it| beneath(&it, rows.plan, below.plan)))
            .is_some_and(|all| is_blanked_by_time(&all, &below))
    };
    own_conditions(value).into_iter().any(goes_by_time)
        || rows.plan.inputs().into_iter().filter_map(|input| rows.within(input)).any(in_input)
}

/// What `duration_in` compares with its state, if `value` is such a comparison.
fn subject_of(value: &Expr) -> Option<&Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, .. }) = bare(value) else { return None };
    Some(left)
}

/// Whether a condition on the way of `rows` may leave only one state to `value`, which is that of a `duration_in`.
pub(super) fn keeps_one_state(value: &Expr, rows: &Rows, constants: Constants) -> bool {
    let Some(subject) = subject_of(value) else { return false };
    let is_steady = |other: &Expr| is_of(other, rows.plan) && matches!(rows.classify(other), Key::Device);
    if rows.conditions.iter().any(|it| {
        fixes(it, subject, &|other| !other.any_column_refs() || is_steady(other) && !is_steady(subject))
    }) || rows.conditions.iter().flat_map(named_within).any(|it| names(subject, &it))
        || is_fixed_across_join(subject, rows)
    {
        return true;
    }
    let in_input =
        |input| Some(keeps_one_state(&beneath(value, rows.plan, input)?, &rows.within(input)?, constants));
    let below = rows.plan.inputs().into_iter().filter_map(in_input).max();
    below.unwrap_or_else(|| lets_other_state_pass(value, rows, constants) == Some(false))
}

/// Where a field finds its row of a register, a condition that fixes either fixes both.
fn is_fixed_across_join(subject: &Expr, rows: &Rows) -> bool {
    let Some((points, register)) = rows.sides() else { return false };
    let links = rows.links(&points, register);
    let codes =
        Vec::from_iter(links.iter().filter(|it| it.equated().is_some()).flat_map(|it| it.changing.clone()));
    let is_bound = |column: &Column| codes.contains(&column) || register.schema().has_column(column);
    if codes.is_empty() || !subject.column_refs().into_iter().all(is_bound) {
        return false;
    }
    // The rest of its key, such as a vendor, picks a whole set of codes.
    let finds_row = |column: &Column| {
        links.iter().any(|it| !it.changing.is_empty() && it.condition.column_refs().contains(column))
    };
    let key = key_of(register).filter(|key| key.iter().any(finds_row)).unwrap_or_default();
    let free = Vec::from_iter(key.into_iter().filter(|it| !finds_row(it)).map(|it| it.name));
    let fixes_one = |condition: &Expr, counts: &dyn Fn(&Column) -> bool| {
        let mut columns =
            condition.column_refs().into_iter().filter(|it| counts(it) && !free.contains(&it.name));
        columns.any(|it| fixes(condition, &Expr::Column(it.clone()), &|other| !other.any_column_refs()))
    };
    let narrows = |step: &LogicalPlan| {
        Ok(matches!(step, LogicalPlan::Filter(it) if fixes_one(&it.predicate, &|_| true)))
    };
    let is_checked = rows.conditions.iter().any(|it| is_check(it) && is_of(it, register));
    let drops_points = matches!(rows.plan, LogicalPlan::Join(it) if it.join_type == JoinType::Inner);
    rows.conditions.iter().any(|it| fixes_one(it, &is_bound))
        || (drops_points || is_of(subject, register) && bare(subject).try_as_col().is_some())
            && !is_checked
            && (register.max_rows() == Some(1) || matches!(register.exists(narrows), Ok(true)))
}

/// Whether it may show only some of its table's rows.
pub(super) fn is_narrowed(register: &LogicalPlan) -> bool {
    register.max_rows() == Some(1)
        || matches!(register.exists(|it| Ok(matches!(it, LogicalPlan::Filter(_)))), Ok(true))
}

/// Looks for a state that passes the conditions and is not the one asked for, among the query's constants and their
/// neighbours. `None` if `value` is not of one column, or nothing picks among that column's values.
fn lets_other_state_pass(value: &Expr, rows: &Rows, constants: Constants) -> Option<bool> {
    let [column] = Vec::from_iter(value.column_refs())[..] else { return None };
    let state = Some(Expr::Column(column.clone())).filter(|it| is_of(it, rows.plan) && is_closed(value))?;
    let kind = state.get_type(rows.plan.schema()).ok()?;
    let condition = conjunction(rows.conditions.iter().filter_map(|it| part_on(it, column, constants)));
    let condition = condition.or_else(|| own_conditions(value).first().map(|_| lit(true)))?;
    let mut tried = literals_in(&condition);
    if kind.is_string() {
        tried.retain(|it| it.data_type().is_string());
        // Those that a pattern lists, as in `'^(Run|Stop)$'`.
        let patterns = tried.iter().filter_map(|it| it.try_as_str()?).filter(|it| it.contains('|'));
        let listed = patterns.flat_map(|it| it.split(['^', '(', '|', ')', '$'])).filter(|it| !it.is_empty());
        tried.extend(Vec::from_iter(listed.take(MAX_TRIED).map(ScalarValue::from)));
        // One text alone may be another spelling of the same state, as in `lower(state) = 'run'`.
        if tried.len() == 1 {
            tried.clear();
        }
    }
    tried.extend(literals_in(value));
    let numbers = tried.iter().filter_map(|it| f64::try_from(it.cast_to(&DataType::Float64).ok()?).ok());
    // Codes begin at zero.
    let is_code = subject_of(value).is_some_and(|it| *bare(it) == state);
    let around = |it: f64| [if it == 0.0 && is_code { it } else { it - 1.0 }, it + 1.0];
    let neighbours = Vec::from_iter(numbers.flat_map(around).chain([0.0, 1.0]).map(ScalarValue::from));
    let test = condition.and(!bare(value).clone());
    let passes = |it: ScalarValue| constants.value(&replaced(&test, &state, &lit(it))) == Some(true.into());
    Some(tried.iter().chain(&neighbours).filter_map(|it| it.cast_to(&kind).ok()).any(passes))
}

/// What `condition` asks of `column` alone, in the rows that none of its other branches lets pass.
fn part_on(condition: &Expr, column: &Column, constants: Constants) -> Option<Expr> {
    match condition {
        _ if always_holds(condition, constants) => None,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            let parts = [left, right].into_iter().filter_map(|it| part_on(it, column, constants));
            parts.reduce(|left, right| binary_expr(left, *op, right))
        }
        _ if !condition.column_refs().into_iter().eq([column]) => None,
        // It may leave one state.
        _ if matches!(
            condition.exists(|it| Ok(matches!(it, Expr::InSubquery(_) | Expr::SetComparison(_)))),
            Ok(true)
        ) =>
        {
            Some(lit(false))
        }
        _ => is_closed(condition).then(|| condition.clone()),
    }
}

/// As a dashboard's filter does that is switched off.
fn always_holds(condition: &Expr, constants: Constants) -> bool {
    split_binary(condition, Operator::Or)
        .into_iter()
        .any(|it| is_closed(it) && constants.value(it) == Some(true.into()))
}

/// Whether it has a value once its columns have.
pub(super) fn is_closed(expr: &Expr) -> bool {
    !expr.contains_outer() && matches!(expr.exists(|part| Ok(subquery_of(part).is_some())), Ok(false))
}

fn literals_in(expr: &Expr) -> Vec<ScalarValue> {
    let mut found = Vec::new();
    _ = expr.apply(|part| {
        found.extend(part.as_literal().filter(|it| found.len() < MAX_TRIED && !found.contains(*it)).cloned());
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Whether `condition` leaves `subject` one value. `is_steady` says whether what it is compared with has only one.
fn fixes(condition: &Expr, subject: &Expr, is_steady: &dyn Fn(&Expr) -> bool) -> bool {
    let is_it = |expr: &Expr| bare(expr) == bare(subject);
    split_conjunction(condition).into_iter().any(|term| match term {
        _ if is_it(term) => true,
        Expr::Not(flag) | Expr::IsTrue(flag) | Expr::IsFalse(flag) => is_it(flag),
        Expr::InList(test) => !test.negated && test.list.len() == 1 && is_it(&test.expr),
        Expr::Like(test) => !test.negated && is_it(&test.expr),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            [(left, right), (right, left)].into_iter().any(|(own, other)| {
                let is_one = matches!(op, Operator::Eq | Operator::IsNotDistinctFrom)
                    || *op == Operator::NotEq && [lit(true), lit(false)].contains(other);
                is_one && is_it(own) && is_steady(other)
            })
        }
        _ => false,
    })
}

pub(super) fn bare(expr: &Expr) -> &Expr {
    match unaliased(expr) {
        Expr::Cast(cast) => bare(&cast.expr),
        other => other,
    }
}
