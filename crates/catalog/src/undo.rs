//! Drops and shortened retentions that can still be undone.
//!
//! Both happen in two steps. The first only changes what names mean and what queries show, while flushes and
//! compactions go on keeping the data. The second, when the time to undo has run out, is an ordinary drop or change
//! of retention. So nothing that frees data needs to know of undoing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use imbl::OrdMap;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, Sequence, TableId};

use crate::database::kept_from;
use crate::records::{HIDE, SHORTENING};
use crate::wire::Wire;
use crate::{
    Catalog, Change, Database, Grant, Record, RollupChange, Scope, TokenHash, wire_enum, wire_struct,
};

/// Every checkpoint's root carries what can be undone. Past this many in a cluster, a drop is final.
pub const MAX_UNDOABLE: usize = 10_000;
/// A drop of more fields than this at once is final.
pub const MAX_UNDOABLE_FIELDS: usize = 1000;

/// A database, table or field that was dropped, and whose data is still there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hidden {
    /// What it was called.
    pub name: Arc<str>,
    /// The wall time after which it may be destroyed, in nanoseconds since 1970.
    pub until: i64,
    pub(crate) belongings: Belongings,
}

/// What a drop took away besides the name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Belongings {
    Database { grants: Vec<(TokenHash, Grant)> },
    Table,
    Field { kind: ColumnKind, notes: Vec<Record> },
}

/// A shorter retention that queries already follow, and storage does not yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortening {
    /// As in [`Change::SetRetention`].
    pub retention: Option<Duration>,
    /// The wall time after which it may be carried out.
    pub until: i64,
}

/// What one database knows of undoing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Undo {
    pub hidden: OrdMap<Scope, Arc<Hidden>>,
    /// The last entry that hid the database or one of its tables, or brought it back.
    pub renamed: OrdMap<Scope, Sequence>,
}

wire_struct!(Hidden { name, until, belongings });
wire_enum!(Belongings { 1 => Database { grants }, 2 => Table, 3 => Field { kind, notes } });
wire_struct!(Shortening { retention, until });

impl Database {
    /// Whether it was dropped. It then has no name that a request can give.
    pub fn is_hidden(&self) -> bool {
        self.undo.hidden.contains_key(&Scope::Database(self.id))
    }

    /// It and those of its tables and fields that were dropped and can be brought back.
    pub fn hidden(&self) -> impl Iterator<Item = (Scope, &Hidden)> {
        self.undo.hidden.iter().map(|(&scope, hidden)| (scope, &**hidden))
    }

    /// The dropped fields of a table whose values are still stored, and which queries must leave out.
    pub fn hidden_fields(&self, table: TableId) -> impl Iterator<Item = ColumnId> {
        let [first, last] = [0, u32::MAX].map(|id| Scope::Column(self.id, table, ColumnId(id)));
        let range = (!self.undo.hidden.is_empty()).then(|| self.undo.hidden.range(first..=last));
        range.into_iter().flatten().filter_map(|(scope, _)| scope.column())
    }

    /// Whether the database or the table was hidden or brought back after `stamp`.
    pub(crate) fn renamed_since(&self, table: Option<TableId>, stamp: Sequence) -> bool {
        let scope = table.map_or(Scope::Database(self.id), |table| Scope::Table(self.id, table));
        self.undo.renamed.get(&scope).is_some_and(|&at| at > stamp)
    }

    /// The shortening of a table's own retention, or with `None` of the database's.
    pub fn shortening(&self, table: Option<TableId>) -> Option<Shortening> {
        self.attachments.of_type(SHORTENING).next()?;
        Shortening::decode(self.attachments.get(SHORTENING, Scope::Database(self.id), &table.encode())?).ok()
    }

    pub fn shortenings(&self) -> impl Iterator<Item = (Option<TableId>, Shortening)> {
        let decode =
            |record: &Record| Some((Wire::decode(&record.key).ok()?, Wire::decode(&record.body).ok()?));
        self.attachments.of_type(SHORTENING).filter_map(decode)
    }

