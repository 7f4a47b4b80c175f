//! `DELETE`, `DROP SERIES` and `DROP MEASUREMENT`, as changes to the catalog.

mod filters;
mod terms;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use terms::names_now;
use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::{Catalog, Change, Hint, MAX_DELETES_PER_DATABASE, RowFilter, Scope, family_of};
use windlass_scan::TimeRange;
use windlass_sql::{Error, Result};

use self::filters::{may_hide_rows, row_filters};
use self::terms::{MEASUREMENT, TagTest, tag_tests};
use crate::read::{Databases, Policies, Table};
use crate::show::series;
use crate::syntax::Erase;
use crate::time::{Clock, Condition};
use crate::{Host, Outcome, invalid};

/// The databases that a statement may erase from, with all of their policies. `database` is the request's.
pub(crate) fn reach(erase: &Erase, database: &str, catalog: &Catalog) -> Vec<DatabaseId> {
    let names =
        erase.from.iter().map(|measurement| family_of(measurement.database.as_deref().unwrap_or(database)));
    BTreeSet::from_iter(names).into_iter().flat_map(|name| catalog.family(name)).map(|it| it.id).collect()
}

/// All that a statement erases, and the tables that it has searched for series. The changes must be committed together,
/// since the catalog may yet refuse any of them. A table whose search fails is passed over if `host` then has it as dropped.
pub(crate) async fn changes(
    erase: &Erase,
    databases: &Databases,
    now: i64,
    host: Option<&dyn Host>,
) -> Result<(Vec<Change>, Vec<(DatabaseId, TableId)>)> {
    let condition = Clock { now, zone: None }.condition(erase.condition.as_ref())?;
    if erase.whole_series && condition.range != TimeRange::ALL {
        return Err(invalid("DROP SERIES does not take time in its WHERE: use DELETE"));
    }
    let tests = erase.condition.as_ref().map_or(Ok(Vec::new()), tag_tests)?;
    let tables = tables(erase, databases).await?;
    check_names(&tests, &tables)?;
    let (mut changes, mut searched) = (Vec::new(), Vec::new());
    // By this, `undelete` takes all of the statement back.
    let nonce = rand::random();
    for table in tables {
        let (database, id) = (table.schema.database, table.schema.id);
        if erase.whole_series && erase.condition.is_none() {
            changes.extend(erase.keeps_terms.then(|| Hint::Empties { table: id }.on(database)));
            changes.push(Change::DropTable { database, table: id });
            continue;
        }
        searched.extend((!may_hide_rows(&table)).then_some((database, id)));
        let filters = row_filters(&table, &condition, &tests).await;
        if let (Err(Error::Unavailable(_)), Some(host)) = (&filters, host)
            && host.catalog().await.is_ok_and(|catalog| is_dropped(&catalog, database, id))
        {
            continue;
        }
        let deletion = |rows| Change::DeleteRows { database, table: id, rows, nonce };
        let filters = filters?;
        let stand_in = if filters.is_empty() { of_no_rows(&table, nonce).await? } else { None };
        changes.extend(filters.into_iter().chain(stand_in).map(deletion));
        if changes.len() > MAX_DELETES_PER_DATABASE {
            return Err(invalid(format!(
                "more than {MAX_DELETES_PER_DATABASE} values of tags match in all: name fewer measurements at a time"
            )));
        }
    }
    Ok((changes, searched))
}

/// Stands for a statement that has matched nothing in `table`, where `undelete` would otherwise take back an earlier one.
async fn of_no_rows(table: &Table, nonce: u64) -> Result<Option<RowFilter>> {
    let (catalog, last) = (table.view.catalog(), table.schema.undoable_deletes().last());
    if !last.is_some_and(|it| catalog.offers_undo() && catalog.keeps(it.sequence) && it.rows.first < i64::MAX)
    {
        return Ok(None);
    }
    let tags =
        Vec::from_iter(table.tags().take(1).map(|tag| (tag.id, format!("(none matched, {nonce:016x})"))));
    let end = Condition { range: TimeRange { min: i64::MAX, max: i64::MAX }, rest: None };
    let matches_none =
        !tags.is_empty() || !may_hide_rows(table) && series(table, &end, &[]).await?.is_empty();
    Ok(matches_none.then_some(RowFilter { first: i64::MAX, last: i64::MAX, tags }))
}

/// Whether for good or not.
pub(crate) fn is_dropped(catalog: &Catalog, database: DatabaseId, table: TableId) -> bool {
    catalog.is_table_dropped(database, table) || catalog.hidden(Scope::Table(database, table)).is_some()
}

/// In one commit, which fails with 404 if one of their tables has lost its name since the entry `resolved_at`.
pub(crate) async fn commit(changes: Vec<Change>, resolved_at: Sequence, host: &dyn Host) -> Outcome<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let hints =
        databases_of(&changes).into_iter().map(|id| Hint::ResolvedAt { sequence: resolved_at }.on(id));
    host.commit(hints.chain(changes).collect()).await
}

pub(crate) fn databases_of(changes: &[Change]) -> BTreeSet<DatabaseId> {
    let database = |change: &Change| match *change {
        Change::DropTable { database, .. } | Change::DeleteRows { database, .. } => Some(database),
        _ => None,
    };
    changes.iter().filter_map(database).collect()
}

/// Whether a search of a table between two catalogs may have missed rows that can come back. Fails while some are on their way.
pub(crate) fn was_hidden_between(
    before: &Catalog,
    after: &Catalog,
    database: DatabaseId,
    table: TableId,
) -> Result<bool> {
    let Some(now) = after.database(database) else { return Ok(false) };
    if now.undeleting(table).is_some() {
        return Err(Error::Unavailable(
            "nothing was deleted: a deletion from one of these measurements is being taken back".into(),
        ));
    }
    let was_undeleted = before.database(database).is_some_and(|then| then.undeleting(table).is_some());
    let has_returned =
        after.is_table_gone_since(database, table, before.sequence()) && !is_dropped(after, database, table);
    Ok(was_undeleted || has_returned || now.may_have_hidden_rows(table, before.sequence()))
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
        Some(tag) if tables.iter().any(|table| !table.schema.stands_in()) => Err(invalid(format!(
            "nothing was deleted: no measurement of this statement has the tag {}; a value goes in single quotes",
            tag.name
        ))),
        _ => Ok(()),
    }
}
