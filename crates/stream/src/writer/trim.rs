//! Raising the floor, and deleting the slots below it.
//!
//! The floor is the first slot that is unsettled or has rows that are not reported as flushed. So an idle shard holds
//! nothing. It is committed before anything is deleted, which is how a reader tells a trimmed slot from a lost one.
//!
//! A shard that cannot be flushed holds the floor, but only its own slots: the runs between and after them are *freed*,
//! in the same way. Its slots stay under their keys, where its next owner, `verify` and `repair` look for them.

mod lost;
mod pack;
mod progress;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use windlass_base::{HashSet, Reservation, obeys};
use windlass_catalog::{Catalog, Change, PastChange, Stream};

use self::lost::Lost;
use self::pack::Packer;
use self::progress::Noted;
use super::Writer;
use crate::config::AFTERLIFE;
use crate::history::Holes;
use crate::slot::{SEAL_BYTES, SUMMARY_SLOTS, SlotId, directory};

/// A put that was given up for a copy, or whose node was paused, can land after its slot was deleted. So the folder
/// is also listed this often.
const PATROL_EVERY: Duration = Duration::from_secs(240);
/// A shard counts as stuck once it holds this many times the bytes at which it was told to flush.
const STUCK_AT: u64 = 2;
/// Once a stream has this many freed runs only the newest are added, and then none.
const MANY_RUNS: usize = 64;
const MAX_RUNS: usize = 1024;

/// The slots that hold unflushed rows, as far as that is known.
struct Needed {
    /// All from this one on may.
    from: u64,
    /// Those of stuck shards.
    stuck: BTreeSet<u64>,
}

impl Writer {
    pub(super) async fn trim(&self) {
        let (node, (stream, generation), began) = (&*self.node, self.id(), Instant::now());
        // The last writer may have failed between raising the floor and deleting.
        let (mut deleted, mut patrol_due) = (self.stream.clone(), Instant::now());
        let (mut checked, mut lost_before, mut noted) = (self.generation.first_slot, 0, Noted::default());
        let (mut packer, mut pinned, relieved) = (Packer::default(), None, self.feed.lock().relieved.clone());
        loop {
            _ = timeout(self.env.jitter(node.config.trim_interval), relieved.notified()).await;
            let Some(holes) = self.inherited().await else { return };
            self.forget_finished();
            if let Some(lost) = self.last_lost(&mut checked).await.filter(|lost| lost.slot >= lost_before) {
                tracing::error!(key = lost.key(), "the store has lost a slot; its rows are being flushed");
                lost_before = lost.slot + 1;
            }
            let (needed, catalog) = self.needed(&holes, lost_before);
            let Some(known) = catalog.stream(stream) else { return };
            self.bound_pins(known, &catalog, &mut pinned).await;
            let (floor, runs, until) = (needed.floor(), needed.runs_to_free(known), needed.reach(known));
            // Freed slots must have reels, since the horizon may stay put while the floor passes them.
            let forgoes = catalog.may_forgo_rows() && runs.is_empty() && known.freed.is_empty();
            if forgoes {
                packer.forgo();
            } else if obeys("Slots are packed before they are trimmed")
                && !packer.pack(self, known, until).await
            {
                continue;
            }
            let raise = (floor > known.floor).then_some(Change::RaiseFloor { stream, generation, floor });
            let free = (!runs.is_empty()).then_some(Change::FreeSlots { stream, generation, runs });
            let (notes, then_noted) = self.progress_to_note(&noted).await;
            let mut changes: Vec<_> = raise.into_iter().chain(free).collect();
            if !changes.is_empty() {
                let receipts = self.feed.lock().receipts.note(until);
                changes.extend(receipts.changes(&catalog, stream));
                changes.extend(forgoes.then(|| PastChange::ForgoRows.into()));
            }
            changes.extend(notes);
            if !changes.is_empty()
                && let Err(error) = node.log.commit(changes).await
            {
                tracing::info!(%stream, %error, "cannot raise a stream's floor yet");
            } else {
                noted = then_noted;
            }
            let catalog = node.log.current();
            let Some(mut now) = catalog.stream(stream).cloned() else { return };
            if !obeys("Slots are deleted only below the committed floor") {
                Arc::make_mut(&mut now).floor = floor;
            }
            self.forget_trimmed(&now, &catalog);
            let trimmed = deleted.kept(now.trimmed_to()).filter(|&slot| now.is_trimmed(slot));
            if self
                .delete(trimmed.map(|slot| SlotId::of(&self.stream, slot).key()).collect(), &packer.lost)
                .await
            {
                deleted = now.clone();
            }
            // The batches that a failed writer left in doubt are asked about here.
            let is_spent = !catalog.is_stream_used(stream)
                && (!self.generation.follows_seal || began.elapsed() >= AFTERLIFE)
                && catalog.standing_streams().all(|standing| standing.id != stream)
                && (!packer.lost.is_any_awaited() || catalog.descent().is_some())
                && now.floor == self.intake.lock().next_slot;
            if (is_spent || patrol_due <= Instant::now()) && self.patrol(&now, &packer.lost).await {
                patrol_due = Instant::now() + PATROL_EVERY;
                if is_spent
                    && Packer::close(self, now.floor).await
                    && node.log.commit(Change::CloseStream { stream }).await.is_ok()
                {
                    return tracing::info!(%stream, "closed a stream");
                }
            }
        }
    }

