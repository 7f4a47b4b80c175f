//! The catalog deletes by exact values of tags, so a condition becomes one filter for each combination that passes.

use std::collections::BTreeMap;

use windlass_base::{ColumnId, ColumnKind};
use windlass_catalog::{MAX_DELETES_PER_TABLE, RowFilter};
use windlass_scan::TimeRange;
use windlass_sql::Result;

use super::terms::{MEASUREMENT, TagTest};
use crate::formula::Formula;
use crate::invalid;
use crate::plan::position;
use crate::read::Table;
use crate::show::series;
use crate::syntax::{Expr, Regex};
use crate::time::Condition;
use crate::value::{Operator, Text, Value};

type Combination = BTreeMap<ColumnId, String>;

pub(super) async fn row_filters(
    table: &Table,
    condition: &Condition,
    tests: &[TagTest<'_>],
) -> Result<Vec<RowFilter>> {
    let mut columns = tests.iter().flat_map(|test| &test.tags).filter_map(|it| Some((it, table.column(it)?)));
    if let Some((field, _)) = columns.find(|(_, column)| column.kind != ColumnKind::Tag) {
        return Err(invalid(format!("rows are deleted by time and tags, and {} is a field", field.name)));
    }
    let combinations = match &condition.rest {
        _ if condition.range.is_empty() => Vec::new(),
        _ if !may_hide_rows(table) => found(table, condition, tests).await?,
        None => vec![Combination::new()],
        Some(rest) => spelt_out(table, rest)?,
    };
    check_count(table, combinations.len())?;
    let TimeRange { min: first, max: last } = condition.range;
    Ok(combinations
        .into_iter()
        .map(|tags| RowFilter { first, last, tags: tags.into_iter().collect() })
        .collect())
}

/// Whether an undo could bring back rows that no scan shows now.
pub(super) fn may_hide_rows(table: &Table) -> bool {
    let (catalog, id) = (table.view.catalog(), table.schema.id);
    catalog.database(table.schema.database).is_some_and(|database| {
        database.hidden_fields(id).next().is_some()
            || database.shown_retention_of(id) != database.retention_of(id)
    })
}

/// The combinations among the table's rows.
async fn found(table: &Table, condition: &Condition, tests: &[TagTest<'_>]) -> Result<Vec<Combination>> {
    let (mut tags, mut lacking) = (Vec::new(), None);
    for TagTest { term, tags: named } in tests {
        for tag in named {
            if table.column(tag).is_some() {
                position(&mut tags, tag.name.clone());
            } else if *tag.name != MEASUREMENT && constant(table, term)? != Some(false) {
                lacking = Some(&tag.name);
            }
        }
    }
    let mut combinations = series(table, condition, &tags).await?;
    // A series whose raw rows have expired is still in its rollups.
    for rolled_up in table.through_rollups() {
        let all_time = Condition { range: TimeRange::ALL, ..condition.clone() };
        combinations.extend(series(&rolled_up, &all_time, &tags).await?);
    }
    if let Some(tag) = lacking.filter(|_| !combinations.is_empty()) {
        return Err(without(table, tag));
    }
    let by_id = |values: Vec<_>| {
        let pairs = tags.iter().zip(values).map(|(tag, value): (_, Text)| {
            let column = table.tag(tag).filter(|_| !value.is_empty()).ok_or_else(|| without(table, tag))?;
            Ok((column.id, value.to_string()))
        });
        pairs.collect()
    };
    combinations.into_iter().map(by_id).collect()
}

/// The combinations that the condition itself lists, which holds for rows that cannot be seen too.
fn spelt_out(table: &Table, expr: &Expr) -> Result<Vec<Combination>> {
    let unlisted = || {
        invalid(format!(
            "a dropped field or a shorter retention, which can still be undone, hides rows of {}. Until it is final \
             or undone, name the values of tags with =",
            table.name
        ))
    };
    let Expr::Binary(left, operator, right) = expr else { return Err(unlisted()) };
    let (tag, values) = match (&**left, operator, &**right) {
        (_, Operator::Or, _) => return Ok([spelt_out(table, left)?, spelt_out(table, right)?].concat()),
        (_, Operator::And, _) => {
            let (left, right) = (spelt_out(table, left)?, spelt_out(table, right)?);
            check_count(table, left.len() * right.len())?;
            return Ok(left
                .iter()
                .flat_map(|one| right.iter().filter_map(|other| joined(one, other)))
                .collect());
        }
        _ if constant(table, expr)? == Some(false) => return Ok(Vec::new()),
        (Expr::Column(name), _, Expr::Regex(_) | Expr::Literal(_))
            if *name.name == MEASUREMENT && table.column(name).is_none() =>
        {
            return Ok(vec![Combination::new()]);
        }
        (Expr::Column(tag), Operator::Equal, Expr::Literal(Value::Text(value)))
        | (Expr::Literal(Value::Text(value)), Operator::Equal, Expr::Column(tag)) => {
            (tag, vec![value.to_string()])
        }
        (Expr::Column(tag), Operator::Matches, Expr::Regex(Regex::OneOf(values))) => {
            (tag, values.iter().cloned().collect())
        }
        _ => return Err(unlisted()),
    };
    let column = table.column(tag).filter(|_| !values.contains(&String::new()));
    let column = column.ok_or_else(|| without(table, &tag.name))?;
    let values = values.into_iter().filter(|value| value != RowFilter::ANY_VALUE);
    Ok(values.map(|value| [(column.id, value)].into()).collect())
}

/// `None` if they give one tag two values.
fn joined(one: &Combination, other: &Combination) -> Option<Combination> {
    let agree = other.iter().all(|(tag, value)| one.get(tag).is_none_or(|own| own == value));
    agree.then(|| one.clone().into_iter().chain(other.clone()).collect())
}

/// What a test gives for every row, if the table has none of its tags.
fn constant(table: &Table, term: &Expr) -> Result<Option<bool>> {
    let mut varies = false;
    let formula = Formula::condition(term, &table.name, &mut |reference| {
        varies |= table.column(reference).is_some();
        None
    })?;
    (!varies).then(|| formula.holds(0, &[])).transpose()
}

fn without(table: &Table, tag: &str) -> windlass_sql::Error {
    invalid(format!("rows of {} without the tag {tag} match, and cannot be deleted by that", table.name))
}

fn check_count(table: &Table, count: usize) -> Result<()> {
    if count <= MAX_DELETES_PER_TABLE {
        return Ok(());
    }
    Err(invalid(format!(
        "{count} values of tags in {} match, and at most {MAX_DELETES_PER_TABLE} can be deleted at a time",
        table.name
    )))
}
