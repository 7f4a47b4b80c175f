//! Telling the coordinator how a change is meant, with no new record and so no new level.
//!
//! A hint deletes a note that no database has, and is about the change that follows it in its intent. Releases before 0.7.0
//! would make that change as it stands, so an operator's order is judged only by the release that took it.

mod pattern;

use std::time::Duration;

use bytes::Bytes;
use windlass_base::{ColumnId, ColumnKind, DatabaseId, Sequence, TableId};

use crate::records::HINT;
use crate::wire::{Reader, Wire};
use crate::{Catalog, Change, Database, Record, Scope, Shortening, TableSchema, wire_enum};

/// A field that exists only within an intent of [`TableSchema::give_way`].
const PROBE: &str = "(the first column of a table that gives way to an undrop)";
/// A successor remembers this many. Any before those count as other tables that were dropped under its name.
const MAX_FORERUNNERS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hint {
    /// The drop only empties the table. Its own retention and its place in rollups pass to a successor without columns.
    Empties { table: TableId },
    /// The sender saw nothing that the change would destroy. If there is something by now, it can be undone until then.
    Undoable { until: i64 },
    /// The change only records the default policy that the sender saw, and is left out if there is one on record.
    FirstDefault,
    /// The sender looked its names up at this entry. The whole intent is refused if the database has been dropped since,
    /// if a field that it drops or renames has lost its name, or if a table that it gives terms, drops or deletes from was
    /// dropped or brought back.
    ResolvedAt { sequence: Sequence },
    /// No deletion of the whole intent can be taken back.
    Final,
    /// The fields that fit a pattern are dropped for good from the table's dropped namesakes. That follows it in its key.
    Fitting { table: TableId },
    /// The same for the fields of one name, in which a `*` is only that.
    Named { table: TableId },
    /// The change reaches no other table: a drop of fields no dropped namesake, and a closing no other table's time.
    OnlyTable { table: TableId },
}

wire_enum!(Hint { 1 => Empties { table }, 2 => Undoable { until }, 3 => FirstDefault, 4 => ResolvedAt { sequence }, 5 => Final, 6 => Fitting { table }, 7 => OnlyTable { table }, 110 => Named { table } });

impl Hint {
    pub fn on(self, database: DatabaseId) -> Change {
        self.with_text(database, "")
    }

    fn with_text(self, database: DatabaseId, text: &str) -> Change {
        let (scope, key, body) =
            (Scope::Database(database), [&self.encode(), text.as_bytes()].concat().into(), Bytes::new());
        Change::Attach(Record { id: HINT, skip_safe: true, tombstone: true, scope, key, body })
    }
}

/// Marks the table that [`Hint::Empties`] leaves, with its [forerunners](Catalog::forerunners).
pub(crate) fn successor_mark(scope: Scope, mut forerunners: Vec<TableId>) -> Record {
    let body = forerunners.split_off(forerunners.len().saturating_sub(MAX_FORERUNNERS)).encode().into();
    Record { id: HINT, skip_safe: true, tombstone: false, scope, key: Bytes::new(), body }
}

impl TableSchema {
    /// Whether it only stands in for a table that `DROP SERIES` has emptied.
    pub fn stands_in(&self) -> bool {
        self.next_column().0 == 0 && !self.marked().is_empty()
    }

    /// What its mark names, which it keeps once it has been written to.
    fn marked(&self) -> Vec<TableId> {
        self.attachments.of_type(HINT).find_map(|mark| Wire::decode(&mark.body).ok()).unwrap_or_default()
    }

    /// Changes that destroy a table without columns, in the database of this name.
    ///
    /// They are refused if a write has given it a column by then. A field is added, and the first column is renamed to
    /// that field's name, which is granted only if the two are one.
    pub fn give_way(&self, database_name: &str) -> [Change; 3] {
        let (database, table) = (self.database, self.id);
        let columns = vec![(PROBE.into(), ColumnKind::Float)];
        [
            Change::EnsureTable { database: database_name.into(), table: self.name.to_string(), columns },
            Change::RenameField { database, table, column: ColumnId(0), name: PROBE.into() },
            Change::DropTable { database, table },
        ]
    }
}

impl Catalog {
    /// What each `DROP SERIES` has taken from this table and is still dropped under its name, the last one last.
    pub fn forerunners(&self, table: &TableSchema) -> Vec<TableId> {
        let is_dropped = |&id: &TableId| {
            self.hidden(Scope::Table(table.database, id)).is_some_and(|it| it.name == table.name)
        };
        table.marked().into_iter().filter(is_dropped).collect()
    }

    /// The table that this one only stands in for, while an undrop could put it in its place. It gives way to no other.
    pub fn stood_in_for(&self, table: &TableSchema) -> Option<TableId> {
        table.marked().pop().filter(|last| table.stands_in() && self.forerunners(table).contains(last))
    }

    /// The table, and [the one that it stands in for](Self::stood_in_for). Both get the terms that are set for it.
    pub fn with_emptied(&self, table: &TableSchema) -> impl Iterator<Item = TableId> + use<> {
        [table.id].into_iter().chain(self.stood_in_for(table))
    }

    /// The other forerunners that get a period which is set for this table. They have copies of a shorter period that can
    /// be undone. What lengthens that must reach them too, or their rows would go when it becomes final.
    pub fn relieved_by(&self, table: &TableSchema, period: Option<Duration>) -> Vec<(TableId, Shortening)> {
        let Some(database) = self.database(table.database) else { return Vec::new() };
        let length = |period: Option<_>| period.or(database.shown_retention()).unwrap_or(Duration::MAX);
        let (mut others, emptied) = (self.forerunners(table), self.stood_in_for(table));
        others.retain(|&id| Some(id) != emptied);
        let pending = others.into_iter().filter_map(|id| Some((id, database.shortening(Some(id))?)));
        pending.filter(|(_, it)| length(it.retention) < length(period)).collect()
    }
}

impl Database {
    /// Whether a table has what [`Hint::Empties`] passes on.
    pub fn has_own_terms(&self, table: TableId) -> bool {
        self.rules(table).retention.is_some()
            || self.shortening(Some(table)).is_some()
            || self.rollups_of(table).any(|rollup| !rollup.terms.tables.is_empty())
    }
}

impl Change {
    /// See [`Hint::Fitting`].
    pub fn drop_from_namesakes((database, table): (DatabaseId, TableId), pattern: &str) -> Self {
        Hint::Fitting { table }.with_text(database, pattern)
    }

    /// See [`Hint::Named`].
    pub fn drop_field_from_namesakes((database, table): (DatabaseId, TableId), name: &str) -> Self {
        Hint::Named { table }.with_text(database, name)
    }

    /// Whether it is one of the two by which [`TableSchema::give_way`] looks for columns.
    pub(crate) fn is_probe(&self) -> bool {
        match self {
            Self::EnsureTable { columns, .. } => matches!(&columns[..], [(name, _)] if name == PROBE),
            Self::RenameField { name, .. } => name == PROBE,
            _ => false,
        }
    }

    pub(crate) fn hint(&self) -> Option<(DatabaseId, Hint)> {
        self.hint_with_text().map(|(database, hint, _)| (database, hint))
    }

    pub(crate) fn hint_with_text(&self) -> Option<(DatabaseId, Hint, &str)> {
        let Self::Attach(Record { id: HINT, scope, key, .. }) = self else { return None };
        let mut key = Reader::new(key);
        Some((scope.database()?, Hint::take(&mut key).ok()?, str::from_utf8(key.rest()).ok()?))
    }
}
