//! Failures of background work.

use windlass_base::{DecodeError, SealError};
use windlass_blob::StoreError;
use windlass_cuts::PastError;
use windlass_log::LogError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Clock(#[from] windlass_clock::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error(transparent)]
    Commit(#[from] windlass_log::CommitError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error(transparent)]
    Segment(#[from] windlass_segment::SegmentError),
    #[error(transparent)]
    Past(#[from] PastError),
    #[error("{}", .0.with_advice())]
    Damage(#[from] crate::Damage),
    #[error("cannot set values aside: {0}")]
    SetAside(std::io::Error),
}

impl Error {
    /// Whether trying again cannot help, since an object is gone.
    pub fn is_lasting(&self) -> bool {
        matches!(
            self,
            Self::Damage(_) | Self::Past(PastError::Gone | PastError::Unproved(_) | PastError::Lost { .. })
        )
    }
}

/// A later owner has claimed the shard, or it was split or dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fenced;
