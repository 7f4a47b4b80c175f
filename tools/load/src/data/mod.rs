//! Benchmark data as a pure function of a seed, so that any answer can be checked without storing anything.
//!
//! ```
//! use windlass_load::data::{Fleet, Shape};
//!
//! let fleet = Fleet::new(Shape::brightwater(7, 0.01, 1_800_000_000));
//! let sender = &fleet.senders[0];
//! let mut body = Vec::new();
//! let points = fleet.write_batch(sender, sender.samples(0), &mut body).points;
//! println!("{points} points for database {}", fleet.databases[sender.database]);
//! ```

mod fleet;
mod lines;
mod peer;
mod random;
pub mod shapes;
pub mod utility;
mod values;

pub use fleet::{Device, Field, Fleet, SMALL_SENDER_DEVICES, Sender, SenderKind, Shape, Table};
pub use lines::{CORRECTED_FIELD, HEADLINE_FIELD, Line, Written};
pub use peer::{PEER_FIELDS, PEER_INTERVAL_SECONDS, PEER_SITES, PeerBatch, PeerData};
pub use random::{Rng, Zipf, hash};
pub use values::{Signal, Value};

/// Nanoseconds in a second.
pub const SECOND: i64 = 1_000_000_000;

#[cfg(test)]
mod tests;
