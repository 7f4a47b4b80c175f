//! Reading everything back, so that damage is found while there are still good copies.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};

use super::space::batch;
use super::storage::{Storage, blocking};
use crate::beat::next_beat;
use crate::command::{Chunk, ChunkId};
use crate::disk::replay::Checkpoint;
use crate::disk::sealed;

/// Every chunk is read back at start and then this often, a step each tick: about 5 MB/s.
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
const TICK: Duration = Duration::from_millis(100);
const STEP_BYTES: usize = 512 << 10;
/// Steps are larger in a group that would otherwise take longer than this.
const LONGEST_PASS: Duration = Duration::from_secs(7 * 24 * 3600);
/// Counted for each chunk beside its length, so that tiny chunks are paced too.
const CHUNK_COST: usize = 8 << 10;

/// A pass that is asked for waits this long after the last.
const SHORTEST_REST: Duration = Duration::from_secs(10);

/// The mark follows the state this closely, and is synced at one in this many of those steps.
const MARK_EVERY: Duration = Duration::from_millis(200);
const MARKS_PER_SYNC: usize = 25;

impl Storage {
    pub(super) async fn scrub(self: &Arc<Self>) -> io::Result<()> {
        let mut is_fresh = self.found_stamp == self.stamp().map(|stamp| stamp.digest());
        loop {
            let began = Instant::now();
            // A new checkpoint also passes the log so far, so no record's head is relied on for more than a day.
            let path = Checkpoint::path(&self.dir);
            if !blocking(move || sealed::is_sound(&path)).await? || !is_fresh {
                self.checkpoint().await?;
            }
            is_fresh = false;
            self.read_every_chunk().await;
            sleep(SHORTEST_REST).await;
            _ = timeout_at(began + SCRUB_EVERY, self.scrub_now.notified()).await;
        }
    }

    async fn read_every_chunk(self: &Arc<Self>) {
        let mut from = ChunkId::default();
        let live: u64 = self.applied.lock().chunks.live_bytes().values().sum();
        let step_bytes = STEP_BYTES.max((live as f64 * TICK.div_duration_f64(LONGEST_PASS)) as usize);
        loop {
            sleep(TICK).await;
            let step = {
                let applied = self.applied.lock();
                let extents = applied.chunks.extents().range(from..);
                batch(extents.map(|(id, extent)| Chunk { id: *id, len: extent.len }), step_bytes, CHUNK_COST)
            };
            let Some(last) = step.last() else { return };
            from = ChunkId(last.id.0 + 1);
            // A failed read is what marks a chunk for repair.
            let storage = self.clone();
            blocking(move || {
                step.iter().for_each(|it| drop(storage.read_blocking(it.id, 0..it.len as usize)))
            })
            .await;
        }
    }

    pub(super) async fn keep_marking(&self) -> io::Result<()> {
        let mut synced = None;
        for step in (0..MARKS_PER_SYNC).cycle() {
            next_beat(MARK_EVERY).await;
            let applied = Some(self.applied.lock().state.applied);
            self.advance_mark(step == 0 && std::mem::replace(&mut synced, applied) != applied).await?;
        }
        Ok(())
    }
}
