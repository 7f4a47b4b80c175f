//! Errors, sorted by what the caller should do next.

use windlass_base::{DecodeError, Level, SealError};
use windlass_blob::StoreError;
use windlass_catalog::{Departure, Refusal, ReplayError};

/// Why a log has stopped for good. Its node must drop all work in flight.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    /// Open a new log and join again, or exit.
    #[error("{}", match .0 {
        Departure::Left => "this node has left the cluster",
        Departure::Evicted => "this node was evicted from the cluster",
        Departure::Replaced => "another node joined the cluster under this node's name",
    })]
    Departed(Departure),
    /// Exit.
    #[error("{}", Refusal::BinaryTooOld { supported: *supported, committed: *committed })]
    TooOld { supported: Level, committed: Level },
    /// Exit: the bucket is another cluster's, or was emptied or put back to an earlier state.
    #[error("the bucket does not hold this cluster's catalog: {0}")]
    WrongBucket(String),
    /// Exit.
    #[error("the catalog is damaged: {0}")]
    Damaged(String),
}

/// Why the log could not answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// Try again. A commit may have been applied, or may yet be.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Halted(#[from] Halt),
}

/// Why an intent is not known to be granted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// Judged against a state that was the newest at some moment during the call.
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Log(#[from] LogError),
}

impl From<StoreError> for LogError {
    fn from(error: StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<ReplayError> for Halt {
    fn from(error: ReplayError) -> Self {
        match error {
            ReplayError::Seal(SealError::TooNew { needed, supported }) => {
                Self::TooOld { supported, committed: needed }
            }
            ReplayError::Seal(SealError::WrongCluster { .. }) | ReplayError::Forked(_) => {
                Self::WrongBucket(error.to_string())
            }
            ReplayError::Seal(_) | ReplayError::Malformed(_) => Self::Damaged(error.to_string()),
        }
    }
}

impl From<ReplayError> for LogError {
    fn from(error: ReplayError) -> Self {
        Self::Halted(error.into())
    }
}

impl From<DecodeError> for LogError {
    fn from(error: DecodeError) -> Self {
        ReplayError::from(error).into()
    }
}
