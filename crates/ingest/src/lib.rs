//! The receiving side of a write.

mod outcome;

pub use outcome::{MAX_QUOTED_BYTES, MAX_REFUSALS_LISTED, Outcome, RefusedLine, WriteOptions};
pub use windlass_line::Precision;
