//! What `WHERE` means in a `SHOW`. In InfluxDB 1 these statements ask its index of series, which knows nothing of
//! fields, so they differ from a `SELECT` with the same condition.

use futures::FutureExt;
use futures::future::BoxFuture;
use windlass_base::ColumnKind;
use windlass_sql::Result;

use super::series;
use crate::index_names::{NAME, TAG_KEY};
use crate::read::Table;
use crate::syntax::{Cast, Expr, Reference};
use crate::time::Condition;
use crate::value::{Operator, Text, Value, text};

/// These statements are about tags, and dashboards write `wired = true` for a tag that says "true". So such a test
/// also passes the text, and a field is compared as it always is.
pub(super) fn with_flags_as_text(expr: Expr) -> Expr {
    match expr {
        Expr::Binary(left, joint @ (Operator::And | Operator::Or), right) => {
            Expr::Binary(with_flags_as_text(*left).into(), joint, with_flags_as_text(*right).into())
        }
        Expr::Binary(ref left, operator @ (Operator::Equal | Operator::NotEqual), ref right)
            if let Expr::Literal(bare @ (Value::Boolean(_) | Value::Integer(_))) = &**right =>
        {
            let spelt =
                bare.whole().map_or((*bare == Value::Boolean(true)).to_string(), |whole| whole.to_string());
            let as_text =
                Expr::Binary(left.clone(), operator, Expr::Literal(Value::Text(spelt.into())).into());
            Expr::Binary(expr.into(), Operator::Or, as_text.into())
        }
        other => other,
    }
}

/// For a statement that InfluxDB 1 runs as a `SELECT` of its index, where fields have no values. No test passes of a name
/// that is a field in any of the `tables`, nor one of an unknown name against anything but text.
pub(super) fn fail_fields(expr: &mut Expr, tables: &[Table]) {
    let Expr::Binary(left, operator, right) = expr else { return };
    if let Operator::And | Operator::Or = operator {
        return [left, right].into_iter().for_each(|side| fail_fields(side, tables));
    }
    let wants_field =
        [&**left, &**right].iter().any(|it| matches!(it, Expr::Literal(it) if it.as_text().is_none()));
    let mut has_field = false;
    expr.visit_columns(&mut |name| {
        let mut columns = tables.iter().filter_map(|table| table.column(name)).peekable();
        has_field |= name.cast == Cast::Field
            || wants_field && columns.peek().is_none()
            || columns.any(|it| it.kind != ColumnKind::Tag);
    });
    if has_field {
        *expr = Expr::Literal(Value::Boolean(false));
    }
}

/// To count tag values, InfluxDB 1 tests each series again, now with a missing tag as null and not as empty text. The
/// measurement's name is missing then, too.
pub(super) fn fail_missing_tags(expr: &mut Expr, table: &Table) {
    if let Expr::Binary(left, Operator::And | Operator::Or, right) = expr {
        return [left, right].into_iter().for_each(|side| fail_missing_tags(side, table));
    }
    let mut names = Vec::new();
    expr.visit_columns(&mut |column| names.push(column.name.clone()));
    for name in names {
        let is_there = table.tag(&name).map_or(Expr::Literal(Value::Boolean(false)), |_| has(&name));
        *expr = Expr::Binary(is_there.into(), Operator::And, expr.clone().into());
    }
}

/// `condition` as a test of one of the keys whose values are being listed. In other lists, no test of that leaves
/// anything out.
pub(super) fn for_key(condition: &Condition, table: &Table, key: Option<&Text>) -> Condition {
    fn settle(expr: &Expr, table: &Table, key: Option<&Text>) -> Expr {
        let Expr::Binary(left, operator, right) = expr else { return expr.clone() };
        match (&**left, operator) {
            (_, Operator::And | Operator::Or) => {
                Expr::Binary(settle(left, table, key).into(), *operator, settle(right, table, key).into())
            }
            (Expr::Column(it), _) if *it.name == TAG_KEY && table.column(it).is_none() => match key {
                Some(key) => {
                    Expr::Binary(Expr::Literal(Value::Text(key.clone())).into(), *operator, right.clone())
                }
                None => Expr::Literal(Value::Boolean(true)),
            },
            _ => expr.clone(),
        }
    }
    Condition { range: condition.range, rest: condition.rest.as_ref().map(|rest| settle(rest, table, key)) }
}