    /// Counts the slots since the last trim as `pinned` while a backup stops trimming, and ends its pin if that is too much.
    async fn bound_pins(&self, stream: &Stream, catalog: &Catalog, pinned: &mut Option<Reservation>) {
        let budget = &self.node.config.pinned;
        *pinned = None;
        if catalog.is_being_copied() {
            let bytes = self.feed.lock().index.bytes_from(stream.trimmed_to());
            *pinned = Some(budget.reserve_anyway(bytes as usize));
        }
        for pin in Vec::from_iter(catalog.copy_pins()) {
            if budget.used() > budget.limit() && self.node.log.commit(pin.id.end()).await.is_ok() {
                tracing::warn!("ended {}, because it keeps too many bytes", pin.id);
            }
        }
    }

    /// The last slot from `checked` on that has settled and is not in the bucket, as when that was put back by some
    /// seconds. Its rows are then only in memory.
    async fn last_lost(&self, checked: &mut u64) -> Option<SlotId> {
        let (stream, settled) = (self.node.log.current().stream(self.stream.id)?.clone(), self.settled());
        let id = |slot| SlotId::of(&self.stream, slot);
        let wanted: Vec<_> = (*checked..settled).filter(|&slot| !stream.is_trimmed(slot)).map(id).collect();
        let before = wanted.first()?.slot.checked_sub(1).map(|slot| id(slot).key());
        let listed = self.node.bucket.list(&directory(stream.id), before.as_deref()).await.ok()?;
        let listed: HashSet<_> = listed.into_iter().map(|it| it.key).collect();
        *checked = settled - 1;
        let lost = wanted.into_iter().rfind(|id| !listed.contains(&id.key()))?;
        // A listing has no checksum, and a successor may have trimmed it.
        let is_lost = lost.is_stored(&self.node.bucket).await == Ok(false)
            && self.is_open_in(&*self.node.log.fresh().await.ok()?);
        is_lost.then_some(lost)
    }

    /// What may not be trimmed now. Has the shards flushed that hold too much, a slot before `lost_before`, or one that
    /// a lowering waits for.
    fn needed(&self, holes: &Holes, lost_before: u64) -> (Needed, Arc<Catalog>) {
        let feed = &mut *self.feed.lock();
        // Taken under the lock, so that it knows every shard that a settled slot has rows for.
        let (catalog, stream) = (self.node.log.current(), self.stream.id);
        let mut needed = Needed { from: *self.settled.borrow(), stuck: BTreeSet::new() };
        let [overdue_before, stuck_before] =
            [1, STUCK_AT].map(|times| feed.index.newest(self.node.config.kept_bytes * times).unwrap_or(0));
        let newer_before = catalog.descent().and_then(|it| it.end_of_newer_slots(&self.stream)).unwrap_or(0);
        feed.holding_too_much.clear();
        for shard in catalog.shards().filter(|_| obeys("The floor waits for flushes")) {
            let from = match feed.flushed.get(&shard.id) {
                Some(flushed) if flushed.stream > stream => continue,
                Some(flushed) if flushed.stream == stream => flushed.slot,
                _ => 0,
            };
            if catalog.route(shard).is_some_and(|route| route.uses(stream)) {
                needed.stuck.extend(holes.of(shard.database, shard.range, from));
            }
            let slots = || feed.index.slots(shard.database, shard.range, from);
            let Some(held) = slots().filter_map(|mut rising| rising.next()).min() else { continue };
            match held < stuck_before || feed.halted.iter().any(|it| it.id == shard.id) {
                true => needed.stuck.extend(slots().flatten()),
                false => needed.from = needed.from.min(held),
            }
            if held < overdue_before {
                feed.holding_too_much.insert(shard.id, held);
            }
            if let Some(owner) = shard
                .owner
                .filter(|_| held < overdue_before.max(lost_before).max(newer_before))
                .and_then(|it| feed.owners.get_mut(&it))
                && !owner.overdue.contains(&shard.id)
            {
                owner.overdue.push(shard.id);
                owner.stirred.notify_one();
            }
        }
        (needed, catalog)
    }

