//! Shards: the ranges of series that nodes own.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use windlass_base::{DatabaseId, Epoch, Incarnation, ShardId, TableId};
use windlass_batch::{PlaceBy, Places};

use crate::records::MANIFESTED;
use crate::wire::Wire;
use crate::{Catalog, Change, Order, OrderId, Record, Region, Scope, wire_struct};

/// A place in an [`Order`] of a database's series. Those of two orders cannot be compared.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub order: OrderId,
    /// The series' table, or the first of that one's group.
    pub table: TableId,
    /// The series' [place](PlaceBy::place).
    pub hash: u64,
}

impl Position {
    pub const MIN: Self = Self::first(OrderId::HASH);

    /// Before or at every series.
    pub const fn first(order: OrderId) -> Self {
        Self { order, table: TableId(0), hash: 0 }
    }

    /// In [`Order::HASH`].
    pub const fn new(table: TableId, hash: u64) -> Self {
        Self { order: OrderId::HASH, table, hash }
    }
}

/// Names its order only if that is not by hash, so that older records are described as they always were.
impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_struct("Position");
        if self.order != OrderId::HASH {
            fields.field("order", &self.order);
        }
        fields.field("table", &self.table).field("hash", &self.hash).finish()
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
    pub const ALL: Self = Self::whole(OrderId::HASH);

    pub const fn whole(order: OrderId) -> Self {
        Self { start: Position::first(order), end: None }
    }

    pub fn is_whole(&self) -> bool {
        *self == Self::whole(self.order())
    }

    pub fn order(&self) -> OrderId {
        self.start.order
    }

    /// Whether a position of its order lies in the range.
    #[inline]
    pub fn holds(&self, position: Position) -> bool {
        self.start <= position && self.end.map_or(position.order == self.order(), |end| position < end)
    }

    /// The ranges that begin at `starts`, if those rise from its own start and lie within it.
    pub fn divide(mut self, starts: &[Position]) -> Option<Vec<Self>> {
        let mut ranges = Vec::new();
        for &cut in starts.strip_prefix(&[self.start])? {
            let below;
            (below, self) = self.split(cut)?;
            ranges.push(below);
        }
        ranges.push(self);
        Some(ranges)
    }

    /// The parts below `at` and from there on, unless one would be empty.
    pub fn split(&self, at: Position) -> Option<(Self, Self)> {
        let inside = self.start < at && self.holds(at);
        inside.then_some((Self { end: Some(at), ..*self }, Self { start: at, ..*self }))
    }

    /// The positions that lie in both ranges, which are of one order, if any do.
    pub fn intersect(self, other: Self) -> Option<Self> {
        debug_assert_eq!(self.order(), other.order());
        let (start, end) = (self.start.max(other.start), self.end.into_iter().chain(other.end).min());
        end.is_none_or(|end| start < end).then_some(Self { start, end })
    }

    /// What is left of this range below `other`, and above it.
    pub fn without(self, other: Self) -> impl Iterator<Item = Self> {
        let below = self.intersect(Self { start: Position::first(self.order()), end: Some(other.start) });
        below.into_iter().chain(other.end.and_then(|start| self.intersect(Self { start, end: None })))
    }

    /// This range and the one that begins where it ends, if `upper` does.
    pub fn join(self, upper: Self) -> Option<Self> {
        (self.end == Some(upper.start)).then_some(Self { end: upper.end, ..self })
    }

    /// The places that lie in the range among the positions that name `table`, if any do.
    pub(crate) fn run_at(&self, table: TableId) -> Option<std::ops::RangeInclusive<u64>> {
        let first = if self.start.table == table { self.start.hash } else { 0 };
        let last = match self.end {
            Some(end) if end.table == table => end.hash.checked_sub(1)?,
            _ => u64::MAX,
        };
        self.holds(Position { table, hash: first, ..self.start }).then_some(first..=last)
    }
}

/// A range of one database's series and its current assignment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    pub id: ShardId,
    pub database: DatabaseId,
    pub order: Order,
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
    pub fn place_by(&self, table: TableId) -> PlaceBy {
        self.order.place_by(table)
    }

    /// The series of a table that it holds, if any.
    pub fn places(&self, table: TableId) -> Option<Places> {
        self.order.places(self.range, table)
    }

    pub fn region(&self) -> Region {
        Region::new(&self.order, self.range)
    }

    /// The ancestors of the shards that come of `parents`.
    pub(crate) fn ancestors_of_heirs<'a>(
        parents: impl Iterator<Item = &'a Self>,
        forgotten: &[ShardId],
    ) -> Vec<ShardId> {
        let line = |it: &'a Self| it.ancestors.iter().filter(|id| !forgotten.contains(id)).chain([&it.id]);
        BTreeSet::from_iter(parents.flat_map(line).copied()).into_iter().collect()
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
