//! `LIKE` and regular expressions can take a step for each part of the pattern and each byte of the text, inside a
//! library that cannot be stopped. So a large pattern is given a few rows at a time, and no row that is too long for it.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, Like, ScalarFunctionArgs, ScalarUDF, col,
};
use datafusion::physical_expr::create_physical_expr;
use regex_syntax::ast::{self, Ast, RepetitionKind, RepetitionRange};

use super::check;
use super::repeats::{Rehearsal, searches_repeatedly};
use super::size::sizes;
use crate::Error;
use crate::mend::kernel;

/// A pattern of up to this many parts is matched against any text.
const FEW_PARTS: usize = 256;
/// Parts times bytes, for one row. At the library's slowest that takes some seconds.
const MAX_WORK: usize = 500_000_000;
/// Rows are matched together up to this much.
const SLICE_WORK: usize = MAX_WORK / 4;

#[derive(Clone, Copy, PartialEq)]
enum Syntax {
    Like { ignores_case: bool },
    Similar,
    Regex,
}

impl Syntax {
    /// How many places of `pattern` a match can be at, at one time.
    fn parts(self, pattern: &str) -> usize {
        match self {
            // It is a search for some substrings.
            Self::Like { ignores_case: false } if !pattern.contains(['_', '\\']) => 1,
            Self::Like { .. } => pattern.chars().count(),
            _ if pattern.len() <= FEW_PARTS && !pattern.contains('{') => pattern.len(),
            Self::Similar => Self::Regex.parts(&pattern.replace('%', ".*").replace('_', ".")),
            Self::Regex => ast::parse::Parser::new().parse(pattern).map_or(pattern.len(), |it| parts_of(&it)),
        }
    }
}

fn parts_of(pattern: &Ast) -> usize {
    let sum = |all: &[Ast]| all.iter().map(parts_of).fold(0, usize::saturating_add);
    let is_plain = |branch: &Ast| match branch {
        Ast::Concat(it) => it.asts.iter().all(|part| matches!(part, Ast::Literal(_))),
        _ => matches!(branch, Ast::Literal(_)),
    };
    match pattern {
        // The library makes one tree of such words.
        Ast::Alternation(it) if it.asts.iter().all(is_plain) => {
            it.asts.iter().map(parts_of).max().unwrap_or(0)
        }
        Ast::Alternation(it) => sum(&it.asts),
        Ast::Concat(it) => sum(&it.asts),
        Ast::Group(it) => parts_of(&it.ast),
        Ast::Repetition(it) => {
            use RepetitionRange::{AtLeast, Bounded, Exactly};
            let times = match it.op.kind {
                RepetitionKind::Range(Exactly(times) | AtLeast(times) | Bounded(_, times)) => times.max(1),
                _ => 1,
            };
            parts_of(&it.ast).saturating_mul(times as usize)
        }
        _ => 1,
    }
}

fn work(parts: usize, bytes: usize) -> crate::Result<usize> {
    match parts.saturating_mul(bytes) {
        work if parts <= FEW_PARTS || work <= MAX_WORK => Ok(work),
        _ => Err(Error::Invalid(format!(
            "a pattern of {parts} parts can be matched against at most {} bytes, and a text has {bytes}: shorten \
             the pattern or the text",
            MAX_WORK / parts
        ))),
    }
}

/// For other languages, before `regex` is matched against a long `text`.
pub fn check_match(regex: &str, text: &str) -> crate::Result<()> {
    check()?;
    work(Syntax::Regex.parts(regex), text.len()).map(drop)
}

/// The rows, in runs that take a moment each. `patterns` has one for each row, or one for all.
fn slices(syntax: Syntax, texts: &ArrayRef, patterns: &ArrayRef, repeats: bool) -> Result<Vec<Range<usize>>> {
    let patterns = cast(patterns, &DataType::Utf8)?;
    let mut patterns = patterns.as_string::<i32>().iter();
    let (mut slices, mut start, mut done, mut last) = (Vec::new(), 0, 0, (None, 0));
    for (row, bytes) in sizes(texts).into_iter().enumerate() {
        if let Some(pattern) = patterns.next().filter(|pattern| *pattern != last.0) {
            last = (pattern, pattern.map_or(0, |pattern| syntax.parts(pattern)));
        }
        let work = work(last.1, bytes)?.max(if repeats { bytes * bytes / 2 } else { 0 });
        if done + work > SLICE_WORK && row > start {
            slices.push(start..row);
            (start, done) = (row, 0);
        }
        done += work;
    }
    slices.push(start..texts.len());
    Ok(slices)
}

