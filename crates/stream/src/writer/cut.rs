//! Judging batches by the catalog, and laying out the slot of those that pass.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use windlass_base::{DatabaseId, Reservation, Sequence, TableId, obeys};
use windlass_batch::{Cause, Packed, Row};
use windlass_catalog::{Catalog, Position, ShardRange};

use super::Writer;
use super::late::is_overtaken_by_deletion;
use super::queue::Waiting;
use crate::judge::Judge;
use crate::slot::{Head, Part, SUMMARY_SLOTS, SlotIndex, Trail};

/// A trail has at most this many ranges, of about ten bytes each.
const TRAIL_RANGES: usize = 128;

/// A slot that has its number, and the batches that wait for it to settle.
pub(super) struct Slot {
    pub index: SlotIndex,
    pub object: Bytes,
    /// The size of each part's rows once they are unpacked.
    pub plain_bytes: Vec<u32>,
    pub judges: Vec<Judge>,
    _memory: Vec<Reservation>,
}

/// Remembers the indexes that later slots repeat.
#[derive(Default)]
pub(super) struct Cutter {
    /// The last slot's, and all since the last summary.
    recent: Vec<SlotIndex>,
    /// For the next slot, with the newest ranges last. `None` before the first.
    trail: Option<Trail>,
}

impl Cutter {
    /// `has_read` says that the tail has been read since the batches arrived. Returns `None` if all were refused.
    pub fn cut(&mut self, writer: &Writer, has_read: bool, batches: Vec<Waiting>) -> Option<Slot> {
        let mut intake = writer.intake.lock();
        let catalog = writer.node.log.current();
        let (mut passed, mut ranges) = (Vec::with_capacity(batches.len()), Ranges::default());
        for batch in batches {
            match if has_read { objection(writer, &catalog, &batch) } else { Some(Cause::Store) } {
                Some(cause) => writer.refuse(batch.judge, cause),
                None if ranges.admit(&batch) => passed.push(batch),
                None => writer.refuse(batch.judge, Cause::Moved),
            }
        }
        if passed.is_empty() {
            return None;
        }
        let slot = intake.next_slot;
        intake.next_slot += 1;
        drop(intake);
        Some(self.lay_out(writer, &catalog, slot, passed))
    }

    /// A slot that only says that all before it have settled. `None` if those are trimmed, and need no witness.
    pub fn cut_blank(&mut self, writer: &Writer, passes_fence: bool) -> Option<Slot> {
        let mut intake = writer.intake.lock();
        let (catalog, slot) = (writer.node.log.current(), intake.next_slot);
        catalog.stream(writer.stream.id).filter(|stream| {
            (passes_fence || stream.floor < slot)
                && writer.is_open_in(&catalog)
                && catalog.closure().is_none()
        })?;
        intake.next_slot += 1;
        drop(intake);
        Some(self.lay_out(writer, &catalog, slot, Vec::new()))
    }

    fn lay_out(&mut self, writer: &Writer, catalog: &Catalog, slot: u64, passed: Vec<Waiting>) -> Slot {
        // The batches of a range stay in the order in which they were found not to be late.
        let mut ranges = BTreeMap::<_, Vec<&Packed>>::new();
        for batch in &passed {
            for (range, rows) in &batch.parts {
                ranges.entry((batch.database, range.start, range.end)).or_default().push(rows);
            }
        }
        let form = catalog.form_of_rows();
        let ranges =
            BTreeMap::from_iter(ranges.into_iter().map(|(range, rows)| (range, Packed::join(form, &rows))));
        let parts = ranges.iter().map(|(&(database, start, end), rows)| {
            let mut checksum = crc32fast::Hasher::new();
            rows.iter().for_each(|rows| checksum.update(rows.as_bytes()));
            let length = rows.iter().map(|rows| rows.as_bytes().len() as u32).sum();
            Part { database, range: ShardRange { start, end }, length, checksum: checksum.finalize() }
        });
        let own = SlotIndex {
            slot,
            stamp: catalog.sequence(),
            settled: *writer.settled.borrow(),
            rows_at: 0,
            batches: passed.iter().map(|batch| (batch.receiver, batch.id)).collect(),
            parts: parts.collect(),
        };
        let earlier = match slot % SUMMARY_SLOTS == SUMMARY_SLOTS - 1 {
            true => std::mem::take(&mut self.recent),
            false => self.recent.last().cloned().into_iter().collect(),
        };
        let (stream, generation) = writer.id();
        let trail = Some(self.extend_trail(&own));
        let mut head = Head { stream, generation, salvaged: false, earlier, own, trail };
        let plain_bytes =
            ranges.values().map(|rows| rows.iter().map(|it| it.plain_bytes() as u32).sum()).collect();
        let object = head.encode(catalog.cluster(), ranges.values().flatten().map(|it| &it.as_bytes()[..]));
        self.recent.push(head.own.clone());
        let (judges, _memory) = passed.into_iter().map(|batch| (batch.judge, batch.memory)).unzip();
        Slot { index: head.own, object, plain_bytes, judges, _memory }
    }

