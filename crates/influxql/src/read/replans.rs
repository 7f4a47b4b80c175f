//! What a statement does when a scan meets data of a newer schema than it was planned with.
//!
//! A `SELECT` that has sent nothing yet is planned again. Any other statement goes on by the columns that it knows,
//! and leaves out the series that have a new tag: those were all written after it began, and would pass for others.
//! It fails only at a row with a new field that it would have read.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use windlass_sql::{Error, met_new_field};

/// Each throws away the work so far.
const MAX_REPLANS: u8 = 64;
/// So many of them are made for any change. The rest are for where the statement would fail.
const EAGER_REPLANS: u8 = 2;

/// How many more times one statement may be planned.
#[derive(Clone, Default)]
pub(crate) struct Replans(Arc<AtomicU8>);

impl Replans {
    pub fn allow(&self) {
        self.0.store(MAX_REPLANS, Relaxed);
    }

    /// Call it before any of the result leaves.
    pub fn forbid(&self) {
        self.0.store(0, Relaxed);
    }

    /// Fails if the statement should be planned again.
    pub(super) fn meet_newer_schema(&self) -> Result<(), Error> {
        if self.0.load(Relaxed) > MAX_REPLANS - EAGER_REPLANS { Err(outdated()) } else { Ok(()) }
    }

    /// Uses one up, if that is what `error` asks for.
    pub fn take(&self, error: &Error) -> bool {
        [outdated(), met_new_field()].contains(error)
            && self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}

pub(super) fn outdated() -> Error {
    Error::Unavailable("the schema kept changing while the query was planned".into())
}
