//! Finding, in a bucket that has no snapshots, a set of objects from which a cluster starts with nothing missing.
//!
//! The order is the catalog, each database's manifests and segments, the WAL, and the catalog again:
//!
//! - A database's folder must be the same in two listings, so that its manifests have all their segments.
//! - The WAL is listed after that, so it reaches at least as far as any manifest.
//! - The catalog is listed last, so it is at least as new as all the data. Since the first listing it may only have
//!   gained entries that *stand alone*, such as new columns, deletions, drops and moves. Then it names no shard, no end of a
//!   generation and no floor that the rest lacks, and no slot that a manifest still needs has been deleted. The
//!   checkpoint and the packs are those of the first listing.
//! - Only the pages of tables without time come after it. Each is stored before an entry names it, and outlasts that by minutes.
//!
//! A node's own WAL, which came before streams, is deleted with no word in the catalog. Where there is one, no
//! manifest may change until the WAL has been listed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use windlass_blob::s3::{CATALOG, directory};

use crate::CONCURRENT_COPIES;
use crate::index::Index;
use crate::source::{Listing, Source};
use crate::take::{CATALOG_LOG, Run};

pub(crate) const SHARDS: &str = "shard/";
pub(crate) const WAL: &str = "wal/";
pub(crate) const ASSETS: &str = "asset/";
const STREAMS: &str = "wal/s";

/// How often in one look a database that keeps changing is listed and copied.
const TRIES_FOR_A_DATABASE: usize = 10;
/// A cluster that takes writes makes an entry every second.
const ENTRY_PATIENCE: Duration = Duration::from_secs(2);
const ENTRY_POLL: Duration = Duration::from_millis(100);

fn within<'a>(
    listing: &'a Listing,
    folder: &'a str,
) -> impl Iterator<Item = (&'a String, &'a windlass_blob::Listed)> {
    windlass_blob::listed_in(listing, folder, None)
}

/// Makes `listing` say of `folder` what `newer` does.
fn replace(listing: &mut Listing, folder: &str, newer: &Listing) {
    let old: Vec<String> = within(listing, folder).map(|(key, _)| key.clone()).collect();
    old.iter().for_each(|key| drop(listing.remove(key)));
    listing.extend(within(newer, folder).map(|(key, listed)| (key.clone(), listed.clone())));
}

/// Of the key of an entry.
pub(crate) fn number_of(key: &str) -> Option<u64> {
    key.strip_prefix(CATALOG_LOG)?.parse().ok()
}

fn has_only_streams(listing: &Listing) -> bool {
    within(listing, WAL).next().is_some() && within(listing, WAL).all(|(key, _)| key.starts_with(STREAMS))
}

