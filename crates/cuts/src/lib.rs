//! Cuts, and the past that they name.
//!
//! A [`Cut`] is an entry of the catalog. It names the catalog through that entry and every slot that is stamped below
//! it, which is a state that the cluster really had. Such a state can be put together for as long as it lies within the
//! catalog's horizon, from what would otherwise have been overwritten or deleted:
//!
//! | Part of the state | Kept as | By |
//! |---|---|---|
//! | The catalog | The log, and an *anchor*: a copy of a checkpoint to replay it from | The coordinator |
//! | A manifest | Each *version*, before it is replaced | The shard's owner |
//! | A segment | Itself, with a *marker* once it is replaced | The same |
//! | Unflushed rows | *Reels*: one database's rows of many slots, before those are trimmed | The stream's writer |
//!
//! This crate has their [`keys`] and bytes. Nothing here is needed to run a cluster. `models/cuts.pml` checks the rules.

mod anchor;
mod cutter;
mod erased;
mod expired;
mod gap;
pub mod keys;
mod reel;
mod search;
mod version;

use std::collections::BTreeSet;

pub use cutter::{CUT_EVERY, keep_cutting, make, note_late_cuts};
pub use erased::{Erased, Gone};
pub use gap::{Gap, GapId};
pub use reel::{Piece, Reel, ReelId, Rows};
pub use search::Lull;
use windlass_base::{ClusterId, DecodeError, Seal, SealError};
use windlass_blob::s3::directory;
use windlass_blob::{Bucket, StoreError};
pub use windlass_catalog::Cut;
use windlass_catalog::records::CUTS;
use windlass_log::LogError;

/// What a cluster's bucket holds of the past.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub bucket: &'a Bucket,
    pub cluster: ClusterId,
}

impl Past<'_> {
    /// The folders directly under `past/`, in either tier that is not away. Each costs a request at most, however much it holds.
    pub async fn folders(self) -> Result<BTreeSet<String>, StoreError> {
        let (mut folders, tiers) = (folders_in(self.bucket).await?, self.bucket.segments());
        if let Some(store) = tiers.store()
            && let Some(more) = tiers.unless_away(folders_in(store)).await
        {
            folders.extend(more?);
        }
        Ok(folders)
    }
}

async fn folders_in(bucket: &Bucket) -> Result<BTreeSet<String>, StoreError> {
    let (mut folders, mut after) = (BTreeSet::new(), None);
    while let listed = bucket.list_some(keys::ROOT, after.as_deref()).await?
        && let Some(last) = listed.last()
    {
        after = Some(format!("{}~", directory(&last.key)).max(last.key.clone()));
        folders.extend(listed.iter().map(|it| directory(&it.key).to_owned()));
    }
    Ok(folders)
}

/// Why something of the past cannot be had.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PastError {
    /// It is too old, or there was no room to keep it.
    #[error("that part of the past is not kept")]
    Gone,
    #[error("the state at that time is not known: {0}")]
    Unproved(&'static str),
    #[error("{key} cannot be read: {why}")]
    Lost { key: String, why: String },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Log(#[from] LogError),
}

/// Why an object is not what its key says.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl PastError {
    pub fn lost(key: &str, why: impl ToString) -> Self {
        Self::Lost { key: key.into(), why: why.to_string() }
    }

    pub fn missing(key: &str) -> Self {
        Self::lost(key, "it is missing")
    }
}

/// The header of a kind of object under `past/`.
pub fn seal(magic: &[u8; 4], cluster: ClusterId) -> Seal {
    Seal { magic: *magic, level: CUTS.level(), cluster }
}
