//! The erasures that a promotion makes ahead of its cut.
//!
//! A client may have copied the rows elsewhere first, by writes that this site lacks and that look like any others. So each
//! erasure is made in the form that an operator can take back: no reader sees its rows, and they are still stored.

use std::time::Duration;

use windlass_base::{DatabaseId, Sequence, TableId};

use crate::past::{key_of, setting, tombstone, undoable_note};
use crate::records::REPRIEVE;
use crate::wire::Wire;
use crate::{
    Catalog, Change, Database, Expired, Final, Record, RollupChange, RowDelete, Scope, Withdrawal, Withdrawn,
    wire_struct,
};

/// The `until` of such a drop or period, which is the start of the year 2200. It ends by `rejoin`, or by an operator's order.
pub const UNTIL_TOLD: i64 = 7_258_118_400_000_000_000;

/// What the lost primary has taken away since a cut.
#[derive(Clone, Copy, Default)]
pub struct SinceCut<'a> {
    pub withdrawn: &'a [Withdrawal],
    /// The drops of databases whose segments a node of release 0.9.0 has deleted already, to make room.
    pub given_up: &'a [Withdrawal],
    /// How long a deletion can be taken back, below the level of [`REPRIEVE`].
    pub undo_window: Duration,
}

/// Rows that a promotion has hidden in a form which would otherwise become final by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reprieve {
    pub table: TableId,
    /// Unless the next is set, this is in force, and the past is kept from there on.
    pub delete: RowDelete,
    /// A deletion would take a rollup's figures too. So the time of its rows is closed in its place, and nothing is sealed
    /// meanwhile. It was open from this time on.
    pub was_open_from: Option<i64>,
}

wire_struct!(Reprieve { table, delete, was_open_from });

impl Reprieve {
    pub fn record(&self, database: DatabaseId) -> Record {
        let key = [key_of(&self.delete), self.table.encode()].concat();
        setting(REPRIEVE, Scope::Database(database), &key, Some(self.encode()))
    }

    /// The changes that destroy its rows, and none that have been written since.
    fn end(&self, catalog: &Catalog, database: &Database, now: i64) -> Vec<Change> {
        let (table, delete, id) = (self.table, self.delete.clone(), database.id);
        let own = Change::Attach(tombstone(&self.record(id)));
        if self.was_open_from.is_some() {
            let rows =
                Expired { before: delete.rows.last.saturating_add(1), exempt: Vec::new(), newer: table };
            return [rows.changes(database, table, now), vec![own]].concat();
        }
        [catalog.make_final(id, table, delete), vec![own]].concat()
    }
}

impl Catalog {
    /// The changes by which a deletion that could be taken back no longer can.
    pub fn make_final(&self, database: DatabaseId, table: TableId, delete: RowDelete) -> Vec<Change> {
        let offer = Change::Attach(tombstone(&undoable_note(Scope::Table(database, table), &delete)));
        vec![Final { table, delete }.note(database), offer, self.call_for_scrub(database)]
    }
}

impl Database {
    pub fn reprieves(&self) -> impl Iterator<Item = Reprieve> {
        self.attachments.of_type(REPRIEVE).filter_map(|it| Reprieve::decode(&it.body).ok())
    }

    /// Whether its rollups must leave the raw rows of their closed time in the store.
    pub fn has_reprieved_time(&self) -> bool {
        self.reprieves().any(|it| it.was_open_from.is_some())
    }

    /// Whether at the wall time `now` a table has lost those rows, or a promotion has hidden them.
    pub fn hides_for_good(&self, table: TableId, rows: &Expired, now: i64) -> bool {
        let own = self.shortening(Some(table));
        let period = own.filter(|it| it.retention.is_some()).or(self.shortening(None));
        rows.before <= self.kept_from(table, now).max(self.open_from(Some(table)))
            || period.is_some_and(|it| it.until == UNTIL_TOLD) && rows.before <= self.shown_from(table, now)
            || self.reprieves().any(|it| it.table == table && it.delete.rows.covers(&rows.rows()))
    }
}

impl Withdrawal {
    /// Whether it is a drop that a promotion has made in `catalog`, and that can still be taken back.
    pub fn is_reprieved(&self, catalog: &Catalog) -> bool {
        match self.what {
            Withdrawn::Rollup(_) => !self.ends_of_reprieve(catalog, 0).is_empty(),
            _ => {
                let mut left = self.scopes().filter(|&it| !catalog.is_destroyed(it)).peekable();
                left.peek().is_some() && left.all(|it| catalog.is_kept_until_told(it))
            }
        }
    }