fn in_turn(
    slices: Vec<Range<usize>>,
    run: impl Fn(Range<usize>) -> Result<ColumnarValue>,
) -> Result<ArrayRef> {
    let each = slices.into_iter().map(|rows| {
        check()?;
        run(rows.clone())?.into_array(rows.len())
    });
    let results = each.collect::<Result<Vec<_>>>()?;
    Ok(concat(&results.iter().map(|it| &**it).collect::<Vec<&dyn Array>>())?)
}

fn has_few_parts(syntax: Syntax, pattern: &ScalarValue) -> bool {
    pattern.try_as_str().flatten().is_none_or(|it| syntax.parts(it) <= FEW_PARTS)
}

/// The result of a call of `function`, if that takes a regular expression and may take long.
pub(super) fn invoke_if_large(
    function: &ScalarUDF,
    call: &ScalarFunctionArgs,
) -> Result<Option<ColumnarValue>> {
    let (true, [texts, patterns, ..]) = (function.name().starts_with("regexp_"), &call.args[..]) else {
        return Ok(None);
    };
    let repeats = searches_repeatedly(function.name(), &call.args);
    if !repeats && matches!(patterns, ColumnarValue::Scalar(it) if has_few_parts(Syntax::Regex, it)) {
        return Ok(None);
    }
    let texts = texts.to_array(call.number_rows)?;
    let slices = slices(Syntax::Regex, &texts, &patterns.to_array(1)?, repeats)?;
    if repeats {
        let mut rehearsal = Rehearsal::new(function.name(), call);
        sizes(&texts).into_iter().enumerate().try_for_each(|(row, bytes)| rehearsal.of_row(row, bytes))?;
    }
    if slices.len() == 1 {
        return Ok(None);
    }
    let results = in_turn(slices, |rows| {
        let cut = |argument: &ColumnarValue| match argument {
            ColumnarValue::Array(values) => ColumnarValue::Array(values.slice(rows.start, rows.len())),
            constant => constant.clone(),
        };
        let args = call.args.iter().map(cut).collect();
        function.invoke_with_args(ScalarFunctionArgs { args, number_rows: rows.len(), ..call.clone() })
    });
    Ok(Some(ColumnarValue::Array(results?)))
}

fn operands(expr: &mut Expr) -> Option<(Syntax, [&mut Expr; 2])> {
    match expr {
        Expr::Like(Like { expr, pattern, case_insensitive, .. }) => {
            Some((Syntax::Like { ignores_case: *case_insensitive }, [expr, pattern]))
        }
        Expr::SimilarTo(Like { expr, pattern, .. }) => Some((Syntax::Similar, [expr, pattern])),
        Expr::BinaryExpr(it) => Some((Syntax::Regex, [&mut it.left, &mut it.right])),
        _ => None,
    }
}

/// Stands in for an operator whose pattern is large, or is not known yet. It hides the operator from push-down.
pub(crate) fn guard_match(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let is_match = matches!(expr, Expr::Like(_) | Expr::SimilarTo(_))
        || matches!(expr, Expr::BinaryExpr(it) if matches!(it.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch));
    let Some(mut test) = is_match.then(|| expr.clone()) else { return Ok(None) };
    let Some((syntax, [text, pattern])) = operands(&mut test) else { return Ok(None) };
    let constant = pattern.as_literal().cloned();
    let is_text = |operand: &Expr| operand.get_type(schema).is_ok_and(|it| it.is_string());
    if constant.as_ref().is_some_and(|it| has_few_parts(syntax, it)) || !is_text(text) || !is_text(pattern) {
        return Ok(None);
    }
    let mut arguments = vec![std::mem::replace(text, col("text"))];
    arguments.extend(constant.is_none().then(|| std::mem::replace(pattern, col("pattern"))));
    // `needs` knows by this name that it compiles regular expressions.
    let name = if syntax == Syntax::Regex { format!("regexp_({test})") } else { format!("({test})") };
    let run = move |arguments: &[ArrayRef], _: &DataType| {
        let named = ["text", "pattern"].into_iter().zip(arguments).map(|(name, it)| (name, it.clone(), true));
        let batch = RecordBatch::try_from_iter_with_nullable(named)?;
        let test = create_physical_expr(
            &test,
            &batch.schema().try_into()?,
            &Default::default(),
            &Default::default(),
        )?;
        let patterns = constant.as_ref().map_or_else(|| Ok(arguments[1].clone()), ScalarValue::to_array)?;
        in_turn(slices(syntax, &arguments[0], &patterns, false)?, |rows| {
            test.evaluate(&batch.slice(rows.start, rows.len()))
        })
    };
    Ok(Some(kernel(name, DataType::Boolean, run, arguments)))
}

/// For what the optimiser is about to compute.
pub(crate) fn guard_constant_match(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(guard_match(expr, schema)?.filter(|_| !expr.any_column_refs()))
}