async fn list_each(source: &Source, folders: &BTreeSet<String>) -> Result<Listing> {
    let listings =
        stream::iter(folders).map(|folder| source.list(folder)).buffer_unordered(CONCURRENT_COPIES);
    Ok(listings.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// A listing may pass a WAL object just before it lands, and then show a later one that counts on it. A second
/// listing fills such holes.
pub(crate) async fn list_wal(source: &Source) -> Result<Listing> {
    let mut wal = source.list(WAL).await?;
    let ends: BTreeMap<String, String> = wal.keys().map(|key| (directory(key).into(), key.clone())).collect();
    let is_hole = |key: &String| ends.get(directory(key)).is_some_and(|end| key < end);
    wal.extend(source.list(WAL).await?.into_iter().filter(|(key, _)| is_hole(key)));
    Ok(wal)
}

/// Whether there is an index, and the WAL has not grown since.
pub(crate) async fn has_all_slots(source: &Source, index: Option<&Index>) -> Result<bool> {
    let Some(index) = index else { return Ok(false) };
    Ok(source.list(WAL).await?.keys().all(|key| index.0.contains_key(key)))
}

/// An entry that is made after the call. `None` if the log rests.
async fn next_entry(source: &Source) -> Result<Option<u64>> {
    let last =
        async || anyhow::Ok(source.list(CATALOG_LOG).await?.keys().filter_map(|it| number_of(it)).max());
    let (first, began) = (last().await?, Instant::now());
    while began.elapsed() < ENTRY_PATIENCE {
        sleep(ENTRY_POLL).await;
        if let Some(later) = last().await?.filter(|&it| Some(it) > first) {
            return Ok(Some(later));
        }
    }
    Ok(None)
}

impl Run {
    /// A [look](Self::look) that is cut as [under a pin](crate::pinned), at an entry that the cluster makes by itself.
    pub(crate) async fn look_for_a_cut(&mut self, source: &Source, state: Listing) -> Result<Option<Index>> {
        let Some((mut index, cut)) = self.look(source, state, true).await? else { return Ok(None) };
        let Some(cut) = cut else { return Ok(has_all_slots(source, Some(&index)).await?.then_some(index)) };
        index.0.retain(|key, _| number_of(key) <= Some(cut));
        let is_later = (self.contents.cut_of)(self.view(&index)).await?;
        let wal = Vec::from_iter(index.0.keys().filter(|key| key.starts_with(WAL)).cloned());
        for key in self.slots_after_cut(wal.iter(), &*is_later).await? {
            index.0.remove(key);
        }
        Ok(Some(index))
    }

    /// Goes on from a listing of the whole bucket that has just been copied. `None` if too much changed meanwhile.
    ///
    /// If it `awaits_entry`, it also gives one that came after all which the manifests have, and before the WAL was listed.
    pub(crate) async fn look(
        &mut self,
        source: &Source,
        mut state: Listing,
        awaits_entry: bool,
    ) -> Result<Option<(Index, Option<u64>)>> {
        let had_only_streams = has_only_streams(&state);
        if !self.catch_catalog(source, &mut state).await? || !self.catch_databases(source, &mut state).await?
        {
            return Ok(None);
        }
        let entry = if awaits_entry { next_entry(source).await? } else { None };
        replace(&mut state, WAL, &list_wal(source).await?);
        let must_rest = !had_only_streams || !has_only_streams(&state);
        if must_rest && !within(&state, SHARDS).eq(&source.list(SHARDS).await?) {
            return Ok(None);
        }
        let Some(last) = within(&state, CATALOG_LOG).filter_map(|(key, _)| number_of(key)).max() else {
            return Ok(self.copy(source, &state).await?.map(|it| (it, None)));
        };
        let mut added = source.list(CATALOG_LOG).await?;
        added.retain(|key, _| number_of(key) > Some(last));
        // Packing may have freed some meanwhile.
        if !added.keys().zip(last + 1..).all(|(key, next)| number_of(key) == Some(next)) {
            return Ok(None);
        }
        state.extend(added.clone());
        replace(&mut state, ASSETS, &source.list(ASSETS).await?);
        let index = self.copy(source, &state).await?;
        for key in added.keys() {
            if !self.stands_alone(key).await? {
                return Ok(None);
            }
        }
        Ok(index.map(|it| (it, entry)))
    }

    /// Brings the catalog in `state` to a form that is copied, and that gained only entries from one listing to the next.
    /// In one listing alone, the root may name a pack that came too late, or a key be freed whose pack did.
    pub(crate) async fn catch_catalog(&mut self, source: &Source, state: &mut Listing) -> Result<bool> {
        let (first, second) = (source.list(CATALOG).await?, source.list(CATALOG).await?);
        let has_only_grown = first.iter().all(|(key, listed)| second.get(key) == Some(listed))
            && second.keys().all(|key| first.contains_key(key) || key.starts_with(CATALOG_LOG));
        replace(state, CATALOG, &second);
        Ok(has_only_grown && self.copy(source, &second).await?.is_some())
    }

    /// Brings each database in `state` to a form that stood still for two listings, and is copied.
    async fn catch_databases(&mut self, source: &Source, state: &mut Listing) -> Result<bool> {
        let mut again = source.list(SHARDS).await?;
        let keys = within(state, SHARDS).chain(&again).map(|(key, _)| key);
        let mut restless: BTreeSet<String> = keys.map(|key| directory(key).into()).collect();
        for _ in 0..TRIES_FOR_A_DATABASE {
            restless.retain(|folder| {
                !within(state, folder).eq(within(&again, folder))
                    || !within(state, folder).all(|(key, listed)| self.has_dealt_with(key, listed))
            });
            if restless.is_empty() {
                return Ok(true);
            }
            again.retain(|key, _| restless.contains(directory(key)));
            restless.iter().for_each(|folder| replace(state, folder, &again));
            self.copy(source, &again).await?;
            again = list_each(source, &restless).await?;
        }
        Ok(false)
    }
}
