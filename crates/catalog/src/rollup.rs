//! Rollups, and the three times by which they take over from raw rows that expire.
//!
//! ```text
//!        from            sealed         closed         the retention's cut-off
//! ────────┼─────────────────┼──────────────┼──────────────────┼──────────────────────►
//!         │ only the rollup │ raw rows are stored, and the rollup follows them
//!         │ lines, and deletions that cut a bucket, are refused
//! ```
//!
//! Raw rows are destroyed in two steps. *Closing* a time refuses every change before it that would need them.
//! Once each shard has rolled up what it accepted until then, the time is *sealed*, and the rows may go.
//!
//! A final retention divides the bucket in which it ends with a [seam](Rollup::seams). Where it could not, a copy may be born
//! sealed beyond what is closed: that bucket is final, while the rest of its raw rows can still be read.

use std::sync::Arc;
use std::time::Duration;

use windlass_base::{RollupId, Sequence, TableId};

use crate::database::kept_from;
use crate::past::Seams;
use crate::{Catalog, Change, Database, Hint, Intent, RowFilter, expiry_step, wire_enum, wire_struct};

/// The most rollups of one database, counting the dropped ones that can be brought back.
pub const MAX_ROLLUPS: usize = 16;
/// The narrowest and the widest bucket.
pub const ROLLUP_WIDTHS: std::ops::RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(31 * 24 * 3600);

/// A rollup is written whole for each table that is closed alone. Past so many at once, or in all, the others are closed too.
const MOST_CLOSED_ALONE: [usize; 2] = [64, 4096];

/// What an operator asks for. It never changes, but for the name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollupTerms {
    pub name: Arc<str>,
    /// Of a bucket. Buckets are counted from 1970.
    pub every: Duration,
    /// In ID order. Empty for every table, present and future.
    pub tables: Vec<TableId>,
    /// `None` is for ever.
    pub retention: Option<Duration>,
}

/// Figures for each series and bucket of a database's tables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rollup {
    pub id: RollupId,
    /// The entry that created it.
    pub since: Sequence,
    pub terms: RollupTerms,
    /// If it was dropped, the wall time after which it may be destroyed. It is kept up until then.
    pub dropped_until: Option<i64>,
    /// Earlier rows had expired when it was created.
    pub(crate) from: Horizon,
    pub(crate) closed: Horizon,
    /// The entry that last moved `closed`.
    pub(crate) closed_at: Sequence,
    /// The first table that was created after that and after the database's period was last shortened, and so has no
    /// row before `closed`.
    pub(crate) newer_tables: TableId,
    pub(crate) sealed: Horizon,
    /// The entry that last moved `sealed`.
    pub(crate) sealed_at: Sequence,
    pub(crate) seams: Seams,
}

/// A time for each table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Horizon {
    pub shared: i64,
    /// In ID order: the tables that have, or once had, a retention of their own, or were closed alone.
    pub own: Vec<(TableId, i64)>,
}

/// One step in the life of a database's rollups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RollupChange {
    /// `now` is past all that any node has destroyed.
    Create {
        terms: RollupTerms,
        now: i64,
    },
    /// Frees its name, and keeps it up until the wall time `until`.
    Hide {
        id: RollupId,
        until: i64,
    },
    Unhide {
        id: RollupId,
        name: String,
    },
    /// With `until`, only if it is still hidden until then.
    Destroy {
        id: RollupId,
        until: Option<i64>,
    },
    /// Closes what has expired by `now`, which has passed.
    Close {
        now: i64,
    },
    /// Seals what entry `through` had closed. The requester must know that every shard has rolled that up.
    Seal {
        through: Sequence,
    },
}

wire_struct!(RollupTerms { name, every, tables, retention });
wire_struct!(Horizon { shared, own });
wire_struct!(Rollup {
    id,
    since,
    terms,
    dropped_until,
    from,
    closed,
    closed_at,
    newer_tables,
    sealed,
    sealed_at,
    seams
});
wire_enum!(RollupChange {
    1 => Create { terms, now },
    2 => Hide { id, until },
    3 => Unhide { id, name },
    4 => Destroy { id, until },
    5 => Close { now },
    6 => Seal { through },
});

impl Horizon {
    pub const OPEN: Self = Self { shared: i64::MIN, own: Vec::new() };

    #[inline]
    pub fn of(&self, table: TableId) -> i64 {
        self.own.binary_search_by_key(&table, |own| own.0).map_or(self.shared, |at| self.own[at].1)
    }

    pub fn set(&mut self, table: TableId, time: i64) {
        match self.own.binary_search_by_key(&table, |own| own.0) {
            Ok(at) => self.own[at].1 = time,
            Err(at) => self.own.insert(at, (table, time)),
        }
    }

