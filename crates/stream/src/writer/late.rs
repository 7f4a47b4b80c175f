//! Keeping a batch whose client has given up from undoing what came after.
//!
//! Writes rank by their arrival here. A batch may be held up on its way until its client has had 504, or has gone, and
//! has overwritten or deleted its points through another node. No clock can tell that, and word from the receiver would
//! be held up too. But the batch names a slot and a catalog that its receiver knew while the client still waited, and
//! whatever was sent afterwards lies past those.
//!
//! So a batch is *contested* if one of its points has been written from that slot on, or something in its database has
//! been erased since that catalog. It keeps its place while its receiver is asked whether the client still waits. If so,
//! all that lies before it was sent during that wait, and any order is right. If not, it is refused.
//!
//! A deletion of the series that a scan finds may erase nothing. It [fences](crate::Streams::fence) the stream first,
//! which contests every batch that names an earlier slot. So is one whose token may have lapsed on the way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use windlass_base::{HashSet, TableId, obeys};
use windlass_batch::{Cause, Mark, Marks, Packed, Row, SeriesKey};
use windlass_catalog::{Catalog, RowDelete, ShardRange};

use super::Writer;
use super::queue::Waiting;

/// The points that lately got their places. Two with one fingerprint only cost a question.
pub(super) struct Written {
    newer: Points,
    older: Points,
    /// How many points each of those holds.
    capacity: usize,
    /// The last slot of a point that is in neither.
    forgotten: Option<u64>,
    /// From [`Fence::line_up`].
    pub fenced: Option<u64>,
    /// For each slot that is not cut yet, the points of its contested batches. They are noted only if they pass, or a
    /// refused batch would contest its own next copy.
    undecided: VecDeque<HashSet<u64>>,
}

/// Fingerprints, each with the slot that was next to be cut when it last came.
#[derive(Default)]
struct Points {
    /// By the low half of a fingerprint: its top 16 bits, and the slot's [rank](Self::rank).
    slots: Marks,
    first: u64,
    last: Option<u64>,
}

/// A batch is good for one generation only, so a fence need not outlast its writer.
#[derive(Default)]
pub(super) struct Fence {
    /// The slot that was next to be cut at the last fence.
    slot: Option<u64>,
    /// How often batches have been lined up, and how many of those lots have been cut or refused.
    lined_up: u64,
    cut: watch::Sender<u64>,
}

impl Fence {
    /// Counts a lot of batches. Those that name the slot that is returned, or an earlier one, are contested.
    pub fn line_up(&mut self) -> Option<u64> {
        self.lined_up += 1;
        self.slot
    }

    pub fn note_cut(&self) {
        self.cut.send_modify(|lots| *lots += 1);
    }
}

/// One for each row, of its table, series and time.
pub(super) fn fingerprints(parts: &[(ShardRange, Packed)]) -> Vec<u64> {
    let mut points = Vec::new();
    parts.iter().for_each(|(_, rows)| points.extend_from_slice(&rows.fingerprints()));
    points
}

const RANK_MASK: u32 = 0xffff;
const PREFETCH_POINTS: usize = 24;

/// A fingerprint's mark, and its bits above the rank.
fn halves(point: u64) -> (Mark, u32) {
    (Mark::new(point as u32), (point >> u32::BITS) as u32 & !RANK_MASK)
}

impl Points {
    /// A later slot never has a lower one. Two that have the same only cost a question.
    fn rank(&self, slot: u64) -> u32 {
        slot.saturating_sub(self.first).min(RANK_MASK.into()) as u32
    }

    fn prefetch(&self, points: &[u64], index: usize) {
        points.get(index + PREFETCH_POINTS).inspect(|&&later| self.slots.prefetch(halves(later).0));
    }

    fn has_any(&self, points: &[u64], from: u64) -> bool {
        let has = |(index, &point)| {
            self.prefetch(points, index);
            let (mark, top) = halves(point);
            self.slots.find(mark, |held| (top | self.rank(from)..=top | RANK_MASK).contains(&held)).is_some()
        };
        self.last >= Some(from) && points.iter().enumerate().any(has)
    }

    fn add(&mut self, point: u64, slot: u64) {
        if self.slots.count() == 0 {
            self.first = slot;
        }
        let (mark, top) = halves(point);
        let new = top | self.rank(slot);
        if let Some(held) = self.slots.find_or_add(mark, |held| held & !RANK_MASK == top, new) {
            *held = new.max(*held);
        }
        self.last = Some(slot);
    }
}

impl Written {
    pub fn new(capacity: usize) -> Self {
        let (newer, older, undecided) = Default::default();
        Self { newer, older, capacity, forgotten: None, fenced: None, undecided }
    }

    /// Gives the batches of the next slot their places. That is `slot` or a later one.
    pub fn line_up(&mut self, batches: &mut [Waiting], slot: u64) {
        self.undecided.push_back(HashSet::default());
        for batch in batches {
            batch.shares_point = self.enter(&batch.points, batch.not_before, slot);
            if !batch.shares_point {
                batch.points = Vec::new();
            }
        }
    }

    /// Notes which have passed, of the batches that were lined up first.
    pub fn decide(&mut self, passed: &mut [Waiting], slot: u64) {
        self.undecided.pop_front();
        passed.iter_mut().for_each(|batch| self.note(&std::mem::take(&mut batch.points), slot));
    }

