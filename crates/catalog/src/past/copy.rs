//! A database that is made as a copy of another's past, and shares its segments.
//!
//! The copy is an ordinary database. Its tables have new IDs, in the order of the old ones, and their columns have the
//! same IDs. Its rules keep their sequences, since the segments keep their stamps.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{DatabaseId, Sequence, TableId};

use super::{PastChange, setting};
use crate::records::{BORROWER, DESCRIPTION, UNIT};
use crate::rollup::Horizon;
use crate::rules::Expiry;
use crate::wire::Wire;
use crate::{
    Catalog, Change, Database, Intent, Record, Rollup, RollupTerms, Scope, TableSchema, wire_struct,
};

/// Marks a copy for as long as it or its past may list another database's segments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Borrower {
    /// By which its maker finds it.
    pub nonce: u64,
    pub first_table: TableId,
    /// The databases in whose folders those segments lie.
    pub lenders: Vec<DatabaseId>,
    /// The entry by which every shard had listed them.
    pub whole_since: Option<Sequence>,
}

/// What a copy takes over that is no single table's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatabaseCopy {
    pub(crate) retention: Option<Duration>,
    pub(crate) expiries: Vec<Expiry>,
    pub(crate) rollups: Vec<Rollup>,
    /// What had expired by this wall time stays so, and nothing expires later.
    pub(crate) as_of: i64,
}

wire_struct!(Borrower { nonce, first_table, lenders, whole_since });
wire_struct!(DatabaseCopy { retention, expiries, rollups, as_of });

impl Borrower {
    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        setting(BORROWER, Scope::Database(database), &[], Some(self.encode()))
    }

    /// The change for a database that needs no other's segments any more.
    pub fn end(database: DatabaseId) -> Change {
        Change::Attach(setting(BORROWER, Scope::Database(database), &[], None))
    }
}

impl Database {
    pub fn borrower(&self) -> Option<Borrower> {
        Borrower::decode(self.attachments.get(BORROWER, Scope::Database(self.id), &[])?).ok()
    }

    /// Whether it had all its rows at this entry, as any but a copy has.
    pub fn is_whole_at(&self, entry: Sequence) -> bool {
        self.borrower().is_none_or(|it| it.whole_since.is_some_and(|since| since <= entry))
    }
}

impl Catalog {
    /// The databases that may list segments in the folder of `lender`, which may have been dropped.
    pub fn borrowers_of(&self, lender: DatabaseId) -> impl Iterator<Item = &Arc<Database>> {
        self.databases().filter(move |it| it.borrower().is_some_and(|it| it.lenders.contains(&lender)))
    }
}

/// A database as a cut had it.
pub struct Original {
    pub database: Arc<Database>,
    /// Those to be copied, by rising ID.
    pub tables: Vec<Arc<TableSchema>>,
    /// The cut's entry.
    pub sequence: Sequence,
    /// The wall time that was asked for.
    pub as_of: i64,
}

impl Original {
    /// The names of its views and tables without time, which are not copied.
    pub fn definitions(&self) -> impl Iterator<Item = &str> {
        self.database.definitions().filter_map(crate::asset::name_defined_by)
    }

    /// The intents that follow [`PastChange::BeginCopy`]. What has been destroyed since is left out, as `source` shows it at
    /// the wall time `now`.
    pub fn fill(&self, source: &Database, copy: &Database, first_table: TableId, now: i64) -> Vec<Intent> {
        let tables = self.tables.iter().zip((first_table.0..).map(TableId));
        let tables = tables.map(|(schema, table)| self.copy_table(source, schema, copy, table));
        let whole = PastChange::CopyDatabase {
            database: copy.id,
            copy: self.copy_database(source, first_table, now),
        };
        tables.chain([whole.into()]).collect()
    }

    /// `source`, if it has shortened a retention for good since. The copy then lacks what has expired there by now.
    fn shortened<'a>(&self, source: &'a Database) -> Option<&'a Database> {
        Some(source).filter(|it| it.last_final_shortening() > Some(self.sequence))
    }

    fn copy_table(&self, source: &Database, schema: &TableSchema, copy: &Database, table: TableId) -> Intent {
        let (then, database) = (&self.database, copy.id);
        let mut rules = then.rules(schema.id).clone();
        let periods = self.shortened(source).unwrap_or(then);
        let shown = periods.shown_retention_of(schema.id);
        if rules.retention.is_some() || shown != periods.shown_retention() {
            rules.retention = Some(shown.unwrap_or(Duration::MAX));
        }
        rules.expiries.clone_from(&periods.rules(schema.id).expiries);
        let finals = source.finals().filter(|it| it.table == schema.id && it.delete.sequence > self.sequence);
        rules.deletes.extend(finals.map(|it| it.delete));
        rules.dropped_fields.clone_from(&source.rules(schema.id).dropped_fields);
        rules.dropped_fields.extend(then.hidden_fields(schema.id).map(|id| (id, copy.invalidated)));
        rules.dropped_fields.retain(|&(id, _)| id < schema.next_column());
        rules.dropped_fields.sort_unstable();
        rules.dropped_fields.dedup_by_key(|it| it.0);

        let kept = schema.columns().filter(|it| !rules.is_field_dropped(it.id));
        let columns = kept.map(|it| (it.id, (it.name.into(), it.kind))).collect();
        let notes = [DESCRIPTION, UNIT].into_iter().flat_map(|id| schema.attachments.of_type(id));
        let moved = |note: &Record| {
            let scope = match note.scope.column() {
                Some(column) if rules.is_field_dropped(column) => return None,
                Some(column) => Scope::Column(database, table, column),
                None => Scope::Table(database, table),
            };
            Some(Change::Attach(Record { scope, ..note.clone() }))
        };
        let mut changes: Vec<_> = notes.filter_map(moved).collect();
        let next_column = schema.next_column();
        changes.insert(0, PastChange::CopyTable { database, table, columns, next_column, rules }.into());
        changes.into()
    }

    fn copy_database(&self, source: &Database, first: TableId, now: i64) -> DatabaseCopy {
        let position = |table| self.tables.binary_search_by_key(&table, |it| it.id);
        let at = |position: usize| TableId(first.0 + position as u32);
        let renumber = |table: TableId| position(table).ok().map(at);
        let all = |tables: &[TableId]| Vec::from_iter(tables.iter().copied().filter_map(renumber));
        let horizon = |Horizon { shared, own }: &Horizon| Horizon {
            shared: *shared,
            own: own.iter().filter_map(|&(table, time)| Some((renumber(table)?, time))).collect(),
        };
        let rollup = |rollup: &Arc<Rollup>| {
            let tables = all(&rollup.terms.tables);
            let lasts = rollup.dropped_until.is_none() && source.rollup(rollup.id).is_some();
            (lasts && tables.is_empty() == rollup.terms.tables.is_empty()).then(|| Rollup {
                terms: RollupTerms { tables, ..rollup.terms.clone() },
                from: horizon(&rollup.from),
                closed: horizon(&rollup.closed),
                sealed: horizon(&rollup.sealed),
                newer_tables: at(position(rollup.newer_tables).unwrap_or_else(|next| next)),
                ..Rollup::clone(rollup)
            })
        };
        let (periods, as_of) = self.shortened(source).map_or((&*self.database, self.as_of), |it| (it, now));
        DatabaseCopy {
            retention: periods.shown_retention(),
            expiries: periods
                .expiries
                .iter()
                .map(|it| Expiry { exempt: all(&it.exempt), ..it.clone() })
                .collect(),
            rollups: self.database.rollups().iter().filter_map(rollup).collect(),
            as_of,
        }
    }
}
