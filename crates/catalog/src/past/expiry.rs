//! What a retention that was shortened for good has erased.

use std::time::Duration;

use windlass_base::{DatabaseId, Sequence, TableId};

use super::{setting, tombstone};
use crate::database::kept_from;
use crate::records::{CUTS, SET_RETENTION, SetRetention};
use crate::wire::Wire;
use crate::{Catalog, Change, Database, Entry, Record, Records, Rollup, Scope, wire_struct};

/// The start of their keys of [`CUTS`].
const KEY: &[u8] = b"r";
/// The same for [veils](Database::veils).
const VEIL_KEY: &[u8] = b"n";
/// So many fit into a value of the catalog. A database with more gets a record for each run of its tables.
const MAX_EXEMPT: usize = 8192;

/// The raw rows of some tables that are stamped below `sequence` and lie before `before`. That bound never moves: what
/// expires later was there at some cut, and a restore to that has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalExpiry {
    pub sequence: Sequence,
    pub before: i64,
    /// The first and the last.
    pub(super) tables: [TableId; 2],
    /// In ID order: those among them that had a period of their own.
    pub(super) exempt: Vec<TableId>,
    /// The database's shortening before this one, which may lack its record.
    pub(super) follows: Option<Sequence>,
}

wire_struct!(FinalExpiry { sequence, before, tables, exempt, follows });

impl FinalExpiry {
    /// What the entry `sequence` erases by setting the period of a table, or with `None` of the database, at the time `now`.
    /// The tables from `newer` on do not exist yet.
    pub(crate) fn between(
        [old, new]: [&Database; 2],
        table: Option<TableId>,
        (sequence, newer): (Sequence, TableId),
        now: i64,
    ) -> Vec<Self> {
        let period = |it: &Database| {
            table.map_or(it.retention, |table| it.retention_of(table)).unwrap_or(Duration::MAX)
        };
        let (before, follows) = (kept_from(Some(period(new)), now), old.last_final_shortening());
        if period(new) >= period(old) {
            return Vec::new();
        }
        let all = match table {
            Some(table) => vec![Self::of_one(sequence, before, table)],
            None => Self::of_all_but((sequence, newer), before, new.tables_with_periods().collect()),
        };
        all.into_iter().map(|it| Self { follows, ..it }).collect()
    }

    pub(crate) fn of_one(sequence: Sequence, before: i64, table: TableId) -> Self {
        Self { sequence, before, tables: [table; 2], exempt: Vec::new(), follows: None }
    }

    /// For the tables before `newer` that are not `spared`.
    pub(crate) fn of_all_but(
        (sequence, newer): (Sequence, TableId),
        before: i64,
        mut spared: Vec<TableId>,
    ) -> Vec<Self> {
        let (mut all, mut first) = (Vec::new(), TableId(0));
        spared.push(newer);
        spared.sort_unstable();
        spared.dedup();
        for exempt in spared.chunks(MAX_EXEMPT) {
            let last = exempt[exempt.len() - 1];
            all.push(Self {
                sequence,
                before,
                tables: [first, last],
                exempt: exempt.to_vec(),
                follows: None,
            });
            first = TableId(last.0.saturating_add(1));
        }
        all
    }

    /// Whether an entry sets any period.
    pub fn may_be_in(entry: &Entry) -> bool {
        Records::new(&entry.records).flatten().any(|it| it.id == SET_RETENTION)
    }

    /// Those of an entry that has no records of them, given the catalogs on either side of it. The time `passed` has passed.
    pub fn in_entry(entry: &Entry, [old, new]: [&Catalog; 2], passed: i64) -> Vec<(DatabaseId, Self)> {
        let (mut all, place) = (Vec::new(), (entry.sequence, new.next.table));
        for record in Records::new(&entry.records).flatten().filter(|it| it.id == SET_RETENTION) {
            if let Some(id) = record.scope.database()
                && let (Some(old), Some(new)) = (old.database(id), new.database(id))
                && let Ok(SetRetention { now, .. }) = SetRetention::decode(record.body)
            {
                // Under a rollup the record may have no time.
                let now = if now == i64::MIN { entry.author.wall_time.min(passed) } else { now };
                let table = record.scope.table().map(|it| it.1);
                all.extend(Self::between([old, new], table, place, now).into_iter().map(|it| (id, it)));
            }
        }
        all
    }

    pub fn covers(&self, table: TableId) -> bool {
        (self.tables[0]..=self.tables[1]).contains(&table) && self.exempt.binary_search(&table).is_err()
    }

    /// The time before which a table's erased rows may leave an object that is stamped `stamp`. Its rollups must have taken
    /// over from them. Until then they are merged into later objects, where no other row is as old.
    pub fn frees_before(&self, database: &Database, table: TableId, stamp: Sequence) -> Option<i64> {
        let older = database.rollups_of(table).filter(|it| it.since <= self.sequence);
        let taken_over = match database.holds_back(self) {
            true => database.settled_before(self, table),
            false => older.map(|it| self.taken_over_by(it, table).min(self.before)).min(),
        };
        taken_over.or((stamp < self.sequence).then_some(self.before)).filter(|_| self.covers(table))
    }

    /// The time before which a table without rollups has got no row since, unless its period has been lengthened. That is
    /// `before`, if the clocks have not been set back by the wall time `now`.
    pub fn still_holds_before(&self, database: &Database, table: TableId, now: i64) -> Option<i64> {
        let holds = self.covers(table)
            && database.rollups_of(table).next().is_none()
            && database.expiries(table).all(|(lengthened, _)| lengthened < self.sequence);
        holds.then(|| self.before.min(database.kept_from(table, now)))
    }

