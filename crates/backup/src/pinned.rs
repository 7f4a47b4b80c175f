//! Copying one state of a bucket that has no snapshots, however busy its cluster is.
//!
//! While a [`Pin`] stands, nothing that a manifest needs is deleted, and the catalog relies on no flush. So manifests
//! from any moments during it go with the slots and the catalog of any later one. They are read in that order.
//! The copy is a cut: the catalog through one entry, and the slots that are stamped below it.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::LocalBoxFuture;
use tokio::time::sleep;
use windlass_blob::s3::CATALOG;

use crate::contents::is_manifest;
use crate::index::Index;
use crate::look::{SHARDS, WAL, list_wal, number_of};
use crate::source::{Listing, Source};
use crate::take::{BETWEEN_ROUNDS, MAX_ROUNDS, Run};

/// The cluster ends a pin that has not been renewed for a minute.
const RENEW_EVERY: Duration = Duration::from_secs(10);

/// A pin on the whole bucket.
pub trait Pin {
    /// Fails if the pin has been ended.
    fn renew(&self) -> LocalBoxFuture<'_, Result<Renewal>>;
    fn end(&self) -> LocalBoxFuture<'_, Result<()>>;
}

/// Whether an object of the WAL lies outside a cut.
pub type IsLater = dyn Fn(&str, &[u8]) -> bool;

/// A catalog from during [`Pin::renew`], up to which the pin has stood.
pub struct Renewal {
    pub last_entry: u64,
    /// For the cut at that entry.
    pub is_later: Box<IsLater>,
}

impl Run {
    pub(crate) async fn copy_under(&mut self, source: &Source, pin: &dyn Pin) -> Result<Index> {
        let copy = async {
            for _ in 0..MAX_ROUNDS {
                if let Some(index) = self.look_under(source, pin).await? {
                    // What had gone when it was asked for was then not needed.
                    return pin.renew().await.map(|_| index);
                }
                sleep(BETWEEN_ROUNDS).await;
            }
            bail!("the catalog was checkpointed or packed during each of {MAX_ROUNDS} looks")
        };
        kept_during(pin, copy).await
    }

    /// `None` if the cluster's level has no pins. It says why if it fails, as it does with keys that may only read.
    pub(crate) async fn pin(&self, source: &Source) -> Result<Option<Box<dyn Pin>>, ()> {
        let pinned = (self.contents.pin)(source.main_bucket().clone()).await;
        pinned.map_err(|why| eprintln!("cannot pin the bucket, so a quiet moment is waited for: {why}"))
    }

    /// Those of the held objects of the WAL that lie outside a cut.
    pub(crate) async fn slots_after_cut<'a>(
        &self,
        wal: impl DoubleEndedIterator<Item = &'a String>,
        is_later: &IsLater,
    ) -> Result<Vec<&'a String>> {
        // Stamps never fall within a generation, so only the last slots of each are looked at.
        let (held, mut within, mut later) = (self.view(&self.held), "", Vec::new());
        for key in wal.rev() {
            let generation = key.rsplit_once('-').map_or(folder_of(key), |(start, _)| start);
            match generation != within && held.try_read(key).await?.is_ok_and(|object| is_later(key, &object))
            {
                true => later.push(key),
                false if self.held.get(key).is_some_and(|it| !it.is_damaged) => within = generation,
                false => {}
            }
        }
        Ok(later)
    }

    /// `None` if the catalog was checkpointed or packed at the wrong moment.
    async fn look_under(&mut self, source: &Source, pin: &dyn Pin) -> Result<Option<Index>> {
        let (mut manifests, mut state) = (source.list(SHARDS).await?, Listing::new());
        manifests.retain(|key, _| is_manifest(key));
        self.copy(source, &manifests).await?;
        if !self.catch_catalog(source, &mut state).await? {
            return Ok(None);
        }
        let copied = state.keys().filter_map(|key| number_of(key)).max().unwrap_or(0);
        let Renewal { last_entry, is_later } = pin.renew().await?;
        // A slot of the cut that has not landed yet is not acknowledged, so nothing in the cut was sent after it.
        let wal = list_wal(source).await?;

        let mut rest = source.list("").await?;
        manifests.retain(|key, _| rest.contains_key(key));
        let is_added = |key: &str| number_of(key).is_some_and(|entry| copied < entry && entry <= last_entry);
        rest.retain(|key, _| match key {
            _ if key.starts_with(CATALOG) => is_added(key),
            _ if key.starts_with(WAL) => false,
            // Segments with no manifest beside them would pass for a loss.
            _ if key.starts_with(SHARDS) => {
                !is_manifest(key) && manifests.contains_key(&format!("{}/manifest", folder_of(key)))
            }
            _ => true,
        });
        // The entries first, before they can be packed.
        let entries: Listing =
            rest.iter().filter(|it| is_added(it.0)).map(|(key, it)| (key.clone(), it.clone())).collect();
        if entries.len() as u64 != last_entry - copied || self.copy(source, &entries).await?.is_none() {
            return Ok(None);
        }
        state.extend(rest.into_iter().chain(wal.clone()));
        self.copy(source, &state).await?;
        for key in self.slots_after_cut(wal.keys(), &*is_later).await? {
            state.remove(key);
        }
        let line = |key: String| match self.failures.contains_key(&key) {
            true => Some((key, None)),
            false => self.held.get(&key).map(|entry| (key, Some(entry))),
        };
        Ok(Some(Index(state.into_keys().chain(manifests.into_keys()).filter_map(line).collect())))
    }
}

/// Renews a pin until `work` is done, and then ends it.
pub(crate) async fn kept_during<T>(pin: &dyn Pin, work: impl Future<Output = Result<T>>) -> Result<T> {
    let keep = async {
        loop {
            sleep(RENEW_EVERY).await;
            pin.renew().await?;
        }
    };
    let done = tokio::select! {
        biased;
        done = work => done,
        ended = keep => ended,
    };
    // It would lapse in any case.
    _ = pin.end().await;
    done
}

fn folder_of(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(folder, _)| folder)
}