    /// Whether one of a batch's points may have come before, since `not_before` was the first unsettled slot.
    fn enter(&mut self, points: &[u64], not_before: u64, slot: u64) -> bool {
        let is_contested = self.forgotten.max(self.fenced) >= Some(not_before)
            || [&self.newer, &self.older].iter().any(|known| known.has_any(points, not_before))
            || self.undecided.iter().any(|set| !set.is_empty() && points.iter().any(|it| set.contains(it)));
        match self.undecided.back_mut().filter(|_| is_contested) {
            Some(undecided) => undecided.extend(points),
            None => self.note(points, slot),
        }
        is_contested
    }

    fn note(&mut self, points: &[u64], slot: u64) {
        for (index, &point) in points.iter().enumerate() {
            self.newer.prefetch(points, index);
            if self.newer.slots.count() >= self.capacity {
                std::mem::swap(&mut self.newer, &mut self.older);
                self.forgotten = self.newer.last;
                self.newer.slots.clear();
            }
            self.newer.add(point, slot);
        }
    }
}

impl Writer {
    /// Returns once each batch that was sent before the call has its slot, or will be contested.
    pub(super) async fn fence(&self) -> Option<()> {
        let (lined_up, mut cut) = {
            let intake = &mut *self.intake.lock();
            intake.fence.slot = Some(intake.next_slot);
            (intake.fence.lined_up, intake.fence.cut.subscribe())
        };
        self.env.run(cut.wait_for(|&lots| lots >= lined_up)).await?.ok().map(drop)
    }

    /// Refuses the contested batches that nobody waits for, and returns the others in their order.
    pub(super) async fn refuse_abandoned(&self, batches: Vec<Waiting>) -> Vec<Waiting> {
        let (catalog, now) = (self.node.log.current(), self.env.wall_nanos());
        let is_contested = |batch: &Waiting| {
            (batch.shares_point
                || batch.token.is_some_and(|it| catalog.may_have_lapsed(&it, now))
                || catalog.invalidated_since(batch.database, batch.awaited_at))
                && obeys("A contested batch is saved only while its client waits")
        };
        let mut contested = BTreeMap::<_, (Vec<_>, Duration)>::new();
        for batch in batches.iter().filter(|batch| is_contested(batch)) {
            let (ids, waited) = contested.entry(batch.receiver).or_default();
            ids.push(batch.id);
            *waited = (batch.arrived - batch.began).max(*waited);
        }
        let ask = |(receiver, (ids, waited))| {
            let ids = self.node.ask_awaited(&catalog, self.id(), receiver, ids, waited);
            async move { ids.await.into_iter().map(move |id| (receiver, id)) }
        };
        let awaited: HashSet<_> =
            join_all(contested.into_iter().map(ask)).await.into_iter().flatten().collect();
        let mut passed = Vec::with_capacity(batches.len());
        for batch in batches {
            match is_contested(&batch) && !awaited.contains(&(batch.receiver, batch.id)) {
                true => self.refuse(batch.judge, Cause::Moved),
                false => passed.push(Waiting { awaited_at: catalog.sequence(), ..batch }),
            }
        }
        passed
    }
}

/// Whether one of a batch's rows has been deleted since its client was last known to wait.
pub(super) fn is_overtaken_by_deletion(catalog: &Catalog, batch: &Waiting) -> bool {
    let Some(database) = catalog.database(batch.database).filter(|it| it.invalidated > batch.awaited_at)
    else {
        return false;
    };
    let mut later: (Option<TableId>, &[RowDelete]) = (None, &[]);
    let mut is_deleted = |row: Row<'_>| {
        if later.0 != Some(row.table()) {
            later = (Some(row.table()), database.rules(row.table()).deletes_after(batch.awaited_at));
        }
        later.1.iter().any(|delete| delete.rows.matches(row.time(), |tag| SeriesKey::tag(row.key(), tag)))
    };
    batch.parts.iter().any(|(_, rows)| rows.any(&mut is_deleted))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_is_contested_from_its_slot_on_and_any_point_once_that_slot_is_forgotten() {
        let mut written = Written::new(2);
        assert!(!written.enter(&[1, 1], 0, 5), "its own lines are no rivals");
        assert!(!written.enter(&[2], 0, 5));
        assert!(written.enter(&[1], 5, 6));
        assert!(!written.enter(&[2], 6, 7));
        assert!(!written.enter(&[3], 0, 8));
        assert!(written.enter(&[4], 5, 9));
        assert!(!written.enter(&[5], 6, 9));
    }

    #[test]
    fn a_point_is_contested_however_many_slots_have_passed_and_not_for_half_of_its_fingerprint() {
        let mut written = Written::new(8);
        assert!(!written.enter(&[1], 0, 5));
        assert!(!written.enter(&[1 | 1 << 63], 0, 5));
        for slot in [65_539, 65_540, 65_541, 1 << 40] {
            assert!(!written.enter(&[slot + 2], slot, slot));
            assert!(written.enter(&[slot + 2], slot, slot));
        }
        assert!(!written.enter(&[1], 1 << 40, 1 << 40));
    }

    #[test]
    fn a_contested_batch_is_a_rival_until_it_is_refused() {
        let mut written = Written::new(8);
        written.line_up(&mut [], 5);
        assert!(!written.enter(&[1], 0, 5));
        assert!(written.enter(&[1, 2], 5, 6));
        assert!(written.enter(&[2], 6, 6));
        written.decide(&mut [], 6);
        assert!(!written.enter(&[1, 2], 6, 6));
    }
}
