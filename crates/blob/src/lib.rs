//! Access to object storage.
//!
//! A [`Backend`] makes one attempt at one request. A [`Bucket`] retries, and turns the three outcomes of a
//! conditional put (won, lost, unknown) into answers that a protocol can rely on.

mod backend;
mod bucket;
mod doubts;
mod hedge;
mod kind;
mod memory;
mod restoring;
pub mod s3;
mod throttle;
mod tiers;
mod trial;

pub use backend::{Backend, BackendError, Condition, Listed, Object, Page, Version};
pub use bucket::{Bucket, Created, StoreError, Swapped};
pub use doubts::DOUBTS;
pub use hedge::Hedge;
pub use kind::StoreKind;
pub use memory::{MemoryBackend, listed_in};
pub use restoring::{
    INHERITED_KEY, LANDMARKS, MOVED_IN_KEY, RESTORE_MARKER, RESTORED_KEY, SHARD_LANDMARKS, is_being_restored,
    is_restored_copy, last_inherited, note_inherited,
};
pub use tiers::{Segments, pairing};

/// A backup has under this, and then its key, the last copy that it took of a manifest which the bucket has lost.
pub const OUTDATED: &str = "outdated/";
/// A backup that is read as a bucket gives under this, and then its key, a copy that may be damaged.
pub const UNCHECKED: &str = "unchecked/";
