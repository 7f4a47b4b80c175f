//! `WHERE` conditions as a time range and predicates.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{Between, BinaryExpr, Expr, Operator};
use windlass_base::ColumnKind;
use windlass_scan::{Column, Comparison, Literal, MAX_PREDICATE_DEPTH, Predicate, Scan, Test, TimeRange};

use super::{Constants, Pusher};
use crate::table::TIME;

/// Every integer of smaller magnitude is exactly a float, and stays in order when converted.
pub(super) const EXACT_INTEGERS: f64 = (1u64 << 52) as f64;

/// The times that pass `term`, if it limits `time` to one range and does nothing else.
fn time_range(term: &Expr, constants: Constants) -> Option<TimeRange> {
    let is_time = |expr: &Expr| matches!(expr, Expr::Column(column) if column.name == TIME);
    let (op, bound) = match term {
        Expr::Between(Between { expr, negated: false, low, high }) if is_time(expr) => {
            return Some(TimeRange { min: constants.time(low)?, max: constants.time(high)? });
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_time(left) => (*op, right),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_time(right) => (op.swap()?, left),
        _ => return None,
    };
    times_that_pass(op, constants.time(bound)?)
}

/// Those for which `time op at` holds, if they are one range.
pub(crate) fn times_that_pass(op: Operator, at: i64) -> Option<TimeRange> {
    let all = TimeRange::ALL;
    Some(match op {
        Operator::Eq => TimeRange::at(at),
        Operator::GtEq => TimeRange { min: at, ..all },
        Operator::LtEq => TimeRange { max: at, ..all },
        Operator::Gt => at.checked_add(1).map_or(TimeRange::EMPTY, |min| TimeRange { min, ..all }),
        Operator::Lt => at.checked_sub(1).map_or(TimeRange::EMPTY, |max| TimeRange { max, ..all }),
        _ => return None,
    })
}

impl Pusher<'_> {
    /// Makes `scan` return only rows that pass `term`.
    pub(super) fn restrict(&self, scan: &mut Scan, term: &Expr) -> Option<()> {
        for term in split_binary(term, Operator::And) {
            match time_range(term, self.constants) {
                Some(range) => scan.time = scan.time.intersect(range),
                None => scan.filters.push(self.predicate(term, false, 0)?),
            }
        }
        Some(())
    }

    /// The column and the test, if `expr` is NULL where one stored column is and otherwise tests that.
    pub(super) fn state(&self, expr: &Expr) -> Option<(Column, Predicate)> {
        let predicate = self.predicate(expr, false, 0)?;
        let Predicate::Test(column, Test::Compare(..)) = predicate else { return None };
        column.formula().is_none().then_some((column, predicate))
    }

    /// The rows for which `expr` is true or, if `negated`, false. Rows for which it is NULL never pass.
    fn predicate(&self, expr: &Expr, negated: bool, depth: usize) -> Option<Predicate> {
        if depth >= MAX_PREDICATE_DEPTH {
            return None;
        }
        let junction =
            |all: bool, parts| if all != negated { Predicate::And(parts) } else { Predicate::Or(parts) };
        let null_test = |of: &Expr, null: bool| {
            Some(Predicate::Test(
                self.column(of)?,
                if null != negated { Test::IsNull } else { Test::IsNotNull },
            ))
        };
        match expr {
            Expr::Alias(alias) => self.predicate(&alias.expr, negated, depth + 1),
            Expr::Not(inner) => self.predicate(inner, !negated, depth + 1),
            Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) => {
                let parts =
                    split_binary(expr, *op).into_iter().map(|part| self.predicate(part, negated, depth + 1));
                Some(gather_equalities(junction(*op == Operator::And, parts.collect::<Option<_>>()?)))
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self
                .compare(left, *op, right, negated)
                .or_else(|| self.compare(right, op.swap()?, left, negated))
                .or_else(|| {
                    let test = Test::Compare(comparison(*op, negated)?, Literal::Float(0.0));
                    Some(Predicate::Test(self.order(left, right)?, test))
                }),
            Expr::Between(Between { expr, negated: outside, low, high }) => {
                let flip = negated != *outside;
                let ends = [(Operator::GtEq, low), (Operator::LtEq, high)];
                let ends = ends
                    .into_iter()
                    .map(|(op, end)| self.compare(expr, op, end, flip))
                    .collect::<Option<_>>()?;
                Some(if flip { Predicate::Or(ends) } else { Predicate::And(ends) })
            }
            Expr::InList(list) => {
                let column = self.column(&list.expr)?;
                let values =
                    list.list.iter().map(|value| literal(column.kind, &self.constants.value(value)?));
                let values = values.collect::<Option<_>>()?;
                Some(Predicate::Test(
                    column,
                    if list.negated == negated { Test::In(values) } else { Test::NotIn(values) },
                ))
            }
            Expr::IsNull(of) => null_test(of, true),
            Expr::IsNotNull(of) => null_test(of, false),
            Expr::Column(_) => self.compare(expr, Operator::Eq, &Expr::Literal(true.into(), None), negated),
            Expr::Like(like)
                if like.negated == negated && !like.case_insensitive && like.escape_char.is_none() =>
            {
                let prefix = like.pattern.as_literal()?.try_as_str()??.strip_suffix('%')?;
                let column = self.column(&like.expr).filter(|column| is_text(column.kind))?;
                (!prefix.contains(['%', '_', '\\']))
                    .then(|| Predicate::Test(column, Test::StartsWith(prefix.into())))
            }
            _ => None,
        }
    }

    fn compare(&self, column: &Expr, op: Operator, value: &Expr, negated: bool) -> Option<Predicate> {
        let op = comparison(op, false).and(if negated { op.negate() } else { Some(op) })?;
        let (column, cast) = (self.column(without_float_cast(column))?, matches!(column, Expr::Cast(_)));
        let value = self.constants.value(value)?;
        let is_as_written =
            !cast || column.kind == ColumnKind::Float || matches!(value, ScalarValue::Float64(_));
        is_as_written.then(|| Self::test(column, op, &value))?
    }

    /// `column op value`.
    pub fn test(column: Column, op: Operator, value: &ScalarValue) -> Option<Predicate> {
        let comparison = comparison(op, false)?;
        match *value {
            ScalarValue::Float64(Some(float)) if column.is_number() && column.kind != ColumnKind::Float => {
                integer_against_float(column, comparison, float)
            }
            _ => Some(Predicate::Test(column, Test::Compare(comparison, literal(column.kind, value)?))),
        }
    }
}

