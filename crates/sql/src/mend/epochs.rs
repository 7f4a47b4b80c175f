//! Buckets that are written as arithmetic on seconds, as Grafana's `$__timeGroup` does.
//!
//! In floats, a time on a bucket's edge can fall into the bucket before. As `date_bin` it cannot, and owners, rollups and
//! courses know the buckets.

use arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::datetime::date_bin;
use datafusion::functions::math::round;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, lit};

use super::{is_epoch, type_of, with_arguments};
use crate::push::SECOND;

/// `floor(extract(epoch FROM time) / N) * N`, and without the product if `N` has a fraction.
pub(super) fn as_buckets(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right }) => {
            [(left, right), (right, left)].into_iter().find_map(|(count, factor)| {
                let (start, _, width) = counted(count, schema)?;
                (nanos(factor) == Some(width)).then_some(start)
            })
        }
        Expr::ScalarFunction(call) if call.name() == "floor" => counted(expr, schema)
            .filter(|(.., width)| width % SECOND != 0)
            .map(|(start, divisor, _)| round().call(vec![start / divisor.clone()])),
        _ => None,
    })
}

/// For a count of buckets since 1970: the start of its bucket in seconds, and the width as it is written and in nanoseconds.
fn counted<'e>(count: &'e Expr, schema: &DFSchema) -> Option<(Expr, &'e Expr, i64)> {
    let Expr::ScalarFunction(rounding) = count else { return None };
    let [Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right })] = &rounding.args[..] else {
        return None;
    };
    let Expr::ScalarFunction(seconds) = &**left else { return None };
    let ("date_part", [part, time]) = (seconds.name(), &seconds.args[..]) else { return None };
    let is_time = matches!(type_of(time, schema), DataType::Timestamp(TimeUnit::Nanosecond, _));
    let width = nanos(right).filter(|_| is_epoch(part) && is_time)?;
    let span = lit(ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(0, 0, width))));
    let start = match (rounding.name(), time) {
        ("floor", _) => with_arguments(left, vec![part.clone(), date_bin().call(vec![span, time.clone()])]),
        // What `as_buckets` has made of a `floor`.
        ("round", Expr::ScalarFunction(bin))
            if bin.name() == "date_bin" && bin.args.len() == 2 && bin.args[0] == span =>
        {
            (**left).clone()
        }
        _ => return None,
    };
    Some((start, right, width))
}

/// A constant number of seconds, from a microsecond to some years, in whole microseconds.
fn nanos(seconds: &Expr) -> Option<i64> {
    let seconds = seconds.as_literal().filter(|it| it.data_type().is_numeric())?;
    let seconds = f64::try_from(seconds.cast_to(&DataType::Float64).ok()?).ok()?;
    let micros = (seconds * 1e6).round();
    ((1.0..1e15).contains(&micros) && micros / 1e6 == seconds).then_some(micros as i64 * 1000)
}
