//! The asking side of a scan: finds the owners, and returns all of their rows or an error.
//!
//! A [`Query`] begins with one read of the catalog tail. The tenures named there hold every write that
//! was acknowledged before then, and so does any later tenure, so a scan follows moves and splits until
//! each part of its table has answered.
//!
//! [`Reader::read`] saves the wait for that read, by scanning beside it and checking afterwards.
//!
//! An owner may hold rows that were written under a newer catalog than the planner saw. If that catalog
//! gave the table a tag, two series could look like one. So each snapshot reports its highest stamp, and
//! if the table changed by then the scan fails with [`Error::Replan`]. The owners keep those snapshots for
//! the second try, and all snapshots for the third. So a scan is overtaken twice at most, however fast
//! columns are being added.
//!
//! From the level of followers on, a scan may go to one of those first. It answers as the owner would, or not at all.
//!
//! This crate knows nothing of SQL, nor of how an owner stores its rows.

mod choice;
mod cursor;
mod failover;
mod handover;
mod help;
mod members;
pub mod message;
mod mirror;
mod offer;
mod query;
mod reach;
mod upkeep;

pub use handover::Handover;
pub use help::{Errands, Helper};
pub use members::NodeReply;
pub use message::SegmentInfo;
pub use mirror::{Moment, Moments, Seating};
pub use query::{Frames, Pusher, Query, Reader};
pub use reach::{named_values, shards_for};
use windlass_log::LogError;

/// Why a query has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Plan again with the same [`Query`], which now gives the newer schema.
    #[error("the table gained columns while the query was being planned")]
    Replan,
    #[error("the table was dropped while the query was running")]
    Dropped,
    /// Trying again later may help.
    #[error("{0}")]
    Unavailable(String),
    /// Trying again will not help: the scan is invalid, or stored data is damaged.
    #[error("{0}")]
    Failed(String),
}

impl From<LogError> for Error {
    fn from(error: LogError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
