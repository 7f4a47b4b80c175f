//! What the shards that come of a split, a merge or a new order start from.

use windlass_base::ShardId;
use windlass_catalog::{Order, Position, Region, ShardRange};

use crate::{Manifest, Part, Unflushed};

/// Puts together what a shard starts from, out of its ancestors' manifests.
///
/// The newest ancestor is a parent. If it leaves some of the range uncovered, there was a merge, and the other parents
/// are among the rest. Those have manifests with their own ranges, and no later shard overlapped them while they lasted.
/// But a manifest of the first form has no range, and a shard that was never claimed has a copy of its parent's.
///
/// Ancestors of an earlier order are first put together whole, as if they had all merged. No shard of that order is a later one.
pub struct Inheritance {
    shard: ShardId,
    order: Order,
    wanted: Vec<ShardRange>,
    pieces: Vec<(Position, Manifest)>,
    is_newest: bool,
    /// The ancestors whose segments or logs a later one has inherited.
    superseded: Vec<ShardId>,
    /// The whole database in the order before, once an ancestor of that has been offered.
    earlier: Option<Box<Self>>,
}

impl Inheritance {
    pub fn new(shard: ShardId, order: &Order, range: ShardRange) -> Self {
        Self {
            shard,
            order: order.clone(),
            wanted: vec![range],
            pieces: Vec::new(),
            is_newest: true,
            superseded: Vec::new(),
            earlier: None,
        }
    }

    /// Whether an ancestor's manifest must still be offered. One that a later ancestor has inherited from is no parent.
    pub fn wants(&self, ancestor: ShardId) -> bool {
        match &self.earlier {
            Some(earlier) => earlier.wants(ancestor),
            None => !self.is_complete() && !self.superseded.contains(&ancestor),
        }
    }

    /// Takes the ancestors' manifests, newest first. Returns whether the shard starts from any of this one.
    pub fn offer(&mut self, ancestor: &Manifest) -> bool {
        let is_copy = ancestor.sealed && ancestor.counter <= 1;
        if !std::mem::take(&mut self.is_newest) && (ancestor.range.is_none() || is_copy) {
            return false;
        }
        if self.earlier.is_some() || ancestor.order.id() != self.order.id() {
            let whole =
                || Self::new(self.shard, &ancestor.order, ShardRange::whole(ancestor.order.id())).into();
            // Each parent of a new order has a manifest of its own.
            return !is_copy && self.earlier.get_or_insert_with(whole).offer(ancestor);
        }
        self.superseded.extend(ancestor.inherits_from());
        let (held, before) = (ancestor.range.unwrap_or(ShardRange::ALL), self.pieces.len());
        for piece in self.wanted.iter().filter_map(|range| range.intersect(held)) {
            self.pieces.push((piece.start, ancestor.project(self.shard, piece)));
        }
        self.wanted = self.wanted.iter().flat_map(|range| range.without(held)).collect();
        self.pieces.len() > before
    }

    pub fn is_complete(&self) -> bool {
        self.wanted.is_empty() || self.earlier.as_ref().is_some_and(|it| it.is_complete())
    }

    /// `None` unless it is complete.
    pub fn finish(mut self) -> Option<Manifest> {
        if let Some(whole) = self.earlier.and_then(|it| it.finish()).map(|it| it.reordered(&self.order)) {
            self.pieces.extend(self.wanted.drain(..).map(|it| (it.start, whole.project(self.shard, it))));
        }
        self.pieces.sort_by_key(|&(start, _)| start);
        let mut pieces = self.pieces.into_iter().map(|(_, piece)| piece);
        let first = pieces.next().filter(|_| self.wanted.is_empty())?;
        pieces.try_fold(first, Manifest::union)
    }
}

