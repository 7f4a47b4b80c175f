//! What shorter periods have taken, which is tables and a time.
//!
//! What an order for a period does depends on all the others, so at a site that has had different ones it would take other rows.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{DecodeError, TableId};

use super::{Withdrawal, Withdrawn};
use crate::database::kept_from;
use crate::records::{Event, SetRetention};
use crate::rules::Expiry;
use crate::{Catalog, Change, Database, RowFilter, Scope, wire_struct};

/// The raw rows before a time, of the tables of a withdrawal's scope. Rollups keep their figures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expired {
    pub before: i64,
    /// In ID order: the tables that had a period of their own.
    pub exempt: Vec<TableId>,
    /// The first table that only one of the sites has.
    pub newer: TableId,
}

wire_struct!(Expired { before, exempt, newer });

impl Expired {
    pub fn covers(&self, scope: Scope, table: TableId) -> bool {
        scope
            .table()
            .map_or(table < self.newer && self.exempt.binary_search(&table).is_err(), |it| it.1 == table)
    }

    /// The deletion that takes the same from a table without rollups.
    pub fn rows(&self) -> RowFilter {
        RowFilter { first: i64::MIN, last: self.before.saturating_sub(1), tags: Vec::new() }
    }

    /// The changes that take it from a table for good, and leave the periods as they are. `now` has passed.
    pub fn changes(&self, of: &Database, table: TableId, now: i64) -> Vec<Change> {
        let (database, table) = (of.id, Some(table));
        let period = Duration::from_nanos(now.saturating_sub(self.before).max(1) as u64);
        let own = table.and_then(|it| of.rules(it).retention);
        let set = |retention| Change::SetRetention { database, table, retention, now };
        let pending = of.shortening(table).map(|shortening| Change::Shorten { database, table, shortening });
        [set(Some(period)), set(own)].into_iter().chain(pending).collect()
    }

    pub(super) fn hide_in(self, scope: Scope, catalog: &mut Catalog) -> Result<(), DecodeError> {
        let (sequence, Self { before, exempt, .. }) = (catalog.sequence, self);
        let database =
            catalog.database_mut(scope.database().ok_or(DecodeError("a period has no database"))?)?;
        // Under a rollup, no expiry counts that came after it.
        for closed in database.rollups.iter_mut().map(|it| &mut Arc::make_mut(it).closed) {
            if let Some((_, table)) = scope.table() {
                closed.set(table, closed.of(table).max(before));
                continue;
            }
            exempt.iter().for_each(|&table| closed.set(table, closed.of(table)));
            let own =
                closed.own.iter_mut().filter(|it| exempt.binary_search(&it.0).is_err()).map(|it| &mut it.1);
            own.chain([&mut closed.shared]).for_each(|time| *time = before.max(*time));
        }
        let expiry = Expiry { sequence, before, exempt };
        match scope.table() {
            Some((_, table)) => database.edit_rules(table, |rules| rules.expiries.push(expiry)),
            None => database.expiries.push(expiry),
        }
        Ok(())
    }
}

impl Catalog {
    /// Those of `withdrawals` that came after it, with what the periods among them took in their place.
    pub fn as_taken(&self, withdrawals: &[Withdrawal]) -> Vec<Withdrawal> {
        self.replay_periods(withdrawals).0
    }

    /// The same, with a catalog that has the periods which the other site was left with.
    pub(crate) fn replay_periods(&self, withdrawals: &[Withdrawal]) -> (Vec<Withdrawal>, Self) {
        let mut theirs = self.clone();
        let taken = |it: &Withdrawal| {
            let Withdrawn::Period { retention, now } = it.what else { return Some(it.clone()) };
            let (id, table) = (it.scope.database()?, it.table());
            let old =
                theirs.database(id).filter(|_| table.is_none_or(|table| self.may_hold_table(id, table)))?;
            let (shortens, period) =
                (old.would_shorten(table, retention), retention.or(table.and(old.retention)));
            let exempt = old.tables_with_periods().filter(|_| table.is_none()).collect();
            SetRetention { retention, now }.apply(it.scope, &mut theirs).ok()?;
            let rows = Expired { before: kept_from(period, now), exempt, newer: self.next.table };
            (shortens && rows.before > i64::MIN)
                .then_some(Withdrawal { what: Withdrawn::Expired(rows), ..*it })
        };
        (withdrawals.iter().filter(|it| it.sequence > self.sequence).filter_map(taken).collect(), theirs)
    }
}
