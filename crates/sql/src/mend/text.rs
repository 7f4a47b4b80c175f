//! Patterns and padding.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::{BinaryExpr, Expr, lit};

use super::{kernel, type_of};

/// The optimiser turns a plain pattern into `LIKE`, where a backslash then escapes the next character. It leaves
/// a pattern alone that is one group.
pub(super) fn regex_with_backslash(expr: &Expr, _: &DFSchema) -> Result<Option<Expr>> {
    let grouped = |pattern: &Expr| {
        let pattern = pattern.as_literal()?.try_as_str()??;
        let may_match_one = [r"\\", r"\x", r"\u", r"\U"].iter().any(|escape| pattern.contains(escape));
        may_match_one.then(|| lit(format!("({pattern})")))
    };
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch),
            right,
        }) => grouped(right).map(|it| Expr::BinaryExpr(BinaryExpr::new(left.clone(), *op, Box::new(it)))),
        Expr::ScalarFunction(call) if call.name() == "regexp_like" => {
            call.args.get(1).and_then(grouped).map(|pattern| with_second(expr, &call.args, pattern))
        }
        _ => None,
    })
}

/// A length below zero gives the empty string.
pub(super) fn negative_padding(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("lpad" | "rpad", [_, length, ..]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let run = |lengths: &[ArrayRef], _: &DataType| {
        Ok(Arc::new(lengths[0].as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| it.max(0))) as _)
    };
    let at_least_zero = || kernel("at_least_zero", DataType::Int64, run, vec![length.clone()]);
    Ok((type_of(length, schema) == DataType::Int64).then(|| with_second(expr, &call.args, at_least_zero())))
}

fn with_second(call: &Expr, arguments: &[Expr], second: Expr) -> Expr {
    let mut arguments = arguments.to_vec();
    arguments[1] = second;
    super::with_arguments(call, arguments)
}
