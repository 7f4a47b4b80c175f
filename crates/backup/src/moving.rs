//! Knowing the last backup of a move to another store, which closes the old bucket.
//!
//! `restore --prepare` leaves its name in the backup's place, and the restore that finishes that bucket takes it away. In
//! between, a backup of the same bucket that finds the cluster stopped is the move's last.

use anyhow::{Result, ensure};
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
/// What has become of that bucket, if the last backup was to close it.
const STATE: &str = "move/state";
const CLOSED: &str = "closed";
const UNCLOSABLE: &str = "unclosable";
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
    /// The move has ended without a last backup, as the operator has accepted.
    GivenUp,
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

pub(crate) async fn state(files: &Files) -> Result<Option<Bytes>> {
    files.read(STATE).await
}

/// What a restore that ends a move knows of its backup.
pub(crate) struct Ending {
    pub state: Option<Bytes>,
    pub is_dated: bool,
    pub was_running: bool,
    /// Whether a backup has left anything in the place since the last `--prepare`.
    pub is_changed: bool,
    pub has_unfinished_run: bool,
}

impl Ending {
    /// How it stands with the old bucket if this is the move's last backup, or else why it may not be.
    pub(crate) async fn judge(self, files: &Files, restore: &str) -> Result<Result<OldBucket, &'static str>> {
        let has = async |folder| anyhow::Ok(files.read(&format!("{folder}{restore}")).await?.is_some());
        let has_failed =
            self.is_changed && self.has_unfinished_run || has(PREPARED).await? && !has(CURRENT).await?;
        Ok(match self.state {
            _ if has_failed => Err("a later backup has begun and not finished"),
            _ if self.is_dated => Err("--at may name an earlier backup than the last"),
            _ if self.was_running => Err("a node was still running when this backup was taken"),
            Some(state) if state == CLOSED => Ok(OldBucket::Closed),
            Some(state) if state == UNCLOSABLE => Ok(OldBucket::StaysOpen),
            Some(_) => Err("the old bucket has been reopened"),
            // The backup has not heard of the move, as where restores read a copy of its place.
            None if self.is_changed => Ok(OldBucket::StaysOpen),
            None => Err("no backup into this place has closed the old bucket"),
        })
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
    } else {
        // The true place would go on saying that the bucket is closed.
        ensure!(
            is_given_up || !files.list(PREPARED).await?.is_empty(),
            "no move goes through {place}; name the place of the backup that closed the bucket, or if that is lost \
             add --give-up-move"
        );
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
            OldBucket::StaysOpen => self.files.commit(STATE, UNCLOSABLE.into()).await,
            _ => self.files.remove([STATE.into()]).await,
        }
    }
}
