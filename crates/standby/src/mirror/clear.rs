//! Giving up a history that the primary does not share.
//!
//! A delete can land at any later time, even once this site is the primary again. So an object whose key may be used again
//! stays. The primary's takes its place, or [taking over](super::take_over) passes over it.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use windlass_base::{HashMap, HashSet};
use windlass_blob::{Listed, RESTORED_KEY};
use windlass_catalog::Catalog;
use windlass_cuts::keys;
use windlass_log::stored::{self, PACK_DIRECTORY, history_key, keep_keys_of_packs, sequence_of_entry};
use windlass_shard::{manifest_key, shard_of_manifest};
use windlass_stream::slot::{SEAL_BYTES, SlotId, seal};

use super::Mirror;
use super::ahead::WHOLE_LIST;
use super::copy::is_segment;
use crate::Result;
use crate::cut::REQUESTS_AT_ONCE;
use crate::head::{self, Stage};
use crate::message::{Request, contents};

/// The site's other nodes have stopped acting as members after this long, unless they are paused.
const TIME_TO_NOTICE: Duration = Duration::from_millis(1500);
const SLOTS: &str = "wal/";

/// Whether a primary that goes on from `catalog` may put or rely on this key, though no cut names it.
pub(super) fn may_come_into_use(key: &str, catalog: &Catalog) -> bool {
    let is_awaited = |shard| {
        let heir = catalog.heirs_of(shard).next();
        heir.map_or(!catalog.is_shard_dropped(shard), |it| manifest_key(it.database, shard) == key)
    };
    is_of_any_past(key) || shard_of_manifest(key).is_some_and(is_awaited)
}

/// These hold no rows, and are as true for a later past as for an earlier one.
fn is_of_any_past(key: &str) -> bool {
    keys::BEGUN.contains(&key) || key.starts_with("past/catalog/packs/")
}

impl Mirror {
    /// Segments stay too, and mostly need not be copied again. `copied` has what earlier attempts have replaced.
    pub(super) async fn clear(&self, copied: &mut HashSet<String>) -> Result<()> {
        let bucket = &self.site.bucket;
        sleep(TIME_TO_NOTICE).await;
        let mut own = bucket.list("", None).await?;
        self.update_as_leader(|_| {}).await?;
        // The nodes' notes of how far the log had come no longer hold.
        bucket.put(RESTORED_KEY, format!("rejoin-{:016x}", self.env.random()).into()).await?;
        let catalog = self.copy_catalog(copied).await?;
        self.seal_slots_ahead_of(&catalog, &own).await?;
        own.extend(bucket.segments().list(keys::ROOT).await?);
        let goes = |key: &String| match sequence_of_entry(key) {
            _ if copied.contains(key) => false,
            Some(sequence) => copied.contains(&history_key(sequence)),
            None if key == WHOLE_LIST => true,
            None if key.starts_with(keys::ROOT) => !is_of_any_past(key),
            // The rest is packs of entries, and the checkpoint and the base, which the coordinator stores again if they are lost.
            None if key.starts_with(stored::DIRECTORY) => !key.starts_with(PACK_DIRECTORY),
            None => {
                let stays = [head::DIRECTORY, "cluster/", windlass_assets::ROOT];
                key.contains('/')
                    && !stays.iter().any(|it| key.starts_with(it))
                    && !is_segment(key)
                    && SlotId::parse(key).is_none()
            }
        };
        let mut doomed = Vec::from_iter(own.into_iter().map(|it| it.key).filter(goes));
        doomed.sort_unstable();
        doomed.dedup();
        keep_keys_of_packs(bucket, &doomed).await?;
        for keys in doomed.chunks(1000) {
            self.update_as_leader(|_| {}).await?;
            bucket.segments().delete_all(keys).await?;
        }
        copied.clear();
        self.update_as_leader(|it| it.stage = Stage::Following).await
    }

    /// Puts seals over the slots of the generations that the primary has yet to open, so that none can pass for one of its own.
    async fn seal_slots_ahead_of(&self, catalog: &Catalog, own: &[Listed]) -> Result<()> {
        let theirs = contents!(self.ask_primary(&Request::List(SLOTS.into())).await?, Listing)?;
        let slots = theirs.iter().filter_map(|it| SlotId::parse(&it.0)).map(|it| (it.stream, it.generation));
        let mut opened = HashMap::default();
        for (stream, generation) in slots.chain(catalog.streams().map(|it| (it.id, it.current().number))) {
            opened.entry(stream).and_modify(|it| *it = generation.max(*it)).or_insert(generation);
        }
        let is_ahead =
            |it: SlotId| !catalog.has_closed(it.stream) && opened.get(&it.stream) < Some(&it.generation);
        let ahead =
            own.iter().filter(|it| it.size != SEAL_BYTES && SlotId::parse(&it.key).is_some_and(is_ahead));
        let seals =
            Vec::from_iter(ahead.map(|it| self.site.bucket.swap(&it.key, &it.version, seal(self.cluster))));
        Ok(stream::iter(seals).buffer_unordered(REQUESTS_AT_ONCE).map_ok(drop).try_collect().await?)
    }
}
