//! How a roll proceeds, and how it judges a release.
//!
//! ```text
//! Roll + Observation ──step──► Action ──(the caller acts, and looks again)──► Observation
//!                       └── judge: one Window of figures, against the other nodes and against the Baseline
//! ```
//!
//! This crate does no I/O and has no clock. `windlass upgrade roll` drives [`step`], and a node that watches
//! somebody else's roll calls [`judge`] alone.

mod figures;
mod judge;
mod state;
mod step;
mod trial;
mod turns;
mod version;

pub use figures::{Baseline, Figures, KeptBaseline, Latencies, Question, Tally, Window};
pub use judge::{Fault, Finding, Strikes, judge};
pub use state::{Phase, Roll, StoreRun};
pub use step::{Action, Node, Observation, Outcome, Plan, Stage, goes_back, step};
pub use trial::{Trial, release};
pub use turns::due;
pub use version::{level_of, numbers, store_level_of};