    /// The intents that destroy what a promotion has kept of it. The wall time `now` has passed.
    pub fn ends_of_reprieve(&self, catalog: &Catalog, now: i64) -> Vec<Vec<Change>> {
        let Some(found) = self.scope.database().and_then(|id| catalog.database(id)) else {
            return Vec::new();
        };
        let (database, end) = (found.id, |it: Reprieve| it.end(catalog, found, now));
        match &self.what {
            &Withdrawn::Rollup(id) => {
                let until = found.rollup(id).and_then(|it| it.dropped_until).filter(|&it| it == UNTIL_TOLD);
                let end = Change::Rollup { database, change: RollupChange::Destroy { id, until } };
                Vec::from_iter(until.map(|_| vec![end]))
            }
            Withdrawn::Rows(rows) => {
                let is_its = |it: &Reprieve| Some(it.table) == self.table() && rows.covers(&it.delete.rows);
                found.reprieves().filter(is_its).map(end).collect()
            }
            Withdrawn::Expired(rows) => {
                let is_its =
                    |it: &Reprieve| rows.covers(self.scope, it.table) && rows.rows() == it.delete.rows;
                let periods = found.shortenings().filter(|(table, it)| {
                    it.until == UNTIL_TOLD
                        && table.map_or(self.table().is_none(), |it| rows.covers(self.scope, it))
                });
                let set = |(table, it): (_, crate::Shortening)| {
                    vec![Change::SetRetention { database, table, retention: it.retention, now }]
                };
                found.reprieves().filter(is_its).map(end).chain(periods.map(set)).collect()
            }
            _ => {
                let kept = self.scopes().filter(|&it| catalog.is_kept_until_told(it));
                let purges = Vec::from_iter(kept.map(|scope| Change::Purge { scope, until: UNTIL_TOLD }));
                Vec::from_iter(Some(purges).filter(|it| !it.is_empty()))
            }
        }
    }

    /// The database, table or fields that it drops.
    fn scopes(&self) -> impl Iterator<Item = Scope> {
        let fields = match (&self.what, self.scope) {
            (Withdrawn::Fields(columns), Scope::Table(database, table)) => {
                columns.ids().ok().map(|ids| ids.map(move |id| Scope::Column(database, table, id)))
            }
            _ => None,
        };
        self.drops_all().then_some(self.scope).into_iter().chain(fields.into_iter().flatten())
    }
}

impl Catalog {
    /// The entry from which on the past holds rows that a promotion has hidden.
    pub fn reprieved_since(&self) -> Option<Sequence> {
        let deletes = self.databases().flat_map(|it| it.reprieves()).filter(|it| it.was_open_from.is_none());
        deletes.map(|it| it.delete.sequence).min()
    }

    /// All that promotions have hidden, and that waits to be destroyed or taken back.
    pub fn reprieved(&self) -> Vec<(Scope, Withdrawn)> {
        let mut all = Vec::new();
        for found in self.databases() {
            let whole = Scope::Database(found.id);
            let scope_of = |table: Option<_>| table.map_or(whole, |table| Scope::Table(found.id, table));
            all.extend(found.hidden().filter(|it| it.1.until == UNTIL_TOLD).map(|it| (it.0, Withdrawn::All)));
            let rollups = found.rollups().iter().filter(|it| it.dropped_until == Some(UNTIL_TOLD));
            all.extend(rollups.map(|it| (whole, Withdrawn::Rollup(it.id))));
            for (table, it) in found.shortenings().filter(|it| it.1.until == UNTIL_TOLD) {
                all.push((scope_of(table), Withdrawn::Period { retention: it.retention, now: 0 }));
            }
            for Reprieve { table, delete: RowDelete { rows, .. }, was_open_from } in found.reprieves() {
                let closed =
                    Expired { before: rows.last.saturating_add(1), exempt: Vec::new(), newer: table };
                let what = was_open_from.map_or(Withdrawn::Rows(rows), |_| Withdrawn::Expired(closed));
                all.push((scope_of(Some(table)), what));
            }
        }
        all
    }

    fn is_kept_until_told(&self, scope: Scope) -> bool {
        self.hidden(scope).is_some_and(|it| it.until == UNTIL_TOLD)
    }
}
