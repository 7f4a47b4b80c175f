//! Patterns and padding.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::{BinaryExpr, Expr, lit};

use super::{kernel, type_of};

/// The optimiser turns a plain pattern into `LIKE`, where a backslash then escapes the next character. It leaves
/// a pattern alone that is one group.
pub(super) fn regex_with_backslash(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let run = |patterns: &[ArrayRef], kind: &DataType| {
        let patterns = cast(&patterns[0], &DataType::Utf8)?;
        let each = |pattern: &str| as_group(pattern).unwrap_or_else(|| pattern.into());
        let patterns: StringArray = patterns.as_string::<i32>().iter().map(|it| it.map(each)).collect();
        Ok(cast(&patterns, kind)?)
    };
    let grouped = |pattern: &Expr| match pattern.as_literal() {
        Some(pattern) => as_group(pattern.try_as_str()??).map(lit),
        // It may be a constant once the optimiser has put it together.
        None => Some(type_of(pattern, schema))
            .filter(DataType::is_string)
            .map(|kind| kernel("as_group", kind, run, vec![pattern.clone()])),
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

fn as_group(pattern: &str) -> Option<String> {
    let may_match_backslash = [r"\\", r"\x", r"\u", r"\U"].iter().any(|escape| pattern.contains(escape));
    may_match_backslash.then(|| format!("({pattern})"))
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
