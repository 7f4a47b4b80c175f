//! Shards: the ranges of series that nodes own.

use windlass_base::{DatabaseId, Epoch, Incarnation, ShardId, TableId};

/// A place in the order by which a database's series are divided: by table, then by series hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub table: TableId,
    pub hash: u64,
}

impl Position {
    /// Before or at every series.
    pub const MIN: Self = Self { table: TableId(0), hash: 0 };

    pub fn new(table: TableId, hash: u64) -> Self {
        Self { table, hash }
    }
}

/// The positions from `start` up to but excluding `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardRange {
    pub start: Position,
    /// `None` for a database's last shard, which has no upper bound.
    pub end: Option<Position>,
}

impl ShardRange {
    /// The range of a database's first shard.
    pub const ALL: Self = Self { start: Position::MIN, end: None };

    /// Whether the series with this hash in this table lies in the range.
    pub fn contains(&self, table: TableId, hash: u64) -> bool {
        let position = Position { table, hash };
        self.start <= position && self.end.is_none_or(|end| position < end)
    }

    /// The parts below `at` and from there on, unless one would be empty.
    pub fn split(&self, at: Position) -> Option<(Self, Self)> {
        let inside = self.start < at && self.contains(at.table, at.hash);
        inside.then_some((Self { end: Some(at), ..*self }, Self { start: at, ..*self }))
    }

    /// The series hashes of `table` that lie in the range, if any do.
    pub fn hashes_of(&self, table: TableId) -> Option<std::ops::RangeInclusive<u64>> {
        let first = if self.start.table == table { self.start.hash } else { 0 };
        let last = match self.end {
            Some(end) if end.table == table => end.hash.checked_sub(1)?,
            _ => u64::MAX,
        };
        self.contains(table, first).then_some(first..=last)
    }
}

/// A range of one database's series and its current assignment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    pub id: ShardId,
    pub database: DatabaseId,
    pub range: ShardRange,
    /// `None` from its owner's departure until it is assigned again.
    pub owner: Option<Incarnation>,
    /// The sequence of its latest assignment. A departure does not change it, so a fence must
    /// compare the owner too, as [`Shard::is_held_by`] does.
    pub epoch: Epoch,
    /// The name of the node that should have it whenever that node is up.
    pub home: String,
    /// The shards it was split from, oldest first. A split makes two new IDs and ends the parent's.
    pub ancestors: Vec<ShardId>,
}

impl Shard {
    /// Whether the tenure that `owner` began at `epoch` still lasts.
    pub fn is_held_by(&self, owner: Incarnation, epoch: Epoch) -> bool {
        self.owner == Some(owner) && self.epoch == epoch
    }
}