    /// Whether a rollup cannot take over from some of a table's rows until more of its time is closed.
    pub fn awaits_closing(&self, database: &Database, table: TableId) -> bool {
        self.covers(table)
            && database.rollups_of(table).any(|it| it.closed.of(table) < it.span(table, self.before).start)
    }

    /// It changes whenever [`Self::frees_before`] has moved on.
    pub fn progress<'a>(&'a self, database: &'a Database) -> impl Iterator<Item = i64> {
        let table = if self.is_of_one() { self.tables[0] } else { TableId(u32::MAX) };
        let settled = database.settlements().last().map(|it| it.entry.0 as i64);
        let sealed = database.rollups().iter().flat_map(move |rollup| {
            let own =
                rollup.sealed.own.iter().map(|own| own.0).filter(move |&it| it != table && self.covers(it));
            own.chain([table]).map(move |it| self.taken_over_by(rollup, it))
        });
        sealed.chain(settled)
    }

    pub(super) fn is_of_one(&self) -> bool {
        self.tables[0] == self.tables[1] && self.exempt.is_empty()
    }

    fn taken_over_by(&self, rollup: &Rollup, table: TableId) -> i64 {
        let whole = rollup.follows_from(table).min(rollup.span(table, self.before).start);
        whole.max(rollup.counts_from(table))
    }

    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        self.under(KEY, database)
    }

    pub(crate) fn veil(&self, database: DatabaseId) -> Record {
        self.under(VEIL_KEY, database)
    }

    /// The change that takes a [veil](Database::veils) off the record.
    pub fn lift(&self, database: DatabaseId) -> Change {
        Change::Attach(tombstone(&self.veil(database)))
    }

    fn under(&self, start: &[u8], database: DatabaseId) -> Record {
        let key = [start, &((self.sequence, self.before), self.tables).encode()].concat();
        setting(CUTS, Scope::Database(database), &key, Some(self.encode()))
    }

    /// The change that puts it on record.
    pub fn note(&self, database: DatabaseId) -> Change {
        Change::Attach(self.record(database))
    }

    /// The change that takes it off the record.
    pub fn forget(&self, database: DatabaseId) -> Change {
        Change::Attach(tombstone(&self.record(database)))
    }
}

impl Database {
    pub fn final_expiries(&self) -> impl Iterator<Item = FinalExpiry> {
        self.expiries_under(KEY)
    }

    /// Those of a table from an entry on. Earlier ones have taken no row that a rollup which was created then counts.
    pub fn final_expiries_since(&self, table: TableId, entry: Sequence) -> impl Iterator<Item = FinalExpiry> {
        self.final_expiries().filter(move |it| entry <= it.sequence && it.covers(table))
    }

    /// What final periods have erased under the names that this database, or its tables, had before a drop. Restores and the
    /// feed leave that out. It stays in the store, since an undrop brings back all that was dropped.
    pub fn veils(&self) -> impl Iterator<Item = FinalExpiry> {
        self.expiries_under(VEIL_KEY)
    }

    /// The [veils](Self::veils) of what is still dropped.
    pub fn veils_in_force(&self) -> impl Iterator<Item = FinalExpiry> {
        let is_dropped = |table| self.hidden().any(|it| it.0 == Scope::Table(self.id, table));
        self.veils().filter(move |it| self.is_hidden() || it.is_of_one() && is_dropped(it.tables[0]))
    }

    pub(crate) fn tables_with_periods(&self) -> impl Iterator<Item = TableId> {
        self.tables_with_rules().filter(|it| it.1.retention.is_some()).map(|it| it.0)
    }

    fn expiries_under(&self, start: &'static [u8]) -> impl Iterator<Item = FinalExpiry> {
        let records = self.attachments.of_type(CUTS).filter(move |it| it.key.starts_with(start));
        records.filter_map(|it| FinalExpiry::decode(&it.body).ok())
    }

    /// No object that is stamped this or later holds anything that was destroyed at once.
    pub fn erased_below(&self) -> Option<Sequence> {
        let (last, sealed) = (self.last_erasure()?, self.rollups().iter().map(|it| it.sealed_at).max());
        let sealed = sealed.max(self.settlements().last().map(|it| it.entry));
        sealed.filter(|_| self.final_expiries().next().is_some()).max(Some(last))
    }

    /// The last entry before `end` that shortened a period for good and has no [`FinalExpiry`] on record, as by release 0.8.0.
    pub fn unrecorded_shortening(&self, end: Sequence) -> Option<Sequence> {
        let recorded: std::collections::BTreeSet<_> = self.final_expiries().map(|it| it.sequence).collect();
        let named = self.final_expiries().filter_map(|it| it.follows).chain(self.last_final_shortening());
        named.filter(|it| *it < end && !recorded.contains(it)).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_record_is_pinned() {
        let (tables, exempt) = ([TableId(0), TableId(9)], vec![TableId(4)]);
        let it = FinalExpiry { sequence: Sequence(7), before: 5, tables, exempt, follows: Some(Sequence(3)) };
        let Record { key, body, .. } = it.record(DatabaseId(1));
        assert_eq!((&key[..], &body[..]), (&b"r\x07\x0a\0\x09"[..], &[7, 10, 0, 9, 1, 4, 1, 3][..]));
        assert_eq!([3, 4, 10].map(|table| it.covers(TableId(table))), [true, false, false]);
    }
}
