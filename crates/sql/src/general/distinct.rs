//! Counts of distinct values. The optimiser groups by the value and then counts the groups, which can spill but needs a
//! row for each. Owners keep sets instead, so the two steps are put together again for them.

use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan};

use crate::mend::unaliased;

/// One aggregate with the result of `outer`, if that does away with the last key of its input and counts its values.
pub(super) fn in_one_step(outer: &Aggregate) -> Option<Aggregate> {
    let LogicalPlan::Aggregate(inner) = &*outer.input else { return None };
    let (value, keys) = inner.group_expr.split_last()?;
    let position = |expr: &Expr| inner.schema.maybe_index_of_column(unaliased(expr).try_as_col()?);
    let has_sets = inner.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
    (!has_sets && outer.group_expr.iter().map(position).eq((0..keys.len()).map(Some))).then_some(())?;
    let whole = |call: &Expr| {
        let Expr::AggregateFunction(call) = unaliased(call) else { return None };
        let ([input], None, false) = (&call.params.args[..], &call.params.filter, call.params.distinct)
        else {
            return None;
        };
        match (call.func.name(), position(input)?.checked_sub(keys.len())?) {
            ("count", 0) => {
                let mut call = call.clone();
                (call.params.args, call.params.distinct) = (vec![unaliased(value).clone()], true);
                Some(Expr::AggregateFunction(call))
            }
            (name @ ("sum" | "min" | "max"), at @ 1..) => Some(unaliased(&inner.aggr_expr[at - 1]).clone()).filter(
                |part| matches!(part, Expr::AggregateFunction(part) if part.func.name() == name && !part.params.distinct),
            ),
            _ => None,
        }
    };
    let mut both = outer.clone();
    both.aggr_expr = outer.aggr_expr.iter().map(whole).collect::<Option<_>>()?;
    (both.input, both.group_expr) = (inner.input.clone(), keys.into());
    Some(both)
}