    /// Returns the trail as it was before this slot.
    fn extend_trail(&mut self, slot: &SlotIndex) -> Trail {
        let trail = self.trail.get_or_insert(Trail { since: slot.slot, ranges: Vec::new() });
        let before = trail.clone();
        let order = |database, range: ShardRange| (database, range.start, range.end);
        trail.ranges.retain(|&((database, range), _)| {
            slot.parts
                .binary_search_by_key(&order(database, range), |it| order(it.database, it.range))
                .is_err()
        });
        trail.ranges.extend(slot.parts.iter().map(|part| ((part.database, part.range), slot.slot)));
        if let Some((_, last)) =
            trail.ranges.drain(..trail.ranges.len().saturating_sub(TRAIL_RANGES)).next_back()
        {
            trail.since = last + 1;
        }
        before
    }
}

/// The ranges of a slot's batches so far. Owners apply them in this order, whichever arrived first.
#[derive(Default)]
struct Ranges(BTreeMap<(DatabaseId, Position, Option<Position>), ShardRange>);

impl Ranges {
    /// Refuses a batch that would be applied before an earlier one with the same series, as it can be across a split or a merge.
    fn admit(&mut self, batch: &Waiting) -> bool {
        let key = |range: ShardRange| (batch.database, range.start, range.end);
        let overtakes = |&(range, _): &(ShardRange, Packed)| {
            let next = self.0.range((Excluded(key(range)), Unbounded)).next();
            next.is_some_and(|(&(database, ..), later)| database == batch.database && later.overlaps(&range))
        };
        let is_in_order = !batch.parts.iter().any(overtakes);
        if is_in_order {
            self.0.extend(batch.parts.iter().map(|&(range, _)| (key(range), range)));
        }
        is_in_order
    }
}

/// Why a batch may not be saved under a catalog. A deletion that its client outwaited is no reason: the slot's stamp is
/// above it.
fn objection(writer: &Writer, catalog: &Catalog, batch: &Waiting) -> Option<Cause> {
    let is_mine =
        |&(range, _): &(ShardRange, Packed)| catalog.is_routed_to(batch.database, range, writer.stream.id);
    let has_new_terms =
        || catalog.database(batch.database).is_some_and(|it| it.terms_changed_since(batch.stamp));
    if obeys("A writer refuses a batch whose names have changed") && is_stale(catalog, batch)
        || obeys("A writer refuses a batch that was judged on old terms") && has_new_terms()
        || batch.token.is_some_and(|token| !catalog.lets_save(&token, batch.database))
    {
        Some(Cause::Stale)
    } else if !writer.is_open_in(catalog)
        || catalog.closure().is_some()
        || obeys("A writer refuses a departed receiver's batch") && catalog.has_departed(batch.receiver)
        || !batch.parts.iter().all(is_mine)
        || is_overtaken_by_deletion(catalog, batch)
    {
        Some(Cause::Moved)
    } else {
        None
    }
}

fn is_stale(catalog: &Catalog, &Waiting { database, stamp, ref parts, .. }: &Waiting) -> bool {
    catalog.invalidated_since(database, stamp) && {
        let mut is_stale = stale_rows(catalog, database, stamp);
        parts.iter().any(|(_, rows)| rows.any(&mut is_stale))
    }
}

/// Tells whether a row's database, or a table or field that it names, was dropped or renamed after `stamp`, or a rollup
/// has closed its time.
pub fn stale_rows(catalog: &Catalog, database: DatabaseId, stamp: Sequence) -> impl FnMut(Row<'_>) -> bool {
    let (mut changed, found) = ((None::<TableId>, Vec::new()), catalog.database(database));
    move |row| {
        if changed.0 != Some(row.table()) {
            changed =
                (Some(row.table()), catalog.columns_changed_since(database, row.table(), stamp).collect());
        }
        catalog.is_table_gone_since(database, row.table(), stamp)
            || found.is_some_and(|found| row.time() < found.open_from(Some(row.table())))
            || changed.1.iter().any(|&it| row.get(it).is_some())
    }
}
