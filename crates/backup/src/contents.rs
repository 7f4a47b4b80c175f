//! Checking a backup against what its own manifests need, before it replaces the last one. A bucket that has lost a
//! segment must not take the backup's copy with it.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use futures::future::LocalBoxFuture;
use windlass_base::{ClusterId, Level};

use crate::Backup;
use crate::index::Index;
use crate::take::{CATALOG_LOG, Run};

type Later<T> = LocalBoxFuture<'static, Result<T>>;

/// What only the database can tell about its objects.
#[derive(Clone, Copy)]
pub struct Contents {
    /// Whether an entry of the catalog's log does nothing but add tables and columns.
    pub only_adds_schema: fn(Bytes) -> bool,
    pub is_segment: fn(&str) -> bool,
    /// The keys of the segments that the manifests need. It fails if the catalog or one of those cannot be read.
    pub needed_segments: fn(Backup) -> Later<BTreeSet<String>>,
    /// The cluster, and the level of its pairing. It fails if that cluster can have no segment store.
    pub pairing_of: fn(Backup) -> Later<(ClusterId, Level)>,
}

impl Run {
    /// Adds to `index` the segments that it needs and lacks, and returns those of which no copy is held.
    pub(crate) async fn add_needed(&mut self, index: &mut Index) -> BTreeSet<String> {
        let mut missed = BTreeSet::new();
        if !index.0.keys().any(|key| key.starts_with(CATALOG_LOG)) {
            return missed;
        }
        // A volume lists further segments, so every segment that is held must be readable.
        let view = Index(
            self.held
                .0
                .clone()
                .into_iter()
                .filter(|(key, _)| (self.contents.is_segment)(key))
                .chain(index.0.clone())
                .collect(),
        );
        let needed = (self.contents.needed_segments)(Backup { files: self.files.clone(), index: view }).await;
        self.fault = needed.as_ref().err().map(|error| format!("{error:#}"));
        for key in needed.unwrap_or_default() {
            if index.0.entry(key.clone()).or_insert(self.held.get(&key)).is_none() {
                missed.insert(key);
            }
        }
        missed
    }
}
