//! The order in which a database's series are cut into shards.

use std::sync::Arc;

use bytes::Bytes;
use windlass_base::{ColumnId, DecodeError, ShardId, TableId};

use crate::records::PARTITION_TAG;
use crate::wire::{Reader, Wire};
use crate::{Change, Database, PlaceBy, Places, Position, Record, Scope, Shard, ShardRange, wire_struct};

/// Names an [`Order`] within its cluster: the number of the first shard that was cut by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OrderId(pub u32);

impl OrderId {
    pub const HASH: Self = Self(0);
    /// For an order that is only being weighed.
    pub const TRIAL: Self = Self(u32::MAX);

    /// Whether it is by a tag, and that shard was made before it.
    pub fn is_later_than(self, shard: ShardId) -> bool {
        shard.0 < self.0
    }
}

/// Tables that are cut together by one tag, so that a value's series of all of them lie side by side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// A tag is never renamed or dropped.
    pub tag: String,
    /// Each with its column for the tag. They all take the place of the first.
    pub tables: Vec<(TableId, ColumnId)>,
}

wire_struct!(Group { tag, tables });

/// Gives each series its [`Position`]. A table in no group has a place of its own, and is cut by the hashes of its series.
///
/// An order never changes, and needs no schema. A database gets another by replacing all its shards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Order(Option<Arc<Groups>>);

#[derive(Debug, PartialEq, Eq)]
struct Groups {
    id: OrderId,
    groups: Vec<Group>,
    /// By table, each with the index of its group.
    tables: Vec<(TableId, ColumnId, usize)>,
}

impl Order {
    /// With no groups, as every database begins.
    pub const HASH: Self = Self(None);
    /// Every manifest of the database has a copy, of about 4 bytes a table.
    pub const MAX_TABLES: usize = 4096;

    /// With no groups this is [`Self::HASH`], whatever `id` is.
    pub fn new(id: OrderId, groups: Vec<Group>) -> Result<Self, DecodeError> {
        let members = groups
            .iter()
            .enumerate()
            .flat_map(|(at, group)| group.tables.iter().map(move |it| (it.0, it.1, at)));
        let mut tables: Vec<_> = members.collect();
        tables.sort_unstable();
        if groups.is_empty() {
            Ok(Self::HASH)
        } else if id == OrderId::HASH || groups.iter().any(|group| group.tables.is_empty()) {
            Err(DecodeError("an order has no number, or a group with no table"))
        } else if !tables.is_sorted_by(|a, b| a.0 < b.0) {
            Err(DecodeError("an order names a table twice"))
        } else {
            Ok(Self(Some(Arc::new(Groups { id, groups, tables }))))
        }
    }

    pub fn id(&self) -> OrderId {
        self.0.as_ref().map_or(OrderId::HASH, |it| it.id)
    }

    pub fn groups(&self) -> &[Group] {
        self.0.as_ref().map_or(&[], |it| &it.groups)
    }

    /// The tables that are in a group, in order.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.iter().flat_map(|it| &it.tables).map(|it| it.0)
    }

    /// A table's group, and its column for that group's tag.
    #[inline]
    pub fn group_of(&self, table: TableId) -> Option<(&Group, ColumnId)> {
        let Groups { groups, tables, .. } = &**self.0.as_ref()?;
        let (_, column, group) = tables[tables.binary_search_by_key(&table, |it| it.0).ok()?];
        Some((&groups[group], column))
    }

    #[inline]
    pub fn place_by(&self, table: TableId) -> PlaceBy {
        PlaceBy(self.group_of(table).map(|(_, column)| column))
    }

    /// The position of a table's series at this place.
    #[inline]
    pub fn at(&self, table: TableId, place: u64) -> Position {
        let table = self.group_of(table).map_or(table, |(group, _)| group.tables[0].0);
        Position { order: self.id(), table, hash: place }
    }

    /// The position of the series with this key.
    #[inline]
    pub fn position(&self, table: TableId, key: &[u8]) -> Position {
        self.at(table, self.place_by(table).place(key))
    }

    /// The position by hash that has about as many series before it, if a group's tables are of one size.
    pub fn by_hash(&self, at: Position) -> Position {
        let Some((group, _)) = self.group_of(at.table).filter(|it| it.0.tables[0].0 == at.table) else {
            return Position::new(at.table, at.hash);
        };
        let spread = u128::from(at.hash) * group.tables.len() as u128;
        Position::new(group.tables[(spread >> u64::BITS) as usize].0, spread as u64)
    }

    /// The series of a table that lie in a range of this order, if any do.
    pub fn places(&self, range: ShardRange, table: TableId) -> Option<Places> {
        Some(Places::new(self.place_by(table), range.run_at(self.at(table, 0).table)?))
    }
}

impl<'a> Wire<'a> for Order {
    fn put(&self, out: &mut Vec<u8>) {
        (self.id().0, self.groups().to_vec()).put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (id, groups) = Wire::take(reader)?;
        Self::new(OrderId(id), groups)
    }
}

impl Database {
    /// That of all its shards.
    pub fn order(&self) -> &Order {
        &self.shards[0].order
    }

    /// The tag by which it is cut, if there is just one.
    pub fn partition_tag(&self) -> Option<&str> {
        if let [only] = self.order().groups() { Some(&only.tag) } else { None }
    }

    /// The tag by which an operator wants it cut. An empty one stands for no tag at all.
    pub fn wanted_tag(&self) -> Option<&str> {
        str::from_utf8(self.attachments.get(PARTITION_TAG, Scope::Database(self.id), &[])?).ok()
    }

    /// The change that sets [`Self::wanted_tag`].
    pub fn want_tag(&self, tag: Option<&str>) -> Change {
        let (scope, key, body) =
            (Scope::Database(self.id), Bytes::new(), tag.unwrap_or_default().to_owned().into());
        Change::Attach(Record {
            id: PARTITION_TAG,
            skip_safe: true,
            tombstone: tag.is_none(),
            scope,
            key,
            body,
        })
    }

    /// The shards that hold a group's series with this value of its tag. There is one, unless the value is cut.
    pub fn shards_of_value(&self, group: &Group, value: &str) -> &[Arc<Shard>] {
        self.shards_at(group.tables[0].0, PlaceBy::places_of(value))
    }
}
