//! Aggregates of the course that one device's value takes over time: `increase`, `integral`, `time_weighted_avg` and
//! `duration_in`.
//!
//! What happens between two points counts, and those may lie in two buckets, or on either side of an end of the range.
//! No aggregate sees that. So before optimisation, [`rewrite`] turns
//!
//! ```text
//! Aggregate: increase(kwh) by id, hour        Bridge: increase by id, hour
//!   Filter: time >= A AND time < B       ->     Aggregate: pieces(kwh) by id, hour   of time >= A AND time < B
//!                                               Aggregate: last point(kwh) by id     of time < A
//!                                               Aggregate: first point(kwh) by id    of time >= B
//! ```
//!
//! A [`Piece`] sums up points that follow one another within one group. The bridge puts each device's pieces in order,
//! shares what lies between them among the groups that it crosses, and adds a row for a group that has no point. The
//! three aggregates are pushed down like any other, as scans that owners of every release answer alike: see
//! `fetch::courses`. Where a group may have several [`series`], two more find the first and the last point of each.

mod branches;
mod bridge;
mod calendar;
mod call;
mod covered;
mod grid;
mod hidden;
mod kept;
mod leaving;
mod node;
mod picks;
mod piece;
mod pieces;
mod range;
mod rewrite;
mod series;
mod states;
mod timetable;
mod trace;

pub(crate) use call::{Course, MAX_GAP, span};
pub(crate) use node::Bridge;
pub(crate) use piece::{Measure, Piece, Point, Rule, end_of, sort};
pub(crate) use pieces::Want;
pub(crate) use range::{needs_match, with_range};
pub(crate) use rewrite::rewrite;
