//! Keeps each step of a query within its memory.
//!
//! The allocator counts all that a query holds, and ends a step that reaches twice the limit. But one step of
//! DataFusion can make a batch thousands of times larger, where a smaller batch would have fitted. So steps are sized
//! up beforehand, and claim what they may take from the query's quota:
//!
//! - [`planning`] stands before the planner and the optimiser.
//! - [`types`] stands before whatever walks a type.
//! - [`steps`] stands before every operator. It cuts batches until what the operator makes of one is small.
//! - [`functions`] stands before every function that makes text or lists, since those can be nested.
//! - [`slow`] stands in for the functions that can compute for hours on one row.
//! - [`patterns`] stands in for `LIKE` and regular expressions that are large.
//! - [`repeats`] stands before the functions that find every match in a long text.
//! - [`joins`] stands inside the condition of a join, which can run for hours without a row to show.
//! - [`windows`] stands inside the window functions whose results grow with the square of their rows.

mod functions;
mod joins;
mod needs;
mod patterns;
mod planning;
mod repeats;
mod size;
mod slow;
mod steps;
mod types;
mod windows;

pub(crate) use functions::guarded_functions;
pub(crate) use joins::{IN_TIME, guard_joins};
pub(crate) use needs::row_needs;
pub use patterns::check_match;
pub(crate) use patterns::{guard_constant_match, guard_match};
pub(crate) use planning::{check_width, claim_for_optimising, claim_for_planning};
pub(crate) use size::{bytes, bytes_at, widest};
pub(crate) use steps::{batch_rows, guard_operators, without_guards};
pub(crate) use types::{check_types, plain_type_name};
pub(crate) use windows::guard_windows;

/// Sets `bytes` aside for the step that this thread is about to take.
pub(crate) fn claim(bytes: usize) -> crate::Result<()> {
    Ok(windlass_quota::claim(bytes)?)
}

/// Ends a step that does not yield, once its query is past its time or its caller has left.
pub(crate) fn check() -> crate::Result<()> {
    let late = || crate::Error::Invalid("the query ran for longer than its limit".into());
    windlass_quota::is_wanted().then_some(()).ok_or_else(late)
}
