//! The type of a value that may come from several places, such as a field and its default.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Union, lit};

use super::{type_of, unaliased};

/// `ifnull` takes an unsigned and a signed integer to a float of 32 bits.
pub(super) fn exact_ifnull(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let applies = call.name() == "nvl" && call.args.iter().all(|value| type_of(value, schema).is_numeric());
    Ok(applies.then(|| coalesce(call.args.clone())))
}

/// The number that `expr` has in quotes, as Grafana writes a variable.
fn quoted_number(expr: &Expr) -> Option<Expr> {
    let text = unaliased(expr).as_literal()?.try_as_str()??;
    let whole = text.parse::<i64>().map(lit).or_else(|_| text.parse::<u64>().map(lit));
    whole.ok().or_else(|| text.parse::<f64>().ok().filter(|it| it.is_finite()).map(lit))
}

/// Whether there are numbers in quotes, and only numbers beside them. Each source is a number in quotes, or else a type.
fn are_numbers(sources: impl Iterator<Item = (Option<Expr>, DataType)>) -> bool {
    let (quoted, others): (Vec<_>, Vec<_>) =
        sources.filter(|(_, kind)| !kind.is_null()).partition(|(number, _)| number.is_some());
    !quoted.is_empty() && !others.is_empty() && others.iter().all(|(_, kind)| kind.is_numeric())
}

/// DataFusion would make text of the numbers beside one in quotes.
pub(super) fn quoted_numbers(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_quoted = |value: &Expr| quoted_number(value).is_some();
    let may_apply = match expr {
        Expr::Case(case) => {
            case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr).any(|it| is_quoted(it))
        }
        Expr::ScalarFunction(call) => {
            matches!(call.name(), "nvl" | "nvl2") && call.args.iter().any(is_quoted)
        }
        _ => false,
    };
    let Some(mut expr) = may_apply.then(|| expr.clone()) else { return Ok(None) };
    let sources: Vec<&mut Expr> = match &mut expr {
        Expr::Case(case) => {
            let thens = case.when_then_expr.iter_mut().map(|(_, then)| then);
            thens.chain(&mut case.else_expr).map(|value| &mut **value).collect()
        }
        Expr::ScalarFunction(call) => call.args.iter_mut().rev().take(2).collect(),
        _ => Vec::new(),
    };
    if !are_numbers(sources.iter().map(|value| (quoted_number(value), type_of(value, schema)))) {
        return Ok(None);
    }
    for value in sources {
        if let Some(number) = quoted_number(value) {
            *value = number;
        }
    }
    Ok(Some(expr))
}

/// The same for each column of a union.
pub(super) fn in_union(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(Union { mut inputs, schema }) = node else { return Ok(Transformed::no(node)) };
    let mut has_changed = false;
    for index in 0..schema.fields().len() {
        let number_in = |branch: &LogicalPlan| match branch {
            LogicalPlan::Projection(select) => quoted_number(&select.expr[index]),
            _ => None,
        };
        if !are_numbers(inputs.iter().map(|it| (number_in(it), it.schema().field(index).data_type().clone())))
        {
            continue;
        }
        for branch in &mut inputs {
            if let (Some(number), LogicalPlan::Projection(select)) = (number_in(branch), &**branch) {
                let mut values = select.expr.clone();
                values[index] = number.alias(select.schema.field(index).name());
                *branch =
                    Arc::new(LogicalPlan::Projection(Projection::try_new(values, select.input.clone())?));
                has_changed = true;
            }
        }
    }
    Ok(Transformed::new_transformed(LogicalPlan::Union(Union { inputs, schema }), has_changed))
}