    /// The database's retention as the operator last set it. `None` is for ever.
    pub fn shown_retention(&self) -> Option<Duration> {
        self.shortening(None).map_or(self.retention, |it| it.retention).filter(|&it| it != Duration::MAX)
    }

    /// How far back queries see a table's data. [`Self::retention_of`], by which it is freed, is never shorter.
    pub fn shown_retention_of(&self, table: TableId) -> Option<Duration> {
        let own = self.shortening(Some(table)).map_or(self.rules(table).retention, |it| it.retention);
        let set = own.or_else(|| self.shown_retention()).filter(|&it| it != Duration::MAX);
        set.into_iter().chain(self.retention_of(table)).min()
    }

    /// The earliest time that queries of a table see at the wall time `now`.
    pub fn shown_from(&self, table: TableId, now: i64) -> i64 {
        kept_from(self.shown_retention_of(table), now).max(self.open_from(Some(table)))
    }

    /// Whether setting this retention would put an end to data that is kept now, at once or when the database's shorter
    /// period becomes final.
    pub fn would_remove_rows(&self, table: Option<TableId>, retention: Option<Duration>) -> bool {
        let inherits =
            table.is_some_and(|table| retention.is_none() && self.rules(table).retention.is_some());
        self.would_shorten(table, retention) || inherits && self.would_shorten(table, self.shown_retention())
    }

    /// Whether setting this retention would shorten the one by which data is freed now. Replay uses it.
    pub(crate) fn would_shorten(&self, table: Option<TableId>, retention: Option<Duration>) -> bool {
        let (kept, wanted) = match table {
            Some(table) => (self.retention_of(table), retention.or(self.retention)),
            None => (self.retention, retention),
        };
        wanted.unwrap_or(Duration::MAX) < kept.unwrap_or(Duration::MAX)
    }

    /// Whether it has any table or view, dropped ones included while they can be brought back.
    pub fn has_tables(&self) -> bool {
        self.table_count > 0 || !self.undo.hidden.is_empty() || self.definitions().next().is_some()
    }

    pub(crate) fn shortening_record(&self, table: Option<TableId>, shortening: Option<Shortening>) -> Record {
        let (key, body) =
            (table.encode().into(), shortening.map_or_else(Bytes::new, |it| it.encode().into()));
        let (scope, tombstone) = (Scope::Database(self.id), shortening.is_none());
        Record { id: SHORTENING, skip_safe: false, tombstone, scope, key, body }
    }
}

impl Catalog {
    /// The databases that have not been dropped, in the order they were created.
    pub fn listed_databases(&self) -> impl Iterator<Item = &Arc<Database>> {
        self.databases().filter(|database| !database.is_hidden())
    }

    pub fn hidden(&self, scope: Scope) -> Option<&Hidden> {
        self.database(scope.database()?)?.undo.hidden.get(&scope).map(|hidden| &**hidden)
    }

    /// Whether it was dropped for good.
    pub fn is_destroyed(&self, scope: Scope) -> bool {
        match scope {
            Scope::Cluster => false,
            Scope::Database(database) => self.is_database_dropped(database),
            Scope::Table(database, table) => self.is_table_dropped(database, table),
            Scope::Column(database, table, column) => {
                self.database(database).is_some_and(|it| it.rules(table).is_field_dropped(column))
            }
        }
    }

    /// Sorts what can be brought back by when it was dropped, and is equal for all of one drop. `until` alone would not
    /// do, as it comes from the clock and the undo window of whichever node took the request.
    pub fn drop_order(&self, scope: Scope) -> Option<(Sequence, i64)> {
        let entry = match scope {
            Scope::Column(database, table, column) => self.streams.renamed.get(&(database, (table, column))),
            _ => self.database(scope.database()?)?.undo.renamed.get(&scope),
        };
        Some((*entry?, self.hidden(scope)?.until))
    }

