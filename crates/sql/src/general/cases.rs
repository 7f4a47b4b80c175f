//! Aggregates with a `FILTER`, or of a `CASE`. If each of the owners' groups has one outcome for the conditions, then its
//! state is that of one branch, and the same `CASE` picks it:
//!
//! ```text
//! sum(CASE WHEN wind > 3 THEN kw ELSE 1 END)  ->  sum(CASE WHEN key > 0 THEN sum_of_kw ELSE 1 * rows END)
//! ```

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Expr, cast, lit};

use crate::mend::unaliased;

/// A constant no larger than this cannot overflow when it is multiplied by a count.
const MAX_FACTOR: u64 = 1 << 16;

/// An aggregate that takes each row to the first of its branches whose condition holds.
pub(super) struct Cases {
    /// What the conditions are compared with, as in `CASE state WHEN 'run'`.
    subject: Option<Expr>,
    conditions: Vec<Expr>,
    /// A plain call for each condition, and perhaps one for the other rows.
    pub calls: Vec<Expr>,
    filter: Option<Expr>,
}

impl Cases {
    /// Any other aggregate has one branch, for all rows.
    pub fn of(call: &Expr) -> Self {
        let whole = Self { subject: None, conditions: Vec::new(), calls: vec![call.clone()], filter: None };
        let Expr::AggregateFunction(call) = call else { return whole };
        let ("count" | "sum" | "avg" | "min" | "max", [value], false) =
            (call.func.name(), &call.params.args[..], call.params.distinct)
        else {
            return whole;
        };
        let (filter, of) = (call.params.filter.as_deref().cloned(), |value: Expr| {
            let mut call = call.clone();
            (call.params.args, call.params.filter) = (vec![value], None);
            Expr::AggregateFunction(call)
        });
        let (case, as_float) = match unaliased(value) {
            Expr::Cast(float) if *float.field.data_type() == DataType::Float64 => {
                (unaliased(&float.expr), true)
            }
            other => (other, false),
        };
        let Expr::Case(case) = case else { return Self { calls: vec![of(value.clone())], filter, ..whole } };
        let values = case.when_then_expr.iter().map(|(_, value)| value).chain(&case.else_expr);
        let typed = |value: &Expr| match value.as_literal().map(|it| it.cast_to(&DataType::Float64)) {
            _ if !as_float => value.clone(),
            Some(Ok(float)) => lit(float),
            _ => cast(value.clone(), DataType::Float64),
        };
        Self {
            subject: case.expr.as_deref().cloned(),
            conditions: case.when_then_expr.iter().map(|(condition, _)| (**condition).clone()).collect(),
            calls: values.map(|value| of(typed(value))).collect(),
            filter,
        }
    }

    /// All that must have one value in each group.
    pub fn tests(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.subject.iter_mut().chain(&mut self.conditions).chain(&mut self.filter)
    }

    /// The parts of a group's state, given those of each of the calls.
    pub fn state(&self, of_calls: Vec<Vec<Expr>>) -> Vec<Expr> {
        let pick = |subject: Option<&Expr>, conditions: &[Expr], mut values: Vec<Expr>| {
            let otherwise = values.split_off(conditions.len()).pop();
            let branches = Vec::from_iter(
                conditions.iter().cloned().map(Box::new).zip(values.into_iter().map(Box::new)),
            );
            match otherwise {
                Some(only) if branches.is_empty() => only,
                _ => Expr::Case(Case::new(subject.cloned().map(Box::new), branches, otherwise.map(Box::new))),
            }
        };
        let part = |part: usize| {
            let picked = pick(
                self.subject.as_ref(),
                &self.conditions,
                of_calls.iter().map(|it| it[part].clone()).collect(),
            );
            pick(None, self.filter.as_slice(), vec![picked])
        };
        (0..of_calls[0].len()).map(part).collect()
    }
}

/// The state of `call` for a group of that many `rows`, if it is of a constant.
pub(super) fn of_constant(call: &Expr, mut rows: impl FnMut() -> Option<Expr>) -> Option<Vec<Expr>> {
    let Expr::AggregateFunction(AggregateFunction { func, params }) = call else { return None };
    let ([Expr::Literal(value, _)], None, false) = (&params.args[..], &params.filter, params.distinct) else {
        return None;
    };
    let sum = |rows: Expr| match *value {
        ScalarValue::Float64(_) => Some(lit(value.clone()) * cast(rows, DataType::Float64)),
        ScalarValue::Int64(factor) if factor.is_none_or(|it| it.unsigned_abs() <= MAX_FACTOR) => {
            Some(lit(value.clone()) * rows)
        }
        _ => None,
    };
    let count = |rows: Expr| if value.is_null() { lit(0i64) } else { rows };
    Some(match func.name() {
        "count" => vec![count(rows()?)],
        "sum" => vec![sum(rows()?)?],
        "avg" if value.data_type() == DataType::Float64 => vec![sum(rows()?)?, count(rows()?)],
        "min" | "max" => vec![lit(value.clone())],
        _ => return None,
    })
}
