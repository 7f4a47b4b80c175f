//! Following the streams that carry this node's shards.
//!
//! A tenure fetches its rows from the stream's writer: for each scan, and when the writer says that enough are
//! waiting. It applies them in the stream's order, and each flush records how far it has come. So a takeover, a split
//! and a merge all just go on from the places in the manifest.

mod attend;
mod flushed;
mod follow;
pub(crate) mod poison;
mod switch;

pub(crate) use attend::attend_streams;
pub(crate) use flushed::flushed_by_manifests;
pub(crate) use follow::{Fetching, Goal, Stuck, catch_up, catch_up_from, run};
