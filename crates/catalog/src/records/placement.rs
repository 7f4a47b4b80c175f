//! Shards changing hands, dividing and merging.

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
        let low = self.low.create(catalog, parent.database, below, ancestors.clone())?;
        let high = self.high.create(catalog, parent.database, above, ancestors)?;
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
        let mut rest = others.iter().try_fold(first.range, join)?;
        let cuts = starts.strip_prefix(&[rest.start])?;
        let mut ranges = Vec::new();
        for &cut in cuts {
            let (below, above) = rest.split(cut)?;
            ranges.push(below);
            rest = above;
        }
        ranges.push(rest);
        Some(ranges)
    }
}

impl Event for Reshard {
    fn apply(self, _: Scope, catalog: &mut Catalog) -> Effect {
        let parents = self.parents.iter().map(|&id| catalog.shard(id).map(|shard| &**shard).ok_or(NO_SHARD));
        let parents: Vec<_> = parents.collect::<Result<_, _>>()?;
        let starts: Vec<_> = self.children.iter().map(|&(start, _)| start).collect();
        let ranges = Self::ranges(&parents, &starts).ok_or(DecodeError("new shards do not cover the old"))?;
        let inherited = parents.iter().flat_map(|it| &it.ancestors).filter(|id| !self.forgotten.contains(id));
        let mut ancestors: Vec<_> = inherited.chain(&self.parents).copied().collect();
        ancestors.sort_unstable();
        ancestors.dedup();
        let database = parents[0].database;
        let create =
            |((_, child), range): ((_, Child), _)| child.create(catalog, database, range, ancestors.clone());
        let children = self.children.into_iter().zip(ranges).map(create).collect::<Result<_, _>>()?;
        catalog.replace_shards(&self.parents, children)
    }
}
