//! `DELETE`, `DROP SERIES` and `DROP MEASUREMENT`, as changes to the catalog.

mod filters;
mod terms;

use std::collections::BTreeMap;

pub(crate) use terms::names_now;
use windlass_catalog::{Change, MAX_DELETES_PER_DATABASE};
use windlass_scan::TimeRange;
use windlass_sql::Result;

use self::filters::row_filters;
use self::terms::{MEASUREMENT, TagTest, tag_tests};
use crate::read::{Databases, Policies, Table};
use crate::syntax::Erase;
use crate::time::Clock;
use crate::{Host, Outcome, invalid};

/// The most changes in an intent that a coordinator before release 0.6.0 may get. Its work grows with their square.
const MIXED_CHANGES: usize = 256;

/// All that a statement erases. They must be committed together, since the catalog may yet refuse any of them.
pub(crate) async fn changes(erase: &Erase, databases: &Databases, now: i64) -> Result<Vec<Change>> {
    let condition = Clock { now, zone: None }.condition(erase.condition.as_ref())?;
    if erase.whole_series && condition.range != TimeRange::ALL {
        return Err(invalid("DROP SERIES does not take time in its WHERE: use DELETE"));
    }
    let tests = erase.condition.as_ref().map_or(Ok(Vec::new()), tag_tests)?;
    let tables = tables(erase, databases).await?;
    check_names(&tests, &tables)?;
    let mut changes = Vec::new();
    for table in tables {
        let (database, id) = (table.schema.database, table.schema.id);
        if erase.whole_series && erase.condition.is_none() {
            changes.push(Change::DropTable { database, table: id });
            continue;
        }
        let filters = row_filters(&table, &condition, &tests).await?;
        let deletion = |rows| Change::DeleteRows { database, table: id, rows, nonce: rand::random() };
        changes.extend(filters.into_iter().map(deletion));
        if changes.len() > MAX_DELETES_PER_DATABASE {
            return Err(invalid(format!(
                "more than {MAX_DELETES_PER_DATABASE} values of tags match in all: name fewer measurements at a time"
            )));
        }
    }
    Ok(changes)
}

/// In one commit, unless they are many and releases are mixed.
pub(crate) async fn commit(changes: &[Change], host: &dyn Host) -> Outcome<()> {
    let in_parts = changes.len() > MIXED_CHANGES && host.catalog().await?.is_mixed();
    for (done, part) in changes.chunks(if in_parts { MIXED_CHANGES } else { usize::MAX }).enumerate() {
        if let Err(mut failure) = host.commit(part.to_vec()).await {
            if done > 0 {
                failure.message = format!(
                    "during an upgrade a large statement is carried out in parts, of which {done} erased their rows; of the next, {}",
                    failure.message
                );
            }
            return Err(failure);
        }
    }
    Ok(())
}

/// Each once.
async fn tables(erase: &Erase, databases: &Databases) -> Result<Vec<Table>> {
    let mut tables = BTreeMap::new();
    for measurement in &erase.from {
        for found in databases.find(measurement, Policies::All).await? {
            let Some(table) = found.load().await? else { continue };
            if let Some(rollup) = &table.rollup {
                let name = &rollup.terms.name;
                return Err(invalid(format!("{name} is a rollup, which follows its raw rows: delete those")));
            }
            tables.insert((table.schema.database, table.schema.id), table);
        }
    }
    Ok(tables.into_values().collect())
}

/// A name that none of the tables has is a slip, whatever it would match.
fn check_names(tests: &[TagTest<'_>], tables: &[Table]) -> Result<()> {
    let mut names = tests.iter().flat_map(|test| &test.tags).filter(|tag| *tag.name != MEASUREMENT);
    match names.find(|tag| tables.iter().all(|table| table.column(tag).is_none())) {
        Some(tag) if !tables.is_empty() => Err(invalid(format!(
            "nothing was deleted: no measurement of this statement has the tag {}; a value goes in single quotes",
            tag.name
        ))),
        _ => Ok(()),
    }
}
