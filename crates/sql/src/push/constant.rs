//! The values of expressions that do not depend on any row.

use arrow::datatypes::{DataType, IntervalUnit};
use chrono::DateTime;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use super::DAY;
use crate::table::TIME_TYPE;

/// Evaluates constants for one query.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Constants {
    /// What `now()` returns.
    pub now: i64,
}

impl Constants {
    pub fn value(self, expr: &Expr) -> Option<ScalarValue> {
        match expr {
            Expr::Literal(value, _) => Some(value.clone()),
            _ if expr.any_column_refs() => None,
            _ => {
                let start = Some(DateTime::from_timestamp_nanos(self.now));
                let context = SimplifyContext::builder().with_query_execution_start_time(start).build();
                let simplifier = ExprSimplifier::new(context);
                let coerce = |expr| simplifier.coerce(expr, &DFSchema::empty());
                let coerced = crate::mend::constant(expr.clone(), coerce).ok()?;
                simplifier.simplify(coerced).ok()?.as_literal().cloned()
            }
        }
    }

    /// The instant that `expr` stands for when it is compared with a time.
    pub fn time(self, expr: &Expr) -> Option<i64> {
        self.plain_time(expr).or_else(|| match self.value(expr)? {
            value if value.try_as_str().is_some() => crate::mend::instant_of(value.try_as_str()??),
            // A time in a zone is the same instant, and a date is its midnight in UTC.
            value if matches!(value.data_type(), DataType::Timestamp(..) | DataType::Date32) => {
                let ScalarValue::TimestampNanosecond(nanos, _) = value.cast_to(&TIME_TYPE).ok()? else {
                    return None;
                };
                nanos
            }
            _ => None,
        })
    }

    /// The forms that nearly every query uses, for which setting up the simplifier would cost more than
    /// all the rest of planning.
    fn plain_time(self, expr: &Expr) -> Option<i64> {
        match expr {
            Expr::Cast(cast) if *cast.field.data_type() == TIME_TYPE => match &*cast.expr {
                Expr::Literal(text, _) => crate::mend::instant_of(text.try_as_str()??),
                // One that was bound as a parameter.
                Expr::Cast(bound) if bound.field.data_type().is_string() => {
                    crate::mend::instant_of(bound.expr.as_literal()?.try_as_str()??)
                }
                inner => self.plain_time(inner),
            },
            Expr::Alias(alias) => self.plain_time(&alias.expr),
            Expr::ScalarFunction(call) if call.name() == "now" && call.args.is_empty() => Some(self.now),
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Plus | Operator::Minus), right }) => {
                let ScalarValue::IntervalMonthDayNano(Some(span)) = right.as_literal()? else { return None };
                let nanos = i64::from(span.days).checked_mul(DAY)?.checked_add(span.nanoseconds)?;
                let base = self.plain_time(left).filter(|_| span.months == 0)?;
                if *op == Operator::Plus { base.checked_add(nanos) } else { base.checked_sub(nanos) }
            }
            _ => None,
        }
    }

    /// An interval, which may be written as a string.
    pub fn interval(self, expr: &Expr) -> Option<ScalarValue> {
        match self.value(expr)? {
            interval @ ScalarValue::IntervalMonthDayNano(_) => Some(interval),
            text if text.try_as_str().is_some() => Some(ScalarValue::IntervalMonthDayNano(Some(
                crate::mend::parse_interval(text.try_as_str()??).ok()?,
            ))),
            other if matches!(other.data_type(), DataType::Interval(_)) => {
                other.cast_to(&DataType::Interval(IntervalUnit::MonthDayNano)).ok()
            }
            _ => None,
        }
    }
}
