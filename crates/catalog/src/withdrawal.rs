//! What a site has taken away for good: tokens, and data that it has erased.
//!
//! Another site that shares the history before that must follow, though it lacks the entries between. A standby that is behind
//! [hides](Catalog::without) all of it, and [makes it](crate::SinceCut) when it is promoted. A primary is handed it by the site that it has superseded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use windlass_base::{ColumnId, DatabaseId, DecodeError, RollupId, Sequence, TableId};

use crate::records::{
    self, AddColumns, DeleteRows, DropDatabase, DropFields, DropRollup, Event, PutRollup, SetRetention,
};
use crate::wire::Wire;
use crate::{
    Catalog, Change, ColumnSet, Deed, Entry, Graft, GraftKind, RawRecord, Record, RollupChange, RowDelete,
    RowFilter, Scope, TokenHash, wire_enum, wire_struct,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// The entry that made it.
    pub sequence: Sequence,
    pub scope: Scope,
    pub what: Withdrawn,
    /// It is a drop or a period that followed a copy of its database's rows, or a new rollup of them, so it may have been the end of a move.
    pub may_have_moved: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Withdrawn {
    Token(TokenHash),
    /// The database or the table.
    All,
    Fields(ColumnSet),
    Rows(RowFilter),
    Rollup(RollupId),
    /// Longer periods are listed too, since they bound what a shorter one takes.
    Period {
        retention: Option<Duration>,
        now: i64,
    },
}

wire_struct!(Withdrawal { sequence, scope, what, may_have_moved });
wire_enum!(Withdrawn {
    1 => Token(hash),
    2 => All,
    3 => Fields(columns),
    4 => Rows(rows),
    5 => Rollup(id),
    6 => Period { retention, now },
});

/// Gathers them from a log's entries, in their order.
#[derive(Debug, Default)]
pub struct Withdrawals {
    pub all: Vec<Withdrawal>,
    /// The databases that restores and statements have read, and the names of those that have had an `INSERT`.
    copied: (BTreeSet<DatabaseId>, BTreeSet<String>),
    /// Those that have got a rollup.
    rolled_up: BTreeSet<DatabaseId>,
    /// What those entries have created, and the first column that they have added to each table.
    born: BTreeSet<Scope>,
    born_rollups: BTreeSet<RollupId>,
    first_columns: BTreeMap<TableId, ColumnId>,
    /// The last entry that was a promotion.
    promotion: Option<Sequence>,
}

impl Withdrawals {
    /// For the entries after `catalog`. A site that takes over from there calls off the restores that are under way.
    pub fn after(catalog: &Catalog) -> Self {
        let restores = catalog.grafts().map(|it| it.1).filter(|it| it.kind == GraftKind::Restore);
        Self { copied: (restores.map(|it| it.source).collect(), BTreeSet::new()), ..Self::default() }
    }

    /// `names` is any catalog of about that time.
    pub fn take(&mut self, entry: &Entry, names: &Catalog) -> Result<(), DecodeError> {
        entry.for_each_record(|record, _| {
            self.note(entry.sequence, record)?;
            let Some((scope, what)) = Withdrawn::by(record)? else { return Ok(()) };
            let is_copied = |id| {
                self.copied.0.contains(&id)
                    || names.database(id).is_some_and(|it| self.copied.1.contains(&*it.name))
            };
            let may_have_moved = scope.database().is_some_and(|id| match what {
                Withdrawn::Token(_) | Withdrawn::Rows(_) => false,
                // These take the figures of every rollup too.
                Withdrawn::All | Withdrawn::Fields(_) => is_copied(id),
                Withdrawn::Rollup(_) | Withdrawn::Period { .. } => {
                    is_copied(id) || self.rolled_up.contains(&id)
                }
            });
            // A period that was carried out without a later one could go on taking rows that the other site keeps.
            if may_have_moved && matches!(what, Withdrawn::Period { .. }) {
                let periods = self.all.iter_mut().filter(|it| matches!(it.what, Withdrawn::Period { .. }));
                periods
                    .filter(|it| it.scope.database() == scope.database())
                    .for_each(|it| it.may_have_moved = true);
            }
            self.all.push(Withdrawal { sequence: entry.sequence, scope, what, may_have_moved });
            Ok(())
        })
    }

    fn note(&mut self, sequence: Sequence, record: &RawRecord<'_>) -> Result<(), DecodeError> {
        match record.id {
            records::COPIED => _ = self.copied.0.insert(Wire::decode(record.key)?),
            _ if record.tombstone => {}
            records::CREATE_DATABASE | records::CREATE_TABLE => _ = self.born.insert(record.scope),
            records::ADD_COLUMNS if let Some((_, table)) = record.scope.table() => {
                self.first_columns.entry(table).or_insert(AddColumns::decode(record.body)?.first);
            }
            records::PUT_ROLLUP => {
                let PutRollup { rollup } = PutRollup::decode(record.body)?;
                if rollup.since == sequence {
                    self.born_rollups.insert(rollup.id);
                    self.rolled_up.extend(record.scope.database());
                }
            }
            records::GRAFT
                if let Graft { source, kind: GraftKind::Restore, .. } = Graft::decode(record.body)? =>
            {
                self.copied.0.insert(source);
            }
            records::DEED => {
                let deed = Deed::take(&mut windlass_base::Reader::new(record.body))?;
                self.copied.1.extend(deed.action.starts_with("insert").then_some(deed.database));
            }
            records::PROMOTION => self.promotion = Some(sequence),
            // This follows the record of a deletion that can be taken back. A promotion's stands for a final one.
            records::UNDOABLE_DELETE if self.promotion != Some(sequence) => {
                let RowDelete { sequence: made, rows, .. } = RowDelete::decode(record.body)?;
                let what = Withdrawn::Rows(rows);
                self.all.pop_if(|it| {
                    (made, it.sequence, it.scope, &it.what) == (sequence, made, record.scope, &what)
                });
            }
            _ => {}
        }
        Ok(())
    }

    /// Those that concern what was there before the first entry. Another history has given the newer IDs to other things.
    pub fn of_older_things(&self) -> Vec<Withdrawal> {
        let narrowed = |it: &Withdrawal| {
            let within = [it.scope.database().map(Scope::Database), Some(it.scope)];
            within.iter().flatten().all(|scope| !self.born.contains(scope)).then_some(())?;
            let first = it.scope.table().and_then(|(_, table)| self.first_columns.get(&table));
            let is_old = |id: &ColumnId| first.is_none_or(|first| id < first);
            let what = match &it.what {
                Withdrawn::Fields(columns) => {
                    let old: ColumnSet = columns.ids().ok()?.filter(is_old).collect();
                    (!old.is_empty()).then_some(Withdrawn::Fields(old))?
                }
                Withdrawn::Rows(rows) if !rows.tags.iter().all(|tag| is_old(&tag.0)) => return None,
                Withdrawn::Rollup(id) if self.born_rollups.contains(id) => return None,
                what => what.clone(),
            };
            Some(Withdrawal { what, ..*it })
        };
        self.all.iter().filter_map(narrowed).collect()
    }
}

impl Withdrawn {
    fn by(record: &RawRecord<'_>) -> Result<Option<(Scope, Self)>, DecodeError> {
        let what = match (record.id, record.scope) {
            (records::TOKEN | records::TOKEN_V2 | records::GROUP, _) if record.tombstone => {
                Self::Token(Wire::decode(record.key)?)
            }
            (records::DROP_FIELD | records::PURGE, Scope::Column(database, table, column)) => {
                return Ok(Some((
                    Scope::Table(database, table),
                    Self::Fields([column].into_iter().collect()),
                )));
            }
            (records::DROP_DATABASE | records::DROP_TABLE | records::PURGE, _) => Self::All,
            (records::DROP_FIELDS, _) => Self::Fields(DropFields::decode(record.body)?.columns),
            (records::DELETE_ROWS, _) => Self::Rows(DeleteRows::decode(record.body)?.rows),
            (records::DROP_ROLLUP, _) => Self::Rollup(DropRollup::decode(record.body)?.id),
            (records::SET_RETENTION, _) => {
                let SetRetention { retention, now } = SetRetention::decode(record.body)?;
                Self::Period { retention, now }
            }
            _ => return Ok(None),
        };
        Ok(Some((record.scope, what)))
    }
}

impl Withdrawal {
    pub(crate) fn table(&self) -> Option<TableId> {
        self.scope.table().map(|it| it.1)
    }

    /// Whether `catalog` still has what it takes, as far as that tells without a schema.
    fn concerns(&self, catalog: &Catalog) -> bool {
        let database = self.scope.database().and_then(|id| catalog.database(id));
        let database =
            database.filter(|it| self.table().is_none_or(|table| catalog.may_hold_table(it.id, table)));
        match (&self.what, database, self.table()) {
            (Withdrawn::Token(hash), ..) => catalog.token_as_listed(hash).is_some(),
            (Withdrawn::All | Withdrawn::Period { .. }, Some(_), _)
            | (Withdrawn::Rows(_), Some(_), Some(_)) => true,
            (Withdrawn::Fields(columns), Some(database), Some(table)) => {
                columns.ids().into_iter().flatten().any(|id| !database.rules(table).is_field_dropped(id))
            }
            (&Withdrawn::Rollup(id), Some(database), None) => database.rollup(id).is_some(),
            _ => false,
        }
    }

    /// Whether it leaves nothing for `other` to take.
    pub fn covers(&self, other: &Self) -> bool {
        self.scope == other.scope
            && matches!((&self.what, &other.what), (Withdrawn::Rows(own), Withdrawn::Rows(rows)) if own.covers(rows))
    }

    /// The changes that carry it out in `catalog`. They are meant to be [final](crate::Hint::Final).
    pub fn changes(
        &self,
        catalog: &Catalog,
        has_column: impl Fn(ColumnId) -> bool,
        nonce: u64,
    ) -> Vec<Change> {
        let purge = |scope| catalog.hidden(scope).map(|it| Change::Purge { scope, until: it.until });
        let change = match (&self.what, self.scope) {
            _ if !self.concerns(catalog) => None,
            (&Withdrawn::Token(hash), _) => Some(Change::RevokeToken { hash }),
            (Withdrawn::All, Scope::Database(database)) => {
                purge(self.scope).or(Some(Change::DropDatabaseAndGrants { database }))
            }
            (Withdrawn::All, Scope::Table(database, table)) => Some(Change::DropTable { database, table }),
            (Withdrawn::Fields(columns), Scope::Table(database, table)) => {
                let ids = || columns.ids().into_iter().flatten();
                let columns: ColumnSet = ids().filter(|&id| has_column(id)).collect();
                let listed = (!columns.is_empty()).then_some(Change::DropFields { database, table, columns });
                return ids()
                    .filter_map(|id| purge(Scope::Column(database, table, id)))
                    .chain(listed)
                    .collect();
            }
            (Withdrawn::Rows(rows), Scope::Table(database, table)) => (rows
                .tags
                .iter()
                .all(|it| has_column(it.0)))
            .then(|| Change::DeleteRows { database, table, rows: rows.clone(), nonce }),
            (&Withdrawn::Rollup(id), Scope::Database(database)) => {
                Some(Change::Rollup { database, change: RollupChange::Destroy { id, until: None } })
            }
            (&Withdrawn::Period { retention, now }, scope) => scope
                .database()
                .map(|database| Change::SetRetention { database, table: self.table(), retention, now }),
            _ => None,
        };
        Vec::from_iter(change)
    }

    fn hide_in(&self, catalog: &mut Catalog) -> Result<(), DecodeError> {
        let scope = self.scope;
        match (self.what.clone(), scope.table()) {
            (Withdrawn::Token(hash), _) => catalog
                .token_as_listed(&hash)
                .map_or(Ok(()), |token| catalog.apply_record(&token.revocation().as_raw())),
            (Withdrawn::All, None) => DropDatabase {}.apply(scope, catalog),
            (Withdrawn::All, Some((database, table))) => catalog.forget_table(database, table),
            (Withdrawn::Fields(columns), _) => DropFields { columns }.apply(scope, catalog),
            (Withdrawn::Rows(rows), _) => DeleteRows { rows, nonce: 0 }.apply(scope, catalog),
            (Withdrawn::Rollup(id), _) => DropRollup { id }.apply(scope, catalog),
            (Withdrawn::Period { retention, now }, _) => {
                SetRetention { retention, now }.apply(scope, catalog)
            }
        }
    }
}

impl Catalog {
    /// What a statement commits once it has saved rows that it read from `sources`, so that a standby which lacks any of
    /// those rows also lacks this. Each deletes a note that was never set.
    pub fn notes_of_copy(&self, sources: &[DatabaseId]) -> Vec<Change> {
        let note = |id: &DatabaseId| {
            let (scope, key, body) = (Scope::Cluster, id.encode().into(), Bytes::new());
            Change::Attach(Record { id: records::COPIED, skip_safe: true, tombstone: true, scope, key, body })
        };
        self.standbys().next().map_or_else(Vec::new, |_| sources.iter().map(note).collect())
    }

    /// Those of `withdrawals` that may take something from it. Periods count only in a database where one of them is shorter.
    pub fn outstanding<'a>(&self, withdrawals: impl Iterator<Item = &'a Withdrawal>) -> Vec<&'a Withdrawal> {
        let mut all = Vec::from_iter(withdrawals.filter(|it| it.concerns(self)));
        let shortened = |it: &&Withdrawal| {
            let Withdrawn::Period { retention, .. } = it.what else { return None };
            it.scope
                .database()
                .filter(|&id| self.database(id).is_some_and(|of| of.would_shorten(it.table(), retention)))
        };
        let shortened = BTreeSet::from_iter(all.iter().filter_map(shortened));
        all.retain(|it| {
            !matches!(it.what, Withdrawn::Period { .. })
                || it.scope.database().is_some_and(|id| shortened.contains(&id))
        });
        all
    }

    /// What queries may see of it, after those of `withdrawals` that came later. No entry can be applied to the result.
    pub fn without(&self, withdrawals: &[Withdrawal]) -> Self {
        // As the next entry, so that they reach all that this one has stamped.
        let mut rest = Self { sequence: self.sequence.next(), ..self.clone() };
        let later = self.outstanding(withdrawals.iter().filter(|it| it.sequence > self.sequence));
        for withdrawal in &later {
            if withdrawal.concerns(&rest) {
                _ = withdrawal.hide_in(&mut rest);
            }
        }
        // A query would otherwise wait for that entry.
        for it in later {
            let Some(before) = it.scope.database().and_then(|id| self.database(id)) else { continue };
            let Ok(database) = rest.database_mut(before.id) else { continue };
            database.invalidated = before.invalidated;
            if let Some(table) = it.table() {
                database.edit_rules(table, |rules| rules.invalidated = before.rules(table).invalidated);
            }
        }
        Self { sequence: self.sequence, topology: self.topology, ..rest }
    }
}
