//! Access to object storage.
//!
//! A [`Backend`] makes one attempt at one request. A [`Bucket`] retries, and turns the three outcomes of a
//! conditional put (won, lost, unknown) into answers that a protocol can rely on.

mod backend;
mod bucket;
mod memory;
pub mod s3;

pub use backend::{Backend, BackendError, Condition, Listed, Object, Version};
pub use bucket::{Bucket, Created, StoreError, Swapped};
pub use memory::MemoryBackend;
