//! Access to object storage.
//!
//! A [`Backend`] makes one attempt at one request. A [`Bucket`] retries, and turns the three outcomes of a
//! conditional put (won, lost, unknown) into answers that a protocol can rely on.

mod backend;
mod bucket;
mod kind;
mod memory;
pub mod s3;
mod throttle;
mod tiers;
mod trial;

pub use backend::{Backend, BackendError, Condition, Listed, Object, Page, Version};
pub use bucket::{Bucket, Created, StoreError, Swapped};
pub use kind::StoreKind;
pub use memory::{MemoryBackend, listed_in};
pub use tiers::{Segments, pairing};

/// A restore puts this key first and deletes it last. It sorts after every entry of the catalog's log, so no
/// node of any release starts on a bucket that holds it.
pub const RESTORE_MARKER: &str = "catalog/log/restoring";

/// A restore leaves a new random body here as it opens the bucket, to show that the bucket went back on purpose.
/// No backup holds it.
pub const RESTORED_KEY: &str = "cluster/restored";