impl Manifest {
    /// What `shard` starts from, if it takes over `range` of this manifest's. It stays in the same form.
    #[must_use]
    pub fn project(&self, shard: ShardId, range: ShardRange) -> Self {
        let streamed = self.streamed.iter().filter_map(|&(of, place)| Some((of.intersect(range)?, place)));
        let region = Region::new(&self.order, range);
        Self {
            shard,
            counter: 0,
            sealed: false,
            range: self.range.and(Some(range)),
            order: self.order.clone(),
            logs: self.logs.iter().filter(|log| log.visible.intersect(&region).is_some()).cloned().collect(),
            streamed: streamed.collect(),
            ahead: self.ahead.iter().filter(|it| it.0.intersect(&region).is_some()).cloned().collect(),
            parts: self.parts.iter().filter(|part| part.may_reach(&region)).cloned().collect(),
            ..*self
        }
    }

    /// That of a whole database, in another order. Its places cannot be told apart there, so it goes on from the least.
    fn reordered(mut self, order: &Order) -> Self {
        let (least, whole) = (self.least_streamed(), ShardRange::whole(order.id()));
        let further = self.streamed.iter().filter(|it| it.1 > least);
        self.ahead.extend(further.map(|&(range, place)| (Region::new(&self.order, range), place)));
        let streamed = Vec::from_iter((least > Default::default()).then_some((whole, least)));
        Self { range: Some(whole), order: order.clone(), streamed, ..self }
    }

    /// Joins the manifests of two adjoining ranges, of which this is the lower. `None` if they do not adjoin, or
    /// if either is of the first form and so does not know its range.
    pub fn union(self, upper: Self) -> Option<Self> {
        let range = self.range?.join(upper.range?)?;
        let (mut lower, upper) = (self.confined(), upper.confined());
        let mut next = 0;
        for part in upper.parts {
            next = weave(&mut lower.parts, next, part, &lower.order) + 1;
        }
        lower.logs.extend(upper.logs);
        lower.logs.sort_by_key(|log| log.epoch);
        lower.streamed.extend(upper.streamed);
        lower.ahead.extend(upper.ahead);
        Some(Self {
            range: Some(range),
            claimed: lower.claimed.max(upper.claimed),
            claims_since_flush: lower.claims_since_flush.max(upper.claims_since_flush),
            ..lower
        })
    }

    /// Narrows every part and log to the manifest's range, which is about to widen.
    fn confined(mut self) -> Self {
        let region = Region::new(&self.order, self.range.unwrap_or(ShardRange::ALL));
        let part = |part: Part| Some(Part { visible: part.visible.intersect(&region)?, ..part });
        let log = |log: Unflushed| Some(Unflushed { visible: log.visible.intersect(&region)?, ..log });
        self.parts = self.parts.into_iter().filter_map(part).collect();
        self.logs = self.logs.into_iter().filter_map(log).collect();
        self.ahead = self.ahead.into_iter().filter_map(|it| Some((it.0.intersect(&region)?, it.1))).collect();
        self
    }
}

/// Adds a part of the upper range at `next` or later, and returns where. The parts from there on are all of the
/// lower range, so it may pass them. Going by rank puts segments of like age together, where compaction finds them,
/// and a segment that both ranges inherited becomes one part again.
fn weave(parts: &mut Vec<Part>, next: usize, part: Part, order: &Order) -> usize {
    let place = next + parts[next..].partition_point(|other| other.rank < part.rank);
    let equals = parts[place..].iter_mut().take_while(|other| other.rank == part.rank);
    for (index, other) in equals.enumerate() {
        if (other.file(), other.tier) == (part.file(), part.tier)
            && let Some(joined) = bridge(other, &part, order)
        {
            (other.visible, other.rolled) = (joined, Part::common_mark([&*other, &part].into_iter()));
            return place + index;
        }
    }
    parts.insert(place, part);
    place
}

/// One region for two parts of a segment that differ only in `order`, unless it may have rows between them.
fn bridge(lower: &Part, upper: &Part, order: &Order) -> Option<Region> {
    let ((below, rest), (above, other_rest)) = (lower.visible.factor(order), upper.visible.factor(order));
    let within = |start, end| Region::new(order, ShardRange { start, end }).intersect(&rest);
    let gap = below.end.filter(|_| rest == other_rest)?;
    let whole = Part { visible: Region::ALL, ..lower.clone() };
    let has_rows_between = gap < above.start && whole.may_reach(&within(gap, Some(above.start))?);
    within(below.start, above.end).filter(|_| !has_rows_between)
}
