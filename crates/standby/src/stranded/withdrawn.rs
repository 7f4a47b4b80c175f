//! What a superseded site has revoked or erased for good, and the new primary still has.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use windlass_base::TableId;
use windlass_catalog::records::UNDOABLE_DELETE;
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    Catalog, Change, Hint, Records, RowDelete, RowFilter, Scope, TableSchema, Withdrawal, Withdrawn,
};
use windlass_log::Log;

use super::course::Course;
use super::{catalog_at, promotion_of};
use crate::Result;

/// So many tables lose their old rows in one intent.
const TABLES_AT_ONCE: usize = 100;
/// The actions of the deeds by which the primary follows.
pub const REPEAT_ERASURE: &str = "repeat stranded erasure";
pub const REPEAT_REVOCATION: &str = "repeat stranded revocation";
const AFTER_A_COPY: &str =
    " (after a copy or a new rollup at the old site: restored rows and rollups are not handed over)";

pub struct Due {
    pub is_revocation: bool,
    pub intents: Vec<Vec<Change>>,
    /// For people, by the names that the primary has.
    pub database: String,
    pub table: String,
    pub detail: String,
}

/// Which of the old site's withdrawals are asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Owed {
    /// Those that this site has not made.
    Unmade,
    /// Those that its promotion has made, and whose rows it still keeps.
    Reprieved,
}

/// Those of the old site's `withdrawals` since the promotion `term` that are `owed`, in their order. The wall time `now` has passed.
pub async fn due(
    log: &Log,
    term: u32,
    mut withdrawals: Vec<Withdrawal>,
    owed: Owed,
    (nonce, now): (u64, i64),
) -> Result<Vec<Due>> {
    let catalog = log.fresh().await?;
    let fork = promotion_of(&catalog, term)?;
    // Release 0.9.0 sends its records of periods.
    if withdrawals.iter().any(|it| matches!(it.what, Withdrawn::Period { .. })) {
        withdrawals = catalog_at(log, &fork).await?.as_taken(&withdrawals);
    }
    let own = Course::read(log, &fork, &catalog).await?.withdrawals.all;
    let (mut all, lapsing) =
        (Vec::<Due>::new(), if owed == Owed::Reprieved { lapsing(log, &catalog).await? } else { Vec::new() });
    let is_made = |it: &Withdrawal| it.is_reprieved(&catalog) || own.iter().any(|own| own.covers(it));
    for it in catalog.outstanding(withdrawals.iter().filter(|it| owed == Owed::Reprieved || !is_made(it))) {
        let schema = schema_of(log, it.scope).await?;
        let has_column = |id| schema.as_ref().is_some_and(|it| it.column_by_id(id).is_some());
        let mut intents = match (owed, &it.what, it.scope.database().and_then(|id| catalog.database(id))) {
            (Owed::Reprieved, ..) => {
                let is_its = |(table, delete): &&(Arc<TableSchema>, RowDelete)| match &it.what {
                    Withdrawn::Rows(rows) => {
                        it.scope == Scope::Table(table.database, table.id) && rows.covers(&delete.rows)
                    }
                    Withdrawn::Expired(rows) => {
                        it.scope.database() == Some(table.database)
                            && rows.covers(it.scope, table.id)
                            && rows.rows() == delete.rows
                    }
                    _ => false,
                };
                let ends = lapsing
                    .iter()
                    .filter(is_its)
                    .map(|(table, delete)| catalog.make_final(table.database, table.id, delete.clone()));
                ends.chain(it.ends_of_reprieve(&catalog, now)).collect()
            }
            (_, Withdrawn::Expired(rows), Some(found)) => {
                let is_left = |&table: &TableId| {
                    let deletion = Withdrawal {
                        scope: Scope::Table(found.id, table),
                        what: Withdrawn::Rows(rows.rows()),
                        ..*it
                    };
                    let mut since = found.final_expiries_since(table, fork.after.next());
                    rows.covers(it.scope, table)
                        && !found.hides_for_good(table, rows, now)
                        && !since.any(|own| rows.before <= own.before)
                        && !own.iter().any(|own| own.covers(&deletion))
                };
                let dropped = found
                    .hidden()
                    .filter(|it| it.0.column().is_none())
                    .filter_map(|it| Some(it.0.table()?.1));
                let tables = Vec::from_iter(
                    log.tables(found.id).await?.iter().map(|it| it.1).chain(dropped).filter(is_left),
                );
                let intent =
                    |tables: &[TableId]| tables.iter().flat_map(|&it| rows.changes(found, it, now)).collect();
                tables.chunks(TABLES_AT_ONCE).map(intent).collect()
            }
            (_, Withdrawn::Rows(_), Some(found)) => {
                let changes = it.changes(&catalog, has_column, nonce).into_iter();
                changes.map(|change| vec![change, Hint::Final.on(found.id)]).collect()
            }
            _ => vec![it.changes(&catalog, has_column, nonce)],
        };
        // The promotion has made one change for several periods.
        let is_listed =
            |intent: &_| all.iter().rev().take(TABLES_AT_ONCE).any(|it| it.intents.contains(intent));
        intents.retain(|it| !it.is_empty() && !is_listed(it));
        if !intents.is_empty() {
            let mut due = named(&catalog, (it.scope, &it.what), schema.as_deref());
            due.detail += if it.may_have_moved { AFTER_A_COPY } else { "" };
            all.push(Due { intents, ..due });
        }
    }
    Ok(all)
}

