//! The history checker: real processes fail under load, and all that clients saw is held against the promises.
//!
//! The [`workload`] and the [`faults`] append [`event`]s to one [`history`]. The [`judge`] is a pure function
//! of that history. It runs as the events arrive, so a violation is reported the moment it shows, and it can
//! run again on the saved file. Nothing here links to the product: it is seen through HTTP, signals,
//! `cluster.json` and its command line.

pub mod event;
pub mod faults;
pub mod history;
pub mod judge;
pub mod keys;
pub mod network;
pub mod observe;
pub mod recover;
pub mod rig;
mod run;
pub mod sites;
mod stalls;
pub mod upgrade;
pub mod workload;

pub use run::{CheckArgs, Verdict, check, short_check};
