//! Copying one state of a bucket that has no snapshots, however busy its cluster is.
//!
//! While a [`Pin`] stands, nothing that a manifest needs is deleted, and the catalog relies on no flush. So manifests
//! from any moments during it go with the slots and the catalog of any later one. They are read in that order.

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

/// A catalog from during [`Pin::renew`], up to which the pin has stood.
pub struct Renewal {
    pub last_entry: u64,
    /// Whether a key of the WAL is of a generation whose end that catalog has.
    pub has_ended: Box<dyn Fn(&str) -> bool>,
}

impl Run {
    /// `None` if the cluster's level has no pins, or the keys may only read.
    pub(crate) async fn copy_under_a_pin(&mut self, source: &Source) -> Result<Option<Index>> {
        let pinned = (self.contents.pin)(source.main_bucket().clone()).await;
        let warn = |why: &_| eprintln!("cannot pin the bucket, so a quiet moment is waited for: {why}");
        let Ok(Some(pin)) = pinned.inspect_err(warn) else { return Ok(None) };
        let keep = async {
            loop {
                sleep(RENEW_EVERY).await;
                pin.renew().await?;
            }
        };
        let copy = async {
            for _ in 0..MAX_ROUNDS {
                if let Some(index) = self.look_under(source, &*pin).await? {
                    // What had gone when it was asked for was then not needed.
                    return pin.renew().await.map(|_| index);
                }
                sleep(BETWEEN_ROUNDS).await;
            }
            bail!("the catalog was checkpointed or packed during each of {MAX_ROUNDS} looks")
        };
        let index = tokio::select! {
            biased;
            index = copy => index,
            ended = keep => ended,
        };
        // It would lapse in any case.
        _ = pin.end().await;
        index.map(Some)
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
        state.extend(list_wal(source).await?);
        let Renewal { last_entry, has_ended } = pin.renew().await?;

        let mut rest = source.list("").await?;
        manifests.retain(|key, _| rest.contains_key(key));
        let is_added = |key: &str| number_of(key).is_some_and(|entry| copied < entry && entry <= last_entry);
        rest.retain(|key, _| match key {
            _ if key.starts_with(CATALOG) => is_added(key),
            // Any other slot that is new may be stamped after that catalog.
            _ if key.starts_with(WAL) => has_ended(key),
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
        state.extend(rest);
        self.copy(source, &state).await?;
        let line = |key: String| match self.failures.contains_key(&key) {
            true => Some((key, None)),
            false => self.held.get(&key).map(|entry| (key, Some(entry))),
        };
        Ok(Some(Index(state.into_keys().chain(manifests.into_keys()).filter_map(line).collect())))
    }
}

fn folder_of(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(folder, _)| folder)
}
