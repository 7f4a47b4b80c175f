//! The receiving side of a write: from a body of line protocol, or a frame of columns (`input`), to an answer.
//!
//! Any node takes any write. Its [`Receiver`] works in two steps.
//!
//! 1. **Resolve** (`resolve`): turn lines into rows of IDs. Lines that fit a cached layout (`cache`)
//!    take one pass and no I/O. The rest wait while their tables are loaded and their new columns
//!    are committed (`plan`).
//! 2. **Deliver** (`deliver`): split the rows by shard and send them to the shards' streams, following
//!    moves and failovers until each batch is saved.
//!
//! In a large cluster most writes take both steps at their stream's writer (`refer`).
//!
//! If something is dropped in between, the IDs are void and both steps run again for the unsaved lines.
//!
//! Neither step has a time-out or decides the answer. They retry until the receiver's patience
//! ends, and leave behind a count of the batches that may have reached a WAL (`progress`). That
//! count alone chooses between "not saved" and "unknown".
//!
//! This crate knows nothing of HTTP, of the WAL or of how the log commits.

mod cache;
mod deliver;
mod density;
mod expiry;
pub mod gzip;
mod input;
mod outcome;
mod permit;
mod piece;
mod plan;
mod progress;
mod receiver;
mod refer;
mod refusals;
mod resolve;
mod room;
mod tickets;

pub use expiry::TimeSource;
pub use outcome::{MAX_QUOTED_BYTES, MAX_REFUSALS_LISTED, Outcome, RefusedLine, WriteOptions};
pub use permit::{ANYWHERE, Grant, Permit};
pub use receiver::{Neighbours, Receiver, ReceiverConfig, Target};
pub use refer::Sent;
pub use windlass_line::Precision;
pub use windlass_stream::{Author, Presence};