/// `condition` as a test of the series of `table`. A test of a field leaves none out, nor does one of an unknown name
/// against anything but text.
pub(super) fn of_series(condition: &Condition, table: &Table) -> Condition {
    Condition { range: condition.range, rest: condition.rest.as_ref().map(|rest| on_series(rest, table)) }
}

fn on_series(expr: &Expr, table: &Table) -> Expr {
    use Operator::{And, Equal, Matches, NotEqual, NotMatches, Or};
    let is_field = |side: &Expr| match side {
        Expr::Column(it) => {
            it.cast == Cast::Field || table.column(it).is_some_and(|it| it.kind != ColumnKind::Tag)
        }
        _ => false,
    };
    let passes = Expr::Literal(Value::Boolean(true));
    match expr {
        Expr::Binary(left, joint @ (And | Or), right) => {
            Expr::Binary(on_series(left, table).into(), *joint, on_series(right, table).into())
        }
        Expr::Binary(left, Equal | NotEqual | Matches | NotMatches, right) => match (&**left, &**right) {
            _ if is_field(left) || is_field(right) => passes,
            (Expr::Column(it), _) if table.column(it).is_some() || *it.name == NAME => expr.clone(),
            (Expr::Column(_), Expr::Literal(value)) if value.as_text().is_none() => passes,
            _ => expr.clone(),
        },
        _ => expr.clone(),
    }
}

/// Whether the measurement that `tables` make up passes `expr`, which is a part of `condition`. Each test is of the
/// measurement by itself: `=` and `=~` ask that some value of the tag match, and `!=` and `!~` that it have values, of
/// which none does.
pub(super) fn picks<'a>(
    expr: &'a Expr,
    condition: &'a Condition,
    tables: &'a [Table],
) -> BoxFuture<'a, Result<bool>> {
    use Operator::{And, Equal, Matches, NotEqual, NotMatches, Or};
    let any_row = async move |test: Expr| {
        let times = condition.rest.as_ref().and_then(crate::time::times_in);
        let condition = Condition { range: condition.range, rest: crate::time::both(Some(test), And, times) };
        for table in tables {
            if !series(table, &condition, &[]).await?.is_empty() {
                return Ok(true);
            }
        }
        Result::<_>::Ok(false)
    };
    async move {
        Ok(match expr {
            Expr::Binary(_, joint @ (And | Or), _) => {
                for term in expr.terms(*joint) {
                    if picks(term, condition, tables).await? == (*joint == Or) {
                        return Ok(*joint == Or);
                    }
                }
                *joint == And
            }
            Expr::Binary(left, operator @ (Equal | NotEqual | Matches | NotMatches), right)
                if let Expr::Column(Reference { name, .. }) = &**left
                    && **name != NAME
                    && matches!(**right, Expr::Regex(_) | Expr::Literal(Value::Text(_))) =>
            {
                let test = |operator| Expr::Binary(tag(name).into(), operator, right.clone());
                let matching = test(if matches!(operator, Equal | NotEqual) { Equal } else { Matches });
                let matches = any_row(Expr::Binary(has(name).into(), And, matching.into())).await?;
                if matches!(operator, Equal | Matches) {
                    matches
                } else {
                    !matches && any_row(has(name)).await?
                }
            }
            _ => any_row(expr.clone()).await?,
        })
    }
    .boxed()
}

fn tag(name: &Text) -> Expr {
    Expr::Column(Reference { name: name.clone(), cast: Cast::To(ColumnKind::Tag) })
}

/// Passes the series that have this tag.
pub(super) fn has(name: &Text) -> Expr {
    Expr::Binary(tag(name).into(), Operator::NotEqual, Expr::Literal(Value::Text(text(""))).into())
}
