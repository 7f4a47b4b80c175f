//! Reading the standby's objects again, and replacing those that have rotted while the primary still has them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use windlass_base::Sequence;
use windlass_repair::fault_in;
use windlass_shard::ManifestCopy;

use super::copy::is_segment;
use super::follow::{PACE, Progress};
use super::{Mirror, Shown};
use crate::message::{Request, contents};
use crate::{Result, unavailable};

/// The steady reading rests this long after so many bytes or objects.
const REST: Duration = Duration::from_secs(10);
const BYTES_PER_STEP: u64 = 32 << 20;
const OBJECTS_PER_STEP: u64 = 64;
/// A switch reads for no longer.
const SWITCH_PATIENCE: Duration = Duration::from_secs(20);
const AT_ONCE: usize = 4;

enum Item {
    Entry(Sequence),
    Object(String),
}

impl Mirror {
    pub(super) async fn keep_rereading(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(self.env.jitter(REST)).await;
            let mut spent = 0;
            for (item, size) in self.to_reread().await.unwrap_or_default() {
                if let Err(error) = self.reread(item).await {
                    tracing::warn!(%error, "cannot check or mend an object of the standby");
                }
                spent += size.max(BYTES_PER_STEP / OBJECTS_PER_STEP);
                sleep(REST * (spent / BYTES_PER_STEP) as u32).await;
                spent %= BYTES_PER_STEP;
            }
        }
    }

    /// Reads as much as there is time for, and follows the primary meanwhile. It fails if something stays rotten.
    pub(super) async fn reread_for_switch(self: &Arc<Self>, progress: &mut Progress) -> Result<()> {
        let read = async {
            // The check of the bucket that follows tells of whatever keeps them from being listed.
            let mut items = self.to_reread().await.unwrap_or_default();
            // No node can start on a rotten entry, so those come first.
            items.sort_by_key(|it| matches!(it.0, Item::Object(_)));
            stream::iter(items).map(|it| self.reread(it.0)).buffer_unordered(AT_ONCE).try_collect().await
        };
        let follow = async {
            loop {
                sleep(PACE).await;
                _ = self.round(progress).await;
            }
        };
        tokio::select! {
            biased;
            read = timeout(SWITCH_PATIENCE, read) => read.unwrap_or(Ok(())),
            never = follow => never,
        }
    }

    /// All that the shown cut names and the entries that a start reads, with their sizes. They begin at a random place, since
    /// no leader may last for a whole pass.
    async fn to_reread(self: &Arc<Self>) -> Result<Vec<(Item, u64)>> {
        let shown = self.newest().await?;
        // A manifest that cannot be read is fetched again by the check of the bucket, and must not hide the entries.
        let objects = self.needs(&shown.catalog, &shown.held.cut.rows, None).await.map(|it| it.objects);
        let objects = objects.into_iter().flatten().map(|(key, size)| (Item::Object(key), size));
        // Backwards, since each entry has the hash of the one before.
        let entries = (self.first_after_checkpoint().await?.0..=shown.catalog.sequence().0).rev();
        let mut items = Vec::from_iter(entries.map(|it| (Item::Entry(Sequence(it)), 0)).chain(objects));
        let first = self.env.random() as usize % items.len().max(1);
        items.rotate_left(first);
        Ok(items)
    }

    /// One that is missing is left to the sweep.
    async fn reread(&self, item: Item) -> Result<()> {
        let key = match item {
            Item::Entry(sequence) => return self.reread_entry(sequence).await,
            Item::Object(key) => key,
        };
        let (bucket, _turn) = (&self.site.bucket, self.site.transfers.acquire().await);
        let stored =
            if is_segment(&key) { bucket.segments().get(&key).await } else { bucket.get(&key).await };
        let Some(stored) = stored? else { return Ok(()) };
        let Some(fault) = self.fault_in(&key, stored.body).await else { return Ok(()) };
        tracing::error!(key, fault, "an object has rotted in the standby's store");
        let fetched = contents!(self.ask_primary(&Request::Objects(vec![key.clone()])).await?, Objects)?;
        let gone = || unavailable(format!("{key} has rotted here, and the primary no longer has it"));
        let body = fetched.into_iter().next().flatten().ok_or_else(gone)?;
        self.store(key, body).await
    }

    pub(super) async fn fault_in(&self, key: &str, body: Bytes) -> Option<String> {
        let (cluster, owned) = (self.cluster, key.to_owned());
        let check = move || fault_in(cluster, &owned, &body);
        if is_segment(key) { self.env.compute(check).await } else { check() }
    }

    /// The key of a manifest of the cut whose bytes have changed.
    pub(super) async fn rotten_manifest(&self, shown: &Shown) -> Result<Option<String>> {
        for &copy in &shown.held.cut.rows.manifests {
            if ManifestCopy::of(copy.database, copy.shard, &copy.body(&self.site.bucket).await?) != copy {
                return Ok(Some(copy.key()));
            }
        }
        Ok(None)
    }
}
