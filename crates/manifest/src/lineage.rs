//! What the shards that come of a split, a merge or a new order start from.

use windlass_base::{HashMap, ShardId};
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
        first.union_of_all(pieces)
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
        self.parts.iter_mut().for_each(|part| unbound(part, &self.order));
        Self { range: Some(whole), order: order.clone(), streamed, ..self }
    }

    /// Joins the manifests of two adjoining ranges, of which this is the lower. `None` if they do not adjoin, or
    /// if either is of the first form and so does not know its range.
    pub fn union(self, upper: Self) -> Option<Self> {
        self.union_of_all([upper])
    }

    fn union_of_all(self, uppers: impl IntoIterator<Item = Self>) -> Option<Self> {
        let mut uppers = uppers.into_iter().map(Self::confined).peekable();
        if uppers.peek().is_none() {
            return Some(self);
        }
        let mut all = self.confined();
        let mut lists = vec![std::mem::take(&mut all.parts)];
        for upper in uppers {
            all.range = Some(all.range?.join(upper.range?)?);
            all.claimed = all.claimed.max(upper.claimed);
            all.claims_since_flush = all.claims_since_flush.max(upper.claims_since_flush);
            all.logs.extend(upper.logs);
            all.streamed.extend(upper.streamed);
            all.ahead.extend(upper.ahead);
            lists.push(upper.parts);
        }
        all.logs.sort_by_key(|log| log.epoch);
        all.parts = weave(&lists, &all.order);
        Some(all)
    }

    /// Narrows every part and log to the manifest's range, as before that widens.
    #[must_use]
    pub fn confined(mut self) -> Self {
        let region = Region::new(&self.order, self.range.unwrap_or(ShardRange::ALL));
        let part = |part: Part| Some(Part { visible: part.visible.intersect(&region)?, ..part });
        let log = |log: Unflushed| Some(Unflushed { visible: log.visible.intersect(&region)?, ..log });
        self.parts = self.parts.into_iter().filter_map(part).collect();
        self.logs = self.logs.into_iter().filter_map(log).collect();
        self.ahead = self.ahead.into_iter().filter_map(|it| Some((it.0.intersect(&region)?, it.1))).collect();
        self
    }
}

/// Drops a part's bounds in `order` if it has no rows outside them. A lowering would rewrite it only to be rid of those.
fn unbound(part: &mut Part, order: &Order) {
    let (own, visible) = part.visible.factor(order);
    let whole = Part { visible, ..part.clone() };
    if !ShardRange::whole(order.id()).without(own).any(|it| whole.may_reach(&Region::new(order, it))) {
        *part = whole;
    }
}

/// One list of the parts of adjoining ranges, in which each range's keep their order.
///
/// Going by rank puts segments of like age together, where compaction finds them. A segment that several ranges have
/// inherited becomes one part again, so it waits until it is the next in all of them. Rank alone would not bring that about,
/// since many parts have the same, and a volume moves in front of lower ones.
fn weave(lists: &[Vec<Part>], order: &Order) -> Vec<Part> {
    let name = |part: &Part| (part.file(), part.tier.0, part.visible.factor(order).1);
    let mut places = HashMap::<_, Vec<_>>::default();
    for (list, parts) in lists.iter().enumerate() {
        parts
            .iter()
            .enumerate()
            .for_each(|(at, part)| places.entry(name(part)).or_default().push((list, at)));
    }
    let (mut woven, mut next) = (Vec::<Part>::new(), vec![0; lists.len()]);
    let turn = |list: usize, at: usize| lists[list].get(at).map(|part| (part.rank, part.file(), list));
    while let Some((.., mut first)) = (0..lists.len()).filter_map(|list| turn(list, next[list])).min() {
        let twins_of = |list: usize| &places[&name(&lists[list][next[list]])];
        // This ends early unless two ranges have two segments in opposite orders. One of those then stays two parts.
        for _ in lists {
            let by_list = twins_of(first).chunk_by(|a, b| a.0 == b.0);
            let mut due = by_list.filter_map(|twins| twins.iter().find(|&&(list, at)| at >= next[list]));
            let Some(&(list, _)) = due.find(|&&(list, at)| at > next[list]) else { break };
            first = list;
        }
        let start = woven.len();
        for &(list, at) in twins_of(first) {
            if at != next[list] {
                continue;
            }
            next[list] += 1;
            let part = &lists[list][at];
            match woven[start..].last_mut().and_then(|last| Some((bridge(last, part, order)?, last))) {
                Some((joined, last)) => {
                    (last.visible, last.rolled) = (joined, Part::common_mark([&*last, part].into_iter()))
                }
                None => woven.push(part.clone()),
            }
        }
    }
    woven
}

/// One region for two parts of a segment that differ only in `order`, unless it may have rows between them.
fn bridge(lower: &Part, upper: &Part, order: &Order) -> Option<Region> {
    let ((below, rest), (above, other_rest)) = (lower.visible.factor(order), upper.visible.factor(order));
    let within = |start, end| Region::new(order, ShardRange { start, end }).intersect(&rest);
    let gap = below.end.filter(|_| rest == other_rest && lower.loans == upper.loans)?;
    let whole = Part { visible: Region::ALL, ..lower.clone() };
    let has_rows_between = gap < above.start && whole.may_reach(&within(gap, Some(above.start))?);
    within(below.start, above.end).filter(|_| !has_rows_between)
}
