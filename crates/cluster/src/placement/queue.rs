//! The one queue of planned moves. No I/O.
//!
//! The moves between one pair of members are a *batch*. Moving all of a node's shards at once would ask the store for hundreds of
//! segments and manifests in a few milliseconds, and every acknowledgement and query in the cluster would wait behind them. So a
//! batch waits while either of its members has many shards under way.

use std::collections::BTreeMap;

use windlass_base::{HashMap, HashSet, Incarnation, ShardId};
use windlass_catalog::{Catalog, Change};

use super::Urgency;

/// This many moves are no burden at once.
const FEW_MOVES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// The owner drains, is cordoned or is a home no more, or the home cannot take the shard back.
    Evacuation,
    Homecoming,
    Balance(Urgency),
}

#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub cause: Cause,
    pub from: Incarnation,
    pub to: Incarnation,
    moves: Vec<(ShardId, Change)>,
}

impl Batch {
    pub fn shards(&self) -> Vec<ShardId> {
        self.moves.iter().map(|it| it.0).collect()
    }

    /// A plan may be a minute old, in which shards have been split or rescued, and the new owner has begun to drain.
    pub fn valid_moves(&self, catalog: &Catalog) -> impl Iterator<Item = &Change> {
        let is_taken = catalog.member(self.to).is_some_and(|it| catalog.is_on_duty(it));
        self.moves.iter().map(|it| &it.1).filter(move |change| {
            is_taken
                && matches!(change, Change::Assign { shard, expected, .. }
                    if catalog.shard(*shard).is_some_and(|it| it.epoch == *expected))
        })
    }

    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        self.valid_moves(catalog).next().is_none()
    }
}

/// A shard is in at most one batch.
#[derive(Default)]
pub(crate) struct Queue {
    waiting: Vec<Batch>,
    under_way: Vec<Batch>,
}

impl Queue {
    /// Adds those of the moves whose shards have an owner, and are not here yet.
    pub fn add(&mut self, catalog: &Catalog, moves: Vec<Change>, cause: Cause) {
        let (queued, mut routes) = (self.shards(), BTreeMap::<_, Vec<_>>::new());
        for change in moves {
            if let Change::Assign { shard, owner: to, .. } = change
                && let Some(from) = catalog.shard(shard).and_then(|it| it.owner)
                && !queued.contains(&shard)
            {
                routes.entry((from, to)).or_default().push((shard, change));
            }
        }
        self.waiting.extend(routes.into_iter().map(|((from, to), moves)| Batch { cause, from, to, moves }));
    }

    pub fn drop_outdated(&mut self, catalog: &Catalog) {
        self.waiting.retain(|it| !it.is_outdated(catalog));
    }

    /// The batches whose turn has come. They are under way until [`Self::end`].
    pub fn begin(&mut self) -> Vec<Batch> {
        let mut counts = HashMap::<Incarnation, usize>::default();
        for batch in &self.under_way {
            for member in [batch.from, batch.to] {
                *counts.entry(member).or_default() += batch.moves.len();
            }
        }
        let has_turn = |batch: &mut Batch| {
            let members = [batch.from, batch.to];
            let has_turn = members.iter().all(|it| counts.get(it).is_none_or(|&count| count < FEW_MOVES));
            for member in members.into_iter().filter(|_| has_turn) {
                *counts.entry(member).or_default() += batch.moves.len();
            }
            has_turn
        };
        let begun = Vec::from_iter(self.waiting.extract_if(.., has_turn));
        self.under_way.extend(begun.iter().cloned());
        begun
    }

    /// The loads by which the rest of a balance was planned have not come about, unless the batch `is_made`.
    pub fn end(&mut self, batch: &Batch, is_made: bool) {
        self.under_way.retain(|it| it.moves[0].0 != batch.moves[0].0);
        if !is_made && matches!(batch.cause, Cause::Balance(_)) {
            self.waiting.retain(|it| it.cause != batch.cause);
        }
    }

    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.waiting.iter().chain(&self.under_way)
    }

    pub fn shards(&self) -> HashSet<ShardId> {
        self.batches().flat_map(|it| &it.moves).map(|it| it.0).collect()
    }
}
