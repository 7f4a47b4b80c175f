//! `DELETE`, `DROP SERIES` and `DROP MEASUREMENT`, as changes to the catalog.

use windlass_base::ColumnKind;
use windlass_catalog::{Change, MAX_DELETES_PER_TABLE, RowFilter};
use windlass_scan::TimeRange;
use windlass_sql::Result;

use crate::formula::Formula;
use crate::invalid;
use crate::plan::position;
use crate::read::{Databases, Policies, Table};
use crate::show::series;
use crate::syntax::{Erase, Expr};
use crate::time::{Clock, Condition};
use crate::value::Operator;

/// All the changes are worked out before any is made, so a refusal erases nothing.
pub(crate) async fn changes(erase: &Erase, databases: &Databases, now: i64) -> Result<Vec<Change>> {
    let condition = Clock { now, zone: None }.condition(erase.condition.as_ref())?;
    if erase.whole_series && condition.range != TimeRange::ALL {
        return Err(invalid("DROP SERIES does not take time in its WHERE: use DELETE"));
    } else if erase.condition.as_ref().is_some_and(has_time_under_or) {
        return Err(invalid("in a statement that erases, time cannot be under an OR"));
    }
    let mut changes = Vec::new();
    for measurement in &erase.from {
        for found in databases.find(measurement, Policies::All).await? {
            let Some(mut table) = found.load().await? else { continue };
            if let Some(rollup) = &table.rollup {
                let name = &rollup.terms.name;
                return Err(invalid(format!("{name} is a rollup, which follows its raw rows: delete those")));
            }
            let (database, id) = (table.schema.database, table.schema.id);
            if erase.whole_series && erase.condition.is_none() {
                changes.push(Change::DropTable { database, table: id });
                continue;
            }
            let filters = loop {
                match row_filters(&table, &condition).await {
                    Ok(filters) => break filters,
                    Err(error) => table = table.after(error).await?,
                }
            };
            changes.extend(filters.into_iter().map(|rows| Change::DeleteRows {
                database,
                table: id,
                rows,
                nonce: rand::random(),
            }));
        }
    }
    Ok(changes)
}

fn has_time_under_or(condition: &Expr) -> bool {
    fn names_time(expr: &Expr) -> bool {
        expr.is_time()
            || matches!(expr, Expr::Binary(left, _, right) if names_time(left) || names_time(right))
    }
    condition
        .terms(Operator::And)
        .into_iter()
        .any(|term| matches!(term, Expr::Binary(_, Operator::Or, _)) && names_time(term))
}

/// The catalog deletes by exact values of tags, so there is one filter for each combination that passes.
async fn row_filters(table: &Table, condition: &Condition) -> Result<Vec<RowFilter>> {
    let (mut tags, mut field) = (Vec::new(), None);
    if let Some(rest) = &condition.rest {
        Formula::condition(rest, &table.name, &mut |reference| {
            let kind = table.column(reference)?.kind;
            field = field.take().or((kind != ColumnKind::Tag).then(|| reference.name.clone()));
            Some((position(&mut tags, reference.name.clone()), kind))
        })?;
    }
    if let Some(field) = field {
        return Err(invalid(format!("rows are deleted by time and tags, and {field} is a field")));
    }
    let mut combinations = series(table, condition, &tags).await?;
    // A series whose raw rows have expired is still in its rollups.
    for rolled_up in table.through_rollups() {
        let all_time = Condition { range: TimeRange::ALL, ..condition.clone() };
        combinations.extend(series(&rolled_up, &all_time, &tags).await?);
    }
    if combinations.len() > MAX_DELETES_PER_TABLE {
        let limit = format!("at most {MAX_DELETES_PER_TABLE} can be deleted at a time");
        return Err(invalid(format!(
            "{} values of tags in {} match, and {limit}",
            combinations.len(),
            table.name
        )));
    }
    let filters = combinations.into_iter().map(|values| {
        let tags =
            tags.iter().zip(values).map(|(tag, value)| match table.tag(tag).filter(|_| !value.is_empty()) {
                Some(column) => Ok((column.id, value.to_string())),
                None => Err(invalid(format!(
                    "rows of {} without the tag {tag} match, and cannot be deleted by that",
                    table.name
                ))),
            });
        Ok(RowFilter {
            first: condition.range.min,
            last: condition.range.max,
            tags: tags.collect::<Result<_>>()?,
        })
    });
    filters.collect()
}
