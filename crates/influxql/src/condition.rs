//! `WHERE`. Unlike SQL, InfluxQL reads a missing tag as the empty string, and takes a comparison between
//! unlike types for false.

use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use windlass_base::ColumnKind;
use windlass_catalog::TableSchema;
use windlass_sql::Result;

use crate::ast::{Expr, Pattern};
use crate::{invalid, text};

/// A condition, with its limits on time set apart.
#[derive(Debug, Default)]
pub(crate) struct Condition {
    /// The first and last time that pass.
    pub from: Option<i64>,
    pub to: Option<i64>,
    /// SQL conditions that must all hold.
    pub terms: Vec<String>,
}

impl Condition {
    pub fn new(expr: Option<&Expr>, table: &TableSchema, now: i64) -> Result<Self> {
        let mut condition = Self::default();
        expr.map_or(Ok(()), |expr| condition.add(expr, table, now))?;
        Ok(condition)
    }

    pub fn sql(&self) -> String {
        let bounds = [(">=", self.from), ("<=", self.to)].into_iter();
        let bounds = bounds.filter_map(|(operator, at)| Some(format!("time {operator} {}", text::time(at?))));
        let terms: Vec<_> = bounds.chain(self.terms.iter().cloned()).collect();
        if terms.is_empty() { "true".into() } else { terms.join(" AND ") }
    }

    fn add(&mut self, expr: &Expr, table: &TableSchema, now: i64) -> Result<()> {
        let is_time = |expr: &Expr| expr.column().is_some_and(|name| name.eq_ignore_ascii_case("time"));
        match expr {
            Expr::Binary(left, "AND", right) => {
                [left, right].into_iter().try_for_each(|part| self.add(part, table, now))?
            }
            Expr::Binary(left, "OR", right) => {
                let side = |side| Self::new(Some(side), table, now).map(|side| side.sql());
                self.terms.push(format!("({} OR {})", side(left)?, side(right)?));
            }
            Expr::Binary(left, operator, right) if is_time(left) => {
                self.limit(operator, instant(right, now))?
            }
            Expr::Binary(left, operator, right) if is_time(right) => {
                self.limit(mirrored(operator), instant(left, now))?
            }
            Expr::Binary(left, operator, right) if right.column().is_some() && left.column().is_none() => {
                self.terms.push(comparison(right, mirrored(operator), left, table)?);
            }
            Expr::Binary(left, operator, right) => self.terms.push(comparison(left, operator, right, table)?),
            Expr::Boolean(flag) => self.terms.push(flag.to_string()),
            _ => return Err(invalid("WHERE takes comparisons, joined by AND and OR")),
        }
        Ok(())
    }

    fn limit(&mut self, operator: &str, at: Option<i64>) -> Result<()> {
        let at = at.ok_or_else(|| {
            invalid("compare time with now(), a date in single quotes, or a time since 1970")
        })?;
        let (from, to) = match operator {
            "=" => (Some(at), Some(at)),
            ">=" => (Some(at), None),
            ">" => (Some(at.saturating_add(1)), None),
            "<=" => (None, Some(at)),
            "<" => (None, Some(at.saturating_sub(1))),
            _ => return Err(invalid(format!("time cannot be compared with {operator}"))),
        };
        (self.from, self.to) = (self.from.max(from), self.to.into_iter().chain(to).min());
        Ok(())
    }
}

fn mirrored(operator: &'static str) -> &'static str {
    match operator {
        "<" => ">",
        ">" => "<",
        "<=" => ">=",
        ">=" => "<=",
        other => other,
    }
}

fn instant(expr: &Expr, now: i64) -> Option<i64> {
    match expr {
        Expr::Integer(nanos) | Expr::Duration(nanos) => Some(*nanos),
        Expr::String(date) => string_to_timestamp_nanos(date).ok(),
        Expr::Call(function, args) if function == "now" && args.is_empty() => Some(now),
        Expr::Binary(left, "+", right) => instant(left, now)?.checked_add(instant(right, now)?),
        Expr::Binary(left, "-", right) => instant(left, now)?.checked_sub(instant(right, now)?),
        _ => None,
    }
}

fn comparison(left: &Expr, operator: &str, right: &Expr, table: &TableSchema) -> Result<String> {
    if !operator.contains(['=', '<', '>', '~']) {
        return Err(invalid("WHERE takes comparisons, joined by AND and OR"));
    }
    let kind = left.column().and_then(|name| table.column(name)).map(|column| column.kind);
    let name = text::name(left.column().unwrap_or_default());
    // The test of a text, and whether the empty string passes it.
    let (test, empty_passes) = match (operator, right) {
        ("=~" | "!~", Expr::Names(Pattern::Regex(regex))) => {
            let sql = format!("{} {}", operator.trim_start_matches('='), text::string(regex.as_str()));
            (sql, regex.is_match("") == (operator == "=~"))
        }
        ("=~" | "!~", _) => {
            return Err(invalid(format!("{operator} takes a regular expression between slashes")));
        }
        (_, Expr::String(value)) => {
            let passing = if value.is_empty() { ["=", "<=", ">="] } else { ["!=", "<>", "<"] };
            (format!("{operator} {}", text::string(value)), passing.contains(&operator) || operator == "<=")
        }
        (_, Expr::Boolean(flag)) if kind == Some(ColumnKind::Boolean) => {
            return Ok(format!("{name} {operator} {flag}"));
        }
        _ => {
            let sides = arithmetic(left, table).zip(arithmetic(right, table));
            return Ok(sides.map_or("false".into(), |(left, right)| format!("{left} {operator} {right}")));
        }
    };
    Ok(match kind {
        Some(ColumnKind::Tag) if empty_passes => format!("({name} {test} OR {name} IS NULL)"),
        Some(ColumnKind::Tag | ColumnKind::String) => format!("{name} {test}"),
        Some(_) => "false".into(),
        None => empty_passes.to_string(),
    })
}

/// `expr` as SQL, if it is made of numbers and numeric fields.
fn arithmetic(expr: &Expr, table: &TableSchema) -> Option<String> {
    match expr {
        Expr::Names(Pattern::Name(name)) => {
            table.column(name).filter(|column| is_numeric(column.kind)).map(|_| text::name(name))
        }
        Expr::Binary(left, operator, right) => {
            binary(&arithmetic(left, table)?, operator, &arithmetic(right, table)?)
        }
        other => other.number(),
    }
}

pub(crate) fn is_numeric(kind: ColumnKind) -> bool {
    matches!(kind, ColumnKind::Float | ColumnKind::Integer | ColumnKind::Unsigned)
}

/// InfluxQL divides integers as floats. Dividing by zero gives null.
pub(crate) fn binary(left: &str, operator: &str, right: &str) -> Option<String> {
    match operator {
        "+" | "-" | "*" => Some(format!("({left} {operator} {right})")),
        "/" => Some(format!("({left} * 1.0 / nullif({right}, 0))")),
        "%" => Some(format!("({left} % nullif({right}, 0))")),
        _ => None,
    }
}
