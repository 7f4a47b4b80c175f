//! What a fork knows its source by.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use windlass_base::Sequence;
use windlass_log::stored::read_one;

use crate::Origin;

const PATIENCE: Duration = Duration::from_secs(5);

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
        let entry = read_one(&origin.main_bucket()?.with_patience(PATIENCE), Sequence(self.entry)).await?;
        Ok(entry.is_some_and(|it| it.hash() == self.hash))
    }
}
