//! Knowing the last backup of a move to another store, which closes the old bucket.
//!
//! `restore --prepare` leaves its name in the backup's place, and the restore that finishes that bucket takes it away. In
//! between, a backup of the same bucket that finds the cluster stopped is the move's last.

use anyhow::Result;
use bytes::Bytes;
use windlass_blob::{RESTORED_KEY, StoreError};

use crate::Place;
use crate::place::Files;
use crate::restore::NAME;
use crate::source::Source;
use crate::take::Run;

/// An empty file for each restore that is prepared and not finished.
const PREPARED: &str = "move/prepared/";
/// The same, but gone from the start of a backup until its end. Removing a file takes neither room nor the old store.
const CURRENT: &str = "move/current/";
/// The mark of the last restore into the bucket that was last backed up, if any, which tells that from its copies.
const SOURCE: &str = "move/source";
/// What has become of that bucket, if the last backup closed it.
const STATE: &str = "move/state";
const CLOSED: &str = "closed";
const REOPENED: &str = "reopened";

/// How it stands with the bucket that a move leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OldBucket {
    #[default]
    Untouched,
    /// A node may have run on it since the backup began, so that is not the last.
    InUse,
    Closed,
    /// It should have been closed, and could not be.
    StaysOpen,
}

pub(crate) async fn begin(files: &Files, restore: &str) -> OldBucket {
    let note = async {
        files.write(&format!("{CURRENT}{restore}"), Bytes::new()).await?;
        files.commit(&format!("{PREPARED}{restore}"), Bytes::new()).await
    };
    match note.await {
        Ok(()) => OldBucket::Untouched,
        Err(_) => OldBucket::StaysOpen,
    }
}

/// The restore has finished whatever becomes of this, and the next backup of its bucket tries again.
pub(crate) async fn end(files: &Files, restore: &str) {
    _ = files.remove([PREPARED, CURRENT].map(|folder| format!("{folder}{restore}"))).await;
}

/// Call this before anything else that can make a backup fail.
pub async fn note_attempt(place: &Place) {
    // The backup says what is wrong with its place.
    if let Ok(files) = Files::new(place) {
        _ = remove_of_prepared(&files, &[CURRENT]).await;
    }
}

/// Whether a backup has been tried since the last `--prepare` of a restore, and has not finished.
pub(crate) async fn has_failed_since(files: &Files, restore: &str) -> Result<bool> {
    let has = async |folder| anyhow::Ok(files.read(&format!("{folder}{restore}")).await?.is_some());
    Ok(has(PREPARED).await? && !has(CURRENT).await?)
}

pub(crate) async fn state(files: &Files) -> Result<Option<Bytes>> {
    files.read(STATE).await
}

/// For a restore that finishes a move.
pub(crate) fn old_bucket(state: Option<Bytes>) -> OldBucket {
    match state {
        Some(state) if state == CLOSED => OldBucket::Closed,
        Some(_) => OldBucket::InUse,
        None => OldBucket::StaysOpen,
    }
}

/// It goes by their names, since the place may turn out to be no backup.
async fn remove_of_prepared(files: &Files, folders: &[&str]) -> Result<()> {
    let restores = files.list(PREPARED).await?.into_keys().filter(|name| name.starts_with(NAME));
    let names = restores.flat_map(|name| folders.iter().map(move |folder| format!("{folder}{name}")));
    files.remove(Vec::from_iter(names)).await
}

/// Call this before the bucket is opened. Unless the move `is_given_up`, a later backup closes it again.
pub async fn note_reopening(place: &Place, is_given_up: bool) -> Result<()> {
    let files = Files::new(place)?;
    if files.read(STATE).await?.is_some() {
        files.commit(STATE, REOPENED.into()).await?;
    }
    if is_given_up { remove_of_prepared(&files, &[PREPARED, CURRENT]).await } else { Ok(()) }
}

impl Run {
    pub(crate) async fn close_if_moved(&self, live: &Source) -> Result<OldBucket> {
        let source = live.main_bucket().get(RESTORED_KEY).await?.map(|it| it.body).unwrap_or_default();
        let (last, prepared) =
            (self.files.read(SOURCE).await?.unwrap_or_default(), self.files.list(PREPARED).await?);
        let is_another = last != source || prepared.keys().any(|it| source == *it);
        if is_another {
            remove_of_prepared(&self.files, &[PREPARED, CURRENT]).await?;
        }
        if last != source {
            self.files.commit(SOURCE, source).await?;
        }
        if is_another || prepared.is_empty() {
            return Ok(OldBucket::Untouched);
        }
        let takes_no_put = |error: &StoreError| matches!(error, StoreError::Refused(_)) || error.is_full();
        match (self.contents.close_if_still)(live.main_bucket().clone(), self.cluster).await {
            Err(error) if error.downcast_ref().is_some_and(takes_no_put) => Ok(OldBucket::StaysOpen),
            outcome => outcome,
        }
    }

    /// Call this once the backup is finished.
    pub(crate) async fn note_closing(&self, outcome: OldBucket) -> Result<()> {
        for restore in self.files.list(PREPARED).await?.keys() {
            self.files.commit(&format!("{CURRENT}{restore}"), Bytes::new()).await?;
        }
        match outcome {
            OldBucket::Closed => self.files.commit(STATE, CLOSED.into()).await,
            _ => self.files.remove([STATE.into()]).await,
        }
    }
}