pub(super) fn comparison(op: Operator, negated: bool) -> Option<Comparison> {
    Some(match if negated { op.negate()? } else { op } {
        Operator::Eq => Comparison::Equal,
        Operator::NotEq => Comparison::NotEqual,
        Operator::Lt => Comparison::Less,
        Operator::LtEq => Comparison::LessOrEqual,
        Operator::Gt => Comparison::Greater,
        Operator::GtEq => Comparison::GreaterOrEqual,
        _ => return None,
    })
}

/// Looks through the cast that DataFusion puts on an integer that is used as a float.
pub(super) fn without_float_cast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => &cast.expr,
        _ => expr,
    }
}

fn is_text(kind: ColumnKind) -> bool {
    matches!(kind, ColumnKind::Tag | ColumnKind::String)
}

/// `value` in a column's own kind, if comparing in that kind is what DataFusion would do.
fn literal(kind: ColumnKind, value: &ScalarValue) -> Option<Literal> {
    use {ColumnKind as Kind, ScalarValue as Value};
    Some(match (kind, value) {
        (Kind::Tag | Kind::String, _) => Literal::Text(value.try_as_str()??.into()),
        (Kind::Boolean, Value::Boolean(flag)) => Literal::Boolean((*flag)?),
        (Kind::Float, Value::Float64(float)) => Literal::Float(float.filter(|float| !float.is_nan())?),
        (Kind::Float, Value::Int64(integer)) => Literal::Float((*integer)? as f64),
        (Kind::Integer, Value::Int64(integer)) => Literal::Integer((*integer)?),
        (Kind::Unsigned, Value::Int64(integer)) => Literal::Unsigned((*integer)?.try_into().ok()?),
        (Kind::Unsigned, Value::UInt64(integer)) => Literal::Unsigned((*integer)?),
        _ => return None,
    })
}

/// `starts > 2.5` as `starts > 2`.
fn integer_against_float(column: Column, comparison: Comparison, float: f64) -> Option<Predicate> {
    let whole = match comparison {
        Comparison::Greater | Comparison::LessOrEqual => float.floor(),
        Comparison::Less | Comparison::GreaterOrEqual => float.ceil(),
        Comparison::Equal | Comparison::NotEqual => Some(float).filter(|float| float.fract() == 0.0)?,
    };
    let whole = (whole.abs() < EXACT_INTEGERS).then_some(whole as i64)?;
    Some(Predicate::Test(column, Test::Compare(comparison, literal(column.kind, &whole.into())?)))
}

/// `a = 1 OR a = 2` as `a IN (1, 2)`, which an owner can look up. DataFusion turns short lists into ORs.
fn gather_equalities(predicate: Predicate) -> Predicate {
    let Predicate::Or(parts) = &predicate else { return predicate };
    let Some(&Predicate::Test(column, _)) = parts.first() else { return predicate };
    let values = parts.iter().map(|part| match part {
        Predicate::Test(of, Test::Compare(Comparison::Equal, value)) if *of == column => Some(value.clone()),
        _ => None,
    });
    values.collect::<Option<_>>().map_or(predicate, |values| Predicate::Test(column, Test::In(values)))
}
