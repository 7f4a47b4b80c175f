//! Knowing the last backup of a move to another store, which closes the old bucket.
//!
//! `restore --prepare` leaves its name in the backup's place, and the restore that finishes that bucket takes it away. In
//! between, a backup that finds the cluster stopped is the move's last.

use anyhow::Result;
use windlass_blob::{RESTORED_KEY, StoreError};

use crate::Place;
use crate::place::Files;
use crate::source::Source;
use crate::take::Run;

const MOVING: &str = "moving";

/// What a command has done about the bucket that a move leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OldBucket {
    #[default]
    Untouched,
    /// A node ran on it as the backup began, so that is not the last.
    InUse,
    Closed,
    /// The command may not write to it, or to the backup's place.
    StaysOpen,
}

pub(crate) async fn begin(files: &Files, restore: &str) -> OldBucket {
    match files.commit(MOVING, restore.to_owned().into()).await {
        Ok(()) => OldBucket::Untouched,
        Err(_) => OldBucket::StaysOpen,
    }
}

/// The restore has finished whatever becomes of this, and the next backup of its bucket tries again.
pub(crate) async fn end(files: &Files, restore: &str) {
    if files.read(MOVING).await.is_ok_and(|it| it.is_some_and(|it| it == restore)) {
        _ = files.remove([MOVING.into()]).await;
    }
}

/// Makes the later backups into a place ordinary ones.
pub async fn give_up_move(place: &Place) -> Result<()> {
    Files::new(place)?.remove([MOVING.into()]).await
}

impl Run {
    pub(crate) async fn close_if_moved(&self, live: &Source) -> Result<OldBucket> {
        let Some(restore) = self.files.read(MOVING).await? else { return Ok(OldBucket::Untouched) };
        if live.main_bucket().get(RESTORED_KEY).await?.is_some_and(|it| it.body == restore) {
            return self.files.remove([MOVING.into()]).await.map(|()| OldBucket::Untouched);
        }
        match (self.contents.close_if_still)(live.main_bucket().clone(), self.cluster).await {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Refused(_))) => {
                Ok(OldBucket::StaysOpen)
            }
            closed => Ok(if closed? { OldBucket::Closed } else { OldBucket::InUse }),
        }
    }
}
