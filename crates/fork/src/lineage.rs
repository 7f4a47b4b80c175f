//! What a fork knows its source by.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use windlass_base::Sequence;
use windlass_log::stored::read_entries;

use crate::Origin;

const PATIENCE: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct Lineage {
    /// The last entry that both have, and its hash, which covers the cluster's ID and all earlier entries.
    pub(crate) entry: u64,
    pub(crate) hash: u64,
    /// Where the source's clients and nodes reach it, each a URL or a `HOST:PORT`.
    pub addresses: Vec<String>,
}

impl Lineage {
    pub(crate) async fn is_of(&self, origin: &Origin) -> Result<bool> {
        let bucket = origin.main_bucket()?.with_patience(PATIENCE);
        let mut entries = read_entries(&bucket, Sequence(self.entry), READS_AT_ONCE).boxed();
        // Every later fork of the source has that entry too.
        Ok(entries.try_next().await?.is_some_and(|it| it.hash() == self.hash)
            && !entries.try_any(async |it| it.begins_a_fork()).await?)
    }
}