/// For people: what promotions have hidden here, and is still stored.
pub async fn reprieved(log: &Log) -> Result<Vec<String>> {
    let (catalog, mut all) = (log.current(), Vec::new());
    for (scope, what) in catalog.reprieved() {
        all.push(named(&catalog, (scope, &what), schema_of(log, scope).await?.as_deref()).to_string());
    }
    for (schema, delete) in lapsing(log, &catalog).await? {
        let due = named(
            &catalog,
            (Scope::Table(schema.database, schema.id), &Withdrawn::Rows(delete.rows)),
            Some(&schema),
        );
        all.push(format!("{due} (this becomes final when the undo window has passed)"));
    }
    Ok(all)
}

/// The deletions that the last promotion has made below the level of `REPRIEVE`, while they can be taken back.
async fn lapsing(log: &Log, catalog: &Catalog) -> Result<Vec<(Arc<TableSchema>, RowDelete)>> {
    let entry = catalog.promotions().filter(|it| it.from.is_none()).map(|it| it.after.next()).max();
    let Some(entry) = entry.filter(|&it| catalog.horizon().is_none_or(|cut| cut.sequence <= it)) else {
        return Ok(Vec::new());
    };
    let (entries, mut all) = (log.entries(entry..=entry, usize::MAX).await.unwrap_or_default(), Vec::new());
    for record in entries.iter().flat_map(|it| Records::new(&it.records).flatten()) {
        if record.id == UNDOABLE_DELETE
            && let Ok(delete) = RowDelete::decode(record.body)
            && let Some(schema) = schema_of(log, record.scope).await?
            && schema.undoable_deletes().any(|it| it == delete)
            && catalog
                .database(schema.database)
                .is_some_and(|it| it.reprieves().all(|it| it.delete != delete))
        {
            all.push((schema, delete));
        }
    }
    Ok(all)
}

impl fmt::Display for Due {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", format!("{} {}", self.database, self.table).trim_end(), self.detail)
    }
}

async fn schema_of(log: &Log, scope: Scope) -> Result<Option<Arc<TableSchema>>> {
    let Some((database, table)) = scope.table() else { return Ok(None) };
    Ok(log.table_by_id(database, table).await?)
}

/// With no intents.
fn named(catalog: &Catalog, (scope, what): (Scope, &Withdrawn), schema: Option<&TableSchema>) -> Due {
    let name = |scope, listed: Option<&Arc<str>>| {
        catalog.hidden(scope).map(|it| &it.name).or(listed).map(|it| it.to_string()).unwrap_or_default()
    };
    let database =
        scope.database().map(|id| name(Scope::Database(id), catalog.database(id).map(|it| &it.name)));
    let table = scope.table().map(|(of, id)| name(Scope::Table(of, id), schema.map(|it| &it.name)));
    Due {
        is_revocation: matches!(what, Withdrawn::Token(_)),
        intents: Vec::new(),
        database: database.unwrap_or_default(),
        table: table.unwrap_or_default(),
        detail: describe((scope, what), catalog, schema),
    }
}

fn describe((scope, what): (Scope, &Withdrawn), catalog: &Catalog, schema: Option<&TableSchema>) -> String {
    let name = |id| schema.and_then(|it| it.column_by_id(id)).map_or("", |it| it.name);
    let time = |nanos| chrono::DateTime::from_timestamp_nanos(nanos).naive_utc();
    match what {
        Withdrawn::Token(hash) => catalog.token_as_listed(hash).map(|it| it.label()).unwrap_or_default(),
        Withdrawn::All if let Some(field) = scope.column().and(catalog.hidden(scope)) => {
            format!("drop the field {}", field.name)
        }
        Withdrawn::All | Withdrawn::AllButGrants | Withdrawn::OnlyMoved(_) => "drop".into(),
        Withdrawn::Expired(rows) => format!("expire the raw rows before {}", time(rows.before)),
        Withdrawn::Fields(columns) => {
            match Vec::from_iter(columns.ids().into_iter().flatten().take(6).map(name)) {
                names if names.len() < 6 && !names.contains(&"") => {
                    format!("drop the fields {}", names.join(", "))
                }
                _ => format!("drop {} fields", columns.len()),
            }
        }
        Withdrawn::Rows(RowFilter { first, last, tags }) => {
            let from = (*first > i64::MIN).then(|| format!(" from {}", time(*first)));
            let to = (*last < i64::MAX).then(|| format!(" to {}", time(*last)));
            let tags = tags.iter().map(|(id, value)| match value.as_str() {
                RowFilter::ANY_VALUE => format!(" with any {}", name(*id)),
                _ => format!(" {}={value}", name(*id)),
            });
            ["delete rows".into()].into_iter().chain(from).chain(to).chain(tags).collect()
        }
        &Withdrawn::Rollup(id) => {
            let rollup = scope.database().and_then(|of| catalog.database(of)?.rollup(id));
            format!("drop the rollup {}", rollup.map_or("", |it| &it.terms.name))
        }
        Withdrawn::Period { retention, .. } => match retention.filter(|&it| it != Duration::MAX) {
            Some(period) => format!("keep rows for {}", humantime::format_duration(period)),
            None => "set no period of its own".into(),
        },
    }
}
