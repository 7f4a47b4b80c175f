//! How far a final retention may take raw rows out of the past of a table with rollups.
//!
//! A past state computes some of its figures from its raw rows. So those stay until the coordinator has stored all such
//! figures, and has put that on record as a *settlement*. The buckets that it frees are then final in every state.

use windlass_base::{DatabaseId, RollupId, Sequence, TableId};

use super::{FinalExpiry, Writes, setting, tombstone};
use crate::records::SETTLEMENT;
use crate::wire::Wire;
use crate::{Change, Database, Record, Rollup, Scope, wire_struct};

/// Its body is the entry from which a database's final expiries await a settlement. Every other key is a settlement's entry.
const HOLD: &[u8] = b"";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// It is of the states below this, and of the final expiries up to it.
    pub entry: Sequence,
    pub writes: Writes,
    /// As they were then.
    rollups: Vec<Rollup>,
}

wire_struct!(Settlement { entry, writes, rollups });

impl Settlement {
    pub(crate) fn record(&self, database: DatabaseId) -> Record {
        setting(SETTLEMENT, Scope::Database(database), &self.entry.0.to_be_bytes(), Some(self.encode()))
    }

    /// The change that takes it off the record.
    pub fn forget(&self, database: DatabaseId) -> Change {
        Change::Attach(tombstone(&self.record(database)))
    }

    /// The time before which it lets an expiry's rows go. Every rollup that counts them has taken over from those.
    pub(super) fn frees_before(&self, expiry: &FinalExpiry, table: TableId) -> i64 {
        let older = self.rollups.iter().filter(|it| it.covers(table) && it.since <= expiry.sequence);
        let taken_over = older.map(|it| it.follows_from(table).max(it.counts_from(table))).min();
        taken_over.filter(|_| expiry.sequence <= self.entry).map_or(i64::MIN, |it| it.min(expiry.before))
    }

    /// The start of a rollup's first bucket that keeps all its raw rows.
    pub fn whole_from(&self, database: &Database, rollup: RollupId, table: TableId) -> i64 {
        let Some(rollup) = self.rollups.iter().find(|it| it.id == rollup) else { return i64::MIN };
        let held = database.final_expiries_since(table, rollup.since).filter(|it| database.holds_back(it));
        rollup.whole_from(table, held.map(|it| self.frees_before(&it, table)))
    }

    /// No bucket that it makes final, of any table, reaches this time.
    pub fn end(&self, database: &Database) -> i64 {
        let erased =
            database.final_expiries().filter(|it| it.sequence <= self.entry).map(|it| it.before).max();
        let end = |it: &Rollup| Some(it.bucket_end(erased?).min(it.sealed.latest()));
        self.rollups.iter().filter_map(end).max().unwrap_or(i64::MIN)
    }

    /// For each time that it has for an expiry, a table that has it.
    fn samples(&self, expiry: &FinalExpiry) -> Vec<TableId> {
        if expiry.is_of_one() {
            return vec![expiry.tables[0]];
        }
        let named = self.rollups.iter().flat_map(|it| {
            it.sealed.own.iter().chain(&it.from.own).map(|own| own.0).chain(it.terms.tables.iter().copied())
        });
        named.filter(|&it| expiry.covers(it)).chain([TableId(u32::MAX)]).collect()
    }
}

impl Rollup {
    /// The start of the first bucket that has all its raw rows, once those before some times are gone.
    fn whole_from(&self, table: TableId, freed: impl Iterator<Item = i64>) -> i64 {
        let freed = freed.max().filter(|&it| it > self.counts_from(table));
        freed.map_or(i64::MIN, |it| self.span(table, it - 1).end)
    }
}

impl Database {
    /// The start of a rollup's first bucket whose raw rows the past has in full, at whatever level they were erased.
    pub fn whole_from(&self, rollup: &Rollup, table: TableId) -> i64 {
        let expiries = self.final_expiries_since(table, rollup.since);
        rollup.whole_from(table, expiries.filter_map(|it| it.frees_before(self, table, Sequence(0))))
    }

    /// The record by which the final expiries from an entry on await a settlement, unless it has one.
    pub(crate) fn hold(&self, from: Sequence) -> Option<Record> {
        self.held_from()
            .is_none()
            .then(|| setting(SETTLEMENT, Scope::Database(self.id), HOLD, Some(from.encode())))
    }

    fn held_from(&self) -> Option<Sequence> {
        Wire::decode(self.attachments.get(SETTLEMENT, Scope::Database(self.id), HOLD)?).ok()
    }

    /// Whether its rows await a settlement. Those of an expiry from below that level go as soon as they are sealed.
    pub fn holds_back(&self, expiry: &FinalExpiry) -> bool {
        self.held_from().is_some_and(|from| from <= expiry.sequence)
    }

    /// Oldest first.
    pub fn settlements(&self) -> impl Iterator<Item = Settlement> {
        let records = self.attachments.of_type(SETTLEMENT).filter(|it| it.key != HOLD);
        records.filter_map(|it| Settlement::decode(&it.body).ok()).map(|mut settlement| {
            for rollup in &mut settlement.rollups {
                rollup.seams = self.rollup(rollup.id).map(|it| it.seams.clone()).unwrap_or_default();
            }
            settlement
        })
    }

    /// The start of a rollup's first bucket from which no settlement has freed a raw row.
    pub fn unsettled_from(&self, rollup: RollupId, table: TableId) -> i64 {
        self.settlements().map(|it| it.whole_from(self, rollup, table)).max().unwrap_or(i64::MIN)
    }

    /// The settlement as of this catalog, whose last entry is given, if that would free more.
    pub fn due_settlement(&self, entry: Sequence) -> Option<Settlement> {
        let next = Settlement {
            entry,
            writes: Writes::unknown(),
            rollups: self.rollups.iter().map(|it| Rollup::clone(it)).collect(),
        };
        let frees_more = |expiry: FinalExpiry| {
            let is_news = |table| {
                self.settled_before(&expiry, table).is_some_and(|it| it < next.frees_before(&expiry, table))
            };
            next.samples(&expiry).into_iter().any(is_news)
        };
        self.final_expiries().filter(|it| self.holds_back(it)).any(frees_more).then_some(next)
    }

    /// The time before which the rows of a held expiry may go. `None` if no rollup counts them.
    pub(super) fn settled_before(&self, expiry: &FinalExpiry, table: TableId) -> Option<i64> {
        let older = self.rollups_of(table).filter(|it| it.since <= expiry.sequence);
        let uncounted = older.map(|it| it.counts_from(table).min(expiry.before)).min()?;
        Some(self.settlements().map(|it| it.frees_before(expiry, table)).fold(uncounted, Ord::max))
    }

    /// For a lowering: the changes that take all of this off the record.
    pub fn unsettle(&self) -> Vec<Change> {
        self.attachments.of_type(SETTLEMENT).map(|it| Change::Attach(tombstone(it))).collect()
    }
}
