//! Shards changing hands, dividing and merging.

use windlass_base::{DatabaseId, DecodeError, Epoch, Incarnation, ShardId, TableId};

use super::{Effect, Event, ensure};
use crate::state::NO_SHARD;
use crate::wire::{Reader, Wire};
use crate::{Catalog, Order, OrderId, Position, Scope, Shard, ShardRange, wire_struct};

/// The order takes the bits above the table's, so that it costs no byte where it is by hash.
impl<'a> Wire<'a> for Position {
    fn put(&self, out: &mut Vec<u8>) {
        (u64::from(self.order.0) << u32::BITS | u64::from(self.table.0), self.hash).put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (high, hash): (u64, _) = Wire::take(reader)?;
        Ok(Self { order: OrderId((high >> u32::BITS) as u32), table: TableId(high as u32), hash })
    }
}

impl<'a> Wire<'a> for ShardRange {
    fn put(&self, out: &mut Vec<u8>) {
        (self.start, self.end).put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (start, end): (Position, Option<Position>) = Wire::take(reader)?;
        ensure(end.is_none_or(|end| end.order == start.order), "a range ends in another order")?;
        Ok(Self { start, end })
    }
}

/// Without its order, which a checkpoint keeps once for the database.
impl<'a> Wire<'a> for Shard {
    fn put(&self, out: &mut Vec<u8>) {
        ((self.id, self.database), (self.range, (self.owner, self.epoch))).put(out);
        self.home.put(out);
        self.ancestors.put(out);
    }

    fn take(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let ((id, database), (range, (owner, epoch))) = Wire::take(reader)?;
        let (home, ancestors) = Wire::take(reader)?;
        Ok(Self { id, database, order: Order::HASH, range, owner, epoch, home, ancestors })
    }
}

/// A new shard and its first owner, whose name becomes its home.
#[derive(Debug)]
pub(crate) struct Child {
    pub id: ShardId,
    pub owner: Incarnation,
}

wire_struct!(Child { id, owner });

impl Child {
    pub(super) fn create(
        self,
        catalog: &mut Catalog,
        database: DatabaseId,
        (order, range): (&Order, ShardRange),
        ancestors: Vec<ShardId>,
    ) -> Result<Shard, DecodeError> {
        let Self { id, owner } = self;
        ensure(id == catalog.next.shard, "a shard ID is out of turn")?;
        catalog.next.shard = id.next();
        let home = catalog.member(owner).ok_or(DecodeError("a new shard's owner is no member"))?.name.clone();
        Ok(Shard {
            id,
            database,
            order: order.clone(),
            range,
            owner: Some(owner),
            epoch: Epoch(catalog.sequence.0),
            home,
            ancestors,
        })
    }
}

/// Gives a shard to a member. Its epoch becomes this entry's sequence.
#[derive(Debug)]
pub(crate) struct Assign {
    pub shard: ShardId,
    pub owner: Incarnation,
    pub home: Option<String>,
}

wire_struct!(Assign { shard, owner, home });

impl Event for Assign {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        ensure(catalog.member(self.owner).is_some(), "a shard is assigned to no member")?;
        let mut shard = Shard::clone(catalog.shard(self.shard).ok_or(NO_SHARD)?);
        shard.owner = Some(self.owner);
        shard.epoch = Epoch(catalog.sequence.0);
        shard.home = self.home.unwrap_or(shard.home);
        catalog.replace_shards(&[self.shard], vec![shard])
    }
}

/// Replaces a shard with one below `at` and one from there on.
#[derive(Debug)]
pub(crate) struct Split {
    pub parent: ShardId,
    pub at: Position,
    pub low: Child,
    pub high: Child,
}

wire_struct!(Split { parent, at, low, high });

impl Event for Split {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let parent = catalog.shard(self.parent).ok_or(NO_SHARD)?.clone();
        let (below, above) =
            parent.range.split(self.at).ok_or(DecodeError("a split is outside its shard"))?;
        let ancestors = [&parent.ancestors[..], &[parent.id]].concat();
        let low = self.low.create(catalog, parent.database, (&parent.order, below), ancestors.clone())?;
        let high = self.high.create(catalog, parent.database, (&parent.order, above), ancestors)?;
        catalog.replace_shards(&[parent.id], vec![low, high])
    }
}

/// Replaces adjoining shards with others that cover the same range.
#[derive(Debug)]
pub(crate) struct Reshard {
    /// In range order.
    pub parents: Vec<ShardId>,
    /// Ancestors of theirs that the children are not to have.
    pub forgotten: Vec<ShardId>,
    /// In order, each with its start.
    pub children: Vec<(Position, Child)>,
}

wire_struct!(Reshard { parents, forgotten, children });

impl Reshard {
    /// The children's ranges, if the parents adjoin and the `starts` divide all of theirs.
    pub fn ranges(parents: &[&Shard], starts: &[Position]) -> Option<Vec<ShardRange>> {
        let (first, others) = parents.split_first()?;
        let join = |range: ShardRange, next: &&Shard| {
            range.join(next.range).filter(|_| next.database == first.database)
        };
        others.iter().try_fold(first.range, join)?.divide(starts)
    }
}

impl Event for Reshard {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let parents = self.parents.iter().map(|&id| catalog.shard(id).map(|shard| &**shard).ok_or(NO_SHARD));
        let parents: Vec<_> = parents.collect::<Result<_, _>>()?;
        let starts: Vec<_> = self.children.iter().map(|&(start, _)| start).collect();
        let ranges = Self::ranges(&parents, &starts).ok_or(DecodeError("new shards do not cover the old"))?;
        let ancestors = Shard::ancestors_of_heirs(parents.iter().copied(), &self.forgotten);
        let (database, order) = (parents[0].database, parents[0].order.clone());
        let create = |((_, child), range): ((_, Child), _)| {
            child.create(catalog, database, (&order, range), ancestors.clone())
        };
        let children = self.children.into_iter().zip(ranges).map(create).collect::<Result<_, _>>()?;
        catalog.replace_shards(&self.parents, children)
    }
}
