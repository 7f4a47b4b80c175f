//! Conditions and joins on the field that `duration_in` follows. A point that one leaves out still ends the state before it.
//!
//! So such points are [kept](super::kept). What they failed becomes a part of that call's state, and the `FILTER` of other calls.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Operator, cast, lit};

use super::Course;
use super::grid::replaced;
use super::kept::{Keeper, Kept, tied};
use super::picks::{bare, keeps_one_state};
use super::trace::{Key, Rows, columns_of};
use crate::mend::unaliased;
use crate::push::Constants;

/// `None` if `by` has no such condition, or has one that is refused.
pub(super) fn with_every_state(
    by: &Aggregate,
    time: &Expr,
    constants: Constants,
) -> Result<Option<Aggregate>> {
    let written = Rows::new(&by.input, time, Vec::new());
    let states = Vec::from_iter(by.aggr_expr.iter().filter_map(state_of));
    if states.iter().any(|value| keeps_one_state(value, &written, constants)) {
        return Ok(None);
    }
    let (mut input, mut lifted, mut keeper) = (LogicalPlan::clone(&by.input), Vec::new(), Keeper::default());
    for value in states {
        let fields =
            Vec::from_iter(columns_of(value).filter(|it| matches!(written.classify(it), Key::Field)));
        let rows = Rows::new(&input, time, Vec::new());
        let (kept, tied) = (keeper.keep(&rows, &fields, Vec::new())?, tied(&written, &fields));
        let Some(test) = conjunction(kept.tests.clone()) else {
            input = kept.plan;
            continue;
        };
        // A point without a partner would be in no group, or in one of its own.
        if kept.key.is_some() && by.group_expr.iter().flat_map(columns_of).any(|it| tied.contains(&it)) {
            input = keeper.checked(kept, &rows, &fields)?;
        } else {
            let Kept { plan, key, .. } = kept;
            input = plan;
            lifted.push((tied, key, test));
        }
    }
    if lifted.is_empty() && !keeper.has_checked {
        return Ok(None);
    }
    let each = |written: &Expr| {
        let Expr::AggregateFunction(mut call) = unaliased(written).clone() else { return written.clone() };
        for (tied, key, test) in &lifted {
            match state_of(written).filter(|value| columns_of(value).any(|it| tied.contains(&it))) {
                Some(value) if passes_its_state(value, test, constants) => {}
                Some(_) => {
                    let state = bare(&call.params.args[0]).clone();
                    // NULL for a row without the field, which is no point.
                    let lacks =
                        key.iter().cloned().map(Expr::is_null).fold(state.clone().is_null(), Expr::and);
                    let state =
                        state.and(test.clone().is_true()).or(lacks.and(lit(ScalarValue::Boolean(None))));
                    call.params.args[0] = cast(state, DataType::Float64);
                }
                None => {
                    let all = call.params.filter.take().map(|it| *it).into_iter().chain([test.clone()]);
                    call.params.filter = conjunction(all).map(Box::new);
                }
            }
        }
        let (table, name) = written.qualified_name();
        Expr::AggregateFunction(call).alias_qualified(table, name)
    };
    Aggregate::try_new(Arc::new(input), by.group_expr.clone(), by.aggr_expr.iter().map(each).collect())
        .map(Some)
}

/// The value of a `duration_in`.
fn state_of(call: &Expr) -> Option<&Expr> {
    let Expr::AggregateFunction(call) = unaliased(call) else { return None };
    call.params.args.first().filter(|_| call.func.name() == Course::DurationIn.name())
}

/// Then `value` needs no change, and owners can still follow it.
fn passes_its_state(value: &Expr, test: &Expr, constants: Constants) -> bool {
    matches!(bare(value), Expr::BinaryExpr(it) if it.op == Operator::Eq && it.left.try_as_col().is_some()
        && constants.value(&replaced(test, &it.left, &it.right)) == Some(true.into()))
}
