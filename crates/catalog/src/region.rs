//! Sets of series that are bounded in several orders.

use std::hash::{Hash, Hasher};

use windlass_base::{DatabaseId, TableId};

use crate::{Catalog, Order, OrderId, Places, Position, ShardRange};

/// The series that lie in each of some ranges, of as many orders.
///
/// What a shard stored for its range is still meant for that range after the database has been cut in another order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Region(
    /// By order. No range is whole.
    Vec<(Order, ShardRange)>,
);

impl Region {
    pub const ALL: Self = Self(Vec::new());

    /// `range` is one of `order`.
    pub fn new(order: &Order, range: ShardRange) -> Self {
        debug_assert!(range.is_whole() || range.order() == order.id());
        Self(Vec::from_iter((!range.is_whole()).then(|| (order.clone(), range))))
    }

    pub fn is_all(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it is bounded in no order but that by hash.
    pub fn is_by_hash(&self) -> bool {
        self.0.iter().all(|it| it.0.id() == OrderId::HASH)
    }

    pub fn ranges(&self) -> &[(Order, ShardRange)] {
        &self.0
    }

    /// Its range in one order, and its bounds in all the others.
    pub fn factor(&self, order: &Order) -> (ShardRange, Self) {
        let (own, others): (Vec<_>, _) = self.0.iter().cloned().partition(|it| it.0.id() == order.id());
        (own.first().map_or(ShardRange::whole(order.id()), |it| it.1), Self(others))
    }

    /// The series that lie in both. `None` if their ranges of some order do not meet.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let mut both = self.0.clone();
        for (order, range) in &other.0 {
            match both.binary_search_by_key(&order.id(), |it| it.0.id()) {
                Ok(at) => both[at].1 = both[at].1.intersect(*range)?,
                Err(at) => both.insert(at, (order.clone(), *range)),
            }
        }
        Some(Self(both))
    }

    pub fn contains(&self, table: TableId, key: &[u8]) -> bool {
        self.0.iter().all(|(order, range)| range.holds(order.position(table, key)))
    }

    /// Its series of a table, if it may have any.
    pub fn places(&self, table: TableId) -> Option<Places> {
        let mut newest_first = self.0.iter().rev().map(|(order, range)| order.places(*range, table));
        let first = newest_first.next().unwrap_or(Some(Places::ALL))?;
        newest_first.try_fold(first, |all, next| all.and(&next?))
    }

    /// The tables that some of its orders have in a group, in order.
    pub fn grouped_tables(&self) -> Vec<TableId> {
        let mut tables: Vec<_> = self.0.iter().flat_map(|it| it.0.tables()).collect();
        tables.sort_unstable();
        tables.dedup();
        tables
    }

    /// What it has of all other tables, which lie alike in every order, as a range of [`Order::HASH`].
    pub fn ungrouped(&self) -> Option<ShardRange> {
        let plain = |at: Position| Position::new(at.table, at.hash);
        let mut ranges =
            self.0.iter().map(|(_, it)| ShardRange { start: plain(it.start), end: it.end.map(plain) });
        ranges.try_fold(ShardRange::ALL, ShardRange::intersect)
    }
}

impl Catalog {
    /// The series in a range. `None` if that is of an order which this has not heard of, or has forgotten.
    pub fn region(&self, database: DatabaseId, range: ShardRange) -> Option<Region> {
        if range.order() == OrderId::HASH {
            return Some(range.into());
        }
        let order = self.database(database)?.order();
        (order.id() == range.order()).then(|| Region::new(order, range))
    }
}

/// A range of [`Order::HASH`].
impl From<ShardRange> for Region {
    fn from(range: ShardRange) -> Self {
        Self::new(&Order::HASH, range)
    }
}

impl Hash for Region {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().for_each(|(_, range)| range.start.hash(state));
    }
}
