//! What every node knows about a database. Its tables are loaded on demand.

use std::sync::Arc;

use windlass_base::{DatabaseId, Sequence, TableId};

use crate::{Attachments, Position, Shard};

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
    /// In range order, covering every position once.
    pub(crate) shards: Arc<Vec<Arc<Shard>>>,
}

impl Database {
    /// Its shards in range order. There is always at least one.
    pub fn shards(&self) -> &[Arc<Shard>] {
        &self.shards
    }

    /// The shard that holds one series.
    pub fn shard_for(&self, table: TableId, hash: u64) -> &Arc<Shard> {
        &self.shards[self.shard_index(Position { table, hash })]
    }

    /// The shards that hold a table's series, in range order. Usually there is one.
    pub fn shards_of_table(&self, table: TableId) -> &[Arc<Shard>] {
        let first = self.shard_index(Position { table, hash: 0 });
        let last = self.shard_index(Position { table, hash: u64::MAX });
        &self.shards[first..=last]
    }

    pub(crate) fn shard_index(&self, position: Position) -> usize {
        self.shards.partition_point(|shard| shard.range.start <= position) - 1
    }
}