    /// Whether the table's name, or its database's, may mean something else than it did at `stamp`.
    pub fn is_table_gone_since(&self, database: DatabaseId, table: TableId, stamp: Sequence) -> bool {
        let renamed =
            |it: &Arc<Database>| it.renamed_since(None, stamp) || it.renamed_since(Some(table), stamp);
        self.is_table_dropped(database, table) || self.database(database).is_some_and(renamed)
    }

    /// Changes with the effect of `change` that can be undone until the wall time `until`. `None` if it destroys
    /// nothing, or has to be final.
    pub fn undoable(&self, change: &Change, until: i64) -> Option<Vec<Change>> {
        if let Some(database) = change.marked_family() {
            self.undoable(&Change::DropDatabase { database }, until)?;
            return Some(vec![change.clone()]);
        }
        let hide = |scope, keep_tokens| Change::Hide { scope, until, keep_tokens };
        let changes = match *change {
            Change::DropDatabase { database } => vec![hide(Scope::Database(database), true)],
            Change::DropDatabaseAndGrants { database } => vec![hide(Scope::Database(database), false)],
            Change::DropTable { database, table } => vec![hide(Scope::Table(database, table), true)],
            Change::DropField { database, table, column } => {
                vec![hide(Scope::Column(database, table, column), true)]
            }
            Change::DropFields { database, table, ref columns } if columns.len() <= MAX_UNDOABLE_FIELDS => {
                columns.ids().ok()?.map(|column| hide(Scope::Column(database, table, column), true)).collect()
            }
            Change::SetRetention { database, table, retention, .. } => {
                let shortens =
                    self.database(database).filter(|it| it.has_tables())?.would_remove_rows(table, retention);
                let shortening = shortens.then_some(Shortening { retention, until })?;
                return (self.level >= HIDE.level())
                    .then(|| vec![Change::Shorten { database, table, shortening }]);
            }
            Change::Rollup { database, change: RollupChange::Destroy { id, until: None } } => {
                return Some(vec![Change::Rollup { database, change: RollupChange::Hide { id, until } }]);
            }
            _ => return None,
        };
        let count: usize = self.databases().map(|database| database.undo.hidden.len()).sum();
        (self.level >= HIDE.level() && count + changes.len() <= MAX_UNDOABLE).then_some(changes)
    }

    /// The changes that must follow `change`, if it sets a database's period. A table that is to inherit keeps its own
    /// period only for as long as the database's is shorter.
    pub fn inheritances_due(&self, change: &Change) -> Vec<Change> {
        let &Change::SetRetention { database, table: None, retention, now } = change else {
            return Vec::new();
        };
        let Some(found) = self.database(database) else { return Vec::new() };
        let heirs = found.shortenings().filter_map(|(table, it)| table.filter(|_| it.retention.is_none()));
        let is_due = |&table: &TableId| {
            !self.is_table_dropped(database, table)
                && found.rules(table).retention.is_some_and(|own| own <= retention.unwrap_or(Duration::MAX))
        };
        let inherit = |table| Change::SetRetention { database, table: Some(table), retention: None, now };
        heirs.filter(is_due).map(inherit).collect()
    }

    /// The changes that make final what can no longer be undone at the wall time `now`.
    pub fn overdue(&self, now: i64) -> impl Iterator<Item = Change> {
        self.databases().flat_map(move |database| {
            let drops = database.hidden().filter(move |(_, hidden)| hidden.until <= now);
            let drops = drops.map(|(scope, hidden)| Change::Purge { scope, until: hidden.until });
            let shortenings = database.shortenings().filter(move |(_, shortening)| shortening.until <= now);
            drops.chain(database.overdue_rollups(now)).chain(shortenings.map(
                move |(table, Shortening { until, .. })| Change::CarryOutShortening {
                    database: database.id,
                    table,
                    until,
                    now,
                },
            ))
        })
    }
}