    /// Moves each time up to what its table has lost by `now`.
    pub fn advance(&mut self, database: &Database, now: i64) {
        for (table, _) in database.tables_with_rules().filter(|(_, rules)| rules.retention.is_some()) {
            self.set(table, self.of(table));
        }
        self.own.iter_mut().for_each(|(table, time)| *time = database.kept_from(*table, now).max(*time));
        self.shared = kept_from(database.retention, now).max(self.shared);
    }

    /// Moves each time up to that of another.
    pub fn raise_to(&mut self, other: &Self) {
        let own =
            self.own.iter().chain(&other.own).map(|&(table, _)| (table, self.of(table).max(other.of(table))));
        let mut own = Vec::from_iter(own);
        own.sort_unstable();
        own.dedup();
        *self = Self { shared: self.shared.max(other.shared), own };
    }

    fn passes(&self, other: &Self) -> bool {
        self.shared > other.shared
            || self.own.iter().chain(&other.own).any(|own| self.of(own.0) > other.of(own.0))
    }

    pub fn latest(&self) -> i64 {
        self.own.iter().map(|own| own.1).fold(self.shared, Ord::max)
    }
}

impl Rollup {
    /// Of a bucket, in nanoseconds.
    pub fn width(&self) -> i64 {
        i64::try_from(self.terms.every.as_nanos()).unwrap_or(i64::MAX).max(1)
    }

    #[inline]
    pub fn covers(&self, table: TableId) -> bool {
        self.terms.tables.is_empty() || self.terms.tables.binary_search(&table).is_ok()
    }

    /// The start of the bucket that holds `time`.
    pub fn bucket_start(&self, time: i64) -> i64 {
        time.saturating_sub(time.rem_euclid(self.width()))
    }

    /// The start of the next one.
    pub fn bucket_end(&self, time: i64) -> i64 {
        time.saturating_add(self.width() - time.rem_euclid(self.width()))
    }

    /// The earliest time whose raw rows it counts.
    pub fn counts_from(&self, table: TableId) -> i64 {
        self.from.of(table)
    }

    /// The start of the first [span](Self::span) that follows its raw rows. Earlier ones are final.
    pub fn follows_from(&self, table: TableId) -> i64 {
        let sealed = self.sealed.of(table);
        let seams = self.seams_of(table).filter(|it| it.before <= sealed && self.has_sealed(it));
        seams.map(|it| it.before).fold(self.bucket_start(sealed), Ord::max)
    }

    /// The start of the earliest bucket that it keeps at the wall time `now`. A bucket goes when all of it has expired.
    pub fn kept_from(&self, now: i64) -> i64 {
        self.bucket_start(kept_from(self.terms.retention, now))
    }

    /// No table's time is closed later than this.
    pub fn latest_closed(&self) -> i64 {
        self.closed.latest()
    }

    /// Whether some time is closed and not yet sealed.
    pub fn awaits_seal(&self) -> bool {
        self.closed.passes(&self.sealed)
            || self.seams().iter().any(|it| !self.has_sealed(it) && it.before <= self.closed.latest())
    }

    /// Whether a bucket is final of which raw rows can be read.
    pub(crate) fn is_sealed_early(&self) -> bool {
        self.sealed.passes(&self.closed)
    }

    /// No line and no deletion may change a part of an earlier bucket.
    #[inline]
    fn frozen_before(&self, table: TableId) -> i64 {
        self.closed.of(table).max(self.sealed.of(table))
    }

    /// The start of a closed bucket of which `rows` are only a part, if there is one.
    pub(crate) fn closed_bucket_cut_by(&self, table: TableId, rows: &RowFilter) -> Option<i64> {
        let edges = [Some(rows.first).filter(|&first| first > i64::MIN), rows.last.checked_add(1)];
        let mut cut = edges.into_iter().flatten().filter(|edge| edge % self.width() != 0);
        let closed =
            self.bucket_start(self.from.of(table))..self.span(table, self.frozen_before(table)).start;
        cut.find(|edge| closed.contains(edge)).map(|edge| self.bucket_start(edge))
    }

    /// Whether closing at `now` would free enough to be worth a round of all shards.
    fn lags(&self, database: &Database, now: i64) -> bool {
        let lags = |closed: i64, period: Option<Duration>| {
            let expired = kept_from(period, now);
            self.bucket_start(expired) > closed && kept_from(period.map(expiry_step), expired) >= closed
        };
        let own = database.tables_with_rules().map(|(table, _)| table);
        let mut own = own.chain(self.closed.own.iter().map(|own| own.0)).filter(|&table| self.covers(table));
        lags(self.closed.shared, database.retention)
            || own.any(|table| lags(self.closed.of(table), database.retention_of(table)))
    }
}

impl Database {
    /// In the order they were created, with the dropped ones that can be brought back.
    pub fn rollups(&self) -> &[Arc<Rollup>] {
        &self.rollups
    }

    pub fn rollup(&self, id: RollupId) -> Option<&Arc<Rollup>> {
        self.rollups.iter().find(|rollup| rollup.id == id)
    }