    fn forget_trimmed(&self, stream: &Stream, catalog: &Catalog) {
        let mut feed = self.feed.lock();
        feed.floor = stream.floor;
        feed.index.trim(stream, |database| !catalog.is_database_dropped(database));
        let newest = catalog.shards().map(|shard| shard.id).max();
        feed.flushed.retain(|&shard, _| catalog.shard(shard).is_some() || Some(shard) > newest);
        feed.halted.retain(|halted| catalog.shard(halted.id) == Some(halted));
        feed.owners.retain(|&owner, _| !catalog.has_departed(owner));
        self.node.cached.lock().drop_old(stream.id, stream.floor, Instant::now());
    }

    /// Deletes whatever is trimmed or never settled, but for seals: a stalled writer could win a key that was freed.
    async fn patrol(&self, stream: &Stream, lost: &Lost) -> bool {
        let Some(mut dead) = self.list_dead(stream).await else { return false };
        // A seal is known by its size, and a listing has no checksum.
        if !dead.is_empty() {
            let Some(again) = self.list_dead(stream).await else { return false };
            dead = &dead & &again;
        }
        self.delete(dead.into_iter().collect(), lost).await
    }

    async fn list_dead(&self, stream: &Stream) -> Option<BTreeSet<String>> {
        let listed = self.node.bucket.list(&directory(self.stream.id), None).await.ok()?;
        let slots =
            listed.into_iter().filter(|it| it.size != SEAL_BYTES || !obeys("A seal is never deleted"));
        // A slot beyond the end of its generation would otherwise wait for the floor, which an idle stream never raises.
        let is_dead =
            |id: SlotId| stream.is_trimmed(id.slot) || id.generation < stream.generation_of(id.slot).number;
        Some(slots.map(|it| it.key).filter(|key| SlotId::parse(key).is_some_and(is_dead)).collect())
    }

    async fn delete(&self, mut keys: Vec<String>, lost: &Lost) -> bool {
        keys.retain(|key| !lost.has(key));
        let deleted = self.node.bucket.delete_all(&keys).await;
        deleted.inspect_err(|error| tracing::warn!(%error, "cannot delete a stream's old slots yet")).is_ok()
    }
}

impl Needed {
    fn floor(&self) -> u64 {
        self.stuck.first().map_or(self.from, |&first| first.min(self.from))
    }

    /// No slot from this one on is about to be trimmed.
    fn reach(&self, stream: &Stream) -> u64 {
        self.runs_to_free(stream).last().map_or(self.floor(), |&(_, end)| end).max(stream.trimmed_to())
    }

    /// The runs above the floor that are not needed, and not freed yet.
    fn runs_to_free(&self, stream: &Stream) -> Vec<(u64, u64)> {
        // The slots that repeat a needed one's index stay too, or its loss would stop other shards.
        let with_copies = |&slot: &u64| [slot, slot + 1, slot + 2, slot | (SUMMARY_SLOTS - 1)];
        let kept: BTreeSet<_> =
            self.stuck.iter().flat_map(with_copies).filter(|&it| it < self.from).collect();
        let ends = kept.iter().skip(1).chain([&self.from]);
        let is_new = |&(first, end): &(u64, u64)| {
            first < end && !stream.freed.iter().any(|&(from, until)| from <= first && end <= until)
        };
        let mut runs: Vec<_> =
            kept.iter().zip(ends).map(|(slot, &end)| (slot + 1, end)).filter(is_new).collect();
        let known = stream.freed.len();
        let room = MANY_RUNS.saturating_sub(known).max(usize::from(known < MAX_RUNS));
        runs.split_off(runs.len().saturating_sub(room))
    }
}
