//! Failures of background work, and what is done about them.

use std::time::Duration;

use windlass_base::{DecodeError, Env, SealError};
use windlass_blob::StoreError;
use windlass_log::LogError;

/// The pauses between tries. The bucket has already retried for seconds, so these only stop a failure
/// that comes at once from spinning.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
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
    #[error("{}", .0.with_advice())]
    Damage(#[from] crate::Damage),
}

/// A later owner has claimed the shard, or it was split or dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fenced;

/// Tries until it works or the task's scope ends.
///
/// A put that failed may still land, so the only safe way on is to put the same bytes again. A damaged
/// object is not skipped either: its shard stays unavailable, and never answers with less than it has.
pub(crate) async fn insist<T, E, F>(env: &Env, what: &str, mut attempt: impl FnMut() -> F) -> T
where
    F: Future<Output = Result<T, E>>,
    E: std::fmt::Display,
{
    let mut pause = FIRST_PAUSE;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => tracing::warn!(%error, "cannot {what} yet"),
        }
        tokio::time::sleep(env.jitter(pause)).await;
        pause = MAX_PAUSE.min(pause * 2);
    }
}
