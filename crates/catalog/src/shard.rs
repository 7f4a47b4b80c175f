//! Shards: the ranges of series that nodes own.

use bytes::Bytes;
use windlass_base::{DatabaseId, Epoch, Incarnation, ShardId, TableId};
use windlass_batch::{PlaceBy, Places};

use crate::records::MANIFESTED;
use crate::wire::Wire;
use crate::{Catalog, Change, Record, Scope, wire_struct};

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

    /// The positions that lie in both ranges, if any do.
    pub fn intersect(self, other: Self) -> Option<Self> {
        let (start, end) = (self.start.max(other.start), self.end.into_iter().chain(other.end).min());
        end.is_none_or(|end| start < end).then_some(Self { start, end })
    }

    /// What is left of this range below `other`, and above it.
    pub fn without(self, other: Self) -> impl Iterator<Item = Self> {
        let below = self.intersect(Self { start: Position::MIN, end: Some(other.start) });
        below.into_iter().chain(other.end.and_then(|start| self.intersect(Self { start, end: None })))
    }

    /// This range and the one that begins where it ends, if `upper` does.
    pub fn join(self, upper: Self) -> Option<Self> {
        (self.end == Some(upper.start)).then_some(Self { end: upper.end, ..self })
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
    /// The shards that it came of, oldest first, less some whose objects it no longer needs. A split or a merge
    /// makes new IDs and ends the parents'.
    pub ancestors: Vec<ShardId>,
}

impl Shard {
    /// What orders a table's series. It never changes while the shard lasts.
    pub fn place_by(&self, _table: TableId) -> PlaceBy {
        PlaceBy::HASH
    }

    /// The series of a table that it holds, if any.
    pub fn places(&self, table: TableId) -> Option<Places> {
        Some(Places::new(self.place_by(table), self.range.hashes_of(table)?))
    }

    /// Whether the tenure that `owner` began at `epoch` still lasts.
    pub fn is_held_by(&self, owner: Incarnation, epoch: Epoch) -> bool {
        self.owner == Some(owner) && self.epoch == epoch
    }
}

/// The shards that are known to have stored a manifest with its range. If one of them has none, it was lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifested {
    /// It says nothing of this shard and later ones,
    below: ShardId,
    /// nor of these, which are in order.
    except: Vec<ShardId>,
}

wire_struct!(Manifested { below, except });

impl Manifested {
    /// Keeps the record well within the size of a catalog value.
    const MAX_EXCEPTIONS: usize = 4096;

    /// Every shard of `catalog` but those that are `lacking`. Their ancestors may never have had an owner, so
    /// they count only if they did before.
    pub fn all_but(catalog: &Catalog, mut lacking: Vec<ShardId>) -> Self {
        let known = catalog.manifested();
        let ancestors = lacking.iter().filter_map(|&id| catalog.shard(id)).flat_map(|it| &it.ancestors);
        lacking.extend(ancestors.filter(|&&id| !known.contains(id)).collect::<Vec<_>>());
        lacking.sort_unstable();
        lacking.dedup();
        let below = lacking.get(Self::MAX_EXCEPTIONS).copied().unwrap_or(catalog.next.shard);
        lacking.truncate(Self::MAX_EXCEPTIONS);
        Self { below, except: lacking }
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        shard < self.below && self.except.binary_search(&shard).is_err()
    }

    /// The change that records this.
    pub fn change(&self) -> Change {
        let (scope, key, body) = (Scope::Cluster, Bytes::new(), self.encode().into());
        Change::Attach(Record { id: MANIFESTED, skip_safe: false, tombstone: false, scope, key, body })
    }
}

impl Catalog {
    pub fn manifested(&self) -> Manifested {
        let body = self.attachments.get(MANIFESTED, Scope::Cluster, &[]);
        body.and_then(|body| Manifested::decode(body).ok()).unwrap_or_default()
    }
}
