//! Giving up a history that the primary does not share.
//!
//! A delete can land at any later time, even once this site is the primary again. So an object whose key may be used again
//! stays. The primary's takes its place, or [taking over](super::take_over) passes over it.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use windlass_base::{HashMap, HashSet, Level};
use windlass_blob::{Listed, RESTORED_KEY};
use windlass_catalog::records::REPRIEVE;
use windlass_catalog::{Catalog, Entry};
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
    is_of_any_past(key) || passes_over(catalog.level()) && shard_of_manifest(key).is_some_and(is_awaited)
}

/// An older release takes over without that, and would take a manifest of the other history for proof of a lost log.
fn passes_over(level: Level) -> bool {
    level >= REPRIEVE.level()
}

/// These hold no rows, and are as true for a later past as for an earlier one.
fn is_of_any_past(key: &str) -> bool {
    keys::BEGUN.contains(&key) || key.starts_with(keys::ANCHOR_PACKS)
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
        let level = self.level_of_primary().await?.unwrap_or(catalog.level());
        self.seal_slots_ahead_of(&catalog, &own).await?;
        own.extend(bucket.segments().list(keys::ROOT).await?);
        let goes = |key: &String| match sequence_of_entry(key) {
            _ if copied.contains(key) => false,
            Some(sequence) => copied.contains(&history_key(sequence)),
            None if key == WHOLE_LIST => true,
            None if shard_of_manifest(key).is_some() => !passes_over(level),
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
            self.delete_spent(keys).await?;
        }
        copied.clear();
        self.update_as_leader(|it| it.stage = Stage::Following).await
    }

    /// The past cannot stay, since no erasure would reach it. A switch brings some of its keys back, and so waits for these.
    pub(super) async fn delete_spent(&self, spent: &[String]) -> Result<()> {
        let (past, others): (Vec<_>, Vec<_>) =
            spent.iter().cloned().partition(|it| it.starts_with(keys::ROOT));
        self.site.bucket.segments().delete_all(&others).await?;
        Ok(self.site.bucket.delete_for_reuse(&self.env, &past).await?)
    }

    /// By its last entry, unless that is in a pack.
    async fn level_of_primary(&self) -> Result<Option<Level>> {
        let listed = contents!(self.ask_primary(&Request::List(stored::DIRECTORY.into())).await?, Listing)?;
        let Some(last) = listed.iter().filter_map(|it| sequence_of_entry(&it.0)).max() else {
            return Ok(None);
        };
        let entries = contents!(self.ask_primary(&Request::Entries { first: last, last }).await?, Entries)?;
        Ok(entries.into_iter().next().map(Entry::decode).transpose()?.map(|it| it.level))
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
