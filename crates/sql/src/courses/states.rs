//! Conditions and joins on the field that `duration_in` follows. A point that one leaves out still ends the state before it.
//!
//! So such points are [kept](super::kept). What they failed becomes a part of that call's state, and the `FILTER` of other calls.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Operator, cast, lit};

use super::Course;
use super::grid::replaced;
use super::kept::{Keeper, all_of, tied};
use super::leaving::{self, guarded};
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
    let keeps_one = |call: &Expr| {
        let rows = Rows::new(&by.input, time, Vec::from_iter(filter_of(call).cloned()));
        state_of(call).is_some_and(|value| keeps_one_state(value, &rows, constants))
    };
    if by.aggr_expr.iter().any(keeps_one) {
        return Ok(None);
    }
    let (mut input, mut lifted, mut keeper) = (LogicalPlan::clone(&by.input), Vec::new(), Keeper::default());
    let fields_of = |value: &Expr| {
        Vec::from_iter(columns_of(value).filter(|it| matches!(written.classify(it), Key::Field)))
    };
    let mut keys = Vec::new();
    for value in by.aggr_expr.iter().filter_map(state_of) {
        let (fields, rows) = (fields_of(value), Rows::new(&input, time, Vec::new()));
        let (kept, tied) = (keeper.keep(&rows, &fields, Vec::new())?, tied(&written, &fields));
        let Some(test) = all_of(&kept.tests, &kept.plan)? else {
            keys.extend(kept.key.map(|key| (tied, key)));
            input = kept.plan;
            continue;
        };
        // A point without a partner would be in no group, or in one of its own.
        if kept.key.is_some() && by.group_expr.iter().flat_map(columns_of).any(|it| tied.contains(&it)) {
            input = keeper.checked(kept, &rows, &fields)?;
        } else {
            keys.extend(kept.key.map(|key| (tied.clone(), key)));
            input = kept.plan;
            lifted.push((tied, test));
        }
    }
    let mut has_changed = keeper.has_checked || !lifted.is_empty();
    let each = |as_written: &Expr| {
        let Expr::AggregateFunction(mut call) = unaliased(as_written).clone() else {
            return Ok(as_written.clone());
        };
        let state = state_of(as_written);
        let follows =
            |tied: &[Expr]| state.is_some_and(|value| columns_of(value).any(|it| tied.contains(&it)));
        let (mut ending, mut picking) = (Vec::new(), Vec::new());
        for (tied, test) in &lifted {
            if follows(tied) { &mut ending } else { &mut picking }.push(test.clone());
        }
        if let Some(test) = all_of(&picking, &input)? {
            for value in
                call.params.args.iter_mut().chain(call.params.order_by.iter_mut().map(|it| &mut it.expr))
            {
                if !matches!(written.classify(value), Key::Time(_)) {
                    *value = guarded(value, &test, input.schema())?.unwrap_or_else(|| value.clone());
                }
            }
        }
        match (state, call.params.filter.take()) {
            (Some(value), Some(own)) => {
                let (tied, before) = (tied(&written, &fields_of(value)), ending.len());
                for term in split_conjunction(&own) {
                    leaving::sort(term, &written, &tied, [&mut ending, &mut picking])?;
                }
                has_changed |= ending.len() > before;
            }
            (_, own) => picking.extend(own.map(|it| *it)),
        }
        call.params.filter = all_of(&picking, &input)?.map(Box::new);
        let key = keys.iter().find(|it| follows(&it.0)).map(|it| &it.1);
        if let Some(test) = all_of(&ending, &input)?
            && (key.is_some() || !passes_its_state(&call.params.args[0], &test, constants))
        {
            call.params.args[0] = ended_unless(bare(&call.params.args[0]), test, key, input.schema())?;
        }
        let (table, name) = as_written.qualified_name();
        Ok(Expr::AggregateFunction(call).alias_qualified(table, name))
    };
    let calls = by.aggr_expr.iter().map(each).collect::<Result<_>>()?;
    has_changed.then(|| Aggregate::try_new(Arc::new(input), by.group_expr.clone(), calls)).transpose()
}

/// The value of a `duration_in` that is in its `state` only where `test` passes. It is NULL for a row that is no point.
fn ended_unless(state: &Expr, test: Expr, key: Option<&Expr>, schema: &DFSchema) -> Result<Expr> {
    let safe = guarded(state, &test, schema)?;
    let lacks = match &safe {
        Some(_) => disjunction(
            BTreeSet::from_iter(state.column_refs()).into_iter().map(|it| Expr::Column(it.clone()).is_null()),
        ),
        None => Some(state.clone().is_null()),
    };
    let lacks = conjunction(lacks.into_iter().chain(key.cloned().map(Expr::is_null))).unwrap_or(lit(false));
    let state = safe.unwrap_or_else(|| state.clone()).and(test.is_true());
    Ok(cast(state.or(lacks.and(lit(ScalarValue::Boolean(None)))), DataType::Float64))
}

fn filter_of(call: &Expr) -> Option<&Expr> {
    let Expr::AggregateFunction(call) = unaliased(call) else { return None };
    call.params.filter.as_deref()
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
