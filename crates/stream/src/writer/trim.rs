//! Raising the floor, and deleting the slots below it.
//!
//! The floor is the first slot that is unsettled or has rows that are not reported as flushed. So an idle shard holds
//! nothing. It is committed before anything is deleted, which is how a reader tells a trimmed slot from a lost one.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use windlass_base::obeys;
use windlass_catalog::{Catalog, Change};

use super::Writer;
use crate::slot::{SEAL_BYTES, SlotId, directory};

/// A put that was given up for a copy, or whose node was paused, can land after its slot was deleted. So the folder
/// is also listed this often.
const PATROL_EVERY: Duration = Duration::from_secs(240);

impl Writer {
    pub(super) async fn trim(&self) {
        let (node, (stream, generation)) = (&*self.node, self.id());
        // The last writer may have failed between raising the floor and deleting.
        let (mut deleted, mut patrol_due) = (self.stream.floor, Instant::now());
        loop {
            sleep(self.env.jitter(node.config.trim_interval)).await;
            self.forget_departed_receivers();
            let Some(hole) = self.inherited(|it| it.holes.first().copied()).await else { return };
            let (floor, catalog) = self.floor(hole);
            if catalog.stream(stream).is_some_and(|it| floor > it.floor)
                && let Err(error) = node.log.commit(Change::RaiseFloor { stream, generation, floor }).await
            {
                tracing::info!(%stream, %error, "cannot raise a stream's floor yet");
            }
            let catalog = node.log.current();
            let Some(committed) = catalog.stream(stream).map(|it| it.floor) else { return };
            let floor =
                if obeys("Slots are deleted only below the committed floor") { committed } else { floor };
            self.forget_below(floor, &catalog);
            let key = |slot| SlotId { stream, generation: self.generation_of(slot), slot }.key();
            if self.delete((deleted..floor).map(key).collect()).await {
                deleted = floor;
            }
            let is_spent = !catalog.is_stream_used(stream)
                && catalog.streams().any(|other| other.id > stream)
                && floor == self.intake.lock().next_slot;
            if (is_spent || patrol_due <= Instant::now()) && self.patrol(floor).await {
                patrol_due = Instant::now() + PATROL_EVERY;
                if is_spent && node.log.commit(Change::CloseStream { stream }).await.is_ok() {
                    return tracing::info!(%stream, "closed a stream");
                }
            }
        }
    }

    fn generation_of(&self, slot: u64) -> u64 {
        self.stream.generation_of(slot).number
    }

    /// The floor that may be committed now. Has the shards flushed that hold it too far back.
    fn floor(&self, first_hole: Option<u64>) -> (u64, std::sync::Arc<Catalog>) {
        let feed = &mut *self.feed.lock();
        // Taken under the lock, so that it knows every shard that a settled slot has rows for.
        let (catalog, stream) = (self.node.log.current(), self.stream.id);
        let mut floor = first_hole.unwrap_or(*self.settled.borrow());
        let overdue_before = feed.index.newest(self.node.config.kept_bytes).unwrap_or(0);
        for shard in catalog.shards().filter(|_| obeys("The floor waits for flushes")) {
            let from = match feed.flushed.get(&shard.id) {
                Some(flushed) if flushed.stream > stream => continue,
                Some(flushed) if flushed.stream == stream => flushed.slot,
                _ => 0,
            };
            let Some(held) = feed.index.first_slot(shard.database, shard.range, from) else { continue };
            floor = floor.min(held);
            if let Some(owner) =
                shard.owner.filter(|_| held < overdue_before).and_then(|it| feed.owners.get_mut(&it))
                && !owner.overdue.contains(&shard.id)
            {
                owner.overdue.push(shard.id);
                owner.stirred.notify_one();
            }
        }
        (floor, catalog)
    }

    fn forget_below(&self, floor: u64, catalog: &Catalog) {
        let mut feed = self.feed.lock();
        feed.floor = floor;
        feed.index.trim(floor, |database| !catalog.is_database_dropped(database));
        let newest = catalog.shards().map(|shard| shard.id).max();
        feed.flushed.retain(|&shard, _| catalog.shard(shard).is_some() || Some(shard) > newest);
        feed.halted.retain(|halted| catalog.shard(halted.id) == Some(halted));
        feed.owners.retain(|&owner, _| !catalog.has_departed(owner));
        feed.drop_old_slots(Instant::now());
    }

    /// Deletes whatever lies below the floor, but for seals: a stalled writer could win a key that was freed.
    async fn patrol(&self, floor: u64) -> bool {
        let Ok(listed) = self.node.bucket.list(&directory(self.stream.id), None).await else { return false };
        let slots =
            listed.into_iter().filter(|it| it.size != SEAL_BYTES || !obeys("A seal is never deleted"));
        let late = slots.map(|it| it.key).filter(|key| SlotId::parse(key).is_some_and(|id| id.slot < floor));
        self.delete(late.collect()).await
    }

    async fn delete(&self, keys: Vec<String>) -> bool {
        let deleted = self.node.bucket.delete_all(&keys).await;
        deleted.inspect_err(|error| tracing::warn!(%error, "cannot delete a stream's old slots yet")).is_ok()
    }
}
