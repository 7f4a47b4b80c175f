//! Shards changing hands and dividing.

use windlass_base::{DatabaseId, DecodeError, Epoch, Incarnation, ShardId};

use super::{Effect, Event, ensure};
use crate::state::NO_SHARD;
use crate::{Catalog, Position, Scope, Shard, ShardRange, wire_struct};

wire_struct!(Position { table, hash });
wire_struct!(ShardRange { start, end });
wire_struct!(Shard { id, database, range, owner, epoch, home, ancestors });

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
        range: ShardRange,
        ancestors: Vec<ShardId>,
    ) -> Result<Shard, DecodeError> {
        let Self { id, owner } = self;
        ensure(id == catalog.next.shard, "a shard ID is out of turn")?;
        catalog.next.shard = id.next();
        let home = catalog.member(owner).ok_or(DecodeError("a new shard's owner is no member"))?.name.clone();
        Ok(Shard {
            id,
            database,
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
        catalog.replace_shard(self.shard, [shard])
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
        let low = self.low.create(catalog, parent.database, below, ancestors.clone())?;
        let high = self.high.create(catalog, parent.database, above, ancestors)?;
        catalog.replace_shard(parent.id, [low, high])
    }
}
