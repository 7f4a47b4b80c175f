//! SQL over the cluster.
//!
//! [`Engine::query`] takes a query from text to a stream of Arrow batches:
//!
//! 1. `parse` bounds its size, fills in parameters and refuses anything that is not a read.
//! 2. If one scan answers it whole, `direct` builds that scan from the syntax tree, and a small result is
//!    finished on the caller's thread.
//! 3. Otherwise `general` has DataFusion plan and run it, on low-priority threads.
//!
//! Both routes ask `push` what shard owners can compute, and read tables through `fetch`. This crate knows
//! nothing of where data is stored, and no plan crosses the network: only a [`windlass_scan::Scan`], and the text
//! of a query that other nodes `help` with.

mod answer;
mod assets;
mod bindings;
mod bins;
mod cluster;
mod condition;
mod courses;
mod described;
mod direct;
mod encode;
mod engine;
mod error;
mod explain;
mod fetch;
mod functions;
mod gapfill;
mod general;
mod guard;
mod help;
mod home;
mod job;
mod limits;
mod mend;
pub mod numeric;
mod operator;
mod oversight;
mod overtaken;
mod params;
mod parse;
mod pass;
mod pool;
mod probe;
mod push;
mod rollup;
mod route;
mod running;
mod sample;
mod seat;
mod session;
mod source;
mod spent;
mod spool;
mod system;
mod table;
mod tenants;

pub use crate::described::Descriptions;
pub use answer::{Answer, Begun, Body, in_pieces};
pub use condition::{Condition, Conditions};
pub use encode::{Collisions, Encoder, Format, Lines};
pub use engine::{Description, Engine, Request};
pub use error::{Error, Result};
pub use general::ScratchFile;
pub use guard::check_match;
pub use job::Job;
pub use limits::Limits;
pub use mend::{endless, finite};
pub use oversight::{Ask, Report, RunningQuery};
pub use overtaken::{check_new_fields, met_new_field, without_new_tags};
pub use params::{Param, ParamType, Params};
pub use parse::{
    Dialect, MAX_SQL_BYTES, array_items, fold_case, is_change, newer_feature_of, quoted_name, refuse_any,
    start_of_password,
};
pub use pass::{Pass, count_schema};
pub use probe::{Probed, probed};
pub use push::zone_grain;
pub use rollup::{chartable, check_exact, listable, overlapping_series, rollup_of};
pub use route::Route;
pub use running::Named;
pub use sample::SampledQuery;
pub use source::*;
pub use spool::Spool;
pub use table::{CATALOG, FILLED_BY_NAME, SCHEMA, data_type, full_schema, is_plain_schema};
pub use tenants::{Tenants, Usage, WriteUsage};
