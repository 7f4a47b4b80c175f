//! Deleting what no cut needs any more, and fetching again what the store has lost.
//!
//! An object goes if it was listed, the cut shown before the listing does not name it, and no cut since has, up to one with the
//! primary's newest manifests. The primary had let go of it by then. So it stays garbage however late the deletion lands.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use windlass_blob::Listed;
use windlass_log::Log;
use windlass_stream::slot::{SEAL_BYTES, SlotId};

use super::Mirror;
use super::clear::may_come_into_use;
use super::follow::{Progress, STAGED};
use super::room::{WORTH_FREEING, notes_of};
use super::stock::Stock;
use crate::Result;

const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// A large bucket is left alone for so many times as long as its listing took.
const REST_FACTOR: u32 = 20;
const LOOK_EVERY: Duration = Duration::from_millis(500);
const KEYS_PER_TURN: usize = 200;

/// Has a log do its upkeep for as long as this lives.
struct Keeper(Log);

impl Drop for Keeper {
    fn drop(&mut self) {
        self.0.set_keeper(false);
    }
}

impl Mirror {
    pub(super) async fn keep_house(self: &Arc<Self>, progress: &Mutex<Progress>) -> Infallible {
        let keeper = Keeper(windlass_base::insist(&self.env, "read the catalog", || self.log()).await);
        keeper.0.set_keeper(true);
        let mut rest = SWEEP_EVERY;
        loop {
            sleep(self.env.jitter(rest)).await;
            match self.sweep(progress).await {
                Ok(listing) => rest = SWEEP_EVERY.max(listing * REST_FACTOR),
                Err(error) => tracing::warn!(%error, "cannot sweep the standby's bucket"),
            }
        }
    }

    /// Returns how long the listing took.
    async fn sweep(self: &Arc<Self>, progress: &Mutex<Progress>) -> Result<Duration> {
        let shown = {
            let mut progress = progress.lock().await;
            self.log().await?;
            progress.spared = progress.copied.clone();
            let is_between_cuts = self.standing(|it| it.next.is_none() && it.order.is_none());
            let Some(shown) = self.shown().filter(|_| is_between_cuts) else { return Ok(Duration::ZERO) };
            shown
        };
        // It would fetch again what has just made room.
        if !self.given_up(&shown.held, &[]).await?.is_empty() {
            return Ok(Duration::ZERO);
        }
        let (rows, number, began) = (&shown.held.cut.rows, shown.held.number, Instant::now());
        let (of_catalog, stock) = (self.restock_catalog(&shown).await, self.restock_rows(&shown).await?);
        let (Stock::Whole(mut listed), listing) = (stock, began.elapsed()) else {
            progress.lock().await.wants_all_manifests = true;
            return Ok(Duration::ZERO);
        };
        let waiting_from = format!("{STAGED}{:020}", rows.sequence.0 + 1);
        listed.retain(|Listed { key, size, .. }| match SlotId::parse(key) {
            // A seal stays, since a stalled writer could win its key.
            Some(it) => {
                *size != SEAL_BYTES && shown.catalog.has_left_behind(it.stream, it.generation, it.slot)
            }
            None if key.starts_with(STAGED) => *key < waiting_from,
            None => !may_come_into_use(key, &shown.catalog),
        });
        listed.retain(|it| !it.key.starts_with(&notes_of(&shown.held)));
        drop(shown);
        self.delete(progress, number, listed).await?;
        of_catalog.map(|()| listing)
    }

    /// Deletes those of some listed keys that no cut after `number` names either.
    async fn delete(&self, progress: &Mutex<Progress>, number: u64, listed: Vec<Listed>) -> Result<()> {
        let (bucket, bytes, mut is_open) = (&self.site.bucket, listed.iter().map(|it| it.size).sum(), false);
        progress.lock().await.be_thorough = true;
        loop {
            is_open = is_open || self.open_reserve(bytes);
            if !progress.lock().await.be_thorough && self.oldest_read_anywhere() >= number {
                break;
            }
            sleep(LOOK_EVERY).await;
        }
        let (slots, others): (Vec<_>, Vec<_>) =
            listed.into_iter().map(|it| it.key).partition(|key| SlotId::parse(key).is_some());
        bucket.delete_all(&slots).await?;
        for keys in others.chunks(KEYS_PER_TURN) {
            // A restore to a past time names old segments again.
            let progress = progress.lock().await;
            let keys: Vec<_> = keys.iter().filter(|key| !progress.spared.contains(*key)).cloned().collect();
            self.update_as_leader(|_| {}).await?;
            if self.standing(|it| it.order.is_some() || it.stage != crate::head::Stage::Following) {
                return Ok(());
            }
            self.delete_spent(&keys).await?;
        }
        if bytes >= WORTH_FREEING {
            self.close_reserve();
        }
        Ok(bucket.segments().catch_up().await?)
    }
}
