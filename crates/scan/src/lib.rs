//! What one node may ask of another's data, and the shape of the answer.
//!
//! A query engine's plans and aggregate states change from version to version, and a cluster runs
//! two versions at once during every upgrade. So no plan crosses the network. A [`Scan`] does: a
//! closed list of filters and outputs over one table, by ID, whose meaning and bytes are frozen.
//! Whatever it cannot express, the asking node computes from [`Output::Rows`].
//!
//! The answer is any number of [`Frame`]s, each a partial result: some of the rows, candidates for
//! a top list, or aggregates over some of the rows. A [`Merger`] combines frames into one of the
//! same shape, so merging can happen at the owner, at the asking node, or at both.
//!
//! A *row* is one series at one time, after overwrites have been applied. It exists if any field
//! was written for it, even when every column that a scan asks for is NULL.

mod course;
mod distinct;
mod filter;
mod formula;
mod frame;
mod groups;
pub mod letters;
mod merge;
mod moments;
mod numbering;
mod per_row;
mod piece;
mod request;
mod rollup;
mod sketch;
mod stripe;
mod top;
mod wire;

pub use course::{Overlap, Stretch};
pub use distinct::Distinct;
pub use filter::{Comparison, Literal, MAX_PREDICATE_DEPTH, Predicate, Test};
pub use formula::{Formula, MAX_FORMULAS, MAX_STEPS, Operation, Step};
pub use frame::{Datum, Frame, Texts, Vector, as_float, float_of_rank, rank};
pub use groups::{Groups, Slot, TagGroup};
pub use merge::Merger;
pub use moments::Moments;
pub use numbering::{Key, Numbering};
pub use per_row::PerRow;
pub use piece::{Measure, Piece, Point, Rule, between, seconds};
pub use request::{
    Aggregate, Column, Function, Output, Scan, ScanInvalid, SortKey, TimeBucket, TimeRange, Top,
};
pub use rollup::Inexact;
pub use sketch::{Sketch, rank_of_float};
pub use stripe::Stripe;
pub use top::{Bar, TopRows};

/// How the reason begins when an owner fails a scan for what it asks. Frozen, since askers look for it.
pub const ROW_TOO_LARGE: &str = "a row is too large to read";
pub const TOO_MANY_SERIES: &str = "the query reads more series than its owner has memory for";
