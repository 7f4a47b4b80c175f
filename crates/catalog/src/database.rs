//! What every node knows about a database. Its tables are loaded on demand.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use windlass_base::{DatabaseId, Sequence, TableId};

use crate::creation::Births;
use crate::rules::Expiry;
use crate::undo::Undo;
use crate::{Attachments, Position, Rollup, Shard, TableRules};

/// A database and its shards.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Database {
    pub id: DatabaseId,
    pub name: Arc<str>,
    /// The last entry that changed what one of its names or IDs means, such as the drop of a table,
    /// or else the entry that created it. Whatever was resolved at or after this still holds.
    pub invalidated: Sequence,
    /// How many tables it has.
    pub table_count: u32,
    pub attachments: Attachments,
    /// How long its data is kept, unless a table says otherwise. `None` is for ever.
    pub retention: Option<Duration>,
    pub(crate) terms_changed: UpperBound,
    pub(crate) hidings: Hidings,
    pub(crate) births: Births,
    pub(crate) undo: Undo,
    pub(crate) expiries: Vec<Expiry>,
    pub(crate) rules: OrdMap<TableId, Arc<TableRules>>,
    /// The row deletions in all of `rules`.
    pub(crate) delete_count: usize,
    pub(crate) rollups: Vec<Arc<Rollup>>,
    /// In range order, covering every position once.
    pub(crate) shards: Arc<Vec<Arc<Shard>>>,
}

/// An entry at or after the last of some kind. No checkpoint keeps it, so nodes at one sequence may have different
/// ones, and it takes no part in comparisons.
#[derive(Clone, Copy, Debug, Eq)]
pub(crate) struct UpperBound(pub Sequence);

impl PartialEq for UpperBound {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// When rows were last hidden in a way that can be undone. As with an [`UpperBound`], no checkpoint keeps it.
#[derive(Clone, Debug, Eq)]
pub(crate) struct Hidings {
    of_all: Sequence,
    by_table: OrdMap<TableId, Sequence>,
}

impl PartialEq for Hidings {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Hidings {
    pub fn until(sequence: Sequence) -> Self {
        Self { of_all: sequence, by_table: OrdMap::new() }
    }

    pub fn note(&mut self, table: Option<TableId>, at: Sequence) {
        match table {
            Some(table) => _ = self.by_table.insert(table, at),
            None => *self = Self::until(at),
        }
    }

    pub fn forget(&mut self, table: TableId) {
        self.by_table.remove(&table);
    }
}

impl Database {
    /// Whether a shorter period or the drop of a field may have hidden rows of a table after `stamp`, if only for a while.
    /// An undelete that began after it counts too.
    pub fn may_have_hidden_rows(&self, table: TableId, stamp: Sequence) -> bool {
        *self.hidings.by_table.get(&table).unwrap_or(&self.hidings.of_all) > stamp
    }

    /// Whether a retention may have been shortened, or the default policy set, after `stamp`. Lines that were judged
    /// at `stamp` may then be too old, or be meant for another database.
    pub fn terms_changed_since(&self, stamp: Sequence) -> bool {
        self.terms_changed.0 > stamp
    }

    /// Its shards in range order. There is always at least one.
    pub fn shards(&self) -> &[Arc<Shard>] {
        &self.shards
    }

    /// The shard that holds the series with this key.
    pub fn shard_of(&self, table: TableId, key: &[u8]) -> &Arc<Shard> {
        self.shard_at(self.order().position(table, key))
    }

    /// The shard that holds a position of its order.
    pub fn shard_at(&self, position: Position) -> &Arc<Shard> {
        &self.shards[self.shard_index(position)]
    }

    /// The shards that hold a table's series, in range order. Usually there is one.
    pub fn shards_of_table(&self, table: TableId) -> &[Arc<Shard>] {
        self.shards_at(table, 0..=u64::MAX)
    }

    /// The shards that hold a table's series at these places, in range order.
    pub fn shards_at(&self, table: TableId, places: RangeInclusive<u64>) -> &[Arc<Shard>] {
        let first = self.order().at(table, *places.start());
        &self.shards[self.shard_index(first)..=self.shard_index(Position { hash: *places.end(), ..first })]
    }