    /// Those that have not been dropped.
    pub fn listed_rollups(&self) -> impl Iterator<Item = &Arc<Rollup>> {
        self.rollups.iter().filter(|rollup| rollup.dropped_until.is_none())
    }

    pub fn rollup_named(&self, name: &str) -> Option<&Arc<Rollup>> {
        self.listed_rollups().find(|rollup| *rollup.terms.name == *name)
    }

    #[inline]
    pub fn rollups_of(&self, table: TableId) -> impl Iterator<Item = &Arc<Rollup>> {
        self.rollups.iter().filter(move |rollup| rollup.covers(table))
    }

    /// The earliest time for which a table's rollups let it take lines. For a table that does not exist yet, give `None`.
    #[inline]
    pub fn takes_lines_from(&self, table: Option<TableId>) -> i64 {
        let frozen = |rollup: &Arc<Rollup>| match table {
            Some(table) => rollup.covers(table).then(|| rollup.frozen_before(table)),
            None => rollup.terms.tables.is_empty().then(|| rollup.closed.shared.max(rollup.sealed.shared)),
        };
        self.rollups.iter().filter_map(frozen).max().unwrap_or(i64::MIN)
    }

    /// The same for the raw rows that queries get.
    #[inline]
    pub fn open_from(&self, table: Option<TableId>) -> i64 {
        let closed = |rollup: &Arc<Rollup>| match table {
            Some(table) => rollup.covers(table).then(|| rollup.closed.of(table)),
            None => rollup.terms.tables.is_empty().then_some(rollup.closed.shared),
        };
        self.rollups.iter().filter_map(closed).max().unwrap_or(i64::MIN)
    }

    /// Whether a period of its own opens all of a table's time. It has no row before any rollup's horizon, and has lost
    /// none by a period of its own. If it has lost some by its database's, a [`RollupChange::Close`] must come first.
    pub fn may_take_history(&self, table: TableId) -> bool {
        self.rules(table).retention.is_none()
            && self.rollups_of(table).all(|rollup| {
                table >= rollup.newer_tables && rollup.closed.own.iter().all(|own| own.0 != table)
            })
    }

    /// The earliest time whose raw rows must stay in the store at the wall time `now`.
    pub fn stored_from(&self, table: TableId, now: i64) -> i64 {
        let needed = self
            .rollups_of(table)
            .map(|it| it.follows_from(table).min(it.closed.of(table)).max(it.counts_from(table)))
            .min();
        needed.unwrap_or_else(|| self.kept_from(table, now))
    }

    /// The last entry that let raw rows of a table go in favour of a rollup.
    pub fn sealed_at(&self, table: TableId) -> Sequence {
        self.rollups_of(table).map(|rollup| rollup.sealed_at).max().unwrap_or_default()
    }

    /// Whether a [`RollupChange::Close`] is due at `now`.
    pub fn rollups_lag(&self, now: i64) -> bool {
        self.rollups.iter().any(|rollup| rollup.lags(self, now)) || self.awaits_closing_to_a_seam(now)
    }

    /// Closes what some tables have lost by `now`. The others can then still take their history.
    pub fn closing_of(&self, tables: &[TableId], now: i64) -> Intent {
        let ([at_once, in_all], close) = (MOST_CLOSED_ALONE, RollupChange::Close { now }.of(self));
        if tables.len() > at_once || self.rollups.iter().any(|it| it.closed.own.len() > in_all) {
            return close.into();
        }
        let alone = |&table| [Hint::OnlyTable { table }.on(self.id), close.clone()];
        Vec::from_iter(tables.iter().flat_map(alone)).into()
    }

    /// The changes that destroy the dropped rollups that can no longer be brought back at the wall time `now`.
    pub(crate) fn overdue_rollups(&self, now: i64) -> impl Iterator<Item = Change> {
        let overdue =
            self.rollups.iter().filter(move |it| it.dropped_until.is_some_and(|until| until <= now));
        overdue.map(|it| RollupChange::Destroy { id: it.id, until: it.dropped_until }.of(self))
    }
}

impl RollupChange {
    pub fn of(self, database: &Database) -> Change {
        Change::Rollup { database: database.id, change: self }
    }
}

impl Catalog {
    /// The databases with a rollup that a database `name` would hide: for `db/rp`, `db` or its default policy if that has a
    /// rollup `rp`.
    pub(crate) fn rollup_holders<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Arc<Database>> {
        name.split_once('/').into_iter().flat_map(|(database, policy)| {
            self.lenders_of_rollups(database).filter(move |holder| holder.rollup_named(policy).is_some())
        })
    }

    /// Those whose rollups go by the names of `database`'s policies: itself, and then its default policy.
    pub(crate) fn lenders_of_rollups<'a>(
        &'a self,
        database: &str,
    ) -> impl Iterator<Item = &'a Arc<Database>> + use<'a> {
        [self.database_named(database), self.database_named(&self.resolve(database, None))]
            .into_iter()
            .flatten()
    }
}