    /// A table's rules, which for most tables are empty.
    pub fn rules(&self, table: TableId) -> &TableRules {
        self.rules.get(&table).map_or(TableRules::NONE, |rules| rules)
    }

    /// The tables whose rules are not empty, in ID order.
    pub fn tables_with_rules(&self) -> impl ExactSizeIterator<Item = (TableId, &TableRules)> {
        self.rules.iter().map(|(&table, rules)| (table, &**rules))
    }

    /// How many row deletions are in force, in all its tables.
    pub fn delete_count(&self) -> usize {
        self.delete_count
    }

    /// The tables with a row deletion in force from entry `through` or earlier.
    pub fn tables_deleted_from(&self, through: Sequence) -> impl Iterator<Item = TableId> {
        let has_one =
            move |rules: &TableRules| rules.deletes.first().is_some_and(|it| it.sequence <= through);
        self.tables_with_rules().filter(move |(_, rules)| has_one(rules)).map(|(table, _)| table)
    }

    /// How long a table's data is stored. `None` is for ever. Queries go by [`Self::shown_retention_of`].
    pub fn retention_of(&self, table: TableId) -> Option<Duration> {
        self.rules(table).retention.or(self.retention).filter(|&period| period != Duration::MAX)
    }

    /// The shortest retention of any of its tables. `None` if nothing in it expires.
    pub fn shortest_retention(&self) -> Option<Duration> {
        let periods = self.rules.values().filter_map(|rules| rules.retention).chain(self.retention);
        periods.min().filter(|&period| period != Duration::MAX)
    }

    /// The earliest time that a table still keeps at the wall time `now`, which is `i64::MIN` if nothing expires.
    pub fn kept_from(&self, table: TableId, now: i64) -> i64 {
        kept_from(self.retention_of(table), now)
    }

    /// For each time that a table's retention was lengthened, the entry that did so and the earliest time
    /// that was still kept then. Earlier rows of batches stamped below that entry stay expired. Under a rollup they
    /// are closed instead, since the rollup may still need them.
    pub fn expiries(&self, table: TableId) -> impl Iterator<Item = (Sequence, i64)> {
        let all = self.expiries.iter().chain(&self.rules(table).expiries);
        let rolled_up_since = self.rollups_of(table).next().map_or(Sequence(u64::MAX), |rollup| rollup.since);
        all.filter(move |it| !it.spares(table) && it.sequence <= rolled_up_since)
            .map(|expiry| (expiry.sequence, expiry.before))
    }

    /// Whether writes to a table that exists, resolved at `stamp`, must be resolved again.
    pub(crate) fn table_changed_since(&self, table: TableId, stamp: Sequence) -> bool {
        self.rules(table).invalidated > stamp
            || self
                .rollups_of(table)
                .any(|rollup| rollup.closed_at > stamp && rollup.closed.of(table) > i64::MIN)
            || self.expiries(table).any(|(sequence, _)| sequence > stamp)
    }

    pub(crate) fn edit_rules(&mut self, table: TableId, edit: impl FnOnce(&mut TableRules)) {
        let mut rules = self.rules.remove(&table).unwrap_or_default();
        self.delete_count -= rules.deletes.len();
        edit(Arc::make_mut(&mut rules));
        self.delete_count += rules.deletes.len();
        if *rules != *TableRules::NONE {
            self.rules.insert(table, rules);
        }
    }

    pub(crate) fn shard_index(&self, position: Position) -> usize {
        self.shards.partition_point(|shard| shard.range.start <= position) - 1
    }
}

/// How often it is worth freeing what has expired under a retention: sixteen times in that, and at least hourly.
pub fn expiry_step(retention: Duration) -> Duration {
    Duration::from_secs(3600).min(retention / 16)
}

pub(crate) fn kept_from(retention: Option<Duration>, now: i64) -> i64 {
    let nanos = retention.and_then(|period| u64::try_from(period.as_nanos()).ok());
    nanos.map_or(i64::MIN, |nanos| now.saturating_sub_unsigned(nanos))
}
